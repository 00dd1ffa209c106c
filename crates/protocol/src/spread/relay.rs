//! A shard's way: from the author to two feeders, from them to one porter in every group, and from each
//! porter to its group. Relays pass a shard on as it comes, without waiting for the vertex.
//!
//! Only voting nodes are used as relays, and only those in play are sent to: see [`crate::peers`].

use tidewatch_proof::{NodeId, Round};

use crate::assembly::Assembly;
use crate::context::Context;
use crate::message::{Hop, Message};
use crate::schedule::Group;
use crate::vote::Slot;

/// Tells this node's group in a coming round that it is live, if certificates no longer do.
pub(crate) fn greet(cx: &mut Context, round: Round) {
    if cx.peers.is_fading() {
        let layout = cx.schedule.layout(round);
        cx.outbox.send_all(layout.group_of(cx.me).members(), &Message::Here);
    }
}

/// Starts each shard of this node's own vertex on its way.
pub(super) fn launch(cx: &mut Context, assembly: &mut Assembly) {
    let (slot, shape) = (assembly.signed.header.slot, assembly.signed.header.shape);
    let layout = cx.schedule.layout(slot.round);
    for index in 0..shape.total {
        if layout.is_direct(shape.needed) {
            send(cx, assembly, index, Hop::Push, live_members(cx, layout.group_of(cx.me)));
            continue;
        }
        let feeders = porters(cx, layout.feeding(slot, index), slot, index);
        // With one feeder, one lost datagram would cost everyone the shard.
        if cx.lossy && feeders.len() == 1 {
            send(cx, assembly, index, Hop::Feed, feeders.clone());
        }
        send(cx, assembly, index, Hop::Feed, feeders);
        pass_on(cx, assembly, index, Hop::Feed, cx.me);
    }
}

/// Plays this node's part on a shard's route. It judges for itself what that part is, and plays it
/// once, so nobody can use it to multiply traffic. But it takes a sender's word that it is voting, since
/// liars can show each node certificates that lack that node's vote alone.
pub(super) fn pass_on(cx: &mut Context, assembly: &mut Assembly, index: u16, hop: Hop, from: NodeId) {
    let (slot, term) = (assembly.signed.header.slot, assembly.signed.header.term);
    let layout = cx.schedule.layout(slot.round);
    let group = layout.group_of(cx.me);
    let is_direct = layout.is_direct(assembly.signed.header.shape.needed);
    let is_called = hop != Hop::Push && from != cx.me;
    let is_relay = |member| cx.is_relay(member) || is_called && member == cx.me;
    let porter = match is_direct {
        true => cx.schedule.author(slot, term),
        false => group.porter(slot, index, is_relay),
    };
    match hop {
        Hop::Feed | Hop::Port if porter == cx.me && !is_direct && assembly.ported.insert(index) => {
            if layout.feeding(slot, index).any(|feeding| feeding.members().any(|member| member == cx.me)) {
                send(cx, assembly, index, Hop::Port, porters(cx, layout.fed(slot, index), slot, index));
            }
            assembly.pushed.insert(index);
            send(cx, assembly, index, Hop::Push, live_members(cx, group));
        }
        Hop::Push if porter == from => _ = assembly.pushed.insert(index),
        _ => {}
    }
}

fn porters<'a>(cx: &Context, groups: impl Iterator<Item = Group<'a>>, slot: Slot, index: u16) -> Vec<NodeId> {
    groups.map(|group| group.porter(slot, index, |member| cx.is_relay(member))).collect()
}

fn live_members(cx: &Context, group: Group) -> Vec<NodeId> {
    group.members().filter(|&member| cx.is_in_play(member)).collect()
}

fn send(cx: &mut Context, assembly: &Assembly, index: u16, hop: Hop, to: Vec<NodeId>) {
    if let Some(shard) = assembly.shard(index) {
        cx.outbox.send_all(to, &Message::Shard(hop, assembly.signed.clone(), shard));
    }
}
