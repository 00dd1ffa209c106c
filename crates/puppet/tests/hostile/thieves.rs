//! A liar that has the keys of ten gauges.

use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;

use tidewatch_proof::{Entry, NodeId, Params};
use tidewatch_protocol::message::Message;
use tidewatch_protocol::schedule::first_authors;
use tidewatch_protocol::{Engine, Input, Time};

use crate::plots::Band;
use crate::valley::{Valley, params, reading};

const STOLEN: Range<u32> = 100..110;

/// Has the liar `deliver` 16 further readings of each gauge in every round, for 20 s. Returns the most that any has logged,
/// and which of the first authors have lost their lanes.
fn steal(
    (protocol, per_hour): (u16, u32),
    is_author: bool,
    deliver: fn(&mut Valley, &mut Band, Vec<Entry>),
) -> (u64, Vec<NodeId>, NodeId) {
    let params = Params { protocol, ..params(4, STOLEN.end as usize) };
    let authors = first_authors(&params);
    let liar = (0..4).map(NodeId).rfind(|it| authors.contains(it) == is_author).unwrap();
    let mut v = Valley::new(params, vec![liar], 1);
    let roster = tidewatch_proof::Valley::with([1; 32], 4, params.sensors, |file| {
        file.protocol = protocol;
        STOLEN.for_each(|sensor| file.sensors[sensor as usize].allowance = NonZeroU32::new(per_hour));
    });
    let (roster, observer) = (Arc::new(roster.unwrap().roster), v.correct[0]);
    for machine in v.nodes.iter_mut().filter_map(|node| node.machine.as_mut()) {
        machine.handle(v.now, Input::Roster(roster.clone()));
    }
    let mut band = Band::new(&v);
    band.play(&mut v, Time::from_secs(5), |_| false);
    let (round, ends_at) = (|v: &Valley| v.status(observer).unwrap().round, v.now + Time::from_secs(20));
    while v.now < ends_at {
        let run = |sensor| {
            let next = v.last_number(observer, sensor) + 1;
            (next..next + 16).filter_map(move |number| reading(sensor, number, 1, 0))
        };
        let (loot, before) = (STOLEN.flat_map(run).collect(), round(&v));
        deliver(&mut v, &mut band, loot);
        band.play(&mut v, Time::from_secs(1), |v| round(v) > before);
    }
    let saved: u64 = (0..STOLEN.start).map(|sensor| v.last_number(observer, sensor)).sum();
    assert!(band.readings - saved < 50, "the other gauges are held up");
    let in_office = v.status(observer).unwrap().authors;
    let ousted = authors.into_iter().zip(in_office).filter(|&(first, now)| Some(first) != now);
    let most = STOLEN.map(|sensor| v.last_number(observer, sensor)).max().unwrap();
    (most, ousted.map(|(first, _)| first).collect(), liar)
}

fn write(_: &mut Valley, band: &mut Band, loot: Vec<Entry>) {
    band.cargo = loot;
}

fn offer(v: &mut Valley, _: &mut Band, loot: Vec<Entry>) {
    for to in v.correct.clone() {
        for entries in loot.chunks(8) {
            v.post(Time::ZERO, v.liars[0], to, Message::Offer(entries.into()).encode());
        }
    }
}

#[test]
fn stolen_keys_keep_to_their_allowances_beside_a_lying_author() {
    for protocol in [1, Params::PROTOCOL] {
        let (most, ousted, liar) = steal((protocol, 1), true, write);
        assert!((200..=500).contains(&most), "they have logged {most} readings each");
        assert_eq!(ousted, [liar]);
    }
}

#[test]
fn a_liars_offers_neither_pass_the_allowances_nor_cost_correct_authors_their_lanes() {
    let (most, ousted, _) = steal((Params::PROTOCOL, 1), false, offer);
    assert!((200..=280).contains(&most), "they have logged {most} readings each");
    assert_eq!(ousted, []);
}

/// Nodes cannot agree on what a gauge has saved up, so they stop it only once it is days ahead.
#[test]
#[should_panic(expected = "beyond their allowances")]
fn known_issue_stolen_keys_get_only_30_s_ahead_of_their_allowances_beside_a_lying_author() {
    let (most, ..) = steal((Params::PROTOCOL, 36_000), true, write);
    assert!(most <= 10 * (20 + 30), "they have logged {most} readings each, beyond their allowances");
}
