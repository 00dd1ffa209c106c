//! Rows that are stored as imports.

use tidewatch_proof::Reading;

use super::old_records::Suspect;
use super::rows::{Span, Stored};
use super::state::State;
use crate::decode::{Decoder, Row, Sample};
use crate::delivery::{Delivery, Live, Saved};

/// The most earlier counters whose times are kept apart. The earliest are joined.
const COUNTERS_MAX: usize = 8;

impl State {
    /// What an import must leave to the live inputs.
    pub(super) fn live(&self, saved: &Saved) -> Live {
        let present = Decoder::rain_counted_in(&saved.decoder).pop().map(|(first, _)| (first, u64::MAX));
        let earlier = self.hot.counted.iter().map(|span| (span.first, span.last));
        let all =
            saved.decoders().into_iter().flat_map(Decoder::rain_counted_in).chain(earlier).chain(present);
        // A counter's first total has no step.
        let counted_ms = all.map(|(first, last)| first + 1..=last).collect();
        Live { newest_ms: self.hot.old_records.newest_ms(), counted_ms }
    }

    /// Keeps the times of a counter that the decoder has had `before`, if it has begun anew.
    pub(super) fn note_counter(&mut self, before: &[u8]) {
        let (then, now) = (Decoder::rain_counted_in(before), Decoder::rain_counted_in(&self.hot.decoder));
        let is_anew = then.first().map(|it| it.0) != now.first().map(|it| it.0);
        for (first, last) in then.into_iter().filter(|(first, last)| is_anew && first < last) {
            let counted = &mut self.hot.counted;
            counted.push(Span { first, last });
            if counted.len() > COUNTERS_MAX {
                let gone = counted.remove(0);
                counted[0] =
                    Span { first: gone.first.min(counted[0].first), last: gone.last.max(counted[0].last) };
            }
        }
    }

    pub(super) fn push_import(&mut self, row: Row) {
        let row = Stored(row);
        let is_marked = row.is_import();
        self.push(row);
        if !is_marked {
            self.make_import(self.hot.tail.len() - 1);
        }
    }

    /// Makes imports of those of these rows that cannot be new, and tells whether there were any.
    pub(super) fn find_imports(
        &mut self,
        suspects: &[Suspect],
        deliveries: &[Delivery],
        now_ms: u64,
    ) -> bool {
        let Some(last) = deliveries.iter().rev().find_map(Delivery::message) else { return false };
        let old = &mut self.hot.old_records;
        let mut places = old.choose(suspects, last.rows.to_come, now_ms);
        let is_stream = !deliveries.iter().filter_map(Delivery::message).any(|it| it.rows.are_of_file);
        let needs_gap = is_stream && old.choose_in_stream(suspects, now_ms, &mut places);
        places.iter().for_each(|&place| self.make_import(place));
        if needs_gap {
            self.push_gap();
        }
        !places.is_empty()
    }

    /// Its word takes the place of one value, so a full row becomes two.
    fn make_import(&mut self, place: usize) {
        let Row { sample, is_dated, doubt, .. } = &mut self.hot.tail[place].0;
        let rest =
            sample.measurements.split_off(sample.measurements.len().min(Reading::MEASUREMENTS_MAX - 1));
        sample.measurements.push(Reading::IMPORT);
        if !rest.is_empty() {
            let sample = Sample { measurements: [rest, vec![Reading::IMPORT]].concat(), ..*sample };
            let row = Row { doubt: doubt.clone(), ..Row::new(sample, *is_dated) };
            self.push(Stored(row));
        }
    }
}
