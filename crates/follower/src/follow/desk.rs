//! What officers have decided, as of the follower's place in the log.
//!
//! Their entries come with all the others, and the bookmark keeps the book. It is read again from their histories only if the
//! follower begins late, or its bookmark lies past a change of officers that its book lacks. The head waits for that.

use std::time::Duration;

use tidewatch_client::{ReadError, Reader};
use tidewatch_proof::{Act, Book, Dated, Roster};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::dating::Stretch;

/// A book that is in doubt for longer than this opens no gate. A change of officers is otherwise no reason to close one.
const DOUBT_MAX: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// A book, and the epoch of the roster that it was read under.
pub(super) type Kept = (u32, Book);

pub(super) struct Desk {
    pub(super) book: watch::Sender<Book>,
    /// It is 0 while the entries before the follower's start are unread.
    epoch: u32,
    reading: JoinSet<Result<Kept, ReadError>>,
    /// The officers' entries that have come since that reading began.
    since: Vec<Dated>,
    doubted_at: Option<Instant>,
}

impl Desk {
    pub(super) fn new(kept: Option<Kept>) -> Self {
        let (epoch, book) = kept.unwrap_or_default();
        Self {
            book: watch::Sender::new(book),
            epoch,
            reading: JoinSet::new(),
            since: Vec::new(),
            doubted_at: None,
        }
    }

    pub(super) fn to_keep(&self) -> Option<Kept> {
        (self.epoch > 0).then(|| (self.epoch, self.book.borrow().clone()))
    }

    /// Whether it may lack a suspension or a version of the rules.
    pub(super) fn is_in_doubt(&self) -> bool {
        self.doubted_at.is_some_and(|then| self.epoch == 0 || then.elapsed() > DOUBT_MAX)
    }

    /// For how long it has been read again, unless that is done.
    pub(super) fn doubted_for(&self) -> Option<Duration> {
        self.doubted_at.map(|then| then.elapsed())
    }

    /// Takes the roster under which the entries from `next` on will be read.
    pub(super) fn follow(&mut self, roster: &Roster, next: u64, reader: impl FnOnce() -> Reader) {
        let epoch = roster.params().epoch;
        if self.epoch == epoch || !self.reading.is_empty() {
            return;
        }
        let known_until = roster.transition(self.epoch).map(|it| it.closing.size());
        let is_news = |id| match known_until {
            Some(end) => end < next && roster.sensor_at(id, end - 1) != roster.sensor_at(id, next - 1),
            None => self.epoch == 0 && next > 0 && roster.sensor_at(id, next - 1).is_some(),
        };
        if !roster.officers().any(is_news) {
            (self.epoch, self.doubted_at) = (epoch, None);
            return;
        }
        self.doubted_at.get_or_insert_with(Instant::now);
        self.since.clear();
        let reader = reader();
        self.reading.spawn(async move {
            let statements = reader.statements_before(next).await;
            if statements.is_err() {
                sleep(RETRY_AFTER).await;
            }
            Ok((epoch, statements?.read(&reader.roster(), next).0))
        });
    }

    /// Returns the index of the last statement among these entries that puts rules in force.
    pub(super) fn take(&mut self, roster: &Roster, stretch: &Stretch) -> Option<u64> {
        let mut adopted = None;
        for dated in sheets(stretch) {
            let mut act = None;
            self.book.send_modify(|book| act = book.take(roster, &dated));
            adopted = act.as_ref().and_then(Act::rules).map(|_| dated.index).or(adopted);
            self.since.extend((!self.reading.is_empty()).then_some(dated));
        }
        adopted
    }

    /// Whether any statement among the next entries will put rules in force.
    pub(super) fn would_adopt(&self, roster: &Roster, stretches: &[Stretch]) -> bool {
        let mut trial = None;
        stretches.iter().flat_map(sheets).any(|dated| {
            let act = trial.get_or_insert_with(|| self.book.borrow().clone()).take(roster, &dated);
            act.as_ref().and_then(Act::rules).is_some()
        })
    }

    /// Returns once a reading has ended. Nothing is lost if the wait is cancelled.
    pub(super) async fn read(&mut self) -> Option<Result<Kept, ReadError>> {
        Some(self.reading.join_next().await?.expect("no task panics"))
    }

    /// Takes what has been read, and returns the book that it replaces.
    pub(super) fn replace(&mut self, roster: &Roster, (epoch, mut book): Kept) -> Book {
        self.since.drain(..).for_each(|dated| _ = book.take(roster, &dated));
        (self.epoch, self.doubted_at) = (epoch, None);
        self.book.send_replace(book)
    }
}

fn sheets(stretch: &Stretch) -> impl Iterator<Item = Dated> {
    let sheets = (stretch.from..).zip(&stretch.entries).filter(|(_, entry)| entry.is_sheet());
    sheets.map(|(index, entry)| Dated { index, time: stretch.time, entry: entry.clone() })
}
