//! A light follower's place in the log, and the check of each update.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{States, Steps, Update};
use crate::merkle::{self, Frontier};
use crate::{Dated, Error, Hash, LogTime, Mark, NonceStep, Result, SensorId, SensorState, StateTree};

/// The log up to a mark, as far as some sensors are concerned. Its checks leave the seal itself to the caller.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    tree: Frontier,
    time: LogTime,
    /// By rising id.
    sensors: Vec<(SensorId, SensorState)>,
}

/// Some sensors' part of a stretch of the log.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Extract {
    /// The stretch's first index.
    pub from: u64,
    /// The log time before it.
    pub time_before: LogTime,
    /// All their entries in it, with zeros for signatures, and some of its marks, in the log's order. A mark ends it.
    pub entries: Vec<Dated>,
}

impl Cursor {
    /// The cursor at an opening's mark. The sensors' ids must rise.
    pub fn open(sensors: &[SensorId], opening: &Update) -> Result<Self> {
        let (tree, mut marks) = sealed_marks(&Frontier::default(), opening)?;
        let (_, mark) = marks.pop().ok_or(Error::WrongMark)?;
        let blank = sensors.iter().map(|&sensor| (sensor, SensorState::default()));
        let mut cursor = Self { tree, time: mark.time, sensors: blank.collect() };
        // All chains begin at the log's first mark.
        if mark.previous.is_some() {
            let states = opening.states.as_ref().ok_or(Error::WrongState)?;
            for ((_, own), whole) in cursor.sensors.iter_mut().zip(&states.whole) {
                *own = *whole;
            }
            cursor.prove(states, &mark)?;
        }
        Ok(cursor)
    }

    /// The first index after its mark.
    pub fn next(&self) -> u64 {
        self.tree.size()
    }

    /// Its mark's log time.
    pub fn time(&self) -> LogTime {
        self.time
    }

    /// The root of the log up to there.
    pub fn root(&self) -> Hash {
        self.tree.root()
    }

    /// The tree that has that root.
    pub fn tree(&self) -> &Frontier {
        &self.tree
    }

    /// Its sensors.
    pub fn sensors(&self) -> impl Iterator<Item = SensorId> {
        self.sensors.iter().map(|(sensor, _)| *sensor)
    }

    /// The cursor after an update, and what that has brought. Log time may leap before the index `start`.
    ///
    /// **The entries are proved only if the update has [`Update::states`],** and those of earlier updates with them.
    pub fn after(&self, update: &Update, start: u64) -> Result<(Self, Extract)> {
        self.after_steps(update, start, Steps::Coarse)
    }

    /// The same, for a follower that has asked for these steps of log time.
    pub fn after_steps(&self, update: &Update, start: u64, steps: Steps) -> Result<(Self, Extract)> {
        let (tree, marks) = sealed_marks(&self.tree, update)?;
        let mut cursor = Self { tree, ..self.clone() };
        let (mut previous, mut entries) = (self.next().checked_sub(1), Vec::new());
        for ((index, mark), (_, entry)) in marks.iter().zip(&update.marks) {
            if *index >= start && mark.previous != previous && !steps.spans(cursor.time, mark.time) {
                return Err(Error::WrongMark);
            }
            previous = Some(*index);
            cursor.time = mark.time;
            entries.push(Dated { index: *index, time: mark.time, entry: entry.clone() });
        }
        for ((sensor, state), rows) in cursor.sensors.iter_mut().zip(&update.rows) {
            let rows = rows.decode().ok_or(Error::Entry("a row is cut short or malformed"))?;
            *state = state.after_all(*sensor, self.next()..cursor.tree.size(), &rows)?;
            entries.extend(rows);
        }
        if let Some((states, (_, mark))) = update.states.as_ref().zip(marks.last()) {
            cursor.prove(states, mark)?;
        }
        entries.sort_by_key(|it| it.index);
        Ok((cursor, Extract { from: self.next(), time_before: self.time, entries }))
    }

    fn prove(&mut self, states: &States, mark: &Mark) -> Result<()> {
        let unchained = self.sensors.iter_mut().filter(|(_, state)| state.index == 0);
        for ((_, state), last) in unchained.zip(&states.unchained) {
            state.last = *last;
        }
        let root = StateTree::root_by_siblings(&self.sensors, &states.siblings);
        (root == Some(mark.state)).then_some(()).ok_or(Error::WrongState)
    }
}

impl Extract {
    /// The first index after the stretch.
    pub fn end(&self) -> u64 {
        self.entries.last().map_or(self.from, |last| last.index + 1)
    }

    /// Leaves out all that is before an index.
    pub fn skip_to(&mut self, index: u64) {
        let count = self.entries.partition_point(|it| it.index < index);
        let last_mark = self.entries.drain(..count).rfind(|it| it.entry.is_mark());
        self.time_before = last_mark.map_or(self.time_before, |mark| mark.time);
        self.from = self.from.max(index);
    }
}

impl Update {
    /// Its mark that holds this nonce, with that mark's index. That counts only once a cursor has taken the update.
    pub fn holder_of(&self, nonce: &Hash) -> Option<(u64, Mark)> {
        let (index, steps) = self.nonce.as_ref()?;
        let mark = self.marks.iter().find(|(at, _)| at == index)?.1.mark()?;
        NonceStep::lead_to(nonce, steps, &mark).then_some((*index, mark))
    }
}

/// An update's marks, and the log up to the last, if they and the `known` log are under its seal.
fn sealed_marks(known: &Frontier, update: &Update) -> Result<(Frontier, Vec<(u64, Mark)>)> {
    let leaves = Vec::from_iter(update.marks.iter().map(|(index, entry)| (*index, entry.leaf())));
    let head = &update.seal.head;
    let tree = merkle::extend(known, &leaves, &update.proof, head.size, &head.root);
    let marks = update.marks.iter().map(|(index, entry)| Some((*index, entry.mark()?)));
    Ok((tree.ok_or(Error::NotIncluded)?, marks.collect::<Option<_>>().ok_or(Error::WrongMark)?))
}
