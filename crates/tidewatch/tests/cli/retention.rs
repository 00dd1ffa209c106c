//! Restoring a valley, dropping its history and reading that back. The commands are those of `docs/archives.md`.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use axum::extract::Path;
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};
use tidewatch_archive::{Archive, Copier, MadeUpLog, Place, Source};
use tidewatch_client::api::{Nonce, archive as path};
use tidewatch_client::{Http, Reader, SealCache};
use tidewatch_node::{Condition, NodeStatus, RetentionStatus, free_addresses};
use tidewatch_proof::{ArchiveSecret, Entry, Holding, NodeId, Receipt, Roster, secret_file};

use crate::archives::load;
use crate::changes::{enact, pilot, prepare_newcomer};
use crate::harness::{Program, Site, eventually};

const GUIDE: &str = include_str!("../../../../docs/archives.md");
const DAY_S: u64 = 86_400;
/// The entries of a made-up log that are older than the guide's retention, and those in all.
const OLD: u64 = 12_000;
const ALL: u64 = 14_000;

/// A site, and what the guide's commands have started there.
pub(crate) struct Guided {
    pub(crate) site: Site,
    archives: Vec<SocketAddr>,
    started: Vec<(String, Option<Program>)>,
}

impl Guided {
    pub(crate) fn new(site: Site) -> Self {
        Self { site, archives: free_addresses(2).expect("free ports"), started: Vec::new() }
    }

    /// A valley with ten days of history, which it has from an archive. Sensor 7 has been silent for most of them.
    pub(crate) fn old() -> (Self, MadeUpLog) {
        let (guided, log, ()) = Self::with_history(|log| {
            let now = log.seconds + 10 * DAY_S;
            log.grow_to(1000, 1..8);
            log.grow_to(OLD, 1..7);
            log.seconds = now - DAY_S;
            log.grow_to(ALL, 1..7);
        });
        (guided, log)
    }

    /// A valley whose history begins ten days ago.
    pub(crate) fn with_history<T>(write: impl FnOnce(&mut MadeUpLog) -> T) -> (Self, MadeUpLog, T) {
        let (site, log, told) = Self::archived(write);
        let mut guided = Self::new(site);
        guided.restore();
        (guided, log, told)
    }

    /// The same while that history is only in its archives.
    pub(crate) fn archived<T>(write: impl FnOnce(&mut MadeUpLog) -> T) -> (Site, MadeUpLog, T) {
        let mut site = Site::laid_out();
        site.valley = site.valley.clone().with_authority(&[1; 32], 1, None).expect("a sound valley");
        secret_file::create(&site.path("holder-0.key"), &site.valley.holders[0].seed())
            .expect("room on the disk");
        let now = UNIX_EPOCH.elapsed().expect("a clock").as_secs();
        let mut log = MadeUpLog::new(site.valley.clone(), now - 10 * DAY_S);
        let told = write(&mut log);
        site.write("roster.toml", &site.valley.roster.to_toml());
        site.write("first.toml", &site.read("roster.toml"));
        ["north", "south"].iter().for_each(|name| write_archive(&site, name, &log));
        (site, log, told)
    }

    pub(crate) fn restore(&mut self) -> String {
        self.site.shell("rm -rf node-[0-3]/data");
        let said = self.follow("Every disk is lost");
        self.site.write("nodes.toml", &self.site.read("roster.toml"));
        self.site.start_all();
        said
    }

    /// Runs the commands of a section, with free ports. Returns what they have printed.
    pub(crate) fn follow(&mut self, section: &str) -> String {
        let (_, section) =
            GUIDE.split_once(&format!("\n## {section}\n")).expect("the guide has that section");
        let block = section.split("```sh\n").nth(1).and_then(|rest| rest.split("```").next());
        let mut said = String::new();
        for line in block.expect("the section has commands").lines() {
            let line = line.replace("127.0.0.1:7801", &self.archives[0].to_string());
            let line = line.replace("127.0.0.1:7802", &self.archives[1].to_string());
            if let Some(line) = line.strip_suffix('&') {
                self.started.push((line.into(), Some(Program::spawn(&mut self.shell(line)))));
            } else {
                let output = self.shell(&line).output().expect("a shell");
                assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
                said += &String::from_utf8_lossy(&output.stdout);
            }
        }
        said
    }

    fn shell(&self, line: &str) -> Command {
        let (mut command, script) = (Command::new("sh"), line.replacen("tidewatch ", "exec \"$0\" ", 1));
        command.args(["-c", &script, env!("CARGO_BIN_EXE_tidewatch")]).current_dir(self.site.path(""));
        command
    }

    pub(crate) fn stop_archive(&mut self, archive: usize) {
        self.started[archive].1 = None;
    }

    /// Starts an archive again, with other words, and has it look around often.
    pub(crate) fn restart(&mut self, archive: usize, edit: impl Fn(&str) -> String) {
        self.started[archive].1 = None;
        let line = edit(&self.started[archive].0) + " --every 200ms";
        self.started[archive].1 = Some(Program::spawn(&mut self.shell(&line)));
    }

    fn wait_for_retention(&self, node: usize, wanted: impl Fn(&RetentionStatus) -> bool) -> NodeStatus {
        self.site.wait_for_status(node, |status| status.retention.as_ref().is_some_and(&wanted))
    }

    /// Keeps the valley busy, so that its checkpoints come soon, until these nodes have dropped what they may.
    fn wait_for_drops(&self, nodes: std::ops::Range<usize>) {
        self.wait_for_floors(nodes, OLD - 1024);
    }

    pub(crate) fn wait_for_floors(&self, nodes: std::ops::Range<usize>, above: u64) {
        let floors = || {
            Vec::from_iter(nodes.clone().map(|node| self.site.get(node, "/v1/status")["retention"].clone()))
        };
        eventually(
            || format!("drops: {:#?}", floors()),
            || {
                load(&self.site, 200);
                floors().iter().all(|it| it["floor"].as_u64() > Some(above)).then_some(())
            },
        );
    }

    /// Has every node take a checkpoint, at which it would drop what it has approved, and gives their floors.
    pub(crate) fn floors_after_a_checkpoint(&mut self) -> Vec<Value> {
        load(&self.site, 1);
        (0..4).for_each(|node| self.site.node(node).stop());
        let audit = self.site.run("audit --json node-0/data node-1/data node-2/data node-3/data", "");
        self.site.start_all();
        audit
            .lines()
            .map(|line| serde_json::from_str::<Value>(line).expect("JSON")["floor"].clone())
            .collect()
    }

    fn entries_on_disk(&self, node: usize) -> u64 {
        let file = self.site.path(&format!("node-{node}/data/log-000000.entries"));
        fs::metadata(file).expect("it is there").blocks() * 512
    }
}

pub(crate) fn write_archive(site: &Site, name: &str, log: &MadeUpLog) {
    tokio::runtime::Runtime::new().expect("a runtime").block_on(async {
        let archive = Archive::open_or_create(&Place::Folder(site.path(name)), log.roster(), 512).await;
        let mut copier = Copier::resume(archive.expect("an archive")).await.expect("it is empty");
        while !copier.copy_towards(log, log.size()).await.expect("room on the disk") {}
    });
}

pub(crate) fn status_of(site: &Site, node: usize, path: &str) -> u16 {
    let request =
        ureq::get(format!("http://{}{path}", site.address(node))).config().http_status_as_error(false);
    request.build().call().expect("an answer").status().as_u16()
}

#[test]
fn a_valley_that_lost_every_disk_is_rebuilt_and_cannot_pass_for_the_old_one() {
    let mut guided = Guided::new(pilot());
    let site = &mut guided.site;
    enact(site, "revoke gauge-7");
    let kept = site.submit(1, "level=1");
    load(site, 5);
    site.run("archive copy --once north", "");
    load(site, 3);
    site.write("lost.json", &site.submit(1, "level=2").to_string());
    assert!(site.fail("restore propose north", "").contains("its offer too"));
    let mut follower = site.spawn("tail --from 0");
    follower.wait_for("level=2");
    (0..4).for_each(|node| site.node(node).stop());
    site.write("old.toml", &site.read("roster.toml"));
    assert!(
        Command::new("cp")
            .args(["-a", "node-3/data", "old-data"])
            .current_dir(site.path(""))
            .status()
            .is_ok()
    );

    assert!(guided.restore().contains("MISSING is whatever the valley saved after that"));
    let site = &mut guided.site;
    assert!(site.fail("restore node --config node-0/node.toml north", "").contains("another roster"));
    assert!(site.fail("restore seal --roster old.toml vote-0.json vote-1.json", "").contains("3"));
    let roster = Roster::load(&site.path("roster.toml")).expect("a sound roster");
    serde_json::from_value::<Receipt>(kept.clone()).expect("a receipt").verify(&roster).expect("it holds");
    assert_eq!(site.get(3, &format!("/v1/receipts/{}", kept["index"]))["entry"], kept["entry"]);
    assert!(String::from_utf8_lossy(&site.output("verify lost.json", "").stderr).contains("epoch 2"));

    let mut gauge = site.spawn("gauge --roster old.toml --key sensors/0.key --spool spool-0");
    gauge.type_line("level=7");
    gauge.wait_for("numbers 6 to 8");
    eventually(|| "the gauge to go on".into(), || (site.get(0, "/v1/sensors/0")["last"] == 10).then_some(()));
    (0..12).for_each(|_| _ = site.submit(2, "level=3"));
    follower.wait_for("forked");
    site.run("archive copy --once north", "");
    site.run("audit north --node 0,3", "");

    site.node(3).stop();
    fs::remove_dir_all(site.path("node-3/data"))
        .and_then(|()| fs::rename(site.path("old-data"), site.path("node-3/data")))
        .expect("it is there");
    site.start_node(3);
    assert_eq!(site.node(3).exit_code(), Some(1));
    assert!(site.node(3).has_said("fork"), "{:#?}", site.node(3).lines());
}

#[test]
fn an_archive_outlives_a_restore_though_its_seal_is_from_the_lost_rounds() {
    let mut guided = Guided::new(pilot());
    let site = &mut guided.site;
    let kept = site.submit(1, "level=1");
    site.submit(1, "level=2");
    // The log has grown between the copier's look at its end and the proof of that.
    let size = kept["seal"]["head"]["size"].as_u64().expect("a size");
    (0..4).for_each(|node| _ = site.wait_for_status(node, |it| it.status.log_size > size));
    let roster = Arc::new(Roster::load(&site.path("roster.toml")).expect("a sound roster"));
    tokio::runtime::Runtime::new().expect("a runtime").block_on(async {
        let archive = Archive::open_or_create(&Place::Folder(site.path("north")), roster.clone(), 512).await;
        let mut copier = Copier::resume(archive.expect("an archive")).await.expect("it is empty");
        let reader = Reader::new(Http::new(roster.clone()), Arc::new(SealCache::new(roster)), NodeId(0));
        assert!(copier.copy_towards(&reader, size).await.expect("the nodes answer"));
    });
    (0..4).for_each(|node| site.node(node).stop());

    guided.restore();
    let site = &guided.site;
    site.run("audit north --node 0", "");
    site.submit(1, "level=3");
    site.run("archive copy --once north", "");
    let exported = site.run("archive export north", "");
    assert_eq!(["level=1", "level=2", "level=3"].map(|it| exported.contains(it)), [true, false, true]);
}

#[test]
fn dropped_history_frees_the_disk_and_is_still_served() {
    let (mut guided, log) = Guided::old();
    let (logged, before) =
        (guided.site.run("tail --from 0 --once --format csv", ""), guided.entries_on_disk(0));
    assert!(
        guided
            .follow("Bounding the nodes' disks")
            .contains("LETS NODES DELETE entries that are older than 7 days")
    );
    guided.wait_for_drops(0..4);
    let (site, floor) =
        (&guided.site, guided.wait_for_retention(0, |it| it.sound() == 2).retention.map(|it| it.floor));
    assert!(floor <= Some(OLD), "young entries were dropped");
    let grown = 100 * (site.get(0, "/v1/status")["log_size"].as_u64().expect("a size") - ALL);
    assert!(guided.entries_on_disk(0) < before / 4 + grown);

    assert!(site.run("tail --roster first.toml --from 0 --once --format csv", "").starts_with(&logged));
    let second = |index: usize| {
        log.entries[index]
            .time_ms()
            .map(|ms| humantime::format_rfc3339(UNIX_EPOCH + Duration::from_millis(ms)))
    };
    let own = Vec::from_iter((2000..3000).filter(|&index| log.entries[index].sensor().0 == 3));
    let [since, until] = [own[0], own[own.len() - 1]].map(|index| second(index).expect("a reading"));
    let span = site
        .run(&format!("archive export south --sensor 3 --since {since} --until {until} --format json"), "");
    assert!(span.lines().map(|line| line.parse::<Value>().expect("JSON")["index"].clone()).eq(own));
    site.run("verify", &site.run("receipt 5", ""));
    let entries_of = |sensor| log.entries.iter().filter(move |entry| entry.sensor().0 == sensor);
    let hex = |entry: Option<&Entry>| hex::encode(entry.expect("an entry").bytes());
    let again: Value =
        serde_json::from_str(&site.run(&format!("submit --entry {}", hex(entries_of(3).nth(300))), ""))
            .expect("JSON");
    assert_eq!(log.entries[again["index"].as_u64().expect("an index") as usize].number(), 301);
    assert_eq!(site.get(1, "/v1/sensors/7")["receipt"]["entry"], hex(entries_of(7).next_back()));
    assert_eq!(site.get(1, "/v1/sensors/7/readings?before=9")["readings"][0]["reading"]["number"], 8);
    let newest = entries_of(7).next_back().and_then(|entry| entry.readings().last()).expect("a reading");
    let listed = site.get(1, "/v1/sensors")["readings"].take();
    assert!(listed.as_array().expect("a list").iter().any(|it| it["reading"] == json!(newest)), "{listed}");
    let is_shown = || site.get(1, "/v1/gauges")["gauges"][7]["time_ms"] == newest.time_ms;
    eventually(|| "the silent gauge's last reading".into(), || is_shown().then_some(()));
    site.submit(7, "level=1");
    assert!(site.run("audit node-0/data north --node 1", "").contains("sound from index"));

    // The north is down, and the south has lost a segment. All that either has is served.
    fs::rename(guided.site.path("south/segments/000000/000000003.seg"), guided.site.path("aside"))
        .expect("it is there");
    guided.started[0].1 = None;
    guided.restart(1, str::to_owned);
    let site = &mut guided.site;
    site.node(2).stop();
    site.start_node(2);
    eventually(
        || "an old receipt".into(),
        || (status_of_any(site, 2, "/v1/receipts/9000") == Some(200)).then_some(()),
    );
    assert_eq!(status_of(site, 2, "/v1/receipts/1600"), 503);
    assert!(guided.wait_for_retention(2, |it| it.sound() == 0).summary.contains("No history is dropped"));
    fs::rename(guided.site.path("aside"), guided.site.path("south/segments/000000/000000003.seg"))
        .expect("it is there");
    guided.wait_for_retention(2, |it| it.sound() == 1);
    assert_eq!(status_of(&guided.site, 2, "/v1/receipts/1600"), 200);
}

#[test]
fn a_node_shows_the_flood_that_it_holds_though_no_archive_answers() {
    let (mut guided, _) = Guided::old();
    guided.follow("Bounding the nodes' disks");
    guided.wait_for_drops(0..1);
    guided.started.clear();
    let (site, late_s) = (&guided.site, UNIX_EPOCH.elapsed().unwrap().as_secs() - 900);
    let own = site.get(0, "/v1/sensors/7/state")["state"]["last"].as_u64().unwrap();
    let reading = json!({ "reading": { "sensor": 7, "number": own + 1, "time_ms": 1_000 * late_s,
        "measurements": [{ "kind": 1, "exponent": 0, "value": 9 }] } });
    let payload: tidewatch_proof::Payload = serde_json::from_value(reading.clone()).unwrap();
    let entry = site.valley.sensors[7].sign(&site.valley.roster.params().network, &payload).unwrap();
    site.run(&format!("submit --entry {}", hex::encode(entry.bytes())), "");
    assert_eq!(site.get(0, "/v1/gauges")["gauges"][7]["values"]["level"], 9.0);
    assert_eq!(site.get(0, "/v1/sensors")["readings"][7]["reading"], reading["reading"]);
}

#[test]
fn the_history_that_nodes_hold_is_proved_though_no_archive_answers() {
    let (mut guided, _) = Guided::old();
    guided.follow("Bounding the nodes' disks");
    guided.wait_for_drops(0..4);
    guided.started.clear();
    guided.site.submit(7, "level=3");
    for clock in ["log", "gauge"] {
        let said = guided.site.run(&format!("history 7 --clock {clock} --since 1h"), "");
        assert!(said.contains("crest: level 3 m"), "{said}");
    }
}

#[test]
fn a_crowd_that_asks_for_dropped_history_is_served_and_not_refused() {
    let (mut guided, log) = Guided::old();
    guided.follow("Bounding the nodes' disks");
    guided.wait_for_drops(0..1);
    let (node, archive, log) = (guided.site.address(0), guided.archives[0], &log);
    let hand_in_again = move |sensor| {
        let own = log.entries.iter().enumerate().filter(|(_, entry)| entry.sensor().0 == sensor);
        let (indices, entries): (Vec<_>, Vec<_>) = own.skip(200 * sensor as usize).take(64).unzip();
        let request = ureq::post(format!("http://{node}/v1/entries?wait_ms=30000"));
        let response =
            request.content_type("application/json").send(json!({ "entries": entries }).to_string());
        let text = response.expect("receipts").into_body().read_to_string().expect("a body");
        let outcomes = text.parse::<Value>().expect("JSON")["outcomes"].take();
        let saved_at = outcomes.as_array().expect("a list").iter().map(|it| it["index"].clone());
        assert_eq!(Vec::from_iter(saved_at), indices);
    };
    let sample = move |piece| {
        let path = path::PIECE.replace("{piece}/{height}", &format!("{piece}/9"));
        ureq::get(format!("http://{archive}{path}")).call().expect("a piece");
    };
    std::thread::scope(|scope| {
        (1..7).for_each(|sensor| drop(scope.spawn(move || hand_in_again(sensor))));
        (0..24).for_each(|piece| drop(scope.spawn(move || sample(piece))));
    });
}

fn status_of_any(site: &Site, node: usize, path: &str) -> Option<u16> {
    Some(ureq::get(format!("http://{}{path}", site.address(node))).call().ok()?.status().as_u16())
}

#[test]
fn nothing_is_dropped_while_an_archive_is_down_false_rotten_or_full() {
    let (mut guided, _) = Guided::old();
    let segment = guided.site.path("south/segments/000000/000000009.seg");
    let sound = fs::read(&segment).expect("it is there");
    // The archive does not know of this, so it vouches for the segment.
    fs::write(&segment, [&sound[..sound.len() - 4000], &[0; 4000]].concat()).expect("room on the disk");
    guided.follow("Bounding the nodes' disks");
    let check = |guided: &mut Guided, trouble: &str| {
        for node in 0..4 {
            let has_it = |it: &RetentionStatus| {
                it.archives.iter().any(|it| it.trouble.as_ref().is_some_and(|it| it.contains(trouble)))
            };
            let status = guided.wait_for_retention(node, |it| has_it(it) && it.sound() == 1);
            assert!(
                status.summary.contains("Archive \"south\"")
                    && status.summary.contains("No history is dropped")
            );
        }
        let metrics =
            ureq::get(format!("http://{}/metrics", guided.site.address(0))).call().expect("an answer");
        let metrics = metrics.into_body().read_to_string().expect("text");
        assert!(
            metrics.contains("tidewatch_sound_archives 1.0")
                && metrics.contains("tidewatch_needed_archives 2.0")
        );
        assert_eq!(guided.floors_after_a_checkpoint(), [0; 4], "{trouble}");
    };
    check(&mut guided, "damaged");

    guided.started[1].1 = None;
    fs::write(&segment, sound).expect("room on the disk");
    check(&mut guided, "cannot be read");

    // The north's own objects and key, in the south's place.
    assert!(
        guided
            .site
            .fail("archive copy --key south.key --http 127.0.0.1:0 north", "")
            .contains("another key vouches")
    );
    guided.restart(1, |line| line.replace("south", "north"));
    check(&mut guided, "does not answer with the key");

    // No segment can be written where a file has the folder's name.
    guided.started[1].1 = None;
    fs::remove_dir_all(guided.site.path("south/recent")).expect("it is there");
    std::os::unix::fs::symlink("nowhere/at/all", guided.site.path("south/recent")).expect("the name is free");
    guided.restart(1, str::to_owned);
    eventually(
        || "the archive to be stuck".into(),
        || guided.started[1].1.as_ref()?.has_said("STUCK").then_some(()),
    );
    check(&mut guided, "stuck");

    fs::remove_file(guided.site.path("south/recent")).expect("it is there");
    guided.wait_for_drops(0..4);
}

#[test]
fn an_archive_that_vouches_for_what_it_cannot_serve_does_not_count() {
    let (mut guided, log) = Guided::old();
    fs::remove_dir_all(guided.site.path("south"))
        .and_then(|()| fs::write(guided.site.path("south"), ""))
        .expect("it is there");
    guided.follow("Bounding the nodes' disks");
    assert_eq!(guided.started[1].1.as_mut().and_then(Program::exit_code), Some(1));

    let secret = ArchiveSecret::from_seed(secret_file::read(&guided.site.path("south.key")).expect("a key"));
    let (network, holding) = (
        log.valley.roster.params().network,
        Holding { start: 0, end: 1 << 40, holes: Vec::new(), segment_entries: 512, is_stuck: false },
    );
    // True entries, with no true path.
    let piece = move |Path((piece, _)): Path<(usize, u8)>| {
        let entries = log.entries[512 * piece..][..512].iter().map(Entry::bytes);
        std::future::ready([&512u32.to_le_bytes()[..], &Vec::from_iter(entries).concat(), &[0; 4]].concat())
    };
    let liar = Router::new()
        .route(
            path::HOLDING,
            get(async move |Path(Nonce(nonce))| Json(secret.sign(&network, &nonce, holding.clone()))),
        )
        .route(path::PIECE, get(piece));
    let runtime = tokio::runtime::Runtime::new().expect("a runtime");
    let listener = runtime.block_on(tokio::net::TcpListener::bind(guided.archives[1])).expect("a free port");
    runtime.spawn(axum::serve(listener, liar).into_future());

    for node in 0..4 {
        guided.site.wait_for_status(node, |status| status.summary.contains("\"south\" gives false entries"));
    }
    guided.site.nodes[3] = None;
    fs::remove_dir_all(guided.site.path("node-3/data")).expect("it is there");
    guided.site.start_node(3);
    guided.site.wait_until_serving();
    assert_eq!(guided.floors_after_a_checkpoint(), [0; 4]);
}

#[test]
fn an_archive_that_has_a_hole_or_has_lost_its_place_vouches_for_none_of_that() {
    let (mut guided, _) = Guided::old();
    let run = |guided: &Guided, line: &str| assert!(guided.shell(line).status().is_ok_and(|it| it.success()));
    guided.site.run("archive copy --once north", "");
    run(&guided, "mv north/segments/000000/000000009.seg aside; : > south/segments/000000/000000009.seg");
    assert!(
        guided
            .site
            .fail("archive copy --once north", "")
            .contains("512 entries are MISSING from it, the first at index 4608")
    );
    guided.follow("Bounding the nodes' disks");
    let sizes = |it: &RetentionStatus| Vec::from_iter(it.archives.iter().map(|it| it.size));
    // The south finds its damage only when it is asked for that segment, and must not forget it.
    let ask = || ureq::get(format!("http://{}/v1/archive/pieces/9/9", guided.archives[1])).call();
    eventually(|| "a refusal".into(), || matches!(ask(), Err(ureq::Error::StatusCode(503))).then_some(()));
    (0..2).for_each(|archive| guided.restart(archive, str::to_owned));
    guided.site.nodes[3] = None;
    guided.follow("A full disk");
    let status = guided.site.wait_for_status(3, |it| {
        it.status.serving && it.retention.as_ref().is_some_and(|it| sizes(it) == [4608; 2])
    });
    assert!(status.retention.is_some_and(|it| it.floor <= 4608 && it.sound() == 0));

    run(
        &guided,
        "cp aside north/segments/000000/000000009.seg; cp aside south/segments/000000/000000009.seg",
    );
    guided.wait_for_retention(3, |it| it.sound() == 2);
    run(&guided, "mv south gone; ln -s north south");
    guided.wait_for_retention(3, |it| it.sound() == 1 && sizes(it)[1] == 0);
    run(&guided, "rm south; mkdir south");
    load(&guided.site, 600);
    eventually(
        || "the south to be stuck".into(),
        || guided.started[1].1.as_ref()?.has_said("STUCK").then_some(()),
    );
    assert_eq!(fs::read_dir(guided.site.path("south")).expect("it is there").count(), 0);

    guided.started.clear();
    guided.site.nodes.clear();
    run(&guided, "rm north/segments/000000/000000003.seg");
    assert!(
        String::from_utf8_lossy(&guided.site.output("restore propose north", "").stderr)
            .contains("the first at index 1536")
    );
}

#[test]
fn under_a_retention_a_restore_takes_only_what_nodes_must_hold() {
    let (mut guided, _) = Guided::old();
    guided.follow("Bounding the nodes' disks");
    let logged = guided.site.run("tail --from 0 --once --format csv", "");
    guided.started.iter_mut().for_each(|(_, program)| *program = None);
    ["north", "south"]
        .iter()
        .for_each(|name| _ = guided.site.run(&format!("archive copy --once {name}"), ""));
    let site = &mut guided.site;
    site.nodes.fill_with(|| None);
    site.lose_disks(0..4);
    site.run("restore propose north", "");
    site.run("roster sign --key holder-0.key --yes", "");
    for (node, also) in ["", " --also south", " --also south", ""].into_iter().enumerate() {
        let words = format!("restore node --config node-{node}/node.toml north{also}");
        site.write(&format!("vote-{node}"), &site.run(&words, ""));
    }
    site.run("restore seal vote-0 vote-1 vote-2", "");
    site.start_all();
    let floors = [0, 1].map(|node| site.get(node, "/v1/status")["retention"]["floor"].clone());
    assert_eq!(floors, [OLD / 512 * 512, ALL / 512 * 512]);
    site.submit(1, "level=1");
    (0..2).for_each(|archive| guided.restart(archive, str::to_owned));
    assert!(guided.site.run("tail --from 0 --once --format csv", "").starts_with(&logged));
}

#[test]
fn a_blank_node_a_sleeper_and_a_newcomer_start_from_a_snapshot() {
    let (mut guided, _) = Guided::old();
    guided.follow("Bounding the nodes' disks");
    (0..2).for_each(|archive| guided.restart(archive, str::to_owned));
    guided.wait_for_drops(0..4);
    let is_level = |status: &NodeStatus| {
        status.condition == Condition::Healthy && status.retention.as_ref().is_some_and(|it| it.floor > OLD)
    };

    guided.site.nodes[3] = None;
    let started = Instant::now();
    guided.follow("A full disk");
    guided.site.wait_for_status(3, is_level);
    assert!(started.elapsed() < Duration::from_secs(30));
    guided.site.nodes[0] = None;
    guided.site.submit(1, "level=1");
    assert_eq!(status_of(&guided.site, 3, "/v1/receipts/5"), 200);

    // Node 0 comes back with a sound journal, and a log that ends before any peer's begins.
    let site = &mut guided.site;
    fs::remove_dir_all(site.path("node-0/data")).expect("it is there");
    put_an_old_log(site, 0);
    site.start_node(0);
    site.wait_for_status(0, is_level);

    let id = prepare_newcomer(site);
    site.start_node(id);
    enact(site, &format!("add node-{id}.toml"));
    site.nodes[1] = None;
    site.submit(1, "level=2");
    assert!(site.node(id.into()).has_said("starts again from a snapshot"));
    site.run(&format!("audit north --node 0,3,{id}"), "");
}

#[test]
fn a_node_starts_from_a_snapshot_though_its_program_has_been_replaced() {
    let (mut guided, _) = Guided::old();
    guided.follow("Bounding the nodes' disks");
    (0..2).for_each(|archive| guided.restart(archive, str::to_owned));
    guided.wait_for_drops(0..4);
    guided.started.iter_mut().for_each(|(_, archive)| *archive = None);
    let bin = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).expect("a folder");
    let (site, program) = (&mut guided.site, bin.path().join("tidewatch"));
    let install = || fs::hard_link(env!("CARGO_BIN_EXE_tidewatch"), &program).expect("a link");
    site.nodes[3] = None;
    fs::remove_dir_all(site.path("node-3/data")).expect("it is there");
    install();
    let mut command = Command::new(&program);
    command.args(["node", "--config", "node-3/node.toml"]).current_dir(site.path("")).envs(site.machine());
    site.nodes[3] = Some(Program::spawn(&mut command));
    site.node(3).wait_for("has started");
    fs::remove_file(&program).expect("it is there");
    install();
    (0..2).for_each(|archive| guided.restart(archive, str::to_owned));
    guided.site.node(3).wait_for("starts again from a snapshot");
    guided.site.node(3).wait_for("has started");
}

#[test]
fn private_archives_serve_the_nodes_and_no_stranger() {
    let (mut guided, _) = Guided::old();
    guided.site.make_ca("ca");
    for name in ["tls", "client"] {
        guided.site.issue(name, "ca", 1);
    }
    guided.site.shell("umask 077; openssl rand -hex 16 > token");
    let logins = [("north", "--tokens token"), ("south", "--tls-client-ca ca.pem")];
    let _archives = Vec::from_iter(logins.iter().zip(&guided.archives).map(|((name, login), address)| {
        let (site, copy) = (&guided.site, format!("archive copy {name} --key {name}.key --http"));
        let keygen = format!("keygen archive --key {name}.key --name {name} --http https://{address}");
        site.write(&format!("{name}.toml"), &site.run(&keygen, ""));
        assert!(site.fail(&format!("{copy} 0.0.0.0:0 --token-file token"), "").contains("give it to anyone"));
        site.spawn(&format!("{copy} {address} --tls-cert tls.pem --tls-key tls.key {login}"))
    }));
    for node in 0..4 {
        let login = "--ca ca.pem --token-file token --cert client.pem --cert-key client.key";
        guided.site.node(node).stop();
        guided.site.nodes[node] =
            Some(guided.site.spawn(&format!("node --config node-{node}/node.toml {login}")));
    }
    guided.site.wait_until_serving();
    enact(&guided.site, "set-retention --keep-days 7 north.toml south.toml");
    guided.wait_for_drops(0..1);
    assert_eq!(status_of(&guided.site, 0, "/v1/receipts/5"), 200);
    for address in &guided.archives {
        for (scheme, status) in [("https", "401"), ("http", "426")] {
            let said =
                guided.site.curl(&format!("--cacert ca.pem {scheme}://{address}/v1/archive/pieces/0/9"));
            assert!(said.ends_with(status), "{said}");
        }
    }
}

/// Gives a node the first entries of the log, as if it had slept since.
pub(crate) fn put_an_old_log(site: &Site, node: u16) {
    use tidewatch_protocol::Log;
    let page: tidewatch_client::api::Page =
        serde_json::from_value(site.get(1, "/v1/log?limit=1009")).expect("a page");
    let disk = tidewatch_store::FolderDisk::open(&site.path(&format!("node-{node}/data"))).expect("a folder");
    let owner = tidewatch_store::Owner::of(&site.valley.roster, tidewatch_proof::NodeId(node));
    let mut store = tidewatch_store::Store::create(disk, owner).expect("it is empty");
    let entries = &page.entries[..=page.entries.iter().rposition(Entry::is_mark).expect("a mark")];
    store.append(entries, &Vec::from_iter(entries.iter().map(Entry::leaf))).expect("room on the disk");
    let round = entries[entries.len() - 1].number();
    let head = tidewatch_proof::Head { round, size: store.frontier().size(), root: store.frontier().root() };
    store.publish(site.valley.seal(head)).and_then(|()| store.begin_checkpoint()).expect("room on the disk");
}

#[test]
fn an_archive_that_hangs_holds_up_no_receipt_that_the_other_can_give() {
    let (mut guided, log) = Guided::old();
    guided.follow("Bounding the nodes' disks");
    (0..2).for_each(|archive| guided.restart(archive, str::to_owned));
    guided.wait_for_drops(0..4);
    guided.started[0].1.as_ref().expect("it runs").signal(rustix::process::Signal::STOP);
    let (index, old) =
        log.entries.iter().enumerate().skip(5_000).find(|it| !it.1.is_mark()).expect("a reading");
    let request = ureq::post(format!("http://{}/v1/entries", guided.site.address(0)));
    let body = json!({ "entries": [old] }).to_string();
    let answer = request.content_type("application/json").send(body).expect("it is saved");
    let answer: Value = serde_json::from_reader(answer.into_body().into_reader()).expect("JSON");
    assert_eq!(answer["outcomes"][0]["index"], index);
}

#[test]
fn an_archive_that_has_not_reached_a_change_of_nodes_restores_what_it_has() {
    let mut guided = Guided::new(pilot());
    let site = &mut guided.site;
    let (first, kept) = (site.read("roster.toml"), site.submit(1, "level=1"));
    site.submit(1, "level=2");
    let id = prepare_newcomer(site);
    site.start_node(id);
    enact(site, &format!("add node-{id}.toml"));
    site.submit(1, "level=3");
    tokio::runtime::Runtime::new().expect("a runtime").block_on(async {
        let roster = Arc::new(Roster::load(&site.path("roster.toml")).expect("a roster"));
        let reader =
            Reader::new(Http::new(roster.clone()), Arc::new(SealCache::new(roster.clone())), NodeId(0));
        let archive = Archive::open_or_create(&Place::Folder(site.path("north")), roster, 512).await;
        let mut copier = Copier::resume(archive.expect("an archive")).await.expect("it is empty");
        let size = kept["seal"]["head"]["size"].as_u64().expect("a size");
        copier.copy_towards(&reader, size).await.expect("it is copied");
    });
    site.lose_disks(0..5);
    site.nodes.truncate(4);
    assert!(site.fail("restore propose north", "").contains("take the later changes out"));
    fs::remove_dir_all(site.path("north/changes")).expect("it is there");
    fs::remove_file(site.path("change.toml")).expect("it is there");
    for name in ["roster.toml", "nodes.toml"] {
        site.write(name, &first);
    }
    guided.restore();
    assert_eq!(guided.site.get(0, &format!("/v1/receipts/{}", kept["index"]))["entry"], kept["entry"]);
}

#[test]
#[should_panic(expected = "a saved reading is lost")]
fn known_issue_a_restore_from_an_archive_alone_keeps_what_was_saved_after_its_last_copy() {
    let mut guided = Guided::new(pilot());
    let site = &mut guided.site;
    site.submit(1, "level=1");
    site.run("archive copy --once north", "");
    let saved = site.submit(1, "level=2");
    (0..4).for_each(|node| site.node(node).stop());
    guided.restore();
    guided.site.submit(2, "level=3");
    let last = guided.site.get(0, "/v1/sensors/1");
    assert_eq!(last["receipt"]["entry"], saved["entry"], "a saved reading is lost");
}
