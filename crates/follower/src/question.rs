//! A gate's question to its follower, through a broker.
//!
//! The first state that names the gate's nonce was issued after the question. But a follower that was paused with its
//! clocks takes its old view for a fresh one. So `clear` waits for a view that is newer than that first state.

use std::time::Duration;

use rumqttc::mqttbytes::QoS;
use rumqttc::mqttbytes::v5::{Packet, Publish};
use rumqttc::{AsyncClient, Event, PublishOptions};
use tidewatch_mqtt::Broker;
use tokio::time::{Instant, timeout_at};

use crate::credential::FollowerKey;
use crate::state::{Challenge, Clocks, State};

/// How long a gate waits for the broker, and then for each message.
const LISTEN: Duration = Duration::from_secs(3);
/// Room for the names of 4,000 high gauges under each of many rules.
const MESSAGE_BYTES_MAX: u32 = 16 << 20;

/// Whom to ask, and about what.
pub struct Question<'a> {
    /// The rule's name.
    pub rule: &'a str,
    /// The follower's prefix.
    pub prefix: &'a str,
    /// What its states are checked with.
    pub key: FollowerKey,
    /// Whether any current state will do. Otherwise a nonce is sent, and no wall clock matters.
    pub trusts_clock: bool,
}

/// A challenge that has gone out.
struct Asked {
    nonce: String,
    at: Clocks,
    /// When the first state that named it was issued, by the follower's clocks.
    heard: Option<Clocks>,
}

impl Question<'_> {
    /// Waits for the next message that can be believed. One that the broker has kept is passed over.
    pub async fn ask(&self, broker: &Broker) -> Result<State, String> {
        let (mut options, mut why) = (broker.options(""), "the broker does not answer");
        options.set_max_packet_size(Some(MESSAGE_BYTES_MAX));
        let (client, mut events) = AsyncClient::builder(options).capacity(2).build();
        let malformed = "a malformed --prefix";
        client.try_subscribe(format!("{}/state", self.prefix), QoS::AtMostOnce).or(Err(malformed))?;
        let (mut asked, mut deadline) = (None, Instant::now() + LISTEN);
        loop {
            let event = timeout_at(deadline, events.poll()).await.map_err(|_| why)?;
            match (event.map_err(|error| format!("the broker: {error}"))?, &mut asked) {
                // The nonce leaves only now, so that the way to a distant broker takes nothing from the state's life.
                (Event::Incoming(Packet::ConnAck(_)), None) => {
                    let (nonce, at) = (hex::encode(rand::random::<[u8; 12]>()), Clocks::now());
                    let challenge = Challenge { nonce: nonce.clone(), time_ms: at.time_ms };
                    if !self.trusts_clock {
                        let (topic, options) =
                            (Challenge::topic(self.prefix), PublishOptions::at_most_once());
                        client.try_publish(topic, challenge.sealed(&self.key), options).or(Err(malformed))?;
                    }
                    asked = Some(Asked { nonce, at, heard: None });
                    (why, deadline) = ("no follower is publishing there", Instant::now() + LISTEN);
                }
                (Event::Incoming(Packet::Publish(Publish { payload, retain: false, .. })), Some(asked)) => {
                    match self.believe(&String::from_utf8_lossy(&payload), asked) {
                        Ok(state) if state.is_clear(self.rule) && asked.may_precede(&state) => {
                            (why, deadline) = ("the follower has stopped answering", Instant::now() + LISTEN);
                        }
                        Ok(state) => return Ok(state),
                        Err(error) => why = error,
                    }
                }
                _ => {}
            }
        }
    }

    fn believe(&self, json: &str, asked: &mut Asked) -> Result<State, &'static str> {
        let (key, now) = (Some(&self.key), Clocks::now());
        let state = if self.trusts_clock { State::believe(json, key, &now) } else { State::open(json, key) }?;
        if state.prefix.as_deref() != Some(self.prefix) {
            return Err("the message is from a follower with another --prefix");
        }
        (self.trusts_clock || asked.is_answered_by(&state, &now)).then_some(state).ok_or(
            "no message answers the challenge in time: is the follower down, \
             or does the broker not let this gate publish?",
        )
    }
}

impl Asked {
    /// Whether a state was issued since the nonce was made, and cannot have expired in that time.
    fn is_answered_by(&mut self, state: &State, now: &Clocks) -> bool {
        let is_named = state.challenges.contains(&self.nonce);
        if is_named {
            self.heard.get_or_insert_with(|| state.issued.clone());
        }
        let later_ms =
            match self.heard.as_ref().and_then(|it| it.boot.as_ref()).zip(state.issued.boot.as_ref()) {
                Some(((boot, heard), (same, issued))) if boot == same => issued.checked_sub(*heard),
                _ => is_named.then_some(0),
            };
        later_ms.is_some_and(|ms| now.ms_since(&self.at) < ms.saturating_add(state.valid_ms))
    }

    /// Whether its view may be from before the question.
    fn may_precede(&self, state: &State) -> bool {
        self.heard.as_ref().is_some_and(|heard| !state.is_newer_than(heard))
    }
}

#[test]
fn a_state_that_does_not_name_the_nonce_counts_only_after_one_that_did_and_until_it_expires() {
    let at = |boot: &str, ms| Clocks { time_ms: 0, boot: Some((boot.into(), ms)) };
    let mut asked = Asked { nonce: "n".into(), at: at("gate", 0), heard: None };
    let counts = |(nonce, boot, issued, now)| {
        let state = serde_json::json!({
            "network": "0".repeat(64), "index": 0, "issued": at(boot, issued), "valid_ms": 4_000, "challenges": [nonce], "rules": {}
        });
        asked.is_answered_by(&serde_json::from_value(state).unwrap(), &at("gate", now))
    };
    let states = [
        ("", "a", 900, 0),
        ("n", "a", 900, 0),
        ("", "a", 899, 0),
        ("", "b", 901, 0),
        ("", "a", 1_900, 4_999),
        ("", "a", 1_900, 5_000),
    ];
    assert_eq!(states.map(counts), [false, true, false, false, true, false]);
}
