//! A regular file that is read to its end, and may be given again.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::path::Path;

use super::cursor::{Cursor, Line, Place, input_id};
use super::file::{BATCH_ROWS, Next, OpenFile, begins_with};
use super::lines::Lines;
use super::past::Divided;
use super::{Outlet, name_of};
use crate::arrival::{Age, Arrival};
use crate::decode::{Declaration, Stretches};
use crate::delivery::{Delivery, Message, Progress, Rows, Saved};
use crate::source::read_at::read_at;
use crate::{Notice, blocking, encode, now_ms};

/// No cursor of an input begins with it.
const STRETCHES: u8 = 0xfd;

/// A driver's file is a new measurement each time that it is read, and shows that by a false length.
pub(super) fn is_drivers(file: &File) -> io::Result<bool> {
    let length = file.metadata()?.len();
    Ok(length == 0 || read_at(file, length - 1, 1)?.is_empty())
}

pub(super) async fn read_driver(
    file: File,
    declaration: Declaration,
    saved: Saved,
    outlet: Outlet,
) -> io::Result<()> {
    let (bytes, mut rows) = (blocking(move || read_at(&file, 0, 1 << 20)).await?, Rows::default());
    let mut lines = Lines::after(declaration, &saved);
    lines.begin();
    lines.read_last(&bytes, Arrival::now(Age::Live), &mut rows);
    lines.end(&mut rows);
    let progress = Progress { decoder: Some(lines.decoder.state()), ..Progress::default() };
    outlet.send(Delivery::Message(Message::new(rows, progress))).await;
    Ok(())
}

pub(super) async fn read_once(
    file: File,
    declaration: Declaration,
    saved: Saved,
    outlet: Outlet,
) -> io::Result<()> {
    let input = name_of(&file).map_or_else(rand::random, |name| input_id(&name.to_string_lossy()));
    let (open, lines) = blocking(move || take_up(file, input, declaration, &saved)).await?;
    read_on(open, lines, outlet, |rows, open, lines| {
        vec![Delivery::Message(Message::new(rows, open.progress(input, lines)))]
    })
    .await
}

/// Old records are held to the gauge's station, and change nothing that is kept of its live input, such as a counter's last total.
pub(super) async fn import(
    path: &Path,
    declaration: Declaration,
    saved: Saved,
    outlet: Outlet,
) -> io::Result<()> {
    let path = path.to_owned();
    let open = move || match path.metadata()?.is_file() {
        true => OpenFile::from(File::open(path)?, 0),
        false => Err(io::Error::other("an import must be a regular file, so write it to one first")),
    };
    let (mut decoder, _) = saved.decoder_for(declaration.clone());
    decoder.forget_counters();
    decoder.take_over_names(&saved.decoders());
    let mut lines = Lines::new(declaration, &decoder.state(), Line::default());
    lines.begin();
    let (mut has_told_counted, mut has_told_present) = (false, false);
    read_on(blocking(open).await?, lines, outlet, |mut rows, _, lines| {
        let mut progress = Progress::default();
        if rows.ends_input && lines.decoder.has_counter() {
            let key = input_id("the stretches of imports");
            let stored = saved.cursors.get(&key).and_then(|it| it.strip_prefix(&[STRETCHES]));
            let mut stretches: Stretches =
                stored.and_then(|it| borsh::from_slice(it).ok()).unwrap_or_default();
            rows.rows.extend(stretches.join(&lines.decoder, now_ms()));
            progress.cursor = Some((key, Some(encode(&(STRETCHES, stretches)))));
        }
        let Divided { old, mut present, counted } = saved.live.divide(rows, now_ms());
        let first = present.rows.first().map(|row| row.sample.time());
        let notices = [
            counted.filter(|_| !std::mem::replace(&mut has_told_counted, true)).map(Notice::Counted),
            first.filter(|_| !std::mem::replace(&mut has_told_present, true)).map(Notice::NotOld),
        ];
        present.ends_input = old.ends_input;
        let has_present =
            !present.rows.is_empty() || !present.losses.is_empty() || has_told_present && old.ends_input;
        let parts =
            has_present.then_some((present, Progress::default())).into_iter().chain([(old, progress)]);
        let messages = parts.map(|(rows, progress)| Delivery::Message(Message::new(rows, progress)));
        notices.into_iter().flatten().map(Delivery::Notice).chain(messages).collect()
    })
    .await
}

async fn read_on(
    mut open: OpenFile,
    mut lines: Lines,
    outlet: Outlet,
    mut deliveries: impl FnMut(Rows, &OpenFile, &Lines) -> Vec<Delivery>,
) -> io::Result<()> {
    if lines.line.count > 0 {
        outlet.tell(Notice::Resumed(lines.line.count)).await;
    }
    while outlet.unless_stopped(outlet.ahead_at_most(BATCH_ROWS)).await.is_some() {
        let next;
        (next, open, lines) = blocking(move || (open.next(&mut lines), open, lines)).await;
        let (rows, has_ended) = match next? {
            Next::Rows(rows) => (rows, false),
            Next::End => {
                let mut rows = open.last_row(&mut lines);
                lines.end(&mut rows);
                (rows, true)
            }
            Next::Changed => {
                return Err(io::Error::other("the file was written anew while it was being read"));
            }
        };
        for delivery in deliveries(rows, &open, &lines) {
            outlet.send(delivery).await;
        }
        if has_ended {
            // Whoever shares this opening of the file expects it to be read.
            (&open.file).seek(SeekFrom::Start(open.place.position + open.rest.len() as u64))?;
            break;
        }
    }
    Ok(())
}

/// Goes on behind the bytes that were read, unless they have changed or may give more now.
fn take_up(
    mut file: File,
    input: u64,
    declaration: Declaration,
    saved: &Saved,
) -> io::Result<(OpenFile, Lines)> {
    let offset = file.stream_position()?;
    if let Some(cursor @ Cursor { place: Place::File(place), .. }) = &Cursor::of(input, saved) {
        let mut lines = Lines::at(declaration.clone(), cursor, saved);
        // The last gauge has left its opening of the file there.
        let is_shared = offset > place.start;
        let may_give_more = place.has_refused || lines.is_declared_anew;
        if offset <= place.position && (is_shared || !may_give_more) && begins_with(&file, place)? {
            return Ok((OpenFile::resume(file, place.clone(), &mut lines)?, lines));
        }
    }
    let mut lines = Lines::after(declaration, saved);
    lines.begin();
    Ok((OpenFile::from(file, offset)?, lines))
}
