//! Meshes of real keys and no engine, on a virtual clock. Every node sends every other a payload twenty times a second.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewatch_proof::Valley;

use super::*;
use crate::link::Links;
use crate::wire::encode;
use crate::wire::frame::{Frame, Hop};

const HOP: Time = Time::from_millis(8);

/// What a relay does with another's frame: passes it on after this long, or drops it.
type Conduct = fn(&[u8]) -> Option<Time>;

/// The bytes of each payload in a valley that sends only one size.
const FIXED_BYTES: usize = 300;

struct Net {
    valley: Valley,
    nodes: Vec<Option<(Mesh, Links)>>,
    is_linked: Box<dyn Fn(usize, usize) -> bool>,
    /// Which node sends which payloads.
    is_talking: fn(usize, usize) -> bool,
    liars: BTreeMap<usize, Conduct>,
    loss: f64,
    payload_bytes: Range<usize>,
    now: Time,
    flights: BTreeMap<(Time, u64), (usize, Vec<u8>)>,
    /// Every datagram since the last run began, with its sender and receiver.
    sent: Vec<(usize, usize, Vec<u8>)>,
    rng: ChaCha8Rng,
}

fn id(node: usize) -> NodeId {
    NodeId(node as u16)
}

impl Net {
    fn new(nodes: usize, seed: u64, is_linked: impl Fn(usize, usize) -> bool + 'static) -> Self {
        let mut net = Self {
            valley: Valley::new([1; 32], nodes, 1).unwrap(),
            nodes: (0..nodes).map(|_| None).collect(),
            is_linked: Box::new(is_linked),
            is_talking: |_, _| true,
            liars: BTreeMap::new(),
            loss: 0.0,
            payload_bytes: 3..600,
            now: Time::ZERO,
            flights: BTreeMap::new(),
            sent: Vec::new(),
            rng: ChaCha8Rng::seed_from_u64(seed),
        };
        (0..nodes).for_each(|node| net.start(node));
        net
    }

    fn line(nodes: usize, reach: usize, seed: u64) -> Self {
        Self::new(nodes, seed, move |a, b| a.abs_diff(b) <= reach)
    }

    fn start(&mut self, node: usize) {
        let (roster, secret) = (&self.valley.roster, self.valley.nodes[node].clone());
        let mesh = Mesh::new(&secret.public(), roster.directory().clone(), self.rng.random());
        self.nodes[node] = Some((mesh, Links::new(roster, secret)));
    }

    fn mesh(&mut self, node: usize) -> &mut Mesh {
        &mut self.nodes[node].as_mut().unwrap().0
    }

    fn transmit(&mut self, from: usize, to: usize, outgoing: Outgoing) {
        let (mut datagram, mut held) = (Vec::new(), Some(Time::ZERO));
        match outgoing {
            Outgoing::Payload(payload) => {
                self.nodes[from].as_ref().unwrap().1.wrap(id(to), &payload, &mut datagram)
            }
            Outgoing::Frame(frame) => datagram = frame,
        }
        if let Some(conduct) =
            self.liars.get(&from).filter(|_| frame_source(&datagram).is_some_and(|it| it != id(from)))
        {
            held = conduct(&datagram);
        }
        if let Some(held) = held.filter(|_| (self.is_linked)(from, to) && !self.rng.random_bool(self.loss)) {
            self.flights.insert((self.now + HOP + held, self.rng.random()), (to, datagram.clone()));
        }
        self.sent.push((from, to, datagram));
    }

    /// Returns whose payload the node's engine gets, if anyone's.
    fn deliver(&mut self, to: usize, datagram: &[u8]) -> Result<Option<usize>, Rejected> {
        let (Some((mesh, links)), mut opened) = (&mut self.nodes[to], Vec::new()) else { return Ok(None) };
        let taken = if is_frame(datagram) {
            mesh.receive_frame(self.now, datagram, links, &mut opened)?
        } else {
            let (from, payload) = links.open(datagram, &mut opened)?;
            mesh.receive(self.now, from, payload, links)?.then_some((from, payload))
        };
        Ok(taken.map(|(from, payload)| {
            assert_eq!(payload[..3], [0, from.0 as u8, to as u8]);
            from.index()
        }))
    }

    fn step(&mut self, node: usize) -> usize {
        let Some((mesh, links)) = &mut self.nodes[node] else { return 0 };
        let outgoing = mesh.step(self.now, links);
        outgoing.into_iter().map(|(to, outgoing)| self.transmit(node, to.index(), outgoing)).count()
    }

    /// Returns the share of the payloads that arrived, for the pair of correct nodes that fared worst.
    fn run(&mut self, ms: u64) -> f64 {
        let (count, mut arrived) = (self.nodes.len(), BTreeMap::<_, u32>::new());
        let pairs = Vec::from_iter(
            (0..count * count)
                .map(|it| (it / count, it % count))
                .filter(|&(a, b)| a != b && (self.is_talking)(a, b)),
        );
        self.sent.clear();
        for _ in 0..ms / 2 {
            self.now += Time::from_millis(2);
            while let Some(first) = self.flights.first_entry().filter(|it| it.key().0 <= self.now) {
                let (to, datagram) = first.remove();
                if let Ok(Some(from)) = self.deliver(to, &datagram) {
                    *arrived.entry((from, to)).or_default() += 1;
                }
            }
            let turn = self.now.as_millis() as usize / 2 % 25;
            for &(from, to) in pairs.iter().filter(|(from, to)| (from * 7 + to) % 25 == turn) {
                let Some((mesh, links)) = &mut self.nodes[from] else { continue };
                let mut payload = vec![0, from as u8, to as u8];
                payload.resize(self.rng.random_range(self.payload_bytes.clone()), 0);
                if !mesh.relay(self.now, id(to), &payload, links) {
                    self.transmit(from, to, Outgoing::Payload(payload));
                }
            }
            (0..count).for_each(|node| _ = self.step(node));
        }
        let is_correct = |node: &usize| self.nodes[*node].is_some() && !self.liars.contains_key(node);
        let counts =
            pairs.iter().filter(|(a, b)| is_correct(a) && is_correct(b)).map(|pair| arrived.get(pair));
        f64::from(counts.min().unwrap().copied().unwrap_or(0)) * 50.0 / ms as f64
    }

    fn frames(&self) -> impl Iterator<Item = &(usize, usize, Vec<u8>)> {
        self.sent.iter().filter(|(.., datagram)| is_frame(datagram))
    }

    /// A frame with a payload that the first node sends the last along this route.
    fn frame(&mut self, route: &[usize]) -> Vec<u8> {
        let ([from, relays @ .., to], now) = (route, self.now) else { panic!("a route has two ends") };
        let (mesh, links) = self.nodes[*from].as_mut().unwrap();
        let mut payload = vec![0, *from as u8, *to as u8];
        payload.resize(1000, 0);
        mesh.send_frame(
            now,
            id(*to),
            &Vec::from_iter(relays.iter().map(|&it| id(it))),
            (&Note::NOTHING, &payload),
            links,
        );
        let Some((_, Outgoing::Frame(frame))) = mesh.outgoing.pop() else { panic!("it lacks a counter") };
        frame
    }

    /// A frame with a note as it reaches the route's last node, where it has no true code. The route may hold any numbers.
    fn forge(&mut self, route: &[usize], note: &Note) -> Vec<u8> {
        let (from, to, mut datagram) = (route[0], route[route.len() - 1], Vec::new());
        self.nodes[from].as_ref().unwrap().1.wrap(id(to), &encode(&(RELAYED, note)), &mut datagram);
        let hops = Vec::from_iter(route[1..].iter().map(|&it| Hop { node: id(it), counter: 0, code: 0 }));
        Frame { source: id(from), next: hops.len() - 1, hops, datagram: &datagram }.write()
    }

    /// The peers that a node would still reach through relays, once some have gone and some have moved.
    fn relayed_under(&mut self, node: usize, gone: &[usize], moved: &[usize]) -> Vec<usize> {
        let (now, nodes) = (self.now, self.valley.roster.nodes().iter().enumerate());
        let places = Vec::from_iter(nodes.filter(|(at, _)| !gone.contains(at)).map(|(at, record)| {
            (id(at), if moved.contains(&at) { ([10, 0, 0, 1], at as u16).into() } else { record.udp })
        }));
        self.mesh(node).relayed_under(now, &places).iter().map(|peer| peer.index()).collect()
    }

    /// Runs while a node gets these datagrams every 2 ms, before all others. Returns the worst share of the next second.
    fn run_under(&mut self, (to, datagrams): (usize, &[Vec<u8>]), ms: u64) -> f64 {
        for at in (0..(ms + 1000) / 2).map(|it| self.now + Time::from_millis(2 * it)) {
            self.flights.extend((0..).zip(datagrams).map(|(key, it)| ((at, key), (to, it.clone()))));
        }
        self.run(ms);
        self.run(1000)
    }
}

#[test]
fn nodes_that_all_hear_each_other_send_nothing_of_their_own() {
    let mut net = Net::line(7, 7, 1);
    assert!(net.run(3000) > 0.95);
    assert_eq!(net.sent.len(), 7 * 6 * 60);
}

/// Forty nodes that all reach each other, of which the first has had no dealings with the last four.
fn dense_net() -> Net {
    let mut net = Net::line(40, 40, 1);
    net.is_talking = |a, b| a.min(b) > 0 || a.max(b) < 36;
    net.run(100);
    net
}

#[test]
fn in_a_dense_mesh_a_peer_that_has_had_nothing_to_say_is_not_missed() {
    let mut net = dense_net();
    net.is_talking = |from, to| (from, to) == (0, 39);
    assert!(net.run(3000) > 0.95);
    assert!(net.sent.len() <= 60 + 2 * 8, "{} datagrams for 60 payloads", net.sent.len());
    assert_eq!(net.frames().count(), 0);
}

#[test]
fn in_a_dense_mesh_a_dead_link_is_gone_round_by_asking_few_peers() {
    let mut net = dense_net();
    net.is_linked = Box::new(|a, b| a + b != 1);
    net.is_talking = |a, b| a + b == 1;
    net.run(2000);
    let asked = BTreeSet::from_iter(net.sent.iter().filter(|it| it.0 == 0).map(|it| it.1));
    // The peer is missed after 0.8 s, and one neighbour may be asked in each half tick from then on.
    assert!(asked.len() <= 1 + 24, "{asked:?}");
    assert!(net.run(1000) > 0.95);
    let now = net.now;
    assert_eq!(Vec::from_iter(net.mesh(0).routes(now).map(|(peer, _)| peer)), [id(1)]);
}

#[test]
fn the_ends_of_the_longest_chain_find_each_other() {
    let mut net = Net::line(31, 1, 1);
    net.run(12_000);
    let share = net.run(2000);
    assert!(share > 0.9, "{share}");
}

#[test]
fn any_connected_graph_delivers_through_loss_and_restarts() {
    for seed in 0..12 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut links = BTreeSet::from_iter((1..10).map(|node| (rng.random_range(0..node), node)));
        links.extend((0..seed).map(|_| (rng.random_range(0..5), rng.random_range(5..10))));
        let mut net = Net::new(10, seed, move |a, b| links.contains(&(a.min(b), a.max(b))));
        net.loss = 0.05;
        net.run(3000);
        (0..3).for_each(|_| net.start(rng.random_range(0..10)));
        net.run(3000);
        let share = net.run(4000);
        assert!(share > 0.55, "seed {seed}: {share}");
    }
}

/// Three of the four nodes that could bridge one place lie.
#[test]
fn routes_go_round_relays_that_drop_pick_or_delay() {
    let conducts: [Conduct; 3] =
        [|_| None, |frame| (frame.len() < 200).then_some(Time::ZERO), |_| Some(Time::from_secs(1))];
    for (seed, conduct) in (0..).zip(conducts.repeat(2)) {
        let mut net = Net::line(19, 4, seed);
        net.run(seed / 3 * 3000);
        net.liars.extend((8..11).map(|liar| (liar, conduct)));
        net.run(5000);
        let share = net.run(3000);
        let through_liars = net.frames().filter(|(from, _, frame)| {
            net.liars.contains_key(from)
                && frame_source(frame).is_some_and(|it| !net.liars.contains_key(&it.index()))
        });
        let (through_liars, all) = (through_liars.count(), net.frames().count());
        assert!(share > 0.5 && through_liars < all / 100, "seed {seed}: {share}, {through_liars} of {all}");
    }
}

#[test]
fn a_liar_that_claims_to_hear_everyone_draws_no_route() {
    let mut net = Net::line(13, 2, 1);
    net.liars.insert(2, |_| None);
    let map = Map::new(13, |_| true);
    net.mesh(2).map = (map.clone(), map.digest(), Time::MAX);
    net.run(5000);
    assert!(net.run(3000) > 0.8);
}

#[test]
fn a_link_that_works_one_way_is_gone_round_and_is_used_again_once_it_has_healed() {
    let mut net = Net::new(4, 1, |from, to| (from, to) != (0, 3));
    net.run(4000);
    assert!(net.run(2000) > 0.95 && net.frames().count() > 0);
    net.is_linked = Box::new(|_, _| true);
    net.run(4000);
    assert!(net.run(2000) > 0.95 && net.frames().count() == 0);
}

#[test]
fn a_dead_node_costs_few_datagrams_and_none_of_its_payloads_is_relayed() {
    let mut net = Net::line(10, 10, 1);
    net.run(1000);
    net.nodes[9] = None;
    net.run(10_000);
    net.run(10_000);
    let payloads = 9 * 9 * 200;
    assert!(net.sent.len() < payloads * 105 / 100, "{} for {payloads}", net.sent.len());
    assert!(net.frames().all(|(.., frame)| frame.len() < 100));
}

#[test]
fn no_relay_passes_on_a_frame_that_is_replayed_or_changed() {
    let mut net = Net::line(4, 1, 1);
    net.run(3000);
    let frame = net.frame(&[0, 1, 2, 3]);
    // A later hop's counter and code, and the datagram's body, are for that hop to check.
    let checked: [Range<usize>; 3] = [0..16, 22..24, 30..48];
    for at in checked.into_iter().flatten() {
        let mut changed = frame.clone();
        changed[at] ^= 1;
        assert!(!is_frame(&changed) || net.deliver(1, &changed).is_err(), "byte {at}");
    }
    assert!(net.deliver(1, &[&frame[..], &[0]].concat()).is_err());
    assert_eq!(net.step(1), 0);
    assert_eq!((net.deliver(1, &frame), net.step(1)), (Ok(None), 1));
    assert_eq!(net.deliver(1, &frame), Err(Rejected::Unauthentic));
    net.start(1);
    net.run(3000);
    assert_eq!(net.deliver(1, &frame), Err(Rejected::Unauthentic));
}

#[test]
fn a_relay_cannot_pass_a_frames_datagram_off_as_a_direct_one() {
    let mut net = Net::line(4, 1, 1);
    net.run(3000);
    let frame = net.frame(&[0, 1, 2]);
    assert_eq!(net.deliver(2, Frame::read(&frame).unwrap().datagram), Err(Rejected::Unauthentic));
}

#[test]
fn a_liar_gets_no_more_than_its_share_of_a_relay_and_takes_nobody_elses() {
    let mut net = Net::line(5, 1, 1);
    net.run(3000);
    let mut passed = 0;
    for _ in 0..200 {
        for _ in 0..30 {
            let frame = net.frame(&[1, 2, 3, 4]);
            passed += usize::from(net.deliver(2, &frame).is_ok()) * frame.len();
        }
        let frame = net.frame(&[3, 2, 1]);
        assert_eq!(net.deliver(2, &frame), Ok(None));
        net.run(10);
    }
    assert!((400_000..700_000).contains(&passed), "{passed} of 6 MB in 2 s");
}

#[test]
fn a_liar_cannot_send_a_frame_the_long_way_round() {
    let mut net = Net::line(10, 10, 1);
    net.run(1000);
    let now = net.now;
    (1..10).for_each(|peer| net.mesh(0).ping_directly(now, id(peer)));
    net.run(100);
    let frame = net.frame(&Vec::from_iter(0..10));
    net.flights.insert((net.now, 0), (1, frame));
    net.run(200);
    assert_eq!(Vec::from_iter(net.frames().map(|&(from, to, _)| (from, to))), [(1, 9)]);
}

#[test]
fn a_flood_of_pings_through_relays_draws_twenty_pongs_a_second() {
    let mut net = Net::line(4, 1, 1);
    net.run(3000);
    let now = net.now;
    let (mesh, links) = net.nodes[0].as_mut().unwrap();
    mesh.try_route(now, id(3), vec![id(1), id(2)], &[], links);
    let Some((_, Outgoing::Frame(ping))) = mesh.outgoing.pop() else { panic!("it lacks a counter") };
    let (ping, mut pongs) = (Frame::passed_on(&ping, 2), 0);
    for _ in 0..1000 {
        net.now += Time::from_millis(1);
        net.deliver(3, &ping).unwrap();
        pongs += std::mem::take(&mut net.mesh(3).outgoing).len();
    }
    assert!((1..=21).contains(&pongs), "{pongs}");
}

#[test]
fn routes_leave_the_nodes_that_a_staged_change_removes() {
    let mut net = Net::line(7, 2, 1);
    net.run(3000);
    let mut directory = Directory::clone(net.valley.roster.directory());
    directory.expect(&[0, 1, 2, 4, 5, 6].map(|node| net.valley.roster.nodes()[node].clone()));
    (0..7).for_each(|node| net.mesh(node).set_directory(directory.clone().into()));
    net.run(2000);
    let now = net.now;
    let routes = Vec::from_iter(net.mesh(0).routes(now));
    assert!(routes.len() == 4 && routes.iter().all(|(_, relays)| !relays.contains(&id(3))), "{routes:?}");
}

/// Before a pong has told a node its counter, its pings look like replays.
#[test]
fn replayed_pings_do_not_keep_a_restarted_node_from_its_routes() {
    let mut net = Net::line(4, 1, 1);
    let mut replays = Vec::new();
    for _ in 0..3 {
        net.run(3000);
        let now = net.now;
        let ping = net.mesh(0).ping(now, id(2));
        replays.push(net.forge(&[0, 1, 2], &ping));
        net.start(0);
    }
    let share = net.run_under((2, &replays), 2000);
    assert!(share > 0.9, "{share}");
}

#[test]
fn a_replayed_ping_does_not_keep_a_map_from_its_sender() {
    let mut net = Net::line(4, 1, 1);
    net.mesh(0).ping_directly(Time::ZERO, id(1));
    net.step(0);
    let (.., replay) = net.sent.pop().unwrap();
    net.run(3000);
    net.start(0);
    let share = net.run_under((1, &[replay]), 2000);
    assert!(share > 0.9, "{share}");
}

/// The liar's pings name a way back through a correct relay and a dead node.
#[test]
fn a_liar_cannot_have_a_correct_relay_blamed_by_the_routes_of_its_pings() {
    let mut net = Net::new(7, 1, |a, b| {
        [(0, 1), (0, 2), (1, 3), (2, 4), (3, 4), (3, 5)].contains(&(a.min(b), a.max(b)))
    });
    net.nodes[6] = None;
    net.liars.insert(1, |_| None);
    for stamp in 0..200 {
        let ping = net.forge(&[1, 6, 2, 0], &Note::Ping { stamp, map: 0 });
        net.deliver(0, &ping).unwrap();
        let mesh = net.mesh(0);
        let trial = mesh.contacts.get(&id(6)).and_then(|it| it.trial.as_ref());
        assert!(trial.is_none(), "the trial's miss would count against {:?}", trial.map(|it| &it.relays));
        net.run(50);
    }
    assert!(net.run(2000) > 0.9);
}

#[test]
fn a_relay_cannot_tell_a_trial_by_its_length() {
    let mut net = Net::new(4, 1, |a, b| a == 1 || b == 1);
    net.payload_bytes = FIXED_BYTES..FIXED_BYTES + 1;
    net.run(5000);
    let lengths = net.frames().map(|(.., frame)| frame.len()).filter(|&length| length > FIXED_BYTES);
    assert_eq!(BTreeSet::from_iter(lengths).len(), 1);
}

/// A relay sees the pongs, and could otherwise pass only what comes a fixed time after each.
#[test]
fn a_relay_cannot_tell_a_trial_by_its_time() {
    let (mut net, mut began) = (Net::line(4, 1, 1), BTreeSet::new());
    net.run(3000);
    for _ in 0..3000 {
        net.run(10);
        began.extend(net.mesh(0).contact(id(2)).trial.as_ref().map(|it| it.began));
    }
    let mut gaps = BTreeMap::<_, usize>::new();
    began.iter().zip(began.iter().skip(1)).for_each(|(&a, &b)| *gaps.entry(b - a).or_default() += 1);
    assert!(began.len() > 40 && gaps.values().all(|&count| count < began.len() / 5), "{gaps:?}");
}

#[test]
fn odd_notes_and_routes_cause_no_panic_while_the_directory_grows_and_shrinks() {
    let mut net = Net::new(9, 1, |a, b| a.abs_diff(b) <= 2 && b < 9);
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let (first, others) = (net.valley.roster.directory().clone(), Valley::new([2; 32], 12, 1).unwrap());
    net.liars.insert(4, |_| Some(Time::ZERO));
    for _ in 0..3000 {
        let (to, now) = ([2, 3, 5, 6][rng.random_range(0..4)], net.now);
        if rng.random_bool(0.02) {
            let mut directory = Directory::clone(&first);
            directory.expect(&others.roster.nodes()[rng.random_range(0..4)..rng.random_range(4..12)]);
            let directory = if rng.random() { directory.into() } else { first.clone() };
            let (mesh, links) = net.nodes[to].as_mut().unwrap();
            links.set_directory(directory.clone());
            mesh.set_directory(directory);
        }
        let Note::Ping { stamp, .. } = net.mesh(to).ping(now, id(4)) else { unreachable!() };
        let stamp = [stamp, stamp.wrapping_add(1), 0, u64::MAX, rng.random()][rng.random_range(0..5)];
        let counter = [0, u64::MAX, rng.random()][rng.random_range(0..3)];
        let bits = Vec::<u8>::from_iter((0..[0, 1, 3, 1000][rng.random_range(0..4)]).map(|_| rng.random()));
        let map = borsh::from_slice(&encode(&([0, 1, u16::MAX][rng.random_range(0..3)], bits))).ok();
        let note =
            if rng.random() { Note::Pong { stamp, counter, map } } else { Note::Ping { stamp, map: 1 } };
        let relays = (0..rng.random_range(1..5))
            .map(|_| [rng.random_range(0..22), 65_535][usize::from(rng.random_bool(0.05))]);
        let route = Vec::from_iter([4].into_iter().chain(relays).chain([to]));
        let frame = net.forge(&route, &note);
        _ = net.deliver(to, &frame);
        net.transmit(4, to, Outgoing::Payload(encode(&(DIRECT, note))));
        net.run(4);
        let mesh = net.mesh(to);
        assert!(mesh.contacts.len() <= mesh.neighbours.len() && mesh.trials.len() < 100);
    }
    let share = net.run(3000);
    assert!(share > 0.9, "{share}");
}

/// A directory has the newest change first.
#[test]
fn routes_leave_a_node_that_only_the_newest_change_removes() {
    let mut net = Net::new(8, 1, |a, b| [1, 7].contains(&a.abs_diff(b)));
    net.run(3000);
    let mut directory = Directory::clone(net.valley.roster.directory());
    for gone in [1, 6] {
        let mut nodes = net.valley.roster.nodes().to_vec();
        nodes.remove(gone);
        directory.expect(&nodes);
    }
    (0..8).for_each(|node| net.mesh(node).set_directory(directory.clone().into()));
    net.run(3000);
    assert_eq!(net.relayed_under(0, &[1], &[]), [2, 3, 4, 5, 6]);
}

#[test]
fn no_route_counts_for_a_change_that_removes_a_relay_or_moves_two_side_by_side() {
    let mut net = Net::line(7, 1, 1);
    net.run(3000);
    assert_eq!(net.relayed_under(0, &[3], &[]), [2]);
    assert_eq!(net.relayed_under(0, &[], &[2, 4]), [2, 3, 4, 5, 6]);
    assert_eq!(net.relayed_under(0, &[], &[3, 4]), [2, 3]);
}

/// The maps show a way round the node that leaves, but nothing passes there.
#[test]
fn a_route_counts_for_a_change_only_once_it_has_answered() {
    let mut net = Net::new(4, 1, |a, b| a.abs_diff(b) != 2);
    net.liars.insert(3, |_| None);
    net.run(3000);
    let mut directory = Directory::clone(net.valley.roster.directory());
    directory.expect(&[0, 2, 3].map(|node| net.valley.roster.nodes()[node].clone()));
    (0..4).for_each(|node| net.mesh(node).set_directory(directory.clone().into()));
    for _ in 0..100 {
        net.run(50);
        assert_eq!(net.relayed_under(0, &[1], &[]), [0; 0]);
    }
}

/// The maps stay as they are while every peer has a route, so the closed ring would show only by chance.
#[test]
fn each_node_knows_what_holds_a_chain_together_until_it_becomes_a_ring() {
    let mut net = Net::line(7, 1, 1);
    let cuts = |net: &mut Net| {
        let (voters, now) = (Vec::from_iter((0..7).map(id)), net.now);
        assert!((0..7).all(|node| net.mesh(node).refresh(now)));
        net.run(300);
        let now = net.now;
        BTreeSet::from_iter((0..7).map(|node| net.mesh(node).frailty(&voters, 5, now)))
    };
    net.run(4000);
    let node = |node: usize| Cut { node: id(node), other_end: None, voters_left: node.max(6 - node) };
    let link = |node: usize| Cut {
        node: id(node),
        other_end: Some(id(node + 1)),
        voters_left: (node + 1).max(6 - node),
    };
    let expected = BTreeSet::from_iter((1..6).map(node).chain((0..6).map(link)));
    assert_eq!(
        cuts(&mut net),
        BTreeSet::from([Frailty { cuts: Vec::from_iter(expected), spare_nodes: Some(0) }])
    );

    net.is_linked = Box::new(|a, b| [1, 6].contains(&a.abs_diff(b)));
    net.run(5000);
    assert_eq!(cuts(&mut net), BTreeSet::from([Frailty { cuts: Vec::new(), spare_nodes: Some(1) }]));
}

#[test]
fn a_hub_knows_that_all_hang_on_it_and_a_full_mesh_asks_for_no_maps() {
    let voters = Vec::from_iter((0..4).map(id));
    let mut star = Net::new(4, 1, |a, b| a == 0 || b == 0);
    star.run(3000);
    let now = star.now;
    star.mesh(0).refresh(now);
    star.run(300);
    assert!(star.mesh(0).frailty(&voters, 3, now).cuts.contains(&Cut {
        node: id(0),
        other_end: None,
        voters_left: 1
    }));

    let mut full = Net::new(4, 1, |_, _| true);
    full.run(1000);
    let now = full.now;
    assert!(!full.mesh(0).refresh(now) && full.mesh(0).frailty(&voters, 3, now) == Frailty::default());
}

/// Only every fifth datagram crosses between the first two of four nodes.
#[test]
#[should_panic(expected = "they keep to the bad link")]
fn known_issue_nodes_go_round_a_direct_link_that_barely_works() {
    let crossed = [0; 2].map(std::cell::Cell::new);
    let mut net = Net::new(4, 1, move |from, to| {
        from + to != 1 || crossed[from].replace(crossed[from].get() + 1_u32).is_multiple_of(5)
    });
    net.run(10_000);
    assert!(net.run(2000) > 0.8, "they keep to the bad link");
}
