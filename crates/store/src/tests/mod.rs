//! The store against a model, through power cuts and damage.

mod damage;
mod disks;
mod folder;
mod jobs;
mod model;
mod power;
mod reading;
