//! A value that follows the files that it is made from.

use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use tokio::sync::watch;

use crate::{FileError, files};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The last sound value that some files held. A thread of its own reads them, so a hung disk holds up no connection.
pub struct Reloading<T>(watch::Receiver<Arc<T>>);

impl<T> Clone for Reloading<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T: Send + Sync + 'static> Reloading<T> {
    /// Loads the value now, and again whenever the files' contents change. `tell` hears how each reload went.
    pub fn start(
        paths: Vec<PathBuf>,
        load: impl Fn() -> Result<T, FileError> + Send + 'static,
        tell: impl Fn(Result<(), FileError>) + Send + 'static,
    ) -> Result<Self, FileError> {
        let digest = |path: &PathBuf| files::read(path).ok().map(|bytes| blake3::hash(&bytes));
        let look = move || Vec::from_iter(paths.iter().map(digest));
        let mut seen = look();
        let (sender, receiver) = watch::channel(Arc::new(load()?));
        let (mut loaded, mut failure) = (seen.clone(), None);
        let follow = move || {
            while !sender.is_closed() {
                thread::sleep(LOOK_EVERY);
                // Files that differ from the last look may be half written.
                let before = std::mem::replace(&mut seen, look());
                if seen != before || (seen == loaded && failure.is_none()) {
                    continue;
                }
                match load() {
                    Ok(value) => {
                        (loaded, failure) = (seen.clone(), None);
                        sender.send_replace(Arc::new(value));
                        tell(Ok(()));
                    }
                    Err(error) if failure.as_ref() == Some(&error) => {}
                    Err(error) => tell(Err(failure.insert(error).clone())),
                }
            }
        };
        let started = thread::Builder::new().name("reload".into()).spawn(follow);
        started.map_err(|error| FileError::of("the thread that reloads files", error))?;
        Ok(Self(receiver))
    }

    /// The present value.
    pub fn get(&self) -> Arc<T> {
        self.0.borrow().clone()
    }

    /// Ready once the value, which is tried now and after each reload, meets a condition.
    pub async fn until(&self, condition: impl Fn(&T) -> bool) {
        // The sender lasts for as long as any receiver does.
        let _ = self.0.clone().wait_for(|value| condition(value)).await;
    }
}
