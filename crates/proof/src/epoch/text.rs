//! A change's text, hashed as a tree, so that each part can be fetched from another peer and checked alone.

use std::borrow::Cow;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hex::FromHex;

use super::packed::Packed;
use crate::{Error, Hash, Head, NonceStep, NonceTree, Result, merkle};

/// A text's first line may be this and a number. To earlier programs it is a comment, so they can still follow the change.
const EXPIRY: &str = "# expires_at = ";
/// A restore's text begins with lines of these two kinds, in this order, which are comments for the same reason.
const HEAD: &str = "# head = ";
const NONCE: &str = "# nonce = ";
/// A shorter text is never packed. It takes little more room than its closing does.
const PACKED_BYTES_MIN: usize = 16 << 10;

/// The text of a change, byte for byte as it was signed. Cheap to clone.
#[derive(Debug, Clone)]
pub struct ChangeText {
    /// All of it, or if it is packed, the comments that it begins with.
    text: Arc<str>,
    packed: Option<Packed>,
    /// All its levels are kept, since any peer can ask for paths. An empty text has none, and nor has a packed one.
    tree: Option<Arc<NonceTree>>,
    id: TextId,
}

impl PartialEq for ChangeText {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl Eq for ChangeText {}

/// What an order says of a text.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct TextId {
    /// The Merkle root of its parts.
    pub root: Hash,
    /// Its length.
    pub bytes: u32,
}

impl ChangeText {
    /// The longest text, which enrols about 14,000 gauges. A node parses it in memory.
    pub const BYTES_MAX: usize = 2 << 20;
    /// The length of each part but the last. With its path it fits in a datagram.
    pub const PART_BYTES: usize = 768;

    /// Hashes a text, unless it is too long. Carriage returns are dropped, since editors add them to a roster's file.
    pub fn new(text: &str) -> Result<Self> {
        let text = text.replace('\r', "");
        let (bytes, most) = (text.len(), Self::BYTES_MAX);
        if bytes > most {
            return Err(Error::Change(format!(
                "it has {bytes} bytes, and may have {most}: make it in parts"
            )));
        }
        let tree = NonceTree::new(text.as_bytes().chunks(Self::PART_BYTES).map(merkle::leaf_hash).collect());
        let root = tree.as_ref().map_or_else(|| merkle::root(&[]), NonceTree::root);
        Ok(Self {
            id: TextId { root, bytes: bytes as u32 },
            text: text.into(),
            packed: None,
            tree: tree.map(Arc::new),
        })
    }

    /// The text.
    pub fn to_str(&self) -> Cow<'_, str> {
        self.packed.as_ref().map_or(Cow::Borrowed(&self.text), |packed| packed.text().into())
    }

    /// The same text, compressed against these earlier ones.
    pub(super) fn packed_after<'a>(self, earlier: impl DoubleEndedIterator<Item = &'a Self>) -> Self {
        if self.packed.is_some() || self.text.len() < PACKED_BYTES_MIN {
            return self;
        }
        let packed = Packed::new(&self.text, earlier.rev().find_map(|it| it.packed.as_ref()));
        let comments =
            String::from_iter(self.text.split_inclusive('\n').take_while(|it| it.starts_with('#')));
        Self { text: comments.into(), packed: Some(packed), tree: None, id: self.id }
    }

    /// The same text, with its [parts](Self::part) at hand, if it has been [packed](crate::Transition::packed_after). That takes
    /// some milliseconds for each megabyte.
    pub fn unpacked(&self) -> Option<Self> {
        Self::new(&self.packed.as_ref()?.text()).ok()
    }

    /// The same change, which may come into force only until this log time, in seconds since 1970.
    pub fn expiring_at(&self, seconds: u64) -> Result<Self> {
        Self::new(&format!("{EXPIRY}{seconds}\n{}", self.to_str()))
    }

    /// That time, if it has one. Only nodes heed it, and a change that is in force verifies for ever.
    pub fn expires_at(&self) -> Option<u64> {
        Self::expiry_in(&self.text)
    }

    /// The same from a text's beginning.
    pub fn expiry_in(beginning: &str) -> Option<u64> {
        beginning.strip_prefix(EXPIRY)?.lines().next()?.parse().ok()
    }

    /// The same change as a restore, with its [heads](Self::heads) and [nonces](Self::nonces).
    pub fn restoring(&self, heads: &[Head], nonces: &[Hash]) -> Result<Self> {
        let heads =
            heads.iter().map(|it| format!("{HEAD}{} {} {}\n", it.round, it.size, hex::encode(it.root)));
        let nonces = nonces.iter().map(|nonce| format!("{NONCE}{}\n", hex::encode(nonce)));
        Self::new(&(String::from_iter(heads.chain(nonces)) + &self.to_str()))
    }

    /// The heads that a restore has given its epoch's last rounds. Each holds up to the round of the next. The last is the
    /// log that the order follows, in the round of the closing.
    pub fn heads(&self) -> impl Iterator<Item = Head> {
        self.text.lines().map_while(|line| {
            let (round, rest) = line.strip_prefix(HEAD)?.split_once(' ')?;
            let (size, root) = rest.split_once(' ')?;
            Some(Head {
                round: round.parse().ok()?,
                size: size.parse().ok()?,
                root: Hash::from_hex(root).ok()?,
            })
        })
    }

    /// What the nodes have drawn for this very try at a restore. Each votes only for a text that has its own.
    pub fn nonces(&self) -> impl Iterator<Item = Hash> {
        let rest = self.text.lines().skip_while(|line| line.starts_with(HEAD));
        rest.map_while(|line| Hash::from_hex(line.strip_prefix(NONCE)?).ok())
    }

    /// Its root and length.
    pub fn id(&self) -> TextId {
        self.id
    }

    /// One part with its audit path, if there is such a part and the text is not packed.
    pub fn part(&self, index: usize) -> Option<(&[u8], Vec<Hash>)> {
        let bytes = self.text.as_bytes().chunks(Self::PART_BYTES).nth(index)?;
        let sibling = |(NonceStep::Left(hash) | NonceStep::Right(hash))| hash;
        Some((bytes, self.tree.as_ref()?.steps(index).map(sibling).collect()))
    }
}

impl TextId {
    /// How many parts the text has.
    pub fn parts(&self) -> usize {
        (self.bytes as usize).div_ceil(ChangeText::PART_BYTES)
    }

    /// Whether these bytes are that part of the text.
    pub fn has_part(&self, index: usize, bytes: &[u8], path: &[Hash]) -> bool {
        merkle::verify_inclusion(
            index as u64,
            &merkle::leaf_hash(bytes),
            path,
            self.parts() as u64,
            &self.root,
        )
    }
}

impl serde::Serialize for ChangeText {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.to_str())
    }
}

impl<'de> serde::Deserialize<'de> for ChangeText {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::new(&<String as serde::Deserialize>::deserialize(deserializer)?)
            .map_err(serde::de::Error::custom)
    }
}

impl BorshSerialize for ChangeText {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        self.to_str().as_ref().serialize(writer)
    }
}

impl BorshDeserialize for ChangeText {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Self::new(&String::deserialize_reader(reader)?).map_err(std::io::Error::other)
    }
}
