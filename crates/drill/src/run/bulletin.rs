//! How the machines of a drill stay in step with none in charge.
//!
//! Each publishes notes of what it sees, as lines of JSON, to whoever connects, and reads nothing from
//! them. All write their notes at the same points of the same plan. So each can read everyone's nth
//! note, and draw the same conclusion by itself.

use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::interrupt::Interrupt;
use super::machines::Machines;

/// The longest wait for another machine, which may be reading long logs.
const PATIENCE: Duration = Duration::from_secs(600);
/// The longest wait for another machine to appear.
const CONNECT_PATIENCE: Duration = Duration::from_secs(180);
/// How long one try may block.
const TRY: Duration = Duration::from_millis(250);
/// Readers beyond the drill's own machines that are served.
const SPARE_READERS_MAX: usize = 64;

/// This machine's notes, and a place in everyone's.
pub(super) struct Bulletin {
    board: Arc<Mutex<Board>>,
    /// From every machine, this one included. Empty if it is alone.
    feeds: Vec<(SocketAddr, BufReader<TcpStream>)>,
    interrupt: Interrupt,
}

#[derive(Default)]
struct Board {
    notes: Vec<u8>,
    readers: Vec<TcpStream>,
}

impl Bulletin {
    /// Starts publishing, and waits until every other machine does.
    pub(super) fn join(machines: &Machines, interrupt: Interrupt) -> Result<Self> {
        let board = Arc::<Mutex<Board>>::default();
        if let Some(own) = machines.hosts().get(machines.index()) {
            let address = machines.listen_at(own.port());
            let listener =
                TcpListener::bind(address).with_context(|| format!("cannot listen at {address}"))?;
            let (board, readers_max) = (board.clone(), machines.count() + SPARE_READERS_MAX);
            thread::spawn(move || {
                for reader in listener.incoming().flatten().take(readers_max) {
                    board.lock().unwrap_or_else(PoisonError::into_inner).admit(reader).ok();
                }
            });
        }
        let feeds =
            machines.hosts().iter().map(|&host| Ok((host, BufReader::new(connect(host, &interrupt)?))));
        Ok(Self { board, feeds: feeds.collect::<Result<_>>()?, interrupt })
    }

    /// Publishes a note, and returns every machine's, in their order, once all have written theirs.
    pub(super) fn exchange<T: Serialize + DeserializeOwned>(&mut self, note: T) -> Result<Vec<T>> {
        if self.feeds.is_empty() {
            return Ok(vec![note]);
        }
        let line = serde_json::to_string(&note)? + "\n";
        self.board.lock().unwrap_or_else(PoisonError::into_inner).publish(line.as_bytes());
        let notes = self.feeds.iter_mut().map(|(host, feed)| {
            read_note(feed, &self.interrupt)
                .with_context(|| format!("while waiting for the machine at {host}"))
        });
        notes.collect()
    }
}

impl Board {
    fn admit(&mut self, mut reader: TcpStream) -> std::io::Result<()> {
        reader.set_nodelay(true)?;
        reader.set_write_timeout(Some(TRY))?;
        reader.write_all(&self.notes)?;
        self.readers.push(reader);
        Ok(())
    }

    fn publish(&mut self, line: &[u8]) {
        self.notes.extend_from_slice(line);
        self.readers.retain_mut(|reader| reader.write_all(line).is_ok());
    }
}

fn connect(host: SocketAddr, interrupt: &Interrupt) -> Result<TcpStream> {
    let began = Instant::now();
    loop {
        match TcpStream::connect_timeout(&host, 8 * TRY) {
            Ok(stream) => return Ok(stream.set_read_timeout(Some(TRY)).map(|()| stream)?),
            Err(error) if began.elapsed() > CONNECT_PATIENCE => bail!("no drill answers at {host}: {error}"),
            Err(_) => interrupt.sleep(TRY)?,
        }
    }
}

fn read_note<T: DeserializeOwned>(feed: &mut impl BufRead, interrupt: &Interrupt) -> Result<T> {
    let (began, mut line) = (Instant::now(), Vec::new());
    while !line.ends_with(b"\n") {
        match feed.read_until(b'\n', &mut line) {
            Ok(count) => ensure!(count > 0, "it has left the drill"),
            Err(error) if error.kind() == ErrorKind::WouldBlock => interrupt.check()?,
            Err(error) => return Err(error.into()),
        }
        ensure!(began.elapsed() < PATIENCE, "it has fallen silent");
    }
    serde_json::from_slice(&line).context("it is out of step")
}
