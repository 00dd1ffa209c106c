//! Runs [`Light`] on a real clock and real connections.

use std::collections::BTreeSet;

use futures_util::future::{BoxFuture, OptionFuture};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tidewatch_proof::{Cursor, Head, NodeId, SensorId, Steps};
use tokio::time::{Instant, sleep_until};

use super::{Ask, Light, Reply, Want};
use crate::api::Updated;
use crate::follower::view::{Failures, Standing};
use crate::{Event, FollowOptions, Http, HttpError, Reader};

type Exchange = BoxFuture<'static, (Ask, Result<Reply, HttpError>)>;

pub(in crate::follower) struct Driver {
    light: Light,
    reader: Reader,
    started: Instant,
    failures: Failures,
    nonces: FuturesUnordered<Exchange>,
    read: Option<Exchange>,
}

impl Ask {
    /// Sends it, and checks nothing.
    pub async fn send(&self, http: &Http) -> Result<Reply, HttpError> {
        match self.want {
            Want::Update(ref query) => http.update(self.to, query).await.map(Reply::Update),
            Want::Page(from, limit) => http.page(self.to, from, limit).await.map(Reply::Page),
        }
    }

    /// The same, but entries must be of the log that the reader is tied to, if any.
    async fn send_tied(&self, reader: &Reader) -> Result<Reply, HttpError> {
        let reply = self.send(&reader.http).await?;
        match &reply {
            Reply::Update(Updated::Update(update)) => reader.tie_to_anchor(self.to, update.seal.head).await?,
            Reply::Page(page) if !page.entries.is_empty() => {
                reader.tie_to_anchor(self.to, page.seal.head).await?
            }
            _ => {}
        }
        Ok(reply)
    }
}

impl Driver {
    pub(in crate::follower) fn new(
        reader: Reader,
        options: FollowOptions,
        started: Instant,
        sensors: &BTreeSet<SensorId>,
    ) -> Self {
        let (light, (failures, nonces, read)) =
            (Light::new(sensors, reader.order(), options), Default::default());
        Self { light, reader, started, failures, nonces, read }
    }

    pub(in crate::follower) fn resume(&mut self, held: Option<Head>, cursor: Option<Cursor>) {
        self.light.course.resume(held, cursor);
    }

    pub(in crate::follower) fn set_steps(&mut self, steps: Steps) {
        self.light.set_steps(steps);
    }

    pub(in crate::follower) fn know_size(&mut self, size: u64) {
        self.light.owed = self.light.owed.max(size);
    }

    pub(in crate::follower) fn draw_soon(&mut self) {
        self.light.thrift.draw_soon();
    }

    pub(in crate::follower) fn cursor(&self) -> Option<&Cursor> {
        self.light.course.cursor.as_ref()
    }

    pub(in crate::follower) fn node(&self) -> NodeId {
        self.light.nodes[0]
    }

    pub(in crate::follower) fn standing(&self) -> Standing<'_> {
        let Light { course, proofs, paging, owed, .. } = &self.light;
        Standing {
            next: course.next,
            complete_at: self.light.complete_at(),
            sealed_size: course.cursor.as_ref().map_or(0, Cursor::next).max(*owed),
            held: &course.held,
            is_slow: paging.is_slow() && !course.has_reached(*owed),
            proofs,
            failures: &self.failures,
        }
    }

    /// Waits for anything to happen. Nothing is lost if the wait is cancelled.
    pub(in crate::follower) async fn step(&mut self) -> Option<Event> {
        let mut rosters = self.reader.seals.rosters();
        let params = rosters.borrow_and_update().params();
        self.light.set_size(params.nodes);
        self.light.set_epoch(params.epoch);
        let (ask, reply) = tokio::select! {
            biased;
            Some(exchange) = self.nonces.next() => exchange,
            Some(exchange) = OptionFuture::from(self.read.as_mut()) => exchange,
            Ok(()) = rosters.changed() => return None,
            () = sleep_until(self.started + self.light.deadline()) => return self.poll(),
        };
        self.read.take_if(|_| ask.is_read());
        let (error, proved_at) = (reply.as_ref().err().cloned(), self.light.proofs.proved_at());
        let reply = reply.map_err(|error| error.to_string());
        let event = self.light.hear(self.started.elapsed(), &ask, reply, &*self.reader.seals);
        if self.light.proofs.proved_at() != proved_at {
            self.failures.clear();
        } else if !ask.is_read() && Some(ask.at) > proved_at {
            self.failures.note(ask.to, &error.unwrap_or(HttpError::Malformed(String::new())));
        }
        event
    }

    fn poll(&mut self) -> Option<Event> {
        let (asks, event) = self.light.poll(self.started.elapsed(), &mut rand::rng());
        for ask in asks {
            let (reader, is_read) = (self.reader.clone(), ask.is_read());
            let exchange = async move {
                let reply = ask.send_tied(&reader).await;
                (ask, reply)
            };
            if is_read {
                self.read = Some(exchange.boxed());
            } else {
                self.nonces.push(exchange.boxed());
            }
        }
        event
    }
}
