//! A bookmark's file: a checksum, the name of its format, and in Borsh the bookmark, its rules' crests and any all-clears that wait.

use std::path::Path;
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_disk::durable::replace;
use tidewatch_proof::{Hash, Roster};
use tidewatch_rules::Rule;

use super::bookmark::{Bookmark, Crests, Endings};
use super::{FollowError, old_bookmarks};

const CHECKSUM_CONTEXT: &str = "tidewatch/1/bookmark";
/// What follows the checksum.
const FORMAT: &[u8] = b"tidewatch bookmark 12";
/// It lacks the crests, as all before it do.
const UNDATED_FORMAT: &[u8] = b"tidewatch bookmark 11";
/// Each lacks one more of the last fields, and the first lacks two.
const SHORTER_FORMATS: [&[u8]; 5] = [
    b"tidewatch bookmark 10",
    b"tidewatch bookmark 9",
    b"tidewatch bookmark 8",
    b"tidewatch bookmark 7",
    b"tidewatch bookmark 6",
];

impl Bookmark {
    /// The bookmark kept at `path`, or this one if there is none yet.
    pub(super) fn or_kept(
        self,
        path: &Path,
        roster: &Roster,
        rules: Option<&[Rule]>,
    ) -> Result<Self, FollowError> {
        let unfit = |why| FollowError::Bookmark(path.into(), why);
        let body = match read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(self),
            read => read.map_err(FollowError::file(path))?,
        };
        let body = body.ok_or_else(|| unfit("is damaged, or is not a bookmark"))?;
        match decode(&body, roster, rules) {
            Err(_) => Err(unfit("was made by another version")),
            Ok(None) => Err(FollowError::OldRules(path.into())),
            Ok(Some(kept)) if kept.network != self.network => Err(unfit("belongs to another valley")),
            Ok(Some(kept)) if kept.from != self.from => Err(unfit("was made with another --from")),
            Ok(Some(kept)) => Ok(kept),
        }
    }

    pub(super) fn to_bytes(&self) -> Vec<u8> {
        let mut body = FORMAT.to_vec();
        let crests = Vec::from_iter(self.told.values().map(|it| &it.crests));
        (self, crests).serialize(&mut body).expect("writing to memory cannot fail");
        for waiting in self.told.iter().filter_map(|(name, it)| Some((name, it.endings.as_ref()?))) {
            waiting.serialize(&mut body).expect("writing to memory cannot fail");
        }
        body
    }
}

/// `None` if it is of an old format, and was made with other rules.
fn decode(body: &[u8], roster: &Roster, rules: Option<&[Rule]>) -> io::Result<Option<Bookmark>> {
    if let Some(mut body) = body.strip_prefix(FORMAT) {
        let (mut bookmark, crests) = <(Bookmark, Vec<Crests>)>::deserialize(&mut body)?;
        bookmark.told.values_mut().zip(crests).for_each(|(told, crests)| told.crests = crests);
        while !body.is_empty() {
            let (name, endings) = <(String, Endings)>::deserialize(&mut body)?;
            bookmark.told.get_mut(&name).ok_or(io::ErrorKind::InvalidData)?.endings = Some(endings);
        }
        return Ok(Some(bookmark));
    }
    Ok(decode_undated(body, roster, rules)?.map(|mut bookmark| {
        let logged = bookmark.time();
        bookmark.told.values_mut().for_each(|told| told.crests = told.guess_crests(logged));
        bookmark
    }))
}

fn decode_undated(body: &[u8], roster: &Roster, rules: Option<&[Rule]>) -> io::Result<Option<Bookmark>> {
    let mut formats = [(0, UNDATED_FORMAT)].into_iter().chain((2..).zip(SHORTER_FORMATS));
    match formats.find_map(|(lacking, format)| Some((lacking, body.strip_prefix(format)?))) {
        Some((lacking, body)) => borsh::from_slice(&[body, &vec![0; lacking]].concat()).map(Some),
        None => old_bookmarks::upgrade(body, roster, rules),
    }
}

/// Whether what follows a checksum is in any of a bookmark's formats. This lets a fuzzer reach all that reads them.
#[doc(hidden)]
pub fn is_bookmark(body: &[u8], roster: &Roster, rules: &[Rule]) -> bool {
    decode(body, roster, Some(rules)).is_ok_and(|it| it.is_some())
}

/// `None` if the file's checksum is wrong.
pub(super) fn read(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let mut bytes = fs::read(path)?;
    let sum = Vec::from_iter(bytes.drain(..bytes.len().min(size_of::<Hash>())));
    Ok((sum == blake3::derive_key(CHECKSUM_CONTEXT, &bytes)).then_some(bytes))
}

pub(super) fn write(path: &Path, mut bytes: Vec<u8>) -> Result<(), FollowError> {
    bytes.splice(..0, blake3::derive_key(CHECKSUM_CONTEXT, &bytes));
    replace(path, &bytes).map_err(FollowError::file(path))
}
