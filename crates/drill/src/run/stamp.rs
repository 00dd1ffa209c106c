//! What goes before each datagram of a drill, so that its receiver can hold it for as long as the scenario says.

use std::net::SocketAddr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::time::{ClockId, clock_gettime};
use tidewatch_proof::NodeId;

use crate::network::{Tally, Way};

/// What follows the [`Stamp`] of a datagram that goes to a router.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Label {
    /// From one of its own machine's nodes.
    Cargo {
        way: Way,
        /// The receiver, and the delay after the last link. A datagram that is only to be counted has neither, nor any bytes.
        arrival: Option<(SocketAddr, u32)>,
    },
    /// From another machine's router.
    Tally(Tally),
}

/// Two machines' clocks are taken to drift apart by at most one part in this many.
const DRIFT_PARTS: i64 = 5000;

/// It is not counted as traffic.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Stamp {
    pub(super) from: NodeId,
    /// That node's port, if its machine's router has passed the datagram on.
    pub(super) port: Option<u16>,
    pub(super) machine: u16,
    /// On that machine's steady clock.
    pub(super) sent_us: i64,
    pub(super) hold_us: u32,
}

/// What one reader of stamps has learned of each machine's clock.
pub(super) struct Leads(Vec<Option<Lead>>);

/// How far this machine's clock is ahead of another's, plus the quickest real trip from there. It is
/// the least difference seen lately, so no datagram is released early, and no clocks need agree.
#[derive(Clone, Copy)]
struct Lead {
    least_us: i64,
    seen_us: i64,
}

impl Stamp {
    /// For a datagram that leaves this machine now, and is due after `hold`.
    pub(super) fn new(from: NodeId, machine: u16, hold: Duration) -> Self {
        Self { from, port: None, machine, sent_us: machine_time_us(), hold_us: micros(hold) }
    }

    /// Replaces `stamped` with this stamp, the label if the datagram goes to a router, and the datagram.
    pub(super) fn write(&self, label: Option<&Label>, datagram: &[u8], stamped: &mut Vec<u8>) {
        stamped.clear();
        let written = self.serialize(stamped).and_then(|()| label.map_or(Ok(()), |it| it.serialize(stamped)));
        written.expect("a vector takes any write");
        stamped.extend_from_slice(datagram);
    }
}

impl Leads {
    pub(super) fn new(machines: usize) -> Self {
        Self(vec![None; machines])
    }

    /// When a datagram that has just been read is due on this machine's clock, if it is from one of the drill's machines.
    pub(super) fn due_us(&mut self, stamp: &Stamp) -> Option<i64> {
        let lead = self.0.get_mut(usize::from(stamp.machine))?;
        Some(Lead::translate(lead, stamp.sent_us, machine_time_us()).saturating_add(stamp.hold_us.into()))
    }
}

pub(super) fn micros(time: Duration) -> u32 {
    u32::try_from(time.as_micros()).unwrap_or(u32::MAX)
}

impl Lead {
    /// When, on this machine's clock, a datagram was sent. It is never later than `read_us`.
    fn translate(lead: &mut Option<Self>, sent_us: i64, read_us: i64) -> i64 {
        let sample = Self { least_us: read_us.saturating_sub(sent_us), seen_us: read_us };
        let aged = |known: Self| known.least_us.saturating_add((read_us - known.seen_us) / DRIFT_PARTS);
        let best = lead.filter(|&known| aged(known) < sample.least_us).unwrap_or(sample);
        *lead = Some(best);
        sent_us.saturating_add(aged(best))
    }
}

/// A steady clock that all processes of a machine share.
pub(super) fn machine_time_us() -> i64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1000
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_far_clock_is_followed_through_its_drift_and_never_makes_a_datagram_early() {
        // The sender's clock is an hour behind and loses 100 parts in a million. Trips take 200 to 5,000 µs.
        let mut lead = None;
        for count in 0..100_000_i64 {
            let truly_sent_us = count * 10_000;
            let stamp_us = truly_sent_us - 3_600_000_000 - truly_sent_us / 10_000;
            let trip_us = 200 + count * 7 % 25 * 200;
            let error_us = Lead::translate(&mut lead, stamp_us, truly_sent_us + trip_us) - truly_sent_us;
            assert!((199..250).contains(&error_us), "{error_us} µs at datagram {count}");
        }
    }
}
