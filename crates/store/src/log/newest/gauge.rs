//! What has been read of one gauge: all its entries from some number on.

use std::sync::Arc;

use tidewatch_proof::{Entry, Gap, Kind, Measurement, Reading};

use super::timing::Timing;
use super::track::{Moment, Standing, Track};

/// So many readings, up to the newest, show a gauge's period and which kinds it measures at present.
const RECENT_READINGS: usize = 32;
/// The steps between readings from which a period is learned.
const STEPS: usize = 8;
/// Levels that are further apart than about an hour, among many other readings, are taken for strays.
const RARE_PERIOD_S_MAX: u32 = 4_000;
/// Unread rows can be so much newer than even a timely reading: clocks may be two minutes ahead, and log time lags.
const LEEWAY_MS: u64 = 180_000;

/// A reading, and the index of its entry.
pub type Row = (u64, Reading);

/// The newest of what one gauge has logged, as far as the search has read back.
#[derive(Debug, Clone)]
pub struct Gauge {
    /// The key number and the index of the earliest entry that has been read, or else just past its last.
    pub(super) read_from: (u64, u64),
    last_number: u64,
    /// No earlier reading counts as measured after this.
    unread_until: Moment,
    last_gap: Option<(u64, Gap)>,
    readings: Option<Track<Paced>>,
    kinds: Vec<(Kind, Track<Arc<Row>>)>,
}

/// A reading, with its own date and those of the readings before it, last first. Each says whether it had a level.
#[derive(Debug, Clone)]
struct Paced {
    row: Arc<Row>,
    dates: Vec<(u64, bool)>,
}

impl Gauge {
    /// Its newest reading, whatever that holds.
    pub fn reading(&self) -> Option<&Row> {
        Some(&self.readings.as_ref()?.newest().row)
    }

    /// Its last entry and the index of that, if it is a gap.
    pub fn last_gap(&self) -> Option<(u64, Gap)> {
        self.last_gap
    }

    /// Its newest reading with a plausible value of this kind, however long ago that was.
    pub fn reading_of(&self, kind: Kind) -> Option<&Row> {
        Some(self.track(kind)?.newest())
    }

    /// Its newest plausible level, and the same of each other kind that it has measured lately.
    pub fn values(&self) -> impl Iterator<Item = Measurement> {
        self.shown_kinds().filter_map(|kind| value_of(self.reading_of(kind)?, kind))
    }

    /// The usual seconds between its levels, or between all its readings if it has hardly any.
    pub fn period_s(&self) -> Option<u32> {
        let Paced { row, dates } = self.readings.as_ref()?.newest();
        // Any that is later than the newest reading's is wrong, and would hide the true ones behind it.
        let steps = |dates: &[(u64, bool)], of_all: bool| {
            sorted_steps_s(
                dates.iter().rev().filter(|it| it.0 <= row.1.time_ms && (it.1 || of_all)).map(|it| it.0),
            )
        };
        // The longest may be an outage.
        let recent = |of_all| steps(recent_of(dates), of_all).into_iter().nth_back(1);
        // Levels that are so rare may be the strays of a probe that has failed, so most of their steps must agree.
        let rare = || Some(steps(dates, false)).filter(|it| it.len() > 1).map(|it| it[(it.len() - 1) / 2]);
        // A fast clock may only just have been set right.
        let unsifted =
            || sorted_steps_s(recent_of(dates).iter().rev().map(|it| it.0)).into_iter().nth_back(1);
        let of_levels = recent(false).or_else(|| rare().filter(|it| *it <= RARE_PERIOD_S_MAX));
        of_levels.or_else(|| recent(true)).or_else(unsifted)
    }

    /// Whether it has given a level, plausible or not, among its recent readings or about an hour before its newest.
    pub fn has_lately_given_level(&self) -> bool {
        let Some(Paced { row, dates }) = self.readings.as_ref().map(Track::newest) else { return false };
        let is_near = |date: u64| date.abs_diff(row.1.time_ms) <= 1_000 * u64::from(RARE_PERIOD_S_MAX);
        levels_in(recent_of(dates)) > 0 || dates.iter().any(|it| it.1 && is_near(it.0))
    }

    /// Whether the search has made sure of its newest reading, its period and the values that it has met.
    pub fn is_settled(&self) -> bool {
        self.has_recent_readings() && self.shown_kinds().all(|kind| self.is_sure_of(kind))
    }

    /// Whether it has the newest value of this kind, and for a level also its period.
    pub(super) fn has_found(&self, kind: Kind) -> bool {
        let is_paced = |Paced { dates, .. }: &Paced| levels_in(dates) > STEPS;
        self.is_sure_of(kind)
            && (kind != Kind::LEVEL || self.readings.as_ref().map(Track::newest).is_some_and(is_paced))
    }

    fn is_sure_of(&self, kind: Kind) -> bool {
        self.track(kind).is_some_and(Track::is_sure)
    }

    pub(super) fn is_sure_of_reading(&self) -> bool {
        self.readings.as_ref().is_some_and(Track::is_sure)
    }

    fn has_recent_readings(&self) -> bool {
        let newest = self.readings.as_ref().filter(|track| track.is_sure()).map(Track::newest);
        self.is_all_read() || newest.is_some_and(|newest| newest.dates.len() >= RECENT_READINGS)
    }

    /// Whether its level, or else its reading, may be a backfill that hides a newer one which is still unread.
    pub fn may_be_backfill(&self) -> bool {
        match (self.track(Kind::LEVEL), &self.readings) {
            (Some(levels), _) => levels.may_be_behind_by(LEEWAY_MS),
            (None, Some(readings)) => readings.may_be_behind_by(LEEWAY_MS),
            (None, None) => !self.is_all_read(),
        }
    }

    /// One of which nothing has been read, in a log of this size.
    pub(super) fn unread(last_number: u64, size: u64) -> Self {
        Self {
            read_from: (last_number + 1, size),
            last_number,
            unread_until: if last_number == 0 { Moment::NONE } else { Moment::ANY },
            last_gap: None,
            readings: None,
            kinds: Vec::new(),
        }
    }

    pub(super) fn is_all_read(&self) -> bool {
        self.unread_until == Moment::NONE
    }

    /// Takes the entry after its last.
    pub(super) fn take_later(&mut self, index: u64, entry: &Entry, timing: Timing) {
        (self.last_number, self.last_gap) = (entry.number(), entry.gap().map(|gap| (index, gap)));
        for reading in entry.readings() {
            let last = self.readings.as_mut().and_then(|track| track.rows_mut().next_back());
            let earlier = last.iter().flat_map(|last| &last.dates).copied();
            let mut dates = Vec::with_capacity(RECENT_READINGS);
            [date_of(&reading)].into_iter().chain(earlier).for_each(|date| add_earlier(&mut dates, date));
            let (standing, row) = (timing.judge(&reading), Arc::new((index, reading)));
            self.take_values(standing, &row, Track::take_later);
            self.take_reading(standing, Paced { row, dates }, Track::take_later);
        }
    }

    /// Takes the entry before the earliest that it has read.
    pub(super) fn take_earlier(&mut self, index: u64, entry: &Entry, timing: Timing) {
        if entry.number() == self.last_number {
            self.last_gap = entry.gap().map(|gap| (index, gap));
        }
        for reading in Vec::from_iter(entry.readings()).into_iter().rev() {
            let later = self.readings.iter_mut().flat_map(Track::rows_mut);
            later.for_each(|it| add_earlier(&mut it.dates, date_of(&reading)));
            let dates = vec![date_of(&reading)];
            let (standing, row) = (timing.judge(&reading), Arc::new((index, reading)));
            self.take_values(standing, &row, Track::take_earlier);
            self.take_reading(standing, Paced { row, dates }, Track::take_earlier);
        }
        self.read_from = (entry.key_number(), index);
        self.bound_unread(if entry.key_number() == 1 { Moment::NONE } else { timing.believed_until() });
    }

    /// Notes that no reading which it has yet to take counts as measured after this.
    pub(super) fn bound_unread(&mut self, until: Moment) {
        self.unread_until = self.unread_until.min(until);
        self.readings.iter_mut().for_each(|track| track.bound_unread(until));
        self.kinds.iter_mut().for_each(|(_, track)| track.bound_unread(until));
    }

    /// Has the search read again whatever rests on doubting a date up to this one.
    pub(super) fn reconsider(&mut self, date_ms: u64, size: u64) {
        let kinds = self.kinds.extract_if(.., |(_, track)| track.doubts(date_ms)).count();
        if kinds > 0 || self.readings.as_ref().is_some_and(|track| track.doubts(date_ms)) {
            *self = Self { kinds: std::mem::take(&mut self.kinds), ..Self::unread(self.last_number, size) };
        }
    }

    fn take_reading(
        &mut self,
        standing: Standing,
        paced: Paced,
        take: fn(&mut Track<Paced>, Standing, Paced),
    ) {
        let standing =
            Standing { value: value_of(&paced.row, Kind::LEVEL).map(|it| it.to_f64()), ..standing };
        match &mut self.readings {
            Some(track) => take(track, standing, paced),
            None => self.readings = Some(Track::new(standing, paced, self.unread_until)),
        }
    }

    fn take_values(
        &mut self,
        standing: Standing,
        row: &Arc<Row>,
        take: fn(&mut Track<Arc<Row>>, Standing, Arc<Row>),
    ) {
        let mut kinds = Vec::from_iter(row.1.measurements.iter().map(|it| it.kind));
        kinds.sort_unstable();
        kinds.dedup();
        for measured in kinds.into_iter().filter_map(|kind| value_of(row, kind)) {
            let (kind, standing) = (measured.kind, Standing { value: Some(measured.to_f64()), ..standing });
            if let Some((_, track)) = self.kinds.iter_mut().find(|(own, _)| *own == kind) {
                take(track, standing, row.clone());
            } else {
                self.kinds.reserve_exact(1);
                self.kinds.push((kind, Track::new(standing, row.clone(), self.unread_until)));
            }
        }
    }

    fn track(&self, kind: Kind) -> Option<&Track<Arc<Row>>> {
        self.kinds.iter().find(|(own, _)| *own == kind).map(|(_, track)| track)
    }

    /// Only a level is shown with its age, so an old value of any other kind would pass for a new one.
    fn shown_kinds(&self) -> impl Iterator<Item = Kind> {
        let is_recent =
            |last| self.reading().is_some_and(|(_, it)| it.number < last + RECENT_READINGS as u64);
        let shown =
            self.kinds.iter().filter(move |(kind, it)| *kind == Kind::LEVEL || is_recent(it.last_number()));
        shown.map(|(kind, _)| *kind)
    }
}

/// The last steps, shortest first.
fn sorted_steps_s(dates: impl Iterator<Item = u64>) -> Vec<u32> {
    let mut rising = Vec::from_iter(dates);
    rising.dedup_by(|date, highest| date <= highest);
    let mut steps = Vec::from_iter(rising.windows(2).rev().take(STEPS).map(|pair| pair[1] - pair[0]));
    steps.sort_unstable();
    steps.iter().map(|step_ms| step_ms.div_ceil(1_000).try_into().unwrap_or(u32::MAX)).collect()
}

fn add_earlier(dates: &mut Vec<(u64, bool)>, date @ (_, is_level): (u64, bool)) {
    if dates.len() < RECENT_READINGS || is_level && levels_in(dates) <= STEPS {
        dates.push(date);
    }
}

fn recent_of(dates: &[(u64, bool)]) -> &[(u64, bool)] {
    &dates[..dates.len().min(RECENT_READINGS)]
}

fn levels_in(dates: &[(u64, bool)]) -> usize {
    dates.iter().filter(|it| it.1).count()
}

fn date_of(reading: &Reading) -> (u64, bool) {
    (reading.time_ms, reading.measurements.iter().any(|it| it.kind == Kind::LEVEL))
}

fn value_of((_, reading): &Row, kind: Kind) -> Option<Measurement> {
    reading.measurements.iter().find(|it| it.kind == kind).filter(|it| it.is_plausible()).copied()
}
