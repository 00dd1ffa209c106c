//! Authors cannot stop log time by leaving its certificates out of their vertices.

use tidewatch_proof::LogTime;
use tidewatch_protocol::vote::{Statement, Tick};
use tidewatch_puppet::{PARAMS, Puppet};

use crate::{JOINED, NEXT, has_voted_timeout};

/// The authors do nothing else wrong, so only the tick can cost them their lanes.
#[test]
fn authors_that_leave_a_certified_tick_out_are_voted_out() {
    for is_certified in [true, false] {
        let mut node = Puppet::serving(JOINED);
        if is_certified {
            node.certify(Statement::Tick(Tick::at(JOINED, 1_800_000_000)));
        }
        let rounds = LogTime::PERIOD.as_millis() as u64 / u64::from(PARAMS.pace_ms);
        (NEXT..NEXT + rounds).for_each(|round| node.seal_round(round, &[], &[]));
        assert!((0..PARAMS.lanes).all(|lane| has_voted_timeout(&node, lane) == is_certified));
    }
}
