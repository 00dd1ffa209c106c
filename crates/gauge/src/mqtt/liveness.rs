//! Which messages of a connection are known not to have waited at the broker. MQTT marks neither a queue nor its end.
//!
//! A session whose first topic this connection asks for has no queue. In an older one, a message is new if it has the label of this
//! connection's own subscription. Once a message has turned out to be late, only a new session helps.
//!
//! A queue also builds up behind a slow link or disk, since a broker sends only a window of messages ahead of their
//! acknowledgements. If that window had room when the broker answered a ping, all later messages are newer than the ping.

use std::time::Duration;

use tidewatch_mqtt::link::{Message, Welcome};

use crate::arrival::{Age, is_too_long};

/// From one ping to the next. That is within the link's own period, so these are its only pings.
pub(super) const PING_PERIOD: Duration = Duration::from_secs(4);
/// How soon a ping follows one that has shown nothing.
const PING_PAUSE: Duration = Duration::from_millis(200);
/// How long acknowledgements are held back. A steady stream then shows that the window is wider than it needs.
const HOLD: Duration = Duration::from_secs(1);

pub(super) struct Liveness {
    /// What the broker is to put on the messages that this connection's subscription brings.
    pub(super) label: Option<usize>,
    has_new_session: bool,
    has_lapsed: bool,
    /// The next message was published after this time.
    since_ms: u64,
    unacknowledged: usize,
    /// The most messages that the broker has been seen to send ahead, which it does not tell.
    window: usize,
    unanswered: Option<Ping>,
    /// The last that was answered, while the window may have been full.
    in_doubt: Option<Ping>,
    /// Whether acknowledgements are to wait for the next ping.
    pub(super) holds_back: bool,
}

#[derive(Clone, Copy)]
struct Ping {
    sent_ms: u64,
    /// How many messages lacked their acknowledgements when the broker read it.
    ahead: usize,
}

impl Liveness {
    pub(super) fn new(welcome: &Welcome, has_new_session: bool, now_ms: u64) -> Self {
        Self::of(welcome.has_labels.then(|| rand::random_range(1..1 << 28)), has_new_session, now_ms)
    }

    fn of(label: Option<usize>, has_new_session: bool, now_ms: u64) -> Self {
        Self {
            label,
            has_new_session,
            has_lapsed: false,
            since_ms: now_ms,
            unacknowledged: 0,
            window: 1,
            unanswered: None,
            in_doubt: None,
            holds_back: false,
        }
    }

    pub(super) fn note_ping(&mut self, now_ms: u64) {
        self.unanswered = Some(Ping { sent_ms: now_ms, ahead: self.unacknowledged });
        self.holds_back = false;
    }

    /// It tells how soon the next ping is due, if this answers the last.
    pub(super) fn hear_pong(&mut self, now_ms: u64, is_undated: bool) -> Option<Duration> {
        let ping = self.unanswered.take()?;
        // A later answer is that of a later ping, so its count is of two windows.
        let left = PING_PERIOD.checked_sub(Duration::from_millis(now_ms.abs_diff(ping.sent_ms)));
        let was_in_doubt = self.in_doubt.is_some();
        self.widen(left.map_or(0, |_| ping.ahead));
        self.in_doubt = Some(ping);
        self.widen(0);
        if self.in_doubt.is_none() || self.is_blind() {
            return Some(left.unwrap_or_default());
        }
        self.holds_back = is_undated && !was_in_doubt;
        Some(if self.holds_back { HOLD } else { PING_PAUSE })
    }

    pub(super) fn note_acknowledgement(&mut self) {
        self.unacknowledged -= 1;
    }

    /// Takes the next message.
    pub(super) fn hear(&mut self, message: &Message, now_ms: u64) -> Age {
        if message.id.is_some() {
            self.unacknowledged += 1;
            self.unanswered.iter_mut().for_each(|ping| ping.ahead += 1);
            self.widen(self.unacknowledged);
        }
        let is_new = self.has_new_session || self.label.is_some_and(|label| message.labels.contains(&label));
        let is_late = message.is_repeat || self.has_lapsed || is_too_long(self.since_ms, now_ms);
        if is_new && !is_late { Age::Live } else { Age::Waited }
    }

    fn widen(&mut self, ahead: usize) {
        self.window = self.window.max(ahead);
        if let Some(ping) = self.in_doubt.take_if(|ping| ping.ahead < self.window) {
            self.since_ms = ping.sent_ms;
        }
    }

    /// Some brokers label a message only when they send it, so the rest of a queue may look new.
    pub(super) fn lapse(&mut self) {
        self.has_lapsed = true;
    }

    /// Whether no message can be live on this connection.
    pub(super) fn is_blind(&self) -> bool {
        self.has_lapsed || !self.has_new_session && self.label.is_none()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// For each message of two minutes, how long it has taken to come, and what the gauge makes of it.
    fn ages(window: usize, period_ms: u64, one_way_ms: u64, disk_ms: u64) -> Vec<(u64, Age)> {
        let (mut liveness, mut ping_at) = (Liveness::of(None, true, 0), Some(PING_PERIOD.as_millis() as u64));
        let (mut queue, mut ahead, mut storing, mut ages) = (VecDeque::new(), 0, VecDeque::new(), Vec::new());
        // With the time of arrival: whether it is a ping, and when it was published unless it is a pong.
        let (mut up, mut down) = (VecDeque::<(u64, bool)>::new(), VecDeque::<(u64, Option<u64>)>::new());
        let message = Message {
            id: Some(1),
            is_repeat: false,
            is_retained: false,
            is_old: false,
            labels: Vec::new(),
            topic: "t".into(),
            payload: "1".into(),
        };
        for now_ms in (0..120_000).step_by(10) {
            queue.extend((now_ms % period_ms == 0).then_some(now_ms));
            loop {
                for published_ms in queue.drain(..queue.len().min(window - ahead)) {
                    down.push_back((now_ms + one_way_ms, Some(published_ms)));
                    ahead += 1;
                }
                match up.pop_front_if(|it| it.0 <= now_ms) {
                    Some((_, true)) => down.push_back((now_ms + one_way_ms, None)),
                    Some(_) => ahead -= 1,
                    None => break,
                }
            }
            while let Some((_, published_ms)) = down.pop_front_if(|it| it.0 <= now_ms) {
                if let Some(published_ms) = published_ms {
                    ages.push((now_ms - published_ms, liveness.hear(&message, now_ms)));
                    storing.push_back(now_ms + disk_ms);
                } else {
                    ping_at = liveness.hear_pong(now_ms, true).map(|pause| now_ms + pause.as_millis() as u64);
                }
            }
            if ping_at.take_if(|at| *at <= now_ms).is_some() {
                liveness.note_ping(now_ms);
                up.push_back((now_ms + one_way_ms, true));
            }
            while storing.pop_front_if(|at| *at <= now_ms && !liveness.holds_back).is_some() {
                liveness.note_acknowledgement();
                up.push_back((now_ms + one_way_ms, false));
            }
        }
        ages
    }

    #[test]
    fn no_message_that_has_taken_over_10_s_is_live_and_none_is_late_while_the_window_is_ample() {
        let (mut backlogs, mut streams) = (0, 0);
        let paths =
            [10, 50, 300, 500, 6_000].map(|one_way_ms| [0, 10, 200, 900, 9_100].map(|it| (one_way_ms, it)));
        let rates =
            [1, 10, 20, 32].map(|window| [20, 100, 500, 600, 1_000, 2_000, 60_000].map(|it| (window, it)));
        for (one_way_ms, disk_ms) in paths.concat() {
            for (window, period_ms) in rates.concat() {
                let (ages, case) = (
                    ages(window as usize, period_ms, one_way_ms, disk_ms),
                    [window, period_ms, one_way_ms, disk_ms],
                );
                assert!(ages.iter().all(|&(took_ms, age)| took_ms <= 10_000 || age != Age::Live), "{case:?}");
                backlogs += usize::from(ages.iter().any(|it| it.0 > 10_000));
                if one_way_ms <= 500 && 2 * (2 * one_way_ms + disk_ms) + 500 <= window * period_ms {
                    assert!(ages.iter().all(|it| it.1 == Age::Live), "{case:?}");
                    streams += 1;
                }
            }
        }
        assert!(backlogs > 100 && streams > 100);
    }
}
