//! Where each peer is reached: at its address in the roster, until it proves that it has moved.
//!
//! Datagrams can be replayed from anywhere, so a new source is only a hint. It is sent a challenge, and the echo shows that
//! the peer receives there. Whoever can copy live datagrams could pass that test by forwarding them, so the present address is
//! challenged in turn, and is kept if it answers. Nothing is stored: after a restart the peers are found again.
//!
//! So a node with a false address works with those that it can reach, and not with its like. Before a change of nodes, those
//! of the next roster therefore [greet](Paths::greet) each other, and tell who has not answered.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use tidewatch_proof::{Directory, Hash, NodeId};
use tidewatch_protocol::Time;
use tidewatch_protocol::envelope::{CHALLENGE, ECHO};

/// The pause between two challenges to one address.
const CHALLENGE_PAUSE: Duration = Duration::from_millis(100);
/// The present address is given up after this many with no echo. It is a count, so that a frozen node gives up none unasked.
const CHALLENGES: u32 = 10;
/// A challenge can be echoed for one or two periods of this many seconds.
const CHALLENGE_LIFE_S: u64 = 4;
/// A peer may send from one address and receive at another. That source is then left alone for this long for each node of
/// the valley, so that even a valley of such nodes sends few challenges.
const ALIAS_REST: Duration = Duration::from_millis(100);
const ALIAS_REST_MIN: Duration = Duration::from_secs(2);
const NOTE_BYTES: usize = 17;
/// The same note goes to one address no more often, however many replays ask for it. So many are remembered for that.
const REPEAT_PAUSE: Duration = Duration::from_millis(50);
const REMEMBERED_NOTES_MAX: usize = 4096;
/// An echo with this token answers no challenge, and only shows that its sender is there.
const GREETING: u128 = 0;
/// The pause between two greetings to one peer grows by this with each peer. One is unheard after so many pauses.
const GREETING_PAUSE: Duration = Duration::from_millis(5);
const GREETING_PAUSE_MIN: Duration = Duration::from_millis(250);
const GREETINGS_MISSED_MAX: u32 = 12;

/// A payload for a peer, and the address to send it to.
pub(crate) type Note = (NodeId, SocketAddr, [u8; NOTE_BYTES]);

pub(crate) struct Paths {
    secret: [u8; 32],
    peers: Vec<Path>,
    moves: BTreeMap<NodeId, Move>,
    notes: Vec<Note>,
    /// The notes that have been sent since a moment.
    sent: (Time, BTreeSet<Note>),
    /// When the nodes of each staged roster may next be greeted.
    greet_at: BTreeMap<Hash, Time>,
}

#[derive(Clone, Copy)]
struct Path {
    key: [u8; 32],
    listed: SocketAddr,
    present: SocketAddr,
    /// The last other source, and until when it is left alone. Replays from elsewhere can only bring that forward.
    other: Option<(SocketAddr, Time)>,
    /// When it last echoed a challenge, which shows that the link works both ways.
    echoed_at: Option<Time>,
}

impl Path {
    fn new(key: [u8; 32], listed: SocketAddr) -> Self {
        Self { key, listed, present: listed, other: None, echoed_at: None }
    }
}

/// An address that has answered, while the present one is asked.
struct Move {
    to: SocketAddr,
    challenges: u32,
    due: Time,
}

impl Paths {
    pub(crate) fn new(secret: [u8; 32]) -> Self {
        Self {
            secret,
            peers: Vec::new(),
            moves: BTreeMap::new(),
            notes: Vec::new(),
            sent: Default::default(),
            greet_at: BTreeMap::new(),
        }
    }

    /// Takes each peer's key and listed address, in the directory's order. What was learned holds while both stay the same.
    pub(crate) fn set_peers(&mut self, peers: impl Iterator<Item = ([u8; 32], SocketAddr)>) {
        let known = BTreeMap::from_iter(self.peers.drain(..).map(|path| ((path.key, path.listed), path)));
        self.peers.extend(
            peers.map(|(key, listed)| known.get(&(key, listed)).copied().unwrap_or(Path::new(key, listed))),
        );
        self.moves.clear();
        // Their numbers may now be another's, or nobody's.
        self.notes.clear();
        self.greet_at.clear();
    }

    /// Greets the nodes of a staged roster, if that is due. Returns the ids there of those that have not answered lately.
    pub(crate) fn greet(
        &mut self,
        now: Time,
        directory: &Directory,
        roster: Hash,
        own_key: &[u8; 32],
    ) -> Option<Vec<NodeId>> {
        let (nodes, mut unheard) = (directory.staged(&roster)?, Vec::new());
        let pause = GREETING_PAUSE_MIN.max(GREETING_PAUSE * nodes.len() as u32);
        let is_due = self.greet_at.get(&roster).is_none_or(|&at| at <= now);
        self.greet_at.extend(is_due.then_some((roster, now + pause)));
        for (&(peer, listed), id) in nodes.iter().zip(0..) {
            let path = &mut self.peers[peer.index()];
            if path.key == *own_key {
                continue;
            }
            // The directory may have a newcomer's address from another change.
            if path.listed != listed && directory.peers()[peer.index()].seat.is_none() {
                *path = Path::new(path.key, listed);
            }
            if path.echoed_at.is_none_or(|at| at + pause * GREETINGS_MISSED_MAX < now) {
                unheard.push(NodeId(id));
            }
            if is_due {
                self.note(peer, self.address(peer), ECHO, GREETING);
                self.challenge(now, peer, self.address(peer));
            }
        }
        Some(unheard)
    }

    pub(crate) fn address(&self, peer: NodeId) -> SocketAddr {
        self.peers[peer.index()].present
    }

    /// The peers that are not at their listed addresses.
    pub(crate) fn moved(&self) -> usize {
        self.peers.iter().filter(|path| path.present != path.listed).count()
    }

    /// Whether a payload is a greeting, which may go through relays too.
    pub(crate) fn is_greeting(payload: &[u8]) -> bool {
        matches!(payload, [ECHO, token @ ..] if *token == GREETING.to_le_bytes())
    }

    /// Takes a payload that `peer` once made. Returns whether it was a challenge or an echo, and so is not for the engine.
    pub(crate) fn receive(&mut self, now: Time, peer: NodeId, source: SocketAddr, payload: &[u8]) -> bool {
        match <[u8; NOTE_BYTES]>::try_from(payload) {
            Ok([ECHO, token @ ..]) if u128::from_le_bytes(token) == GREETING => {
                self.note_source(now, peer, source, NOTE_BYTES);
            }
            Ok([CHALLENGE, token @ ..]) => self.note(peer, source, ECHO, u128::from_le_bytes(token)),
            Ok([ECHO, token @ ..]) => self.on_echo(now, peer, source, u128::from_le_bytes(token)),
            _ => {
                self.note_source(now, peer, source, payload.len());
                return false;
            }
        }
        true
    }

    /// Takes the source of a payload of so many bytes. An unproved address never gets more than it has sent.
    pub(crate) fn note_source(&mut self, now: Time, peer: NodeId, source: SocketAddr, bytes: usize) {
        let path = &mut self.peers[peer.index()];
        let is_due = path.other.is_none_or(|(other, until)| other != source || until <= now);
        if !is_same(source, path.present) && is_due && bytes >= NOTE_BYTES {
            path.other = Some((source, now + CHALLENGE_PAUSE));
            self.challenge(now, peer, source);
        }
    }

    fn on_echo(&mut self, now: Time, peer: NodeId, source: SocketAddr, token: u128) {
        let (period, Path { listed, present, .. }) =
            (now.as_secs() / CHALLENGE_LIFE_S, self.peers[peer.index()]);
        let went_to =
            |address| (period.saturating_sub(1)..=period).any(|it| self.token(it, peer, address) == token);
        let (is_of_present, is_of_source) = (went_to(present), went_to(source));
        if is_of_present || is_of_source {
            self.peers[peer.index()].echoed_at = Some(now);
        }
        if is_of_present {
            if let Some(Move { to, .. }) = self.moves.remove(&peer) {
                let rest = ALIAS_REST_MIN.max(ALIAS_REST * self.peers.len() as u32);
                self.peers[peer.index()].other = Some((to, now + rest));
            }
        } else if is_of_source && is_same(source, listed) {
            self.peers[peer.index()].present = listed;
            self.moves.remove(&peer);
        } else if is_of_source {
            self.moves.entry(peer).or_insert(Move { to: source, challenges: 0, due: now }).to = source;
        }
    }

    /// When [`Self::step`] is next due, if nothing is received.
    pub(crate) fn deadline(&self) -> Time {
        let unsent = self.notes.first().map(|_| Time::ZERO);
        self.moves.values().map(|it| it.due).chain(unsent).min().unwrap_or(Time::MAX)
    }

    /// Does what is due, and returns all that is to be sent.
    pub(crate) fn step(&mut self, now: Time) -> Vec<Note> {
        for (peer, Move { to, challenges, .. }) in
            Vec::from_iter(self.moves.extract_if(.., |_, it| it.due <= now))
        {
            if challenges == CHALLENGES {
                self.peers[peer.index()].present = to;
            } else {
                self.challenge(now, peer, self.address(peer));
                self.moves.insert(peer, Move { to, challenges: challenges + 1, due: now + CHALLENGE_PAUSE });
            }
        }
        if now >= self.sent.0 + REPEAT_PAUSE || self.sent.1.len() > REMEMBERED_NOTES_MAX {
            self.sent = (now, BTreeSet::new());
        }
        self.notes.drain(..).filter(|&note| self.sent.1.insert(note)).collect()
    }

    fn challenge(&mut self, now: Time, peer: NodeId, address: SocketAddr) {
        self.note(peer, address, CHALLENGE, self.token(now.as_secs() / CHALLENGE_LIFE_S, peer, address));
    }

    /// Tokens are derived and not kept, so no number of replays can push out the true source's.
    fn token(&self, period: u64, peer: NodeId, address: SocketAddr) -> u128 {
        let hash = blake3::keyed_hash(&self.secret, format!("{period} {peer} {address}").as_bytes());
        u128::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
    }

    fn note(&mut self, peer: NodeId, address: SocketAddr, kind: u8, token: u128) {
        let mut payload = [kind; NOTE_BYTES];
        payload[1..].copy_from_slice(&token.to_le_bytes());
        self.notes.push((peer, address, payload));
    }
}

/// A socket for both families shows an IPv4 source as an IPv6 one.
fn is_same(a: SocketAddr, b: SocketAddr) -> bool {
    (a.ip().to_canonical(), a.port()) == (b.ip().to_canonical(), b.port())
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use tidewatch_proof::{Change, Successor};

    use super::*;

    const PEER: NodeId = NodeId(0);
    const LISTED: u16 = 1;

    fn at(port: u16) -> SocketAddr {
        ([127, 0, 0, 1], port).into()
    }

    fn paths(secret: u8) -> Paths {
        let mut paths = Paths::new([secret; 32]);
        paths.set_peers([([0; 32], at(LISTED))].into_iter());
        paths
    }

    /// Every 50 ms a datagram comes from each source. `echo` says from which port a challenge to a port is echoed, if it is.
    /// Returns the challenges, each as its echo.
    fn play(
        paths: &mut Paths,
        ms: Range<u64>,
        sources: &[u16],
        mut echo: impl FnMut(u16) -> Option<u16>,
    ) -> Vec<[u8; NOTE_BYTES]> {
        let mut echoes = Vec::new();
        for now in ms.step_by(50).map(Time::from_millis) {
            for &source in sources {
                assert!(!paths.receive(now, PEER, at(source), b"news of the river"));
            }
            for (_, to, mut payload) in paths.step(now) {
                payload[0] = ECHO;
                echoes.push(payload);
                if let Some(source) = echo(to.port()) {
                    assert!(paths.receive(now, PEER, at(source), &payload));
                }
            }
        }
        echoes
    }

    /// It counted after any datagram, so the only relay between the two could be removed.
    #[test]
    fn a_greeted_peer_counts_only_if_its_link_works_both_ways() {
        let roster = tidewatch_proof::Valley::new([1; 32], 4, 1)
            .unwrap()
            .with_authority(&[1; 32], 1, None)
            .unwrap()
            .roster;
        let next = Successor::new(&roster, &Change::to(&roster).to_text().unwrap()).unwrap();
        let mut directory = Directory::clone(roster.directory());
        directory.stage(&next);
        let mut paths = Paths::new([1; 32]);
        paths.set_peers(roster.nodes().iter().map(|it| (it.keys.key, it.udp)));
        let (now, own_key) = (Time::from_secs(9), roster.nodes()[0].keys.key);
        paths.greet(now, &directory, next.terms.roster, &own_key);
        for (peer, address, mut payload) in paths.step(now) {
            paths.receive(now, peer, address, b"news of the river");
            payload[0] = ECHO;
            if peer != NodeId(2) {
                paths.receive(now, peer, address, &payload);
            }
        }
        assert_eq!(paths.greet(now, &directory, next.terms.roster, &own_key), Some(vec![NodeId(2)]));
    }

    #[test]
    fn a_peer_is_followed_away_and_back_through_loss_and_a_crowd_of_replays() {
        for seed in 0..50 {
            let (mut paths, mut random) = (paths(1), SmallRng::seed_from_u64(seed));
            for (start, port) in [(0, 2), (3_000, 3), (6_000, LISTED)] {
                let sources = Vec::from_iter(1..20);
                play(&mut paths, start..start + 3_000, &sources, |to| {
                    (to == port && random.random_bool(0.64)).then_some(to)
                });
                assert_eq!(
                    (paths.address(PEER), paths.moved()),
                    (at(port), usize::from(port != LISTED)),
                    "seed {seed}"
                );
            }
        }
    }

    #[test]
    fn an_address_that_answers_is_kept_whoever_forwards_and_costs_few_challenges() {
        let mut paths = paths(1);
        let challenges = play(&mut paths, 0..60_000, &[2], |_| Some(2)).len();
        assert_eq!(paths.address(PEER), at(LISTED));
        assert!(challenges <= 60, "{challenges}");
    }

    #[test]
    fn a_replay_draws_no_more_than_its_own_bytes() {
        for (first, length) in
            [0, CHALLENGE, ECHO].into_iter().flat_map(|it| (1..40).map(move |length| (it, length)))
        {
            let mut paths = paths(1);
            paths.receive(Time::ZERO, PEER, at(2), &vec![first; length]);
            let notes: usize = (0..50).map(|tick| paths.step(CHALLENGE_PAUSE * tick).len()).sum();
            assert!(notes <= usize::from(length >= NOTE_BYTES), "{first}, {length}");
        }
    }

    #[test]
    fn a_flood_of_replays_draws_twenty_notes_a_second_to_each_source() {
        for payload in [[0; NOTE_BYTES], [CHALLENGE; NOTE_BYTES]] {
            let (mut paths, mut notes) = (paths(1), 0);
            for now in (0..1_000).map(Time::from_millis) {
                [2, 3].into_iter().for_each(|source| _ = paths.receive(now, PEER, at(source), &payload));
                notes += paths.step(now).len();
            }
            assert_eq!(notes, 40);
        }
    }

    #[test]
    fn an_echo_counts_only_in_time_from_its_address_and_for_this_start() {
        let echo = play(&mut paths(1), 0..50, &[2], |_| None)[0];
        for (secret, ms, source, port) in
            [(1, 7_000, 2, 2), (1, 8_000, 2, LISTED), (1, 0, 3, LISTED), (2, 0, 2, LISTED)]
        {
            let mut paths = paths(secret);
            paths.receive(Time::from_millis(ms), PEER, at(source), &echo);
            play(&mut paths, ms..ms + 2_000, &[], |_| None);
            assert_eq!(paths.address(PEER), at(port));
        }
    }

    #[test]
    fn no_note_is_left_for_a_peer_that_the_directory_has_dropped() {
        let mut paths = paths(1);
        paths.set_peers([([0; 32], at(LISTED)), ([9; 32], at(9))].into_iter());
        paths.note(NodeId(1), at(9), ECHO, GREETING);
        paths.set_peers([([0; 32], at(LISTED))].into_iter());
        assert_eq!(paths.step(Time::ZERO), []);
    }

    #[test]
    fn a_learned_address_outlasts_a_change_of_roster_unless_that_names_another() {
        let mut paths = paths(1);
        play(&mut paths, 0..2_000, &[2], |to| (to == 2).then_some(2));
        paths.set_peers([([9; 32], at(9)), ([0; 32], at(LISTED))].into_iter());
        assert_eq!([NodeId(0), NodeId(1)].map(|peer| paths.address(peer)), [at(9), at(2)]);
        paths.set_peers([([0; 32], at(5))].into_iter());
        assert_eq!(paths.address(PEER), at(5));
    }
}
