//! Old records that a gauge has signed as such.

use tidewatch_proof::{Payload, Reading};
use tidewatch_rules::Answer::{Alert, Clear, Unknown};

use crate::log::*;

fn import(minute: u64, values: &str) -> Reading {
    let Payload::Reading(mut reading) = reading(0, 60 * minute, values) else { unreachable!() };
    reading.measurements.push(Reading::IMPORT);
    reading
}

#[test]
fn an_import_moves_no_gate_up_or_down_whatever_its_dates() {
    for keys in [LEVEL, RISE, SUM] {
        for (last, answer) in [(0.0, Clear), (40.0, Alert)] {
            let mut log = Log::new(keys);
            log.live(0, &every_two_minutes(1_000..1_101, |minute| if minute == 1_100 { last } else { 0.0 }));
            for minute in (0..1_300).step_by(5) {
                for values in ["level=0 rain=0", "level=50 rain=50", "level=-9999", "battery=1"] {
                    assert_eq!(log.append(log.time(66_000), &Payload::Reading(import(minute, values))), []);
                    assert_eq!(log.answer(), answer, "{keys}: {values} at minute {minute}");
                }
            }
            assert_eq!(log.watch.pass(log.time(66_005)), []);
        }
    }
}

#[test]
fn an_import_is_no_sign_of_life_and_no_unsaved_flood() {
    for keys in [LEVEL, "gauges = { gauge-0 = 0 }; kind = 'level'; take = 'silence'; above = 3"] {
        let mut log = Log::new(keys);
        log.append(log.time(0), &Payload::Reading(import(0, "level=1")));
        assert_eq!(log.answer(), Unknown);
        assert_eq!(log.watch.high_among(&[&import(1, "level=4")], log.time(60)), None);
    }
}
