//! One gauge's letters, as its source. Its spool commits the place of the last together with its rows, so each counts once.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{oneshot, watch};

use super::letter::Letter;
use super::store::{Era, Place, Slot};
use crate::arrival::{Age, Arrival};
use crate::delivery::{Delivery, Message, Progress, Rows, Saved};
use crate::mqtt::{Decoding, KEEPS_NO_QOS_0};
use crate::source::{Outlet, input_id};
use crate::{Declaration, Notice, blocking, encode};

/// The most letters that are read for one commit.
const LETTERS_MAX: usize = 256;
/// The first byte of a [`Cursor`], which no other input's begins with.
const VERSION: u8 = 0xf0;

/// The messages that a [`Fleet`](super::Fleet) has made durable for one gauge, and that its spool has yet to store.
#[derive(Clone)]
pub struct Mailbox {
    gauge: String,
    filter: String,
    queue: watch::Sender<Queue>,
    /// When it was made, or its gauge last stored a letter. It is held while letters are read, released or moved.
    stored_at: Arc<Mutex<Instant>>,
    /// It has a receiver while the gauge is running, and holds whether its key was revoked at its last start.
    presence: watch::Sender<bool>,
}

#[derive(Default)]
struct Queue {
    /// It is known once all that earlier starts have left is in the queue.
    era: Option<Era>,
    slots: VecDeque<Slot>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Cursor {
    folder: u64,
    stored: Place,
    /// That of the device which the decoder knows, or empty.
    filter: String,
    /// Whether the last rows came at QoS 0.
    is_at_most_once: bool,
}

/// What a gauge makes of its letters.
struct Reader {
    gauge: String,
    cursor: Cursor,
    declaration: Declaration,
    decoding: Decoding,
    /// Whether no row has come since the last gap.
    is_behind_gap: bool,
}

impl Mailbox {
    pub(super) fn new(gauge: String, filter: String) -> Self {
        Self {
            gauge,
            filter,
            queue: watch::Sender::default(),
            stored_at: Arc::new(Mutex::new(Instant::now())),
            presence: watch::Sender::default(),
        }
    }

    pub(super) fn gauge(&self) -> &str {
        &self.gauge
    }

    /// Whether letters wait for a gauge that is not running, and is revoked or has stored none for so long.
    pub(super) fn is_absent(&self, patience: Duration) -> bool {
        let is_stale = || self.stored_at.try_lock().is_some_and(|at| at.elapsed() >= patience);
        self.presence.is_closed() && !self.look(VecDeque::is_empty) && (*self.presence.borrow() || is_stale())
    }

    pub(crate) fn note_revoked(&self, is_revoked: bool) {
        self.presence.send_replace(is_revoked);
    }

    /// Keeps the gauge from its letters.
    pub(super) fn lock(&self) -> MutexGuard<'_, Instant> {
        self.stored_at.lock()
    }

    pub(super) fn look<T>(&self, look: impl FnOnce(&VecDeque<Slot>) -> T) -> T {
        look(&self.queue.borrow().slots)
    }

    /// Releases these slots, under [the lock](Self::lock), and puts others in their place.
    pub(super) fn replace(&self, old: Range<usize>, new: Vec<Slot>) {
        let mut done = Vec::new();
        self.queue.send_modify(|Queue { slots, .. }| {
            done.extend(slots.drain(old.clone()));
            (old.start..).zip(new).for_each(|(at, slot)| slots.insert(at, slot));
        });
        done.into_iter().for_each(Slot::release);
    }

    /// The next letters, with their places.
    pub(super) fn read(&self) -> io::Result<Vec<(Place, Option<Letter>)>> {
        let _alone = self.lock();
        let front = self.look(|slots| Vec::from_iter(slots.iter().take(LETTERS_MAX).cloned()));
        front.into_iter().map(|slot| Ok((slot.place, slot.read()?))).collect()
    }

    /// Lets go of the letters up to this place.
    pub(super) fn release(&self, stored: Place) {
        let mut stored_at = self.lock();
        if let count @ 1.. = self.look(|slots| slots.partition_point(|it| it.place <= stored)) {
            self.replace(0..count, Vec::new());
            *stored_at = Instant::now();
        }
    }

    pub(super) fn push(&self, slot: Slot) {
        self.queue.send_modify(|queue| queue.slots.push_back(slot));
    }

    pub(super) fn open(&self, era: Era) {
        self.queue.send_modify(|queue| queue.era = Some(era));
    }

    pub(crate) async fn deliver(
        self,
        declaration: Declaration,
        saved: Saved,
        outlet: Outlet,
    ) -> io::Result<()> {
        let (_running, this) = (self.presence.subscribe(), Arc::new(self.clone()));
        let Some(era) = outlet.unless_stopped(self.wait_for(|queue| queue.era)).await else { return Ok(()) };
        let (mut reader, mut deliveries) = Reader::new(era, &self, declaration, &saved);
        while commit(deliveries, &outlet).await {
            let (mailbox, stored) = (this.clone(), reader.cursor.stored);
            blocking(move || mailbox.release(stored)).await;
            let filled = self.wait_for(|queue| queue.slots.front().map(drop));
            let (Some(()), mailbox) = (outlet.unless_stopped(filled).await, this.clone()) else { break };
            let letters = blocking(move || mailbox.read()).await;
            deliveries =
                letters?.into_iter().flat_map(|(place, letter)| reader.read(place, letter)).collect();
        }
        Ok(())
    }

    async fn wait_for<T>(&self, find: impl Fn(&Queue) -> Option<T>) -> T {
        let mut queue = self.queue.subscribe();
        loop {
            if let Some(found) = find(&queue.borrow_and_update()) {
                return found;
            }
            queue.changed().await.expect("this mailbox is a sender");
        }
    }
}

/// Whether all of these have been stored.
async fn commit(mut deliveries: Vec<Delivery>, outlet: &Outlet) -> bool {
    let (report, on_disk) = oneshot::channel();
    let last = Message::new(Rows::default(), Progress::default());
    deliveries.push(Delivery::Message(Message { stored: Box::new(|| _ = report.send(())), ..last }));
    let Ok(permits) = outlet.gauge.reserve_many(deliveries.len()).await else { return false };
    permits.zip(deliveries).for_each(|(permit, delivery)| permit.send(delivery));
    matches!(outlet.unless_stopped(on_disk).await, Some(Ok(())))
}

fn input() -> u64 {
    input_id("a fleet's mailbox")
}

impl Reader {
    /// With what must be stored first.
    fn new(era: Era, mailbox: &Mailbox, declaration: Declaration, saved: &Saved) -> (Self, Vec<Delivery>) {
        let kept: Option<Cursor> =
            saved.cursors.get(&input()).and_then(|it| borsh::from_slice(it.strip_prefix(&[VERSION])?).ok());
        let is_of_era = kept.as_ref().is_some_and(|it| it.folder == era.id && it.stored.run <= era.run);
        let new = Cursor {
            folder: era.id,
            stored: Place::default(),
            filter: String::new(),
            is_at_most_once: false,
        };
        let cursor = match kept {
            Some(kept) if is_of_era => kept,
            Some(kept) => Cursor { filter: kept.filter, ..new },
            None => new,
        };
        let decoding = Decoding::new(cursor.filter.clone(), declaration.clone(), saved);
        let (mut this, mut deliveries) = (
            Self { gauge: mailbox.gauge.clone(), cursor, declaration, decoding, is_behind_gap: false },
            Vec::new(),
        );
        if !is_of_era && saved.session.is_empty() {
            // This shows any later input that the gauge has had a session.
            let progress = Progress { session: Some(mailbox.filter.clone().into()), ..this.progress() };
            deliveries.push(Delivery::Message(Message::new(Rows::default(), progress)));
        } else if !is_of_era {
            deliveries = this.miss(Notice::Missed("has served this gauge in another session"));
        }
        (this, deliveries)
    }

    fn read(&mut self, place: Place, letter: Option<Letter>) -> Vec<Delivery> {
        self.cursor.stored = place;
        let uplink = match letter {
            Some(Letter::Uplink(uplink)) => uplink,
            Some(Letter::Absence) if !self.cursor.is_at_most_once => return Vec::new(),
            Some(Letter::Absence) => return self.miss(Notice::Missed(KEEPS_NO_QOS_0)),
            Some(Letter::Missed) => return self.miss(None),
            Some(Letter::Lost(_)) | None => {
                return self
                    .miss(Notice::Misleading("messages were damaged or dropped while they waited on disk"));
            }
        };
        // One for a name that is gone counts only if this spool has read its device. The decoding sets others aside.
        if uplink.filter != self.cursor.filter && uplink.gauge == self.gauge {
            self.cursor.filter.clone_from(&uplink.filter);
            self.decoding.replace(uplink.filter.clone(), self.declaration.clone());
        }
        let (arrival, is_at_most_once) =
            (Arrival { time_ms: uplink.time_ms, age: Age::Sorted }, uplink.is_at_most_once);
        let rows = self.decoding.decode(&uplink.into_message(), arrival);
        if !rows.rows.is_empty() {
            (self.cursor.is_at_most_once, self.is_behind_gap) = (is_at_most_once, false);
        }
        let progress = Progress { decoder: Some(self.decoding.state()), ..self.progress() };
        vec![Delivery::Message(Message::new(rows, progress))]
    }

    /// A gap, unless the last thing that was signed is one.
    fn miss(&mut self, notice: impl Into<Option<Notice>>) -> Vec<Delivery> {
        let has_gap = !std::mem::replace(&mut self.is_behind_gap, true);
        let gap = Delivery::Message(Message { has_gap, ..Message::new(Rows::default(), self.progress()) });
        [gap].into_iter().chain(notice.into().filter(|_| has_gap).map(Delivery::Notice)).collect()
    }

    fn progress(&self) -> Progress {
        Progress { cursor: Some((input(), Some(encode(&(VERSION, &self.cursor))))), ..Progress::default() }
    }
}
