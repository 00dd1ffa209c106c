//! Trouble that lasts, and how often the operator hears of it.

use std::time::Duration;

use tokio::sync::watch::Receiver;
use tokio::time::{Instant, sleep};

use super::Notify;

/// A peer may have new words at each try.
const CAUSES_MAX: usize = 16;
/// An export is behind if it has not sent what was read this long ago.
const BEHIND_AFTER: Duration = Duration::from_secs(5);
pub(super) const REMIND_EVERY: Duration = Duration::from_secs(60);

/// The causes of one spell of failures. Each is told once, since a later one may be what keeps it from ending.
#[derive(Default)]
pub(crate) struct Trouble(Vec<String>);

impl Trouble {
    pub(crate) fn tell(&mut self, notify: &Notify, notice: String) {
        if self.0.len() < CAUSES_MAX && !self.0.contains(&notice) {
            self.0.push(notice.clone());
            notify(notice);
        }
    }

    /// Returns whether there was any.
    pub(crate) fn end(&mut self) -> bool {
        !std::mem::take(&mut self.0).is_empty()
    }
}

/// Says while the export does not keep up with what the follower reads. It never returns.
pub(super) async fn watch_export(read: Receiver<u64>, exported: Receiver<u64>, notify: Notify) -> ! {
    let mut told_at: Option<Instant> = None;
    loop {
        let due = *read.borrow();
        sleep(BEHIND_AFTER).await;
        let (sent, end) = (*exported.borrow(), *read.borrow());
        if sent >= due && told_at.take().is_some() {
            notify("the export has caught up".into());
        } else if sent < due && told_at.is_none_or(|at| at.elapsed() >= REMIND_EVERY) {
            told_at = Some(Instant::now());
            notify(format!(
                "the export is behind, at index {sent} of {end}: its reader or its broker is slow or away. A far broker needs --spread"
            ));
        }
    }
}

pub(super) fn with_cause(error: &impl std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), |cause| format!("{error}: {cause}"))
}
