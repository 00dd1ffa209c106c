//! Turns the reads of pipes, sockets and ports into messages. A read that is found in the intake after a kill goes the
//! same way as a fresh one, and so gives the same rows.

use super::cursor::Doubt;
use super::cursor::{Cursor, Place};
use super::intake::{About, Joint, Read};
use super::lead::Lead;
use super::lines::Lines;
use crate::arrival::Arrival;
use crate::decode::{BadInput, Declaration, Decoder, Lost, Missing};
use crate::delivery::{Message, Progress, Rows, Saved};
use crate::{digest, now_ms};

pub(super) struct Reads {
    declaration: Declaration,
    fingerprint: u64,
    /// The same as earlier releases had it, which is without the sensor that is polled.
    old_fingerprint: u64,
    /// As it will be once all messages so far are stored.
    pub(super) saved: Saved,
    /// The input of the last read, with the beginning of its next record.
    current: Option<(u64, Lines, Vec<u8>)>,
    /// Whether reads may be missing before the next.
    has_hole: bool,
    is_overtaken: bool,
    /// The count of lines before the first of a new pipe or writer.
    first_line: Option<u64>,
    /// What has come behind the next read.
    pub(super) foreseen: Vec<u8>,
}

impl Reads {
    pub(super) fn new(declaration: Declaration, saved: Saved) -> Self {
        // A total that an earlier gauge has polled elsewhere is no base for this one's steps.
        let polled = declaration.polled.filter(|_| declaration.has_counter()).map(u32::to_le_bytes);
        let state = Decoder::new(declaration.clone(), &[]).state();
        let fingerprint = digest(&[&[&state, polled.as_slice().as_flattened()].concat()]);
        Self {
            declaration,
            fingerprint,
            old_fingerprint: digest(&[&state]),
            saved,
            current: None,
            has_hole: false,
            is_overtaken: false,
            first_line: None,
            foreseen: Vec::new(),
        }
    }

    /// For reads that later ones have overtaken. A counter's later values hold their rain, so they are then set aside.
    pub(super) fn late(&self, saved: Saved) -> Self {
        Self { is_overtaken: self.declaration.has_counter(), ..Self::new(self.declaration.clone(), saved) }
    }

    /// The label of the next read.
    pub(super) fn next(&self, input: u64, joint: Joint, arrival: Arrival) -> About {
        About { serial: self.saved.reads, input, declaration: self.fingerprint, arrival, joint }
    }

    /// When the last gauge saw this input hold nothing more.
    pub(super) fn watched_ms(&self, input: u64) -> Option<u64> {
        Cursor::of(input, &self.saved)?.watched_ms
    }

    /// Notes that for the next gauge.
    pub(super) fn end_watch(&self, input: u64, watched_ms: Option<u64>) -> Option<Message> {
        let progress = Cursor { watched_ms, ..Cursor::of(input, &self.saved)? }.progress(input);
        Some(Message::new(Rows::default(), Progress { decoder: None, ..progress }))
    }

    /// How much of an unfinished record has come.
    pub(super) fn begun_bytes(&self) -> usize {
        self.current.as_ref().map_or(0, |(_, _, begun)| begun.len())
    }

    /// Whether this read ends a new pipe's first row, which more than is foreseen might show to be cut.
    pub(super) fn needs_more_behind(&self, read: &Read) -> bool {
        let begun = match self.current.as_ref().filter(|it| it.0 == read.about.input) {
            Some((_, lines, begun)) if lines.line.count == 0 => &begun[..],
            None if !self.saved.cursors.contains_key(&read.about.input) => &[],
            _ => return false,
        };
        read.bytes.iter().any(|byte| b"\r\n".contains(byte))
            && Lead::needs_second(&[begun, &read.bytes, &self.foreseen].concat())
    }

    /// Adds a read to the unfinished record, and leaves its decoding to the next read, which must follow at once.
    pub(super) fn hold(&mut self, read: Read) {
        self.current.as_mut().expect("a record has begun").2.extend(read.bytes);
        self.saved.reads = read.about.serial + 1;
    }

    /// Word that the intake has lost reads, for this reason.
    pub(super) fn name_hole(&mut self, why: &str, rows: &mut Rows) {
        self.has_hole = true;
        rows.skip("a part of the spool's file intake", BadInput::Damaged, why.as_bytes(), now_ms());
    }

    /// The input's next bytes came after `watched_ms`, if that is known.
    pub(super) fn decode(
        &mut self,
        Read { about, bytes, is_damaged }: Read,
        watched_ms: Option<u64>,
    ) -> Message {
        let ((mut lines, mut begun), mut rows) = (self.resume(&about), Rows::default());
        let foreseen = std::mem::take(&mut self.foreseen);
        lines.is_only_copy = true;
        lines.watched_ms = watched_ms.or(lines.watched_ms);
        if about.serial > self.saved.reads {
            self.name_hole(&format!("{} reads are gone", about.serial - self.saved.reads), &mut rows);
        }
        let is_within_row = std::mem::take(&mut self.has_hole) || about.joint == Joint::WithinRow;
        if !begun.is_empty() && (is_within_row || about.joint != Joint::Nothing) {
            lines.line.doubt = lines.line.doubt.max(Doubt::Torn);
        } else if is_within_row {
            lines.line.doubt = lines.line.doubt.max(Doubt::Headless);
        }
        if matches!(about.joint, Joint::PortOpened | Joint::WithinRow) {
            // A port keeps nothing while it is closed.
            rows.losses.push(Lost { after: 0, time_ms: None, what: Missing::Value });
        }
        if lines.line.count == 0 || about.joint == Joint::PipeOpened {
            self.first_line = Some(lines.line.count);
        }
        let has_ended = bytes.is_empty() && !is_damaged;
        begun.extend(bytes);
        let is_declared = [self.fingerprint, self.old_fingerprint].contains(&about.declaration);
        if is_damaged || (self.is_overtaken || !is_declared) && !has_ended {
            let why = if is_damaged { BadInput::Damaged } else { BadInput::Orphaned };
            rows.skip("a read", why, &std::mem::take(&mut begun), about.arrival.time_ms);
            lines.line.doubt = Doubt::Headless;
        } else {
            let is_first = self.first_line == Some(lines.line.count);
            if is_first && self.saved.lead.may_be_tail(&[&begun[..], &foreseen].concat()) {
                lines.line.doubt = lines.line.doubt.max(Doubt::Headless);
            }
            let length = lines.read(&begun, has_ended, about.arrival, &mut rows);
            // A logger that ends its pipe after each row never begins in the middle of one.
            if is_first && length > 0 {
                self.saved.lead = Lead::default();
            }
            self.saved.lead.note(begun.drain(..length).as_slice());
        }
        if has_ended {
            // A pipe also ends if its logger dies, and what is left of `12.5` may be `1`.
            lines.read_last(&begun, about.arrival, &mut rows);
            lines.end(&mut rows);
        }
        let mut progress = lines.cursor(Place::Stream(begun.clone())).progress(about.input);
        self.saved.reads = about.serial + 1;
        self.saved.decoder = lines.decoder.state();
        progress.reads = Some(self.saved.reads);
        progress.lead = Some(self.saved.lead.clone());
        if has_ended {
            progress.cursor = Some((about.input, None));
            self.saved.cursors.remove(&about.input);
        } else {
            self.saved
                .cursors
                .extend(progress.cursor.clone().and_then(|(input, cursor)| Some((input, cursor?))));
            self.current = Some((about.input, lines, begun));
        }
        Message::new(rows, progress)
    }

    fn resume(&mut self, about: &About) -> (Lines, Vec<u8>) {
        if let Some((_, lines, begun)) = self.current.take().filter(|(input, ..)| *input == about.input) {
            return (lines, begun);
        }
        if let Some(cursor) = Cursor::of(about.input, &self.saved)
            && let Place::Stream(begun) = &cursor.place
        {
            return (Lines::at(self.declaration.clone(), &cursor, &self.saved), begun.clone());
        }
        let mut lines = Lines::after(self.declaration.clone(), &self.saved);
        // The logger on a port does not begin anew with the gauge.
        if matches!(about.joint, Joint::Nothing | Joint::PipeOpened) {
            lines.begin();
        }
        (lines, Vec::new())
    }
}
