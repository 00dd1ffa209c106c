//! A machine in its epoch.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tidewatch_proof::{Entry, NodeId};

use crate::wire::envelope::Envelope;
use crate::{Engine, Input, Machine, Refusal, Rejected, Status, Time, View, Wire};

pub(super) struct Seat {
    /// The machine, or what the host has put around it.
    pub(super) engine: Box<dyn Engine>,
    machine: Shared,
    /// When it was stopped by its epoch's closing, and whether it has concluded since.
    pub(super) closed_at: Option<Time>,
    pub(super) has_concluded: bool,
}

/// Lets a host wrap a machine that the node must get back.
#[derive(Clone)]
struct Shared(Arc<Mutex<Machine>>);

/// Carries an epoch's messages from its ids to the directory's numbers.
pub(super) struct EpochWire<'a> {
    pub(super) wire: &'a mut dyn Wire,
    pub(super) epoch: u32,
    pub(super) seated: &'a [NodeId],
}

impl Seat {
    pub(super) fn new(machine: Machine, wrap: impl FnOnce(Box<dyn Engine>) -> Box<dyn Engine>) -> Self {
        let machine = Shared(Arc::new(Mutex::new(machine)));
        Self { engine: wrap(Box::new(machine.clone())), machine, closed_at: None, has_concluded: false }
    }

    pub(super) fn machine(&self) -> MutexGuard<'_, Machine> {
        self.machine.lock()
    }

    pub(super) fn into_machine(self) -> Machine {
        drop(self.engine);
        let machine = Arc::into_inner(self.machine.0).expect("only the wrapper shared the machine");
        machine.into_inner().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Machine> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Engine for Shared {
    fn receive(&mut self, now: Time, from: NodeId, payload: &[u8]) -> Result<(), Rejected> {
        self.lock().receive(now, from, payload)
    }

    fn submit(&mut self, now: Time, entries: Vec<Entry>) -> Vec<Result<(), Refusal>> {
        self.lock().submit(now, entries)
    }

    fn handle(&mut self, now: Time, input: Input) {
        self.lock().handle(now, input);
    }

    fn step(&mut self, now: Time, wire: &mut dyn Wire) -> io::Result<()> {
        self.lock().step(now, wire)
    }

    fn skim(&mut self, now: Time, wire: &mut dyn Wire) -> bool {
        self.lock().skim(now, wire)
    }

    fn deadline(&self) -> Time {
        self.lock().deadline()
    }

    fn view(&self, now: Time) -> View {
        self.lock().view(now)
    }

    fn status(&self, now: Time) -> Status {
        self.lock().status(now)
    }
}

impl Wire for EpochWire<'_> {
    fn send(&mut self, to: NodeId, payload: &[u8]) {
        self.wire.send(self.seated[to.index()], &Envelope::Messages(self.epoch, payload).encode());
    }

    fn flush(&mut self) {
        self.wire.flush();
    }
}
