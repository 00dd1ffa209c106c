//! What officers have decided, as this node's log shows it. Only their own entries are read.

use std::sync::{Arc, mpsc};

use tidewatch_client::{Http, SealCache};
use tidewatch_proof::{Book, NodeId, Roster, epoch_of};
use tidewatch_store::Reader;
use tokio::runtime::Handle;

const RUN_ENTRIES: usize = 4_096;

pub(crate) struct Minutes {
    pub(crate) book: Book,
    /// The first index that the book has not had.
    next: u64,
    runtime: Handle,
    /// Brings the book up to an index below which the node has dropped its log.
    fetch: Option<mpsc::Receiver<Result<(u64, Book), String>>>,
    /// Why the last one failed.
    failure: Option<String>,
}

impl Minutes {
    pub(crate) fn new(runtime: Handle) -> Self {
        Self { book: Book::default(), next: 0, runtime, fetch: None, failure: None }
    }

    /// Brings the book up to a seal's size, or says why it cannot yet.
    pub(crate) fn follow(&mut self, log: &Reader, roster: &Roster, size: u64) -> Result<(), String> {
        let officers = Vec::from_iter(roster.officers());
        // The next roster may have officers that this one lacks.
        if log.newest_mark().is_some_and(|(_, mark)| epoch_of(mark.round) > roster.params().epoch) {
            return if officers.is_empty() { Ok(()) } else { Err("the roster is changing".into()) };
        }
        let has_news = |book: &Book, id| log.last_number(id) > book.last_number(id);
        if self.next < log.floor() && officers.iter().any(|id| has_news(&self.book, *id)) {
            (self.next, self.book) = self.fetch(roster, log.floor())?;
        }
        let mut entries = Vec::new();
        for officer in officers.into_iter().filter(|id| has_news(&self.book, *id)) {
            let mut from = self.next;
            while from < size {
                let run = log.dated(officer, from..size, RUN_ENTRIES).map_err(|error| error.to_string())?;
                from = run.next;
                entries.extend(run.entries);
            }
        }
        entries.sort_by_key(|it| it.index);
        entries.iter().for_each(|dated| _ = self.book.take(roster, dated));
        self.next = self.next.max(size);
        Ok(())
    }

    /// It asks as any client does, since an archive's word alone could leave a statement out.
    fn fetch(&mut self, roster: &Roster, end: u64) -> Result<(u64, Book), String> {
        let fetch = self.fetch.get_or_insert_with(|| {
            let (roster, (reply, answer)) = (Arc::new(roster.clone()), mpsc::channel());
            self.runtime.spawn(async move {
                let first = NodeId(rand::random_range(0..roster.params().nodes) as u16);
                let reader = tidewatch_client::Reader::new(
                    Http::new(roster.clone()),
                    Arc::new(SealCache::new(roster)),
                    first,
                );
                let statements = reader.statements_before(end).await.map_err(|error| error.to_string());
                reply.send(statements.map(|it| (end, it.read(&reader.roster(), end).0)))
            });
            answer
        });
        let outcome = match fetch.try_recv() {
            Err(mpsc::TryRecvError::Empty) => {
                return Err(self
                    .failure
                    .clone()
                    .unwrap_or("they are being fetched from the archives".into()));
            }
            outcome => outcome.unwrap_or(Err("the node is stopping".into())),
        };
        (self.fetch, self.failure) = (None, outcome.as_ref().err().cloned());
        outcome
    }
}
