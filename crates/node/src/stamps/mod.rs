//! Telling the folder that a node last voted on from any other, which may lack some of its votes.
//!
//! A copy has all of a folder's bytes, so the *stamps* rest on what a copy does not carry:
//!
//! - **Those in the folder** name their own file's birth time, and the machine. The file is made anew as the journal goes
//!   on, so an old stamp that is written over a new one is in the wrong file too.
//! - **Outer stamps** name the life and the batch of the last vote. They show a snapshot of the volume, and an original
//!   that was set aside while the node ran on a copy. The folder names one of them as its *anchor*, and misses it if the
//!   snapshot is put back in a new container.
//!
//! [`findings`] has the rules. A folder that fails one has a lost journal, and nothing in it is deleted.

mod findings;
mod host;
mod migrate;
mod pair;
mod stamp;
mod stamper;
#[cfg(test)]
mod tests;

use std::io;
use std::num::NonZeroU32;
use std::path::PathBuf;

use tidewatch_protocol::{Log, Recovered, disown_journal, journal_memory, reset_journal};
use tidewatch_store::Store;
use tracing::warn;

use self::findings::{Doubt, Findings, Outer};
use self::host::{Host, Place};
pub(crate) use self::host::{beside_key, mark_new_key};
use self::pair::Pair;
use self::stamp::{Kind, OuterStamp, Progress, Stamp};
use crate::Node;

/// A node's stamps as they were found. Its folder must be locked.
pub(crate) struct Stamps {
    host: Host,
    pair: Pair,
    found: Findings,
}

/// The stamps of a life that has just begun.
pub(crate) struct Life {
    /// Whether the machine has been rebooted, or the container made anew, since the node last got past its fence.
    pub(crate) is_rebooted: bool,
    host: Host,
    pair: Pair,
    stamp: Stamp,
    outer: OuterStamp,
}

impl Stamps {
    pub(crate) fn read(node: &Node, store: &Store) -> io::Result<Self> {
        Self::read_on(Host::of(node)?, store)
    }

    /// Whether a command has made the node's folder, and no node has started on it.
    pub(crate) fn is_unused(node: &Node) -> io::Result<bool> {
        Ok(Pair::read(&Host::of(node)?)?.newer().is_some_and(|it| it.is_unused))
    }

    fn read_on(host: Host, store: &Store) -> io::Result<Self> {
        let pair = Pair::read(&host)?;
        let former = pair.newer().and_then(|stamp| stamp.anchor.as_ref()).map(|it| host.place_of(it));
        let outer = host.places(pair.newer()).into_iter().chain(former).filter_map(|place| {
            let stamp = Place::read(&*place.open()?, &host.owner);
            Some(Outer { path: place.path, kind: place.kind, stamp })
        });
        let outer = Vec::from_iter(outer);
        let is_witness = |it: &Outer| {
            it.kind == Kind::ByLineage && host.runtime.as_ref().is_some_and(|run| it.path.starts_with(run))
        };
        let found = Findings {
            is_witnessed: outer.iter().any(is_witness),
            stamp: pair.newer().cloned(),
            birth: pair.birth(),
            journal: Progress { life: store.life()?, batch: store.last_batch() },
            has_entries: store.frontier().size() > 0,
            outer,
            machine: host.machine,
            boot: host.boot,
        };
        Ok(Self { host, pair, found })
    }

    /// A stamp that has seen this node vote in this network, if there is one.
    pub(crate) fn trace_of_vote(&self) -> Option<PathBuf> {
        self.found.trace_of_vote()
    }

    /// Has a new folder outrank all that came before it. It may be copied within this machine until its first start.
    pub(crate) fn declare_first_boot(mut self, store: &mut Store) -> io::Result<()> {
        let stamp = Stamp { is_unused: true, boot: self.host.boot, ..self.next_life(store)? };
        (0..2).try_for_each(|_| self.renew(&stamp))
    }

    /// Takes the operator's word that this is the folder which the node last ran on, unless a stamp shows otherwise.
    pub(crate) fn accept_move(mut self, store: &mut Store, recovered: &Recovered) -> io::Result<()> {
        self.found.bring_restore_home();
        if let Some(doubt) = self.found.outdated().filter(|it| !matches!(it, Doubt::BegunAgain(_))) {
            return Err(io::Error::other(format!(
                "the folder {doubt}. Move the newest one here, or start the node on this one, and it will catch up"
            )));
        }
        // A vote for a restore gives up the journal until the first start under the restored roster.
        if journal_memory(recovered).is_none() && !self.found.is_restored() {
            let refusal = "its journal is lost, as it is once the node has been started on a copy. Copy the whole of the old folder again";
            reset_journal(store, Some(self.found.adrift().ok_or_else(|| io::Error::other(refusal))?))?;
        }
        // The life stays, so that a stamp which only the service can reach still has its say.
        let (owner, progress, boot) = (self.host.owner, self.found.journal, self.host.boot);
        let blank = || Stamp { owner, lineage: rand::random(), progress, boot, ..Stamp::default() };
        let stamp = self.found.stamp.take().unwrap_or_else(blank);
        let stamp = Stamp { machine: self.host.machine, anchor: None, adrift: None, ..stamp };
        (0..2).try_for_each(|_| self.renew(&stamp))
    }

    /// Gives up the journal if the folder is in doubt, and stamps the start.
    pub(crate) fn begin_life(mut self, store: &mut Store, recovered: &mut Recovered) -> io::Result<Life> {
        let (doubt, is_rebooted) = (self.found.doubt(), self.found.is_rebooted());
        let last = self.found.stamp.clone();
        let misses_anchor = matches!(doubt, Some(Doubt::Adrift(_)));
        let adrift = match journal_memory(recovered) {
            Some(above) => misses_anchor.then_some(above),
            None => self.found.adrift().filter(|_| misses_anchor || doubt.is_none()),
        };
        if let Some(doubt) = doubt.filter(|_| *recovered != Recovered::Lost) {
            warn!(
                "The data folder {doubt}. It may lack votes, so its journal counts as lost, and the node catches up before \
                 it votes. See \"Copies and moves\" in docs/storage.md."
            );
            // This is durable before the new stamps end the doubt.
            disown_journal(store, recovered)?;
        }
        // The stamp names this boot only once the node has got past its fence.
        let boot = self.host.boot.filter(|_| !is_rebooted);
        let mut stamp = Stamp { boot, adrift, ..self.next_life(store)? };
        // A new lineage keeps the same snapshot from finding an anchor if it is put back again.
        if let Some(last) = last.filter(|_| !misses_anchor) {
            (stamp.lineage, stamp.anchor) = (last.lineage, last.anchor);
        }
        // The folder answers for a vote before it passes that on, and names an anchor only once that is durable.
        self.renew(&stamp)?;
        let outer = OuterStamp { owner: stamp.owner, lineage: stamp.lineage, voted: self.found.voted() };
        let written = self.host.places(Some(&stamp)).into_iter().filter(|it| it.write(&outer, false).is_ok());
        stamp.anchor = written.filter_map(|place| place.as_anchor()).max_by_key(|it| it.kind);
        self.renew(&stamp)?;
        if stamp.anchor.as_ref().is_none_or(|it| it.kind < Kind::ByLineage) {
            warn!(
                "The node cannot write in its user's cache, so it may not notice if its volume is put back from a \
                 snapshot. Set `CACHE_DIRECTORY` to a lasting folder on another volume."
            );
        }
        if self.pair.birth().is_none() {
            warn!(
                "The data folder's file system has no birth times, so only the stamps outside it can show a copy."
            );
        }
        Ok(Life { is_rebooted, host: self.host, pair: self.pair, stamp, outer })
    }

    /// Notes a new life in the journal, before any stamp names it. Its stamp is that of a folder with no past.
    fn next_life(&self, store: &mut Store) -> io::Result<Stamp> {
        let ancestors = self.found.ancestors();
        let life = ancestors.last().map_or(0, |it| it.life) + u64::from(rand::random::<NonZeroU32>().get());
        store.set_life(life)?;
        Ok(Stamp {
            owner: self.host.owner,
            lineage: rand::random(),
            progress: Progress { life, batch: store.last_batch() },
            ancestors,
            machine: self.host.machine,
            ..Stamp::default()
        })
    }

    fn renew(&mut self, stamp: &Stamp) -> io::Result<()> {
        self.pair.renew(stamp).map_err(|error| {
            let advice = "Check the disk, its free room and the folder's owner, then start the node again";
            io::Error::new(error.kind(), format!("cannot write the folder's stamps: {error}. {advice}"))
        })
    }
}
