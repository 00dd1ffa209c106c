//! How the machines of a drill stay in step with none in charge.
//!
//! Each publishes notes of what it sees, as lines of JSON, to whoever connects, and reads nothing from
//! them. All write their notes at the same points of the same plan. So each can read everyone's nth
//! note, and draw the same conclusion by itself. Changes of the roster keep their own time, so they have a topic of their own.

use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::net::{Shutdown, shutdown};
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
const TOPICS: [char; 2] = ['a', 'b'];

/// This machine's notes on one topic, and a place in everyone's.
pub(super) struct Bulletin {
    /// The first character of its lines.
    topic: char,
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
    /// Starts publishing, and waits until every other machine does, on the same `terms`. Returns one for each topic.
    ///
    /// It then stops listening. Machines end at different times, and one that has begun the next drill must not join this one.
    pub(super) fn join(machines: &Machines, terms: &str, interrupt: Interrupt) -> Result<[Self; 2]> {
        let board = Arc::<Mutex<Board>>::default();
        let listen = |own: &SocketAddr| {
            let address = machines.listen_at(own.port());
            TcpListener::bind(address).with_context(|| format!("cannot listen at {address}"))
        };
        let listener = machines.hosts().get(machines.index()).map(listen).transpose()?;
        if let Some(listener) = listener.as_ref().map(TcpListener::try_clone).transpose()? {
            let (board, readers_max) = (board.clone(), TOPICS.len() * machines.count() + SPARE_READERS_MAX);
            thread::spawn(move || {
                for reader in listener.incoming().take(readers_max).flatten() {
                    board.lock().unwrap_or_else(PoisonError::into_inner).admit(reader).ok();
                }
            });
        }
        let open = |topic| -> Result<Self> {
            let feeds =
                machines.hosts().iter().map(|&host| Ok((host, BufReader::new(connect(host, &interrupt)?))));
            Ok(Self {
                topic,
                board: board.clone(),
                feeds: feeds.collect::<Result<_>>()?,
                interrupt: interrupt.clone(),
            })
        };
        let mut topics = [open(TOPICS[0])?, open(TOPICS[1])?];
        for topic in &mut topics {
            if let Some(other) = topic.exchange(terms.to_owned())?.iter().position(|theirs| theirs != terms) {
                bail!("machine {other} was given another scenario, or another list of hosts");
            }
        }
        // A machine writes this note only once it has been admitted everywhere.
        topics[0].exchange(())?;
        listener.map(|listener| shutdown(listener, Shutdown::Both)).transpose()?;
        Ok(topics)
    }

    /// Publishes a note, and returns every machine's, in their order, once all have written theirs.
    pub(super) fn exchange<T: Serialize + DeserializeOwned>(&mut self, note: T) -> Result<Vec<T>> {
        if self.feeds.is_empty() {
            return Ok(vec![note]);
        }
        let line = format!("{}{}\n", self.topic, serde_json::to_string(&note)?);
        self.board.lock().unwrap_or_else(PoisonError::into_inner).publish(line.as_bytes());
        let notes = self.feeds.iter_mut().map(|(host, feed)| {
            read_note(feed, self.topic, &self.interrupt)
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

fn read_note<T: DeserializeOwned>(feed: &mut impl BufRead, topic: char, interrupt: &Interrupt) -> Result<T> {
    let (began, mut line) = (Instant::now(), Vec::new());
    while !line.ends_with(b"\n") {
        match feed.read_until(b'\n', &mut line) {
            Ok(0) => bail!("it has left the drill"),
            Ok(_) if line.ends_with(b"\n") && char::from(line[0]) != topic => line.clear(),
            Ok(_) => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => interrupt.check()?,
            Err(error) => return Err(error.into()),
        }
        ensure!(began.elapsed() < PATIENCE, "it has fallen silent");
    }
    serde_json::from_slice(&line[1..]).context("it is out of step")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_that_begins_the_next_drill_waits_for_one_that_is_still_ending_the_last() {
        let hosts =
            Vec::from_iter(tidewatch_node::free_addresses(2).unwrap().iter().map(SocketAddr::to_string));
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let interrupt = Interrupt::listen(&runtime).unwrap();
        let machine = |index: usize| {
            let machines = Machines::among(&hosts, index, 4).unwrap();
            for drill in ["first", "second"] {
                let [mut plan, mut changes] = Bulletin::join(&machines, drill, interrupt.clone()).unwrap();
                assert_eq!(changes.exchange(index).unwrap(), [0, 1]);
                assert_eq!(plan.exchange(drill.to_owned()).unwrap(), [drill; 2]);
                thread::sleep(TRY * index as u32);
            }
        };
        thread::scope(|scope| {
            [0, 1].map(|index| scope.spawn(move || machine(index))).map(|it| it.join().unwrap())
        });
    }
}
