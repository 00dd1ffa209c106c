//! What `verify` makes of old seals, once the nodes that could make them have all been replaced.

use std::time::Duration;

use rustix::process::Signal;
use tidewatch_archive::MadeUpLog;
use tidewatch_proof::SensorId;
use tidewatch_proof::secret_file;
use tokio::net::{TcpListener, TcpStream};

use crate::changes::{enact, pilot, prepare_newcomer};
use crate::harness::{Site, eventually};
use crate::stand_ins::stand_in;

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

/// Has `verify` ask the stand-ins until it ends with this code, since a busy machine can make them seem out of reach.
/// Returns what it has printed.
fn verify_until(site: &Site, words: &str, code: i32) -> String {
    let verify = || site.output(&format!("verify --roster stand-ins.toml {words}"), "");
    let output = eventually(
        || format!("the exit code {code}, and not {:?}", verify()),
        || Some(verify()).filter(|it| it.status.code() == Some(code)),
    );
    String::from_utf8_lossy(&output.stdout).into()
}

/// Has a follower file the alert for a level above 3, under `rules.toml`. Returns its path.
fn file_alert(site: &Site) -> String {
    site.write(
        "rules.toml",
        "sender = 'floods@valley.example'\n[[rule]]\nname = 'any'\nkind = 'level'\nabove = 3\n",
    );
    let _follower = site.spawn("follow --from 0 --rules rules.toml --alerts alerts");
    let is_alert = |path: &std::path::PathBuf| path.extension().is_some_and(|it| it == "xml");
    let find = || site.path("alerts").read_dir().ok()?.flatten().map(|it| it.path()).find(is_alert);
    eventually(|| "an alert".into(), find).display().to_string()
}

#[test]
fn a_reader_with_an_old_roster_takes_no_forgery_from_the_one_address_that_it_asks_first() {
    let site = pilot();
    let truth = site.submit(1, "level=9");
    let mut log = MadeUpLog::new(site.valley.clone(), 1_700_000_000);
    log.grow_to(2_000, 1..7);
    let index = truth["index"].as_u64().unwrap();
    let mark = (index..).map(|it| log.receipt(it)).find(|it| it.entry.is_mark());
    let forged = serde_json::json!({ "receipt": log.receipt(index), "mark": mark });
    let _forger = stand_in(&site, 1, move |_, _, _| std::future::ready(Some(forged.clone())));
    let ask = || site.run(&format!("receipt --roster stand-ins.toml --node 0 --wait 0s {index}"), "");
    let is_true = || ask().contains(truth["entry"].as_str().unwrap());
    eventually(|| "the forgery to pass while its keys are in force".into(), || (!is_true()).then_some(()));
    enact(&site, "set-gauge 2 --name culvert");
    assert!(is_true());
}

#[test]
fn a_later_roster_that_is_slow_to_fetch_is_waited_for() {
    let site = pilot();
    let _thin = stand_in(&site, 4, async |_, path: String, truth| {
        if path.starts_with("/v1/roster/changes") {
            tokio::time::sleep(Duration::from_secs(6)).await;
        }
        truth.await
    });
    enact(&site, "set-gauge 2 --name culvert");
    let mut log = MadeUpLog::new(site.valley.clone(), 1_700_000_000);
    log.grow_to(2_000, 1..7);
    site.write("forged.json", &serde_json::to_string(&log.receipt(1)).expect("it is JSON"));
    site.run("verify --roster stand-ins.toml --offline forged.json", "");
    verify_until(&site, "forged.json", 1);
}

#[test]
fn nothing_is_verified_while_a_later_roster_cannot_be_fetched() {
    let site = pilot();
    let _cut = stand_in(&site, 4, async |_, path: String, truth| {
        truth.await.filter(|_| !path.starts_with("/v1/roster/changes"))
    });
    site.write("true.json", &site.submit(1, "level=9").to_string());
    site.run("evidence 1 --out evidence.json", "");
    let alert = format!("--rules rules.toml {}", file_alert(&site));
    enact(&site, "set-gauge 2 --name culvert");
    for words in ["true.json", "evidence.json", &alert] {
        let said = verify_until(&site, words, 3);
        assert!(said.contains("UNVERIFIED") && !said.contains("verified"), "{said}");
        site.run(&format!("verify --roster stand-ins.toml --offline {words}"), "");
    }
}

#[test]
fn a_new_gauges_receipt_is_not_called_false_while_its_roster_cannot_be_fetched() {
    let site = pilot();
    let _cut = stand_in(&site, 4, async |_, path: String, truth| {
        truth.await.filter(|_| !path.starts_with("/v1/roster/changes"))
    });
    site.write("culvert.toml", &site.run("keygen sensor --key sensors/8.key --name culvert", ""));
    enact(&site, "add culvert.toml");
    let mut receipt = site.submit(8, "level=9");
    site.write("new.json", &receipt.to_string());
    receipt["index"] = 0.into();
    site.write("moved.json", &receipt.to_string());
    assert_eq!(verify_until(&site, "new.json", 3), "");
    verify_until(&site, "new.json moved.json", 1);
    site.write("both.json", &(site.read("new.json") + &site.read("moved.json")));
    verify_until(&site, "both.json", 1);
}

#[test]
fn one_liar_that_tells_of_a_later_roster_keeps_nothing_from_being_verified() {
    let site = pilot();
    site.write("true.json", &site.submit(1, "level=9").to_string());
    let _liar = stand_in(&site, 4, async |node, _, truth| {
        let mut status = truth.await?;
        match node.index() {
            0 => status["epoch"] = 7.into(),
            _ => tokio::time::sleep(Duration::from_millis(300)).await,
        }
        Some(status)
    });
    verify_until(&site, "true.json", 0);
}

#[test]
fn a_liar_beside_a_dead_node_keeps_nothing_from_being_verified() {
    let site = pilot();
    site.write("true.json", &site.submit(1, "level=9").to_string());
    let _liar = stand_in(&site, 4, async |node, _, truth| {
        let mut status = truth.await.filter(|_| node.index() != 1)?;
        if node.index() == 0 {
            status["epoch"] = 7.into();
        }
        Some(status)
    });
    let said = site.run("verify --roster stand-ins.toml true.json", "");
    assert!(
        said.starts_with("verified") && said.contains("roster 1, which is not shown to be current"),
        "{said}"
    );
}

#[test]
fn one_node_that_shows_a_closing_is_believed_though_its_change_cannot_be_fetched() {
    let site = pilot();
    let _cut = stand_in(&site, 4, async |node, path: String, truth| {
        truth.await.filter(|_| node.index() == 0 && !path.starts_with("/v1/roster/changes"))
    });
    site.write("true.json", &site.submit(1, "level=9").to_string());
    enact(&site, "set-gauge 2 --name culvert");
    assert!(verify_until(&site, "true.json", 3).starts_with("UNVERIFIED"));
}

#[test]
fn verify_names_the_roster_that_sealed_a_receipt_and_says_whether_the_newest_is_current() {
    let site = pilot();
    site.write("old.toml", &site.read("roster.toml"));
    site.write("true.json", &site.submit(1, "level=9").to_string());
    let comes_to_say = |words: &str, text: &str| {
        let verify = || site.run(&format!("verify --roster old.toml {words}true.json"), "");
        eventually(|| format!("`{text}` in {}", verify()), || verify().contains(text).then_some(()));
    };
    comes_to_say("", "as a quorum of roster 1, which is current");
    enact(&site, "set-gauge 2 --name culvert");
    comes_to_say("", "as a quorum of roster 1; roster 2 is current");
    comes_to_say("--offline ", "as a quorum of roster 1, which is not shown to be current");
    comes_to_say("--json ", r#""is_current":true"#);
}

#[test]
fn an_alert_of_a_gauge_that_the_verifiers_roster_lacks_is_verified() {
    let site = pilot();
    site.write("old.toml", &site.read("roster.toml"));
    site.write("new.toml", &site.run("keygen sensor --key new.key --name new", ""));
    enact(&site, "add new.toml");
    site.run("submit --key new.key level=9", "");
    site.run(&format!("verify --roster old.toml --rules rules.toml {}", file_alert(&site)), "");
}

/// With the first roster alone and no node, a forgery by its nodes' keys has just the form of a true receipt.
#[test]
fn a_verifier_that_reaches_no_node_says_that_its_roster_is_not_shown_to_be_current() {
    let site = Site::laid_out();
    forge(&site);
    assert!(site.run("verify forged.json", "").contains("roster 1, which is not shown to be current"));
    assert!(site.run("verify --json forged.json", "").contains(r#""is_current":false"#));
}

/// A valley that has changed its nodes, and a forger who runs another under the first roster. The site's `old.toml` is that
/// first roster, with so many of its addresses leading to the forger.
fn beside_a_forger(addresses: usize) -> [Site; 2] {
    let mut site = Site::laid_out();
    site.valley = site.valley.clone().with_authority(&[1; 32], 1, None).expect("a sound valley");
    secret_file::create(&site.path("holder-0.key"), &site.valley.holders[0].seed()).expect("room");
    site.write("roster.toml", &site.valley.roster.to_toml());
    let (mut forger, mut old) = (site.twin(), site.read("roster.toml"));
    for node in 0..addresses {
        let [own, other] = [&site, &forger].map(|it| format!("http://{}\"", it.address(node)));
        old = old.replace(&own, &other);
    }
    site.write("old.toml", &old);
    site.start_all();
    forger.start_all();
    forger.submit(0, "level=0.111");
    site.submit(0, "level=9.999");
    site.write("nodes.toml", &site.read("roster.toml"));
    let id = prepare_newcomer(&mut site);
    site.start_node(id);
    enact(&site, &format!("add node-{id}.toml"));
    let has_changed = |node| site.get(node, "/v1/roster")["epoch"] == 2;
    eventually(|| "all nodes to have changed".into(), || (0..4).all(has_changed).then_some(()));
    [site, forger]
}

#[test]
fn no_history_gauge_or_submission_with_an_old_roster_is_taken_in_by_a_forger_at_one_address() {
    let [site, _forger] = beside_a_forger(1);
    let old = site.read("old.toml");
    let run = |words, input| {
        site.write("old.toml", &old);
        site.run(&format!("{words} --roster old.toml --node 0"), input)
    };
    let history = run("history 0", "");
    assert!(history.contains("9.999") && !history.contains("0.111"), "{history}");
    run("submit --key sensors/3.key level=3.333", "");
    run("gauge --key sensors/4.key --spool spool", "level=4.444\n");
    let log = site.run("tail --from 0 --once", "");
    assert!(log.contains("3.333") && log.contains("4.444"), "{log}");
}

#[test]
fn a_reader_with_an_old_roster_takes_no_forgery_from_two_addresses_that_answer_first() {
    let [site, _forger] = beside_a_forger(2);
    let (runtime, mut old) = (tokio::runtime::Runtime::new().unwrap(), site.read("old.toml"));
    for own in [2, 3].map(|node| site.address(node)) {
        let slow = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        old = old.replace(&format!("http://{own}\""), &format!("http://{}\"", slow.local_addr().unwrap()));
        runtime.spawn(async move {
            while let Ok((mut client, _)) = slow.accept().await {
                tokio::spawn(async move {
                    tokio::time::sleep(Duration::from_millis(300)).await;
                    tokio::io::copy_bidirectional(&mut client, &mut TcpStream::connect(own).await?).await
                });
            }
        });
    }
    site.write("old.toml", &old);
    let history = site.run("history 0 --roster old.toml --node 0", "");
    assert!(history.contains("9.999") && !history.contains("0.111"), "the forgery is believed: {history}");
}

#[test]
fn a_reader_reads_nothing_under_a_roster_whose_closing_it_has_seen() {
    let [site, _forger] = beside_a_forger(2);
    site.write("roster.toml", &site.read("old.toml"));
    let _cut = stand_in(&site, 4, async |_, path: String, truth| {
        truth.await.filter(|_| !path.starts_with("/v1/roster/changes"))
    });
    assert!(site.fail("history 0 --roster stand-ins.toml --node 0", "").contains("has been replaced"));
}

/// A valley that has never changed, and whose other nodes are out of reach, gives just the same answers.
#[test]
fn a_reader_that_hears_only_a_forger_says_so_and_leaves_it_once_a_true_node_answers() {
    let [site, _forger] = beside_a_forger(2);
    let signal = |signal| site.nodes.iter().flatten().for_each(|node| node.signal(signal));
    signal(Signal::STOP);
    let tail = site.spawn("tail --from 0 --roster old.toml --node 0");
    tail.wait_until_said("Too few nodes answer to show that roster 1 is current");
    let mut gauge = site.spawn("gauge --key sensors/4.key --spool spool --roster old.toml --node 0");
    gauge.type_line("level=4.444");
    tail.wait_until_said("4.444");
    drop(tail);
    signal(Signal::CONT);
    let is_logged = || site.run("tail --from 0 --once", "").contains("5.555");
    eventually(
        || "the gauge to reach the true valley".into(),
        || {
            gauge.type_line("level=5.555");
            is_logged().then_some(())
        },
    );
}

#[test]
fn no_gate_says_clear_on_a_forgers_word_and_one_opens_beside_a_dead_node() {
    let [mut site, forger] = beside_a_forger(2);
    let rule =
        "[[rule]]\nname = 'any'\nkind = 'level'\nabove = 3\nsilent_after = '1h'\ngauges = { gauge-1 = 1 }";
    let name = &site.valley.roster.sensor(SensorId(1)).unwrap().name;
    site.write("rules.toml", &format!("sender = 'a@b'\n{}", rule.replace("gauge-1", name)));
    site.nodes[3] = None;
    site.submit(1, "level=0.5");
    forger.submit(1, "level=0.5");
    let signal = |signal| site.nodes.iter().flatten().for_each(|node| node.signal(signal));
    signal(Signal::STOP);
    let old = site.read("old.toml");
    let follow = |name: &str, options| {
        site.write(&format!("{name}.toml"), &old);
        site.spawn(&format!(
            "follow --from 0 --rules rules.toml --roster {name}.toml --node 0 --state {name}{options}"
        ))
    };
    let state = |name| std::fs::read_to_string(site.path(name)).unwrap_or_default();
    let wait_for = |name, words| eventually(|| state(name), || state(name).contains(words).then_some(()));
    let _followers = [follow("wary", ""), follow("trusting", " --trust-roster")];
    wait_for("trusting", r#""answer":"clear""#);
    wait_for("wary", "--trust-roster");
    assert!(!state("wary").contains(r#""answer":"clear""#));

    // This one is honest, and has started in an outage.
    let _follower = site.spawn("follow --from 0 --rules rules.toml --state true");
    wait_for("true", "unknown");
    signal(Signal::CONT);
    wait_for("true", r#""answer":"clear""#);
}

#[test]
fn a_gauge_with_an_old_spool_hands_in_again_what_a_forger_has_given_receipts_for() {
    let [site, _forger] = beside_a_forger(2);
    let signal = |signal| site.nodes.iter().flatten().for_each(|node| node.signal(signal));
    let run = |words, input| {
        let output = site.output(&format!("{words} --roster old.toml --node 0"), input);
        let said = String::from_utf8_lossy(&output.stderr).to_lowercase();
        assert!(output.status.success(), "{said}");
        said.contains("too few nodes answer to show")
    };
    signal(Signal::STOP);
    assert!(run("submit --key sensors/3.key level=3.333", ""));
    assert!(run("gauge --key sensors/4.key --spool spool", "level=4.444\n"));
    signal(Signal::CONT);
    run("gauge --key sensors/4.key --spool spool", "level=5.555\n");
    let log = site.run("tail --from 0 --once", "");
    assert!(log.contains("4.444") && log.contains("5.555"), "{log}");
}

/// With the first roster alone and no node, a forgery by its nodes' keys has just the form of a true receipt.
#[test]
#[should_panic(expected = "the forgery is verified")]
fn known_issue_a_verifier_with_no_later_roster_refuses_what_retired_keys_forge() {
    let site = Site::laid_out();
    forge(&site);
    assert!(!site.output("verify --offline forged.json", "").status.success(), "the forgery is verified");
}
