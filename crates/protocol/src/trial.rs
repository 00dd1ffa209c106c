//! A trial's switches and its trace. Neither belongs in a release.
//!
//! With `TW_TRACE=FILE`, a simulation writes one record of eight 32-bit words for each [`mark`].
//! `experiments/anatomy/anatomy.py` reads them.

use std::io::Write;
use std::sync::{LazyLock, Mutex, OnceLock};

use tidewatch_proof::NodeId;

use crate::Time;
use crate::message::encode;
use crate::vote::{Stage, Statement};

/// The number in an environment variable, or a default.
#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| {
            std::env::var($name).map_or($default as f64, |text| text.parse().expect($name))
        });
        *VALUE
    }};
}

/// Whether an environment variable holds a number other than 0.
#[macro_export]
macro_rules! on {
    ($name:literal) => {
        $crate::knob!($name, 0) != 0.0
    };
}

/// What a record tells.
#[derive(Clone, Copy)]
#[allow(missing_docs)]
pub enum Kind {
    Liar,
    Enter,
    Write,
    Sight,
    Whole,
    Keep,
    Cast,
    Learn,
    Logged,
    Signed,
    Saved,
    TakenUp,
    Carried,
    Ask,
    Busy,
}

static FILE: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("TW_TRACE").ok());
static RECORDS: LazyLock<Vec<Mutex<Vec<[u32; 8]>>>> =
    LazyLock::new(|| (0..4096).map(|_| Mutex::default()).collect());

/// Each node's group of liars, counted from 1, or 0 for a correct one. Only ablations may read it.
/// It describes the first valley that the process simulates.
pub static LIARS: OnceLock<Vec<u8>> = OnceLock::new();

/// Records an event.
pub fn mark(kind: Kind, node: NodeId, now: Time, [a, b, c, d, e]: [u64; 5]) {
    if FILE.is_some() {
        let record = [kind as u64, node.0.into(), now.as_micros() as u64, a, b, c, d, e].map(|it| it as u32);
        RECORDS[node.index()].lock().expect("no panics").push(record);
    }
}

/// Records an event about a statement: its round, its sort, its lanes and nil lanes, its hash, and `more`.
pub fn mark_statement(kind: Kind, node: NodeId, now: Time, statement: &Statement, more: u64) {
    if FILE.is_none() {
        return;
    }
    let (round, sort, lanes) = match statement {
        Statement::Slots { stage, round, choices } => {
            let bits = |&(lane, choice): &(u8, Option<_>)| (1 | u64::from(choice.is_none()) << 16) << lane;
            (*round, u64::from(*stage == Stage::Ready), choices.iter().map(bits).sum())
        }
        Statement::Seal(head) => (head.round, 2, head.size),
        Statement::Dismiss { lane, term } => (u64::from(*term), 3, u64::from(*lane)),
    };
    mark(kind, node, now, [round, sort, lanes, word(blake3::hash(&encode(statement)).as_bytes()), more]);
}

/// The start of a hash.
pub fn word(&[a, b, c, d, ..]: &[u8; 32]) -> u64 {
    u32::from_le_bytes([a, b, c, d]).into()
}

/// Writes the trace.
pub fn dump() {
    let Some(path) = &*FILE else { return };
    let mut file = std::io::BufWriter::new(std::fs::File::create(path).expect("TW_TRACE"));
    for records in RECORDS.iter() {
        for word in records.lock().expect("no panics").iter().flatten() {
            file.write_all(&word.to_le_bytes()).expect("TW_TRACE");
        }
    }
}
