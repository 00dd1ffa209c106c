//! The one rule for whose log a disk holds: **it must contain each of its roster's closings, or be able to grow into them.**
//!
//! A disk that turns up after a restore has a log that is as long as the closing, or longer, and lacks it. So sizes show nothing.

use tidewatch_proof::merkle::prefix_frontier;
use tidewatch_proof::{ChangeText, Closing, Hash, Head, Transition, epoch_of};

use crate::Log;

/// Whether a log is known not to be the one that this transition ended. It may wait for the disk.
pub fn contradicts(log: &mut dyn Log, Transition { text, closing }: &Transition) -> bool {
    let Head { size, root, .. } = closing.mark.seal.head;
    contradicts_at_a_glance(log, closing, Some(text)) || root_at(log, size).is_some_and(|own| own != root)
}

/// The same from what is in memory, which holds where the closing's piece is damaged or dropped too. The newest mark names
/// the roster in force, and that hash covers every change before it.
pub(super) fn contradicts_at_a_glance(log: &dyn Log, closing: &Closing, text: Option<&ChangeText>) -> bool {
    let (tree, end, next) = (log.frontier(), closing.mark.seal.head, epoch_of(closing.round()) + 1);
    let newest = log.state().mark.as_ref().map(|(_, mark)| mark);
    let epoch = newest.map_or(1, |mark| mark.next_epoch());
    if tree.size() < end.size {
        // A restore names each sealed log from its first head on.
        let heads = || text.into_iter().flat_map(ChangeText::heads);
        let is_given_up = |own: Head| {
            heads().next().is_some_and(|first| first.size <= own.size)
                && heads().all(|it| (it.size, it.root) != (own.size, own.root))
        };
        return epoch >= next || log.seal().is_some_and(|own| is_given_up(own.head));
    }
    epoch < next
        || tree.size() == end.size && tree.root() != end.root
        || epoch == next && newest.map(|it| it.roster) != closing.mark.entry.mark().map(|it| it.roster)
}

/// The root of the log's first entries, if it can show that.
fn root_at(log: &mut dyn Log, size: u64) -> Option<Hash> {
    let (whole, last) = (log.frontier().clone(), size.checked_sub(1)?);
    let (entries, proof) = (size < whole.size()).then(|| log.piece(last..size, whole.size()))??;
    let leaf = entries.first()?.leaf();
    let mut tree = prefix_frontier(last, &[leaf], &proof, whole.size(), &whole.root())?;
    tree.push(leaf);
    Some(tree.root())
}
