//! The binary form of pages. A frame leaves out the hashes that follow from the frames before it, and writes each entry as the
//! bytes in which it differs from the last of its length. `docs/api.md` has the layout.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::merkle::{self, Frontier};
use tidewatch_proof::{Differ, Entry, Hash, Seal};

use super::{PAGE_ENTRIES_MAX, Page};

/// So many bytes at an entry's end are a signature or hashes, and are written as they are.
const RANDOM_BYTES: usize = 64;

#[derive(BorshSerialize, BorshDeserialize)]
struct Frame {
    from: u64,
    entries: Vec<u8>,
    proof: Vec<Hash>,
    seal: Seal,
}

/// The receiving end of one answer's frames.
#[derive(Default)]
pub struct PageFrames {
    /// The log up to the last entry so far.
    known: Frontier,
}

impl Page {
    /// Its frame, after that one's length. It `goes_on` if an earlier page of the same answer had entries.
    pub fn into_frame(self, goes_on: bool) -> Vec<u8> {
        let (mut differ, mut entries) = (Differ::default(), Vec::new());
        for bytes in self.entries.iter().map(Entry::bytes) {
            let (head, tail) = bytes.split_at(bytes.len() - RANDOM_BYTES);
            differ.write(head, &mut entries);
            entries.extend(tail);
        }
        let hashes = self.outside().into_iter().zip(self.proof);
        let proof = hashes.filter(|(subtree, _)| !goes_on || subtree.end > self.from).map(|(_, hash)| hash);
        let frame = Frame { from: self.from, entries, proof: proof.collect(), seal: self.seal };
        // Bytes are written after their count.
        borsh::to_vec(&frame).and_then(|bytes| borsh::to_vec(&bytes)).expect("a vector takes any bytes")
    }

    pub(crate) fn outside(&self) -> Vec<Range<u64>> {
        merkle::outside(self.from..self.from.saturating_add(self.entries.len() as u64), self.seal.head.size)
    }
}

impl PageFrames {
    /// The page that a frame stands for, given without its length. It is yet to be verified.
    pub fn decode(&mut self, frame: &[u8]) -> Option<Page> {
        let Frame { from, entries: bytes, proof, seal } = borsh::from_slice(frame).ok()?;
        let mut page = Page { from, entries: Vec::new(), proof: Vec::new(), seal };
        let (mut differ, mut rest) = (Differ::default(), &bytes[..]);
        while !rest.is_empty() {
            let entry = [differ.read(&mut rest)?, rest.split_off(..RANDOM_BYTES)?].concat();
            page.entries
                .push(Entry::parse(&entry).ok().filter(|_| page.entries.len() < PAGE_ENTRIES_MAX as usize)?);
        }
        let mut given = proof.into_iter();
        page.proof =
            page.outside().iter().map_while(|it| self.known.peak(it).or_else(|| given.next())).collect();
        let (head, leaves) = (&page.seal.head, Vec::from_iter(page.entries.iter().map(Entry::leaf)));
        if let Some(before) = merkle::prefix_frontier(from, &leaves, &page.proof, head.size, &head.root) {
            self.known = before;
            leaves.into_iter().for_each(|leaf| self.known.push(leaf));
        }
        Some(page)
    }
}

#[test]
fn frames_give_back_their_pages_in_fewer_bytes_than_the_entries_have() {
    use tidewatch_proof::{Head, Kind, Measurement, Payload, Reading, SensorId, Valley};

    let reading = |index: u32| {
        let measurements =
            vec![Measurement { kind: Kind::LEVEL, exponent: -3, value: index as i32 * 7 % 5_000 }; 2];
        let reading =
            Reading { sensor: SensorId(index * 37 % 4_000), number: 9, time_ms: index.into(), measurements };
        Entry::new(&Payload::Reading(reading), [index as u8; 64]).unwrap()
    };
    let log = Vec::from_iter((0..3_000).map(reading));
    let (leaves, valley) = (Vec::from_iter(log.iter().map(Entry::leaf)), Valley::new([1; 32], 4, 1).unwrap());
    let subtree = |range: Range<u64>| Some(merkle::root(&leaves[range.start as usize..range.end as usize]));
    let (mut frames, mut bytes) = (PageFrames::default(), 0);
    for (from, end, size) in
        [(777, 777, 777), (777, 900, 3_000), (900, 900, 3_000), (900, 1_025, 3_000), (1_025, 3_000, 3_000)]
    {
        let seal = valley.seal(Head { round: 1, size, root: subtree(0..size).unwrap() });
        let proof = merkle::range_proof(from..end, size, subtree).unwrap_or_default();
        let page = Page { from, entries: log[from as usize..end as usize].to_vec(), proof, seal };
        let frame = page.clone().into_frame(from > 777);
        assert_eq!(frames.decode(&frame[4..]), Some(page));
        bytes += frame.len();
    }
    assert!(bytes < 85 * (3_000 - 777), "{bytes}");
}
