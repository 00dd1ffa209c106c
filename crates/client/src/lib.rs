//! The HTTP API's types, and clients that believe only what verifies.
//!
//! - To get entries saved, give a [`Submitter`] to a [`Client`]. The submitter is the whole policy, as a
//!   pure state machine, so a simulator can run it too.
//!   A [`Sensor`] numbers and signs readings on top of that, and has a [`Packer`] pack those that have waited.
//! - To hold the log, use a [`Follower`]; for single questions, a [`Reader`].
//!   A follower's policy for proving its view new is [`Freshness`], which is pure too, as is a [`Light`] follower's.
//! - [`Http`] talks to one node at a time, and checks nothing.
//! - For a private CA, a client certificate or a token, [install](Dialer::install) a [`Dialer`] before the first request.

pub mod api;
pub mod audit;
mod client;
mod follower;
mod freshness;
mod held_up;
mod history;
mod http;
mod packing;
mod policy;
mod reader;
pub mod roster;
mod sensor;
mod unsealed;
mod verify;

pub use client::{Answers, Client, Pending, State, Transport};
pub use follower::{Ask, Event, FollowOptions, Follower, Light, Reply, Stale, Want};
pub use freshness::{Draw, Freshness};
pub use history::{Answered, Digest, Keep, Plan, Statements, plan_history, plan_stretches, prove_early_gaps};
pub use http::{Http, HttpError};
pub use packing::{Pacer, Packer, Signing};
pub use policy::{Action, Full, Refused, Request, RequestId, Submitter, Trouble, UNSAVED_MAX};
pub use reader::{Last, ReadError, Reader};
pub use sensor::{Sensor, Sign};
pub use tidewatch_net::{Credentials, Dialer, TlsFault};
pub use verify::{SealCache, Verifier};
