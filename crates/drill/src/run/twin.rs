//! A liar for the audit: an ordinary node that never stands back for the other processes that have its key.

use std::io;

use tidewatch_node::{Error, Node, Parts, Wrap, install};
use tidewatch_protocol::{Input, journal_memory, reset_journal};
use tidewatch_store::{Owner, Store};

/// The hidden command that runs [`serve`].
pub const COMMAND: &str = "drill-twin";

/// Runs a node that takes its journal's word, even if that is a copy, old or empty.
pub fn serve(node: Node) -> Result<(), Error> {
    let owner = Owner::with_keys(&node.roster, &node.secret.public());
    let (mut store, recovered) =
        Store::open(node.disk()?, owner).map_err(io::Error::other).map_err(Error::System)?;
    reset_journal(&mut store, journal_memory(&recovered).or(Some(0))).map_err(Error::System)?;
    install::declare_first_boot(&node, store)?;

    let clock = node.clock.clone();
    let wrap: Wrap = Box::new(move |mut engine, _, _| {
        engine.handle(clock.now(), Input::ActAsTwin);
        engine
    });
    let (engine, log) = node.start_wrapped(node.disk()?, wrap)?;
    let transport = node.bind()?;
    node.run(Parts::new(Box::new(transport), engine, log))
}
