//! The kinds of message by which bytes are counted.

use tidewatch_protocol::message::{Hop, Message};
use tidewatch_protocol::vote::Statement;

pub(crate) fn kind(message: &Message) -> &'static str {
    match message {
        Message::Vote(Statement::Tick(_), _) => "tick",
        Message::Aggregate(votes) | Message::UnverifiedAggregate(votes) | Message::Certificate(votes)
            if matches!(votes.statement, Statement::Tick(_)) =>
        {
            "tick"
        }
        Message::Stamp(_) => "stamp",
        Message::AskClock(_) | Message::Clock(..) => "time of day",
        Message::Vote(Statement::Timeout { .. }, _) => "vote, timeout",
        Message::Vote(..) => "vote",
        Message::Header(_) => "header",
        Message::Aggregate(_) | Message::UnverifiedAggregate(_) | Message::Warning(_) => "aggregate",
        Message::Certificate(_) => "certificate",
        Message::Shard(Hop::FirstRelay, ..) => "shard, to first relay",
        Message::Shard(Hop::GroupRelay, ..) => "shard, to group relay",
        Message::Shard(Hop::Push, ..) => "shard, pushed",
        Message::Bare(_) => "shard, pushed bare",
        Message::Shard(Hop::Repair, ..) => "shard, repair",
        Message::Want(_) => "want",
        Message::Ticket(_) => "ticket",
        Message::Offer(_) => "offer",
        Message::Taken(..) => "taken",
        Message::Nonces(_) | Message::WantPath(_) | Message::Path(_) => "nonces, path",
        Message::Call(..) | Message::NonceCall(_) => "call",
        Message::Plea(_) | Message::NoncePlea(_) | Message::Appeal(..) => "plea",
        Message::Probe(_) | Message::Probed { .. } | Message::RollCall(_) | Message::Abstention(_) => "probe",
        Message::Hello(_) | Message::Answer(_) => "hello, answer",
        Message::Fetch(..) | Message::Mend(..) | Message::Fragment(_) => "fetch, fragment",
    }
}
