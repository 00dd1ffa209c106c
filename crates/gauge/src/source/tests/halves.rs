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
        assert_eq!(rig.stored(), Vec::from_iter((cut == 0).then_some("level=12.251")));
    }
}

/// To the gauge, this is just a level of 250.
#[test]
#[should_panic(expected = "half a row was signed")]
fn known_issue_half_a_row_that_comes_alone_as_a_gauges_very_first_is_not_signed() {
    let (mut rig, (pipe, mut logger)) = (Rig::new(), io::pipe().unwrap());
    logger.write_all(&b"1.250\n"[2..]).unwrap();
    drop(logger);
    rig.read_pipe(&pipe, usize::MAX);
    assert!(rig.stored().is_empty(), "half a row was signed");
}

#[tokio::test]
async fn the_row_of_a_named_pipes_dead_writer_is_not_joined_to_the_next_writers() {
    let rig = Rig::new();
    rustix::fs::mkfifoat(rustix::fs::CWD, rig.path("rows"), rustix::fs::Mode::RWXU).unwrap();
    let (outlet, mut deliveries, _stop) = Outlet::new();
    let start = Start { declaration: Declaration::default(), saved: rig.spool.saved(), folder: rig.path("") };
    tokio::spawn(Source::Follow(rig.path("rows")).run(start, outlet));
    let mut values = Vec::new();
    for (text, last) in [("1.25\n1", "1.25"), ("1.27\n1.28\n", "1.28")] {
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
            let about = reads.next(1, Joint::PipeOpened, crate::watch::Arrival::now());
            rows.append(reads.decode(Read { about, bytes: part.into(), is_damaged: false }).rows);
        }
        assert_eq!((rows.rows.len(), rows.skipped.len(), rows.losses.len()), (0, 1, 1), "{parts:?}");
    }
}
