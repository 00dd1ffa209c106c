//! Whether this machine's time of day can be believed.
//!
//! A machine with no clock of its own starts from the last time that it wrote to its disk. After a blackout many such
//! machines agree on a wrong time, so theirs counts only once a time server has set it.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{LazyLock, Once};
use std::time::{Duration, UNIX_EPOCH};
use std::{env, fs, thread};

/// How often to ask whether the clock is synchronised. Without a server the kernel goes on saying so for hours.
const ASK_EVERY: Duration = Duration::from_secs(20);

/// How far a battery clock may be from the system's, if the system's was set by it.
const BATTERY_CLOCK_SECONDS_MAX: u64 = 60;

/// Whether a time server keeps the clock. Asking can be slow, so a thread of its own does that.
pub(super) fn is_synchronised() -> bool {
    static IS_SYNCHRONISED: AtomicBool = AtomicBool::new(false);
    static WATCH: Once = Once::new();
    WATCH.call_once(|| {
        thread::spawn(|| {
            loop {
                // A hardened service is killed if it so much as reads the kernel's time settings.
                let is_service = env::var_os("INVOCATION_ID").is_some();
                IS_SYNCHRONISED.store(if is_service { ask_systemd() } else { ask_kernel() }, Relaxed);
                thread::sleep(ASK_EVERY);
            }
        });
    });
    IS_SYNCHRONISED.load(Relaxed)
}

/// Whether something kept the time while the machine was off: its hypervisor, or a battery clock.
pub(super) fn is_kept() -> bool {
    static IS_KEPT: LazyLock<bool> = LazyLock::new(|| {
        let read = |path| fs::read_to_string(path).unwrap_or_default();
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        has_keeper(&read("/proc/cpuinfo"), &read("/sys/class/rtc/rtc0/since_epoch"), now.as_secs())
    });
    *IS_KEPT
}

fn has_keeper(processors: &str, battery_clock: &str, seconds: u64) -> bool {
    /// The start of 2026. A flat battery gives a year such as 1970, 2000 or that of the firmware.
    const SECONDS_MIN: u64 = 1_767_225_600;
    let agrees = |battery: u64| battery.abs_diff(seconds) <= BATTERY_CLOCK_SECONDS_MAX;
    seconds >= SECONDS_MIN
        && (processors.contains(" hypervisor") || battery_clock.trim().parse().is_ok_and(agrees))
}

fn ask_systemd() -> bool {
    let asked = Command::new("timedatectl").args(["show", "--property=NTPSynchronized", "--value"]).output();
    asked.is_ok_and(|answer| answer.stdout == b"yes\n")
}

#[expect(unsafe_code, reason = "no library that we use wraps this call")]
fn ask_kernel() -> bool {
    use nix::libc::{TIME_ERROR, adjtimex};
    // SAFETY: `timex` is plain integers, so all zeros are a value of it. With no mode set, the call only fills it in.
    let state = unsafe { adjtimex(&mut std::mem::zeroed()) };
    (0..TIME_ERROR).contains(&state)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_that_came_from_the_disk_or_a_flat_battery_is_not_believed() {
        let now = 1_800_000_000;
        assert!(has_keeper("flags : fpu hypervisor", "", now));
        assert!(has_keeper("flags : fpu", "1800000002\n", now));
        assert!(!has_keeper("flags : fpu", "", now));
        assert!(!has_keeper("flags : fpu", "946684900\n", now));
        assert!(!has_keeper("flags : fpu", "946684900\n", 946_684_900));
    }
}
