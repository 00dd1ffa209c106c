//! A rotated file that is compressed cannot be read, and one that a link may have passed may be another logger's. So a gap is
//! signed for such a file, unless it is one that was read before.

use super::listing::{Listed, Listing, modified};
use super::trail::{Done, Trail};
use super::{At, Follower};
use crate::Notice;
use crate::delivery::{Delivery, Message, Progress, Rows};
use crate::source::file::begins_with;
use crate::source::read_at::read_at;

const UNREAD: &str = "may have rows that were not read, so a gap is signed: give it with --import. To have such files read, use \
    logrotate's `delaycompress`, and dates such as 2027-01-15 in the names to which a link is turned";

impl Follower {
    /// Adds those files to the `next` trail. Their gap is stored before that is.
    pub(super) fn account_for_others(&mut self, listing: &Listing, next: &mut Trail) {
        let Some(done) = &mut next.done else { return };
        let before = self.trail.done.as_deref().unwrap_or_default();
        let found = Vec::from_iter(listing.out_of_reach.iter().map(|file| Done::of(file).unread()));
        // While the path leads nowhere, the trail has kept them.
        let added = Vec::from_iter(found.iter().filter(|it| !done.contains(it)));
        done.extend(added);
        let mut gone = Vec::from_iter(before.iter().copied().filter(|it| !done.contains(it)));
        gone.extend(match &self.at {
            At::File(open) => open.file.metadata().ok().map(|it| Done::plain(it.len(), Some(modified(&it)))),
            at => Some(Done::plain(at.place().position, None)),
        });
        let mut unread = None;
        for (file, found) in listing.out_of_reach.iter().zip(found) {
            if self.trail.done.is_none() || before.contains(&found) {
                continue;
            }
            let length = plain_length(file);
            match gone.iter().position(|it| it.may_be(length, modified(&file.about))) {
                _ if length == Some(0) => {}
                Some(at) => _ = gone.swap_remove(at),
                None => unread = Some(file),
            }
        }
        if let Some(file) = unread.filter(|_| !self.goes_on_in_own(listing)) {
            self.out.push(Delivery::Notice(Notice::Unsure(file.path.clone(), UNREAD)));
            let message = Message::new(Rows::default(), Progress::default());
            self.out.push(Delivery::Message(Message { has_gap: true, ..message }));
        }
    }

    /// Whether the followed file still has the rows that were read, so that any other is a backup.
    fn goes_on_in_own(&self, listing: &Listing) -> bool {
        let has_them =
            |own: &Listed| own.open().and_then(|it| begins_with(&it, self.at.place())).unwrap_or(false);
        self.at.place().has_rows && listing.own.as_ref().is_some_and(has_them)
    }
}

/// A file of gzip ends in the lower 32 bits of that.
fn plain_length(file: &Listed) -> Option<u32> {
    let open = file.open().ok().filter(|_| file.path.extension().is_some_and(|it| it == "gz"))?;
    Some(u32::from_le_bytes(read_at(&open, file.about.len().checked_sub(4)?, 4).ok()?.try_into().ok()?))
}
