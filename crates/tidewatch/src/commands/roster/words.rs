//! What a change does, in plain words. They come from comparing the two rosters, so no text can hide an effect.

use std::fmt::Display;

use tidewatch_follower::export::timestamp;
use tidewatch_proof::{Authority, NodeRecord, Roster, RosterFile, SensorRecord, Successor};

/// One sentence for each effect, the gravest first.
pub(super) fn effects(roster: &Roster, next: &Successor) -> Vec<String> {
    let (old, new) = (roster.file(), &next.file);
    let mut lines = Vec::new();
    if next.params.restored_at != roster.params().restored_at {
        lines.push(format!(
            "RESTORES the valley, and voids whatever it saved after the log that `restore propose` found. It is dated {}, which must not lie ahead.",
            timestamp(1000 * u64::from(next.params.restored_at))
        ));
    }
    if let Some(authority) = new.authority.as_ref().filter(|_| new.authority != old.authority) {
        lines.push(format!("HANDS THE AUTHORITY to {}.", holders(authority)));
    }
    retention(old, new, &mut lines);
    lines.extend(
        differences(&settings(old), &settings(new)).map(|what| format!("Changes the valley's {what}.")),
    );
    nodes(old, new, &mut lines);
    lines.extend(mixed_families(new).filter(|_| old.nodes != new.nodes).map(|mix| {
        format!("CUTS NODES OFF unless each listens at `udp = \"[::]:PORT\"`, on a machine with both kinds of address: {mix}.")
    }));
    if next.params.seated_in != roster.params().seated_in {
        let (before, after) = (roster.params(), next.params);
        lines.push(format!(
            "The valley then has {} nodes, needs {} to go on, and stays true with up to {} lying. Now that is {}, {} and {}.",
            after.nodes, after.quorum(), after.faults(), before.nodes, before.quorum(), before.faults()
        ));
    }
    for (id, sensor) in new.sensors.iter().enumerate().filter(|&(id, it)| old.sensors.get(id) != Some(it)) {
        let who = format!("{} {id}, {:?}", if sensor.officer { "OFFICER" } else { "gauge" }, sensor.name);
        let Some(before) = old.sensors.get(id) else {
            let revoked = if sensor.is_active() { "" } else { ", as revoked" };
            lines.push(format!(
                "Enrols {who}{revoked}: key {}, {}.",
                short(&sensor.key.0),
                listed(&sensor_facts(sensor)[1..])
            ));
            continue;
        };
        if before.key != sensor.key {
            lines.push(format!(
                "Gives {who}, the new key {}. Its old key logs nothing more.",
                short(&sensor.key.0)
            ));
        }
        match (before.is_active(), sensor.is_active()) {
            (true, false) => lines.push(format!(
                "Revokes {who}. Its key logs nothing more, and what it has logged stays valid."
            )),
            (false, true) => lines.push(format!("Lets {who}, log again.")),
            _ => {}
        }
        lines.extend(
            differences(&sensor_facts(before), &sensor_facts(sensor))
                .map(|what| format!("Changes, for {who}, its {what}.")),
        );
    }
    let is_revoked =
        |(old, new): (&SensorRecord, &SensorRecord)| !old.officer && old.is_active() && !new.is_active();
    if old.sensors.iter().zip(&new.sensors).any(is_revoked) {
        lines.push(
            "Leaves each revoked gauge in doubt for every rule that watches it, as one with no list of gauges does. Unless such a \
             rule needs more gauges to agree, it stays unknown until the gauge is rekeyed or taken out of it."
                .into(),
        );
    }
    if lines.is_empty() {
        lines.push("Only ends the epoch.".into());
    }
    lines
}

pub(super) fn node_name(id: usize, node: &NodeRecord) -> String {
    node.name.as_ref().map_or(format!("node {id}"), |name| format!("node {id}, {name:?}"))
}

/// Names two nodes, if one has an IPv4 address and the other has not.
pub(super) fn mixed_families(file: &RosterFile) -> Option<String> {
    let first = |is_ipv4| file.nodes.iter().position(|node| node.udp.is_ipv4() == is_ipv4);
    Some(format!("node {} has an IPv4 address and node {} an IPv6 one", first(true)?, first(false)?))
}

fn retention(old: &RosterFile, new: &RosterFile, lines: &mut Vec<String>) {
    let Some(retention) = new.retention.as_ref().filter(|_| new.retention != old.retention) else { return };
    let each = retention
        .archives
        .iter()
        .map(|it| format!("{:?} (key {}, at {})", it.name, short(&it.key), it.http.escape_debug()));
    lines.push(format!(
        "LETS NODES DELETE entries that are older than {} days, once {} of these archives hold them: {}.",
        retention.keep_days,
        retention.copies_needed(),
        Vec::from_iter(each).join(", ")
    ));
    let gone = old.retention.iter().flat_map(|it| &it.archives).filter(|it| !retention.archives.contains(it));
    lines.extend(gone.map(|it| {
        format!("Nodes no longer read from the archive {:?}, which may hold what they have deleted.", it.name)
    }));
}

fn nodes(old: &RosterFile, new: &RosterFile, lines: &mut Vec<String>) {
    let find = |file: &RosterFile, node: &NodeRecord| file.nodes.iter().position(|it| it.keys == node.keys);
    for (id, node) in old.nodes.iter().enumerate().filter(|(_, node)| find(new, node).is_none()) {
        lines.push(format!("Removes {}, at {}.", node_name(id, node), node.udp));
    }
    let mut renumbered = 0;
    for (id, node) in new.nodes.iter().enumerate() {
        let who = node_name(id, node);
        let Some(was) = find(old, node) else {
            let keys = format!("key {}, vote key {}", short(&node.keys.key), short(&node.keys.vote_key));
            lines.push(format!("Adds {who}: {keys}, {}.", listed(&node_facts(node)[1..])));
            continue;
        };
        renumbered += usize::from(was != id);
        lines.extend(
            differences(&node_facts(&old.nodes[was]), &node_facts(node))
                .map(|what| format!("Changes, for {who}, its {what}.")),
        );
    }
    if renumbered > 0 {
        lines.push(format!("Gives {renumbered} of the nodes that stay another id."));
    }
}

type Fact = (&'static str, Option<String>);

fn fact(name: &'static str, value: Option<impl Display>) -> Fact {
    (name, value.map(|value| value.to_string()))
}

fn settings(file: &RosterFile) -> [Fact; 3] {
    [
        fact("protocol", Some(file.protocol)),
        fact("lanes", Some(file.lanes)),
        fact("pace", Some(format!("{} ms", file.pace_ms))),
    ]
}

fn node_facts(NodeRecord { name, keys: _, udp, http, km, site }: &NodeRecord) -> [Fact; 5] {
    let name = name.as_ref().map(|name| format!("{name:?}"));
    [
        fact("name", name),
        fact("address", Some(udp)),
        fact("URL", Some(http.escape_debug())),
        fact("km", Some(km)),
        fact("site", site.as_ref().map(|site| format!("{site:?}"))),
    ]
}

fn sensor_facts(sensor: &SensorRecord) -> [Fact; 6] {
    let SensorRecord {
        key: _,
        status: _,
        officer: _,
        name,
        km,
        latitude,
        longitude,
        period_s,
        kinds,
        allowance,
    } = sensor;
    let kinds = Vec::from_iter(kinds.iter().map(ToString::to_string)).join(",");
    [
        fact("name", Some(format!("{name:?}"))),
        fact("km", Some(km)),
        fact("place", latitude.zip(*longitude).map(|(north, east)| format!("{north} N {east} E"))),
        fact("period", period_s.map(|seconds| format!("{seconds} s"))),
        fact("kinds", Some(kinds).filter(|it| !it.is_empty())),
        fact("allowance", allowance.map(|entries| format!("{entries} an hour"))),
    ]
}

fn listed(facts: &[Fact]) -> String {
    Vec::from_iter(facts.iter().filter_map(|(name, value)| Some(format!("{name} {}", value.as_ref()?))))
        .join(", ")
}

fn differences(old: &[Fact], new: &[Fact]) -> impl Iterator<Item = String> {
    old.iter().zip(new).filter(|(old, new)| old != new).map(|((name, old), (_, new))| {
        format!("{name} from {} to {}", old.as_deref().unwrap_or("none"), new.as_deref().unwrap_or("none"))
    })
}

fn holders(authority: &Authority) -> String {
    let each =
        authority.holders.iter().map(|holder| format!("{:?} (key {})", holder.name, short(&holder.key)));
    format!("any {} of {}", authority.threshold, Vec::from_iter(each).join(", "))
}

/// Enough of a key that nobody can make another which begins the same.
fn short(key: &[u8]) -> String {
    hex::encode(&key[..12])
}
