//! The file that lists the gauges of one process.

use std::collections::BTreeMap;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use tidewatch_mqtt::Broker;
use tidewatch_proof::redact::{from_toml, quoted};
use toml::Spanned;

use crate::settings::{Settings, broker, read_text};
use crate::source::Register;

/// Gauges by their names. Each has a key, a spool of its own and one input.
pub struct Config(pub BTreeMap<String, Settings>);

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct File {
    spools: Option<PathBuf>,
    declaration: Option<PathBuf>,
    #[serde(deserialize_with = "broker")]
    mqtt: Option<Broker>,
    pack: bool,
    gauge: BTreeMap<Spanned<String>, Settings>,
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
        let (mut gauges, mut owners, mut readers) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for (name, mut gauge) in std::mem::take(&mut file.gauge) {
            let (start, name) = (name.span().start, name.into_inner());
            let about = |why: &str| {
                let line = 1 + text.bytes().take(start).filter(|&byte| byte == b'\n').count();
                format!("line {line}: the gauge {} {why}", quoted(&name))
            };
            file.complete(&name, &mut gauge, folder).map_err(about)?;
            for path in [&gauge.spool, &gauge.port].into_iter().flatten() {
                if let Some(other) = owners.insert(path.clone(), name.clone()) {
                    return Err(about(&format!("has the spool or the port of {}", quoted(&other))));
                }
            }
            let input = [&gauge.file, &gauge.follow, &gauge.port].into_iter().flatten().next();
            // Only a shared path is looked at, since one that hangs would hold up all the gauges.
            let shared = input
                .and_then(|path| Some((readers.insert(path.clone(), name.clone())?, path.metadata().ok()?)));
            if let Some((other, _)) = shared.filter(|(_, it)| it.file_type().is_fifo()) {
                let why = "and each would take the other's rows: have them follow a file";
                return Err(about(&format!("reads the same pipe as {}, {why}", quoted(&other))));
            }
            gauges.insert(name, gauge);
        }
        if gauges.is_empty() {
            return Err("it lists no gauge: begin each with a line such as [gauge.weir]".into());
        }
        Ok(Self(gauges))
    }
}

impl File {
    fn complete(&self, name: &str, gauge: &mut Settings, folder: &Path) -> Result<(), &'static str> {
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
            gauge.modbus.is_some(),
        ];
        let polling = [!gauge.register.is_empty(), gauge.poll.is_some()];
        let is_plain = name.starts_with(char::is_alphanumeric)
            && !name.contains(|it: char| it == '/' || it.is_control());
        let demands = [
            (is_plain, "needs a name that begins with a letter or a digit, and has no `/`"),
            (gauge.key.is_some(), "has no `key`"),
            (gauge.spool.is_some(), "has no `spool`: give `spools` at the top of the file"),
            (
                inputs.iter().filter(|&&has| has).count() == 1,
                "needs just one of `file`, `follow`, `port`, `topic` and `modbus`",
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
        let Config(gauges) = Config::load(&path, None).unwrap();
        assert_eq!(gauges["ford"].spool.as_deref(), Some(Path::new("/var/lib/tidewatch-gauge/ford")));
        assert_eq!(gauges.values().find_map(|gauge| gauge.declaration().err()), None);
        assert!(gauges.values().all(|gauge| gauge.pack));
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
            ("'../b' = { key = 'b', file = 'x' }", "needs a name"),
        ] {
            let text = format!("spools = 's'\n[gauge]\na = {{ key = 'a', port = 'p' }}\n{gauge}");
            let said = Config::parse(&text, Path::new(""), None).err().unwrap();
            assert!(said.starts_with("line 4: ") && said.contains(fix) && !said.contains("secret"), "{said}");
        }
    }
}
