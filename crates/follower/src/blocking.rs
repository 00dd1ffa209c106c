//! Work that may wait, kept off the threads that serve.

/// Runs work that may wait for a disk or a pipe on a thread of its own.
pub(crate) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("writing does not panic")
}
