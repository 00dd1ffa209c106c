//! The firmware's gauge against published vectors and scripted nodes. `crates/firmware-c/check` tries it on real ones.
#![allow(clippy::unwrap_used)]

mod archives;
mod chains;
mod copies;
mod link;
mod outages;
mod tags;
mod vectors;
mod world;

use std::cell::Cell;
use std::time::Duration;

use tidewatch_firmware::{Entry, Settings, Spool, VoteKey, expand_key};
use tidewatch_proof::{Kind, Measurement, Payload, Reading, Receipt, Roster, SensorId, Valley};

#[derive(Default, Clone)]
struct Memory {
    /// `None` where an entry is damaged.
    entries: Vec<Option<Entry>>,
    released: u64,
    /// What a power cut leaves of that.
    durably_released: u64,
    is_broken: Cell<bool>,
    /// A place that cannot be read for now.
    unreadable: Cell<u64>,
}

/// For sensor 0, with one address, on a link whose round trip takes 140 ms at most.
const SETTINGS: Settings = Settings {
    sensor: 0,
    addresses: 1,
    answer_wait: Duration::from_millis(180),
    bytes_per_s: u32::MAX,
    receipt_interval: Duration::ZERO,
    first_id: 0,
};

impl Spool for Memory {
    fn last(&self) -> u64 {
        self.entries.len() as u64
    }

    fn append(&mut self, entry: &Entry, released: u64) -> bool {
        if !self.is_broken.get() {
            self.entries.push(Some(entry.clone()));
            (self.released, self.durably_released) = (released, released);
        }
        !self.is_broken.get()
    }

    fn read(&self, place: u64) -> Option<Entry> {
        self.entries[place as usize - 1].clone().filter(|_| place != self.unreadable.get())
    }

    fn released(&self) -> u64 {
        self.released
    }

    fn release(&mut self, place: u64) {
        self.released = place;
    }
}

fn vote_keys(roster: &Roster) -> Vec<VoteKey> {
    roster.nodes().iter().map(|node| expand_key(&node.keys.vote_key).unwrap()).collect()
}

fn reading(valley: &Valley, number: u64, value: i32) -> tidewatch_proof::Entry {
    let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: -3, value }];
    let reading = Payload::Reading(Reading { sensor: SensorId(0), number, time_ms: 0, measurements });
    valley.sensors[0].sign(&valley.roster.params().network, &reading).unwrap()
}

fn proof(Receipt { index, path, seal, .. }: &Receipt) -> Vec<u8> {
    let numbers = [*index, seal.head.round, seal.head.size].map(u64::to_le_bytes);
    [numbers.as_flattened(), &seal.signature.0, seal.signers.bytes(), path.as_flattened()].concat()
}
