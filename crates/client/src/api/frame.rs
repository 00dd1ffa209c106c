//! The binary form of a submission's answer, for many entries at once. A frame says what a line of JSON does, but only of the
//! entries whose outcomes have changed, and with one proof for all of them. `docs/api.md` has the layout.

use std::collections::BTreeMap;
use std::iter::zip;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Entry, Hash, Seal, merkle};

use super::{Inclusion, Outcome, Reason, Submitted};

/// The media type of a submission whose body is its entries' bytes, and of the frames that answer it.
pub const BINARY: &str = "application/octet-stream";
/// The most entries in a binary submission.
pub const BATCH_ENTRIES_MAX: usize = 512;

#[derive(BorshSerialize, BorshDeserialize)]
struct Frame {
    lag_ms: Option<u32>,
    share: Option<u32>,
    retry_after_ms: Option<u32>,
    /// By the entry's place in the submission.
    news: Vec<(u16, News)>,
    seal: Option<Seal>,
    /// The largest subtrees that hold none of the frame's indices, from left to right.
    proof: Vec<Hash>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum News {
    /// The log has this very entry at the index.
    Saved(u64),
    /// It has this other one for the number.
    Logged(u64, Entry),
    Refused(Reason),
}

/// Either end of one answer's frames.
pub struct Frames {
    entries: Vec<Entry>,
    /// What the frames so far have said of each entry.
    told: Vec<Outcome>,
}

/// An entry's path, as it is taken apart or put together.
struct Leaf {
    index: u64,
    hash: Hash,
    path: Vec<Hash>,
}

impl Frames {
    /// For the answer to these entries.
    pub fn new(entries: Vec<Entry>) -> Self {
        Self { told: vec![Outcome::Waiting; entries.len()], entries }
    }

    /// The frame for the answer's next line, after its length.
    pub fn encode(&mut self, line: Submitted) -> Vec<u8> {
        let Submitted { outcomes, seal, retry_after_ms, lag_ms, share } = line;
        let (mut news, mut paths) = (Vec::new(), BTreeMap::new());
        for (((outcome, told), entry), place) in zip(outcomes, &mut self.told).zip(&self.entries).zip(0..) {
            match outcome {
                Outcome::Saved(logged) | Outcome::Refused { logged: Some(logged), .. } => {
                    let Inclusion { entry: logged, index, path } = logged;
                    news.push((
                        place,
                        if logged == *entry { News::Saved(index) } else { News::Logged(index, logged) },
                    ));
                    paths.insert(index, path);
                }
                Outcome::Refused { reason, .. } if outcome != *told => {
                    news.push((place, News::Refused(reason)));
                    *told = outcome;
                }
                _ => {}
            }
        }
        let mut proof = Vec::new();
        if let Some(seal) = seal.as_ref().filter(|_| !paths.is_empty()) {
            merge(0..seal.head.size, 1, &Vec::from_iter(paths), &mut proof);
        }
        let frame = Frame { lag_ms, share, retry_after_ms, news, seal, proof };
        // Bytes are written after their count.
        borsh::to_vec(&frame).and_then(|bytes| borsh::to_vec(&bytes)).expect("a vector takes any bytes")
    }

    /// The line that a frame stands for, given without its length. Only the shape of its proof is checked.
    pub fn decode(&mut self, frame: &[u8]) -> Option<Submitted> {
        let Frame { lag_ms, share, retry_after_ms, news, seal, proof } = borsh::from_slice(frame).ok()?;
        let mut logged = Vec::new();
        if !news.is_sorted_by(|before, after| before.0 < after.0) {
            return None;
        }
        for (place, news) in news.into_iter().map(|(place, news)| (usize::from(place), news)) {
            let entry = self.entries.get(place)?;
            self.told[place] =
                if let News::Refused(reason) = news { Outcome::refused(reason) } else { Outcome::Told };
            match news {
                News::Saved(index) => logged.push((place, index, entry.clone())),
                News::Logged(index, other) => logged.push((place, index, other)),
                News::Refused(_) => {}
            }
        }
        let leaves = BTreeMap::from_iter(logged.iter().map(|(_, index, entry)| (*index, entry.leaf())));
        let mut leaves =
            Vec::from_iter(leaves.into_iter().map(|(index, hash)| Leaf { index, hash, path: Vec::new() }));
        if let Some(last) = leaves.last() {
            let size = seal.as_ref().map(|seal| seal.head.size).filter(|&size| last.index < size)?;
            split(0..size, &mut leaves, &mut proof.into_iter())?;
        }
        let mut outcomes = self.told.clone();
        for (place, index, entry) in logged {
            let path = leaves[leaves.partition_point(|leaf| leaf.index < index)].path.clone();
            outcomes[place] = Outcome::from_log(&self.entries[place], Inclusion { entry, index, path });
        }
        Some(Submitted { outcomes, seal, retry_after_ms, lag_ms, share })
    }
}

/// Lists the subtrees of `node` that hold none of these paths' leaves. Its children are so deep in the tree.
fn merge(node: Range<u64>, depth: usize, paths: &[(u64, Vec<Hash>)], proof: &mut Vec<Hash>) {
    if node.end - node.start > 1 {
        let (left, right) = merkle::halves(&node);
        let parts = paths.split_at(paths.partition_point(|(index, _)| *index < left.end));
        for (half, part) in [(left, parts.0), (right, parts.1)] {
            match part {
                [] => proof.extend(paths[0].1.iter().nth_back(depth - 1)),
                _ => merge(half, depth + 1, part, proof),
            }
        }
    }
}

/// The hash of `node`. Each of its leaves gets its path up to there.
fn split(node: Range<u64>, leaves: &mut [Leaf], proof: &mut impl Iterator<Item = Hash>) -> Option<Hash> {
    match leaves {
        [] => return proof.next(),
        [leaf] if node.end - node.start == 1 => return Some(leaf.hash),
        _ => {}
    }
    let (left, right) = merkle::halves(&node);
    let (on_left, on_right) = leaves.split_at_mut(leaves.partition_point(|leaf| leaf.index < left.end));
    let (left, right) = (split(left, on_left, proof)?, split(right, on_right, proof)?);
    on_left.iter_mut().for_each(|leaf| leaf.path.push(right));
    on_right.iter_mut().for_each(|leaf| leaf.path.push(left));
    Some(merkle::node_hash(&left, &right))
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use tidewatch_proof::{Gap, Head, Payload, SensorId, Valley};

    use super::*;

    fn entry(number: u64, signature: u8) -> Entry {
        Entry::new(&Payload::Gap(Gap { sensor: SensorId(0), from: number, to: number }), [signature; 64])
            .unwrap()
    }

    /// A line that has receipts for these indices, in a log of this size.
    fn line(size: u64, indices: &[u64], seal: &Seal) -> Submitted {
        let leaves = Vec::from_iter((1..=size).map(|number| entry(number, 0).leaf()));
        let root = |range: Range<u64>| merkle::root(&leaves[range.start as usize..range.end as usize]);
        let saved = |&index: &u64| {
            let path = merkle::inclusion_path(index, size, |range| Some(root(range))).unwrap();
            Outcome::Saved(Inclusion { entry: entry(index + 1, 0), index, path })
        };
        let seal = Seal { head: Head { round: 1, size, root: root(0..size) }, ..seal.clone() };
        Submitted::new(indices.iter().map(saved).collect(), Some(seal))
    }

    fn seal() -> Seal {
        Valley::new([1; 32], 4, 1).unwrap().seal(Head { round: 1, size: 0, root: [0; 32] })
    }

    #[test]
    fn a_frame_gives_back_every_path_and_a_damaged_one_does_no_harm() {
        let (mut random, seal) = (SmallRng::seed_from_u64(1), seal());
        for size in 1..70 {
            let indices =
                Vec::from_iter((0..random.random_range(1..9)).map(|_| random.random_range(0..size)));
            let entries =
                Vec::from_iter(indices.iter().map(|index| entry(index + 1, random.random_range(0..2))));
            let (line, frames) = (line(size, &indices, &seal), || Frames::new(entries.clone()));
            let mut frame = frames().encode(line.clone()).split_off(4);
            assert_eq!(frames().decode(&frame), Some(line));
            for at in 0..frame.len() {
                frame[at] ^= 0xff;
                assert!(frames().decode(&frame).is_none_or(|line| line.outcomes.len() == entries.len()));
                frame[at] ^= 0xff;
            }
        }
    }

    #[test]
    fn neighbours_in_the_log_take_a_few_bytes_each() {
        let indices = Vec::from_iter(300..812);
        let mut frames = Frames::new(indices.iter().map(|index| entry(index + 1, 0)).collect());
        assert!(frames.encode(line(1000, &indices, &seal())).len() < 13 * 512);
    }

    #[test]
    fn later_frames_leave_out_what_is_unchanged() {
        let entries = vec![entry(1, 0), entry(2, 0), entry(3, 0)];
        let (mut node, mut client) = (Frames::new(entries.clone()), Frames::new(entries));
        let (mut first, refused) = (line(1, &[0], &seal()), Outcome::refused(Reason::Overloaded));
        first.outcomes.extend([Outcome::Waiting, refused.clone()]);
        let second = Submitted::new(vec![Outcome::Told, Outcome::Waiting, refused], None);
        assert_eq!(client.decode(&node.encode(first.clone())[4..]), Some(first));
        let frame = node.encode(second.clone());
        assert_eq!((frame.len(), client.decode(&frame[4..])), (16, Some(second)));
    }
}
