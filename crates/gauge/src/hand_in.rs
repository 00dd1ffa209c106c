//! The way from the spool to the valley: rows are signed, handed in, and settled in their order.

use std::ops::RangeInclusive;
use std::time::Duration;

use futures_util::{FutureExt, StreamExt};
use tidewatch_client::{Reader, Refused};
use tidewatch_proof::{Entry, Gap, Hash, Payload, Reading, Receipt, SensorSecret};
use tokio::time::Instant;

use crate::decode::Sample;
use crate::spool::{Held, Loss, Spool, is_full, is_unreadable};
use crate::{Error, Gauge, Notice, now_ms};

/// The most entries in memory, on their way to the valley: enough for the client's widest window.
const IN_FLIGHT_MAX: usize = 2048;
/// How long a page is read again before it counts as damaged. A gap cannot be taken back.
const READ_PATIENCE: Duration = Duration::from_secs(5);

/// What came of handing something in. A gap over numbers that the log has is not sent, and has no result.
pub(crate) type Outcome = (Held, Option<Result<Receipt, Refused>>);

impl Gauge {
    /// Tops up what is in flight from the spool.
    pub(crate) async fn hand_in(&mut self) -> Result<(), Error> {
        loop {
            let limit = IN_FLIGHT_MAX.saturating_sub(self.in_flight.len() + self.outcomes.len()) as u64;
            let gives_up = self.unreadable_since.is_some_and(|since| since.elapsed() >= READ_PATIENCE);
            let hand_out = move |spool: &mut Spool| {
                spool.mind_clock(now_ms())?;
                spool.hand_out(limit, gives_up)
            };
            let all = match self.with_spool(hand_out).await {
                Err(error) if is_unreadable(&error) && !gives_up => {
                    self.unreadable_since.get_or_insert_with(Instant::now);
                    return Ok(());
                }
                Err(error) if is_full(&error) => return Ok(()),
                all => all?,
            };
            self.unreadable_since = None;
            let is_all =
                all.is_empty() || all.len() as u64 >= limit || self.counts.handed == self.counts.waiting;
            all.into_iter().try_for_each(|held| self.submit(held))?;
            if is_all {
                return Ok(());
            }
        }
    }

    fn submit(&mut self, held: Held) -> Result<(), Error> {
        let (sensor, logged) = (self.sensor, self.counts.logged);
        self.pacer.lock().signed(self.started.elapsed());
        let entry = match held.clone() {
            Held::Reading { number, sample: Sample { time_ms, measurements } } => self
                .secret
                .sign(&self.network, &Payload::Reading(Reading { sensor, number, time_ms, measurements }))?,
            Held::Pack { pack, .. } => self.secret.sign(&self.network, &pack)?,
            Held::Gap { from, to, loss } => {
                if matches!(loss, Loss::Damaged | Loss::Unread) {
                    (self.tell)(if to <= logged {
                        Notice::Gone(to - from + 1)
                    } else {
                        Notice::Lost { from, to }
                    });
                }
                // The log may have another entry for the number of lost rain, and only its receipt shows that.
                if to <= logged && loss != Loss::Earlier {
                    self.in_flight.push_back(std::future::ready(vec![(held, None)]).boxed());
                    return Ok(());
                }
                self.secret.sign(
                    &self.network,
                    &Payload::Gap(Gap { sensor, from: from.max(logged + 1).min(to), to }),
                )?
            }
        };
        let (pending, reader, asking) =
            (self.client.submit(entry.clone()), self.reader.clone(), self.asking.clone());
        let (secret, network) = (self.secret.clone(), self.network);
        self.in_flight.push_back(Box::pin(async move {
            let result = pending.await;
            let _turn = if result.is_err() { Some(asking.lock().await) } else { None };
            match reader.confirm(&entry, result).await {
                Err(Refused::NumberTaken(_)) if entry.is_pack() => {
                    Box::pin(hand_in_alone(&reader, &secret, &network, &entry)).await
                }
                result => vec![(held, Some(result))],
            }
        }));
        Ok(())
    }

    /// Takes what came of the oldest entry in flight.
    pub(crate) fn note_outcomes(&mut self, outcomes: Vec<Outcome>) {
        self.pacer.lock().settled(self.started.elapsed());
        self.outcomes.extend(outcomes);
    }

    /// Settles all that has an outcome. A reading that needs a new number holds up the rest while the disk refuses that.
    pub(crate) async fn settle(&mut self) -> Result<(), Error> {
        while let Some(Some(outcomes)) = self.in_flight.next().now_or_never() {
            self.note_outcomes(outcomes);
        }
        self.mind_restores().await?;
        while let Some((held, result)) = self.outcomes.pop_front() {
            match (&held, result) {
                (_, Some(Ok(receipt))) => {
                    if *held.numbers().end() >= self.counts.logged {
                        self.note_saved(&receipt.seal);
                    }
                    self.unkept_seal = Some(receipt.seal.clone());
                    (self.tell)(Notice::Saved(Box::new(receipt), held.numbers()));
                }
                (_, Some(Err(Refused::NumberTaken(holder)))) if needs_new_number(&held, &holder.entry) => {
                    (self.flush)().await;
                    match self.renumber(held.numbers(), holder.entry.clone()).await {
                        Err(error) if is_full(&error) => {
                            self.outcomes.push_front((held, Some(Err(Refused::NumberTaken(holder)))));
                            break;
                        }
                        Ok(Some(to)) => (self.tell)(Notice::Renumbered { from: *held.numbers().end(), to }),
                        other => _ = other?,
                    }
                    continue;
                }
                // What the spool lost had reached the log after all.
                (_, None) | (Held::Gap { .. }, Some(Err(Refused::NumberTaken(_)))) => {}
                (_, Some(Err(refused))) => return Err(Error::Refused(*held.numbers().end(), refused)),
            }
            self.spool.lock().settle(&held);
            if *held.numbers().end() > self.counts.logged {
                self.inquiry.note_progress();
            }
        }
        (self.flush)().await;
        Ok(())
    }

    /// `None` if the reading is given up, since the log may have its rain.
    async fn renumber(
        &mut self,
        numbers: RangeInclusive<u64>,
        holder: Entry,
    ) -> std::io::Result<Option<u64>> {
        let number = *numbers.end();
        if number > self.spool.lock().counts().logged {
            let logged = self.ask_known_entry().await.flatten().map_or(0, |it| it.number()).max(number);
            self.with_spool(move |spool| spool.learn(logged)).await?;
        }
        let renumber = move |spool: &mut Spool| match spool.meet_holder(&holder)? {
            true => Ok(None),
            false => spool.renumber(numbers.count() as u64).map(Some),
        };
        self.with_spool(renumber).await
    }
}

/// Whether the log still lacks what it says, though `holder` has its number.
fn needs_new_number(held: &Held, holder: &Entry) -> bool {
    match held {
        Held::Reading { .. } => true,
        Held::Gap { loss, .. } => *loss == Loss::Earlier && !holder.is_gap(),
        Held::Pack { .. } => false,
    }
}

/// Something else has the first number of a pack, so the log will never take it. Each of its other numbers may be free,
/// or hold the same reading, or another.
async fn hand_in_alone(reader: &Reader, secret: &SensorSecret, network: &Hash, pack: &Entry) -> Vec<Outcome> {
    // Its own client, since the gauge's has later numbers in flight.
    let client = reader.client();
    let submit = |reading: Reading| {
        let entry = secret.sign(network, &Payload::Reading(reading.clone())).expect("it was in a pack");
        let Reading { number, time_ms, measurements, .. } = reading;
        (
            Held::Reading { number, sample: Sample { time_ms, measurements } },
            client.submit(entry.clone()),
            entry,
        )
    };
    let (submitted, mut outcomes) = (Vec::from_iter(pack.readings().map(submit)), Vec::new());
    for (held, pending, entry) in submitted {
        outcomes.push((held, Some(reader.confirm(&entry, pending.await).await)));
    }
    outcomes
}
