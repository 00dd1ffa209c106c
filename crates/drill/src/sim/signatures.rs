//! All the valley's keys, real or not, in the shape that each user of them needs.

use std::sync::Arc;

use parking_lot::RwLock;
use tidewatch_client::{SealCache, Verifier};
use tidewatch_proof::{Entry, NodeId, Params, Roster, Seal, Signable, Valley, epoch_of};
use tidewatch_protocol::{Keys, RosterKeys};

use super::stand_in::{StandIn, StandInKeys};
use crate::check;
use crate::load::Sign;
use crate::scenario::Scenario;

const WELL_FORMED: &str = "the load signs only well-formed payloads";

pub(super) struct Signatures {
    /// The first roster, and its secrets.
    pub(super) roster: Arc<Roster>,
    pub(super) valley: Valley,
    seed: [u8; 32],
    is_real: bool,
    /// The clients' checks in each epoch. They learn of a new roster as soon as any node has it.
    clients: RwLock<Vec<Arc<dyn Verifier>>>,
}

impl Signatures {
    /// If they are real, they are the keys that a drill of the same scenario has.
    pub(super) fn new(scenario: &Scenario, is_real: bool) -> tidewatch_proof::Result<Self> {
        let seed = scenario.key_seed();
        let mut valley = scenario.valley(|_| {})?;
        if !is_real {
            let params = Params { network: seed, seated_in: 0, ..valley.roster.params() };
            valley.roster = valley.roster.with_params(params);
        }
        Ok(Self {
            roster: Arc::new(valley.roster.clone()),
            valley,
            seed,
            is_real,
            clients: RwLock::default(),
        })
    }

    /// The keys of the node that has this number in the directory.
    pub(super) fn node(&self, roster: &Arc<Roster>, number: NodeId) -> Arc<dyn Keys> {
        match self.is_real {
            true => Arc::new(RosterKeys::new(roster.clone(), Valley::node_secret(&self.seed, number))),
            false => Arc::new(StandInKeys::new(roster.clone(), number)),
        }
    }

    pub(super) fn sensors(self: &Arc<Self>) -> Sign {
        if !self.is_real {
            return Arc::new(|payload| StandIn::sign_entry(payload).expect(WELL_FORMED));
        }
        let this = self.clone();
        Arc::new(move |payload: &dyn Signable| {
            let id = Entry::new(payload, [0; 64]).expect(WELL_FORMED).sensor();
            let secret = this
                .valley
                .sensors
                .get(id.index())
                .cloned()
                .unwrap_or_else(|| Valley::sensor_secret(&this.seed, id));
            secret.sign(&this.roster.params().network, payload).expect(WELL_FORMED)
        })
    }

    /// Gives clients the next roster, and returns the checker's means to verify under it.
    pub(super) fn begin_epoch(&self, roster: &Arc<Roster>) -> Arc<dyn check::Verifier> {
        if self.is_real {
            self.clients.write().push(Arc::new(SealCache::new(roster.clone())));
            return roster.clone();
        }
        let public = Arc::new(StandIn::new(roster.clone()));
        self.clients.write().push(public.clone());
        public
    }
}

impl Verifier for Signatures {
    fn seal(&self, seal: &Seal) -> Option<Seal> {
        self.clients.read().get(epoch_of(seal.head.round) as usize - 1)?.seal(seal)
    }

    fn params(&self) -> Option<Params> {
        self.clients.read().last()?.params()
    }

    fn entry(&self, entry: &Entry) -> bool {
        self.clients.read().iter().any(|verifier| verifier.entry(entry))
    }
}
