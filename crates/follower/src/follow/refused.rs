//! Documents that a broker or a disk has refused, and that hold nothing up while they are tried again.
//!
//! Only each subject's newest is kept, since an alert must not arrive after its own all-clear.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_proof::SensorId;
use tokio::sync::Mutex;
use tokio::time::sleep;

use super::FollowError;
use crate::cap::Message;

const RETRY_EVERY: Duration = Duration::from_secs(5);

/// A rule's name, and the gauge unless the rule is one of agreement.
pub(super) type Subject = (String, Option<SensorId>);

/// Somewhere that documents go.
pub(super) trait Outlet: Sync {
    fn deliver(&self, rule: &str, message: &Message) -> impl Future<Output = Result<(), FollowError>> + Send;
}

/// Those of one outlet.
#[derive(Default)]
pub(super) struct Refused(Mutex<BTreeMap<Subject, Message>>);

impl Refused {
    /// Makes the first try.
    pub(super) async fn send(
        &self,
        to: &impl Outlet,
        subject: Subject,
        message: &Message,
    ) -> Result<(), FollowError> {
        self.0.lock().await.remove(&subject);
        let outcome = to.deliver(&subject.0, message).await;
        if outcome.is_err() {
            self.0.lock().await.insert(subject, message.clone());
        }
        outcome
    }

    /// Makes the others, for ever.
    pub(super) async fn retry(&self, to: &impl Outlet) {
        loop {
            sleep(RETRY_EVERY).await;
            let subjects = Vec::from_iter(self.0.lock().await.keys().cloned());
            for subject in subjects {
                let mut all = self.0.lock().await;
                if let Some(message) = all.get(&subject)
                    && to.deliver(&subject.0, message).await.is_ok()
                {
                    all.remove(&subject);
                }
            }
        }
    }
}
