//! Attacks a valley and judges what its clients saw.
//!
//! A [`scenario`] says what to do. Its [`plan`] picks the nodes that each fault hits, and its
//! [`network`] decides the fate of each datagram. All three are pure, so that real processes and the
//! simulator suffer the same things. Both run the same [`liars`].
//!
//! The [`load`] says what sensors sign, and a [`radio`] may carry it. On each machine, [`check`] holds what clients saw against the
//! promises and leaves a [`record`]; the [`report`] judges all the records together, and tells from their [`trace`] where the time went. [`run`] does
//! all this to real processes. The [`demo`] runs the same nodes, and leaves the faults to a person.

pub mod check;
pub mod demo;
mod follower;
mod gate;
pub mod liars;
pub mod load;
pub mod network;
pub mod plan;
pub mod radio;
pub mod record;
pub mod report;
pub mod run;
pub mod scenario;
pub mod sim;
mod stalls;
pub mod trace;
