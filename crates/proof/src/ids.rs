//! Names for nodes, sensors, rounds and hashes.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A round of the protocol. The first is 1.
pub type Round = u64;

/// A SHA-256 hash, or another digest of the same length.
pub type Hash = [u8; 32];

macro_rules! roster_index {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[serde(transparent)]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
        pub struct $name(pub $inner);

        impl $name {
            /// Its place in a list that follows the roster's order.
            pub const fn index(self) -> usize {
                self.0 as usize
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

roster_index! {
    /// A node, by its place in the roster, from 0.
    NodeId(u16)
}

roster_index! {
    /// A sensor, by its place in the roster, from 0.
    SensorId(u32)
}

impl SensorId {
    /// The writer of orders, which is in no roster. Its n-th entry ends epoch n.
    pub const AUTHORITY: Self = Self(1 << 20);
    /// The writer of marks, which nobody signs and no vertex may carry.
    pub const LEDGER: Self = Self(Self::AUTHORITY.0 + 1);
}
