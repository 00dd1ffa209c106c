//! Switches and counts for trials.
#![allow(missing_docs)]
use std::collections::BTreeMap;
use std::sync::Mutex;

#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| {
            std::env::var($name).map_or($default as f64, |it| it.parse().unwrap())
        });
        *VALUE
    }};
}

pub static COUNTS: Mutex<BTreeMap<&'static str, u64>> = Mutex::new(BTreeMap::new());

pub fn count(name: &'static str, by: u64) {
    if knob!("STATS", 0) > 0.0 {
        *COUNTS.lock().unwrap().entry(name).or_default() += by;
    }
}

/// Appends the counts since the last call to a file, under the number of the second.
pub fn dump() {
    use std::io::Write;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
    static LAST: AtomicU64 = AtomicU64::new(0);
    if knob!("STATS", 0) == 0.0 {
        return;
    }
    let second = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / 2;
    let last = LAST.swap(second, Relaxed);
    if last != second {
        let counts = std::mem::take(&mut *COUNTS.lock().unwrap());
        let path = std::env::temp_dir().join(format!("loop/stats{}", knob!("STATS", 0)));
        let mut file = std::fs::OpenOptions::new().append(true).create(true).open(path).unwrap();
        _ = file.write_all(format!("{last} {counts:?}\n").as_bytes());
    }
}

pub(crate) fn kind(message: &crate::message::Message) -> &'static str {
    use crate::message::{Hop, Message::*};
    use crate::vote::{Stage, Statement};
    match message {
        Vote(Statement::Slots { stage: Stage::Echo, .. }, _) => "rEcho",
        Vote(Statement::Slots { .. }, _) => "rReady",
        Vote(Statement::Seal(_), _) => "rHead",
        Vote(Statement::Timeout { .. }, _) => "rTimeout",
        Vote(..) => "rTick",
        Aggregate(_) | UnverifiedAggregate(_) => "rSum",
        Certificate(_) => "rCert",
        Shard(Hop::Repair, ..) => "rRepair",
        Shard(..) | Bare(_) => "rShard",
        Want(_) => "rWant",
        Offer(_) => "rOffer",
        Taken(..) => "rTaken",
        Probe(_) | Probed { .. } => "rProbe",
        Fetch(..) | Fragment(_) => "rFetch",
        Call(..) => "rCall",
        _ => "rOther",
    }
}
