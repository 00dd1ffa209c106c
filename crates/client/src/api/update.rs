//! Following a few sensors.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer};
use tidewatch_proof::{FreshProof, SensorId, Steps, Update, epoch_of};

use super::Nonce;

/// Which sensors' entries are wanted, and from where. Over CoAP it is sent in Borsh.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct UpdateQuery {
    /// 1 to 256 ids, rising, with commas between them.
    #[serde(deserialize_with = "by_commas")]
    #[cfg_attr(feature = "openapi", param(value_type = String, pattern = "^[0-9]+(,[0-9]+)*$"))]
    pub sensors: Vec<SensorId>,
    /// The index after the cursor's mark. Without it, the answer is an opening at a mark before `start`.
    pub from: Option<u64>,
    /// The first index that is of use. It is `from` if left out, or else the log's end.
    pub start: Option<u64>,
    /// About the most entries wanted: 2,048 at most.
    pub limit: Option<u32>,
    /// 32 random bytes, which the node gets sealed before it answers.
    #[cfg_attr(feature = "openapi", param(value_type = Option<String>, pattern = "^[0-9a-fA-F]{64}$"))]
    pub nonce: Option<Nonce>,
    /// Whether to wait up to 4 s for an entry of these sensors, if there is no nonce.
    #[serde(default)]
    pub wait: bool,
    /// With `fine`, the marks show each step of log time, and not only each minute. CoAP has no such field.
    #[serde(default)]
    #[borsh(skip)]
    #[cfg_attr(feature = "openapi", param(value_type = Option<String>, pattern = "^(coarse|fine)$"))]
    pub steps: Steps,
}

/// The answer to an [`UpdateQuery`], in Borsh.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Updated {
    /// The log ends before `from`, or the wait is over.
    Nothing,
    /// The next update, or the opening. If there was a nonce, it proves that too.
    Update(Box<Update>),
    /// The nonce's proof alone, since there is no `from`, or one update cannot reach its mark.
    Proof(Box<FreshProof>),
}

impl Updated {
    /// The epoch that the log has reached, as far as this says.
    pub fn epoch(&self) -> Option<u32> {
        let (seal, mark) = match self {
            Self::Nothing => return None,
            Self::Update(update) => (&update.seal, update.marks.last()?.1.mark()?),
            Self::Proof(proof) => (&proof.mark.seal, proof.mark.entry.mark()?),
        };
        Some(epoch_of(seal.head.round).max(epoch_of(mark.round).saturating_add(mark.is_closing.into())))
    }
}

impl UpdateQuery {
    /// The longest that a node waits for an entry.
    pub const WAIT_MAX: Duration = Duration::from_secs(4);

    /// Whether it names from one to so many sensors, by rising ids that a roster can have.
    pub fn has_sensors_up_to(&self, most: usize) -> bool {
        (1..=most).contains(&self.sensors.len())
            && self.sensors.iter().chain([&SensorId::AUTHORITY]).is_sorted_by(|a, b| a < b)
    }

    /// What follows the question mark of its URL.
    pub fn to_url_query(&self) -> String {
        let fields = [
            ("sensors", Some(Vec::from_iter(self.sensors.iter().map(ToString::to_string)).join(","))),
            ("from", self.from.map(|it| it.to_string())),
            ("start", self.start.map(|it| it.to_string())),
            ("limit", self.limit.map(|it| it.to_string())),
            ("nonce", self.nonce.map(|it| hex::encode(it.0))),
            ("wait", self.wait.then(|| "true".into())),
            ("steps", (self.steps == Steps::Fine).then(|| "fine".into())),
        ];
        Vec::from_iter(fields.into_iter().filter_map(|(name, value)| Some(format!("{name}={}", value?))))
            .join("&")
    }
}

fn by_commas<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<SensorId>, D::Error> {
    let ids = <String as Deserialize>::deserialize(deserializer)?;
    ids.split(',').map(|id| id.parse().map(SensorId).map_err(serde::de::Error::custom)).collect()
}
