//! What a node writes to standard error: its start, each change of condition, and reminders while it is
//! unwell. A healthy node writes nothing.

use std::time::Duration;

use tidewatch_protocol::{Engine, Phase, Time};
use tracing::level_filters::LevelFilter;
use tracing::{error, info, warn};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};

use crate::Condition;
use crate::condition::STALE_MS;
use crate::place::Place;
use crate::strangers::Strangers;

/// How often an unwell node looks at its condition.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Seals keep coming to a node whose disk is stuck, so one that seems well must look too.
const LOOK_WHILE_WELL_EVERY: Duration = Duration::from_secs(5);
const PROGRESS_EVERY: Duration = Duration::from_secs(5);
const REMINDER_EVERY: Duration = Duration::from_secs(60);
/// While so many wait for standard error, further ones are dropped.
const UNWRITTEN_LINES_MAX: usize = 256;

/// Sends the diary to standard error, as text or as JSON lines. `TIDEWATCH_LOG` sets the least level that
/// is written: `info` unless it says `warn`, `error` or `off`.
///
/// A thread of its own does the writing, since standard error may lead to the very disk whose hang is being reported.
/// Drop the result last: that waits a moment for the lines that are left.
pub fn init_logging(json: bool) -> WorkerGuard {
    let queue = NonBlockingBuilder::default().buffered_lines_limit(UNWRITTEN_LINES_MAX).lossy(true);
    let (writer, flush) = queue.thread_name("diary").finish(std::io::stderr());
    let level = std::env::var("TIDEWATCH_LOG").ok().and_then(|level| level.parse().ok());
    let format = tracing_subscriber::fmt()
        .with_writer(writer)
        .with_max_level(level.unwrap_or(LevelFilter::INFO))
        // Otherwise a full disk under standard error would be reported there, with a panic.
        .log_internal_errors(false)
        .with_target(false);
    // It fails only if the program has chosen a subscriber already, and then that one stands.
    let _ = if json { format.json().flatten_event(true).try_init() } else { format.try_init() };
    flush
}

pub(crate) struct Diary {
    sealed_at: Time,
    looked_at: Time,
    written_at: Time,
    written: Option<Condition>,
    /// When to look for strangers next.
    strangers_at: Time,
}

impl Diary {
    pub(crate) fn new(now: Time) -> Self {
        Self { sealed_at: now, looked_at: now, written_at: now, written: None, strangers_at: now }
    }

    pub(crate) fn note_seal(&mut self, now: Time) {
        self.sealed_at = now;
    }

    /// Warns of peers that seem to hold another roster or run another version, even if this node is healthy without them.
    pub(crate) fn warn_of(&mut self, strangers: &Strangers, now: Time, engine: &dyn Engine, place: &Place) {
        if now < self.strangers_at {
            return;
        }
        self.strangers_at = now + LOOK_EVERY;
        if strangers.are_about(now)
            && let Some(sentence) = strangers.explain(&engine.status(now), &place.standing, now)
        {
            self.strangers_at = now + REMINDER_EVERY;
            warn!("{sentence}");
        }
    }

    /// Cheap enough for every step: a node that is well is seldom asked for its status.
    pub(crate) fn keep(&mut self, now: Time, engine: &dyn Engine, place: &Place) {
        let view = engine.view(now);
        let fresh = now.saturating_sub(self.sealed_at).max(view.lag) < Duration::from_millis(STALE_MS);
        let well = fresh && view.phase == Phase::Serving && self.written == Some(Condition::Healthy);
        if now < self.looked_at + if well { LOOK_WHILE_WELL_EVERY } else { LOOK_EVERY } {
            return;
        }
        self.looked_at = now;

        let status = engine.status(now);
        let (condition, sentence) = place.condition(&status);
        let unchanged = self.written == Some(condition);
        let every = if condition == Condition::CatchingUp { PROGRESS_EVERY } else { REMINDER_EVERY };
        let is_sound = status.outsized_author.is_none();
        if unchanged && (condition == Condition::Healthy && is_sound || now < self.written_at + every) {
            return;
        }
        (self.written, self.written_at) = (Some(condition), now);

        match condition {
            Condition::JournalsLost => error!("{sentence}"),
            Condition::Stale | Condition::DiskStuck => warn!("{sentence}"),
            Condition::Asking | Condition::Rejoining if unchanged => warn!("{sentence}"),
            _ if !is_sound => warn!("{sentence}"),
            _ => info!("{sentence}"),
        }
    }
}
