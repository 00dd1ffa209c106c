//! A duty officer's questions, put to real nodes.

use std::fs;
use std::time::UNIX_EPOCH;

use serde_json::Value;
use tidewatch_client::Http;
use tidewatch_proof::NodeId;

use crate::harness::Site;

#[test]
fn gauges_are_judged_by_their_own_periods_and_their_names_stay_text() {
    let mut site = Site::laid_out();
    let edits = [(0, "'=weir \"a\", \\b'", 60), (1, "'ford'", 2_400), (2, "'mill'", 86_400)];
    let roster = edits.iter().fold(site.read("roster.toml"), |text, (id, name, period_s)| {
        text.replace(&format!("name = \"gauge-{id}\""), &format!("name = {name}\nperiod_s = {period_s}"))
    });
    site.write("roster.toml", &roster);
    site.start_all();
    let an_hour_ago = UNIX_EPOCH.elapsed().unwrap().as_secs() - 3_600;
    for id in 0..3 {
        site.run(
            &format!("gauge --key sensors/{id}.key --spool spool-{id}"),
            &format!("time={an_hour_ago},level=1.25\n"),
        );
    }
    let threads = format!("/proc/{}/task", site.node(0).pid().as_raw_nonzero());
    let is_surveying = || {
        let name = |task: fs::DirEntry| fs::read_to_string(task.path().join("comm")).ok();
        fs::read_dir(&threads).unwrap().flatten().filter_map(name).any(|name| name == "river\n")
    };
    assert!(!is_surveying(), "nobody has asked");

    let table = site.run("gauges --node 0", "");
    assert!(is_surveying());
    assert!(table.lines().nth(2).unwrap().starts_with("ford") && !table.contains("mill"), "{table}");
    let csv = site.run("gauges --format csv", "");
    assert!(csv.lines().nth(1).unwrap().starts_with(r#"0,"'=weir ""a"", \b",silent,3"#), "{csv}");
    let json = site.run("gauges --all --format json", "");
    let mut states = Vec::from_iter(json.lines().map(|it| it.parse::<Value>().unwrap()["state"].take()));
    states.dedup();
    assert_eq!(states, ["silent", "late", "unheard", "on_time"]);

    let metrics = tokio::runtime::Runtime::new().unwrap().block_on(async {
        Http::of(site.valley.roster.nodes()).get_bytes(NodeId(0), "/metrics/river").await.unwrap()
    });
    let line = r#"tidewatch_gauge_value{gauge="=weir \"a\", \\b",kind="level"} 1.25"#;
    assert!(String::from_utf8_lossy(&metrics).contains(line), "{metrics:?}");

    site.nodes.truncate(2);
    assert!(site.fail("gauges", "").contains("--stale"));
    assert!(site.run("gauges --stale --node 3", "").contains("ford"));
}

#[test]
fn a_gauges_part_states_its_kinds_and_an_allowance_that_follows_its_periods() {
    let site = crate::changes::pilot();
    let part = |words| site.run(&format!("keygen sensor --key new.key --name new {words}"), "");
    assert!(
        part("--km 1").contains("allowance = 36000\n") && part("--allowance 7").contains("allowance = 7\n")
    );
    assert!(site.fail("keygen sensor --name new --kinds level,level:5", "").contains("only once"));
    site.write("new.toml", &part("--period-s 900 --kinds level,battery:3600"));
    let said = site.run("roster add new.toml", "");
    assert!(said.contains("kinds level,battery:3600, allowance 3600 an hour"), "{said}");

    let said = site.run("roster set-gauge new --kinds level:10,rain", "");
    assert!(said.contains("kinds level:10,rain, allowance 7200 an hour"), "{said}");
    site.run("roster set-gauge new --allowance 100", "");
    let said = site.run("roster set-gauge new --period-s 1", "");
    assert!(said.contains("allowance 100 an hour"), "one that was chosen stays: {said}");
}
