//! The polls of one process take turns at each host and port, since a Modbus gateway takes few connections, and its serial
//! line answers one request at a time.
//!
//! **A sensor that answers waits for no other longer than an answer should take.** After that *grace* a try is overdue. It
//! goes on beside the next, and is given up if the gateway turns away a sensor that answers.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

static ALL: parking_lot::Mutex<BTreeMap<(String, u16), Weak<Turns>>> =
    parking_lot::Mutex::new(BTreeMap::new());

const GRACE_MIN: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Turns {
    /// One each for the sensors that have missed no try since their last answer, one, and more.
    queues: [Mutex<()>; 3],
    /// Each has a receiver for each try that is under way, and for each poll that has [claimed](Self::claim) the gateway.
    tries: watch::Sender<()>,
    claims: watch::Sender<()>,
    /// How long the last answer of any sensor took.
    last_answer: parking_lot::Mutex<Duration>,
    /// When the request that was answered last was sent, and when its answer came.
    last_heard: parking_lot::Mutex<Option<(Instant, Instant)>>,
}

/// What a sensor's tries have shown.
#[derive(Default)]
pub(super) struct Standing {
    pub(super) misses: u8,
    answer: Option<Duration>,
    /// How many tries in a row were given up. Each doubles its grace, so the slowest sensor is heard in the end.
    cuts: u32,
}

impl Turns {
    pub(super) fn at(host: &str, port: u16) -> Arc<Self> {
        let mut all = ALL.lock();
        let known = all.entry((host.to_lowercase(), port)).or_default();
        let turns = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&turns);
        turns
    }

    /// Makes a try in its turn. `None` if it is given up.
    pub(super) async fn take<T>(&self, sensor: &mut Standing, attempt: impl Future<Output = T>) -> Option<T> {
        let turn = self.queues[usize::from(sensor.misses).min(self.queues.len() - 1)].lock().await;
        if sensor.misses > 0 {
            self.claims.closed().await;
        } else if !self.claims.is_closed() {
            self.tries.closed().await;
        }
        let usual = sensor.answer.unwrap_or_else(|| *self.last_answer.lock());
        let grace = GRACE_MIN.max(2 * usual) * 2u32.pow(sensor.cuts.min(10));
        let (_under_way, mut attempt) = (self.tries.subscribe(), pin!(attempt));
        let outcome = match timeout(grace, &mut attempt).await {
            Ok(outcome) => Some(outcome),
            Err(_) => {
                // Sensors that have missed a try stay in single file, or their timeouts would pile up on a serial line.
                let _turn = (sensor.misses > 0).then_some(turn);
                tokio::select! { outcome = attempt => Some(outcome), () = self.claimed() => None }
            }
        };
        sensor.cuts = if outcome.is_some() { 0 } else { sensor.cuts + 1 };
        outcome
    }

    /// Waits for a request's answer. On a serial line it stands behind earlier ones, so the `patience` begins at their answers.
    pub(super) async fn hear<T, E>(
        &self,
        patience: Duration,
        request: impl Future<Output = Result<T, E>>,
    ) -> Option<Result<T, E>> {
        let (sent, mut request) = (Instant::now(), pin!(request));
        let mut since = sent;
        loop {
            if let Ok(answer) = timeout_at(since + patience, &mut request).await {
                if answer.is_ok() {
                    *self.last_heard.lock() = Some((sent, Instant::now()));
                }
                return Some(answer);
            }
            (_, since) = self.last_heard.lock().filter(|&(other, heard)| other < sent && heard > since)?;
        }
    }

    pub(super) fn note_answer(&self, sensor: &mut Standing, time: Duration) {
        (sensor.answer, *self.last_answer.lock()) = (Some(time), time);
    }

    /// Waits until the overdue tries are given up. Sensors that have missed one then wait until the claim is dropped.
    /// `None` if no try of this process is in the way.
    pub(super) async fn claim(&self) -> Option<watch::Receiver<()>> {
        let claim = (!self.tries.is_closed()).then(|| self.claims.subscribe())?;
        let _no_new_try = self.queues[0].lock().await;
        self.tries.closed().await;
        Some(claim)
    }

    async fn claimed(&self) {
        while self.claims.is_closed() {
            sleep(GRACE_MIN / 10).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(3);

    /// Twelve sensors ask for their turns, and never answer.
    async fn behind_dead_ones(misses: u8) -> Arc<Turns> {
        let turns = Arc::<Turns>::default();
        for turns in std::iter::repeat_n(turns.clone(), 12) {
            let mut dead = Standing { misses, ..Standing::default() };
            tokio::spawn(async move { turns.take(&mut dead, async { sleep(TIMEOUT).await }).await });
        }
        sleep(Duration::from_millis(1)).await;
        turns
    }

    #[tokio::test(start_paused = true)]
    async fn dead_sensors_keep_neither_their_turns_nor_the_only_connection_beyond_their_grace() {
        let (turns, began) = (behind_dead_ones(0).await, Instant::now());
        turns.take(&mut Standing::default(), async {}).await.unwrap();
        assert!(began.elapsed() < 13 * GRACE_MIN);

        let (turns, began) = (behind_dead_ones(2).await, Instant::now());
        let _claim = turns.claim().await;
        assert!(began.elapsed() < 2 * GRACE_MIN);
        sleep(TIMEOUT).await;
        assert!(turns.tries.is_closed());
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_sensor_is_heard_though_the_gateway_is_claimed_in_each_try() {
        let (turns, mut slow) = (Turns::default(), Standing { misses: 2, ..Standing::default() });
        let mut heard = Vec::new();
        for _ in 0..5 {
            let claim = async {
                sleep(GRACE_MIN / 2).await;
                drop(turns.claim().await);
            };
            heard.push(tokio::join!(turns.take(&mut slow, sleep(TIMEOUT)), claim).0.is_some());
        }
        assert_eq!(heard, [false, false, false, false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn requests_that_pile_up_on_a_slow_line_are_all_heard_and_a_dead_sensors_is_given_up() {
        let (turns, line) = (Turns::default(), Mutex::new(()));
        let ask = async |nth: u32| {
            sleep(GRACE_MIN * nth).await;
            let request = async {
                let _line = line.lock().await;
                sleep(if nth < 5 { TIMEOUT - GRACE_MIN } else { TIMEOUT + GRACE_MIN }).await;
                Ok::<_, ()>(())
            };
            turns.hear(TIMEOUT, request).await.is_some()
        };
        let heard = futures_util::future::join_all((0..6).map(ask)).await;
        assert_eq!(heard, [true, true, true, true, true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn no_try_begins_beside_another_while_the_gateway_is_claimed() {
        let (turns, mut sensor) = (Turns::default(), Standing::default());
        let (_claim, other) = (turns.claims.subscribe(), turns.tries.subscribe());
        assert!(timeout(TIMEOUT, turns.take(&mut sensor, async {})).await.is_err());
        drop(other);
        assert_eq!(turns.take(&mut sensor, async {}).await, Some(()));
    }
}
