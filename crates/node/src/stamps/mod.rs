//! Telling the folder that a node last ran on from any other, which may lack votes that it has cast.
//!
//! A copy has all of a folder's bytes, so a *stamp* rests on two things that a copy does not carry:
//!
//! - **Its own file's birth time,** and the machine's id. The file is made anew as the journal goes on, so an old stamp that
//!   is written over a new one is in the wrong file too.
//! - **Witnesses** outside the folder, which say how far the journal had come. They show a snapshot of the volume, and an
//!   original that was set aside while the node ran on a copy.
//!
//! A folder that fails either test has a lost journal. Nothing in it is deleted.

mod pair;
mod stamp;
mod stamper;
mod witnesses;

use std::io;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use tidewatch_proof::Hash;
use tidewatch_protocol::{Recovered, disown_journal};
use tidewatch_store::Store;
use tracing::warn;

use self::pair::Pair;
use self::stamp::{Progress, Stamp, machine};
use self::stamper::Stamper;
use self::witnesses::Places;
use crate::Node;
use crate::syncer::Stopping;

/// A node's stamps as they were found. Its folder must be locked.
pub(crate) struct Stamps {
    owner: Hash,
    pair: Pair,
    places: Places,
    witness: Option<(Stamp, PathBuf)>,
}

/// Why a folder may not be the one that the node last ran on.
#[derive(Debug, thiserror::Error)]
enum Doubt {
    #[error("is older than the one that this node last ran on, as {} shows", .0.display())]
    Older(PathBuf),
    #[error("has a journal that is older than its stamps")]
    Mixed,
    #[error("is a copy, or has been written over with one")]
    Copy,
    #[error("was last used on another machine")]
    Foreign,
}

impl Stamps {
    pub(crate) fn read(node: &Node) -> io::Result<Self> {
        let owner = *blake3::keyed_hash(&node.roster.params().network, &node.secret.public().key).as_bytes();
        let places = Places::of(&node.config, &owner)?;
        let pair = Pair::read(&node.config.data, &owner).map_err(explain("read"))?;
        Ok(Self { owner, pair, witness: places.newest(&owner), places })
    }

    /// Has a new folder outrank all that came before it. It may be copied within this machine until its first start.
    pub(crate) fn declare_first_boot(mut self) -> io::Result<()> {
        self.renew(Progress { life: self.next_life(), batch: 0 }, false, false)
    }

    /// Takes the operator's word that this is the folder which the node last ran on, unless a stamp shows otherwise.
    pub(crate) fn accept_move(mut self, store: &Store) -> io::Result<()> {
        if let Some(doubt) = self.outdated(store) {
            return Err(io::Error::other(format!(
                "the folder {doubt}. Move the newest one here, or start the node on this one, and it will catch up"
            )));
        }
        // The life stays, so that a witness which only the service can reach still has its say.
        let Stamp { progress, is_trust_spent, .. } = self.pair.newer();
        self.renew(progress, is_trust_spent, true)
    }

    /// Gives up the journal if the folder is in doubt, and stamps it from now on. Returns whether `trust_lost_journal` holds.
    pub(crate) fn begin_life(
        mut self,
        node: &Node,
        (store, recovered): (&mut Store, &mut Recovered),
        stopping: Stopping,
    ) -> io::Result<bool> {
        let doubt = self.outdated(store).or_else(|| self.displaced());
        if let Some(doubt) = doubt.filter(|_| *recovered != Recovered::Lost) {
            warn!(
                "The data folder {doubt}. It may lack votes, so its journal counts as lost, and the node catches up before \
                 it votes. See \"Copies and moves\" in docs/storage.md."
            );
            // This is durable before the new stamps end the doubt.
            disown_journal(store, recovered)?;
        }
        let is_trust_spent = node.config.trust_lost_journal && self.newest().is_trust_spent;
        self.renew(Progress { life: self.next_life(), batch: store.last_batch() }, is_trust_spent, true)?;
        let witnesses = self.places.open();
        if witnesses.write(&self.pair.newer()) == 0 {
            warn!(
                "The node can write neither beside its key nor in its user's cache, so it would not notice if its volume \
                 were put back from a snapshot. Set `XDG_CACHE_HOME` to a folder on another volume."
            );
        }
        let stamper = Stamper::spawn(self.pair, witnesses, node.bridge.clone(), stopping)?;
        store.watch_batches(move |batch| stamper.note(batch));
        Ok(node.config.trust_lost_journal && !is_trust_spent)
    }

    fn outdated(&self, store: &Store) -> Option<Doubt> {
        let stamped = self.pair.newer().progress;
        let found = Progress { batch: store.last_batch(), ..stamped };
        match &self.witness {
            Some((witness, path)) if witness.progress > found => Some(Doubt::Older(path.clone())),
            _ => (stamped > found).then_some(Doubt::Mixed),
        }
    }

    fn displaced(&self) -> Option<Doubt> {
        let is_foreign = self.pair.newer().machine.zip(machine()).is_some_and(|(then, now)| then != now);
        is_foreign.then_some(Doubt::Foreign).or(self.pair.is_copy().then_some(Doubt::Copy))
    }

    fn newest(&self) -> Stamp {
        let witness = self.witness.as_ref().map(|(stamp, _)| *stamp).unwrap_or_default();
        std::cmp::max_by_key(self.pair.newer(), witness, |stamp| (stamp.progress, stamp.is_trust_spent))
    }

    /// The clock only serves to pass witnesses that are out of this process's reach.
    fn next_life(&self) -> u64 {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        now.max(self.newest().progress.life + 1)
    }

    fn renew(&mut self, progress: Progress, is_trust_spent: bool, is_bound: bool) -> io::Result<()> {
        let stamp =
            Stamp { owner: self.owner, progress, machine: machine(), is_trust_spent, ..Stamp::default() };
        (0..2).try_for_each(|_| self.pair.renew(stamp, is_bound)).map_err(explain("write"))
    }
}

fn explain(action: &str) -> impl FnOnce(io::Error) -> io::Error {
    move |error| {
        let advice = "Check the disk, its free room and the folder's owner, then start the node again";
        io::Error::new(error.kind(), format!("cannot {action} the folder's stamps: {error}. {advice}"))
    }
}
