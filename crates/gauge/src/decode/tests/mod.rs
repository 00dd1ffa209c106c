mod buses;
mod counters;
mod declarations;
mod documents;
mod formats;
mod instruments;
mod known_issues;
mod look_alikes;
mod own_forms;
mod periods;
mod places;
mod sent_again;
mod stated_units;
mod stations;
mod times;
mod unit_fields;
mod values;
mod vanishing;

use super::*;
use crate::delivery::Rows;
use crate::spool::Rain;

/// 2027-01-15T08:00:00Z.
const NOW_MS: u64 = 1_800_000_000_000;

/// What an input gives: each row as its time, unless that is now, and its values, with `?` if they are in doubt;
/// and each reason.
#[derive(Debug, Default, PartialEq)]
struct Outcome {
    rows: Vec<String>,
    reasons: Vec<String>,
    kept: String,
    /// Each value of rain, and `gap` where a gauge signs one.
    rain: Vec<String>,
    gaps: Rain,
    counts_rain: bool,
}

impl Outcome {
    fn add(&mut self, decoded: Decoded) {
        for item in
            (Rows { rows: decoded.rows.clone(), losses: decoded.losses, ..Rows::default() }).with_losses()
        {
            self.rain.extend(self.gaps.needs_gap(item, item.ok(), self.counts_rain).then(|| "gap".into()));
            let values = item.into_iter().flat_map(|row| &row.sample.measurements).map(ToString::to_string);
            self.rain.extend(values.filter_map(|value| value.strip_prefix("rain=").map(String::from)));
        }
        for Row { sample, doubt, .. } in decoded.rows {
            let time = jiff::Timestamp::from_millisecond(sample.time_ms as i64).unwrap();
            let time = (sample.time_ms != NOW_MS).then(|| time.to_string());
            let values = sample
                .measurements
                .iter()
                .map(|it| format!("{it}{}", if doubt.is_some() { "?" } else { "" }));
            self.rows.push(Vec::from_iter(time.into_iter().chain(values)).join(" "));
        }
        for SetAside { why, kept } in decoded.set_aside {
            self.reasons.push(why.to_string());
            self.kept += &kept;
        }
    }

    /// Checks the rows, and that there is one reason for each of these parts of one.
    #[track_caller]
    fn is(&self, rows: &[&str], reasons: &[&str]) {
        assert_eq!(self.rows, rows, "{:#?}", self.reasons);
        let are_named = self.reasons.iter().zip(reasons).all(|(said, part)| said.contains(part));
        assert!(are_named && self.reasons.len() == reasons.len(), "{:#?}", self.reasons);
    }

    /// All that is signed, without the times.
    fn values(&self) -> String {
        Vec::from_iter(self.rows.iter().flat_map(|row| row.split(' ')).filter(|word| word.contains('=')))
            .join(" ")
    }
}

/// Of a gauge whose roster states a period.
fn declared(text: &str) -> Declaration {
    text.parse::<Declaration>().unwrap().with_roster_period(Some(std::time::Duration::from_secs(900)))
}

fn read(declaration: &str, input: impl AsRef<[u8]>) -> Outcome {
    read_each(declaration, &[input])
}

/// Reads inputs one after another. Each must give the same if it comes byte by byte, to a gauge that is restarted
/// before every record.
fn read_each(declaration: &str, inputs: &[impl AsRef<[u8]>]) -> Outcome {
    let declaration = declared(declaration);
    let [whole, trickled] = [false, true].map(|is_trickled| {
        let (mut decoder, mut outcome) = (Decoder::new(declaration.clone(), &[]), Outcome::default());
        outcome.counts_rain = declaration.rain().holds_lost;
        for input in inputs {
            decoder.begin();
            let mut unread = Vec::new();
            for chunk in input.as_ref().chunks(if is_trickled { 1 } else { usize::MAX }) {
                unread.extend(chunk);
                while let Frame::Record(length) = decoder.frame(&unread, false) {
                    if is_trickled {
                        assert!(decoder.state().len() <= STATE_BYTES_MAX);
                        decoder = Decoder::new(declaration.clone(), &decoder.state());
                    }
                    outcome.add(decoder.decode(Record::line(&unread[..length], NOW_MS)));
                    unread.drain(..length);
                }
            }
            assert_eq!(String::from_utf8_lossy(&unread), "", "the input ends within a record");
            outcome.add(decoder.end());
        }
        outcome
    });
    assert_eq!(whole, trickled);
    whole
}

/// Reads messages, each a topic and a payload, that a subscription to `#` brings.
fn receive(declaration: &str, is_retained: bool, messages: &[(&str, &str)]) -> Outcome {
    let (mut state, mut outcome) = (Vec::new(), Outcome::default());
    for (topic, payload) in messages {
        let mut decoder = Decoder::new(declared(declaration), &state);
        let record = Record::line(payload.as_bytes(), NOW_MS);
        outcome.add(decoder.decode(Record {
            topic: Some(topic),
            is_topic_open: true,
            is_retained,
            ..record
        }));
        state = decoder.state();
    }
    outcome
}
