//! In this prototype the liars live in the protocol crate: see `tidewatch_protocol::plot`.
#![allow(missing_docs)]

use std::sync::Arc;

use tidewatch_protocol::{Engine, Setup, plot};

use crate::scenario::{Act, Scenario};

#[derive(Debug)]
pub struct Band(Vec<Option<Act>>);

impl Band {
    pub fn new(_: &Scenario, acts: Vec<Option<Act>>) -> Self {
        let part = |act| match act {
            Act::Silent => plot::Act::Silent,
            Act::Starve => plot::Act::Refuser,
            _ => plot::Act::Player,
        };
        plot::ACTS.get_or_init(|| acts.iter().map(|act| act.map(part)).collect());
        Self(acts)
    }

    pub fn acts(&self) -> &[Option<Act>] {
        &self.0
    }
}

pub fn wrap(engine: Box<dyn Engine>, _: &Setup, _: &Arc<Band>, _: &Cue) -> Box<dyn Engine> {
    engine
}

#[derive(Debug, Clone, Default)]
pub struct Cue;

impl Cue {
    pub fn begin(&self) {}

    pub fn take_lies(&self) -> u64 {
        1
    }
}
