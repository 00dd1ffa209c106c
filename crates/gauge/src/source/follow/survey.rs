//! Which file a follower reads next.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use super::listing::{Listed, Listing, modified};
use super::trail::{Done, Trail};
use super::{At, Follower};
use crate::Notice;
use crate::delivery::{Delivery, Rows};
use crate::source::cursor::Doubt;
use crate::source::file::{Next, OpenFile, begins_with, extends};
use crate::source::read_at::read_at;

/// A file whose rows are refused is searched this far for one that is not.
const GLANCE_BYTES: u64 = 64 << 10;

impl Follower {
    /// To be called with no file open, or at the end of one. It tells whether the follower has moved.
    pub(super) fn survey(&mut self) -> io::Result<bool> {
        let listing = Listing::take(&self.path, self.trail.target(), self.at.place().inode)?;
        let open = if let At::File(open) = &self.at { Some(open.file.metadata()?) } else { None };
        let is_open = |file: &Listed| open.as_ref().is_some_and(|open| file.is(open));
        let (mut trail, mut unread) = self.unread(&listing)?;
        unread.retain(|file| !is_open(file));
        self.account_for_others(&listing, &mut trail);
        if let Some(own) = listing.own.as_ref().filter(|own| is_open(own) && unread.is_empty()) {
            trail.set_target(&own.path);
        }
        self.keep(trail);
        let mut queue = self.oldest_first(unread)?;
        if open.is_none() && self.at.place().is_past_header() {
            for file in listing.renamed.iter().chain(&queue.clone()) {
                if begins_with(&file.open()?, self.at.place())? {
                    return self.enter(file, &listing);
                }
            }
        }
        queue.extend(listing.own.iter().filter(|own| !is_open(own)).cloned());
        let Some(next) = queue.first() else {
            return Ok(open.is_none() && self.wait("it is not there"));
        };
        if let Some(open) = open.filter(|open| !listing.own.as_ref().is_some_and(|own| own.is(open))) {
            let left = listing.rotated.iter().find(|file| file.is(&open));
            if left.is_some() && !self.earlier.is_empty() {
                self.seen.surveyed = None;
                return Ok(false);
            }
            // A rotation may write the new header itself, long before the logger lets go of the old file.
            if !self.has_moved_on(&queue)? || !self.leave(&next.open()?)? {
                return Ok(false);
            }
            let mut trail = self.trail.clone();
            trail.done.get_or_insert_default().extend(left.map(Done::of));
            self.keep(trail);
        }
        self.enter(next, &listing)
    }

    /// The trail without the files that are gone, and the rotated files that may have new rows.
    fn unread(&mut self, listing: &Listing) -> io::Result<(Trail, Vec<Listed>)> {
        let own = listing.own.as_ref().map(Listed::open).transpose()?;
        let (mut done, mut unread) = (Vec::new(), Vec::new());
        for file in listing.rotated.iter().filter(|file| file.about.len() > 0) {
            let found = Done::of(file);
            let known = match &self.trail.done {
                Some(done) => done.iter().copied().find(|done| done.covers(found)),
                None => (modified(&file.about) <= self.passed_until
                    && file.about.ino() != self.at.place().inode)
                    .then(|| found.unread()),
            };
            if let Some(known) = known {
                done.push(known);
                continue;
            }
            match file.open() {
                // Somebody's private backup must not hold up the other files.
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                    self.wait(&error.to_string());
                    self.seen.surveyed = None;
                }
                // A backup has nothing that the followed file lacks, until that is emptied.
                Ok(copy) if own.as_ref().map_or(Ok(false), |own| extends(own, &copy))? => {}
                opened => unread.push(opened.map(|_| file.clone())?),
            }
        }
        let mut trail = self.trail.clone();
        // While the path leads nowhere, the other files may be out of sight too.
        if own.is_some() || trail.done.is_none() && !listing.rotated.is_empty() {
            trail.done = Some(done);
        }
        Ok((trail, unread))
    }

    fn keep(&mut self, trail: Trail) {
        if trail != self.trail {
            self.store(Rows::default(), trail.progress(self.input));
            self.trail = trail;
        }
    }

    /// By the times of their first rows. Names run either way, and the clock that stamps files may be set back.
    fn oldest_first(&self, files: Vec<Listed>) -> io::Result<Vec<Listed>> {
        let key = |file: Listed| {
            let rows = self.first_rows(&file)?;
            let times = rows.rows.iter().map(|row| row.sample.time_ms);
            let first_ms = times.chain(rows.losses.iter().filter_map(|lost| lost.time_ms)).min();
            Ok(((first_ms.unwrap_or(u64::MAX), modified(&file.about)), file))
        };
        let mut keyed = files.into_iter().map(key).collect::<io::Result<Vec<_>>>()?;
        keyed.sort_by_key(|it| it.0);
        Ok(keyed.into_iter().map(|it| it.1).collect())
    }

    /// What comes of its bytes up to the first row.
    fn first_rows(&self, file: &Listed) -> io::Result<Rows> {
        let (mut lines, mut open) =
            (self.lines.clone(), OpenFile::from(file.open()?, 0)?.growing(Duration::ZERO));
        lines.begin();
        lines.decoder.forget_counters();
        let mut first = Rows::default();
        while let Next::Rows(rows) = open.next(&mut lines)? {
            first.append(rows);
            if open.place.has_rows || open.place.has_refused && open.place.position > GLANCE_BYTES {
                return Ok(first);
            }
        }
        first.rows.extend(open.last_row(&mut lines).rows);
        Ok(first)
    }

    fn has_moved_on(&self, later: &[Listed]) -> io::Result<bool> {
        for file in later {
            let Rows { rows, losses, skipped, .. } = self.first_rows(file)?;
            if rows.len() + losses.len() + skipped.len() > 0 {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Deals with the open file's last bytes. False if more are to come.
    fn leave(&mut self, next: &File) -> io::Result<bool> {
        let At::File(open) = &mut self.at else { return Ok(true) };
        if open.has_bytes_to_come()? {
            self.seen.surveyed = None;
            return Ok(false);
        }
        self.left =
            Some(open.file.try_clone()?).filter(|left| left.metadata().is_ok_and(|it| it.nlink() > 0));
        // A longer copy goes on within the same row.
        if !open.rest.is_empty() && !extends(next, &open.file)? {
            // Some loggers write each newline together with the row that follows it.
            let rows = open.leave(&mut self.lines, matches!(read_at(next, 0, 1)?[..], [b'\n' | b'\r']));
            self.deliver(rows);
        }
        Ok(true)
    }

    /// Goes on at the place if the file has the bytes that were read, and else begins it. False if that must wait.
    fn enter(&mut self, listed: &Listed, listing: &Listing) -> io::Result<bool> {
        let (file, place, mut rows) = (listed.open()?, self.at.place().clone(), Rows::default());
        self.seen.surveyed = None;
        let open = if place.position > 0 && begins_with(&file, &place)? {
            OpenFile::resume(file, place, &mut self.lines)?
        } else {
            let mut is_headless = self.follows_half_a_row(listed, listing)?;
            if let At::Changed(old, since) = &mut self.at {
                let began_alike = old.began_as(&file)?;
                // A download in place puts the same bytes back.
                if began_alike && listed.about.len() < place.position && since.elapsed() < self.patience {
                    return Ok(false);
                } else if !began_alike && !old.rest.is_empty() {
                    (rows, is_headless) = (old.leave(&mut self.lines, false), true);
                }
            }
            let is_lost = place.has_rows && !matches!(self.at, At::File(_));
            if is_lost && !std::mem::replace(&mut self.has_told_replacement, true) {
                self.out.push(Delivery::Notice(Notice::Replaced(self.path.clone())));
            }
            self.last_end.iter_mut().for_each(|last| last.searched = None);
            self.lines.begin();
            if is_headless {
                self.lines.line.doubt = Doubt::Headless;
            }
            OpenFile::from(file, 0)?
        };
        (self.at, self.seen.end) = (At::File(open.growing(self.patience)), None);
        self.deliver(rows);
        Ok(true)
    }

    /// Whether the file before this one ends within a row, whose rest may begin this one.
    fn follows_half_a_row(&self, file: &Listed, listing: &Listing) -> io::Result<bool> {
        let is_cut = |file: &Listed| {
            let last = file.open().and_then(|open| read_at(&open, file.about.len().saturating_sub(2), 2));
            last.is_ok_and(|last| {
                last.iter().rfind(|&&byte| byte != 0).is_some_and(|it| !b"\r\n".contains(it))
            })
        };
        if !listing.rotated.iter().any(is_cut) {
            return Ok(false);
        }
        let readable = listing.rotated.iter().filter(|it| it.about.len() > 0 && it.open().is_ok());
        let all = self.oldest_first(readable.cloned().collect())?;
        Ok(all.iter().take_while(|it| !it.is(&file.about)).last().is_some_and(is_cut))
    }
}
