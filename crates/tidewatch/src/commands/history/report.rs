//! Verified evidence as a table, CSV or JSON.

use std::io::{self, Write};
use std::sync::Arc;

use jiff::tz::TimeZone;
use serde_json::{Value, json};
use tidewatch_follower::export::{Logged, timestamp};
use tidewatch_proof::{
    Correction, Corrections, Crest, Decision, Evidence, History, Measurement, Occasion, Payload, Roster,
    SpanClock, Stretch, TimeSpan, epoch_of,
};

use super::acts::Acts;
use crate::commands::officer::words::{self, local};
use crate::output::warn;

/// A reading counts as late if the log's time was this far past its date.
const LATE_MS: u64 = 120_000;

#[derive(Clone, Copy, clap::ValueEnum)]
pub(in crate::commands) enum Format {
    #[value(alias = "text")]
    Table,
    Csv,
    Json,
}

pub(in crate::commands) struct Report {
    pub(in crate::commands) evidence: Evidence,
    pub(in crate::commands) roster: Arc<Roster>,
    /// Whether retired keys may have sealed it, or a restore may have lost it.
    pub(in crate::commands) is_doubted: bool,
    /// A file cannot show that.
    is_current: Option<bool>,
    /// Whether a correct node has told where all readings are that were dated far ahead. Nor can a file show that.
    pub(super) is_whole: bool,
    acts: Option<Acts>,
    pub(super) corrections: Corrections,
}

/// A reading or a gap of the span, and the bounds on when it was logged.
struct Row<'a> {
    index: u64,
    logged: Logged<'a>,
    /// As it was signed, if `logged` is corrected.
    raw: Option<Logged<'a>>,
    after_ms: Option<u64>,
    before_ms: Option<u64>,
}

impl Report {
    /// It has the corrections among the evidence's own statements.
    pub(in crate::commands) fn new(
        evidence: Evidence,
        roster: Arc<Roster>,
        is_current: Option<bool>,
    ) -> Self {
        let acts = Acts::of(&evidence, &roster);
        let corrections = acts.as_ref().map(|it| it.last.corrections().clone()).unwrap_or_default();
        Self { evidence, roster, is_doubted: false, is_current, is_whole: false, acts, corrections }
    }

    fn gauges(&self) -> impl Iterator<Item = &History> {
        self.evidence.histories.iter().filter(|it| self.roster.sensor(it.sensor).is_none_or(|it| !it.officer))
    }

    pub(in crate::commands) fn write(
        &self,
        out: &mut dyn Write,
        format: Format,
        only_crests: bool,
    ) -> io::Result<()> {
        let rows = |history| {
            let mut rows = self.rows(history);
            if only_crests {
                let crests = self.crests(history);
                rows.retain(|row| crests.iter().any(|crest| crest.number == row.logged.number()));
            }
            rows
        };
        let histories = self.gauges();
        match format {
            Format::Table => {
                write_table(out, &Vec::from_iter(histories.flat_map(rows)))?;
                writeln!(out, "{}", self.summary())
            }
            Format::Csv => write_csv(out, histories.flat_map(rows)).map(|()| warn(self.summary())),
            Format::Json => {
                self.lack().into_iter().for_each(warn);
                writeln!(out, "{}", self.json(histories.map(|it| self.gauge_json(it, &rows(it))).collect()))
            }
        }
    }

    /// The crests, and just what has been proved.
    pub(super) fn summary(&self) -> String {
        let (Evidence { span, as_of, .. }, zone) = (&self.evidence, TimeZone::system());
        let (time, mut lines) = (|ms| local(&zone, ms), Vec::new());
        for history in self.gauges() {
            let rows = self.rows(history);
            let dated =
                Vec::from_iter(rows.iter().filter_map(|row| Some((row.logged.time_ms()?, row.after_ms))));
            let late =
                dated.iter().filter(|(date, logged)| Some(date.saturating_add(LATE_MS)) < *logged).count();
            let (name, gaps) = (self.name(history), rows.len() - dated.len());
            lines.push(format!("{name}: readings {}, logged late {late}, gaps {gaps}", dated.len()));
            for crest @ Crest { measurement, time_ms, number, index } in self.crests(history) {
                let (value, at) = (quantity(&measurement), time(time_ms));
                lines.push(format!("  crest: {value} at {at} (number {number}, index {index})"));
                lines.extend(self.replaced_above(&rows, &measurement).map(|(higher, time_ms)| {
                    let (value, at) = (quantity(&higher), time(time_ms));
                    format!("  replaced by an import for its date, and so no crest: {value} at {at}")
                }));
                lines.extend(self.later_value(&rows, &crest).map(|later| {
                    format!("  a later value for that date may correct it: {}", quantity(&later))
                }));
            }
            lines.extend(self.uncounted(&rows));
            lines.extend(self.corrections_of(history).map(|(it, decision)| {
                let (what, by) =
                    (words::correction(&self.roster, it), words::decision(&self.roster, decision));
                format!("  CORRECTED: {what}, {by}")
            }));
            if history.rests_on_numbers() {
                lines.push("  Some of its entries are older than the log's time. Only the gauge's own numbers show that none of those is left out.".into());
            }
        }
        lines.extend(self.officers());
        let bound = |word, ms: Option<u64>| ms.map(|ms| format!(" {word} {}", time(ms))).unwrap_or_default();
        let times = format!("from {}{}", time(span.since_ms), bound("to", span.until_ms));
        let (what, earliest) = match span.clock {
            SpanClock::Gauge => {
                (format!("dated {times} by the gauge's own clock"), span.since_ms.checked_sub(span.ahead_ms))
            }
            SpanClock::Log => (format!("logged {times} by the log's clock"), None),
        };
        let searched_from = earliest.filter(|_| self.may_lack_ahead());
        let verdict = match searched_from {
            _ if self.is_doubted => "UNVERIFIED, as it may not be of the present log",
            Some(_) => "verified",
            None => "verified, with none left out",
        };
        lines.push(format!("{verdict}: the readings {what}."));
        lines.extend(searched_from.map(|ms| {
            format!(
                "It may lack only those that were logged before {}, by a clock that was so far ahead.",
                time(ms)
            )
        }));
        lines.push(format!(
            "That covers the log{} to index {}{}{}.",
            bound("from", earliest),
            as_of.index,
            bound("at log time", self.as_of_ms()),
            bound("but only what has a log time up to", span.logged_by_ms)
        ));
        if span.clock == SpanClock::Log || span.logged_by_ms.is_some() {
            lines.push(
                "The log's clock stands still in an outage, so a reading may have been saved later.".into(),
            );
        }
        lines.join("\n")
    }

    /// The highest value above a crest that an import has replaced, and its date. It is the true crest if that was no
    /// correction, but came from a clock that was set back.
    fn replaced_above(&self, rows: &[Row], crest: &Measurement) -> Option<(Measurement, u64)> {
        let higher = self
            .counted(rows)
            .filter(|(_, it, value)| it.kind == crest.kind && value.to_f64() > crest.to_f64());
        higher.map(|(_, it, value)| (value, it.time_ms)).max_by(|a, b| a.0.to_f64().total_cmp(&b.0.to_f64()))
    }

    /// The last value for a crest's date, if that is a lower one.
    fn later_value(&self, rows: &[Row], crest: &Crest) -> Option<Measurement> {
        let Crest { measurement, time_ms, number: first, .. } = *crest;
        let later = self.counted(rows).filter(|(number, it, _)| {
            *number > first && (it.kind, it.time_ms) == (measurement.kind, time_ms)
        });
        let (.., last) = later.max_by_key(|(number, ..)| *number)?;
        (Occasion::can_be_corrected(time_ms) && last.to_f64() < measurement.to_f64()).then_some(last)
    }

    /// The values that count, each with its reading's number.
    fn counted(&self, rows: &[Row]) -> impl Iterator<Item = (u64, Occasion, Measurement)> {
        let readings =
            rows.iter().filter_map(|row| match row.raw.as_ref().unwrap_or(&row.logged).payload() {
                Payload::Reading(raw) => Some(raw),
                Payload::Gap(_) => None,
            });
        readings
            .flat_map(|raw| Occasion::all(raw, &self.corrections).map(|(it, value)| (raw.number, it, value)))
    }

    /// A gauge may have declared a failure code true, so none is kept from a crest in silence.
    fn uncounted(&self, rows: &[Row]) -> Option<String> {
        let (mut count, mut highest) = (0, None::<Measurement>);
        for row in rows {
            let Payload::Reading(raw) = row.raw.as_ref().unwrap_or(&row.logged).payload() else { continue };
            let corrected = |it: &&Measurement| self.corrections.apply(raw.sensor, raw.time_ms, **it);
            let left =
                raw.values().iter().filter(|it| corrected(it).is_some_and(|own| !Occasion::counts(it, &own)));
            for value in left {
                count += 1;
                highest = highest.filter(|it| it.to_f64() >= value.to_f64()).or(Some(*value));
            }
        }
        highest.map(|it| {
            format!("  values taken for failures, and in no crest: {count}, up to {}", quantity(&it))
        })
    }

    /// Any reading that was not searched may have a date in the span.
    fn may_lack_ahead(&self) -> bool {
        let skips = self.gauges().any(|it| Stretch::skip_entries(&it.stretches));
        self.evidence.span.clock == SpanClock::Gauge && skips && !self.is_whole
    }

    fn officers(&self) -> Option<String> {
        self.acts.as_ref().map(|it| it.text(&self.roster)).or_else(|| self.lack())
    }

    /// Evidence that lacks an officer's entries must not pass for that of a span in which nobody acted. Nor must evidence
    /// that lacks a change of the roster, which may have enrolled one.
    fn lack(&self) -> Option<String> {
        let (as_of, roster) = (&self.evidence.as_of, &self.roster);
        let has_officers = roster.officers().any(|id| roster.sensor_at(id, as_of.index).is_some());
        let lacks_changes = as_of.entry.mark().is_some_and(|it| epoch_of(it.round) > roster.params().epoch);
        let what = if has_officers {
            "officers' statements"
        } else {
            "changes of the roster, and any officers' statements"
        };
        (self.is_current.is_none() && self.acts.is_none() && (has_officers || lacks_changes))
            .then(|| format!("It LACKS {what}, so it shows none of their acts or corrections."))
    }

    /// Those that may concern the span.
    fn corrections_of(&self, history: &History) -> impl Iterator<Item = &(Correction, Decision)> {
        let TimeSpan { clock, since_ms, until_ms, .. } = self.evidence.span;
        self.corrections.of(history.sensor).iter().filter(move |(it, _)| {
            clock == SpanClock::Log || it.until_ms >= since_ms && it.since_ms <= until_ms.unwrap_or(u64::MAX)
        })
    }

    /// In the order of the span's clock. A gap stays after the reading that it followed.
    fn rows<'a>(&'a self, history: &'a History) -> Vec<Row<'a>> {
        let (span, mut rows, mut date) = (&self.evidence.span, Vec::new(), 0);
        for dated in history.entries_in(span) {
            let (after, before) = (dated.time, self.evidence.sealed_before(history, dated.index));
            // The nodes' clocks were set back in between, so the two cannot be compared.
            let (after_ms, before_ms) =
                (after.unix_ms(), before.unix_ms().filter(|_| before.era() == after.era()));
            for logged in Logged::all(&self.roster, dated.index, &dated.entry)
                .filter(|it| span.holds(after, it.payload()))
            {
                date = logged.time_ms().filter(|_| span.clock == SpanClock::Gauge).unwrap_or(date);
                let (logged, raw) = match logged.corrected(&self.corrections) {
                    Some(corrected) => (corrected, Some(logged)),
                    None => (logged, None),
                };
                rows.push((date, Row { index: dated.index, logged, raw, after_ms, before_ms }));
            }
        }
        rows.sort_by_key(|(date, _)| *date);
        rows.into_iter().map(|(_, row)| row).collect()
    }

    fn json(&self, gauges: Value) -> Value {
        let Evidence { span, as_of, .. } = &self.evidence;
        let mut report = json!({
            "clock": span.clock,
            "since": timestamp(span.since_ms),
            "until": span.until_ms.map(timestamp),
            "logged_from": timestamp(span.since_ms.saturating_sub(span.ahead_ms)),
            "may_lack_ahead": self.may_lack_ahead(),
            "logged_by": span.logged_by_ms.map(timestamp),
            "as_of": { "index": as_of.index, "time": self.as_of_ms().map(timestamp), "current": self.is_current },
        });
        if self.is_doubted {
            report["rests_on_retired_keys"] = true.into();
        }
        if let Some(acts) = &self.acts {
            report["officers"] = acts.json(&self.roster);
        }
        report["gauges"] = gauges;
        report
    }

    fn gauge_json(&self, history: &History, rows: &[Row]) -> Value {
        let crests = self.crests(history).into_iter().map(|Crest { measurement, time_ms, number, index }| {
            let (kind, value, time) = (measurement.kind, measurement.to_f64(), timestamp(time_ms));
            json!({ "kind": kind.to_string(), "value": value, "unit": kind.unit(), "time": time, "number": number, "index": index })
        });
        let object = |row: &Row| {
            let mut object = json!(row.logged.object());
            if let Some(raw) = &row.raw {
                object["raw"] = json!(raw.object())["measurements"].take();
            }
            object["logged_after"] = json!(row.after_ms.map(timestamp));
            object["logged_before"] = json!(row.before_ms.map(timestamp));
            object
        };
        let mut gauge = json!({ "sensor": history.sensor, "gauge": self.name(history), "rests_on_numbers": history.rests_on_numbers() });
        gauge["crests"] = crests.collect();
        gauge["readings"] = rows.iter().filter(|row| row.logged.time_ms().is_some()).map(object).collect();
        gauge["gaps"] = rows.iter().filter(|row| row.logged.time_ms().is_none()).map(object).collect();
        gauge
    }

    fn crests(&self, history: &History) -> Vec<Crest> {
        self.evidence.span.corrected_crests(history.entries(), &self.corrections)
    }

    fn name(&self, history: &History) -> &str {
        self.roster.sensor(history.sensor).map_or("unknown", |record| &record.name)
    }

    fn as_of_ms(&self) -> Option<u64> {
        self.evidence.as_of.entry.mark()?.time.unix_ms()
    }
}

fn write_table(out: &mut dyn Write, rows: &[Row]) -> io::Result<()> {
    let zone = TimeZone::system();
    let time = |ms: Option<u64>| ms.map(|ms| local(&zone, ms)).unwrap_or_default();
    let cells = Vec::from_iter(rows.iter().map(|Row { index, logged, raw, after_ms, before_ms }| {
        let raw = raw.as_ref().map(|raw| format!("  (raw: {})", values(raw))).unwrap_or_default();
        let values = values(logged) + &raw;
        [
            logged.gauge().into(),
            logged.number().to_string(),
            index.to_string(),
            time(logged.time_ms()),
            time(*after_ms),
            time(*before_ms),
            values,
        ]
    }));
    let header = ["GAUGE", "NUMBER", "INDEX", "BY THE GAUGE'S CLOCK", "LOGGED AFTER", "AND BEFORE", "VALUES"]
        .map(String::from);
    let widths: [usize; 6] =
        std::array::from_fn(|at| cells.iter().map(|row| row[at].chars().count()).max().unwrap_or(0));
    for [front @ .., values] in cells.first().map(|_| &header).into_iter().chain(&cells) {
        for at in (0..widths.len()).filter(|&at| widths[at] > 0) {
            write!(out, "{:1$}  ", front[at], widths[at].max(header[at].len()))?;
        }
        writeln!(out, "{values}")?;
    }
    Ok(())
}

/// The columns of `tail`, and two more.
fn write_csv<'a>(out: &mut dyn Write, rows: impl Iterator<Item = Row<'a>>) -> io::Result<()> {
    let mut table = csv::Writer::from_writer(Vec::new());
    table.write_record(
        tidewatch_follower::export::CSV_HEADER.iter().chain(&["logged_after", "logged_before"]),
    )?;
    for row in rows {
        row.logged.write_csv(&mut table, &[row.after_ms, row.before_ms].map(|ms| ms.map(timestamp)))?;
    }
    out.write_all(&table.into_inner().map_err(|error| error.into_error())?)
}

fn values(logged: &Logged) -> String {
    match logged.payload() {
        Payload::Reading(reading) if reading.values().is_empty() => "rejected".into(),
        Payload::Reading(reading) => {
            let import = reading.is_import().then(|| "imported".into());
            Vec::from_iter(reading.values().iter().map(quantity).chain(import)).join(", ")
        }
        Payload::Gap(gap) => format!("gap from number {}", gap.from),
    }
}

fn quantity(measured: &Measurement) -> String {
    format!("{} {} {}", measured.kind, measured.decimal(), measured.kind.unit().unwrap_or(""))
        .trim_end()
        .into()
}
