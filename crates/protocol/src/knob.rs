//! Trial switches.
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static V: std::sync::LazyLock<u32> =
            std::sync::LazyLock::new(|| std::env::var($name).ok().and_then(|v| v.parse().ok()).unwrap_or($default));
        *V
    }};
}
macro_rules! trace {
    ($cx:expr, $($arg:tt)*) => { if knob!("TRACE", 0) == 1 { eprint!("{}", format!("{} {} {}\n", if knob!("WALL", 0) == 1 { std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() } else { $cx.now.as_millis() }, $cx.me, format!($($arg)*))); } };
}
