//! Light followers over HTTP, behind the same weather as the nodes. Each has connections of its own.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use futures_util::stream::FuturesUnordered;
use tidewatch_client::{Ask, Http};
use tidewatch_proof::NodeId;
use tokio::sync::watch;
use tokio::time::{sleep, sleep_until};

use super::places::Places;
use super::recorder::Recorder;
use crate::follower::Follower;
use crate::network::Network;

/// What this machine's followers share.
#[derive(Clone)]
pub(super) struct Followers {
    pub(super) places: Places,
    pub(super) network: watch::Receiver<Network>,
    /// By site.
    pub(super) liars: Arc<[bool]>,
    pub(super) recorder: Recorder,
}

impl Followers {
    pub(super) async fn run(self, mut follower: Follower, home: NodeId) {
        let (seals, recorder) = (&self.places.seals, &self.recorder);
        // They ask as real followers do, which prove a view fresh themselves. The judge holds each against all that was saved.
        let http = Http::at([]).following(seals).taking_old_answers();
        recorder.tell(|checker, _| checker.followers_due += 1);
        let exchange = async |ask: Ask| {
            let site = self.places.seating().site(ask.to).unwrap_or(home);
            let reply = async {
                self.travel(home, site).await?;
                let reply = ask.send(&http).await.ok();
                self.travel(home, site).await.and(reply)
            };
            (reply.await, ask, self.liars[site.index()])
        };
        let (mut nonces, mut read) = (FuturesUnordered::new(), None);
        while let Some(due) = follower.deadline() {
            let (reply, ask, is_liars): (_, Ask, _) = tokio::select! {
                biased;
                Some(answer) = nonces.next() => answer,
                Some(answer) = OptionFuture::from(read.as_mut()) => answer,
                () = sleep_until(recorder.instant(due).into()) => {
                    let (asks, seen) = follower.poll(recorder.now());
                    for ask in asks {
                        match ask.is_read() {
                            true => read = Some(Box::pin(exchange(ask))),
                            false => nonces.push(exchange(ask)),
                        }
                    }
                    if let Some(seen) = seen {
                        recorder.tell(|checker, _| checker.followed(seen));
                    }
                    continue;
                }
            };
            read.take_if(|_| ask.is_read());
            follower.hear(recorder.now(), &ask, reply, is_liars);
        }
    }

    /// Takes as long as TCP does between two sites, or as long as a client waits if nothing gets through.
    async fn travel(&self, from: NodeId, to: NodeId) -> Option<()> {
        let trip = self.network.borrow().tcp_trip(from, to, &mut rand::rng());
        sleep(trip.unwrap_or(Duration::from_secs(10))).await;
        trip.map(drop)
    }
}
