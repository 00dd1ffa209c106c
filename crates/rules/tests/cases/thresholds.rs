//! Rules on values that are too low, and a threshold for each gauge.

use tidewatch_rules::{Answer, Rules};

use crate::log::*;

const TWO: &str = "gauges = { gauge-0 = 0, gauge-1 = 1 }; kind = 'level'";

#[test]
fn a_rule_on_a_low_value_mirrors_one_on_a_high_value_and_no_failure_code_raises_it() {
    let mut log = Log::new("gauges = { gauge-0 = 0 }; kind = 'level'; below = 0.4; clear = 0.6");
    assert_eq!(log.minutes(&[(1, 0.7), (2, 0.4), (3, 0.39), (4, 0.59), (5, 0.6), (6, -9999.0)]), "..!.o.");
    assert_eq!(log.answer(), Answer::Unknown);
    assert_eq!(log.minutes(&[(7, 5.0)]), ".");
    assert_eq!(log.answer(), Answer::Clear);
    assert_eq!(log.minutes(&[(8, -0.1)]), "!");
}

#[test]
fn each_gauge_goes_by_its_own_thresholds() {
    let mut log = Log::new(&format!("{TWO}; agree = 2; above = {{ gauge-0 = 3, gauge-1 = 1.5 }}; clear = 1"));
    let story = [
        (0, 1, "level=2.9"),
        (1, 1, "level=1.6"),
        (0, 2, "level=3.1"),
        (1, 2, "level=1.1"),
        (1, 3, "level=1"),
    ];
    assert_eq!(log.story(&story), "..!.o");
}

#[test]
fn thresholds_that_leave_a_gauge_out_or_contradict_each_other_are_refused() {
    for (keys, why) in [
        (format!("{TWO}; above = {{ gauge-0 = 3 }}"), "every name"),
        (format!("{TWO}; above = {{ gauge-0 = 3, gauge-2 = 3 }}"), "every name"),
        ("kind = 'level'; above = { gauge-0 = 3 }".into(), "every name"),
        (format!("{TWO}; above = {{ gauge-0 = 3, gauge-1 = 1 }}; clear = 2"), "not be higher"),
        (format!("{TWO}; below = 2; clear = 1"), "not be lower"),
        (format!("{TWO}; below = 1; above = 2"), "either"),
        (TWO.into(), "either"),
        (format!("{TWO}; below = 1; take = 'rise'; window = '1h'"), "latest value"),
        (format!("{TWO}; take = 'silence'; above = {{ gauge-0 = 3, gauge-1 = 3 }}"), "a silence"),
        (format!("{TWO}; above = '3'"), "give a number"),
    ] {
        let error = Rules::from_toml(&one_rule(&keys), &valley().roster).unwrap_err().to_string();
        assert!(error.contains(why), "{keys}: {error}");
    }
}

/// A cache of one must not be taken for the other's.
#[test]
fn rules_that_differ_only_in_a_direction_or_one_gauges_threshold_have_other_conditions() {
    let keys = [
        "above = -1",
        "below = 1",
        "above = { gauge-0 = -1, gauge-1 = 2 }",
        "above = { gauge-0 = -1, gauge-1 = 3 }",
    ];
    let conditions = keys.map(|keys| Log::new(&format!("{TWO}; {keys}")).watch.rule().condition());
    assert_eq!(std::collections::BTreeSet::from(conditions).len(), keys.len());
}

#[test]
fn a_rule_that_can_never_alert_loads_and_is_named_with_its_cause() {
    let valley = tidewatch_proof::Valley::with([1; 32], 4, 2, |file| {
        file.sensors[0].kinds = vec!["level".parse().unwrap()];
    });
    let roster = valley.unwrap().roster;
    let check = |text: &str| tidewatch_rules::Rules::from_toml(text, &roster).unwrap().check_use(&roster);
    for (keys, cause) in [
        ("kind = 'level'; above = 30000", "from -90 to 6000"),
        ("kind = 'level'; above = 12; valid = [-1, 12]", "from -1 to 12"),
        ("kind = 'level'; below = -1; valid = [-1, 12]", "from -1 to 12"),
        ("kind = 'level'; take = 'rise'; window = '1h'; above = 13; valid = [-1, 12]", "from -1 to 12"),
        ("kind = 'rain'; above = 3; gauges = { gauge-0 = 0 }", "to measure rain"),
        ("kind = 'rain'; above = 3; agree = 2", "by the roster 1 do"),
    ] {
        assert!(check(&one_rule(keys)).unwrap_err().to_string().contains(cause), "{keys}");
    }
    assert!(check("sender = 'a@b'\nrule = []").is_err());
    for keys in
        [LEVEL, RISE, "kind = 'rain'; take = 'sum'; window = '1h'; above = 3000", "kind = 'level'; below = 0"]
    {
        assert_eq!(check(&one_rule(keys)), Ok(()), "{keys}");
    }
}
