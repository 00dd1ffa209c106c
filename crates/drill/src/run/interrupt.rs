//! Ctrl-C as an error, so that the drill tidies up on its way out.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};

/// The longest that an interruption goes unnoticed by a sleeper.
const NAP: Duration = Duration::from_millis(50);

/// Whether SIGINT or SIGTERM has come.
#[derive(Clone, Default)]
pub(crate) struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    pub(crate) fn listen(runtime: &Runtime) -> io::Result<Self> {
        let (interrupt, _inside) = (Self::default(), runtime.enter());
        for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
            let (mut signal, flag) = (signal(kind)?, interrupt.0.clone());
            runtime.spawn(async move { flag.store(signal.recv().await.is_some(), Ordering::Relaxed) });
        }
        Ok(interrupt)
    }

    pub(crate) fn check(&self) -> Result<()> {
        ensure!(!self.0.load(Ordering::Relaxed), "interrupted");
        Ok(())
    }

    pub(crate) fn sleep(&self, time: Duration) -> Result<()> {
        let began = Instant::now();
        while let Some(left) = time.checked_sub(began.elapsed()) {
            self.check()?;
            std::thread::sleep(left.min(NAP));
        }
        self.check()
    }
}
