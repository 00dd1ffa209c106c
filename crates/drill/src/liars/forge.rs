//! `forge`: tries every way to get a reading into the log that its sensor never signed.
//!
//! A forgery bears the number that the log wants next, so only its signature stands in its way. It goes
//! into the liar's own vertices, which earns no ban, and into offers and pleas. As a relay the liar
//! tampers with shards, for a part of the valley only, so that the rest still listen to it. It tells
//! sensors that their readings are bad.

use rand::seq::IndexedRandom;
use rand::{Rng, RngCore};
use tidewatch_proof::{Entry, NodeId, Payload, SensorId};
use tidewatch_protocol::Refusal;
use tidewatch_protocol::coding::Shard;
use tidewatch_protocol::message::{Bare, Message};

use super::{Draft, Kit, Trick};

/// The share of peers that are sent false shards.
const TAMPERED_SHARE: f64 = 0.25;

/// The odds that a sensor is refused, and that its entry is pleaded in a false form.
const REFUSAL_ODDS: f64 = 0.5;
const PLEA_ODDS: f64 = 0.02;

const FALSE_REFUSALS: [Refusal; 4] =
    [Refusal::BadSignature, Refusal::UnknownSensor, Refusal::AlreadyLogged, Refusal::TooFarAhead { next: 1 }];

#[derive(Default)]
pub(super) struct Forge {
    /// The last entry seen, to forge from when a vertex has none.
    model: Option<Entry>,
}

impl Trick for Forge {
    fn say(&mut self, kit: &mut Kit, to: NodeId, mut message: Message) {
        match &mut message {
            Message::Offer(entries) => {
                entries.iter_mut().for_each(|entry| *entry = forge(kit, entry));
                kit.lied();
            }
            Message::Shard(_, _, Shard { data, .. }) | Message::Bare(Bare { data, .. })
                if kit.band.draw("tampered", [to.0.into(), 0]) < TAMPERED_SHARE =>
            {
                data.iter_mut().for_each(|byte| *byte ^= 1);
                kit.lied();
            }
            _ => {}
        }
        kit.send(to, &message);
    }

    fn take_over(&mut self, kit: &mut Kit, draft: Draft) -> bool {
        let mut entries = draft.entries().to_vec();
        entries.extend(self.model.take().filter(|_| entries.is_empty()));
        if entries.is_empty() {
            return false;
        }
        // One among many is the hardest for a batch check to notice.
        let place = kit.rng.random_range(0..entries.len());
        entries[place] = forge(kit, &entries[place]);
        let forged = draft.rewrite(kit, |body| body.entries = entries);
        forged.spread(kit, kit.now, forged.all_shards());
        kit.lied();
        true
    }

    fn answer(&mut self, kit: &mut Kit, entry: &Entry) -> Option<Result<(), Refusal>> {
        self.model = Some(entry.clone());
        if kit.rng.random_bool(PLEA_ODDS) {
            let (plea, peer) = (Message::Plea(forge(kit, entry)), *kit.band.correct().choose(&mut kit.rng)?);
            kit.send(peer, &plea);
        }
        let refusal = *FALSE_REFUSALS.choose(&mut kit.rng)?;
        kit.rng.random_bool(REFUSAL_ODDS).then(|| {
            kit.lied();
            Err(refusal)
        })
    }
}

/// Other values under the old signature, or under noise, or a reading of a sensor that does not exist.
fn forge(kit: &mut Kit, entry: &Entry) -> Entry {
    let (Some(mut payload), mut signature) = (entry.payloads().next(), entry.signature()) else {
        return entry.clone();
    };
    match (&mut payload, kit.rng.random_range(0..8)) {
        (Payload::Reading(reading), 0) => reading.sensor = SensorId(kit.params.sensors as u32),
        (Payload::Reading(reading), 1..6) => reading.measurements[0].value ^= 0x4000,
        _ => kit.rng.fill_bytes(&mut signature),
    }
    Entry::new(&payload, signature).unwrap_or_else(|_| entry.clone())
}
