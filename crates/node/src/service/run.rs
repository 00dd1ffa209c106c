//! From a submitted entry to its receipt, whatever carried the request.
//!
//! The engine only ever says "waiting" or "refused". "Saved" comes from the sealed log alone: from its
//! memory if the entry is recent, and otherwise through the [scanner](super::scanner).
//!
//! Signatures are checked only for entries that pass the [door](crate::door). A copy of what another node has is
//! kept from the engine while the log is slow, since that node will most likely get it saved.
//!
//! Receipts are the costly part of an answer, and a client that has left will ask for them again. So they are made
//! early in the wait, while it is still there, and every step ends at a deadline with whatever it has by then.

use std::iter::zip;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{Stream, StreamExt, stream};
use tidewatch_client::api::{Inclusion, Outcome, RUN_ENTRIES_MAX, Reason, Submitted, is_copy_held};
use tidewatch_proof::{Entry, Seal};
use tidewatch_protocol::{Keys, Refusal};
use tidewatch_store::{Found, Wanted};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::client::Client;
use super::enrolment::rests_on_roster;
use super::scanner::{Answer, Search};
use super::{Api, SENSOR_PLACES};
use crate::bridge::Request;
use crate::failure::RETRY_AFTER_S;
use crate::keys::{Handed, SharedKeys};
use crate::{heap, within_share};

/// The time that the node has for its own work, however short the client's wait for a seal.
const WORK_MIN: Duration = Duration::from_secs(1);
/// In a single answer, a receipt is held back for the other entries for this fraction of the wait that is left.
/// If it is held longer it comes too late on a busy node, and if less the rest are handed in again too often.
const HOLD_DIVISOR: u32 = 2;

/// The signatures that are checked in one turn. A forgery among them has each checked alone.
const TURN_ENTRIES_MAX: usize = 128;
/// How often a held copy is looked at while the log does not grow.
const REVIEW_EVERY: Duration = Duration::from_millis(500);

/// What a client asks of its submission.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    pub(crate) wait: Duration,
    /// The entries' age, if they are copies.
    pub(crate) age: Option<Duration>,
    /// Whether the client can be told to keep to a share. CoAP has no word for that, and its senders have allowances.
    pub(crate) is_rationed: bool,
}

/// One submission, for as long as its client waits.
pub(crate) struct Run {
    api: Arc<Api>,
    client: Arc<Client>,
    entries: Vec<(Entry, Standing)>,
    arrived: Instant,
    /// How many entries the log held on arrival.
    old_size: u64,
    wait: Duration,
    is_rationed: bool,
    /// While its waiting entries are held: their age on arrival.
    held: Option<Duration>,
    /// The keys that have found its waiting entries true.
    checked_by: Option<Arc<SharedKeys>>,
    /// Whether the next line is to give the node's lag.
    owes_lag: bool,
    stalled: Option<Stalled>,
    /// The epoch of the roster on arrival, and whether that is in force, once a refusal has had to know.
    epoch: u32,
    is_in_force: Option<bool>,
}

/// A search for old entries that a line did not wait for. It goes on, since the disk may be only slow.
struct Stalled {
    search: Search,
    /// Where its entries are in the run.
    places: Vec<usize>,
    /// What their paths will lead to.
    seal: Seal,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Waiting,
    Refused(Reason),
    /// Its number is in the sealed log.
    Logged,
    /// It was logged within the wait, but its seal was not synced within it.
    Unkept,
    /// Its receipt has been sent, or that of the entry which took its number.
    Told,
}

impl Standing {
    fn refusal(self) -> Option<Reason> {
        if let Self::Refused(reason) = self { Some(reason) } else { None }
    }
}

impl Run {
    /// Hands the engine those of the entries that are new and truly signed.
    pub(crate) async fn hand_in(
        api: Arc<Api>,
        client: Arc<Client>,
        entries: Vec<Entry>,
        Terms { wait, age, is_rationed }: Terms,
    ) -> Self {
        let arrived = Instant::now();
        api.intake.submissions.inc();
        api.post_waiting(&entries);
        let size = api.seal().ok().map(|seal| seal.head.size);
        let standing = if size.is_some() { Standing::Waiting } else { Standing::Refused(Reason::NotReady) };
        let entries = entries.into_iter().map(|entry| (entry, standing)).collect();
        let mut run = Self {
            epoch: api.epoch(),
            is_in_force: None,
            api,
            client,
            entries,
            arrived,
            old_size: size.unwrap_or(0),
            wait,
            is_rationed,
            held: age,
            checked_by: None,
            owes_lag: false,
            stalled: None,
        };
        run.note_logged();
        run.take_up().await;
        for alike in run.entries.chunk_by(|a, b| a.1 == b.1) {
            run.api.intake.note_submitted(alike[0].1.refusal(), alike.len());
        }
        run
    }

    /// The one answer to a client that cannot take several. It comes when all entries are settled or the wait is
    /// over, but sooner if it has receipts: a backlog is sealed bit by bit, and may outlast many waits.
    pub(crate) async fn answer(mut self) -> Submitted {
        let wait_ends = self.arrived + self.wait;
        self.check_roster(&[]).await;
        if self.has(Standing::Logged) || self.more_settled(wait_ends).await {
            let now = Instant::now();
            let hold_ends = now + wait_ends.saturating_duration_since(now) / HOLD_DIVISOR;
            while self.more_settled(hold_ends).await {}
        }
        let (hold, read) = (self.wait / HOLD_DIVISOR, self.api.log.oldest_read());
        let line = self.line(Some(if self.entries.len() > 1 { hold } else { self.wait })).await;
        // With no receipt to give, it leaves a disk early only if that has been in the same read all along.
        let hangs = read.is_some() && self.api.log.oldest_read() == read;
        if line.seal.is_none() && self.stalled.is_some() && !hangs {
            return self.next_line().await.unwrap_or(line);
        }
        line
    }

    /// An answer at once, with the node's lag, and another whenever more entries are settled.
    pub(crate) async fn lines(mut self) -> impl Stream<Item = Submitted> {
        self.owes_lag = true;
        let first = self.line(None).await;
        let later = stream::unfold(self, async |mut run| Some((run.next_line().await?, run)));
        stream::iter([first]).chain(later)
    }

    /// Why the first entry that was refused was refused.
    pub(crate) fn refusal(&self) -> Option<Reason> {
        self.entries.iter().find_map(|(_, standing)| standing.refusal())
    }

    /// Has its refusals go by the node's roster as it is, for a caller that makes sure of that itself.
    pub(crate) fn trust_roster(&mut self) {
        self.is_in_force = Some(true);
    }

    /// Answers for the last entry alone. A sensor's entries are logged in order, so one receipt covers them all.
    pub(crate) fn keep_last(&mut self) {
        self.entries.drain(..self.entries.len().saturating_sub(1));
    }

    /// Whether the log held every entry's number when it was handed in.
    pub(crate) fn is_logged(&self) -> bool {
        self.entries.iter().all(|(_, standing)| *standing == Standing::Logged)
    }

    /// Hands the engine the waiting entries, unless they are copies that are not overdue yet. Returns whether it has.
    async fn take_up(&mut self) -> bool {
        let Self { api, client, entries, checked_by, .. } = self;
        let share = api.bridge.share().filter(|_| self.is_rationed);
        let all = entries.iter().map(|(entry, _)| entry);
        let fits = Vec::from_iter(within_share(all, share, |sensor| api.log.last_number(sensor)));
        let now = std::time::Instant::now();
        for ((entry, standing), fits) in zip(&mut *entries, fits) {
            if *standing == Standing::Waiting && (!fits || api.refusals().covers(entry, now)) {
                *standing = Standing::Refused(Reason::Overloaded);
            }
        }
        self.held = self
            .held
            .filter(|age| is_copy_held(age.saturating_add(self.arrived.elapsed()), api.bridge.lag()));
        // A held copy is checked as it comes, and again at its turn only if the roster has changed meanwhile.
        let keys = api.keys();
        if checked_by.as_ref().is_none_or(|old| self.held.is_none() && !Arc::ptr_eq(old, &keys)) {
            let waiting = entries.iter().filter(|(_, standing)| *standing == Standing::Waiting);
            let waiting = Vec::from_iter(waiting.map(|(entry, _)| entry));
            let is_cleared = api.groups.clear(&keys, &waiting).await;
            let each = entries.len().div_ceil(entries.len().div_ceil(TURN_ENTRIES_MAX).max(1)).max(1);
            for (turn, entries) in entries.chunks_mut(each).enumerate() {
                if turn > 0 && !is_cleared {
                    yield_now().await;
                }
                check_signatures(api, &keys, client, entries, is_cleared);
            }
            *checked_by = Some(keys.clone());
        }
        if self.held.is_none() {
            self.ask_engine(keys).await;
        }
        self.held.is_none()
    }

    /// These `keys` have found the waiting entries true.
    async fn ask_engine(&mut self, keys: Arc<SharedKeys>) {
        let (api, deadline) = (&self.api, self.work_ends());
        let new: Vec<_> =
            self.entries.iter_mut().filter(|(_, standing)| *standing == Standing::Waiting).collect();
        let Some((first, _)) = new.first() else { return };
        let ask = async {
            let places = (new.len() * SENSOR_PLACES).div_ceil(RUN_ENTRIES_MAX).min(SENSOR_PLACES) as u32;
            let place = api.queue_places(first.sensor()).acquire_many_owned(places).await.ok();
            // The node keeps these after the client has its answer, so they share no block with the client's.
            let copy = |entry: &Entry| Entry::parse(entry.bytes()).expect("it is an entry");
            let handed = heap::uncharged(|| new.iter().map(|(entry, _)| copy(entry)).collect());
            api.bridge
                .ask(|reply| {
                    Request::Submit(Handed { entries: handed, checked_by: Some(keys) }, place, reply)
                })
                .await
        };
        let answers = timeout_at(deadline, ask).await.ok().flatten();
        for ((entry, _), _) in
            zip(&new, answers.iter().flatten()).filter(|it| *it.1 == Err(Refusal::Overloaded))
        {
            api.refusals().note(entry, std::time::Instant::now());
        }
        let answers = answers.unwrap_or_else(|| vec![Err(Refusal::Overloaded); new.len()]);
        for ((_, standing), answer) in new.into_iter().zip(answers) {
            *standing = refusal_reason(answer).map_or(Standing::Waiting, Standing::Refused);
        }
    }

    /// Waits until one more entry is logged or refused, or held ones are taken up. False if none is left, or time is up.
    async fn more_settled(&mut self, deadline: Instant) -> bool {
        // Subscribed before the first look, so that no seal can slip between the two.
        let mut growth = self.api.bridge.sealed_size.subscribe();
        while self.has(Standing::Waiting) {
            let settled = self.note_logged();
            if settled > 0 {
                self.api.intake.note_waits(self.arrived.elapsed(), settled);
                return true;
            }
            if self.held.is_some() && self.take_up().await {
                self.owes_lag = true;
                return true;
            }
            let wake_at = self.held.map_or(deadline, |_| deadline.min(Instant::now() + REVIEW_EVERY));
            // The log of a node that has left will never grow, and the sensor should go elsewhere at once.
            if self.api.bridge.place().seat().is_none() {
                let waiting = self.entries.iter_mut().filter(|(_, standing)| *standing == Standing::Waiting);
                waiting.for_each(|(_, standing)| *standing = Standing::Refused(Reason::NotReady));
                return true;
            }
            if timeout_at(wake_at, growth.changed()).await.is_err() && wake_at == deadline {
                break;
            }
        }
        false
    }

    /// Waits until more entries are settled, or a search that had stalled has ended. `None` if there is no more to tell.
    async fn next_line(&mut self) -> Option<Submitted> {
        let (wait_ends, work_ends) = (self.arrived + self.wait, self.work_ends());
        if let Some(stalled) = self.stalled.take() {
            tokio::select! {
                biased;
                () = stalled.search.wait(work_ends) => {}
                true = self.more_settled(wait_ends) => {
                    self.stalled = Some(stalled);
                    return Some(self.line(None).await);
                }
            }
            let mut found = vec![None; self.entries.len()];
            zip(stalled.places, stalled.search.into_answers()).for_each(|(at, answer)| found[at] = answer);
            let line = self.tell_once_kept(found, stalled.seal).await;
            if line.seal.is_some() {
                return Some(line);
            }
        }
        if self.more_settled(wait_ends).await { Some(self.line(None).await) } else { None }
    }

    /// What is known now. A later line does not repeat the proofs of this one.
    ///
    /// A disk that stalls is waited for until `patience` after the request's arrival, and any other for longer. With no
    /// patience, any disk has just [`WORK_MIN`], since a later line can bring what it finds.
    async fn line(&mut self, patience: Option<Duration>) -> Submitted {
        if self.check_roster(&[]).await {
            self.note_logged();
        }
        // Taken after the standings were, so it covers every entry that they call logged.
        let Ok(seal) = self.api.seal() else { return self.tell(vec![None; self.entries.len()], None).await };
        let found = self.find_logged(&seal, patience).await;
        self.tell_once_kept(found, seal).await
    }

    /// A gauge deletes its reading at the receipt, so that waits until no power cut could take its seal.
    async fn tell_once_kept(&mut self, found: Vec<Option<Answer>>, seal: Seal) -> Submitted {
        let deadline = self.work_ends();
        for ((_, standing), found) in zip(&mut self.entries, &found) {
            if let Some(Ok(found)) = found
                && !self.api.bridge.keep(found.index + 1, deadline).await
            {
                // To call an old entry waiting would deny what the log has already shown.
                let is_old = found.index < self.old_size;
                *standing = if is_old { Standing::Refused(Reason::Overloaded) } else { Standing::Unkept };
            }
        }
        self.tell(found, Some(seal)).await
    }

    /// Makes a line of what was found for each entry under this seal.
    async fn tell(&mut self, found: Vec<Option<Answer>>, seal: Option<Seal>) -> Submitted {
        let outcomes = zip(&mut self.entries, found).map(|((entry, standing), found)| match *standing {
            Standing::Waiting | Standing::Unkept => Outcome::Waiting,
            Standing::Told => Outcome::Told,
            Standing::Refused(reason) => Outcome::refused(reason),
            Standing::Logged => {
                let outcome = match found {
                    Some(Ok(found)) => compare(&self.api, entry, found),
                    None if seal.is_some() => Outcome::refused(Reason::Overloaded),
                    // Damage is the same to a client as a node that is not ready: it should ask another.
                    None | Some(Err(_)) => Outcome::refused(Reason::NotReady),
                };
                if outcome.has_proof() {
                    *standing = Standing::Told;
                }
                outcome
            }
        });
        let mut outcomes = Vec::from_iter(outcomes);
        self.check_roster(&outcomes).await;
        if self.is_in_force == Some(false) {
            let unsure = outcomes.iter_mut().filter(|outcome| is_by_roster(outcome));
            unsure.for_each(|outcome| *outcome = Outcome::refused(Reason::NotReady));
        }
        let line = Submitted { share: self.api.bridge.share(), ..submitted(outcomes, seal) };
        if std::mem::take(&mut self.owes_lag) { line.with_lag(self.api.bridge.lag()) } else { line }
    }

    /// Finds out whether the roster is in force, if a standing or one of these outcomes rests on it. Returns whether it has.
    ///
    /// A request whose entries are all in doubt may spend its whole wait on that. Nothing else waits over [`WORK_MIN`].
    async fn check_roster(&mut self, outcomes: &[Outcome]) -> bool {
        let refusals = self.entries.iter().filter_map(|(_, standing)| standing.refusal());
        let told = outcomes.iter().filter(|it| is_by_roster(it)).count();
        let doubted = refusals.filter(|&it| rests_on_roster(it)).count().max(told);
        if doubted == 0 || self.is_in_force.is_some() {
            return false;
        }
        // It is boxed, so that the many runs which never come here are no larger for it.
        let check = Box::pin(self.api.is_in_force(self.epoch));
        let has_more_to_tell = self.owes_lag || doubted < self.entries.len();
        let deadline = if has_more_to_tell {
            (Instant::now() + WORK_MIN).min(self.work_ends())
        } else {
            self.work_ends()
        };
        self.is_in_force = Some(timeout_at(deadline, check).await.unwrap_or(false));
        true
    }

    /// What holds the number of each entry under this seal, if it is logged and is found in time.
    async fn find_logged(&mut self, seal: &Seal, patience: Option<Duration>) -> Vec<Option<Answer>> {
        let (mut found, mut places, mut old) = (vec![None; self.entries.len()], Vec::new(), Vec::new());
        let logged = self.entries.iter().enumerate().filter(|(_, it)| it.1 == Standing::Logged);
        let want = |it: &Entry| Wanted { sensor: it.sensor(), number: it.key_number(), size: seal.head.size };
        let (logged, wanted): (Vec<_>, Vec<_>) = logged.map(|(at, (entry, _))| (at, want(entry))).unzip();
        for (recent, (at, wanted)) in zip(self.api.log.find_all_recent(&wanted), zip(logged, wanted)) {
            found[at] = recent.or_else(|| self.api.scanner.at_hand(&self.api.log, wanted)).map(Ok);
            if found[at].is_none() {
                places.push(at);
                old.push(wanted);
            }
        }
        if old.is_empty() || self.stalled.is_some() {
            return found;
        }
        let search = self.api.scanner.search(&self.client, old);
        let impatience = async {
            match patience {
                Some(patience) => self.api.scanner.stall(self.arrived + patience.max(WORK_MIN)).await,
                None => sleep_until(self.arrived + WORK_MIN).await,
            }
        };
        let answers = tokio::select! {
            biased;
            () = search.wait(self.work_ends()) => search.into_answers(),
            () = impatience => {
                let stalled = Stalled { search, places: places.clone(), seal: seal.clone() };
                self.stalled.insert(stalled).search.answers()
            }
        };
        zip(places, answers).for_each(|(at, answer)| found[at] = answer);
        found
    }

    /// Notes which of the waiting entries' numbers the log holds by now, and returns how many.
    fn note_logged(&mut self) -> usize {
        let waiting = Vec::from_iter(self.entries.iter_mut().filter(|(_, it)| *it == Standing::Waiting));
        let lasts = self.api.log.last_numbers(waiting.iter().map(|(entry, _)| entry.sensor()));
        let mut count = 0;
        for ((entry, standing), last) in zip(waiting, lasts) {
            if entry.key_number() <= last {
                *standing = Standing::Logged;
                count += 1;
            }
        }
        count
    }

    fn has(&self, standing: Standing) -> bool {
        self.entries.iter().any(|(_, own)| *own == standing)
    }

    /// When the engine and the disk are waited for no longer.
    fn work_ends(&self) -> Instant {
        self.arrived + self.wait.max(WORK_MIN)
    }
}

/// Refuses waiting entries that their sensors did not sign, and lets the rest vouch for their connection.
///
/// The engine would refuse them too. But here a forgery costs its sender's own turn, and never gets into the queue
/// for the protocol's thread, which all gauges share.
fn check_signatures(
    api: &Api,
    keys: &Arc<SharedKeys>,
    client: &Client,
    entries: &mut [(Entry, Standing)],
    is_cleared: bool,
) {
    let new: Vec<_> = entries.iter_mut().filter(|(_, standing)| *standing == Standing::Waiting).collect();
    let batch = || Vec::from_iter(new.iter().map(|(entry, _)| entry.clone()));
    let are_all_true = is_cleared || new.len() > 1 && keys.check_entries(&batch());
    let roster = api.roster();
    for (entry, standing) in new {
        if roster.sensor(entry.sensor()).is_none() {
            *standing = Standing::Refused(Reason::UnknownSensor);
        } else if are_all_true || keys.check_entries(std::slice::from_ref(entry)) {
            client.note_new_entry(entry);
        } else {
            *standing = Standing::Refused(Reason::BadSignature);
        }
    }
}

/// What a client is told of the engine's answer to an entry. `None` if the log will give the answer.
pub fn refusal_reason(answer: Result<(), Refusal>) -> Option<Reason> {
    match answer.err()? {
        Refusal::AlreadyLogged => None,
        Refusal::UnknownSensor => Some(Reason::UnknownSensor),
        Refusal::BadSignature => Some(Reason::BadSignature),
        Refusal::TooFarAhead { .. } => Some(Reason::TooFarAhead),
        Refusal::Overloaded => Some(Reason::Overloaded),
        Refusal::NotReady => Some(Reason::NotReady),
    }
}

/// The outcome for an entry, given the one that holds its number in the log.
fn compare(api: &Api, entry: &Entry, Found { entry: logged, index, path }: Found) -> Outcome {
    if logged != *entry {
        // The engine may never have seen this one. Unchecked, anyone could frame a sensor for equivocating.
        if !api.keys().check_entries(std::slice::from_ref(entry)) {
            return Outcome::refused(Reason::BadSignature);
        }
        if logged.contradicts(entry) {
            api.intake.note_equivocation(entry.sensor());
        }
    }
    Outcome::from_log(entry, Inclusion { entry: logged, index, path })
}

fn is_by_roster(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Refused { reason, .. } if rests_on_roster(*reason))
}

fn submitted(outcomes: Vec<Outcome>, seal: Option<Seal>) -> Submitted {
    let may_retry = outcomes.iter().any(|outcome| matches!(outcome, Outcome::Refused { retry: true, .. }));
    Submitted {
        seal: seal.filter(|_| outcomes.iter().any(Outcome::has_proof)),
        retry_after_ms: may_retry.then_some(RETRY_AFTER_S * 1000),
        ..Submitted::new(outcomes, None)
    }
}
