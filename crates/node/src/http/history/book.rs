//! What the officers have decided, from their own entries in the log and in the archives.

use std::net::Ipv4Addr;
use std::sync::Arc;

use futures_util::TryFutureExt;
use tidewatch_client::api::SENSOR_ENTRIES_MAX;
use tidewatch_proof::{Book, Dated, SensorId, SpanClock, Stretch, TimeSpan};

use crate::failure::Failure;
use crate::river::minutes::Statements;
use crate::service::Api;
use crate::service::client::{CLIENT, Client, DiskShare};

impl Api {
    /// As of the newest seal.
    pub(super) async fn book(self: &Arc<Self>) -> Result<Book, Failure> {
        let entries = self.statements().await?;
        self.paced(move |api| Book::of(&api.roster(), &entries).0).await
    }

    /// The same entries for the page's rules, which no client has asked for.
    pub(crate) fn statements_for_the_page(self: &Arc<Self>) -> Statements {
        let api = Arc::downgrade(self);
        Arc::new(move || {
            let (api, own) = (api.upgrade(), Client::new(Ipv4Addr::UNSPECIFIED.into(), DiskShare::default()));
            let read = async { api.ok_or_else(Failure::not_serving)?.statements().await };
            Box::pin(CLIENT.scope(own.into(), read).map_err(Failure::into_words))
        })
    }

    async fn statements(self: &Arc<Self>) -> Result<Vec<Dated>, Failure> {
        let (roster, mut entries) = (self.roster(), Vec::new());
        for officer in Vec::from_iter(roster.officers()) {
            entries.extend(self.all_of(officer).await?);
        }
        entries.sort_by_key(|it| it.index);
        Ok(entries)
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
