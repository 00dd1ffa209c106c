//! Trial switches and counters.
#![allow(missing_docs, clippy::all)]
use std::collections::BTreeMap;
use std::sync::Mutex;
static C: Mutex<BTreeMap<&'static str, (f64, u64)>> = Mutex::new(BTreeMap::new());
#[macro_export]
macro_rules! k { ($n:literal, $d:expr) => {{ static V: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| std::env::var(concat!("TW_", $n)).ok().map_or($d as f64, |v| v.parse().unwrap())); *V }}; }
pub fn c(name: &'static str, v: f64) {
    if k!("COUNT", 0) == 0.0 { return; }
    let mut c = C.lock().unwrap();
    let e = c.entry(name).or_default();
    *e = (e.0 + v, e.1 + 1);
    if k!("COUNT", 0) == 2.0 && name == "period ms" && e.1 % 5 == 0 {
        drop(c);
        _ = std::fs::write(format!("{}/{}", std::env::var("TW_DUMP").unwrap(), std::process::id()), dump());
    }
}
pub fn dump() -> String {
    C.lock().unwrap().iter().map(|(n, (s, k))| format!("# {n:<28} sum {s:>13.0} n {k:>9} mean {:>9.2}\n", s / *k as f64)).collect()
}

#[macro_export]
macro_rules! d { ($cx:expr, $($a:tt)*) => { if k!("DBG", -1) == $cx.me.0 as f64 { eprintln!("{:.3} {}", $cx.now.as_secs_f64(), format!($($a)*)); } }; }
