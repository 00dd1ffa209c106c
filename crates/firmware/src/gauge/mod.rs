//! What to send next, and what an answer settles.
//!
//! **A later reading's receipt settles nothing.** It shows that every earlier number is in the log, but not which entry
//! holds it, and a gauge cannot know that it has signed only one: its spool may be an old copy, and a node may have kept
//! back what it signed in its earlier life.
//!
//! One request at a time hands in new entries. For a lone reading it asks for the receipt, and for several it asks for
//! the sensor's sealed state, whose [`Chain`] proves them all. Where that differs from the gauge's own, the
//! [`Collector`] asks for each number's receipt.

mod ahead;
mod hedge;
mod spread;
mod walk;
mod witness;

use core::ops::RangeInclusive;
use core::time::Duration;

use self::hedge::Hedge;
use self::spread::Spread;
use self::walk::Walk;
use crate::chain::Chain;
use crate::coap::{self, Answer, ENTRIES_BYTES_MAX, Echo, Head, ReceiptRequest, Response};
use crate::collector::{Ask, Collector, Overdue, Question};
use crate::doubt::Doubt;
use crate::others::{ERRAND_IDS, Others};
use crate::queue::Queue;
use crate::receipt::State;
use crate::retry::{PAUSE_MAX, Retry, SEAL_WAIT};
use crate::{
    BadAnswer, Bookmark, Entry, Keys, Measurement, REQUEST_BYTES_MAX, Settings, Settled, Spool, Unrecorded,
    Verifier,
};

/// For so many of the oldest numbers, a receipt that comes before its turn is noted.
const WINDOW: u64 = 32;
/// The most readings that keep their room behind one which waits for the archives. Then that is signed again.
/// The spool's size is not known, and no new reading may be refused for this, so they fit one 4 kB sector of flash.
const HELD_MAX: u64 = 16;
/// On a link that carries less, many receipts at once would crowd out all else.
const THIN_BYTES_PER_S: u32 = 8_000;

/// One sensor, and its way to the nodes. Times are from any clock that does not go back.
pub struct Gauge<K, S> {
    settings: Settings,
    keys: K,
    queue: Queue<S>,
    verifier: Verifier,
    chain: Chain,
    retry: Retry,
    session: Session,
    /// The requests to further nodes. They spread readings if there is a `receipt_interval`, and hedge them if not.
    others: Others,
    hedge: Hedge,
    spread: Spread,
    walk: Walk,
    /// The request that is under way, and its message ID. A repeat keeps its ID.
    request: Option<Request>,
    id: u16,
    last_id: u16,
    /// What their own receipts have shown of the oldest numbers, each at its number modulo the window.
    verdicts: [Option<Verdict>; WINDOW as usize],
    /// The last gap that was shown for a number before its end.
    wide_gap: Option<Entry>,
    /// Whether such a gap has been shown for the oldest number, and is yet to be believed.
    doubt: Option<Doubt>,
    /// The number after the last that such a gap was found to hold. That gap holds it too.
    gap_holds: u64,
    /// A node that is yet to get a copy of its entries.
    copy_to: Option<u16>,
    /// A node that is yet to be shown the last seal, and its Echo value.
    show_to: Option<(u16, Echo)>,
    /// The last number in the log, by a node's word. It decides what is sent again, and never what is released.
    logged: u64,
    /// The last number that the spool held at the start. Any up to it may have been logged long ago.
    inherited: u64,
    /// Whether the oldest entry is stored with the signature of an earlier key.
    is_rekeyed: bool,
    /// Whether a node has said that an old number's receipt is in absent archives. Requests then ask for the state.
    lacks_receipts: bool,
    /// Whether the spool has refused the last reading.
    is_full: bool,
    /// When to ask for a receipt. The first is not put off, since it shows whether the numbers are taken.
    receipt_at: Option<Duration>,
}

/// What holds for the present node only.
#[derive(Default)]
struct Session {
    /// The last number that the node has, or needs no longer.
    handed: u64,
    /// The last number that it has given a receipt for, or needs to no longer. It owes all earlier ones at once.
    proved: u64,
    collector: Collector,
    /// When it last said that the log had moved on.
    progress_at: Option<Duration>,
    /// A reading that it has in its log, from which it can work out short forms.
    base: Option<Entry>,
    /// What it wants as proof of the gauge's address, and whether it wants that for requests that bring no receipt too.
    echo: Option<Echo>,
    always_needs_echo: bool,
    /// Whether a tag has been made since the last request.
    has_new_tag: bool,
    /// Whether it has said where the log ends. It can name too early an entry, so it is not asked twice.
    has_told_end: bool,
    /// A number before the spool's oldest for which it says that the log waits. If that is false, a gap there is harmless.
    hole: Option<u64>,
    /// Whether it has been sent the newest readings ahead of their turn.
    has_had_newest: bool,
}

#[derive(Clone)]
struct Request {
    numbers: RangeInclusive<u64>,
    wants_receipt: bool,
    /// Whether it reached the newest entry when it was sent.
    is_whole: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    Saved,
    Taken,
    /// The receipt is of a gap that goes on past the number. The reading may be in the log before it.
    Overlapped,
    /// The log is proved to hold the number, and the node says that only absent archives could show which entry has it.
    Archived,
    Lost,
}

impl Verdict {
    /// Whether it counts only as the word of the node that has given it.
    fn is_in_doubt(self) -> bool {
        matches!(self, Self::Overlapped | Self::Archived)
    }
}

impl Request {
    /// The number whose receipt is awaited, if one is.
    fn number(&self) -> u64 {
        *self.numbers.end()
    }
}

impl<K: Keys, S: Spool> Gauge<K, S> {
    /// A gauge that goes on from what the spool holds.
    pub fn new(settings: Settings, keys: K, spool: S) -> Self {
        let queue = Queue::new(spool);
        let (released, inherited) = (queue.released(), queue.last());
        let Settings { answer_wait, bytes_per_s, receipt_interval, .. } = settings;
        let collector = match bytes_per_s < THIN_BYTES_PER_S && !receipt_interval.is_zero() {
            true => Collector::within(answer_wait.saturating_mul(bytes_per_s).as_secs()),
            false => Collector::default(),
        };
        let mut gauge = Self {
            settings,
            keys,
            queue,
            verifier: Verifier::default(),
            chain: Chain::default(),
            retry: Retry::new(settings.addresses, settings.answer_wait),
            session: Session { handed: released, proved: released, collector, ..Session::default() },
            others: Others::default(),
            hedge: Hedge::default(),
            spread: Spread::default(),
            walk: Walk::default(),
            request: None,
            id: settings.first_id,
            last_id: settings.first_id,
            verdicts: [None; WINDOW as usize],
            wide_gap: None,
            doubt: None,
            gap_holds: 0,
            copy_to: None,
            show_to: None,
            logged: released,
            inherited,
            is_rekeyed: false,
            lacks_receipts: false,
            is_full: false,
            receipt_at: Some(Duration::ZERO),
        };
        gauge.check_key();
        gauge.begin_walk();
        gauge
    }

    /// Signs the next reading, stores it, and returns its number. Nothing is ever sent but from the spool.
    pub fn record(&mut self, time_ms: u64, measurements: &[Measurement]) -> Result<u64, Unrecorded> {
        let number = self.queue.next_number();
        let entry =
            Entry::reading(self.settings.sensor, number, time_ms, measurements).ok_or(Unrecorded::Count)?;
        self.is_full = !self.queue.append(&entry.signed(&self.keys));
        if self.is_full {
            return Err(Unrecorded::Spool);
        }
        if self.request.as_ref().is_some_and(|request| request.number() + 1 == number) {
            self.retry.hurry(self.session.collector.is_overdue(number - 1));
        }
        Ok(number)
    }

    /// If a request is due, writes it, and returns which of the nodes it is for and its length. Call it until there is none.
    pub fn poll(&mut self, now: Duration, datagram: &mut [u8; REQUEST_BYTES_MAX]) -> Option<(u16, usize)> {
        let own = self
            .poll_witness(datagram)
            .or_else(|| self.poll_own(now, datagram).inspect(|_| self.session.has_new_tag = false));
        let own = own.or_else(|| self.poll_ahead(now, datagram));
        own.or_else(|| self.poll_walk(now, datagram)).or_else(|| match self.has_interval() {
            true => self.poll_spread(now, datagram),
            false => self.poll_hedge(now, datagram),
        })
    }

    /// The requests to the gauge's own node, and the copies while it looks for one.
    fn poll_own(&mut self, now: Duration, datagram: &mut [u8; REQUEST_BYTES_MAX]) -> Option<(u16, usize)> {
        let (released, last) = (self.queue.released(), self.queue.last());
        if self.session.proved < last {
            self.receipt_at.get_or_insert(now + self.settings.receipt_interval);
        }
        if let Some(node) = self.copy_to.take().filter(|_| released < last) {
            let head = Head { id: self.id, receipt: None, echo: None, is_spare: true };
            let (_, entries_bytes) = self.write_entries(self.session.handed, last, false, datagram);
            return Some((node, head.prepend(datagram, entries_bytes)));
        }
        if let Some(number) = self.session.hole.take() {
            let gap = self.gap(number, released.max(number));
            datagram[..gap.bytes().len()].copy_from_slice(gap.bytes());
            let head = Head { id: self.next_id(), receipt: None, echo: self.session.echo, is_spare: false };
            return Some((self.retry.node(), head.prepend(datagram, gap.bytes().len())));
        }
        match self.next_ask(now) {
            Ok(Some(ask)) => return Some((self.retry.node(), self.write_ask(ask, datagram))),
            Ok(None) => {}
            Err(Overdue) => self.retry.leave(now),
        }
        self.request_deadline().filter(|&deadline| deadline <= now)?;
        if self.retry.move_on(now) {
            self.verdicts = self.verdicts.map(|verdict| verdict.filter(|it| !it.is_in_doubt()));
            if let Some(doubt) = &mut self.doubt {
                doubt.move_on(self.retry.failures() > self.settings.addresses.into());
            }
            if released < self.session.proved {
                self.receipt_at = Some(Duration::ZERO);
            }
            let collector = self.session.collector.next(self.session.proved, self.retry.take_stall());
            self.session = Session { handed: self.logged, proved: released, collector, ..Session::default() };
            self.id = self.next_id();
        }
        if now < self.retry.deadline() {
            return None;
        }
        // New nodes are asked for the same receipt. While the log is slow, none of them would have the newest reading's in time.
        let overdue =
            self.request.as_ref().filter(|request| request.wants_receipt && self.retry.failures() > 0);
        // That does not hold for a number that may be logged already, whose receipt may take longer than a new one's.
        let is_new = |&goal: &u64| goal > self.inherited && !self.session.collector.is_overdue(goal);
        let goal = overdue.map(Request::number).filter(is_new).unwrap_or(last);
        let (request, entries_bytes) = self.write_request(now, goal, datagram);
        let (number, wants_receipt) = (request.number(), request.wants_receipt);
        let ask = |request: &Request| (request.number(), request.wants_receipt);
        if Some(ask(&request)) != self.request.replace(request).as_ref().map(ask) {
            self.id = self.next_id();
        }
        let echo = self.session.echo.filter(|_| wants_receipt || self.session.always_needs_echo);
        self.retry.send(now, number);
        self.copy_to = self.retry.spare_node().filter(|_| wants_receipt && self.needs_copies());
        let receipt = ReceiptRequest {
            question: self.question_for(number),
            token: number as u16,
            known_index: self.verifier.index(),
            is_patient: self.session.collector.is_patient(),
        };
        let head = Head { id: self.id, receipt: wants_receipt.then_some(receipt), echo, is_spare: false };
        Some((self.retry.node(), head.prepend(datagram, entries_bytes)))
    }

    /// When to poll next if nothing else happens. `None` once all is settled.
    pub fn deadline(&self) -> Option<Duration> {
        let collector = Some(&self.session.collector).filter(|_| !self.retry.has_left());
        let asks_at = collector.and_then(Collector::room_at).filter(|_| self.next_question().is_some());
        let others_at = if self.has_interval() { self.spread_at() } else { self.hedge_at() };
        [self.request_deadline(), collector.and_then(Collector::deadline), asks_at, others_at, self.walk.due]
            .into_iter()
            .flatten()
            .min()
    }

    /// Takes a datagram from one of the nodes. Checking a receipt takes two pairings, which is long on a microcontroller,
    /// unless a later entry's has been checked.
    pub fn receive(
        &mut self,
        now: Duration,
        node: u16,
        datagram: &[u8],
    ) -> Result<Option<Settled>, BadAnswer> {
        let Some(response) = coap::parse(datagram) else { return Ok(None) };
        self.hear_of_start(node, &response);
        if self.take_walked(now, node, &response) {
            return Ok(None);
        }
        match self.others.hear(node, &response) {
            true if self.has_interval() => self.take_spread(node, &response),
            true => self.take_hedged(now, node, &response),
            false if node != self.retry.node() || self.retry.has_left() => return Ok(None),
            false => self.take(now, response).inspect_err(|&answer| {
                self.retry.leave(now);
                if answer == BadAnswer::Rejected {
                    self.check_key();
                } else {
                    self.begin_walk();
                    // The kept hashes may be of a log that a restore has lost.
                    if self.retry.is_in_outage() {
                        self.verifier.forget();
                    }
                }
            })?,
        }
        Ok(self.next_settled(now))
    }

    /// Settles the next reading, if it is proved already. Call it after [`Self::receive`] until there is none.
    pub fn next_settled(&mut self, now: Duration) -> Option<Settled> {
        let number = Some(self.queue.released() + 1).filter(|&number| number <= self.session.proved)?;
        let verdict = self.verdict(number).filter(|&verdict| !self.needs_logs_end(verdict))?;
        self.verdicts[slot(number)] = None;
        let own = self.queue.read(number);
        let settled = match (verdict, &own) {
            (Verdict::Saved, _) => Settled::Saved(number),
            (_, None) if self.queue.realign() => return self.start_over(now),
            (_, None) => Settled::Lost(number),
            (Verdict::Taken, Some(entry)) => {
                let new_number = self.queue.next_number();
                if self.queue.append_copy(&entry.renumbered(new_number).signed(&self.keys)) {
                    Settled::Taken { number, new_number }
                } else {
                    return self.ask_again_later(now);
                }
            }
            (Verdict::Overlapped, Some(_)) => return self.doubt_gap(now, number),
            (Verdict::Archived, Some(_)) => {
                // A log that ends beyond this run has it all from an earlier life.
                let is_clear = number == self.gap_holds && self.chain.sealed_number() > self.queue.last();
                return self.doubt(now, number, is_clear, true);
            }
            // It can be read again, so its receipt will tell what has become of it.
            (Verdict::Lost, Some(_)) => return self.ask_again_later(now),
        };
        self.doubt = None;
        self.lacks_receipts &= verdict != Verdict::Saved;
        self.chain.settle(number, own.as_ref().filter(|_| verdict == Verdict::Saved));
        self.session.collector.finish(now, self.settings.answer_wait, number);
        self.hedge.settle(now, number, self.settings.addresses);
        if self.queue.release(number) {
            self.begin_run();
        }
        if self.is_rekeyed {
            self.check_key();
        }
        Some(settled)
    }

    /// What to store once readings are settled, for [`Self::resume`]. It needs no sync and no checksum.
    pub fn bookmark(&self) -> Bookmark {
        self.chain.bookmark()
    }

    /// Lets one proof settle the readings that waited at a restart. If the bookmark is missing, old or damaged, each of
    /// those takes its own receipt, and nothing worse happens.
    pub fn resume(&mut self, bookmark: &Bookmark) {
        self.chain.resume(bookmark, self.queue.released()..=self.queue.last());
    }

    /// The keys, for the firmware's own use.
    pub fn keys(&self) -> &K {
        &self.keys
    }

    /// The spool, for the firmware's own use.
    pub fn spool(&self) -> &S {
        self.queue.spool()
    }

    /// When to hand in entries, or to move to another node.
    fn request_deadline(&self) -> Option<Duration> {
        if self.retry.has_left() {
            return (self.queue.released() < self.queue.last()).then(|| self.retry.deadline());
        }
        let is_resting = self.request.is_none() && self.session.handed == self.queue.last();
        // Asking for the receipt along with the next reading saves a request, so that is waited for a little.
        let due = self.receipt_at.filter(|due| is_resting && !due.is_zero());
        let rest_ends = due.map(|due| due + self.settings.receipt_interval / 16).unwrap_or_default();
        (self.session.proved < self.queue.last()).then(|| self.retry.deadline().max(rest_ends))
    }

    /// The oldest number that the node has yet to be asked about, of those that it owes.
    fn next_question(&self) -> Option<(u64, Question)> {
        let released = self.queue.released();
        let owed = released + 1..=self.session.proved.min(released + WINDOW);
        owed.filter(|&number| !self.session.collector.has_asked(number)).find_map(|number| {
            match self.verdict(number) {
                None => Some((number, Question::Receipt)),
                Some(verdict) if number == released + 1 && self.needs_logs_end(verdict) => {
                    Some((number, Question::State))
                }
                Some(_) => None,
            }
        })
    }

    /// What proves all the new readings up to this number.
    fn question_for(&self, number: u64) -> Question {
        if number > self.session.proved + 1 || self.lacks_receipts {
            Question::State
        } else {
            Question::Receipt
        }
    }

    /// How long the link takes over the proof of this number, if that is a state. To ask again meanwhile would bring a second.
    fn transit(&self, number: u64) -> Duration {
        let bytes = if self.question_for(number) == Question::State { REQUEST_BYTES_MAX } else { 0 };
        (Duration::from_secs(bytes as u64) / self.settings.bytes_per_s.max(1)).min(self.settings.answer_wait)
    }

    fn verdict(&self, number: u64) -> Option<Verdict> {
        if self.chain.has_saved(number) { Some(Verdict::Saved) } else { self.verdicts[slot(number)] }
    }

    /// Whether the oldest reading cannot be settled with this verdict until a state has shown where the log ends.
    fn needs_logs_end(&self, verdict: Verdict) -> bool {
        (verdict == Verdict::Taken || verdict.is_in_doubt()) && !self.queue.knows_logs_end()
    }

    fn next_ask(&mut self, now: Duration) -> Result<Option<Ask>, Overdue> {
        if self.retry.has_left() {
            return Ok(None);
        }
        let has_room = self.session.collector.room_at().is_some_and(|room_at| room_at <= now);
        match self.next_question().filter(|_| has_room) {
            Some((_, Question::State)) if self.session.has_told_end => Err(Overdue),
            Some(question) => {
                let id = self.next_id();
                Ok(self.session.collector.ask(now, self.settings.answer_wait, question, id))
            }
            None => self.session.collector.repeat(now, self.settings.answer_wait),
        }
    }

    /// Chooses the next request, which ends at `goal` at the latest, and writes its entries. Returns how many bytes they take.
    ///
    /// A new node challenges the first request for a receipt, and says where its log ends. So a backlog begins with its
    /// last entry. The others may be logged already, and then need not hold it up while a disk is searched for them.
    fn write_request(&self, now: Duration, goal: u64, datagram: &mut [u8]) -> (Request, usize) {
        let is_receipt_due = self.receipt_at.is_some_and(|due| now >= due);
        let (request, bytes) = self.write_entries(self.session.handed, goal, is_receipt_due, datagram);
        if request.number() < goal && is_receipt_due && self.session.echo.is_none() {
            return self.write_entries(goal, goal, is_receipt_due, datagram);
        }
        (request, bytes)
    }

    /// The request for the entries after `handed`, or for `goal` if there is none before it.
    fn write_entries(
        &self,
        handed: u64,
        goal: u64,
        is_receipt_due: bool,
        datagram: &mut [u8],
    ) -> (Request, usize) {
        let (first, last) = (goal.min(handed + 1), self.queue.last());
        let shorten =
            |entry: Entry| self.session.base.as_ref().and_then(|base| entry.shortened(base)).unwrap_or(entry);
        let (end, bytes) =
            write((first..=goal).map(|number| (number, shorten(self.entry(number)))), datagram);
        // A backlog waits for a receipt after each datagram, so that it goes no faster than the log.
        let wants_receipt = end < last || is_receipt_due;
        (Request { numbers: first..=end, wants_receipt, is_whole: end == last }, bytes)
    }

    /// The kept hashes may change before the answer comes. That is rare, and a repeat then names the new ones.
    fn write_ask(&self, ask: Ask, datagram: &mut [u8; REQUEST_BYTES_MAX]) -> usize {
        let (entry, Ask { number, question, id, .. }) = (self.entry(ask.number), ask);
        datagram[..entry.bytes().len()].copy_from_slice(entry.bytes());
        let known_index = self.verifier.index();
        let is_patient = self.session.collector.is_patient();
        let receipt = Some(ReceiptRequest { question, token: number as u16, known_index, is_patient });
        Head { id, receipt, echo: self.session.echo, is_spare: false }.prepend(datagram, entry.bytes().len())
    }

    fn next_id(&mut self) -> u16 {
        self.last_id = self.last_id.wrapping_add(1);
        self.last_id
    }

    fn begin_errand(&mut self, numbers: RangeInclusive<u64>) {
        let [id, ..] = [(); ERRAND_IDS as usize].map(|()| self.next_id());
        self.others.begin(numbers, id);
    }

    /// In a slow valley a gauge leaves liars to its hedges. A thin link may have no room for those, so there the copies go on
    /// while all nodes that were left may be liars. With an interval all readings seem slow.
    fn needs_copies(&self) -> bool {
        let may_be_betrayed =
            self.is_thin() && self.retry.failures() < u32::from(self.settings.addresses / 3);
        self.has_interval() || !self.hedge.is_valley_slow() || may_be_betrayed
    }

    fn is_thin(&self) -> bool {
        self.settings.bytes_per_s < THIN_BYTES_PER_S
    }

    fn has_interval(&self) -> bool {
        !self.settings.receipt_interval.is_zero()
    }

    fn is_proved(&mut self, entry: &Entry, proof: &[u8]) -> bool {
        self.verifier.precedes(&self.keys, entry, proof)
            || self.verifier.verify(&self.keys, entry, proof).is_some()
    }

    /// Takes the present node's answer.
    fn take(&mut self, now: Duration, response: Response) -> Result<(), BadAnswer> {
        let Response { id, token, echo, tag_key, answer, .. } = response;
        let ask = self.session.collector.with_id(id);
        let request = self.request.clone().filter(|_| id == self.id);
        // A repeat takes newer readings along. The receipt that an earlier try asked for is still of use.
        let released = self.queue.released();
        let awaited = self.request.iter().map(|_| self.session.proved + 1);
        let owed = (released + 1..=self.session.proved.min(released + WINDOW))
            .filter(|&number| self.verdict(number).is_none());
        let number = awaited.chain(owed).find(|&number| token == Some(number as u16));
        let is_of_use = match answer {
            Answer::Proof(..) => number.is_some(),
            Answer::State(state) => {
                self.request.as_ref().is_some_and(|it| it.wants_receipt)
                    && state.link().number > self.session.proved
            }
            _ => false,
        };
        if ask.is_none() && request.is_none() && !is_of_use {
            return Ok(());
        }
        // A tag is slow to make, and a liar can repeat its answers at will. Only a request's challenge counts just once.
        if !self.session.has_new_tag || matches!((&answer, &request), (Answer::Challenge(_), Some(_))) {
            let node = self.retry.node();
            let tag = tag_key.zip(echo).and_then(|(key, echo)| crate::tag_for(&self.keys, node, key, echo));
            self.session.echo = tag.or(echo).or(self.session.echo);
            self.session.has_new_tag = tag.is_some();
        }
        match (answer, request) {
            (Answer::Proof(logged, proof), _) => match (ask, number) {
                (Some(Ask { question: Question::State, .. }), _) => return Err(BadAnswer::FalseReceipt),
                (Some(Ask { number, .. }), _) | (None, Some(number)) => {
                    self.take_receipt(now, number, logged, proof)?;
                }
                (None, None) => {}
            },
            (Answer::State(state), _) => match ask {
                Some(Ask { question: Question::State, number, .. }) => {
                    self.take_logs_end(now, number, state)?
                }
                _ if is_of_use => self.take_state(now, state)?,
                _ => {}
            },
            (Answer::Mark(mark), request) if request.as_ref().is_none_or(|it| it.wants_receipt) => {
                self.verifier.verify_mark(&self.keys, mark).ok_or(BadAnswer::FalseReceipt)?;
            }
            (Answer::Mark(_), _) => {}
            (Answer::Archived, _) => self.take_archived(now, ask),
            (Answer::Unavailable | Answer::Content(_), _) => self.retry.leave(now),
            (Answer::Rejected, _) => return Err(BadAnswer::Rejected),
            (Answer::Acknowledged(_), None) => self.session.collector.acknowledge(now, id),
            // The collector's next repeat has the new Echo value, if there is one.
            (_, None) => {}
            (Answer::Acknowledged(_), Some(request)) if request.wants_receipt => {
                let collector = &self.session.collector;
                if let Some(span) = self.hedge.excuse(now, self.retry.node()) {
                    self.retry.stay(now, span);
                }
                let transit = self.transit(request.number());
                self.retry.acknowledge(
                    now,
                    transit,
                    collector.is_overdue(request.number()),
                    collector.disk_wait(),
                );
            }
            (Answer::Acknowledged(logged), Some(request)) => self.acknowledged(now, request.numbers, logged),
            (Answer::Challenge(logged), Some(request)) => self.challenged(now, &request, logged),
            (Answer::NeedsFullForm, Some(_)) => {
                self.session.base = None;
                self.correct(now);
            }
        }
        Ok(())
    }

    fn challenged(&mut self, now: Duration, request: &Request, logged: Option<u64>) {
        // The last node may have lied about the log. If this one lies, that costs no more than its own turn.
        let passed = self.session.handed.max(request.numbers.start() - 1);
        self.session.handed = logged.unwrap_or(u64::MAX).min(passed).max(self.session.proved);
        self.session.always_needs_echo = !request.wants_receipt;
        let awaited = logged.and_then(|logged| logged.checked_add(1));
        // Only a valley that has been restored can lack a number that it has proved. All its nodes then fail the gauge.
        let may_lack =
            self.retry.is_in_outage() || self.retry.failures() > 0 && self.queue.may_have_skipped();
        self.session.hole = awaited.filter(|&number| may_lack && number <= self.queue.released());
        self.correct(now);
    }

    /// The request is to be sent in another form, which makes it a new message.
    fn correct(&mut self, now: Duration) {
        self.id = self.next_id();
        self.retry.correct(now);
    }

    /// The node has entries that need no receipt yet. It is left if, by its own word, earlier ones do not get into the log.
    fn acknowledged(&mut self, now: Duration, numbers: RangeInclusive<u64>, logged: Option<u64>) {
        let (first, end) = numbers.into_inner();
        let logged = logged.unwrap_or(end - 1).clamp(self.session.proved, end);
        let has_progress = core::mem::replace(&mut self.logged, logged) < logged || logged + 1 >= first;
        let progress_at = self.session.progress_at.filter(|_| !has_progress).unwrap_or(now);
        if now > progress_at + 2 * SEAL_WAIT {
            return self.retry.leave(now);
        }
        self.session.progress_at = Some(progress_at);
        if logged > self.session.proved {
            self.session.base = self.queue.read(logged);
        }
        self.finish(now, end);
    }

    fn take_receipt(
        &mut self,
        now: Duration,
        number: u64,
        logged: Option<Entry>,
        proof: &[u8],
    ) -> Result<(), BadAnswer> {
        let own = self.entry(number);
        let logged = logged.unwrap_or_else(|| own.clone());
        let is_owed = number <= self.session.proved;
        if !(logged.holds(self.settings.sensor, number) && self.is_proved(&logged, proof)) {
            // An owed one may rest on hashes that a later receipt has replaced. A liar gains only its time to be asked again.
            return if is_owed { Ok(()) } else { Err(BadAnswer::FalseReceipt) };
        }
        if number <= self.queue.released() + WINDOW {
            self.verdicts[slot(number)] = Some(match logged.payload() == own.payload() {
                _ if own.is_gap() => Verdict::Lost,
                true => Verdict::Saved,
                false if logged.is_gap() && number < logged.last_number() => {
                    self.wide_gap = Some(logged.clone());
                    Verdict::Overlapped
                }
                false => Verdict::Taken,
            });
        }
        if is_owed {
            self.session.collector.finish(now, self.settings.answer_wait, number);
            return Ok(());
        }
        self.advance(now, number, Some(logged));
        Ok(())
    }

    fn take_archived(&mut self, now: Duration, ask: Option<Ask>) {
        self.lacks_receipts = true;
        let Some(Ask { number, question: Question::Receipt, .. }) = ask else { return self.retry.leave(now) };
        self.verdicts[slot(number)].get_or_insert(Verdict::Archived);
        self.session.collector.finish(now, self.settings.answer_wait, number);
    }

    fn take_state(&mut self, now: Duration, state: State) -> Result<(), BadAnswer> {
        let number = self.check_state(state)?.min(self.queue.last());
        self.advance(now, number, self.queue.read(number).filter(|_| self.chain.has_saved(number)));
        Ok(())
    }

    /// Gives a true state to the chain, and returns the sensor's last number in it.
    fn check_state(&mut self, state: State) -> Result<u64, BadAnswer> {
        if !self.verifier.verify_state(&self.keys, self.settings.sensor, state) {
            return Err(BadAnswer::FalseReceipt);
        }
        self.chain.seal(state.link(), |number| self.queue.waiting(number));
        Ok(state.link().number)
    }

    /// The node has proved that the log holds all up to `number`, for which it has the entry `logged`, if that is known.
    fn advance(&mut self, now: Duration, number: u64, logged: Option<Entry>) {
        if number >= self.logged {
            (self.logged, self.session.base) = (number, logged);
        }
        (self.session.proved, self.session.always_needs_echo) = (number, false);
        let is_whole = self.request.as_ref().is_some_and(|request| request.is_whole);
        // A receipt for less than was asked must not put off the rest for another interval.
        if self.finish(now, number) && is_whole {
            self.receipt_at = None;
        }
    }

    /// The node's word would not do: the log waits for every number, so a gauge that skipped too many would be shut out.
    fn take_logs_end(&mut self, now: Duration, number: u64, state: State) -> Result<(), BadAnswer> {
        let last =
            Some(self.check_state(state)?).filter(|&last| last >= number).ok_or(BadAnswer::FalseReceipt)?;
        self.queue.skip(last);
        self.session.collector.finish(now, self.settings.answer_wait, number);
        self.session.has_told_end = true;
        Ok(())
    }

    /// The spool has failed. The reading stays in it, and the link is spared meanwhile.
    fn ask_again_later(&mut self, now: Duration) -> Option<Settled> {
        self.session.collector.rest(now + PAUSE_MAX);
        self.hedge.call_off(now);
        None
    }

    /// No receipt can show that a gap was the first entry to cover a number. The chain may. If not, each node gets a turn
    /// to show the reading instead.
    fn doubt_gap(&mut self, now: Duration, number: u64) -> Option<Settled> {
        let read = |number| self.queue.waiting(number);
        let is_saved = self.wide_gap.as_ref().and_then(|gap| self.chain.is_before(number, gap, read));
        if is_saved == Some(true) {
            self.verdicts[slot(number)] = Some(Verdict::Saved);
            return self.next_settled(now);
        }
        self.doubt(now, number, is_saved == Some(false) || number == self.gap_holds, false)
    }

    /// Counts the oldest number as taken if that `is_clear`, or once each node has had its turn to show the reading.
    fn doubt(&mut self, now: Duration, number: u64, is_clear: bool, is_archived: bool) -> Option<Settled> {
        let (addresses, liars) = (self.settings.addresses, self.liars());
        if !is_clear && !self.doubt.get_or_insert(Doubt::new(now)).show(now, addresses, liars) {
            self.retry.leave(now);
            return None;
        }
        if is_archived && self.is_likely_saved(number) {
            return self.ask_again_later(now);
        }
        (self.verdicts[slot(number)], self.gap_holds) = (Some(Verdict::Taken), number + 1);
        self.next_settled(now)
    }

    /// Whether a reading had better wait for the archives than be signed again. It is from before the start, of a spool that
    /// has met the log, and the log has no number that the spool has not given. Later readings are logged meanwhile, and
    /// only their room is not freed.
    fn is_likely_saved(&self, number: u64) -> bool {
        let (last, has_met_log) = (self.queue.last(), self.queue.spool().released() > 0);
        let has_room = !self.is_full && last < number + HELD_MAX;
        number <= self.inherited && has_met_log && self.chain.sealed_number() <= last && has_room
    }

    /// The oldest entries have other numbers than the gauge took them to have, so it has asked about the wrong ones.
    fn start_over(&mut self, now: Duration) -> Option<Settled> {
        (self.verdicts, self.request, self.doubt) = ([None; WINDOW as usize], None, None);
        self.begin_run();
        self.retry.leave(now);
        None
    }

    /// The numbers jump, so all that was noted of earlier ones is void.
    fn begin_run(&mut self) {
        let released = self.queue.released();
        (self.logged, self.session.handed, self.session.proved) = (released, released, released);
        (self.session.base, self.receipt_at) = (None, Some(Duration::ZERO));
        self.chain.forget_saved();
    }

    /// The node has all up to `number`. What the request holds beyond that is repeated as if it had been sent just now.
    /// Returns whether the node has served the gauge.
    fn finish(&mut self, now: Duration, number: u64) -> bool {
        self.session.handed = self.session.handed.max(number);
        let has_served = self.retry.serve(number);
        self.request = self.request.take().filter(|request| number < request.number());
        if let Some(request) = &mut self.request {
            request.numbers = number + 1..=request.number();
            if has_served {
                self.retry.send(now, request.number());
            }
        }
        has_served
    }

    /// The most nodes that may lie.
    fn liars(&self) -> usize {
        self.keys.nodes().saturating_sub(1) / 3
    }

    /// Finds out whether the sensor has had a new key since the oldest entry was stored.
    fn check_key(&mut self) {
        self.is_rekeyed = self.queue.oldest().is_some_and(|entry| entry != entry.signed_again(&self.keys));
    }

    /// A stored entry, as it is to be sent.
    fn reading(&self, number: u64) -> Option<Entry> {
        let entry = self.queue.read(number)?;
        Some(if self.is_rekeyed { entry.signed_again(&self.keys) } else { entry })
    }

    fn entry(&self, number: u64) -> Entry {
        self.reading(number).unwrap_or_else(|| self.gap(number, number))
    }

    fn gap(&self, from: u64, to: u64) -> Entry {
        Entry::gap(self.settings.sensor, from, to).signed(&self.keys)
    }
}

/// Writes as many of these numbers' entries as a request holds. Returns the last number, and how many bytes they take.
fn write(entries: impl Iterator<Item = (u64, Entry)>, datagram: &mut [u8]) -> (u64, usize) {
    let (mut end, mut bytes) = (0, 0);
    for (number, entry) in entries {
        let Some(room) = datagram[bytes..ENTRIES_BYTES_MAX].get_mut(..entry.bytes().len()) else { break };
        room.copy_from_slice(entry.bytes());
        (end, bytes) = (number, bytes + room.len());
    }
    (end, bytes)
}

fn slot(number: u64) -> usize {
    (number % WINDOW) as usize
}
