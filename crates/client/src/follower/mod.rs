//! Holding the log without voting, and without trusting the node that it comes from.
//!
//! Proofs show that entries are right, but not that they are all there is: a liar can feed true seals
//! of an hour ago at the usual pace. So the follower also has nonces sealed. Once it has read as far as a nonce's
//! mark, its view is complete **as of the moment at which it drew that nonce**. Only its own clocks are involved.
//!
//! It reports no entry of an epoch whose roster it lacks. The old keys may still verify the seals, but its owner goes by the
//! roster in choosing sensors and in judging officers' statements.

mod held;
mod light;
mod paging;
mod prover;
mod sounding;
mod view;
mod whole;

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use futures_util::stream::BoxStream;
use tidewatch_proof::{Cursor, Entry, Extract, Head, NodeId, Round, Seal, SensorId, Steps};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use self::held::Held;
pub use self::light::{Ask, Light, Reply, Want};
pub use self::view::Stale;
use self::view::{Standing, View};
use self::whole::Whole;
use crate::Reader;

/// Where to start, and how much doubt to bear.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FollowOptions {
    /// The first index wanted, or `None` for the log's present end.
    pub from: Option<u64>,
    /// How old the view may be before it is called stale.
    pub stale_after: Duration,
}

/// What a follower reports. Its view counts as stale until the first [`Event::Fresh`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    /// The next entries, verified. None is ever skipped or repeated. A light follower has these only up to the log's first mark.
    Entries {
        /// The index of the first.
        from: u64,
        /// At least one entry.
        entries: Vec<Entry>,
        /// A valid seal that covers them.
        seal: Seal,
    },
    /// A light follower's sensors' part of the next stretch of the log, verified.
    Extract(Extract),
    /// All that was saved a moment ago has been reported.
    Fresh,
    /// There may be readings that the follower has not seen.
    Stale(Stale),
    /// The follower has given up on a node.
    Left {
        /// Which.
        node: NodeId,
        /// Why, for people.
        why: String,
    },
}

/// Follows the log from any index, changing node by itself.
pub struct Follower {
    reader: Reader,
    view: View,
    feed: Feed,
    /// What stands in for a first proof.
    soundings: Option<Mutex<BoxStream<'static, u64>>>,
    _vigil: JoinSet<()>,
}

enum Feed {
    Whole(Box<Whole>),
    Light(Box<light::Driver>),
}

impl Default for FollowOptions {
    fn default() -> Self {
        Self { from: None, stale_after: Duration::from_secs(5) }
    }
}

impl Follower {
    /// One that reads the whole log. It starts at the reader's home node, and must be called on a Tokio runtime.
    pub fn new(reader: Reader, options: FollowOptions) -> Self {
        let (view, held) = (View::new(options.stale_after), reader.anchor());
        let feed = Feed::Whole(Box::new(Whole::new(reader.clone(), options, view.started)));
        Self::with(feed, reader, view).resuming(held, None)
    }

    /// One that reads only these sensors' entries. There must be 1 to 256 of them.
    pub fn light(reader: Reader, options: FollowOptions, sensors: &BTreeSet<SensorId>) -> Self {
        let view = View::new(options.stale_after);
        let driver = light::Driver::new(reader.clone(), options, view.started, sensors);
        Self::with(Feed::Light(Box::new(driver)), reader, view)
    }

    fn with(feed: Feed, reader: Reader, view: View) -> Self {
        Self {
            _vigil: JoinSet::from_iter([reader.clone().keep_vigil()]),
            feed,
            reader,
            view,
            soundings: None,
        }
    }

    /// Goes on from what an earlier follower [held](Self::held), and from its [cursor](Self::cursor) if that fits.
    #[must_use]
    pub fn resuming(mut self, held: Option<Head>, cursor: Option<Cursor>) -> Self {
        match &mut self.feed {
            Feed::Whole(whole) => whole.held = Held::resumed(held),
            Feed::Light(light) => light.resume(held, cursor),
        }
        self
    }

    /// Sets how closely a light follower sees log time move. Any other sees every mark.
    #[must_use]
    pub fn in_steps(mut self, steps: Steps) -> Self {
        if let Feed::Light(light) = &mut self.feed {
            light.set_steps(steps);
        }
        self
    }

    /// Takes word that the sealed log has this size, and so reads that far without waiting for a proof.
    #[must_use]
    pub fn knowing_size(mut self, size: u64) -> Self {
        self.feed.know_size(size);
        self
    }

    /// Has it read as far as the nodes that answer have sealed, if no first proof comes. Its view stays stale meanwhile.
    ///
    /// That is for alerts, which must not wait for a quorum. A liar may then choose the log's end for a follower that starts
    /// there, or show a log that a restore has undone.
    #[must_use]
    pub fn reading_without_a_quorum(self) -> Self {
        Self { soundings: Some(sounding::sizes(self.reader.clone()).into()), ..self }
    }

    /// A sealed head that covers all entries so far, and that the log must pass through.
    ///
    /// After a fork every node may have forgotten the first log. Then only its readers can tell.
    pub fn held(&self) -> Option<Head> {
        self.feed.look(|it| it.held.head())
    }

    /// A reader of the very log that it holds. A follower that is made from that reads no other log.
    pub fn tied_reader(&self) -> Reader {
        self.held().map_or_else(|| self.reader.clone(), |head| self.reader.tied_to(head))
    }

    /// The newest seal that it has verified. A later run should [recall](Reader::recall_seal) it.
    pub fn newest_seal(&self) -> Option<Seal> {
        self.reader.seals.newest()
    }

    /// A light follower's place. Without it, the next must begin at an earlier mark.
    pub fn cursor(&self) -> Option<&Cursor> {
        match &self.feed {
            Feed::Whole(_) => None,
            Feed::Light(light) => light.cursor(),
        }
    }

    /// The node being read.
    pub fn node(&self) -> NodeId {
        match &self.feed {
            Feed::Whole(whole) => whole.node(),
            Feed::Light(light) => light.node(),
        }
    }

    /// The index of the next entry that will be reported, once that is known.
    pub fn position(&self) -> Option<u64> {
        self.feed.look(|it| it.next)
    }

    /// For how much longer the entries reported so far may be taken for the whole log, or why they may not.
    pub fn fresh_for(&mut self) -> Result<Duration, Stale> {
        let roster = self.reader.roster();
        // Its owner may know gauges by ids that a restore has taken back, and given to others.
        let is_undone = self.reader.seals.has_gone_back.load(SeqCst);
        let fresh_for = self.feed.look(|it| self.view.fresh_for(it, &roster))?;
        if is_undone { Err(Stale::LacksChange) } else { Ok(fresh_for) }
    }

    /// The latest moment at which this round is proved not to have been sealed.
    ///
    /// A mark's `dated` round was sealed within 5 s of its `time`. So the nodes' clocks now show no more than that and what
    /// has elapsed since this moment.
    pub fn drawn_before(&self, round: Round) -> Option<Instant> {
        self.feed.look(|it| it.proofs.drawn_before(round)).map(|at| self.view.started + at)
    }

    /// Draws the next nonce about as soon as it would by default, however old its view may become.
    pub fn hurry(&mut self) {
        match &mut self.feed {
            Feed::Whole(whole) => whole.hurry(),
            _ if self.view.stale_after <= FollowOptions::default().stale_after => {}
            Feed::Light(light) => light.draw_soon(),
        }
    }

    /// Waits for the next event. Nothing is lost if the wait is cancelled.
    pub async fn next(&mut self) -> Event {
        loop {
            let view = self.fresh_for();
            if let Some(event) = self.view.news(view.map(|_| ())) {
                return event;
            }
            self.soundings.take_if(|_| self.feed.look(|it| it.proofs.proved_at().is_some()));
            let sounding = self.soundings.as_mut().and_then(|it| it.get_mut().ok()).map(StreamExt::next);
            let event = tokio::select! {
                biased;
                Some(Some(size)) = OptionFuture::from(sounding) => {
                    self.feed.know_size(size);
                    None
                }
                event = self.feed.step(view) => event,
            };
            if let Some(event) = event {
                return event;
            }
            // A liar can have an empty page ready at all times, and the caller has other things to do.
            tokio::task::yield_now().await;
        }
    }
}

impl Feed {
    async fn step(&mut self, view: Result<Duration, Stale>) -> Option<Event> {
        match self {
            _ if matches!(view, Err(Stale::Forked(_))) => std::future::pending().await,
            Self::Whole(whole) => whole.step().await,
            Self::Light(light) => timeout(view.unwrap_or(Duration::MAX), light.step()).await.ok().flatten(),
        }
    }

    fn know_size(&mut self, size: u64) {
        match self {
            Self::Whole(whole) => whole.know_size(size),
            Self::Light(light) => light.know_size(size),
        }
    }

    fn look<T>(&self, look: impl FnOnce(&Standing) -> T) -> T {
        match self {
            Self::Whole(whole) => whole.look(look),
            Self::Light(light) => look(&light.standing()),
        }
    }
}
