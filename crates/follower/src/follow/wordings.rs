//! The rules files under which the documents that wait were raised.
//!
//! A document is true only under its own file. Worded by a later one, it would be false under both.

use std::collections::BTreeMap;

use tidewatch_proof::Roster;
use tidewatch_rules::Rules;

use crate::cap::Draft;

/// A document's rule and place, and whether it is an alert.
type Key = (String, u64, bool);
/// As a bookmark has them: each file's text, with its documents.
pub(super) type Kept = Vec<(String, Vec<Key>)>;

/// Those from before this run.
#[derive(Default)]
pub(super) struct Wordings {
    files: Vec<Rules>,
    places: BTreeMap<Key, usize>,
}

impl Wordings {
    /// A file that can no longer be read is left out.
    pub(super) fn open(kept: Option<&Kept>, roster: &Roster) -> Self {
        let mut all = Self::default();
        for (text, keys) in kept.into_iter().flatten() {
            let Ok(file) = Rules::from_toml(text, roster) else { continue };
            let own = keys.iter().filter(|(name, ..)| file.rules.iter().any(|rule| rule.name == *name));
            all.places.extend(own.map(|key| (key.clone(), all.files.len())));
            all.files.push(file);
        }
        all
    }

    /// The file of a document that an earlier run raised.
    pub(super) fn of(&self, draft: &Draft) -> Option<&Rules> {
        self.places.get(&key(draft)).map(|place| &self.files[*place])
    }

    /// What a bookmark needs for these drafts, if anything.
    pub(super) fn to_keep<'a>(
        &self,
        drafts: impl Iterator<Item = &'a Draft>,
        present: Option<&Rules>,
    ) -> Option<Kept> {
        let mut keys = BTreeMap::<_, Vec<_>>::new();
        drafts.map(key).for_each(|key| keys.entry(self.places.get(&key)).or_default().push(key));
        let file = |place: Option<&usize>| place.map(|it| &self.files[*it]).or(present);
        let kept = keys.into_iter().filter_map(|(place, keys)| Some((file(place)?.text.clone(), keys)));
        Some(Kept::from_iter(kept)).filter(|it| !it.is_empty())
    }
}

fn key(draft: &Draft) -> Key {
    (draft.rule.clone(), draft.at.place_bits(), draft.clears.is_empty())
}
