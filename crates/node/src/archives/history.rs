//! One sensor's history below the floor, which an archive finds without reading the other sensors' entries.

use std::ops::Range;
use std::sync::Arc;

use tidewatch_client::api::Side;
use tidewatch_proof::{Point, Run, SensorId, StateTree};

use super::Archives;
use super::remote::{Answer, Remote};
use crate::failure::Failure;

impl Archives {
    /// The states of a snapshot on one side of a point, and their mark's index. They are verified.
    pub(crate) async fn states(&self, point: Point, side: Side) -> Result<Option<(u64, StateTree)>, Failure> {
        let is_after = side == Side::After;
        let ask = |remote: Arc<Remote>| async move {
            let Some(size) = remote.around(point).await?[usize::from(is_after)] else { return Ok(None) };
            let (_, snapshot) = remote.snapshot(&self.roster(), size).await?;
            let (index, mark) = (snapshot.before.size(), snapshot.entries[0].mark());
            if mark.is_none_or(|mark| point.is_before(index, &mark) != is_after) {
                return Err("gives a snapshot from another place".into());
            }
            Ok((index < self.log.size()).then(|| (index, StateTree::from_iter(snapshot.sensors))))
        };
        self.ask_in_turn(self.remotes(), ask).await
    }

    /// How many the roster names, which is how many attempts it takes to begin with each.
    pub(crate) fn count(&self) -> usize {
        self.remotes().len()
    }

    /// An archive's word. A client that finds it false makes another `attempt`, which begins with another archive.
    pub(crate) async fn run(
        &self,
        sensor: SensorId,
        indices: Range<u64>,
        limit: usize,
        attempt: u64,
    ) -> Result<Run, Failure> {
        let indices = &indices;
        let ask = |remote: Arc<Remote>| async move {
            remote.run(sensor, indices, limit, self.log.first_mark()).await
        };
        self.ask_in_turn(self.remotes_for(attempt), ask).await
    }

    /// An archive's word on which of these indices has a sensor's number.
    pub(crate) async fn index_of(
        &self,
        sensor: SensorId,
        number: u64,
        indices: Range<u64>,
        attempt: u64,
    ) -> Result<u64, Failure> {
        let indices = &indices;
        let ask = |remote: Arc<Remote>| async move {
            let index = remote.index(sensor, number).await.filter(|index| indices.contains(index));
            index.ok_or_else(|| format!("does not give the entry with number {number}"))
        };
        self.ask_in_turn(self.remotes_for(attempt), ask).await
    }

    fn remotes_for(&self, attempt: u64) -> Vec<Arc<Remote>> {
        let mut remotes = self.remotes();
        let first = attempt.checked_rem(remotes.len() as u64).unwrap_or(0);
        remotes.sort_by_key(|remote| remote.record.name.clone());
        remotes.rotate_left(first as usize);
        remotes
    }

    pub(super) async fn ask_in_turn<T, F>(
        &self,
        remotes: Vec<Arc<Remote>>,
        ask: impl Fn(Arc<Remote>) -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Answer<T>>,
    {
        let (_turn, mut why) = (self.searchers.acquire().await, "the roster names none".into());
        for remote in remotes {
            match ask(remote.clone()).await {
                Ok(answer) => return Ok(answer),
                Err(trouble) => why = format!("archive {:?} {trouble}", remote.record.name),
            }
        }
        Err(Failure::unavailable(format!("that part of the log is in the archives, and {why}")))
    }
}
