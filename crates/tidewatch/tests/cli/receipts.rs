//! `submit`, `tail` and `verify` against honest nodes that come and go.

use rustix::process::Signal;
use serde_json::json;
use tidewatch_proof::{Payload, Reading, SensorId, Valley};

use crate::harness::{Program, Site, eventually};
use crate::hoarders::{reading, submission};

/// Stands in for a disk whose syncs hang for as long as the file `hang` exists.
const HANGING_SYNC: &str = r#"
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
    while (access("hang", F_OK) == 0) usleep(10000);
    return syscall(SYS_fdatasync, file);
}
"#;

#[test]
fn a_receipt_verifies_offline_and_no_doctored_one_does() {
    let mut site = Site::start();
    site.submit(0, "level=1.0");
    let (other, receipt) = (site.submit(1, "level=9.9"), site.submit(0, "level=1.250 rain=0.2"));
    let csv = site.run("tail --once --from 0 --sensor 0 --format csv", "");
    let indices = csv.lines().skip(1).map(|row| row.split_once(",0,g").unwrap().0.parse().unwrap());
    assert_eq!((&csv[..6], site.places(&Vec::from_iter(indices))), ("index,", vec![0, 2, 2]));
    assert_eq!(site.run("tail --once -n 2", "").lines().count(), 2);

    site.nodes.clear();
    let verdict = site.run("verify", &receipt.to_string());
    assert!(verdict.contains("gauge-0 #2") && verdict.contains("level=1.250 rain=0.2"), "{verdict}");
    for (field, false_value) in [
        ("/index", json!(1)),
        ("/entry", other["entry"].clone()),
        ("/seal/head/round", json!(1_000_000)),
        ("/seal/signature", other["seal"]["signature"].clone()),
    ] {
        let mut doctored = receipt.clone();
        *doctored.pointer_mut(field).unwrap() = false_value;
        assert!(site.fail("verify", &format!("{receipt}\n{doctored}")).contains("is false"), "{field}");
    }
    for object in ["", "/seal", "/seal/head"] {
        let mut padded = receipt.clone();
        padded.pointer_mut(object).unwrap()["level"] = json!(9);
        assert!(site.fail("verify", &padded.to_string()).contains("no signature covers"), "{object}");
    }
    site.write("other.toml", &Valley::new([9; 32], 4, 8).unwrap().roster.to_toml());
    assert!(site.fail("verify --roster other.toml", &receipt.to_string()).contains("is false"));
    assert!(site.fail("verify", "").contains("no receipt"));
    assert!(site.fail("verify", "{}").contains("not a receipt"));
}

/// The quorum's disks keep the reading. A client that knows only this node has no other to ask.
#[test]
fn a_node_whose_syncs_hang_still_gives_receipts_for_new_readings() {
    let mut site = Site::laid_out();
    site.write("disk.c", HANGING_SYNC);
    let prelude = "cc -shared -fPIC -o disk.so disk.c || exit; export LD_PRELOAD=$PWD/disk.so";
    site.nodes[0] = Some(Program::spawn(&mut site.first_node_after(prelude)));
    (1..4).for_each(|node| site.start_node(node));
    site.wait_until_serving();
    site.write("hang", "");
    // A sync that began before the hang may cover the first reading.
    for number in 1..=3 {
        let (url, run) = (format!("http://{}/v1/entries", site.address(0)), [reading(&site, 0, number)]);
        let is_saved =
            || ureq::post(&url).send(submission(&run)).ok().filter(|answer| answer.status() == 200);
        eventually(|| format!("the receipt of reading {number}"), is_saved);
    }
}

#[test]
fn saved_waiting_and_refused_are_told_apart() {
    let mut site = Site::start();
    let (network, secrets) = (site.valley.roster.params().network, site.valley.sensors.clone());
    let submit = |key: usize, number, level: &str| {
        let measurements = vec![level.parse().unwrap()];
        let reading = Payload::Reading(Reading { sensor: SensorId(0), number, time_ms: 0, measurements });
        format!("submit --entry {}", hex::encode(secrets[key].sign(&network, &reading).unwrap().bytes()))
    };
    for _ in 0..2 {
        assert!(site.run(&submit(0, 1, "level=1"), "").contains(&format!("\"index\":{},", site.index(0))));
    }
    assert!(
        site.fail(&submit(0, 1, "level=2"), "")
            .contains(&format!("something else for this number, at index {}", site.index(0)))
    );
    assert!(site.fail(&submit(1, 2, "level=2"), "").contains("not signed with the key"));

    (site.nodes[0], site.nodes[1]) = (None, None);
    assert!(site.fail(&format!("{} --timeout 2s", submit(0, 2, "level=2")), "").contains("still waiting"));
    assert!(site.fail("submit --key sensors/1.key level=1", "").contains("nothing was signed"));
    site.start_node(1);
    assert!(site.run(&submit(0, 2, "level=2"), "").contains(&format!("\"index\":{},", site.index(1))));
}

#[test]
fn submit_and_tail_get_past_a_paused_node_and_a_dead_one() {
    let mut site = Site::start();
    let tail = site.spawn("tail --node 0 --from 0 --json");
    site.submit(0, "level=1");
    tail.places_up_to(&site, 0);
    site.nodes[0].as_ref().unwrap().signal(Signal::STOP);
    site.submit(0, "level=2");
    tail.places_up_to(&site, 1);
    site.nodes[0] = None;
    site.submit(0, "level=3");
    assert_eq!(tail.places_up_to(&site, 2), [0, 1, 2]);
}
