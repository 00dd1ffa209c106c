//! Authors cannot stop log time by leaving its certificates out of their vertices.

use tidewatch_proof::{LogState, LogTime, Mark, NodeId};
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vertex::{Body, Extras};
use tidewatch_protocol::vote::{Stage, Statement, Tick};
use tidewatch_protocol::{Input, Time, TimeOfDay};
use tidewatch_puppet::{PARAMS, Puppet, certificate, head, slot};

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

/// Of seven nodes, two lie, and two are cut off for 70 s. Every clock is right. A tick needs four votes, so the liars
/// can finish one with the nodes that went on, and one with those that come back.
#[test]
fn liars_and_laggards_cannot_begin_an_era_while_every_clock_is_right() {
    const NOON: u64 = 1_800_000_000;
    let (early, late) = (Tick::at(12, NOON), Tick::at(8, NOON + 70));
    let signs = |tick: Tick| {
        let mut node = Puppet::serving(JOINED);
        node.handle(Input::Clock(TimeOfDay { since_1970: Time::from_secs(NOON), is_synchronised: true }));
        node.wait_ms((tick.seconds - NOON) * 1000);
        (NEXT..=tick.round).for_each(|round| node.seal_round(round, &[], &[]));
        node.has_signed(&Statement::Tick(tick))
    };
    assert!(signs(early) && signs(late));

    let (mut node, mut state, mut log) = (Puppet::serving(12), LogState::default(), Vec::new());
    // The last tick was signed after the doubt was logged, so only clocks that went back could make it.
    let (withheld, later) = (Tick::at(13, NOON), Tick::at(14, NOON));
    for (round, tick, (era, taken), doubted) in [
        (13, late, (0, late), None),
        (14, early, (0, late), Some(14u64)),
        (15, withheld, (0, late), Some(14)),
        (16, later, (1, later), None),
    ] {
        let signers = [0, 1, 2, 3].map(NodeId);
        let Message::Certificate(votes) = certificate(Statement::Tick(tick), &signers) else { panic!() };
        node.wait_ms(PARAMS.pace_ms.into());
        for lane in 0..PARAMS.lanes {
            let extras = Some(Extras { time: Some(votes.clone()).filter(|_| lane == 0), nonces: None });
            let digest = node.propose((slot(round, lane), 0), Body { extras, ..Puppet::body(round, &[]) });
            node.certify_slot(Stage::Ready, slot(round, lane), Some(digest));
        }
        let (time, mut entries) = (LogTime::new(era, taken.seconds).expect("it is a time"), Vec::new());
        let hint = doubted.map_or(Vec::new(), |round| round.to_le_bytes().into());
        let mark = Mark { round, time, dated: taken.round, roster: PARAMS.network, hint, ..Mark::default() };
        if tick != withheld {
            state.end_round(log.len() as u64, &mut entries, mark, &PARAMS.network);
        }
        log.extend(entries);
        assert!(node.has_signed(&Statement::Seal(head(round, &log))), "round {round} is not of era {era}");
    }
}
