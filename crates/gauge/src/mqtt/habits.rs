//! What messages have shown of the ways in which rain can go missing at this broker. It is stored behind the topics.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::overflow::Overflow;
use super::relapse::Queued;

/// No topic begins so, since `#` can only end one.
const AT_MOST_ONCE: &str = "#0 ";
const REUSES_IDS: &str = "#ids";
const LAST_ID: &str = "#id ";
const WATCHED: &str = "#seen ";
const SIGNS: &str = "#signs ";
const KEEPS_TOPICS: &str = "#keeps";
const VERSIONS: [&str; 2] = ["#3.1.1", "#5"];
const TOPICS_MAX: usize = 16;

#[derive(Clone, PartialEq)]
pub(super) struct Habits {
    /// The digests of the topics whose last rain came at QoS 0, at which the broker keeps nothing.
    at_most_once: BTreeSet<u64>,
    /// Whether a new message may have the last one's identifier, and so pass for its repeat.
    pub(super) reuses_ids: bool,
    /// Whether MQTT 5 has subscribed the session, if that is known.
    pub(super) is_version_5: Option<bool>,
    /// The packet identifier of the newest message.
    pub(super) last_id: Option<u16>,
    /// Whether the session has failed to leave a topic.
    pub(super) keeps_topics: bool,
    /// No message that has yet to come was published before this time.
    pub(super) watched_ms: Option<u64>,
    pub(super) signs: Signs,
}

/// What only a later message can give a meaning to.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Signs {
    pub(super) overflow: Overflow,
    pub(super) queued: Queued,
    /// Whether rain was passed over as a repeat, before the broker had shown how it gives identifiers.
    pub(super) may_lack_twin: bool,
    /// Whether an earlier release has subscribed the session, in either version of MQTT.
    pub(super) is_inherited: bool,
    /// Whether the broker has passed over an identifier that was free.
    pub(super) counts_up: bool,
    /// Whether messages have brought rain that no counter makes good.
    pub(super) has_rain: bool,
    /// When an absence began, until the broker has said how long it has run.
    pub(super) left_ms: Option<u64>,
}

/// The topics in a stored session. No topic holds the byte 0.
pub(super) fn noted_topics(session: &[u8]) -> Vec<String> {
    let session = String::from_utf8_lossy(session);
    session.split('\0').filter(|topic| tidewatch_mqtt::is_filter(topic)).map(String::from).collect()
}

impl Habits {
    pub(super) fn read(session: &str) -> Self {
        let topic = |part: &str| part.strip_prefix(AT_MOST_ONCE)?.parse().ok();
        Self {
            at_most_once: session.split('\0').filter_map(topic).collect(),
            reuses_ids: session.split('\0').any(|part| part == REUSES_IDS),
            last_id: session.split('\0').find_map(|part| part.strip_prefix(LAST_ID)?.parse().ok()),
            watched_ms: session.split('\0').find_map(|part| part.strip_prefix(WATCHED)?.parse().ok()),
            signs: session
                .split('\0')
                .find_map(|part| serde_json::from_str(part.strip_prefix(SIGNS)?).ok())
                .unwrap_or_default(),
            keeps_topics: session.split('\0').any(|part| part == KEEPS_TOPICS),
            is_version_5: session
                .split('\0')
                .find(|part| VERSIONS.contains(part))
                .map(|it| it == VERSIONS[1]),
        }
    }

    pub(super) fn behind(&self, topics: &[String]) -> String {
        let own = self.at_most_once.iter().map(|topic| format!("{AT_MOST_ONCE}{topic}"));
        let own = own.chain(self.reuses_ids.then(|| REUSES_IDS.into()));
        let own = own.chain(self.is_version_5.map(|is_5| VERSIONS[usize::from(is_5)].into()));
        let own = own.chain(self.last_id.map(|id| format!("{LAST_ID}{id}")));
        let own = own.chain(self.keeps_topics.then(|| KEEPS_TOPICS.into()));
        let own = own.chain(self.watched_ms.map(|time_ms| format!("{WATCHED}{time_ms}")));
        let own = own.chain(serde_json::to_string(&self.signs).map(|signs| format!("{SIGNS}{signs}")));
        Vec::from_iter(topics.iter().cloned().chain(own)).join("\0")
    }

    pub(super) fn hear_rain(&mut self, topic: u64, is_at_most_once: bool) {
        self.signs.has_rain = true;
        if !is_at_most_once {
            self.at_most_once.remove(&topic);
        } else if self.at_most_once.len() < TOPICS_MAX {
            self.at_most_once.insert(topic);
        }
    }

    pub(super) fn loses_rain_in_an_absence(&self) -> bool {
        !self.at_most_once.is_empty()
    }
}
