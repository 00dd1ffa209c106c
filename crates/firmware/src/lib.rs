//! A gauge for a microcontroller: it signs, numbers, retries and checks receipts, with no operating system and no heap.
//!
//! The firmware supplies a clock, a UDP socket and a [`Spool`]. It calls [`Gauge::record`] with each reading,
//! [`Gauge::receive`] with each datagram, and [`Gauge::poll`] after either and at [`Gauge::deadline`].
//! `docs/coap.md` describes the datagrams and the retries.

#![no_std]

mod coap;
mod entry;
mod receipt;
mod retry;

use core::time::Duration;

use ed25519_dalek::SigningKey;

use self::coap::{Answer, Request};
pub use self::entry::{ENTRY_BYTES_MAX, Entry, Measurement};
pub use self::receipt::{Valley, VoteKey, expand_key};
use self::retry::Retry;

/// The longest request.
pub const REQUEST_BYTES_MAX: usize = 1152;

/// Where a gauge keeps its entries, and with them its number, across a power cut.
pub trait Spool {
    /// The number of the last entry that was appended, or 0. It must never go back, even once that entry is released.
    fn last(&self) -> u64;

    /// Stores the entry numbered `last() + 1`. Returns true, and advances `last`, only once it would survive a power cut.
    fn append(&mut self, entry: &Entry) -> bool;

    /// An entry that has not been released. `None` if it is damaged: the gauge then signs a gap in its place.
    fn read(&self, number: u64) -> Option<Entry>;

    /// The number up to which entries have been released, or 0. If a power cut sets it back, they are sent again.
    fn released(&self) -> u64;

    /// Entries up to this number are needed no longer.
    fn release(&mut self, number: u64);
}

/// One sensor, and its way to the nodes. Times are from any clock that does not go back.
pub struct Gauge<'a, S> {
    valley: Valley<'a>,
    sensor: u32,
    key: SigningKey,
    spool: S,
    retry: Retry,
    /// The message ID of the last request, and the number of its last entry. A repeat keeps its ID.
    id: u16,
    asked: u64,
    /// What the present node wants as proof of the gauge's address.
    echo: Option<coap::Echo>,
}

/// Why a reading was not recorded. It has used up no number.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Unrecorded {
    /// A reading holds 1 to 16 measurements.
    Count,
    /// The spool did not store it.
    Spool,
}

/// What a verified receipt has shown.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Settled {
    /// The entries up to this number are saved.
    Saved(u64),
    /// The log holds something else for this number, and perhaps for the ones just before. So the spool is an old
    /// copy, or the key is in use elsewhere. Those entries are released, and cannot be saved under their numbers.
    Taken(u64),
}

impl<'a, S: Spool> Gauge<'a, S> {
    /// A gauge that knows the addresses of `nodes` nodes, and starts with the first. `seed` should be new at each start.
    pub fn new(valley: Valley<'a>, sensor: u32, secret: &[u8; 32], spool: S, nodes: u16, seed: u64) -> Self {
        let (key, retry) = (SigningKey::from_bytes(secret), Retry::new(nodes, seed));
        Self { valley, sensor, key, spool, retry, id: seed as u16, asked: 0, echo: None }
    }

    /// Signs the next reading, stores it, and returns its number. Nothing is ever sent but from the spool.
    pub fn record(&mut self, time_ms: u64, measurements: &[Measurement]) -> Result<u64, Unrecorded> {
        let number = self.spool.last() + 1;
        let entry = Entry::reading(self.sensor, number, time_ms, measurements).ok_or(Unrecorded::Count)?;
        let entry = entry.signed(&self.key, &self.valley.network);
        self.spool.append(&entry).then_some(number).ok_or(Unrecorded::Spool)
    }

    /// If a request is due, writes it, and returns which of the nodes it is for and its length.
    pub fn poll(&mut self, now: Duration, datagram: &mut [u8; REQUEST_BYTES_MAX]) -> Option<(u16, usize)> {
        let (first, last) = (self.spool.released() + 1, self.spool.last());
        if first > last || now < self.retry.deadline() {
            return None;
        }
        let has_moved = self.retry.send(now);
        self.echo = self.echo.filter(|_| !has_moved);
        let mut request = Request::new(datagram, self.echo);
        let asked = (first..=last).take_while(|&number| request.push(&self.entry(number))).last()?;
        if core::mem::replace(&mut self.asked, asked) != asked || has_moved {
            self.id = self.id.wrapping_add(1);
        }
        Some((self.retry.node(), request.finish(self.id, asked as u8)))
    }

    /// When to poll next if nothing else happens. `None` once all is saved.
    pub fn deadline(&self) -> Option<Duration> {
        (self.spool.released() < self.spool.last()).then(|| self.retry.deadline())
    }

    /// Takes a datagram from one of the nodes. Checking a receipt takes two pairings, which is long on a microcontroller.
    pub fn receive(&mut self, now: Duration, node: u16, datagram: &[u8]) -> Option<Settled> {
        let (token, echo, answer) = coap::parse(datagram).filter(|_| self.retry.is_listening_to(node))?;
        // The token is the last byte of the number that was asked about.
        let released = self.spool.released();
        let number = released + u64::from(token.wrapping_sub(released as u8));
        if number == released || number > self.asked {
            return None;
        }
        let had_echo = self.echo.is_some();
        self.echo = echo.or(self.echo);
        match answer {
            Answer::Waiting => {}
            Answer::Challenge => {
                self.id = self.id.wrapping_add(1);
                // Only once for each node, or a liar could make the gauge spin.
                if !had_echo {
                    self.retry.hasten(now);
                }
            }
            Answer::Refused => self.retry.leave(now),
            Answer::Proof(logged, proof) => return self.settle(now, number, logged, proof),
        }
        None
    }

    /// The spool, for the firmware's own use.
    pub fn spool(&self) -> &S {
        &self.spool
    }

    fn settle(&mut self, now: Duration, number: u64, logged: Option<Entry>, proof: &[u8]) -> Option<Settled> {
        let own = self.entry(number);
        let logged = logged.as_ref().unwrap_or(&own);
        if !logged.holds(self.sensor, number) || !self.valley.verify(logged, proof) {
            self.retry.leave(now);
            return None;
        }
        self.spool.release(number);
        self.retry.succeed();
        // A gap stands for an entry that the spool has lost, and that may have got through after all.
        let is_own = own.is_gap() || logged.payload() == own.payload();
        Some(if is_own { Settled::Saved(number) } else { Settled::Taken(number) })
    }

    fn entry(&self, number: u64) -> Entry {
        let gap = || Entry::gap(self.sensor, number).signed(&self.key, &self.valley.network);
        self.spool.read(number).unwrap_or_else(gap)
    }
}
