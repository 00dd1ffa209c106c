//! What a node makes of each datagram, with no socket and no clock. The simulator's nodes use it too.

use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use coap_lite::ResponseType;
use tidewatch_client::api::{Reason, SLOW_LAG};
use tidewatch_proof::{Entry, Receipt, Roster, Round, SensorId, StateProof, Tagger};
use tidewatch_store::{Reader, Wanted};

use super::admission::{Admission, Sender};
use super::answer::Answer;
use super::blocks::Transfers;
use super::message::{Purpose, Request, Resource, Submission, purpose};
use super::query::{self, Query, Subject};
use super::renewals::Pass;
use crate::service::client::address_of;

/// How long a request for a receipt waits. A client that keeps to RFC 7252 repeats it after 2 s at the soonest.
pub(super) const WAIT: Duration = Duration::from_millis(1_500);
/// The same for a receipt that only the disk has, if the gauge asks. The search ends with the request, so a
/// disk that took longer would give no receipt however often it was asked. A node gives a hung disk as long.
const DISK_WAIT: Duration = Duration::from_secs(5);
/// With so many requests open, other than for the disk, no more wait for a seal: they are told to ask again.
const WAITING_MAX: usize = 1024;
/// With so many, further ones are refused.
const OPEN_MAX: usize = 2 * WAITING_MAX;
/// The requests that wait for the disk or for a round have places of their own, since anyone can copy old entries from the log.
/// Addresses share so many evenly.
const OLD_SHARED: usize = 256;
/// Beyond that, an address or a known gauge may have so many of them while all have fewer than so many.
const OLD_OF_ADDRESS: [(usize, usize); 2] = [(4, 512), (1, 1024)];
const OLD_OF_GAUGE: [(usize, usize); 2] = [(8, 1536), (1, usize::MAX)];

/// Admits requests, and writes their answers. Times count from any start.
pub struct Endpoint {
    log: Reader,
    roster: Option<Arc<Roster>>,
    pub(super) admission: Admission,
    transfers: Transfers,
    /// The sender and message ID of each request that has not been answered yet.
    open: HashSet<(SocketAddr, u16)>,
    /// How many of those wait for the disk, by whose place they have, and in all.
    old: HashMap<Owner, usize>,
    old_count: usize,
    /// How many jobs there have been.
    arrivals: u64,
    /// Whether the log may be spoken of: not while the node catches up.
    pub is_serving: bool,
    /// Whether the log is read only with credentials, which CoAP has none of. A gauge then learns only of its own entries.
    pub is_private: bool,
    /// How long rounds take to reach the log just now.
    pub lag: Duration,
    /// The round that challenges name, while the node wants to be shown any later seal.
    pub asks_seal_after: Option<Round>,
}

/// Whose place a request for the disk has.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Owner {
    Address(IpAddr),
    /// Only a sender with that pass can take these.
    Gauge(Pass),
}

/// A request that is worth working on. It ends with [`Endpoint::finish`].
pub struct Job {
    sender: Sender,
    request: Request,
    submission: Submission,
    wait: Duration,
    arrival: u64,
    /// Its place, if it waits for the disk.
    place: Option<Owner>,
    /// Whether the log lacked its last number.
    is_new: bool,
    /// How many signatures of logged numbers have been checked for it.
    old_checks: usize,
}

/// What became of a job's entries.
pub enum Verdict {
    /// None was refused, and no receipt is wanted or none came in time.
    Taken {
        /// Whether the log held the last one's number already.
        is_logged: bool,
        /// How far the node thinks that the log is behind.
        lag: Duration,
    },
    /// This holds the last one's number.
    Logged(Box<Receipt>),
    /// The sensor's state, which holds that number.
    State(Box<StateProof>),
    /// The log has the last one's number, in history that the archives do not give.
    Archived,
    /// One was refused.
    Refused(Reason),
    /// One is false under the node's roster, which may be old.
    Doubted,
    /// The log is private, and anyone could have copied the last one from it.
    Withheld,
}

impl Endpoint {
    /// `key` makes the Echo values, and must be secret.
    pub fn new(log: Reader, key: [u8; 32]) -> Self {
        Self {
            log,
            roster: None,
            admission: Admission::new(key),
            transfers: Transfers::default(),
            open: HashSet::new(),
            old: HashMap::new(),
            old_count: 0,
            arrivals: 0,
            is_serving: true,
            is_private: false,
            lag: Duration::ZERO,
            asks_seal_after: None,
        }
    }

    /// Lets gauges get past a crowd by their tags.
    pub fn take_tags(&mut self, tagger: Tagger) {
        self.admission.tagger = Some(tagger);
    }

    /// Takes tags under this roster's keys from now on, and serves its changes.
    pub fn set_roster(&mut self, roster: Arc<Roster>) {
        self.roster = Some(roster.clone());
        if let Some(tagger) = &mut self.admission.tagger {
            tagger.set_roster(roster);
        }
    }

    /// A job, or else what to send back at once, if anything.
    pub fn admit(
        &mut self,
        now: Duration,
        peer: SocketAddr,
        datagram: &[u8],
    ) -> Result<Job, Option<Vec<u8>>> {
        let (mut request, packet) = Request::parse(datagram).ok_or(None)?;
        let mut sender = self.admission.identify(now, peer, request.echo());
        let purpose = packet.and_then(|mut packet| {
            if let Some(blocks) = &request.blocks {
                self.transfers.assemble(now, sender, blocks, &mut packet.payload)?;
            }
            purpose(&packet, |sensor| self.log.latest_in_memory(sensor))
        });
        let mut submission = match purpose {
            Ok(Purpose::Submit(submission)) => Ok(submission),
            Ok(Purpose::Ask(query)) => Err(self.look_up(now, sender, &query)),
            Err(refusal) => Err(refusal),
        };
        if let (false, Some(tag), Ok(submission)) = (sender.is_proved, request.echo(), &submission) {
            sender =
                self.admission.identify_tag(now, peer, tag, submission.last().sensor()).unwrap_or(sender);
        }
        if let Ok(submission) = &mut submission
            && self.may_be_strangers(sender, submission)
        {
            submission.distrust();
        }
        let is_open = self.open.contains(&(peer, request.id()));
        let refusal = match submission {
            Ok(submission) if is_open && (submission.resource.may_be_separate() || submission.is_patient) => {
                return Err(request.acknowledge());
            }
            // A second copy of a waiting request would cost the gauge's link a second receipt.
            _ if is_open => return Err(None),
            Err(refusal) => refusal,
            Ok(submission) if submission.is_spare && self.is_lagging() && self.is_new(&submission) => {
                Answer::Error(ResponseType::ServiceUnavailable, String::new())
            }
            Ok(submission) if submission.resource.has_receipt() && !sender.is_proved => Answer::Challenge {
                // No signature has been checked yet.
                logged: self
                    .logged_short_of(&submission.entries[0])
                    .filter(|_| self.is_serving && !self.is_private),
            },
            Ok(submission) => match self.find_room(now, sender, &submission) {
                Ok((sender, place)) => return Ok(self.open(sender, request, submission, place)),
                Err(refusal) => {
                    self.admission.crowded_at = sender.is_proved.then_some(now).or(self.admission.crowded_at);
                    refusal.ok_or(None)?
                }
            },
        };
        Err(self.write(now, sender, &request, refusal))
    }

    /// The job's answer.
    pub fn finish(&mut self, now: Duration, job: &Job, verdict: Verdict) -> Option<Vec<u8>> {
        let Job { sender, request, submission, .. } = job;
        self.open.remove(&(sender.peer, request.id()));
        if let Some(owner) = job.place {
            self.old_count -= 1;
            if *self.old.entry(owner).and_modify(|count| *count -= 1).or_default() == 0 {
                self.old.remove(&owner);
            }
        }
        if matches!(verdict, Verdict::Doubted)
            || matches!(verdict, Verdict::Refused(reason) if !reason.may_retry())
        {
            self.admission.charge_forgery(now, *sender);
        } else {
            self.admission.charge_old_checks(now, *sender, job.old_checks);
        }
        if job.is_new && !matches!(verdict, Verdict::Refused(_) | Verdict::Doubted) {
            self.admission.earn(now, *sender, job.sensor(), submission.last().key_number(), job.arrival);
        }
        // Only the gauge can have a true entry that has lost its number to another.
        let is_taken = matches!(&verdict, Verdict::Logged(it) if it.entry.payload_bytes() != submission.last().payload_bytes());
        let resource = submission.distrusted.filter(|_| is_taken).unwrap_or(submission.resource);
        // A gauge that was taken for a stranger is offered the key for a tag, with which it can ask again. A forger must not
        // learn from that whether the log has passed its number.
        let needs_tag = submission.distrusted.is_some()
            && !is_taken
            && !matches!(verdict, Verdict::Refused(_) | Verdict::Doubted);
        let state = |proof: &StateProof| {
            Answer::Payload(ResponseType::Changed, query::state_or_mark(proof, submission.known_index))
        };
        let answer = match (verdict, resource) {
            (Verdict::State(proof), _) => state(&proof),
            (Verdict::Taken { .. }, Resource::Progress) => {
                Answer::Progress { logged: self.logged_short_of(submission.last()) }
            }
            (Verdict::Taken { is_logged: true, .. } | Verdict::Logged(_), Resource::State) => {
                match self.log.in_memory().state_proof(job.sensor()) {
                    Ok(proof) => state(&proof),
                    Err(_) => Answer::refused(Reason::NotReady),
                }
            }
            (Verdict::Taken { is_logged, lag }, _) => Answer::Taken { is_logged, lag },
            (Verdict::Logged(receipt), _) => Answer::Receipt {
                is_as_sent: receipt.entry == *submission.last(),
                known_index: submission.known_index,
                receipt,
            },
            (Verdict::Refused(reason), _) if job.needs_full_form(reason) => Answer::NeedsFullForm,
            (Verdict::Refused(reason), _) => Answer::refused(reason),
            (Verdict::Doubted, _) => Answer::refused(Reason::NotReady),
            (Verdict::Archived, _) => Answer::archived(),
            (Verdict::Withheld, _) => Answer::private(),
        };
        self.admission.crowded_at = needs_tag.then_some(now).or(self.admission.crowded_at);
        self.write(
            now,
            Sender { needs_fresh_echo: sender.needs_fresh_echo || needs_tag, ..*sender },
            request,
            answer,
        )
    }

    /// Whether the answer needs neither the disk nor the other nodes.
    pub(super) fn can_answer(&self, query: &Query) -> bool {
        match query.subject {
            Subject::Change(epoch, _) => self.roster.as_ref().is_some_and(|it| epoch < it.params().epoch),
            Subject::MarkAfter(index) => {
                index.saturating_add(query::RECENT_ENTRIES) < self.log.size()
                    || index >= self.log.size()
                    || self.log.in_memory().mark_after(index).is_ok()
            }
            Subject::NewestMark | Subject::State(_) => false,
        }
    }

    fn look_up(&mut self, now: Duration, sender: Sender, query: &Query) -> Answer {
        if !sender.is_proved {
            Answer::Challenge { logged: None }
        } else if self.is_private && !query.subject.is_public() {
            Answer::private()
        } else if query.subject.tells_end() {
            Answer::Error(ResponseType::BadRequest, "ask for that in one block".into())
        } else if !self.is_serving {
            Answer::refused(Reason::NotReady)
        } else if !self.admission.admit(now, sender, query::COST_ENTRIES) {
            Answer::refused(Reason::Overloaded)
        } else {
            query.answer(&self.log, self.roster.as_deref())
        }
    }

    /// Whether the log is private and has later entries than the request, and nothing shows yet that the gauge itself asks.
    fn may_be_strangers(&self, sender: Sender, submission: &Submission) -> bool {
        self.is_private
            && submission.last().number() < self.log.last_number(submission.last().sensor())
            && self.admission.passes(sender, submission.last().sensor()).iter().all(Option::is_none)
    }

    /// Whether requests wait for a slow log. If none waits, the lag may be that of a round long past.
    fn is_lagging(&self) -> bool {
        self.lag > SLOW_LAG && self.open.len() > self.old_count
    }

    /// Whether the log lacks its last number.
    fn is_new(&self, submission: &Submission) -> bool {
        submission.last().key_number() > self.log.last_number(submission.last().sensor())
    }

    /// Whether it asks for a receipt that is not in memory.
    fn needs_disk(&self, submission: &Submission) -> bool {
        let (sensor, last) = (submission.last().sensor(), self.log.last_number(submission.last().sensor()));
        let number = submission.last().key_number();
        submission.resource.has_own_receipt()
            && (1..=last).contains(&number)
            && self.log.find_recent(Wanted { sensor, number, size: self.log.size() }).is_none()
    }

    /// Who pays for the request, and its place if it needs the disk. Or else the refusal, if there is to be one.
    fn find_room(
        &mut self,
        now: Duration,
        sender: Sender,
        submission: &Submission,
    ) -> Result<(Sender, Option<Owner>), Option<Answer>> {
        let overloaded = || Some(Answer::refused(Reason::Overloaded));
        let passes = self.admission.passes(sender, submission.last().sensor()).into_iter().flatten();
        // Anyone can ask where the log ends, and each such request waits for a round.
        let place = if submission.resource == Resource::Latest || self.needs_disk(submission) {
            let mut owners =
                passes.clone().map(Owner::Gauge).chain([Owner::Address(address_of(sender.peer.ip()))]);
            // A known gauge's own requests are in the way. It will repeat this one, where a refusal would drive it off.
            let owner = owners.find(|&owner| self.has_room_for_old(owner));
            Some(owner.ok_or_else(|| overloaded().filter(|_| passes.clone().next().is_none()))?)
        } else if self.open.len() - self.old_count >= OPEN_MAX {
            return Err(overloaded());
        } else {
            None
        };
        let mut payers =
            [sender].into_iter().chain(passes.map(|pass| Sender { earner: Some(pass), ..sender }));
        match payers.find(|&payer| self.admission.admit(now, payer, submission.entries.len())) {
            Some(payer) => Ok((payer, place)),
            None if sender.is_proved && !self.admission.renew(now, sender) => Err(overloaded()),
            None => Err(Some(Answer::Challenge { logged: None })),
        }
    }

    fn has_room_for_old(&self, owner: Owner) -> bool {
        let (own, all) = (self.old.get(&owner).copied().unwrap_or(0), self.old_count);
        let limits = if matches!(owner, Owner::Gauge(_)) { OLD_OF_GAUGE } else { OLD_OF_ADDRESS };
        (own * self.old.len()).max(all) < OLD_SHARED
            || limits.iter().any(|&(own_max, all_max)| own < own_max && all < all_max)
    }

    fn open(
        &mut self,
        sender: Sender,
        request: Request,
        submission: Submission,
        place: Option<Owner>,
    ) -> Job {
        self.open.insert((sender.peer, request.id()));
        if let Some(owner) = place {
            *self.old.entry(owner).or_default() += 1;
            self.old_count += 1;
        }
        let wait = match place {
            Some(_) if submission.is_patient => DISK_WAIT,
            None if self.open.len() - self.old_count > WAITING_MAX => Duration::ZERO,
            _ => WAIT,
        };
        let is_new = self.is_new(&submission);
        self.arrivals += 1;
        Job { sender, request, submission, wait, arrival: self.arrivals, place, is_new, old_checks: 0 }
    }

    /// The sensor's last number in the log, if some before this entry are missing there.
    fn logged_short_of(&self, entry: &Entry) -> Option<u64> {
        Some(self.log.last_number(entry.sensor())).filter(|&logged| logged + 1 < entry.key_number())
    }

    pub(super) fn write(
        &mut self,
        now: Duration,
        sender: Sender,
        request: &Request,
        answer: Answer,
    ) -> Option<Vec<u8>> {
        // Some clients use an Echo value only once, so each block brings the next one's.
        let is_block = sender.is_proved && request.blocks.is_some();
        let needs_echo = is_block || sender.needs_fresh_echo || matches!(answer, Answer::Challenge { .. });
        let offer = needs_echo.then(|| self.admission.offer(now, sender.peer));
        let sealed = self.asks_seal_after.filter(|_| matches!(answer, Answer::Challenge { .. }));
        request.answer(answer, offer, sealed, sender.is_proved, |blocks, packet| {
            self.transfers.cut(now, sender, blocks, packet)
        })
    }
}

impl Job {
    /// Where the answers go.
    pub fn peer(&self) -> SocketAddr {
        self.sender.peer
    }

    /// What to hand in: at least one entry.
    pub fn entries(&self) -> &[Entry] {
        &self.submission.entries
    }

    /// Whose the last of them is.
    pub fn sensor(&self) -> SensorId {
        self.submission.last().sensor()
    }

    /// The entries whose numbers are logged, but for those that the log's memory shows to be the very ones. Each may be
    /// a forgery, or a short form that was worked out wrongly, so check their signatures. The sender is charged for that.
    ///
    /// An entry whose own receipt is wanted is left out, since it is compared with that. Gauges ask for many of those.
    pub fn take_unchecked(&mut self, log: &Reader) -> Vec<Entry> {
        let is_unchecked = |entry: &&Entry| {
            let (sensor, number) = (entry.sensor(), entry.key_number());
            let holder = || log.find_recent(Wanted { sensor, number, size: log.size() });
            number <= log.last_number(sensor) && holder().is_none_or(|found| found.entry != **entry)
        };
        let is_compared = self.submission.resource.has_own_receipt();
        let entries = &self.entries()[..self.entries().len() - usize::from(is_compared)];
        let unchecked = Vec::from_iter(entries.iter().filter(is_unchecked).cloned());
        self.old_checks = unchecked.len();
        unchecked
    }

    /// How long to wait for the last entry's receipt, if that is wanted.
    pub fn wait(&self) -> Option<Duration> {
        self.submission.resource.has_receipt().then_some(self.wait)
    }

    /// Whether the receipt that is wanted is that of the sensor's last entry in the log, whichever that is.
    pub fn wants_latest(&self) -> bool {
        self.submission.resource == Resource::Latest
    }

    /// Whether the sensor's state is wanted. Then no receipt need be found for a number that is logged.
    pub fn wants_state(&self) -> bool {
        self.submission.resource == Resource::State
    }

    pub(super) fn may_be_strangers(&self) -> bool {
        self.submission.distrusted.is_some()
    }

    /// Whether this refusal may only mean that a short form was worked out wrongly.
    pub(super) fn needs_full_form(&self, reason: Reason) -> bool {
        reason == Reason::BadSignature && self.submission.has_short_form
    }

    /// What to send once the entries are taken, if the receipt has to be waited for.
    pub fn acknowledge(&mut self) -> Option<Vec<u8>> {
        self.submission.resource.may_be_separate().then(|| self.request.acknowledge())?
    }
}
