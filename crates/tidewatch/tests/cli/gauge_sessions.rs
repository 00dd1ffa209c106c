//! `tidewatch gauge` at real brokers that bridge, forget, refuse and downgrade.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;

use rustix::process::Signal;

use crate::gauges::{GAUGE, listening, logged, timed};
use crate::harness::Site;
use crate::mosquitto::Mosquitto;

/// A way to the broker on which MQTT 5 gets this answer, and then no more.
fn without_version_5(broker: &Mosquitto, refusal: &'static [u8]) -> SocketAddr {
    proxy(broker, move |is_version_5| is_version_5.then_some(refusal))
}

/// A way to the broker that ends each connection for which there is a `refusal`. That is told whether it is of MQTT 5.
fn proxy(broker: &Mosquitto, refusal: impl Fn(bool) -> Option<&'static [u8]> + Send + 'static) -> SocketAddr {
    let (listener, broker) = (TcpListener::bind("127.0.0.1:0").expect("a free port"), broker.address);
    let address = listener.local_addr().expect("it is bound");
    let pass = |mut from: TcpStream, mut to: TcpStream| {
        thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)))
    };
    let serve = move |mut gauge: TcpStream| {
        let mut hello = [0; 512];
        let length = gauge.read(&mut hello)?;
        if let Some(refusal) = refusal(hello[2..].starts_with(b"\0\x04MQTT\x05")) {
            return gauge.write_all(refusal);
        }
        let mut broker = TcpStream::connect(broker)?;
        broker.write_all(&hello[..length])?;
        pass(gauge.try_clone()?, broker.try_clone()?);
        pass(broker, gauge);
        Ok(())
    };
    thread::spawn(move || listener.incoming().flatten().for_each(|gauge| _ = serve(gauge)));
    address
}

#[test]
fn a_retained_message_that_a_bridge_sends_again_is_not_signed_again() {
    for is_version_5 in [true, false] {
        let site = Site::start();
        let near = Mosquitto::start(&site);
        let bridge = format!("connection up\naddress {}\ntopic weir out 1\ncleansession false", near.address);
        let mut far = Mosquitto::with_settings(
            &site,
            "far",
            &format!("allow_anonymous true\npersistence true\n{bridge}"),
        );
        let address = if is_version_5 { near.address } else { without_version_5(&near, &[0x20, 2, 0, 1]) };
        let command = format!("{GAUGE} --mqtt {address} --topic weir");
        let mut gauge = site.spawn(&command);
        gauge.wait_for("listening");
        far.publish("weir", "level=5", &["--retain"]);
        gauge.wait_for("saved number 1 ");
        far.restart();
        gauge.wait_for("a bridge sent again");
        drop(gauge);
        let mut gauge = site.spawn(&command);
        gauge.wait_for("listening");
        far.restart();
        gauge.wait_for("a bridge sent again");
        far.publish("weir", "level=6", &["--retain"]);
        // Only a new session shows a gauge on MQTT 3.1.1 that no message has waited.
        let expected = if is_version_5 { &["5", "6"][..] } else { &["5", "gap 2-2", "6"] };
        assert_eq!(logged(&site, expected.len()), expected);
    }
}

#[test]
fn a_session_that_the_broker_has_lost_leaves_one_gap() {
    let site = Site::start();
    let mut broker = Mosquitto::with_settings(&site, "forgetful", "allow_anonymous true");
    let mut gauge = listening(&site, &broker, "weir");
    broker.publish("weir", &timed(1), &[]);
    gauge.wait_for("saved number 1 ");
    gauge.stop();
    broker.restart();
    broker.publish("weir", &timed(20), &[]);
    let mut gauge = listening(&site, &broker, "weir");
    broker.restart();
    gauge.wait_for("listening");
    broker.publish("weir", &timed(2), &[]);
    assert_eq!(logged(&site, 3), ["1", "gap 2-2", "2"]);
    gauge.signal(Signal::TERM);
    assert!(gauge.exit_code() == Some(1) && gauge.has_said("has kept no session"), "{:#?}", gauge.lines());
}

#[test]
fn a_first_start_that_never_reached_its_broker_leaves_no_gap() {
    let site = Site::start();
    let mut broker = Mosquitto::start(&site);
    broker.stop();
    site.spawn(&format!("{GAUGE} --mqtt {} --topic weir", broker.address)).wait_for("cannot be reached");
    broker.resume();
    let mut gauge = listening(&site, &broker, "weir");
    broker.publish("weir", "1", &[]);
    assert_eq!(logged(&site, 1), ["1"]);
    gauge.stop();
}

#[test]
fn a_counters_steps_from_a_broker_of_version_3_are_logged_once_through_kills() {
    // Some brokers refuse a version by hanging up.
    for refusal in [&[0x20, 2, 0, 1][..], &[]] {
        let site = Site::start();
        let broker = Mosquitto::start(&site);
        broker.publish("tips", "1700000007,7", &["--retain"]);
        let address = without_version_5(&broker, refusal);
        let command =
            format!("{GAUGE} --mqtt {address} --topic tips --columns time,rain --declare rain.counter=true");
        site.spawn(&command).wait_for("listening");
        for first in [10, 110, 210] {
            site.write(
                "totals",
                &String::from_iter(
                    (first..first + 100).map(|total| format!("{},{total}\n", 1_700_000_000 + total)),
                ),
            );
            broker.publish_lines("tips", &site.path("totals"));
            site.spawn(&command).wait_for("speaks only MQTT 3.1.1");
        }
        let mut gauge = site.spawn(&command);
        broker.publish("tips", "1700000314,314", &[]);
        assert_eq!(logged(&site, 300), [vec!["1"; 299], vec!["5"]].concat());
        gauge.stop();
    }
}

#[test]
fn a_refused_login_is_told_in_the_brokers_words() {
    let site = Site::laid_out();
    let broker = Mosquitto::with_settings(&site, "closed", "allow_anonymous false");
    for address in [broker.address, without_version_5(&broker, &[0x20, 2, 0, 1])] {
        let said = site
            .spawn(&format!("{GAUGE} --mqtt weir:hush@{address} --topic weir"))
            .wait_for("turns the gauge away");
        assert!(said.ends_with("it says NotAuthorized") && !said.contains("hush"), "{said}");
    }
}

#[test]
fn a_broker_that_grants_only_qos_0_is_named_and_an_absence_leaves_a_gap() {
    let site = Site::start();
    let broker = Mosquitto::with_settings(&site, "lossy", "allow_anonymous true\nmax_qos 0");
    let mut gauge = listening(&site, &broker, "weir");
    assert!(gauge.has_said("grants weir at QoS 0 only"), "{:#?}", gauge.lines());
    broker.publish("weir", "1", &["-q", "0"]);
    gauge.wait_for("saved number 1 ");
    gauge.stop();
    let _gauge = listening(&site, &broker, "weir");
    assert_eq!(logged(&site, 2), ["1", "gap 2-2"]);
}

#[test]
fn a_dry_run_takes_no_message_from_a_running_gauge() {
    let site = Site::start();
    let broker = Mosquitto::start(&site);
    let mut gauge = listening(&site, &broker, "$share/g/weir");
    let mut dry = site.spawn(&format!("{GAUGE} --dry-run --mqtt {} --topic $share/g/weir", broker.address));
    dry.wait_for("listening");
    for value in ["1", "2", "3", "4"] {
        broker.publish("weir", value, &[]);
        dry.wait_for(&format!("Z level={value}"));
    }
    assert_eq!(logged(&site, 4), ["1", "2", "3", "4"]);
    dry.stop();
    gauge.stop();
}

/// A proxy hangs up while its broker starts.
#[test]
fn hang_ups_cost_no_retained_message_and_leave_the_gauge_on_version_5() {
    let site = Site::start();
    let (broker, hang_ups) = (Mosquitto::start(&site), Arc::new(AtomicUsize::new(2)));
    let left = hang_ups.clone();
    let address = proxy(&broker, move |_| {
        let count = left.load(SeqCst);
        left.store(count.saturating_sub(1), SeqCst);
        (count > 0).then_some(&[])
    });
    let command = format!("{GAUGE} --mqtt {address} --topic weir");
    listening(&site, &broker, "weir").stop();
    broker.publish("weir", &timed(20), &["--retain"]);
    broker.publish("weir", &timed(30), &["--retain"]);
    let mut gauge = site.spawn(&command);
    gauge.wait_for("listening");
    assert!(hang_ups.load(SeqCst) == 0 && !gauge.has_said("3.1.1"), "{:#?}", gauge.lines());
    broker.publish("weir", &timed(2), &["--retain"]);
    assert_eq!(logged(&site, 3), ["20", "30", "2"]);
    gauge.stop();
}

#[test]
fn a_session_of_the_other_version_is_emptied_and_begun_anew_behind_a_gap() {
    for was_version_5 in [true, false] {
        let site = Site::start();
        let (broker, has_version_5) = (Mosquitto::start(&site), Arc::new(AtomicBool::new(was_version_5)));
        let allows = has_version_5.clone();
        let address =
            proxy(&broker, move |is_version_5| (is_version_5 && !allows.load(SeqCst)).then_some(&[]));
        let command = format!("{GAUGE} --mqtt {address} --topic weir");
        broker.publish("weir", &timed(9), &["--retain"]);
        let mut gauge = site.spawn(&command);
        gauge.wait_for("listening");
        broker.publish("weir", &timed(1), &[]);
        gauge.wait_for("saved number 1 ");
        gauge.stop();
        broker.publish("weir", &timed(20), &["--retain"]);
        broker.publish("weir", &timed(30), &["--retain"]);
        has_version_5.store(!was_version_5, SeqCst);
        let mut gauge = site.spawn(&command);
        gauge.wait_for("listening");
        broker.publish("weir", &timed(2), &["--retain"]);
        assert_eq!(logged(&site, 5), ["1", "20", "30", "gap 4-4", "2"]);
    }
}

/// Mosquitto saves its sessions only when it is stopped, and every half hour.
#[test]
fn a_broker_that_crashes_back_to_an_old_state_doubles_no_row() {
    let site = Site::start();
    let mut broker = Mosquitto::start(&site);
    let mut gauge = listening(&site, &broker, "weir");
    broker.publish("weir", &timed(1), &[]);
    gauge.wait_for("saved number 1 ");
    gauge.stop();
    broker.publish("weir", &timed(20), &[]);
    broker.publish("weir", &timed(30), &[]);
    broker.restart();
    let gauge = listening(&site, &broker, "weir");
    gauge.wait_until_said("saved number 3 ");
    broker.kill();
    broker.resume();
    broker.publish("weir", &timed(2), &[]);
    assert_eq!(logged(&site, 4), ["1", "20", "30", "2"]);
}

#[test]
fn a_crashed_brokers_old_queue_is_not_doubled_by_a_gauge_that_was_restarted_too() {
    let site = Site::start();
    let mut broker = Mosquitto::start(&site);
    let mut gauge = listening(&site, &broker, "weir");
    broker.publish("weir", &timed(1), &[]);
    gauge.wait_for("saved number 1 ");
    gauge.stop();
    broker.publish("weir", &timed(20), &[]);
    broker.publish("weir", &timed(30), &[]);
    broker.restart();
    let mut gauge = listening(&site, &broker, "weir");
    logged(&site, 3);
    gauge.stop();
    broker.kill();
    broker.resume();
    broker.publish("weir", &timed(20), &[]);
    let _gauge = listening(&site, &broker, "weir");
    broker.publish("weir", &timed(2), &[]);
    assert_eq!(logged(&site, 4), ["1", "20", "30", "2"]);
}

#[test]
#[should_panic(expected = "lost with no gap")]
fn known_issue_a_level_that_a_brokers_crash_has_lost_leaves_a_gap() {
    let site = Site::start();
    let mut broker = Mosquitto::start(&site);
    let mut gauge = listening(&site, &broker, "weir");
    broker.publish("weir", &timed(1), &[]);
    gauge.wait_for("saved number 1 ");
    gauge.stop();
    broker.restart();
    broker.publish("weir", &timed(2), &[]);
    broker.kill();
    broker.resume();
    let _gauge = listening(&site, &broker, "weir");
    broker.publish("weir", &timed(3), &[]);
    assert_ne!(logged(&site, 2), ["1", "3"], "a level is lost with no gap");
}
