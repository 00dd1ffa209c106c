//! SenML packs in JSON (RFC 8428). The records of one moment make one row.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use serde_json::{Value, from_str, json};
use tidewatch_proof::Kind;
use tidewatch_proof::redact::quoted;

use super::field::{Role, Selector};
use super::json_members::items;
use super::number::is_nan;
use super::row::{Cell, Dated, Origin};
use super::{BadInput, Missing, Pass, Refusal, digest};

/// Times below this count from now, and not from 1970.
const RELATIVE_S_MAX: f64 = (1u64 << 28) as f64;
/// A base name or unit is copied to every record, so a long one would make a small pack fill the memory.
const BASE_BYTES_MAX: usize = 256;
/// The most kinds whose instruments are remembered. It bounds the decoder's state.
const INSTRUMENTS_MAX: usize = 16;

/// A base field, whose name starts with b, holds until a later record replaces it.
#[derive(Default, Deserialize)]
struct Record {
    bn: Option<String>,
    bt: Option<f64>,
    bu: Option<String>,
    bv: Option<f64>,
    bs: Option<f64>,
    bver: Option<u64>,
    n: Option<String>,
    t: Option<f64>,
    u: Option<String>,
    #[serde(alias = "vs", alias = "vb", alias = "vd")]
    v: Option<Value>,
    s: Option<f64>,
    #[serde(flatten)]
    others: BTreeMap<String, IgnoredAny>,
}

/// A record with its base fields applied.
struct Resolved {
    name: String,
    /// The name without its base.
    own_name: String,
    seconds: f64,
    unit: Option<String>,
    /// A base unit of metres may have been meant for the levels alone.
    has_own_unit: bool,
    value: Option<Value>,
    sum: Option<f64>,
}

/// Records as a pack of their own.
struct Kept<'a>(Vec<&'a Resolved>);

impl std::fmt::Display for Kept<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let record =
            |it: &&Resolved| json!({"n": it.name, "t": it.seconds, "u": it.unit, "v": it.value, "s": it.sum});
        Value::from_iter(self.0.iter().map(record)).fmt(f)
    }
}

pub(super) fn is_pack(document: &RawValue) -> bool {
    let is_record = |record: Value| ["n", "bn", "v"].iter().any(|field| record.get(field).is_some());
    items(document).is_some_and(|items| items.iter().any(|item| from_str(item.get()).is_ok_and(is_record)))
}

pub(super) fn read(pass: &mut Pass<'_>, pack: &RawValue) {
    let records = match resolve(pack) {
        Ok(records) if records.is_empty() => {
            return pass.set_aside(vec![BadInput::Count(0)], Origin::Other(&pack));
        }
        Ok(records) => records,
        Err(why) => return pass.set_aside(vec![BadInput::Senml(why)], Origin::Other(&pack)),
    };
    let refuse =
        |pass: &mut Pass<'_>, why, record| pass.set_aside(vec![why], Origin::Other(&Kept(vec![record])));
    let (mut taken, mut names) = (Vec::new(), BTreeMap::<Kind, BTreeSet<&str>>::new());
    for record in &records {
        match kind_of(pass, record) {
            Ok(None) => {}
            Ok(Some(kind)) => {
                names.entry(kind).or_default().insert(&record.name);
                taken.push((kind, record));
            }
            Err(why) => {
                refuse(pass, BadInput::Senml(why), record);
            }
        }
    }
    // Their names show that they are no rain. Nor are they this gauge's values under new names, if the pack has some.
    pass.decoded.losses.retain(|lost| taken.is_empty() && matches!(lost.what, Missing::Refused(_)));
    let mut moments = BTreeMap::<_, Vec<_>>::new();
    for (kind, record) in taken {
        if let Err(why) = check_instrument(pass, kind, &record.name, &names[&kind]) {
            pass.decoded.lose(kind, None, Missing::Value);
            let kept = Kept(vec![record]).to_string();
            pass.decoded.doubt(None, Refusal::of(Some(kind), false, &[kept.as_bytes()]));
            refuse(pass, BadInput::Value(kind, why), record);
            continue;
        }
        match moment(pass, record.seconds) {
            Ok(moment) => moments.entry(moment).or_default().push((kind, record)),
            Err(why) => refuse(pass, BadInput::Time(why), record),
        }
    }
    for ((time_ms, is_dated), records) in moments {
        let values = records.iter().map(|(kind, record)| cell(pass, *kind, record)).collect();
        let kept = Kept(records.iter().map(|(_, record)| *record).collect());
        pass.state.note_date(is_dated.then_some(time_ms));
        let names = pass.take_names();
        pass.measure(
            &Dated {
                time_ms: is_dated.then_some(time_ms),
                values,
                origin: Origin::Other(&kept),
                names,
                frame: None,
            },
            time_ms,
        );
    }
}

/// The whole name is what identifies an instrument, and a kind keeps the first that it has had.
fn check_instrument(
    pass: &mut Pass<'_>,
    kind: Kind,
    name: &str,
    in_pack: &BTreeSet<&str>,
) -> Result<(), String> {
    if let Some(other) = in_pack.iter().find(|other| **other != name) {
        let (own, other) = (quoted(name), quoted(other));
        return Err(format!("{own} and {other} are two instruments: choose one with `{kind}.from`"));
    }
    let (known, own) = (&mut pass.state.instruments, digest(&[name.as_bytes()]) as u32);
    // A kind's name alone names no instrument.
    let is_unchecked =
        name.parse::<Kind>().is_ok() || known.len() >= INSTRUMENTS_MAX && !known.contains_key(&kind);
    if is_unchecked || *known.entry(kind).or_insert(own) == own {
        return Ok(());
    }
    Err(format!("{} is another instrument than before: choose one with `{kind}.from`", quoted(name)))
}

/// Leaves out the records that only set base fields.
fn resolve(pack: &RawValue) -> Result<Vec<Resolved>, String> {
    let (mut base, mut resolved) = (Record::default(), Vec::new());
    for record in items(pack).ok_or("a pack is an array of records")? {
        let record = from_str::<Record>(record.get())
            .map_err(|_| "a record has a field of the wrong type, or two values")?;
        // The RFC marks a field that must be understood with a final underscore. It may bear on any record.
        if let Some(field) = record.others.keys().find(|field| field.ends_with('_')) {
            return Err(format!("the field {} cannot be signed", quoted(field)));
        }
        // So must a later version. RFC 9100 makes 26 the first with more units, and a unit is checked anyway.
        if let Some(version) = record.bver.filter(|&version| version > 10 && version != 26) {
            return Err(format!("its version is {version}, which may mean something else"));
        }
        if [&record.bn, &record.bu].into_iter().flatten().any(|text| text.len() > BASE_BYTES_MAX) {
            return Err(format!("a base name or unit is longer than {BASE_BYTES_MAX} bytes"));
        }
        base.bn = record.bn.or(base.bn);
        base.bt = record.bt.or(base.bt);
        base.bu = record.bu.or(base.bu);
        base.bv = record.bv.or(base.bv);
        base.bs = record.bs.or(base.bs);
        // A name with no value is refused. Beside a base value it may mean that base, or a failed measurement.
        let value = record.v.or((record.n.is_some() && record.s.is_none()).then_some(Value::Null));
        if value.is_some() || record.s.is_some() {
            let own_name = record.n.unwrap_or_default();
            resolved.push(Resolved {
                name: [base.bn.as_deref().unwrap_or_default(), &own_name].concat(),
                own_name,
                seconds: base.bt.unwrap_or(0.0) + record.t.unwrap_or(0.0),
                has_own_unit: record.u.is_some(),
                unit: record.u.or_else(|| base.bu.clone()),
                value: value.map(|v| v.as_f64().map_or(v, |v| (base.bv.unwrap_or(0.0) + v).into())),
                sum: record.s.map(|sum| base.bs.unwrap_or(0.0) + sum),
            });
        }
    }
    Ok(resolved)
}

/// `None` for a record that the declaration leaves out.
fn kind_of(pass: &Pass<'_>, record: &Resolved) -> Result<Option<Kind>, String> {
    if pass.declaration.fields.is_empty() {
        let last_part = record.name.rsplit([':', '/']).next().unwrap_or_default();
        return last_part.parse().map(Some).map_err(|error: tidewatch_proof::Error| error.to_string());
    }
    let is_named = |name: &str| {
        name == record.own_name
            || record
                .name
                .strip_suffix(name)
                .is_some_and(|start| start.is_empty() || start.ends_with([':', '/']))
    };
    let fields = pass.declaration.fields.iter();
    let named = fields.filter(|field| matches!(&field.from, Selector::Name(name) if is_named(name)));
    Ok(named.filter_map(|field| field.role.kind()).find(|&kind| pass.is_on_topic(kind)))
}

/// The time in milliseconds, and whether it is absolute.
fn moment(pass: &Pass<'_>, seconds: f64) -> Result<(u64, bool), String> {
    let (now_ms, ms) = (pass.record.now_ms, (seconds * 1000.0).round() as i64);
    if ms == 0 {
        return Ok((now_ms, false));
    }
    let is_absolute = seconds >= RELATIVE_S_MAX;
    let time_ms = if is_absolute { ms } else { ms.saturating_add(now_ms as i64) };
    Ok((pass.check_date(time_ms, &seconds.to_string())?, is_absolute))
}

fn cell<'a>(pass: &Pass<'_>, kind: Kind, record: &'a Resolved) -> Cell<'a> {
    let rule = pass.declaration.rule(kind);
    let number = record.sum.filter(|_| rule.counter).or(record.value.as_ref().and_then(Value::as_f64));
    let Some(number) = number else {
        if let Some(nan) = record.value.as_ref().and_then(Value::as_str).filter(|text| is_nan(text)) {
            return Cell::new(Role::Value(kind), nan);
        }
        let text = record.value.as_ref().map_or("a sum, which needs `counter`".into(), Value::to_string);
        return Cell::new(Role::Value(kind), text);
    };
    // RFC 8428 has no millimetres, so a pack that keeps to it gives rain in metres.
    if kind == Kind::RAIN
        && record.unit.as_deref() == Some("m")
        && rule.unit.is_none()
        && rule.scale.is_none()
        && record.has_own_unit
    {
        return Cell::new(Role::Value(kind), format!("{:e}", (number * 1e9).round() / 1e6));
    }
    Cell { unit: record.unit.as_deref(), ..Cell::new(Role::Value(kind), format!("{number:e}")) }
}
