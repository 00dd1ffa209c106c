//! Where a followed file has gone when it is rotated.

use std::fs::{self, File, Metadata};
use std::io;
use std::path::{Path, PathBuf};

use super::cursor::{FilePlace, Identity, modified};
use super::file::{begins_with, extends};

/// A number in the middle of a name may be another logger's, as in `weir-2.csv`, unless it is as long as a date.
const DATE_DIGITS_MIN: usize = 8;

/// The file that `place` is in, or a copy of it, in the folder of `path`.
pub(super) fn find(path: &Path, place: &FilePlace) -> io::Result<Option<File>> {
    let (own, others) = (path.metadata().ok().map(|file| (path.to_owned(), file)), beside(path));
    let is_copy =
        |(other, file): &&(PathBuf, Metadata)| is_rotated(path, other) && modified(file) >= place.modified;
    let is_renamed = |it: &&(PathBuf, Metadata)| {
        place.identity.is_of(&it.1) && (Identity::of(&it.1).inode == place.identity.inode || is_copy(it))
    };
    let same =
        own.iter().filter(|(_, file)| place.identity.is_of(file)).chain(others.iter().filter(is_renamed));
    let same = first_with(place, same)?;
    // A file that was copied and emptied may have come to begin as it did before, since rows may look alike.
    let later =
        first_with(place, others.iter().filter(is_copy).filter(|(_, file)| modified(file) > place.modified))?;
    match (same, later) {
        (Some(same), Some(copy)) if !extends(&same, &copy)? && is_older(&copy, &same)? => Ok(Some(copy)),
        (Some(same), _) => Ok(Some(same)),
        (None, _) => first_with(place, others.iter().filter(is_copy).chain(&own)),
    }
}

fn first_with<'a>(
    place: &FilePlace,
    all: impl Iterator<Item = &'a (PathBuf, Metadata)>,
) -> io::Result<Option<File>> {
    for (path, _) in all {
        if let Some(file) = open(path)?
            && begins_with(&file, place)?
        {
            return Ok(Some(file));
        }
    }
    Ok(None)
}

fn is_older(file: &File, other: &File) -> io::Result<bool> {
    Ok(modified(&file.metadata()?) <= modified(&other.metadata()?))
}

/// The file that the logger wrote after that of `place`. It may have been rotated too.
pub(super) fn successor(path: &Path, place: &FilePlace) -> io::Result<Option<File>> {
    let is_later = |file: &Metadata| modified(file) > place.modified && !place.identity.is_of(file);
    let rotated = beside(path).into_iter().find(|(other, file)| is_rotated(path, other) && is_later(file));
    open(rotated.as_ref().map_or(path, |(other, _)| other))
}

pub(super) fn open(path: &Path) -> io::Result<Option<File>> {
    if path.metadata().is_ok_and(|found| !found.is_file()) {
        return Err(super::about(path)(io::Error::new(
            io::ErrorKind::InvalidInput,
            "it is not a regular file",
        )));
    }
    match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(super::about(path)),
    }
}

/// The other files of its folder, oldest first.
fn beside(path: &Path) -> Vec<(PathBuf, Metadata)> {
    let all = path.parent().and_then(|folder| fs::read_dir(folder).ok()).into_iter().flatten().flatten();
    let mut files = Vec::from_iter(all.filter_map(|it| Some((it.path(), it.metadata().ok()?))));
    files.retain(|(other, file)| other != path && file.is_file());
    files.sort_by_key(|(_, file)| modified(file));
    files
}

/// Whether `other` is named as `weir.csv.1`, `weir.csv.old` or `weir-2027-01-15.csv` is after `weir.csv`.
fn is_rotated(path: &Path, other: &Path) -> bool {
    let [own, stem, other] = [path.file_name(), path.file_stem(), other.file_name()]
        .map(|name| name.unwrap_or_default().to_string_lossy());
    let is_number = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit() || b".-_T".contains(&byte));
    let is_date = |text: &str| {
        let digits = String::from_iter(text.chars().filter(char::is_ascii_digit));
        text.starts_with(['.', '-', '_'])
            && is_number(text)
            && digits.len() >= DATE_DIGITS_MIN
            && digits.starts_with("20")
    };
    let is_count = |text: &str| text.starts_with('.') && is_number(text) || text == ".old";
    other.strip_prefix(&*own).is_some_and(|end| is_count(end) || is_date(end))
        || other
            .strip_prefix(&*stem)
            .and_then(|rest| rest.strip_suffix(&own[stem.len()..]))
            .is_some_and(is_date)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_loggers_file_is_not_taken_for_a_rotated_one() {
        let is = |own, other| is_rotated(Path::new(own), Path::new(other));
        for name in ["weir.csv.1", "weir.csv-20270115", "weir.csv.old", "weir_2027-01-15.csv"] {
            assert!(is("weir.csv", name), "{name}");
        }
        for name in
            ["weir2.csv", "weir-2.csv", "weir-01646500.csv", "weir.csv.1.gz", "weir.csv.bak", "ford.csv.1"]
        {
            assert!(!is("weir.csv", name), "{name}");
        }
        assert!(!is("weir", "weir-2") && !is("weir1", "weir12"));
    }
}
