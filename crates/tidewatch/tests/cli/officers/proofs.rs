//! What can be shown afterwards, and the guide's own night.

use std::process::Command;
use std::time::UNIX_EPOCH;

use serde_json::{Value, json};

use super::gates::{adopt, documents, expect, expect_on_the_page, follow, level};
use super::{decide, say, staffed};
use crate::changes::{enact, pilot, prepare_newcomer};
use crate::gates::{ALERT, CLEAR, UNKNOWN, wait_for_answer};
use crate::harness::{Program, Site};

const GUIDE: &str = include_str!("../../../../../docs/officers.md");

/// The blocks of commands in a section of the guide, each as a shell that would run it.
fn blocks(site: &Site, section: &str) -> Vec<Command> {
    let (_, rest) = GUIDE.split_once(&format!("\n## {section}\n")).expect("the guide has that section");
    let shell = |block: &str| {
        let script = block.split("```").next().unwrap_or_default().trim_end();
        let script = script.strip_suffix('&').map_or(script.into(), |it| format!("exec {it}"));
        let mut command = Command::new("sh");
        command.args(["-ec", &script.replace("tidewatch ", "\"$0\" "), env!("CARGO_BIN_EXE_tidewatch")]);
        command.current_dir(site.path("")).env("TIDEWATCH_ROSTER", "roster.toml");
        command
    };
    rest.split("\n## ").next().unwrap_or(rest).split("```sh\n").skip(1).map(shell).collect()
}

fn run(blocks: &mut [Command]) -> String {
    let run = |command: &mut Command| {
        let output = command.output().expect("a shell");
        let said = String::from_utf8_lossy(&output.stdout).into_owned();
        assert!(output.status.success(), "{command:?}: {said}{}", String::from_utf8_lossy(&output.stderr));
        said
    };
    blocks.iter_mut().map(run).collect()
}

#[test]
fn a_night_from_the_guide_is_proved_offline_though_a_node_is_down() {
    let mut site = pilot();
    let mut set_up = blocks(&site, "Set up");
    run(&mut set_up[..2]);
    let mut follower = Program::spawn(&mut set_up[2]);
    site.nodes[2] = None;
    let report =
        |levels: [f64; 3]| (1..).zip(levels).for_each(|(id, it)| _ = site.submit(id, &format!("level={it}")));
    let ask = |code, text| wait_for_answer(&site, "close-the-gate --state state", code, text);
    assert!(run(&mut blocks(&site, "Begin the shift")).contains("version 1, signed by ann and bob"));

    let mut faulty = blocks(&site, "A gauge is faulty");
    run(&mut faulty[..1]);
    report([2.9, 2.9, 9.0]);
    ask(UNKNOWN, "");
    run(&mut blocks(&site, "Change a threshold"));
    ask(ALERT, "gauge-2");
    follower.wait_for("-close-the-gate: ");
    run(&mut faulty[1..]);
    run(&mut blocks(&site, "An alert comes"));

    let proof = run(&mut blocks(&site, "Prove it"));
    for said in [
        "ann suspends gauge-3 for 2h",
        "bob acknowledges \"tidewatch-",
        "bob has moved the gate \"Town sluice\" to \"closed\"",
        "level 2.9 m",
        "gives this very alert",
        "over the evidence",
        "The rules are the log's version 2, signed by ann and bob",
    ] {
        assert!(proof.contains(said), "{said}: {proof}");
    }
    assert!(run(&mut blocks(&site, "Correct the record")).contains("level 2.55 m  (raw: level 2.9 m)"));
}

#[test]
fn an_old_alert_verifies_with_no_file_and_no_evidence_can_hide_a_statement() {
    let mut site = staffed();
    adopt(&site, "gauges = { gauge-0 = 0, gauge-1 = 1, gauge-2 = 2 }; kind = 'level'; above = 3; agree = 2");
    let _follower = follow(&site, "gate", "--logged-rules");
    say(&site, "ann", "suspend gauge-2 --for 1h --reason lifted");
    [2, 0, 1].into_iter().for_each(|gauge| _ = site.submit(gauge, "level=4"));
    let alert = format!("gate/{}", documents(&site, "gate", 1)[0]);
    site.write("own.toml", &site.read("next.toml"));
    adopt(&site, &level(0, 5));
    assert!(site.run(&format!("verify {alert}"), "").contains("the log's version 1"));
    site.run(&format!("verify --rules own.toml {alert}"), "");
    site.run("evidence r --out night.json", "");
    site.nodes.clear();

    site.write("forged.xml", &site.read(&alert).replace("above 3 m", "above 2 m"));
    let mut evidence: Value = serde_json::from_str(&site.read("night.json")).unwrap();
    let histories = evidence["histories"].as_array_mut().unwrap();
    assert_eq!(Vec::from_iter(histories.iter().map(|it| it["sensor"].clone())), [0, 1, 2, 8, 9]);
    let anns = histories.remove(3);
    site.write("without-ann.json", &evidence.to_string());
    evidence["histories"].as_array_mut().unwrap().push(anns);
    evidence["histories"][4]["stretches"][0]["entries"].as_array_mut().unwrap().pop();
    site.write("cut.json", &evidence.to_string());
    for (files, code, text) in [
        (format!("night.json {alert}"), 0, "the log's version 1"),
        (format!("--rules own.toml night.json {alert}"), 0, "over the evidence"),
        ("night.json forged.xml".into(), 1, ""),
        (alert.clone(), 3, "--offline"),
        (format!("without-ann.json {alert}"), 3, "LACKS officers' statements"),
        ("cut.json".into(), 1, ""),
    ] {
        let output = site.output(&format!("verify --offline {files}"), "");
        assert!(
            output.status.code() == Some(code) && String::from_utf8_lossy(&output.stdout).contains(text),
            "{files}: {output:?}"
        );
    }
}

#[test]
fn a_correction_takes_two_officers_keeps_the_raw_values_and_moves_no_gate() {
    let site = staffed();
    adopt(&site, &level(0, 3));
    let _follower = follow(&site, "gate", "--logged-rules");
    let hour = UNIX_EPOCH.elapsed().unwrap().as_secs() / 3_600;
    for (hours_ago, level) in [(9, 1.5), (6, 2.8)] {
        let date = humantime::format_rfc3339(UNIX_EPOCH + std::time::Duration::from_hours(hour - hours_ago));
        site.submit(0, &format!("--import {date} level={level} rain=1"));
    }
    site.submit(0, "level=2");
    expect(&site, &["gate"], CLEAR, "");
    let levels = |words: &str| {
        let report: Value = serde_json::from_str(&site.run(&format!("{words} --json"), "")).unwrap();
        let (gauge, level) =
            (
                &report["gauges"][0],
                |it: &Value| if it["kind"] == "level" { it["value"].clone() } else { json!(null) },
            );
        let all = gauge["readings"].as_array().unwrap().iter().map(|it| level(&it["measurements"][0]));
        json!([Vec::from_iter(all), level(&gauge["crests"][0])])
    };
    say(&site, "bob", "correct gauge-0 --since 24h --reject --reason stolen");
    assert_eq!(levels("history gauge-0"), json!([[1.5, 2.8, 2.0], 2.8]));

    decide(&site, "correct gauge-0 --since 24h --offset 1.25");
    decide(&site, "correct gauge-0 --since 8h --until 5h --reject");
    site.run("evidence gauge-0 --out night.json", "");
    for words in ["history gauge-0", "verify --offline night.json"] {
        assert_eq!(levels(words), json!([[2.75, null, 3.25], 3.25]));
    }
    assert_eq!(levels("history gauge-0 --raw"), json!([[1.5, 2.8, 2.0], 2.8]));
    site.submit(0, "level=2.1");
    expect(&site, &["gate"], CLEAR, "");
    expect_on_the_page(&site, 3, "clear");
    assert_eq!(documents(&site, "gate", 0), [""; 0]);
}

#[test]
fn documents_that_rest_on_an_earlier_version_of_their_rule_verify_and_one_that_is_moved_does_not() {
    let site = staffed();
    let rule = |above| {
        format!("gauges = {{ gauge-0 = 0, gauge-1 = 1 }}; agree = 2; kind = 'level'; above = {above}")
    };
    let report = |level: f64| [0, 1].map(|gauge| site.submit(gauge, &format!("level={level}")));
    adopt(&site, &rule(2));
    let _follower = follow(&site, "gate", "--logged-rules");
    report(2.5);
    for (count, above) in (1..).zip([3, 2]) {
        documents(&site, "gate", count);
        adopt(&site, &rule(above));
        report(2.5);
    }
    let all = Vec::from_iter(documents(&site, "gate", 3).iter().map(|it| format!("gate/{it}")));
    site.run("evidence r --out night.json", "");
    for sources in ["verify", "verify --offline night.json"] {
        let said = site.run(&format!("{sources} {}", all.join(" ")), "");
        assert!(said.contains("gives this very all-clear") && said.contains("version 3"), "{said}");
    }

    // A follower that had its file edited later than the log's rules has a document which the log does not give.
    site.write("own.toml", &site.read("next.toml"));
    let mut own = follow(&site, "own", "--rules own.toml");
    documents(&site, "own", 1);
    adopt(&site, &rule(3));
    report(2.5);
    own.stop();
    site.write("own.toml", &site.read("next.toml"));
    let _own = follow(&site, "own", "--rules own.toml");
    report(2.5);
    let moved = format!("verify own/{}", documents(&site, "own", 2)[1]);
    assert_eq!(site.output(&moved, "").status.code(), Some(3));
}

#[test]
fn a_silence_verifies_offline_by_the_marks_that_show_the_valley_at_work() {
    let mut site = staffed();
    let rule = "name = 'r'\ngauges = { gauge-0 = 0 }\nkind = 'level'\ntake = 'silence'\nabove = 1\nsilent_after = '65s'";
    site.write("next.toml", &format!("sender = 'a@b'\n[[rule]]\n{rule}"));
    decide(&site, "propose next.toml");
    let mut follower = follow(&site, "gate", "--logged-rules");
    site.submit(0, "level=1");
    std::thread::sleep(std::time::Duration::from_secs(60));
    follower.wait_for("ALERT");
    site.submit(0, "level=1");
    let all = Vec::from_iter(documents(&site, "gate", 2).iter().map(|it| format!("gate/{it}"))).join(" ");
    site.run("evidence r --out night.json", "");
    site.run("evidence gauge-0 --out bare.json", "");
    site.nodes.clear();
    site.run(&format!("verify --offline night.json {all}"), "");
    assert_eq!(site.output(&format!("verify --offline bare.json {all}"), "").status.code(), Some(3));
}

#[test]
fn a_forgery_is_false_where_the_rules_or_the_evidence_prove_that_and_no_true_document_is() {
    let site = staffed();
    let rule = |above| {
        format!("gauges = {{ gauge-0 = 0, gauge-1 = 1 }}; agree = 2; kind = 'level'; above = {above}")
    };
    adopt(&site, &rule(3));
    let _follower = follow(&site, "gate", "--logged-rules");
    site.submit(0, "level=2.5");
    site.submit(1, "level=2.5");
    site.run("evidence r --out early.json", "");
    adopt(&site, &rule(2));
    site.write("read-back.xml", &site.read(&format!("gate/{}", documents(&site, "gate", 1)[0])));
    site.submit(0, "level=1");
    documents(&site, "gate", 2);
    site.submit(0, "level=3.5");
    let alert = site.read(&format!("gate/{}", documents(&site, "gate", 3)[2]));
    site.run("evidence r --out night.json", "");
    site.run("evidence gauge-2 --out statements.json", "");

    site.write("true.xml", &alert);
    site.write("figure.xml", &alert.replace("(3.5 m)", "(9.5 m)"));
    site.write("words.xml", &alert.replace("<headline>r", "<headline>Open the gate"));
    site.write("other.xml", &alert.replace("<value>r<", "<value>s<"));
    for (words, code, text) in [
        ("true.xml read-back.xml", 0, ""),
        ("--offline night.json true.xml read-back.xml", 0, ""),
        ("figure.xml", 1, "(9.5 m)"),
        ("words.xml", 1, "Open the gate"),
        ("--offline night.json figure.xml", 1, "(9.5 m)"),
        ("--offline night.json words.xml", 3, "Open the gate"),
        ("--offline --rules next.toml night.json figure.xml", 1, "from the evidence"),
        ("other.xml", 3, "no rule called"),
        ("--offline early.json statements.json true.xml", 3, "does not prove it false"),
        ("--offline early.json read-back.xml", 3, "a later version"),
        ("early.json read-back.xml", 0, "version 2"),
    ] {
        let output = site.output(&format!("verify {words}"), "");
        let said = String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned();
        assert!(output.status.code() == Some(code) && said.contains(text), "{words}: {said}");
    }
}

#[test]
fn an_alert_of_a_later_epoch_is_borne_out_by_evidence_and_is_not_called_false_without() {
    let mut site = staffed();
    adopt(&site, &level(0, 3));
    site.write("first.toml", &site.read("roster.toml"));
    let id = prepare_newcomer(&mut site);
    site.start_node(id);
    enact(&site, &format!("add node-{id}.toml"));
    let _follower = follow(&site, "gate", "--logged-rules");
    site.submit(0, "level=4");
    let alert = documents(&site, "gate", 1).remove(0);
    site.run("evidence r --out night.json", "");
    site.run(&format!("verify --offline --roster first.toml gate/{alert} night.json"), "");
    let alone = site.output(&format!("verify --offline --roster first.toml gate/{alert}"), "");
    assert_eq!(alone.status.code(), Some(3), "{alone:?}");
}

#[test]
fn evidence_that_is_stripped_of_the_change_which_enrolled_its_officers_says_so() {
    let site = pilot();
    site.write("first.toml", &site.read("roster.toml"));
    super::enrol(&site, &["ann", "bob"]);
    site.submit(1, "level=4.2");
    decide(&site, "correct gauge-1 --since 1h --reject");
    let mut evidence: Value = serde_json::from_str(&site.run("evidence gauge-1", "")).unwrap();
    evidence["histories"].as_array_mut().unwrap().truncate(1);
    evidence["changes"] = json!([]);
    site.write("cut.json", &evidence.to_string());
    for form in ["", " --json"] {
        let said = site.output(&format!("verify --offline --roster first.toml cut.json{form}"), "");
        assert!(String::from_utf8_lossy(&[said.stdout, said.stderr].concat()).contains("It LACKS"), "{form}");
    }
}

#[test]
fn a_name_means_its_present_gauge_and_a_number_never_means_two() {
    let site = staffed();
    adopt(&site, &level(2, 3));
    site.write("old.toml", &site.read("roster.toml"));
    enact(&site, "set-gauge gauge-1 --name 2");
    enact(&site, "set-gauge gauge-3 --name gauge-1");
    for (gauge, level) in [(1, "level=1.125"), (2, "level=2.125"), (3, "level=3.125")] {
        site.submit(gauge, level);
    }
    for (place, words) in ["history gauge-1", "tail --once --sensor gauge-1"].into_iter().enumerate() {
        site.write(&format!("{place}.toml"), &site.read("old.toml"));
        let said = site.run(&format!("{words} --roster {place}.toml"), "");
        assert!(said.contains("3.125") && !said.contains("1.125"), "{words}: {said}");
    }
    site.run("evidence r --out night.json", "");
    assert!(site.run("verify night.json", "").contains("2.125"));
    assert!(site.fail("roster revoke 2", "").contains("+2 for the first, or +1 for the second"));
}

/// What `verify --offline` says of an alert from after an edit, and of a forgery with another figure.
fn verdicts_after_an_edit(keys: &str) -> [Option<i32>; 2] {
    let site = staffed();
    for above in [4, 3] {
        adopt(
            &site,
            &format!("gauges = {{ gauge-0 = 0, gauge-1 = 1 }}; kind = 'level'; above = {above}; {keys}"),
        );
    }
    let _follower = follow(&site, "gate", "--logged-rules");
    (0..2).for_each(|gauge| _ = site.submit(gauge, "level=3.5"));
    let alert = site.read(&format!("gate/{}", documents(&site, "gate", 1)[0]));
    site.run("evidence r --out night.json", "");
    [alert.clone(), alert.replace("(3.5 m)", "(9.5 m)")].map(|xml| {
        site.write("alert.xml", &xml);
        site.output("verify --offline night.json alert.xml", "").status.code()
    })
}

#[test]
fn a_level_that_is_forged_after_an_edit_is_false_offline() {
    assert_eq!(["agree = 2", ""].map(verdicts_after_an_edit), [[Some(0), Some(1)]; 2]);
}

/// A later version that the evidence lacks might have read more of its window, or less.
#[test]
#[should_panic(expected = "the forgery is not called false")]
fn known_issue_a_sum_that_is_forged_after_an_edit_is_false_offline() {
    let [true_one, forgery] = verdicts_after_an_edit("take = 'sum'; window = '1h'");
    assert!(true_one == Some(0) && forgery != Some(0), "{true_one:?} and {forgery:?}");
    assert_eq!(forgery, Some(1), "the forgery is not called false");
}
