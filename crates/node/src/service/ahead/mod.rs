//! Keeping the [index](index::Index) of readings that were dated far ahead, so that a search by the gauge's clock finds them.
//!
//! It is derived from the sealed log, away from the protocol's thread, and outlasts the entries that the node drops. A file
//! spares the next start all but the last minutes. If that is missing, damaged or of another log, the log is read again.

mod index;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use tidewatch_client::api::Ahead;
use tidewatch_proof::SensorId;
use tidewatch_store::{ReadError, Reader};
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::index::{Index, Pass};
use super::Api;

const FILE: &str = "ahead";
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// One step reads so many pieces from the disk, and is followed by a rest so many times as long.
const STEP_PIECES: usize = 32;
const REST: u32 = 4;
/// The file is written once it would spare a start so many entries, and so seldom at most.
const SAVE_ENTRIES: u64 = 1 << 14;
const SAVE_EVERY: Duration = Duration::from_secs(600);
/// The archives may hold terabytes. So they are read only for so long after a question that needs them.
const BORROW_FOR: Duration = Duration::from_secs(60);
/// How long a question waits for an index that is behind.
pub(crate) const WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Indexer {
    index: watch::Sender<Index>,
    /// When a question last found the index behind.
    missed_at: watch::Sender<Option<Instant>>,
    is_missed: Notify,
}

impl Indexer {
    /// Where a sensor has such readings with these dates below an index, as far as is known by the deadline.
    pub(crate) async fn find(
        &self,
        sensor: SensorId,
        dates: RangeInclusive<u64>,
        to: u64,
        deadline: Instant,
    ) -> Ahead {
        if !self.index.borrow().covers(to) {
            self.missed_at.send_replace(Some(Instant::now()));
            self.is_missed.notify_one();
            let mut index = self.index.subscribe();
            _ = timeout_at(deadline, async { index.wait_for(|it| it.covers(to)).await.is_ok() }).await;
        }
        let index = self.index.borrow();
        Ahead { places: index.places(sensor, &dates, to), is_whole: index.covers(to) }
    }
}

/// Follows the log for ever.
pub(crate) async fn keep(api: Arc<Api>) {
    let Indexer { index, missed_at, is_missed } = &api.ahead;
    while !api.bridge.is_serving() {
        _ = timeout(LOOK_EVERY, is_missed.notified()).await;
    }
    index.send_replace(on_disk(&api, load).await.flatten().unwrap_or_default());
    let progress = || {
        let index = index.borrow();
        (index.next, index.unread.clone())
    };
    let (mut saved, mut save_at) = (progress(), Instant::now());
    let (mut newer, mut older) = (Pass::from(saved.0), Pass::from(saved.1.start));
    loop {
        let (began, floor) = (Instant::now(), api.log.floor());
        if newer.next < floor {
            index.send_modify(|it| it.skip_to(floor));
            (newer, older) = (Pass::from(floor), Pass::from(progress().1.start));
        }
        let before = (newer.next, older.next);
        if newer.next < api.log.size() {
            step(&api, &mut newer, false).await;
        }
        let is_wanted = missed_at.borrow().is_some_and(|at| at.elapsed() < BORROW_FOR);
        if is_wanted
            && !progress().1.is_empty()
            && let Some(ReadError::Archived(want)) = step(&api, &mut older, true).await
            && api.archives.borrow_in_turn(want).await
        {
            step(&api, &mut older, true).await;
        }
        let is_behind = newer.next > before.0 && newer.next + SAVE_ENTRIES < api.log.size()
            || older.next > before.1 && !progress().1.is_empty();
        let (worked, now) = (began.elapsed(), progress());
        let is_due = now.0 + now.1.start >= saved.0 + saved.1.start + SAVE_ENTRIES
            && began >= save_at + if is_behind { SAVE_EVERY } else { Duration::ZERO };
        // The next start could not tie an older file to the log, or would read the archives again.
        let is_urgent =
            saved.0 <= floor && floor > 0 && now.0 > floor || now.1.is_empty() != saved.1.is_empty();
        if is_due || is_urgent {
            // A failure costs only time, at the next start.
            _ = on_disk(&api, save).await;
            (saved, save_at) = (now, began + SAVE_EVERY);
        }
        if is_behind {
            sleep(LOOK_EVERY.min(worked * REST)).await;
        } else {
            _ = timeout(LOOK_EVERY, is_missed.notified()).await;
        }
    }
}

/// Goes on with a pass, and tells what has stopped it early.
async fn step(api: &Arc<Api>, pass: &mut Pass, is_of_unread: bool) -> Option<ReadError> {
    let mut own = std::mem::replace(pass, Pass::from(u64::MAX));
    let read = move |api: &Api| {
        let failure = (0..STEP_PIECES).try_for_each(|_| read_piece(&api.log, &mut own)).err();
        (own, failure)
    };
    let (read, failure) = on_disk(api, read).await?;
    *pass = read;
    api.ahead.index.send_modify(|index| index.absorb(pass, is_of_unread));
    failure
}

fn read_piece(log: &Reader, pass: &mut Pass) -> Result<(), ReadError> {
    let (entries, first_mark) = (log.rest_of_piece(pass.next)?, log.first_mark());
    entries.into_iter().for_each(|(index, entry)| pass.take(index, entry, first_mark));
    Ok(())
}

/// `None` if the node is stopping.
async fn on_disk<T: Send + 'static>(
    api: &Arc<Api>,
    work: impl FnOnce(&Api) -> T + Send + 'static,
) -> Option<T> {
    let (_turn, own) = (api.chores_turn.lock().await, api.clone());
    spawn_blocking(move || work(&own)).await.ok()
}

fn load(api: &Api) -> Option<Index> {
    let bytes = fs::read(api.data.join(FILE)).ok()?;
    let (_, body) =
        bytes.split_first_chunk().filter(|(hash, body)| blake3::hash(body).as_bytes() == *hash)?;
    let index: Index = borsh::from_slice(body).ok()?;
    let (_, last) = api.log.rest_of_piece(index.next.checked_sub(1)?).ok()?.into_iter().next()?;
    (last.leaf() == index.last_leaf).then_some(index)
}

fn save(api: &Api) -> io::Result<()> {
    let body = borsh::to_vec(&*api.ahead.index.borrow())?;
    tidewatch_disk::durable::replace(
        &api.data.join(FILE),
        &[blake3::hash(&body).as_bytes(), &body[..]].concat(),
    )
}
