//! Cuts an input's bytes into records for the decoder, and keeps from it those that may not be whole. It does no I/O.

use borsh::{BorshDeserialize, BorshSerialize};

use super::cursor::{Cursor, Place};
use super::sketch::Sketch;
use super::tally::Tally;
use super::tips::Tips;
use crate::decode::{
    BadInput, Declaration, Decoded, Decoder, Frame, LINE_BYTES_MAX, Lost, Missing, Oversize, Record, SetAside,
};
use crate::delivery::{Rows, Saved};
use crate::watch::Arrival;

#[derive(Clone)]
pub(crate) struct Lines {
    pub(crate) decoder: Decoder,
    pub(crate) line: Line,
    /// Whether the saved state was of another declaration, so that the decoder began without it.
    pub(super) is_declared_anew: bool,
    /// Whether the input keeps nothing of what has been read.
    pub(super) is_only_copy: bool,
    /// The time of the last row that was set aside.
    refused_ms: u64,
    tips: Tips,
    keeps_repeats: bool,
    /// Whether a counter's next step is missing.
    has_lost_count: bool,
    /// As in the [`Cursor`].
    pub(super) watched_ms: Option<u64>,
    pub(super) was_emptied: bool,
    pub(super) footer_lines: u64,
    pub(super) tally: Tally,
    begun: Option<(u32, Arrival)>,
}

/// What the bytes so far mean for the next record. It is part of the stored [`Cursor`].
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Line {
    /// How many lines have ended.
    pub(crate) count: u64,
    pub(crate) is_after_return: bool,
    pub(crate) doubt: Doubt,
    /// How the last line with a row in it ended, or the most decimals that such lines have had.
    pub(crate) ending: Ending,
    /// How many of the next rows an earlier release has stored without taking them from the input.
    pub(crate) rows_stored: u32,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Doubt {
    #[default]
    None,
    /// Its beginning may be missing.
    Headless,
    /// A part of its middle may be missing.
    Torn,
    /// It is the rest of one that was too long.
    Rest,
    /// It is the rest of a JSON document that was too long.
    Document(Oversize),
}

/// How many decimals a line's last number has, or else how many digits. A number that is cut short has fewer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Ending {
    #[default]
    NoNumber,
    Digits(u8),
    Decimals(u8),
}

impl Lines {
    pub(crate) fn new(declaration: Declaration, saved: &[u8], line: Line) -> Self {
        let (keeps_repeats, decoder) = (declaration.keeps_repeats(), Decoder::new(declaration, saved));
        Self {
            is_declared_anew: decoder.state() != saved,
            decoder,
            line,
            is_only_copy: false,
            refused_ms: 0,
            tips: Tips::default(),
            watched_ms: None,
            was_emptied: false,
            footer_lines: 0,
            tally: Tally::default(),
            keeps_repeats,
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
        Self {
            tips: cursor.tips.clone(),
            watched_ms: cursor.watched_ms,
            begun: cursor.begun,
            was_emptied: cursor.was_emptied,
            footer_lines: cursor.footer_lines,
            tally: cursor.tally.clone(),
            ..lines
        }
    }

    pub(crate) fn cursor(&self, place: Place) -> Cursor {
        Cursor {
            place,
            line: self.line.clone(),
            decoder: self.decoder.state(),
            tips: self.tips.clone(),
            watched_ms: self.watched_ms,
            sketch: Sketch::default(),
            begun: self.begun,
            was_emptied: self.was_emptied,
            footer_lines: self.footer_lines,
            tally: self.tally.clone(),
        }
    }

    /// The next byte is the first of a file or pipe.
    pub(super) fn begin(&mut self) {
        self.decoder.begin();
        self.is_declared_anew = false;
        self.line = Line::default();
        self.tips = Tips::default();
        (self.footer_lines, self.tally) = Default::default();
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
                    self.begun = (!rest.is_empty())
                        .then(|| (rest.len() as u32, self.arrival_of(rest, arrival.last())));
                    return bytes.len() - rest.len();
                }
                Frame::Record(length) => {
                    let (is_last, count) =
                        (length == rest.len() && arrival.last_after_ms.is_some(), rows.rows.len());
                    self.record(&rest[..length], if is_last { arrival.last() } else { arrival }, rows);
                    if is_last {
                        rows.share_last_date(count, arrival);
                    }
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

    /// Whether a file's last row, which has no newline, ends as the rows before it did. What is left of `12.52` may
    /// be `1`, while a logger is writing or after a download broke off. So a value there must have its decimals.
    pub(super) fn looks_whole(&self, last: &[u8], now_ms: u64) -> bool {
        // Another last digit shows whether that is a part of a value, of a time, or of a cell that is ignored.
        let (ending, mut changed) = (Ending::of(last), last.to_vec());
        changed.iter_mut().rfind(|byte| byte.is_ascii_digit()).into_iter().for_each(|digit| *digit ^= 1);
        let [own, other] = [last, &changed].map(|it| self.decoder.clone().decode(Record::line(it, now_ms)));
        let values = |it: &Decoded| Vec::from_iter(it.rows.iter().map(|row| row.sample.measurements.clone()));
        let is_time = other.set_aside.iter().any(|it| matches!(it.why, BadInput::Time(_)));
        // A counter's first total gives no value, but the next step depends on it.
        let is_value = own.losses.iter().any(|lost| lost.what == Missing::Rain)
            || !is_time && values(&own) != values(&other);
        let is_ignored =
            ending != Ending::NoNumber && !is_value && !own.rows.is_empty() && own.rows == other.rows;
        is_ignored
            || !last.ends_with(b".")
                && ending >= self.line.ending
                && !(matches!(ending, Ending::Digits(_)) && is_value)
    }

    /// Sets aside the end of an input, unless it holds no value.
    pub(super) fn cut_short(&self, last: &[u8], now_ms: u64, rows: &mut Rows) {
        let decoded = self.decoder.clone().decode(Record::line(last, now_ms));
        if self.line.doubt != Doubt::Rest && !(decoded.rows.is_empty() && decoded.set_aside.is_empty()) {
            rows.skip(&self.place(), BadInput::CutShort, last, now_ms);
        }
    }

    /// Says what is wrong with the input as a whole, after its last record.
    pub(super) fn end(&self, rows: &mut Rows) {
        rows.add(|| "a part of the input".into(), self.decoder.end());
    }

    /// That of the next record. Some loggers write its newline only together with the line that follows.
    fn arrival_of(&self, record: &[u8], of_end: Arrival) -> Arrival {
        let was_whole = |length| record.iter().skip(length).all(|byte| b"\r\n\0".contains(byte));
        self.begun.filter(|it| was_whole(it.0 as usize)).map_or(of_end, |it| it.1)
    }

    pub(super) fn record(&mut self, bytes: &[u8], arrival: Arrival, rows: &mut Rows) {
        let (Arrival { time_ms: now_ms, fit, .. }, first) =
            (self.arrival_of(bytes, arrival), rows.rows.len());
        self.begun = None;
        if std::mem::take(&mut self.has_lost_count) {
            rows.losses.push(Lost { after: rows.rows.len(), time_ms: None, what: Missing::Rain });
        }
        let (count, mut has_rows) = (self.line.count, false);
        match std::mem::take(&mut self.line.doubt) {
            Doubt::Rest | Doubt::Document(_) => {}
            Doubt::Torn => rows.skip(&self.place(), BadInput::Torn, bytes, now_ms),
            Doubt::Headless if self.decoder.may_misread_tail(bytes) => {
                rows.skip(&self.place(), BadInput::Headless, bytes, now_ms);
            }
            Doubt::Headless | Doubt::None => {
                let mut decoded = self.decode(bytes, now_ms);
                if !decoded.rows.is_empty() {
                    self.line.ending = match (self.line.ending, Ending::of(bytes)) {
                        (most @ Ending::Decimals(_), own) if own != Ending::NoNumber => most.max(own),
                        (_, own) => own,
                    };
                }
                has_rows = !decoded.rows.is_empty();
                if self.keeps_repeats && !self.is_only_copy {
                    decoded.rows.retain(|row| self.tally.admit(row));
                }
                let stored = decoded.rows.len().min(self.line.rows_stored as usize);
                decoded.rows.drain(..stored);
                self.line.rows_stored -= stored as u32;
                let tips =
                    Vec::from_iter(decoded.rows.iter().filter(|row| self.tips.may_hide_tip(row)).cloned());
                rows.add(|| self.place(), decoded);
                tips.iter().for_each(|tip| rows.add(|| self.place(), Tips::set_aside(tip, now_ms)));
            }
        }
        rows.note_fit(first, fit);
        self.count_lines(bytes);
        self.footer_lines = if has_rows { 0 } else { self.footer_lines + self.line.count - count };
    }

    fn count_lines(&mut self, bytes: &[u8]) {
        for &byte in bytes.iter().filter(|&&byte| byte != 0) {
            self.line.count += u64::from(byte == b'\r' || byte == b'\n' && !self.line.is_after_return);
            self.line.is_after_return = byte == b'\r';
        }
    }

    /// Each row that is set aside gets a millisecond of its own. That becomes its time when it is given to a gauge
    /// again, and two tips of a bucket must not then be taken for one.
    fn decode(&mut self, bytes: &[u8], now_ms: u64) -> Decoded {
        let before = (now_ms <= self.refused_ms).then(|| self.decoder.clone());
        let mut decoded = self.decoder.decode(Record::line(bytes, now_ms));
        if decoded.set_aside.iter().any(|it| !it.kept.is_empty() && !it.kept.starts_with('#')) {
            self.refused_ms = now_ms.max(self.refused_ms + 1);
            if let Some(before) = before {
                self.decoder = before;
                decoded = self.decoder.decode(Record::line(bytes, self.refused_ms));
            }
        }
        decoded
    }

    fn place(&self) -> String {
        format!("line {}", self.line.count + 1)
    }
}

impl Ending {
    fn of(line: &[u8]) -> Self {
        // In UTF-16, every other byte is 0.
        let mut backwards =
            line.iter().rev().filter(|&&byte| byte != 0).skip_while(|byte| byte.is_ascii_whitespace());
        let digits = backwards.clone().take_while(|byte| byte.is_ascii_digit()).take(u8::MAX.into()).count();
        let is_point = |&byte: &u8| byte == b'.' || byte == b',' && line.iter().any(|it| b";\t".contains(it));
        match digits {
            0 => Self::NoNumber,
            _ if backwards.nth(digits).is_some_and(is_point) => Self::Decimals(digits as u8),
            _ => Self::Digits(digits as u8),
        }
    }
}
