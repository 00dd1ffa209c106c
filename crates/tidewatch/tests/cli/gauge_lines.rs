//! `tidewatch gauge` on files and on pipes that outlast it, and with nobody to read what it prints.

use std::fs::{self, File};
use std::io::{self, PipeReader, PipeWriter, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::io::ioctl_fionread;
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use serde_json::Value;
use tidewatch_proof::Receipt;

use crate::bad_disk::{Fault, KILLED, heads, on_bad_disk};
use crate::gauges::{GAUGE, counted, logged, restart_nodes, skipping, timed, timed_lines, waiting};
use crate::harness::{Program, Site, eventually};

fn gauge_on(site: &Site, pipe: &PipeReader) -> Program {
    Program::spawn_on(&mut site.command(GAUGE), pipe.try_clone().expect("a copy"))
}

/// Writes to a pipe, and waits until a gauge has taken all of it.
pub(crate) fn feed(logger: &mut PipeWriter, text: &str) {
    logger.write_all(text.as_bytes()).expect("the pipe is open");
    eventually(|| "the pipe to be read".into(), || (ioctl_fionread(&*logger) == Ok(0)).then_some(()));
}

pub(crate) fn last_reading(site: &Site, number: u64) -> tidewatch_proof::Reading {
    let last = || serde_json::from_value::<Receipt>(site.get(0, "/v1/sensors/0")["receipt"].take()).ok();
    let receipt =
        eventually(|| format!("number {number}"), || last().filter(|it| it.entry.number() >= number));
    let Some(reading) = receipt.entry.readings().last() else { panic!("a gap was logged") };
    reading
}

#[test]
fn a_regular_files_last_line_needs_no_newline_if_the_file_is_declared_whole() {
    let site = Site::start();
    site.write("rows.csv", "time,level\r\n1700000001,1.5\r\n1700000002,2");
    let whole = format!("{GAUGE} --declare whole=true");
    let mut gauge = Program::spawn_on(&mut site.command(&whole), File::open(site.path("rows.csv")).unwrap());
    assert_eq!(gauge.exit_code(), Some(0), "{:#?}", gauge.lines());
    assert_eq!(logged(&site, 2), ["1.5", "2"]);
    site.write("whole.csv", "time,level\r\n1700000003,1\r\n1700000004,2");
    let output = site.output(&format!("{GAUGE} --file whole.csv"), "");
    assert!(String::from_utf8_lossy(&output.stderr).contains("line 3: it has no newline"));
    assert_eq!(output.status.code(), Some(1));
    assert!(site.fail(GAUGE, "3").contains("may be cut short"));
    assert!(site.fail("gauge --dry-run", "rainfall\n12\n").contains("taken for a header"));
}

#[test]
fn a_row_that_ends_in_a_carriage_return_is_logged_before_the_next_comes() {
    let site = Site::start();
    let (socket, mut logger) = UnixStream::pair().unwrap();
    let mut gauge = Program::spawn_on(&mut site.command(GAUGE), OwnedFd::from(socket));
    logger.write_all(b"1\r").unwrap();
    gauge.wait_for("saved number 1 ");
}

#[test]
fn a_gauge_that_is_killed_in_the_middle_of_a_row_goes_on_with_that_row_under_its_header() {
    let site = Site::start();
    let (pipe, mut logger) = io::pipe().unwrap();
    let gauge = gauge_on(&site, &pipe);
    feed(&mut logger, "flow\n1.");
    drop(gauge);
    let mut gauge = gauge_on(&site, &pipe);
    feed(&mut logger, "250\n");
    assert_eq!(last_reading(&site, 1).measurements[0].to_string(), "flow=1.250");
    gauge.stop();
    // A logger may print its header only once, so it holds for the next pipe too.
    site.run(GAUGE, "2\n");
    assert_eq!(last_reading(&site, 2).measurements[0].to_string(), "flow=2");
}

#[test]
fn a_row_whose_beginning_was_read_from_a_named_pipe_before_a_restart_is_refused() {
    let site = Site::start();
    assert!(Command::new("mkfifo").arg(site.path("fifo")).status().unwrap().success());
    let open = || File::options().read(true).write(true).open(site.path("fifo")).unwrap();
    let (gauge, mut logger) =
        (Program::spawn_on(&mut site.command(GAUGE), open()), OwnedFd::from(open()).into());
    feed(&mut logger, "time=1700000000,level=1.");
    drop(gauge);
    let mut gauge = Program::spawn_on(&mut site.command(GAUGE), open());
    feed(&mut logger, "250\ntime=1700000001,level=1.251\n");
    gauge.wait_for("restarted in the middle of it");
    assert_eq!(logged(&site, 3), ["gap 1-1", "1.251", "gap 3-3"]);
}

/// The gauge's end of a pseudo-terminal, and the logger's.
pub(crate) fn serial_port() -> (OwnedFd, File) {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let logger = File::from(openpt(flags).expect("a terminal"));
    let port = unlockpt(&logger).and_then(|()| ioctl_tiocgptpeer(&logger, flags));
    (port.expect("its other end"), logger)
}

#[test]
fn a_port_that_hangs_up_keeps_its_header() {
    let (site, (port, mut logger)) = (Site::start(), serial_port());
    // The last byte makes a read give nothing, as it does when an adapter is unplugged.
    for rows in ["flow\n1\n\x04", "2\n\x04"] {
        logger.write_all(rows.as_bytes()).unwrap();
        let mut gauge = Program::spawn_on(&mut site.command(GAUGE), port.try_clone().unwrap());
        assert_eq!(gauge.exit_code(), Some(0));
    }
    assert_eq!(last_reading(&site, 2).measurements[0].to_string(), "flow=2");
}

#[test]
fn a_file_that_is_given_again_after_a_kill_or_a_stop_is_logged_once() {
    let mut site = Site::start();
    site.run(GAUGE, "");
    site.nodes.fill_with(|| None);
    let rows = String::from_iter(
        (1..=500).map(|value| format!("{},{value},{}\n", 1_700_000_000 + value, "x".repeat(900))),
    );
    site.write("rows.csv", &format!("time,level,-\n{}", rows.trim_end()));
    let start =
        |site: &Site| Program::spawn_on(&mut site.command(GAUGE), File::open(site.path("rows.csv")).unwrap());
    let gauge = start(&site);
    eventually(|| "some rows".into(), || (waiting(&site) > 10).then_some(()));
    drop(gauge);
    restart_nodes(&mut site);
    assert_eq!(start(&site).exit_code(), Some(0));
    assert_eq!(last_reading(&site, 500).number, 500);
    assert_eq!(logged(&site, 500), counted(500));

    // Once all is saved, it still gives nothing.
    assert_eq!(start(&site).exit_code(), Some(0));
    site.run(GAUGE, "level=501\n");
    assert_eq!(logged(&site, 501), counted(501));
}

#[test]
fn a_file_of_dated_rows_that_is_added_to_between_starts_is_logged_once() {
    ["4.0", "4"].into_iter().for_each(add_to_a_file_between_starts);
}

fn add_to_a_file_between_starts(fourth: &str) {
    let mut site = Site::start();
    site.run(GAUGE, "");
    site.nodes.fill_with(|| None);
    let start = |site: &Site| {
        let mut command = site.command(&format!("{GAUGE} --declare whole=true"));
        Program::spawn_on(&mut command, File::open(site.path("rows.csv")).expect("a file"))
    };
    site.write("rows.csv", "time,level\n1700000001,1\n1700000002,2\n");
    let mut gauge = start(&site);
    eventually(|| "both rows".into(), || (waiting(&site) == 2).then_some(()));
    gauge.stop_unsaved();
    restart_nodes(&mut site);
    // Before all is saved and after, with nothing new, and behind a last row that had no newline.
    for more in ["1700000003,3\n", "", &format!("1700000004,{fourth}"), "\n1700000005,5\n"] {
        File::options()
            .append(true)
            .open(site.path("rows.csv"))
            .expect("a file")
            .write_all(more.as_bytes())
            .expect("room");
        assert_eq!(start(&site).exit_code(), Some(0), "a row is set aside in {more:?}");
    }
    // A file that begins otherwise is a new one.
    let rows = String::from_iter((6..=11).map(|value| format!("{},{value}\n", 1_700_000_000 + value)));
    site.write("rows.csv", &format!("time,level\n{rows}"));
    assert_eq!(start(&site).exit_code(), Some(0));
    let mut expected = counted(11);
    expected[3] = fourth.into();
    assert_eq!(logged(&site, 11), expected, "the earlier rows were logged again");
}

#[test]
fn a_file_that_is_written_anew_loses_no_row_that_looks_like_an_earlier_one() {
    let site = Site::start();
    for (nth, levels) in (0..).zip([&[1, 2][..], &[1, 2, 3], &[4], &[4]]) {
        let row = |level| format!("time={},level={level}\n", 1_700_000_000 + 10 * nth + level);
        site.write("rows.csv", &String::from_iter(levels.iter().map(row)));
        let input = File::open(site.path("rows.csv")).unwrap();
        assert_eq!(Program::spawn_on(&mut site.command(GAUGE), input).exit_code(), Some(0));
    }
    assert_eq!(logged(&site, 5), ["1", "2", "1", "2", "3", "4", "4"]);
}

#[test]
fn rows_that_were_refused_are_kept_and_can_be_logged_later_with_their_times() {
    let site = Site::start();
    let said = skipping(&site, "Mill Lane\n1\n2\n3");
    assert!(said.contains("are kept in spool/skipped"), "{said}");
    let read_by = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    let again = |name| {
        let input = File::open(site.path(name)).unwrap();
        let mut gauge = Program::spawn_on(&mut site.command(&format!("{GAUGE} --columns time,level")), input);
        gauge.exit_code();
        gauge
    };
    assert!(again("spool/skipped").has_said("move it out of the spool"));
    fs::rename(site.path("spool/skipped"), site.path("skipped")).unwrap();
    again("skipped");
    // The last row had no newline, so it is kept as a comment.
    assert!(site.read("skipped").ends_with("declare whole = true: 3\n"));
    assert_eq!(logged(&site, 3), ["gap 1-1", "1", "2"]);
    assert!(last_reading(&site, 3).time_ms <= read_by);
}

#[test]
fn a_file_that_is_said_to_grow_is_logged_once() {
    let mut site = Site::start();
    site.run(GAUGE, "");
    site.nodes.fill_with(|| None);
    site.write("rows.csv", &timed_lines(1..=2));
    let start = |site: &Site| site.spawn(&format!("{GAUGE} --file rows.csv --growing"));
    let mut gauge = start(&site);
    eventually(|| "both rows".into(), || (waiting(&site) == 2).then_some(()));
    gauge.stop_unsaved();
    File::options()
        .append(true)
        .open(site.path("rows.csv"))
        .unwrap()
        .write_all((timed(3) + "\n").as_bytes())
        .unwrap();
    restart_nodes(&mut site);
    assert_eq!(start(&site).exit_code(), Some(0));
    assert_eq!(logged(&site, 3), counted(3), "the earlier rows were logged again");
}

/// A driver's file gives a new measurement each time that it is opened, and its size and times never change.
#[test]
fn a_file_of_the_kernels_is_a_new_input_each_time() {
    let mut site = Site::start();
    site.run(GAUGE, "");
    site.nodes.fill_with(|| None);
    // A container may have no `/sys`.
    let paths = ["/proc/sys/kernel/pid_max"]
        .into_iter()
        .chain(Some("/sys/class/net/lo/mtu").filter(|path| File::open(path).is_ok()));
    for (count, path) in (1..).zip(paths.flat_map(|path| [path, path])) {
        let mut gauge = Program::spawn_on(
            &mut site.command(&format!("{GAUGE} --columns kind200")),
            File::open(path).unwrap(),
        );
        eventually(|| format!("reading {count}"), || (waiting(&site) == count).then_some(()));
        gauge.stop_unsaved();
    }
}

/// The master of a pseudo-terminal stands in for a serial port, since it is a terminal that is not under `/dev/pts`.
#[test]
fn a_row_that_was_on_its_way_when_a_serial_port_was_opened_is_not_signed() {
    let (site, (logger, port)) = (Site::start(), serial_port());
    let mut logger = File::from(logger);
    logger.write_all(&b"1.250\n1.251\n"[2..]).unwrap();
    let mut gauge = Program::spawn_on(&mut site.command(GAUGE), port);
    assert_eq!(logged(&site, 2), ["gap 1-1", "1.251"], "half a row was signed");
    gauge.wait_for("its beginning may be missing");
    assert!(site.read("spool/skipped").ends_with(": 250\n"));
}

/// A port gives no byte before the end of its line, unless it is set to raw. `/dev/tty` stands in for one.
#[test]
fn half_a_row_that_is_slow_to_come_from_a_serial_port_is_not_signed() {
    let (site, (port, mut logger)) = (Site::start(), serial_port());
    let script = format!("stty 50 && exec \"$0\" {GAUGE} --columns level,- < /dev/tty");
    let mut command = Command::new("setsid");
    command.args(["--ctty", "sh", "-c", &script, env!("CARGO_BIN_EXE_tidewatch")]);
    command.current_dir(site.path("")).env("TIDEWATCH_ROSTER", "roster.toml");
    let _gauge = Program::spawn_on(&mut command, port);
    eventually(|| "the gauge to start".into(), || site.path("spool/intake").exists().then_some(()));
    // At this speed the rest of the row takes minutes, so a longer wait would do no harm.
    thread::sleep(Duration::from_secs(1));
    logger.write_all(&format!("1.250,{}\n1.251,x\n", "x".repeat(900)).as_bytes()[2..]).unwrap();
    assert_eq!(logged(&site, 2), ["gap 1-1", "1.251"], "half a row was signed");
}

/// So it is with an instrument that answers at once when the port is opened. `1250` and `251` give the same bytes.
#[test]
fn a_whole_row_that_comes_as_a_serial_port_is_opened_is_named_and_kept() {
    let (site, (logger, port)) = (Site::start(), serial_port());
    let mut logger = File::from(logger);
    logger.write_all(b"250\n251\n").unwrap();
    let mut gauge = Program::spawn_on(&mut site.command(GAUGE), port);
    assert_eq!(logged(&site, 2), ["gap 1-1", "251"]);
    gauge.wait_for("its beginning may be missing");
    assert!(site.read("spool/skipped").ends_with(": 250\n"));
}

#[test]
fn a_whole_row_with_a_time_or_a_name_that_comes_as_a_serial_port_is_opened_is_logged() {
    for (row, columns) in
        [("level=250", "level"), ("1700000000,250", "time,level"), ("{\"level\":250}", "level")]
    {
        let (site, (logger, port)) = (Site::start(), serial_port());
        let mut logger = File::from(logger);
        writeln!(logger, "{row}").unwrap();
        let _gauge = Program::spawn_on(&mut site.command(&format!("{GAUGE} --columns {columns}")), port);
        assert_eq!(logged(&site, 1), ["250"], "{row}");
    }
}

/// So it is if another program opens a serial port in the middle of a row.
#[test]
fn a_row_whose_beginning_never_reached_the_gauge_is_not_signed() {
    let site = Site::start();
    site.output(GAUGE, &"1.250\n1.251\n"[2..]);
    assert_eq!(logged(&site, 2), ["gap 1-1", "1.251"], "half a row was signed");
}

#[test]
fn a_gauge_that_is_killed_again_and_again_on_a_pipe_logs_each_row_once() {
    let site = Site::start();
    let (pipe, mut logger) = io::pipe().unwrap();
    // The rows are so long that most reads end in the middle of one.
    let rows = String::from_iter((1..=2_000).map(|value| format!("{value},{}\n", "x".repeat(900))));
    let writer = thread::spawn(move || write!(logger, "kind200,-\n{rows}").unwrap());
    let stored = || heads(&site);
    for _ in 0..10 {
        let (before, _gauge) = (stored(), gauge_on(&site, &pipe));
        eventually(|| "a row".into(), || (stored() != before || writer.is_finished()).then_some(()));
    }
    let mut gauge = gauge_on(&site, &pipe);
    assert_eq!(gauge.exit_code(), Some(0), "{:#?}", gauge.lines().last());
    assert_eq!(last_reading(&site, 1).number, 2_000);
    assert_eq!(logged(&site, 2_000), counted(2_000));
}

/// Each life is given a row like all others, and ends one step further on between its read and its receipt.
fn kill_between_twins(input: &OwnedFd, mut logger: impl Write) {
    let site = Site::start();
    let start = || Program::spawn_on(&mut on_bad_disk(&site, GAUGE), input.try_clone().expect("a copy"));
    for steps in 0..7 {
        let (mut gauge, kill) = (start(), Fault::Kill("spool/", steps));
        logger.write_all(b"1\n").expect("it is open");
        gauge.wait_for(&format!("saved number {} ", 2 * steps + 1));
        kill.set(&site);
        logger.write_all(b"1\n").expect("it is open");
        assert_eq!(gauge.exit_code(), KILLED);
        kill.lift(&site);
    }
    logger.write_all(b"2\n").expect("it is open");
    let _gauge = start();
    assert_eq!(logged(&site, 15), [&["1"; 14][..], &["2"]].concat());
}

#[test]
fn a_kill_between_twins_on_a_pipe_loses_neither() {
    let (pipe, logger) = io::pipe().unwrap();
    kill_between_twins(&pipe.into(), logger);
}

#[test]
fn a_kill_between_twins_on_a_socket_loses_neither() {
    let (socket, logger) = UnixStream::pair().unwrap();
    kill_between_twins(&socket.into(), logger);
}

#[test]
fn a_kill_loses_no_row_that_was_just_read_from_a_serial_port() {
    let (port, logger) = serial_port();
    kill_between_twins(&port, logger);
}

#[test]
fn lines_that_come_before_a_new_spool_has_its_number_are_kept_with_their_times() {
    let mut site = Site::laid_out();
    let (pipe, mut logger) = io::pipe().unwrap();
    let gauge = gauge_on(&site, &pipe);
    feed(&mut logger, "1\n");
    drop(gauge);
    let mut gauge = gauge_on(&site, &pipe);
    feed(&mut logger, &(counted(600)[1..].join("\n") + "\n"));
    gauge.stop();
    assert_eq!(waiting(&site), 600);
    let read_by = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    site.start_all();
    site.run(GAUGE, "");
    assert_eq!(logged(&site, 600), counted(600));
    assert!(last_reading(&site, 600).time_ms <= read_by);
    assert_eq!(waiting(&site), 0);
}

#[test]
fn a_gauge_whose_output_is_not_read_goes_on_and_can_be_stopped() {
    let site = Site::start();
    let (mut gauge, _unread) = Program::spawn_with_output(&mut site.command(&format!("{GAUGE} --json")));
    // More receipts than the pipe and the queue for it hold.
    (0..6_000).for_each(|_| gauge.type_line("1"));
    last_reading(&site, 6_000);
    gauge.wait_for("nobody reads the output");
    gauge.stop();
    assert!(gauge.has_said("were not printed"), "{:#?}", gauge.lines());
}

#[test]
fn a_reader_that_comes_late_gets_every_receipt() {
    let site = Site::start();
    site.write("rows.csv", &timed_lines(1..=300));
    let mut command = site.command(&format!("{GAUGE} --json"));
    let gauge =
        command.stdin(File::open(site.path("rows.csv")).unwrap()).stdout(std::process::Stdio::piped());
    let gauge = gauge.spawn().unwrap();
    last_reading(&site, 300);
    let output = gauge.wait_with_output().unwrap();
    let receipts = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    assert_eq!((output.status.code(), receipts.flatten().count()), (Some(0), 300));
}
