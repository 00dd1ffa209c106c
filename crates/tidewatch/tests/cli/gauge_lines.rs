//! `tidewatch gauge` on files and on pipes that outlast it, and with nobody to read what it prints.

use std::fs::{self, File};
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, symlink};
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::io::ioctl_fionread;
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use serde_json::Value;
use tidewatch_proof::Receipt;

use crate::gauges::{GAUGE, counted, logged, restart_nodes, waiting};
use crate::harness::{Program, Site, eventually};

fn gauge_on(site: &Site, pipe: &PipeReader) -> Program {
    Program::spawn_on(&mut site.command(GAUGE), pipe.try_clone().expect("a copy"))
}

/// Writes to a pipe, and waits until a gauge has taken all of it.
fn feed(logger: &mut PipeWriter, text: &str) {
    logger.write_all(text.as_bytes()).expect("the pipe is open");
    eventually(|| "the pipe to be read".into(), || (ioctl_fionread(&*logger) == Ok(0)).then_some(()));
}

fn last_reading(site: &Site, number: u64) -> tidewatch_proof::Reading {
    let last = || serde_json::from_value::<Receipt>(site.get(0, "/v1/sensors/0")["receipt"].take()).ok();
    let receipt =
        eventually(|| format!("number {number}"), || last().filter(|it| it.entry.number() >= number));
    let Some(reading) = receipt.entry.reading() else { panic!("a gap was logged") };
    reading
}

#[test]
fn a_regular_files_last_line_needs_no_newline() {
    let site = Site::start();
    site.write("rows.csv", "level\r\n1\r\n2");
    let mut gauge = Program::spawn_on(&mut site.command(GAUGE), File::open(site.path("rows.csv")).unwrap());
    assert_eq!(gauge.exit_code(), Some(0), "{:#?}", gauge.lines());
    assert_eq!(logged(&site, 2), counted(2));
    assert!(site.fail(GAUGE, "3").contains("may be cut short"));
    assert!(site.fail(GAUGE, "rainfall\n12\n").contains("taken for a header"));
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
    feed(&mut logger, "rain\n1.");
    drop(gauge);
    let mut gauge = gauge_on(&site, &pipe);
    feed(&mut logger, "250\n");
    assert_eq!(last_reading(&site, 1).measurements[0].to_string(), "rain=1.250");
    gauge.stop();
    // Another input starts afresh.
    site.run(GAUGE, "2\n");
    assert_eq!(last_reading(&site, 2).measurements[0].to_string(), "level=2");
}

#[test]
fn a_row_whose_beginning_was_read_from_a_named_pipe_before_a_restart_is_refused() {
    let site = Site::start();
    assert!(Command::new("mkfifo").arg(site.path("fifo")).status().unwrap().success());
    let open = || File::options().read(true).write(true).open(site.path("fifo")).unwrap();
    let (gauge, mut logger) =
        (Program::spawn_on(&mut site.command(GAUGE), open()), OwnedFd::from(open()).into());
    feed(&mut logger, "1.");
    drop(gauge);
    let mut gauge = Program::spawn_on(&mut site.command(GAUGE), open());
    feed(&mut logger, "250\n1.251\n");
    gauge.wait_for("restarted in the middle of it");
    assert_eq!(logged(&site, 1), ["1.251"]);
}

/// The gauge's end of a pseudo-terminal, and the logger's.
fn serial_port() -> (OwnedFd, File) {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let logger = File::from(openpt(flags).expect("a terminal"));
    let port = unlockpt(&logger).and_then(|()| ioctl_tiocgptpeer(&logger, flags));
    (port.expect("its other end"), logger)
}

#[test]
fn a_kill_loses_no_row_that_was_just_read_from_a_serial_port() {
    let (site, (port, mut logger)) = (Site::start(), serial_port());
    let start = || Program::spawn_on(&mut site.command(GAUGE), port.try_clone().unwrap());
    let mut gauge = start();
    logger.write_all(b"1\n").unwrap();
    gauge.wait_for("saved number 1 ");
    // With a named pipe in this file's place, the gauge hangs when it comes to store.
    let messages = site.path("spool/messages");
    fs::remove_file(&messages).unwrap();
    assert!(Command::new("mkfifo").arg(&messages).status().unwrap().success());
    logger.write_all(b"2\n").unwrap();
    eventually(
        || "the row to be read".into(),
        || site.read("spool/input").contains(r#""lines":2"#).then_some(()),
    );
    drop(gauge);
    fs::remove_file(messages).unwrap();
    logger.write_all(b"3\n\x04").unwrap();
    assert_eq!(start().exit_code(), Some(0));
    assert_eq!(logged(&site, 2)[1], "2", "a row that was read is lost");
}

/// A gauge on a port is killed with a row that neither the disk nor the reserve has room for. This gives the log after the next.
fn logged_around_a_row_that_found_no_room(meanwhile: impl Fn(&Site)) -> Vec<String> {
    let (site, (port, mut logger)) = (Site::start(), serial_port());
    fs::create_dir(site.path("spool")).expect("it is there");
    symlink("/dev/null", site.path("spool/reserve")).expect("it is there");
    let start = || Program::spawn_on(&mut site.command(GAUGE), port.try_clone().expect("it is there"));
    let mut gauge = start();
    logger.write_all(b"1\n").expect("it is there");
    gauge.wait_for("saved number 1 ");
    fs::remove_file(site.path("spool/messages")).expect("it is there");
    symlink("/dev/full", site.path("spool/messages")).expect("it is there");
    logger.write_all(b"2\n").expect("it is there");
    let is_taken = |line: &str| line.contains(r#""lines":2"#) && line.contains(r#""pending":null"#);
    eventually(
        || "the row to be taken".into(),
        || site.read("spool/input").lines().any(is_taken).then_some(()),
    );
    drop(gauge);
    meanwhile(&site);
    fs::remove_file(site.path("spool/messages")).expect("it is there");
    logger.write_all(b"3\n\x04").expect("it is there");
    assert_eq!(start().exit_code(), Some(0));
    logged(&site, 2)
}

#[test]
fn a_serial_ports_rows_are_not_lost_with_the_gauge_once_the_disk_and_the_reserve_are_full() {
    assert_eq!(logged_around_a_row_that_found_no_room(|_| ())[1], "2", "a row that found no room is lost");
}

#[test]
#[should_panic(expected = "a row that found no room is lost")]
fn known_issue_a_serial_ports_rows_are_lost_with_the_machine_once_the_disk_and_the_reserve_are_full() {
    let empty_shared_memory = |site: &Site| {
        let lock = fs::metadata(site.path("spool/lock")).unwrap();
        let born = lock.created().unwrap().duration_since(UNIX_EPOCH).unwrap().as_nanos();
        fs::remove_file(format!("/dev/shm/tidewatch-{}-{}-{born}-reserve", lock.dev(), lock.ino())).unwrap();
    };
    let logged = logged_around_a_row_that_found_no_room(empty_shared_memory);
    assert_eq!(logged[1], "2", "a row that found no room is lost");
}

/// The disk may be full by the first start on a port. A kill would then cost its last rows, and its header.
#[test]
fn a_gauge_on_a_pipe_or_a_file_leaves_the_room_that_a_port_needs() {
    let site = Site::start();
    let has_room = |name| fs::metadata(site.path(name)).is_ok_and(|file| file.len() > 0);
    site.run(GAUGE, "1\n");
    assert!(has_room("spool/input") && has_room("spool/input-read"));
    site.write("rows.csv", "2\n");
    let rows = File::open(site.path("rows.csv")).unwrap();
    assert_eq!(Program::spawn_on(&mut site.command(GAUGE), rows).exit_code(), Some(0));
    assert!(has_room("spool/input") && has_room("spool/input-read"));
}

/// A gauge in which the functions of this C source take the place of the system's.
fn gauge_with(site: &Site, source: &str) -> Command {
    site.write("disk.c", source);
    let mut compile = Command::new("cc");
    compile.args(["-shared", "-fPIC", "-o", "disk.so", "disk.c"]).current_dir(site.path(""));
    assert!(compile.status().expect("a C compiler").success());
    let mut gauge = site.command(GAUGE);
    gauge.env("LD_PRELOAD", site.path("disk.so"));
    gauge
}

/// Stands in for a disk whose syncs hang for as long as the file `hang` exists.
pub(crate) const HANGING_SYNC: &str = r#"
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
    while (access("hang", F_OK) == 0) usleep(10000);
    return syscall(SYS_fdatasync, file);
}
"#;

/// Otherwise its rows get the time at which the disk came back, or overflow the port.
#[test]
fn a_serial_port_is_read_while_a_sync_hangs() {
    let (site, (port, mut logger)) = (Site::start(), serial_port());
    site.run(GAUGE, "");
    let _gauge = Program::spawn_on(&mut gauge_with(&site, HANGING_SYNC), port);
    for (count, line) in (1..).zip(["# The gauge has started.", "1", "2", "3"]) {
        writeln!(logger, "{line}").unwrap();
        let is_past =
            |it: &str| it.contains(&format!(r#""lines":{count}"#)) && it.contains(r#""pending":null"#);
        let is_taken =
            || fs::read_to_string(site.path("spool/input")).ok()?.lines().any(is_past).then_some(());
        eventually(|| format!("line {count} to be taken"), is_taken);
        site.write("hang", "");
    }
    fs::remove_file(site.path("hang")).unwrap();
    assert_eq!(logged(&site, 3), counted(3));
}

/// Keeps in the file `synced` what a power cut would leave of the file `WATCHED`. The first `SLOW` syncs never end.
const RECORDING_SYNC: &str = r#"
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
    static _Atomic int count;
    struct stat own, watched;
    if (!fstat(file, &own) && !stat(WATCHED, &watched) && own.st_ino == watched.st_ino) {
        if (count++ < SLOW) for (;;) pause();
        if (system("cat " WATCHED " > copy && mv copy synced")) abort();
    }
    return syscall(SYS_fdatasync, file);
}
"#;

fn gauge_with_recorded_syncs(site: &Site, watched: &str, slow: u32) -> Command {
    gauge_with(site, &format!("#define WATCHED {watched:?}\n#define SLOW {slow}\n{RECORDING_SYNC}"))
}

/// The sync that was under way at the end may have begun before the last rows came.
#[test]
fn a_gauge_syncs_its_reserve_before_it_ends() {
    let (site, (pipe, mut logger)) = (Site::start(), io::pipe().unwrap());
    let mut gauge = Program::spawn_on(&mut gauge_with_recorded_syncs(&site, "spool/reserve", 1), pipe);
    feed(&mut logger, "1\n");
    gauge.wait_for("saved number 1 ");
    fs::rename(site.path("spool/messages"), site.path("messages")).unwrap();
    symlink("/dev/full", site.path("spool/messages")).unwrap();
    logger.write_all(b"2\n").unwrap();
    assert_eq!(gauge.exit_code(), Some(1));
    fs::rename(site.path("messages"), site.path("spool/messages")).unwrap();
    let cut_power = || fs::rename(site.path("synced"), site.path("spool/reserve")).ok();
    eventually(|| "the reserve to be synced".into(), cut_power);
    site.run(GAUGE, "3\n");
    assert_eq!(logged(&site, 3), counted(3));
}

/// The first `FAILURES` reads of the file `WATCHED` fail.
const FAILING_READ: &str = r#"
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int fails(int file) {
    static _Atomic int count;
    struct stat own, watched;
    if (fstat(file, &own) || stat(WATCHED, &watched) || own.st_ino != watched.st_ino) return 0;
    return own.st_dev == watched.st_dev && count++ < FAILURES && (errno = EIO);
}
ssize_t read(int file, void *to, size_t size) { return fails(file) ? -1 : syscall(SYS_read, file, to, size); }
ssize_t pread64(int file, void *to, size_t size, off_t at) {
    return fails(file) ? -1 : syscall(SYS_pread64, file, to, size, at);
}
"#;

fn gauge_with_failing_reads(site: &Site, watched: &str, failures: u32) -> Command {
    gauge_with(site, &format!("#define WATCHED {watched:?}\n#define FAILURES {failures}\n{FAILING_READ}"))
}

#[test]
fn a_read_that_fails_for_a_moment_at_a_start_does_not_cost_the_bookmark() {
    let (site, (pipe, mut logger)) = (Site::start(), io::pipe().unwrap());
    let gauge = gauge_on(&site, &pipe);
    feed(&mut logger, "1\n0");
    drop(gauge);
    logger.write_all(b"2\n").unwrap();
    drop(logger);
    let mut gauge = Program::spawn_on(&mut gauge_with_failing_reads(&site, "spool/input", 3), pipe);
    assert_eq!(gauge.exit_code(), Some(0), "{:#?}", gauge.lines());
    assert_eq!(logged(&site, 2), counted(2));
}

/// Row 1 is logged, and row 2 is left in the reserve.
fn leave_a_row_in_the_reserve(site: &Site) {
    let (pipe, mut logger) = io::pipe().expect("a pipe");
    let mut gauge = gauge_on(site, &pipe);
    feed(&mut logger, "1\n");
    gauge.wait_for("saved number 1 ");
    fs::rename(site.path("spool/messages"), site.path("messages")).expect("it has marks");
    symlink("/dev/full", site.path("spool/messages")).expect("the name is free");
    logger.write_all(b"2\n").expect("the pipe is open");
    assert_eq!(gauge.exit_code(), Some(1));
    fs::rename(site.path("messages"), site.path("spool/messages")).expect("they were moved");
}

/// The same. Returns the exit code of a start at which so many reads of the reserve fail.
fn fail_to_read_the_reserve(site: &Site, failures: u32) -> Option<i32> {
    leave_a_row_in_the_reserve(site);
    let ended = io::pipe().expect("a pipe").0;
    Program::spawn_on(&mut gauge_with_failing_reads(site, "spool/reserve", failures), ended).exit_code()
}

#[test]
fn a_read_that_fails_for_a_moment_at_a_start_costs_no_row_of_the_reserve() {
    let site = Site::start();
    assert_eq!(fail_to_read_the_reserve(&site, 3), Some(0));
    assert_eq!(logged(&site, 2), counted(2));
}

#[test]
fn a_reserve_that_cannot_be_read_is_kept_and_gives_its_rows_once_it_is_put_back() {
    let site = Site::start();
    assert_eq!(fail_to_read_the_reserve(&site, u32::MAX), Some(1));
    put_the_reserve_back(&site);
}

fn put_the_reserve_back(site: &Site) {
    let mut paths = fs::read_dir(site.path("spool")).expect("a spool").flatten().map(|file| file.path());
    let kept = paths.find(|path| path.to_string_lossy().contains("reserve-unread-"));
    fs::rename(kept.expect("the unread rows are wiped"), site.path("spool/reserve")).expect("it is there");
    site.run(GAUGE, "3\n");
    assert_eq!(logged(site, 3), counted(3));
}

/// That note may be unreadable too, lag behind, or be missing from an earlier version's spool.
#[test]
fn a_reserve_that_cannot_be_read_is_named_and_kept_though_no_note_has_its_length() {
    let site = Site::start();
    leave_a_row_in_the_reserve(&site);
    fs::remove_file(site.path("spool/reserve-length")).unwrap();
    let mut failing = gauge_with_failing_reads(&site, "spool/reserve", u32::MAX);
    let mut gauge = Program::spawn_on(&mut failing, io::pipe().unwrap().0);
    assert_eq!(gauge.exit_code(), Some(1), "rows are passed over in silence");
    put_the_reserve_back(&site);
}

#[test]
#[should_panic(expected = "the kept reserve is not tried again")]
fn known_issue_a_reserve_that_could_not_be_read_is_not_tried_again() {
    let site = Site::start();
    fail_to_read_the_reserve(&site, u32::MAX);
    site.run(GAUGE, "3\n");
    assert_eq!(last_reading(&site, 2).number, 3, "the kept reserve is not tried again");
}

/// Ends the gauge at its first sync, with 7 if that is the bookmark's.
const ENDING_SYNC: &str = r#"
#include <sys/stat.h>
#include <unistd.h>
int fsync(int file) {
    struct stat own, bookmark;
    _exit(!fstat(file, &own) && !stat("spool/input", &bookmark) && own.st_ino == bookmark.st_ino ? 7 : 8);
}
int fdatasync(int file) { return fsync(file); }
"#;

/// An earlier version may have been killed with its only bookmark unsynced.
#[test]
fn a_start_syncs_the_old_bookmark_before_anything_else() {
    let site = Site::laid_out();
    fs::create_dir(site.path("spool")).unwrap();
    site.write("spool/input", "\n");
    assert_eq!(Program::spawn(&mut gauge_with(&site, ENDING_SYNC)).exit_code(), Some(7));
}

/// Ends the gauge when it syncs a segment. The file `synced` has the draft as it was last synced.
const SYNC_OF_A_SEGMENT_ENDS: &str = r#"
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int fdatasync(int file) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".entries")) _exit(7);
    return strstr(path, "slots.part") ? system("cat spool/slots.part > synced") : 0;
}
"#;

/// The segment has its new length, and zeros for what was never synced.
#[test]
fn a_power_cut_in_the_middle_of_a_write_leaves_no_gap_and_costs_no_row() {
    let site = Site::start();
    site.run(GAUGE, "1\n");
    let segment = site.path("spool/00000000000000000001.entries");
    let mut slots = fs::read(&segment).unwrap();
    let mut gauge = Program::spawn(&mut gauge_with(&site, SYNC_OF_A_SEGMENT_ENDS));
    gauge.type_line("2\n3");
    assert_eq!(gauge.exit_code(), Some(7));
    slots.resize(3 * slots.len(), 0);
    fs::write(segment, slots).unwrap();
    fs::write(site.path("spool/slots.part"), fs::read(site.path("synced")).unwrap_or_default()).unwrap();
    site.run(GAUGE, "4\n");
    assert_eq!(logged(&site, 3)[1], "2", "a torn write has left a gap");
    assert_eq!(logged(&site, 4), counted(4));
}

/// Ends the gauge if it removes the draft before it has synced a segment.
const EARLY_REMOVAL_ENDS: &str = r#"
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static int is_synced;
int fsync(int file) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".entries")) is_synced = 1;
    return 0;
}
int fdatasync(int file) { return fsync(file); }
int unlink(const char *path) {
    if (strstr(path, "slots.part") && !is_synced) _exit(7);
    return unlinkat(AT_FDCWD, path, 0);
}
"#;

/// A kill leaves slots that look whole, but that a power cut can still tear.
#[test]
fn a_start_keeps_the_draft_until_its_slots_are_synced() {
    let site = Site::start();
    site.run(GAUGE, "1\n");
    let mut gauge = Program::spawn(&mut gauge_with(&site, SYNC_OF_A_SEGMENT_ENDS));
    gauge.type_line("2");
    assert_eq!(gauge.exit_code(), Some(7));
    let mut gauge =
        Program::spawn_on(&mut gauge_with(&site, EARLY_REMOVAL_ENDS), File::open("/dev/null").unwrap());
    assert_eq!(gauge.exit_code(), Some(0));
    assert_eq!(logged(&site, 2), counted(2));
}

#[test]
fn a_read_that_fails_for_a_moment_at_a_start_does_not_cost_the_draft() {
    let site = Site::start();
    site.run(GAUGE, "1\n");
    let mut gauge = Program::spawn(&mut gauge_with(&site, SYNC_OF_A_SEGMENT_ENDS));
    gauge.type_line("2");
    assert_eq!(gauge.exit_code(), Some(7));
    let segment = site.path("spool/00000000000000000001.entries");
    fs::write(&segment, &fs::read(&segment).unwrap()[..256]).unwrap();
    let _gauge = Program::spawn(&mut gauge_with_failing_reads(&site, "spool/slots.part", 3));
    assert_eq!(logged(&site, 2), counted(2));
}

/// A segment takes no write while the draft has the disk's last room.
const DRAFT_FILLS_THE_DISK: &str = r#"
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>
ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
    char link[64], path[4096] = "";
    struct stat draft;
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".entries")) {
        strcpy(strrchr(path, '/'), "/slots.part");
        if (stat(path, &draft) == 0 && draft.st_size > 0) return errno = ENOSPC, -1;
    }
    return pwritev64(file, &(struct iovec){(void *)bytes, count}, 1, at);
}
"#;

#[test]
fn a_torn_write_is_finished_though_its_draft_has_taken_the_last_room() {
    let site = Site::start();
    site.run(GAUGE, "1\n");
    let mut gauge = Program::spawn(&mut gauge_with(&site, SYNC_OF_A_SEGMENT_ENDS));
    gauge.type_line("2");
    assert_eq!(gauge.exit_code(), Some(7));
    let segment = site.path("spool/00000000000000000001.entries");
    fs::write(&segment, &fs::read(&segment).unwrap()[..256]).unwrap();
    let _gauge = Program::spawn(&mut gauge_with(&site, DRAFT_FILLS_THE_DISK));
    assert_eq!(logged(&site, 2), counted(2));
}

#[test]
fn a_power_cut_does_not_have_a_file_logged_again() {
    let mut site = Site::start();
    site.run(GAUGE, "");
    site.nodes.fill_with(|| None);
    site.write("rows.csv", "1\n2\n3\n");
    let rows = File::open(site.path("rows.csv")).unwrap();
    let gauge = Program::spawn_on(&mut gauge_with_recorded_syncs(&site, "spool/input", 0), rows);
    let synced = || fs::read_to_string(site.path("synced")).ok().filter(|it| it.contains(r#""position":6"#));
    let place = eventually(|| "the place to be synced".into(), synced);
    drop(gauge);
    site.write("spool/input", &place);
    restart_nodes(&mut site);
    let rows = File::open(site.path("rows.csv")).unwrap();
    assert_eq!(Program::spawn_on(&mut site.command(GAUGE), rows).exit_code(), Some(0));
    site.run(GAUGE, "4\n");
    assert_eq!(logged(&site, 4), counted(4));
}

/// The power fails once the rows are stored, and before the place after them is synced.
#[test]
fn a_power_cut_just_after_a_read_of_a_file_does_not_have_it_logged_again() {
    let mut site = Site::start();
    site.run(GAUGE, "");
    site.nodes.fill_with(|| None);
    site.write("rows.csv", "1\n2\n3\n");
    let is_read_over = r#"!system("grep -q 'pending.:null' spool/input && touch cut")"#;
    let source =
        format!("#define WATCHED \"spool/input\"\n#define SLOW ({is_read_over} ? 9 : 0)\n{RECORDING_SYNC}");
    let rows = File::open(site.path("rows.csv")).unwrap();
    let gauge = Program::spawn_on(&mut gauge_with(&site, &source), rows);
    eventually(|| "the rows to be stored".into(), || site.path("cut").exists().then_some(()));
    drop(gauge);
    fs::write(site.path("spool/input"), fs::read(site.path("synced")).unwrap_or_default()).unwrap();
    restart_nodes(&mut site);
    let rows = File::open(site.path("rows.csv")).unwrap();
    assert_eq!(Program::spawn_on(&mut site.command(GAUGE), rows).exit_code(), Some(0));
    site.run(GAUGE, "4\n");
    assert_eq!(logged(&site, 4), counted(4));
}

/// Stands in for a power cut that tears the first write of the bookmark.
const TEARING_WRITE: &str = r#"
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int file, const void *bytes, size_t count, off_t at) {
    struct stat own, watched;
    if (!fstat(file, &own) && !stat("spool/input", &watched) && own.st_ino == watched.st_ino) {
        syscall(SYS_pwrite64, file, "torn", 4, 100);
        _exit(9);
    }
    return syscall(SYS_pwrite64, file, bytes, count, at);
}
"#;

/// The spool of an earlier version has no copy of the bookmark, and an earlier power cut may have torn it.
#[test]
fn a_power_cut_at_a_start_does_not_have_a_file_logged_again() {
    let mut site = Site::start();
    site.run(GAUGE, "");
    site.nodes.fill_with(|| None);
    site.write("rows.csv", "1\n2\n3\n");
    let start =
        |site: &Site, mut gauge| Program::spawn_on(&mut gauge, File::open(site.path("rows.csv")).unwrap());
    let gauge = start(&site, site.command(GAUGE));
    eventually(|| "the rows to be stored".into(), || (waiting(&site) == 3).then_some(()));
    drop(gauge);
    fs::remove_file(site.path("spool/input-copy")).unwrap();
    assert_eq!(start(&site, gauge_with(&site, TEARING_WRITE)).exit_code(), Some(9));
    restart_nodes(&mut site);
    assert_eq!(start(&site, site.command(GAUGE)).exit_code(), Some(0));
    site.run(GAUGE, "4\n");
    assert_eq!(logged(&site, 4), counted(4));
}

/// Without its marks, a read that comes again after a power cut would be stored again.
#[test]
fn the_marks_of_a_read_of_a_file_are_synced_with_its_rows() {
    let site = Site::start();
    site.run(GAUGE, "");
    site.write("rows.csv", "1\n2\n3\n");
    let rows = File::open(site.path("rows.csv")).unwrap();
    let mut gauge = Program::spawn_on(&mut gauge_with_recorded_syncs(&site, "spool/messages", 0), rows);
    assert_eq!(gauge.exit_code(), Some(0));
    assert!(fs::read(site.path("synced")).is_ok_and(|marks| !marks.is_empty()), "no mark was synced");
}

/// If the disk is slow to store a read, the reserve gets it too, and gives it again after a power cut.
#[test]
fn the_marks_of_a_read_of_a_pipe_are_synced_with_its_rows() {
    let (site, (pipe, mut logger)) = (Site::start(), io::pipe().unwrap());
    site.run(GAUGE, "");
    let mut gauge = Program::spawn_on(&mut gauge_with_recorded_syncs(&site, "spool/messages", 0), pipe);
    logger.write_all(b"1\n").unwrap();
    gauge.wait_for("saved number 1 ");
    assert!(fs::read(site.path("synced")).is_ok_and(|marks| !marks.is_empty()), "no mark was synced");
}

#[test]
fn a_port_that_hangs_up_keeps_its_header() {
    let (site, (port, mut logger)) = (Site::start(), serial_port());
    // The last byte makes a read give nothing, as it does when an adapter is unplugged.
    for rows in ["rain\n1\n\x04", "2\n\x04"] {
        logger.write_all(rows.as_bytes()).unwrap();
        let mut gauge = Program::spawn_on(&mut site.command(GAUGE), port.try_clone().unwrap());
        assert_eq!(gauge.exit_code(), Some(0));
    }
    assert_eq!(last_reading(&site, 2).measurements[0].to_string(), "rain=2");
}

#[test]
fn a_file_that_is_given_again_after_a_kill_or_a_stop_is_logged_once() {
    let mut site = Site::start();
    site.run(GAUGE, "");
    site.nodes.fill_with(|| None);
    let rows = String::from_iter((1..=500).map(|value| format!("{value},{}\n", "x".repeat(900))));
    site.write("rows.csv", &format!("level,-\n{}", rows.trim_end()));
    let start =
        |site: &Site| Program::spawn_on(&mut site.command(GAUGE), File::open(site.path("rows.csv")).unwrap());
    let gauge = start(&site);
    eventually(|| "some rows".into(), || (waiting(&site) > 10).then_some(()));
    drop(gauge);
    restart_nodes(&mut site);
    assert_eq!(start(&site).exit_code(), Some(0));
    assert_eq!(last_reading(&site, 500).number, 500);
    assert_eq!(logged(&site, 500), counted(500));

    // Once all is saved, the same file is a new input.
    site.nodes.fill_with(|| None);
    let mut gauge = start(&site);
    eventually(|| "every row".into(), || (waiting(&site) == 500).then_some(()));
    gauge.stop();
    restart_nodes(&mut site);
    assert_eq!(start(&site).exit_code(), Some(0));
    assert_eq!(last_reading(&site, 1_000).number, 1_000);
}

#[test]
fn a_file_of_dated_rows_that_is_added_to_between_starts_is_logged_once() {
    let mut site = Site::start();
    site.run(GAUGE, "");
    site.nodes.fill_with(|| None);
    let start =
        |site: &Site| Program::spawn_on(&mut site.command(GAUGE), File::open(site.path("rows.csv")).unwrap());
    site.write("rows.csv", "time,level\n1,1\n2,2\n");
    let mut gauge = start(&site);
    eventually(|| "both rows".into(), || (waiting(&site) == 2).then_some(()));
    gauge.stop();
    restart_nodes(&mut site);
    // Before all is saved and after, with nothing new, and behind a last row that had no newline.
    for more in ["3,3\n", "", "4,4", "\n5,5\n"] {
        File::options().append(true).open(site.path("rows.csv")).unwrap().write_all(more.as_bytes()).unwrap();
        assert_eq!(start(&site).exit_code(), Some(0));
    }
    // A file that begins otherwise is a new one.
    site.write("rows.csv", "time,level\n6,6\n7,7\n8,8\n9,9\n10,10\n11,11\n");
    assert_eq!(start(&site).exit_code(), Some(0));
    assert_eq!(logged(&site, 11), counted(11), "the earlier rows were logged again");
}

#[test]
fn a_file_that_is_written_anew_loses_no_row_that_looks_like_an_earlier_one() {
    let site = Site::start();
    for rows in ["1\n2\n", "1\n2\n3\n", "time=1,rain=4\n", "time=1,rain=4\n"] {
        site.write("rows.csv", rows);
        let input = File::open(site.path("rows.csv")).unwrap();
        assert_eq!(Program::spawn_on(&mut site.command(GAUGE), input).exit_code(), Some(0));
    }
    assert_eq!(logged(&site, 5), ["1", "2", "1", "2", "3", "4", "4"]);
}

#[test]
fn rows_that_were_refused_are_kept_and_can_be_logged_later_with_their_times() {
    let site = Site::start();
    let said = site.fail(GAUGE, "Mill Lane\n1\n2\n3");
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
    assert!(site.read("skipped").ends_with("may be cut short: 3\n"));
    assert_eq!(logged(&site, 2), counted(2));
    assert!(last_reading(&site, 2).time_ms <= read_by);
}

/// To the gauge, this is just what a file is that was written anew, and begins as it did before.
#[test]
#[should_panic(expected = "the earlier rows were logged again")]
fn known_issue_a_file_that_is_added_to_between_two_starts_is_logged_once() {
    let mut site = Site::start();
    site.run(GAUGE, "");
    site.nodes.fill_with(|| None);
    site.write("rows.csv", "1\n2\n");
    let start =
        |site: &Site| Program::spawn_on(&mut site.command(GAUGE), File::open(site.path("rows.csv")).unwrap());
    let mut gauge = start(&site);
    eventually(|| "both rows".into(), || (waiting(&site) == 2).then_some(()));
    gauge.stop();
    File::options().append(true).open(site.path("rows.csv")).unwrap().write_all(b"3\n").unwrap();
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
        let mut gauge = Program::spawn_on(&mut site.command(GAUGE), File::open(path).unwrap());
        eventually(|| format!("reading {count}"), || (waiting(&site) == count).then_some(()));
        gauge.stop();
    }
}

/// The master of a pseudo-terminal stands in for a serial port, since it is a terminal that is not under `/dev/pts`.
#[test]
fn a_row_that_was_on_its_way_when_a_serial_port_was_opened_is_not_signed() {
    let (site, (logger, port)) = (Site::start(), serial_port());
    let mut logger = File::from(logger);
    logger.write_all(&b"1.250\n1.251\n"[2..]).unwrap();
    let mut gauge = Program::spawn_on(&mut site.command(GAUGE), port);
    assert_eq!(logged(&site, 1)[0], "1.251", "half a row was signed");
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
    eventually(|| "the gauge to start".into(), || site.path("spool/input").exists().then_some(()));
    // At this speed the rest of the row takes minutes, so a longer wait would do no harm.
    thread::sleep(Duration::from_secs(1));
    logger.write_all(&format!("1.250,{}\n1.251,x\n", "x".repeat(900)).as_bytes()[2..]).unwrap();
    assert_eq!(logged(&site, 1)[0], "1.251", "half a row was signed");
}

/// So it is with an instrument that answers at once when the port is opened.
#[test]
#[should_panic(expected = "a whole row was set aside")]
fn known_issue_a_whole_row_that_comes_as_a_serial_port_is_opened_is_set_aside() {
    let (site, (logger, port)) = (Site::start(), serial_port());
    let mut logger = File::from(logger);
    logger.write_all(b"250\n251\n").unwrap();
    let _gauge = Program::spawn_on(&mut site.command(GAUGE), port);
    assert_eq!(logged(&site, 1)[0], "250", "a whole row was set aside");
}

/// So it is if another program opens a serial port in the middle of a row. Nothing shows that `250` had a beginning.
#[test]
#[should_panic(expected = "half a row was signed")]
fn known_issue_a_row_whose_beginning_never_reached_the_gauge_is_signed() {
    let site = Site::start();
    site.output(GAUGE, &"1.250\n1.251\n"[2..]);
    assert_eq!(logged(&site, 1)[0], "1.251", "half a row was signed");
}

#[test]
fn a_gauge_that_is_killed_again_and_again_on_a_pipe_logs_each_row_once() {
    let site = Site::start();
    let (pipe, mut logger) = io::pipe().unwrap();
    // The rows are so long that most reads end in the middle of one.
    let rows = String::from_iter((1..=2_000).map(|value| format!("{value},{}\n", "x".repeat(900))));
    let writer = thread::spawn(move || write!(logger, "level,-\n{rows}").unwrap());
    let stored =
        || fs::metadata(site.path("spool/00000000000000000001.entries")).map_or(0, |file| file.len());
    for _ in 0..10 {
        let (before, _gauge) = (stored(), gauge_on(&site, &pipe));
        eventually(|| "a row".into(), || (stored() > before || writer.is_finished()).then_some(()));
    }
    let mut gauge = gauge_on(&site, &pipe);
    assert_eq!(gauge.exit_code(), Some(0), "{:#?}", gauge.lines().last());
    assert_eq!(last_reading(&site, 1).number, 2_000);
    assert_eq!(logged(&site, 2_000), counted(2_000));
}

/// Logs a row, and leaves the spool as a kill does just after the row's twin was taken from the input. A third follows.
fn logged_around_a_kill_between_twins(input: OwnedFd, mut logger: impl Write) -> Vec<String> {
    let site = Site::start();
    // A named pipe refuses a sync.
    let mut command = gauge_with(&site, "int fdatasync(int file) { return 0; }");
    let mut start = || Program::spawn_on(&mut command, input.try_clone().expect("a copy"));
    let mut gauge = start();
    logger.write_all(b"1\n").expect("it is open");
    gauge.wait_for("saved number 1 ");
    // With a named pipe in this file's place, the gauge hangs when it comes to store the twin.
    let messages = site.path("spool/messages");
    fs::rename(&messages, site.path("messages")).expect("it is there");
    assert!(Command::new("mkfifo").arg(&messages).status().is_ok_and(|status| status.success()));
    let is_pending =
        |bookmark: &String| bookmark.lines().nth(1).is_some_and(|it| it.contains(r#""pending":{"#));
    let settled = || Some(site.read("spool/input")).filter(|it| !is_pending(it));
    eventually(|| "the first row to be taken".into(), settled);
    logger.write_all(b"1\n").expect("it is open");
    eventually(|| "the twin".into(), || Some(site.read("spool/input")).filter(is_pending));
    let bookmark = site.read("spool/input");
    // It stays open, since the gauge may write to it more than once.
    let mut fifo = File::options().read(true).write(true).open(&messages).expect("it is there");
    gauge.wait_for("saved number 2 ");
    let mut marks = vec![0; ioctl_fionread(&fifo).expect("a pipe") as usize];
    fifo.read_exact(&mut marks).expect("they are in it");
    eventually(|| "the twin to be taken".into(), settled);
    drop(gauge);
    fs::remove_file(&messages).and_then(|()| fs::write(&messages, marks)).expect("room on the disk");
    site.write("spool/input", &bookmark);
    logger.write_all(b"1\n2\n").expect("it is open");
    drop(logger);
    assert_eq!(start().exit_code(), Some(0));
    logged(&site, last_reading(&site, 3).number as usize)
}

#[test]
fn a_kill_between_twins_on_a_pipe_loses_neither() {
    let (pipe, logger) = io::pipe().unwrap();
    assert_eq!(logged_around_a_kill_between_twins(pipe.into(), logger), ["1", "1", "1", "2"]);
}

#[test]
fn a_kill_between_twins_on_a_socket_loses_neither() {
    let (socket, logger) = UnixStream::pair().unwrap();
    let logged = logged_around_a_kill_between_twins(socket.into(), logger);
    assert_eq!(logged, ["1", "1", "1", "2"], "a true reading was taken for a repeat");
}

#[test]
#[should_panic(expected = "it has the time at which it was read")]
fn known_issue_a_row_without_a_time_that_waits_while_no_gauge_runs_is_dated_late() {
    let site = Site::start();
    let (pipe, mut logger) = io::pipe().unwrap();
    logger.write_all(b"1\n").unwrap();
    let written_by = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    thread::sleep(Duration::from_millis(10));
    let _gauge = gauge_on(&site, &pipe);
    assert!(last_reading(&site, 1).time_ms <= written_by, "it has the time at which it was read");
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
    // More than the pipe and the queue for it hold.
    (0..6_000).for_each(|_| gauge.type_line("1"));
    last_reading(&site, 6_000);
    gauge.wait_for("nobody reads the output");
    gauge.stop();
    assert!(gauge.has_said("were not printed"), "{:#?}", gauge.lines());
}

#[test]
fn a_reader_that_comes_late_gets_every_receipt() {
    let site = Site::start();
    site.write("rows.csv", &"1\n".repeat(300));
    let mut command = site.command(&format!("{GAUGE} --json"));
    let gauge =
        command.stdin(File::open(site.path("rows.csv")).unwrap()).stdout(std::process::Stdio::piped());
    let gauge = gauge.spawn().unwrap();
    last_reading(&site, 300);
    let output = gauge.wait_with_output().unwrap();
    let receipts = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    assert_eq!((output.status.code(), receipts.flatten().count()), (Some(0), 300));
}
