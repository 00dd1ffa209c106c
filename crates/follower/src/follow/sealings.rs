//! Finds when a document's reading was sealed, if that was so long after its date and its log time that the document would be
//! short of life.

use std::time::{Duration, UNIX_EPOCH};

use tidewatch_client::Reader;
use tidewatch_proof::TimeProof;
use tidewatch_rules::Rules;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::cap::{Draft, Sealing, logged_ms};

/// Log time steps within this, unless the quorum is lost again. All documents of one log time share the wait.
const WAIT_MAX: Duration = Duration::from_secs(15);
const ASK_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Sealings {
    /// The last log time whose documents have waited, and until when they may.
    awaited: Mutex<Option<(Option<u64>, Instant)>>,
}

impl Sealings {
    /// The follower's own clock only decides whether a mark that has yet to come is worth the wait.
    pub(super) async fn find(
        &self,
        reader: &Reader,
        (draft, rules): (&Draft, &Rules),
        logged: &TimeProof,
    ) -> Option<Sealing> {
        let (mark, mut later, mut reader) = (&logged.mark, logged.later.clone(), reader.clone());
        let now_ms = UNIX_EPOCH.elapsed().map_or(0, |it| it.as_millis() as u64);
        if !draft.is_late_at(rules, mark, later.as_ref().map_or(Some(now_ms), logged_ms)?) {
            return None;
        }
        let until = {
            let mut awaited = self.awaited.lock().await;
            awaited.take_if(|(time_ms, _)| *time_ms != logged_ms(mark));
            awaited.get_or_insert((logged_ms(mark), Instant::now() + WAIT_MAX)).1
        };
        let search = async {
            loop {
                if let Some(first) = later
                    && let Ok(before) = reader.receipt(first.entry.mark()?.previous?).await
                    && let sealing = Sealing([before, first])
                    && sealing.time_ms(mark).is_some()
                {
                    return Some(sealing);
                }
                if Instant::now() >= until {
                    return None;
                }
                // A liar can leave the later mark out, or give another than the first.
                sleep(ASK_EVERY).await;
                reader = reader.asking_the_next();
                later = reader.time_proof(draft.at.index).await.ok().and_then(|it| it.later);
            }
        };
        timeout(WAIT_MAX, search).await.ok()?
    }
}
