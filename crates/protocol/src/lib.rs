//! The Tidewatch protocol as a pure state machine: no clock, socket, disk or thread of its own.
//! `docs/protocol.md` is its specification.
//!
//! An entry goes through the modules in this order:
//!
//! 1. `pool`, `courier`: it waits at the node that took it, and is offered to a lane's author.
//! 2. `author`, [`vertex`]: it is batched into a vertex.
//! 3. [`coding`], `spread`, `batch`: the vertex reaches everyone as coded shards, and is checked.
//! 4. `voter`, `ballot`, `safety`: everyone echoes and readies it, or gives it up.
//! 5. `aggregation`: the votes become certificates.
//! 6. `dag`, [`order`]: each node decides alone which vertices are kept.
//! 7. `ledger`: their entries are put in order, sealed by a last vote, and appended to the log.
//!
//! `pace`, `timers` and `blame` keep that moving, and `fetch` and `rejoin` bring a node back to it. `peers` and
//! `outbox` decide what is sent to whom, and how fast.
//! The public modules are the wire format, for tools that speak it.

mod aggregation;
mod assembly;
mod author;
mod ballot;
mod batch;
mod blame;
pub mod coding;
mod context;
mod courier;
mod dag;
pub mod election;
mod engine;
mod erasure;
mod fetch;
mod keys;
mod lag;
mod ledger;
pub mod link;
mod machine;
pub mod message;
pub mod order;
mod outbox;
mod pace;
mod peers;
mod pool;
mod rejoin;
mod run;
mod safety;
pub mod schedule;
mod spread;
mod storage;
mod timers;
mod turnout;
pub mod vertex;
pub mod vote;
mod voter;
mod wal;

pub use engine::*;
pub use keys::*;
pub use machine::Machine;
pub use storage::*;

/// Trial switch.
pub(crate) fn knob_of(name: &str, default: f64) -> f64 {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(default)
}
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static IT: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| crate::knob_of($name, $default));
        *IT
    }};
}
pub(crate) use knob;
macro_rules! trace { ($cx:expr, $($arg:tt)*) => { if crate::knob!("TRACE", 0.0) > 0.0 && $cx.me.0 % crate::knob!("TRACE", 0.0) as u16 == 1 { eprintln!("TR {} {:.3} {}", $cx.me.0, $cx.now.as_secs_f64(), format!($($arg)*)); } } }
pub(crate) use trace;
pub(crate) fn brief(s: &vote::Statement) -> String {
    match s {
        vote::Statement::Slots { stage, round, choices } => format!(
            "{stage:?} {round} {}",
            choices
                .iter()
                .map(|(l, c)| if c.is_some() { l.to_string() } else { format!("({l})") })
                .collect::<String>()
        ),
        vote::Statement::Seal(h) => format!("Seal {} {}", h.round, h.size),
        other => format!("{other:?}"),
    }
}
thread_local! { static COUNTS: std::cell::RefCell<[u32; 12]> = const { std::cell::RefCell::new([0; 12]) }; }
pub(crate) fn count(p: &[u8]) {
    let k = match p[0] {
        0 => 0,
        1 | 14 => 1,
        2 => 2,
        3 => {
            if p[1] == 3 {
                4
            } else {
                3
            }
        }
        4 => 5,
        5 | 6 => 6,
        8 | 9 => 7,
        17 => 8,
        _ => 9,
    };
    COUNTS.with_borrow_mut(|c| c[k] += 1);
}
pub(crate) fn counts() -> String {
    COUNTS.with_borrow_mut(|c| {
        std::mem::take(c)[..10].iter().map(|n| n.to_string()).collect::<Vec<_>>().join(",")
    })
}
