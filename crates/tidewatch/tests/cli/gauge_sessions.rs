//! `tidewatch gauge` at real brokers that bridge, forget, refuse and downgrade.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;

use rustix::process::Signal;

use crate::gauges::{GAUGE, listening, logged};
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
        far.publish("weir", "rain=5", &["--retain"]);
        gauge.wait_for("saved number 1 ");
        far.restart();
        gauge.wait_for("a bridge sent again");
        drop(gauge);
        let mut gauge = site.spawn(&command);
        gauge.wait_for("listening");
        far.restart();
        gauge.wait_for("a bridge sent again");
        far.publish("weir", "rain=6", &["--retain"]);
        // It may as well have been new rain.
        assert_eq!(logged(&site, 3), ["5", "gap 2-2", "6"]);
    }
}

#[test]
fn a_session_that_the_broker_has_lost_leaves_one_gap() {
    let site = Site::start();
    let mut broker = Mosquitto::with_settings(&site, "forgetful", "allow_anonymous true");
    let mut gauge = listening(&site, &broker, "weir");
    broker.publish("weir", "rain=1", &[]);
    gauge.wait_for("saved number 1 ");
    gauge.stop();
    broker.restart();
    broker.publish("weir", "rain=20", &[]);
    let mut gauge = listening(&site, &broker, "weir");
    broker.restart();
    gauge.wait_for("listening");
    broker.publish("weir", "rain=2", &[]);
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
        broker.publish("tips", "7", &["--retain"]);
        let address = without_version_5(&broker, refusal);
        let command =
            format!("{GAUGE} --mqtt {address} --topic tips --columns rain --declare rain.counter=true");
        site.spawn(&command).wait_for("listening");
        for first in [10, 110, 210] {
            site.write("totals", &String::from_iter((first..first + 100).map(|total| format!("{total}\n"))));
            broker.publish_lines("tips", &site.path("totals"));
            site.spawn(&command).wait_for("speaks only MQTT 3.1.1");
        }
        let mut gauge = site.spawn(&command);
        broker.publish("tips", "314", &[]);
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
    broker.publish("weir", "time=1700000000,rain=20", &["--retain"]);
    broker.publish("weir", "rain=30", &["--retain"]);
    let mut gauge = site.spawn(&command);
    gauge.wait_for("listening");
    assert!(hang_ups.load(SeqCst) == 0 && !gauge.has_said("3.1.1"), "{:#?}", gauge.lines());
    broker.publish("weir", "rain=2", &["--retain"]);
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
        broker.publish("weir", "rain=9", &["--retain"]);
        let mut gauge = site.spawn(&command);
        gauge.wait_for("listening");
        broker.publish("weir", "rain=1", &[]);
        gauge.wait_for("saved number 1 ");
        gauge.stop();
        broker.publish("weir", "rain=20", &["--retain"]);
        broker.publish("weir", "rain=30", &["--retain"]);
        has_version_5.store(!was_version_5, SeqCst);
        let mut gauge = site.spawn(&command);
        gauge.wait_for("listening");
        broker.publish("weir", "rain=2", &["--retain"]);
        assert_eq!(logged(&site, 5), ["1", "20", "30", "gap 4-4", "2"]);
    }
}

/// Mosquitto saves its sessions only when it is stopped, and every half hour.
#[test]
fn a_broker_that_crashes_back_to_an_old_state_doubles_no_row_and_leaves_a_gap() {
    let site = Site::start();
    let mut broker = Mosquitto::start(&site);
    let mut gauge = listening(&site, &broker, "weir");
    broker.publish("weir", "rain=1", &[]);
    gauge.wait_for("saved number 1 ");
    gauge.stop();
    broker.publish("weir", "rain=20", &[]);
    broker.publish("weir", "rain=30", &[]);
    broker.restart();
    let gauge = listening(&site, &broker, "weir");
    gauge.wait_until_said("saved number 3 ");
    broker.kill();
    broker.resume();
    broker.publish("weir", "rain=2", &[]);
    assert_eq!(logged(&site, 5), ["1", "20", "30", "gap 4-4", "2"]);
}

#[test]
fn rain_that_a_brokers_crash_has_taken_from_the_session_leaves_a_gap() {
    let site = Site::start();
    let mut broker = Mosquitto::start(&site);
    for number in 1..=2 {
        broker.restart();
        let mut gauge = listening(&site, &broker, "weir");
        broker.publish("weir", "rain=1", &[]);
        gauge.wait_for(&format!("saved number {number} "));
        gauge.stop();
    }
    broker.publish("weir", "rain=20", &[]);
    broker.kill();
    broker.resume();
    let _gauge = listening(&site, &broker, "weir");
    broker.publish("weir", "rain=1", &[]);
    broker.publish("weir", "rain=2", &[]);
    assert_eq!(logged(&site, 4)[..4], ["1", "1", "gap 3-3", "1"]);
}

#[test]
fn rain_that_a_brokers_full_queue_has_dropped_leaves_a_gap() {
    let site = Site::start();
    let broker = Mosquitto::with_settings(&site, "small", "allow_anonymous true\nmax_queued_messages 100");
    listening(&site, &broker, "weir").stop();
    site.write("tips", &"rain=1\n".repeat(150));
    broker.publish_lines("weir", &site.path("tips"));
    let gauge = listening(&site, &broker, "weir");
    gauge.wait_until_said("saved number 100 ");
    broker.publish("weir", "rain=2", &[]);
    assert_eq!(logged(&site, 101)[99..101], ["1", "gap 101-101"]);
}

#[test]
fn a_short_queue_that_was_full_leaves_a_gap_though_the_gauge_is_restarted_before_the_next_message() {
    let site = Site::start();
    let broker = Mosquitto::with_settings(&site, "small", "allow_anonymous true\nmax_queued_messages 5");
    site.write("tips", &"rain=1\n".repeat(9));
    let mut gauge = listening(&site, &broker, "weir");
    for gap in [6, 13] {
        gauge.signal(Signal::TERM);
        gauge.exit_code();
        broker.publish_lines("weir", &site.path("tips"));
        let drains = listening(&site, &broker, "weir");
        logged(&site, gap - 1);
        drop(drains);
        gauge = listening(&site, &broker, "weir");
        broker.publish("weir", "rain=2", &[]);
        assert_eq!(logged(&site, gap)[gap - 2..gap], ["1".into(), format!("gap {gap}-{gap}")]);
        logged(&site, gap + 1);
    }
}

#[test]
fn a_crashed_brokers_old_queue_is_not_doubled_by_a_gauge_that_was_restarted_too() {
    let site = Site::start();
    let mut broker = Mosquitto::start(&site);
    let mut gauge = listening(&site, &broker, "weir");
    broker.publish("weir", "rain=1", &[]);
    gauge.wait_for("saved number 1 ");
    gauge.stop();
    broker.publish("weir", "rain=20", &[]);
    broker.publish("weir", "rain=30", &[]);
    broker.restart();
    let mut gauge = listening(&site, &broker, "weir");
    logged(&site, 3);
    gauge.stop();
    broker.kill();
    broker.resume();
    broker.publish("weir", "rain=20", &[]);
    let _gauge = listening(&site, &broker, "weir");
    broker.publish("weir", "rain=2", &[]);
    assert_eq!(logged(&site, 6), ["1", "20", "30", "gap 4-4", "20", "2"]);
}

#[test]
fn an_absence_leaves_a_gap_for_rain_unless_the_broker_shows_that_it_has_not_been_restarted() {
    let check = |settings: &str, crashes: bool, has_gap: bool| {
        let site = Site::start();
        let settings = format!("allow_anonymous true\npersistence true\n{settings}");
        let mut broker = Mosquitto::with_settings(&site, "broker", &settings);
        let mut gauge = listening(&site, &broker, "weir");
        broker.publish("weir", "rain=1", &[]);
        gauge.wait_for("saved number 1 ");
        gauge.stop();
        site.write("levels", &"level=7\n".repeat(100));
        broker.publish_lines("weir", &site.path("levels"));
        if crashes {
            broker.restart();
            broker.publish("weir", "rain=20", &[]);
            broker.kill();
        }
        std::thread::sleep(std::time::Duration::from_secs(15));
        if crashes {
            broker.resume();
        }
        let _gauge = listening(&site, &broker, "weir");
        logged(&site, 101);
        broker.publish("weir", "rain=2", &[]);
        let mut rain = logged(&site, 102 + usize::from(has_gap));
        rain.retain(|it| it != "7");
        assert_eq!(rain[1].starts_with("gap"), has_gap, "{settings}: {rain:?}");
    };
    std::thread::scope(|scope| {
        for (settings, crashes, has_gap) in
            [("", true, true), ("", false, false), ("sys_interval 0", false, true)]
        {
            scope.spawn(move || check(settings, crashes, has_gap));
        }
    });
}

/// The crash comes so soon that the broker's coarse uptime cannot show it.
#[test]
#[should_panic(expected = "rain is lost with no gap")]
fn known_issue_rain_that_was_queued_only_after_a_crashed_brokers_last_save_leaves_a_gap() {
    let site = Site::start();
    let mut broker = Mosquitto::start(&site);
    listening(&site, &broker, "weir").stop();
    broker.restart();
    broker.publish("weir", "rain=20", &[]);
    broker.kill();
    broker.resume();
    let _gauge = listening(&site, &broker, "weir");
    broker.publish("weir", "rain=2", &[]);
    assert_ne!(logged(&site, 1), ["2"], "rain is lost with no gap");
}
