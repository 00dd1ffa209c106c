//! What nodes send each other, and how it is encoded.

pub mod coding;
pub(crate) mod erasure;
pub mod link;
pub mod message;
pub mod vertex;
pub mod vote;
