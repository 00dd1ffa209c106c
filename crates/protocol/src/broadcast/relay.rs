//! A shard's way: from the author to the relays of two groups, from those to the relay of every other group, and
//! from each relay to its group. Relays pass a shard on as it comes, without waiting for the vertex.
//!
//! With sites, the author has one first relay in each reach, which serves that reach's groups. So a link between sites
//! carries a shard about √s times at most, and since each shard has other relays, no site stands between two others.
//!
//! The header and the Merkle path are a quarter of a shard's datagram, and the path serves only to find a forger. So shards make
//! their last hop *bare*, until the valley turns [wary](crate::peers::wariness), and only a few of them bring the header.

use tidewatch_proof::NodeId;

use crate::Time;
use crate::broadcast::assembly::Assembly;
use crate::context::Context;
use crate::peers::schedule::Group;
use crate::peers::wariness::Check;
use crate::tuning::{
    DOUBLED_SHARDS_MAX, FIRST_RELAY_CANDIDATES, HEADERS_AMPLE, SHARD_HOPS_MAX, SHORTCUT_SENDING_MAX,
};
use crate::wire::coding::Shard;
use crate::wire::message::{Bare, Hop, Message};
use crate::wire::vertex::Header;

/// Starts each shard of this node's own vertex on its way. The author alone knows in which groups, so where there
/// are more than two and no sites, nobody can attack the first relays in advance.
pub(super) fn launch(cx: &mut Context, assembly: &Assembly) {
    let Header { slot, shape, .. } = assembly.signed.header;
    let layout = cx.schedule.layout(slot.round);
    // With one group, one lost datagram costs everyone the shard, so it goes twice if that takes under half a hop.
    // That holds on clean links too, since the first vertices that meet a loss are sent before anyone has seen it.
    // On a full link the queues lengthen the round trip, and the copies would lengthen the queues.
    let quick_bytes = cx.congestion.rate() * cx.timers.round_trip().as_secs_f64() / 4.0;
    let is_doubled = (layout.groups().len() == 1 || cx.is_lavish())
        && !cx.is_uplink_full()
        && shape.needed <= DOUBLED_SHARDS_MAX
        && usize::from(shape.total) * shape.shard_bytes() <= quick_bytes as usize;
    for index in 0..shape.total {
        let groups = layout.first_groups(&mut cx.rng);
        let relays =
            groups.iter().map(|group| group.relay(slot, index, |it| it != cx.me && cx.is_carrier(it)));
        send(
            cx,
            assembly,
            index,
            Hop::FirstRelay,
            Vec::from_iter(relays).repeat(1 + usize::from(is_doubled)),
        );
    }
    bypass(cx, assembly);
}

/// Also hands everyone the shards whose relays are distant, if that is quick. They go as repairs, which nobody passes on.
fn bypass(cx: &mut Context, assembly: &Assembly) {
    let Header { slot, shape, .. } = assembly.signed.header;
    let layout = cx.schedule.layout(slot.round);
    let is_peer = |it| it != cx.me && cx.is_active(it);
    let relays = (0..shape.total).map(|index| (index, layout.group_of(cx.me).relay(slot, index, is_peer)));
    let distant = Vec::from_iter(relays.filter(|&(_, relay)| cx.is_worth_a_shortcut(relay)));
    let Some(trip) = distant.iter().map(|&(_, relay)| cx.timers.trip.to(relay)).min() else { return };
    let peers = Vec::from_iter(cx.peers.all().filter(|&it| is_peer(it)));
    let bytes = peers.len().saturating_sub(1) * distant.len() * shape.shard_bytes();
    if bytes as f64 <= cx.congestion.rate() * SHORTCUT_SENDING_MAX.min(trip / 4).as_secs_f64() {
        for (index, relay) in distant {
            send(cx, assembly, index, Hop::Repair, peers.iter().copied().filter(|&it| it != relay).collect());
        }
    }
}

/// Plays this node's part on a shard's route. It judges for itself what that part is, and plays it once, so
/// nobody can use it to multiply traffic.
pub(super) fn pass_on(cx: &mut Context, assembly: &mut Assembly, index: u16, hop: Hop, from: NodeId) {
    let Header { slot, author, .. } = assembly.signed.header;
    let layout = cx.schedule.layout(slot.round);
    let is_live = |it| it != author && cx.is_carrier(it);
    let relay_of = |group: Group| group.relay(slot, index, is_live);
    let relay = relay_of(layout.group_of(cx.me));
    let is_timely =
        cx.now <= assembly.first_at + cx.inflow.retry(&cx.timers) * 2 + cx.timers.lateness() + queueing(cx);
    if hop == Hop::Push && from == relay && is_timely {
        assembly.pushed.insert(index);
    }
    // If this node has had the whole vertex for a while, so has its group, and a liar has held the shard back.
    let is_stale = assembly.shortfall().is_none() && cx.now > assembly.latest_at + cx.timers.retry();
    let is_import = hop != Hop::Push && !cx.is_home(from);
    if !is_import && !matches!(hop, Hop::FirstRelay | Hop::GroupRelay) || is_stale {
        return;
    }
    let mut relays = Vec::new();
    if hop == Hop::FirstRelay && from == author {
        let (reach, groups) = layout.reach_of(cx.me);
        let mut first = reach.candidates(slot, index).filter(|&it| is_live(it)).take(FIRST_RELAY_CANDIDATES);
        let is_first = if layout.has_sites() { first.any(|it| it == cx.me) } else { relay == cx.me };
        if is_first && assembly.relayed.insert(index) {
            relays.extend(groups.into_iter().map(relay_of));
        }
    }
    // What has crossed the shared links must not be wasted, even if its sender took another node for the relay.
    if is_import && relays.is_empty() && assembly.imported.insert(index) {
        relays.push(relay);
    }
    // Parity crosses the shared links, and a copy at home does not. Parity has a cap, so a late valley sends both.
    if cx.has_sites() && cx.lossy && !cx.is_uplink_full() {
        relays.extend(Vec::from_iter(relays.iter().copied().filter(|&it| cx.is_home(it) || cx.is_lavish())));
    }
    if !relays.is_empty() {
        send(cx, assembly, index, Hop::GroupRelay, relays);
    }
    if relay == cx.me {
        push(cx, assembly, index);
    }
}

/// How long a shard may wait in the queues on its way, if other links are as full as this node's. Such a shard must not
/// count as lost, since more parity would only lengthen those queues.
pub(super) fn queueing(cx: &Context) -> Time {
    cx.outbox.shard_delay() * SHARD_HOPS_MAX
}

/// Hands this node's group the shards that it would have relayed, of a vertex that has reached it by another way.
/// An author that serves only its favourites thereby starts the push after all.
pub(super) fn make_up(cx: &mut Context, assembly: &mut Assembly, shards: u16) {
    let Header { slot, author, shape, .. } = assembly.signed.header;
    let layout = cx.schedule.layout(slot.round);
    // In a valley of one group, a single request for repair reaches a good part of all nodes.
    if 2 * assembly.pushed.count() >= shape.needed.into() || layout.groups().len() == 1 {
        return;
    }
    for index in 0..shards {
        if layout.group_of(cx.me).relay(slot, index, |it| it != author && cx.is_carrier(it)) == cx.me {
            push(cx, assembly, index);
        }
    }
}

/// Hands a shard to this node's group, once.
fn push(cx: &mut Context, assembly: &mut Assembly, index: u16) {
    let Header { slot, author, .. } = assembly.signed.header;
    if assembly.pushed.insert(index) {
        let layout = cx.schedule.layout(slot.round);
        let members =
            layout.group_of(cx.me).members().filter(|&it| it != author && cx.is_active(it)).collect();
        send(cx, assembly, index, Hop::Push, members);
    }
}

fn send(cx: &mut Context, assembly: &Assembly, index: u16, hop: Hop, to: Vec<NodeId>) {
    let Some(shard) = assembly.shard(index).filter(|_| !cx.is_sync_only) else { return };
    let Header { slot, shape, .. } = assembly.signed.header;
    // The first few shards, and ever fewer of the rest, bring the header. Relays always get the proof, so they push no forgery.
    let brings_header = (index + 1).is_power_of_two() || index < HEADERS_AMPLE && cx.needs_the_unlucky();
    let is_bare = hop == Hop::Push && shape.needed > 1 && cx.wariness.check(cx.now) == Check::Unverified;
    let message = match (is_bare, brings_header) {
        (true, false) => Message::Bare(Bare { slot, tag: assembly.tag(), index, data: shard.data }),
        (true, true) => Message::Shard(hop, assembly.signed.clone(), Shard { path: Vec::new(), ..shard }),
        (false, _) => Message::Shard(hop, assembly.signed.clone(), shard),
    };
    cx.outbox.send_all(to, &message);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::safety::dag::Dag;
    use crate::safety::order::Edges;
    use crate::wire::vertex::{Body, Seat, Vertex};
    use crate::wire::vote::Slot;
    use crate::{Time, Wire};

    struct Datagrams(usize);

    impl Wire for Datagrams {
        fn send(&mut self, _: NodeId, _: &[u8]) {
            self.0 += 1;
        }
    }

    fn empty_vertex(cx: &Context) -> Assembly {
        let params = cx.params;
        let seat = Seat { slot: Slot { round: 1, lane: 0 }, term: 0, author: cx.me };
        let body =
            Body::new(Edges::choose(&Dag::new(&params, vec![cx.me]), 1, 0).unwrap(), Vec::new(), false);
        let (vertex, coded) = Vertex::build(seat, body, 1.0, &params, &*cx.keys);
        Assembly::whole(&vertex, Some(coded), Time::ZERO)
    }

    /// Launches an empty vertex, and returns its shards.
    fn launch_small(cx: &mut Context) -> usize {
        let assembly = empty_vertex(cx);
        launch(cx, &assembly);
        assembly.signed.header.shape.total.into()
    }

    fn flush(cx: &mut Context) -> usize {
        let mut sent = Datagrams(0);
        cx.outbox.flush(cx.now, Time::ZERO, &mut cx.congestion, &mut sent);
        sent.0
    }

    #[test]
    fn a_small_vertex_leaves_twice_in_a_valley_of_one_group_though_nothing_has_been_lost() {
        let mut cx = Context { lossy: false, ..Context::first_of_seven(Time::ZERO) };
        let shards = launch_small(&mut cx);
        assert_eq!(flush(&mut cx), 2 * shards);
    }

    #[test]
    fn a_late_shard_counts_as_lost_unless_this_nodes_own_wait_as_long() {
        let has_counted = [0, 500].map(|queued| {
            let mut cx = Context::first_of_seven(Time::ZERO);
            let mut assembly = empty_vertex(&cx);
            (0..queued).for_each(|_| launch(&mut cx, &assembly));
            flush(&mut cx);
            cx.now = cx.inflow.retry(&cx.timers) * 3;
            flush(&mut cx);
            (1..7).for_each(|relay| pass_on(&mut cx, &mut assembly, 0, Hop::Push, NodeId(relay)));
            assembly.pushed.count() == 1
        });
        assert_eq!(has_counted, [false, true]);
    }

    /// A queue lengthened the round trip, so ever larger vertices went twice, and lengthened the queue.
    #[test]
    fn no_copies_are_sent_for_some_seconds_after_shards_have_queued() {
        let mut cx = Context::first_of_seven(Time::ZERO);
        cx.timers.trip.measured(NodeId(1), Time::from_millis(300), Time::MAX, cx.now);
        cx.congestion.on_sent(12_500, cx.now);
        cx.now += Time::from_millis(1);
        cx.congestion.on_queue(cx.now, Time::from_millis(100), cx.now);
        cx.now += Time::from_secs(1);
        let mut sent_after = |vertices: usize, ms: u64| {
            (0..vertices).for_each(|_| _ = launch_small(&mut cx));
            for _ in 0..ms {
                flush(&mut cx);
                cx.now += Time::from_millis(1);
            }
            let shards = launch_small(&mut cx);
            flush(&mut cx) > shards
        };
        assert_eq!([sent_after(0, 0), sent_after(15, 2000), sent_after(0, 4000)], [true, false, true]);
    }
}
