//! Pipes that begin or end in the middle of a row.

use super::*;

#[test]
fn a_new_pipe_that_begins_within_a_row_of_a_steady_logger_has_that_row_set_aside() {
    for cut in 0..6 {
        let (mut rig, (pipe, mut logger)) = (Rig::new(), io::pipe().unwrap());
        for _ in 0..8 {
            logger.write_all(b"12.250\n").unwrap();
            // It ends once it has read the row, which the next start stores.
            rig.read_pipe(&pipe, 0);
            rig.read_pipe(&ended_pipe(), usize::MAX);
        }
        assert_eq!(rig.stored().len(), 8);
        let (pipe, mut logger) = io::pipe().unwrap();
        logger.write_all(&b"12.251\n"[cut..]).unwrap();
        drop(logger);
        rig.read_pipe(&pipe, usize::MAX);
        assert_eq!(rig.stored(), [if cut == 0 { "level=12.251" } else { "gap" }]);
    }
}

#[test]
fn the_decimals_with_which_a_pipe_begins_are_set_aside_though_the_next_row_comes_later() {
    for (parts, expected) in [
        (&["250\n", "1.251\n"][..], "gap 1.251"),
        (&["2", "50\r", "\n1.", "251\r\n"], "gap 1.251"),
        (&["250\n", "251\n"], "250 251"),
    ] {
        let (mut rig, (pipe, mut logger)) = (Rig::new(), io::pipe().unwrap());
        let gauges_end = pipe.try_clone().unwrap();
        std::thread::spawn(move || {
            for part in parts {
                logger.write_all(part.as_bytes()).unwrap();
                while rustix::io::ioctl_fionread(&gauges_end).unwrap() > 0 {
                    std::thread::sleep(Duration::from_millis(1));
                }
            }
        });
        rig.read_pipe(&pipe, usize::MAX);
        assert_eq!(rig.heights(), expected);
    }
}

/// `echo 250` gives the same bytes as a relay that starts within `1.250`. Any other form of row shows its beginning.
#[test]
fn a_bare_number_that_comes_alone_is_signed_and_no_half_of_a_value_behind_a_name_or_a_time_is() {
    let stored = |declaration: &str, text: &str| {
        let mut rig = Rig::new();
        rig.declaration = declaration.parse().unwrap();
        rig.pipe(text);
        rig.heights()
    };
    assert_eq!(stored("", "250\n"), "250");
    for (declaration, row) in
        [("columns = 'time,level'", "1700000000,1.251\n"), ("format = 'json'", "{\"level\":1.251}\n")]
    {
        assert_eq!(stored(declaration, row), "1.251");
        for tail in (1..row.len()).map(|cut| &row[cut..]) {
            assert!(["", "gap", "1.251"].contains(&&*stored(declaration, tail)), "{tail}");
        }
    }
}

#[test]
#[should_panic(expected = "half a row is signed")]
fn known_issue_the_end_of_a_bare_number_that_comes_alone_is_not_signed() {
    let mut rig = Rig::new();
    rig.pipe(&"1.250\n"[2..]);
    assert_ne!(rig.heights(), "250", "half a row is signed");
}

#[tokio::test]
async fn the_row_of_a_named_pipes_dead_writer_is_not_joined_to_the_next_writers() {
    let rig = Rig::new();
    rustix::fs::mkfifoat(rustix::fs::CWD, rig.path("rows"), rustix::fs::Mode::RWXU).unwrap();
    let (outlet, mut deliveries, _stop) = Outlet::new();
    let start = Start { declaration: Declaration::default(), saved: rig.spool.saved(), folder: rig.path("") };
    tokio::spawn(Source::Follow(rig.path("rows")).run(start, outlet));
    let mut values = Vec::new();
    for (text, last) in
        [("level,time\n1.25,1700000001\n1", "1.25"), ("1.27,1700000002\n1.28,1700000003\n", "1.28")]
    {
        // A process of its own, since any child of this one would hold the pipe open for a moment.
        let mut writer = std::process::Command::new("sh");
        writer.args(["-c", "printf %s \"$0\" > rows", text]).current_dir(rig.path(""));
        assert!(blocking(move || writer.status()).await.unwrap().success());
        while values.last().is_none_or(|value| value != last) {
            if let Delivery::Message(message) = deliveries.recv().await.unwrap() {
                values.extend(message.rows.rows.iter().map(|row| row.sample.measurements[0].decimal()));
                (message.stored)();
            }
        }
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    assert_eq!(values, ["1.25", "1.28"]);
}

/// A script may write a row so. But a relay that ends within one row and starts within another gives the same bytes.
#[test]
fn a_row_that_comes_in_two_openings_of_a_named_pipe_is_named_and_not_signed() {
    use super::intake::{Joint, Read};

    for parts in [["4.5,", "75\n"], ["level=", "2\n"], ["{\"level\":1", ".52}\n"]] {
        let mut reads = Reads::new("columns = 'level,rain'".parse().unwrap(), Saved::default());
        let mut rows = Rows::default();
        for part in parts {
            let about =
                reads.next(1, Joint::PipeOpened, crate::arrival::Arrival::now(crate::arrival::Age::Live));
            rows.append(reads.decode(Read { about, bytes: part.into(), is_damaged: false }, None).rows);
        }
        assert_eq!((rows.rows.len(), rows.skipped.len(), rows.losses.len()), (0, 1, 2), "{parts:?}");
    }
}
