//! What the keys of nodes that have left can and cannot vouch for.
//!
//! Their epoch's closing bounds the size of any log that they seal, and the checks here bound its times. Within those bounds
//! they can forge anything, and only the present log tells their forgeries from true old proofs.

use crate::{Error, Mark, Receipt, Result, Roster, Seal, epoch_of};

impl Seal {
    /// Whether so few of its signers are still nodes that they might all be liars, and the closing of its epoch does not
    /// bear it out. It then counts only once the present log is shown to begin with its head.
    pub fn rests_on_retired_keys(&self, roster: &Roster) -> bool {
        let [then, now] =
            [epoch_of(self.head.round), roster.params().epoch].map(|epoch| roster.edition(epoch));
        let Some((then, now)) = then.zip(now).filter(|_| self.is_outdated(roster)) else { return false };
        let keys = self.signers.iter().filter_map(|node| then.vote_keys.get(node.index()));
        keys.filter(|key| now.vote_keys.contains(key)).count() <= (then.vote_keys.len() - 1) / 3
    }

    /// Whether it is outdated, and its nodes had changed by the time of the other.
    pub(crate) fn is_outdated_beside(&self, other: &Self, roster: &Roster) -> bool {
        let seated_in = |seal: &Self| {
            roster.edition(epoch_of(seal.head.round)).map_or(roster.params().seated_in, |it| it.seated_in)
        };
        self.is_outdated(roster) && seated_in(self) < seated_in(other)
    }
}

impl Receipt {
    /// Checks that its entry, if that is a mark, speaks of no later round or time than its seal can know.
    pub fn verify_mark(&self, roster: &Roster) -> Result<()> {
        let Some(Mark { round, time, dated, .. }) = self.entry.mark() else { return Ok(()) };
        let closing =
            roster.transition(epoch_of(self.seal.head.round)).and_then(|it| it.closing.mark.entry.mark());
        let fits = dated < round && round <= self.seal.head.round && closing.is_none_or(|it| time <= it.time);
        fits.then_some(()).ok_or(Error::WrongMark)
    }
}
