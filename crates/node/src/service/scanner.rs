//! Finds the entries that clients hand in again, once they have left the store's memory.
//!
//! After an outage, thousands of gauges ask at once. Served one by one, they would wait until they gave up and asked
//! again. So all that is wanted waits in one table, and each [scan](tidewatch_store::Reader::scan) of the disk serves
//! whoever it can: the more there are, the less each costs. Addresses take turns to choose
//! where the next scan reads, so a client that asks for entries from all over the log delays others by one scan a turn.
//!
//! On a slow disk a scan can outlast the wait of its client. What it finds for one that has left is kept for its next try.
//!
//! An entry that the node has dropped stays in the table, where a few borrowers take it up, for each address in turn.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::Duration;
use std::{io, thread};

use tidewatch_proof::SensorId;
use tidewatch_store::{Found, ReadError, Reader, Wanted};
use tokio::sync::{Notify, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::client::Client;
use crate::archives::{Archives, BORROWERS_MAX};
use crate::panics::contained;

/// The most entries that one scan looks for, which bounds its time and the memory of its answers.
const SCAN_ENTRIES_MAX: usize = 8192;

/// The most entries that are kept for clients that have left, at about 1 kB each, and for how long they surely may be.
const KEPT_MAX: usize = 2048;
const KEPT_FOR: Duration = Duration::from_secs(600);

/// During a scan the disk is looked at this often. It is taken to stall if so many looks find it in the same read.
const LOOK_EVERY: Duration = Duration::from_millis(50);
const STALLED_LOOKS: u32 = 7;

pub(crate) type Answer = Result<Found, ReadError>;

type Scan = (Vec<Wanted>, oneshot::Sender<BTreeMap<usize, Answer>>);

/// A request's address, and its place in the order of arrival.
type Ticket = (IpAddr, u64);

#[derive(Default)]
pub(crate) struct Scanner {
    requests: Arc<Mutex<BTreeMap<Ticket, Request>>>,
    kept: Mutex<BTreeMap<(SensorId, u64), Kept>>,
    arrivals: AtomicU64,
    has_work: Notify,
    has_dropped: Notify,
    stalls: Notify,
}

struct Request {
    client: Arc<Client>,
    entries: Vec<(Wanted, Option<Answer>)>,
    /// The places of those that wait for the archives and not for a scan, and whether a borrower has taken each up.
    dropped: BTreeMap<usize, bool>,
    answered: Arc<Notify>,
}

/// What a scan found for a client that had left, in the tree of this size.
struct Kept {
    found: Found,
    size: u64,
    address: IpAddr,
    at: Instant,
}

/// Keeps a request in the table until its client leaves.
pub(crate) struct Search {
    requests: Arc<Mutex<BTreeMap<Ticket, Request>>>,
    ticket: Ticket,
    answered: Arc<Notify>,
}

impl Scanner {
    /// Finds an entry with no read of the disk, if it is recent or has been kept.
    pub(crate) fn at_hand(&self, log: &Reader, wanted: Wanted) -> Option<Found> {
        log.find_recent(wanted).or_else(|| self.recall(log, wanted))
    }

    /// Answers for these entries in their order, with `None` for those that no scan has reached by the deadline.
    pub(crate) async fn find(
        &self,
        client: &Arc<Client>,
        wanted: Vec<Wanted>,
        deadline: Instant,
    ) -> Vec<Option<Answer>> {
        let search = self.search(client, wanted);
        search.wait(deadline).await;
        search.into_answers()
    }

    /// Begins to look for one entry or more.
    pub(crate) fn search(&self, client: &Arc<Client>, wanted: Vec<Wanted>) -> Search {
        let (client, answered) = (client.clone(), Arc::new(Notify::new()));
        let ticket = (client.address, self.arrivals.fetch_add(1, Relaxed));
        let entries = wanted.into_iter().map(|wanted| (wanted, None)).collect();
        self.requests().insert(
            ticket,
            Request { client, entries, dropped: BTreeMap::new(), answered: answered.clone() },
        );
        self.has_work.notify_one();
        Search { requests: self.requests.clone(), ticket, answered }
    }

    /// Waits until a scan stalls, at `from` or later. Nobody can tell yet whether its read hangs or is only slow.
    pub(crate) async fn stall(&self, from: Instant) {
        sleep_until(from).await;
        self.stalls.notified().await;
    }

    /// Scans for ever, on a thread of its own: on the disk's, each scan would wait for every stranger's reads.
    pub(crate) fn spawn(
        self: Arc<Self>,
        log: Reader,
        archives: Arc<Archives>,
    ) -> io::Result<impl Future<Output = ()>> {
        let (scans, queue) = mpsc::channel::<Scan>();
        let reader = log.clone();
        let scan = move |(wanted, reply): Scan| {
            let failures = || (0..wanted.len()).map(|at| (at, Err(ReadError::Damaged))).collect();
            drop(reply.send(contained(|| reader.scan(&wanted)).unwrap_or_else(failures)));
        };
        thread::Builder::new().name("scanner".into()).spawn(|| queue.into_iter().for_each(scan))?;
        Ok(async move {
            let borrowers = (0..BORROWERS_MAX).map(|_| self.clone().borrow(archives.clone(), scans.clone()));
            let _borrowers = JoinSet::from_iter(borrowers);
            self.run(scans, log).await;
        })
    }

    async fn run(self: Arc<Self>, scans: mpsc::Sender<Scan>, log: Reader) {
        let mut last_address = Ipv4Addr::UNSPECIFIED.into();
        loop {
            let (owners, wanted) = self.wanted_after(last_address);
            let Some(&((address, _), _)) = owners.first() else {
                self.has_work.notified().await;
                continue;
            };
            last_address = address;
            let (reply, answers) = oneshot::channel();
            // These fail only when the node is stopping.
            let _ = scans.send((wanted.clone(), reply));
            let Some(answers) = self.watch(answers, &log).await else { return };
            let mut unclaimed = Vec::new();
            for (at, answer) in answers {
                let (ticket, place) = owners[at];
                match self.requests().get_mut(&ticket) {
                    Some(request) if matches!(answer, Err(ReadError::Archived(_))) => {
                        request.dropped.insert(place, false);
                        self.has_dropped.notify_one();
                    }
                    Some(request) => request.settle(place, &answer),
                    None => unclaimed.extend(answer.map(|found| (ticket.0, wanted[at], found))),
                }
            }
            if !unclaimed.is_empty() {
                self.keep(unclaimed);
                self.settle_from_kept(&log);
                self.trim();
            }
        }
    }

    /// Finds entries below the floor for ever, while the scans go on for others.
    async fn borrow(self: Arc<Self>, archives: Arc<Archives>, scans: mpsc::Sender<Scan>) {
        let mut last_address = Ipv4Addr::UNSPECIFIED.into();
        loop {
            let Some((ticket, place, wanted)) = self.take_dropped_after(last_address) else {
                self.has_dropped.notified().await;
                continue;
            };
            last_address = ticket.0;
            let scan = || {
                let (reply, answers) = oneshot::channel();
                let _ = scans.send((vec![wanted], reply));
                async { answers.await.ok().and_then(|mut answers| answers.remove(&0)).ok_or(()) }
            };
            // What was borrowed for another entry meanwhile may hold this one too.
            let answer = match scan().await {
                Ok(Err(ReadError::Archived(want))) => archives.satisfy(want, scan).await,
                answer => answer,
            };
            if let (Ok(answer), Some(request)) = (answer, self.requests().get_mut(&ticket)) {
                request.settle(place, &answer);
            }
        }
    }

    /// The first entry that waits for a borrower, from the oldest request of the next address on.
    fn take_dropped_after(&self, address: IpAddr) -> Option<(Ticket, usize, Wanted)> {
        let (mut requests, after) = (self.requests(), (address, u64::MAX));
        let take = |(&ticket, request): (&Ticket, &mut Request)| {
            let (&place, is_taken) = request.dropped.iter_mut().find(|(_, is_taken)| !**is_taken)?;
            *is_taken = true;
            Some((ticket, place, request.entries[place].0))
        };
        requests.range_mut(after..).find_map(take).or_else(|| requests.range_mut(..after).find_map(take))
    }

    fn keep(&self, unclaimed: Vec<(IpAddr, Wanted, Found)>) {
        let (mut kept, at) = (self.kept(), Instant::now());
        for (address, Wanted { sensor, number, size }, found) in unclaimed {
            kept.insert((sensor, number), Kept { found, size, address, at });
        }
    }

    /// Answers those that have asked again while the scan was under way.
    fn settle_from_kept(&self, log: &Reader) {
        for request in self.requests().values_mut() {
            for place in 0..request.entries.len() {
                if let (wanted, None) = request.entries[place]
                    && let Some(found) = self.recall(log, wanted)
                {
                    request.settle(place, &Ok(found));
                }
            }
        }
    }

    /// Each address keeps its newest entry before any keeps a second, so a stranger with many requests ousts only its own.
    fn trim(&self) {
        let (mut kept, mut counts) = (self.kept(), BTreeMap::<_, usize>::new());
        kept.retain(|_, it| it.at.elapsed() < KEPT_FOR);
        let mut order = Vec::from_iter(kept.iter().map(|(&key, it)| (0, Reverse(it.at), key, it.address)));
        order.sort_unstable();
        for (rank, .., address) in &mut order {
            *rank = *counts.entry(*address).and_modify(|count| *count += 1).or_default();
        }
        order.sort_unstable();
        order.iter().skip(KEPT_MAX).for_each(|(_, _, key, _)| _ = kept.remove(key));
    }

    fn recall(&self, log: &Reader, Wanted { sensor, number, size }: Wanted) -> Option<Found> {
        self.kept().get(&(sensor, number)).and_then(|kept| log.prove_again(&kept.found, kept.size, size))
    }

    fn kept(&self) -> MutexGuard<'_, BTreeMap<(SensorId, u64), Kept>> {
        self.kept.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Waits for a scan. While that stalls it says so, so that gauges can be told to ask other nodes too.
    async fn watch<T>(&self, mut scan: oneshot::Receiver<T>, log: &Reader) -> Option<T> {
        let (mut oldest, mut looks) = (None, 0);
        loop {
            if let Ok(answers) = timeout(LOOK_EVERY, &mut scan).await {
                return answers.ok();
            }
            let earlier = std::mem::replace(&mut oldest, log.oldest_read());
            looks = if oldest.is_some() && oldest == earlier { looks + 1 } else { 1 };
            if looks >= STALLED_LOOKS {
                self.stalls.notify_waiters();
            }
        }
    }

    /// The entries that are still wanted, from the oldest request of the next address on, and whose each is.
    fn wanted_after(&self, address: IpAddr) -> (Vec<(Ticket, usize)>, Vec<Wanted>) {
        let (requests, after) = (self.requests(), (address, u64::MAX));
        let in_turn = requests.range(after..).chain(requests.range(..after));
        let open = in_turn.flat_map(|(&ticket, request)| {
            let open = request.entries.iter().enumerate().filter(|(_, (_, answer))| answer.is_none());
            let open = open.filter(|(place, _)| !request.dropped.contains_key(place));
            open.map(move |(place, &(wanted, _))| ((ticket, place), wanted))
        });
        open.take(SCAN_ENTRIES_MAX).unzip()
    }

    fn requests(&self) -> MutexGuard<'_, BTreeMap<Ticket, Request>> {
        self.requests.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Request {
    /// The answer is copied, so that its memory is charged to the client.
    fn settle(&mut self, place: usize, answer: &Answer) {
        self.entries[place].1 = Some(self.client.memory.charge(|| answer.clone()));
        if self.entries.iter().all(|(_, answer)| answer.is_some()) {
            self.answered.notify_one();
        }
    }
}

impl Search {
    /// Waits until every entry has its answer, or for the deadline.
    pub(crate) async fn wait(&self, deadline: Instant) {
        let _ = timeout_at(deadline, self.answered.notified()).await;
    }

    /// The answers so far, in the order of the entries.
    pub(crate) fn answers(&self) -> Vec<Option<Answer>> {
        self.requests()[&self.ticket].entries.iter().map(|(_, answer)| answer.clone()).collect()
    }

    pub(crate) fn into_answers(self) -> Vec<Option<Answer>> {
        let request = self.requests().remove(&self.ticket).expect("only its client removes a request");
        request.entries.into_iter().map(|(_, answer)| answer).collect()
    }

    fn requests(&self) -> MutexGuard<'_, BTreeMap<Ticket, Request>> {
        self.requests.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Search {
    fn drop(&mut self) {
        self.requests().remove(&self.ticket);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tidewatch_proof::{Entry, Gap, Payload};

    use super::*;

    const LONG: Duration = Duration::from_secs(3600);

    fn host(host: u8) -> IpAddr {
        IpAddr::from([192, 0, 2, host])
    }

    fn client(address: u8) -> Arc<Client> {
        Arc::new(Client::new(host(address), Default::default()))
    }

    fn wanted(number: u64) -> Wanted {
        Wanted { sensor: SensorId(0), number, size: 9 }
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_keeps_what_was_found_by_its_deadline() {
        let (scanner, client) = (Scanner::default(), client(1));
        let deadline = Instant::now() + LONG;
        let mut request = Box::pin(scanner.find(&client, vec![wanted(1), wanted(2)], deadline));
        assert!(request.as_mut().now_or_never().is_none());
        scanner.requests().values_mut().for_each(|request| request.settle(1, &Err(ReadError::Damaged)));
        assert_eq!(request.await, [None, Some(Err(ReadError::Damaged))]);
        assert!(scanner.requests().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_stranger_that_leaves_many_searches_ousts_only_its_own_entries() {
        let scanner = Scanner::default();
        let entry = Entry::new(&Payload::Gap(Gap { sensor: SensorId(0), from: 1, to: 1 }), [0; 64]).unwrap();
        let found = Found { entry, index: 0, path: Vec::new() };
        for (address, numbers) in [(1, 0..64), (2, 64..9_000), (2, 9_000..18_000)] {
            scanner.keep(numbers.map(|number| (host(address), wanted(number), found.clone())).collect());
            scanner.trim();
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        let kept = scanner.kept();
        assert_eq!((kept.len(), kept.values().filter(|it| it.address == host(1)).count()), (KEPT_MAX, 64));
    }

    #[tokio::test]
    async fn addresses_take_turns_to_lead_a_scan_and_a_client_that_leaves_is_forgotten() {
        let scanner = &Scanner::default();
        let ask = |(address, number)| {
            let find = async move {
                let deadline = Instant::now() + LONG;
                scanner.find(&client(address), vec![wanted(number)], deadline).await
            };
            let mut request = Box::pin(find);
            assert!(request.as_mut().now_or_never().is_none());
            request
        };
        let numbers_after = |address| {
            Vec::from_iter(scanner.wanted_after(host(address)).1.iter().map(|wanted| wanted.number))
        };
        let [first, _second, _third] = [(1, 1), (1, 2), (2, 3)].map(ask);
        assert_eq!([numbers_after(1), numbers_after(2)], [[3, 1, 2], [1, 2, 3]]);
        drop(first);
        assert_eq!(numbers_after(2), [2, 3]);
    }
}
