//! A follower's Modbus registers, as `mbpoll` reads them.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use tidewatch_node::free_addresses;

use crate::harness::{PATIENCE, Program, Site, eventually};

const UNKNOWN: u16 = 0;
const CLEAR: u16 = 1;
const ALERT: u16 = 2;
/// The default of `--stale-after`.
const LIFE: Duration = Duration::from_secs(5);
/// Register 1, and the start of its answer.
const REQUEST: [u8; 12] = [0, 7, 0, 0, 0, 6, 255, 3, 0, 1, 0, 1];
const ANSWER: [u8; 10] = [0, 7, 0, 0, 0, 5, 255, 3, 2, 0];

pub(crate) struct Plc(SocketAddr);

impl Plc {
    pub(crate) fn new() -> Self {
        Self(free_addresses(1).expect("a free port")[0])
    }

    /// A follower's, with `ford-high` at 1 and `close-the-gate` at 3.
    pub(crate) fn options(&self) -> String {
        format!("--rules rules.toml --modbus {} --register 1=ford-high,3=close-the-gate", self.0.port())
    }

    fn mbpoll(&self, words: &str) -> Option<Vec<u16>> {
        let words = format!("-0 -1 -p {} {words}", self.0.port());
        let output = Command::new("mbpoll").args(words.split(' ')).output().expect(".ci/run installs mbpoll");
        let text = String::from_utf8_lossy(&output.stdout);
        let values = text.lines().filter_map(|line| line.split_once("]:")?.1.trim().parse().ok());
        output.status.success().then(|| values.collect())
    }

    /// The first four of a table, by `mbpoll`'s number for that.
    fn read(&self, table: u8) -> Option<Vec<u16>> {
        self.mbpoll(&format!("-t {table} -r 0 -c 4 127.0.0.1"))
    }

    /// Gives the heartbeat.
    pub(crate) fn wait_for(&self, answers: [u16; 3]) -> u16 {
        let what = || format!("{answers:?} in {:?}", self.read(4));
        eventually(what, || self.read(4).filter(|it| it[1..] == answers))[0]
    }

    fn connect(&self) -> TcpStream {
        let stream = TcpStream::connect(self.0).expect("it listens");
        stream.set_read_timeout(Some(PATIENCE)).expect("a socket");
        stream
    }
}

fn answer(stream: &mut TcpStream) -> u16 {
    let mut answer = [0; 11];
    stream.read_exact(&mut answer).expect("an answer");
    assert_eq!(answer[..10], ANSWER);
    answer[10].into()
}

fn at_low_water() -> (Site, Plc, Program) {
    let (site, plc) = (Site::start(), Plc::new());
    let follower = site.spawn(&format!("follow {}", plc.options()));
    plc.wait_for([UNKNOWN; 3]);
    (0..=3).for_each(|gauge| _ = site.submit(gauge, "level=1"));
    plc.wait_for([CLEAR, UNKNOWN, CLEAR]);
    (site, plc, follower)
}

#[test]
fn each_table_shows_a_flood_and_a_cut_shows_as_unknown_while_the_heart_beats_on() {
    let (mut site, plc, _follower) = at_low_water();
    site.submit(0, "level=3");
    plc.wait_for([ALERT, UNKNOWN, CLEAR]);
    for (table, wanted) in [(3, [ALERT, UNKNOWN, CLEAR]), (0, [0, 0, 1]), (1, [0, 0, 1])] {
        eventually(|| format!("table {table}"), || plc.read(table).filter(|it| it[1..] == wanted));
    }
    assert_eq!(plc.mbpoll("-t 4 -r 1 127.0.0.1 1"), None, "nothing can be written");

    (0..4).for_each(|node| site.node(node).signal(Signal::STOP));
    sleep(LIFE);
    let first = eventually(|| "any answer".into(), || plc.read(4));
    assert_eq!(first[1..], [UNKNOWN; 3]);
    eventually(|| "a heartbeat".into(), || plc.read(4).filter(|it| it[0] != first[0]));
    (0..4).for_each(|node| site.node(node).signal(Signal::CONT));
    plc.wait_for([ALERT, UNKNOWN, CLEAR]);
}

#[test]
fn a_frozen_follower_answers_nothing_and_does_not_wake_to_say_clear() {
    let (site, plc, follower) = at_low_water();
    let mut patient = plc.connect();
    follower.signal(Signal::STOP);
    site.submit(0, "level=3");
    patient.write_all(&REQUEST).unwrap();
    assert_eq!(plc.read(4), None);
    sleep(LIFE);
    follower.signal(Signal::CONT);
    assert_ne!(answer(&mut patient), CLEAR);
    plc.wait_for([ALERT, UNKNOWN, CLEAR]);
    drop(follower);
    assert_eq!(plc.read(4), None);
}

#[test]
fn a_renamed_rule_leaves_its_register_unknown_and_moves_no_other() {
    let (site, plc, mut follower) = at_low_water();
    follower.stop();
    site.write("rules.toml", &site.read("rules.toml").replace("ford-high", "a-ford"));
    let follower = site.spawn(&format!("follow {}", plc.options()));
    follower.wait_until_said("register 1 says unknown, since there is no rule `ford-high`");
    follower.wait_until_said("`a-ford` has no Modbus register");
    plc.wait_for([UNKNOWN, UNKNOWN, CLEAR]);
    assert!(
        site.fail(&format!("follow {}", plc.options()), "").contains("cannot serve Modbus at 127.0.0.1:")
    );
    assert!(site.fail(&format!("follow {} --register 1=b", plc.options()), "").contains("twice"));
}

#[test]
fn a_plc_keeps_its_connection_among_idle_ones_and_bad_frames() {
    let (_site, plc, _follower) = at_low_water();
    let mut ours = plc.connect();
    let mut ask = || {
        // A request may come in pieces.
        REQUEST.chunks(5).for_each(|piece| ours.write_all(piece).unwrap());
        answer(&mut ours)
    };
    ask();
    let _idle = Vec::from_iter((0..120).map(|_| plc.connect()));
    // A write of 2,000 coils that brings none of them.
    let (mut bad, mut exception) = (plc.connect(), [0; 9]);
    bad.write_all(&[0, 1, 0, 0, 0, 7, 1, 15, 0, 0, 7, 208, 0]).unwrap();
    bad.read_exact(&mut exception).unwrap();
    assert_eq!(exception, [0, 1, 0, 0, 0, 3, 1, 0x8f, 1]);
    bad.write_all(b"GET / H").unwrap();
    assert_eq!(bad.read(&mut exception).unwrap(), 0);
    eventually(|| "clear".into(), || (ask() == CLEAR).then_some(()));
}

#[test]
fn dead_connections_make_room_before_plcs_that_have_just_connected() {
    let (_site, plc, _follower) = at_low_water();
    let ask = |mut stream: TcpStream| {
        stream.write_all(&REQUEST).unwrap();
        answer(&mut stream);
        stream
    };
    let _dead = Vec::from_iter((0..70).map(|_| ask(plc.connect())));
    sleep(LIFE);
    // The last is asked first, so the server has taken all before the first is.
    let live = Vec::from_iter((0..8).map(|_| plc.connect()));
    live.into_iter().rev().map(ask).for_each(drop);
}
