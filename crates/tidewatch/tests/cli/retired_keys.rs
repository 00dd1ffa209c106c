//! What `verify` makes of old seals, once the nodes that could make them have all been replaced.

use tidewatch_archive::MadeUpLog;
use tidewatch_proof::SensorId;

use crate::changes::{enact, pilot, prepare_newcomer};
use crate::harness::{Site, eventually};

/// Writes `forged.json`, the receipt of a log that the site's first nodes never kept.
fn forge(site: &Site) {
    let mut log = MadeUpLog::new(site.valley.clone(), 1_700_000_000);
    log.log(&[(SensorId(1), 1, 500)]);
    site.write("forged.json", &serde_json::to_string(&log.receipt(1)).expect("it is JSON"));
}

#[test]
fn a_seal_of_retired_nodes_counts_only_once_the_present_log_bears_it_out() {
    let mut site = pilot();
    site.write("true.json", &site.submit(1, "level=9").to_string());
    site.run("evidence 1 --out evidence.json", "");
    forge(&site);
    site.write("old.toml", &site.read("roster.toml"));
    let codes = |site: &Site, option| {
        ["true", "evidence", "forged"]
            .map(|file| site.output(&format!("verify {option} {file}.json"), "").status.code())
    };
    for replaced in 1..=3 {
        let id = prepare_newcomer(&mut site);
        site.start_node(id);
        enact(&site, &format!("add node-{id}.toml"));
        enact(&site, "remove 0");
        if replaced == 1 {
            assert_eq!(codes(&site, "--offline")[..2], [Some(0); 2]);
        }
    }
    assert_eq!(codes(&site, "--node 0"), [Some(0), Some(0), Some(1)]);
    assert_eq!(codes(&site, "--offline"), [Some(3); 3]);
    assert_eq!(codes(&site, "--roster old.toml"), [Some(0), Some(0), Some(1)]);
    let said = site.output("verify --offline true.json evidence.json", "").stdout;
    assert!(!String::from_utf8_lossy(&said).contains("verified"));
}

#[test]
fn an_alert_of_a_gauge_that_the_verifiers_roster_lacks_is_verified() {
    let site = pilot();
    site.write("old.toml", &site.read("roster.toml"));
    site.write("new.toml", &site.run("keygen sensor --key new.key --name new", ""));
    enact(&site, "add new.toml");
    site.run("submit --key new.key level=9", "");
    site.write(
        "rules.toml",
        "sender = 'floods@valley.example'\n[[rule]]\nname = 'any'\nkind = 'level'\nabove = 3\n",
    );
    let _follower = site.spawn("follow --from 0 --rules rules.toml --alerts alerts");
    let is_alert = |path: &std::path::PathBuf| path.extension().is_some_and(|it| it == "xml");
    let find = || site.path("alerts").read_dir().ok()?.flatten().map(|it| it.path()).find(is_alert);
    let alert = eventually(|| "an alert".into(), find);
    site.run(&format!("verify --roster old.toml --rules rules.toml {}", alert.display()), "");
}

/// With the first roster alone and no node, a forgery by its nodes' keys has just the form of a true receipt.
#[test]
#[should_panic(expected = "the forgery is verified")]
fn known_issue_a_verifier_with_no_later_roster_refuses_what_retired_keys_forge() {
    let site = Site::laid_out();
    forge(&site);
    assert!(!site.output("verify forged.json", "").status.success(), "the forgery is verified");
}
