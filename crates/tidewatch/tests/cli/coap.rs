//! Gauges that speak CoAP to real nodes.

use std::fs;
use std::net::SocketAddr;
use std::process::Command;

use tidewatch_client::api::{Nonce, UpdateQuery, Updated};
use tidewatch_node::{Config, free_addresses};
use tidewatch_proof::{
    Cursor, Entry, Kind, Measurement, Payload, Reading, Receipt, SensorId, SensorState, StateProof, merkle,
};

use crate::archives::load;
use crate::changes::{enact, pilot};
use crate::harness::{Program, Site, eventually};

/// Four running nodes, and where each listens for CoAP.
fn site() -> (Site, Vec<SocketAddr>) {
    start_with_coap(Site::laid_out())
}

fn start_with_coap(mut site: Site) -> (Site, Vec<SocketAddr>) {
    let addresses = free_addresses(4).expect("free ports");
    for (node, address) in addresses.iter().enumerate() {
        let path = site.path(&format!("node-{node}/node.toml"));
        let config = Config { coap: Some(*address), ..Config::load(&path).expect("a sound config") };
        config.save(&path).expect("room on the disk");
    }
    site.start_all();
    (site, addresses)
}

fn reading(site: &Site, number: u64) -> Entry {
    let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: -3, value: 1250 }];
    let reading = Payload::Reading(Reading { sensor: SensorId(0), number, time_ms: 1, measurements });
    site.valley.sensors[0].sign(&site.valley.roster.params().network, &reading).expect("a sound reading")
}

/// Reads a proof as `docs/coap.md` describes it. The root is that of a node's entries, so the path must lead there.
fn receipt(site: &Site, entry: Entry, proof: &[u8]) -> Receipt {
    let [index, round, size] =
        [0, 8, 16].map(|at| u64::from_le_bytes(std::array::from_fn(|byte| proof[at + byte])));
    let entries = site.get(1, &format!("/v1/log?limit={size}"))["entries"].take();
    let entries: Vec<Entry> = serde_json::from_value(entries).expect("entries");
    let root = hex::encode(merkle::root(&Vec::from_iter(entries.iter().map(Entry::leaf))));
    let seal = serde_json::json!({
        "head": { "round": round, "size": size, "root": root },
        "signature": hex::encode(&proof[24..72]),
        "signers": hex::encode(&proof[72..73]),
    });
    let seal = serde_json::from_value(seal).expect("a seal");
    Receipt { entry, index, path: proof[73..].as_chunks().0.to_vec(), seal }
}

/// What libcoap's client gets for these entries.
fn post(site: &Site, address: SocketAddr, flags: &[&str], path: &str, entries: &[Entry]) -> Vec<u8> {
    post_bytes(site, address, flags, path, &Vec::from_iter(entries.iter().flat_map(Entry::bytes).copied()))
}

fn post_bytes(site: &Site, address: SocketAddr, flags: &[&str], path: &str, body: &[u8]) -> Vec<u8> {
    fs::write(site.path("request"), body).expect("room");
    fs::write(site.path("answer"), "").expect("room on the disk");
    let mut client = Command::new("coap-client-notls");
    client.args(["-m", "post", "-f", "request", "-o", "answer"]).args(flags).current_dir(site.path(""));
    Program::spawn(client.arg(format!("coap://{address}/{path}"))).exit_code();
    fs::read(site.path("answer")).expect("the file is there")
}

#[test]
fn libcoaps_client_may_send_in_blocks_and_name_a_format() {
    let (site, addresses) = site();
    // It cuts twelve entries into blocks unasked.
    let ways: [(&[&str], _); 5] =
        [(&[], 12), (&["-b", "512"], 1), (&["-b", "16"], 3), (&["-b", "256"], 12), (&["-A", "42"], 1)];
    let mut numbers = 1..;
    for ((flags, count), path) in ways.into_iter().flat_map(|way| [(way, "r"), (way, "w")]) {
        let run = Vec::from_iter(numbers.by_ref().take(count).map(|number| reading(&site, number)));
        let answer =
            || Some(post(&site, addresses[1], flags, path, &run)).filter(|it| it.first() == Some(&2));
        let answer = eventually(|| format!("a receipt at /{path} with {flags:?}"), answer);
        receipt(&site, run[count - 1].clone(), &answer[1..])
            .verify(&site.valley.roster)
            .expect("it verifies");
    }
}

#[test]
fn libcoaps_client_hands_in_readings_proves_its_address_and_gets_a_receipt() {
    let (site, addresses) = site();
    let post =
        |flags: &[&str], path: &str, entries: &[Entry]| post(&site, addresses[1], flags, path, entries);
    let run = [1, 2, 3].map(|number| reading(&site, number));
    assert_eq!(post(&["-N"], "e", &run[..1]).first(), Some(&0));
    let answer = || Some(post(&[], "r", &run[1..])).filter(|answer| answer.first() == Some(&2));
    let receipt = receipt(&site, run[2].clone(), &eventually(|| "a receipt".into(), answer)[1..]);
    receipt.verify(&site.valley.roster).expect("the receipt verifies");
    assert_eq!(receipt.index, site.index(2));

    // Each try has a new reading, whose receipt must be waited for and so comes as a separate response.
    let mut numbers = 4..;
    let separate = || {
        let entry = reading(&site, numbers.next()?);
        let answer = post(&[], "w", std::slice::from_ref(&entry));
        (answer.first() == Some(&2)).then(|| self::receipt(&site, entry, &answer[1..]))
    };
    eventually(|| "a separate response".into(), separate).verify(&site.valley.roster).expect("it verifies");
}

#[test]
fn libcoaps_client_gets_a_mark_and_a_sensors_state() {
    let (site, addresses) = site();
    let get = |flags: &[&str], path: &str| {
        let mut client = Command::new("coap-client-notls");
        client
            .args(flags)
            .args(["-o", "answer", &format!("coap://{}/{path}", addresses[1])])
            .current_dir(site.path(""));
        let ask = || {
            fs::write(site.path("answer"), "").expect("room on the disk");
            Program::spawn(&mut client).exit_code();
            fs::read(site.path("answer")).ok().filter(|answer| !answer.is_empty())
        };
        eventually(|| format!("an answer at /{path}"), ask)
    };
    let mark = |answer: &[u8]| {
        let (entry, proof) =
            Entry::parse_first(answer.strip_prefix(&[3]).expect("its kind")).expect("a mark");
        receipt(&site, entry, proof)
    };
    site.wait_for_logs(&[site.submit(5, "level=1"), site.submit(2, "level=1"), site.submit(5, "level=2")]);

    let [dating, newest] =
        [format!("marks/after/{}", site.index(0)), "marks/newest".into()].map(|path| mark(&get(&[], &path)));
    assert!(dating.entry.mark().expect("a mark").dates(dating.index, site.index(0)));
    assert!(newest.index > site.index(2));
    assert_eq!([dating, newest].map(|it| it.verify(&site.valley.roster)), [Ok(()), Ok(())]);

    let answer = get(&["-b", "64"], "sensors/5/state");
    let ([last, index], [chain, payload_chain]) = (
        [0, 1].map(|place| u64::from_le_bytes(answer.as_chunks().0[place])),
        [0, 1].map(|place| answer[16..].as_chunks().0[place]),
    );
    let (path, rest) = answer[81..].split_at(32 * usize::from(answer[80]));
    let state = SensorState { last, index, chain, payload_chain };
    let proof =
        StateProof { sensor: SensorId(5), state, path: path.as_chunks().0.to_vec(), mark: mark(rest) };
    proof.verify(&site.valley.roster).expect("it verifies");
    assert_eq!((last, index), (2, site.index(2)));
}

#[test]
fn libcoaps_client_follows_two_gauges_in_blocks() {
    let (site, addresses) = site();
    crate::flapping::flood(&site, 5, 0..100);
    site.submit(2, "level=1");
    site.submit(3, "level=1");
    let ask = |flags: &[&str], query: &UpdateQuery| {
        let body = borsh::to_vec(query).unwrap();
        let ask = || match borsh::from_slice(&post_bytes(&site, addresses[1], flags, "u", &body)) {
            Ok(Updated::Update(update)) => Some(update),
            _ => None,
        };
        eventually(|| format!("an answer to {query:?}"), ask)
    };
    let opening =
        UpdateQuery { sensors: vec![SensorId(2), SensorId(5)], start: Some(0), ..UpdateQuery::default() };
    let cursor = Cursor::open(&opening.sensors, &ask(&[], &opening)).unwrap();
    for (byte, flags) in [(1, &[][..]), (2, &["-b", "256"])] {
        let update = ask(
            flags,
            &UpdateQuery { from: Some(cursor.next()), nonce: Some(Nonce([byte; 32])), ..opening.clone() },
        );
        assert!(borsh::object_length(&update).unwrap() > 1_152, "it fits one datagram");
        update.seal.verify(&site.valley.roster).unwrap();
        assert!(update.states.is_some() && update.holder_of(&[byte; 32]).is_some());
        let (_, extract) = cursor.after(&update, 0).unwrap();
        assert_eq!(extract.entries.iter().filter(|it| it.entry.is_of_sensor()).count(), 101);
    }
}

/// Has the nodes start again, with none of the entries so far in memory.
fn with_a_cold_log(mut site: Site) -> (Site, SocketAddr) {
    load(&site, 1_100);
    (0..4).for_each(|node| site.node(node).stop());
    let (site, addresses) = start_with_coap(site);
    (site, addresses[0])
}

#[test]
fn a_saved_entry_is_no_forgery_once_its_gauge_has_a_new_key() {
    let site = pilot();
    let saved: Entry = serde_json::from_value(site.submit(3, "level=1")["entry"].take()).expect("an entry");
    site.write("new.toml", &site.run("keygen sensor --key new.key --name gauge-3", ""));
    enact(&site, "rekey new.toml");
    let (site, address) = with_a_cold_log(site);
    for (path, kind) in [("e", 1), ("l", 2), ("s", 5)] {
        let answer = || post(&site, address, &[], path, std::slice::from_ref(&saved)).first().copied();
        assert_eq!(eventually(|| format!("an answer at /{path}"), answer), kind);
    }
    let other = Payload::Reading(Reading { time_ms: 1, ..saved.readings().next().expect("a reading") });
    let other = site.valley.sensors[3].sign(&site.valley.roster.params().network, &other);
    assert!(post(&site, address, &[], "e", &[other.expect("a sound reading")]).is_empty(), "it is in no log");
}

#[test]
fn a_recent_mark_is_served_after_a_restart() {
    let (site, address) = with_a_cold_log(Site::start());
    let mut client = Command::new("coap-client-notls");
    client.args(["-o", "answer", &format!("coap://{address}/marks/after/5")]).current_dir(site.path(""));
    let ask = || {
        Program::spawn(&mut client).exit_code();
        fs::read(site.path("answer")).ok().filter(|answer| !answer.is_empty())
    };
    let mark: Entry =
        serde_json::from_value(site.get(0, "/v1/receipts/5/time")["mark"]["entry"].take()).expect("a mark");
    assert!(eventually(|| "the mark".into(), ask)[1..].starts_with(mark.bytes()));
}
