//! Executions that broke a draft of the protocol, or that a liar would try, each against one real node.
//!
//! Every test names the harm that it guards against. `mutants/` takes each fix out again, to show
//! that its test then fails.

mod authors;
mod censors;
mod complaints;
mod disks;
mod fetches;
mod forgeries;
mod margin;
mod relays;
mod restarts;
mod seals;
mod stalls;
mod timing;

use tidewatch_proof::Round;
use tidewatch_puppet::Puppet;

/// A new node's fence is behind it after this round, so it votes in the next.
const JOINED: Round = 4;
const NEXT: Round = JOINED + 1;

/// A node that has just entered the next round.
fn entered() -> Puppet {
    let mut node = Puppet::serving(JOINED);
    while node.status().round < NEXT {
        node.wait_ms(1);
    }
    node
}
