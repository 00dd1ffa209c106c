//! Scratch.
use std::collections::BTreeMap;
use std::sync::LazyLock;
static KNOBS: LazyLock<BTreeMap<String, f64>> = LazyLock::new(|| {
    std::env::vars().filter_map(|(k, v)| Some((k.strip_prefix("TW_")?.to_string(), v.parse().ok()?))).collect()
});
pub(crate) fn knob(name: &str, default: f64) -> f64 {
    KNOBS.get(name).copied().unwrap_or(default)
}
pub(crate) fn on(name: &str, default: u8) -> bool {
    knob(name, default.into()) != 0.0
}
pub(crate) fn say(cx: &crate::context::Context, what: impl FnOnce() -> String) {
    let node = knob("TRACE", -1.0);
    if node == f64::from(cx.me.0) || node == -2.0 {
        eprintln!("{:7.3} n{} {}", cx.now.as_secs_f64(), cx.me.0, what());
    }
}
pub(crate) fn short(s: &crate::wire::vote::Statement) -> String {
    use crate::wire::vote::Statement::*;
    match s {
        Slots { stage, round, choices } => format!("{stage:?} r{round} {}", String::from_iter(choices.iter().map(|(l, c)| if c.is_some() { (b'0' + l) as char } else { (b'a' + l) as char }))),
        Seal(h) => format!("Seal r{} size {}", h.round, h.size),
        other => format!("{other:?}"),
    }
}
