//! The gauge's loop. It wakes for input, for receipts and while something is held up, and otherwise does nothing.

use std::io;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{BoxFuture, OptionFuture};
use futures_util::{FutureExt, StreamExt, TryFutureExt};
use tidewatch_client::ReadError;
use tidewatch_proof::Kind;
use tokio::sync::mpsc::Receiver;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::ahead::Ahead;
use crate::decode::Declaration;
use crate::delivery::Delivery;
use crate::last::Last;
use crate::source::{Outlet, Source, Start, intake};
use crate::spool::{Old, Spool, is_full, skipped};
use crate::{Error, Gauge, Notice, migrate};

/// The most deliveries that share a commit.
const DELIVERIES_MAX: usize = 256;
/// The rows for which room is taken in advance: 22 hours at one every 2 s, or one read of an input that can wait.
const RESERVE_ROWS: (u32, u32) = (40_960, 2048);
/// How long a new spool waits between two tries.
const ASK_PAUSE: Duration = Duration::from_millis(500);
/// How long a source has, after a stop, to finish what it has begun.
const STOP_PATIENCE: Duration = Duration::from_secs(5);
/// How often a disk that is full, or fails to read, is tried again.
const RETRY_PERIOD: Duration = Duration::from_secs(1);
/// How often pages that were passed over are read again, and refused rows look for room.
const TEND_PERIOD: Duration = Duration::from_secs(60);
/// A gauge says that it is held up after the first of these, and again after each second.
const HELD_UP: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(60));
/// A run that is no import waits so long for old rows at most, since it keeps the next download off the spool.
const OLD_PATIENCE: Duration = Duration::from_secs(600);

const IS_BEHIND: &str =
    "has not signed its sensor's last reading: if it is an old copy, the rows since then may be logged again";

enum Ending {
    /// The input has ended, and all of it is saved.
    Saved,
    Stopped,
}

/// The gauge's end of its source.
struct Inlet {
    deliveries: Receiver<Delivery>,
    is_open: bool,
    /// Whether the gauge may give up on a full disk.
    can_wait: bool,
    is_file: bool,
    /// Whether it is said to hold old records.
    is_import: bool,
    /// What its rows mean, and the roster's period of rain by which the spool judges them.
    terms: (Declaration, Option<Duration>),
    /// What has been delivered and is not stored yet, and why not.
    held: Vec<Delivery>,
    no_room: Option<io::Error>,
    /// Why the input is not read.
    refusal: Option<String>,
}

impl Gauge {
    /// Runs until the source has ended and all is saved, or until `stop`. Killing it is safe too.
    pub async fn run(
        mut self,
        source: Source,
        declaration: Declaration,
        stop: impl Future<Output = ()>,
    ) -> Result<(), Error> {
        let folder = self.folder.clone();
        let period = self.roster_period();
        let declaration = declaration.with_roster_period(period);
        let terms = (declaration.clone(), period);
        let start = move |spool: &mut Spool| {
            if source.is_file(&folder.join(skipped::FILE)) {
                let why = "the gauge adds to this very file, so move it out of the spool first";
                return Err(Error::Source(why.into()));
            }
            let can_wait = source.can_wait();
            spool.rain = declaration.rain();
            migrate::import(&folder, spool, &declaration)?;
            spool.convert_by(declaration.conversion());
            spool.reserve(if can_wait { RESERVE_ROWS.1 } else { RESERVE_ROWS.0 });
            spool.tend();
            let saved = spool.saved();
            spool.expect_stream(source.stream_id(), || {
                intake::count_reads(&folder, saved.spool, saved.reads)
            })?;
            Ok((source, can_wait, Start { declaration, saved, folder }))
        };
        let (outlet, deliveries, stop_source) = Outlet::new();
        let (source, can_wait, start) = self.with_spool(start).await?;
        let is_import = matches!(source, Source::Import(_));
        let is_file = can_wait && !matches!(source, Source::Mqtt(_) | Source::Device(_));
        tokio::spawn(source.run(start, outlet));
        let (held, no_room, refusal) = (Vec::new(), None, None);
        let mut inlet =
            Inlet { deliveries, is_open: true, can_wait, is_file, is_import, terms, held, no_room, refusal };

        let worked = self.work(&mut inlet, stop).await;
        let is_read = !inlet.is_open && inlet.held.is_empty();
        // A pipe usually ends with its reader, so what is in it must reach the intake even if the store has failed.
        stop_source.send_replace(true);
        let is_sound = !matches!(&worked, Err(Error::Spool(error)) if !is_full(error));
        let finished = self.finish(&mut inlet, is_sound).await;
        let ending = worked.and_then(|ending| finished.map(|()| ending))?;
        let waiting = self.counts.waiting + if self.awaits_old(&inlet) { self.counts.old.rows } else { 0 };
        match ending {
            Ending::Stopped if if is_read { waiting > 0 } else { is_file } => {
                Err(Error::Stopped { waiting, is_read })
            }
            Ending::Stopped | Ending::Saved => Ok(()),
        }
    }

    fn roster_period(&self) -> Option<Duration> {
        self.reader.roster().sensor(self.sensor).and_then(|gauge| gauge.period(Kind::RAIN))
    }

    /// Whether rows of this input may be among those that are set back.
    fn awaits_old(&self, inlet: &Inlet) -> bool {
        let old = self.counts.old;
        old.rows > 0 && (inlet.is_import || old.has_new || old.has_unstated && self.has_passed_over)
    }

    /// How a run ends whose live rows are saved. `None` if it goes on.
    fn ending(&self, inlet: &mut Inlet) -> Option<Result<Ending, Error>> {
        if inlet.is_open || !self.inquiry.is_settled() || self.confirmations.are_awaited() {
            return None;
        }
        if !self.awaits_old(inlet) {
            return Some(inlet.refusal.take().map_or(Ok(Ending::Saved), |why| Err(Error::Source(why))));
        }
        if self.look_up.is_held_up() && !inlet.is_import {
            return Some(Err(Error::NotLookedUp(self.counts.old.rows)));
        }
        let time = self.counts.old.time.filter(|&time| time > OLD_PATIENCE && !inlet.is_import)?;
        Some(Err(Error::OldRowsLeft(self.counts.old.rows, time)))
    }

    /// Says how long old rows will take, if that is long, and again whenever they have doubled.
    fn mind_old(&mut self, told: &mut u64) {
        self.look_up();
        let Old { rows, expected, time, .. } = self.counts.old;
        if rows == 0 {
            *told = 0;
        } else if let Some(time) = time.filter(|&time| time > HELD_UP.0 && expected > 2 * *told) {
            *told = expected;
            (self.tell)(Notice::OldRows(expected, time));
        }
    }

    async fn work(&mut self, inlet: &mut Inlet, stop: impl Future<Output = ()>) -> Result<Ending, Error> {
        let (mut stop, mut asking, mut has_told) =
            (pin!(stop), Some(self.ask(Duration::ZERO, inlet.is_file)), false);
        let (mut held_up_at, mut tend_at) = (Instant::now() + HELD_UP.0, Instant::now() + TEND_PERIOD);
        let (mut retry_at, mut is_held_up) = (Instant::now(), false);
        let (mut ahead, mut told_old) = (Ahead::default(), 0);
        loop {
            if asking.is_none() {
                self.mind_restores().await?;
                self.mind_confirmations();
                self.hand_in().await?;
                self.inquire(!inlet.is_open, is_held_up);
                self.mind_old(&mut told_old);
            }
            let is_drained = asking.is_none() && self.counts.waiting == 0;
            let is_idle = is_drained && inlet.no_room.is_none();
            if is_idle && let Some(ending) = self.ending(inlet) {
                return ending;
            }
            let has_old = self.counts.old.rows > 0;
            // Outcomes are left while a reading waits for a new number, which no later row may take.
            let is_full = inlet.no_room.is_some() || !self.outcomes.is_empty();
            // An old spool may be a stale copy, so it gives no number while it is asking.
            let takes_more = inlet.is_open && !is_full && (asking.is_none() || self.counts.is_new);
            tokio::select! {
                () = &mut stop => return Ok(Ending::Stopped),
                count = inlet.deliveries.recv_many(&mut inlet.held, DELIVERIES_MAX), if takes_more => {
                    inlet.is_open = count > 0;
                    self.take(inlet).await?;
                }
                Some(outcomes) = self.in_flight.next() => {
                    self.note_outcomes(outcomes);
                    self.settle().await?;
                    (held_up_at, is_held_up) = (Instant::now() + HELD_UP.0, false);
                }
                Some(answer) = OptionFuture::from(asking.as_mut()) => {
                    asking = answer.is_err().then(|| self.ask(ASK_PAUSE, inlet.is_file));
                    held_up_at = Instant::now() + HELD_UP.0;
                    match answer {
                        Ok(last) => self.learn(last).await?,
                        Err(error) if !std::mem::replace(&mut has_told, true) => (self.tell)(Notice::Asking(error)),
                        Err(_) => {}
                    }
                }
                () = self.confirmations.answer() => self.tell_of_confirmations(),
                answer = self.look_up.answer() => self.take_logged(answer).await?,
                answer = self.inquiry.answer() => self.take_answer(answer, !inlet.is_open).await?,
                () = sleep_until(retry_at), if !is_idle || has_old => {
                    retry_at = Instant::now() + RETRY_PERIOD;
                    self.retry(inlet, &mut ahead).await?;
                    if is_drained && !has_old {
                        self.give_up_if_empty(inlet)?;
                    }
                    if Instant::now() >= held_up_at {
                        held_up_at = Instant::now() + HELD_UP.1;
                        self.tell_held_up(is_full);
                        is_held_up = true;
                    }
                }
                () = sleep_until(tend_at), if self.counts.needs_tending => {
                    tend_at = Instant::now() + TEND_PERIOD;
                    self.with_spool(Spool::tend).await;
                    self.with_spool(Spool::scrub).await;
                }
            }
            if is_idle {
                ahead = Ahead::default();
                (held_up_at, is_held_up) = (Instant::now() + HELD_UP.0, false);
                retry_at = Instant::now() + RETRY_PERIOD;
            }
        }
    }

    /// Takes what the nodes have said at the start of the sensor's last entry.
    async fn learn(&mut self, last: Option<Option<Last>>) -> io::Result<()> {
        self.mind_restores().await?;
        if last.as_ref().is_some_and(|last| last.as_ref().map_or(0, Last::number) < self.counts.logged) {
            self.inquiry.want();
        }
        if self.with_spool(move |spool| spool.meet_log(last.flatten().as_ref())).await? {
            (self.tell)(Notice::Unsure(self.folder.clone(), IS_BEHIND));
        }
        Ok(())
    }

    async fn retry(&mut self, inlet: &mut Inlet, ahead: &mut Ahead) -> Result<(), Error> {
        self.settle().await?;
        if self.outcomes.is_empty() {
            self.take(inlet).await?;
        }
        self.send_ahead(ahead).await;
        Ok(())
    }

    /// Only handing in a backlog makes room. A try on an empty spool may have stored a new one before it ran out.
    fn give_up_if_empty(&self, inlet: &mut Inlet) -> io::Result<()> {
        let is_empty = self.counts.waiting == 0 && self.counts.old.rows == 0;
        inlet.no_room.take_if(|_| is_empty && inlet.can_wait).map_or(Ok(()), Err)
    }

    fn tell_held_up(&mut self, full: bool) {
        (self.tell)(Notice::HeldUp {
            waiting: self.counts.waiting,
            full,
            trouble: self.client.state().trouble,
        });
        if full {
            (self.tell)(Notice::NoRoom);
        }
    }

    /// Stores what the source has in hand, if the spool `is_sound`, and lets it finish its acknowledgements.
    async fn finish(&mut self, inlet: &mut Inlet, is_sound: bool) -> Result<(), Error> {
        let deadline = Instant::now() + STOP_PATIENCE;
        loop {
            if is_sound {
                self.take(inlet).await?;
            }
            if inlet.can_wait && (!is_sound || inlet.no_room.is_some()) {
                break;
            }
            match timeout_at(deadline, inlet.deliveries.recv_many(&mut inlet.held, usize::MAX)).await {
                Ok(0) => break,
                Ok(_) => {}
                Err(_) => inlet.deliveries.close(),
            }
        }
        if is_sound {
            self.with_spool(Spool::flush).await?;
        }
        inlet.no_room.take().map_or(Ok(()), |error| Err(error.into()))
    }

    /// Stores what is held, and only then lets the source acknowledge it. What finds no room stays held.
    async fn take(&mut self, inlet: &mut Inlet) -> Result<(), Error> {
        inlet.no_room = None;
        let period = self.roster_period();
        if std::mem::replace(&mut inlet.terms.1, period) != period {
            self.spool.lock().rain = inlet.terms.0.clone().with_roster_period(period).rain();
        }
        let mut count = DELIVERIES_MAX;
        while !inlet.held.is_empty() {
            count = count.min(inlet.held.len());
            let held = std::mem::take(&mut inlet.held);
            let (outcome, held) = self.with_spool(move |spool| (spool.take(&held[..count]), held)).await;
            inlet.held = held;
            match outcome {
                Ok(()) => {}
                Err(error) if !is_full(&error) => return Err(error.into()),
                Err(_) if count > 1 => {
                    count /= 2;
                    continue;
                }
                Err(error) => {
                    inlet.no_room = Some(error);
                    break;
                }
            }
            for delivery in inlet.held.drain(..count) {
                match delivery {
                    Delivery::Message(message) => {
                        (message.stored)();
                        message.rows.skipped.into_iter().for_each(&mut self.tell);
                    }
                    Delivery::Refused(why) => {
                        (self.tell)(Notice::Refused(why.clone()));
                        inlet.refusal = Some(why);
                    }
                    Delivery::Notice(notice) => {
                        if matches!(notice, Notice::Resumed(_)) {
                            self.inquiry.rely_on_log();
                            self.has_passed_over = true;
                        }
                        (self.tell)(notice);
                    }
                    Delivery::Opened { .. } | Delivery::Closed => {}
                    Delivery::Failed(why) => return Err(Error::Source(why)),
                }
            }
        }
        Ok(())
    }

    /// A new spool may stand in for a lost one, so it gives no number until a quorum has said which was the last. An
    /// old one asks too, but does not depend on the link being up.
    fn ask(
        &self,
        pause: Duration,
        is_file: bool,
    ) -> BoxFuture<'static, Result<Option<Option<Last>>, ReadError>> {
        let question = match self.counts.is_new {
            true => self.ask_last_entry().map_ok(Some).boxed(),
            false => self.ask_known_entry().map(Ok).boxed(),
        };
        let (reader, own) = (self.reader.clone(), self.counts.logged + self.counts.waiting);
        let is_new = self.counts.is_new;
        Box::pin(async move {
            sleep(pause).await;
            let mut answer = question.await?;
            // A file may have the rows that another spool has logged.
            if let Some(Some(last)) = &mut answer
                && is_file
                && (is_new || last.number() > own)
            {
                last.look_back(&reader).await;
            }
            Ok(answer)
        })
    }
}
