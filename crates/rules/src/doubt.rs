//! Why a gauge is in doubt, and what would cure that.

use std::time::{Duration, UNIX_EPOCH};

use tidewatch_proof::{LogTime, SensorRecord};

use crate::rule::Terms;

#[derive(Debug, Clone, Copy)]
pub(crate) enum Doubt {
    Revoked,
    Suspended(LogTime),
    /// One officer alone has ended a long suspension or another's, which would have lasted until then.
    CutShort(LogTime),
    NoTime,
    Ahead,
    Behind,
    Overdue,
    NotLow,
    Back,
    /// It is low, if no row of its sum is missing.
    NoPeriod,
    /// It is low, if no copy was an extra row of its sum.
    Copies,
}

impl Doubt {
    /// In words that follow the gauge's name. It `is_slow` if its last steps were all holes.
    pub(crate) fn explain(self, terms: Terms<'_>, is_slow: bool) -> String {
        let what = match self {
            Self::Revoked => return "is revoked".into(),
            Self::Suspended(until) => return format!("is suspended until {}", moment(until)),
            Self::CutShort(until) => {
                return format!(
                    "was suspended until {}, and only one officer has ended that: have a second run `tidewatch officer resume`",
                    moment(until)
                );
            }
            Self::NoTime => {
                return "is not known to be alive until the log proves the time, which needs the nodes' clocks".into();
            }
            Self::Ahead => return "dates its readings ahead of the log's time".into(),
            Self::NoPeriod => {
                return "has no period, so a row may be missing from its sum: state one with `tidewatch roster set-gauge`".into();
            }
            Self::Copies => {
                return "repeats rows of rain, which may be new rain: have its logger send each row once"
                    .into();
            }
            Self::Overdue => "has no recent reading",
            Self::Behind => "has no recent reading, since they come late or its clock is behind",
            Self::NotLow => "has too few readings in order to show that it is low",
            Self::Back => "is back from a silence, and must report again in time",
        };
        let (kind, cure) = (terms.rule.kind, "state its period with `tidewatch roster set-gauge`");
        let every = |ms: i64| humantime::format_duration(Duration::from_millis(ms.unsigned_abs()));
        match (terms.period_ms, terms.rule.silent_after_ms) {
            (None, None) => {
                let default = humantime::format_duration(SensorRecord::DEFAULT_PERIOD);
                format!(
                    "{what}. Unless it reports {kind} every {default}, {cure}, or give the rule a `silent_after`"
                )
            }
            _ if !is_slow => what.into(),
            (Some(ms), _) => {
                format!("{what}. It reports {kind} less often than every {}, so {cure}", every(ms))
            }
            (None, Some(ms)) => {
                format!("{what}. It pauses for over {}, so lengthen `silent_after`", every(ms))
            }
        }
    }
}

fn moment(time: LogTime) -> humantime::Rfc3339Timestamp {
    // A later time has no form in RFC 3339.
    humantime::format_rfc3339_seconds(
        UNIX_EPOCH + Duration::from_secs(time.seconds().unwrap_or(0).min(1 << 37)),
    )
}
