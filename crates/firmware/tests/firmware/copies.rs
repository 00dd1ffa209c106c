//! What a gauge with a `receipt_interval` spends on copies against liars, in a valley that needs all 15.

use crate::Memory;
use crate::link::MINUTE;
use crate::world::{Act, World, ms};

#[test]
fn copies_for_fifteen_liars_do_not_choke_a_thin_link() {
    for (bytes_per_s, answer_wait_ms, period_ms) in [(1_200, 900, 3_000), (2_400, 550, 1_000)] {
        let (mut late, mut bytes) = (0, 0);
        for seed in 0..4 {
            let mut world = World::with_interval(MINUTE, &[Act::Well; 16], Memory::default(), seed);
            world.narrow(bytes_per_s, ms(answer_wait_ms));
            world.gauge.keys().2.set(46);
            world.loss = 0.2;
            for number in 1..=100 {
                world.report(1, period_ms);
                late += usize::from(world.log.len() as u64 + 3_000 / period_ms <= number);
            }
            bytes += world.bytes;
        }
        println!("{bytes_per_s}: {late} of 400 late, at {} bytes each", bytes / 400);
        assert!(late <= 4, "{bytes_per_s}: {late} of 400 readings are late");
    }
}

/// The liars acknowledge the sure copies, and refuse the spare ones as correct nodes do.
#[test]
fn liars_that_plead_a_lagging_log_cannot_hold_readings_for_an_interval() {
    for seed in 0..8 {
        let mut world = World::with_interval(MINUTE, &[Act::Well; 16], Memory::default(), seed);
        world.gauge.keys().2.set(46);
        world.report(1, 4_000);
        (world.seal_ms, world.is_lagging) = (1_000, true);
        world.acts[..8].fill(Act::Excuses);
        world.report(5, 3_000);
        assert!(world.log.len() > 1, "{seed}: liars have held every reading back");
    }
}

#[test]
fn in_a_lagging_valley_few_nodes_work_on_each_reading() {
    let mut world = World::with_interval(10 * MINUTE, &[Act::Well; 16], Memory::default(), 1);
    world.gauge.keys().2.set(46);
    world.report(1, 4_000);
    (world.seal_ms, world.is_lagging, world.taken) = (2_500, true, 0);
    world.report(20, 4_000);
    assert!(world.log.len() == 21 && world.taken <= 20 * 6, "{} copies were taken", world.taken);
}

/// The list has all 49 nodes, and the liars have chosen their places in it.
#[test]
fn sixteen_liars_hold_no_reading_back_wherever_they_are_in_the_list() {
    for step in [1, 2, 3, 16] {
        let mut world = World::with_interval(MINUTE, &[Act::Well; 49], Memory::default(), 1);
        world.gauge.keys().2.set(49);
        world.report(1, 4_000);
        (0..16).for_each(|nth| world.acts[nth * step % 48 + nth * step / 48] = Act::Pretends);
        for number in 2..=16 {
            world.report(1, 3_000);
            assert!(world.log.len() == number, "{step}: liars have held a reading back");
        }
    }
}

/// Here four in five of the list lie, and the docs give odds of 1 in 8 at worst for that.
#[test]
fn sixteen_liars_in_a_row_of_a_short_list_hold_back_no_more_readings_than_the_odds_say() {
    let is_held = |&earlier: &usize| {
        let mut world = World::with_interval(10 * MINUTE, &[Act::Well; 20], Memory::default(), 1);
        world.gauge.keys().2.set(49);
        world.report(earlier, 4_000);
        world.acts[..16].fill(Act::Pretends);
        world.report(1, 3_000);
        world.log.len() == earlier
    };
    let held = (1..=64).filter(is_held).count();
    assert!(held <= 64 / 8 + 4, "{held} of 64");
}

#[test]
fn on_a_thin_link_fifteen_liars_in_a_row_hold_readings_for_a_few_periods_and_not_for_an_interval() {
    let mut world = World::with_interval(10 * MINUTE, &[Act::Well; 16], Memory::default(), 1);
    world.narrow(1_200, ms(900));
    world.gauge.keys().2.set(46);
    world.report(1, 6_000);
    world.acts[..15].fill(Act::Pretends);
    world.report(5, 2_000);
    assert!(world.log.len() > 1, "liars have held every reading back");
}
