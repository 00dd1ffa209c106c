//! What a light follower is sent: its sensors' entries up to a mark, and the proof that those are all.

use std::collections::BTreeSet;
use std::ops::Range;

use tidewatch_proof::{
    Dated, FreshProof, Hash, Mark, Rows, SensorId, SensorState, StateTree, States, Steps, Update, merkle,
};
use tidewatch_protocol::PIECE_ENTRIES;

use super::Reader;
use super::lookup::Lookup;
use crate::error::ReadError::{self, NotSealed};

/// An update spans at most about this many entries, divided by the number of its sensors.
const SPAN_MAX: u64 = 1 << 21;
/// The same for any sensors below the floor, where each piece is borrowed.
const BORROWED_SPAN_MAX: u64 = 4 * PIECE_ENTRIES;
/// A mark and its proof take as many bytes as about so many rows.
const ROWS_PER_MARK: usize = 48;

/// A mark's index, and the states under it.
pub type Anchor = (u64, StateTree);

/// The way to an anchor, as far as a follower's sensors are concerned.
#[derive(Debug, Clone)]
pub struct Leg {
    /// The index of the anchor's mark.
    pub end: u64,
    /// The sensors' states there.
    pub states: Vec<SensorState>,
    siblings: Vec<Option<Hash>>,
    /// All their entries on the way, by index, if the caller has them. Below the floor that saves borrowing every piece.
    pub entries: Option<Vec<Dated>>,
}

impl Leg {
    /// One without its entries.
    pub fn to((end, tree): &Anchor, sensors: &[SensorId]) -> Self {
        let states = sensors.iter().map(|&sensor| tree.get(sensor)).collect();
        Self { end: *end, states, siblings: tree.siblings(sensors), entries: None }
    }
}

/// What a follower asks for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Interest {
    /// One at least, by rising id.
    pub sensors: Vec<SensorId>,
    /// The index after its cursor's mark.
    pub from: u64,
    /// It needs no steps of log time before this index.
    pub start: u64,
    /// How closely it needs them from there on.
    pub steps: Steps,
    /// The update ends with the round in which it reaches about so many rows.
    pub limit: usize,
}

impl Reader {
    /// The newest mark's.
    pub fn newest_anchor(&self) -> Result<Anchor, ReadError> {
        let view = self.shared.view.lock();
        Ok((view.state.mark.as_ref().ok_or(NotSealed)?.0, view.state.sensors.clone()))
    }

    /// What opens a cursor at an anchor, or else at the log's first mark.
    pub fn opening(&self, sensors: &[SensorId], anchor: Option<&Anchor>) -> Result<Update, ReadError> {
        let index =
            anchor.map(|(index, _)| *index).or(self.shared.view.lock().first_mark).ok_or(NotSealed)?;
        let states = anchor.map(|(_, tree)| States {
            whole: sensors.iter().map(|&sensor| tree.get(sensor)).collect(),
            unchained: Vec::new(),
            siblings: tree.siblings(sensors),
        });
        Ok(Update { states, ..self.with_marks(&mut self.lookup(), 0, &[index])? })
    }

    /// The update that leads to an anchor, or toward it. If it gets as far as the mark of `fresh`, it has that nonce's steps.
    pub fn update(
        &self,
        interest: &Interest,
        Leg { end: anchor, states, siblings, entries: given }: &Leg,
        fresh: Option<&FreshProof>,
    ) -> Result<Update, ReadError> {
        let (&Interest { ref sensors, from, start, steps, limit }, lookup) = (interest, &mut self.lookup());
        if from > *anchor || self.shared.view.lock().first_mark.is_none_or(|first| from <= first) {
            return Err(NotSealed);
        }
        let (span, steps_end) = match from < self.floor() {
            true => (BORROWED_SPAN_MAX, from.max(start).saturating_add(BORROWED_SPAN_MAX)),
            false => (SPAN_MAX / sensors.len() as u64, u64::MAX),
        };
        let active = sensors.iter().zip(states).filter(|(_, state)| state.index >= from);
        let active = Vec::from_iter(active.map(|(sensor, _)| *sensor));
        let first_among = |indices: Range<u64>, limit| match given {
            Some(all) => {
                let mut own = all.iter().filter(|it| indices.contains(&it.index));
                let first = Vec::from_iter(own.by_ref().take(limit).cloned());
                Ok((first, own.next().map_or(indices.end, |it| it.index)))
            }
            None => self.merged(&active, indices.start..indices.end.min(indices.start + span), limit),
        };
        let (mut entries, mut end) = first_among(from..anchor + 1, limit)?;
        let (last, _) = lookup.first_mark(end - 1..anchor + 1).ok_or_else(|| lookup.failure())?;
        let most = (limit.div_ceil(ROWS_PER_MARK), steps_end);
        let steps = steps_of_time(lookup, steps, from.max(start), last, most);
        let (mut marks, last) = steps.ok_or_else(|| lookup.failure())?;
        while end < last {
            let rest = first_among(end..last, usize::MAX)?;
            entries.extend(rest.0);
            end = rest.1;
        }
        entries.retain(|it| it.index < last);
        entries.sort_by_key(|it| it.entry.sensor());
        let rows_of = |&sensor: &SensorId| {
            let later = &entries[entries.partition_point(|it| it.entry.sensor() < sensor)..];
            Rows::new(&later[..later.partition_point(|it| it.entry.sensor() == sensor)])
        };

        let fresh = fresh.filter(|proof| (from..=last).contains(&proof.mark.index));
        marks.extend(fresh.map(|proof| proof.mark.index).into_iter().chain([last]));
        let unchained = states.iter().filter(|state| state.index == 0);
        Ok(Update {
            rows: sensors.iter().map(rows_of).collect(),
            states: (last == *anchor).then(|| States {
                whole: Vec::new(),
                unchained: unchained.map(|state| state.last).collect(),
                siblings: siblings.clone(),
            }),
            nonce: fresh.map(|proof| (proof.mark.index, proof.steps.clone())),
            ..self.with_marks(lookup, from, &Vec::from_iter(marks.split_off(&from)))?
        })
    }

    /// The first `limit` of these sensors' entries among some indices, or as many as bounded work finds, and the index to go on from.
    fn merged(
        &self,
        sensors: &[SensorId],
        mut indices: Range<u64>,
        limit: usize,
    ) -> Result<(Vec<Dated>, u64), ReadError> {
        let mut entries = Vec::new();
        for &sensor in sensors {
            let run = self.dated(sensor, indices.clone(), limit)?;
            entries.extend(run.entries);
            entries.sort_by_key(|it| it.index);
            indices.end = run.next.min(entries.get(limit).map_or(u64::MAX, |it| it.index));
            entries.retain(|it| it.index < indices.end);
        }
        Ok((entries, indices.end))
    }

    /// An update with these marks and nothing else, for one who knows the log up to an index.
    fn with_marks(&self, lookup: &mut Lookup, known: u64, indices: &[u64]) -> Result<Update, ReadError> {
        let seal = self.seal().ok_or(NotSealed)?;
        let mut read = || {
            // Below the floor, the hashes come with the pieces that they lead to.
            for index in known.checked_sub(1).iter().chain(indices).copied().filter(|&it| it < self.floor()) {
                lookup.proven(index..index + 1, seal.head.size)?;
            }
            let proof = merkle::extension_proof(known, indices, seal.head.size, |it| lookup.subtree(it))?;
            let mark = |&index: &u64| {
                lookup.skim(index / PIECE_ENTRIES, SensorId::LEDGER)?.into_iter().find(|(at, _)| *at == index)
            };
            Some((indices.iter().map(mark).collect::<Option<_>>()?, proof))
        };
        let (marks, proof) = read().ok_or_else(|| lookup.failure())?;
        Ok(Update { rows: Vec::new(), marks, proof, seal, states: None, nonce: None })
    }
}

/// The fewest marks that show how log time has moved from an index to the mark at `last`, and the mark that they lead to. That
/// is an earlier one if it would take more than `most`, or a step from `until` on.
fn steps_of_time(
    lookup: &mut Lookup,
    steps: Steps,
    from: u64,
    last: u64,
    (most, until): (usize, u64),
) -> Option<(BTreeSet<u64>, u64)> {
    let mut marks = BTreeSet::new();
    if from > last {
        return Some((marks, last));
    }
    let time_at = |lookup: &mut Lookup, index| Some(lookup.first_mark(index..index + 1)?.1.time);
    let (mut at, end) = (lookup.first_mark(from..last + 1)?.1.previous?, time_at(lookup, last)?);
    for _ in 0..most {
        if at >= until {
            break;
        }
        marks.insert(at);
        let time = time_at(lookup, at)?;
        if steps.spans(time, end) {
            return Some((marks, last));
        }
        let is_too_far = |mark: &Mark| !steps.spans(time, mark.time);
        let (beyond, mark) = lookup.first_mark_that(at + 1..last + 1, is_too_far)??;
        at = mark.previous.filter(|&previous| previous > at).unwrap_or(beyond);
    }
    Some((marks, at))
}
