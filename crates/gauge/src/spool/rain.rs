//! When rain is missing, so that a gap is signed, and when an amount may be there twice.
//!
//! The next level replaces a lost one, but a sum lacks lost rain for its whole window. A gap says so. It puts all rules
//! on its gauge in doubt, so there is one for each run of losses, and none for a loss that is only read again.
//!
//! Each period has one amount. So the dates show a lost row and a doubled one, whatever has carried them.

use borsh::{BorshDeserialize, BorshSerialize};
use jiff::SignedDuration;
use tidewatch_proof::{Kind, SensorRecord};

use super::dated::{Known, Verdict};
use crate::Notice;
use crate::arrival::WAIT_MAX_MS;
use crate::decode::{BadInput, Lost, Missing, RainTerms, Row, Sample};

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Rain {
    /// The time of the last rain that was stored.
    last_ms: Option<u64>,
    stage: Stage,
    /// Whether something was lost among rows from before that. It is an old loss if another repeat follows it.
    has_doubt: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Stage {
    #[default]
    AtLast,
    /// The input is repeating earlier rows.
    Behind,
    /// A gap has followed the last rain.
    AfterGap,
}

/// What becomes of an input's row or loss.
#[derive(Default)]
pub(crate) struct Judged {
    /// Whether a gap goes before it.
    pub(crate) has_gap: bool,
    /// `None` for a loss, and for a row that had nothing but further values.
    pub(crate) verdict: Option<Verdict>,
    /// Those values, whose time has its own already, and why they are set aside.
    pub(crate) further: Option<(Sample, BadInput)>,
    pub(crate) notices: Vec<Notice>,
}

impl Rain {
    /// Takes the input's next row or loss, and counts what is new of it as `known`.
    pub(crate) fn judge(&mut self, item: Result<&Row, &Lost>, known: &mut Known, terms: RainTerms) -> Judged {
        let mut judged = Judged::default();
        let mut row = match item {
            // A second value for one time is all but surely another station's. If it is not, the next row has the flood.
            Ok(row @ Row { doubt: Some(why), .. }) if !known.conflicts(row).is_empty() => {
                let further = Some((row.sample.clone(), BadInput::Form(why.clone())));
                return Judged { further, ..judged };
            }
            Ok(row) => row.clone(),
            Err(&Lost { what: Missing::Old(step), time_ms: Some(time_ms), .. })
                if known.is_misdated(time_ms, step) =>
            {
                let row = Sample { time_ms, measurements: Vec::new() };
                judged.notices.push(Notice::skipped_row(&row, BadInput::MisdatedTotal));
                judged.has_gap = !terms.holds_lost && self.lose(Some(u64::MAX));
                return judged;
            }
            Err(_) => {
                judged.has_gap = self.needs_gap(item, None, terms.holds_lost);
                judged.notices.extend(judged.has_gap.then_some(Notice::RainLost));
                return judged;
            }
        };
        let (time_ms, period_ms) = (row.sample.time_ms, terms.period_ms_of(&row));
        // The decoder remembers only the last few frames, so an older row may be a repeat all the same.
        let is_new = std::mem::take(&mut row.is_new_frame) && self.last_ms <= Some(time_ms);
        // No overlap of downloads explains a row that comes twice in one, so it may be a second tip.
        let is_twin = known.last_wet.take().is_some_and(|last| row.is_dated && last == row.sample);
        if let Some(period_ms) = period_ms.filter(|_| !terms.is_counter && has_rain(&row) && !is_new)
            && (is_twin || self.is_further(&row, known, period_ms))
        {
            let rain = Vec::from_iter(row.sample.measurements.extract_if(.., |it| it.kind == Kind::RAIN));
            // It is a repeat that has got a new time, or true rain that no sum may lack.
            // A 0 beside rain shows that the rain may have been that repeat.
            let near = time_ms.saturating_sub(period_ms / 2)..=time_ms + period_ms / 2;
            if rain.iter().any(|it| it.value != 0) || row.is_dated && known.is_wet(near) {
                judged.has_gap = self.lose(row.is_dated.then_some(time_ms));
                let why = BadInput::FurtherAmount(SignedDuration::from_millis(period_ms as i64));
                judged.further = Some((Sample { time_ms, measurements: rain }, why));
            }
        }
        let mut has_hole = false;
        if !row.sample.measurements.is_empty() {
            let time = row.sample.time();
            let conflicts = known.conflicts(&row);
            let is_after_hole = period_ms.is_some_and(|it| self.is_after_hole(&row, known, it));
            let verdict = known.admit(row.clone());
            let new = verdict.new_values();
            let is_wet =
                |it: &&Row| it.sample.measurements.iter().any(|it| it.kind == Kind::RAIN && it.value != 0);
            known.last_wet = new.filter(is_wet).map(|_| row.sample.clone());
            has_hole = is_after_hole && new.is_some_and(has_rain);
            judged.has_gap |= self.needs_gap(Ok(&row), new, terms.holds_lost);
            judged
                .notices
                .extend(conflicts.into_iter().filter(|_| new.is_some()).map(|it| Notice::Conflict(it, time)));
            judged.verdict = Some(verdict);
        }
        match period_ms.filter(|_| has_hole) {
            Some(period_ms) => {
                judged.notices.push(Notice::RainHole(SignedDuration::from_millis(period_ms as i64)))
            }
            None => judged.notices.extend(judged.has_gap.then_some(Notice::RainLost)),
        }
        judged.has_gap |= has_hole;
        judged
    }

    /// Whether the row's period has its amount already, under another time.
    fn is_further(&self, row: &Row, known: &Known, period_ms: u64) -> bool {
        let (time_ms, reach_ms) = (row.sample.time_ms, (period_ms - 1) / 2);
        if !row.is_dated {
            // A short wait may bring rows of a quick gauge together.
            return reach_ms >= WAIT_MAX_MS
                && self.last_ms.is_some_and(|last_ms| last_ms.abs_diff(time_ms) <= reach_ms);
        }
        !known.has_rain(time_ms..=time_ms)
            && (known.has_rain(time_ms.saturating_sub(reach_ms)..=time_ms + reach_ms)
                || is_early_echo(&row.sample, known, period_ms))
    }

    /// Whether rain is missing before this row's time, and no gap has said so.
    fn is_after_hole(&self, row: &Row, known: &Known, period_ms: u64) -> bool {
        let (time_ms, reach_ms) = (row.sample.time_ms, RainTerms::reach_ms(period_ms));
        let Some(last_ms) = self.open_ms() else { return false };
        // Rows may come newest first, so that the last is the one after it.
        (last_ms.abs_diff(time_ms) > reach_ms
            || row.is_dated && last_ms > time_ms && known.begins_before(time_ms))
            && !known.has_rain(time_ms..=time_ms)
            && !known.will_have_rain(time_ms.saturating_sub(reach_ms)..time_ms)
    }

    /// Something else has had a gap signed.
    pub(super) fn note_gap(&mut self) {
        *self = Self { last_ms: self.last_ms, stage: Stage::AfterGap, ..Self::default() };
    }

    /// The time of the last rain, unless a gap has followed it.
    pub(super) fn open_ms(&self) -> Option<u64> {
        self.last_ms.filter(|_| self.stage != Stage::AfterGap)
    }

    /// Takes the input's next loss, or its next row and what is `new` of that. A gap would go before the row.
    pub(crate) fn needs_gap(
        &mut self,
        item: Result<&Row, &Lost>,
        new: Option<&Row>,
        holds_lost: bool,
    ) -> bool {
        match item {
            Ok(row) => self.take(row, new),
            Err(&Lost { what: Missing::Repeat | Missing::Old(_), time_ms, .. }) => {
                self.has_doubt = false;
                self.move_to(time_ms);
                false
            }
            Err(Lost { what: Missing::Refused(_), .. }) => false,
            Err(lost) => (lost.what == Missing::Rain || !holds_lost) && self.lose(lost.time_ms),
        }
    }

    /// Dated rows may yet come again, and a gauge's very first may have had no rain. The next rain then decides.
    pub(super) fn lose_unseen(&mut self, are_dated: bool, are_first: bool) -> bool {
        self.has_doubt |= are_first;
        self.lose(are_dated.then_some(0))
    }

    fn lose(&mut self, time_ms: Option<u64>) -> bool {
        let Some(last_ms) = self.open_ms() else { return false };
        self.has_doubt = time_ms.map_or(self.stage == Stage::Behind, |time_ms| time_ms < last_ms);
        if !self.has_doubt {
            self.stage = Stage::AfterGap;
        }
        !self.has_doubt
    }

    fn take(&mut self, row: &Row, new: Option<&Row>) -> bool {
        if !has_rain(row) {
            return false;
        }
        let (time_ms, is_new) = (Some(row.sample.time_ms), new.is_some_and(has_rain));
        if is_new {
            (self.last_ms, self.stage) = (time_ms, Stage::AtLast);
        }
        self.move_to(time_ms);
        std::mem::take(&mut self.has_doubt) && is_new
    }

    fn move_to(&mut self, time_ms: Option<u64>) {
        if self.stage != Stage::AfterGap {
            self.stage = if time_ms < self.last_ms { Stage::Behind } else { Stage::AtLast };
        }
    }
}

impl RainTerms {
    /// How far apart rain is due, if a lost row can take any with it. Amounts that the gauge dates itself have the
    /// rules' default, unless a period is stated.
    fn period_ms_of(self, row: &Row) -> Option<u64> {
        let default = SensorRecord::DEFAULT_PERIOD.as_millis() as u64;
        self.period_ms.or((!row.is_dated && !self.is_counter).then_some(default)).filter(|_| !self.holds_lost)
    }

    /// A longer step leaves out a row, though each may be early or late.
    pub(super) fn reach_ms(period_ms: u64) -> u64 {
        period_ms.saturating_add(period_ms / 2)
    }

    /// How far back an amount is looked for that may have come again.
    pub(super) fn memory_ms(period_ms: u64) -> u64 {
        period_ms.saturating_mul(4)
    }
}

/// Whether an amount equals a recent one, and comes over a tenth of a period before it is due. That is reckoned from each
/// of the last two, since one of them may have been late.
fn is_early_echo(sample: &Sample, known: &Known, period_ms: u64) -> bool {
    let recent = sample.time_ms.saturating_sub(RainTerms::memory_ms(period_ms))..sample.time_ms;
    let is_early =
        |(periods, then_ms): (u64, u64)| sample.time_ms - then_ms + period_ms / 10 < periods * period_ms;
    sample.measurements.iter().any(|it| known.has_amount(it, recent.clone()))
        && (1..=2).zip(known.rain_within(recent)).all(is_early)
}

fn has_rain(row: &Row) -> bool {
    row.sample.has_rain()
}
