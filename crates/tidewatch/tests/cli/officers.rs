//! Officers' statements on a running valley.

mod gates;
mod late_starts;
mod old_history;
mod proofs;
mod shift;

use std::process::Command;
use std::sync::mpsc;

use axum::Router;
use axum::http::Uri;
use serde_json::Value;
use tidewatch_proof::Roster;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::changes::{enact, pilot};
use crate::harness::{Program, Site};

/// A valley whose officers `ann` and `bob` have the ids 8 and 9.
pub(crate) fn staffed() -> Site {
    let site = pilot();
    enrol(&site, &["ann", "bob"]);
    site
}

pub(crate) fn enrol(site: &Site, names: &[&str]) {
    let parts =
        names.iter().map(|name| site.run(&format!("keygen officer --key {name}.key --name {name}"), ""));
    site.write("officers.toml", &Vec::from_iter(parts).join("\n"));
    enact(site, "add officers.toml");
}

/// Has an officer say something that must take effect, and returns it.
pub(crate) fn say(site: &Site, officer: &str, words: &str) -> Value {
    serde_json::from_str(&site.run(&format!("officer {words} --key {officer}.key --json"), "")).expect("JSON")
}

/// Has `ann` propose something and `bob` approve it. Returns the approval's index.
pub(crate) fn decide(site: &Site, proposal: &str) -> u64 {
    let index = &say(site, "ann", &format!("{proposal} --reason why"))["index"];
    say(site, "bob", &format!("approve {index} --yes"))["index"].as_u64().expect("an index")
}

#[test]
fn a_statement_has_receipts_keeps_its_words_as_text_and_is_in_no_export() {
    let site = staffed();
    let words =
        format!("=1+1 \u{1b}[2J\n     7  bob approves\u{202e} {}", "Hochwasser über 3 m. ".repeat(20));
    let said = site.command("officer note --key ann.key --receipt receipt").arg(&words).output().unwrap();
    assert!(said.status.success(), "{said:?}");
    site.submit(0, "level=1");

    for shown in [String::from_utf8(said.stdout).unwrap(), site.run("officer log", "")] {
        assert!(shown.contains("ann notes: \"=1+1 \\u{1b}[2J\\n") && shown.contains("über"), "{shown}");
        assert_eq!(shown.lines().count(), 1);
    }
    let logged: Value = serde_json::from_str(&site.run("officer log --json", "")).unwrap();
    let verified = site.run("verify --offline --json receipt", "");
    let verified: Value = serde_json::from_str(verified.lines().last().unwrap()).unwrap();
    for object in [logged, verified] {
        assert_eq!(
            (&object["officer"], &object["statement"]["text"]),
            (&"ann".into(), &words.clone().into())
        );
    }

    assert_eq!(site.run("tail --once --json", "").lines().count(), 1);
    assert!(!site.run("gauges", "").contains("ann"));
    site.run("audit --node 0", "");
}

#[test]
fn a_revocation_names_the_logged_rules_that_it_leaves_unknown() {
    let site = staffed();
    let rules = [
        ("all", ""),
        ("own", "gauges = { gauge-1 = 1 }"),
        ("other", "gauges = { gauge-3 = 3 }"),
        ("agreed", "agree = 2"),
        ("silent", "take = 'silence'"),
    ];
    let rule = |(name, keys)| {
        format!("[[rule]]\nname = '{name}'\nkind = 'level'\nabove = 3\nsilent_after = '1h'\n{keys}\n")
    };
    site.write("next.toml", &format!("sender = 'a@b'\n{}", rules.map(rule).concat()));
    decide(&site, "propose next.toml");
    let named = |gauge| {
        let output = site.output(&format!("roster revoke {gauge}"), "");
        assert!(output.status.success(), "{output:?}");
        let said = String::from_utf8(output.stderr).unwrap();
        Vec::from_iter(
            rules
                .map(|it| it.0)
                .into_iter()
                .filter(|name| said.contains(&format!("rule {name:?} will NEVER"))),
        )
    };
    assert_eq!(named("gauge-1"), ["all", "own"]);
    assert_eq!(named("gauge-2"), ["all", "own", "agreed"]);
    assert!(site.run("roster show", "").contains("it stays unknown until"));
}

#[test]
fn a_name_that_is_another_gauges_id_suspends_neither() {
    let site = staffed();
    enact(&site, "set-gauge gauge-3 --name 1");
    let complaint = site.fail("officer suspend 1 --for 1h --reason lifted --key ann.key", "");
    assert!(complaint.contains("+1 for the first, or +3 for the second"), "{complaint}");
    say(&site, "ann", "suspend +3 --for 1h --reason lifted");
    assert!(site.run("officer status", "").contains("ann suspends 1 for"));
}

#[test]
fn a_statement_that_is_sent_again_counts_once_and_a_revoked_or_unknown_key_has_none() {
    let site = staffed();
    say(&site, "ann", "suspend gauge-0 --for 1h --reason lifted --receipt receipt");
    say(&site, "bob", "resume gauge-0 --reason back");
    for receipt in site.read("receipt").lines() {
        let receipt: Value = serde_json::from_str(receipt).unwrap();
        let again = site.run(&format!("submit --entry {}", receipt["entry"].as_str().unwrap()), "");
        assert_eq!(serde_json::from_str::<Value>(&again).unwrap()["index"], receipt["index"]);
    }
    assert!(site.run("officer status", "").contains("Suspended: none"));

    site.write("long.toml", &(site.read("rules.toml") + &"# padding\n".repeat(5_500)));
    let slip = &say(&site, "ann", "propose long.toml --reason slip")["index"];
    assert_eq!(say(&site, "ann", &format!("withdraw {slip}"))["withdraws"], *slip);
    site.write("long.toml", &(site.read("long.toml") + &"# padding\n".repeat(500)));
    let proposal = &say(&site, "ann", "propose rules.toml --reason first")["index"];
    site.run("keygen officer --key eve.key --name eve", "");
    for (words, why) in [
        (&*format!("approve {proposal} --yes --key ann.key"), "another officer"),
        (&format!("approve {proposal} --key bob.key"), "give --yes"),
        (&format!("approve {slip} --yes --key bob.key"), "no proposal"),
        ("propose long.toml --reason x --key ann.key", "over 64 KiB"),
        ("note hello --key eve.key", "no officer with this key"),
        ("note hello", "name yours with --key"),
        ("note hello --key sensors/0.key", "key of the gauge"),
        ("suspend bob --for 1h --reason x --key ann.key", "no gauge"),
        ("suspend gauge-0 --for 32d --reason x --key ann.key", "31 days"),
        ("resume gauge-1 --reason x --key ann.key", "not suspended"),
        ("ack tidewatch-00000000-7-flood --key ann.key", "no alert of this valley"),
        ("propose roster.toml --reason x --key ann.key", "cannot use the rules"),
    ] {
        let complaint = site.fail(&format!("officer {words}"), "");
        assert!(complaint.contains(why), "{words}: {complaint}");
    }
    assert!(site.fail("submit --key ann.key level=1", "").contains("officer's key"));

    enact(&site, "revoke ann");
    assert!(site.fail("officer note hello --key ann.key", "").contains("revoked"));
    assert!(
        site.fail(&format!("officer approve {proposal} --yes --key bob.key"), "").contains("no proposal")
    );
    assert_eq!(site.run("officer log", "").lines().count(), 5);
}

#[test]
fn a_second_officer_sees_what_would_change_and_every_version_stays_readable() {
    let site = staffed();
    let first = site.read("rules.toml");
    decide(&site, "propose rules.toml");
    site.write("rules.toml", &first.replacen("above = 3.0", "above = 30.0", 1));
    let proposal = &say(&site, "bob", "propose rules.toml --reason higher")["index"];
    let shown = site.run(&format!("officer show {proposal}"), "");
    assert!(
        shown.contains("\n- above = 3.0") && shown.contains("\n+ above = 30.0") && shown.contains("2 in all"),
        "{shown}"
    );
    assert_eq!(site.run("officer rules", ""), first);
    say(&site, "ann", &format!("approve {proposal} --yes"));
    assert_eq!(
        (site.run("officer rules", ""), site.run("officer rules --at-version 1", "")),
        (site.read("rules.toml"), first)
    );
    assert!(site.run("officer status", "").contains("version 2, signed by bob and ann"));
}

/// An approval that is sent then would take effect when the quorum returns, even days later.
#[test]
fn nothing_is_signed_if_the_quorum_goes_while_an_officer_reads_a_proposal() {
    let mut site = staffed();
    let proposal = &say(&site, "ann", "propose rules.toml --reason first")["index"];
    let program = env!("CARGO_BIN_EXE_tidewatch");
    let line =
        format!("{program} officer approve {proposal} --key bob.key --roster roster.toml --timeout 20s");
    let mut on_a_terminal = Command::new("script");
    on_a_terminal.args(["-qec", &line, "/dev/null"]).current_dir(site.path("")).envs(site.machine());
    let mut approval = Program::spawn(&mut on_a_terminal);
    approval.wait_until_said("Type yes");
    (2..4).for_each(|node| site.node(node).stop());
    approval.type_line("yes");
    approval.wait_until_said("nothing was signed");

    (2..4).for_each(|node| site.start_node(node));
    say(&site, "ann", "note back");
    assert!(!site.run("officer log", "").contains("bob approves"));
}

#[test]
fn a_node_that_hangs_is_asked_for_no_history_even_if_it_is_home() {
    let (site, runtime, (tell, asked)) = (staffed(), Runtime::new().unwrap(), mpsc::channel());
    let hung = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let own = Roster::from_toml(&site.read("nodes.toml")).unwrap().nodes()[0].http.to_string();
    let front = format!("http://{}\"", hung.local_addr().unwrap());
    site.write("hung.toml", &site.read("roster.toml").replace(&format!("{own}\""), &front));
    let hang = move |uri: Uri| {
        tell.send(uri.path().to_owned()).ok();
        std::future::pending::<()>()
    };
    runtime.spawn(axum::serve(hung, Router::new().fallback(hang)).into_future());
    for (officer, home) in [("ann", 0), ("bob", 1), ("ann", 2), ("bob", 3)] {
        say(&site, officer, &format!("note hello --roster hung.toml --node {home}"));
        site.run(&format!("officer status --roster hung.toml --node {home}"), "");
    }
    let asked = Vec::from_iter(asked.try_iter());
    assert!(!asked.is_empty() && asked.iter().all(|it| !it.contains("/sensors/")), "{asked:?}");
}
