//! Logs that a calm river and a flood can both leave, in which no gate opens.

use tidewatch_proof::{Payload, Reading};
use tidewatch_rules::Answer::{Alert, Clear, Unknown};
use tidewatch_rules::{RuleState, Watch};

use crate::log::*;

const SILENCE: &str = "gauges = { gauge-0 = 0 }; kind = 'level'; take = 'silence'; above = 2";

fn is_unknown_for(state: RuleState, cure: &str) -> bool {
    state.answer == Unknown && state.why.is_some_and(|why| why.contains(cure))
}

#[test]
fn a_sum_with_no_period_is_never_clear_and_still_has_its_alerts() {
    let mut log = Log::new(SUM);
    let rain = |minute| if minute == 100 { 40.0 } else { 0.0 };
    assert_eq!(log.live(0, &every_two_minutes(0..201, rain)).replace('.', ""), "!o");
    assert!(is_unknown_for(log.state_at(200 * 60_000), "roster set-gauge"));
}

#[test]
fn rain_that_may_be_an_extra_row_in_an_overlap_keeps_the_gate_shut_for_a_window() {
    for (rain, is_doubted) in [(20.0, true), (10.0, false)] {
        let mut log = Log::with_period(2, SUM);
        log.live(0, &every_two_minutes(0..101, |minute| if minute == 100 { rain } else { 0.0 }));
        log.live(0, &[(102, 0.0)]);
        log.minutes(&[(100, rain), (102, 0.0)]);
        log.live(0, &[(104, 0.0)]);
        assert_eq!(is_unknown_for(log.state_at(104 * 60_000), "send each row once"), is_doubted);
        log.live(0, &every_two_minutes(106..181, |_| 0.0));
        assert_eq!(log.state_at(180 * 60_000).answer, Clear);
    }
}

#[test]
fn a_follower_that_may_have_missed_a_gap_needs_a_second_reading() {
    for keys in [LEVEL, SILENCE] {
        let mut log = Log::with_period(1, keys);
        log.watch = Watch::new(log.watch.rule().clone(), 7);
        let answers = [0, 1].map(|minute| {
            let Payload::Reading(low) = reading(0, 60 * minute, "level=1") else { unreachable!() };
            log.append(log.time(60 * minute), &Payload::Reading(Reading { number: 9 + minute, ..low }));
            log.at_minute(minute).answer()
        });
        assert_eq!(answers, [Unknown, Clear], "{keys}");
    }
}

#[test]
fn a_row_behind_a_gap_ends_no_silence() {
    let mut log = Log::with_period(1, SILENCE);
    log.live(0, &[(0, 1.0)]);
    (0..=300).step_by(5).for_each(|second| _ = log.watch.pass(log.time(second)));
    assert_eq!(log.at_minute(5).answer(), Alert);
    assert_eq!((&*log.gap().live(0, &[(5, 1.0)]), log.answer()), (".", Unknown));
    assert_eq!((&*log.live(0, &[(6, 1.0)]), log.answer()), ("o", Clear));
}
