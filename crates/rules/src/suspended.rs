//! Gauges that officers have taken out of use. Such a gauge is in doubt, and its time out of use is a hole. So it is low again
//! only once later readings have covered the window and the hold, and no suspension can bring a rule nearer to `clear`.
//!
//! A reading's log time is only the earliest at which it can have been saved. So it hides a reading only once log time has gone
//! on without a leap. Every follower sees each leap of over a minute, and so all decide alike.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Book, LogTime, Payload, SensorId, Steps, Suspension};

use crate::time::{date, millis};
use crate::{LAG_MS, Moment, Record, SLACK_MS, Vote};

/// The most readings of one gauge that wait for log time, which is 36 hours of the fastest gauge's backlog.
const HELD_MAX: usize = 1 << 16;
/// How far log time can be behind with no leap that every follower sees.
const UNSEEN_MS: i64 = SLACK_MS + 2 * LAG_MS;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Suspended {
    /// Each gauge's last, of those before the index `reached`. They are as many as a book remembers.
    all: BTreeMap<SensorId, Vec<Suspension>>,
    reached: u64,
    held: BTreeMap<SensorId, VecDeque<Held>>,
    /// Later ones, which wait for the watch to come as far.
    #[borsh(skip)]
    coming: VecDeque<Suspension>,
    #[borsh(skip)]
    pub(crate) has_held: bool,
}

/// Where a record stands to its gauge's suspensions.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Place {
    Outside,
    Inside,
    /// Its log time is inside, and its date just after. It can raise an alert, and shows nothing low.
    AtEnd,
    /// Its log time is inside, and its date is not. Only the next log times can tell when it was saved.
    Open,
}

/// A record whose place is open.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Held {
    pub(crate) at: Moment,
    pub(crate) payload: Payload,
    /// Its log time, or that to which log time has since leapt.
    since: LogTime,
}

impl Suspended {
    pub(crate) fn heed(&mut self, book: &Book) {
        let from = self.coming.back().map_or(self.reached, |it| it.index + 1);
        self.coming.extend(book.suspensions(from));
    }

    /// The next one before this index.
    pub(crate) fn next_before(&mut self, index: u64) -> Option<Suspension> {
        self.coming.pop_front_if(|it| it.index < index).inspect(|it| self.reached = it.index + 1)
    }

    pub(crate) fn begin(&mut self, suspension: Suspension) {
        let all = self.all.entry(suspension.gauge).or_default();
        all.push(suspension);
        Suspension::forget_oldest(all);
        self.held.remove(&suspension.gauge);
    }

    pub(crate) fn last(&self, gauge: SensorId) -> Option<&Suspension> {
        self.all.get(&gauge)?.last()
    }

    /// When a gauge's suspension ends, if it is under one.
    pub(crate) fn until(&self, gauge: SensorId, now: LogTime) -> Option<LogTime> {
        self.last(gauge).map(|it| it.until).filter(|until| now < *until)
    }

    /// The suspensions of a gauge that would still run, had one other officer not cut them short.
    pub(crate) fn cut_short(&self, gauge: SensorId, now: LogTime) -> impl Iterator<Item = &Suspension> {
        let all = self.all.get(&gauge).map_or(&[][..], Vec::as_slice);
        let is_by_one = |place: &usize| all[place + 1..].windows(2).all(|it| it[0].officer == it[1].officer);
        Suspension::standing(all, now).filter(is_by_one).map(|place| &all[place])
    }

    pub(crate) fn place(&self, record: Record<'_>) -> Place {
        let until = self.until(record.sensor(), record.logged);
        let Payload::Reading(reading) = record.payload else {
            return if until.is_some() { Place::Inside } else { Place::Outside };
        };
        let (dated, logged) = (Some(date(reading.time_ms)), millis(record.logged));
        // A later statement with the same beginning has replaced the earlier, and a new era ends what was still running.
        let all = self.all.get(&record.sensor()).map_or(&[][..], Vec::as_slice);
        let spans = all.chunk_by(|it, next| it.since == next.since).filter_map(<[_]>::last);
        let mut spans =
            spans.filter(|it| it.until.era() == record.logged.era() || millis(it.until) <= logged);
        match until {
            _ if spans.any(|it| (millis(it.since)..millis(it.until)).contains(&dated)) => Place::Inside,
            None => Place::Outside,
            Some(until) if (millis(until)..=logged.map(|it| it + UNSEEN_MS)).contains(&dated) => Place::AtEnd,
            Some(_) => Place::Open,
        }
    }

    pub(crate) fn hold(&mut self, at: Moment, Record { logged, payload, .. }: Record<'_>, gauge: SensorId) {
        let held = self.held.entry(gauge).or_default();
        held.drain(..held.len().saturating_sub(HELD_MAX - 1));
        held.push_back(Held { at, payload: payload.clone(), since: logged });
        self.has_held = true;
    }

    pub(crate) fn holds(&self, index: u64) -> bool {
        self.held.values().flatten().any(|it| it.at.index == index)
    }

    /// Takes a step of log time. Returns the records that may have been saved after their suspensions, in the log's order.
    pub(crate) fn pass(&mut self, from: LogTime, to: LogTime) -> Vec<Held> {
        let (is_leap, mut freed) = (!Steps::Coarse.spans(from, to), Vec::new());
        self.held.retain(|gauge, held| {
            let reached = if is_leap { from } else { to };
            held.drain(..held.partition_point(|it| !Steps::Coarse.spans(it.since, reached)));
            let until = self.all.get(gauge).and_then(|all| all.last()).map(|it| it.until);
            let left = until.and_then(|until| until.seconds_since(to));
            if is_leap && left.is_none_or(|seconds| seconds < LogTime::PERIOD.as_secs()) {
                freed.extend(held.drain(..));
            } else if is_leap {
                held.iter_mut().for_each(|it| it.since = to);
            }
            !held.is_empty()
        });
        freed.sort_by_key(|it: &Held| it.at.place());
        freed
    }

    /// Whether a gauge has been suspended since the readings with which it went high.
    pub(crate) fn voids(&self, gauge: SensorId, vote: &Vote) -> bool {
        let last = self.all.get(&gauge).and_then(|all| all.iter().rfind(|it| !it.is_empty()));
        last.is_some_and(|it| vote.evidence.iter().all(|index| *index < it.index))
    }
}
