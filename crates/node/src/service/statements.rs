//! **A node keeps every entry of every officer,** whatever it has dropped of the log.
//!
//! Each officer's command and each new follower needs them all, so they must not depend on the archives. An officer's sealed
//! state proves them wherever they come from: the log, the file `statements-ID`, an archive or a peer. One task gathers
//! them, and goes on if the client that asked has left.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::seq::SliceRandom;
use tidewatch_client::Http;
use tidewatch_client::api::{SENSOR_ENTRIES_MAX, path};
use tidewatch_proof::{Book, Dated, NodeId, Run, SensorId, SpanClock, StateProof, Stretch, TimeSpan};
use tidewatch_protocol::PIECE_ENTRIES;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tracing::warn;

use super::Api;
use super::client::{CLIENT, Client, DiskShare};
use crate::archives::lock;
use crate::failure::Failure;
use crate::heap;
use crate::panics::contained;
use crate::river::minutes;

/// How often it looks for new statements under a retention, and for those that it has failed to get.
const PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(10));
const PEERS_ASKED_MAX: usize = 8;
const PEER_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Statements {
    officers: watch::Sender<BTreeMap<SensorId, Officer>>,
    is_wanted: Notify,
    book: Mutex<Option<(Edition, Arc<Book>)>>,
}

/// The roster's epoch and the count of entries that a book was made of.
type Edition = (u32, usize);

#[derive(Clone, Default)]
struct Officer {
    said: Option<Said>,
    /// Why there are later entries that it lacks.
    failure: Option<String>,
}

/// All of an officer's entries up to a state, verified.
#[derive(Clone)]
struct Said {
    entries: Arc<[Dated]>,
    end: StateProof,
}

/// Where entries below the floor are asked for.
enum Source {
    /// The archives, beginning with this one.
    Archives(u64),
    Peer(Http),
}

/// Gathers for ever. Without a retention it does so only when asked.
pub(crate) async fn keep(api: Arc<Api>) {
    let (own, mut stored) =
        (Client::new(Ipv4Addr::UNSPECIFIED.into(), DiskShare::default()), BTreeMap::new());
    let work = async {
        let mut is_wanted = false;
        loop {
            let (roster, mut pause) = (api.roster(), PAUSES.0);
            let may_drop = roster.file().retention.is_some() || api.log.floor() > 0;
            for officer in Vec::from_iter(roster.officers().filter(|_| may_drop || is_wanted)) {
                match api.bring_up_to_date(officer).await {
                    Some(Said { entries, .. })
                        if may_drop && stored.get(&officer) != Some(&entries.len()) =>
                    {
                        let count = entries.len();
                        match api.store(officer, entries).await {
                            true => _ = stored.insert(officer, count),
                            false => pause = PAUSES.1,
                        }
                    }
                    None if api.log.last_number(officer) > 0 => pause = PAUSES.1,
                    _ => {}
                }
            }
            is_wanted = timeout(pause, api.statements.is_wanted.notified()).await.is_ok();
        }
    };
    CLIENT.scope(own.into(), work).await
}

impl Api {
    /// What the officers have decided, as of the newest seal.
    pub(crate) async fn book(self: &Arc<Self>) -> Result<Arc<Book>, Failure> {
        let (roster, each) = (self.roster(), self.of_each_officer().await?);
        let key = (roster.params().epoch, each.iter().map(|it| it.len()).sum());
        if let Some((_, book)) = lock(&self.statements.book).as_ref().filter(|(own, _)| *own == key) {
            return Ok(book.clone());
        }
        let make = move || Arc::new(Book::of(&roster, in_order(&each)).0);
        let book = self.paced(|_| heap::uncharged(make)).await?;
        *lock(&self.statements.book) = Some((key, book.clone()));
        Ok(book)
    }

    /// Every officer's entries under the newest seal, in the log's order, for the page's rules.
    pub(crate) fn statements_for_the_page(self: &Arc<Self>) -> minutes::Statements {
        let api = Arc::downgrade(self);
        Arc::new(move || {
            let api = api.upgrade();
            Box::pin(async {
                let each = async { api.ok_or_else(Failure::not_serving)?.of_each_officer().await };
                Ok(in_order(&each.await.map_err(Failure::into_words)?).into_iter().cloned().collect())
            })
        })
    }

    /// The first of an officer's entries among some indices below the floor.
    pub(crate) async fn dropped_statements(
        &self,
        officer: SensorId,
        indices: Range<u64>,
        limit: usize,
    ) -> Result<Run, Failure> {
        let all = self.said_up_to(officer, self.log.number_at_floor(officer)).await?;
        let [start, end] = [indices.start, indices.end].map(|end| all.partition_point(|it| it.index < end));
        let (given, rest) = all[start..end].split_at(limit.min(end - start));
        Ok(Run { entries: given.to_vec(), next: rest.first().map_or(indices.end, |it| it.index) })
    }

    async fn of_each_officer(&self) -> Result<Vec<Arc<[Dated]>>, Failure> {
        let mut each = Vec::new();
        for officer in Vec::from_iter(self.roster().officers()) {
            each.push(self.said_up_to(officer, self.log.last_number(officer)).await?);
        }
        Ok(each)
    }

    /// An officer's entries from the first on, as far as this number at least.
    async fn said_up_to(&self, officer: SensorId, number: u64) -> Result<Arc<[Dated]>, Failure> {
        let mut officers = self.statements.officers.subscribe();
        let outcome = async {
            loop {
                let known = officers.borrow_and_update().get(&officer).cloned();
                let Officer { said, failure } = known.unwrap_or_default();
                if said.as_ref().map_or(0, |it| it.end.state.last) >= number {
                    return Ok(said.map(|it| it.entries).unwrap_or_default());
                }
                self.statements.is_wanted.notify_one();
                if let Some(why) = failure {
                    return Err(Failure::unavailable(why));
                }
                _ = officers.changed().await;
            }
        };
        let late = |_| Failure::unavailable("this node is still gathering the officers' statements");
        timeout(self.disk_wait(), outcome).await.map_err(late)?
    }

    /// `None` if the officer has said nothing, or if not all of it can be had.
    async fn bring_up_to_date(self: &Arc<Self>, officer: SensorId) -> Option<Said> {
        let officers = &self.statements.officers;
        let known = officers.borrow().get(&officer).and_then(|it| it.said.clone());
        if known.as_ref().map_or(0, |it| it.end.state.last) >= self.log.last_number(officer) {
            return known;
        }
        let said = self.gather(officer, known).await.map_err(|why| self.note_failure(officer, why)).ok()?;
        officers
            .send_modify(|all| _ = all.insert(officer, Officer { said: Some(said.clone()), failure: None }));
        Some(said)
    }

    fn note_failure(&self, officer: SensorId, why: Failure) {
        let why = format!("this node lacks some statements of officer {officer}: {}", why.into_words());
        self.statements.officers.send_modify(|all| {
            if all.entry(officer).or_default().failure.replace(why.clone()).is_none() {
                warn!("Officers and new followers must ask other nodes, since {why}.");
            }
        });
    }

    async fn gather(self: &Arc<Self>, officer: SensorId, known: Option<Said>) -> Result<Said, Failure> {
        let end = self.chore(move |api| api.log.state_proof(officer)).await??;
        let empty = Stretch::between(known.as_ref().map(|it| it.end.clone()), end.clone());
        let mut beginnings = vec![Vec::new()];
        if known.is_none() {
            // A file of a log that a restore has undone leads to no state.
            beginnings.extend(self.chore(move |api| api.stored(officer)).await?);
        }
        let (sources, mut failure) = (self.sources(), None::<String>);
        while let Some(entries) = beginnings.pop() {
            let begun = Stretch { entries, ..empty.clone() };
            let needs_source = last_number(&begun) < self.log.number_at_floor(officer);
            for source in &sources[..if needs_source { sources.len() } else { 1 }] {
                // Its peers may lack them too, and must not wait for this node while it waits for them.
                if let (Source::Peer(_), Some(why)) = (source, &failure) {
                    self.note_failure(officer, Failure::unavailable(why));
                }
                match self.complete(begun.clone(), source).await {
                    Ok(new) => {
                        let old = known.iter().flat_map(|it| it.entries.iter().cloned());
                        return Ok(Said { entries: old.chain(new).collect(), end });
                    }
                    Err(why) => _ = failure.get_or_insert(why.into_words()),
                }
            }
        }
        Err(Failure::unavailable(failure.expect("the archives are always tried")))
    }

    /// Nodes that have left may have the last copies. Those of a private log tell a peer nothing.
    fn sources(&self) -> Vec<Source> {
        let (roster, own) = (self.roster(), self.bridge.place().key);
        let peers = roster.directory().peers().iter().map(|it| &it.record).filter(|it| it.keys.key != own);
        let mut peers = Vec::from_iter(peers);
        peers.shuffle(&mut rand::rng());
        let peers = peers.into_iter().take(PEERS_ASKED_MAX);
        let peers = peers.map(|it| Source::Peer(Http::of([it]).in_network(roster.params().network)));
        (0..self.archives.count().max(1) as u64).map(Source::Archives).chain(peers).collect()
    }

    /// Reads the rest of a stretch, and verifies all of it.
    async fn complete(
        self: &Arc<Self>,
        mut stretch: Stretch,
        source: &Source,
    ) -> Result<Vec<Dated>, Failure> {
        let (officer, Range { start, end }) = (stretch.end.sensor, stretch.indices());
        let mut from = stretch.entries.last().map_or(start, |it| it.index + 1);
        while let last = last_number(&stretch)
            && last < stretch.end.state.last
            && from < end
        {
            let (floor, is_dropped) = (self.log.floor(), last < self.log.number_at_floor(officer));
            let run = if is_dropped {
                self.fetch(source, officer, last + 1, from..floor.min(end)).await?
            } else {
                self.chore(move |api| api.log.dated(officer, from.max(floor)..end, SENSOR_ENTRIES_MAX))
                    .await??
            };
            stretch.entries.extend(run.entries);
            if is_dropped && last_number(&stretch) <= last || run.next <= from {
                break;
            }
            from = run.next;
        }
        let span = TimeSpan::new(SpanClock::Log, 0, None);
        let check = move |api: &Self| stretch.check(officer, &span, &api.roster()).map(|()| stretch.entries);
        self.chore(check).await?.map_err(|_| Failure::unavailable("what it is given does not verify"))
    }

    /// A source's word on some entries from the one with this number on. An archive reads only the segment that has it.
    async fn fetch(
        self: &Arc<Self>,
        source: &Source,
        officer: SensorId,
        number: u64,
        Range { start, end }: Range<u64>,
    ) -> Result<Run, Failure> {
        match source {
            &Source::Archives(attempt) => {
                let index = self.archives.index_of(officer, number, start..end, attempt).await?;
                let piece = index..(index + 1).next_multiple_of(PIECE_ENTRIES).min(end);
                self.run_in_archives(officer, piece, SENSOR_ENTRIES_MAX, attempt).await
            }
            Source::Peer(http) => {
                let path = path::ENTRIES.replace("{sensor}", &officer.to_string());
                let query = format!("{path}?from={start}&to={end}");
                let page = timeout(PEER_PATIENCE, http.entries(NodeId(0), &query)).await;
                let page =
                    page.ok().and_then(Result::ok).ok_or(Failure::unavailable("no peer gives them"))?;
                Ok(Run { entries: page.entries, next: page.next.unwrap_or(end) })
            }
        }
    }

    /// An archive's word on the first of a sensor's entries among some indices below the floor.
    pub(crate) async fn run_in_archives(
        self: &Arc<Self>,
        sensor: SensorId,
        indices: Range<u64>,
        limit: usize,
        attempt: u64,
    ) -> Result<Run, Failure> {
        match self.archives.run(sensor, indices.clone(), limit, attempt).await? {
            run if run.next > indices.start => Ok(run),
            // Their mark lies beyond the archive's whole segments.
            _ => self.read_old(move |log| log.dated(sensor, indices.clone(), limit)).await,
        }
    }

    fn file_of(&self, officer: SensorId) -> PathBuf {
        self.data.join(format!("statements-{officer}"))
    }

    /// What an officer's file has of the entries below the floor, unchecked.
    fn stored(&self, officer: SensorId) -> Option<Vec<Dated>> {
        let mut entries: Vec<Dated> = borsh::from_slice(&std::fs::read(self.file_of(officer)).ok()?).ok()?;
        entries.retain(|it| it.index < self.log.floor());
        Some(entries).filter(|it| !it.is_empty())
    }

    async fn store(self: &Arc<Self>, officer: SensorId, entries: Arc<[Dated]>) -> bool {
        let write = move |api: &Self| {
            let (path, bytes) = (api.file_of(officer), borsh::to_vec(&*entries)?);
            if std::fs::read(&path).is_ok_and(|old| old == bytes) {
                return Ok(());
            }
            tidewatch_disk::durable::replace(&path, &bytes)
        };
        let warn = |error: &_| warn!("The data folder cannot keep an officer's statements: {error}");
        self.chore(write).await.is_ok_and(|written| written.inspect_err(warn).is_ok())
    }

    async fn chore<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let (api, _turn) = (self.clone(), self.chores_turn.lock().await);
        spawn_blocking(move || contained(|| work(&api))).await.ok().flatten().ok_or_else(Failure::bug)
    }
}

/// The last number among those that a stretch has been given so far.
fn last_number(stretch: &Stretch) -> u64 {
    stretch.entries.last().map_or(stretch.first_state().last, |it| it.entry.number())
}

fn in_order(each: &[Arc<[Dated]>]) -> Vec<&Dated> {
    let mut all = Vec::from_iter(each.iter().flat_map(|it| it.iter()));
    all.sort_by_key(|it| it.index);
    all
}
