//! An engine that is watched. It sees all that goes in and out, and changes nothing.

use std::io;
use std::sync::mpsc::Sender;

use borsh::BorshDeserialize;
use tidewatch_proof::{Entry, NodeId, Roster};
use tidewatch_protocol::link::OVERHEAD_BYTES;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::Term;
use tidewatch_protocol::{Engine, Input, Phase, Refusal, Rejected, Standing, Status, Time, View, Wire};

use super::notes::{Notes, Now, Source};
use super::sample::Sample;
use super::{LATE_MS, Moment, Office, Slip, Spent, Tally, Way, kind, middle};
use crate::network::HEADER_BYTES;
use crate::plan::Seating;
use crate::scenario::{Act, Scenario};

const SLIP_PERIOD: Time = Time::from_millis(250);

/// What a host knows of its node's time.
pub(crate) trait Clocks: Send + 'static {
    /// The moment, in a call that was given this time.
    fn moment(&self, now: Time) -> Moment;
    /// What the node has spent so far.
    fn spent(&mut self) -> Spent;
}

/// What it takes to trace one node, through all its epochs.
#[derive(Clone)]
pub(crate) struct Tap {
    node: NodeId,
    sample: Sample,
    middle: usize,
    liars: Vec<bool>,
    post: Sender<Slip>,
}

struct Tapped<C> {
    inner: Box<dyn Engine>,
    watch: Watch<C>,
    post: Sender<Slip>,
    epoch: u32,
    /// Each lane's term and author, as the last slip had them.
    offices: Vec<(Term, Option<NodeId>)>,
    put_off: Time,
    /// When the engine wants its next step, if that was still ahead at its last.
    due: Option<Time>,
    late: [f32; LATE_MS.len()],
    /// When the last slip was posted, and what had been spent by then.
    posted: Option<(Time, Moment, Spent)>,
}

/// The part that sees the messages.
struct Watch<C> {
    notes: Notes,
    clocks: At<C>,
    /// By the roster's ids.
    peers: Vec<Peer>,
    /// As in [`Tally::bytes`]. There are few kinds, so a list is quicker than a map.
    bytes: Vec<(&'static str, [f32; 3])>,
}

struct Peer {
    place: NodeId,
    source: Source,
    /// The column of [`Tally::bytes`] for what is sent to it.
    column: usize,
}

struct At<C>(C, Time);

struct Watched<'a, C>(&'a mut dyn Wire, &'a mut Watch<C>);

impl Tap {
    /// For the correct node at this place. Its slips go to `post`.
    pub(crate) fn new(scenario: &Scenario, node: NodeId, acts: &[Option<Act>], post: Sender<Slip>) -> Self {
        Self {
            node,
            sample: Sample::new(scenario),
            middle: middle(scenario),
            liars: acts.iter().map(Option::is_some).collect(),
            post,
        }
    }

    /// Watches the machine of one epoch.
    pub(crate) fn around(
        &self,
        inner: Box<dyn Engine>,
        roster: &Roster,
        clocks: impl Clocks,
    ) -> Box<dyn Engine> {
        let peer = |place: NodeId| Peer {
            place,
            source: if self.liars[place.index()] { Source::Liar } else { Source::Correct },
            column: match (self.node.index() < self.middle, place.index() < self.middle) {
                (true, false) => 1,
                (false, true) => 2,
                _ => 0,
            },
        };
        let seating = Seating::new(roster, self.liars.len());
        let watch = Watch {
            notes: Notes::new(self.node, seating.seat(self.node), self.sample),
            clocks: At(clocks, Time::ZERO),
            peers: seating.sites().map(peer).collect(),
            bytes: Vec::new(),
        };
        let (post, epoch) = (self.post.clone(), roster.params().epoch);
        Box::new(Tapped {
            inner,
            watch,
            post,
            epoch,
            offices: Vec::new(),
            put_off: Time::ZERO,
            due: None,
            late: Default::default(),
            posted: None,
        })
    }
}

impl<C: Clocks> Tapped<C> {
    fn watched<T>(
        &mut self,
        now: Time,
        wire: &mut dyn Wire,
        work: impl FnOnce(&mut dyn Engine, &mut dyn Wire) -> T,
    ) -> T {
        self.watch.clocks.1 = now;
        self.note_turn(now);
        let outcome = work(&mut *self.inner, &mut Watched(wire, &mut self.watch));
        self.due = Some(self.inner.deadline()).filter(|&due| due > now);
        if self.posted.is_none_or(|(at, ..)| now >= at + SLIP_PERIOD) {
            self.post_slip(now);
        }
        outcome
    }

    /// Timers fall due at all sorts of moments, so their lateness shows how long any input waits for the node.
    fn note_turn(&mut self, now: Time) {
        if let Some(due) = self.due.take_if(|due| *due <= now) {
            let late = (now - due).as_millis();
            self.late[LATE_MS[..LATE_MS.len() - 1].partition_point(|&step| u128::from(step) <= late)] += 1.0;
        }
    }

    fn post_slip(&mut self, now: Time) {
        let (to, spent) = (self.watch.clocks.moment(), self.watch.clocks.spent());
        let Some((_, from, before)) = self.posted.replace((now, to, spent)) else { return };
        let (status, seconds) = (self.inner.status(now), to.wrapping_sub(from) as f32 / 1e3);
        let tally = Tally {
            seconds,
            throttled: seconds * f32::from(status.shared_queue.is_some()),
            put_off_ms: seconds * self.put_off.as_millis() as f32,
            shard_yield: seconds * status.shard_yield as f32,
            round_trip_ms: seconds * status.round_trip_ms as f32,
            patience_ms: seconds * status.patience.silent_ms as f32,
            core_wait: spent[2].saturating_sub(before[2]) as f32 / 1e6,
            late: std::mem::take(&mut self.late),
            bytes: self.watch.bytes.drain(..).map(|(kind, bytes)| (kind.to_owned(), bytes)).collect(),
        };
        if status.phase == Phase::Serving {
            self.note_offices(&status, to);
        }
        // The drill may be gone, and then the node is about to be.
        self.post.send(Slip { span: [from, to], tally, ..std::mem::take(&mut self.watch.notes.slip) }).ok();
    }

    fn note_offices(&mut self, status: &Status, now: Moment) {
        let offices = Vec::from_iter(status.terms.iter().copied().zip(status.authors.iter().copied()));
        for (lane, &(term, author)) in (0..).zip(&offices) {
            if self.offices.get(usize::from(lane)) != Some(&(term, author)) {
                let author = author.and_then(|it| self.watch.peers.get(it.index())).map(|it| (now, it.place));
                self.watch.notes.slip.offices.push(((self.epoch, lane, term), Office { since: now, author }));
            }
        }
        self.offices = offices;
    }
}

impl<C: Clocks> Engine for Tapped<C> {
    fn receive(&mut self, now: Time, from: NodeId, payload: &[u8]) -> Result<(), Rejected> {
        self.note_turn(now);
        self.inner.receive(now, from, payload)?;
        let Watch { notes, clocks, peers, .. } = &mut self.watch;
        clocks.1 = now;
        if let Some(peer) = peers.get(from.index()) {
            messages(payload).for_each(|(message, _)| notes.see(&message, peer.source, clocks));
        }
        Ok(())
    }

    fn submit(&mut self, now: Time, entries: Vec<Entry>) -> Vec<Result<(), Refusal>> {
        let Watch { notes, clocks, .. } = &mut self.watch;
        let followed =
            entries.iter().enumerate().flat_map(|(place, it)| notes.sample.of(it).map(move |it| (place, it)));
        let (followed, way) =
            (Vec::from_iter(followed), Way { accepted: Some(clocks.0.moment(now)), ..Way::default() });
        let answers = self.inner.submit(now, entries);
        notes.slip.ways.extend(
            followed.into_iter().filter(|&(place, _)| answers[place].is_ok()).map(|(_, it)| (it, way)),
        );
        answers
    }

    fn handle(&mut self, now: Time, input: Input) {
        if let Input::PutOffRounds(time) = input {
            self.put_off = time;
        }
        self.inner.handle(now, input);
    }

    fn step(&mut self, now: Time, wire: &mut dyn Wire) -> io::Result<()> {
        self.watched(now, wire, |engine, wire| engine.step(now, wire))
    }

    fn skim(&mut self, now: Time, wire: &mut dyn Wire) -> bool {
        self.watched(now, wire, |engine, wire| engine.skim(now, wire))
    }

    fn deadline(&self) -> Time {
        self.inner.deadline()
    }

    fn view(&self, now: Time) -> View {
        self.inner.view(now)
    }

    fn status(&self, now: Time) -> Status {
        self.inner.status(now)
    }
}

impl<C: Clocks> Wire for Watched<'_, C> {
    fn send(&mut self, to: NodeId, payload: &[u8]) {
        let Watch { notes, clocks, peers, bytes } = &mut *self.1;
        let column = peers.get(to.index()).map_or(0, |peer| peer.column);
        let with_headers = (payload.len() + OVERHEAD_BYTES + HEADER_BYTES) as f32 / payload.len() as f32;
        for (message, length) in messages(payload) {
            let kind = kind(&message);
            let place = bytes.iter().position(|it| it.0 == kind).unwrap_or_else(|| {
                bytes.push((kind, [0.0; 3]));
                bytes.len() - 1
            });
            bytes[place].1[column] += length as f32 * with_headers;
            notes.see(&message, Source::Own, clocks);
        }
        self.0.send(to, payload);
    }

    fn flush(&mut self) {
        self.0.flush();
    }

    fn note_standing(&mut self, standing: &Standing) {
        self.0.note_standing(standing);
    }
}

impl<C: Clocks> Now for At<C> {
    fn moment(&self) -> Moment {
        self.0.moment(self.1)
    }

    fn spent(&mut self) -> Spent {
        self.0.spent()
    }
}

/// A payload's messages, each with its length.
fn messages(mut payload: &[u8]) -> impl Iterator<Item = (Message, usize)> {
    std::iter::from_fn(move || {
        let before = Some(payload.len()).filter(|&it| it > 0)?;
        Some((Message::deserialize(&mut payload).ok()?, before - payload.len()))
    })
}
