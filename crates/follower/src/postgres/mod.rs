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
use tokio_postgres::error::DbError;

pub use self::database::Database;
use self::rows::Rows;
use crate::blocking::blocking;
use crate::follow::trouble::Trouble;
use crate::follow::{FollowError, Notify};

const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A connection on which one step takes longer is given up. So an older transaction of a feed is dead, and its lock is freed.
const PATIENCE: Duration = Duration::from_secs(30);
/// A connection's transactions grow from one entry up to so many bytes of rows, and shrink if their further entries
/// cost more than [`QUICK`]. What even one entry costs, on a long link or with a slow standby, no smaller one would save.
const BATCH_BYTES_MAX: usize = 4 << 20;
const QUICK: Duration = Duration::from_secs(5);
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
    #[error("{0}")]
    Unreached(String),
    #[error("it refuses {0}: {1}. Mend that in the database, and the feed goes on from there")]
    Refused(String, String),
    #[error("it does not answer")]
    Silent(#[from] tokio::time::error::Elapsed),
    #[error("another feed has moved the place in `tidewatch_feed`")]
    Overtaken,
    #[error("its tables are gone or have no place: restore them, or drop all three and start the feed again")]
    Emptied,
    #[error("{0}")]
    Unfit(&'static str),
}

/// What outlasts a connection.
#[derive(Default)]
struct Past {
    trouble: Trouble,
    has_found_tables: bool,
    /// Whether rows have been refused, and none has been stored since.
    is_refused: bool,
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
/// It ends only if the database is unfit, as another valley's is. It waits through all else, and tells why.
pub async fn feed(reader: Reader, database: Database, options: FollowOptions, notify: Notify) -> FollowError {
    let mut past = Past::default();
    loop {
        let Err(lapse) = session(&reader, &database, options, &notify, &mut past).await;
        past.is_refused |= matches!(lapse, Lapse::Refused(..));
        match lapse {
            Lapse::Unfit(why) => return FollowError::Postgres(why),
            lapse => past.trouble.tell(&notify, format!("readings wait for PostgreSQL: {lapse}")),
        }
        sleep(RETRY_AFTER).await;
    }
}

async fn session(
    reader: &Reader,
    database: &Database,
    options: FollowOptions,
    notify: &Notify,
    past: &mut Past,
) -> Result<Infallible, Lapse> {
    let (mut client, _connection) = database.connect().await.map_err(Lapse::Unreached)?;
    let place = timeout(PATIENCE, open(&mut client, reader, !past.has_found_tables)).await??;
    past.has_found_tables = true;
    let (held, seal) = place.held.unwrap_or_default();
    seal.iter().for_each(|seal| reader.recall_seal(seal));
    let options = FollowOptions { from: place.next.or(options.from), ..options };
    let follower = Follower::new(reader.clone(), options).resuming(held, None);
    let (pages, mut read) = mpsc::channel(PAGES_MAX);
    let write = async {
        let (mut stored, mut bytes_max, mut rest) = (place.next, 0, None);
        let mut least = Duration::ZERO;
        loop {
            if rest.is_none() {
                rest = timeout(CHECK_EVERY, read.recv()).await.ok().flatten();
            }
            let Some(mut batch) = rest.take() else {
                // A pooler may run a prepared statement on another connection than the one that has it.
                let row = timeout(PATIENCE, client.query_typed_opt("select next from tidewatch_feed", &[]))
                    .await??;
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
            (batch, rest) = batch.split(bytes_max);
            let (next, bytes, began) = (batch.place.next, batch.len(), Instant::now());
            let is_smallest = batch.rows.indices().is_none_or(|(first, last)| first == last);
            timeout(PATIENCE, commit(&mut client, stored, batch)).await??;
            let took = began.elapsed();
            (stored, least) = (next, if is_smallest { took } else { least.min(took) });
            bytes_max =
                if took < least + QUICK { bytes_max.max(2 * bytes).min(BATCH_BYTES_MAX) } else { bytes / 2 };
            past.is_refused &= bytes == 0;
            if !past.is_refused && past.trouble.end() {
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
    // The server's own timeouts do not end a `COPY` that waits for its rows. This fails only if the role may not do it.
    let dead = format!(
        "select pg_terminate_backend(pid) from pg_stat_activity join pg_locks using (pid) \
         where relation = to_regclass('tidewatch_feed') and datname = current_database() and usename = session_user \
         and application_name = current_setting('application_name') and wait_event = 'ClientRead' \
         and xact_start < now() - interval '{} s'",
        PATIENCE.as_secs()
    );
    client.batch_execute(&dead).await.ok();
    let (work, network) = (begin(client).await?, hex::encode(reader.roster().params().network));
    // A role that may only write must not be asked to create anything.
    if work.query_one("select to_regclass('tidewatch_feed') is null", &[]).await?.try_get(0)? {
        if !may_create {
            return Err(Lapse::Emptied);
        }
        let encoding = work.query_one("select current_setting('server_encoding')", &[]).await?;
        if !["UTF8", "SQL_ASCII"].contains(&encoding.try_get(0)?) {
            return Err(Lapse::Unfit(
                "its encoding cannot hold every gauge's name: make one with `createdb -E UTF8 -T template0`",
            ));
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
    let indices = rows.indices();
    let store = async {
        for (statement, csv) in rows.copies() {
            let mut copy = std::pin::pin!(work.copy_in::<_, Bytes>(statement).await?);
            copy.send(csv.into()).await?;
            copy.finish().await?;
        }
        work.commit().await
    };
    store.await.map_err(|error| match indices.filter(|_| error.as_db_error().is_some_and(is_refusal)) {
        Some((first, last)) if first == last => {
            Lapse::Refused(format!("the entry at index {first}"), database::explain(&error))
        }
        Some(_) => Lapse::Refused("an entry".into(), database::explain(&error)),
        None => error.into(),
    })
}

/// Whether it is about what was sent, and not about a shutdown or a timeout.
fn is_refusal(error: &DbError) -> bool {
    !error.code().code().starts_with("57")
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
        self.rows.extend(next.rows);
        self.place = next.place;
    }

    /// Its first part, of about so many bytes, and any rest.
    fn split(mut self, bytes_max: usize) -> (Self, Option<Self>) {
        let rows = self.rows.take_first(bytes_max);
        match self.rows.indices() {
            Some((next, _)) => {
                (Self { rows, place: Place { next: Some(next), ..self.place.clone() } }, Some(self))
            }
            None => (Self { rows, ..self }, None),
        }
    }
}
