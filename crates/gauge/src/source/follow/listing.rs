//! The files that may hold a followed input's rows, as they are at one moment.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;

use super::names::Rank;
use crate::source::about;
use crate::source::cursor::modified;

#[derive(Clone)]
pub(super) struct Listed {
    pub(super) path: PathBuf,
    pub(super) about: Metadata,
    pub(super) rank: Rank,
}

pub(super) struct Listing {
    /// What the path leads to, under its name without links.
    pub(super) own: Option<Listed>,
    /// Those with the names of rotated files, and those that a link in the path has led to.
    pub(super) rotated: Vec<Listed>,
    /// Those that such a link may have led to, but whose names do not show it.
    pub(super) strays: Vec<Listed>,
    /// The path, and what it leads and has led to.
    pub(super) names: BTreeSet<PathBuf>,
}

impl Listed {
    fn at(path: PathBuf, rank: Rank) -> io::Result<Option<Self>> {
        match path.metadata() {
            Err(error) if is_absent(&error) => Ok(None),
            found => Ok(Some(Self { about: found.map_err(about(&path))?, path, rank })),
        }
    }

    pub(super) fn modified(&self) -> (i64, i64) {
        modified(&self.about)
    }

    pub(super) fn is(&self, file: &Metadata) -> bool {
        inode(&self.about) == inode(file)
    }

    /// Whether their ranks can be compared. Each folder has its own count.
    pub(super) fn is_named_like(&self, other: &Self) -> bool {
        self.rank.is_like(&other.rank)
            && (self.path.parent() == other.path.parent()
                || self.path.file_name() == other.path.file_name() && self.rank != other.rank)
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
    /// `earlier` is what the path led to when it was last read.
    pub(super) fn take(path: &Path, earlier: Option<&Path>) -> io::Result<Self> {
        // A file that is renamed meanwhile can be missing from a folder's list, or be in it twice.
        let [first, second] = [Self::take_once(path, earlier)?, Self::take_once(path, earlier)?];
        let all = |it: &Self| {
            Vec::from_iter(it.own.iter().chain(&it.rotated).map(|it| (it.path.clone(), inode(&it.about))))
        };
        if all(&first) == all(&second) { Ok(second) } else { Err(in_motion()) }
    }

    fn take_once(path: &Path, earlier: Option<&Path>) -> io::Result<Self> {
        let target = path.canonicalize().ok().or_else(|| in_resolved_folder(path));
        let own = Listed::at(target.clone().unwrap_or_else(|| path.into()), Rank::Unordered)?;
        if own.as_ref().is_some_and(|own| !own.about.is_file()) {
            return Err(about(path)(io::Error::new(ErrorKind::InvalidInput, "it is not a regular file")));
        }
        let mut names = BTreeSet::from_iter(in_resolved_folder(path).into_iter().chain(target.clone()));
        let (mut rotated, mut strays) = (Vec::new(), Vec::new());
        if let Some(earlier) = earlier.filter(|&earlier| Some(earlier) != target.as_deref()) {
            for (other, rank) in turns(earlier, target.as_deref().unwrap_or(earlier))? {
                match rank {
                    Some(rank) => {
                        rotated.extend(Listed::at(other.clone(), rank)?);
                        names.insert(other);
                    }
                    None => strays.extend(Listed::at(other, Rank::Unordered).ok().flatten()),
                }
            }
        }
        for name in &names {
            for (rank, other) in beside(name)?.into_iter().filter_map(|it| Some((Rank::of(name, &it)?, it))) {
                rotated.extend(Listed::at(other, rank)?);
            }
        }
        let mut seen = BTreeSet::from_iter(own.iter().map(|own| inode(&own.about)));
        for files in [&mut rotated, &mut strays] {
            files.retain(|it| it.about.is_file() && seen.insert(inode(&it.about)));
        }
        Ok(Self { own, rotated, strays, names })
    }

    /// The files beside it whose names differ from this one's only in their digits.
    pub(super) fn named_like(&self, file: &Metadata) -> io::Result<Vec<Listed>> {
        let (mut all, shape) = (self.any_that(|_| true)?, |it: &Listed| shape(&it.path.to_string_lossy()));
        let own = all.iter().find(|it| it.is(file)).map(shape);
        all.retain(|it| Some(shape(it)) == own && !self.names.contains(&it.path));
        Ok(all)
    }

    /// The files beside it that `fit`, whatever their names.
    pub(super) fn any_that(&self, fit: impl Fn(&Metadata) -> bool) -> io::Result<Vec<Listed>> {
        let all = self.names.iter().map(|name| beside(name)).collect::<io::Result<Vec<_>>>()?;
        let listed = all.into_iter().flatten().filter_map(|path| Listed::at(path, Rank::Unordered).ok()?);
        Ok(listed.filter(|it| it.about.is_file() && fit(&it.about)).collect())
    }
}

/// `from`, and what else a link may have led to on its way `to` another file. Those whose dates show it have a rank.
fn turns(from: &Path, to: &Path) -> io::Result<Vec<(PathBuf, Option<Rank>)>> {
    let shared = from.iter().zip(to).take_while(|(old, new)| old == new).count();
    let (Some(old), Some(new)) = (from.iter().nth(shared), to.iter().nth(shared)) else {
        return Ok(vec![(from.into(), Some(Rank::Unordered))]);
    };
    let (old, new, rest) = (old.to_string_lossy(), new.to_string_lossy(), to.iter().skip(shared + 1));
    // What both names begin with may hold a logger's number.
    let start = old.char_indices().zip(new.chars()).find(|((_, old), new)| old != new).map_or(0, |it| it.0.0);
    let is_year =
        |&at: &usize| old[at..].starts_with("20") && !old[..at].ends_with(|it: char| it.is_ascii_digit());
    let stem =
        &old[..old.char_indices().map(|it| it.0).take_while(|&at| at <= start).find(is_year).unwrap_or(0)];
    let date = |name: &str| Rank::date_in(name.strip_prefix(stem)?).filter(|_| shape(name) == shape(&old));
    let mut all = vec![(from.into(), Some(date(&old).unwrap_or(Rank::Unordered)))];
    for mut other in beside(&PathBuf::from_iter(to.iter().take(shared + 1)))? {
        let name = other.file_name().unwrap_or_default().to_string_lossy().into_owned();
        other.extend(rest.clone().map(|part| part.to_string_lossy().replace(&*new, &name)));
        match [date(&old), date(&name), date(&new)] {
            [Some(old), own, Some(new)] if new.is_after(&old) => {
                let own = own.filter(|own| own.is_after(&old) && new.is_after(own));
                all.extend(own.is_some().then_some((other, own)));
            }
            _ if name == old || name == new => {}
            _ if rest.clone().next().is_some() || shape(&name) == shape(&old) => all.push((other, None)),
            _ => {}
        }
    }
    Ok(all)
}

fn shape(name: &str) -> String {
    name.replace(|it: char| it.is_ascii_digit(), "")
}

/// All in its folder. A user may be allowed to read a file, and not to list its folder.
fn beside(path: &Path) -> io::Result<Vec<PathBuf>> {
    match fs::read_dir(path.parent().unwrap_or(path)) {
        Err(error) if is_absent(&error) || error.kind() == ErrorKind::PermissionDenied => Ok(Vec::new()),
        all => all?.map(|it| Ok(it?.path())).collect(),
    }
}

pub(super) fn inode(file: &Metadata) -> (u64, u64) {
    (file.dev(), file.ino())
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
