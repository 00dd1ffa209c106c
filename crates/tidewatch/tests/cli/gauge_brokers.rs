//! `tidewatch gauge` logs each dated message once, and takes any other only live.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::bad_disk::{Fault, KILLED, PAGE_BYTES, PAGES, heads, on_bad_disk};
use crate::gauges::{GAUGE, counted, listening, logged, logged_before_a_mark, timed, timed_lines};
use crate::harness::{PATIENCE, Program, Site, eventually};
use crate::mosquitto::Mosquitto;

const PUBACK: u8 = 4;
const SUBSCRIBE: u8 = 8;
const UNSUBSCRIBE: u8 = 10;
const PINGREQ: u8 = 12;

/// One connection to a broker that does just as the test says.
struct Scripted(TcpStream);

impl Scripted {
    fn listen(site: &Site) -> (TcpListener, String) {
        let listener = TcpListener::bind("127.0.0.1:0").expect("a free port");
        site.run(GAUGE, "");
        let command = format!("{GAUGE} --mqtt {} --topic t", listener.local_addr().expect("it is bound"));
        (listener, command)
    }

    /// It says that it has the gauge's session.
    fn accept(listener: &TcpListener) -> Self {
        Self::welcome(listener, true).0
    }

    /// With the properties of the gauge's subscription, which hold its label.
    fn welcome(listener: &TcpListener, has_session: bool) -> (Self, Vec<u8>) {
        let mut broker = Self(listener.accept().expect("a gauge").0);
        broker.0.set_read_timeout(Some(PATIENCE)).expect("a socket");
        broker.packet();
        broker.send(0x20, &[has_session.into(), 0, 0]);
        let request = broker.expect(SUBSCRIBE);
        broker.send(0x90, &[request[0], request[1], 0, 1]);
        (broker, request[2..3 + usize::from(request[2])].into())
    }

    /// Answers pings until the gauge hangs up, and then lets it discard its session and begin another.
    fn renew(mut self, listener: &TcpListener) -> Self {
        let mut head = [0; 2];
        while self.0.read_exact(&mut head).is_ok() {
            self.0.read_exact(&mut vec![0; head[1].into()]).expect("a whole packet");
            if head[0] >> 4 == PINGREQ {
                self.0.write_all(&[0xd0, 0]).ok();
            }
        }
        let mut broker = Self(listener.accept().expect("a gauge").0);
        assert_eq!(broker.packet().1[7] & 2, 2, "it asks for no clean start");
        broker.send(0x20, &[0, 0, 0]);
        Self::welcome(listener, false).0
    }

    fn publish(&mut self, id: u8, is_repeat: bool, text: &str) {
        self.send(if is_repeat { 0x3a } else { 0x32 }, &[&[0, 1, b't', 0, id, 0], text.as_bytes()].concat());
    }

    /// Waits for the acknowledgement too.
    fn deliver(&mut self, id: u8, is_repeat: bool, text: &str) {
        self.publish(id, is_repeat, text);
        assert_eq!(self.expect(PUBACK)[..2], [0, id]);
    }

    fn deliver_labelled(&mut self, id: u8, properties: &[u8], text: &str) {
        self.send(0x32, &[&[0, 1, b't', 0, id], properties, text.as_bytes()].concat());
        assert_eq!(self.expect(PUBACK)[..2], [0, id]);
    }

    /// Answers a request to leave a topic.
    fn confirm(&mut self) {
        let id = self.expect(UNSUBSCRIBE);
        self.send(0xb0, &[id[0], id[1], 0, 0x11]);
    }

    fn expect(&mut self, kind: u8) -> Vec<u8> {
        let start = Instant::now();
        loop {
            assert!(start.elapsed() < PATIENCE, "no packet of type {kind} came");
            match self.packet() {
                (found, body) if found == kind => return body,
                (PINGREQ, _) => self.send(0xd0, &[]),
                _ => {}
            }
        }
    }

    /// Every packet of the gauge's is short enough for its length to fit one byte.
    fn packet(&mut self) -> (u8, Vec<u8>) {
        let mut head = [0; 2];
        self.0.read_exact(&mut head).expect("a packet");
        let mut body = vec![0; head[1].into()];
        self.0.read_exact(&mut body).expect("a whole packet");
        (head[0] >> 4, body)
    }

    fn send(&mut self, first: u8, body: &[u8]) {
        let (low, high) = (body.len() as u8 & 0x7f, (body.len() >> 7) as u8);
        let length = if high == 0 { vec![low] } else { vec![low | 0x80, high] };
        self.0.write_all(&[&[first], &length[..], body].concat()).expect("the gauge listens");
    }
}

/// Has a last message saved, and gives what was logged before it.
fn logged_in_all(site: &Site, broker: &mut Scripted, gauge: &mut Program) -> Vec<String> {
    broker.deliver(99, false, &timed(5999));
    let all = || Some(logged(site, 1)).filter(|all| all.last().is_some_and(|last| last == "5999"));
    let mut all = eventually(|| format!("the last message: {:#?}", gauge.lines()), all);
    all.pop();
    all
}

#[test]
fn a_message_that_comes_again_is_logged_once() {
    let site = Site::start();
    let (listener, command) = Scripted::listen(&site);
    let gauge = site.spawn(&command);
    // The acknowledgements are lost, first with the connection and then with the gauge.
    Scripted::accept(&listener).deliver(1, false, &timed_lines(1..=2));
    let mut broker = Scripted::accept(&listener);
    broker.deliver(1, true, &timed_lines(1..=2));
    broker.deliver(2, false, &timed(3));
    drop(gauge);
    let (mut gauge, mut broker) = (site.spawn(&command), Scripted::accept(&listener));
    broker.deliver(1, true, &timed_lines(1..=2));
    broker.deliver(2, true, &timed(3));
    // Nor does the flag cost a message whose first sending was lost.
    broker.deliver(2, true, &timed(4));
    assert_eq!(logged_in_all(&site, &mut broker, &mut gauge), counted(4));
}

#[test]
fn live_messages_without_a_time_are_all_logged_though_they_look_alike() {
    for has_session in [false, true] {
        let site = Site::start();
        let (listener, command) = Scripted::listen(&site);
        let (mut gauge, (mut broker, label)) =
            (site.spawn(&command), Scripted::welcome(&listener, has_session));
        for (id, text) in [(1, "1"), (1, "1"), (2, "1\n1")] {
            broker.deliver_labelled(id, if has_session { &label } else { &[0] }, text);
        }
        assert_eq!(logged_in_all(&site, &mut broker, &mut gauge), ["1"; 4]);
    }
}

/// It may come again with the flag, or without it from a broker that has gone back to an old state.
#[test]
fn a_message_without_a_time_that_comes_again_is_set_aside_behind_a_gap() {
    for is_repeat in [true, false] {
        let site = Site::start();
        let (listener, command) = Scripted::listen(&site);
        let (mut gauge, (mut broker, label)) = (site.spawn(&command), Scripted::welcome(&listener, true));
        broker.deliver_labelled(1, &label, "1");
        drop(broker);
        let mut broker = Scripted::accept(&listener);
        broker.send(if is_repeat { 0x3a } else { 0x32 }, &[&[0, 1, b't', 0, 1], &label[..], b"1"].concat());
        let mut broker = broker.renew(&listener);
        broker.deliver(1, false, "2");
        assert_eq!(logged_in_all(&site, &mut broker, &mut gauge), ["1", "gap 2-2", "2"]);
        assert!(site.read("spool/skipped").ends_with(": 1\n"));
    }
}

/// Messages keep coming and are each stored at once, but the answers to the pings are behind them.
#[test]
fn a_message_without_a_time_at_the_end_of_a_steady_backlog_is_set_aside_behind_a_gap() {
    let site = Site::start();
    let (listener, command) = Scripted::listen(&site);
    let (mut gauge, (mut broker, _)) = (site.spawn(&command), Scripted::welcome(&listener, false));
    for id in 1..=21 {
        broker.publish(id, false, &timed(1));
        thread::sleep(Duration::from_millis(500));
    }
    broker.publish(22, false, "9");
    assert_eq!(logged(&site, 2), ["1", "gap 2-2"]);
    gauge.wait_for("may have waited");
}

/// The spool is new, and the queue that of a lost one. This broker labels a message only when it sends it.
#[test]
fn no_part_of_a_queue_without_times_is_signed_whatever_its_labels_and_through_a_restart() {
    let site = Site::start();
    let (listener, command) = Scripted::listen(&site);
    let (gauge, (mut broker, label)) = (site.spawn(&command), Scripted::welcome(&listener, true));
    broker.publish(1, false, "7");
    broker.send(0x32, &[&[0, 1, b't', 0, 2], &label[..], b"8"].concat());
    (0..2).for_each(|_| _ = broker.expect(PUBACK));
    drop(gauge);
    let (mut gauge, mut broker) = (site.spawn(&command), Scripted::accept(&listener));
    broker.publish(3, false, "9");
    broker.publish(4, false, &timed(1));
    let mut broker = broker.renew(&listener);
    broker.deliver(1, false, "2");
    assert_eq!(logged_in_all(&site, &mut broker, &mut gauge), ["gap 1-1", "1", "gap 3-3", "2"]);
    assert_eq!(site.read("spool/skipped").lines().count(), 3);
}

#[test]
fn a_gauge_that_is_stopped_waits_until_the_broker_has_its_acknowledgements() {
    let site = Site::start();
    let (listener, command) = Scripted::listen(&site);
    let (mut gauge, mut broker) = (site.spawn(&command), Scripted::accept(&listener));
    broker.deliver(1, false, &timed(1));
    gauge.signal(Signal::TERM);
    broker.expect(PINGREQ);
    thread::sleep(Duration::from_millis(200));
    assert!(!gauge.has_ended());
    broker.send(0xd0, &[]);
    assert_eq!(gauge.exit_code(), Some(0));
}

/// Nobody repeats a message at QoS 0.
#[test]
fn messages_that_come_with_the_end_of_the_connection_are_logged() {
    let site = Site::start();
    let (listener, command) = Scripted::listen(&site);
    let (mut gauge, mut broker) = (site.spawn(&command), Scripted::welcome(&listener, false).0);
    let message = |value| [0x30, 5, 0, 1, b't', 0, value];
    // The last packet says that the broker is shutting down.
    broker.0.write_all(&[&message(b'1')[..], &message(b'2'), &[0xe0, 2, 0x8b, 0]].concat()).unwrap();
    assert_eq!(logged_in_all(&site, &mut Scripted::accept(&listener), &mut gauge), ["1", "2", "gap 3-3"]);
}

/// Has the spool note that the broker's session holds this topic.
fn take_topic(site: &Site, topic: &str) {
    let listener = TcpListener::bind("127.0.0.1:0").expect("a free port");
    let _gauge = site
        .spawn(&format!("{GAUGE} --mqtt {} --topic {topic}", listener.local_addr().expect("it is bound")));
    Scripted::accept(&listener);
}

#[test]
fn a_dated_message_is_logged_once_however_it_comes_again() {
    let site = Site::start();
    let (listener, command) = Scripted::listen(&site);
    let (gauge, mut broker) = (site.spawn(&command), Scripted::accept(&listener));
    broker.deliver(1, false, "time=1700000000,level=1");
    broker.deliver(2, false, "time=1700000000,level=1");
    drop(gauge);
    let (mut gauge, mut broker) = (site.spawn(&command), Scripted::accept(&listener));
    broker.deliver(1, false, "time=1700000000,level=1");
    broker.deliver(2, true, "time=1700000001,level=1");
    assert_eq!(logged_in_all(&site, &mut broker, &mut gauge), ["1"; 2]);
}

#[test]
fn the_rows_of_a_message_whose_commit_was_torn_are_each_logged_once() {
    for steps in 0..4 {
        let site = Site::start();
        let (listener, command) = Scripted::listen(&site);
        let (mut gauge, mut broker) =
            (Program::spawn(&mut on_bad_disk(&site, &command)), Scripted::accept(&listener));
        Fault::Kill("spool/pages", steps).set(&site);
        broker.publish(1, false, &timed_lines(1..=40));
        assert_eq!(gauge.exit_code(), KILLED);
        let (mut gauge, mut broker) = (site.spawn(&command), Scripted::accept(&listener));
        broker.deliver(1, true, &timed_lines(1..=40));
        assert_eq!(logged_in_all(&site, &mut broker, &mut gauge), counted(40));
    }
}

#[test]
fn the_rows_of_a_message_that_were_cut_off_after_their_sync_are_each_logged_once() {
    for file in PAGES {
        let mut site = Site::start();
        let (listener, command) = Scripted::listen(&site);
        site.nodes.fill_with(|| None);
        let (gauge, mut broker) = (site.spawn(&command), Scripted::accept(&listener));
        broker.deliver(1, false, &timed_lines(1..=3));
        drop(gauge);
        site.write(file, "");
        site.start_all();
        let (mut gauge, mut broker) = (site.spawn(&command), Scripted::accept(&listener));
        broker.deliver(1, true, &timed_lines(1..=3));
        assert_eq!(logged_in_all(&site, &mut broker, &mut gauge), counted(3));
    }
}

#[test]
fn an_earlier_topic_is_left_after_the_new_one_is_taken_even_through_a_kill() {
    let site = Site::start();
    let (listener, command) = Scripted::listen(&site);
    take_topic(&site, "+");
    for id in 1..=2 {
        let (gauge, mut broker) = (site.spawn(&command), Scripted::accept(&listener));
        assert!(broker.expect(UNSUBSCRIBE).ends_with(b"+"));
        broker.deliver(id, false, &timed(1));
        // If it outlived the broker, it would connect again, and the next accept would get that dead connection.
        drop(gauge);
    }
    let (gauge, mut broker) = (site.spawn(&command), Scripted::accept(&listener));
    broker.confirm();
    broker.deliver(3, false, &timed(1));
    drop(gauge);
    // The change is noted as done, so no request to leave comes before the acknowledgement.
    let (_gauge, mut broker) = (site.spawn(&command), Scripted::accept(&listener));
    broker.publish(4, false, &timed(1));
    assert_eq!(std::iter::repeat_with(|| broker.packet().0).find(|&kind| kind != PINGREQ), Some(PUBACK));
}

/// The broker has yet to read the request to leave. Three rows come by the earlier topic, and the last two by the new one too.
#[test]
fn a_message_in_the_instant_of_a_change_of_topic_is_logged_once_or_set_aside_behind_a_gap() {
    for is_dated in [true, false] {
        let site = Site::start();
        let (listener, command) = Scripted::listen(&site);
        take_topic(&site, "+");
        let (mut gauge, (mut broker, new)) = (site.spawn(&command), Scripted::welcome(&listener, true));
        let (leave, old) = (broker.expect(UNSUBSCRIBE), vec![2, 0x0b, 7]);
        for (id, (label, level)) in (1..).zip([(&old, 1), (&new, 2), (&old, 2), (&old, 3), (&new, 3)]) {
            broker.deliver_labelled(id, label, &if is_dated { timed(level) } else { level.to_string() });
        }
        broker.send(0xb0, &[leave[0], leave[1], 0, 0]);
        let mut broker = if is_dated { broker } else { broker.renew(&listener) };
        let all = logged_in_all(&site, &mut broker, &mut gauge);
        assert_eq!(all, if is_dated { counted(3) } else { vec!["gap 1-1".into()] });
        assert!(is_dated || site.read("spool/skipped").lines().count() == 5);
    }
}

/// As rumqttd 0.20 does, this broker ignores a request to leave a topic of a resumed session.
#[test]
fn a_session_whose_earlier_topic_cannot_be_left_is_emptied_and_begun_anew_behind_a_gap() {
    let site = Site::start();
    let (listener, command) = Scripted::listen(&site);
    take_topic(&site, "+");
    let (mut gauge, mut broker) = (site.spawn(&command), Scripted::accept(&listener));
    // While a message comes before the answer to each ping, the session is not empty.
    for id in 1..=3 {
        broker.expect(PINGREQ);
        broker.publish(id, false, &timed(id.into()));
        broker.send(0xd0, &[]);
        broker.expect(PUBACK);
    }
    broker.expect(PINGREQ);
    broker.send(0xd0, &[]);
    let [_, mut broker] = [true, false].map(|is_clean| {
        let mut broker = Scripted(listener.accept().unwrap().0);
        assert_eq!(broker.packet().1[7] & 2 != 0, is_clean);
        broker.send(0x20, &[0, 0, 0]);
        broker
    });
    let id = broker.expect(SUBSCRIBE);
    broker.send(0x90, &[id[0], id[1], 0, 1]);
    gauge.wait_for("listening to t");
    broker.deliver(1, false, "1");
    assert_eq!(logged_in_all(&site, &mut broker, &mut gauge), ["1", "2", "3", "gap 4-4", "1"]);
}

#[test]
fn a_gauge_that_ends_before_it_has_stored_a_lost_sessions_gap_signs_it_at_its_next_start() {
    let site = Site::start();
    let (listener, command) = Scripted::listen(&site);
    take_topic(&site, "t");
    let mut gauge = Program::spawn(&mut on_bad_disk(&site, &command));
    let mut broker = Scripted(listener.accept().unwrap().0);
    broker.packet();
    Fault::Refuse("spool/pages").set(&site);
    broker.send(0x20, &[0, 0, 0]);
    assert_eq!(gauge.exit_code(), Some(1));
    let (mut gauge, mut broker) = (site.spawn(&command), Scripted::accept(&listener));
    assert_eq!(logged_in_all(&site, &mut broker, &mut gauge), ["gap 1-1"], "the lost session left no gap");
}

#[test]
fn a_brokers_answer_that_never_came_leaves_a_gap_unless_the_session_holds_a_message() {
    for (has_message, expected) in [(false, "gap 1-1"), (true, "1")] {
        let site = Site::start();
        let (listener, command) = Scripted::listen(&site);
        take_topic(&site, "t");
        let connect = || {
            let (gauge, mut broker) = (site.spawn(&command), Scripted(listener.accept().unwrap().0));
            broker.packet();
            (gauge, broker)
        };
        drop(connect());
        let (mut gauge, mut broker) = connect();
        broker.send(0x20, &[1, 0, 0]);
        if has_message {
            broker.send(0x30, &[&[0, 1, b't', 0], timed(1).as_bytes()].concat());
        }
        broker.expect(SUBSCRIBE);
        assert_eq!(logged_in_all(&site, &mut broker, &mut gauge), [expected]);
    }
}

#[test]
fn a_brokers_own_words_are_passed_on() {
    let site = Site::start();
    let (listener, command) = Scripted::listen(&site);
    let reason = |text: &str| [&[text.len() as u8 + 3, 0x1f, 0, text.len() as u8], text.as_bytes()].concat();
    let mut gauge = site.spawn(&command);
    Scripted::accept(&listener).send(0xe0, &[vec![0x97], reason("pay\nup")].concat());
    gauge.wait_for(r#"it says QuotaExceeded, "pay\nup""#);
    let mut broker = Scripted(listener.accept().unwrap().0);
    broker.packet();
    broker.send(0x20, &[1, 0, 5, 0x11, 0, 0, 0, 60]);
    let id = broker.expect(SUBSCRIBE);
    broker.send(0x90, &[&id[..2], &reason("not your weir"), &[0x87]].concat());
    assert_eq!(gauge.exit_code(), Some(1));
    gauge.wait_for("for only 60 s");
    gauge.wait_for(r#"refuses the topic t: it says NotAuthorized, "not your weir""#);
}

#[test]
fn totals_that_come_again_do_not_move_a_counter() {
    let site = Site::start();
    let (listener, command) = Scripted::listen(&site);
    let command = format!("{command} --declare rain={{counter=true,resets=true}}");
    let (gauge, mut broker) = (site.spawn(&command), Scripted::accept(&listener));
    broker.deliver(1, false, "time=1700000001,rain=2");
    broker.deliver(2, false, "time=1700000002,rain=9");
    drop(gauge);
    let (mut gauge, mut broker) = (site.spawn(&command), Scripted::accept(&listener));
    broker.deliver(1, true, "time=1700000001,rain=2");
    broker.deliver(3, false, "time=1700000003,rain=10");
    assert_eq!(logged_in_all(&site, &mut broker, &mut gauge), ["7", "1"]);
}

/// To ask for the earlier topic again makes rumqttd drop what it has kept for it. And a copy at QoS 0 may be the only one.
#[test]
fn a_change_of_topic_asks_for_no_earlier_topic_and_drops_no_message() {
    let site = Site::start();
    let (listener, command) = Scripted::listen(&site);
    take_topic(&site, "+");
    let mut gauge = site.spawn(&command);
    // The first connection breaks with both requests unanswered, and they must not come twice on the next.
    let connect = || {
        let mut broker = Scripted(listener.accept().unwrap().0);
        broker.packet();
        broker.send(0x20, &[1, 0, 0]);
        // Behind the properties comes one filter, and its options.
        let request = broker.expect(SUBSCRIBE);
        assert!(matches!(request[3 + usize::from(request[2])..], [0, 1, b't', _]));
        assert!(broker.expect(UNSUBSCRIBE).ends_with(b"+"));
        broker
    };
    drop(connect());
    let mut broker = connect();
    broker.send(0x30, &[&[0, 1, b't', 2, 0x0b, 1], timed(1).as_bytes()].concat());
    broker.publish(1, false, &timed(2));
    let next = std::iter::repeat_with(|| broker.packet().0).find(|&kind| kind != PINGREQ);
    assert_eq!(next, Some(PUBACK));
    assert_eq!(logged_in_all(&site, &mut broker, &mut gauge), counted(2));
}

/// Otherwise the broker keeps both, and sends two copies of every message that fits both.
#[test]
fn a_topic_that_was_taken_just_before_a_kill_is_left_at_the_next_change() {
    let site = Site::start();
    let (listener, command) = Scripted::listen(&site);
    take_topic(&site, "t");
    let gauge = site.spawn(&command.replace("--topic t", "--topic +"));
    let mut broker = Scripted::accept(&listener);
    broker.expect(UNSUBSCRIBE);
    drop(gauge);
    let (_gauge, mut broker) = (site.spawn(&command), Scripted::accept(&listener));
    assert!(broker.expect(UNSUBSCRIBE).ends_with(b"+"), "the topic in between is never left");
}

#[test]
fn a_backlog_of_equal_levels_is_logged_once_through_stops_and_kills() {
    end_gauges_on_a_backlog(1);
}

/// The first two commits may hold only the question to the broker and its answer.
#[test]
fn such_a_backlog_is_logged_once_through_stops_and_kills_that_come_later() {
    end_gauges_on_a_backlog(3);
}

fn end_gauges_on_a_backlog(commits: u64) {
    let site = Site::start();
    let broker = Mosquitto::start(&site);
    site.run(GAUGE, "");
    listening(&site, &broker, "weir").stop();
    let count_in = |head: &[u8]| u64::from_le_bytes(std::array::from_fn(|at| head[9 + at]));
    let stored = || heads(&site).chunks(PAGE_BYTES).map(count_in).max().unwrap_or(0);
    for (first, is_clean) in (1_700_000_000..).step_by(200).zip([true, false, true, false]) {
        site.write(
            "levels",
            &String::from_iter((first..first + 200).map(|time| format!("time={time},level=1\n"))),
        );
        broker.publish_lines("weir", &site.path("levels"));
        let before = stored();
        let mut gauge = site.spawn(&format!("{GAUGE} --mqtt {} --topic weir", broker.address));
        eventually(|| "a message to be stored".into(), || (stored() >= before + commits).then_some(()));
        if is_clean {
            gauge.stop();
        }
    }
    let _gauge = listening(&site, &broker, "weir");
    assert_eq!(logged_before_a_mark(&site, &broker), 800);
}

#[test]
fn a_message_of_any_size_is_named_and_not_held_in_memory() {
    let site = Site::start();
    let broker = Mosquitto::start(&site);
    let mut gauge = listening(&site, &broker, "weir");
    site.write("huge", &"1".repeat(70 << 20));
    broker.publish_file("weir", &site.path("huge"));
    broker.publish("weir", "1", &[]);
    gauge.wait_for("saved number 2 ");
    assert!(gauge.peak_bytes() < 64_000_000, "it held {} bytes", gauge.peak_bytes());
    gauge.stop_after_a_skip();
    assert!(gauge.has_said("longer than 64 KiB"), "{:#?}", gauge.lines());
}

#[test]
fn a_message_that_fits_an_earlier_topic_too_is_logged_once() {
    let site = Site::start();
    let broker = Mosquitto::start(&site);
    listening(&site, &broker, "+").stop();
    let _gauge = listening(&site, &broker, "weir");
    broker.publish("weir", "1", &[]);
    assert_eq!(logged_before_a_mark(&site, &broker), 1);
    assert_eq!(logged(&site, 2), ["1", "5999"]);
}
