//! SenML packs in JSON (RFC 8428). The records of one moment make one reading.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde::de::IgnoredAny;
use tidewatch_proof::{Kind, Measurement};

use super::{BadInput, Sample, milliseconds};

/// Times below this count from now, and not from 1970.
const RELATIVE_S_MAX: f64 = (1u64 << 28) as f64;

/// A base field, whose name starts with b, holds until a later record replaces it.
#[derive(Default, Deserialize)]
struct Record {
    bn: Option<String>,
    bt: Option<f64>,
    bu: Option<String>,
    bv: Option<f64>,
    bver: Option<u64>,
    n: Option<String>,
    t: Option<f64>,
    u: Option<String>,
    v: Option<f64>,
    #[serde(flatten)]
    others: BTreeMap<String, IgnoredAny>,
}

/// A bad record costs the reading of its own moment, and no other.
pub(super) fn parse(text: &str, now_ms: u64) -> Result<Vec<Result<Sample, BadInput>>, BadInput> {
    let pack: Vec<Record> = serde_json::from_str(text).map_err(|error| BadInput::Senml(error.to_string()))?;
    let mut moments = BTreeMap::<u64, Vec<Result<Measurement, BadInput>>>::new();
    let (mut last, mut rows) = (Record::default(), Vec::new());
    for record in pack {
        // The RFC marks a field that must be understood with a final underscore. It may bear on any record.
        if let Some(field) = record.others.keys().find(|field| field.ends_with('_')) {
            return Err(unsignable(field));
        }
        // So must a later version. RFC 9100 makes 26 the first with more units, and a unit is checked anyway.
        if let Some(version) = record.bver.filter(|&version| version > 10 && version != 26) {
            return Err(BadInput::Senml(format!("its version is {version}, which may mean something else")));
        }
        let (bn, bt, bu, bv) =
            (record.bn.or(last.bn), record.bt.or(last.bt), record.bu.or(last.bu), record.bv.or(last.bv));
        last = Record { bn, bt, bu, bv, ..record };
        match (last.measurement().transpose(), last.time_ms(now_ms)) {
            (None, _) => {}
            (Some(measurement), Ok(time_ms)) => moments.entry(time_ms).or_default().push(measurement),
            (Some(_), Err(why)) => rows.push(Err(why)),
        }
    }
    rows.extend(moments.into_iter().map(|(time_ms, measurements)| {
        Ok(Sample { time_ms, measurements: measurements.into_iter().collect::<Result<_, _>>()? })
    }));
    if rows.is_empty() { Err(BadInput::Count(0)) } else { Ok(rows) }
}

fn unsignable(field: &str) -> BadInput {
    BadInput::Senml(format!("the field `{field}` cannot be signed"))
}

impl Record {
    /// `None` for a record that only sets base fields.
    fn measurement(&self) -> Result<Option<Measurement>, BadInput> {
        if let Some(field) = ["vs", "vb", "vd", "s"].iter().find(|field| self.others.contains_key(**field)) {
            return Err(unsignable(field));
        }
        let Some(value) = self.v else { return Ok(None) };
        let name = [&self.bn, &self.n].map(|part| part.as_deref().unwrap_or_default()).concat();
        let kind: Kind = name.rsplit([':', '/']).next().unwrap_or_default().parse()?;
        if let (Some(given), Some(unit)) = (self.u.as_ref().or(self.bu.as_ref()), kind.unit())
            && given != unit
        {
            return Err(BadInput::Senml(format!("{kind} is in {unit}, not {given}")));
        }
        Ok(Some(Measurement::from_decimal(kind, &format!("{:e}", self.bv.unwrap_or(0.0) + value))?))
    }

    fn time_ms(&self, now_ms: u64) -> Result<u64, BadInput> {
        let seconds = self.bt.unwrap_or(0.0) + self.t.unwrap_or(0.0);
        let origin = if seconds < RELATIVE_S_MAX { now_ms as f64 / 1000.0 } else { 0.0 };
        milliseconds(origin + seconds).ok_or_else(|| BadInput::Time(seconds.to_string()))
    }
}
