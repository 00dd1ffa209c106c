//! The log in the forms that other systems read. Each reading stands alone in them, with a place that no other has.

use std::fmt;
use std::io::{self, Write};
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Serialize, Serializer};
use serde_json::{Value, json};
use tidewatch_proof::{Corrections, Entry, Kind, Payload, Roster, SensorId};

/// The last millisecond of the year 9999. A sensor can sign a later time, which no date format can write.
pub(crate) const TIME_MS_MAX: u64 = 253_402_300_799_999;
/// SenML takes an earlier time, before July 1978, as one from now.
const SENML_TIME_MS_MIN: u64 = 1_000 << 28;
/// The columns of [`Format::Csv`].
pub const CSV_HEADER: [&str; 8] = ["index", "sensor", "gauge", "number", "time", "kind", "value", "unit"];

/// A way to write entries.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Format {
    /// A line for people.
    Text,
    /// A JSON object a line, with the signed bytes.
    Json,
    /// A row for each measurement.
    Csv,
    /// A SenML pack (RFC 8428) a line.
    Senml,
}

impl FromStr for Format {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "text" => Ok(Self::Text),
            "json" => Ok(Self::Json),
            "csv" => Ok(Self::Csv),
            "senml" => Ok(Self::Senml),
            _ => Err("use text, json, csv or senml"),
        }
    }
}

/// A reading or a gap at its place in the log.
pub struct Logged<'a> {
    /// For the gauges' names.
    roster: &'a Roster,
    index: Place,
    entry: &'a Entry,
    payload: Payload,
}

/// An entry's index, and for a reading in a pack its row from 1, as two decimals. Programs drop repeats by this figure,
/// so the readings of a pack must not share one.
#[derive(Clone, Copy)]
struct Place {
    index: u64,
    row: Option<u8>,
}

#[derive(Serialize)]
struct JsonLine<'a> {
    index: Place,
    sensor: SensorId,
    gauge: &'a str,
    number: u64,
    #[serde(flatten)]
    content: Value,
    entry: &'a Entry,
}

impl Format {
    /// Writes what comes before the first entry.
    pub fn write_header(self, out: &mut dyn Write) -> io::Result<()> {
        if self == Self::Csv { writeln!(out, "{}", CSV_HEADER.join(",")) } else { Ok(()) }
    }

    /// Writes one reading or gap, as whole lines.
    pub fn write(self, out: &mut dyn Write, logged: &Logged<'_>) -> io::Result<()> {
        match self {
            Self::Text => writeln!(out, "{}", logged.text()),
            Self::Json => writeln!(out, "{}", logged.json()),
            Self::Csv => {
                let mut rows = csv::Writer::from_writer(Vec::new());
                logged.write_csv(&mut rows, &[])?;
                out.write_all(&rows.into_inner().map_err(|error| error.into_error())?)
            }
            Self::Senml => writeln!(out, "{}", logged.senml()),
        }
    }
}

impl<'a> Logged<'a> {
    /// All that an entry holds. Exports leave marks and orders out.
    pub fn all(roster: &'a Roster, index: u64, entry: &'a Entry) -> impl Iterator<Item = Self> {
        entry.payloads().zip(1..).map(move |(payload, row)| {
            let index = Place { index, row: entry.is_pack().then_some(row) };
            Self { roster, index, entry, payload }
        })
    }

    /// The same for entries that follow each other in the log.
    pub(crate) fn run(roster: &'a Roster, from: u64, entries: &'a [Entry]) -> Vec<Self> {
        (from..).zip(entries).flat_map(|(index, entry)| Self::all(roster, index, entry)).collect()
    }

    /// With its values as these corrections have them, unless that changes none. Its entry stays as it was signed.
    pub fn corrected(&self, corrections: &Corrections) -> Option<Self> {
        let Payload::Reading(raw) = &self.payload else { return None };
        let reading = (!corrections.of(raw.sensor).is_empty()).then(|| corrections.apply_to(raw.clone()))?;
        (reading != *raw).then_some(Self { payload: Payload::Reading(reading), ..*self })
    }

    /// What to tell whoever exports it, if its index has decimals. No format can make a program that rounds those fail.
    pub fn caution(&self) -> Option<String> {
        self.index.row.map(|_| {
            format!(
                "{} packs its readings, so the export has indices such as {}. A program that rounds them takes \
                 readings for repeats and LOSES them: drop repeats by `sensor` and `number` instead",
                self.gauge(),
                self.index
            )
        })
    }

    /// A reading's date.
    pub fn time_ms(&self) -> Option<u64> {
        match &self.payload {
            Payload::Reading(reading) => Some(reading.time_ms),
            Payload::Gap(_) => None,
        }
    }

    /// Whose entry it is.
    pub fn sensor(&self) -> SensorId {
        self.entry.sensor()
    }

    /// One line for people.
    pub fn text(&self) -> String {
        let content = match &self.payload {
            Payload::Gap(gap) => format!("gap from #{}", gap.from),
            Payload::Reading(reading) => {
                let measurements: Vec<_> = reading.values().iter().map(ToString::to_string).collect();
                let import = if reading.is_import() { "  (import)" } else { "" };
                format!("{}  {}{import}", timestamp(reading.time_ms), measurements.join(" "))
            }
        };
        format!("{:>8}  {} #{}  {content}", self.index, self.gauge(), self.number())
    }

    /// One JSON object.
    pub fn json(&self) -> String {
        serde_json::to_string(&self.object()).expect("every field has a form in JSON")
    }

    /// The same, not yet written.
    pub fn object(&self) -> impl Serialize {
        let content = match &self.payload {
            Payload::Gap(gap) => json!({ "gap": { "from": gap.from, "to": gap.to } }),
            Payload::Reading(reading) => {
                let measurements = reading.values().iter().map(|measured| {
                    let kind = measured.kind;
                    json!({ "kind": kind.to_string(), "value": measured.to_f64(), "unit": kind.unit() })
                });
                let time = timestamp(reading.time_ms);
                let mut content = json!({ "time": time, "measurements": measurements.collect::<Value>() });
                if reading.is_import() {
                    content["import"] = json!(true);
                }
                content
            }
        };
        let (index, entry, gauge) = (self.index, self.entry, self.gauge());
        JsonLine { index, sensor: entry.sensor(), gauge, number: self.number(), content, entry }
    }

    /// Its rows, each followed by `more`. A gap is one row of kind `gap`, whose value is the first number that it covers.
    /// An import's rows begin with one of kind `import`, since a further column would break the tables that are fed from these.
    pub fn write_csv(&self, rows: &mut csv::Writer<Vec<u8>>, more: &[Option<String>]) -> io::Result<()> {
        let (index, sensor, number) = (&self.index.to_string(), self.entry.sensor(), self.number());
        let gauge = &as_cell(self.gauge());
        match &self.payload {
            Payload::Gap(gap) => {
                rows.serialize((index, sensor, gauge, number, "", "gap", gap.from, "", more))?
            }
            Payload::Reading(reading) => {
                let time = timestamp(reading.time_ms);
                if reading.is_import() {
                    rows.serialize((index, sensor, gauge, number, &time, "import", "", "", more))?;
                }
                for measured in reading.values() {
                    let (kind, value, unit) =
                        (measured.kind.to_string(), measured.decimal(), measured.kind.unit());
                    rows.serialize((index, sensor, gauge, number, &time, kind, value, unit, more))?;
                }
            }
        }
        Ok(())
    }

    /// The index and the number are records like the measurements, since SenML has no other place for them.
    fn senml(&self) -> Value {
        let base = self.senml_name();
        let mut pack = vec![
            json!({ "bn": base, "n": "index", "v": self.index }),
            json!({ "n": "number", "v": self.number() }),
        ];
        match &self.payload {
            Payload::Gap(gap) => pack.push(json!({ "n": "gap_from", "v": gap.from })),
            Payload::Reading(reading) => {
                if (SENML_TIME_MS_MIN..=TIME_MS_MAX).contains(&reading.time_ms) {
                    pack[0]["bt"] = json!(reading.time_ms as f64 / 1000.0);
                } else {
                    // A pack with no time is of the present, so these must not pass for the gauge's values.
                    pack[0]["bn"] = json!(base + "misdated:");
                    pack.push(json!({ "n": "time", "vs": timestamp(reading.time_ms) }));
                }
                if reading.is_import() {
                    pack.push(json!({ "n": "import", "vb": true }));
                }
                for (place, measured) in reading.values().iter().enumerate() {
                    let kind = measured.kind;
                    let name = match reading.measurements[..place].iter().filter(|it| it.kind == kind).count()
                    {
                        0 => kind.to_string(),
                        earlier => format!("{kind}.{}", earlier + 1),
                    };
                    let mut record = json!({ "n": name, "v": measured.to_f64() });
                    if let Some(unit) = kind.unit() {
                        record["u"] = json!(unit);
                    }
                    // The millimetre is a secondary unit, which RFC 9100 has a pack declare.
                    if kind == Kind::RAIN {
                        pack[0]["bver"] = json!(26);
                    }
                    pack.push(record);
                }
            }
        }
        pack.into()
    }

    /// SenML allows few characters. A gauge whose name then looks like another's has its id added.
    fn senml_name(&self) -> String {
        let plain = |c: char| if c.is_ascii_alphanumeric() || "-._".contains(c) { c } else { '_' };
        let (name, own) = (String::from_iter(self.gauge().chars().map(plain)), self.sensor());
        let mut others = self.roster.sensors().iter().map(|it| &it.name).enumerate();
        let is_taken = name != self.gauge()
            && others.any(|(id, other)| {
                *other == name || id < own.index() && other.chars().map(plain).eq(name.chars())
            });
        if is_taken { format!("tidewatch:{name}/{own}:") } else { format!("tidewatch:{name}:") }
    }

    /// The reading or the gap.
    pub fn payload(&self) -> &Payload {
        &self.payload
    }

    /// A reading's number, or a gap's last.
    pub fn number(&self) -> u64 {
        match &self.payload {
            Payload::Reading(reading) => reading.number,
            Payload::Gap(gap) => gap.to,
        }
    }

    /// Its gauge's name.
    pub fn gauge(&self) -> &str {
        gauge_name(self.roster, self.entry.sensor())
    }
}

impl fmt::Display for Place {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.row {
            Some(row) => out.pad(&format!("{}.{row:02}", self.index)),
            None => self.index.fmt(out),
        }
    }
}

impl Serialize for Place {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.row {
            Some(row) => serializer.serialize_f64((self.index as f64 * 100.0 + f64::from(row)) / 100.0),
            None => serializer.serialize_u64(self.index),
        }
    }
}

pub(crate) fn gauge_name(roster: &Roster, sensor: SensorId) -> &str {
    roster.sensor(sensor).map_or("unknown", |record| &record.name)
}

/// Text for a cell of CSV, with a quote wherever a spreadsheet would begin a formula. One that expects semicolons or tabs
/// begins a cell after each of those, and after each end of a line.
pub fn as_cell(text: &str) -> String {
    let guarded = |part: &'_ str| {
        let is_formula = part
            .trim_start_matches(|it: char| it.is_whitespace() || it == '"')
            .starts_with(['=', '+', '-', '@']);
        format!("{}{part}", if is_formula { "'" } else { "" })
    };
    String::from_iter(text.split_inclusive([';', '\t', '\r', '\n']).map(guarded))
}

/// RFC 3339, in UTC, to the millisecond. A time that has no such form is given as its milliseconds since 1970.
pub fn timestamp(time_ms: u64) -> String {
    if time_ms > TIME_MS_MAX {
        return time_ms.to_string();
    }
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time_ms)).to_string()
}
