//! A valley from one station list. Each machine is a folder, and only the list, parts and the roster pass between them.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use tidewatch_node::free_addresses;
use tidewatch_proof::{Roster, secret_file};

use crate::fleet_subscriptions::Network;
use crate::gauge_configs::wait_for_all;
use crate::harness::{Program, Site};
use crate::mosquitto::Mosquitto;

const GUIDE: &str = include_str!("../../../../docs/fleets.md");
const EXAMPLE: &str = include_str!("../../../../examples/stations.csv");
const NODES: [&str; 7] = ["moor", "dam", "mill", "bridge", "town", "works", "quay"];
const OTHERS: [&str; 3] = ["office", "desk", "gateway"];

fn blocks(language: &str) -> Vec<&'static str> {
    GUIDE.split("```").filter_map(|block| block.strip_prefix(language)?.strip_prefix('\n')).collect()
}

/// Only its folder and its broker are those of the site.
struct Machines {
    site: Site,
    commands: usize,
    running: Vec<Program>,
}

impl Machines {
    fn new() -> Self {
        let site = Site::laid_out();
        let folders = NODES.iter().chain(&OTHERS).chain(&["office/parts"]);
        folders.for_each(|it| fs::create_dir(site.path(it)).expect("room on the disk"));
        Self { site, commands: 0, running: Vec::new() }
    }

    fn hand_out(&self, name: &str, text: &str) {
        NODES.iter().chain(&OTHERS).for_each(|machine| self.site.write(&format!("{machine}/{name}"), text));
    }

    fn shell(&self, machine: &str, line: &str) -> Command {
        let programs = Path::new(env!("CARGO_BIN_EXE_tidewatch")).parent().expect("a folder");
        let mut bash = Command::new("/bin/bash");
        bash.args(["-c", &format!("exec {line}")]).current_dir(self.site.path(machine));
        bash.env("PATH", programs).env("MACHINE", machine).envs(self.site.machine());
        bash
    }

    fn output(&self, machine: &str, line: &str) -> Output {
        self.shell(machine, line).output().expect("it runs")
    }

    fn run(&self, machine: &str, line: &str) -> String {
        let Output { status, stdout, stderr } = self.output(machine, line);
        let said = String::from_utf8([stdout, stderr].concat()).expect("text");
        assert!(status.success(), "{line}: {said}");
        said
    }

    fn fail(&self, machine: &str, line: &str) -> String {
        let Output { status, stdout, stderr } = self.output(machine, line);
        assert_eq!((status.code(), &stdout[..]), (Some(1), &b""[..]), "{line}");
        String::from_utf8(stderr).expect("text")
    }

    /// Runs each line of the guide where its comment says, and carries the public files as the guide says.
    fn follow(&mut self, block: &str) {
        for (line, place) in block.lines().map(|line| line.split_once("# on ").expect("a place")) {
            assert!(line.starts_with("tidewatch ") && !line.contains([';', '&', '|']), "it is one command");
            let machines = match place {
                "every machine" => [&NODES[..], &OTHERS].concat(),
                "every node" => NODES.to_vec(),
                one => vec![one],
            };
            for machine in machines {
                self.commands += 1;
                if line.contains("--config") {
                    self.running.push(Program::spawn(&mut self.shell(machine, line)));
                    continue;
                }
                self.run(machine, line);
                if line.contains("keygen") {
                    let part = self.site.read(&format!("{machine}/{machine}.part"));
                    self.site.write(&format!("office/parts/{machine}.part"), &part);
                } else if line.contains("assemble") {
                    self.hand_out("roster.toml", &self.site.read("office/roster.toml"));
                }
            }
        }
    }

    fn roster(&self) -> Roster {
        Roster::load(&self.site.path("office/roster.toml")).expect("a sound roster")
    }

    fn secrets(&self, machine: &str) -> BTreeMap<PathBuf, Vec<u8>> {
        let folders = [self.site.path(machine), self.site.path(machine).join("keys")];
        let files = folders.iter().flat_map(fs::read_dir).flatten().map(|it| it.expect("a file").path());
        files
            .filter(|it| !it.to_string_lossy().contains("roster"))
            .filter(|it| secret_file::holds_secret(it))
            .map(|it| (it.clone(), fs::read(it).expect("a file")))
            .collect()
    }
}

/// As a German Excel saves it.
fn list(nodes: &[std::net::SocketAddr], gauges: usize) -> String {
    let mut text =
        "\u{feff}Notes;Name;Role;Machine;KM;Address;Site;Period;Kinds;Allowance;Device;Level offset\r\n"
            .to_owned();
    for (nth, (name, address)) in NODES.iter().zip(nodes).enumerate() {
        text += &format!(";{name};Node;;{};{address};{}\r\n", 30 * nth, ["upper", "lower"][nth / 4]);
    }
    text += ";;;;;;;;;;;\r\n;Flood office;holder;office\r\n;Zoë;officer;desk\r\n\r\n";
    for nth in 0..gauges {
        text += &format!(
            "\"a; \"\"b\"\"\";Brücke {nth} / Süd;;gateway;{nth},5;;;15 min;level, battery;7200;g{nth};{nth},25\r\n"
        );
    }
    text + ";;;;;;;;;;;\r\n"
}

#[test]
fn the_guide_sets_up_7_nodes_and_200_gauges_in_19_commands_and_changes_them_from_the_same_list() {
    let (mut all, addresses) = (Machines::new(), free_addresses(7).unwrap());
    let broker = Mosquitto::start(&all.site);
    all.hand_out("stations.csv", &list(&addresses, 200));
    all.site
        .write("gateway/gauges.toml", &blocks("toml")[0].replace("localhost", &broker.address.to_string()));
    all.site.write("gateway/things-stack.toml", Network::Things.declaration());
    all.follow(blocks("sh")[0]);
    assert!(all.commands == 19 && GUIDE.contains("19 commands"), "{}", all.commands);

    let (roster, mut gateway) = (all.roster(), all.running.pop().unwrap());
    let gauge = roster.sensors().iter().find(|it| it.name == "Brücke 7 / Süd").unwrap();
    let numbers = [gauge.period_s, gauge.allowance].map(|it| it.unwrap().get());
    assert_eq!((gauge.km, numbers, gauge.kinds.len()), (7.5, [900, 7200], 2));
    assert_eq!((roster.gauges().count(), roster.officers().count()), (200, 1));
    assert_eq!(roster.nodes()[6].site.as_deref(), Some("lower"));
    let secrets = OTHERS.map(|machine| all.secrets(machine));
    assert_eq!(secrets.each_ref().map(BTreeMap::len), [1, 1, 200]);
    assert!(NODES.iter().all(|node| all.secrets(node).len() == 1));
    gateway.wait_until_said("listening to v3/+/devices/+/up");
    (0..200).for_each(|nth| Network::Things.send(&broker, &format!("g{nth}"), 1, 250, &[]));
    wait_for_all(&gateway, "saved number 1 ", 200);
    gateway.stop();
    assert!(all.fail("moor", "tidewatch init --config node.toml --start").contains("error"));
    assert!(all.fail("office", "tidewatch roster set-list stations.csv parts/*").contains("change nothing"));

    // Two gauges are new, one is slower, and one has a new name.
    let edited = list(&addresses, 202).replace("3,5;;;15 min", "3,5;;;1h").replace("Brücke 9 /", "Wehr /");
    all.hand_out("stations.csv", &edited);
    for name in ["gateway/keys/Brücke 9 %2F Süd.key", "gateway/spools/Brücke 9 %2F Süd"] {
        fs::rename(all.site.path(name), all.site.path(&name.replace("Brücke 9", "Wehr"))).unwrap();
    }
    all.follow(blocks("sh")[1]);
    let next = all.roster();
    assert_eq!(next.sensors().len(), 203);
    assert!(roster.sensors().iter().zip(next.sensors()).all(|(old, new)| old.key == new.key));
    assert_eq!((next.sensors()[4].period_s.unwrap().get(), &*next.sensors()[10].name), (3600, "Wehr / Süd"));

    all.follow(blocks("sh")[0].lines().last().unwrap());
    let gateway = all.running.pop().unwrap();
    (0..202).for_each(|nth| Network::Things.send(&broker, &format!("g{nth}"), 2, 125, &[]));
    wait_for_all(&gateway, "saved number 2 ", 200);
    ["200", "201"]
        .iter()
        .for_each(|nth| gateway.wait_until_said(&format!("Brücke {nth} / Süd: saved number 1 ")));
    let log = all.run("office", "tidewatch tail --roster roster.toml --once --from 0 --format csv");
    let mut levels = vec![Vec::new(); 202];
    for row in csv::Reader::from_reader(log.as_bytes()).deserialize() {
        let row: BTreeMap<String, String> = row.unwrap();
        if row["kind"] == "level" {
            levels[row["sensor"].parse::<usize>().unwrap() - 1].push(row["value"].parse::<f64>().unwrap());
        }
    }
    let sent = |nth: u8| [f64::from(nth), f64::from(nth) + 0.125][usize::from(nth >= 200)..].to_vec();
    assert_eq!(levels, Vec::from_iter((0..202).map(sent)));
}

#[test]
fn a_bad_list_does_nothing_and_no_list_replaces_a_key() {
    let mut all = Machines::new();
    let keygen = "tidewatch keygen list stations.csv --machine $MACHINE";
    all.hand_out("stations.csv", &format!("{EXAMPLE}Lock,gauge,gateway,far\nford,gauge,gateway\n"));
    let said = all.fail("gateway", keygen);
    assert!(
        said.contains("line 13: `km`: `far`") && said.contains("line 14: it has the same `name`"),
        "{said}"
    );
    assert_eq!(fs::read_dir(all.site.path("gateway")).unwrap().count(), 1);

    all.hand_out("stations.csv", EXAMPLE);
    assert!(all.fail("gateway", "tidewatch keygen list stations.csv --machine gate").contains("`gate`"));
    all.follow(blocks("sh")[0].lines().next().unwrap());
    for machine in ["mill", "office", "gateway"] {
        let (secrets, part) = (all.secrets(machine), all.site.read(&format!("office/parts/{machine}.part")));
        assert!(all.run(machine, keygen).starts_with(&format!("{part}Keys made: 0.")));
        assert_eq!(all.secrets(machine), secrets);
    }
    let assemble = "tidewatch roster assemble --list stations.csv";
    let said = all.fail("office", &format!("{assemble} parts/[!gq]*"));
    assert!(
        ["8: \"quay\"", "11: \"Mill Weir\"", "12: \"Ford\""]
            .iter()
            .all(|it| said.contains(&format!("line {it}: no part"))),
        "{said}"
    );
    assert!(!all.site.path("office/roster.toml").exists());
    all.run("office", &format!("{assemble} parts/* parts/gateway.part"));
    assert!(all.fail("office", &format!("{assemble} parts/*")).contains("exists already"));

    // The gateway's keys are made again in the wrong folder.
    all.run("desk", "tidewatch keygen list stations.csv --machine gateway > ../office/wrong.part");
    let said = all.fail("office", "tidewatch roster set-list stations.csv wrong.part");
    assert!(said.contains("line 12: \"Ford\": a part gives it another key"), "{said}");
    assert!(!all.site.path("office/change.toml").exists());

    all.site.write("office/few.csv", "name;role;km;address;perod\nFord;;26,5\nmill;node;;10.0.1.9");
    let [first, again] = [(); 2].map(|()| all.run("office", "tidewatch roster set-list few.csv"));
    for words in
        ["km from 25 to 26.5", "to http://10.0.1.9:7700", "not read: [\"perod\"]", "the gauge \"Mill Weir\""]
    {
        assert!(first.contains(words), "{first}");
    }
    assert_eq!((first.matches("Changes").count(), &first), (3, &again));
}
