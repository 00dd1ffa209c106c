//! One row of a list, and what its cells mean.

use std::collections::BTreeMap;
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::path::PathBuf;

use jiff::SignedDuration;
use tidewatch_proof::redact::quoted;
use tidewatch_proof::{Kind, NodeRecord, SensorPublic, SensorRecord, StatedKind, address};

use super::sheet::{Mark, NAME, decimal};
use crate::decode::Changes;

/// The columns that are read, besides those that [calibrate](calibration).
pub(super) const COLUMNS: [&str; 16] = [
    NAME,
    "role",
    "machine",
    "km",
    "latitude",
    "longitude",
    "period",
    "period_s",
    "kinds",
    "allowance",
    "device",
    "follow",
    "declaration",
    "address",
    "url",
    "site",
];
/// A node's port, if its address has none.
const PORT: u16 = 7700;
/// The longest name of a file, less the ending of a key's.
const FILE_NAME_BYTES_MAX: usize = 251;

/// What a row stands for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// A gauge, as is any row that does not say.
    Gauge,
    /// A person who signs statements.
    Officer,
    /// A node.
    Node,
    /// A holder of one of the authority's keys.
    Holder,
}

/// A gauge, a node or a person.
#[derive(Debug, Clone, PartialEq)]
pub struct Station {
    /// Where its row begins.
    pub line: usize,
    /// What people call it.
    pub name: String,
    /// What it is.
    pub role: Role,
    /// Where its key is made and used. Only a gauge can have none.
    pub machine: Option<String>,
    /// Of these, a node has only its kilometre, and an officer only an allowance.
    pub facts: Facts,
    /// Where a node's peers reach it.
    pub address: Option<SocketAddr>,
    /// Where its clients do, if that is not plain HTTP at the same address.
    pub url: Option<String>,
    pub(super) site: Option<String>,
    pub(crate) device: Option<String>,
    pub(crate) follow: Option<PathBuf>,
    pub(crate) declaration: Option<PathBuf>,
    pub(crate) declare: Vec<Changes>,
}

/// What is to be said of a gauge in the roster. Whatever is left out stays as it is.
#[derive(Debug, Clone, Default, PartialEq, clap::Args)]
pub struct Facts {
    /// How far down the river it stands
    #[arg(long)]
    pub km: Option<f64>,
    /// Degrees north, in WGS 84
    #[arg(long, requires = "longitude", allow_negative_numbers = true)]
    latitude: Option<f64>,
    /// Degrees east
    #[arg(long, requires = "latitude", allow_negative_numbers = true)]
    longitude: Option<f64>,
    /// How many seconds apart its readings are expected
    #[arg(long)]
    period_s: Option<NonZeroU32>,
    /// All that it measures, such as level,rain,battery:3600. A number is that kind's own period in seconds
    #[arg(long, value_delimiter = ',')]
    kinds: Option<Vec<StatedKind>>,
    /// How many readings an hour it is entitled to [default: as now, but one that `keygen` chose follows the periods]
    #[arg(long)]
    allowance: Option<NonZeroU32>,
}

impl Facts {
    /// Writes them into a gauge's record.
    pub fn apply(&self, gauge: &mut SensorRecord) {
        gauge.km = self.km.unwrap_or(gauge.km);
        gauge.latitude = self.latitude.or(gauge.latitude);
        gauge.longitude = self.longitude.or(gauge.longitude);
        let follows_periods = gauge.allowance == Some(gauge.allowance_for_periods());
        gauge.period_s = self.period_s.or(gauge.period_s);
        gauge.kinds = self.kinds.clone().unwrap_or(gauge.kinds.clone());
        let derived = follows_periods.then(|| gauge.allowance_for_periods());
        gauge.allowance = self.allowance.or(derived).or(gauge.allowance);
    }
}

/// The cells of a row that are not empty, by their columns' keys, and what is wrong with them.
pub(super) struct Cells<'a> {
    pub(super) texts: BTreeMap<&'a str, &'a str>,
    pub(super) faults: Vec<String>,
}

impl Cells<'_> {
    fn get<T, E: fmt::Display>(
        &mut self,
        column: &str,
        read: impl FnOnce(&str) -> Result<T, E>,
    ) -> Option<T> {
        read(self.texts.get(column)?).map_err(|why| self.faults.push(format!("`{column}`: {why}"))).ok()
    }

    fn need(&mut self, column: &str) {
        if !self.texts.contains_key(column) {
            self.faults.push(format!("it has no `{column}`"));
        }
    }
}

impl Station {
    /// A row's role decides which cells are read, since a gauge's `address` or `site` may well be a street or a town.
    pub(super) fn read(line: usize, mut cells: Cells, mark: Mark) -> Result<Self, Vec<String>> {
        cells.need(NAME);
        let name = cells.get(NAME, read_name).unwrap_or_default();
        let role = cells.get("role", read_role).unwrap_or(Role::Gauge);
        let mut this = Self {
            line,
            machine: cells.get("machine", read_name).or((role != Role::Gauge).then(|| name.clone())),
            name,
            role,
            facts: Facts::default(),
            address: None,
            url: None,
            site: None,
            device: None,
            follow: None,
            declaration: None,
            declare: Vec::new(),
        };
        match role {
            Role::Gauge => this.read_gauge(&mut cells, mark),
            Role::Officer => this.facts.allowance = cells.get("allowance", read_count),
            Role::Node => {
                cells.need("address");
                this.facts.km = cells.get("km", |text| mark.number(text));
                this.address = cells.get("address", read_address);
                this.url = cells.get("url", |text| address::check_http(text).map(|()| text.into()));
                this.site = cells.get("site", read_name);
            }
            Role::Holder => {}
        }
        if cells.faults.is_empty() {
            cells.faults.extend(this.sensor(SensorPublic([0; 32])).check().err().map(String::from));
        }
        if cells.faults.is_empty() { Ok(this) } else { Err(cells.faults) }
    }

    fn read_gauge(&mut self, cells: &mut Cells, mark: Mark) {
        let periods = [cells.get("period", read_period), cells.get("period_s", read_count)];
        if matches!(periods, [Some(one), Some(other)] if one != other) {
            cells.faults.push("its `period` and its `period_s` differ".into());
        }
        self.facts = Facts {
            km: cells.get("km", |text| mark.number(text)),
            latitude: cells.get("latitude", decimal),
            longitude: cells.get("longitude", decimal),
            period_s: periods[0].or(periods[1]),
            kinds: cells.get("kinds", read_kinds),
            allowance: cells.get("allowance", read_count),
        };
        self.device = cells.get("device", read_device);
        [self.follow, self.declaration] =
            ["follow", "declaration"].map(|it| cells.texts.get(it).map(PathBuf::from));
        for column in Vec::from_iter(cells.texts.keys().copied()) {
            let Some(key) = calibration(column) else { continue };
            let number = cells.get(column, |text| mark.number(text));
            self.declare.extend(number.map(|it| format!("{key} = {it:?}").parse().expect("it is TOML")));
        }
    }

    /// Its record as a new gauge or officer.
    pub fn sensor(&self, key: SensorPublic) -> SensorRecord {
        let mut record = SensorRecord::of_officer(key, self.name.clone());
        if self.role != Role::Officer {
            (record.officer, record.allowance) = (false, Some(record.allowance_for_periods()));
        }
        self.facts.apply(&mut record);
        record
    }

    /// Writes what it says into a node's record. A URL that was only the node's address follows that.
    pub fn apply_to_node(&self, node: &mut NodeRecord) {
        let follows_address = node.http == plain_url(node.udp);
        node.udp = self.address.unwrap_or(node.udp);
        node.http =
            self.url.clone().or(follows_address.then(|| plain_url(node.udp))).unwrap_or(node.http.clone());
        node.km = self.facts.km.unwrap_or(node.km);
        node.site = self.site.clone().or(node.site.take());
    }

    /// Its name as that of a spool's folder. No two names give the same.
    pub(crate) fn file_name(&self) -> String {
        file_name(&self.name)
    }

    /// Where its key is kept, from the folder in which it was made.
    pub fn key_file(&self) -> PathBuf {
        match self.role {
            Role::Node => "node.key".into(),
            Role::Holder => "holder.key".into(),
            Role::Gauge | Role::Officer => format!("keys/{}.key", self.file_name()).into(),
        }
    }
}

/// Where a node's clients reach it, unless the list says otherwise.
pub fn plain_url(address: SocketAddr) -> String {
    format!("http://{address}")
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

/// The key of a declaration that a column such as `level_offset` or `rain_scale` sets.
pub(super) fn calibration(column: &str) -> Option<String> {
    let (kind, key) = column.split_once('_')?;
    (kind.parse::<Kind>().is_ok() && ["offset", "scale"].contains(&key)).then(|| format!("{kind}.{key}"))
}

/// Whether a column such as `level_offset_cm`, `level_unit` or `offset` seems meant to change the values.
///
/// Titles run words together and add endings, so only letters count, and not where words part.
pub(super) fn seems_to_calibrate(column: &str) -> bool {
    let letters = column.replace(|it: char| !it.is_alphabetic(), "");
    let has_kind = || (0..=u8::MAX).any(|code| letters.contains(&Kind(code).to_string()));
    letters.contains("offset")
        || letters.contains("scale")
        || ["unit", "units"].contains(&&*letters)
        || letters.replace("community", "").contains("unit") && has_kind()
}

fn file_name(name: &str) -> String {
    let escape = |(at, it): (usize, char)| match it {
        '/' | '%' => format!("%{:02X}", u32::from(it)),
        '.' if at == 0 => "%2E".into(),
        _ => it.into(),
    };
    name.char_indices().map(escape).collect()
}

fn read_name(text: &str) -> Result<String, &'static str> {
    SensorRecord::check_name(text)?;
    if text.contains(char::REPLACEMENT_CHARACTER) {
        return Err("an earlier conversion has lost a letter of it: type it again");
    }
    (file_name(text).len() <= FILE_NAME_BYTES_MAX).then(|| text.into()).ok_or("it is too long to name a file")
}

fn read_role(text: &str) -> Result<Role, String> {
    let mut roles = [Role::Gauge, Role::Node, Role::Officer, Role::Holder].into_iter();
    let role = roles.find(|role| role.to_string().eq_ignore_ascii_case(text));
    role.ok_or_else(|| format!("{} is none of gauge, node, officer and holder", quoted(text)))
}

fn read_count(text: &str) -> Result<NonZeroU32, String> {
    text.parse().map_err(|_| format!("{} is not a whole number over 0, in digits alone", quoted(text)))
}

fn read_period(text: &str) -> Result<NonZeroU32, String> {
    let period = text.to_lowercase().parse::<SignedDuration>().ok().filter(|it| it.subsec_nanos() == 0);
    let seconds = period.and_then(|it| NonZeroU32::new(it.as_secs().try_into().ok()?));
    seconds.ok_or_else(|| {
        format!("{} is not whole seconds with a unit: write it like 15m or 900s", quoted(text))
    })
}

fn read_kinds(text: &str) -> Result<Vec<StatedKind>, tidewatch_proof::Error> {
    let is_between = |it: char| it.is_whitespace() || [',', ';', '+', '/'].contains(&it);
    text.to_lowercase().split(is_between).filter(|it| !it.is_empty()).map(str::parse).collect()
}

fn read_address(text: &str) -> Result<SocketAddr, String> {
    let address = text.parse().or_else(|_| text.parse().map(|ip: IpAddr| SocketAddr::new(ip, PORT)));
    let address =
        address.map_err(|_| format!("{} is not an IP address such as 10.0.0.7:7700", quoted(text)))?;
    address::check_udp(address).map(|()| address).map_err(String::from)
}

fn read_device(text: &str) -> Result<String, String> {
    if text.contains('+') && decimal(text).is_ok() {
        return Err(format!("a spreadsheet has rounded it to {}: format the column as text", quoted(text)));
    }
    Ok(text.into())
}
