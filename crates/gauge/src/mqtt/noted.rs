//! What the spool keeps of a broker's session: its topics, and behind them some flags. The byte 0 parts them, which no
//! topic holds, and a flag begins with `#`, which can only end a topic.

use std::collections::BTreeSet;

const AT_MOST_ONCE: &str = "#0 ";
const UNDATED: &str = "#undated";
const VERSIONS: [&str; 2] = ["#3.1.1", "#5"];
const TOPICS_MAX: usize = 16;

#[derive(Clone, Default, PartialEq)]
pub(super) struct Noted {
    /// Those that the session may hold. With none, there has been no session.
    pub(super) topics: Vec<String>,
    /// Whether MQTT 5 has subscribed the session, if that is known.
    pub(super) is_version_5: Option<bool>,
    /// The digests of the topics whose last rows came at QoS 0, at which the broker keeps nothing.
    at_most_once: BTreeSet<u64>,
    /// Whether the last message with rows had some without a time.
    pub(super) is_undated: bool,
    /// Whether the broker was asked for the session, and its answer is unknown. It may have made a new one then.
    pub(super) is_in_doubt: bool,
}

impl Noted {
    pub(super) fn read(session: &[u8]) -> Self {
        let session = String::from_utf8_lossy(session);
        let parts = || session.split('\0');
        Self {
            topics: parts().filter(|part| tidewatch_mqtt::is_filter(part)).map(String::from).collect(),
            is_version_5: parts().find(|part| VERSIONS.contains(part)).map(|it| it == VERSIONS[1]),
            at_most_once: parts().filter_map(|part| part.strip_prefix(AT_MOST_ONCE)?.parse().ok()).collect(),
            is_undated: parts().any(|part| part == UNDATED),
            is_in_doubt: session.ends_with('\0'),
        }
    }

    pub(super) fn bytes(&self) -> Vec<u8> {
        let mut parts = self.topics.clone();
        parts.extend(self.is_version_5.map(|is_5| VERSIONS[usize::from(is_5)].into()));
        parts.extend(self.at_most_once.iter().map(|topic| format!("{AT_MOST_ONCE}{topic}")));
        parts.extend(self.is_undated.then(|| UNDATED.into()));
        parts.extend(self.is_in_doubt.then(String::new));
        parts.join("\0").into()
    }

    pub(super) fn hear_rows(&mut self, topic: u64, is_at_most_once: bool) {
        if !is_at_most_once {
            self.at_most_once.remove(&topic);
        } else if self.at_most_once.len() < TOPICS_MAX {
            self.at_most_once.insert(topic);
        }
    }

    pub(super) fn loses_rows_in_an_absence(&self) -> bool {
        !self.at_most_once.is_empty()
    }
}
