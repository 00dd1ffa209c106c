//! Which file holds a follower's place, and which ones come after it.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::listing::{Listed, Listing, inode};
use super::names::Rank;
use super::trail::{Done, Gains, Trail};
use crate::source::cursor::{FilePlace, Identity, modified};
use crate::source::file::{begins_with, extends};

/// The files of an input, and what is known of them.
pub(super) struct Survey {
    pub(super) listing: Listing,
    pub(super) own: Option<File>,
    trail: Trail,
    /// For each rotated file.
    done: Vec<Option<Done>>,
}

/// The rotated files that come after the place.
pub(super) struct Later {
    /// In their order.
    pub(super) files: Vec<Listed>,
    /// Backups of the file that holds it.
    pub(super) parts: Vec<Listed>,
    /// One that may have come after it, and is not read.
    pub(super) doubted: Option<Listed>,
}

impl Survey {
    /// With no `trail`, as of a release that kept none, it is done with all that is no newer than the place.
    pub(super) fn take(path: &Path, trail: Option<&Trail>, place: Option<&FilePlace>) -> io::Result<Self> {
        let listing = Listing::take(path, trail.and_then(Trail::target))?;
        let has_place = |file: &Listed| place.is_some_and(|place| place.identity.is_surely_of(&file.about));
        let is_old = |file: &Listed| place.is_none_or(|place| file.modified() <= place.modified);
        let done = match trail {
            Some(trail) => {
                trail.recognize(&listing.rotated, !listing.own.iter().chain(&listing.rotated).any(has_place))
            }
            None => listing
                .rotated
                .iter()
                .map(|file| is_old(file).then(|| Done::of(file, file.about.len())))
                .collect(),
        };
        let own = listing.own.as_ref().map(Listed::open).transpose()?;
        Ok(Self { listing, own, trail: trail.cloned().unwrap_or_default(), done })
    }

    pub(super) fn is_own(&self, file: &Metadata) -> bool {
        self.listing.own.as_ref().is_some_and(|own| own.is(file))
    }

    /// Whether its name says that its logger has put it aside, and begun another.
    pub(super) fn is_rotated(&self, file: &Metadata) -> bool {
        self.listing.rotated.iter().any(|it| it.is(file) && !self.listing.names.contains(&it.path))
    }

    /// Whether it still has a name. The one that rsync and editors give a backup does not count.
    pub(super) fn is_kept(&self, file: &Metadata) -> io::Result<bool> {
        let names = self.listing.any_that(|other| inode(other) == inode(file))?;
        Ok(file.nlink() > 0 && !names.iter().any(|it| it.path.to_string_lossy().ends_with('~')))
    }

    /// The file that begins with all that was read. Of several it takes the very one, and then the earliest.
    pub(super) fn holder(&self, place: &FilePlace, open: Option<&File>) -> io::Result<Option<File>> {
        let is_same = |file: &Metadata| place.identity.is_surely_of(file);
        let has_forerunner = |it: &Listed| {
            self.unknown().any(|other| {
                !other.is(&it.about)
                    && place.modified <= other.modified()
                    && (other.modified() < it.modified()
                        || other.modified() == it.modified() && it.rank.is_after(&other.rank))
            })
        };
        let may_be_emptied = |it: &&Listed| {
            !place.is_spent && is_same(&it.about) && (!self.is_rotated(&it.about) || has_forerunner(it))
        };
        if !self
            .listing
            .own
            .iter()
            .chain(self.listing.rotated.iter().filter(may_be_emptied))
            .any(|it| is_same(&it.about))
        {
            if let Some(open) = open
                && begins_with(open, place)?
            {
                return open.try_clone().map(Some);
            }
            let is_renumbered =
                |it: &&Listed| place.identity.is_of(&it.about) && it.modified() == place.modified;
            let renamed = self.listing.any_that(is_same)?;
            if let Some(file) =
                first_with(place, renamed.iter().chain(self.listing.rotated.iter().filter(is_renumbered)))?
            {
                return Ok(Some(file));
            }
        }
        match self.copy(place, None) {
            Ok(None) => first_with(place, self.listing.rotated.iter().filter(|it| is_same(&it.about))),
            // Somebody's private backup must not hold up the very file that has the rows.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied && place.is_spent => {
                first_with(place, self.listing.own.iter().filter(|it| is_same(&it.about)))?
                    .ok_or(error)
                    .map(Some)
            }
            copy => copy,
        }
    }

    /// The same by the bytes alone, `except` for one file. The followed file comes last, since it may have been copied
    /// and emptied, and have come to begin as it did before.
    pub(super) fn copy(&self, place: &FilePlace, except: Option<&Metadata>) -> io::Result<Option<File>> {
        let overwritten = self.changed().map(|(file, _)| file).filter(|_| place.is_spent);
        let all =
            self.unknown().chain(overwritten).filter(|file| !except.is_some_and(|other| file.is(other)));
        let (mut newer, mut older): (Vec<_>, Vec<_>) =
            all.cloned().partition(|file| file.modified() >= place.modified);
        if !place.is_spent {
            // Where no row was read, any file would seem to hold the place.
            let is_newest = |file: &Listed| self.known_beside(file).all(|rank| file.rank.is_after(rank));
            newer.extend(older.drain(..).filter(is_newest));
        }
        for copy in [newer, older].into_iter().flat_map(|lot| self.in_order(lot, None)) {
            if !self.is_backup(&copy)?
                && let Some(file) = first_with(place, [&copy])?
            {
                return Ok(Some(file));
            }
        }
        first_with(
            place,
            self.listing.own.iter().filter(|own| place.is_spent || place.identity.is_of(&own.about)),
        )
    }

    /// What follows the file that holds the place, or the place itself if none does.
    pub(super) fn later(&self, place: &FilePlace, holder: Option<&File>) -> io::Result<Later> {
        let about = holder.map(File::metadata).transpose()?;
        let is_holder = |file: &Listed| about.as_ref().is_some_and(|about| file.is(about));
        let named = self.listing.rotated.iter().find(|it| is_holder(it));
        let since = about.as_ref().map_or(place.modified, modified);
        let born = |file: &Listed| Identity::of(&file.about).born;
        let is_between = |it: &&Listed| {
            since < it.modified() && self.listing.own.iter().all(|own| it.modified() <= own.modified())
        };
        // A holder under a name of no known form shows how its logger names the others.
        let alike = about
            .as_ref()
            .filter(|_| named.is_none())
            .map_or(Ok(Vec::new()), |it| self.listing.named_like(it))?;
        let (mut files, mut doubted) =
            (Vec::new(), self.listing.strays.iter().chain(&alike).find(is_between).cloned());
        let mut parts = Vec::new();
        for file in self.unknown().filter(|file| !is_holder(file) && file.about.len() > 0) {
            let is_younger = self.listing.own.as_ref().is_some_and(|own| born(file) > born(own));
            let is_part = || holder.map_or(Ok(false), |holder| extends(holder, &file.open()?));
            let is_newer = file.modified() > since;
            if is_younger && self.is_backup(file)? {
                continue;
            }
            if named.is_some_and(|named| file.is_named_like(named) && (file.rank > named.rank || is_newer)) {
                files.push(file.clone());
            } else if is_part()? {
                parts.push(file.clone());
            } else if is_newer {
                files.push(file.clone());
            } else {
                doubted = Some(file.clone());
            }
        }
        Ok(Later { files: self.in_order(files, named), parts, doubted })
    }

    /// The longest copy that was made of the followed file since `place`, and before its last write. It may have been emptied in between.
    pub(super) fn backup_since(&self, place: &FilePlace) -> io::Result<Option<File>> {
        let times = place.modified..self.listing.own.as_ref().map_or(place.modified, Listed::modified);
        let mut recent =
            Vec::from_iter(self.unknown().filter(|file| {
                times.contains(&file.modified()) && !place.identity.is_surely_of(&file.about)
            }));
        recent.sort_by_key(|file| file.about.len());
        for file in recent.into_iter().rev() {
            if self.is_backup(file).unwrap_or(false) {
                return file.open().map(Some);
            }
        }
        Ok(None)
    }

    /// The files that have been written to since the follower was done with them.
    pub(super) fn changed(&self) -> impl Iterator<Item = (&Listed, Done)> {
        self.known().filter(|(file, done)| !done.is_unchanged(file))
    }

    /// Notes that so much of a file is read.
    pub(super) fn finish(&mut self, file: &Metadata, length: u64, gains: Gains) {
        if let Some(at) = self.listing.rotated.iter().position(|it| it.is(file)) {
            self.done[at] = Some(Done::of(&self.listing.rotated[at], length).gaining(gains));
        }
    }

    /// The place is in the followed file, so all others lie behind it. A backup of that file may yet turn out to be its rotation.
    /// It gives one that is thus passed over with rows that were never read.
    pub(super) fn finish_all(&mut self, has_row: impl Fn(&File) -> io::Result<bool>) -> Option<Listed> {
        let (own, mut done, mut unread) = (self.listing.own.as_ref()?, self.done.clone(), None);
        for (file, done) in self.listing.rotated.iter().zip(&mut done).filter(|(_, done)| done.is_none()) {
            let has_rows = file.open().and_then(|file| has_row(&file)).unwrap_or(false);
            if !(has_rows && self.is_backup(file).unwrap_or(true)) {
                *done = Some(Done::of(file, file.about.len()).gaining(if has_rows {
                    Gains::Copies
                } else {
                    Gains::Unknown
                }));
                unread = unread.or(has_rows.then(|| file.clone()));
            }
        }
        // If it has been emptied meanwhile, its copy no longer looks like one.
        let now = self.own.as_ref()?.metadata().ok()?;
        if now.len() < own.about.len() || modified(&now) != own.modified() && unread.is_some() {
            return None;
        }
        self.trail.set_target(&own.path);
        self.done = done;
        unread
    }

    pub(super) fn trail(&self) -> Trail {
        let mut trail = self.trail.clone();
        // While the path leads nowhere, the other files may be out of sight too.
        if self.own.is_some() || self.done.iter().flatten().count() >= trail.done.len() {
            trail.done = self.done.iter().flatten().copied().collect();
        } else {
            trail.done.splice(
                ..0,
                self.done.iter().flatten().filter(|done| !self.trail.done.contains(done)).copied(),
            );
        }
        trail
    }

    /// Whether it has a rotated file's name, and the followed file begins with all of it.
    pub(super) fn is_backup(&self, file: &Listed) -> io::Result<bool> {
        self.own
            .as_ref()
            .filter(|_| !self.listing.names.contains(&file.path))
            .map_or(Ok(false), |own| extends(own, &file.open()?))
    }

    fn known(&self) -> impl Iterator<Item = (&Listed, Done)> {
        self.listing.rotated.iter().zip(&self.done).filter_map(|(file, done)| Some((file, (*done)?)))
    }

    fn unknown(&self) -> impl Iterator<Item = &Listed> {
        self.listing.rotated.iter().zip(&self.done).filter(|(_, done)| done.is_none()).map(|(file, _)| file)
    }

    fn known_beside(&self, file: &Listed) -> impl Iterator<Item = &Rank> {
        self.known().filter(|(done, _)| done.path.parent() == file.path.parent()).map(|(done, _)| &done.rank)
    }

    /// By their names if those tell it, and else by their times. Counts do so once an `earlier` file shows which way they run.
    fn in_order(&self, mut files: Vec<Listed>, earlier: Option<&Listed>) -> Vec<Listed> {
        files.sort_by_key(|file| (file.modified(), file.rank.clone()));
        let Some(first) =
            files.first().cloned().filter(|first| files.iter().all(|it| it.is_named_like(first)))
        else {
            return files;
        };
        let earlier = earlier.filter(|it| it.is_named_like(&first)).map(|it| &it.rank);
        let earlier = earlier.or_else(|| self.known_beside(&first).find(|rank| rank.is_like(&first.rank)));
        if !matches!(first.rank, Rank::Count(_))
            || earlier.is_some_and(|earlier| files.iter().all(|it| it.rank > *earlier))
        {
            files.sort_by(|one, other| one.rank.cmp(&other.rank));
        } else if earlier.is_some_and(|earlier| files.iter().all(|it| it.rank < *earlier)) {
            files.sort_by(|one, other| other.rank.cmp(&one.rank));
        }
        files
    }
}

fn first_with<'a>(place: &FilePlace, all: impl IntoIterator<Item = &'a Listed>) -> io::Result<Option<File>> {
    for listed in all.into_iter().filter(|it| it.about.len() >= place.position) {
        let file = listed.open()?;
        if begins_with(&file, place)? {
            return Ok(Some(file));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_copy_is_not_taken_for_done_if_the_file_is_emptied_in_the_middle_of_a_survey() {
        let folder = tempfile::tempdir().unwrap();
        let [own, copy] = ["rows", "rows.1"].map(|name| folder.path().join(name));
        [&own, &copy].into_iter().for_each(|path| fs::write(path, "1\n").unwrap());
        let mut survey = Survey::take(&own, Some(&Trail::default()), None).unwrap();
        fs::write(&own, "").unwrap();
        survey.finish_all(|_| Ok(true));
        assert!(survey.trail().done.is_empty());
    }
}
