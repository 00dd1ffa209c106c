//! What a source hands to the gauge. Deliveries are committed in their order, and each one whole or not at all.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tidewatch_mqtt::link;
use tidewatch_proof::Kind;

use crate::Notice;
use crate::decode::{BadInput, Declaration, Decoded, Decoder, Lost, Row, SetAside};
use crate::source::Lead;

/// The most rows that a source reads ahead of a gauge that cannot store them: 36 hours at one every 2 s.
pub(crate) const AHEAD_MAX: usize = 65_536;

/// No cursor of an input begins with it.
const SHELVED: u8 = 0xff;

pub(crate) enum Delivery {
    Message(Message),
    /// The input with this [identifier](crate::Source::stream_id) is read from here on.
    Opened {
        stream: u64,
        /// Whether it may have dropped what it held when the last gauge ended.
        was_emptied: bool,
    },
    /// No pipe, socket or port holds or has given anything that is not delivered.
    Closed,
    Notice(Notice),
    /// The input breaks the gauge's terms, for this reason. The gauge fails once it has handed in what it holds.
    Refused(String),
    Failed(String),
}

/// An MQTT message, or the records of one read.
pub(crate) struct Message {
    /// Whether readings are known to be missing before it.
    pub(crate) has_gap: bool,
    pub(crate) rows: Rows,
    pub(crate) progress: Progress,
    /// Called once it is durable. Only then may the source acknowledge it.
    pub(crate) stored: Box<dyn FnOnce() + Send>,
    /// What a fleet's subscription delivers in place of rows.
    pub(crate) undecoded: Option<Undecoded>,
}

pub(crate) enum Undecoded {
    /// With the time at which it came.
    Message(Box<link::Message>, u64),
    /// The broker has kept the session while the fleet was away.
    Absence,
}

#[derive(Default)]
pub(crate) struct Rows {
    pub(crate) rows: Vec<Row>,
    /// In their order.
    pub(crate) losses: Vec<Lost>,
    pub(crate) skipped: Vec<Notice>,
    /// What was skipped, as lines for the spool's file of them.
    pub(crate) kept: String,
    /// Whether some were skipped since they have no times, and may have waited. A gap goes before the others.
    pub(crate) has_waited: bool,
    /// Whether their input keeps them.
    pub(crate) are_of_file: bool,
    /// Whether they are from the top of that file.
    pub(crate) begins_file: bool,
    /// About how many rows that file has behind them, and 0 only at its end.
    pub(crate) to_come: u64,
    /// Whether they are the last of a file or pipe that is read to its end, or are a broker's message.
    pub(crate) ends_input: bool,
    /// Whether they are said to be old records.
    pub(crate) are_imported: bool,
}

/// The parts of [`Saved`] that change with a message.
#[derive(Debug, Clone, Default)]
pub(crate) struct Progress {
    /// An input, and its cursor unless it has ended.
    pub(crate) cursor: Option<(u64, Option<Vec<u8>>)>,
    pub(crate) reads: Option<u64>,
    pub(crate) decoder: Option<Vec<u8>>,
    pub(crate) session: Option<Vec<u8>>,
    pub(crate) lead: Option<Lead>,
}

/// What the spool keeps for its sources, without looking into it.
#[derive(Debug, Clone, Default)]
pub(crate) struct Saved {
    /// What tells this spool from any other.
    pub(crate) spool: u64,
    /// By a digest of each input's name.
    pub(crate) cursors: BTreeMap<u64, Vec<u8>>,
    /// How many reads of pipes, sockets and ports are stored.
    pub(crate) reads: u64,
    pub(crate) decoder: Vec<u8>,
    /// What the broker's session holds.
    pub(crate) session: Vec<u8>,
    pub(crate) lead: Lead,
    pub(crate) live: Live,
}

/// What the gauge's live inputs have accounted for.
#[derive(Debug, Clone, Default)]
pub(crate) struct Live {
    /// The date of each kind's newest live row.
    pub(crate) newest_ms: BTreeMap<Kind, u64>,
    /// The times whose rain is in a live counter's steps, or will be in its next.
    pub(crate) counted_ms: Vec<RangeInclusive<u64>>,
}

impl Saved {
    /// The cursor in which a decoder's state is kept once the `next` is of other fields, as in a run on skipped rows.
    pub(crate) fn shelved(decoder: &[u8], next: &[u8]) -> Option<(u64, Vec<u8>)> {
        let fingerprint =
            Decoder::fingerprint_of(decoder).filter(|it| Decoder::fingerprint_of(next) != Some(*it))?;
        Some((fingerprint, [&[SHELVED], decoder].concat()))
    }

    /// The last state of each declaration's decoder. Of two for one, the later holds.
    pub(crate) fn decoders(&self) -> Vec<&[u8]> {
        self.cursors
            .values()
            .filter_map(|it| it.strip_prefix(&[SHELVED]))
            .chain([&self.decoder[..]])
            .collect()
    }

    /// The decoder for an input that has no cursor, and whether a counter's next step is missing.
    pub(crate) fn decoder_for(&self, declaration: Declaration) -> (Decoder, bool) {
        let (all, own) =
            (self.decoders(), Decoder::fingerprint_of(&Decoder::new(declaration.clone(), &[]).state()));
        let last = all.iter().copied().rfind(|it| Decoder::fingerprint_of(it) == own);
        let mut decoder = Decoder::new(declaration, last.unwrap_or(&self.decoder));
        // Its rain may have been logged in another form meanwhile.
        let has_lost_count = last != Some(&self.decoder) && decoder.forget_counters();
        (decoder, has_lost_count)
    }
}

impl Delivery {
    pub(crate) fn message(&self) -> Option<&Message> {
        match self {
            Self::Message(message) => Some(message),
            _ => None,
        }
    }
}

impl Message {
    pub(crate) fn new(rows: Rows, progress: Progress) -> Self {
        Self { has_gap: false, rows, progress, stored: Box::new(|| ()), undecoded: None }
    }
}

impl Rows {
    pub(crate) fn of_file() -> Self {
        Self { are_of_file: true, ..Self::default() }
    }

    pub(crate) fn add(&mut self, place: impl Fn() -> String, decoded: Decoded) {
        self.append(Self { rows: decoded.rows, losses: decoded.losses, ..Self::default() });
        for SetAside { why, kept } in decoded.set_aside {
            self.kept += &kept;
            self.skipped.push(Notice::Skipped { place: place(), why });
        }
    }

    /// Sets bytes aside as a comment, so that no gauge reads them.
    pub(crate) fn skip(&mut self, place: &str, why: BadInput, bytes: &[u8], now_ms: u64) {
        self.add(|| place.into(), Decoded::refused(why, bytes, now_ms));
    }

    pub(crate) fn append(&mut self, more: Self) {
        let before = self.rows.len();
        self.losses.extend(more.losses.iter().map(|&lost| Lost { after: before + lost.after, ..lost }));
        self.rows.extend(more.rows);
        self.skipped.extend(more.skipped);
        self.kept += &more.kept;
        self.has_waited |= more.has_waited;
    }

    /// Each row, and each loss in its place among them.
    pub(crate) fn with_losses(&self) -> impl Iterator<Item = Result<&Row, &Lost>> {
        let (mut rows, mut losses) = (self.rows.iter().enumerate().peekable(), self.losses.iter().peekable());
        std::iter::from_fn(move || {
            let lost = losses.next_if(|lost| rows.peek().is_none_or(|(at, _)| lost.after <= *at));
            lost.map(Err).or_else(|| Some(Ok(rows.next()?.1)))
        })
    }

    /// What it counts for against [`AHEAD_MAX`].
    pub(crate) fn weight(&self) -> usize {
        (self.rows.len() + self.skipped.len()).clamp(1, AHEAD_MAX)
    }
}
