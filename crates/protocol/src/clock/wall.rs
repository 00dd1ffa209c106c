//! The time of day, with or without a time server.
//!
//! A node without one carries the time on by its steady clock. Cheap crystals drift by up to a minute a week, and a
//! majority would soon share no period. So such a node now and then reads all its peers' clocks, and sets its own by the
//! fault-tolerant midpoint of Welch and Lynch. A node that starts with no time of day gets one in the same way.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use rand::Rng;
use tidewatch_proof::NodeId;

use crate::context::Context;
use crate::tuning::{CLOCK_SPREAD_MAX, COMPARE_AFTER, COMPARE_PAUSE, COMPARE_TRIES};
use crate::wire::message::Message;
use crate::{Time, TimeOfDay};

/// Milliseconds from this node's steady time to a time of day.
type Offset = i128;

/// This node's time of day.
#[derive(Default)]
pub(crate) struct WallClock {
    offset: Option<Offset>,
    /// That of the host's clock when it was last taken.
    host: Option<Offset>,
    compare_at: Option<Time>,
    comparison: Option<Comparison>,
}

/// One reading of all peers' clocks.
struct Comparison {
    /// A question bears its steady time plus this secret, so an answer tells its own round trip and cannot be replayed.
    secret: u64,
    /// The peers to ask, and how often each has been asked.
    queue: VecDeque<(NodeId, usize)>,
    ask_at: Time,
    /// Where each peer's clock lies, whichever way took the time, if it has one.
    answers: BTreeMap<NodeId, Option<RangeInclusive<Offset>>>,
}

impl WallClock {
    /// The time since 1970, if the node knows it.
    pub(crate) fn read(&self, now: Time) -> Option<Time> {
        u64::try_from(millis(now) + self.offset?).ok().map(Time::from_millis)
    }

    /// The same clock in a new epoch, where nodes may have other ids.
    pub(crate) fn among_new_peers(self) -> Self {
        Self { comparison: None, ..self }
    }

    /// Takes the host's time if a time server keeps it, or somebody has just set it.
    pub(crate) fn on_host(&mut self, now: Time, host: TimeOfDay) {
        let offset = millis(host.since_1970) - millis(now);
        if host.is_synchronised || self.host.is_none_or(|last| last.abs_diff(offset) > 1000) {
            let (offset, compare_at) = (Some(offset), Some(now + COMPARE_AFTER));
            *self = Self { offset, host: offset, compare_at, comparison: None };
        }
    }

    /// The answer to a peer's question.
    pub(crate) fn answer(&self, now: Time, token: u64) -> Message {
        Message::Clock(token, self.read(now).map(|time| time.as_millis() as u64))
    }

    pub(crate) fn on_answer(&mut self, now: Time, from: NodeId, token: u64, unix_ms: Option<u64>) {
        let Some(comparison) = &mut self.comparison else { return };
        let (asked, now) = (Offset::from(token.wrapping_sub(comparison.secret)), millis(now));
        if (0..millis(CLOCK_SPREAD_MAX) / 8).contains(&(now - asked)) {
            let range = unix_ms.map(Offset::from).map(|time| time - now..=time - asked);
            comparison.answers.entry(from).or_insert(range);
        }
    }

    /// Asks the next peer if a comparison is due, and sets the clock when it ends.
    pub(crate) fn step(&mut self, cx: &mut Context) {
        if !cx.is_due(*self.compare_at.get_or_insert(cx.now + COMPARE_AFTER / 4)) {
            return;
        }
        let Comparison { secret, queue, ask_at, answers } = self.comparison.get_or_insert_with(|| {
            let mut queue = VecDeque::from_iter(cx.peers.all().map(|peer| (peer, 0)));
            // Nodes that lost their time server together must not all ask the same peer at once.
            queue.rotate_left(cx.me.index().min(queue.len()));
            Comparison { secret: cx.rng.random(), queue, ask_at: cx.now, answers: BTreeMap::new() }
        });
        if !cx.is_due(*ask_at) {
            return;
        }
        if let Some((peer, tries)) =
            std::iter::from_fn(|| queue.pop_front()).find(|it| !answers.contains_key(&it.0))
        {
            cx.outbox.send(peer, &Message::AskClock(secret.wrapping_add(cx.now.as_millis() as u64)));
            queue.extend((tries + 1 < COMPARE_TRIES).then_some((peer, tries + 1)));
            // Each peer gets time to answer before its next turn.
            let is_routine = self.offset.is_some() && !cx.is_home(peer);
            let pause = COMPARE_PAUSE.div_f64(if is_routine { cx.routine_share_abroad() } else { 1.0 });
            *ask_at = cx.after(pause.max(cx.timers.retry() / (queue.len() as u32).max(1)));
            return;
        }
        self.offset = agree(self.offset, answers.values().flatten(), cx.params.faults());
        self.compare_at = Some(cx.after(COMPARE_AFTER + Time::from_secs(cx.params.nodes as u64)));
        self.comparison = None;
    }
}

/// Where to set a clock that has read these peers', of which `faults` may lie.
///
/// Wrong clocks are left out first, so that they do not count toward the liars. Of the rest, the highest and the lowest
/// `faults` are dropped, and those that remain lie between correct ones. A node with no time of its own makes do with one
/// peer more than can lie, and is then no further from a correct clock than [`CLOCK_SPREAD_MAX`].
fn agree<'a>(
    own: Option<Offset>,
    peers: impl Iterator<Item = &'a RangeInclusive<Offset>>,
    faults: usize,
) -> Option<Offset> {
    // A peer whose clock may equal this one is taken to, so delays alone move nothing.
    let nearest = |peer: &RangeInclusive<Offset>| {
        own.map_or(peer.start().midpoint(*peer.end()), |own| own.clamp(*peer.start(), *peer.end()))
    };
    let mut clocks = Vec::from_iter(peers.map(nearest).chain(own));
    clocks.sort_unstable();
    let median = *clocks.get(clocks.len() / 2)?;
    let is_near = |clock: &Offset| (clock - median).abs() <= millis(CLOCK_SPREAD_MAX);
    clocks.retain(is_near);
    let needed = if own.is_some() { 2 * faults } else { faults + 1 };
    if clocks.len() < needed + own.iter().filter(|own| is_near(own)).count() {
        return own;
    }
    Some(clocks[faults].midpoint(clocks[clocks.len() - 1 - faults]))
}

fn millis(time: Time) -> Offset {
    time.as_millis() as Offset
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Offset = 3_600_000;

    fn agreed(own: Option<Offset>, peers: impl IntoIterator<Item = Offset>, faults: usize) -> Option<Offset> {
        // The question takes 40 ms, and the answer 200.
        agree(own, Vec::from_iter(peers.into_iter().map(|it| it - 200..=it + 40)).iter(), faults)
    }

    /// The errors of nine correct clocks, which drift by up to 100 ppm, after a week with no time server. `others` gives
    /// what the remaining peers tell a node with that error.
    fn after_a_week(others: impl Fn(usize, Offset) -> Vec<Offset>) -> RangeInclusive<Offset> {
        let mut errors = [0; 9];
        for _ in 0..7 * 86_400 / 80 {
            for node in 0..errors.len() {
                errors[node] += 2 * node as Offset - 8;
                let peers = (0..errors.len()).filter(|&peer| peer != node).map(|peer| errors[peer]);
                errors[node] =
                    agreed(Some(errors[node]), peers.chain(others(node, errors[node])), 4).unwrap();
            }
        }
        errors.into_iter().min().unwrap()..=errors.into_iter().max().unwrap()
    }

    #[test]
    fn clocks_stay_together_and_near_the_truth_for_a_week() {
        let weeks = [
            ("dead peers", after_a_week(|_, _| Vec::new())),
            (
                "liars pull apart",
                after_a_week(|node, own| vec![own + if node < 4 { -20_000 } else { 20_000 }; 4]),
            ),
            ("liars pull ahead", after_a_week(|_, own| vec![own + 20_000; 4])),
            ("liars side with a wrong clock", after_a_week(|_, _| vec![HOUR; 5])),
        ];
        for (case, errors) in weeks {
            println!("{case}: {errors:?}");
            assert!(errors.end() - errors.start() < 1000, "{case}: {errors:?}");
            assert!(errors.start().abs() < 61_000, "{case}: further off than the worst crystal, {errors:?}");
        }
    }

    #[test]
    fn a_node_with_no_time_takes_it_from_more_peers_than_can_lie() {
        assert_eq!(agreed(None, [HOUR, HOUR, 0], 2), None);
        assert_eq!(agreed(None, [HOUR, HOUR, 0, 0, 0], 2), Some(-80));
    }

    #[test]
    fn a_wrong_clock_is_set_by_its_peers_and_a_right_one_not_by_a_few() {
        assert_eq!(agreed(Some(HOUR), [0; 4], 2), Some(40));
        assert_eq!(agreed(Some(0), [HOUR; 3], 2), Some(0));
    }

    /// Runs a node among peers whose clocks are at an hour, and returns how many questions it asked.
    fn run(clock: &mut WallClock, host: Option<bool>, spoil: impl Fn(u64) -> u64) -> usize {
        let (mut cx, mut asked) = (Context::first_of_seven(Time::ZERO), 0);
        while cx.now < Time::from_secs(100) {
            cx.now += Time::from_millis(50);
            if let Some(is_synchronised) = host {
                clock.on_host(cx.now, TimeOfDay { since_1970: cx.now, is_synchronised });
            }
            clock.step(&mut cx);
            let mut sent = Vec::new();
            cx.outbox.flush(cx.now, Time::ZERO, &mut cx.congestion, &mut sent);
            for (peer, payload) in sent {
                let [Message::AskClock(token)] = Message::decode_all(&payload).unwrap()[..] else { panic!() };
                asked += 1;
                if asked % 2 == 0 {
                    clock.on_answer(cx.now, peer, spoil(token), Some((HOUR + millis(cx.now)) as u64));
                }
            }
        }
        asked
    }

    #[test]
    fn only_a_node_with_no_time_server_asks_and_follows_its_peers() {
        for (host, expected) in [(None, HOUR), (Some(false), HOUR), (Some(true), 0)] {
            let mut clock = WallClock::default();
            let asked = run(&mut clock, host, |token| token);
            assert_eq!((clock.offset, asked > 0), (Some(expected), expected > 0), "{host:?}");
        }
    }

    #[test]
    fn a_large_site_asks_other_sites_for_the_time_no_more_often_than_a_small_one() {
        let [small, large] = [20, 100].map(|size| {
            let (mut cx, mut sent) = (Context::first_of(1000, Time::ZERO), Vec::new());
            cx.set_sites(tidewatch_proof::Sites::numbered((0..1000).map(|node| node / size)).into());
            let mut clock = WallClock { offset: Some(0), compare_at: Some(cx.now), ..WallClock::default() };
            while cx.now < Time::from_secs(60) {
                cx.now += Time::from_millis(50);
                clock.step(&mut cx);
                cx.outbox.flush(cx.now, Time::ZERO, &mut cx.congestion, &mut sent);
            }
            usize::from(size) * sent.iter().filter(|(peer, _)| !cx.is_home(*peer)).count()
        });
        assert!(large > small / 2 && large <= small, "{small} and {large} questions");
    }

    #[test]
    fn the_answer_to_an_old_question_is_ignored() {
        let mut clock = WallClock::default();
        assert!(run(&mut clock, None, |token| token.wrapping_sub(10_000)) > 0);
        assert_eq!(clock.offset, None);
    }
}
