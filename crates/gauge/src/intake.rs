//! The way from a source into the spool, on which each sample is stored once.

use super::source::{Delivery, Key, Message, Rows};
use super::spool::{Changes, is_full, skipped, unnumbered};
use super::{Error, Gauge, Notice};

/// Messages share a sync until they have this many rows. A disk that is nearly full may have room for no more.
const BATCH_ROWS: usize = 2048;

impl Gauge {
    /// Stores what is held, and only then lets the source acknowledge it. What cannot be stored stays held.
    pub(super) fn take(&mut self) -> Result<(), Error> {
        self.with_room(Self::take_once)
    }

    /// Tries again if the disk is full, and skipped rows have room to give back.
    pub(super) fn with_room(&mut self, write: impl Fn(&mut Self) -> Result<(), Error>) -> Result<(), Error> {
        match write(self) {
            Err(Error::Spool(error)) if is_full(&error) && self.skipped.give_room() => write(self),
            result => result,
        }
    }

    fn take_once(&mut self) -> Result<(), Error> {
        self.keep_skipped()?;
        if self.spool.is_new() {
            return self.put_aside();
        }
        if self.unnumbered > 0 {
            self.number_what_was_put_aside()?;
        }
        while !self.held.is_empty() {
            let mut held = std::mem::take(&mut self.held);
            let count = batch_length(&held);
            let outcome = self.store(&held[..count]).and_then(|()| self.report(held.drain(..count)));
            self.held = held;
            outcome?;
        }
        Ok(())
    }

    /// Writes down the rows that will not be signed. Like any other, they stay held while the disk is full.
    fn keep_skipped(&mut self) -> Result<(), Error> {
        let first =
            self.held.iter().filter_map(message).filter(|message| !self.spool.has_met(message.origin));
        let lines = String::from_iter(first.map(|message| message.rows.kept.as_str()));
        self.keep(&lines)?;
        for delivery in &mut self.held {
            if let Delivery::Message(message) = delivery {
                message.rows.kept.clear();
            }
        }
        Ok(())
    }

    fn keep(&mut self, lines: &str) -> Result<(), Error> {
        if lines.is_empty() {
            return Ok(());
        }
        let path = |name| self.spool.folder().join(name);
        let (file, notice) = match self.skipped.append(lines) {
            Ok(name) => (Some(name), Notice::Kept(path(name))),
            Err(error) if is_full(&error) => return Err(error.into()),
            Err(error) => (None, Notice::NotKept(path(skipped::FILE), error.to_string())),
        };
        if self.keeps_skipped.replace(file) != Some(file) {
            (self.tell)(notice);
        }
        Ok(())
    }

    /// Keeps on disk, without numbers, whatever no broker keeps.
    fn put_aside(&mut self) -> Result<(), Error> {
        self.held.retain(|delivery| {
            let key = message(delivery).and_then(|message| message.origin).map(|origin| origin.key);
            !matches!(key, Some(Key::Packet(_)))
        });
        let messages =
            self.held.iter().filter_map(message).map(|message| (message.origin, &message.rows.samples));
        unnumbered::append(self.spool.folder(), messages.clone())?;
        self.unnumbered += messages.map(|(_, samples)| samples.len() as u64).sum::<u64>();
        let held = std::mem::take(&mut self.held);
        self.report(held.into_iter())
    }

    fn number_what_was_put_aside(&mut self) -> Result<(), Error> {
        let mut waiting = unnumbered::Unnumbered::open(self.spool.folder())?;
        let deliveries = Vec::from_iter(waiting.messages.iter().cloned().map(|(origin, samples)| {
            let rows = Rows { samples, ..Rows::default() };
            Delivery::Message(Message { origin: Some(origin), rows, stored: Box::new(|| ()) })
        }));
        let mut rest = &deliveries[..];
        while !rest.is_empty() {
            let (batch, later) = rest.split_at(batch_length(rest));
            self.store(batch)?;
            rest = later;
        }
        for rows in std::mem::take(&mut waiting.damage) {
            self.keep(&rows.kept)?;
            rows.skipped.into_iter().for_each(&mut self.tell);
        }
        waiting.remove(self.spool.folder())?;
        self.unnumbered = 0;
        Ok(())
    }

    /// Signs and stores those samples that are not in the spool already.
    fn store(&mut self, deliveries: &[Delivery]) -> Result<(), Error> {
        let (mut entries, mut changes) = (Vec::new(), Changes::default());
        for delivery in deliveries {
            match delivery {
                Delivery::Message(Message { origin, rows, .. }) => {
                    let (places, before) =
                        (self.spool.missing(&changes, *origin, rows.samples.len()), entries.len());
                    for &place in &places {
                        let number = self.spool.next_number() + entries.len() as u64;
                        entries.push(self.sign_sample(&rows.samples[place], number)?);
                    }
                    if let Some(origin) = origin {
                        changes.mark(*origin, &places, &entries[before..]);
                    }
                }
                Delivery::Forget(is_past) => self.spool.forget(&mut changes, is_past),
                Delivery::Notice(_) | Delivery::Failed(_) => {}
            }
        }
        Ok(self.spool.append_marked(&entries, changes)?)
    }

    /// Tells the source and the operator of deliveries that are on disk.
    fn report(&mut self, deliveries: impl Iterator<Item = Delivery>) -> Result<(), Error> {
        for delivery in deliveries {
            match delivery {
                Delivery::Message(message) => {
                    (message.stored)();
                    message.rows.skipped.into_iter().for_each(&mut self.tell);
                }
                Delivery::Notice(notice) => (self.tell)(notice),
                Delivery::Forget(_) => {}
                Delivery::Failed(why) => return Err(Error::Source(why)),
            }
        }
        Ok(())
    }
}

fn message(delivery: &Delivery) -> Option<&Message> {
    match delivery {
        Delivery::Message(message) => Some(message),
        _ => None,
    }
}

fn batch_length(deliveries: &[Delivery]) -> usize {
    let mut rows = 0;
    let is_enough = |delivery| {
        rows += message(delivery).map_or(0, |message| message.rows.samples.len());
        rows >= BATCH_ROWS
    };
    deliveries.iter().position(is_enough).map_or(deliveries.len(), |last| last + 1)
}
