//! Gauges that officers have taken out of use. Such a gauge is in doubt, and its time out of use is a hole. So it is low again
//! only once later readings have covered the window and the hold, and no suspension can bring a rule nearer to `clear`.
//!
//! A reading's log time is only the earliest at which it can have been saved. So it hides a reading only once log time has gone
//! on without a leap. Every follower sees each leap of over a minute, and so all decide alike.
//!
//! The same holds for the statement. If it may have been saved too late to have any effect, or the nodes' clocks have since been
//! set back, it is *unsure*: its gauge stays in doubt, and no reading is hidden.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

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
    /// The gauges whose last statement may still prove late, each with its log time or that to which log time has since leapt.
    unproved: BTreeMap<SensorId, LogTime>,
    /// The indices of those that may have been late.
    late: BTreeSet<u64>,
    /// Later ones, which wait for the watch to come as far.
    #[borsh(skip)]
    coming: VecDeque<Suspension>,
    #[borsh(skip)]
    pub(crate) rests_on_marks: bool,
    /// Whether a leap of log time may be no outage, but only a time of which it is told nothing.
    #[borsh(skip)]
    pub(crate) lacks_marks: bool,
}

/// Where a record stands to its gauge's suspensions.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Place {
    Outside,
    Inside,
    /// Its log time is inside, but it may have been made just after, or the suspension is unsure. It can raise an alert, and
    /// shows nothing low.
    AtEnd,
    /// Its log time is inside. Only the next log times can tell when it or the statement was saved.
    Open,
}

/// A record whose place is open.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Held {
    pub(crate) at: Moment,
    pub(crate) payload: Payload,
    /// Its log time, or that to which log time has since leapt.
    since: LogTime,
    /// Whether only a late statement would free it.
    is_dated_inside: bool,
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

    /// It `is_new` if the log times that follow it will be seen.
    pub(crate) fn begin(&mut self, suspension: Suspension, is_new: bool) {
        let all = self.all.entry(suspension.gauge).or_default();
        all.push(suspension);
        Suspension::forget_oldest(all).iter().for_each(|it| _ = self.late.remove(&it.index));
        self.unproved.remove(&suspension.gauge);
        if is_new && suspension.since == suspension.logged && !suspension.is_empty() {
            self.unproved.insert(suspension.gauge, suspension.logged);
        }
        self.held.remove(&suspension.gauge);
    }

    pub(crate) fn last(&self, gauge: SensorId) -> Option<&Suspension> {
        self.all.get(&gauge)?.last()
    }

    /// When a gauge's suspension ends, if it is under one.
    pub(crate) fn until(&self, gauge: SensorId, now: LogTime) -> Option<LogTime> {
        self.last(gauge).filter(|it| it.runs_at(now)).map(|it| it.until)
    }

    /// Whether it is under one that is not unsure.
    pub(crate) fn hides(&self, gauge: SensorId, now: LogTime) -> bool {
        self.last(gauge).is_some_and(|it| now < it.until && !self.late.contains(&it.index))
    }

    /// The suspensions of a gauge that would still run, had one officer not cut them short.
    pub(crate) fn cut_short(&self, gauge: SensorId, now: LogTime) -> impl Iterator<Item = &Suspension> {
        Suspension::cut_short(self.all.get(&gauge).map_or(&[][..], Vec::as_slice), now)
    }

    /// The gauge's clock has lately been ahead of log time by `lead_ms` at the least.
    pub(crate) fn place(&self, record: Record<'_>, lead_ms: i64) -> Place {
        let (gauge, until) = (record.sensor(), self.until(record.sensor(), record.logged));
        let Payload::Reading(reading) = record.payload else {
            return if until.is_some() { Place::Inside } else { Place::Outside };
        };
        if self.is_dated_inside(record) {
            return if self.unproved.contains_key(&gauge) { Place::Open } else { Place::Inside };
        }
        let Some(until) = until else { return Place::Outside };
        let (dated, until) = (date(reading.time_ms), millis(until).unwrap_or(0));
        let latest = millis(record.logged).unwrap_or(0) + UNSEEN_MS;
        // No light follower sees a short outage, so only the gauge's own clock can show that the end came in one.
        let made = if dated <= latest { dated } else { (dated - lead_ms.max(0) + LAG_MS).min(latest) };
        if made >= until || !self.hides(gauge, record.logged) { Place::AtEnd } else { Place::Open }
    }

    fn is_dated_inside(&self, record: Record<'_>) -> bool {
        let Payload::Reading(reading) = record.payload else { return false };
        let (dated, logged) = (Some(date(reading.time_ms)), millis(record.logged));
        // A later statement with the same beginning has replaced the earlier.
        let all = self.all.get(&record.sensor()).map_or(&[][..], Vec::as_slice);
        let spans = all.chunk_by(|it, next| it.since == next.since).filter_map(<[_]>::last);
        spans
            .filter(|it| it.until.era() == record.logged.era() || millis(it.until) <= logged)
            .any(|it| (millis(it.since)..millis(it.until)).contains(&dated) && !self.late.contains(&it.index))
    }

    pub(crate) fn hold(&mut self, at: Moment, record: Record<'_>) {
        let is_dated_inside = self.is_dated_inside(record);
        let held = self.held.entry(record.sensor()).or_default();
        held.drain(..held.len().saturating_sub(HELD_MAX - 1));
        held.push_back(Held { at, payload: record.payload.clone(), since: record.logged, is_dated_inside });
        self.rests_on_marks |= !is_dated_inside;
    }

    pub(crate) fn holds(&self, index: u64) -> bool {
        self.held.values().flatten().any(|it| it.at.index == index)
    }

    /// Takes a step of log time. Returns the records that may have been saved after their suspensions, in the log's order.
    pub(crate) fn pass(&mut self, from: LogTime, to: LogTime) -> Vec<Held> {
        let (is_leap, mut freed) = (!Steps::Coarse.spans(from, to), Vec::new());
        let reached = if is_leap { from } else { to };
        self.unproved.retain(|gauge, since| {
            let last = self.all[gauge].last().expect("it has begun");
            // Ticks that were certified as an outage began can follow what has waited through it.
            if reached.seconds_since(*since).is_none_or(|seconds| 1_000 * seconds > LAG_MS as u64) {
                return false;
            }
            *since = if is_leap { to } else { *since };
            let is_late = is_leap && last.would_be_late_at(to);
            self.rests_on_marks |= is_late;
            if is_late && !self.lacks_marks {
                self.late.insert(last.index);
                freed.extend(self.held.remove(gauge).into_iter().flatten());
            }
            !is_late
        });
        freed.retain(|it: &Held| {
            !self.is_dated_inside(Record { index: it.at.index, logged: from, payload: &it.payload })
        });
        self.held.retain(|gauge, held| {
            held.drain(..held.partition_point(|it| !Steps::Coarse.spans(it.since, reached)));
            let until = self.all.get(gauge).and_then(|all| all.last()).map(|it| it.until);
            let left = until.and_then(|until| until.seconds_since(to));
            if is_leap && left.is_none_or(|seconds| seconds < LogTime::PERIOD.as_secs()) {
                freed.extend(held.iter().filter(|it| !it.is_dated_inside).cloned());
                held.retain(|it| it.is_dated_inside);
            }
            if is_leap {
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
