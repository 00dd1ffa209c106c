//! Numbers whose receipts only absent archives have.

use tidewatch_firmware::Settled;

use crate::link::{saved, spool_of, taken, values};
use crate::world::{Act, VALLEY, World};
use crate::{Memory, reading};

/// The log has so many readings of an earlier life, and the nodes have dropped them all.
fn after_a_life(readings: u64, acts: &[Act], spool: Memory, seed: u64) -> World {
    let mut world = World::new(acts, spool, seed);
    world.log.extend((1..=readings).map(|number| reading(&VALLEY, number, 999)));
    world.archived = readings;
    world
}

#[test]
fn a_lost_spool_needs_no_receipt_to_go_on() {
    let mut world = after_a_life(500, &[Act::Well; 4], Memory::default(), 1);
    world.report(1, 5_000);
    assert_eq!(world.settled, [taken((1, 501)), saved(501)]);
}

#[test]
fn each_reading_is_logged_once_whatever_the_lost_life_and_a_liar_that_pleads_the_archives() {
    for seed in 0..48 {
        let (mut acts, (earlier, own)) = ([Act::Well; 4], ([1, 3, 40][seed as usize % 3], 1 + seed % 7));
        acts[seed as usize % 4] = Act::FeignsArchives;
        let mut world = after_a_life(earlier, &acts, Memory::default(), seed);
        (world.loss, world.is_chain_foreign) = (0.1, seed % 2 == 0);
        for value in 0..own {
            world.record(value as i32);
            world.pass(seed % 5 * 700);
        }
        world.pass(120_000);
        let saved = world.settled.iter().filter(|it| matches!(it, Settled::Saved(_))).count() as u64;
        assert_eq!((saved, world.log.len() as u64), (own, earlier + own), "{seed}: {:?}", world.settled);
    }
}

#[test]
fn a_reading_that_was_logged_before_a_long_sleep_is_proved_by_the_chain() {
    let mut world = World::new(&[Act::Well; 4], spool_of(1), 1);
    world.log.push(reading(&VALLEY, 1, 7));
    world.archived = 1;
    world.pass(5_000);
    assert_eq!((world.settled, world.log.len()), (vec![saved(1)], 1));
}

/// The second reading is logged, and the gauge has started without its receipt and without a bookmark.
fn without_a_bookmark() -> World {
    let mut world = World::new(&[Act::Well; 4], Memory::default(), 1);
    world.record(1);
    world.pass(5_000);
    world.record(2);
    let stopped = world.gauge.spool().clone();
    world.pass(5_000);
    world.archived = 2;
    world.restart(stopped);
    world
}

#[test]
fn without_a_bookmark_a_reading_waits_for_the_archives_and_holds_up_no_later_one() {
    let mut world = without_a_bookmark();
    for value in 3..10 {
        world.pass(40_000 + 700 * value);
        world.record(value as i32);
        world.pass(3_000);
        assert_eq!(values(&world.log), Vec::from_iter(1..=value as i32));
    }
    world.archived = 0;
    world.pass(30_000);
    assert_eq!((world.log.len(), world.gauge.deadline()), (9, None));
}

#[test]
#[should_panic(expected = "logged twice")]
fn known_issue_a_reading_that_waits_for_the_archives_behind_16_others_is_logged_once() {
    let mut world = without_a_bookmark();
    world.report(140, 5_000);
    assert_eq!(world.log.len(), 142, "logged twice");
}

#[test]
fn a_reading_that_waits_for_the_archives_never_fills_one_sector_of_flash() {
    let mut world = without_a_bookmark();
    for _ in 0..60 {
        world.report(1, 60_000);
        let spool = world.gauge.spool();
        assert!(spool.entries.len() as u64 - spool.released < 4_096 / 192);
    }
}
