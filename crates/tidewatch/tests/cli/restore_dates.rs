//! Restores whose dates are in doubt, or missing.

use tidewatch_archive::MadeUpLog;
use tidewatch_proof::{Change, Roster, SensorId, TimeProof};

use crate::harness::eventually;
use crate::retention::Guided;

#[test]
fn a_valley_whose_clocks_were_ahead_is_restored_at_the_true_date() {
    let (mut site, ..) = Guided::archived(|log| {
        log.seconds += 365 * 86_400;
        log.grow_to(10, 1..7);
    });
    site.shell("rm -r node-?/data");
    let refusal = site.fail("restore propose north", "");
    let advice = refusal.split('`').nth(1).expect("it names a way on");
    assert_eq!(advice, "--date now", "a second try would repeat the date");
    site.run(&format!("restore propose north {advice}"), "");
    site.run("roster sign --key holder-0.key --yes", "");
    for node in 0..3 {
        let vote = site.run(&format!("restore node --config node-{node}/node.toml north"), "");
        site.write(&format!("{node}.json"), &vote);
    }
    site.run("restore seal 0.json 1.json 2.json", "");
    site.start_all();
    site.run("verify", &site.submit(1, "level=1").to_string());
}

#[test]
fn a_receipt_that_a_restore_with_no_date_has_lost_is_refused_where_nodes_answer() {
    // A made-up change has the form of such a restore.
    let change_and_log = |log: &mut MadeUpLog, level| {
        log.grow_to(10, 1..7);
        log.enact(&Change::to(&log.valley.roster));
        log.log(&[(SensorId(1), 1, level)]);
        serde_json::to_string(&log.receipt(log.size() - 2)).expect("it is JSON")
    };
    let (mut guided, _, [lost, kept]) = Guided::with_history(|log| {
        let lost = change_and_log(&mut MadeUpLog::new(log.valley.clone(), log.seconds), 999);
        let kept = change_and_log(log, 11);
        log.grow_to(1000, 1..7);
        [lost, kept]
    });
    guided.site.nodes[2..].fill_with(|| None);
    let refusal = || {
        let output = guided.site.output("verify", &lost);
        let said = String::from_utf8_lossy(&output.stderr).into_owned();
        (!said.contains("only its nodes can tell")).then_some((output.status.code(), said))
    };
    let (code, said) = eventually(|| "the nodes to answer".into(), refusal);
    assert!(code == Some(1) && said.contains("lost in a restore"), "{said}");
    // Those two may be liars that have kept the lost log.
    assert_eq!(guided.site.output("verify", &kept).status.code(), Some(3));

    // By the roster alone, either log might be the one that went on.
    for receipt in [&kept, &lost] {
        let output = guided.site.output("verify --offline", receipt);
        assert!(
            output.status.code() == Some(3)
                && String::from_utf8_lossy(&output.stderr).contains("only its nodes can tell")
        );
    }
}

#[test]
fn a_second_try_cannot_have_the_date_of_the_first() {
    let (mut guided, ..) = Guided::with_history(|log| log.grow_to(10, 1..7));
    let site = &mut guided.site;
    let lost = site.submit(1, "level=0.1").to_string();
    site.node(0).stop();
    site.nodes.fill_with(|| None);
    let date = Roster::load(&site.path("roster.toml")).unwrap().params().restored_at;
    site.shell("mv node-0/data lost; cp first.toml roster.toml");
    let refusal = site.fail("restore node --config node-0/node.toml north", "");
    assert!(refusal.contains("present offer"), "{refusal}");

    site.shell("rm change.toml; mv lost node-0/data");
    let earlier = jiff::Timestamp::from_second(i64::from(date) - 3600).unwrap();
    assert!(site.fail(&format!("restore propose north --date {earlier}"), "").contains("has passed"));
    guided.restore();
    assert!(guided.site.fail("verify", &lost).contains("a restore"));
}

#[test]
fn a_second_try_with_the_same_change_is_refused_on_new_machines_too() {
    let site = &mut Guided::with_history(|log| log.grow_to(10, 1..7)).0.site;
    site.nodes.fill_with(|| None);
    site.shell("rm -rf machine node-0/data node-0/node.key.*; cp first.toml roster.toml");
    let vote = site.output("restore node --config node-0/node.toml north", "");
    assert!(!vote.status.success(), "the date is used twice");
}

#[test]
fn no_restore_is_dated_ahead_unless_it_outdoes_one_that_was() {
    let (mut site, mut log, ()) = Guided::archived(|log| log.grow_to(10, 1..7));
    let lost = try_dated_ahead(&mut log, 100);
    site.write("lost.toml", &log.valley.roster.to_toml());
    site.shell("rm -r node-?/data");
    let date = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(25);
    let refusal = site.fail(&format!("restore propose north --date {date}"), "");
    assert!(refusal.contains("lies ahead") && refusal.contains("--outdo"), "{refusal}");
    assert!(site.fail("restore propose north --outdo lost.toml", "").contains("`--date`"));

    site.run(&format!("restore propose north --outdo lost.toml --date {date}"), "");
    site.run("roster sign --key holder-0.key --yes", "");
    for node in 0..3 {
        let vote = site.run(&format!("restore node --config node-{node}/node.toml north"), "");
        site.write(&format!("{node}.json"), &vote);
    }
    site.run("restore seal 0.json 1.json 2.json", "");
    assert!(site.fail("verify --offline", &lost).contains("a restore"));
    site.write("nodes.toml", &site.read("roster.toml"));
    site.start_all();
    site.run("verify", &site.submit(1, "level=1").to_string());
}

/// Restores a log by clocks that are a day ahead, and lets it grow. Returns its last receipt.
fn try_dated_ahead(log: &mut MadeUpLog, size: u64) -> String {
    let tomorrow = u32::try_from(jiff::Timestamp::now().as_second() + 86_400).expect("before 2106");
    log.enact(&Change { restored_at: Some(tomorrow), ..Change::to(&log.valley.roster) });
    log.grow_to(size, 1..7);
    serde_json::to_string(&log.receipt(log.size() - 2)).expect("it is JSON")
}

#[test]
fn the_nodes_void_an_earlier_try_that_was_dated_ahead_and_has_left_no_trace() {
    let (guided, mut log, ()) = Guided::with_history(|log| log.grow_to(10, 1..7));
    let (site, within) = (&guided.site, try_dated_ahead(&mut log, 100));
    log.grow_to(5000, 1..7);
    let beyond = serde_json::to_string(&log.receipt(log.size() - 2)).expect("it is JSON");
    crate::archives::load(site, 200);
    let kept = site.submit(1, "level=1").to_string();
    // A busy machine can make the nodes seem out of reach.
    let verdict = |receipt: &str| {
        let attempt = || {
            let output = site.output("verify", receipt);
            let said = String::from_utf8_lossy(&output.stderr).into_owned();
            (!said.contains("only its nodes can tell")).then_some((output.status.code(), said))
        };
        eventually(|| "the nodes to answer".into(), attempt)
    };
    for lost in [&within, &beyond] {
        let (code, said) = verdict(lost);
        assert!(code == Some(1) && said.contains("lost in a restore"), "{said}");
    }
    assert_eq!(verdict(&kept).0, Some(0));

    // A mark names its roster, so a proof that has one needs no node.
    let index = serde_json::from_str::<serde_json::Value>(&kept).unwrap()["index"].clone();
    for index in [index, 3.into()] {
        site.run("verify --offline", &site.run(&format!("receipt {index}"), ""));
    }
    let [receipt, mark] = [2, 1].map(|back| log.receipt(log.size() - back));
    let dated = serde_json::to_string(&TimeProof { receipt, mark, later: None }).expect("it is JSON");
    assert_eq!(site.output("verify --offline", &dated).status.code(), Some(3));

    // The restored log may itself come to have such rounds, so a bare receipt cannot tell.
    let output = site.output("verify --offline", &beyond);
    assert!(
        output.status.code() == Some(3)
            && String::from_utf8_lossy(&output.stderr).contains("only its nodes can tell")
    );
}
