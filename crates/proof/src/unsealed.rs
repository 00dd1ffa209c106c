//! Readings that their sensors have signed, and that no seal covers.

use serde::{Deserialize, Serialize};

use crate::params::tagged;
use crate::{Entry, Hash, entry};

/// One or more readings on their sensor's word alone. They are not saved, and may never be.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Unsealed {
    /// An entry that has been handed in for the log.
    Waiting(Entry),
    /// What a sensor sends ahead of its backlog. It is signed under a tag of its own, so no log can take it, and it
    /// binds the sensor to no number.
    Preview(Entry),
}

impl Unsealed {
    /// Its payload and signature.
    pub fn entry(&self) -> &Entry {
        let (Self::Waiting(entry) | Self::Preview(entry)) = self;
        entry
    }

    /// What its signature covers.
    pub(crate) fn message(&self, network: &Hash) -> Vec<u8> {
        match self {
            Self::Waiting(entry) => entry::message(network, entry.payload_bytes()),
            Self::Preview(entry) => tagged("tidewatch/2/preview", &[network, entry.payload_bytes()]),
        }
    }
}
