//! The rules files under which the documents that wait were raised.
//!
//! A document is true only under its own file. Worded by a later one, it would be false under both. So the last file of a rule
//! whose alert stands is kept too, for the all-clear that it gets if it is renamed.

use std::collections::BTreeMap;

use tidewatch_proof::Roster;
use tidewatch_rules::{Rule, Rules};

use crate::cap::Draft;

/// A document's rule and place, and whether it is an alert.
type Key = (String, u64, bool);
/// The place in a key that stands for any all-clear of a rule which is gone.
const ANY_PLACE: u64 = u64::MAX;
/// As a bookmark has them: each file's text, with its documents.
pub(super) type Kept = Vec<(String, Vec<Key>)>;

/// The file in force, and those from before it.
#[derive(Default)]
pub(super) struct Wordings {
    pub(super) present: Option<Rules>,
    files: Vec<Rules>,
    places: BTreeMap<Key, usize>,
}

impl Wordings {
    /// A file that can no longer be read is left out.
    pub(super) fn open(present: Option<Rules>, kept: Option<&Kept>, roster: &Roster) -> Self {
        let mut all = Self { present, ..Self::default() };
        for (text, keys) in kept.into_iter().flatten() {
            let Ok(file) = Rules::from_toml(text, roster) else { continue };
            let own = keys.iter().filter(|(name, ..)| file.rules.iter().any(|rule| rule.name == *name));
            all.places.extend(own.map(|key| (key.clone(), all.files.len())));
            all.files.push(file);
        }
        all
    }

    /// Those after a change of the rules, while these documents wait and these rules' alerts stand.
    pub(super) fn succeeded_by<'a>(
        &self,
        present: Option<Rules>,
        drafts: impl Iterator<Item = &'a Draft>,
        raised: &[String],
    ) -> Self {
        let mut all = Self { present, ..Self::default() };
        for (file, keys) in self.by_file(drafts, raised) {
            all.places.extend(keys.into_iter().map(|key| (key, all.files.len())));
            all.files.push(file.clone());
        }
        all
    }

    /// The rules in force.
    pub(super) fn rules(&self) -> &[Rule] {
        self.present.as_ref().map_or(&[], |it| &it.rules)
    }

    /// The file of a document that earlier rules raised.
    pub(super) fn of(&self, draft: &Draft) -> Option<&Rules> {
        self.place(&key(draft)).map(|place| &self.files[*place])
    }

    /// Whether a rule that is gone had the very condition of one that is in force.
    pub(super) fn is_renamed(&self, old: &str, new: &Rule) -> bool {
        let file = self.place(&(old.into(), ANY_PLACE, false)).map(|place| &self.files[*place]);
        file.iter().flat_map(|it| &it.rules).any(|it| it.name == old && it.condition() == new.condition())
    }

    fn place(&self, key @ (name, place, is_alert): &Key) -> Option<&usize> {
        let is_gone = !is_alert && self.rules().iter().all(|it| it.name != *name);
        let last = || self.places.get(&(name.clone(), ANY_PLACE, false)).filter(|_| is_gone);
        self.places.get(key).filter(|_| *place != ANY_PLACE).or_else(last)
    }

    /// What a bookmark needs for these drafts and these rules' standing alerts, if anything.
    pub(super) fn to_keep<'a>(
        &self,
        drafts: impl Iterator<Item = &'a Draft>,
        raised: &[String],
    ) -> Option<Kept> {
        let kept = self.by_file(drafts, raised).into_iter().map(|(file, keys)| (file.text.clone(), keys));
        Some(Kept::from_iter(kept)).filter(|it| !it.is_empty())
    }

    fn by_file<'a>(
        &self,
        drafts: impl Iterator<Item = &'a Draft>,
        raised: &[String],
    ) -> Vec<(&Rules, Vec<Key>)> {
        let mut keys = BTreeMap::<_, Vec<_>>::new();
        let has_rule =
            |key: &Key| self.place(key).is_some() || self.rules().iter().any(|it| it.name == key.0);
        drafts
            .map(key)
            .chain(raised.iter().map(|name| (name.clone(), ANY_PLACE, false)))
            .filter(has_rule)
            .for_each(|key| keys.entry(self.place(&key)).or_default().push(key));
        let file = |place: Option<&usize>| place.map(|it| &self.files[*it]).or(self.present.as_ref());
        keys.into_iter().filter_map(|(place, keys)| Some((file(place)?, keys))).collect()
    }
}

fn key(draft: &Draft) -> Key {
    (draft.rule.clone(), draft.at.place_bits(), draft.clears.is_empty())
}
