//! What has been read of one gauge: all its entries from some number on.

use std::sync::Arc;

use tidewatch_proof::{Entry, Gap, Kind, Measurement, Round};

use super::timing::Timing;
use super::track::{Moment, Row, Standing, Track};

/// So many numbers, up to the newest reading's, show which kinds a gauge measures at present.
const RECENT_NUMBERS: u64 = 32;
/// Unread rows can be so much newer than even a timely reading: clocks may be two minutes ahead, and log time lags.
const LEEWAY_MS: u64 = 180_000;

/// Adds a row to one end of a series.
type Take = fn(&mut Track, Standing, Arc<Row>);

/// The newest of what one gauge has logged, as far as the search has read back.
#[derive(Debug, Clone)]
pub struct Gauge {
    /// The key number and the index of the earliest entry that has been read, or else just past its last.
    pub(super) read_from: (u64, u64),
    last_number: u64,
    /// No earlier reading counts as measured after this.
    unread_until: Moment,
    last_gap: Option<(u64, Gap)>,
    has_given_level: bool,
    readings: Option<Track>,
    kinds: Vec<(Kind, Track)>,
}

impl Gauge {
    /// Its newest reading, whatever that holds.
    pub fn reading(&self) -> Option<&Row> {
        Some(self.readings.as_ref()?.newest())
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
        self.shown_kinds().filter_map(|kind| self.value(kind))
    }

    /// Its newest plausible value of this kind, however long ago that was.
    pub fn value(&self, kind: Kind) -> Option<Measurement> {
        value_of(self.reading_of(kind)?, kind)
    }

    /// Whether any reading that has been read has a level, plausible or not.
    pub fn has_given_level(&self) -> bool {
        self.has_given_level
    }

    /// Whether the search has made sure of its newest reading, and of the values that it has met.
    pub fn is_settled(&self) -> bool {
        self.has_recent_readings() && self.shown_kinds().all(|kind| self.is_sure_of(kind))
    }

    pub(super) fn is_sure_of(&self, kind: Kind) -> bool {
        self.track(kind).is_some_and(Track::is_sure)
    }

    pub(super) fn is_sure_of_reading(&self) -> bool {
        self.readings.as_ref().is_some_and(Track::is_sure)
    }

    fn has_recent_readings(&self) -> bool {
        let newest = self.readings.as_ref().filter(|track| track.is_sure()).map(Track::newest);
        self.is_all_read() || newest.is_some_and(|it| self.read_from.0 + RECENT_NUMBERS <= it.1.number + 1)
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
            has_given_level: false,
            readings: None,
            kinds: Vec::new(),
        }
    }

    pub(super) fn may_have_unread_since(&self, date_ms: u64) -> bool {
        self.unread_until.ms >= date_ms
    }

    pub(super) fn is_all_read(&self) -> bool {
        self.unread_until == Moment::NONE
    }

    /// Takes the entry after its last.
    pub(super) fn take_later(&mut self, index: u64, entry: &Entry, timing: Timing) {
        (self.last_number, self.last_gap) = (entry.number(), entry.gap().map(|gap| (index, gap)));
        for reading in entry.readings() {
            self.take((index, reading), timing, Track::take_later);
        }
    }

    /// Takes the entry before the earliest that it has read.
    pub(super) fn take_earlier(&mut self, index: u64, entry: &Entry, timing: Timing) {
        if entry.number() == self.last_number {
            self.last_gap = entry.gap().map(|gap| (index, gap));
        }
        for reading in Vec::from_iter(entry.readings()).into_iter().rev() {
            self.take((index, reading), timing, Track::take_earlier);
        }
        self.read_from = (entry.key_number(), index);
        // An officer has no readings, however far back one looks.
        let is_last = entry.key_number() == 1 || entry.is_sheet();
        self.bound_unread(if is_last { Moment::NONE } else { timing.believed_until() });
    }

    /// Notes that no reading which it has yet to take counts as measured after this.
    pub(super) fn bound_unread(&mut self, until: Moment) {
        self.unread_until = self.unread_until.min(until);
        self.readings.iter_mut().for_each(|track| track.bound_unread(until));
        self.kinds.iter_mut().for_each(|(_, track)| track.bound_unread(until));
    }

    /// Has the search read again whatever rests on doubting a date up to this one, now that these rounds are dated.
    pub(super) fn reconsider(&mut self, dated: Round, date_ms: u64, size: u64) {
        self.readings
            .iter_mut()
            .chain(self.kinds.iter_mut().map(|(_, track)| track))
            .for_each(|it| it.date(dated));
        let kinds = self.kinds.extract_if(.., |(_, track)| track.doubts(date_ms)).count();
        if kinds > 0 || self.readings.as_ref().is_some_and(|track| track.doubts(date_ms)) {
            *self = Self { kinds: std::mem::take(&mut self.kinds), ..Self::unread(self.last_number, size) };
        }
    }

    /// An import tells of the past alone, so it is in no series.
    fn take(&mut self, row: Row, timing: Timing, take: Take) {
        if row.1.is_import() {
            return;
        }
        let (standing, row) = (timing.judge(&row.1), Arc::new(row));
        self.has_given_level |= row.1.measurements.iter().any(|it| it.kind == Kind::LEVEL);
        self.take_values(standing, &row, take);
        let standing = Standing { value: value_of(&row, Kind::LEVEL).map(|it| it.to_f64()), ..standing };
        match &mut self.readings {
            Some(track) => take(track, standing, row),
            None => self.readings = Some(Track::new(standing, row, self.unread_until)),
        }
    }

    fn take_values(&mut self, standing: Standing, row: &Arc<Row>, take: Take) {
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

    fn track(&self, kind: Kind) -> Option<&Track> {
        self.kinds.iter().find(|(own, _)| *own == kind).map(|(_, track)| track)
    }

    /// Only a level is shown with its age, so an old value of any other kind would pass for a new one.
    fn shown_kinds(&self) -> impl Iterator<Item = Kind> {
        let is_recent = |last| self.reading().is_some_and(|(_, it)| it.number < last + RECENT_NUMBERS);
        let shown =
            self.kinds.iter().filter(move |(kind, it)| *kind == Kind::LEVEL || is_recent(it.last_number()));
        shown.map(|(kind, _)| *kind)
    }
}

fn value_of((_, reading): &Row, kind: Kind) -> Option<Measurement> {
    reading.measurements.iter().find(|it| it.kind == kind).filter(|it| it.is_plausible()).copied()
}
