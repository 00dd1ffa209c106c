//! Turns what a data logger prints into measurements: CSV, or a SenML pack.

mod senml;
mod table;
#[cfg(test)]
mod tests;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewatch_proof::redact::quoted;
use tidewatch_proof::{Measurement, Reading};

pub use self::table::Columns;

/// A reading that has no number yet.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// When it was measured, in milliseconds since 1970.
    pub time_ms: u64,
    /// What was measured.
    pub measurements: Vec<Measurement>,
}

/// Why a row, line or message was skipped.
#[derive(Debug, thiserror::Error)]
pub enum BadInput {
    /// It is over the limit.
    #[error("it is longer than 64 KiB")]
    TooLong,
    /// The input ended before it did.
    #[error("it has no newline at its end, so it may be cut short")]
    CutShort,
    /// The gauge was restarted in the middle of it, on an input that keeps nothing meanwhile.
    #[error("the gauge was restarted in the middle of it, so a part may be missing")]
    Torn,
    /// A serial port was opened while it was being sent, or just before. Or the last gauge's place is lost.
    #[error("it came as the gauge started, so its beginning may be missing")]
    Headless,
    /// An earlier gauge read it from a port, and the spool does not show whether that gauge stored it.
    #[error("an earlier gauge read it just before it ended, and may not have stored it")]
    Orphaned,
    /// It was stored as it came, and fails its checksum.
    #[error("it is damaged on the disk, so its rows may be missing from the log")]
    Damaged,
    /// The broker still sends a topic that this gauge once asked for.
    #[error("its topic is not the one asked for")]
    OtherTopic,
    /// A kind or a number is wrong.
    #[error(transparent)]
    Measurement(#[from] tidewatch_proof::Error),
    /// A time is wrong.
    #[error("{} is not a time: use seconds since 1970, or RFC 3339 with an offset", quoted(.0))]
    Time(String),
    /// It is a header that cannot be followed.
    #[error("it is taken for a header, so the rows under it cannot be read: {0}")]
    Header(Box<BadInput>),
    /// It has no values, or too many for one moment.
    #[error("a reading holds 1 to 16 measurements, not {0}")]
    Count(usize),
    /// It is not CSV that fits the columns.
    #[error("{0}")]
    Csv(String),
    /// It is not SenML that can be signed.
    #[error("bad SenML: {0}")]
    Senml(String),
}

/// Each row of a line or message, as a sample or the reason why it is none. A CSV header changes `columns`.
pub fn parse(bytes: &[u8], columns: &mut Columns, now: Timestamp) -> Vec<Result<Sample, BadInput>> {
    // A byte that is not UTF-8 spoils only its own cell, which may well be ignored.
    parse_text(&String::from_utf8_lossy(bytes), columns, now).into_iter().map(|(_, row)| row).collect()
}

/// The same, with the text of each row of CSV.
pub(super) fn parse_text<'a>(
    text: &'a str,
    columns: &mut Columns,
    now: Timestamp,
) -> Vec<(Option<&'a str>, Result<Sample, BadInput>)> {
    let text = text.trim_start_matches('\u{feff}').trim();
    // A board without a clock may wake before 1970. Its values are still worth having.
    let now_ms = u64::try_from(now.as_millisecond()).unwrap_or(0);
    let rows = if text.starts_with(['[', '{']) {
        let rows = senml::parse(text, now_ms).unwrap_or_else(|why| vec![Err(why)]);
        Vec::from_iter(rows.into_iter().map(|row| (None, row)))
    } else {
        Vec::from_iter(columns.parse(text, now_ms).into_iter().map(|(line, row)| (Some(line), row)))
    };
    let counted = |sample: Sample| match sample.measurements.len() {
        1..=Reading::MEASUREMENTS_MAX => Ok(sample),
        count => Err(BadInput::Count(count)),
    };
    rows.into_iter().map(|(line, row)| (line, row.and_then(counted))).collect()
}

/// Refuses what lies past the year 9999, which is how milliseconds given for seconds show.
fn milliseconds(seconds: f64) -> Option<u64> {
    (0.0..=Timestamp::MAX.as_second() as f64).contains(&seconds).then(|| (seconds * 1000.0).round() as u64)
}
