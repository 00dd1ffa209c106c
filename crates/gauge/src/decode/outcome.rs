//! What comes of a record: rows to sign, and what is set aside, with the reason.

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use tidewatch_proof::{Kind, Measurement};

use super::{LINE_BYTES_MAX, digest};

/// A reading that has no number yet.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// When it was measured, in milliseconds since 1970.
    pub time_ms: u64,
    /// What was measured.
    pub measurements: Vec<Measurement>,
}

impl Sample {
    pub(crate) fn has_rain(&self) -> bool {
        self.measurements.iter().any(|it| it.kind == Kind::RAIN)
    }

    pub(crate) fn time(&self) -> Timestamp {
        timestamp(self.time_ms)
    }
}

/// As in `2026-11-03T08:00:00Z level=1.25 rain=0.2`.
impl std::fmt::Display for Sample {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}", timestamp(self.time_ms))?;
        self.measurements.iter().try_for_each(|measurement| write!(f, " {measurement}"))
    }
}

/// All that came of a record.
#[derive(Debug, Default)]
pub struct Decoded {
    /// What can be signed.
    pub rows: Vec<Row>,
    /// What cannot.
    pub set_aside: Vec<SetAside>,
    pub(crate) losses: Vec<Lost>,
}

/// A place among rows where rain may be missing, or where a record was refused.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Lost {
    /// How many rows come before it.
    pub(crate) after: usize,
    pub(crate) time_ms: Option<u64>,
    pub(crate) what: Missing,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Missing {
    /// The next total makes it good, if it is of a counter that is never reset.
    Value,
    /// No total does.
    Rain,
    /// A value is set aside, or a record that may have had one.
    Refused(Refusal),
    /// A counter's row has been counted before, and so has any loss just before it.
    Repeat,
    /// The same, to judge by its date, which is before the counter's last. It has this step from the row of that time, if
    /// one came just before it.
    Old(Option<(u64, Measurement)>),
}

/// What the spool needs for the doubt that follows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Refusal {
    /// `None` if the record may have had any.
    pub(crate) kind: Option<Kind>,
    /// Whether only its number is at fault, and nothing speaks of another instrument.
    pub(crate) is_own: bool,
    /// By this it is known if it comes again. It is `None` if the bytes are not at hand.
    pub(crate) digest: Option<u32>,
}

impl Refusal {
    pub(crate) fn of(kind: Option<Kind>, is_own: bool, parts: &[&[u8]]) -> Self {
        let name = kind.map(|kind| kind.0);
        Self { kind, is_own, digest: Some(digest(&[parts, &[name.as_slice()]].concat()) as u32) }
    }
}

impl Decoded {
    /// Of bytes that are set aside whole.
    pub(crate) fn refused(why: BadInput, bytes: &[u8], now_ms: u64) -> Self {
        let mut decoded = Self::default();
        decoded.refuse(SetAside::whole(why, bytes, now_ms), bytes);
        decoded
    }

    /// Sets these bytes aside, and counts them as a loss if they may have been a row.
    pub(super) fn refuse(&mut self, it: SetAside, bytes: &[u8]) {
        let may_be_row = match it.why {
            BadInput::Value(..) | BadInput::Count(0) | BadInput::OtherTopic => false,
            // The rows under it are refused in their turn, but it may be one itself, unless it is a list of mere words.
            BadInput::Header(_) => {
                has_digit(bytes) || may_be_news(bytes) && !bytes.iter().any(|it| b",;\t|".contains(it))
            }
            BadInput::Damaged | BadInput::TooLong => true,
            _ => !it.kept.is_empty(),
        };
        // A title or a footer comes with each download. If it is new, the gap of its doubt stands for any rain.
        let may_be_rain = match it.why {
            BadInput::Header(_) => false,
            BadInput::Damaged | BadInput::TooLong => true,
            _ => has_digit(bytes),
        };
        if may_be_row && may_be_rain {
            self.lose(Kind::RAIN, None, Missing::Value);
        }
        // A message that equals the last one has no value that the log lacks.
        if may_be_row && !matches!(it.why, BadInput::RetainedAgain) {
            let refusal = Refusal::of(None, false, &[bytes]);
            let is_at_hand = !matches!(it.why, BadInput::Damaged | BadInput::TooLong);
            self.doubt(None, Refusal { digest: refusal.digest.filter(|_| is_at_hand), ..refusal });
        }
        self.set_aside.push(it);
    }

    /// Notes that something is refused here which may have had the flood.
    pub(super) fn doubt(&mut self, time_ms: Option<u64>, refusal: Refusal) {
        self.losses.push(Lost { after: self.rows.len(), time_ms, what: Missing::Refused(refusal) });
    }

    /// Notes that a value of this kind is missing here. The next level replaces a lost one, but a sum lacks lost rain.
    pub(super) fn lose(&mut self, kind: Kind, time_ms: Option<u64>, what: Missing) {
        if kind == Kind::RAIN {
            self.losses.push(Lost { after: self.rows.len(), time_ms, what });
        }
    }

    /// A document's rows are sorted, so a loss without a time may be newer than all of them.
    pub(super) fn put_undated_losses_last(&mut self) {
        for lost in
            self.losses.iter_mut().filter(|lost| lost.time_ms.is_none() && lost.what == Missing::Value)
        {
            lost.after = self.rows.len();
        }
        self.losses.sort_by_key(|lost| lost.after);
    }
}

/// The 1 to 16 values of one moment.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Row {
    /// The time and the values.
    pub sample: Sample,
    /// Whether it has a time of its own, by which it is known if it comes again.
    pub is_dated: bool,
    /// Whether its frame number shows that it repeats no row just before it. This is not stored.
    pub is_new_frame: bool,
    /// Why it may be another station's. The spool signs a gap on either side of it, and keeps no reason.
    pub doubt: Option<String>,
}

impl Row {
    /// One of which no more is known than is stored.
    pub(crate) const fn new(sample: Sample, is_dated: bool) -> Self {
        Self { sample, is_dated, is_new_frame: false, doubt: None }
    }
}

/// A value, row or record that is not signed.
#[derive(Debug)]
pub struct SetAside {
    /// The reason.
    pub why: BadInput,
    /// A line for the spool's skipped rows. It is empty if nothing is worth keeping, or the row is kept already.
    pub kept: String,
}

impl SetAside {
    /// Keeps the bytes as a comment, so that no gauge reads them.
    pub fn whole(why: BadInput, bytes: &[u8], now_ms: u64) -> Self {
        let mut kept = String::new();
        if may_be_news(bytes) || matches!(why, BadInput::Header(_)) {
            let text = bytes[..bytes.len().min(LINE_BYTES_MAX)].trim_ascii_end().escape_ascii();
            kept = format!(
                "# {:.3} {}: {text}\n",
                timestamp(now_ms),
                why.to_string().replace(['\n', '\r'], " ")
            );
        }
        Self { why, kept }
    }

    /// Keeps a row of CSV behind the time at which it came, so that it can be given to a gauge again.
    pub(super) fn replayable(why: BadInput, line: &str, now_ms: u64) -> Self {
        let name = if line.split(',').all(|cell| cell.contains('=')) { "time=" } else { "" };
        let kept = may_be_news(line.as_bytes()).then(|| format!("{name}{:.3},{line}\n", timestamp(now_ms)));
        Self { why, kept: kept.unwrap_or_default() }
    }
}

fn timestamp(ms: u64) -> Timestamp {
    Timestamp::from_millisecond(ms as i64).unwrap_or_default()
}

/// A word such as `OVER` may stand for a flood too, and so may binary. A prompt or a greeting does not.
fn may_be_news(bytes: &[u8]) -> bool {
    let words = bytes.split(|&it| it.is_ascii_punctuation() || it.is_ascii_whitespace() || it == 0);
    let is_greeting =
        |word: &[u8]| ["", "ok", "ready", "online"].iter().any(|it| word.eq_ignore_ascii_case(it.as_bytes()));
    !{ words }.all(is_greeting)
}

fn has_digit(bytes: &[u8]) -> bool {
    bytes.iter().any(u8::is_ascii_digit)
}

/// Why a value, row, line or message was set aside.
#[derive(Debug, thiserror::Error)]
pub enum BadInput {
    /// It is over the limit.
    #[error("it is longer than 64 KiB, or than 16 MiB if it is a JSON document in a file or pipe")]
    TooLong,
    /// The input ended before it did.
    #[error(
        "it has no newline at its end, so it may be cut short: end each row with one, or declare whole = true"
    )]
    CutShort,
    /// It is a counter's step from a total that may be older than the last one that was logged.
    #[error("its rain may be logged already, since this spool has not signed the log's last rain")]
    StaleTotal,
    /// It has a counter's total under an old date, for which the spool has another step or none.
    #[error(
        "its total is no repeat, though its date is before the counter's last: set the logger's clock right, and \
         give a counter's rows oldest first"
    )]
    MisdatedTotal,
    /// The gauge or its logger was restarted in the middle of it, on an input that keeps nothing meanwhile.
    #[error("the gauge or its logger was restarted in the middle of it, so a part may be missing")]
    Torn,
    /// A serial port was opened while it was being sent, or just before. Or the last gauge's place is lost.
    #[error("it came as the gauge started, so its beginning may be missing")]
    Headless,
    /// An earlier gauge took it from a pipe or port and could not store it, and that gauge read its input otherwise.
    #[error(
        "an earlier gauge read it and could not store it, and its declaration or counter has changed since"
    )]
    Orphaned,
    /// A port gave it while nothing had room for it.
    #[error("they were dropped, since the spool was full and a port cannot wait")]
    Dropped,
    /// It waited for the gauge's allowance on a full disk.
    #[error(
        "they are lost, since the disk is full and other gauges need it: this gauge sends more than its allowance, so raise \
         that with `tidewatch roster set-gauge`"
    )]
    BeyondAllowance,
    /// It has a time of its own, for which the spool cannot say what it has logged.
    #[error("the spool no longer knows which rows of that time it has logged, so this one might be doubled")]
    Forgotten,
    /// A spool that lacks the conversion of its time has found another value for it in the log.
    #[error(
        "the log has other values for their times, perhaps under an earlier `offset`, `scale` or `unit`: if the log's are \
         wrong, have officers correct them"
    )]
    LoggedOtherwise,
    /// They may be another station's, and were too old to be signed as readings.
    #[error(
        "they are in doubt, which an import cannot show: if they are this station's, declare its names in `station` or the \
         changed field in `remarks`, and give them again with --import"
    )]
    OldAndDoubted,
    /// It was stored as it came, and fails its checksum.
    #[error("it is damaged on the disk, so its rows may be missing from the log")]
    Damaged,
    /// The broker still sends a topic that this gauge once asked for.
    #[error("its topic is not the one asked for")]
    OtherTopic,
    /// A bridge publishes its retained messages again each time that it connects.
    #[error(
        "it is retained and equals the topic's last message, so it may be an old one that a bridge sent again: \
         put the time in the message, or publish it without retain"
    )]
    RetainedAgain,
    /// The row's time is wrong or missing.
    #[error("{0}")]
    Time(String),
    /// One value is wrong. The others of its row are signed.
    #[error("its {0} is set aside: {1}")]
    Value(Kind, String),
    /// It is an amount of rain within half of this period from another, or an equal one that is early.
    #[error(
        "its period of {0:#} has an amount of rain already, so this may be that one again: if rows come more often, \
         declare their `rain.period`, or send a total"
    )]
    FurtherAmount(SignedDuration),
    /// It is a header that cannot be followed.
    #[error("it is taken for a header, so the rows under it cannot be read: {0}")]
    Header(String),
    /// It has no values, or too many for one moment.
    #[error("a reading holds 1 to 16 measurements, not {0}")]
    Count(usize),
    /// It does not have the form that was declared.
    #[error("{0}")]
    Form(String),
    /// It is not SenML that can be signed.
    #[error("bad SenML: {0}")]
    Senml(String),
}
