//! `tail` gives all that was asked for, or an error.

use serde_json::Value;

use crate::harness::Site;

fn places(site: &Site, options: &str) -> Vec<usize> {
    let index = |line| serde_json::from_str::<Value>(line).ok()?["index"].as_u64();
    let lines = site.run(&format!("tail --once --json {options}"), "");
    site.places(&Vec::from_iter(lines.lines().map(|line| index(line).expect("an entry"))))
}

#[test]
fn tail_finds_a_sensors_entries_however_far_back_they_are() {
    let site = Site::start();
    site.submit(2, "level=1");
    site.submit(2, "level=2");
    // More than a page of the log lies between the sensor's entries.
    site.run("gauge --key sensors/0.key --spool spool", &"1\n".repeat(2100));
    site.submit(2, "level=3");
    site.run("gauge --key sensors/0.key --spool spool", &"1\n".repeat(20));

    assert_eq!(places(&site, "--sensor 2"), [0, 1, 2102]);
    assert_eq!(places(&site, "--sensor gauge-2 -n 2"), [1, 2102]);
    assert_eq!(places(&site, &format!("--sensor 2 --from {}", site.index(1))), [1, 2102]);
    assert_eq!(places(&site, "--sensor 2 -n 0"), [0; 0]);
    assert_eq!(places(&site, "--sensor 3"), [0; 0]);
    assert_eq!(places(&site, "--sensor 0 -n 2110").len(), 2110);

    let tail = site.spawn("tail --json --sensor 2 -n 2");
    tail.places_up_to(&site, 2102);
    site.submit(2, "level=4");
    assert_eq!(tail.places_up_to(&site, 2123), [1, 2102, 2123]);
}

#[test]
fn tail_refuses_a_sensor_or_an_index_that_does_not_exist() {
    let site = Site::start();
    for sensor in ["8", "weir"] {
        assert!(site.fail(&format!("tail --once --sensor {sensor}"), "").contains("no sensor"));
    }
    assert!(site.fail("tail --once --from 1000", "").contains("past the log's end"));
}
