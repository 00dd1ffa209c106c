//! One archive, as a node reaches it. An error completes the sentence "The archive …".

use std::ops::Range;
use std::sync::Mutex;

use borsh::BorshDeserialize;
use tidewatch_client::api::archive as path;
use tidewatch_client::{Dialer, Http};
use tidewatch_proof::merkle::{self, Frontier};
use tidewatch_proof::{
    ArchiveRecord, Dated, Entry, Hash, Holding, NodeId, Point, Prefix, Roster, Run, SensorId, SignedHolding,
    Snapshot, epoch_of,
};
use tidewatch_protocol::PIECE_ENTRIES;
use tokio::time::Instant;

const SHORT_BYTES_MAX: usize = 2 << 10;
const PIECE_BYTES_MAX: usize = PIECE_ENTRIES as usize * Entry::BYTES_MAX + (4 << 10);
/// Enough for the states of 150,000 sensors.
pub(super) const SNAPSHOT_BYTES_MAX: usize = 16 << 20;

pub(crate) type Answer<T> = Result<T, String>;

/// How an archive has fared.
#[derive(Default)]
pub(crate) struct Checked {
    /// The pieces of which it has served all that was asked, and when it got to their end.
    pub(super) served: Option<(Range<u64>, Instant)>,
    /// A piece that has failed. It is not sound until it serves that.
    pub(super) debt: Option<(Frontier, u64)>,
}

pub(crate) const STRETCH_PIECES: u64 = 512;

pub(crate) struct Remote {
    pub(crate) record: ArchiveRecord,
    pub(crate) checked: Mutex<Checked>,
    http: Http,
}

impl Remote {
    pub(crate) fn new(record: ArchiveRecord) -> Self {
        Self { http: Http::at([record.http.clone()]), record, checked: Mutex::default() }
    }

    pub(super) fn dialing_by(self, dialer: Dialer) -> Self {
        Self { http: self.http.dialing_by(dialer), ..self }
    }

    /// Its own word, given now.
    pub(crate) async fn holding(&self, network: &Hash) -> Answer<Holding> {
        let nonce: Hash = rand::random();
        let bytes = self.get(&path::HOLDING.replace("{nonce}", &hex::encode(nonce)), SHORT_BYTES_MAX).await?;
        let signed = serde_json::from_slice::<SignedHolding>(&bytes).ok();
        let holding = signed.and_then(|signed| signed.verify(&self.record, network, &nonce));
        let holding = holding
            .ok_or("does not answer with the key that the roster has for it, or is of an earlier release")?;
        let step = holding.segment_entries;
        let is_sound =
            step.is_power_of_two() && (PIECE_ENTRIES..=STRETCH_PIECES * PIECE_ENTRIES).contains(&step);
        is_sound.then_some(holding).ok_or_else(|| "gives a malformed answer".into())
    }

    /// A piece of `tree`, and its path to the peak above it, both verified.
    pub(crate) async fn piece(&self, tree: &Frontier, piece: u64) -> Answer<(Vec<Entry>, Vec<Hash>)> {
        let start = piece.saturating_mul(PIECE_ENTRIES);
        let peak = tree.peak_around(start).ok_or("names an entry that it cannot have")?;
        let (size, root) = (peak.end - peak.start, tree.peak(&peak).unwrap_or_default());
        let is_true = |(entries, path): &(Vec<Entry>, Vec<Hash>)| {
            let leaves = Vec::from_iter(entries.iter().map(Entry::leaf));
            merkle::verify_range(start - peak.start, &leaves, path, size, &root)
        };
        let answer = self.piece_among(piece, size).await?.filter(is_true);
        answer.ok_or_else(|| format!("gives false entries from index {start} on"))
    }

    /// The first `size` entries of `tree`, as a tree, by way of the piece that follows or holds their end.
    pub(crate) async fn tree_within(&self, tree: &Frontier, size: u64) -> Option<Frontier> {
        if size == tree.size() {
            return Some(tree.clone());
        }
        let (start, (entries, path)) =
            (size - size % PIECE_ENTRIES, self.piece(tree, size / PIECE_ENTRIES).await.ok()?);
        let (peak, leaves) = (tree.peak_around(start)?, Vec::from_iter(entries.iter().map(Entry::leaf)));
        let (length, root) = (peak.end - peak.start, tree.peak(&peak)?);
        let inner = merkle::prefix_frontier(start - peak.start, &leaves, &path, length, &root)?;
        let mut within = Frontier::at(start, |range| match range.start.checked_sub(peak.start) {
            Some(offset) => inner.peak(&(offset..range.end - peak.start)),
            None => tree.peak(&range),
        })?;
        within.extend(&leaves[..(size - start) as usize]);
        Some(within)
    }

    /// What it says are a piece's entries.
    pub(crate) async fn unproved_piece(&self, piece: u64) -> Option<Vec<Entry>> {
        Some(self.piece_among(piece, PIECE_ENTRIES).await.ok()??.0)
    }

    /// A piece and its path in the subtree of `size` entries around it, unless the answer is malformed.
    async fn piece_among(&self, piece: u64, size: u64) -> Answer<Option<(Vec<Entry>, Vec<Hash>)>> {
        let path =
            path::PIECE.replace("{piece}", &piece.to_string()).replace("{height}", &size.ilog2().to_string());
        let answer = decode::<(Vec<Entry>, _)>(&self.get(&path, PIECE_BYTES_MAX).await?);
        Ok(answer.filter(|(entries, _)| entries.len() as u64 == PIECE_ENTRIES))
    }

    /// Its last snapshot up to a size, verified. If that has no mark, its states are [unproved](super::unmarked).
    pub(crate) async fn snapshot(&self, roster: &Roster, size: u64) -> Answer<(Prefix, Snapshot)> {
        let is_true = |(prefix, snapshot): &(Prefix, Snapshot)| {
            prefix.tree.size() <= size
                && prefix.tree.size().is_multiple_of(PIECE_ENTRIES)
                // A later roster may name other archives.
                && epoch_of(prefix.seal.head.round) <= roster.params().epoch
                && prefix.verify(roster).is_ok()
                && snapshot.state_after(&prefix.tree).is_ok()
        };
        let bytes =
            self.get(&path::SNAPSHOT.replace("{size}", &size.to_string()), SNAPSHOT_BYTES_MAX).await?;
        decode(&bytes)
            .filter(is_true)
            .ok_or_else(|| "gives a snapshot that this node's roster does not prove".into())
    }

    /// Where it says that a sensor's number is.
    pub(crate) async fn index(&self, sensor: SensorId, number: u64) -> Option<u64> {
        let path =
            path::INDEX.replace("{sensor}", &sensor.to_string()).replace("{number}", &number.to_string());
        serde_json::from_slice(&self.get(&path, SHORT_BYTES_MAX).await.ok()?).ok()
    }

    /// The sizes of its snapshots before and after a point, as it says.
    pub(crate) async fn around(&self, point: Point) -> Answer<[Option<u64>; 2]> {
        let (by, value) = point.to_parts();
        let path = path::AROUND.replace("{by}/{value}", &format!("{by}/{value}"));
        serde_json::from_slice(&self.get(&path, SHORT_BYTES_MAX).await?)
            .map_err(|_| "gives a malformed answer".into())
    }

    /// What it says are a sensor's first entries among some indices.
    pub(crate) async fn run(
        &self,
        sensor: SensorId,
        indices: &Range<u64>,
        limit: usize,
        first_mark: u64,
    ) -> Answer<Run> {
        let values = format!("{sensor}/{}/{}/{limit}/{first_mark}", indices.start, indices.end);
        let path = path::RUN.replace("{sensor}/{from}/{to}/{limit}/{first_mark}", &values);
        let fits = |it: &Dated| it.entry.sensor() == sensor && indices.contains(&it.index);
        let bytes =
            self.get(&path, SHORT_BYTES_MAX + limit * (2 * size_of::<u64>() + Entry::BYTES_MAX)).await?;
        let run = decode(&bytes).filter(|run: &Run| run.next <= indices.end && run.entries.iter().all(fits));
        run.ok_or_else(|| "gives a malformed answer".into())
    }

    async fn get(&self, path: &str, bytes_max: usize) -> Answer<Vec<u8>> {
        let bytes = self.http.get_at_most(NodeId(0), path, bytes_max).await;
        bytes.map(Vec::from).map_err(|error| format!("cannot be read: {error}"))
    }
}

fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    borsh::from_slice(bytes).ok()
}
