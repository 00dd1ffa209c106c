//! The files that may hold a followed input's rows, as they are at one moment.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirEntryExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;

use super::names::{
    differ_in_date, has_calendar, is_between, is_of_other_date, is_of_series, is_rotation, uncompressed,
};
use crate::source::about;

#[derive(Clone)]
pub(super) struct Listed {
    pub(super) path: PathBuf,
    pub(super) about: Metadata,
}

pub(super) struct Listing {
    /// What the path leads to, under its name without links.
    pub(super) own: Option<Listed>,
    /// Those with the names of rotated files, and those that a link in the path has led to.
    pub(super) rotated: Vec<Listed>,
    /// Those that have had such a name and are compressed, and those that the link may have led to.
    pub(super) out_of_reach: Vec<Listed>,
    /// The file that was being read, if it has a name of no known form. A new file may have got its inode.
    pub(super) renamed: Option<Listed>,
}

impl Listed {
    fn at(path: PathBuf) -> io::Result<Option<Self>> {
        match path.metadata() {
            Err(error) if is_absent(&error) => Ok(None),
            found => Ok(Some(Self { about: found.map_err(about(&path))?, path })),
        }
    }

    pub(super) fn is(&self, file: &Metadata) -> bool {
        inode(&self.about) == inode(file)
    }

    pub(super) fn open(&self) -> io::Result<File> {
        let opened =
            File::options().read(true).custom_flags(OFlags::NONBLOCK.bits().cast_signed()).open(&self.path);
        match opened {
            Ok(file) if self.is(&file.metadata()?) => Ok(file),
            Err(error) if !is_absent(&error) => Err(about(&self.path)(error)),
            _ => Err(in_motion()),
        }
    }
}

impl Listing {
    /// `earlier` is what the path led to when it was last read, and `last_inode` is that of the file that was.
    pub(super) fn take(path: &Path, earlier: Option<&Path>, last_inode: u64) -> io::Result<Self> {
        // A file that is renamed meanwhile can be missing from a folder's list, or be in it twice.
        let [first, second] = [(); 2].map(|()| Self::take_once(path, earlier, last_inode));
        let all = |it: &Self| {
            Vec::from_iter(
                it.own
                    .iter()
                    .chain(&it.rotated)
                    .chain(&it.out_of_reach)
                    .map(|it| (it.path.clone(), inode(&it.about))),
            )
        };
        second.and_then(|second| if all(&first?) == all(&second) { Ok(second) } else { Err(in_motion()) })
    }

    fn take_once(path: &Path, earlier: Option<&Path>, last_inode: u64) -> io::Result<Self> {
        let target = path.canonicalize().ok().or_else(|| in_resolved_folder(path));
        let own = Listed::at(target.clone().unwrap_or_else(|| path.into()))?;
        if own.as_ref().is_some_and(|own| !own.about.is_file()) {
            return Err(about(path)(io::Error::new(ErrorKind::InvalidInput, "it is not a regular file")));
        }
        let mut names = BTreeSet::from_iter(in_resolved_folder(path).into_iter().chain(target.clone()));
        if let Some(earlier) = earlier {
            names.insert(earlier.into());
            names.extend(passed(earlier, target.as_deref().unwrap_or(earlier))?);
        }
        let (mut rotated, mut out_of_reach, mut renamed) = (Vec::new(), Vec::new(), None);
        for name in names {
            for entry in beside(&name)? {
                let is_own = |path: &Path| path == name || is_rotation(&name, path);
                if is_own(&entry.path()) {
                    rotated.extend(Listed::at(entry.path())?);
                } else if uncompressed(&entry.path()).is_some_and(|plain| is_own(&plain) && !plain.exists()) {
                    out_of_reach.extend(Listed::at(entry.path()).ok().flatten());
                } else if entry.ino() == last_inode {
                    renamed = Listed::at(entry.path()).ok().flatten();
                }
            }
        }
        if let (Some(earlier), Some(own)) = (earlier, &own) {
            out_of_reach.extend(maybe_passed(earlier, own)?);
        }
        let mut seen = BTreeSet::from_iter(own.iter().map(|own| inode(&own.about)));
        let mut is_new = |it: &Listed| it.about.is_file() && seen.insert(inode(&it.about));
        rotated.retain(&mut is_new);
        out_of_reach.retain(&mut is_new);
        Ok(Self { own, rotated, out_of_reach, renamed: renamed.filter(is_new) })
    }
}

/// What a link has led to on its way `from` one file `to` another, as far as the dates in their paths show.
fn passed(from: &Path, to: &Path) -> io::Result<Vec<PathBuf>> {
    let shared = from.iter().zip(to).take_while(|(old, new)| old == new).count();
    let (Some(old), Some(new)) = (from.iter().nth(shared), to.iter().nth(shared)) else {
        return Ok(Vec::new());
    };
    let (old, new) = (old.to_string_lossy(), new.to_string_lossy());
    let mut paths = vec![PathBuf::from_iter(to.iter().take(shared))];
    for (depth, part) in to.iter().enumerate().skip(shared) {
        let (part, until) =
            (part.to_string_lossy(), |path: &Path| PathBuf::from_iter(path.iter().take(depth + 1)));
        // A folder above the year's is no month.
        let is_dated = has_calendar(&PathBuf::from_iter(to.iter().take(depth + 2)));
        let is_like = |name: &str| {
            is_of_other_date(name, &part, is_dated)
                || depth == shared && (name == old || is_between(&old, name, &new))
        };
        // A link that has gone to another logger has passed none of those between.
        if depth == shared && !is_of_other_date(&old, &new, is_dated) && !differ_in_date(&old, &new) {
            return Ok(Vec::new());
        }
        let mut below = Vec::new();
        for folder in paths {
            let like = beside(&folder.join(&*part))?
                .into_iter()
                .filter(|it| is_like(&it.file_name().to_string_lossy()));
            below.extend(like.map(|it| it.path()).filter(|path| (until(from)..=until(to)).contains(path)));
        }
        paths = below;
    }
    Ok(paths)
}

/// The files of the same series that stand between those two, by their names or by their last writes.
fn maybe_passed(from: &Path, to: &Listed) -> io::Result<Vec<Listed>> {
    let (since, mut all) = (from.metadata().ok().map(|it| modified(&it)), Vec::new());
    let mut paths = BTreeSet::new();
    for end in [from, &to.path].into_iter().filter(|_| from != to.path) {
        paths.extend(beside(end)?.into_iter().map(|it| it.path()));
    }
    let name = |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    for path in
        paths.into_iter().filter(|it| it != from && is_of_series(&name(from), &name(it), &name(&to.path)))
    {
        let is_named_between = from < path && path < to.path;
        let is_between = |it: &Listed| {
            is_named_between
                || since.is_some_and(|since| since < modified(&it.about))
                    && modified(&it.about) <= modified(&to.about)
        };
        all.extend(Listed::at(path).ok().flatten().filter(|it| it.about.len() > 0 && is_between(it)));
    }
    Ok(all)
}

/// All in its folder. A user may be allowed to read a file, and not to list its folder.
fn beside(path: &Path) -> io::Result<Vec<fs::DirEntry>> {
    match fs::read_dir(path.parent().unwrap_or(path)) {
        Err(error) if is_absent(&error) || error.kind() == ErrorKind::PermissionDenied => Ok(Vec::new()),
        all => all?.collect(),
    }
}

pub(super) fn inode(file: &Metadata) -> (u64, u64) {
    (file.dev(), file.ino())
}

pub(super) fn modified(file: &Metadata) -> (i64, i64) {
    (file.mtime(), file.mtime_nsec())
}

fn is_absent(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

fn in_motion() -> io::Error {
    io::Error::new(ErrorKind::Interrupted, "its folder is being changed")
}

/// The path without the links in its folder's name.
pub(super) fn in_resolved_folder(path: &Path) -> Option<PathBuf> {
    Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?))
}
