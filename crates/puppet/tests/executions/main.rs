//! Executions that broke a draft of the protocol, or that a liar would try, each against one real node.
//!
//! Every test names the harm that it guards against. `mutants/` takes each fix out again, to show
//! that its test then fails.

mod authors;
mod censors;
mod fetches;
mod forgeries;
mod relays;
mod restarts;
mod seals;
mod stalls;
mod timing;

use tidewatch_proof::Round;

/// A new node's fence is behind it after this round, so it votes in the next.
const JOINED: Round = 4;
const NEXT: Round = JOINED + 1;
