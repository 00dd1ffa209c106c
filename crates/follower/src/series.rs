//! Gauges' values at a fixed step, as a table with a column for each gauge. A step without a value stays empty.
//!
//! A row can be corrected or logged again, so only [`Figures`] count. To remember each value would take memory for the
//! whole span, so only the cells that got a value out of order are counted again, in further passes.
//!
//! A sum that may lack a row must not pass for a whole one. So its cell is empty, and it stands in a further column, which
//! a gauge has only if it needs one.

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::Write;
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use tidewatch_proof::{
    Corrections, Entry, Figure, Figures, Kind, Occasion, Payload, Reading, Roster, SensorId, SpanClock,
    TimeSpan,
};

use crate::export::{TIME_MS_MAX, as_cell, gauge_name, timestamp};

/// The most steps times gauges in one table.
const CELLS_MAX: u64 = 100_000_000;
/// So many borders of gaps are remembered. A gauge that has further ones gets no whole sums.
const BORDERS_MAX: usize = 200_000;

/// What stands for the values of one step.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stat {
    /// The lowest.
    Least,
    /// Their mean, with the same weight for each.
    Mean,
    /// The highest.
    Most,
    /// Their sum.
    Sum,
}

/// How a table is written.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Layout {
    /// A header, and a line for each step.
    Csv,
    /// An array with an object for each step.
    Json,
}

/// A table, as it is asked for.
pub struct Asked {
    /// Its gauges. One that is named twice has one column.
    pub sensors: Vec<SensorId>,
    /// What is measured.
    pub kind: Kind,
    /// See [`Stat`].
    pub stat: Stat,
    /// The dates, by the gauges' clocks and in milliseconds since 1970.
    pub dates: Range<u64>,
    /// Whether the start is only roughly meant, as in "a day ago". It then goes back to a whole multiple of the step.
    pub is_rough: bool,
    /// The length of a row.
    pub step: Duration,
    /// What officers have made of the raw values.
    pub corrections: Corrections,
    /// See [`Layout`].
    pub layout: Layout,
}

/// A table that can be made.
pub struct Series {
    asked: Asked,
    /// Each sensor's column, by its id.
    columns: Vec<Option<u32>>,
    /// The columns' names, as the layout has them.
    names: Vec<String>,
    /// Those of the columns for sums that may lack a row.
    short_names: Vec<String>,
    /// Each column's period for that kind, if the roster states one.
    periods_ms: Vec<Option<u64>>,
}

/// Some rows of a series, which take entries in any order.
pub struct Grid {
    series: Arc<Series>,
    rows: Range<u64>,
    /// Row by row: the figure so far, and how many values it has had. Pages of zeros take no memory.
    figures: Vec<f64>,
    counts: Vec<u32>,
    /// Each column's latest date so far, and the cells that have had a value which was not later than that.
    latest: Vec<Option<u64>>,
    is_doubtful: Vec<bool>,
    /// The cells that may lack a row.
    is_short: Vec<bool>,
    /// The columns that have such a cell. The table's first rows settle that for all, since they bring the header.
    has_short: Vec<bool>,
    gaps: Gaps,
    recount: Option<Recount>,
}

/// The gaps of a series' gauges. They have no dates, so the readings on either side place them.
#[derive(Default)]
struct Gaps {
    /// The column and the number of each such reading, and whether it follows the gap.
    borders: HashSet<(u32, u64, bool)>,
    /// The columns that have too many.
    riddled: HashSet<usize>,
    /// Each column's highest number among the readings that the grid has had, and its lowest.
    numbers: Vec<(u64, u64)>,
    /// Whether one has come after a reading that may border on it.
    is_late: bool,
    trails: Vec<Trail>,
}

/// What a column's latest entries were, as far back as their numbers follow each other. A gap's neighbours may have only
/// other kinds, and one gap stands for a whole run of losses. So the nearest readings that have the kind border on it too.
#[derive(Clone, Copy, Default)]
struct Trail {
    last: Option<u64>,
    last_with_kind: Option<u64>,
    /// Whether no reading has had the kind since a gap.
    is_open: bool,
    /// Whether any of the span's readings has had it.
    has_begun: bool,
    /// The last rain's date and amount, and whether it was imported.
    rain: Option<(u64, f64, bool)>,
}

/// A further pass, which counts one share of the doubtful cells' values.
struct Recount {
    share: u64,
    shares: u64,
    seen: Figures,
}

impl FromStr for Stat {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "least" | "min" => Ok(Self::Least),
            "mean" => Ok(Self::Mean),
            "most" | "max" => Ok(Self::Most),
            "sum" => Ok(Self::Sum),
            _ => Err("use least, mean, most or sum"),
        }
    }
}

impl Series {
    /// The gauges must be the roster's.
    pub fn new(mut asked: Asked, roster: &Roster) -> Result<Arc<Self>, String> {
        if asked.step.is_zero() || asked.step.subsec_nanos() > 0 || asked.step.as_secs() > TIME_MS_MAX / 1_000
        {
            return Err("the step must be a whole number of seconds, and one at least".into());
        }
        if asked.dates.is_empty() || asked.dates.end > TIME_MS_MAX {
            return Err("the span must end after its start, and before the year 10000".into());
        }
        if asked.is_rough {
            asked.dates.start -= asked.dates.start % asked.step.as_millis() as u64;
        }
        let (mut columns, mut names) = (vec![None; roster.sensors().len()], Vec::new());
        asked.sensors.retain(|sensor| {
            let Some(column @ None) = columns.get_mut(sensor.index()) else { return false };
            *column = Some(names.len() as u32);
            names.push(label(gauge_name(roster, *sensor), *sensor, asked.layout));
            true
        });
        let period = |id: &SensorId| Some(roster.sensor(*id)?.period(asked.kind)?.as_millis() as u64);
        let periods_ms = asked.sensors.iter().map(period).collect();
        let short =
            |id: &SensorId| label(&format!("{}_at_least", gauge_name(roster, *id)), *id, asked.layout);
        let short_names = asked.sensors.iter().map(short).collect();
        let series = Self { asked, columns, names, short_names, periods_ms };
        match series.rows().saturating_mul(series.width() as u64) {
            0 => Err("name at least one gauge".into()),
            1..=CELLS_MAX => Ok(Arc::new(series)),
            cells => Err(format!(
                "that is {cells} values, and {CELLS_MAX} is the most: take a longer step or a shorter span"
            )),
        }
    }

    /// Its gauges, in the columns' order.
    pub fn sensors(&self) -> &[SensorId] {
        &self.asked.sensors
    }

    /// Its number of gauges.
    pub fn width(&self) -> usize {
        self.names.len()
    }

    /// Its number of steps. The last may be cut short.
    pub fn rows(&self) -> u64 {
        (self.asked.dates.end - self.asked.dates.start).div_ceil(self.step_ms())
    }

    /// The span whose readings it needs.
    pub fn span(&self) -> TimeSpan {
        let dates = self.dates();
        TimeSpan::new(SpanClock::Gauge, dates.start, Some(dates.end - 1))
    }

    /// Those readings' dates. A row's rain fell before its date, so a step of rain takes in its end and not its start.
    fn dates(&self) -> Range<u64> {
        let later_ms = u64::from(self.asked.kind == Kind::RAIN);
        self.asked.dates.start + later_ms..self.asked.dates.end + later_ms
    }

    fn column(&self, sensor: SensorId) -> Option<usize> {
        Some((*self.columns.get(sensor.index())?)? as usize)
    }

    fn step_ms(&self) -> u64 {
        self.asked.step.as_millis() as u64
    }

    /// The row of this date.
    fn row(&self, time_ms: u64) -> Option<u64> {
        let dates = self.dates();
        dates.contains(&time_ms).then(|| (time_ms - dates.start) / self.step_ms())
    }

    fn has_kind(&self, reading: &Reading) -> bool {
        reading.values().iter().any(|it| it.kind == self.asked.kind)
    }

    /// Whether officers have rejected a value of its kind in this reading.
    fn rejects(&self, reading: &Reading) -> bool {
        let mut own = reading.values().iter().filter(|it| it.kind == self.asked.kind);
        own.any(|raw| self.asked.corrections.apply(reading.sensor, reading.time_ms, *raw).is_none())
    }

    /// Whether the row before this reading, or the one after it, would have been in the same step.
    fn shares_step(&self, column: usize, reading: &Reading, is_before: bool) -> bool {
        let period_ms = self.periods_ms[column].filter(|_| self.has_kind(reading)).unwrap_or(1);
        let other_ms = match is_before {
            true => reading.time_ms.checked_sub(period_ms),
            false => reading.time_ms.checked_add(period_ms),
        };
        other_ms.and_then(|ms| self.row(ms)) == self.row(reading.time_ms)
    }
}

impl Gaps {
    fn take(&mut self, column: usize, from: u64, to: u64) {
        self.add(column, from.saturating_sub(1), false);
        self.add(column, to.saturating_add(1), true);
    }

    fn add(&mut self, column: usize, number: u64, follows: bool) {
        let ((highest, lowest), border) = (self.numbers[column], (column as u32, number, follows));
        if self.borders.len() < BORDERS_MAX {
            self.is_late |= self.borders.insert(border) && (lowest..=highest).contains(&number);
        } else if !self.borders.contains(&border) {
            self.riddled.insert(column);
        }
    }

    /// Takes a gap, or else a reading with whether it has the kind. The span may begin in a run of losses, which only a period shows.
    fn follow(&mut self, column: usize, [from, to]: [u64; 2], has_kind: Option<bool>, has_period: bool) {
        let mut trail = self.trails[column];
        if trail.last.and_then(|it| it.checked_add(1)) != Some(from) {
            (trail.is_open, trail.last_with_kind) =
                (has_period && !trail.has_begun && has_kind == Some(false), None);
        }
        match has_kind {
            None => trail.last_with_kind.take().into_iter().for_each(|it| self.add(column, it, false)),
            Some(true) if trail.is_open => self.add(column, from, true),
            Some(_) => {}
        }
        trail.is_open = has_kind.is_none_or(|has_kind| trail.is_open && !has_kind);
        trail.last_with_kind = (has_kind == Some(true)).then_some(from).or(trail.last_with_kind);
        trail.has_begun |= has_kind == Some(true);
        self.trails[column] = Trail { last: Some(to), ..trail };
    }

    /// Takes a reading that is about to be followed, and tells whether it has further rain for the last one's date.
    fn is_tip(&mut self, column: usize, reading: &Reading) -> bool {
        let Some(rain) = reading.values().iter().find(|it| it.kind == Kind::RAIN && it.is_possible()) else {
            return false;
        };
        let trail = &mut self.trails[column];
        let is_next = trail.last_with_kind.is_some() && trail.last == reading.number.checked_sub(1);
        let before = trail.rain.replace((reading.time_ms, rain.to_f64(), reading.is_import()));
        before.is_some_and(|(time_ms, amount, was_import)| {
            is_next
                && time_ms == reading.time_ms
                && Occasion::can_be_corrected(time_ms)
                && amount != rain.to_f64()
                && (was_import || !reading.is_import())
        })
    }

    /// Takes a reading's number. For each gap that it borders on, it tells whether it follows that.
    fn beside(&mut self, column: usize, number: u64) -> impl Iterator<Item = bool> {
        let (highest, lowest) = &mut self.numbers[column];
        (*highest, *lowest) = (number.max(*highest), number.min(*lowest));
        let borders = &self.borders;
        [false, true].into_iter().filter(move |follows| borders.contains(&(column as u32, number, *follows)))
    }
}

impl Grid {
    /// These rows, with no values yet.
    pub fn new(series: Arc<Series>, rows: Range<u64>) -> Self {
        let (cells, width) = ((rows.end - rows.start) as usize * series.width(), series.width());
        Self {
            series,
            rows,
            figures: vec![0.0; cells],
            counts: vec![0; cells],
            latest: vec![None; width],
            is_doubtful: vec![false; cells],
            is_short: vec![false; cells],
            has_short: vec![false; width],
            gaps: Gaps {
                numbers: vec![(0, u64::MAX); width],
                trails: vec![Trail::default(); width],
                ..Gaps::default()
            },
            recount: None,
        }
    }

    /// Other rows of the same series, which need only their own readings, since it has had the gaps.
    pub fn followed_by(self, rows: Range<u64>) -> Self {
        let Self { series, gaps, figures, counts, has_short, .. } = self;
        drop((figures, counts));
        Self { gaps: Gaps { is_late: false, ..gaps }, has_short, ..Self::new(series, rows) }
    }

    /// Ends a pass, and tells whether the grid needs all entries once more. A pass remembers about `values_max` at most.
    pub fn needs_pass(&mut self, values_max: u64) -> bool {
        if let Some(recount) = &mut self.recount {
            recount.share += 1;
            let (seen, is_left) = (std::mem::take(&mut recount.seen), recount.share < recount.shares);
            let takes_all = matches!(self.series.asked.stat, Stat::Least | Stat::Most);
            for Figure { occasion, value, is_last, is_in_burst, .. } in seen.standing() {
                let column = self.series.column(occasion.sensor).expect("it was taken for a column");
                let cell = self.series.row(occasion.time_ms).and_then(|row| self.cell(column, row));
                // The rules take these for tips, unless the gauge keeps to a period. They may be a correction all the same.
                if is_in_burst && occasion.kind == Kind::RAIN && self.series.periods_ms[column].is_none() {
                    self.mark_short(column, cell);
                }
                if is_last || takes_all {
                    self.count(cell.expect("it was taken for a cell"), value.to_f64());
                }
            }
            return is_left;
        }
        self.gaps.riddled.clone().into_iter().for_each(|column| self.mark_short(column, None));
        let shares = self.empty_doubtful().div_ceil(values_max).max(self.gaps.is_late.into());
        self.recount = Some(Recount { share: 0, shares, seen: Figures::default() });
        shares > 0
    }

    /// It tells how many values those cells had.
    fn empty_doubtful(&mut self) -> u64 {
        let doubtful = self.counts.iter_mut().zip(&self.is_doubtful).filter(|(_, it)| **it);
        doubtful.map(|(count, _)| u64::from(std::mem::take(count))).sum()
    }

    /// Which rows it holds.
    pub fn rows(&self) -> Range<u64> {
        self.rows.clone()
    }

    /// Takes any entry, and tells `note` the row of each reading that the series has, whether or not it is among these.
    pub fn take(&mut self, entry: &Entry, mut note: impl FnMut(u64)) {
        let Some(column) = self.series.column(entry.sensor()) else { return };
        let is_sum = self.series.asked.stat == Stat::Sum;
        // The first rows settle the header, which a further pass can change only through a gap that came late.
        let surveys = is_sum
            && self.rows.start == 0
            && (self.recount.is_none() || self.gaps.is_late && !self.has_short[column]);
        let mut is_needed = |grid: &Self, time_ms| {
            let row = grid.series.row(time_ms).inspect(|row| note(*row));
            row.is_some_and(|row| grid.rows.contains(&row) || surveys)
        };
        // To decode a reading costs as much as all else.
        if !entry.is_pack() && !entry.is_gap() && !entry.time_ms().is_some_and(|ms| is_needed(self, ms)) {
            return;
        }
        let (series, is_first) = (self.series.clone(), self.rows.start == 0 && self.recount.is_none());
        let has_period = series.periods_ms[column].is_some();
        for payload in entry.payloads() {
            match payload {
                Payload::Gap(gap) if is_sum => {
                    self.gaps.take(column, gap.from, gap.to);
                    if is_first {
                        self.gaps.follow(column, [gap.from, gap.to], None, has_period);
                    }
                }
                Payload::Reading(reading) if is_needed(self, reading.time_ms) => {
                    let cell = series.row(reading.time_ms).and_then(|row| self.cell(column, row));
                    if is_sum && is_first {
                        // Tips are counted in their own window, which may be too late for the header.
                        let may_tip = cell.is_none() && series.asked.kind == Kind::RAIN && !has_period;
                        if may_tip && self.gaps.is_tip(column, &reading) {
                            self.mark_short(column, None);
                        }
                        self.gaps.follow(
                            column,
                            [reading.number; 2],
                            Some(series.has_kind(&reading)),
                            has_period,
                        );
                    }
                    let shares_step = |follows| series.shares_step(column, &reading, follows);
                    if is_sum
                        && (self.gaps.beside(column, reading.number).any(shares_step)
                            || series.rejects(&reading))
                    {
                        self.mark_short(column, cell);
                    }
                    if let Some(cell) = cell {
                        self.take_values(&series.asked, &reading, column, cell);
                    }
                }
                _ => {}
            }
        }
    }

    /// Takes word that a step may lack a row. It has a cell if it is among these rows.
    fn mark_short(&mut self, column: usize, cell: Option<usize>) {
        if self.series.asked.stat == Stat::Sum {
            self.has_short[column] |= self.rows.start == 0;
            cell.into_iter().for_each(|cell| self.is_short[cell] = true);
        }
    }

    fn take_values(&mut self, asked: &Asked, reading: &Reading, column: usize, cell: usize) {
        let is_in_order = Some(reading.time_ms) > self.latest[column];
        let values = Occasion::all(reading, &asked.corrections).filter(|(it, _)| it.kind == asked.kind);
        if let Some(Recount { share, shares, seen }) = &mut self.recount {
            let share_of = |it: &Occasion| BuildHasherDefault::<DefaultHasher>::new().hash_one(it) % *shares;
            if self.is_doubtful[cell] {
                seen.take(reading, values.filter(|(it, _)| share_of(it) == *share), ());
            }
            return;
        }
        for (_, value) in values {
            match is_in_order {
                true => self.latest[column] = Some(reading.time_ms),
                false => self.is_doubtful[cell] = true,
            }
            self.count(cell, value.to_f64());
        }
    }

    fn cell(&self, column: usize, row: u64) -> Option<usize> {
        self.rows.contains(&row).then(|| (row - self.rows.start) as usize * self.series.width() + column)
    }

    fn count(&mut self, cell: usize, value: f64) {
        let (figure, count) = (&mut self.figures[cell], &mut self.counts[cell]);
        *figure = match self.series.asked.stat {
            _ if *count == 0 => value,
            Stat::Least => figure.min(value),
            Stat::Most => figure.max(value),
            Stat::Mean | Stat::Sum => *figure + value,
        };
        *count = count.saturating_add(1);
    }

    /// Writes one of its rows. The series' first has the start of the text too, and its last the end.
    pub fn write(&self, row: u64, out: &mut Vec<u8>) {
        let Series { asked, names, short_names, .. } = &*self.series;
        let whole = names.iter().enumerate().map(|(column, name)| (column, name, false));
        let short = short_names.iter().enumerate().map(|(column, name)| (column, name, true));
        let columns = whole.chain(short.filter(|(column, ..)| self.has_short[*column]));
        let (is_json, time) =
            (asked.layout == Layout::Json, timestamp(asked.dates.start + row * self.series.step_ms()));
        let start = match (is_json, row) {
            (true, _) => write!(out, "{}\n{{\"time\":\"{time}\"", if row == 0 { '[' } else { ',' }),
            (false, 0) => {
                write!(out, "time,{}\n{time}", Vec::from_iter(columns.clone().map(|it| &**it.1)).join(","))
            }
            (false, _) => write!(out, "{time}"),
        };
        start.expect("writing to memory cannot fail");
        for (column, name, is_for_short) in columns {
            out.push(b',');
            let cell = (row - self.rows.start) as usize * names.len() + column;
            let is_short =
                self.is_short[cell] || self.has_short[column] && self.gaps.riddled.contains(&column);
            let figure = self.figure(cell).filter(|_| is_short == is_for_short);
            if is_json {
                out.extend(name.as_bytes());
                out.push(b':');
            }
            if is_json || figure.is_some() {
                serde_json::to_writer(&mut *out, &figure).expect("writing to memory cannot fail");
            }
        }
        let is_last = row + 1 == self.series.rows();
        out.extend(
            if !is_json {
                "\n"
            } else if is_last {
                "}\n]\n"
            } else {
                "}"
            }
            .as_bytes(),
        );
    }

    fn figure(&self, cell: usize) -> Option<f64> {
        let (figure, count) = (self.figures[cell], self.counts[cell]);
        match self.series.asked.stat {
            _ if count == 0 => None,
            Stat::Mean if count > 1 => Some(tidy(figure / f64::from(count))),
            Stat::Sum if count > 1 => Some(tidy(figure)),
            _ => Some(figure),
        }
    }
}

impl tidewatch_client::Digest for Grid {
    fn take(&mut self, entry: &Entry) {
        Self::take(self, entry, |_| {});
    }

    fn clear(&mut self) {
        match &mut self.recount {
            Some(recount) => {
                assert_eq!(recount.shares, 1, "a digest is counted again in one pass");
                recount.seen = Figures::default();
                self.empty_doubtful();
            }
            None => *self = Self::new(self.series.clone(), self.rows()),
        }
    }
}

/// Whether a span's start or end is a date with no time. From one until the same is that day.
pub fn is_bare_date(text: &str) -> bool {
    text.len() == "2027-01-07".len() && text.split('-').map(str::len).eq([4, 2, 2])
}

/// To 12 significant digits, which is more than a gauge signs, so that 0.1 and 0.2 make 0.3.
fn tidy(figure: f64) -> f64 {
    let places = 11.0 - figure.abs().log10().floor();
    if !(0.0..=22.0).contains(&places) {
        return figure;
    }
    let scale = 10f64.powi(places as i32);
    (figure * scale).round() / scale
}

/// A column's name, quoted as its layout needs.
fn label(name: &str, sensor: SensorId, layout: Layout) -> String {
    let name = if name == "time" { format!("time ({sensor})") } else { name.into() };
    match layout {
        Layout::Json => serde_json::Value::from(name).to_string(),
        Layout::Csv => {
            let mut line = csv::Writer::from_writer(Vec::new());
            line.write_record([as_cell(&name)]).expect("writing to memory cannot fail");
            let line = line.into_inner().expect("writing to memory cannot fail");
            String::from_utf8_lossy(&line[..line.len() - 1]).into()
        }
    }
}
