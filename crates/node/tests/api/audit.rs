//! An audit of a running node.

use std::sync::Arc;

use tidewatch_client::audit::{Audit, Flaw};
use tidewatch_client::{Http, SealCache};
use tidewatch_proof::{Head, NodeId};

use crate::rig::{Rig, until};

#[tokio::test]
async fn an_audit_reads_up_to_the_seal_that_it_began_with() {
    let rig = Rig::serving();
    rig.fill(2500);
    let roster = Arc::new(rig.valley.roster.clone());
    let (http, seals) = (Http::new(roster.clone()), SealCache::new(roster.clone()));
    let seal = http.page(NodeId(0), 0, 1).await.unwrap().seal;
    rig.script().waiting.push(rig.reading(1, 1, 0));
    until(|| rig.status().status.log_size == 2501);

    let longer = rig.valley.seal(Head { size: 3000, ..seal.head });
    for (seal, read, verdict) in [(seal, 2500, Ok(())), (longer, 2501, Err(Flaw::FalsePage(2501)))] {
        let (mut audit, mut progress) = (Audit::new(&roster), 0);
        let head = audit.admit("node 0", &seal).unwrap();
        let mut pass = audit.begin(head);
        let fetched = pass.fetch(&http, &seals, NodeId(0), |entries| progress += entries).await;
        assert_eq!((progress, fetched.and_then(|()| pass.finish())), (read, verdict));
    }
}
