//! The letters of gauges that are not running, such as a revoked one whose device goes on sending. They must not take the
//! disk from the others. The letters of a running gauge are never dropped: on a full disk, the broker keeps what follows.

use std::io;
use std::time::Duration;

use super::letter::Letter;
use super::mailbox::Mailbox;
use super::store::{Room, Slot, Store};

/// A gauge is absent once it is not running, and has stored nothing for so long. It is more than a start takes.
pub(super) const PATIENCE: Duration = Duration::from_secs(20);
/// So many of an absent gauge's letters, and up to so many, move to a file of their own. That frees those of others' letters.
const MOVED: (usize, usize) = (16, 256);
/// The most gauges whose letters move at a time, since new messages wait meanwhile.
const MOVES_MAX: usize = 16;
/// Absent gauges may have this much, or a sixteenth of a smaller disk, even if something else has filled it.
const BYTES_MIN: u64 = 32 << 20;

/// Holds these gauges to half of the room that they could have, and gives those that have lost letters to that.
pub(super) fn confine<'a>(store: &mut Store, absent: &[&'a Mailbox]) -> Vec<&'a Mailbox> {
    // What finds no room stays where it is.
    absent.iter().filter(|it| move_out(store, it).unwrap_or(true)).take(MOVES_MAX).for_each(drop);
    let cost = |mailbox: &Mailbox| mailbox.look(|slots| slots.iter().map(Slot::cost).sum::<u64>());
    let (mut costs, Room { free, total }) =
        (Vec::from_iter(absent.iter().map(|&it| (cost(it), it))), store.room());
    let mut taken: u64 = costs.iter().map(|it| it.0).sum();
    let (limit, mut losers) = ((taken.saturating_add(free) / 2).max(BYTES_MIN.min(total / 16)), Vec::new());
    costs.sort_by_key(|it| it.0);
    while let Some((before, mailbox)) = costs.pop().filter(|_| taken > limit) {
        if drop_oldest(store, mailbox).is_ok() {
            taken -= before.saturating_sub(cost(mailbox));
            losers.push(mailbox);
        }
    }
    losers
}

/// It tells whether there were enough to move.
fn move_out(store: &mut Store, mailbox: &Mailbox) -> io::Result<bool> {
    let _alone = mailbox.lock();
    let (start, slots) = mailbox.look(|slots| {
        let start = slots.iter().rposition(Slot::has_moved).map_or(0, |last| last + 1);
        let count = if slots.len() - start < MOVED.0 { 0 } else { MOVED.1 };
        (start, Vec::from_iter(slots.range(start..).take(count).cloned()))
    });
    let read = |slot: Slot| Ok((slot.place, slot.read()?.unwrap_or(mailbox.loss())));
    let moved = store.rewrite(&slots.into_iter().map(read).collect::<io::Result<Vec<_>>>()?)?;
    let count = moved.len();
    mailbox.replace(start..start + count, moved);
    Ok(count > 0)
}

/// Puts a gap in the place of the oldest quarter, and of any gap before that.
fn drop_oldest(store: &mut Store, mailbox: &Mailbox) -> io::Result<()> {
    let _alone = mailbox.lock();
    let count = mailbox.look(|slots| slots.len().min(2 + slots.len() / 4));
    let Some(place) = mailbox.look(|slots| slots.range(..count).last().map(|it| it.place)) else {
        return Ok(());
    };
    // The gap may find room only once they are gone, and no kill in between may hide the loss.
    let mut mark = store.mark_loss()?;
    mark.place = place;
    mailbox.replace(0..count, vec![mark]);
    if let Ok(gap) = store.rewrite(&[(place, mailbox.loss())]) {
        mailbox.replace(0..1, gap);
    }
    Ok(())
}

impl Mailbox {
    fn loss(&self) -> Letter {
        Letter::Lost(self.gauge().into())
    }
}
