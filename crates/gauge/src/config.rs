//! The file that lists the gauges of one process.

use std::collections::BTreeMap;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use tidewatch_mqtt::Broker;
use tidewatch_proof::redact::{from_toml, quoted};
use toml::Spanned;

use crate::Fleet;
use crate::list::{Faults, List, Role, Station};
use crate::settings::{Settings, broker, read_text};
use crate::source::Register;

/// The folder of the fleet's subscription, among the spools. No gauge's name begins with a dot.
const FLEET: &str = ".subscription";

/// What one process serves.
pub struct Config {
    /// Gauges by their names. Each has a key, a spool of its own and one input.
    pub gauges: BTreeMap<String, Settings>,
    /// The subscription of those whose input is a `device`. It must run beside them.
    pub fleet: Option<Fleet>,
    /// The titles of the list's columns that mean nothing here.
    pub unread: Vec<String>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct File {
    spools: Option<PathBuf>,
    declaration: Option<PathBuf>,
    #[serde(deserialize_with = "broker")]
    mqtt: Option<Broker>,
    pack: bool,
    topic: Option<String>,
    list: Option<PathBuf>,
    machine: Option<String>,
    gauge: BTreeMap<Spanned<String>, Settings>,
}

/// The gauges that have been found sound, and what no two of them may share.
struct Checked {
    config: Config,
    owners: BTreeMap<PathBuf, String>,
    readers: BTreeMap<PathBuf, String>,
}

impl Config {
    /// `broker` is for the gauges whose broker the file does not name.
    pub fn load(path: &Path, broker: Option<Broker>) -> Result<Self, String> {
        Self::parse(&read_text(path)?, path.parent().unwrap_or(path), broker)
    }

    /// The same for the text of a file in `folder`, from which its paths count.
    pub fn parse(text: &str, folder: &Path, broker: Option<Broker>) -> Result<Self, String> {
        let mut file: File = from_toml(text)?;
        file.mqtt = file.mqtt.or(broker);
        let config = Self { gauges: BTreeMap::new(), fleet: file.fleet(folder)?, unread: Vec::new() };
        let mut checked = Checked { config, owners: BTreeMap::new(), readers: BTreeMap::new() };
        let mut tables = std::mem::take(&mut file.gauge);
        if let Some(path) = file.list.as_ref().map(|list| folder.join(list)) {
            let (list, mut faults) = (List::load(&path)?, Faults::default());
            let mut followers = BTreeMap::new();
            for row in
                list.of_machine(file.machine.as_deref())?.into_iter().filter(|it| it.role == Role::Gauge)
            {
                let table: Settings = tables.remove(row.name.as_str()).unwrap_or_default();
                // Only its own table or declaration can give a gauge another part of a file.
                let is_plain = table.declare.is_empty() && table.columns.is_none();
                let gauge = file.of_row(row, table).and_then(|gauge| {
                    let declaration = gauge.declaration.as_ref().or(file.declaration.as_ref());
                    let input = gauge.follow.as_ref().map(|it| (folder.join(it), declaration.map(|it| folder.join(it))));
                    match input.filter(|_| is_plain).and_then(|it| followers.insert(it, &row.name)) {
                        Some(other) => Err(format!(
                            "has the same `follow` and declaration as {}, so both would sign one logger's rows: give each \
                             its own file, or a declaration of its own columns",
                            quoted(other)
                        )),
                        None => Ok(gauge),
                    }
                });
                let added = gauge.and_then(|gauge| checked.add(&file, &row.name, gauge, folder));
                added.unwrap_or_else(|why| {
                    faults.add(row.line, format!("the gauge {} {why}", quoted(&row.name)))
                });
            }
            faults.or(()).map_err(|faults| faults.about(&path))?;
            checked.config.unread = list.unread;
        } else if file.machine.is_some() {
            return Err("it has a `machine`, but no `list`".into());
        }
        for (name, gauge) in tables {
            let (start, name) = (name.span().start, name.into_inner());
            let about = |why: String| {
                let line = 1 + text.bytes().take(start).filter(|&byte| byte == b'\n').count();
                format!("line {line}: the gauge {} {why}", quoted(&name))
            };
            if !name.starts_with(char::is_alphanumeric)
                || name.contains(|it: char| it == '/' || it.is_control())
            {
                return Err(about(
                    "needs a name that begins with a letter or a digit, and has no `/`".into(),
                ));
            }
            checked.add(&file, &name, gauge, folder).map_err(about)?;
        }
        let mut config = checked.config;
        if config.gauges.is_empty() {
            return Err(
                "it lists no gauge: give a `list`, or begin each with a line such as [gauge.weir]".into()
            );
        }
        config.fleet.take_if(|_| config.gauges.values().all(|gauge| gauge.device.is_none()));
        Ok(config)
    }
}

impl Checked {
    fn add(&mut self, file: &File, name: &str, mut gauge: Settings, folder: &Path) -> Result<(), String> {
        file.complete(name, &mut gauge, folder)?;
        for path in [&gauge.spool, &gauge.port].into_iter().flatten() {
            if let Some(other) = self.owners.insert(path.clone(), name.into()) {
                return Err(format!("has the spool or the port of {}", quoted(&other)));
            }
        }
        let input = [&gauge.file, &gauge.follow, &gauge.port].into_iter().flatten().next();
        // Only a shared path is looked at, since one that hangs would hold up all the gauges.
        let shared = input
            .and_then(|path| Some((self.readers.insert(path.clone(), name.into())?, path.metadata().ok()?)));
        if let Some((other, _)) = shared.filter(|(_, it)| it.file_type().is_fifo()) {
            let why = "and each would take the other's rows: have them follow a file";
            return Err(format!("reads the same pipe as {}, {why}", quoted(&other)));
        }
        if let Some(device) = &gauge.device {
            let fleet = self
                .config
                .fleet
                .as_mut()
                .ok_or("has a `device`, but the config has no `topic` at its top")?;
            gauge.mailbox = Some(fleet.add(name, device)?);
        }
        self.config.gauges.insert(name.into(), gauge);
        Ok(())
    }
}

impl File {
    fn fleet(&self, folder: &Path) -> Result<Option<Fleet>, String> {
        let Some(topic) = self.topic.clone() else { return Ok(None) };
        let (broker, spools) = self
            .mqtt
            .clone()
            .zip(self.spools.as_ref())
            .ok_or("its `topic` needs a broker in `mqtt`, and `spools`")?;
        Fleet::new(broker, topic, folder.join(spools).join(FLEET)).map(Some)
    }

    /// A row of the list and the gauge's own table add to each other. If either overruled the other, an edit would do nothing.
    fn of_row(&self, row: &Station, mut gauge: Settings) -> Result<Settings, String> {
        fn clash<T: PartialEq>(key: &str, one: &Option<T>, other: &Option<T>) -> Option<String> {
            (one.is_some() && other.is_some() && one != other).then(|| key.into())
        }
        let declared = gauge.declare.iter().find_map(|own| row.declare.iter().find_map(|it| own.clash(it)));
        let clashes = [
            clash("device", &gauge.device, &row.device),
            clash("follow", &gauge.follow, &row.follow),
            clash("declaration", &gauge.declaration, &row.declaration),
            declared,
        ];
        if let Some(key) = clashes.into_iter().flatten().next() {
            return Err(format!(
                "has another `{key}` in its table in the config: state that in just one place"
            ));
        }
        gauge.key = gauge.key.or_else(|| Some(row.key_file()));
        gauge.spool = gauge.spool.or_else(|| Some(self.spools.as_ref()?.join(row.file_name())));
        gauge.device = gauge.device.or(row.device.clone());
        gauge.follow = gauge.follow.or(row.follow.clone());
        gauge.declaration = gauge.declaration.or(row.declaration.clone());
        gauge.declare.splice(..0, row.declare.clone());
        Ok(gauge)
    }

    fn complete(&self, name: &str, gauge: &mut Settings, folder: &Path) -> Result<(), &'static str> {
        if gauge.device.is_some() && gauge.mqtt.is_some() {
            return Err(
                "has a `device`, which comes through the broker at the top of the config, and its own `mqtt`",
            );
        }
        gauge.spool = gauge.spool.take().or_else(|| Some(self.spools.as_ref()?.join(name)));
        gauge.mqtt = gauge.mqtt.take().or_else(|| self.mqtt.clone());
        gauge.pack |= self.pack;
        if gauge.declaration.is_none() && gauge.columns.is_none() && gauge.modbus.is_none() {
            gauge.declaration.clone_from(&self.declaration);
        }
        let inputs = [
            gauge.file.is_some(),
            gauge.follow.is_some(),
            gauge.port.is_some(),
            gauge.topic.is_some(),
            gauge.device.is_some(),
            gauge.modbus.is_some(),
        ];
        let polling = [!gauge.register.is_empty(), gauge.poll.is_some()];
        let demands = [
            (gauge.key.is_some(), "has no `key`"),
            (gauge.spool.is_some(), "has no `spool`: give `spools` at the top of the file"),
            (
                inputs.iter().filter(|&&has| has).count() == 1,
                "needs just one of `file`, `follow`, `port`, `topic`, `device` and `modbus`",
            ),
            (gauge.topic.is_none() || gauge.mqtt.is_some(), "has a `topic`, but no broker in `mqtt`"),
            (polling == [gauge.modbus.is_some(); 2], "needs all of `modbus`, `register` and `poll`, or none"),
            (gauge.unit_id.is_none() || gauge.modbus.is_some(), "has `unit_id`, but no `modbus`"),
            (Register::are_apart(&gauge.register), "must have each kind just once in `register`"),
            (gauge.baud.is_none() || gauge.port.is_some(), "has `baud`, but no `port`"),
            (!gauge.growing || gauge.file.is_some(), "has `growing`, but no `file`"),
        ];
        if let Some((_, why)) = demands.into_iter().find(|(is_met, _)| !is_met) {
            return Err(why);
        }
        let Settings { key, spool, declaration, file, follow, port, .. } = gauge;
        for path in [key, spool, declaration, file, follow, port].into_iter().flatten() {
            *path = folder.join(&path);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_example_is_read_with_its_declarations() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/gauges.toml");
        let Config { gauges, .. } = Config::load(&path, None).unwrap();
        assert_eq!(gauges["ford"].spool.as_deref(), Some(Path::new("/var/lib/tidewatch-gauge/ford")));
        assert_eq!(gauges.values().find_map(|gauge| gauge.declaration().err()), None);
        assert!(gauges.values().all(|gauge| gauge.pack));
    }

    #[test]
    fn a_table_adds_to_a_row_and_never_overrules_it() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("list.csv"), "name,follow,level.offset\nweir,a.csv,2").unwrap();
        let with = |table| {
            let text = format!("spools = 's'\nlist = 'list.csv'\n[gauge.weir]\n{table}");
            Config::parse(&text, folder.path(), None).err()
        };
        for table in ["declare.level.unit = 'cm'", "declare.level.offset = 2", "follow = 'a.csv'"] {
            assert_eq!(with(table), None, "{table}");
        }
        assert!(with("declare.level.offset = 1.5").unwrap().contains("another `level.offset`"));
        assert!(with("follow = 'b.csv'").unwrap().contains("another `follow`"));
    }

    #[test]
    fn a_copied_row_is_refused_unless_it_reads_its_own_part_of_the_file() {
        let folder = tempfile::tempdir().unwrap();
        let with = |row, table| {
            let list = format!("name,follow,declaration,level.offset\nweir,a.csv,,1\n{row}");
            std::fs::write(folder.path().join("list.csv"), list).unwrap();
            let text = format!("spools = 's'\nlist = 'list.csv'\ndeclaration = 'all.toml'\n{table}");
            Config::parse(&text, folder.path(), None).err()
        };
        for row in ["ford,a.csv,,1", "ford,./a.csv,all.toml,2"] {
            assert!(with(row, "").unwrap().contains("the same `follow` and declaration as `weir`"), "{row}");
        }
        assert_eq!([with("ford,b.csv", ""), with("ford,a.csv,ford.toml", "")], [None, None]);
        assert_eq!(with("ford,a.csv", "gauge.ford.declare.level.from = 'Ford'"), None);
    }

    #[test]
    fn a_mistake_is_named_with_its_line() {
        for (gauge, fix) in [
            ("b = { key = 'b' }", "just one of"),
            ("b = { key = 'b', file = 'x', follow = 'y' }", "just one of"),
            ("b = { file = 'x' }", "no `key`"),
            ("b = { key = 'b', topic = 'x' }", "no broker"),
            ("b = { key = 'b', port = 'p' }", "port of `a`"),
            ("b = { key = 'b', file = 'x', spool = 's/a/' }", "spool or the port of `a`"),
            ("b = { key = 'b', folow = 'x' }", "`follow`"),
            ("b = { key = 'b', topic = 'x', mqtt = 'u:secret@h:x' }", "is written as"),
            ("b = { key = 'b', device = 'x' }", "no `topic` at its top"),
            ("'../b' = { key = 'b', file = 'x' }", "needs a name"),
        ] {
            let text = format!("spools = 's'\n[gauge]\na = {{ key = 'a', port = 'p' }}\n{gauge}");
            let said = Config::parse(&text, Path::new(""), None).err().unwrap();
            assert!(said.starts_with("line 4: ") && said.contains(fix) && !said.contains("secret"), "{said}");
        }
    }
}
