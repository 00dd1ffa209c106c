//! What a gauge has to say to whoever runs it.

use std::fmt;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use tidewatch_client::{ReadError, Trouble};
use tidewatch_proof::{Measurement, Receipt};

use super::{BadInput, Sample};

const HOLE: &str =
    "and a row is missing: signing a gap. If rows come less often, declare their `rain.period`";
const DOUBTED: &str = "between gaps, so that it can raise an alert and end none";
const REFUSED: &str = "the input is refused, so only what the spool holds is handed in";
const ASKING: &str = "the spool is new, so nothing is signed until the valley gives the last number";
const SHARE: &str = "it has had its share of the free room, so move it away";
const UNCONFIRMED: &str = "waiting for the valley to show that it has the rows that came before";
const TAKEN: &str = "the log holds something else for number";
const COPY: &str = "is this spool an old copy, or is the key in use elsewhere?";
const CONFLICT: &str = "though another value has the same time: unless it is a correction, set the logger's clock \
                        right, or choose one series with `only` or `rows`";

const UNSHOWN: &str = "too few nodes answer to show that the roster is current, so retired keys could forge receipts: \
    saved rows stay in the spool while it has room";

const IMPORTED: &str = "signing rows as an import, which moves no gate: they are dated far back, and span more time than \
    has passed since the last reading. The last rows stay live, since a clock may have been reset. To import those too, give --import";

const COUNTED: &str = "the steps of the gauge's counter hold all rain since its first total";
const NOT_OLD: &str = "they are recent, and later than the gauge's last, so they are no old records";
const TAKEN_BACK: &str = "it was logged, and then corrected. If this is no old download, and the correction was wrong, the log \
    has the wrong value for that time";

const LOOKING_UP: &str = "old rows wait until the log can be searched for them";
const NOT_LOOKED_UP: &str = "this gauge cannot read the log, so its old rows are imported though they may be there \
    already: on a private log, give the gauge a token";

const SET_BACK: &str = "more rows wait than the gauge's allowance can carry at once: signing the newest first, behind a gap, \
    and the earlier ones afterwards as an import, which moves no gate";

const OLD_ROWS: &str = "under the gauge's allowance, which `tidewatch roster set-gauge` can raise. Live rows go first, so \
    once the file is read you may stop an import and start the usual gauge, which goes on with it";

/// Something that happened. A healthy gauge gives only [`Notice::Saved`] and [`Notice::Listening`].
#[derive(Debug)]
pub enum Notice {
    /// These numbers are saved, as this verified receipt shows. After a restart, some may be reported again.
    Saved(Box<Receipt>, RangeInclusive<u64>),
    /// The broker has confirmed the subscription to this topic.
    Listening(String),
    /// The broker cannot be reached, for this reason. The gauge keeps trying.
    BrokerLost(String),
    /// The broker does this, which is less than it was asked for.
    Broker(String),
    /// The broker has done this, so messages may be missing, and a gap is signed.
    Missed(&'static str),
    /// Rain was not measured, or was in something that is lost or set aside, so a gap is signed.
    RainLost,
    /// Rain is due at this period, and has missed one, so a gap is signed.
    RainHole(SignedDuration),
    /// This value is signed, though its kind has had another for this time.
    Conflict(Measurement, Timestamp),
    /// The row of this time may be another station's, for this reason. It is signed between two gaps.
    Doubted(Timestamp, String),
    /// Rows would mislead a rule, for this reason, so a gap is signed behind them.
    Misleading(&'static str),
    /// The input is not read, for this reason.
    Refused(String),
    /// The broker's session still holds these earlier topics.
    Leaving(String),
    /// A fleet's subscription says this.
    Fleet(String),
    /// A line, message or value was skipped.
    Skipped {
        /// Which one.
        place: String,
        /// What is wrong with it.
        why: BadInput,
    },
    /// Skipped rows are kept in this file. It is said once.
    Kept(PathBuf),
    /// That file has had its share of the disk.
    NotKept(PathBuf),
    /// So many lines of a file were read at an earlier start, and are passed over.
    Resumed(u64),
    /// This file or port cannot be opened, for this reason. The gauge keeps trying.
    Absent(PathBuf, String),
    /// This followed file has been emptied or replaced, and no copy of what it held lies beside it.
    Replaced(PathBuf),
    /// Rows of this file may be missing, for this reason.
    Unsure(PathBuf, &'static str),
    /// This file of an earlier release's spool has a bad sector. The rest of it is imported.
    Unread(PathBuf),
    /// A row with this time has come again, and is not logged again. It is said once.
    Repeated(Timestamp),
    /// Rows are signed as an import, though nobody has said that they are one. It is said once.
    Imported,
    /// An import has rain for this time, which a live counter's steps hold. It is passed over, and that is said once.
    Counted(Timestamp),
    /// An import has a row of this time, which is news of the river, and is signed as a reading. It is said once.
    NotOld(Timestamp),
    /// This value has come again without the one that corrected it, and is passed over. It is said once.
    TakenBack(Measurement, Timestamp),
    /// So many rows of a spool that has replaced another are in the log already, and are passed over.
    LookedUp(u64),
    /// The log cannot be read for now, so such rows wait.
    LookingUp(ReadError),
    /// The log cannot be read to find out, so such rows are signed as an import.
    NotLookedUp(ReadError),
    /// A backlog is more than the allowance can carry, so its earliest rows go later, as an import. It is said once.
    SetBack,
    /// So many old rows are to be signed, which takes about this long under the gauge's allowance.
    OldRows(u64, Duration),
    /// The spool is new, and the valley has not yet said which number comes next.
    Asking(ReadError),
    /// Retired keys may have forged its receipts, since too few nodes have shown the roster to be current. It is said once.
    RosterUnshown,
    /// No receipt has come for a while.
    HeldUp {
        /// The readings in the spool.
        waiting: u64,
        /// Whether the spool takes no more.
        full: bool,
        /// What the client last ran into.
        trouble: Option<Trouble>,
    },
    /// The disk or the spool is full, and rows wait to be stored.
    NoRoom,
    /// So many readings without a receipt are damaged in the spool, and the log has gone past their numbers.
    Gone(u64),
    /// The spool has lost these numbers, so a gap goes in their place.
    Lost {
        /// The first.
        from: u64,
        /// The last.
        to: u64,
    },
    /// The log lacks numbers that had their receipts, so they are handed in again, and a gap is signed.
    Restored {
        /// The first.
        from: u64,
        /// The last.
        to: u64,
        /// How many of them the spool still has.
        kept: u64,
    },
    /// Rows were passed over as logged, and the valley has not yet shown that it still has them.
    Unconfirmed(ReadError),
    /// The log held something else for a reading's number, so it was signed again.
    Renumbered {
        /// The number that was taken.
        from: u64,
        /// Its new number.
        to: u64,
    },
}

impl Notice {
    pub(crate) fn skipped_row(row: &Sample, why: BadInput) -> Self {
        Self::Skipped { place: format!("the row of {}", row.time()), why }
    }
}

impl fmt::Display for Notice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Saved(receipt, numbers) if receipt.entry.is_gap() => {
                write!(f, "saved a gap up to number {} at index {}", numbers.end(), receipt.index)
            }
            Self::Saved(receipt, numbers) => {
                let line = |number| format!("saved number {number} at index {}", receipt.index);
                f.write_str(&Vec::from_iter(numbers.clone().map(line)).join("\n"))
            }
            Self::Listening(topic) => write!(f, "listening to {topic}"),
            Self::BrokerLost(why) => write!(f, "the broker cannot be reached, and is being retried: {why}"),
            Self::Broker(what) => write!(f, "the broker {what}"),
            Self::Missed(what) => write!(f, "the broker {what}, so messages may be missing: signing a gap"),
            Self::RainLost => write!(f, "some rain may be missing: signing a gap"),
            Self::RainHole(period) => write!(f, "rain is due every {period:#}, {HOLE}"),
            Self::Conflict(value, time) => write!(f, "signing {value} for {time}, {CONFLICT}"),
            Self::Doubted(time, why) => write!(f, "signing the row of {time} {DOUBTED}: {why}"),
            Self::Misleading(why) => write!(f, "{why}: signing a gap"),
            Self::Refused(why) => write!(f, "{REFUSED}: {why}"),
            Self::Leaving(topics) => write!(f, "leaving {topics}, which the broker's session still holds"),
            Self::Fleet(what) => f.write_str(what),
            Self::Skipped { place, why } => write!(f, "skipped {place}: {why}"),
            Self::Kept(path) => write!(f, "rows that cannot be signed are kept in {}", path.display()),
            Self::NotKept(path) => {
                write!(f, "rows that cannot be signed are NOT kept in {} for now: {SHARE}", path.display())
            }
            Self::Resumed(lines) => {
                write!(f, "going on after line {lines}, up to which this file was read before")
            }
            Self::Absent(path, why) => write!(f, "waiting for {}: {why}", path.display()),
            Self::Replaced(path) => {
                write!(f, "{} was emptied or replaced, and is read from its beginning", path.display())
            }
            Self::Unsure(path, why) => write!(f, "{} {why}", path.display()),
            Self::Unread(path) => {
                write!(f, "{} has a bad sector, whose rows are not imported", path.display())
            }
            Self::Repeated(time) => write!(f, "passing over rows that came before, such as that of {time}"),
            Self::Imported => f.write_str(IMPORTED),
            Self::Counted(time) => write!(f, "passing over imported rain, such as that of {time}: {COUNTED}"),
            Self::NotOld(time) => write!(f, "signing rows such as that of {time} as readings: {NOT_OLD}"),
            Self::TakenBack(value, time) => write!(f, "passing over {value} for {time}: {TAKEN_BACK}"),
            Self::LookedUp(count) => {
                write!(f, "passing over {count} rows, which the log has already")
            }
            Self::LookingUp(error) => write!(f, "{LOOKING_UP}: {error}"),
            Self::NotLookedUp(error) => write!(f, "{NOT_LOOKED_UP}: {error}"),
            Self::SetBack => f.write_str(SET_BACK),
            Self::OldRows(rows, time) => {
                write!(f, "{rows} old rows will take about {} {OLD_ROWS}", roughly(*time))
            }
            Self::Asking(error) => write!(f, "{ASKING}: {error}"),
            Self::RosterUnshown => f.write_str(UNSHOWN),
            Self::HeldUp { waiting, full, trouble } => {
                let unread = if *full { ", and input is left unread" } else { "" };
                write!(f, "{waiting} waiting on disk{unread}")?;
                trouble.map_or(Ok(()), |trouble| write!(f, ": {trouble}"))
            }
            Self::NoRoom => write!(f, "the disk or the spool is full, and rows wait to be stored: make room"),
            Self::Gone(count) => write!(f, "{count} readings without a receipt are damaged in the spool"),
            Self::Lost { from, to } => {
                write!(f, "numbers {from} to {to} are damaged in the spool: signing a gap")
            }
            Self::Restored { from, to, kept } => f.write_str(&restored(*from..=*to, *kept)),
            Self::Unconfirmed(error) => write!(f, "{UNCONFIRMED}: {error}"),
            Self::Renumbered { from, to } => {
                write!(f, "{TAKEN} {from}, so that reading is now number {to}: {COPY}")
            }
        }
    }
}

fn restored(lost: RangeInclusive<u64>, kept: u64) -> String {
    let (from, to) = lost.into_inner();
    format!(
        "the valley was restored without numbers {from} to {to}, which it had saved: \
         handing in again the {kept} that the spool still has, and signing a gap"
    )
}

/// In whole minutes, unless it is under two.
pub(crate) fn roughly(time: Duration) -> String {
    let seconds = time.as_secs() as i64;
    format!("{:#}", SignedDuration::from_secs(if seconds < 120 { seconds } else { seconds / 60 * 60 }))
}
