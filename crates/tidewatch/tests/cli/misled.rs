//! What a verifier, a reader or a valley still takes for true, though it is not.

use std::time::UNIX_EPOCH;

use serde_json::json;
use tidewatch_client::api::{OrderSubmission, path};
use tidewatch_proof::{Change, Purpose, Staging, Successor};

use crate::archives::load;
use crate::changes::pilot;
use crate::expiry::post;
use crate::harness::Site;
use crate::log_time::start_node_ahead;
use crate::retention::Guided;

/// The second valley's folders are as the first one's were before their first start.
#[test]
#[should_panic(expected = "the trial's receipt verifies")]
fn known_issue_a_valley_that_begins_anew_on_the_same_roster_refuses_its_old_receipts() {
    let trial = Site::start();
    let (old, mut anew) = (trial.submit(0, "level=9.9").to_string(), trial.twin());
    drop(trial);
    anew.start_all();
    anew.run("verify", &anew.submit(0, "level=1").to_string());
    assert!(!anew.output("verify", &old).status.success(), "the trial's receipt verifies");
}

#[test]
#[should_panic(expected = "the flood is passed over in silence")]
fn known_issue_a_reader_that_resumes_from_a_bare_index_notices_a_restore() {
    let mut guided = Guided::new(pilot());
    guided.site.submit(1, "level=1");
    guided.site.run("archive copy --once north", "");
    load(&guided.site, 240);
    let lost = guided.site.submit(1, "level=1.25");
    let next = lost["index"].as_u64().expect("an index") + 1;
    guided.site.nodes.fill_with(|| None);
    guided.restore();

    let site = &guided.site;
    assert!(site.submit(0, "level=4.75")["index"].as_u64() < Some(next));
    while site.submit(1, "level=1.5")["index"].as_u64() < Some(next) {}
    let output = site.output(&format!("tail --once --from {next}"), "");
    let said = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(said.contains("level=1.5") || !output.status.success(), "{said}");
    let is_told = !output.status.success() || said.contains("level=4.75") || said.contains("restore");
    assert!(is_told, "the flood is passed over in silence");
}

/// The nodes' clocks show the moment at which the power went, two days ago.
#[test]
#[should_panic(expected = "it is in force")]
fn known_issue_a_change_has_expired_after_a_blackout_in_which_the_clocks_stood_still() {
    const DAY_S: u64 = 86_400;
    let mut site = Site::laid_out();
    site.valley = site.valley.clone().with_authority(&[1; 32], 1, None).unwrap();
    site.write("roster.toml", &site.valley.roster.to_toml());
    for _before_and_after in 0..2 {
        site.nodes.fill_with(|| None);
        (0..4).for_each(|node| start_node_ahead(&mut site, node, -2 * DAY_S as i64));
        site.submit(0, "level=1");
    }
    let yesterday = UNIX_EPOCH.elapsed().unwrap().as_secs() - DAY_S;
    let text = Change::to(&site.valley.roster).to_text().and_then(|it| it.expiring_at(yesterday)).unwrap();
    let terms = Successor::new(&site.valley.roster, &text).unwrap().terms;
    let [permit, order] = [Purpose::Stage, Purpose::Enact].map(|it| site.valley.order(it, terms).to_entry());
    let staging = json!(Staging { text, permit });
    (0..4).for_each(|node| post(&site, node, path::STAGED, &staging));
    post(&site, 0, path::ORDER, &json!(OrderSubmission { order }));
    let until_ms = site.wait_for_status(0, |_| true).uptime_ms + 60_000;
    let status = site.wait_for_status(0, |it| it.epoch > 1 || it.uptime_ms > until_ms);
    assert_eq!(status.epoch, 1, "it is in force");
}
