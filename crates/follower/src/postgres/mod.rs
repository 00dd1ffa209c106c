//! The log's readings in PostgreSQL, each exactly once.
//!
//! The database holds the feed's place, and each transaction moves that together with its rows, and only from where the
//! feed believes it to be. Each connection begins by reading the place. So a kill of either side, a lost answer to a
//! commit, a restored backup and a second feed all come to the same: the feed goes on from what the database has.

mod database;
mod rows;

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures_util::SinkExt;
use tidewatch_client::{Event, FollowOptions, Follower, Reader, Stale};
use tidewatch_proof::{Entry, Head, Seal};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tokio_postgres::Client;

pub use self::database::Database;
use self::rows::Rows;
use crate::blocking::blocking;
use crate::follow::trouble::Trouble;
use crate::follow::{FollowError, Notify};

const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A connection on which one step takes longer is given up. The server does the same, to free a frozen feed's lock.
const PATIENCE: Duration = Duration::from_secs(30);
/// Transactions grow, up to so many bytes of rows, while each takes less than [`QUICK`].
const BATCH_BYTES_MAX: usize = 4 << 20;
const QUICK: Duration = Duration::from_secs(1);
/// Pages of the log that wait in memory for the database.
const PAGES_MAX: usize = 16;
/// A stretch that has no reading is worth no transaction until it is this long.
const EMPTY_ENTRIES_MAX: u64 = 1_024;
/// How often an idle feed asks for the place, to learn of a database that has restarted or gone back.
const CHECK_EVERY: Duration = Duration::from_secs(2);

/// Why a connection was given up.
#[derive(Debug, thiserror::Error)]
enum Lapse {
    #[error("{}", database::explain(.0))]
    Database(#[from] tokio_postgres::Error),
    #[error("it does not answer")]
    Silent(#[from] tokio::time::error::Elapsed),
    #[error("another feed has moved the place in `tidewatch_feed`")]
    Overtaken,
    #[error("its tables are gone or have no place: restore them, or drop all three and start the feed again")]
    Emptied,
    #[error("{0}")]
    Unfit(&'static str),
}

/// The row of `tidewatch_feed`.
#[derive(Clone, Default)]
struct Place {
    /// The first index that is not stored, once a feed has begun.
    next: Option<u64>,
    /// What the log must pass through, and what shows that to nodes which have forgotten it.
    held: Option<(Option<Head>, Option<Seal>)>,
}

/// Rows, and the place after them.
struct Batch {
    rows: Rows,
    place: Place,
}

/// Feeds the database for ever. It begins at `options.from` if the database has no place yet.
///
/// It ends only if the database is another valley's. It waits through all else, and tells why.
pub async fn feed(reader: Reader, database: Database, options: FollowOptions, notify: Notify) -> FollowError {
    let (mut trouble, mut may_create) = (Trouble::default(), true);
    loop {
        let Err(lapse) = session(&reader, &database, options, &notify, &mut trouble, &mut may_create).await;
        match lapse {
            Lapse::Unfit(why) => return FollowError::Postgres(why),
            lapse => trouble.tell(&notify, format!("readings wait for PostgreSQL: {lapse}")),
        }
        sleep(RETRY_AFTER).await;
    }
}

async fn session(
    reader: &Reader,
    database: &Database,
    options: FollowOptions,
    notify: &Notify,
    trouble: &mut Trouble,
    may_create: &mut bool,
) -> Result<Infallible, Lapse> {
    let (mut client, _connection) = timeout(PATIENCE, database.connect()).await??;
    let place = timeout(PATIENCE, open(&mut client, reader, *may_create)).await??;
    *may_create = false;
    let (held, seal) = place.held.unwrap_or_default();
    seal.iter().for_each(|seal| reader.recall_seal(seal));
    let options = FollowOptions { from: place.next.or(options.from), ..options };
    let follower = Follower::new(reader.clone(), options).resuming(held, None);
    let (pages, mut read) = mpsc::channel(PAGES_MAX);
    let write = async {
        let (mut stored, mut bytes_max) = (place.next, 0);
        loop {
            let Ok(Some(mut batch)) = timeout(CHECK_EVERY, read.recv()).await else {
                let row =
                    timeout(PATIENCE, client.query_opt("select next from tidewatch_feed", &[])).await??;
                if row.map(|it| it.try_get(0)).transpose()? != Some(stored.map(|it| it as i64)) {
                    return Err(Lapse::Overtaken);
                }
                continue;
            };
            while Batch::len(&batch) < bytes_max
                && let Ok(more) = read.try_recv()
            {
                batch.extend(more);
            }
            let (next, began) = (batch.place.next, Instant::now());
            timeout(PATIENCE, commit(&mut client, stored, batch)).await??;
            stored = next;
            bytes_max = if began.elapsed() < QUICK { BATCH_BYTES_MAX.min(2 * bytes_max + 1_000) } else { 0 };
            if trouble.end() {
                notify("PostgreSQL takes readings again".into());
            }
        }
    };
    tokio::select! { lapse = write => lapse, never = read_log(follower, reader, pages, notify) => never }
}

/// Turns the log into batches. The first is empty, and only claims the place at which a new feed begins.
async fn read_log(mut follower: Follower, reader: &Reader, pages: mpsc::Sender<Batch>, notify: &Notify) -> ! {
    let (mut sent, mut entries): (Option<u64>, (u64, Vec<Entry>)) = Default::default();
    let mut trouble = Trouble::default();
    loop {
        let (roster, (from, page), next) =
            (reader.roster(), std::mem::take(&mut entries), follower.position());
        let rows = if page.is_empty() {
            Rows::default()
        } else {
            blocking(move || Rows::of(&roster, from, &page)).await
        };
        if !rows.is_empty() || next > sent.map(|it| it + EMPTY_ENTRIES_MAX) {
            let place = Place { next, held: Some((follower.held(), follower.newest_seal())) };
            pages.send(Batch { rows, place }).await.ok();
            sent = next;
        }
        match follower.next().await {
            Event::Entries { from, entries: page, .. } => entries = (from, page),
            Event::Stale(why @ Stale::Forked(_)) => notify(format!(
                "PostgreSQL gets no more readings, since {why}. After a restore of the valley, set the database back as \
                 docs/exports.md says"
            )),
            Event::Stale(why) => {
                trouble.tell(notify, format!("PostgreSQL may lack the newest readings: {why}"))
            }
            Event::Fresh if trouble.end() => notify("the feed of PostgreSQL has read the whole log".into()),
            _ => {}
        }
    }
}

/// Makes the tables unless they are there, and reads the place.
///
/// A backup is restored into a database without tables, and new ones would make that fail. So a run makes them only once.
async fn open(client: &mut Client, reader: &Reader, may_create: bool) -> Result<Place, Lapse> {
    let (work, network) = (begin(client).await?, hex::encode(reader.roster().params().network));
    // A role that may only write must not be asked to create anything.
    if work.query_one("select to_regclass('tidewatch_feed') is null", &[]).await?.try_get(0)? {
        if !may_create {
            return Err(Lapse::Emptied);
        }
        work.batch_execute(include_str!("tables.sql")).await?;
        work.execute("insert into tidewatch_feed (network) values ($1)", &[&network]).await?;
    }
    let rows = work.query("select network, next, held from tidewatch_feed", &[]).await?;
    work.commit().await?;
    let damaged = || Lapse::Unfit("`tidewatch_feed` is damaged: drop the three tables, to fill them anew");
    let row = match &rows[..] {
        [] => return Err(Lapse::Emptied),
        [row] => row,
        _ => return Err(damaged()),
    };
    if row.try_get::<_, &str>(0)? != network {
        return Err(Lapse::Unfit(
            "its tables are of another valley: give this one its own database or schema",
        ));
    }
    let next = row.try_get::<_, Option<i64>>(1)?.map(u64::try_from).transpose().map_err(|_| damaged())?;
    let held =
        row.try_get::<_, Option<&[u8]>>(2)?.map(borsh::from_slice).transpose().map_err(|_| damaged())?;
    Ok(Place { next, held })
}

/// Stores the batch, unless the place is no longer `stored`.
async fn commit(client: &mut Client, stored: Option<u64>, Batch { rows, place }: Batch) -> Result<(), Lapse> {
    let work = begin(client).await?;
    let [stored, next] = [stored, place.next].map(|index| index.map(|it| it as i64));
    let held = place.held.map(|it| borsh::to_vec(&it).expect("writing to memory cannot fail"));
    let moving = "update tidewatch_feed set next = $1, held = $2 where next is not distinct from $3";
    if work.execute(moving, &[&next, &held, &stored]).await? != 1 {
        return Err(Lapse::Overtaken);
    }
    for (statement, csv) in rows.copies() {
        let mut copy = std::pin::pin!(work.copy_in::<_, Bytes>(statement).await?);
        copy.send(csv.into()).await?;
        copy.finish().await?;
    }
    Ok(work.commit().await?)
}

async fn begin(client: &mut Client) -> Result<tokio_postgres::Transaction<'_>, tokio_postgres::Error> {
    let (work, ms) = (client.transaction().await?, PATIENCE.as_millis());
    let limits =
        format!("set local statement_timeout = {ms}; set local idle_in_transaction_session_timeout = {ms}");
    work.batch_execute(&limits).await?;
    Ok(work)
}

impl Batch {
    fn len(&self) -> usize {
        self.rows.len()
    }

    fn extend(&mut self, next: Self) {
        self.rows.extend(&next.rows);
        self.place = next.place;
    }
}
