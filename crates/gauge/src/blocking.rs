//! Waiting for a disk without holding up the other gauges of the process.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

/// So many jobs run at once. Thousands of gauges would otherwise start a thread each.
static TURNS: Semaphore = Semaphore::const_new(32);
/// A job that takes longer may be on a disk that hangs, and gives its turn to the next.
const TURN: Duration = Duration::from_secs(1);
/// Each such job holds a reference to this.
static OVERDUE: LazyLock<Arc<()>> = LazyLock::new(Arc::default);

/// Does work that may wait for a disk.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (turn, (report, mut done)) = (TURNS.acquire().await, oneshot::channel());
    let job = move || drop(report.send(catch_unwind(AssertUnwindSafe(work))));
    // Overdue jobs may have all the runtime's threads.
    if Arc::strong_count(&OVERDUE) > 1 {
        std::thread::spawn(job);
    } else {
        tokio::task::spawn_blocking(job);
    }
    let outcome = match timeout(TURN, &mut done).await {
        Ok(outcome) => outcome,
        Err(_) => {
            let _overdue = OVERDUE.clone();
            drop(turn);
            done.await
        }
    };
    match outcome {
        Ok(outcome) => outcome.unwrap_or_else(|panic| resume_unwind(panic)),
        // The runtime is being shut down, and this task with it.
        Err(_) => std::future::pending().await,
    }
}
