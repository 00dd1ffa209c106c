//! A regular file that is read to its end, and may be given again.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::path::PathBuf;

use super::cursor::{Cursor, FilePlace, Place, input_id, modified};
use super::file::{BATCH_ROWS, Next, OpenFile, begins_with, read_at, read_last};
use super::glance::Glance;
use super::lines::Lines;
use super::tally::take_up;
use super::{Outlet, name_of};
use crate::decode::{Declaration, Lost, Missing};
use crate::delivery::{Delivery, Message, Progress, Rows, Saved};
use crate::{Notice, blocking};

const MAY_BE_NEW: &str = "begins with rows without times that are logged already, which are not read again: \
                          add --growing if it only grows, or give it on standard input if they are new";

const MAY_BE_OLD: &str = "begins with as many equal rows without times as it had before, which are logged as new ones: \
                          add --growing if it only grows, or give it on standard input if they are new";

/// Reads a file that may have been added to or written anew. Standard input has no `path`.
pub(super) async fn read_once(
    file: File,
    path: Option<PathBuf>,
    declaration: Declaration,
    saved: Saved,
    outlet: Outlet,
) -> io::Result<()> {
    let input = name_of(&file).map_or_else(rand::random, |name| input_id(&name.to_string_lossy()));
    let mut lines = Lines::after(declaration.clone(), &saved);
    lines.begin();
    // A driver's file is a new measurement each time that it is read, and shows that by a false length.
    let length = file.metadata()?.len();
    if length == 0 || read_at(&file, length - 1, 1)?.is_empty() {
        let (bytes, mut rows) = (blocking(move || read_at(&file, 0, 1 << 20)).await?, Rows::default());
        read_last(&mut lines, &bytes, &mut rows);
        let progress = Progress { decoder: Some(lines.decoder.state()), ..Progress::default() };
        outlet.send(Delivery::Message(Message::new(rows, progress))).await;
        return Ok(());
    }
    let is_named = path.is_some();
    let (mut open, held);
    (open, lines, held) = blocking(move || {
        let Some(cursor @ Cursor { place: Place::File(place), .. }) = &Cursor::of(input, &saved) else {
            return afresh(file, lines, Holds::No);
        };
        let mut resumed = Lines::at(declaration, cursor, &saved);
        match holds(&file, place, &resumed, is_named)? {
            Holds::No if is_named => match take_up(&file, &mut resumed)? {
                Some(open) => Ok((open, resumed, Holds::No)),
                None => afresh(file, lines, Holds::No),
            },
            held @ (Holds::No | Holds::Unlikely | Holds::ToReadAgain(_)) => afresh(file, lines, held),
            holds => Ok((OpenFile::resume(file, place.clone(), &mut resumed)?, resumed, holds)),
        }
    })
    .await?;
    if let Some(path) = path.filter(|_| matches!(held, Holds::Likely | Holds::Unlikely)) {
        outlet.tell(Notice::Unsure(path, if held == Holds::Likely { MAY_BE_NEW } else { MAY_BE_OLD })).await;
        let rows =
            Rows { losses: vec![Lost { after: 0, time_ms: None, what: Missing::Value }], ..Rows::default() };
        outlet.send(Delivery::Message(Message::new(rows, open.progress(input, &lines)))).await;
    }
    if lines.line.count > 0 {
        outlet.tell(Notice::Resumed(lines.line.count)).await;
    }
    // So that no read has both old rows and new ones.
    if let Holds::ToReadAgain(end) = held {
        open.end = end;
    }
    while outlet.unless_stopped(outlet.ahead_at_most(BATCH_ROWS)).await.is_some() {
        let is_read_again = matches!(held, Holds::ToReadAgain(end) if open.place.position < end);
        let are_first = open.place.position == open.place.start;
        let step;
        (step, open, lines) = blocking(move || {
            let step = open.next(&mut lines).and_then(|next| match next {
                Next::Rows(rows) => Ok((rows, false)),
                Next::End if std::mem::replace(&mut open.end, u64::MAX) != u64::MAX => {
                    Ok((Rows::default(), false))
                }
                Next::End => Ok((open.finish(&mut lines)?, true)),
                Next::Changed => Err(io::Error::other("the file was written anew while it was being read")),
            });
            (step, open, lines)
        })
        .await;
        let (mut rows, has_ended) = step?;
        (rows.is_read_again, rows.are_first) = (is_read_again, are_first);
        outlet.send(Delivery::Message(Message::new(rows, open.progress(input, &lines)))).await;
        if has_ended {
            // Whoever shares this opening of the file expects it to be read. The cursor holds until all is saved.
            (&open.file).seek(SeekFrom::Start(open.place.position))?;
            open.place.is_saved = true;
            outlet.send(Delivery::OnceSaved(open.progress(input, &lines))).await;
            break;
        }
    }
    Ok(())
}

fn afresh(mut file: File, lines: Lines, held: Holds) -> io::Result<(OpenFile, Lines, Holds)> {
    let offset = file.stream_position()?;
    Ok((OpenFile::from(file, offset)?, lines, held))
}

/// Whether the rows before a place are to be passed over.
#[derive(PartialEq)]
enum Holds {
    Surely,
    /// They may also be new ones, which look just alike.
    Likely,
    /// They are taken for new tips, but may also be the old ones.
    Unlikely,
    /// They are the same up to this offset, but may give more now.
    ToReadAgain(u64),
    No,
}

/// Rows without times on standard input are new each time that all was saved, as they are in a pipe.
fn holds(mut file: &File, place: &FilePlace, lines: &Lines, is_named: bool) -> io::Result<Holds> {
    let (offset, found) = (file.stream_position()?, file.metadata()?);
    let has_longer_row =
        place.lacks_newline && !matches!(read_at(file, place.position, 1)?[..], [] | [b'\n' | b'\r' | 0]);
    let is_unchanged = place.identity.is_of(&found) && place.modified == modified(&found);
    let is_shared = offset > place.start && offset <= place.position;
    // Dated rows can be read again for what they may give now, and none is doubled.
    let has_more_to_give = place.has_refused && (place.is_saved || !is_unchanged) || lines.is_declared_anew;
    Ok(if offset > place.position || has_longer_row || !begins_with(file, place)? {
        Holds::No
    } else if is_shared
        || if place.has_undated { is_unchanged && (is_named || !place.is_saved) } else { !has_more_to_give }
    {
        Holds::Surely
    } else if is_named && place.has_undated && !Glance::up_to(place.position, file, lines)?.are_equal() {
        Holds::Likely
    } else if is_named
        && found.len() > place.position
        && Glance::up_to(place.position, file, lines)?.are_equal_rain()
    {
        Holds::Unlikely
    } else if lines.is_declared_anew {
        Holds::ToReadAgain(place.position)
    } else {
        Holds::No
    })
}
