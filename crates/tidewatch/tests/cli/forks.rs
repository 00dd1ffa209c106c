//! Two nodes of four come back with old disks, which is one more than the valley can bear.

use std::fs;
use std::process::Command;

use serde_json::Value;
use tidewatch_proof::Seal;

use crate::harness::Site;

#[test]
fn a_node_that_meets_another_log_stops_and_keeps_its_own() {
    let mut site = Site::start();
    let first = site.submit(0, "level=1");
    site.wait_for_logs(&[first]);
    site.nodes.fill_with(|| None);
    for node in 0..2 {
        let [data, copy] = [format!("node-{node}/data"), format!("old-{node}")].map(|name| site.path(&name));
        assert!(Command::new("cp").arg("-a").args([data, copy]).status().unwrap().success());
    }

    // The last reading needs the third node's vote, whose sync takes the seal before it along.
    (0..3).for_each(|node| site.start_node(node));
    site.submit(0, "level=2");
    site.wait_for_status(2, |node| node.status.log_size > site.index(1));
    let last_round = site.submit(1, "level=2")["seal"]["head"]["round"].as_u64();
    site.nodes.fill_with(|| None);
    for node in 0..2 {
        let data = site.path(&format!("node-{node}/data"));
        fs::remove_dir_all(&data).unwrap();
        fs::rename(site.path(&format!("old-{node}")), data).unwrap();
    }

    // The other log gets well ahead, so that it is the third node that meets a seal of it, and not the reverse.
    [0, 1, 3].into_iter().for_each(|node| site.start_node(node));
    while site.submit(0, "level=3")["seal"]["head"]["round"].as_u64() < last_round.map(|round| round + 10) {}
    for _ in 0..2 {
        site.start_node(2);
        site.node(2).wait_for("the log has forked");
        let seals: Value = serde_json::from_str(&site.node(2).wait_for("\"rival\"")).unwrap();
        for name in ["own", "rival"] {
            let seal: Seal = serde_json::from_value(seals[name].clone()).unwrap();
            seal.verify(&site.valley.roster).unwrap();
        }
        assert_eq!(site.node(2).exit_code(), Some(1));
    }
    let audit = site.run("audit node-2/data", "");
    assert!(audit.contains("2 readings") || audit.contains("3 readings"), "{audit}");
}
