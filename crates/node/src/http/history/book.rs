//! What the officers have decided, from their own entries in the log and in the archives.

use std::sync::Arc;

use tidewatch_client::api::SENSOR_ENTRIES_MAX;
use tidewatch_proof::{Book, Dated, SensorId, SpanClock, Stretch, TimeSpan};

use crate::failure::Failure;
use crate::service::Api;

impl Api {
    /// As of the newest seal.
    pub(super) async fn book(self: &Arc<Self>) -> Result<Book, Failure> {
        let (roster, mut entries) = (self.roster(), Vec::new());
        for officer in Vec::from_iter(roster.officers()) {
            entries.extend(self.all_of(officer).await?);
        }
        entries.sort_by_key(|it| it.index);
        self.paced(move |_| Book::of(&roster, &entries).0).await
    }

    /// An archive's word is checked against the officer's state.
    async fn all_of(self: &Arc<Self>, officer: SensorId) -> Result<Vec<Dated>, Failure> {
        let empty = Stretch::between(None, self.read(move |log| log.state_proof(officer)).await?);
        for attempt in (u64::from(rand::random::<u16>())..).take(self.archives.count().max(1)) {
            let (mut whole, mut left) = (empty.clone(), empty.indices());
            while !left.is_empty() && (whole.entries.len() as u64) < whole.numbers() {
                let run = self.run(officer, left.clone(), SENSOR_ENTRIES_MAX, attempt).await?;
                whole.entries.extend(run.entries);
                left.start = run.next;
            }
            let span = TimeSpan::new(SpanClock::Log, 0, None);
            let check = move |api: &Self| whole.check(officer, &span, &api.roster()).map(|()| whole.entries);
            if let Ok(entries) = self.paced(check).await? {
                return Ok(entries);
            }
        }
        Err(Failure::unavailable("the archives leave out or change some of an officer's entries"))
    }
}
