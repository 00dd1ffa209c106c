//! Putting a damaged piece back. All of this waits for the disk.
//!
//! With the index gone, the proof of one damaged piece can need the hash of another. So the root and the length of each copy
//! are remembered, and a copy of the lowest piece is tried together with those of the later ones.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use tidewatch_proof::merkle::node_hash;
use tidewatch_proof::{Entry, Hash};
use tidewatch_protocol::Basis;

use super::Shared;
use super::index::Index;
use super::layout::Node;
use super::piece::Piece;
use super::volumes::{Frame, ReadAhead};

/// The differing copies of one piece that are remembered. Older ones are forgotten, and come again in the piece's next turn.
const COPIES_MAX: usize = 256;
/// The most hashes that are tried for one subtree, and places for one frame. Only liars make them more than one.
const HASHES_MAX: usize = 1 << 16;
const OFFSETS_MAX: usize = 1 << 10;

/// What rests on peers' word alone. None of it is written to the disk, and it is dropped once nothing is damaged.
#[derive(Debug, Default)]
pub(super) struct Hearsay {
    /// For each damaged piece, the roots of its copies and the lengths of their frames, newest first.
    copies: BTreeMap<u64, VecDeque<(Hash, u64)>>,
    /// Where those lengths have led to sound frames.
    starts: BTreeMap<u64, u64>,
}

/// The values that something may have, each with the age of the oldest copy that it rests on, in the order of those ages.
type Guesses<T> = Vec<(usize, T)>;

/// A walk through the frames that follow a damaged one, which may have no index to find them by.
///
/// Where it starts is a peer's word. So it writes nothing to the index, and takes back damage that it reported in error.
struct Walk<'a> {
    shared: &'a Shared,
    /// The damaged piece's volume.
    volume: u64,
    /// The next piece, and where its frame may start.
    next: u64,
    offsets: Guesses<u64>,
}

impl Shared {
    /// Whether the root of a piece is still known, and is not this one.
    pub(super) fn rules_out(&self, number: u64, root: Hash) -> bool {
        Index::new(&self.volumes).summary(number).is_some_and(|noted| noted.root != root)
    }

    /// Writes a piece again, if the basis is enough to know that it is the log's.
    pub(super) fn mend(&self, number: u64, piece: &Piece, basis: Basis) -> io::Result<()> {
        self.hearsay.lock().note(number, piece);
        let is_enough = match basis {
            Basis::Proof => true,
            Basis::Agreement => !self.rules_out(number, piece.root()),
            Basis::Hearsay => self.proves(number, piece).unwrap_or(false),
        };
        if !is_enough {
            return Ok(());
        }
        let mut index = Index::new(&self.volumes);
        // If its place cannot be told, an earlier piece is damaged too, and has just been reported.
        let known = index.summary(number).map(|summary| summary.start);
        if let Some(frame_start) = known.or_else(|| index.frame_start(number)) {
            self.volumes.write_piece(number, frame_start, piece)?;
            self.volumes.report_mended(number);
            // Damage comes in runs. With the index gone too, nobody can look past the first piece of one.
            let written = self.view.lock().written;
            if number + 1 < written {
                Index::new(&self.volumes).entries(number + 1);
            }
            let mut hearsay = self.hearsay.lock();
            hearsay.copies.remove(&number);
            if self.volumes.damaged_pieces() == 0 {
                *hearsay = Hearsay::default();
            }
        }
        Ok(())
    }

    /// A sound piece that lies beyond a damaged one, if a walk has come to it. Peers may need it to mend theirs.
    pub(super) fn walked_entries(&self, number: u64) -> Option<Vec<Entry>> {
        let start = *self.hearsay.lock().starts.get(&number)?;
        self.volumes.read_frame(&ReadAhead::default(), number, start)?.entries()
    }

    /// Whether a copy of a piece leads, with the node's other pieces or copies of them, to a hash of the tree that is still known. One
    /// always is, since the checkpoint has the frontier's peaks. `None` if such a copy is missing.
    fn proves(&self, number: u64, piece: &Piece) -> Option<bool> {
        let (volumes, mut index) = (&self.volumes, Index::new(&self.volumes));
        if let Some(noted) = index.summary(number) {
            return Some(noted.root == piece.root());
        }
        let offsets = vec![(0, index.frame_start(number)? + Frame::bytes(piece.entries()))];
        let mut walk =
            Walk { shared: self, volume: volumes.geometry.volume_of(number), next: number + 1, offsets };
        let (written, mut hashes) = (self.view.lock().written, vec![(0, piece.root())]);
        for level in 0.. {
            let node = Node::ending_at(number, level);
            let kept = self.view.lock().node(node);
            let stored = || volumes.read_cell(&ReadAhead::default(), volumes.geometry.node_cell(node));
            if let Some(known) = kept.or_else(|| (level > 0).then(stored).flatten()) {
                return Some(hashes.iter().any(|&(_, hash)| known == hash));
            }
            let sibling = Node { level, position: node.position ^ 1 };
            hashes = match sibling.position < node.position {
                true => combine(&[(0, index.node(sibling)?)], &hashes, node_hash),
                false if (sibling.position + 1) << level > written => break,
                false => combine(&hashes, &walk.node(sibling, &mut index)?, node_hash),
            };
        }
        None
    }
}

impl Hearsay {
    fn note(&mut self, number: u64, piece: &Piece) {
        let (copies, copy) =
            (self.copies.entry(number).or_default(), (piece.root(), Frame::bytes(piece.entries())));
        copies.retain(|other| *other != copy);
        copies.truncate(COPIES_MAX - 1);
        copies.push_front(copy);
    }
}

impl Walk<'_> {
    /// The hash of the subtree that comes next.
    fn node(&mut self, node: Node, index: &mut Index) -> Option<Guesses<Hash>> {
        let (volumes, first) = (&self.shared.volumes, node.position << node.level);
        if node.level == 0 {
            return self.root(first, index);
        }
        if volumes.geometry.volume_of(first) != self.volume
            && let Some(stored) = volumes.read_cell(&ReadAhead::default(), volumes.geometry.node_cell(node))
        {
            return Some(vec![(0, stored)]);
        }
        let [left, right] = node.children();
        Some(combine(&self.node(left, index)?, &self.node(right, index)?, node_hash))
    }

    /// The root of the next piece. If that is damaged and no copy has come, it is reported so that one will.
    fn root(&mut self, number: u64, index: &mut Index) -> Option<Guesses<Hash>> {
        let Shared { volumes, hearsay, .. } = self.shared;
        let is_next = std::mem::replace(&mut self.next, number + 1) == number;
        if let Some(noted) = index.stored_summary(number) {
            self.offsets = vec![(0, noted.end)];
            return Some(vec![(0, noted.root)]);
        }
        if !is_next || volumes.geometry.starts_volume(number) {
            self.offsets = vec![(0, index.frame_start(number)?)];
        }
        let read = |&(_, start): &(usize, u64)| {
            let frame = volumes.read_frame(&ReadAhead::default(), number, start)?;
            Some((start..frame.end, frame.entries()?))
        };
        if let Some((bytes, entries)) = self.offsets.iter().find_map(read) {
            volumes.forget_damage(number);
            hearsay.lock().starts.insert(number, bytes.start);
            self.offsets = vec![(0, bytes.end)];
            return Some(vec![(0, Piece::new(entries).root())]);
        }
        volumes.report_damage(number);
        let copies = Vec::from_iter(hearsay.lock().copies.get(&number)?.iter().copied().enumerate());
        let mut seen = BTreeSet::new();
        self.offsets = combine(&self.offsets, &copies, |start, (_, bytes)| start + bytes);
        self.offsets.retain(|&(_, offset)| seen.len() < OFFSETS_MAX && seen.insert(offset));
        Some(copies.into_iter().map(|(age, (root, _))| (age, root)).collect())
    }
}

/// Joins each guess with each. If that would make too many, those that rest on the oldest copies are left out.
fn combine<A, B, C>(
    mut left: &[(usize, A)],
    mut right: &[(usize, B)],
    join: impl Fn(&A, &B) -> C,
) -> Guesses<C> {
    while left.len().saturating_mul(right.len()) > HASHES_MAX {
        match (left[left.len() - 1].0, left.len()) > (right[right.len() - 1].0, right.len()) {
            true => left = &left[..left.len() - 1],
            false => right = &right[..right.len() - 1],
        }
    }
    let pairs = left.iter().flat_map(|left| right.iter().map(move |right| (left, right)));
    let mut joined =
        Vec::from_iter(pairs.map(|(left, right)| (left.0.max(right.0), join(&left.1, &right.1))));
    joined.sort_by_key(|&(age, _)| age);
    joined
}
