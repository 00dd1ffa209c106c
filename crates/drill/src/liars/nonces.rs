//! Two ways to lie about nonces.

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewatch_proof::NodeId;
use tidewatch_protocol::Time;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::order::OVERLAP;

use super::{Kit, Trick};

/// `drop-nonces`: a correct author but for this. By its id, it leaves out the nonces of correct nodes, keeps their paths
/// back, or sends false paths. It passes on no plea.
pub(super) struct DropNonces;

/// `false-nonces`: offers new nonces, asks for their paths, calls rounds and pleads, all at every pace.
#[derive(Default)]
pub(super) struct FalseNonces {
    due: Time,
}

impl Trick for DropNonces {
    fn hear(&mut self, kit: &mut Kit, from: NodeId, message: &Message) -> bool {
        match message {
            Message::Nonces(_) if kit.me.0.is_multiple_of(3) && !kit.band.is_liar(from) => kit.lied(),
            Message::NoncePlea(_) => {}
            _ => return true,
        }
        false
    }

    fn say(&mut self, kit: &mut Kit, to: NodeId, mut message: Message) {
        if let Message::Path(path) = &mut message
            && !kit.band.is_liar(to)
        {
            kit.lied();
            path.mark = path.mark.saturating_sub(1);
            if kit.me.0 % 3 == 1 {
                return;
            }
        }
        kit.send(to, &message);
    }
}

impl Trick for FalseNonces {
    fn tick(&mut self, kit: &mut Kit) -> Time {
        if kit.now >= self.due {
            self.due = kit.now + kit.pace();
            let (me, sealed) = (kit.me, kit.status.sealed_round);
            for author in kit.status.authors.clone().into_iter().flatten().filter(|&author| author != me) {
                let root = kit.rng.random();
                kit.send(author, &Message::Nonces(root));
                kit.send(author, &Message::WantPath(0));
            }
            let to = *kit.band.correct().choose(&mut kit.rng).expect("some nodes are correct");
            kit.send(to, &Message::NonceCall(kit.status.round + OVERLAP));
            kit.send(to, &Message::NoncePlea(sealed));
            kit.lied();
        }
        self.due
    }
}
