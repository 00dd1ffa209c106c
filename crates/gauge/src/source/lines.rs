//! Cuts an input's bytes into records for the decoder, and keeps from it those that may not be whole. It does no I/O.

use super::cursor::{Cursor, Doubt, Line, Place};
use crate::arrival::{Age, Arrival};
use crate::decode::{
    BadInput, Declaration, Decoded, Decoder, Frame, LINE_BYTES_MAX, Lost, Missing, Oversize, Record, SetAside,
};
use crate::delivery::{Rows, Saved};

type Decode = fn(&mut Decoder, Record<'_>) -> Decoded;

#[derive(Clone)]
pub(crate) struct Lines {
    pub(crate) decoder: Decoder,
    pub(crate) line: Line,
    /// Whether the saved state was of other fields, so that the decoder began without it, or of another period.
    pub(super) is_declared_anew: bool,
    period_ms: Option<u64>,
    /// Whether the input keeps nothing of what has been read.
    pub(super) is_only_copy: bool,
    /// The time of the last row that was set aside.
    refused_ms: u64,
    /// Whether a counter's next step is missing.
    has_lost_count: bool,
    /// As in the [`Cursor`].
    pub(super) watched_ms: Option<u64>,
    begun: Option<(u32, Arrival)>,
}

impl Lines {
    pub(crate) fn new(declaration: Declaration, saved: &[u8], line: Line) -> Self {
        let (period_ms, decoder) = (declaration.rain().period_ms, Decoder::new(declaration, saved));
        Self {
            is_declared_anew: decoder.state() != saved,
            period_ms,
            decoder,
            line,
            is_only_copy: false,
            refused_ms: 0,
            watched_ms: None,
            begun: None,
            has_lost_count: false,
        }
    }

    /// For an input that has no cursor.
    pub(super) fn after(declaration: Declaration, saved: &Saved) -> Self {
        let (decoder, has_lost_count) = saved.decoder_for(declaration.clone());
        Self { has_lost_count, ..Self::new(declaration, &decoder.state(), Line::default()) }
    }

    /// Goes on at a cursor, with the counters as any other input has left them.
    pub(super) fn at(declaration: Declaration, cursor: &Cursor, saved: &Saved) -> Self {
        let mut lines = Self::new(declaration, &cursor.decoder, cursor.line.clone());
        lines.has_lost_count = !lines.decoder.take_over_counters(&saved.decoders(), crate::now_ms());
        lines.is_declared_anew |= cursor.period_ms.is_some_and(|then| Some(then) != lines.period_ms);
        Self { watched_ms: cursor.watched_ms, begun: cursor.begun, ..lines }
    }

    pub(crate) fn cursor(&self, place: Place) -> Cursor {
        Cursor {
            place,
            line: self.line.clone(),
            decoder: self.decoder.state(),
            watched_ms: self.watched_ms,
            begun: self.begun,
            period_ms: self.period_ms,
        }
    }

    /// The next byte is the first of a file or pipe.
    pub(super) fn begin(&mut self) {
        self.decoder.begin();
        self.is_declared_anew = false;
        self.line = Line::default();
        self.begun = None;
    }

    /// Decodes the whole records that `bytes` begins with, and gives their length.
    pub(crate) fn read(&mut self, bytes: &[u8], has_ended: bool, arrival: Arrival, rows: &mut Rows) -> usize {
        let (mut rest, now_ms) = (bytes, arrival.time_ms);
        loop {
            rest = &rest[self.pass_document(rest, now_ms, rows)..];
            self.begun.take_if(|_| rest.len() < bytes.len());
            let length = match self.decoder.frame(rest, has_ended) {
                Frame::Incomplete => {
                    self.begun =
                        (!rest.is_empty()).then(|| (rest.len() as u32, self.arrival_of(rest, arrival)));
                    return bytes.len() - rest.len();
                }
                Frame::Record(length) => {
                    self.record(&rest[..length], arrival, rows);
                    length
                }
                Frame::TooLong => {
                    if std::mem::replace(&mut self.line.doubt, Doubt::Rest) != Doubt::Rest {
                        rows.skip(&self.place(), BadInput::TooLong, rest, now_ms);
                    }
                    LINE_BYTES_MAX
                }
                Frame::DocumentTooLong => {
                    rows.skip(&self.place(), BadInput::TooLong, &[], now_ms);
                    self.line.doubt = Doubt::Document(Oversize::default());
                    0
                }
            };
            rest = &rest[length..];
        }
    }

    /// Passes over what belongs to a document that was too long, and gives its length.
    fn pass_document(&mut self, bytes: &[u8], now_ms: u64, rows: &mut Rows) -> usize {
        let Doubt::Document(document) = &mut self.line.doubt else { return 0 };
        let end = document.end_in(bytes);
        if end.is_some() {
            self.line.doubt = Doubt::None;
        }
        let own = &bytes[..end.unwrap_or(bytes.len())];
        for part in own.chunks(LINE_BYTES_MAX).filter(|_| self.is_only_copy) {
            rows.kept += &SetAside::whole(BadInput::TooLong, part, now_ms).kept;
        }
        self.count_lines(own);
        own.len()
    }

    /// Reads the end of an input, whose last row may have no newline. The place stays before these bytes.
    pub(super) fn read_last(&mut self, bytes: &[u8], arrival: Arrival, rows: &mut Rows) {
        let line = self.line.clone();
        let last = &bytes[self.read(bytes, true, arrival, rows)..];
        if !last.is_empty() {
            self.take(last, arrival, rows, Decoder::decode_unended);
        }
        (self.line, self.begun) = (line, None);
    }

    /// Says what is wrong with the input as a whole, after its last record.
    pub(super) fn end(&self, rows: &mut Rows) {
        rows.add(|| "a part of the input".into(), self.decoder.end());
        rows.ends_input = true;
    }

    /// That of the next record. Some loggers write its newline only together with the line that follows.
    fn arrival_of(&self, record: &[u8], of_end: Arrival) -> Arrival {
        let was_whole = |length| record.iter().skip(length).all(|byte| b"\r\n\0".contains(byte));
        self.begun.filter(|it| it.1.age != Age::Live || was_whole(it.0 as usize)).map_or(of_end, |it| it.1)
    }

    pub(super) fn record(&mut self, bytes: &[u8], arrival: Arrival, rows: &mut Rows) {
        self.take(bytes, arrival, rows, Decoder::decode);
    }

    fn take(&mut self, bytes: &[u8], arrival: Arrival, rows: &mut Rows, decode: Decode) {
        let arrival = self.arrival_of(bytes, arrival);
        self.begun = None;
        if std::mem::take(&mut self.has_lost_count) {
            rows.losses.push(Lost { after: rows.rows.len(), time_ms: None, what: Missing::Rain });
        }
        match std::mem::take(&mut self.line.doubt) {
            Doubt::Rest | Doubt::Document(_) => {}
            Doubt::Torn => rows.skip(&self.place(), BadInput::Torn, bytes, arrival.time_ms),
            Doubt::Headless if self.decoder.may_misread_tail(bytes) => {
                rows.skip(&self.place(), BadInput::Headless, bytes, arrival.time_ms);
            }
            Doubt::Headless | Doubt::None => {
                let decoded = self.decode(bytes, arrival, rows, decode);
                rows.add(|| self.place(), decoded);
            }
        }
        self.count_lines(bytes);
    }

    fn count_lines(&mut self, bytes: &[u8]) {
        for &byte in bytes.iter().filter(|&&byte| byte != 0) {
            self.line.count += u64::from(byte == b'\r' || byte == b'\n' && !self.line.is_after_return);
            self.line.is_after_return = byte == b'\r';
        }
    }

    /// Each row that is set aside gets a millisecond of its own. That becomes its time when it is given to a gauge
    /// again, and two tips of a bucket must not then be taken for one.
    fn decode(&mut self, bytes: &[u8], arrival: Arrival, rows: &mut Rows, decode: Decode) -> Decoded {
        let (stored, mut passed) = (self.line.rows_stored as usize, 0);
        let mut at = |decoder: &mut Decoder, time_ms| {
            arrival.decode(decoder, bytes, rows, |decoder| {
                let mut decoded = decode(decoder, Record::line(bytes, time_ms));
                passed = decoded.rows.drain(..stored.min(decoded.rows.len())).count();
                decoded
            })
        };
        let before = (arrival.time_ms <= self.refused_ms).then(|| self.decoder.clone());
        let mut decoded = at(&mut self.decoder, arrival.time_ms);
        if decoded.set_aside.iter().any(|it| !it.kept.is_empty() && !it.kept.starts_with('#')) {
            self.refused_ms = arrival.time_ms.max(self.refused_ms + 1);
            if let Some(before) = before {
                self.decoder = before;
                decoded = at(&mut self.decoder, self.refused_ms);
            }
        }
        self.line.rows_stored -= passed as u32;
        decoded
    }

    fn place(&self) -> String {
        format!("line {}", self.line.count + 1)
    }
}
