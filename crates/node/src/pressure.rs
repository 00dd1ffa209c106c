//! How short of processor time a node is, and how far it slows down for that.
//!
//! The sign is the share of time in which the protocol's thread could have run and had no core. A slow log would not
//! do, since liars can slow the log of an idle valley.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use tidewatch_protocol::Time;

const MEASURE_EVERY: Duration = Duration::from_millis(250);

/// Follows one thread's wait for the processor.
pub(crate) struct Pressure {
    /// Without the kernel's figures, a node never slows down.
    schedstat: Option<File>,
    /// When it last looked, and how long the thread had waited by then.
    last: Option<(Time, Duration)>,
    slowdown: f64,
}

impl Pressure {
    /// For the thread that calls it.
    pub(crate) fn new() -> Self {
        Self { schedstat: File::open("/proc/thread-self/schedstat").ok(), last: None, slowdown: 0.0 }
    }

    /// From 0, for full speed, to 1.
    pub(crate) fn slowdown(&self) -> f64 {
        self.slowdown
    }

    /// Looks again if it is time to.
    pub(crate) fn measure(&mut self, now: Time) {
        if self.last.is_none_or(|(at, _)| now >= at + MEASURE_EVERY) {
            self.note(now, self.waited().unwrap_or_default());
        }
    }

    fn note(&mut self, now: Time, waited: Duration) {
        let Some((at, before)) = self.last.replace((now, waited)) else { return };
        use tidewatch_protocol::knob;
        let excess = waited.saturating_sub(before).as_secs_f64() - (now - at).as_secs_f64() * knob!(c"TW_SHARE", 35) as f64 / 100.0;
        let rate = if excess > 0.0 { knob!(c"TW_RISE", 30) } else { knob!(c"TW_FALL", 5) } as f64 / 10.0;
        self.slowdown = (self.slowdown + excess * rate).clamp(0.0, 1.0);
    }

    fn waited(&self) -> Option<Duration> {
        let mut text = [0; 64];
        let length = self.schedstat.as_ref()?.read_at(&mut text, 0).ok()?;
        str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
    }
}
