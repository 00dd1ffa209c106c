//! Getting nonces into the log, which proves a seal to be newer than they are. No vote for a slot or a head depends on it.
//!
//! 1. The [`asker`] offers the root of its node's waiting nonces to every author, and calls a round.
//! 2. Each author's [`carrier`] keeps the newest root of each node, and its next vertex has the root of those.
//! 3. The round's mark has the root of its kept vertices' roots.
//! 4. Once an author has logged the round, it sends the path from a node's root to that mark, if that node has asked.
//!    A node asks one author, and others only when no path comes. It checks the path against its own log.
//!
//! So one correct author is enough, and a node costs an author the same however many clients it has.

pub(crate) mod asker;
pub(crate) mod carrier;

#[derive(Default)]
pub(crate) struct Freshness {
    pub(crate) asker: asker::Asker,
    pub(crate) carrier: carrier::Carrier,
}
