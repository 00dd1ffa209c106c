//! A gauge that polls a sensor, which is `pymodbus`.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::process::Command;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use tidewatch_follower::state::Clocks;
use tidewatch_node::free_addresses;
use tidewatch_proof::Reading;

use crate::harness::{Program, Site, eventually};
use crate::plcs::Plc;

/// `registers` are the holding ones, a slash, and the input ones.
fn sensor(port: u16, registers: &str) -> Program {
    let mut python = Command::new("/usr/bin/python3");
    let mut sensor = Program::spawn(python.args(["-c", include_str!("sensor.py"), &port.to_string()]));
    sensor.type_line(registers);
    sensor
}

fn logged(site: &Site) -> Vec<Reading> {
    site.readings(0).iter().flat_map(|(_, entry)| entry.readings()).collect()
}

fn values(reading: &Reading) -> Vec<f64> {
    reading.values().iter().map(|it| it.to_f64()).collect()
}

fn wait_for(site: &Site, wanted: &[f64]) -> Reading {
    let what = || format!("{wanted:?} in {:?}", logged(site));
    eventually(what, || logged(site).into_iter().find(|it| values(it) == wanted))
}

#[test]
fn a_polled_flood_reaches_a_plc_and_a_sensor_that_is_away_gives_no_reading() {
    let (site, plc, port) = (Site::start(), Plc::new(), free_addresses(1).unwrap()[0].port());
    let _follower = site.spawn(&format!("follow {}", plc.options()));
    let mut gauge = site.spawn(&format!(
        "gauge --key sensors/0.key --spool spool --modbus 127.0.0.1:{port} --unit-id 7 --poll 1s \
         --register level=holding:1:i16 --declare level.unit=mm --register battery=input:2:f32-swapped"
    ));
    gauge.wait_for("waiting for Modbus unit 7");
    let mut device = sensor(port, "0 0xff06 / 0 0 0x999a 0x4149");
    wait_for(&site, &[12.6, -0.25]);
    plc.wait_for([1, 0, 0]);

    // A failure code costs only its own value.
    device.type_line("0 32767 / 0 0 0 0x4140");
    wait_for(&site, &[12.0]);
    device.signal(Signal::STOP);
    gauge.wait_for("it does not answer");
    let hung_ms = Clocks::now().time_ms;
    sleep(Duration::from_secs(4));
    drop(device);
    let back_ms = Clocks::now().time_ms;
    let _device = sensor(port, "0 3400 / 0 0 0 0x7fc0");
    assert!(wait_for(&site, &[3.4]).time_ms >= back_ms);
    plc.wait_for([2, 0, 0]);
    assert!(logged(&site).iter().all(|it| !(hung_ms..back_ms).contains(&it.time_ms)));
}

#[test]
fn a_counter_loses_no_rain_to_a_kill_and_a_refused_register_costs_no_other() {
    let (site, port) = (Site::start(), free_addresses(1).unwrap()[0].port());
    let config = format!(
        "[gauge.hill]\nkey = 'sensors/0.key'\nspool = 'spool'\nmodbus = '127.0.0.1:{port}'\nunit_id = 7\npoll = '1s'\n\
         register = ['flow=input:900:u16', 'rain=holding:0:u32']\ndeclare.rain = {{ counter = true, scale = 0.2 }}\n"
    );
    site.write("gauges.toml", &config);
    let mut device = sensor(port, "0 100 / 0");
    let gauge = site.spawn("gauge --config gauges.toml");
    gauge.wait_until_said("refuses address 900");
    wait_for(&site, &[0.0]);
    device.type_line("0 103 / 0");
    wait_for(&site, &[0.6]);
    drop(gauge);
    device.type_line("0 110 / 0");
    let mut gauge = site.spawn("gauge --config gauges.toml");
    wait_for(&site, &[1.4]);
    gauge.stop();
    assert_eq!(logged(&site).iter().flat_map(values).sum::<f64>(), 2.0);

    for (wrong, right, cause) in [
        ("poll = '1s'", "", "`poll`"),
        ("'1s'", "'10ms'", "a second to a day"),
        ("flow=", "rain=", "once"),
        (":u32", "", "level=holding:0:i16"),
    ] {
        site.write("bad.toml", &config.replace(wrong, right));
        let said = site.fail("gauge --config bad.toml", "");
        assert!(said.contains(cause), "{said}");
    }
}

/// A gateway that serves one connection at a time, and closes any other. It is busy at each unit's every other request,
/// and has no answer from unit 0. Each other unit's registers hold its own number.
fn narrow_gateway() -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").expect("a free port");
    let (port, line) = (listener.local_addr().expect("it is bound").port(), Arc::new(Mutex::new([false; 8])));
    std::thread::spawn(move || {
        for (mut stream, line) in listener.incoming().flatten().zip(std::iter::repeat(line)) {
            std::thread::spawn(move || {
                let (mut request, mut was_busy) = ([0; 12], line.try_lock().ok()?);
                stream.read_exact(&mut request).ok()?;
                sleep(Duration::from_millis(100));
                let unit = request[6];
                was_busy[usize::from(unit)] ^= true;
                let is_busy = was_busy[usize::from(unit)];
                drop(was_busy);
                let answer =
                    if is_busy { vec![0, 3, unit, 0x83, 6] } else { vec![0, 5, unit, 3, 2, 0, unit] };
                (unit > 0).then(|| stream.write_all(&[&request[..4], &answer].concat()));
                stream.read(&mut request).ok()
            });
        }
    });
    port
}

fn poll_six_units(site: &Site, port: u16, every: &str) -> Program {
    let gauge = |unit| {
        let input =
            format!("modbus = '127.0.0.1:{port}', unit_id = {unit}, register = ['level=holding:0:u16']");
        format!(
            "g{unit} = {{ key = 'sensors/{unit}.key', poll = '{every}', declare.level.unit = 'm', {input} }}\n"
        )
    };
    site.write(
        "gauges.toml",
        &format!("spools = 'spools'\n[gauge]\n{}", String::from_iter((0..6).map(gauge))),
    );
    site.spawn("gauge --config gauges.toml")
}

#[test]
fn all_gauges_behind_a_gateway_with_one_connection_have_their_first_poll_logged() {
    let (site, port) = (Site::start(), narrow_gateway());
    let gauges = poll_six_units(&site, port, "1h");
    for unit in 1..6 {
        assert_eq!(wait_for(&site, &[f64::from(unit)]).sensor.0, unit);
    }
    gauges.wait_until_said("it does not answer");
}

/// A gateway that says after a while that a unit has not responded. Only unit 0 responds, to every second request. Its
/// register tells whether the gateway is waiting for another unit just then.
fn gateway_to_dead_units() -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").expect("a free port");
    let (port, counts) =
        (listener.local_addr().expect("a free port").port(), Arc::new([0, 0].map(AtomicU8::new)));
    std::thread::spawn(move || {
        for (mut stream, counts) in listener.incoming().flatten().zip(std::iter::repeat(counts)) {
            std::thread::spawn(move || {
                let (mut request, [asked, awaited]) = ([0; 12], &*counts);
                stream.read_exact(&mut request).ok()?;
                let mut answer = vec![0, 3, request[6], 0x83, 11];
                if request[6] > 0 {
                    awaited.fetch_add(1, SeqCst);
                    sleep(Duration::from_millis(400));
                    awaited.fetch_sub(1, SeqCst);
                } else if asked.fetch_add(1, SeqCst) % 2 == 1 {
                    answer = vec![0, 5, 0, 3, 2, 0, awaited.load(SeqCst).min(1)];
                }
                stream.write_all(&[&request[..4], &answer].concat()).ok()
            });
        }
    });
    port
}

#[test]
fn a_sensor_that_has_missed_one_poll_does_not_wait_behind_dead_ones() {
    let site = Site::start();
    let _gauges = poll_six_units(&site, gateway_to_dead_units(), "1s");
    wait_for(&site, &[1.0]);
}
