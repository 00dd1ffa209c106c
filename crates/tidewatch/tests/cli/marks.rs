//! What real nodes prove by their marks.

use std::fs;
use std::sync::Arc;

use tidewatch_client::{Http, Reader, SealCache};
use tidewatch_proof::{NodeId, SensorId, SensorState};

use crate::harness::Site;

#[test]
fn a_node_that_fetched_its_log_proves_the_state_that_a_client_works_out() {
    let mut site = Site::start();
    let receipts = [0, 1, 0].map(|sensor| site.submit(sensor, "level=1"));
    site.nodes[3] = None;
    fs::remove_dir_all(site.path("node-3/data")).unwrap();
    site.start_node(3);
    site.wait_until_serving();

    let (roster, blank) = (Arc::new(site.valley.roster.clone()), NodeId(3));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let http = Http::new(roster.clone());
        let reader =
            Reader::new(http.clone(), Arc::new(SealCache::new(roster.clone())), blank).asking_only_one();
        let mut state = SensorState::default();
        for receipt in [&receipts[0], &receipts[2]] {
            let proof = reader.time_proof(receipt["index"].as_u64().unwrap()).await.unwrap();
            state = state.after(proof.receipt.index, proof.verify(&roster).unwrap(), &proof.receipt.entry);
        }
        assert_eq!(reader.state_proof(SensorId(0), state.index).await.unwrap().state, state);
        assert_eq!(reader.state_proof(SensorId(7), 0).await.unwrap().state, SensorState::default());
        assert!(reader.state_proof(SensorId(0), 1_000_000).await.is_err());
        assert!(reader.state_proof(SensorId(8), 0).await.unwrap_err().to_string().contains("no such sensor"));

        let newest = http.newest_mark(blank).await.unwrap();
        newest.verify(&roster).unwrap();
        assert!(newest.entry.is_mark() && newest.index + 1 == newest.seal.head.size);
    });
    assert!(site.fail("receipt 1000000", "").contains("cannot prove entry 1000000"));
}
