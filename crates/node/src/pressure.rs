//! How short of processor time a node is, and how far it slows down for that.
//!
//! The sign is the share of time in which a thread could have run and had no core. A slow log would not
//! do, since liars can slow the log of an idle valley.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use tidewatch_protocol::Time;

const MEASURE_EVERY: Duration = Duration::from_millis(250);
/// The share of its time that the thread may wait. Nodes on one machine all get work at the same moments, so they wait
/// a good deal even while it has room.
const WAITING_SHARE: f64 = 0.35;
/// How far the slowdown moves for each second of waiting above that share, and below it. An overload is felt within a
/// second, and is forgotten 6 s after all waiting has ended.
const RISE: f64 = 3.0;
const FALL: f64 = 0.5;
/// How far below zero a calm spell takes the slowdown. A brief shortage only uses this up, and so delays no round.
const RESERVE: f64 = 0.4;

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
        self.slowdown.max(tidewatch_protocol::knob!("SLOW", 0))
    }

    /// Looks again if it is time to.
    pub(crate) fn measure(&mut self, now: Time) {
        if self.last.is_none_or(|(at, _)| now >= at + MEASURE_EVERY) {
            self.note(now, self.waited().unwrap_or_default());
        }
    }

    fn note(&mut self, now: Time, waited: Duration) {
        let Some((at, before)) = self.last.replace((now, waited)) else { return };
        let excess = waited.saturating_sub(before).as_secs_f64() - (now - at).as_secs_f64() * tidewatch_protocol::knob!("SHARE", WAITING_SHARE);
        let rate = if excess > 0.0 { RISE } else { FALL };
        self.slowdown = (self.slowdown + excess * rate).clamp(-RESERVE, 1.0);
    }

    fn waited(&self) -> Option<Duration> {
        let mut text = [0; 64];
        let length = self.schedstat.as_ref()?.read_at(&mut text, 0).ok()?;
        str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The slowdown after each spell of so many seconds, in which the thread waits for that share of the time.
    fn after<const N: usize>(spells: [(u32, f64); N]) -> [f64; N] {
        let (mut pressure, mut now, mut waited) = (Pressure::new(), Time::ZERO, Duration::from_secs(9));
        pressure.note(now, waited);
        spells.map(|(seconds, share)| {
            for _ in 0..4 * seconds {
                now += MEASURE_EVERY;
                waited += MEASURE_EVERY.mul_f64(share);
                pressure.note(now, waited);
            }
            pressure.slowdown()
        })
    }

    #[test]
    fn only_a_long_wait_for_the_processor_slows_a_node_and_only_while_it_lasts() {
        assert_eq!(after([(60, 0.3), (1, 0.85), (600, 0.9), (6, 0.0)]), [0.0, 1.0, 1.0, 0.0]);
    }

    #[test]
    fn a_brief_shortage_slows_no_calm_node() {
        let [_, first, second] = after([(10, 0.2), (1, 0.45), (1, 0.45)]);
        assert!(first == 0.0 && second > 0.0, "{first} and {second}");
    }
}
