//! All that the officers have said. It is their own entries alone, however long the log is.

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewatch_proof::{
    Act, Book, Dated, History, Receipt, Roster, SensorId, SpanClock, Stretch, TimeSpan, epoch_of,
};

use super::fill::Filler;
use super::{Keep, SENSORS_AT_ONCE};
use crate::{ReadError, Reader};

/// Every entry of every officer, up to a mark.
#[derive(Debug, Clone)]
pub struct Statements {
    /// The receipt of that mark.
    pub as_of: Receipt,
    /// Each officer's entries from the log's beginning, as evidence holds them.
    pub histories: Vec<History>,
    /// Whether the mark is newer than the question. That cannot be shown without a quorum.
    pub is_current: bool,
}

impl Statements {
    /// The book of those before an index, and each statement that has gone into it.
    pub fn read(&self, roster: &Roster, end: u64) -> (Book, Vec<Act>) {
        let all = self.histories.iter().flat_map(History::entries);
        let mut entries = Vec::<&Dated>::from_iter(all.filter(|it| it.index < end.min(self.as_of.index)));
        entries.sort_by_key(|it| it.index);
        Book::of(roster, entries)
    }
}

impl Reader {
    /// What the officers have decided so far. If its roster names none, no node is asked.
    pub async fn book(&self) -> Result<Book, ReadError> {
        if self.roster().officers().next().is_none() {
            return Ok(Book::default());
        }
        Ok(self.statements().await?.read(&self.roster(), u64::MAX).0)
    }

    /// All that was saved before this call, or without a quorum all that some node has.
    pub async fn statements(&self) -> Result<Statements, ReadError> {
        match self.newest_mark().await {
            Ok(as_of) => Ok(Statements { is_current: true, ..self.statements_as_of(as_of).await? }),
            Err(_) => self.statements_before(0).await,
        }
    }

    /// All before this index at least, which needs no quorum.
    pub async fn statements_before(&self, end: u64) -> Result<Statements, ReadError> {
        self.statements_as_of(self.state_proof(SensorId(0), end).await?.mark).await
    }

    /// All up to this verified mark, in its log.
    pub async fn statements_as_of(&self, as_of: Receipt) -> Result<Statements, ReadError> {
        let epoch = as_of.entry.mark().map_or(0, |mark| epoch_of(mark.round));
        // Seals still verify after a change that only enrols or revokes an officer.
        if epoch > self.roster().params().epoch {
            self.ask_around().await;
        }
        let (roster, tied) = (self.roster(), &self.tied_to(as_of.seal.head));
        if epoch > roster.params().epoch {
            return Err(ReadError { asked: 1, failed: 1, last: "no node gives the newest roster".into() });
        }
        let filler = &Filler::new(tied, TimeSpan::new(SpanClock::Log, 0, None), Keep::Proof);
        let read = |sensor| async move {
            let mut whole = Stretch::between(None, tied.state_proof(sensor, as_of.index + 1).await?);
            filler.fill(&mut whole).await?;
            Ok(History { sensor, stretches: vec![whole], times: Vec::new() })
        };
        let officers =
            Vec::from_iter(roster.officers().filter(|id| roster.sensor_at(*id, as_of.index).is_some()));
        let histories = stream::iter(officers).map(read).buffered(SENSORS_AT_ONCE).try_collect().await?;
        Ok(Statements { as_of, histories, is_current: false })
    }
}
