use tidewatch_proof::{Signers, VoteSignature};

use super::*;
use crate::PIECE_ENTRIES;
use crate::tuning::{PEER_READS_MAX, SOURCE_REST};
use crate::wire::message::Span;

const TICK: Time = Time::from_millis(100);

fn seal_of(size: u64) -> Seal {
    let head = Head { round: size, size, root: [0; 32] };
    Seal { head, signers: Signers::new(7), signature: VoteSignature([0; 48]) }
}

/// A fetch of one piece on a round trip of 600 ms, at 10 s. All six peers seem to be up.
fn far_fetch() -> (Context, Fetch) {
    let (mut cx, mut fetch) = (Context::first_of_seven(Time::from_secs(10)), Fetch::default());
    for peer in (1..7).map(NodeId) {
        cx.peers.heard(peer, cx.now);
        cx.timers.trip.measured(peer, Time::from_millis(600), Time::from_millis(2), cx.now);
    }
    fetch.aim(&cx, seal_of(1));
    fetch.plan(0);
    fetch.sources.choose(&mut cx, (None, None), &fetch.pieces[0], true, &BTreeMap::new());
    (cx, fetch)
}

/// The peer that has been asked for the first piece.
fn holder(fetch: &Fetch) -> Option<NodeId> {
    fetch.pieces[0].transfer().map(|transfer| transfer.peer)
}

fn decline(cx: &mut Context, fetch: &mut Fetch) {
    let none = Fragment { span: fetch.pieces[0].span, index: 0, count: 0, bytes: Vec::new() };
    fetch.on_fragment(cx, holder(fetch).unwrap(), none).unwrap();
}

fn tick(cx: &mut Context, fetch: &mut Fetch) {
    cx.now += TICK;
    (1..7).for_each(|peer| cx.peers.heard(NodeId(peer), cx.now));
    fetch.ask(cx);
}

/// Gives these peers the longest rest.
fn wear_out(cx: &Context, fetch: &mut Fetch, peers: std::ops::Range<u16>) {
    peers.for_each(|peer| fetch.sources.failed(NodeId(peer), cx.now - *SOURCE_REST.end(), cx.now));
}

/// All six peers sign certificates, but the links to five of them are cut.
#[test]
fn a_piece_is_asked_first_of_a_peer_that_answers() {
    for peer in (1..7).map(NodeId) {
        let (mut cx, mut fetch) = far_fetch();
        cx.inflow.answered(peer, cx.now, Time::ZERO, &cx.timers, cx.now);
        fetch.ask(&mut cx);
        assert_eq!(holder(&fetch), Some(peer));
    }
}

/// The round trip rises from 2 ms to 600 ms during a fetch, and the timers learn of that only after 3 s.
#[test]
fn a_longer_round_trip_does_not_stretch_an_old_rest() {
    let (ms, start) = (Time::from_millis, Time::from_secs(10));
    let (mut cx, mut fetch) = (Context::first_of_seven(start), Fetch::default());
    fetch.aim(&cx, seal_of(2 * PIECE_ENTRIES));
    fetch.plan(0);
    (1..7).for_each(|peer| _ = cx.timers.trip.measured(NodeId(peer), ms(2), ms(2), cx.now));
    (0..30).for_each(|_| tick(&mut cx, &mut fetch));
    (1..7).for_each(|peer| _ = cx.timers.trip.measured(NodeId(peer), ms(600), ms(2), cx.now));
    cx.now += ms(3000);
    let turns = (1..7).filter_map(|_| {
        fetch.sources.choose(&mut cx, (None, None), &fetch.pieces[0], true, &BTreeMap::new())
    });
    assert_eq!(std::collections::BTreeSet::from_iter(turns).len(), 6);
}

/// Every peer has the longest rest, and then is busy once more.
#[test]
fn a_fetch_does_not_stand_still_while_all_its_peers_rest() {
    let (mut cx, mut fetch) = far_fetch();
    wear_out(&cx, &mut fetch, 1..7);
    for _ in 0..7 {
        let began_at = cx.now;
        while holder(&fetch).is_none() {
            tick(&mut cx, &mut fetch);
        }
        assert!(cx.now - began_at < Time::from_secs(3), "nobody was asked for {:?}", cx.now - began_at);
        decline(&mut cx, &mut fetch);
    }
}

/// The target was renewed before a far peer could time out, so a silent one kept its turn, and a late answer was lost.
#[test]
fn new_targets_neither_drop_an_answer_on_its_way_nor_excuse_a_silent_peer() {
    let (mut cx, mut fetch) = far_fetch();
    fetch.ask(&mut cx);
    let silent = holder(&fetch);
    for size in 2..40 {
        fetch.aim(&cx, seal_of(size));
        tick(&mut cx, &mut fetch);
        assert!(size > 10 || holder(&fetch) == silent);
    }
    assert!(holder(&fetch) != silent && fetch.pieces[0].span.size > 1);
}

/// Two liars have let many pieces time out. They got this one as soon as each correct peer had been busy once.
#[test]
fn a_piece_waits_for_busy_peers_and_does_not_go_back_to_liars() {
    let (mut cx, mut fetch) = far_fetch();
    wear_out(&cx, &mut fetch, 5..7);
    cx.now += TARGET_EXPIRY;
    for _ in 1..5 {
        fetch.ask(&mut cx);
        decline(&mut cx, &mut fetch);
    }
    fetch.ask(&mut cx);
    while holder(&fetch).is_none() {
        tick(&mut cx, &mut fetch);
    }
    assert!(holder(&fetch) < Some(NodeId(5)));
}

/// The same liars. Each correct peer lets the piece time out once, as while this node's own link fades.
#[test]
fn a_piece_waits_for_peers_that_were_slow_once_and_does_not_go_back_to_liars() {
    let (mut cx, mut fetch) = far_fetch();
    wear_out(&cx, &mut fetch, 5..7);
    while fetch.pieces[0].failures < 4 || holder(&fetch).is_none() {
        tick(&mut cx, &mut fetch);
        assert!(holder(&fetch) < Some(NodeId(5)), "a liar has the piece at {:?}", cx.now);
    }
}

/// All four correct peers have the longest rest. Two liars each hold the piece for 3 s, and then decline it.
#[test]
fn liars_that_take_turns_do_not_put_off_a_fetch() {
    let (mut cx, mut fetch) = far_fetch();
    wear_out(&cx, &mut fetch, 1..5);
    let began_at = cx.now;
    while holder(&fetch).is_none_or(|peer| peer >= NodeId(5)) {
        if fetch.pieces[0].transfer().is_some_and(|it| cx.now + TICK >= it.since + Time::from_secs(3)) {
            decline(&mut cx, &mut fetch);
        }
        tick(&mut cx, &mut fetch);
    }
    let took = cx.now - began_at;
    assert!(took < Time::from_secs(10), "liars kept the piece from every correct peer for {took:?}");
}

/// With many peers on a long path, some answer is on its way whenever the target changes.
#[test]
fn a_piece_that_is_declined_moves_to_the_new_target() {
    let (mut cx, mut fetch) = far_fetch();
    fetch.ask(&mut cx);
    fetch.aim(&cx, seal_of(2));
    decline(&mut cx, &mut fetch);
    fetch.ask(&mut cx);
    assert_eq!(fetch.pieces[0].span.size, 2);
}

#[test]
fn no_peer_is_blamed_by_a_guess_of_the_round_trip() {
    let (mut cx, mut fetch) = (Context::first_of_seven(Time::from_secs(10)), Fetch::default());
    fetch.aim(&cx, seal_of(1));
    fetch.plan(0);
    (0..10).for_each(|_| tick(&mut cx, &mut fetch));
    assert!(holder(&fetch).is_some() && fetch.pieces[0].failures == 0);
}

/// The seal's signers have since been cut off, and the other peers have the log too.
#[test]
fn signers_that_have_failed_are_not_preferred_once_they_have_rested() {
    let (mut cx, mut fetch) = far_fetch();
    let signers = Signers::of(7, [1, 2].map(NodeId));
    wear_out(&cx, &mut fetch, 1..3);
    cx.now += *SOURCE_REST.end();
    let chosen =
        fetch.sources.choose(&mut cx, (Some(&signers), None), &fetch.pieces[0], true, &BTreeMap::new());
    assert!(!signers.contains(chosen.unwrap()));
}

/// The link takes 2 ms, and every peer's disk takes 3 s. Each answer came after its peer had been given up on.
#[test]
fn peers_whose_disks_are_slow_come_to_be_waited_for() {
    let (mut cx, mut fetch) = (Context::first_of_seven(Time::from_secs(10)), Fetch::default());
    let trip = Time::from_millis(2);
    (1..7).for_each(|peer| _ = cx.timers.trip.measured(NodeId(peer), trip, trip, cx.now));
    fetch.aim(&cx, seal_of(PIECE_ENTRIES));
    fetch.plan(0);
    let mut reads = VecDeque::new();
    while !fetch.pieces[0].has_begun() {
        assert!(cx.now < Time::from_secs(40), "no answer is ever in time");
        tick(&mut cx, &mut fetch);
        let asked = fetch.pieces[0].transfer().map(|transfer| (transfer.peer, transfer.since));
        reads.extend(asked.filter(|asked| !reads.contains(asked)));
        if let Some((peer, since)) = reads.pop_front_if(|(_, since)| cx.now >= *since + Time::from_secs(3)) {
            let fragment = Fragment { span: fetch.pieces[0].span, index: 0, count: 30, bytes: vec![0] };
            // One that is asked again by chance does not count.
            if asked == Some((peer, since)) || holder(&fetch) != Some(peer) {
                fetch.on_fragment(&mut cx, peer, fragment).unwrap();
            }
        }
    }
}

/// A fetch of a long log on a round trip of so many milliseconds, with a window that holds nothing back. All peers but
/// the first have the longest rest.
fn wide_fetch(trip_ms: u64) -> (Context, Fetch) {
    let (mut cx, mut fetch) = (Context::first_of_seven(Time::from_secs(10)), Fetch::default());
    let trip = Time::from_millis(trip_ms);
    (1..7).for_each(|peer| _ = cx.timers.trip.measured(NodeId(peer), trip, trip, cx.now));
    let subject = Subject::Fragments(NodeId(1), 0);
    cx.inflow.room_for(20_000, &cx.timers, cx.now);
    cx.inflow.asked(subject, 20_000, cx.now);
    (0..20_000).for_each(|_| cx.inflow.arrived(subject, &cx.timers, cx.now));
    fetch.aim(&cx, seal_of(1000 * PIECE_ENTRIES));
    fetch.plan(0);
    fetch.sources.choose(&mut cx, (None, None), &fetch.pieces[0], true, &BTreeMap::new());
    wear_out(&cx, &mut fetch, 2..7);
    tick(&mut cx, &mut fetch);
    (cx, fetch)
}

fn asked_spans(fetch: &Fetch) -> Vec<Span> {
    fetch.pieces.iter().filter(|piece| piece.transfer().is_some()).map(|piece| piece.span).collect()
}

/// Its declines of the others would use up this node's share before the first read had ended, so it would serve none.
#[test]
fn a_near_peer_is_asked_for_no_more_pieces_than_may_wait_for_its_disk() {
    let (mut cx, mut fetch) = wide_fetch(1);
    fetch.ask(&mut cx);
    assert_eq!(asked_spans(&fetch).len(), PEER_READS_MAX);
}

#[test]
fn a_far_peer_is_asked_for_enough_to_fill_the_path_until_it_declines() {
    let (mut cx, mut fetch) = wide_fetch(600);
    assert_eq!(asked_spans(&fetch).len(), PIECES_MAX);
    cx.now += Time::from_millis(600);
    for span in asked_spans(&fetch) {
        let none = Fragment { span, index: 0, count: 0, bytes: Vec::new() };
        fetch.on_fragment(&mut cx, NodeId(1), none).unwrap();
    }
    cx.now += TARGET_EXPIRY;
    tick(&mut cx, &mut fetch);
    assert_eq!(asked_spans(&fetch).len(), PEER_READS_MAX);
}

/// The last of a site of so many nodes, which all lack a log of this size, after it has waited so long with no gain.
fn last_of_site(members: u16, size: u64, is_starting: bool, waited_ms: u64) -> (Home, Where) {
    let mut cx = Context { me: NodeId(members - 1), ..Context::first_of(200, Time::from_secs(10)) };
    cx.set_sites(tidewatch_proof::Sites::numbered((0..200).map(|node| u16::from(node >= members))).into());
    let (mut fetch, began) = (Fetch::default(), cx.now);
    fetch.aim(&cx, Seal { signers: Signers::new(200), ..seal_of(size) });
    fetch.set_starting(is_starting);
    for now in [began, began + Time::from_millis(waited_ms)] {
        cx.now = now;
        (0..members).for_each(|peer| cx.peers.heard(NodeId(peer), now));
        fetch.home.step(&mut cx, &fetch.targets, (0, size), began);
    }
    let place = fetch.home.place(PIECE_ENTRIES, &fetch.targets);
    (fetch.home, place)
}

/// Each node of two sites fetched its own copy, and the backhauls never drained.
#[test]
fn even_a_short_history_comes_from_home_if_a_crowd_starts_without_it() {
    let goes_abroad =
        |(members, is_starting)| last_of_site(members, 1000, is_starting, 0).1 == Where::Anywhere;
    assert_eq!([(100, true), (100, false), (10, true)].map(goes_abroad), [false, true, true]);
}

/// After half a second all asked the one node that had anything, and its link fed a hundred.
#[test]
fn a_crowd_keeps_its_line_while_the_history_comes_down_it_and_then_asks_all() {
    let sources = |waited_ms| last_of_site(100, 100_000, true, waited_ms).0.sources;
    assert_eq!(sources(5_000), Vec::from_iter((24..=49).map(NodeId)));
    assert_eq!(sources(15_000).len(), 99);
}

/// The log waited 15 s for a site whose first four nodes had a thin link.
#[test]
fn a_crowd_waits_long_for_a_short_history_only_while_the_log_goes_on_without_it() {
    let goes_abroad = |(size, grown)| {
        let mut cx = Context { me: NodeId(19), ..Context::first_of(61, Time::from_secs(10)) };
        cx.set_sites(tidewatch_proof::Sites::numbered((0..61).map(|node| u16::from(node >= 20))).into());
        let (mut fetch, began) = (Fetch::default(), cx.now);
        fetch.aim(&cx, Seal { signers: Signers::new(61), ..seal_of(size) });
        fetch.set_starting(true);
        for second in 0..=5 {
            cx.now = began + Time::from_secs(second);
            (0..20).for_each(|peer| cx.peers.heard(NodeId(peer), cx.now));
            fetch.home.step(&mut cx, &fetch.targets, (0, size + grown * second), began);
        }
        fetch.home.place(PIECE_ENTRIES, &fetch.targets) == Where::Anywhere
    };
    assert_eq!([(4096, 0), (4096, 10), (100_000, 0)].map(goes_abroad), [true, false, false]);
}
