//! Bringing a roster into line with a station list. The list has the facts, and the parts have the keys.

use std::collections::BTreeSet;
use std::mem::take;
use std::path::Path;

use anyhow::{anyhow, ensure};
use tidewatch_gauge::list::{Faults, List, Role, Station};
use tidewatch_node::install::PublicPart;
use tidewatch_proof::{NodeRecord, RosterFile, SensorRecord};

use crate::output::warn;

const NO_PART: &str =
    "no part has its key: run `tidewatch keygen list` on its machine, and give what that prints";
const OTHER_KEY: &str = "a part gives it another key than it has, and a list replaces no key: leave that part out, or \
                         give it to `tidewatch roster rekey`";

/// Reads a list, and says which of its columns are passed over.
pub(crate) fn load(path: &Path) -> anyhow::Result<List> {
    let list = List::load(path).map_err(anyhow::Error::msg)?;
    tell_unread(&list.unread);
    Ok(list)
}

pub(crate) fn tell_unread(columns: &[String]) {
    if !columns.is_empty() {
        warn(format!("These columns of the list are not read: {columns:?}."));
    }
}

/// The roster of a list, from one that was assembled of its parts. A part may have been given twice.
pub(super) fn first_roster(path: &Path, mut file: RosterFile) -> anyhow::Result<RosterFile> {
    let parts = PublicPart {
        nodes: take(&mut file.nodes),
        sensors: take(&mut file.sensors),
        ..PublicPart::default()
    };
    merge(path, parts, &mut file)?;
    Ok(RosterFile { authority: file.authority, ..RosterFile::new(&file.name, file.nodes, file.sensors) })
}

/// Adds the rows that `file` lacks, and changes those that it has. It removes nothing, and replaces no key.
pub(super) fn merge(path: &Path, parts: PublicPart, file: &mut RosterFile) -> anyhow::Result<()> {
    ensure!(parts.archives.is_empty(), "archives are changed by `tidewatch roster set-retention`");
    let (list, mut faults) = (load(path)?, Faults::default());
    let listed = BTreeSet::from_iter(list.stations.iter().map(|it| (it.role, it.name.clone())));
    let unlisted = |all: Vec<(Role, String)>| {
        let missing = all.into_iter().filter(|it| !listed.contains(it));
        Vec::from_iter(missing.map(|(role, name)| format!("the {role} {name:?}"))).join(", ")
    };
    let strays = unlisted(names(&parts.nodes, &parts.sensors));
    ensure!(
        strays.is_empty(),
        "the list has no row for these parts, so add the rows or leave them out: {strays}"
    );

    enrol(&parts, file);
    for station in &list.stations {
        apply(station, &parts, file)
            .unwrap_or_else(|why| faults.add(station.line, format!("{:?}: {why}", station.name)));
    }
    faults.or(()).map_err(|faults| anyhow!(faults.about(path)))?;
    let left = unlisted(names(&file.nodes, &file.sensors));
    if !left.is_empty() {
        warn(format!("These are not in the list, and stay until you revoke or remove them: {left}."));
    }
    Ok(())
}

/// Those of the devices that are not revoked.
fn names(nodes: &[NodeRecord], sensors: &[SensorRecord]) -> Vec<(Role, String)> {
    let nodes = nodes.iter().map(|it| (Role::Node, it.name.clone().unwrap_or_else(|| it.udp.to_string())));
    let role = |is_officer| if is_officer { Role::Officer } else { Role::Gauge };
    nodes
        .chain(sensors.iter().filter(|it| it.is_active()).map(|it| (role(it.officer), it.name.clone())))
        .collect()
}

/// Takes the parts whose names are new. One whose key is known already is the same device under a new name.
fn enrol(parts: &PublicPart, file: &mut RosterFile) {
    let is_claimed = |name: &String| parts.sensors.iter().any(|it| it.name == *name);
    for part in &parts.sensors {
        if file.sensors.iter().all(|it| it.name != part.name) {
            match file.sensors.iter_mut().find(|it| it.key == part.key && !is_claimed(&it.name)) {
                Some(known) => known.name.clone_from(&part.name),
                None => file.sensors.push(part.clone()),
            }
        }
    }
    let is_claimed = |name: &Option<String>| parts.nodes.iter().any(|it| it.name == *name);
    for part in &parts.nodes {
        if file.nodes.iter().all(|it| it.name != part.name) {
            match file.nodes.iter_mut().find(|it| it.keys == part.keys && !is_claimed(&it.name)) {
                Some(known) => known.name.clone_from(&part.name),
                None => file.nodes.push(part.clone()),
            }
        }
    }
}

fn apply(station: &Station, parts: &PublicPart, file: &mut RosterFile) -> Result<(), &'static str> {
    let name = &station.name;
    match station.role {
        Role::Gauge | Role::Officer => {
            let sensor = file.sensors.iter_mut().find(|it| it.name == *name).ok_or(NO_PART)?;
            if parts.sensors.iter().any(|it| it.name == *name && it.key != sensor.key) {
                return Err(OTHER_KEY);
            } else if sensor.officer != (station.role == Role::Officer) {
                return Err("a gauge cannot become an officer, nor an officer a gauge: give it another name");
            }
            station.facts.apply(sensor);
        }
        Role::Node => {
            let node = file.nodes.iter_mut().find(|it| it.name.as_ref() == Some(name)).ok_or(NO_PART)?;
            if parts.nodes.iter().any(|it| it.name == node.name && it.keys != node.keys) {
                return Err(OTHER_KEY);
            }
            station.apply_to_node(node);
        }
        Role::Holder if file.authority.iter().flat_map(|it| &it.holders).any(|it| it.name == *name) => {}
        Role::Holder => {
            return Err(
                "it is not a holder: give its part to `tidewatch roster assemble`, or later to `set-authority`",
            );
        }
    }
    Ok(())
}
