//! Gauges that speak CoAP to real nodes.

use std::fs;
use std::net::SocketAddr;
use std::process::Command;

use tidewatch_node::{Config, free_addresses};
use tidewatch_proof::{Entry, Kind, Measurement, Payload, Reading, Receipt, SensorId};

use crate::harness::{Program, Site, eventually};

/// Four running nodes, and where each listens for CoAP.
fn site() -> (Site, Vec<SocketAddr>) {
    let (mut site, addresses) = (Site::laid_out(), free_addresses(4).expect("free ports"));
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

/// Reads a proof as `docs/coap.md` describes it. The root is taken from a node, so the path must lead there.
fn receipt(site: &Site, entry: Entry, proof: &[u8]) -> Receipt {
    let [index, round, size] =
        [0, 8, 16].map(|at| u64::from_le_bytes(std::array::from_fn(|byte| proof[at + byte])));
    let root = &site.get(1, "/v1/receipts/0")["seal"]["head"]["root"];
    let seal = serde_json::json!({
        "head": { "round": round, "size": size, "root": root },
        "signature": hex::encode(&proof[24..72]),
        "signers": hex::encode(&proof[72..73]),
    });
    let seal = serde_json::from_value(seal).expect("a seal");
    Receipt { entry, index, path: proof[73..].as_chunks().0.to_vec(), seal }
}

#[test]
fn libcoaps_client_hands_in_readings_proves_its_address_and_gets_a_receipt() {
    let (site, addresses) = site();
    let post = |flags: &[&str], path: &str, entries: &[Entry]| {
        fs::write(site.path("request"), Vec::from_iter(entries.iter().flat_map(Entry::bytes).copied()))
            .expect("room");
        fs::write(site.path("answer"), "").expect("room on the disk");
        let mut client = Command::new("coap-client-notls");
        client.args(["-m", "post", "-f", "request", "-o", "answer"]).args(flags).current_dir(site.path(""));
        Program::spawn(client.arg(format!("coap://{}/{path}", addresses[1]))).exit_code();
        fs::read(site.path("answer")).expect("the file is there")
    };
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
