//! Documents that a broker or a disk has refused, and that hold nothing up while they are tried again.
//!
//! Each subject keeps its newest, and before that the all-clear of an alert that did get through.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{MutexGuard, PoisonError};
use std::time::Duration;

use rand::seq::SliceRandom;
use tidewatch_proof::SensorId;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::FollowError;
use crate::cap::{Draft, Message};

/// The least time between tries.
pub(super) const WAIT_MIN: Duration = Duration::from_secs(5);

/// A rule's name, and the gauge unless the rule is one of agreement.
pub(super) type Subject = (String, Option<SensorId>);

/// Somewhere that documents go.
pub(super) trait Outlet: Sync {
    /// What the time between tries grows to.
    const WAIT_MAX: Duration;

    fn deliver(&self, rule: &str, message: &Message) -> impl Future<Output = Result<(), FollowError>> + Send;
}

/// Those of one outlet.
#[derive(Default)]
pub(super) struct Refused {
    owed: Mutex<BTreeMap<Subject, Owed>>,
    /// What a restart must send again. It has a lock of its own, since the other is held while an outlet is away.
    drafts: std::sync::Mutex<BTreeMap<Subject, Vec<Draft>>>,
}

/// What one subject has yet to deliver.
struct Owed {
    /// Each with its draft, unless it is not saved.
    messages: VecDeque<(Message, Option<Draft>)>,
    since: Instant,
    tried_at: Instant,
    /// Whether a later alert has got through, so that it must wait for the next document.
    is_held: bool,
}

impl Refused {
    /// Makes the first try.
    pub(super) async fn send(
        &self,
        to: &impl Outlet,
        subject: Subject,
        message: &Message,
        draft: Option<&Draft>,
    ) -> Result<(), FollowError> {
        let earlier = self.owed.lock().await.remove(&subject).and_then(|mut it| it.messages.pop_front());
        let messages = earlier.filter(is_all_clear).into_iter().chain([(message.clone(), draft.cloned())]);
        let mut owed = Owed {
            messages: messages.collect(),
            since: Instant::now(),
            tried_at: Instant::now(),
            is_held: false,
        };
        let mut outcome = owed.deliver(to, &subject.0).await;
        if owed.messages.len() > 1 {
            // The earlier may be refused for its size alone.
            outcome = to.deliver(&subject.0, message).await;
            owed.is_held =
                owed.messages.pop_back_if(|_| outcome.is_ok()).is_some_and(|it| !is_all_clear(&it));
        }
        if owed.messages.is_empty() {
            self.lock_drafts().remove(&subject);
        } else {
            // The newest goes again even if it has got through, so that no all-clear comes last in a flood.
            let mut drafts = Vec::from_iter(owed.messages[0].1.iter().chain(draft).cloned());
            drafts.dedup();
            self.lock_drafts().insert(subject.clone(), drafts);
            self.owed.lock().await.insert(subject, owed);
        }
        outcome
    }

    /// Those that are owed, each subject's in order.
    pub(super) fn drafts(&self) -> Vec<Draft> {
        self.lock_drafts().values().flatten().cloned().collect()
    }

    fn lock_drafts(&self) -> MutexGuard<'_, BTreeMap<Subject, Vec<Draft>>> {
        self.drafts.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Takes word that a newer document has gone another way.
    pub(super) async fn forget(&self, subject: &Subject) {
        self.owed.lock().await.remove(subject);
    }

    /// Makes the other tries, for ever. One refusal stands for all of its rule, since a broker may hang up at each.
    pub(super) async fn retry<T: Outlet>(&self, to: &T) {
        loop {
            sleep(WAIT_MIN / 5).await;
            let mut subjects = Vec::from_iter(self.owed.lock().await.keys().cloned());
            subjects.shuffle(&mut rand::rng());
            for subject in subjects {
                let mut all = self.owed.lock().await;
                let is_due = |it: &&mut Owed| {
                    it.tried_at.elapsed() >= (3 * (it.tried_at - it.since)).clamp(WAIT_MIN, T::WAIT_MAX)
                };
                let Some(owed) = all.get_mut(&subject).filter(|it| !it.is_held).filter(is_due) else {
                    continue;
                };
                if owed.deliver(to, &subject.0).await.is_ok() {
                    all.remove(&subject);
                    self.lock_drafts().remove(&subject);
                } else {
                    all.iter_mut()
                        .filter(|((rule, _), _)| *rule == subject.0)
                        .for_each(|(_, it)| it.tried_at = Instant::now());
                }
            }
        }
    }
}

fn is_all_clear((_, draft): &(Message, Option<Draft>)) -> bool {
    draft.as_ref().is_some_and(|it| !it.clears.is_empty())
}

impl Owed {
    async fn deliver(&mut self, to: &impl Outlet, rule: &str) -> Result<(), FollowError> {
        while let Some((message, _)) = self.messages.front() {
            to.deliver(rule, message).await?;
            self.messages.pop_front();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    /// It notes each try, and refuses those before a time.
    struct Broker(Instant, Mutex<Vec<(bool, String)>>);

    impl Outlet for Broker {
        const WAIT_MAX: Duration = Duration::from_secs(120);

        async fn deliver(&self, _: &str, message: &Message) -> Result<(), FollowError> {
            let is_taken = Instant::now() >= self.0;
            self.1.lock().await.push((is_taken, message.identifier.clone()));
            is_taken.then_some(()).ok_or(FollowError::Broker("no".into()))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_broker_that_refuses_is_seldom_asked_and_then_gets_the_all_clear_of_each_alert_that_it_has() {
        let (hour, refused) = (Duration::from_secs(3_600), Refused::default());
        let broker = Broker(Instant::now() + hour, Mutex::default());
        let own = [(0, "first ends", true), (0, "second", false), (0, "second ends", true)];
        for (gauge, name, ends) in own.into_iter().chain((1..100).map(|gauge| (gauge, "", false))) {
            let message = Message { identifier: name.into(), summary: String::new(), xml: String::new() };
            let draft = Draft { clears: Vec::from_iter(ends.then(Default::default)), ..Draft::default() };
            assert!(
                refused
                    .send(&broker, ("r".into(), Some(SensorId(gauge))), &message, Some(&draft))
                    .await
                    .is_err()
            );
        }
        broker.1.lock().await.clear();
        timeout(2 * hour, refused.retry(&broker)).await.unwrap_err();
        let (taken, not): (Vec<_>, Vec<_>) = broker.1.into_inner().into_iter().partition(|it| it.0);
        assert!(taken.iter().map(|it| &it.1).filter(|it| !it.is_empty()).eq(["first ends", "second ends"]));
        assert!(taken.len() == 101 && not.len() < 40, "{} and {}", taken.len(), not.len());
    }
}
