//! Folders that `8bd0aed1` has restored. Their logs end with the closing, and they have no note and an empty journal.

use anyhow::ensure;
use tidewatch_node::{Node, install};
use tidewatch_protocol::{Log, Recovered, reset_journal};
use tidewatch_store::{Owner, Store};

/// Has the journal of such a folder speak for the restored epoch alone. Otherwise the node would find its own vote in the
/// closing, and take the journal for an old one.
pub(crate) fn take_up_without_note(node: &Node) -> anyhow::Result<()> {
    if !install::is_unused(node)? {
        return Ok(());
    }
    // The start itself says what is wrong with a folder.
    let owner = Owner::with_keys(&node.roster, &node.secret.public());
    let Ok((mut store, Recovered::Sound(_))) = Store::open(node.disk()?, owner) else { return Ok(()) };
    let Some((_, mark)) = store.state().mark.as_ref().filter(|_| store.last_batch() == 0) else {
        return Ok(());
    };
    ensure!(
        mark.next_epoch() <= node.roster.params().epoch,
        "this node has voted for a restore that {} lacks. Give it the roster that `tidewatch restore seal` has written",
        node.config.roster.display()
    );
    Ok(reset_journal(&mut store, Some(node.roster.params().base()))?)
}
