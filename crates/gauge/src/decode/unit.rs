//! Units: how they are spelled, how they convert, and where a column's name states one.

use rust_decimal::Decimal;
use serde::Deserialize;
use tidewatch_proof::Kind;
use tidewatch_proof::redact::quoted;

use super::number::number;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Quantity {
    Length,
    Flow,
    Voltage,
    Temperature,
    Speed,
    /// No kind is measured in these. They are listed so that they are known for a contradiction.
    Other,
}

/// A value in this unit is `(value - zero) * times / over` in the first unit of its quantity.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Unit {
    spellings: &'static [&'static str],
    quantity: Quantity,
    times: u64,
    over: u64,
    zero_hundredths: i64,
}

const fn unit(quantity: Quantity, times: u64, over: u64, spellings: &'static [&'static str]) -> Unit {
    Unit { spellings, quantity, times, over, zero_hundredths: 0 }
}

const UNITS: &[Unit] = {
    use Quantity::{Flow, Length, Other, Speed, Temperature, Voltage};
    &[
        unit(Length, 1, 1, &["m", "meter", "meters", "metre", "metres", "mAOD", "mASD", "mAHD"]),
        unit(Length, 1, 100, &["cm", "centimeter", "centimeters", "centimetres"]),
        unit(Length, 1, 1000, &["mm", "millimeter", "millimeters", "millimetres"]),
        unit(Length, 3048, 10_000, &["ft", "feet", "foot"]),
        unit(Length, 254, 10_000, &["in", "inch", "inches"]),
        unit(Flow, 1, 1, &["m3/s", "m³/s", "m^3/s", "m3 s-1", "m3/sec", "cms", "cumecs"]),
        unit(Flow, 1, 60, &["m3/min", "m³/min"]),
        unit(Flow, 1, 3600, &["m3/h", "m³/h"]),
        unit(Flow, 1, 1000, &["l/s", "lps"]),
        unit(Flow, 1, 60_000, &["l/min", "lpm"]),
        unit(Flow, 1000, 86_400, &["Ml/d", "Ml/day"]),
        unit(Flow, 28_316_846_592, 1_000_000_000_000, &["ft3/s", "ft³/s", "ft^3/s", "cfs"]),
        unit(Voltage, 1, 1, &["V", "volt", "volts"]),
        unit(Voltage, 1, 1000, &["mV", "millivolts"]),
        unit(Temperature, 1, 1, &["Cel", "C", "degC", "deg C", "degrees C", "celsius"]),
        Unit {
            zero_hundredths: 3200,
            ..unit(Temperature, 5, 9, &["degF", "F", "deg F", "degrees F", "fahrenheit"])
        },
        Unit { zero_hundredths: 27_315, ..unit(Temperature, 1, 1, &["K", "kelvin"]) },
        unit(Speed, 1, 1, &["m/s", "mps", "m/sec", "meters/second", "metres/second"]),
        unit(Speed, 1, 100, &["cm/s"]),
        unit(Speed, 1, 1000, &["mm/s"]),
        unit(Speed, 3048, 10_000, &["ft/s", "fps"]),
        unit(Speed, 10, 36, &["km/h"]),
        unit(
            Other,
            1,
            1,
            &[
                "%", "Pa", "hPa", "kPa", "bar", "mbar", "psi", "psia", "psig", "MPa", "dbar", "atm", "Torr",
                "inHg", "mmHg", "cmHg", "mA", "m3", "mm/min", "mm/h", "mm/hr", "mmph", "in/h", "in/hr",
                "iph", "mm/d", "mm/day", "in/day", "dm", "kcfs", "gpm", "mgd", "m3/d", "m3/day",
            ],
        ),
    ]
};

/// What follows a length that is read from a pressure, as in `ftH2O`.
const WATER: [&str; 5] = ["H2O", "h2o", "H₂O", "WC", "wc"];
/// The brackets in which a column's name may state its unit.
const OPENING: [char; 3] = ['(', '[', '（'];

impl Unit {
    pub(super) fn named(text: &str) -> Option<Self> {
        // A degree sign in another encoding than the declared one has become U+FFFD.
        let text = text.trim().trim_start_matches(['°', 'º', '\u{fffd}']);
        // A single letter with a point is someone's initial.
        let text = text.strip_suffix('.').filter(|rest| rest.len() > 1).unwrap_or(text);
        let text = WATER.iter().find_map(|water| text.strip_suffix(water)).unwrap_or(text).trim_end();
        UNITS.iter().find(|unit| unit.spellings.iter().any(|name| name.eq_ignore_ascii_case(text))).copied()
    }

    /// The factor and the unit with which a text for this kind begins, as `0.1 mm` and `ft NAVD88` do.
    pub(super) fn leading(text: &str, kind: Kind) -> Option<(Decimal, Self)> {
        // Weather stations write `M` for metric, and `I` for imperial.
        match (kind, text) {
            (Kind::RAIN, "I") => return Some((Decimal::ONE, Self::named("in")?)),
            (_, "M") if kind != Kind::LEVEL => return None,
            _ if let Some(unit) = Self::named(text) => return Some((Decimal::ONE, unit)),
            _ => {}
        }
        let (digits, rest) =
            text.split_at(text.find(|it: char| !it.is_ascii_digit() && !".,/".contains(it))?);
        let factor = match digits.split_once('/') {
            _ if digits.is_empty() => Decimal::ONE,
            Some((times, over)) => number(times)?.checked_div(number(over)?)?,
            None => number(&digits.replace(',', "."))?,
        };
        let mut words = rest.trim_start().trim_start_matches("in ").split([' ', '_', ',', '.']);
        // The `m3` of `m3.s-1` is no volume.
        let is_whole =
            |unit: &Self| unit.measures(kind) || unit.quantity == Quantity::Other && kind != Kind::FLOW;
        Some((factor, Self::named(words.next()?).filter(is_whole)?))
    }

    /// The one in which a kind is signed.
    pub(super) fn of(kind: Kind) -> Option<Self> {
        Self::named(kind.unit()?)
    }

    pub(super) fn name(self) -> &'static str {
        self.spellings[0]
    }

    /// Its place in a set. Sets are stored, so a new unit goes at the end of [`UNITS`].
    pub(super) fn bit(self) -> u32 {
        UNITS.iter().position(|unit| *unit == self).map_or(0, |place| 1 << place)
    }

    pub(super) fn among(set: u32) -> impl Iterator<Item = Self> {
        (0..).zip(UNITS).filter(move |(place, _)| set >> place & 1 == 1).map(|(_, unit)| *unit)
    }

    pub(super) fn measures(self, kind: Kind) -> bool {
        Self::of(kind).is_some_and(|own| own.quantity == self.quantity)
    }

    pub(super) fn is_like(self, other: Self) -> bool {
        self.quantity == other.quantity
    }

    /// Whether some kind is measured in it.
    pub(super) fn converts(self) -> bool {
        self.quantity != Quantity::Other
    }

    /// The names of those that pass the test.
    pub(super) fn list(is_listed: impl Fn(Self) -> bool) -> String {
        Vec::from_iter(UNITS.iter().filter(|unit| is_listed(**unit)).map(|unit| unit.name())).join(", ")
    }

    /// `None` if it overflows.
    pub(super) fn convert(self, value: Decimal, kind: Kind) -> Option<Decimal> {
        let own = Self::of(kind)?;
        let value = value.checked_sub(Decimal::new(self.zero_hundredths, 2))?;
        value.checked_mul((self.times * own.over).into())?.checked_div((self.over * own.times).into())
    }
}

impl<'de> Deserialize<'de> for Unit {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        Self::named(&text).filter(|unit| unit.converts()).ok_or_else(|| {
            let (text, units) = (quoted(&text), Self::list(Self::converts));
            serde::de::Error::custom(format!(
                "{text} cannot be converted: give a `scale` instead, or use {units}"
            ))
        })
    }
}

/// A column's name without what follows it in brackets or behind a comma: the `Temp` of `Temp, °F (no. 7)`.
pub(super) fn bare_name(name: &str) -> &str {
    name.split(|letter| OPENING.contains(&letter) || letter == ',').next().unwrap_or_default().trim()
}

/// The unit that a column's name states, as `Stage (ft)`, `level_cm` and `TempF` do. What stands in brackets counts even if
/// it is no known unit, since `Level (0.01 m)` is not in metres.
pub(super) fn stated_in(name: &str, kind: Kind) -> Option<&str> {
    let mut bracketed = name.split(OPENING).skip(1).filter_map(|rest| rest.split([')', ']', '）']).next());
    let words = Vec::from_iter(name.split(OPENING).next()?.split([' ', '_', ',', '.', '-']).skip(1));
    let fitting = |text: &str| Unit::named(text).filter(|unit| unit.measures(kind)).map(Unit::name);
    (bracketed.clone().find(|text| Unit::named(text).is_some()))
        .or_else(|| words.windows(2).find_map(|pair| fitting(&pair.join("/"))))
        .or_else(|| words.iter().rev().find_map(|word| fitting(word)))
        .or_else(|| fitting(name.split_once('/').map_or(name, |(_, unit)| unit)))
        .or_else(|| {
            let (word, ending) = name.split_at(name.rfind(char::is_uppercase)?);
            fitting(ending).filter(|_| word.ends_with(char::is_lowercase) && !name.ends_with("mV"))
        })
        .or_else(|| {
            words
                .last()
                .copied()
                .filter(|word| Unit::named(word).is_some_and(|it| it.quantity == Quantity::Other))
        })
        .or_else(|| bracketed.next())
}

/// Elsewhere than in a unit's place, one capital is more likely a flag, and `IN` a state.
pub(super) fn unit_in(text: &str, is_in_place: bool) -> Option<Unit> {
    let is_code = text == "IN" || text.len() == 1 && text != "m";
    Unit::named(text).filter(|_| !is_code || is_in_place && !["M", "c", "f", "k", "v"].contains(&text))
}
