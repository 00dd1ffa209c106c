//! What a node says of a copy whose signature it has put off checking.

use std::time::Duration;

use tidewatch_client::api::{LINES, Outcome, Submitted};
use tidewatch_proof::Entry;

use crate::rig::{Rig, lines, submission};

#[test]
#[should_panic(expected = "a forgery waits")]
fn known_issue_a_forged_copy_is_not_called_waiting_while_the_log_is_slow() {
    let rig = Rig::serving();
    rig.script().lag = Duration::from_secs(60);
    rig.submit(&[rig.reading(1, 1, 5)], 30_000);
    let forged = Entry::new(&rig.reading(0, 1, 5).payloads().next().unwrap(), [1; 64]).unwrap();
    let mut answers =
        lines::<Submitted>(rig.post("?wait_ms=30000&age_ms=1000", LINES, &submission(&[forged])));
    assert_ne!(answers.next().unwrap().outcomes, [Outcome::Waiting], "a forgery waits");
}
