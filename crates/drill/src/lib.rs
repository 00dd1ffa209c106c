//! Attacks a valley and judges what its clients saw.
//!
//! A [`scenario`] says what to do. Its [`plan`] picks the nodes that each fault hits, and its
//! [`network`] decides the fate of each datagram. All three are pure, so that real processes and the
//! simulator suffer the same things.

pub mod network;
pub mod plan;
pub mod scenario;
