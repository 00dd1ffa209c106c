//! All machines are put back, and a liar has kept the longer log that they lost.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};

use axum::extract::Query;
use serde_json::{Value, json};
use tidewatch_client::api::{LogQuery, Page};
use tidewatch_client::{Event, FollowOptions, Follower, Http, Reader, SealCache};
use tidewatch_proof::{Entry, NodeId, Receipt, Roster, SensorId, merkle};
use tokio::runtime::Runtime;
use tokio::time::timeout;

use crate::alerts::file_of;
use crate::forks::{back_up, restore};
use crate::harness::{PATIENCE, Site, eventually};
use crate::liar::{Liars, Lie};
use crate::stand_ins::{Truth, stand_in};

type Kept = Arc<Mutex<HashMap<String, Value>>>;

/// The part of a whole log that is asked for.
fn part_of(log: &Page, LogQuery { from, limit }: LogQuery) -> Option<Page> {
    let (from, leaves) = (from?, Vec::from_iter(log.entries.iter().map(Entry::leaf)));
    let entries = Vec::from_iter(log.entries.iter().skip(from as usize).take(limit? as usize).cloned());
    let subtree = |it: Range<u64>| Some(merkle::root(&leaves[it.start as usize..it.end as usize]));
    let proof = merkle::range_proof(from..from + entries.len() as u64, log.seal.head.size, subtree)?;
    Some(Page { from, entries, proof, seal: log.seal.clone() })
}

/// The valley seals each nonce, but pages are of the lost log, and all else is answered as it was the first time.
async fn replay(kept: Kept, lost: Arc<Page>, path: String, truth: Truth) -> Option<Value> {
    if path.starts_with("/v1/log?") {
        return part_of(&lost, Query::try_from_uri(&path.parse().ok()?).ok()?.0).map(|page| json!(page));
    }
    let question = path.split("?nonce=").next()?.to_owned();
    let first = kept.lock().expect("no panic").get(&question).cloned();
    let Some(mut answer) = first else {
        return truth
            .await
            .inspect(|truth| _ = kept.lock().expect("no panic").insert(question, truth.clone()));
    };
    if question != path {
        answer["fresh"] = truth.await?["fresh"].take();
    }
    Some(answer)
}

/// The first gauge has one reading in the lost log, and then a flood in the present one. The first node lies.
/// Returns what `ask` makes of each, once it gets an answer.
fn before_and_after<T>(ask: impl AsyncFn(&Site, Reader) -> Option<T>) -> [T; 2] {
    let mut site = Site::start();
    let mut saved = vec![site.submit(0, "level=1")];
    site.wait_for_logs(&saved);
    site.nodes.fill_with(|| None);
    (0..4).for_each(|node| back_up(&site, node));
    site.start_all();
    saved.extend((0..40).map(|_| site.submit(1, "level=1")));
    site.wait_for_logs(&saved);
    let lost: Page = serde_json::from_value(site.get(0, "/v1/log?from=0&limit=2048")).expect("a page");
    let (kept, lost) = (Kept::default(), Arc::new(lost));
    let runtime = stand_in(&site, 1, move |_, path, truth| replay(kept.clone(), lost.clone(), path, truth));
    let answer = |site: &Site| {
        let roster = Arc::new(Roster::load(&site.path("stand-ins.toml")).expect("a roster"));
        let reader = Reader::new(Http::new(roster.clone()), SealCache::new(roster).into(), NodeId(0));
        eventually(|| "an answer".into(), || runtime.block_on(ask(site, reader.clone())))
    };
    let before = answer(&site);

    site.nodes.fill_with(|| None);
    (0..4).for_each(|node| restore(&site, node));
    site.start_all();
    site.submit(0, "level=9.9");
    [before, answer(&site)]
}

#[test]
fn a_liar_passes_no_history_of_a_lost_log_off_as_current() {
    let has_flood = before_and_after(async |site, _| {
        let output = site.output("history 0 --since 2020-01-01 --roster stand-ins.toml --node 0", "");
        output.status.success().then(|| String::from_utf8_lossy(&output.stdout).contains(" 9.9"))
    });
    assert_eq!(has_flood, [false, true]);
}

#[test]
fn a_liar_passes_no_last_number_of_a_lost_log_off_as_current() {
    let numbers = before_and_after(async |site, reader| {
        let (sensor, secret) = (SensorId(0), &site.valley.sensors[0]);
        // The liar is asked alone first, so that no correct node can be quicker.
        let liar = reader.asking_only_one();
        let (last, own) = match tokio::join!(liar.last(sensor), liar.own_last(sensor, secret, 9)) {
            (Err(_), Err(_)) => tokio::join!(reader.last(sensor), reader.own_last(sensor, secret, 9)),
            answers => answers,
        };
        Some([last.ok()??.entry.number(), own.ok()?])
    });
    assert_eq!(numbers, [[1, 1], [2, 2]]);
}

#[test]
fn a_liar_passes_no_end_of_a_lost_log_off_as_the_present_one() {
    let outcomes = before_and_after(async |site, _| {
        let [all, own] = ["--from 0", "--sensor 0"].map(|words| {
            let output = site.output(&format!("tail --once {words} --roster stand-ins.toml --node 0"), "");
            let [said, warned] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
            let has_noticed = said.contains("level=9.9") || warned.contains("the log has forked");
            (output.status.success() || has_noticed).then_some(has_noticed)
        });
        all.zip(own)
    });
    assert_eq!(outcomes, [(false, false), (true, true)]);
}

/// The lost log is the shorter, so none of its pages reaches the head that the reader holds.
#[test]
fn a_page_of_a_lost_log_is_not_spliced_onto_the_present_one() {
    let mut site = Site::start();
    site.nodes.fill_with(|| None);
    (0..4).for_each(|node| back_up(&site, node));
    site.start_all();
    let saved = [site.submit(0, "level=0.5")];
    site.wait_for_logs(&saved);
    let lost = site.get(0, "/v1/log?from=0&limit=32");

    site.nodes.fill_with(|| None);
    (0..4).for_each(|node| restore(&site, node));
    site.start_all();
    site.submit(0, "level=9.9");
    let lost_size = lost["seal"]["head"]["size"].as_u64().expect("a size");
    // A reader that is this far behind asks for pages, and not for a stream.
    while site.submit(1, "level=2")["index"].as_u64() < Some(lost_size + 130) {}
    let _runtime = stand_in(&site, 1, move |_, path, truth| {
        let lost = lost.clone();
        async move { if path.starts_with("/v1/log?from=0&") { Some(lost) } else { truth.await } }
    });
    let said = site.run("tail --once --from 0 --roster stand-ins.toml --node 0", "");
    assert!(said.contains("level=9.9") && !said.contains("level=0.5"), "{said}");
}

#[test]
fn a_document_has_no_receipt_of_a_lost_log() {
    let site = Site::start();
    site.submit(0, "level=2.6");
    let liar = Liars::start(&site, 1, Lie::KeepsALostLog);
    let mut follower = site.spawn("follow --roster lying.toml --node 0 --rules rules.toml --alerts alerts");
    let file = file_of(&follower.wait_for("ALERT")).to_owned();
    assert!(site.run(&format!("verify --rules rules.toml {file}"), "").contains("level=2.6"));
    assert!(liar.receipts.load(Ordering::Relaxed) > 0);
}

#[test]
fn a_light_follower_that_reads_the_past_again_takes_none_of_a_lost_log() {
    let site = Site::start();
    let mut lost = site.twin();
    lost.start_all();
    lost.submit(0, "level=1");
    let receipt: Receipt = serde_json::from_value(site.submit(0, "level=9")).expect("a receipt");
    let leads = |node: NodeId| (if node.0 == 0 { &lost } else { &site }).address(node.index());
    let roster = site.valley.roster.clone().with_addresses(|it| (leads(it), format!("http://{}", leads(it))));
    let roster = Arc::new(roster);
    let first = async {
        let reader = Reader::new(Http::new(roster.clone()), SealCache::new(roster).into(), NodeId(0));
        let options = FollowOptions { from: Some(0), ..FollowOptions::default() };
        let follower = Follower::light(reader.tied_to(receipt.seal.head), options, &[SensorId(0)].into());
        let mut follower = follower.knowing_size(receipt.seal.head.size);
        loop {
            let entries = match follower.next().await {
                Event::Entries { entries, .. } => entries,
                Event::Extract(it) => it.entries.into_iter().map(|it| it.entry).collect(),
                _ => continue,
            };
            if let Some(entry) = entries.into_iter().find(Entry::is_of_sensor) {
                return entry;
            }
        }
    };
    let first = Runtime::new().unwrap().block_on(async { timeout(PATIENCE, first).await }).unwrap();
    assert_eq!(first.payload_bytes(), receipt.entry.payload_bytes());
}
