//! `fickle`: feigns the end of a slow spell, again and again.
//!
//! For some seconds it is `oust`, and answers probes late. Then it behaves, for just long enough that its neighbours'
//! round trips fall and rounds are brisk. They may then learn their rates anew, and undo a doubling of their waits.

use tidewatch_proof::NodeId;
use tidewatch_protocol::Time;
use tidewatch_protocol::message::Message;

use super::oust::Oust;
use super::{Kit, Trick};

/// It lies for the first part of each cycle.
const CYCLE_MS: u128 = 7000;
const SPELL_MS: u128 = 5500;

const PROBE_HELD: Time = Time::from_millis(800);

#[derive(Default)]
pub(super) struct Fickle(Oust);

impl Trick for Fickle {
    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        match message {
            _ if !is_in_spell(kit) => kit.send(to, &message),
            Message::Probed { .. } => kit.send_at(kit.now + PROBE_HELD, to, &message),
            _ => self.0.say(kit, to, message),
        }
    }

    fn tick(&mut self, kit: &mut Kit) -> Time {
        if is_in_spell(kit) { self.0.tick(kit) } else { Time::MAX }
    }
}

fn is_in_spell(kit: &Kit) -> bool {
    kit.now.as_millis() % CYCLE_MS < SPELL_MS
}
