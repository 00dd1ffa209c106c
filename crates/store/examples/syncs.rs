//! Measures ways to lay out a journal, with many writers syncing on one disk at once.
//!
//! `cargo run --release -p tidewatch-store --example syncs -- EMPTY_FOLDER WRITERS`

use std::error::Error;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

/// A node of the full valley: twelve syncs a second, which hold all its readings between them.
static BATCH: [u8; 17_408] = [1; _];
const PERIOD: Duration = Duration::from_micros(83_333);
const SYNCS: u32 = 48;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Layout {
    /// The file grows with each batch.
    Appended,
    /// The file has its size, but no blocks yet: a segment's first use.
    Sparse,
    /// The file has been written before: a segment's every later use.
    Recycled,
    /// As the store does it, with an unsynced mark in another file.
    RecycledWithMark,
    /// With a mark that is synced too, so that no power cut could make it lag.
    RecycledWithSyncedMark,
}

fn main() -> Result<(), Box<dyn Error>> {
    use Layout::*;
    let mut arguments = std::env::args().skip(1);
    let folder = arguments.next().ok_or("give an empty folder")?;
    let writers: u32 = arguments.next().ok_or("give a number of writers")?.parse()?;
    fs::create_dir_all(&folder)?;
    for layout in [Appended, Sparse, Recycled, RecycledWithMark, RecycledWithSyncedMark] {
        let files =
            (0..writers).map(|_| prepare(Path::new(&folder), layout)).collect::<io::Result<Vec<_>>>()?;
        let start = Instant::now() + Duration::from_millis(500);
        let spawn =
            |(writer, files)| thread::spawn(move || run(files, layout, start + PERIOD * writer / writers));
        let mut waits = Vec::new();
        for writer in (0..).zip(files).map(spawn).collect::<Vec<_>>() {
            waits.extend(writer.join().map_err(|_| "a writer panicked")??);
        }
        waits.sort();
        let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
        println!("{layout:?}: p50 {p50:.2?}, p99 {p99:.2?}");
    }
    Ok(())
}

/// A segment and a mark, which vanish when closed.
fn prepare(folder: &Path, layout: Layout) -> io::Result<[File; 2]> {
    let (segment, mark) = (tempfile::tempfile_in(folder)?, tempfile::tempfile_in(folder)?);
    match layout {
        Layout::Appended => {}
        Layout::Sparse => segment.set_len(u64::from(SYNCS) * BATCH.len() as u64)?,
        _ => (0..SYNCS).try_for_each(|batch| write_batch(&segment, batch))?,
    }
    mark.write_all_at(&[0; 12], 0)?;
    segment.sync_all()?;
    Ok([segment, mark])
}

fn run([segment, mark]: [File; 2], layout: Layout, start: Instant) -> io::Result<Vec<Duration>> {
    let sync = |batch| {
        thread::sleep((start + PERIOD * batch).saturating_duration_since(Instant::now()));
        let began = Instant::now();
        write_batch(&segment, batch)?;
        segment.sync_data()?;
        if matches!(layout, Layout::RecycledWithMark | Layout::RecycledWithSyncedMark) {
            mark.write_all_at(&[batch as u8; 12], 0)?;
        }
        if layout == Layout::RecycledWithSyncedMark {
            mark.sync_data()?;
        }
        Ok(began.elapsed())
    };
    (0..SYNCS).map(sync).collect()
}

fn write_batch(segment: &File, batch: u32) -> io::Result<()> {
    segment.write_all_at(&BATCH, u64::from(batch) * BATCH.len() as u64)
}
