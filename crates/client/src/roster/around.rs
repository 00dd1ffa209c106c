//! Making sure, at a reader's start, that its roster has not been replaced.
//!
//! Whoever has a quorum of retired keys can forge all that is signed. So only the roster's addresses can confirm it, and a forger
//! must hold a quorum of those too, or keep all the others silent.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tidewatch_proof::{NodeId, Roster, SensorId};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::canvass::{SAMPLE, canvass, quorum_of};
use super::{Claim, Currency, STATUS_TIME_MAX, TRANSITION_TIME_MAX};
use crate::{Last, ReadError, Reader};

/// How long a start waits for a quorum of them. A reader must work in an outage too.
const WAIT_MAX: Duration = Duration::from_secs(2);
/// How often a node is asked, after pauses that double. That spans a month.
const TRIES: u32 = 20;

/// What the nodes of the reader's present roster have said.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Awaited,
    /// A quorum knows of no later roster.
    Current,
    /// Too few do, and all others have failed.
    Unshown,
    /// One has proved that the roster's epoch has ended.
    Closed,
}

impl Reader {
    /// Gives the nodes the chance to tell of a later roster, so call this before anything is read. Returns what they have
    /// shown of the one that the reader then has. Unless that is current, they are asked on in the background.
    pub async fn ask_around(&self) -> Currency {
        let (reader, (told, mut verdict)) = (self.clone(), watch::channel(Verdict::Awaited));
        tokio::spawn(async move {
            let mut rosters = reader.seals.rosters();
            loop {
                let roster = rosters.borrow_and_update().clone();
                tokio::select! {
                    biased;
                    _ = rosters.changed() => told.send_modify(|it| *it = Verdict::Awaited),
                    () = reader.ask_sample(&roster, &told) => return,
                }
            }
        });
        loop {
            let (wait, otherwise) = match *verdict.borrow_and_update() {
                Verdict::Current => return Currency::Current,
                Verdict::Unshown => return Currency::Unshown,
                Verdict::Awaited => (WAIT_MAX, Currency::Unshown),
                Verdict::Closed => (TRANSITION_TIME_MAX, Currency::Replaced),
            };
            if !matches!(timeout(wait, verdict.changed()).await, Ok(Ok(()))) {
                return otherwise;
            }
        }
    }

    /// Whether asking around has shown its roster, or one that has since led to it, to be current.
    pub fn is_shown_current(&self) -> bool {
        self.is_shown_current.load(SeqCst)
    }

    /// Asks until a quorum knows of no later roster. The sample grows, since the first may hold more than its share of dead nodes.
    pub async fn until_shown_current(&self) {
        let mut rosters = self.seals.rosters();
        loop {
            let (roster, order) = (rosters.borrow_and_update().clone(), self.order());
            let ask = async |place: usize| match self.word_of(order[place], &roster).await {
                Verdict::Closed => None,
                word => Some(word == Verdict::Current),
            };
            tokio::select! {
                biased;
                _ = rosters.changed() => {}
                () = canvass(roster.params(), order.len(), ask) => return,
            }
        }
    }

    async fn ask_sample(&self, roster: &Roster, told: &watch::Sender<Verdict>) {
        let sample = Vec::from_iter(self.order().into_iter().take(SAMPLE));
        let quorum = quorum_of(sample.len(), roster.params());
        let tries = |node| {
            Box::pin(stream::unfold(Some(0), move |tried: Option<u32>| async move {
                let tried = tried.filter(|&it| it < TRIES)?;
                sleep(WAIT_MAX * ((1 << tried) - 1)).await;
                let word = self.word_of(node, roster).await;
                Some(((word, tried == 0), (word != Verdict::Current).then_some(tried + 1)))
            }))
        };
        let (mut words, mut confirmations, mut settled) =
            (stream::select_all(sample.iter().copied().map(tries)), 0, 0);
        while let Some((word, is_first)) = words.next().await {
            confirmations += usize::from(word == Verdict::Current);
            settled += usize::from(is_first && word != Verdict::Awaited);
            let verdict = match word {
                _ if *told.borrow() == Verdict::Closed => continue,
                Verdict::Closed => word,
                _ if confirmations >= quorum => Verdict::Current,
                _ if settled == sample.len() => Verdict::Unshown,
                _ => continue,
            };
            self.is_shown_current.fetch_or(verdict == Verdict::Current, SeqCst);
            told.send_replace(verdict);
            if verdict == Verdict::Current {
                return;
            }
        }
    }

    /// What one node says. Its answer also has the reader's roster brought up to the epoch that it names.
    async fn word_of(&self, node: NodeId, roster: &Roster) -> Verdict {
        let Ok(Ok(status)) = timeout(TRANSITION_TIME_MAX, self.http.roster_status(node)).await else {
            return Verdict::Unshown;
        };
        if (Claim { epoch: status.epoch, hash: status.roster }).is_known_to(roster) {
            return Verdict::Current;
        }
        // The closing is short, so it gets through where a long change does not.
        match timeout(STATUS_TIME_MAX, self.http.closing(node, roster.params().epoch)).await {
            Ok(Ok(closing)) if closing.verify(roster).is_ok() => Verdict::Closed,
            _ => Verdict::Awaited,
        }
    }

    /// The same as [`Reader::last_number`], for a sensor's start. A sensor drops what it has a receipt for, so this
    /// also [asks around](Self::ask_around_once), but only when the link is known to work.
    pub async fn last_at_start(&self, sensor: SensorId) -> Result<Last, ReadError> {
        let epoch = self.roster().params().epoch;
        let last = self.last_number(sensor).await?;
        self.ask_around_once().await?;
        if self.roster().params().epoch == epoch { Ok(last) } else { self.last_number(sensor).await }
    }

    /// [Asks around](Self::ask_around) once for all clones. It fails if the roster has been replaced by one that cannot be had.
    pub async fn ask_around_once(&self) -> Result<(), ReadError> {
        let ask = async || match self.ask_around().await {
            Currency::Replaced => Err(ReadError {
                asked: 1,
                failed: 1,
                last: "the roster has been replaced by one that cannot be fetched".into(),
            }),
            _ => Ok(()),
        };
        self.asked_around.get_or_try_init(ask).await.copied()
    }
}
