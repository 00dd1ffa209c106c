//! Switches for comparing designs, read once from `TIDEWATCH_TRIAL`, as in `one-level,margin=2`.
//! They break the machine's purity, and go once the comparison is made.

use std::sync::LazyLock;

static TRIAL: LazyLock<Vec<(String, f64)>> = LazyLock::new(|| {
    let all = std::env::var("TIDEWATCH_TRIAL").unwrap_or_default();
    let pairs = all.split(',').map(|switch| switch.split_once('=').unwrap_or((switch, "1")));
    pairs.map(|(name, value)| (name.to_owned(), value.parse().unwrap_or(1.0))).collect()
});

pub(crate) fn value(name: &str, default: f64) -> f64 {
    TRIAL.iter().find(|(set, _)| set == name).map_or(default, |&(_, value)| value)
}

pub(crate) fn is_on(name: &str) -> bool {
    value(name, 0.0) != 0.0
}
