//! What officers have decided, as this node's log shows it. Only their own entries are read.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, mpsc};

use futures_util::future::BoxFuture;
use tidewatch_proof::{Act, Book, Dated, Effect, Roster, SensorId, Statement, epoch_of};
use tidewatch_store::Reader;
use tokio::runtime::Handle;

use super::said::Said;

const RUN_ENTRIES: usize = 4_096;
/// So many of each officer's newest statements are remembered. One stolen key then hides no other's.
const SAID_MAX: usize = 500;

/// Reads all the officers' entries, in the log's order, and checks that the archives have left none out.
pub(crate) type Statements = Arc<dyn Fn() -> BoxFuture<'static, Result<Vec<Dated>, String>> + Send + Sync>;
/// The book at an index, and all that has gone into it.
type Fetched = (u64, (Book, Vec<Act>));

pub(crate) struct Minutes {
    pub(crate) book: Book,
    said: BTreeMap<SensorId, VecDeque<Said>>,
    /// Why each gauge was last suspended.
    pub(crate) reasons: BTreeMap<SensorId, String>,
    /// The first index that the book has not had.
    next: u64,
    runtime: Handle,
    statements: Statements,
    /// Brings the book up to an index below which the node has dropped its log.
    fetch: Option<mpsc::Receiver<Result<Fetched, String>>>,
    /// Why the last one failed.
    failure: Option<String>,
}

impl Minutes {
    pub(crate) fn new(runtime: Handle, statements: Statements) -> Self {
        let (book, said, reasons) = Default::default();
        Self { book, said, reasons, next: 0, runtime, statements, fetch: None, failure: None }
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
            let acts;
            (self.next, (self.book, acts)) = self.fetch(roster, log.floor())?;
            self.said.clear();
            acts.iter().for_each(|act| self.note(act, roster, log));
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
        for dated in &entries {
            self.book.take(roster, dated).inspect(|act| self.note(act, roster, log));
        }
        self.next = self.next.max(size);
        Ok(())
    }

    pub(crate) fn said(&self) -> impl Iterator<Item = &Said> {
        self.said.values().flatten()
    }

    fn note(&mut self, act: &Act, roster: &Roster, log: &Reader) {
        let said = Said::of(act, roster, log);
        if let (Some(Statement::Suspension { gauge, .. }), Effect::Holds) = (&act.statement, &act.effect) {
            self.reasons.insert(*gauge, said.words.clone());
        }
        let own = self.said.entry(act.officer).or_default();
        own.drain(..own.len().saturating_sub(SAID_MAX - 1));
        own.push_back(said);
    }

    fn fetch(&mut self, roster: &Roster, end: u64) -> Result<Fetched, String> {
        let fetch = self.fetch.get_or_insert_with(|| {
            let (roster, (reply, answer), statements) =
                (roster.clone(), mpsc::channel(), (self.statements)());
            self.runtime.spawn(async move {
                let read = |all: Vec<Dated>| (end, Book::of(&roster, all.iter().filter(|it| it.index < end)));
                reply.send(statements.await.map(read))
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
