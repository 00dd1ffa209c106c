//! Which of a webhook's documents is posted next. It has no disk, socket or clock.
//!
//! Each rule and gauge has a lane, whose documents go in their order, and wait for no other lane's. Rules take turns.
//!
//! An error may be the fault of one body, so a later document can pass it. But it would also pass if the receiver only
//! recovered between the two. So a *witness* goes first: a repeat of the last document that was taken, which tells the receiver
//! nothing new. A body is to blame only if it fails straight after that has been taken again.
//!
//! There may be no witness, or the receiver may fail on repeats. So a document that has been passed is still owed, and goes
//! *late*, at a time when it says the same as the lane's newest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use super::refused::Subject;
use super::webhook::Failure;

/// The pause after a failure doubles from the first to the last.
pub(super) const PAUSES: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(8));
/// How often a document is tried whose body the receiver has refused.
const REFUSED_PAUSE: Duration = Duration::from_secs(120);
/// So many errors in a row, which take 15 s, may be the fault of the body. A later alert then tries to pass it.
const ERRORS_MAX: u32 = 6;
/// A receiver that has failed on the witness too for so many errors, which take eight minutes, may fail on all repeats.
const WITNESS_ERRORS_MAX: u32 = 64;
/// Lanes that post at once, and how many of those may have failed before. So some places are always left for new alerts.
const POSTING_MAX: usize = 4;
const RETRYING_MAX: usize = 2;

/// A document that the receiver is owed.
#[derive(Clone)]
pub(super) struct Parcel {
    /// What its file's name begins with.
    pub(super) number: u64,
    pub(super) identifier: String,
    pub(super) is_alert: bool,
    /// Its body, until its file has that.
    pub(super) unfiled: Option<Bytes>,
    /// Whether an earlier run left it, and this one has not offered it again.
    pub(super) is_inherited: bool,
    /// How many of its last tries were answered with an error that may be its own.
    pub(super) errors: u32,
    /// Whether it has failed beside the witness, which is then not repeated for it again.
    pub(super) is_blamed: bool,
}

/// The last document that the receiver has taken, and so the last word on its subject.
#[derive(Clone)]
pub(super) struct Witness {
    pub(super) subject: Subject,
    pub(super) identifier: String,
    pub(super) body: Bytes,
}

/// Whether a lane's next document may try to pass one that has failed.
pub(super) enum Passing {
    No,
    IfWitnessed,
    Yes,
}

#[derive(Default)]
pub(super) struct Parcels {
    pub(super) witness: Option<Witness>,
    /// The subject whose last word is being repeated. Its next document waits for that.
    repeating: Option<Subject>,
    lanes: BTreeMap<Subject, Lane>,
    /// Those that have been passed, oldest first.
    late: BTreeMap<Subject, Vec<Parcel>>,
    /// The lanes that are posting, with whether each has failed before.
    posting: BTreeMap<Subject, bool>,
    /// When each rule last had a turn.
    turns: BTreeMap<String, u64>,
    turn: u64,
    /// The subjects for which this run has had a saved document that no earlier run had.
    pub(super) opened: BTreeSet<Subject>,
}

#[derive(Default)]
struct Lane {
    parcels: Vec<Parcel>,
    /// After a failure, when it is tried again, and the pause before that.
    retry: Option<(Instant, Duration)>,
    /// Whether a document has come during its turn.
    has_news: bool,
}

impl Parcels {
    pub(super) fn of(&self, subject: &Subject) -> &[Parcel] {
        self.lanes.get(subject).map_or(&[], |lane| &lane.parcels)
    }

    pub(super) fn find(&mut self, subject: &Subject, identifier: &str) -> Option<&mut Parcel> {
        self.lanes.get_mut(subject)?.parcels.iter_mut().find(|it| it.identifier == identifier)
    }

    pub(super) fn all(&self) -> impl Iterator<Item = &Parcel> {
        self.lanes.values().flat_map(|lane| &lane.parcels)
    }

    /// Its lane is due at once, and begins with any that it owes from before.
    pub(super) fn push(&mut self, subject: Subject, parcel: Parcel) {
        let lane = self.lanes.entry(subject).or_default();
        (lane.retry, lane.has_news) = (None, true);
        lane.parcels.push(parcel);
    }

    pub(super) fn remove(&mut self, subject: &Subject, number: u64) {
        let Some(lane) = self.lanes.get_mut(subject) else { return };
        lane.parcels.retain(|it| it.number != number);
        if lane.parcels.is_empty() {
            self.lanes.remove(subject);
        }
    }

    pub(super) fn push_late(&mut self, subject: &Subject, parcel: Parcel) {
        self.late.entry(subject.clone()).or_default().push(Parcel { errors: 0, ..parcel });
    }

    /// The first late one from this number on that can do no harm, even if the receiver takes it for the present.
    pub(super) fn next_late(&self, subject: &Subject, from: u64) -> Option<Parcel> {
        let newest = self.of(subject).last()?;
        self.late.get(subject)?.iter().find(|it| it.number >= from && it.is_alert == newest.is_alert).cloned()
    }

    /// Takes the outcome of a late one's post, which has followed one that was taken. It tells whether that was its last.
    pub(super) fn end_late(&mut self, subject: &Subject, number: u64, failure: Option<&Failure>) -> bool {
        let is_done = |it: &mut Parcel| {
            it.errors += u32::from(matches!(failure, Some(Failure::Erred(_))));
            matches!(failure, None | Some(Failure::Refused(_))) || it.errors >= ERRORS_MAX
        };
        let Some(late) = self.late.get_mut(subject) else { return true };
        late.extract_if(.., |it| it.number == number && is_done(it)).count() > 0
    }

    /// A lane whose turn it is. It has no other until it calls [`end_turn`](Self::end_turn).
    pub(super) fn begin_turn(&mut self, now: Instant) -> Option<Subject> {
        let may_retry = self.posting.values().filter(|it| **it).count() < RETRYING_MAX;
        let is_due = |lane: &Lane| lane.retry.is_none_or(|(at, _)| may_retry && at <= now);
        let lanes = (self.posting.len() < POSTING_MAX).then_some(&mut self.lanes)?.iter_mut();
        let is_busy = |it: &Subject| self.posting.contains_key(it) || self.repeating.as_ref() == Some(it);
        let ready = lanes.filter(|(subject, lane)| is_due(lane) && !is_busy(subject));
        let (subject, lane) = ready.min_by_key(|((rule, _), lane)| {
            (lane.retry.is_some(), self.turns.get(rule), lane.retry, lane.parcels[0].number)
        })?;
        lane.has_news = false;
        self.turn += 1;
        self.turns.insert(subject.0.clone(), self.turn);
        self.posting.insert(subject.clone(), lane.retry.is_some());
        Some(subject.clone())
    }

    /// Takes word of a failed post.
    pub(super) fn fail(&mut self, subject: &Subject, identifier: &str, failure: &Failure) -> Passing {
        let Some(parcel) = self.find(subject, identifier) else { return Passing::No };
        parcel.errors = if matches!(failure, Failure::Away(_)) { 0 } else { parcel.errors.saturating_add(1) };
        let Parcel { number, errors, is_blamed, .. } = *parcel;
        let lane = self.of(subject);
        let mut later = lane.iter().filter(|it| it.number > number && it.is_alert).peekable();
        // Without a witness each try may meet the receiver's recovery, so they grow rare.
        let is_due = lane[0].errors.is_power_of_two();
        match failure {
            Failure::Refused(_) => Passing::Yes,
            _ if errors < ERRORS_MAX || later.peek().is_none() => Passing::No,
            _ if is_blamed => Passing::Yes,
            _ if self.witness.is_none() && (is_due || later.any(|it| it.errors == 0)) => Passing::Yes,
            _ if is_due && lane[0].errors >= WITNESS_ERRORS_MAX => Passing::Yes,
            _ => Passing::IfWitnessed,
        }
    }

    /// The witness for a lane that is posting, unless it could arrive behind a later document of its own subject.
    /// Call [`end_repeat`](Self::end_repeat) once it has been posted.
    pub(super) fn begin_repeat(&mut self, asker: &Subject) -> Option<Witness> {
        let is_free = |it: &Witness| it.subject == *asker || !self.posting.contains_key(&it.subject);
        let witness = self.witness.clone().filter(|it| self.repeating.is_none() && is_free(it))?;
        self.repeating = Some(witness.subject.clone());
        Some(witness)
    }

    pub(super) fn end_repeat(&mut self) {
        self.repeating = None;
    }

    /// With the failure of the turn's last post, if it has one.
    pub(super) fn end_turn(&mut self, subject: &Subject, failure: Option<&Failure>, now: Instant) {
        self.posting.remove(subject);
        let Some(lane) = self.lanes.get_mut(subject) else { return };
        let pause = failure.filter(|_| !lane.has_news).map(|failure| match failure {
            Failure::Refused(_) => REFUSED_PAUSE,
            _ => lane.retry.map_or(PAUSES.0, |(_, pause)| PAUSES.1.min(2 * pause)),
        });
        lane.retry = pause.map(|pause| (now + pause, pause));
    }

    pub(super) fn has_failures(&self) -> bool {
        self.lanes.values().any(|lane| lane.retry.is_some_and(|(_, pause)| pause != REFUSED_PAUSE))
    }
}
