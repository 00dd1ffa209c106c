//! The newest of one series of rows, which may be taken from both ends.

use std::sync::Arc;

use tidewatch_proof::{LogTime, Reading, Round};

/// Rows lapse in batches, so that a series keeps a dozen at most, whatever its dates do.
const SLOT_S: u64 = 300;
/// An hour. If dates stay behind the newest for so long, the gauge's clock has been set back.
const SLOTS: u64 = 12;
/// Where the log has no time, numbers stand in for it: about an hour's, at a reading every two seconds.
const BLOCK_NUMBERS: u64 = 512;
const BLOCKS: u64 = 4;
const UNDATED_MAX: usize = 16;

/// A reading, and the index of its entry.
pub type Row = (u64, Reading);

/// A time in one era of the log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Moment {
    pub(super) era: u16,
    pub(super) ms: u64,
}

impl Moment {
    /// The bound on rows of which there are none, and on those of which nothing is known.
    pub(super) const NONE: Self = Self { era: 0, ms: 0 };
    pub(super) const ANY: Self = Self { era: u16::MAX, ms: u64::MAX };
}

/// Roughly when a row was logged.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Stamp {
    slot: u64,
    block: u64,
    is_timed: bool,
}

impl Stamp {
    /// A row from before the log had a time is not `is_timed`, and has about the log's first.
    pub(super) fn new(time: LogTime, is_timed: bool, number: u64) -> Self {
        Self { slot: time.to_bits() / SLOT_S, block: number / BLOCK_NUMBERS, is_timed }
    }

    fn is_long_before(self, later: Self) -> bool {
        self.slot + SLOTS <= later.slot || !self.is_timed && self.block + BLOCKS <= later.block
    }
}

/// What decides between a row and the others.
#[derive(Debug, Clone, Copy)]
pub(super) struct Standing {
    pub(super) number: u64,
    /// When it counts as measured. Of equals, the later row is the newer.
    pub(super) rank: Moment,
    pub(super) date_ms: u64,
    pub(super) stamp: Stamp,
    /// Its value in this series. For a series of all readings that is the level, if any.
    pub(super) value: Option<f64>,
    /// Whether its date is not believed, and its round if a later mark may yet bear it out.
    pub(super) is_ahead: bool,
    pub(super) undated: Option<Round>,
}

#[derive(Debug, Clone)]
struct Contender {
    rank: Moment,
    value: Option<f64>,
    is_ahead: bool,
    /// When the series' next row was logged.
    followed: Option<Stamp>,
    row: Arc<Row>,
}

/// An unbroken stretch of a series, up to its last row.
#[derive(Debug, Clone)]
pub(super) struct Track {
    /// The newest row, and those that would take its place in turn as it lapsed. The last row ends the list.
    contenders: Vec<Contender>,
    /// The number and the stamp of the first row that was taken, and of the last.
    first: (u64, Stamp),
    last: (u64, Stamp),
    /// No row before the first counts as measured after this.
    unread_until: Moment,
    /// The earliest date that is doubted.
    doubted_ms: Option<u64>,
    /// The rows whose dates may yet be borne out: the latest, and those that would take its place as rounds are dated.
    undated: Vec<(Round, Contender)>,
}

impl Contender {
    fn new(Standing { rank, value, is_ahead, .. }: Standing, followed: Option<Stamp>, row: Arc<Row>) -> Self {
        Self { rank, value, is_ahead, followed, row }
    }
}

impl Track {
    pub(super) fn new(standing: Standing, row: Arc<Row>, unread_until: Moment) -> Self {
        let end = (standing.number, standing.stamp);
        Self {
            undated: Vec::from_iter(
                standing.undated.map(|round| (round, Contender::new(standing, None, row.clone()))),
            ),
            contenders: vec![Contender::new(standing, None, row)],
            first: end,
            last: end,
            unread_until,
            doubted_ms: standing.undated.map(|_| standing.date_ms),
        }
    }

    /// Takes the row after the last.
    pub(super) fn take_later(&mut self, standing: Standing, row: Arc<Row>) {
        let Standing { number, rank, stamp, .. } = standing;
        self.note_doubt(standing);
        if let Some(round) = standing.undated {
            self.undated.retain(|(_, it)| it.row.1.time_ms > standing.date_ms);
            if self.undated.len() < UNDATED_MAX && self.undated.last().is_none_or(|(own, _)| *own < round) {
                self.undated.push((round, Contender::new(standing, None, row.clone())));
            }
        }
        self.last = (number, stamp);
        self.contenders
            .retain_mut(|it| !it.followed.get_or_insert(stamp).is_long_before(stamp) && it.rank > rank);
        self.contenders.dedup_by_key(|it| (it.followed, it.is_ahead));
        self.contenders.push(Contender::new(standing, None, row));
    }

    /// Takes the row before the first. One that it has had changes nothing.
    pub(super) fn take_earlier(&mut self, standing: Standing, row: Arc<Row>) {
        if standing.number >= self.first.0 || self.have_earlier_lapsed() {
            return;
        }
        self.note_doubt(standing);
        if let Some(round) = standing.undated
            && self.undated.first().is_none_or(|(_, it)| it.row.1.time_ms < standing.date_ms)
        {
            self.undated.truncate(UNDATED_MAX - 1);
            self.undated.insert(0, (round, Contender::new(standing, None, row.clone())));
        }
        let (_, followed) = std::mem::replace(&mut self.first, (standing.number, standing.stamp));
        if standing.rank > self.contenders[0].rank {
            self.contenders.insert(0, Contender::new(standing, Some(followed), row));
            self.contenders.dedup_by_key(|it| (it.followed, it.is_ahead));
        }
    }

    /// Notes that no row which it has yet to take counts as measured after this.
    pub(super) fn bound_unread(&mut self, until: Moment) {
        self.unread_until = self.unread_until.min(until);
    }

    /// The newest of the rows that it has taken. After a wrong date it cannot be told which that is, so it is the higher.
    pub(super) fn newest(&self) -> &Row {
        let best = &self.contenders[0];
        let is_lower = |it: &Contender| it.value.zip(best.value).is_some_and(|(own, best)| own < best);
        let believed =
            self.contenders.iter().find(|it| !it.is_ahead).filter(|it| !is_lower(it)).unwrap_or(best);
        let is_higher =
            |it: &&Contender| it.value.zip(believed.value).is_some_and(|(own, other)| own > other);
        &self.undated.first().map(|(_, it)| it).filter(is_higher).unwrap_or(believed).row
    }

    /// Takes word that a mark dates all rounds up to this one.
    pub(super) fn date(&mut self, dated: Round) {
        self.undated.retain(|(round, _)| *round > dated);
    }

    /// Whether an earlier row may be newer by more than this.
    pub(super) fn may_be_behind_by(&self, ms: u64) -> bool {
        let best = self.contenders[0].rank;
        !self.is_sure() && Moment { ms: best.ms.saturating_add(ms), ..best } < self.unread_until
    }

    /// Whether no earlier row can be newer.
    pub(super) fn is_sure(&self) -> bool {
        self.unread_until == Moment::NONE
            || self.unread_until < self.contenders[0].rank
            || self.have_earlier_lapsed()
    }

    pub(super) fn last_number(&self) -> u64 {
        self.last.0
    }

    /// Whether it has doubted a date up to this one.
    pub(super) fn doubts(&self, date_ms: u64) -> bool {
        self.doubted_ms.is_some_and(|doubted_ms| doubted_ms <= date_ms)
    }

    fn have_earlier_lapsed(&self) -> bool {
        self.first.1.is_long_before(self.last.1)
    }

    fn note_doubt(&mut self, Standing { date_ms, undated, .. }: Standing) {
        self.doubted_ms = self.doubted_ms.into_iter().chain(undated.map(|_| date_ms)).min();
    }
}
