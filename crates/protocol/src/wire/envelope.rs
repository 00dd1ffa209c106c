//! Which epoch a payload is for, and what nodes say to each other across epochs.
//!
//! ```text
//! messages                        of the first epoch
//! 0x7a or 0x7b | note             about forwarding, which the host deals with
//! 0x7c or 0x7d | 16 bytes         a challenge to an address, or its echo, which the host deals with
//! 0x7e | epoch u24 | messages     of a later one
//! 0x7f | letter
//! ```
//!
//! Letters must stay the same in all protocols, since they lead a node from any epoch to the present one.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Round;

use super::encode;
use crate::Rejected;

/// The most that an envelope adds to a payload.
pub const OVERHEAD_BYTES: usize = 4;

/// The bytes of a subject in one [`Part`].
pub const PART_BYTES: usize = 1136;

/// The first byte of a challenge.
pub const CHALLENGE: u8 = 0x7c;
/// The first byte of its echo.
pub const ECHO: u8 = 0x7d;
const LATER: u8 = 0x7e;
const LETTER: u8 = 0x7f;

/// Whether a payload means the same in all protocols.
pub(crate) fn is_timeless(payload: &[u8]) -> bool {
    matches!(payload, [CHALLENGE | ECHO | LETTER, ..])
}

/// What a datagram holds.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Envelope<'a> {
    /// [Messages](crate::message) among the nodes of this epoch.
    Messages(u32, &'a [u8]),
    /// What holds in any epoch.
    Letter(Letter),
}

/// What any two nodes can say to each other, with or without a seat.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Letter {
    /// The question where the receiver stands, with a nonce that is fresh at every start.
    Ping([u8; 16]),
    /// The answer. It also goes, with a nonce of zeros, to a peer that speaks of an epoch that has ended.
    Pong {
        /// The ping's nonce.
        nonce: [u8; 16],
        /// The first epoch whose closing the sender lacks.
        epoch: u32,
        /// The highest round that it has entered, voted in or seen certified, if it votes and remembers all its votes.
        /// For a poll's nonce, it is a round above which it has voted for no closing.
        height: Option<Round>,
    },
    /// A request for the parts of a subject whose bits are set.
    Ask(Subject, u128),
    /// Part of the answer.
    Part(Part),
}

/// What can be asked for. Each is in Borsh, and can be checked by the node that asks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    /// The closing of this epoch.
    Closing(u32),
    /// The seal of the receiver's log.
    Seal,
    /// [`Subject::TEXT_PARTS`] parts of the change that ended an epoch, each with its path.
    Text {
        /// The epoch.
        epoch: u32,
        /// The first of them.
        first: u32,
    },
    /// Entries up to the end of a piece, with their range proof.
    Piece {
        /// The first index.
        start: u64,
        /// The size of the tree to prove them in.
        size: u64,
    },
}

/// One datagram's worth of a subject.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Part {
    /// The subject.
    pub subject: Subject,
    /// Which part this is.
    pub index: u8,
    /// How many there are, or 0 if the sender declines.
    pub count: u8,
    /// The bytes.
    pub bytes: Vec<u8>,
}

impl<'a> Envelope<'a> {
    /// Reads the envelope, and none of the messages in it.
    pub fn open(payload: &'a [u8]) -> Result<Self, Rejected> {
        match *payload {
            [LATER, a, b, c, ref messages @ ..] => {
                Ok(Self::Messages(u32::from_le_bytes([a, b, c, 0]), messages))
            }
            [LETTER, ref letter @ ..] => {
                borsh::from_slice(letter).map(Self::Letter).map_err(|_| Rejected::Malformed)
            }
            _ => Ok(Self::Messages(1, payload)),
        }
    }

    /// The payload.
    pub fn encode(&self) -> Cow<'a, [u8]> {
        match *self {
            Self::Messages(1, messages) => messages.into(),
            Self::Messages(epoch, messages) => {
                [&[LATER], &epoch.to_le_bytes()[..3], messages].concat().into()
            }
            Self::Letter(ref letter) => encode(&(LETTER, letter)).into(),
        }
    }
}

impl Subject {
    /// The parts of a change's text that are asked for together.
    pub const TEXT_PARTS: usize = 32;
    /// As the `first` of [`Subject::Text`], this asks for the first part of each change that is staged in that epoch.
    pub const STAGED: u32 = u32::MAX;
}
