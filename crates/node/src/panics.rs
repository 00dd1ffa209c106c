//! What a panic ends.
//!
//! A panic in the protocol, the store or a chore shows a broken invariant, and stops the process at once, before any
//! other thread can act on what is half done. Work for a client only reads the sealed log, or hands entries to the
//! protocol, which checks them. A panic there ends just that work, so that no request can cost the valley a voter.

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::task::Poll;

#[cfg(panic = "abort")]
compile_error!("a node must be built to unwind, or one client's request could stop it");

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// From now on, a panic on any thread aborts the process, unless it is in a node's work for a client.
pub fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !IS_CONTAINED.get() {
            std::process::abort();
        }
    }));
}

/// Does work for a client, and gives `None` if that panics.
pub(crate) fn contained<T>(work: impl FnOnce() -> T) -> Option<T> {
    let outer = IS_CONTAINED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(outer);
    outcome.ok()
}

/// The same for a future.
pub(crate) async fn contained_future<T>(work: impl Future<Output = T>) -> Option<T> {
    let mut work = pin!(work);
    poll_fn(|cx| contained(|| work.as_mut().poll(cx)).map_or(Poll::Ready(None), |poll| poll.map(Some))).await
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use futures_util::FutureExt;

    use super::*;

    /// It starts itself again, since the hook is the whole process's.
    #[test]
    fn only_a_panic_outside_a_clients_work_aborts() {
        if std::env::var_os("PANIC_HERE").is_some() {
            abort_on_panic();
            assert_eq!(contained(|| -> u8 { panic!("in a request") }), None);
            assert_eq!(contained_future(async { panic!("in a future") }).now_or_never(), Some(None::<()>));
            println!("the requests have ended");
            std::thread::spawn(|| panic!("in the store")).join().ok();
            return;
        }
        let mut own = Command::new(std::env::current_exe().unwrap());
        own.args(["only_a_panic_outside_a_clients_work_aborts", "--nocapture"]).env("PANIC_HERE", "1");
        let output = own.output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("the requests have ended"), "{output:?}");
        assert_eq!(output.status.signal(), Some(6), "{output:?}");
    }
}
