//! Changes of the roster on a running valley. Most run the commands of `docs/rosters.md` as they stand there.

use std::iter::repeat_with;
use std::process::Command;
use std::time::Instant;

use rustix::process::Signal;
use serde_json::Value;
use tidewatch_node::install::PublicPart;
use tidewatch_node::{Condition, NodeStatus, free_addresses};
use tidewatch_proof::{NodeRecord, Receipt, Roster, SensorId, SensorRecord, Valley, secret_file};

use crate::alerts::file_of;
use crate::gates::{ALERT, CLEAR, UNKNOWN, wait_for_answer};
use crate::harness::{Program, Site, eventually};
use crate::hoarders::{reading, submission};
use crate::stream::Stream;

const GUIDE: &str = include_str!("../../../../docs/rosters.md");

/// Runs one block of commands from a section of the guide. A node that it starts gets a free port.
pub(crate) fn follow_guide(site: &mut Site, section: &str, block: usize) -> String {
    let (_, section) = GUIDE.split_once(&format!("\n## {section}\n")).expect("the guide has that section");
    let block = section.split("```sh\n").nth(block + 1).and_then(|rest| rest.split("```").next());
    let address = free_addresses(1).expect("a free port")[0].to_string();
    let mut said = String::new();
    for line in block.expect("the section has that block").lines() {
        let line = line.replace("127.0.0.1:7711", &address).replace("127.0.0.1:7712", &address);
        let line =
            line.replace("127.0.0.1:7713", &address).replace("127.0.0.1:7701", &site.address(1).to_string());
        let script = line.trim_end_matches('&').replacen("tidewatch ", "exec \"$0\" ", 1);
        let mut command = Command::new("sh");
        command.args(["-c", &script, env!("CARGO_BIN_EXE_tidewatch")]).current_dir(site.path(""));
        if line.ends_with('&') {
            site.nodes.push(Some(Program::spawn(&mut command)));
        } else {
            let output = command.output().expect("a shell");
            assert!(
                output.status.success(),
                "{line}: {}\n{}",
                String::from_utf8_lossy(&output.stderr),
                diaries(site)
            );
            said += &String::from_utf8_lossy(&output.stdout);
        }
    }
    said
}

fn diaries(site: &Site) -> String {
    Vec::from_iter(site.nodes.iter().flatten().map(|node| node.lines().join("\n"))).join("\n\n")
}

pub(crate) fn pilot() -> Site {
    let mut site = Site::laid_out();
    site.write("first.toml", &site.read("roster.toml"));
    follow_guide(&mut site, "A valley that has no authority", 0);
    // The nodes keep the first roster, so they know of changes only through their own disks and their peers.
    site.write("nodes.toml", &site.read("roster.toml"));
    for config in (0..4).map(|node| format!("node-{node}/node.toml")) {
        site.write(&config, &site.read(&config).replace("roster.toml", "nodes.toml"));
    }
    site.start_all();
    site
}

pub(crate) fn enact(site: &Site, proposal: &str) -> String {
    site.run(&format!("roster {proposal}"), "");
    site.run("roster sign --key holder-0.key --yes", "");
    let output = site.output("roster apply", "");
    assert!(output.status.success(), "{}\n{}", String::from_utf8_lossy(&output.stderr), diaries(site));
    String::from_utf8_lossy(&output.stdout).into()
}

/// Makes the folder `node-ID` and the part `node-ID.toml` of a node that is yet to join.
pub(crate) fn prepare_newcomer(site: &mut Site) -> u16 {
    let (id, address) = (site.nodes.len() as u16, free_addresses(1).expect("a free port")[0]);
    std::fs::create_dir(site.path(&format!("node-{id}"))).expect("a folder");
    let config = format!("roster = '../nodes.toml'\nhttp = '{address}'\nudp = '{address}'");
    site.write(&format!("node-{id}/node.toml"), &config);
    let part = site
        .run(&format!("keygen node --key node-{id}/node.key --udp {address} --http http://{address}"), "");
    site.write(&format!("node-{id}.toml"), &part);
    site.run(&format!("init --config node-{id}/node.toml"), "");
    site.nodes.push(None);
    id
}

pub(crate) fn roster(site: &Site) -> Roster {
    Roster::load(&site.path("roster.toml")).expect("a sound roster")
}

/// Every node of the newest roster must become healthy under it, and serve these receipts' entries at their indices.
pub(crate) fn check_everywhere(site: &Site, receipts: &[Value]) {
    let roster = roster(site);
    for node in roster.nodes() {
        let get = |path: String| -> Option<Value> {
            serde_json::from_reader(
                ureq::get(format!("{}{path}", node.http)).call().ok()?.into_body().into_reader(),
            )
            .ok()
        };
        let is_well =
            |it: &NodeStatus| it.condition == Condition::Healthy && it.epoch == roster.params().epoch;
        let status = || serde_json::from_value(get("/v1/status".into())?).ok().filter(is_well);
        assert_eq!(eventually(|| format!("{}:\n{}", node.http, diaries(site)), status).protocol.banned, []);
        for receipt in receipts {
            let served =
                eventually(|| "a receipt".into(), || get(format!("/v1/receipts/{}", receipt["index"])));
            assert_eq!(served["entry"], receipt["entry"]);
            for receipt in [receipt.clone(), served] {
                serde_json::from_value::<Receipt>(receipt)
                    .expect("a receipt")
                    .verify(&roster)
                    .expect("it holds");
            }
        }
    }
}

#[test]
fn gauges_are_enrolled_revoked_and_rekeyed_as_the_guide_says() {
    let mut site = pilot();
    let before = site.submit(3, "level=1.0");
    assert!(follow_guide(&mut site, "A new gauge", 0).contains("Enrols gauge 8, \"culvert\""));
    assert!(follow_guide(&mut site, "A stolen gauge", 0).contains("Roster 3 is in force from index"));
    site.fail("submit --roster first.toml --timeout 5s --key sensors/3.key level=9.9", "");
    follow_guide(&mut site, "A stolen gauge", 1);
    site.fail("submit --roster first.toml --timeout 5s --key sensors/3.key level=9.9", "");
    check_everywhere(&site, &[before]);
    assert_eq!(site.get(0, "/v1/sensors/3")["last"], 2);

    site.run("roster update --roster first.toml", "");
    assert_eq!(Roster::load(&site.path("first.toml")).expect("a sound roster").hash(), roster(&site).hash());
}

#[test]
fn a_running_rule_over_all_gauges_watches_a_new_one_and_its_earlier_documents_stay_true() {
    let mut site = pilot();
    let rule = |name: &str| format!("[[rule]]\nname = '{name}'\nkind = 'level'\nabove = 3\n");
    site.write("rules.toml", &format!("sender = 'a@b'\n{}{}agree = 1", rule("each"), rule("any")));
    let follow =
        "follow --roster first.toml --rules rules.toml --state state --alerts alerts --bookmark bookmark";
    let mut follower = site.spawn(follow);
    site.submit(0, "level=4");
    (0..8).for_each(|gauge| _ = site.submit(gauge, "level=1"));
    let mut documents = Vec::from_iter((0..2).map(|_| file_of(&follower.wait_for("-any:"))));
    wait_for_answer(&site, "each --state state", CLEAR, "");

    follow_guide(&mut site, "A new gauge", 0);
    site.run("submit --key culvert.key level=4", "");
    wait_for_answer(&site, "each --state state", ALERT, "culvert");
    documents.push(file_of(&follower.wait_for("-any:")));
    follower.stop();
    let follower = site.spawn(follow);
    site.write("mill.toml", &site.run("keygen sensor --key mill.key --name mill --km 13", ""));
    enact(&site, "add mill.toml");
    site.run("submit --key culvert.key level=1", "");
    wait_for_answer(&site, "any --state state", UNKNOWN, "mill has no recent reading");
    assert!(!follower.has_said("reading the log again"));
    site.run(&format!("verify --rules rules.toml {}", documents.join(" ")), "");
}

#[test]
fn a_pilot_grows_and_a_drowned_node_is_replaced_as_the_guide_says() {
    let mut site = pilot();
    let mut receipts = vec![site.submit(0, "level=1.0")];
    assert!(follow_guide(&mut site, "A growing pilot", 0).contains("then has 5 nodes, needs 4"));
    receipts.push(site.submit(0, "level=1.1"));
    site.nodes[2] = None;
    assert!(follow_guide(&mut site, "A drowned node", 0).contains("The old node 2"));
    receipts.push(site.submit(0, "level=1.2"));
    check_everywhere(&site, &receipts);

    // The quorum now needs both newcomers.
    site.nodes[0] = None;
    site.submit(0, "level=1.3");
}

#[test]
fn a_node_is_renamed_rekeyed_in_place_and_moved_under_load_as_the_guide_says() {
    let mut site = pilot();
    let (stream, mut receipts) = (Stream::start(&site, 0), vec![site.submit(1, "level=1.0")]);
    follow_guide(&mut site, "A new name, key or address", 0);
    let old = roster(&site).nodes()[1].clone();
    site.node(1).stop();
    follow_guide(&mut site, "A new name, key or address", 1);
    let new = roster(&site).nodes()[1].clone();
    assert!(new.keys != old.keys && new == NodeRecord { keys: new.keys, ..old });
    receipts.push(site.submit(1, "level=1.1"));
    check_everywhere(&site, &receipts);

    site.node(4).stop();
    follow_guide(&mut site, "A new name, key or address", 2);
    assert_ne!(roster(&site).nodes()[1].udp, new.udp);
    check_everywhere(&site, &receipts);
    // The quorum now needs it.
    site.nodes[0] = None;
    stream.wait_for_more();
    site.start_node(0);
    check_everywhere(&site, &receipts);
    stream.check(&site);
}

/// Nobody has seen the new addresses work, and no later change could mend them.
#[test]
fn a_change_cannot_move_more_nodes_than_the_quorum_can_spare() {
    let site = pilot();
    let addresses = free_addresses(2).expect("free ports");
    site.run(&format!("roster set-node 0 --udp {}", addresses[0]), "");
    site.run(&format!("roster set-node 1 --http http://{}", addresses[1]), "");
    site.run("roster sign --key holder-0.key --yes", "");
    let refusal = site.fail("roster apply --timeout 2s", "");
    assert!(refusal.contains("Nothing has changed") && refusal.contains("move fewer"), "{refusal}");
    site.submit(0, "level=1.0");
}

#[test]
fn a_change_that_is_unsigned_edited_stale_or_unworkable_is_refused() {
    let mut site = pilot();
    site.run("roster revoke gauge-1 --change stale.toml", "");
    assert!(site.fail("roster apply stale.toml", "").contains("nobody has signed"));
    assert!(site.fail("roster sign stale.toml --key holder-0.key", "").contains("give --yes"));
    site.run("roster sign stale.toml --key holder-0.key --yes", "");
    site.write("edited.toml", &site.read("stale.toml").replace("gauge-1", "gauge-one"));
    assert!(site.fail("roster apply edited.toml", "").contains("nobody has signed"));

    assert!(follow_guide(&mut site, "New holders", 0).contains("HANDS THE AUTHORITY to any 2 of"));
    site.write("replayed.toml", &site.read("change.toml"));
    assert!(site.fail("roster apply stale.toml", "").contains("stale"));
    site.run("roster revoke gauge-2", "");
    site.write("copy.toml", &site.read("change.toml").replace('\n', "\r\n"));
    assert!(
        site.fail("roster sign --key holder-0.key --yes", "").contains("no key of this roster's authority")
    );
    site.run("roster sign --key safe.key --yes", "");
    assert!(site.fail("roster apply change.toml change.toml", "").contains("1 of the 2 signatures"));
    site.run("roster sign copy.toml --key county.key --yes", "");
    let applied = site.run("roster apply change.toml copy.toml", "");
    assert_eq!(site.run("roster apply change.toml copy.toml", ""), applied);
    assert!(site.fail("roster apply replayed.toml", "").contains("applied already"));

    let absent = [(); 3].map(|()| format!("node-{}.toml", prepare_newcomer(&mut site)));
    site.run(&format!("roster add {}", absent.join(" ")), "");
    for key in ["safe", "county"] {
        site.run(&format!("roster sign --key {key}.key --yes"), "");
    }
    assert!(site.fail("roster apply --timeout 5s", "").contains("4 of the 6 nodes"));
    assert_eq!(roster(&site).params().epoch, 3);
    check_everywhere(&site, &[site.submit(1, "level=1.0")]);
}

#[test]
fn sleepers_and_blank_disks_cross_many_edges_and_a_blackout_loses_nothing() {
    let mut site = pilot();
    let secrets = Vec::from_iter((0..3000).map(|id| Valley::sensor_secret(&[7; 32], SensorId(id))));
    let records = secrets
        .iter()
        .zip(0..)
        .map(|(it, km)| SensorRecord::new(it.public(), format!("new-{km}"), f64::from(km)));
    site.write("many.toml", &PublicPart { sensors: records.collect(), ..PublicPart::default() }.to_toml());
    secret_file::create(&site.path("sensors/3007.key"), &secrets[2999].seed()).expect("a new file");

    site.node(3).signal(Signal::STOP);
    let mut receipts = Vec::new();
    for proposal in ["add many.toml", "revoke new-1 new-2", "set-gauge 0 --period-s 60"] {
        enact(&site, proposal);
        receipts.push(site.submit(3007, "level=1.0"));
    }
    site.node(3).signal(Signal::CONT);
    check_everywhere(&site, &receipts);

    site.nodes[1] = None;
    std::fs::remove_dir_all(site.path("node-1/data")).expect("it is there");
    site.start_node(1);
    check_everywhere(&site, &receipts);

    enact(&site, "revoke gauge-5");
    site.nodes.fill_with(|| None);
    site.write("node-2/data/change.00000002", "rot");
    site.start_all();
    receipts.push(site.submit(3007, "level=1.1"));
    check_everywhere(&site, &receipts);
}

/// No datagram passes either way, as when all its peers have moved and it has been silent for long.
#[test]
fn peers_bring_a_node_that_reaches_none_of_them_up_to_date_though_no_node_was_replaced() {
    let mut site = pilot();
    site.nodes[3] = None;
    enact(&site, "set-gauge 0 --period-s 60");
    let (nowhere, mut stale) = (free_addresses(4).expect("free ports"), site.read("nodes.toml"));
    for (node, address) in nowhere[..3].iter().enumerate() {
        stale = stale.replace(&site.address(node).to_string(), &address.to_string());
    }
    site.write("stale.toml", &stale);
    let config = site.read("node-3/node.toml").replace("nodes.toml", "stale.toml");
    site.write("node-3/node.toml", &format!("udp = '{}'\n{config}", nowhere[3]));
    site.start_node(3);
    site.wait_for_status(3, |_| true);
    eventually(|| "its second roster".into(), || (site.get(3, "/v1/roster")["epoch"] == 2).then_some(()));
}

#[test]
fn every_node_is_replaced_at_once_by_newcomers_that_have_only_the_first_roster() {
    let mut site = pilot();
    let mut receipts = vec![site.submit(0, "level=1.0")];
    enact(&site, "revoke gauge-5");
    for _ in 0..7 {
        let id = prepare_newcomer(&mut site);
        site.start_node(id);
        site.run(&format!("roster add node-{id}.toml"), "");
    }
    assert_eq!(enact(&site, "remove 0 1 2 3").matches("is released").count(), 4);
    site.wait_for_status(0, |status| status.condition == Condition::Left);
    (0..4).for_each(|node| site.node(node).stop());
    receipts.push(site.submit(0, "level=1.1"));
    enact(&site, "remove 0 2 4");
    receipts.push(site.submit(0, "level=1.2"));
    check_everywhere(&site, &receipts);
}

#[test]
fn running_and_sleeping_clients_follow_the_roster_until_every_node_is_new() {
    let mut site = pilot();
    for copy in ["gauge.toml", "tail.toml", "sleeper.toml"] {
        site.write(
            copy,
            &format!(
                "# From the office.
{}",
                site.read("first.toml")
            ),
        );
    }
    std::fs::create_dir(site.path("state")).expect("a folder");
    let start_gauge = |site: &Site, key: &str| {
        let mut command =
            site.command(&format!("gauge --roster gauge.toml --key {key} --spool spool --json"));
        Program::spawn(command.env("STATE_DIRECTORY", "state"))
    };
    let (mut gauge, mut tail) =
        (start_gauge(&site, "sensors/3.key"), site.spawn("tail --roster tail.toml --from 0"));
    for (level, leavers) in [("1.25", "0 1"), ("1.75", "2 3")] {
        for _ in 0..3 {
            let id = prepare_newcomer(&mut site);
            site.start_node(id);
            site.run(&format!("roster add node-{id}.toml"), "");
        }
        enact(&site, &format!("remove {leavers}"));
        leavers.split(' ').for_each(|node| site.nodes[node.parse::<usize>().expect("an id")] = None);
        gauge.type_line(level);
        gauge.wait_for("\"index\"");
        tail.wait_for(level);
        site.run("submit --roster sleeper.toml --key sensors/0.key level=0.5", "");
    }
    follow_guide(&mut site, "A new gauge", 0);
    tail.wait_for("culvert");
    site.run("submit --roster sleeper.toml --key culvert.key level=0.5", "");
    assert!(
        site.read("tail.toml").starts_with("# From the office.")
            && !site.read("gauge.toml").contains("[[change]]")
    );
    assert!(
        String::from_utf8_lossy(&site.output("audit --roster first.toml node-4/data", "").stdout)
            .contains("roster update")
    );

    // What a revoked gauge has spooled is logged under its next key.
    follow_guide(&mut site, "A stolen gauge", 0);
    gauge.type_line("2.25");
    assert_eq!(gauge.exit_code(), Some(1), "{:#?}", gauge.lines());
    follow_guide(&mut site, "A stolen gauge", 1);
    let _gauge = start_gauge(&site, "gauge-3.key");
    tail.wait_for("2.25");
    site.run("audit --node 0,5", "");
}

#[test]
fn a_valley_of_c020446c_adopts_an_authority_at_its_upgrade_and_then_changes() {
    let mut site = crate::upgrades::unpack(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fixtures/killed-c020446c.tar.xz"
    ));
    site.write("first.toml", &site.read("roster.toml"));
    assert!(site.fail("roster revoke 1", "").contains("no authority"));
    follow_guide(&mut site, "A valley that has no authority", 0);
    site.start_all();
    follow_guide(&mut site, "A growing pilot", 0);
    follow_guide(&mut site, "A new gauge", 0);
    site.run(
        "gauge --roster first.toml --key sensors/0.key --spool spool",
        "0.5
",
    );
    let receipts = Vec::from_iter(site.read("receipts").lines().map(|line| line.parse().expect("a receipt")));
    assert!(!receipts.is_empty());
    check_everywhere(&site, &receipts);
    site.run("archive copy --roster first.toml --once --segment-entries 512 vault", "");
    site.run("audit --node 0,1,2,3,4 vault", "");
    assert_eq!(
        site.run("archive export --format csv vault", ""),
        site.run("tail --from 0 --once --format csv", "")
    );
}

#[test]
fn of_two_rival_changes_only_the_one_in_force_is_said_to_be() {
    let site = &pilot();
    for gauge in [3, 4] {
        site.run(&format!("roster revoke gauge-{gauge}"), "");
        site.run("roster sign --key holder-0.key --yes", "");
        std::fs::rename(site.path("change.toml"), site.path(&format!("change-{gauge}.toml")))
            .expect("a change");
        site.write(&format!("roster-{gauge}.toml"), &site.read("roster.toml"));
    }
    let apply =
        |gauge| site.output(&format!("roster apply change-{gauge}.toml --roster roster-{gauge}.toml"), "");
    let applied = std::thread::scope(|scope| {
        let rivals = [3, 4].map(|gauge| scope.spawn(move || apply(gauge).status.success()));
        rivals.map(|rival| rival.join().expect("the command ran"))
    });
    site.run("roster update", "");
    assert_eq!(applied, [3, 4].map(|gauge| !roster(site).sensors()[gauge].is_active()));
    assert_ne!(applied[0], applied[1]);
}

#[test]
fn rival_changes_are_told_the_truth_while_nodes_are_killed() {
    let mut site = pilot();
    for (gauges, victims, after_ms) in [([0, 1], 1, 100), ([2, 3], 2, 250), ([4, 5], 4, 50), ([6, 7], 4, 400)]
    {
        let mut rivals = gauges
            .map(|gauge| {
                site.run(&format!("roster revoke gauge-{gauge}"), "");
                site.run("roster sign --key holder-0.key --yes", "");
                std::fs::rename(site.path("change.toml"), site.path(&format!("change-{gauge}.toml")))
                    .expect("a change");
                site.write(&format!("roster-{gauge}.toml"), &site.read("roster.toml"));
                format!("roster apply change-{gauge}.toml --roster roster-{gauge}.toml")
            })
            .map(|apply| site.spawn(&apply));
        std::thread::sleep(std::time::Duration::from_millis(after_ms));
        site.nodes[..victims].fill_with(|| None);
        (0..victims as u16).for_each(|node| site.start_node(node));
        let applied = rivals.each_mut().map(|rival| rival.exit_code() == Some(0));
        site.wait_until_serving();
        site.run("roster update", "");
        assert_eq!(applied, gauges.map(|gauge| !roster(&site).sensors()[gauge].is_active()));
        assert_ne!(applied[0], applied[1]);
    }
}

#[test]
fn a_node_that_leaves_sends_those_who_wait_for_it_elsewhere() {
    let mut site = pilot();
    let id = prepare_newcomer(&mut site);
    site.start_node(id);
    site.run(&format!("roster add node-{id}.toml"), "");
    // The reading before it never comes.
    let (body, address) = (submission(&[reading(&site, 0, 2)]), site.address(0));
    let submit = move |wait_ms: u128| {
        let (request, began) =
            (ureq::post(format!("http://{address}/v1/entries?wait_ms={wait_ms}")), Instant::now());
        let status = request.config().http_status_as_error(false).build().send(&body).unwrap().status();
        assert!(status != 202 || began.elapsed().as_millis() >= wait_ms, "it says `waiting` too soon");
        status
    };
    eventually(|| "node 0 to take the reading".into(), || (submit(0) == 202).then_some(()));
    let gauge = std::thread::spawn(move || repeat_with(|| submit(30_000)).find(|&status| status != 202));
    enact(&site, "remove 0");
    assert_eq!(gauge.join().unwrap().unwrap(), 503);
}
