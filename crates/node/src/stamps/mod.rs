//! Telling the folder that a node last ran on from any other, which may lack votes that it has cast.
//!
//! A copy has all of a folder's bytes, so a *stamp* rests on two things that a copy does not carry:
//!
//! - **Its own file's birth time,** and the machine's id. The file is made anew as the journal goes on, so an old stamp that
//!   is written over a new one is in the wrong file too.
//! - **Witnesses** outside the folder, which say how far it had come at the last vote. They show a snapshot of the volume, and an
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
use crate::Node;
use crate::syncer::Stopping;

/// That of a folder which has been stamped only once.
const FIRST_SERIAL: u64 = 2;

/// A node's stamps as they were found. Its folder must be locked.
pub(crate) struct Stamps {
    owner: Hash,
    pair: Pair,
    witness: Option<(Stamp, PathBuf)>,
}

/// Why a folder may not be the one that the node last ran on.
#[derive(Debug, thiserror::Error)]
enum Doubt {
    #[error("is older than the one that this node last ran on, as {} shows", .0.display())]
    Older(PathBuf),
    #[error("was made by `init`, though this node has voted before, as {} shows", .0.display())]
    BegunAgain(PathBuf),
    #[error("has a journal that is older than its stamps")]
    Mixed,
    #[error("is a copy, or has been written over with one")]
    Copy,
    #[error("was last used on another machine")]
    Foreign,
}

/// Stands for the network and the node's key.
fn owner(node: &Node) -> Hash {
    *blake3::keyed_hash(&node.roster.params().network, &node.secret.public().key).as_bytes()
}

impl Stamps {
    pub(crate) fn read(node: &Node) -> io::Result<Self> {
        let owner = owner(node);
        let pair = Pair::read(&node.config.data, &owner);
        let places = witnesses::places(&node.config, &owner, pair.newer().lineage)?;
        Ok(Self { owner, pair, witness: witnesses::newest(places, &owner) })
    }

    /// A witness that has seen this node vote in this network, if there is one.
    pub(crate) fn witness_of_vote(&self) -> Option<&PathBuf> {
        self.witness.as_ref().filter(|(stamp, _)| stamp.progress > Progress::default()).map(|(_, path)| path)
    }

    /// Has a new folder outrank all that came before it. It may be copied within this machine until its first start.
    pub(crate) fn declare_first_boot(mut self, store: &mut Store) -> io::Result<()> {
        let progress = self.next_life(store)?;
        let lineage = self.newest().lineage.or_else(|| Some(rand::random()));
        self.renew(Stamp { progress, lineage, ..Stamp::default() }, false)
    }

    /// Takes the operator's word that this is the folder which the node last ran on, unless a stamp shows otherwise.
    pub(crate) fn accept_move(mut self, store: &Store) -> io::Result<()> {
        if let Some(doubt) = self.outdated(store)? {
            return Err(io::Error::other(format!(
                "the folder {doubt}. Move the newest one here, or start the node on this one, and it will catch up"
            )));
        }
        // The life stays, so that a witness which only the service can reach still has its say.
        let (stamp, is_unused) = (self.pair.newer(), self.is_unused());
        if is_unused {
            self.pair.count_anew();
        }
        self.renew(stamp, !is_unused)
    }

    /// Gives up the journal if the folder is in doubt, and stamps it from now on.
    pub(crate) fn begin_life(
        mut self,
        node: &Node,
        (store, recovered): (&mut Store, &mut Recovered),
        stopping: &Stopping,
    ) -> io::Result<()> {
        let doubt = self.outdated(store)?.or_else(|| self.displaced()).or_else(|| self.begun_again(store));
        if let Some(doubt) = doubt.filter(|_| *recovered != Recovered::Lost) {
            warn!(
                "The data folder {doubt}. It may lack votes, so its journal counts as lost, and the node catches up before \
                 it votes. See \"Copies and moves\" in docs/storage.md."
            );
            // This is durable before the new stamps end the doubt.
            disown_journal(store, recovered)?;
        }
        let lineage = self.pair.newer().lineage.or(self.newest().lineage).or_else(|| Some(rand::random()));
        let progress = self.next_life(store)?;
        self.renew(Stamp { progress, lineage, ..Stamp::default() }, true)?;
        let voted = self.witness.map(|(stamp, _)| stamp.progress).unwrap_or_default();
        let places = witnesses::places(&node.config, &self.owner, lineage)?;
        let stamper = Stamper::spawn(self.pair, (places, voted), stopping)?;
        store.watch_batches(move |batch, has_vote| stamper.note(batch, has_vote));
        Ok(())
    }

    fn outdated(&self, store: &Store) -> io::Result<Option<Doubt>> {
        let stamped = self.pair.newer().progress;
        let found = Progress { life: store.life()?, batch: store.last_batch() };
        Ok(match &self.witness {
            Some((witness, path)) if witness.progress > found && !self.is_misdated(witness) => {
                Some(Doubt::Older(path.clone()))
            }
            _ => (stamped > found).then_some(Doubt::Mixed),
        })
    }

    /// Whether a witness is from before this new folder, and outranks it only because its clock was ahead. It is then of another
    /// lineage, since whoever made the folder could not see it, and is dated after the present, which the folder is not.
    fn is_misdated(&self, witness: &Stamp) -> bool {
        let own = self.pair.newer();
        self.is_unused()
            && own.lineage.is_some_and(|lineage| witness.lineage != Some(lineage))
            && (own.progress.life..witness.progress.life).contains(&now_ms())
    }

    /// `init` refuses a node that has voted, but may not see the witness. A restore's journal is not empty.
    fn begun_again(&self, store: &Store) -> Option<Doubt> {
        let is_first_journal = self.is_unused() && store.last_batch() == 0;
        self.witness_of_vote().filter(|_| is_first_journal).cloned().map(Doubt::BegunAgain)
    }

    /// Whether a command has made the folder, and no node has started on it.
    fn is_unused(&self) -> bool {
        self.pair.newer().birth.is_none() && self.pair.newer().serial == FIRST_SERIAL
    }

    fn displaced(&self) -> Option<Doubt> {
        let is_foreign = self.pair.newer().machine.zip(machine()).is_some_and(|(then, now)| then != now);
        is_foreign.then_some(Doubt::Foreign).or(self.pair.is_copy().then_some(Doubt::Copy))
    }

    fn newest(&self) -> Stamp {
        let witness = self.witness.as_ref().map(|(stamp, _)| *stamp).unwrap_or_default();
        std::cmp::max_by_key(self.pair.newer(), witness, |stamp| (stamp.progress, stamp.is_trust_spent))
    }

    /// Notes a new life in the journal, before any stamp names it. The clock only serves to pass witnesses that are out
    /// of this process's reach.
    fn next_life(&self, store: &mut Store) -> io::Result<Progress> {
        let life = now_ms().max(self.newest().progress.life.max(store.life()?) + 1);
        store.set_life(life).map(|()| Progress { life, batch: store.last_batch() })
    }

    fn renew(&mut self, stamp: Stamp, is_bound: bool) -> io::Result<()> {
        let stamp = Stamp { owner: self.owner, machine: machine(), ..stamp };
        (0..2).try_for_each(|_| self.pair.renew(stamp, is_bound)).map_err(|error| {
            let advice = "Check the disk, its free room and the folder's owner, then start the node again";
            io::Error::new(error.kind(), format!("cannot write the folder's stamps: {error}. {advice}"))
        })
    }
}

fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
