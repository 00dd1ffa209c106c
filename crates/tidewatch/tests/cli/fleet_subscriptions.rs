//! Many LoRaWAN devices on one subscription to a real Mosquitto.

use std::fs;
use std::ops::RangeInclusive;

use rustix::process::Signal;

use crate::bad_disk::{Fault, KILLED, copy_folder, on_bad_disk};
use crate::gauge_configs::wait_for_all;
use crate::harness::{Program, Site, eventually};
use crate::mosquitto::Mosquitto;

const DEVICES: usize = 6;
const GAP: i64 = -1;

#[derive(Clone, Copy)]
pub(crate) enum Network {
    Things,
    Chirp,
}

impl Network {
    pub(crate) fn declaration(self) -> &'static str {
        match self {
            Self::Things => include_str!("../../../../examples/loggers/things-stack.toml"),
            Self::Chirp => include_str!("../../../../examples/loggers/chirpstack.toml"),
        }
    }

    fn topic(self, device: &str) -> String {
        match self {
            Self::Things => format!("v3/river@ttn/devices/{device}/up"),
            Self::Chirp => format!("application/17c82e96/device/{device}/event/up"),
        }
    }

    /// The example's first, with this frame, a time to match, and this distance.
    fn uplink(self, device: &str, frame: u32, millimetres: u32) -> String {
        let sample = match self {
            Self::Things => include_str!("../../../../examples/loggers/things-stack.jsonl"),
            Self::Chirp => include_str!("../../../../examples/loggers/chirpstack.jsonl"),
        };
        let time = format!("2024-11-03T{:02}:{:02}", frame / 60, frame % 60);
        let sample = sample.lines().next().expect("a line").replace("2026-11-03T08:00", &time);
        let sample =
            sample.replace(":41,", &format!(":{frame},")).replace(":3875", &format!(":{millimetres}"));
        sample.replace("a84041000181c061", device).replace("\"ford\"", &format!("\"{device}\""))
    }

    pub(crate) fn send(
        self,
        broker: &Mosquitto,
        device: &str,
        frame: u32,
        millimetres: u32,
        options: &[&str],
    ) {
        broker.publish(&self.topic(device), &self.uplink(device, frame, millimetres), options);
    }
}

/// The gauge `gN` is sensor N, and has the device `dN`. Its level in millimetres is 1000 N and the frame's number.
struct Fleet {
    site: Site,
    broker: Mosquitto,
    network: Network,
}

impl Fleet {
    fn new(network: Network) -> Self {
        let site = Site::start();
        let broker = Mosquitto::with_long_queues(&site);
        site.write("uplink.toml", network.declaration());
        let gauge = |nth| {
            let declare = "declare.level = { scale = 1, offset = 0 }";
            format!("g{nth} = {{ key = 'sensors/{nth}.key', device = 'D{nth}', {declare} }}\n")
        };
        let (topic, gauges) = (network.topic("{device}"), String::from_iter((0..DEVICES).map(gauge)));
        let top = format!("spools = 'spools'\ndeclaration = 'uplink.toml'\nmqtt = '{}'", broker.address);
        site.write("all.toml", &format!("{top}\ntopic = '{topic}'\n[gauge]\n{gauges}"));
        Self { site, broker, network }
    }

    fn spawn(&self) -> Program {
        Program::spawn(&mut on_bad_disk(&self.site, "gauge --config all.toml"))
    }

    /// Once every spool has had its first frame saved.
    fn start(&self) -> Program {
        let gauges = self.spawn();
        gauges.wait_until_said("listening");
        self.send(1..=1);
        wait_for_all(&gauges, "saved number 1 ", DEVICES);
        gauges
    }

    fn send(&self, frames: RangeInclusive<u32>) {
        std::thread::scope(|scope| {
            for (nth, frames) in std::iter::repeat_n(frames, DEVICES).enumerate() {
                scope.spawn(move || self.send_as(&format!("d{nth}"), nth, frames));
            }
        });
    }

    fn send_as(&self, device: &str, nth: usize, frames: RangeInclusive<u32>) {
        let line = |frame| self.network.uplink(device, frame, 1000 * nth as u32 + frame) + "\n";
        self.site.write(device, &String::from_iter(frames.map(line)));
        self.broker.publish_lines(&self.network.topic(device), &self.site.path(device));
    }

    /// Each gauge must come to have logged just these frames and gaps.
    fn expect(&self, wanted: impl Fn(usize) -> Vec<i64>) {
        let wanted = Vec::from_iter((0..DEVICES).map(wanted));
        let mut logged = vec![Vec::new(); DEVICES];
        for (_, entry) in self.site.readings(wanted.iter().map(Vec::len).sum()) {
            let nth = entry.sensor().index();
            let frame = |level: f64| (1000.0 * level).round() as i64 - 1000 * nth as i64;
            logged[nth].extend(entry.is_gap().then_some(GAP));
            logged[nth].extend(
                entry.readings().map(|it| frame(it.measurements[0].decimal().parse().expect("a number"))),
            );
        }
        assert_eq!(logged, wanted);
    }

    fn waiting_files(&self) -> Vec<std::path::PathBuf> {
        let files =
            fs::read_dir(self.site.path("spools/.subscription")).expect("the folder is there").flatten();
        files.filter(|it| it.file_name().to_string_lossy().contains('-')).map(|it| it.path()).collect()
    }

    fn wait_until_nothing_waits(&self) {
        eventually(
            || format!("{:?} to go", self.waiting_files()),
            || self.waiting_files().is_empty().then_some(()),
        );
    }
}

#[test]
fn each_uplink_is_logged_once_through_kills_of_the_gauge_and_of_nodes_and_restarts_of_the_broker() {
    for network in [Network::Things, Network::Chirp] {
        let mut fleet = Fleet::new(network);
        drop(fleet.start());
        for round in 0..24 {
            fleet.send(2 + 5 * round..=6 + 5 * round);
            // It ends within this write, sync or removal: at first of the subscription's folder, and then of any.
            let fault = if round < 12 {
                Fault::Kill(".subscription", round)
            } else {
                Fault::Kill("spools", 2 * round - 12)
            };
            fault.set(&fleet.site);
            assert_eq!(fleet.spawn().exit_code(), KILLED, "round {round}");
            fault.lift(&fleet.site);
            if round % 6 == 5 {
                fleet.broker.restart();
                fleet.site.node(round as usize / 6).kill();
                fleet.site.start_node(round as u16 / 6);
            }
        }
        let mut gauges = fleet.spawn();
        gauges.wait_for("listening");
        fleet.site.node(0).kill();
        fleet.send(122..=150);
        fleet.broker.restart();
        fleet.send(151..=160);
        fleet.expect(|_| (1..=160).collect());
        fleet.wait_until_nothing_waits();
        gauges.stop();
    }
}

#[test]
fn a_full_spool_a_missing_key_a_bad_message_and_an_unknown_device_hold_up_no_other() {
    let fleet = Fleet::new(Network::Chirp);
    let (site, broker) = (&fleet.site, &fleet.broker);
    fleet.start().stop();
    fs::rename(site.path("sensors/1.key"), site.path("away.key")).unwrap();
    let gauges = fleet.spawn();
    gauges.wait_until_said("listening");
    Fault::Refuse("spools/g0").set(site);
    // Together that is more than the broker sends ahead of its acknowledgements.
    fleet.send_as("d0", 0, 2..=600);
    fleet.send_as("d1", 1, 2..=600);
    fleet.send_as("bench", 0, 1..=3);
    for bad in ["{\"time\":", "{\"object\":{\"distance\":2002}}"] {
        broker.publish(&fleet.network.topic("d2"), bad, &[]);
    }
    (2..DEVICES).for_each(|nth| fleet.send_as(&format!("d{nth}"), nth, 2..=3));
    // The bad messages leave a gap.
    let with_gap = |nth, mut frames: Vec<_>| {
        frames.splice(1..1, (nth == 2).then_some(-1));
        frames
    };
    fleet.expect(|nth| with_gap(nth, if nth < 2 { vec![1] } else { vec![1, 2, 3] }));
    for said in
        ["g0: it has failed", "g1: it has failed", "device/bench/event/up, so its messages are not signed"]
    {
        gauges.wait_until_said(said);
    }
    wait_for_all(&gauges, "g2: skipped a message", 2);
    assert_eq!(gauges.lines().iter().filter(|line| line.contains("bench")).count(), 1);
    let line = |frame| {
        format!("{}\t{}\n", fleet.network.topic("bench"), fleet.network.uplink("bench", frame, frame))
    };
    assert_eq!(site.read("spools/.subscription/unknown"), String::from_iter((1..=3).map(line)));

    // The broker has let go of those messages. A device that goes to another gauge leaves them behind.
    drop(gauges);
    Fault::Refuse("spools/g0").lift(site);
    fs::rename(site.path("away.key"), site.path("sensors/1.key")).unwrap();
    site.write("all.toml", &site.read("all.toml").replace("D1", "spare").replace("D5", "D1"));
    let mut gauges = fleet.spawn();
    fleet.send_as("spare", 1, 601..=601);
    fleet.send_as("d1", 5, 4..=4);
    fleet.expect(|nth| with_gap(nth, (1..=[600, 601, 3, 3, 3, 4][nth]).collect()));
    fleet.wait_until_nothing_waits();
    gauges.stop();
}

#[test]
fn a_message_is_acknowledged_only_once_it_is_durable() {
    let fleet = Fleet::new(Network::Things);
    let gauges = fleet.start();
    fleet.wait_until_nothing_waits();
    Fault::Hang(".subscription").set(&fleet.site);
    fleet.send(2..=3);
    let unsynced = fleet.site.path("spools/.subscription/unfinished");
    eventually(|| "a write".into(), || unsynced.exists().then_some(()));
    drop(gauges);
    fs::remove_file(unsynced).unwrap();
    Fault::Hang(".subscription").lift(&fleet.site);
    let _gauges = fleet.spawn();
    fleet.expect(|_| vec![1, 2, 3]);
}

#[test]
fn what_may_have_been_lost_leaves_a_gap_for_the_gauges_that_it_concerns() {
    let mut fleet = Fleet::new(Network::Things);
    let mut gauges = fleet.start();
    let mut wanted = vec![vec![1]; DEVICES];
    let mut expect = |fleet: &Fleet, more: &dyn Fn(usize) -> Vec<i64>| {
        wanted.iter_mut().enumerate().for_each(|(nth, own)| own.extend(more(nth)));
        fleet.expect(|nth| wanted[nth].clone());
    };

    // The broker is killed before it has saved the session.
    fleet.broker.kill();
    fleet.broker.resume();
    wait_for_all(&gauges, "listening", 2);
    fleet.send(2..=2);
    expect(&fleet, &|_| vec![GAP, 2]);

    // One device publishes at QoS 0.
    fleet.network.send(&fleet.broker, "d3", 3, 3003, &["-q", "0"]);
    expect(&fleet, &|nth| if nth == 3 { vec![3] } else { vec![] });
    assert_eq!(gauges.terminate(), Some(1));
    copy_folder(&fleet.site, "spools/.subscription", "old");
    let gauges = fleet.spawn();
    fleet.send(4..=4);
    expect(&fleet, &|nth| if nth == 3 { vec![GAP, 4] } else { vec![4] });

    // A message rots while it waits for its gauge.
    fleet.wait_until_nothing_waits();
    Fault::Refuse("spools/g0").set(&fleet.site);
    fleet.send_as("d0", 0, 5..=5);
    gauges.wait_until_said("g0: it has failed");
    gauges.signal(Signal::STOP);
    fleet.waiting_files().iter().for_each(|file| fs::write(file, [0x55; 4096]).unwrap());
    Fault::Refuse("spools/g0").lift(&fleet.site);
    gauges.signal(Signal::CONT);
    expect(&fleet, &|nth| if nth == 0 { vec![GAP] } else { vec![] });

    // An old copy of the folder must not make new messages look stored.
    fleet.wait_until_nothing_waits();
    { gauges }.terminate();
    copy_folder(&fleet.site, "old", "spools/.subscription");
    let mut gauges = fleet.spawn();
    fleet.send(6..=6);
    expect(&fleet, &|_| vec![6]);

    // The folder is lost, and with it the session's name.
    gauges.terminate();
    fs::remove_dir_all(fleet.site.path("spools/.subscription")).unwrap();
    let gauges = fleet.spawn();
    gauges.wait_until_said("listening");
    fleet.send(7..=7);
    expect(&fleet, &|_| vec![GAP, 7]);
}

#[test]
fn a_dry_run_and_a_second_start_take_nothing_from_the_running_fleet() {
    let fleet = Fleet::new(Network::Chirp);
    let mut gauges = fleet.start();
    let (dry, second) = (fleet.site.spawn("gauge --config all.toml --dry-run"), fleet.spawn());
    dry.wait_until_said("listening");
    second.wait_until_said(".subscription: another gauge is running on it");
    fleet.send(2..=2);
    dry.wait_until_said("g4: 2024-11-03T00:02:00.25Z level=4.002");
    fleet.expect(|_| vec![1, 2]);
    gauges.stop();
    assert!(!gauges.has_said("broker"), "{:#?}", gauges.lines());
}

#[test]
fn waiting_messages_follow_a_renamed_gauge_but_not_the_device_of_one_that_is_gone() {
    let fleet = Fleet::new(Network::Chirp);
    let site = &fleet.site;
    fleet.start().stop();
    let all = site.read("all.toml");
    site.write("all.toml", &all.replace("sensors/0", "away/0").replace("sensors/1", "away/1"));
    let gauges = fleet.spawn();
    fleet.send(2..=2);
    fleet.expect(|nth| if nth < 2 { vec![1] } else { vec![1, 2] });
    { gauges }.terminate();

    let rest = Vec::from_iter(all.lines().filter(|line| !line.starts_with("g1"))).join("\n");
    site.write("all.toml", &rest.replace("g0 =", "new =").replace("D5", "D1"));
    fs::rename(site.path("spools/g0"), site.path("spools/new")).unwrap();
    let gauges = fleet.spawn();
    gauges.wait_until_said("messages have waited for \"g1\", which is gone");
    assert!(site.read("spools/.subscription/unknown").contains(&fleet.network.uplink("d1", 2, 1002)));
    fleet.send_as("d1", 5, 3..=3);
    fleet.expect(|nth| (1..=[2, 1, 2, 2, 2, 3][nth]).collect());
}

#[test]
fn a_declaration_that_gives_a_devices_messages_no_time_is_refused() {
    let site = Site::laid_out();
    let config = "spools = 's'\nmqtt = 'BROKER'\ntopic = '{device}'\ngauge.a = { key = 'a', device = 'a', declaration = 'it' }";
    let broker = Mosquitto::start(&site);
    site.write("all.toml", &config.replace("BROKER", &broker.address.to_string()));
    site.write("it", "format = 'json'\ntime.format = 'arrival'\nlevel.from = 'l'");
    let said = site.fail("gauge --config all.toml --dry-run", "");
    assert!(said.contains("a `device`'s message needs its own time"), "{said}");
}
