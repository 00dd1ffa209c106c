//! Many readings under one proof, and what a liar or a wrong bookmark can do to that.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewatch_firmware::Settled;
use tidewatch_proof::Entry;

use crate::link::{MINUTE, saved, spool_of, taken, wide_gap};
use crate::world::{Act, VALLEY, World, mark_of, state_leaf};
use crate::{Memory, proof, reading};

#[test]
fn a_backlog_takes_one_proof_for_each_datagram() {
    let mut world = World::new(&[Act::Well; 4], spool_of(120), 1);
    // Hedges would bring further receipts.
    world.tell(0);
    world.pass(20_000);
    assert_eq!(world.settled, Vec::from_iter((1..=120).map(saved)));
    assert!(world.receipts <= 120 / 12, "{} receipts", world.receipts);
}

#[test]
fn readings_that_had_their_own_receipts_carry_the_chain_on() {
    let mut world = World::new(&[Act::Well; 4], Memory::default(), 1);
    world.report(3, 2_000);
    (0..9).for_each(|_| world.record(7));
    world.pass(2_000);
    assert_eq!((world.receipts, world.settled.len()), (3 + 1, 12));
}

#[test]
fn a_chain_that_no_mark_holds_gets_no_reading_called_saved() {
    let mut world = World::new(&[Act::ForgesChains, Act::Well], spool_of(9), 1);
    world.log.extend((1..=9).map(|number| reading(&VALLEY, number, if number == 4 { 999 } else { 7 })));
    world.pass(10_000);
    assert_eq!(world.settled[3], taken((4, 10)));
}

#[test]
fn no_damaged_state_makes_it_panic_or_settle() {
    let mut world = World::new(&[Act::Dead], spool_of(2), 1);
    let log = [1, 2].map(|number| reading(&VALLEY, number, 7));
    let leaf = state_leaf([0; 32], &log);
    let mark = mark_of(&leaf, &log);
    let answer =
        [&[0x50, 0x44, 0, 0, 0xff, 5][..], &leaf, &[0, 3], mark.entry.bytes(), &proof(&mark)].concat();
    let cuts = (0..answer.len()).map(|length| answer[..length].to_vec());
    let flips = (4..answer.len()).map(|at| [&answer[..at], &[answer[at] ^ 1], &answer[at + 1..]].concat());
    for datagram in cuts.chain(flips) {
        world.pass(5_000);
        assert_eq!(world.gauge.receive(world.now, 0, &datagram).unwrap_or(None), None, "{datagram:?}");
    }
    world.pass(5_000);
    assert_eq!(world.gauge.receive(world.now, 0, &answer), Ok(Some(saved(1))));
}

#[test]
fn a_rival_costs_the_receipts_of_one_interval() {
    let mut world = World::with_interval(MINUTE, &[Act::Well; 4], Memory::default(), 1);
    world.report(10, 2_000);
    world.log.push(reading(&VALLEY, 11, 999));
    world.report(35, 2_000);
    assert!(matches!(world.settled[10], Settled::Taken { number: 11, .. }));
    world.receipts = 0;
    world.report(60, 2_000);
    assert!(world.receipts == 2 && world.settled.len() > 90, "{} receipts", world.receipts);
}

#[test]
fn a_node_cannot_make_a_gauge_collect_receipts_by_withholding_the_state() {
    let mut world = World::with_interval(MINUTE, &[Act::WithholdsStates, Act::Well], Memory::default(), 1);
    world.report(100, 2_000);
    assert!(world.receipts <= 10 && world.settled.len() > 90, "{} receipts", world.receipts);
}

#[test]
fn a_state_that_is_too_long_follows_its_mark() {
    let mut world = World::new(&[Act::Well; 4], spool_of(9), 1);
    world.are_states_long = true;
    world.pass(1_400);
    assert_eq!((world.receipts, world.settled.len()), (2, 9));
}

/// How many proofs settle the 18 logged readings that wait at a restart, if this is done to the bookmark.
fn proofs_after_a_restart(damage: impl Fn(&mut [u8; 40])) -> usize {
    let mut world = World::with_interval(MINUTE, &[Act::Well; 4], Memory::default(), 1);
    world.report(50, 2_000);
    let mut bookmark = world.gauge.bookmark();
    damage(&mut bookmark);
    world.restart(world.gauge.spool().clone());
    world.gauge.resume(&bookmark);
    world.receipts = 0;
    world.pass(5_000);
    assert_eq!(world.settled, Vec::from_iter((1..=50).map(saved)));
    let proofs = std::mem::take(&mut world.receipts);
    world.report(40, 2_000);
    assert!(world.receipts == 1 && world.settled.len() > 80, "the chain has not been taken up again");
    proofs
}

#[test]
fn a_bookmark_saves_receipts_after_a_restart_and_a_wrong_one_does_no_harm() {
    assert_eq!(proofs_after_a_restart(|_| ()), 1);
    for byte in [0, 7, 20] {
        assert_eq!(proofs_after_a_restart(|bookmark| bookmark[byte] ^= 1), 1 + 18, "{byte}");
    }
}

/// The gauge has had one reading saved, and has two more. The log has so many of its readings, and then a gap up to 9.
fn before_a_wide_gap(first: Act, logged: u64) -> World {
    let mut world = World::new(&[Act::Well, Act::Dead, Act::Dead, Act::Dead], Memory::default(), 1);
    world.report(1, 2_000);
    world.log.extend((2..=logged).map(|number| reading(&VALLEY, number, 7)));
    world.log.resize(9, wide_gap(9));
    world.acts[0] = first;
    (0..2).for_each(|_| world.record(7));
    world
}

#[test]
fn the_chain_tells_at_once_which_readings_lie_before_a_wide_gap() {
    for (first, logged) in
        [Act::Well, Act::ShowsLast].into_iter().flat_map(|act| [(act, 1), (act, 2), (act, 3)])
    {
        let mut world = before_a_wide_gap(first, logged);
        world.pass(2_000);
        let expected =
            |number| if number <= logged { saved(number) } else { taken((number, 9 + number - logged)) };
        assert_eq!(world.settled[..3], [1, 2, 3].map(expected), "{first:?}");
    }
}

/// The write has left the old number beside the new hash.
#[test]
fn a_torn_bookmark_does_not_let_a_liar_use_a_gap_over_a_saved_reading() {
    let mut ahead = World::new(&[Act::Well], spool_of(2), 1);
    ahead.pass(2_000);
    let mut world = before_a_wide_gap(Act::ShowsLast, 2);
    let mut bookmark = ahead.gauge.bookmark();
    bookmark[..8].copy_from_slice(&world.gauge.bookmark()[..8]);
    world.restart(world.gauge.spool().clone());
    world.gauge.resume(&bookmark);
    world.pass(10_000);
    assert_eq!(world.settled, [saved(1)]);
}

/// Spools and bookmarks are put back at random, and entries of earlier lives are logged whenever their numbers come up.
#[test]
fn whatever_earlier_lives_have_signed_only_what_the_log_holds_is_called_saved() {
    let lies = [
        Act::ForgesChains,
        Act::HidesRivals,
        Act::Understates,
        Act::WithholdsStates,
        Act::Pretends,
        Act::Well,
    ];
    let mut rivals = 0;
    for seed in 0..16 {
        let interval = Duration::from_secs(seed % 2 * 5);
        let mut world = World::with_interval(interval, &[Act::Well; 4], Memory::default(), seed);
        let (mut copies, mut kept) = (vec![(Memory::default(), [0; 40])], Vec::<Entry>::new());
        for value in 1..=80 {
            world.record(value);
            world.acts[0] = *lies.choose(&mut world.random).unwrap();
            world.loss = [0.2, 0.2, 1.0][value as usize / 5 % 3];
            let span_ms = if value < 80 { world.random.random_range(0..2_000) } else { 120_000 };
            world.pass(span_ms);
            let (spool, settled) = (world.gauge.spool().clone(), std::mem::take(&mut world.settled));
            for (settled, own) in
                settled.iter().rev().zip(spool.entries[..spool.released as usize].iter().rev())
            {
                let is_logged = world.log.iter().any(|entry| entry.bytes() == own.as_ref().unwrap().bytes());
                assert_eq!(matches!(settled, Settled::Saved(_)), is_logged, "{seed}: {settled:?}");
                rivals += usize::from(!is_logged);
            }
            if value % 15 == 14 {
                kept.extend(world.spooled());
                world.restart(copies[copies.len() - 1 - world.random.clone().random_range(0..8)].0.clone());
                world.gauge.resume(&copies[copies.len() - 1 - world.random.random_range(0..8)].1);
            } else if value < 80 && world.random.random_bool(0.5) {
                world
                    .log
                    .extend(kept.iter().find(|entry| entry.number() == world.log.len() as u64 + 1).cloned());
            }
            copies.push((world.gauge.spool().clone(), world.gauge.bookmark()));
        }
        assert_eq!(world.gauge.deadline(), None, "{seed}");
    }
    assert!(rivals > 50, "only {rivals} numbers were taken");
}
