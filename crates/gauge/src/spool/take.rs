//! The way in: what a source delivers is stored in one commit, and once.

use std::io;
use std::sync::Arc;

use jiff::Timestamp;
use tidewatch_client::Signing;

use super::dated::{Known, Verdict};
use super::doubt::Scene;
use super::mirror::Mirror;
use super::misdated::spread;
use super::old_records::{FAR_BACK_MS, Suspect};
use super::rain::Rain;
use super::rows::Stored;
use super::state::State;
use super::{Counts, NUMBERED_MAX, SLACK_PAGES, Spool, is_full};
use crate::decode::{BadInput, Lost, Missing, Refusal, Row, Sample};
use crate::delivery::{Delivery, Progress, Rows, Saved};
use crate::source::{boot, input_id};
use crate::{Notice, now_ms};

/// The most rows that wait: 46 days at one every 2 s.
const WAITING_MAX: u64 = 2_000_000;
/// The most cursors that are kept, of which a followed file has two. The one that moved longest ago is forgotten first.
const CURSORS_MAX: usize = 128;

const HAS_WAITED: Notice = Notice::Misleading("rows without times came while the gauge was away or held up");
const MAY_HIDE_FLOOD: Notice = Notice::Misleading("what is skipped may have been a flood");

/// What comes of some deliveries beside the state, and holds only if that is committed.
#[derive(Default)]
struct Batch {
    now_ms: u64,
    boot: u64,
    newest: Option<(u64, u64)>,
    has_stepped: bool,
    suspects: Vec<Suspect>,
    /// The first row that came again, and the first that is forgotten.
    repeat: Option<Timestamp>,
    forgotten: Option<Timestamp>,
    refused: String,
    notices: Vec<Notice>,
}

impl Batch {
    fn refuse(&mut self, sample: &Sample, why: BadInput) {
        self.notices.push(refuse(sample, why, &mut self.refused));
    }
}

impl Spool {
    /// Stores all of these deliveries. If the disk or the spool is full, it stores none.
    pub(crate) fn take(&mut self, deliveries: &[Delivery]) -> io::Result<()> {
        let last = deliveries.iter().rev().find_map(Delivery::message).map(|message| &message.rows);
        let Counts { waiting, old, .. } = self.counts();
        if waiting + if last.is_some_and(|rows| rows.are_imported) { old.rows } else { 0 } >= WAITING_MAX {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if last.is_some_and(|rows| rows.are_imported) && !self.has_room_for_import(deliveries)? {
            return Err(io::ErrorKind::StorageFull.into());
        }
        last.into_iter().for_each(|rows| self.expect_more(rows));
        loop {
            match self.take_into(self.state.clone(), deliveries, SLACK_PAGES) {
                Err(error) if is_full(&error) && self.make_room()? => {}
                result => return result,
            }
        }
    }

    pub(super) fn take_into(
        &mut self,
        mut next: State,
        deliveries: &[Delivery],
        slack: u32,
    ) -> io::Result<()> {
        let rows = deliveries.iter().filter_map(Delivery::message).map(|message| &message.rows);
        let (now_ms, newest, has_stepped) = (now_ms(), self.newest, self.has_stepped);
        next.note_ahead(newest, now_ms);
        let mut known = Known::about(rows, self.rain, &next, &self.mirror, now_ms);
        let mut batch = Batch { now_ms, boot: input_id(boot()), newest, has_stepped, ..Batch::default() };
        for delivery in deliveries {
            self.note_input(&mut next, delivery, &mut batch.notices);
            let Some(message) = delivery.message() else { continue };
            next.advance(&message.progress);
            // A run of late rows needs one gap.
            let is_late = message.rows.has_waited && next.end_in_gap(&self.mirror);
            if message.has_gap && !is_late {
                next.push_gap();
            }
            batch.notices.extend(is_late.then_some(HAS_WAITED));
            batch.refused += &message.rows.kept;
            self.take_rows(&mut next, &message.rows, &mut known, &mut batch);
        }
        next.note_counter(&self.state.hot.decoder);
        next.hot.digits.learn(&known.unnoted);
        let taken_back = next.doubt_correction(&known, &self.mirror);
        let has_imports = next.find_imports(&batch.suspects, deliveries, now_ms);
        let left_out = self.queue_refused(&mut next, batch.refused.as_bytes())?;
        if self.signing_of(&next.hot.queue) == Signing::Alone {
            self.number_live(&mut next, Some(NUMBERED_MAX));
        }
        if next != self.state {
            self.limit_memory(&mut next)?;
            self.commit(next, slack)?;
        }
        (self.newest, self.has_stepped) = (batch.newest, batch.has_stepped);
        self.keep_refused(batch.refused.len(), left_out);
        self.notices.extend(batch.notices);
        self.notices.extend(taken_back.filter(|_| !std::mem::replace(&mut self.has_told_taken_back, true)));
        self.tell_once(batch.repeat, batch.forgotten, has_imports);
        Ok(())
    }

    /// Accounts for each row and each loss of a message.
    fn take_rows(&self, next: &mut State, rows: &Rows, known: &mut Known, batch: &mut Batch) {
        let (scene, newest) = (Scene::of(rows, batch.now_ms), batch.newest);
        // A file that is read again may begin with forgotten rows. One that ends in such a row may have a reset clock, and so
        // may one that has it between others.
        let (mut unsure, mut stray, mut has_others) = (None, None, false);
        next.hot.doubt.enter(rows);
        known.last_wet = None;
        for item in rows.with_losses() {
            // A gap among old records would put the present in doubt, so none is held against the rain before it.
            let rain = if rows.are_imported { &mut Rain::default() } else { &mut next.hot.rain };
            let judged = rain.judge(item, known, self.rain);
            if judged.has_gap && !(next.hot.doubt.is_open() && next.ends_in_gap(&self.mirror)) {
                next.push(Stored::GAP);
            }
            judged.further.into_iter().for_each(|(values, why)| batch.refuse(&values, why));
            batch.notices.extend(judged.notices);
            match item {
                _ if rows.are_imported => {}
                Err(&Lost { what: Missing::Refused(refusal), time_ms, .. }) => {
                    self.doubt(next, refusal, time_ms, &scene, batch)
                }
                Ok(row @ Row { doubt: Some(_), .. }) if !matches!(judged.verdict, Some(Verdict::Stored)) => {
                    next.hot.doubt.suspect(row, &scene);
                    next.end_in_gap(&self.mirror);
                }
                Ok(row) => unsure = matches!(judged.verdict, Some(Verdict::Unsure(_))).then_some(&row.sample),
                Err(&Lost { what: Missing::Repeat | Missing::Old(_), time_ms: Some(time_ms), .. }) => {
                    next.hot.doubt.note_old_total(time_ms, &scene)
                }
                Err(_) => {}
            }
            let (Ok(row), Some(verdict)) = (item, judged.verdict) else { continue };
            if !rows.are_imported {
                next.hot.doubt.note_row(row, &verdict, &scene);
                if matches!(verdict, Verdict::Unsure(_)) {
                    stray = stray.or(has_others.then_some(&row.sample));
                } else {
                    has_others = true;
                    stray.take().into_iter().for_each(|it| self.doubt_forgotten(next, it, &scene, batch));
                }
            }
            match verdict {
                // An import raises no alert, so nothing is gained by signing it in doubt.
                Verdict::New(Row { sample, doubt: Some(why), .. }) if rows.are_imported => {
                    batch.refuse(&sample, BadInput::Form(why))
                }
                Verdict::New(row) if rows.are_imported => next.push_import(row),
                Verdict::New(row) => self.add(next, row, &scene, batch),
                Verdict::Stored => batch.repeat = batch.repeat.or(Some(row.sample.time())),
                // A file that is read again may have millions, and keeps them.
                Verdict::Unsure(row) if rows.are_of_file => {
                    batch.forgotten = batch.forgotten.or(Some(row.sample.time()))
                }
                Verdict::Unsure(row) => batch.refuse(&row.sample, BadInput::Forgotten),
            }
        }
        if let Some(row) = unsure.filter(|_| rows.to_come == 0) {
            self.doubt_forgotten(next, row, &scene, batch);
        }
        if !rows.are_imported {
            if next.hot.doubt.may_lack_newest(rows, &scene) && next.end_in_gap(&self.mirror) {
                batch.notices.push(MAY_HIDE_FLOOD);
            }
            next.hot.doubt.pass(rows, &scene, batch.newest != newest);
        }
    }

    fn doubt_forgotten(&self, next: &mut State, row: &Sample, scene: &Scene, batch: &mut Batch) {
        let refusal = Refusal::of(None, false, &[row.to_string().as_bytes()]);
        self.doubt(next, refusal, Some(row.time_ms), scene, batch);
    }

    /// Signs a gap for something that is refused, unless the log has one that stands for it.
    fn doubt(
        &self,
        next: &mut State,
        refusal: Refusal,
        date_ms: Option<u64>,
        scene: &Scene,
        batch: &mut Batch,
    ) {
        let stored_ms = next.hot.dated.map(|all| all.last);
        if next.hot.doubt.refuse(refusal, (date_ms, stored_ms), scene) && next.end_in_gap(&self.mirror) {
            batch.notices.push(MAY_HIDE_FLOOD);
        }
    }

    /// Adds a new row that is not said to be an import.
    fn add(&self, next: &mut State, mut row: Row, scene: &Scene, batch: &mut Batch) {
        let is_first = row.sample.has_rain() && !std::mem::replace(&mut batch.has_stepped, true);
        if let Some(step) = next.take_stale_step(&mut row) {
            batch.refuse(&step, BadInput::StaleTotal);
            if row.sample.measurements.is_empty() {
                return;
            }
        }
        let doubt = row.doubt.as_mut().map(std::mem::take);
        // It might be taken for an import.
        if let Some(why) = &doubt
            && next.hot.dated.is_some_and(|all| row.sample.time_ms + FAR_BACK_MS < all.last.min(batch.now_ms))
        {
            return batch.refuse(&row.sample, BadInput::Form(why.clone()));
        }
        let is_held = doubt.is_some() || next.hot.doubt.holds(&row, scene);
        if is_held {
            next.end_in_gap(&self.mirror);
        }
        batch.notices.extend(doubt.map(|why| Notice::Doubted(row.sample.time(), why)));
        next.note_step(&row, is_first && self.rain.is_counter);
        if !row.is_dated {
            spread(&mut row, &mut next.hot.given_ms);
        }
        batch.newest = Some((next.hot.queue.unnumbered.end, row.sample.time_ms));
        let place = next.hot.tail.len();
        batch.suspects.extend(next.hot.old_records.note(&row.sample, place, batch.now_ms, batch.boot));
        next.push(Stored(row));
        next.note_ahead(batch.newest, batch.now_ms);
        if is_held {
            next.push_gap();
        }
    }

    /// Tells of the first row that came again, of the first that is forgotten, and of the first imports.
    fn tell_once(&mut self, repeat: Option<Timestamp>, forgotten: Option<Timestamp>, has_imports: bool) {
        if has_imports && !std::mem::replace(&mut self.has_told_imports, true) {
            self.notices.push(Notice::Imported);
        }
        self.notices.extend(repeat.filter(|_| !self.has_told_repeat).map(Notice::Repeated));
        if let Some(time) = forgotten.filter(|_| !std::mem::replace(&mut self.has_told_forgotten, true)) {
            let place = format!("the file's row of {time}, and any others like it");
            self.notices.push(Notice::Skipped { place, why: BadInput::Forgotten });
        }
        self.has_told_repeat |= repeat.is_some();
        self.has_passed_over |= repeat.is_some();
    }

    /// Takes what a delivery says of its input. A gauge that was killed as it started may have left reads of a new stream.
    fn note_input(&self, next: &mut State, delivery: &Delivery, notices: &mut Vec<Notice>) {
        let hot = &mut next.hot;
        let is_lost = match delivery {
            &Delivery::Opened { stream, was_emptied } => {
                hot.stream = stream;
                hot.lost_after.take().is_some()
                    || self.broken_off != 0 && (self.broken_off != stream || was_emptied)
            }
            Delivery::Message(it) => {
                hot.lost_after.take_if(|reads| it.progress.reads > Some(*reads)).is_some()
            }
            Delivery::Closed => {
                hot.stream = 0;
                false
            }
            _ => false,
        };
        if is_lost && !self.rain.holds_lost && next.lose_unseen() {
            notices.push(Notice::RainLost);
        }
    }
}

impl State {
    /// Rows may be missing here, of which nothing is known. It tells whether that has a gap signed at once.
    pub(super) fn lose_unseen(&mut self) -> bool {
        let hot = &mut self.hot;
        let needs_gap = hot.rain.lose_unseen(hot.dated.is_some(), hot.queue.unnumbered.end == 0);
        if needs_gap {
            self.push(Stored::GAP);
        }
        needs_gap
    }

    /// It tells whether that took a new one.
    pub(super) fn end_in_gap(&mut self, mirror: &Mirror) -> bool {
        let is_needed = !self.ends_in_gap(mirror);
        if is_needed {
            self.push_gap();
        }
        is_needed
    }

    fn ends_in_gap(&self, mirror: &Mirror) -> bool {
        let last = self.hot.queue.unnumbered.end.checked_sub(1);
        last.and_then(|row| self.rows_from(mirror, row).ok()).is_some_and(|rows| rows == [Stored::GAP])
    }

    pub(super) fn advance(&mut self, progress: &Progress) {
        let hot = &mut self.hot;
        if let Some(shelved) = progress.decoder.as_ref().and_then(|next| Saved::shelved(&hot.decoder, next)) {
            let cursors = &mut Arc::make_mut(&mut self.cold).cursors;
            cursors.retain(|other| other.0 != shelved.0);
            cursors.push(shelved);
        }
        for (kept, new) in [(&mut hot.decoder, &progress.decoder), (&mut hot.session, &progress.session)] {
            if let Some(new) = new {
                kept.clone_from(new);
            }
        }
        if let Some(lead) = &progress.lead {
            hot.lead.clone_from(lead);
        }
        hot.reads = progress.reads.unwrap_or(hot.reads);
        let Some((input, cursor)) = &progress.cursor else { return };
        let other = hot.cursor.take().filter(|(other, _)| other != input);
        hot.cursor = cursor.clone().map(|cursor| (*input, cursor));
        if other.is_some() || self.cold.cursors.iter().any(|(other, _)| other == input) {
            let cursors = &mut Arc::make_mut(&mut self.cold).cursors;
            cursors.retain(|(other, _)| other != input);
            cursors.extend(other);
            cursors.drain(..cursors.len().saturating_sub(CURSORS_MAX - 1));
        }
    }
}

/// Adds the row to `kept` in the gauge's own form.
pub(super) fn refuse(sample: &Sample, why: BadInput, kept: &mut String) -> Notice {
    let time = sample.time();
    let values = String::from_iter(sample.measurements.iter().map(|value| format!(",{value}")));
    *kept += &format!("time={time:.3}{values}\n");
    Notice::skipped_row(sample, why)
}
