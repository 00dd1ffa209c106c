//! What a roster remembers of earlier ones, so that it can check the whole log. It grows only with what has changed:
//! see [`super::packed`] and [`super::replaced`].

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use tidewatch_ed25519 as ed25519;

use super::VoteKeys;
use super::replaced::Replaced;
use crate::{Authority, Params, Roster, RosterFile, SensorId, SensorPublic, SensorRecord, Transition};

/// The epochs before a roster's own.
#[derive(Clone, Default)]
pub(crate) struct Past {
    pub(crate) first: Option<Arc<RosterFile>>,
    /// From epoch 1 on.
    pub(crate) epochs: Vec<Arc<Ended>>,
    /// Keys that a sensor no longer has, by the last epoch in which each held. `None` is a time without any.
    sensor_keys: BTreeMap<(SensorId, u32), Option<(SensorPublic, ed25519::Key)>>,
}

/// One epoch that has ended.
pub(crate) struct Ended {
    pub(crate) params: Params,
    pub(crate) vote_keys: Arc<VoteKeys>,
    pub(crate) authority: Option<Authority>,
    pub(crate) transition: Transition,
    replaced: Replaced,
}

impl Past {
    /// The past of `next`, to which `transition` leads from `roster`.
    pub(crate) fn after(roster: &Roster, transition: Transition, next: &RosterFile) -> Self {
        let (mut past, params) = (roster.past.clone(), roster.params());
        past.first.get_or_insert_with(|| Arc::new(roster.file().clone()));
        let (vote_keys, authority) = (roster.vote_keys.clone(), roster.authority().cloned());
        let transition = transition.packed_after(roster.transitions());
        let replaced = Replaced::between(roster.sensors(), &next.sensors);
        past.epochs.push(Arc::new(Ended { params, vote_keys, authority, transition, replaced }));
        for ((old, new), id) in roster.sensors().iter().zip(&next.sensors).zip(0..) {
            if old.active_key() != new.active_key() {
                let key = old.active_key().map(|key| (key, ed25519::Key::new(key.0)));
                past.sensor_keys.insert((SensorId(id), params.epoch), key);
            }
        }
        past
    }

    pub(crate) fn epoch(&self, epoch: u32) -> Option<&Ended> {
        self.epochs.get(epoch.checked_sub(1)? as usize).map(Arc::as_ref)
    }

    /// The epoch that logged the entry at `index`, if it has ended.
    pub(crate) fn epoch_at(&self, index: u64) -> Option<&Ended> {
        let place = self.epochs.partition_point(|ended| ended.transition.closing.size() <= index);
        self.epochs.get(place).map(Arc::as_ref)
    }

    /// The records that a sensor has had, from its `present` one back, each with the index at which it ceased to hold.
    pub(crate) fn records_of<'a>(
        &'a self,
        id: SensorId,
        present: &'a SensorRecord,
    ) -> impl Iterator<Item = (u64, Cow<'a, SensorRecord>)> {
        let mut epochs = self.epochs.iter().rev();
        std::iter::successors(Some((u64::MAX, Cow::Borrowed(present))), move |(_, later)| {
            epochs.find_map(|it| Some((it.transition.closing.size(), it.replaced.record_before(id, later)?)))
        })
    }

    /// A sensor's key in an epoch that has ended, given its key now.
    pub(crate) fn sensor_key<'a>(
        &'a self,
        params: &Params,
        id: SensorId,
        present: Option<&'a ed25519::Key>,
    ) -> Option<&'a ed25519::Key> {
        match self.sensor_keys.range((id, params.epoch)..=(id, u32::MAX)).next() {
            _ if id.index() >= params.sensors => None,
            Some((_, held)) => held.as_ref().map(|(_, key)| key),
            None => present,
        }
    }

    /// The keys that a sensor has had, and has no longer.
    pub(crate) fn keys_of(&self, id: SensorId) -> impl Iterator<Item = &ed25519::Key> {
        self.sensor_keys.range((id, 0)..=(id, u32::MAX)).filter_map(|(_, held)| Some(&held.as_ref()?.1))
    }

    pub(crate) fn spent_keys(&self) -> impl Iterator<Item = SensorPublic> {
        self.sensor_keys.values().flatten().map(|(public, _)| *public)
    }
}
