//! The file that keeps what the gauges have left of their allowances.
//!
//! It is never synced, and a damaged one is ignored: without it, each gauge only gets a day's allowance anew.

use std::path::Path;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::{fs, io, thread};

use borsh::BorshDeserialize;
use tidewatch_protocol::Books;

const FILE: &str = "allowances";

pub(crate) struct Bookkeeper {
    pub(crate) books: Books,
    writer: SyncSender<Books>,
}

impl Bookkeeper {
    pub(crate) fn open(folder: &Path) -> io::Result<Self> {
        let (path, (writer, unwritten)) = (folder.join(FILE), sync_channel(1));
        let books = read(&path).unwrap_or_default();
        let write_all = move || unwritten.iter().for_each(|books| _ = write(&path, &books));
        thread::Builder::new().name("books".into()).spawn(write_all)?;
        Ok(Self { books, writer })
    }

    pub(crate) fn keep(&mut self, books: Books) {
        // A disk that hangs must not hold up the protocol.
        _ = self.writer.try_send(books.clone());
        self.books = books;
    }
}

fn read(path: &Path) -> Option<Books> {
    let bytes = fs::read(path).ok()?;
    let (_, body) =
        bytes.split_first_chunk().filter(|(hash, body)| blake3::hash(body).as_bytes() == *hash)?;
    // Earlier books end before the list of arrears.
    Books::deserialize(&mut [body, &0u32.to_le_bytes()].concat().as_slice()).ok()
}

fn write(path: &Path, books: &Books) -> io::Result<()> {
    let (body, draft) = (borsh::to_vec(books)?, path.with_extension("part"));
    fs::write(&draft, [blake3::hash(&body).as_bytes(), &body[..]].concat())?;
    fs::rename(draft, path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn books_from_before_there_were_arrears_are_read() {
        let (file, reach) = (tempfile::NamedTempFile::new().unwrap(), ([1u8; 4], Some(20u32), 481u64));
        let body = borsh::to_vec(&(1_800_000_000_000u64, vec![reach])).unwrap();
        fs::write(&file, [blake3::hash(&body).as_bytes(), &body[..]].concat()).unwrap();
        assert!(borsh::to_vec(&read(file.path()).unwrap()).unwrap().starts_with(&body));
    }
}
