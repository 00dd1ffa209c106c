//! What a start finds of the stamps, and what follows for the folder's journal. Nothing here touches a disk or a clock.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use tidewatch_proof::{Hash, Round};

use super::stamp::{Kind, OuterStamp, Progress, Stamp};

/// A folder remembers this many of its own lives, and any that an outer stamp still names.
const ANCESTORS_MAX: usize = 16;

pub(super) struct Findings {
    /// The folder's newer stamp, and the true birth time of its file.
    pub(super) stamp: Option<Stamp>,
    pub(super) birth: Option<u128>,
    pub(super) journal: Progress,
    pub(super) has_entries: bool,
    pub(super) outer: Vec<Outer>,
    pub(super) machine: Option<Hash>,
    pub(super) boot: Option<Hash>,
    /// Whether the runtime folder, which is in no snapshot, still has this folder's stamp.
    pub(super) is_witnessed: bool,
}

/// A file that is there, in the place of an outer stamp. A power cut may have torn what it says.
pub(super) struct Outer {
    pub(super) path: PathBuf,
    pub(super) kind: Kind,
    pub(super) stamp: Option<OuterStamp>,
}

/// Why a folder may not be the one that the node last voted on.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Doubt {
    #[error("is older than the one that this node last voted on, as {} shows", .0.display())]
    Older(PathBuf),
    #[error("has a journal that is older than its stamps")]
    Mixed,
    #[error("was made by `init`, though this node has voted before, as {} shows", .0.display())]
    BegunAgain(PathBuf),
    #[error("was last used on another machine")]
    Foreign,
    #[error("is a copy, or has been written over with one")]
    Copy,
    #[error(
        "may be a snapshot that was put back, since its stamp {} is missing, as in a new container. If you know that it \
         is not, stop the node and run `tidewatch accept-move`",
        .0.display()
    )]
    Adrift(PathBuf),
}

impl Findings {
    pub(super) fn doubt(&self) -> Option<Doubt> {
        self.outdated().or_else(|| self.displaced())
    }

    /// A doubt that no operator's word can end.
    pub(super) fn outdated(&self) -> Option<Doubt> {
        let is_unused = self.stamp.as_ref().is_some_and(|it| it.is_unused);
        if let Some(path) = self.trace_of_vote().filter(|_| is_unused && !self.is_restored()) {
            return Some(Doubt::BegunAgain(path));
        }
        // A restore outranks all that came before it. Its command sees the key's stamp, but may not see the service's others.
        let is_overruled = |outer: &Outer, stamp: &OuterStamp| {
            let is_of_other = self.stamp.as_ref().is_some_and(|own| own.lineage != stamp.lineage);
            is_unused && is_of_other && outer.kind != Kind::BesideKey
        };
        let lacked =
            self.legible().find(|(outer, it)| !self.answers_for(it.voted) && !is_overruled(outer, it));
        let is_mixed = self.stamp.as_ref().is_some_and(|it| it.progress > self.journal);
        lacked.map(|(outer, _)| Doubt::Older(outer.path.clone())).or(is_mixed.then_some(Doubt::Mixed))
    }

    /// Whether a restore has made the folder, and no node has started on it. `init` leaves no batch and no entry.
    pub(super) fn is_restored(&self) -> bool {
        self.stamp.as_ref().is_some_and(|it| it.is_unused) && (self.journal.batch > 0 || self.has_entries)
    }

    /// Has a restore that was made on another machine outrank the votes on other folders, as it would have here.
    pub(super) fn bring_restore_home(&mut self) {
        let Some(lineage) = self.stamp.as_ref().filter(|_| self.is_restored()).map(|it| it.lineage) else {
            return;
        };
        let votes =
            Vec::from_iter(self.legible().filter(|(_, it)| it.lineage != lineage).map(|(_, it)| it.voted));
        self.stamp.iter_mut().for_each(|stamp| stamp.ancestors.extend(&votes));
    }

    /// A doubt that an honest move raises too.
    fn displaced(&self) -> Option<Doubt> {
        let stamp = self.stamp.as_ref()?;
        if differ(stamp.machine, self.machine) {
            return Some(Doubt::Foreign);
        }
        if differ(stamp.birth, self.birth) {
            return Some(Doubt::Copy);
        }
        let anchor = stamp.anchor.as_ref().filter(|it| it.lasts || !self.has_new_boot())?;
        let is_held = self.outer.iter().any(|outer| outer.kind >= anchor.kind);
        (!is_held).then(|| Doubt::Adrift(OsStr::from_bytes(&anchor.path).into()))
    }

    /// What the journal spoke for when it was given up for a missing anchor, if nothing else has befallen it since. One
    /// that is salvaged from damage counts its batches anew.
    pub(super) fn adrift(&self) -> Option<Round> {
        let is_same = |it: &&Stamp| it.progress.life == self.journal.life && it.progress <= self.journal;
        self.stamp.as_ref().filter(is_same)?.adrift
    }

    /// Whether the machine may have been put back since the node last got past its fence. A container has its host's boot,
    /// so only the runtime folder shows that it is the same one. Only a node's start has stamped a folder there.
    pub(super) fn is_rebooted(&self) -> bool {
        let is_of_a_start = |it: &Stamp| !it.is_unused && !it.ancestors.is_empty();
        self.has_new_boot() || !self.is_witnessed && self.stamp.as_ref().is_some_and(is_of_a_start)
    }

    /// A journal that has lost both its stamps cannot show that the boot is the same.
    fn has_new_boot(&self) -> bool {
        self.stamp.as_ref().map_or(self.journal.life > 0, |stamp| stamp.boot != self.boot)
    }

    /// An outer stamp that has seen this node vote in this network.
    pub(super) fn trace_of_vote(&self) -> Option<PathBuf> {
        self.legible().find(|(_, it)| it.voted > Progress::default()).map(|(outer, _)| outer.path.clone())
    }

    /// The last vote that any outer stamp has seen.
    pub(super) fn voted(&self) -> Progress {
        self.legible().map(|(_, it)| it.voted).max().unwrap_or_default()
    }

    /// The ancestors of a life that begins now, oldest first. Its journal holds all these votes, or counts as lost.
    pub(super) fn ancestors(&self) -> Vec<Progress> {
        let mut all = Vec::from_iter(self.history());
        all.sort();
        all.dedup();
        all.drain(..all.len().saturating_sub(ANCESTORS_MAX));
        all.extend(self.legible().map(|(_, it)| it.voted));
        all.sort_by_key(|it| (it.life, std::cmp::Reverse(it.batch)));
        all.dedup_by_key(|it| it.life);
        all
    }

    /// Whether the folder's history has this vote. One from before all that it remembers is in a stamp that was long out of
    /// reach: a later life on another folder would be above the last vote that both have seen, which is remembered.
    fn answers_for(&self, vote: Progress) -> bool {
        vote == Progress::default()
            || self.history().any(|end| end.life == vote.life && end.batch >= vote.batch)
            || self.stamp.is_some() && self.history().all(|end| end.life > vote.life)
    }

    /// Where each life that the folder remembers has ended. A start names its life in the journal before it does in a stamp.
    fn history(&self) -> impl Iterator<Item = Progress> {
        let stamped = self.stamp.iter().flat_map(|stamp| {
            stamp.ancestors.iter().copied().chain([Progress { life: stamp.progress.life, ..self.journal }])
        });
        stamped.chain([self.journal])
    }

    fn legible(&self) -> impl Iterator<Item = (&Outer, &OuterStamp)> {
        self.outer.iter().filter_map(|outer| Some((outer, outer.stamp.as_ref()?)))
    }
}

/// What either side does not know shows nothing.
fn differ<T: PartialEq>(then: Option<T>, now: Option<T>) -> bool {
    then.zip(now).is_some_and(|(then, now)| then != now)
}
