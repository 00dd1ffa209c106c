//! Switches for trials.
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f64> =
            std::sync::LazyLock::new(|| std::env::var($name).map_or($default, |text| text.parse().unwrap()));
        *VALUE
    }};
}
macro_rules! trace {
    ($cx:expr, $($arg:tt)*) => { if knob!("TRACE", 0.0) > 0.0 { eprintln!("{:8.3} n{} {}", $cx.now.as_secs_f64() - 3.0, $cx.me, format!($($arg)*)); } };
}
macro_rules! without {
    ($name:literal) => {
        knob!($name, 0.0) > 0.0
    };
}
