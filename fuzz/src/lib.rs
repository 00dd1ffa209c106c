//! Fuzz targets. `fuzz/run` drives them with libFuzzer, and `cargo test` replays what it has found.
//!
//! No target may panic on any bytes. Most check more: that what decodes encodes to the same bytes, or
//! that nothing verifies but what was signed.

mod ed25519;
mod epochs;
mod files;
mod folders;
mod gauge;
mod history;
mod node;
mod pairing;
mod radio;
mod store;
mod typed;
mod updates;
mod wire;

use std::sync::LazyLock;

use tidewatch_proof::{Entry, Payload, Seal, Valley};
use tidewatch_puppet::{head, reading};

/// One thing to fuzz.
pub struct Target {
    /// Its name, and that of its corpus.
    pub name: &'static str,
    /// Takes any bytes. Returns whether they were accepted, so that seeds which have gone stale show.
    pub run: fn(&[u8]) -> bool,
    /// Valid inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

/// Every target.
pub const TARGETS: [Target; 30] = [
    Target { name: "node", run: node::run, seeds: node::seeds },
    Target { name: "sleeper", run: epochs::sleeper, seeds: epochs::sleeper_seeds },
    Target { name: "change", run: epochs::change, seeds: epochs::change_seeds },
    Target { name: "datagram", run: wire::datagram, seeds: wire::datagram_seeds },
    Target { name: "entries", run: wire::entries, seeds: wire::entries_seeds },
    Target { name: "proofs", run: wire::proofs, seeds: wire::proofs_seeds },
    Target { name: "api", run: wire::api, seeds: wire::api_seeds },
    Target { name: "updates", run: updates::run, seeds: updates::seeds },
    Target { name: "frames", run: wire::frames, seeds: wire::frames_seeds },
    Target { name: "history", run: history::run, seeds: history::seeds },
    Target { name: "coap", run: radio::coap, seeds: radio::coap_seeds },
    Target { name: "firmware", run: radio::firmware, seeds: radio::firmware_seeds },
    Target { name: "archive", run: folders::archive, seeds: folders::splice_seeds },
    Target { name: "columns", run: folders::columns, seeds: folders::columns_seeds },
    Target { name: "spool", run: folders::spool, seeds: folders::splice_seeds },
    Target { name: "bookmark", run: folders::bookmark, seeds: folders::bookmark_seeds },
    Target { name: "follower", run: files::follower, seeds: files::follower_seeds },
    Target { name: "store", run: store::run, seeds: store::seeds },
    Target { name: "roster", run: files::roster, seeds: files::roster_seeds },
    Target { name: "settings", run: files::settings, seeds: files::settings_seeds },
    Target { name: "words", run: typed::words, seeds: typed::words_seeds },
    Target { name: "list", run: typed::list, seeds: typed::list_seeds },
    Target { name: "values", run: gauge::values, seeds: gauge::values_seeds },
    Target { name: "declared", run: gauge::declared, seeds: gauge::declared_seeds },
    Target { name: "broker", run: gauge::broker, seeds: gauge::broker_seeds },
    Target { name: "record", run: files::record, seeds: files::record_seeds },
    Target { name: "signatures", run: ed25519::signatures, seeds: ed25519::signatures_seeds },
    Target { name: "sums", run: ed25519::sums, seeds: ed25519::sums_seeds },
    Target { name: "pairings", run: pairing::pairings, seeds: pairing::pairings_seeds },
    Target { name: "votes", run: pairing::votes, seeds: pairing::votes_seeds },
];

/// Real keys, and all that they have ever signed.
struct Truth {
    valley: Valley,
    log: Vec<Entry>,
    seal: Seal,
}

static TRUTH: LazyLock<Truth> = LazyLock::new(|| {
    let valley = Valley::new([1; 32], 4, 4).expect("four nodes make a valley");
    let sign = |payload: Payload| valley.sensors[0].sign(&valley.roster.params().network, &payload);
    let log = (1..=3)
        .map(|number| sign(reading(0, number).payloads().next().expect("it is a reading")))
        .collect::<Result<Vec<_>, _>>();
    let log = log.expect("a reading can be signed");
    Truth { seal: valley.seal(head(1, &log)), valley, log }
});

fn encode(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

/// Flips these bits of the bytes at these places.
fn flip(bytes: &mut [u8], flips: &[(u16, u8)]) {
    for &(at, bits) in flips {
        if let Some(byte) = bytes.get_mut(usize::from(at)) {
            *byte ^= bits;
        }
    }
}
