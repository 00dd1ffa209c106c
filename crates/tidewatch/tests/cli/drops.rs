//! What a node makes sure of before it does without history, and what it gets back from the archives.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};

use axum::Router;
use axum::http::{StatusCode, Uri};
use tidewatch_node::free_addresses;
use tokio::runtime::Runtime;

use crate::changes::enact;
use crate::harness::{Program, Site, eventually};
use crate::retention::Guided;

const DAY_S: u64 = 86_400;

/// Two archives under a retention. The south's answers pass through a front that may change them.
pub(crate) struct Archives {
    pub(crate) is_honest: Arc<AtomicBool>,
    /// The paths whose answers it has changed.
    pub(crate) lies: Arc<Mutex<Vec<String>>>,
    running: ([Program; 2], Runtime),
}

impl Archives {
    pub(crate) fn start(site: &Site, lies_at: &'static str, lie: fn(&mut Vec<u8>)) -> Self {
        Self::behind_fronts(site, &["south"], lies_at, lie)
    }

    /// The same with a front for each of these.
    pub(crate) fn behind_fronts(
        site: &Site,
        names: &[&str],
        lies_at: &'static str,
        lie: fn(&mut Vec<u8>),
    ) -> Self {
        let (is_honest, lies) = (Arc::<AtomicBool>::default(), Arc::<Mutex<Vec<_>>>::default());
        let runtime = Runtime::new().expect("a runtime");
        let front = |own: SocketAddr, address: SocketAddr| {
            let shared = (is_honest.clone(), lies.clone());
            let pass_on = async move |uri: Uri| {
                let ask =
                    || ureq::get(format!("http://{own}{}", uri.path())).call()?.into_body().read_to_vec();
                let mut answer = tokio::task::block_in_place(ask).map_err(|_| StatusCode::BAD_GATEWAY)?;
                if uri.path().contains(lies_at) && !shared.0.load(SeqCst) {
                    tokio::task::block_in_place(|| lie(&mut answer));
                    shared.1.lock().expect("no panic").push(uri.path().to_owned());
                }
                Ok::<_, StatusCode>(answer)
            };
            let listener = runtime.block_on(tokio::net::TcpListener::bind(address)).expect("a free port");
            runtime.spawn(axum::serve(listener, Router::new().fallback(pass_on)).into_future());
            address
        };
        let addresses = free_addresses(4).expect("free ports");
        fs::remove_dir_all(site.path("south")).expect("it is there");
        site.run("archive copy --once --segment-entries 4096 south", "");
        let copiers = [("north", 0), ("south", 2)].map(|(name, at)| {
            let own = addresses[at];
            let listed = if names.contains(&name) { front(own, addresses[at + 1]) } else { own };
            let keygen = format!("keygen archive --key {name}.key --name {name} --http http://{listed}");
            site.write(&format!("{name}.toml"), &site.run(&keygen, ""));
            site.spawn(&format!("archive copy {name} --key {name}.key --http {own} --every 500ms"))
        });
        enact(site, "set-retention --keep-days 7 north.toml south.toml");
        Self { is_honest, lies, running: (copiers, runtime) }
    }

    pub(crate) fn stop_north(&mut self) {
        self.running.0[0].stop();
    }

    pub(crate) fn honest(site: &Site) -> Self {
        Self::start(site, "", |_| {})
    }
}

pub(crate) fn floor(site: &Site, node: usize) -> u64 {
    site.wait_for_status(node, |_| true).retention.map_or(0, |it| it.floor)
}

#[test]
fn nothing_is_dropped_while_an_archive_withholds_one_piece_of_a_segment() {
    let (guided, _) = Guided::old();
    let archives = Archives::start(&guided.site, "/pieces/3/", Vec::clear);
    for node in 0..4 {
        guided.site.wait_for_status(node, |status| {
            assert!(status.retention.iter().all(|it| it.floor == 0), "{status:?}");
            status.summary.contains("gives false entries from index 1536")
        });
    }
    archives.is_honest.store(true, SeqCst);
    guided.wait_for_floors(0..4, 8000);
}

#[test]
fn a_blank_node_takes_no_snapshot_on_one_archives_word() {
    let (mut guided, _) = Guided::old();
    let move_first_mark = |answer: &mut Vec<u8>| *answer.last_chunk_mut().unwrap() = 3000u64.to_le_bytes();
    let archives = Archives::start(&guided.site, "/snapshots/", move_first_mark);
    guided.wait_for_floors(0..3, 8000);
    let site = &mut guided.site;
    archives.lies.lock().unwrap().clear();
    // A node asks the archives in an order of its own.
    while archives.lies.lock().unwrap().is_empty() {
        crate::skips::wipe(site, 3);
        assert!(site.node(3).has_said("from a snapshot"));
        assert_eq!([0, 3].map(|node| site.get(node, "/v1/roster")["first_mark"].as_u64()), [Some(0); 2]);
    }
}

#[test]
fn no_young_entry_is_given_up_because_the_clocks_were_wrong_for_a_while() {
    let (mut guided, _, ()) = Guided::with_history(|log| {
        let now = log.seconds + 10 * DAY_S;
        // A year ahead, right for nine days, nine days behind, and right again.
        let (old, young) = (now - 10 * DAY_S, now - DAY_S);
        for (era, seconds, size) in [
            (0, now + 365 * DAY_S, 1000),
            (1, old, 4500),
            (1, young, 5500),
            (2, old, 13_000),
            (2, young, 14_000),
        ] {
            (log.era, log.seconds) = (era, seconds);
            log.grow_to(size, 1..7);
        }
    });
    let archives = Archives::honest(&guided.site);
    guided.wait_for_floors(0..1, 4000);
    assert_eq!(floor(&guided.site, 0), 4096);

    drop(archives);
    guided.site.run("archive copy --once north", "");
    guided.site.nodes.fill_with(|| None);
    guided.site.shell("rm -r node-?/data");
    guided.follow("Every disk is lost");
    guided.site.start_node(0);
    assert_eq!(floor(&guided.site, 0), 4096);
}

#[test]
fn a_rotten_piece_that_no_peer_serves_is_mended_from_the_archives() {
    let (mut guided, _, ()) = Guided::with_history(|log| {
        log.seconds += 9 * DAY_S;
        log.grow_to(5000, 1..7);
    });
    let site = &mut guided.site;
    let _archives = Archives::honest(site);
    site.wait_for_status(0, |it| it.retention.is_some());
    site.node(0).stop();
    site.nodes.fill_with(|| None);
    let file = fs::File::options().write(true).open(site.path("node-0/data/log-000000.entries")).unwrap();
    file.write_all_at(b"rotten bytes", 5000).unwrap();
    assert!(!site.output("audit node-0/data", "").status.success());
    site.start_node(0);
    eventually(|| "the mend".into(), || site.output("audit node-0/data", "").status.success().then_some(()));
}

#[test]
fn an_audit_passes_a_node_that_drops_history_meanwhile() {
    let (guided, _) = Guided::old();
    let site = &guided.site;
    let receipt = site.submit(1, "level=1").to_string();
    site.run("archive copy --once north", "");
    eventually(
        || "a checkpoint".into(),
        || site.output("audit node-0/data", "").status.success().then_some(()),
    );
    // It opens its copies first, and then waits for the receipt.
    site.shell("mkfifo receipt; cp -r north east");
    let mut audit = site.spawn("audit east node-0/data --receipt receipt");
    let mut pipe = fs::File::options().write(true).open(site.path("receipt")).unwrap();
    let _archives = Archives::honest(site);
    guided.wait_for_floors(0..1, 8000);
    let is_gone = || fs::read(site.path("node-0/data/log-000000.entries")).unwrap()[..4096] == [0; 4096];
    eventually(|| "the room to be freed".into(), || is_gone().then_some(()));
    pipe.write_all(receipt.as_bytes()).unwrap();
    drop(pipe);
    assert_eq!(audit.exit_code(), Some(0), "{:#?}", audit.lines());
}

#[test]
fn a_blank_node_skips_only_what_an_archive_has_served_it() {
    let (mut guided, _, ()) = Guided::with_history(|log| {
        log.grow_to(2100, 1..7);
        log.seconds += 8 * DAY_S;
        log.grow_to(50_000, 1..7);
    });
    let archives = Archives::start(&guided.site, "/pieces/", |_| {});
    guided.wait_for_floors(0..3, 2000);
    let site = &mut guided.site;
    site.nodes[3] = None;
    fs::remove_dir_all(site.path("node-3/data")).unwrap();
    archives.lies.lock().unwrap().clear();
    site.start_node(3);
    site.wait_for_status(3, |it| it.status.serving);
    let piece = |path: &String| path.split('/').nth(4).unwrap().parse::<u64>().unwrap();
    let served = BTreeSet::from_iter(archives.lies.lock().unwrap().iter().map(piece));
    let mut floors = [0, 1, 2].map(|node| floor(site, node));
    floors.sort_unstable();
    let mut still_held = floors[1] / 512..floor(site, 3) / 512;
    assert!(still_held.all(|it| served.contains(&it)), "entries were skipped unchecked");
}

#[test]
fn a_blank_node_fetches_from_its_peers_what_an_archive_withholds() {
    let (mut guided, _, ()) = Guided::with_history(|log| {
        log.seconds += 9 * DAY_S;
        log.grow_to(9000, 1..7);
    });
    let site = &mut guided.site;
    let _archives = Archives::start(site, "/pieces/3/", Vec::clear);
    site.nodes[3] = None;
    fs::remove_dir_all(site.path("node-3/data")).unwrap();
    site.start_node(3);
    site.wait_for_status(3, |it| it.status.serving);
    assert_eq!(floor(site, 3), 0);
}

#[test]
fn nothing_is_dropped_until_an_empty_node_would_find_a_snapshot_with_a_mark() {
    let (mut guided, _, ()) = Guided::with_history(|log| {
        log.has_marks = false;
        log.grow_to(4200, 1..7);
        log.has_marks = true;
        log.grow_to(4300, 1..7);
    });
    let site = &mut guided.site;
    let archives = Archives::start(site, "/", |_| {});
    let asked = |part| archives.lies.lock().unwrap().iter().filter(|path| path.contains(part)).count();
    eventually(|| "the nodes to look often".into(), || (asked("/holding/") >= 40).then_some(()));
    assert_eq!(asked("/pieces/"), 0, "a drop has been checked");

    crate::archives::load(site, 4000);
    guided.wait_for_floors(0..3, 4000);
    let site = &mut guided.site;
    site.nodes[3] = None;
    fs::remove_dir_all(site.path("node-3/data")).unwrap();
    site.start_node(3);
    site.wait_for_status(3, |it| it.status.serving);
}

#[test]
fn a_restore_skips_nothing_on_a_backups_word_and_voids_nothing_that_its_second_archive_has() {
    let (mut guided, _) = Guided::old();
    let site = &mut guided.site;
    let archives = Archives::honest(site);
    site.run("archive copy --once --segment-entries 512 backup", "");
    site.submit(1, "level=9.9");
    site.run("archive copy --once north", "");
    drop(archives);
    site.nodes.fill_with(|| None);
    site.shell("rm -r node-?/data");
    site.run("restore propose backup", "");
    site.run("roster sign --key holder-0.key --yes", "");
    let restore = |node| format!("restore node --config node-{node}/node.toml backup");
    (0..3).for_each(|node| site.write(&format!("{node}.json"), &site.run(&restore(node), "")));
    let with_north = site.output(&format!("{} --also north", restore(3)), "");
    site.run("restore seal 0.json 1.json 2.json", "");
    site.start_node(0);
    let is_refused = String::from_utf8_lossy(&with_north.stderr).contains("would void them");
    assert_eq!((floor(site, 0), is_refused), (0, true));
}
