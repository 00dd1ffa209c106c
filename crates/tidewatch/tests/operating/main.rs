//! What an operator does, with the real program in real processes.
#![allow(clippy::unwrap_used)]

mod bad_nights;
mod setting_up;
mod site;
