//! A reading, and its sensor's word that it is an import of old records.
//!
//! That word is signed in the place of a last measurement. So nodes, packs and archives carry it like any other, and a
//! verifier that knows nothing of imports still finds the true date and values.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Kind, Measurement, SensorId};

/// What a sensor measured at one moment.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(from = "Json", into = "Json")]
pub struct Reading {
    /// Who measured.
    pub sensor: SensorId,
    /// Its place in the sensor's own order, from 1.
    pub number: u64,
    /// Milliseconds since 1970 by the sensor's clock, which nobody checks.
    pub time_ms: u64,
    /// From 1 to [`Reading::MEASUREMENTS_MAX`], as they are signed. To show them, take [`Reading::values`].
    pub measurements: Vec<Measurement>,
}

impl Reading {
    /// The most measurements in one reading, with [`Reading::IMPORT`] among them.
    pub const MEASUREMENTS_MAX: usize = 16;

    /// What follows an import's values. No instrument gives it: its kind has no name, and it is about 10^-119.
    pub const IMPORT: Measurement =
        Measurement { kind: Kind(0), exponent: i8::MIN, value: i32::from_le_bytes(*b"IMPT") };

    /// Whether its sensor says that it is an old record. That belongs to history, and tells nothing of the present.
    pub fn is_import(&self) -> bool {
        self.measurements.last() == Some(&Self::IMPORT)
    }

    /// What was measured, which is all but an import's word.
    pub fn values(&self) -> &[Measurement] {
        self.measurements.strip_suffix(&[Self::IMPORT]).unwrap_or(&self.measurements)
    }
}

/// What a sensor measured at one moment.
#[derive(Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
struct Json {
    /// Who measured.
    sensor: SensorId,
    /// Its place in the sensor's own order, from 1.
    number: u64,
    /// Milliseconds since 1970 by the sensor's clock, which nobody checks.
    time_ms: u64,
    /// Up to 16 quantities.
    measurements: Vec<Measurement>,
    /// True if the sensor has signed it as an import of old records, and left out otherwise.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    import: bool,
}

impl From<Reading> for Json {
    fn from(Reading { sensor, number, time_ms, mut measurements }: Reading) -> Self {
        let import = measurements.pop_if(|last| *last == Reading::IMPORT).is_some();
        Self { sensor, number, time_ms, measurements, import }
    }
}

impl From<Json> for Reading {
    fn from(Json { sensor, number, time_ms, mut measurements, import }: Json) -> Self {
        measurements.extend(import.then_some(Self::IMPORT));
        Self { sensor, number, time_ms, measurements }
    }
}

#[cfg(feature = "openapi")]
mod schema {
    use utoipa::openapi::{RefOr, Schema};
    use utoipa::{PartialSchema, ToSchema};

    use super::{Json, Reading};

    impl PartialSchema for Reading {
        fn schema() -> RefOr<Schema> {
            Json::schema()
        }
    }

    impl ToSchema for Reading {
        fn schemas(schemas: &mut Vec<(String, RefOr<Schema>)>) {
            Json::schemas(schemas);
        }
    }
}
