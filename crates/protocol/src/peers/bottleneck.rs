//! Finds a queue that lies on the way to some peers and not to others: at a backhaul, or at a relay.
//!
//! Whatever delays all [probes](crate::sync::probe) is this node's own link, or a slow spell. So a peer is *held up* only if
//! its reply takes several times as long as the quickest just before it and just after. That counts once it is true of more
//! than f nodes. One of those is correct, so liars cannot feign it, and no quorum can do without them all. Fewer will do
//! while other nodes [cast no votes](crate::peers::absences), since the quorum then has fewer to spare.
//!
//! Each peer speaks for itself, and in a small valley [stamps](crate::peers::stamps) time the way to it far more often than
//! probes do. In a large valley whose roster names sites, a *wide* survey asks a few members of each, and a site's first
//! reply counts for all its nodes: a liar can answer late, but no sooner than the path allows. Jitter, pauses and busy processors
//! delay such replies too, but each by another time, or only once. So surveys show a queue only where it has *stood*.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewatch_proof::{NodeId, Params, Sites};

use crate::peers::absences::Absences;
use crate::peers::late_replies::LateReplies;
use crate::tuning::*;
use crate::{SharedQueue, Time};

pub(crate) struct Bottleneck {
    /// The sites, or the nodes of a valley that is small or has none.
    places: Vec<Place>,
    place_of: Vec<usize>,
    me: NodeId,
    faults: usize,
    quorum: usize,
    pub(crate) absences: Absences,
    /// When the latest wide surveys were sent, oldest first.
    surveys: Vec<Time>,
    /// When the probes were sent that have lately been answered, and their round trips.
    replies: VecDeque<(Time, Time)>,
    /// When the latest was sent that has not waited long.
    prompt_at: Time,
    /// The last queue that was found, and when.
    found: SharedQueue,
    found_at: Time,
    /// When that will have drained. Earlier probes say nothing of what followed.
    drained_at: Time,
    /// Whether any reply has been held up since the last wide survey.
    has_sign: bool,
    late_replies: LateReplies,
}

struct Place {
    members: Vec<NodeId>,
    /// The round trip with no queue, as far as is known.
    least: Time,
    /// Its latest round trip, or zero if that was not held up, and when that probe was sent.
    held: Time,
    asked_at: Time,
    /// When the probes were sent, from that one on, that it has not answered.
    unanswered: Vec<Time>,
    /// When the latest was sent that it has answered.
    answered_at: Time,
    /// When it last sent anything, and its last long silence.
    heard_at: Time,
    silence: Range<Time>,
    /// Whether more of its stamps are lost than a lossy link explains.
    loses_stamps: bool,
    /// Whether more of them were lost before that one than a lossy link explains.
    is_dropping: bool,
    /// The round trip with which it began to be held up, and when, while all later ones have been the same.
    steady: Option<(Time, Time)>,
    /// Whether its last delay was the path's.
    is_lengthened: bool,
    /// How many surveys in a row have found it held up, and whether the last still awaits the second reply that may refute it.
    stood: u32,
    is_lone: bool,
}

impl Place {
    /// Takes the round trip of a later probe.
    ///
    /// A longer path shows as one delay from the first, and loses no more than before. A queue stays at one length only when
    /// it is full, and then it drops probes. A queue that passed for a path would never be found again, so doubt goes against that.
    fn note(&mut self, held: Time, sent_at: Time) {
        let lost = self.unanswered.iter().filter(|&at| (self.asked_at..sent_at).contains(at)).count();
        self.is_dropping = self.loses_stamps || lost > self.members.len().min(WIDE_SURVEY_PEERS / 2) / 3;
        self.steady.take_if(|(first, _)| self.is_dropping || held.abs_diff(*first) > held / 16);
        if self.held.is_zero() {
            self.steady = Some((held, sent_at));
        }
        self.stood = if held.is_zero() { 0 } else { self.stood + u32::from(self.is_lone) };
        self.is_lone = !held.is_zero();
        (self.held, self.asked_at) = (held, sent_at);
        if self.members.len() == 1 {
            self.second(held);
        }
        if !held.is_zero() {
            self.is_lengthened =
                self.steady.is_some_and(|(_, since)| sent_at >= since + held.max(SURVEY_EVERY));
        }
        if self.is_lengthened && !held.is_zero() {
            (self.least, self.held) = (held, Time::ZERO);
        }
    }

    /// Takes a further reply to the last survey. Probes that left together wait alike in a queue.
    fn second(&mut self, trip: Time) {
        if std::mem::take(&mut self.is_lone) {
            let is_alike = trip <= self.held + self.held.saturating_sub(self.least) / QUEUE_SPREAD_PARTS;
            self.stood = if is_alike { self.stood + 1 } else { 0 };
        }
    }

    /// Notes a probe. If a place that is held up has stopped answering, its queue has probably grown until it overflows.
    fn ask(&mut self, now: Time) {
        self.unanswered.retain(|&at| now < at + SAMPLE_LIFE * 2);
        let is_overdue = |&&at: &&Time| at > self.asked_at && now > at + self.held * 2;
        let overdue = self.unanswered.iter().filter(is_overdue).count();
        if !self.held.is_zero()
            && overdue >= UNANSWERED_MAX + self.members.len().min(WIDE_SURVEY_PEERS / 2) / 2
        {
            self.held = (self.held * 2).min(QUEUE_HISTORY * 2).max(self.held);
            (self.asked_at, self.is_dropping, self.steady) = (now, true, None);
        }
        self.unanswered.push(now);
    }
}

impl Bottleneck {
    pub(crate) fn new(params: &Params, sites: &Sites, me: NodeId) -> Self {
        let is_flat = sites.count() == 1 || params.nodes <= STAMPED_NODES_MAX;
        let size = if is_flat { 1 } else { params.nodes };
        let places = (0..sites.count()).flat_map(|site| sites.members(site).chunks(size));
        let place = |members: &[_]| Place {
            members: members.to_vec(),
            least: Time::MAX,
            held: Time::ZERO,
            asked_at: Time::ZERO,
            unanswered: Vec::new(),
            answered_at: Time::ZERO,
            heard_at: Time::ZERO,
            silence: Range::default(),
            loses_stamps: false,
            is_dropping: false,
            steady: None,
            is_lengthened: false,
            stood: 0,
            is_lone: false,
        };
        let places = Vec::from_iter(places.map(place));
        let mut place_of = vec![0; params.nodes];
        for (at, place) in places.iter().enumerate() {
            place.members.iter().for_each(|node| place_of[node.index()] = at);
        }
        Self {
            places,
            place_of,
            me,
            faults: params.faults(),
            quorum: params.quorum(),
            absences: Absences::new(params.nodes),
            surveys: Vec::new(),
            replies: VecDeque::new(),
            prompt_at: Time::ZERO,
            found: SharedQueue::default(),
            found_at: Time::ZERO,
            drained_at: Time::ZERO,
            has_sign: false,
            late_replies: LateReplies::default(),
        }
    }

    /// Whether only wide surveys can show a queue.
    pub(crate) fn has_sites(&self) -> bool {
        self.places.len() < self.place_of.len()
    }

    /// Whether only authors make wide surveys. The others' turns would come so seldom that few of them would find any queue,
    /// and those would be out of step with the rest.
    pub(crate) fn is_large(&self) -> bool {
        self.place_of.len() > SURVEYING_NODES_MAX
    }

    /// Whether the valley should [resume](crate::peers::throttle) from a stall that began then. That costs some rounds, which on short
    /// paths is less than a full link that goes unseen. On long ones each takes seconds, so a stall alone is no reason.
    pub(crate) fn may_explain_stall(&self, since: Time) -> bool {
        let known = || self.places.iter().filter(|place| place.least != Time::MAX);
        let is_long = 2 * known().filter(|place| place.least >= LONG_PATH).count() > known().count();
        self.has_sites() && (!is_long || self.late_replies.have_come_since(since))
    }

    /// Whether more than f nodes may be held up, by the few that are known to be.
    pub(crate) fn has_hint(&self, now: Time) -> bool {
        self.has_sign
            || self.held(now).map(|it| it.members.len()).sum::<usize>() > self.faults.min(PANEL_MAX / 2) / 2
    }

    /// Whether a survey may be wide. Authors decide how much the log carries, so they ask often in a valley of any size.
    pub(crate) fn may_widen(&self, is_author: bool, now: Time) -> bool {
        let pause = if is_author { SURVEY_EVERY } else { self.pause().max(SURVEY_EVERY) };
        (is_author && self.has_sites() || !self.is_large())
            && self.surveys.last().is_none_or(|&at| now >= at + pause)
    }

    /// Begins a wide survey, and returns the nodes to ask. Places that have waited longest for their turn come first.
    /// So do a site's carriers, or liars who own most of it would speak for the rest.
    pub(crate) fn widen(
        &mut self,
        now: Time,
        is_carrier: impl Fn(NodeId) -> bool,
        rng: &mut impl Rng,
    ) -> Vec<NodeId> {
        self.surveys.retain(|&at| now < at + SAMPLE_LIFE);
        self.surveys.push(now);
        self.has_sign = false;
        let mut places = Vec::from_iter(&self.places);
        places.sort_by_cached_key(|place| (place.asked_at, rng.random::<u16>()));
        places.truncate(WIDE_SURVEY_PEERS);
        let each = (WIDE_SURVEY_PEERS / places.len()).max(SITE_SPEAKERS_MIN);
        let speakers = |place: &Place| {
            let carriers = Vec::from_iter(place.members.iter().copied().filter(|&it| is_carrier(it)));
            Vec::from_iter(
                if carriers.is_empty() { &place.members } else { &carriers }
                    .choose_multiple(rng, each)
                    .copied(),
            )
        };
        places.into_iter().flat_map(speakers).collect()
    }

    /// Notes any datagram.
    pub(crate) fn heard(&mut self, peer: NodeId, now: Time) {
        let place = &mut self.places[self.place_of[peer.index()]];
        let last = std::mem::replace(&mut place.heard_at, now);
        if now >= last + SHARED_QUEUE_MIN / 2 {
            place.silence = last..now;
        }
    }

    /// Notes how long rounds wait for their seals, and how much longer the quorum takes to vote than its paths explain.
    pub(crate) fn watch_quorum(&mut self, stall: Time, delay: Time, now: Time) {
        let (home, since) = (self.place_of[self.me.index()], now.saturating_sub(JOINED_FOR + self.pause()));
        let heard =
            self.places.iter().enumerate().filter(|&(at, place)| at == home || place.heard_at > since);
        // This runs at every step, and matters only in trouble. A spell in which all links are slow explains a stall too.
        let is_joined = stall < JOINED_FOR
            || self.prompt_at > since
                && heard.map(|(_, place)| place.members.len()).sum::<usize>() >= self.quorum;
        let explained =
            if stall < LIVE_FOR { Time::ZERO } else { self.sealers_trip() * TRIPS_OF_A_DISMISSAL };
        self.absences.watch(stall.saturating_sub(explained), delay, is_joined, now);
    }

    /// The longest round trip of the nodes that signed the last seal. The quorum has been living with that, so it may be a
    /// long path and no queue. A liar among them can claim only so much.
    fn sealers_trip(&self) -> Time {
        let places = self.absences.sealers().map(|node| &self.places[self.place_of[node.index()]]);
        let trips = places.filter(|place| place.least != Time::MAX).map(|place| place.held.max(place.least));
        trips.max().unwrap_or_default().min(ROUND_WAIT)
    }

    pub(crate) fn note_stamps(&mut self, peer: NodeId, are_lost: bool) {
        self.places[self.place_of[peer.index()]].loses_stamps = are_lost;
    }

    /// Notes a probe to a peer that is alive.
    pub(crate) fn asked(&mut self, peer: NodeId, now: Time) {
        self.places[self.place_of[peer.index()]].ask(now);
    }

    /// Notes the first reply to one, or the return of a stamp with the round trip that it shows.
    pub(crate) fn answered(&mut self, peer: NodeId, sent_at: Time, stamped: Option<Time>, now: Time) {
        let (trip, is_probe) = (stamped.unwrap_or(now - sent_at), stamped.is_none());
        while self.replies.pop_front_if(|(at, _)| *at + SAMPLE_LIFE < now).is_some() {}
        let quickest = |span: RangeInclusive<Time>| {
            self.replies.iter().filter(|(at, _)| span.contains(at)).map(|&(_, trip)| trip).min()
        };
        let [before, after] = match trip > SPELL_MIN {
            true => [sent_at.saturating_sub(PROBE_PAUSE * 3)..=sent_at, now - trip..=now].map(quickest),
            false => [Some(trip); 2],
        };
        let place = &mut self.places[self.place_of[peer.index()]];
        let is_held = before.zip(after).map(|(before, after)| trip > before.max(after) * 3 + SPELL_MIN);
        let speaks_for_all = place.members.len() == 1 || self.surveys.contains(&sent_at);
        self.replies.push_back((sent_at, trip));
        place.answered_at = place.answered_at.max(sent_at);
        if trip < ROUND_WAIT + if place.least == Time::MAX { Time::ZERO } else { place.least } {
            self.prompt_at = self.prompt_at.max(sent_at);
        }
        place.unanswered.iter().position(|&at| at == sent_at).map(|at| place.unanswered.remove(at));
        // A queue lets other datagrams through meanwhile. A peer that was paused sends none, and returns no stamp that has waited.
        let silent = place.silence.end.saturating_sub(place.silence.start.max(sent_at));
        if is_held == Some(true) && place.members.len() == 1 && is_probe && silent > trip * 2 / 3 {
            return;
        }
        // No shared link lies on the way home, so a late reply from there is a liar's.
        if self.place_of[peer.index()] == self.place_of[self.me.index()] {
            return;
        }
        if sent_at == place.asked_at {
            place.second(trip);
        }
        // A place's first reply may have waited too.
        let is_doubtful = place.least == Time::MAX && is_held == Some(true);
        place.least = if is_doubtful { before.max(after).unwrap_or(trip) * 3 } else { place.least.min(trip) };
        self.late_replies.note(trip, place.least, now);
        let is_held = is_held.map(|is_held| is_held && trip >= place.least + SHARED_QUEUE_MIN / 2);
        self.has_sign |= !speaks_for_all && is_held == Some(true) && trip >= place.least + SHARED_QUEUE_MIN;
        let held = match is_held.filter(|_| speaks_for_all) {
            Some(true) => trip,
            Some(false) => Time::ZERO,
            // The first reply to a survey has none before it.
            None if trip < place.held / 2 || self.surveys.contains(&sent_at) => Time::ZERO,
            None => return,
        };
        if sent_at > place.asked_at {
            place.note(held, sent_at);
        }
    }

    /// The round trip that the quorum has to wait for, if enough nodes are held up, and otherwise zero.
    pub(crate) fn round_trip(&self, now: Time) -> Time {
        self.beyond_spare(now, |place| place.held)
    }

    /// How long the quorum has had to wait since the last queue that was found, if that is `queue_min` or more.
    ///
    /// The wait may be a path that has turned longer. So each finding adds a part of it to the round trip with no queue,
    /// which the first quick reply takes back.
    pub(crate) fn find_queue(&mut self, queue_min: Time, now: Time) -> Option<Time> {
        let waited = |place: &Place| place.held.saturating_sub(place.least);
        // Behind the throttle a queue comes and goes with the rounds, so one that is known need not stand again.
        let is_known = !self.found.nodes.is_empty() && now <= self.found_at + THROTTLED_FOR;
        let is_sure = is_known || self.place_of.len() <= STAMPED_NODES_MAX;
        let counts = |it: &Place| it.asked_at >= self.drained_at && (is_sure || it.stood >= QUEUE_SURVEYS);
        let wait = self.beyond_spare(now, |it| if counts(it) { waited(it) } else { Time::ZERO });
        (wait >= queue_min).then(|| {
            let beyond = self.held(now).filter(|place| !waited(place).is_zero());
            let nodes = beyond.flat_map(|place| place.members.iter().copied()).collect();
            self.found = SharedQueue { wait_ms: wait.as_millis() as u64, nodes };
            (self.found_at, self.drained_at) = (now, now + wait);
            for place in &mut self.places {
                place.is_lengthened = false;
                place.least += if place.is_dropping { Time::ZERO } else { waited(place) / LONGER_PATH_PARTS };
            }
            wait
        })
    }

    /// Whether so many peers tell of a queue that it must be true. They may stand on either side of it, so it has no known place.
    pub(crate) fn believes(&mut self, queued_peers: &[NodeId], now: Time) -> bool {
        let is_true = self.needs_some_of(queued_peers);
        if is_true && now > self.found_at + THROTTLED_FOR {
            self.found = SharedQueue::default();
        }
        is_true
    }

    /// Whether these peers, most of whose stamps are lost, are more than the quorum can spare.
    pub(crate) fn find_overflow(&mut self, nodes: Vec<NodeId>, now: Time) -> bool {
        let is_found = self.needs_some_of(&nodes);
        if is_found && now > self.drained_at + SAMPLE_LIFE {
            (self.found, self.found_at) = (SharedQueue { wait_ms: 0, nodes }, now);
        }
        is_found
    }

    /// Whether what holds peers up has had time to show itself a longer path.
    pub(crate) fn is_settled(&self, now: Time) -> bool {
        self.held(now)
            .all(|place| place.steady.is_none_or(|(_, since)| now >= since + THROTTLED_SURVEY_EVERY))
    }

    pub(crate) fn last_found(&self) -> &SharedQueue {
        &self.found
    }

    /// Whether what was last found has turned out to be a longer path, for more than f nodes or for all that it held up.
    pub(crate) fn was_path(&self) -> bool {
        let places = self.places.iter().filter(|place| place.is_lengthened);
        let is_lengthened = |node: &NodeId| self.places[self.place_of[node.index()]].is_lengthened;
        places.map(|place| place.members.len()).sum::<usize>() > self.faults
            || self.found.wait_ms > 0 && self.found.nodes.iter().all(is_lengthened)
    }

    fn pause(&self) -> Time {
        WIDE_SURVEY_PER_NODE * self.place_of.len() as u32
    }

    fn held(&self, now: Time) -> impl Iterator<Item = &Place> {
        let life = SAMPLE_LIFE * 2 + self.pause() * 2;
        self.places.iter().filter(move |place| !place.held.is_zero() && now < place.asked_at + life)
    }

    /// The longest time that the quorum cannot avoid, among those of the places that are held up.
    fn beyond_spare(&self, now: Time, time: impl Fn(&Place) -> Time) -> Time {
        // With no sites a survey hears too few of a large valley, and the few that will do in a stall may all be liars.
        if self.is_large() && !self.has_sites() {
            return Time::ZERO;
        }
        self.unavoidable(self.held(now).map(|place| (time(place), &place.members[..])).collect(), Time::ZERO)
    }

    /// Whether the quorum has to wait for some of these nodes, by what their stamps show.
    fn needs_some_of(&self, nodes: &[NodeId]) -> bool {
        self.unavoidable(nodes.chunks(1).map(|node| (Time::MAX, node)).collect(), STAMPS_REMEMBERED_FOR)
            >= STAMPED_QUEUE_MIN
    }

    /// The longest time that every quorum takes, if these groups of nodes take these times. That was measured over
    /// `span`.
    fn unavoidable(&self, mut groups: Vec<(Time, &[NodeId])>, span: Time) -> Time {
        groups.sort_unstable_by_key(|&(time, _)| Reverse(time));
        let beyond_faults =
            |groups: &[(Time, &[NodeId])], mut nodes: usize, counts: &dyn Fn(NodeId) -> bool| {
                let beyond = groups.iter().find(|(_, members)| {
                    nodes += members.iter().filter(|&&node| counts(node)).count();
                    nodes > self.faults
                });
                beyond.map_or(Time::ZERO, |&(time, _)| time)
            };
        let (absences, of_many) = (&self.absences, beyond_faults(&groups, 0, &|_| true));
        // What a slow spell or an outage has left is no evidence against so few.
        groups.retain(|(_, members)| {
            self.places[self.place_of[members[0].index()]].answered_at > absences.parted_at() + span
        });
        let Some(&(longest, _)) = groups.first() else { return of_many };
        let with_absent = beyond_faults(&groups, absences.count(), &|node| !absences.is_absent(node));
        of_many.max(with_absent.min(absences.credit_with_absent())).max(longest.min(absences.credit_of_one()))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::seq::SliceRandom;
    use rand_chacha::ChaCha8Rng;
    use tidewatch_proof::Signers;

    use super::*;
    use crate::context::Context;
    use crate::wire::vote::{Stage, Topic};

    /// Node 0 of a valley, which makes a wide survey every two seconds.
    struct Surveyor {
        bottleneck: Bottleneck,
        rng: ChaCha8Rng,
        now: Time,
        is_carrier: fn(NodeId) -> bool,
    }

    impl Surveyor {
        /// It has found each peer 20 ms away.
        fn new(nodes: usize, sites: usize) -> Self {
            Self::among(&Sites::numbered((0..nodes).map(|node| (node * sites / nodes) as u16)), nodes)
        }

        fn among(sites: &Sites, nodes: usize) -> Self {
            let bottleneck = Bottleneck::new(&Context::first_of(nodes, Time::ZERO).params, sites, NodeId(0));
            let mut surveyor =
                Self { bottleneck, rng: ChaCha8Rng::seed_from_u64(1), now: Time::ZERO, is_carrier: |_| true };
            assert_eq!(surveyor.survey(|_| Some(20)), None);
            surveyor
        }

        /// Returns the milliseconds of the queue that it finds, if each peer answers after so many.
        fn survey(&mut self, mut trip_ms: impl FnMut(u16) -> Option<u64>) -> Option<u128> {
            self.now += Time::from_secs(2);
            let peers = self
                .bottleneck
                .widen(self.now, self.is_carrier, &mut self.rng)
                .into_iter()
                .filter(|peer| peer.0 > 0);
            let mut replies = Vec::from_iter(peers.map(|peer| (trip_ms(peer.0), peer)));
            replies.sort_unstable();
            replies.iter().for_each(|&(_, peer)| self.bottleneck.asked(peer, self.now));
            let found = replies.into_iter().filter_map(|(trip_ms, peer)| {
                let now = self.now + Time::from_millis(trip_ms?);
                self.bottleneck.answered(peer, self.now, None, now);
                self.bottleneck.find_queue(SHARED_QUEUE_MIN, now)
            });
            found.last().map(|wait| wait.as_millis())
        }
    }

    fn beyond(first: u16, trip_ms: u64) -> impl FnMut(u16) -> Option<u64> {
        move |peer| Some(if peer >= first { trip_ms } else { 20 })
    }

    #[test]
    fn a_queue_counts_once_more_than_f_nodes_lie_beyond_it() {
        for (nodes, sites, first) in [(10, 1, 6), (16, 1, 10), (100, 10, 60)] {
            let found = |first| {
                let mut surveyor = Surveyor::new(nodes, sites);
                if sites > 1 {
                    assert_eq!(surveyor.survey(beyond(first, 320)), None);
                }
                surveyor.survey(beyond(first, 520))
            };
            let of_f = first + if sites == 1 { 1 } else { 10 };
            assert_eq!([first, of_f].map(found), [Some(500), None]);
        }
    }

    #[test]
    #[should_panic(expected = "it passes for a longer path")]
    fn known_issue_a_large_valley_finds_a_queue_whose_delay_is_steady() {
        let mut surveyor = Surveyor::new(100, 10);
        let found = (0..6).find_map(|_| surveyor.survey(beyond(60, 520)));
        assert_eq!(found, Some(500), "it passes for a longer path");
    }

    #[test]
    fn jitter_at_most_sites_is_no_queue() {
        let (mut surveyor, mut rng) = (Surveyor::new(1000, 10), ChaCha8Rng::seed_from_u64(4));
        let mut trip_ms = |peer: u16| {
            let jitter = if peer >= 400 { rng.random_range(0..400) + rng.random_range(0..400) } else { 0 };
            rng.random_bool(0.9).then_some(20 + jitter)
        };
        assert_eq!((0..100).filter_map(|_| surveyor.survey(&mut trip_ms)).count(), 0);
    }

    #[test]
    fn a_pause_that_holds_up_one_survey_is_no_queue() {
        let mut surveyor = Surveyor::new(1000, 10);
        let found = (0..20).filter_map(|turn| surveyor.survey(beyond(100, [520, 20][turn % 2])));
        assert_eq!(found.count(), 0);
    }

    #[test]
    fn a_queue_that_lets_one_reply_of_each_site_through_is_found() {
        let mut surveyor = Surveyor::new(1000, 10);
        let found = (0..=u64::from(QUEUE_SURVEYS)).filter_map(|turn| {
            let mut has_replied = [false; 10];
            surveyor.survey(|peer| match peer {
                ..500 => Some(20),
                _ => (!std::mem::replace(&mut has_replied[usize::from(peer / 100)], true))
                    .then_some(320 + 100 * turn),
            })
        });
        assert_eq!(found.count(), 1);
    }

    /// Liars that answer late raised the timers after one stall, and then answered later still.
    #[test]
    fn late_replies_raise_no_timer_in_a_large_valley_with_no_sites() {
        let across = |nodes: u16| {
            let mut surveyor = Surveyor::new(nodes.into(), 1);
            (0..4).for_each(|_| _ = surveyor.survey(beyond(nodes / 4, 520)));
            surveyor.bottleneck.round_trip(surveyor.now).as_millis()
        };
        assert_eq!([100, 130].map(across), [520, 0]);
    }

    #[test]
    fn only_authors_survey_a_large_valley() {
        let may_survey = |(nodes, sites)| {
            let surveyor = Surveyor::new(nodes, sites);
            [false, true].map(|is_author| surveyor.bottleneck.may_widen(is_author, Time::from_secs(60)))
        };
        assert_eq!(
            [(100, 10), (1000, 10), (1000, 1)].map(may_survey),
            [[true; 2], [false, true], [false; 2]]
        );
    }

    /// The quorum of ten has been stuck, and has since voted so late without these nodes. The last three take 520 ms.
    fn found_without(idle: &[u16], delay_ms: u64) -> Option<u128> {
        let mut surveyor = Surveyor::new(10, 1);
        surveyor.now += LIVE_FOR;
        let (bottleneck, now) = (&mut surveyor.bottleneck, surveyor.now);
        (1..10).for_each(|peer| bottleneck.heard(NodeId(peer), now));
        bottleneck.answered(NodeId(1), now, None, now + Time::from_millis(20));
        bottleneck.watch_quorum(LIVE_FOR, Time::ZERO, now);
        bottleneck.watch_quorum(Time::ZERO, Time::from_millis(delay_ms), now);
        let voters = Signers::of(10, (0..10).filter(|node| !idle.contains(node)).map(NodeId));
        for topic in [Topic::Slots(Stage::Echo, 1), Topic::Seal(1)].repeat(VOTES_OWED.into()) {
            bottleneck.absences.signed(topic, &voters);
        }
        surveyor.survey(beyond(7, 520))
    }

    #[test]
    fn fewer_will_do_while_others_talk_and_cast_no_votes() {
        assert_eq!([found_without(&[1], 800), found_without(&[], 800)], [Some(500), None]);
    }

    #[test]
    fn liars_feign_no_queue_by_their_own_absence_nor_a_longer_one_than_the_votes_show() {
        assert_eq!(found_without(&[7, 8, 9], 800), None);
        assert_eq!([found_without(&[1], 200), found_without(&[1], 20)], [Some(200), None]);
    }

    #[test]
    fn one_node_will_do_in_a_stall_unless_too_few_are_heard_for_a_quorum_or_all_links_are_slow() {
        let found = |heard: u16, trip_ms: u64| {
            let mut surveyor = Surveyor::new(10, 1);
            surveyor.now += LIVE_FOR;
            (1..=heard).for_each(|peer| surveyor.bottleneck.heard(NodeId(peer), surveyor.now));
            let sent_at = surveyor.now - Time::from_millis(trip_ms);
            surveyor.bottleneck.answered(NodeId(1), sent_at, None, surveyor.now);
            surveyor.bottleneck.watch_quorum(LIVE_FOR, Time::ZERO, surveyor.now);
            surveyor.survey(beyond(9, 1520))
        };
        assert_eq!([found(6, 20), found(5, 20), found(6, 900)], [Some(ROUND_WAIT.as_millis()), None, None]);
    }

    #[test]
    fn the_queue_lies_before_the_nodes_that_are_held_up_in_any_order_of_the_roster() {
        let mut rng = ChaCha8Rng::seed_from_u64(3);
        for nodes in [10, 13, 48, 60, 90].repeat(4) {
            let mut site_of = Vec::from_iter((0..nodes).map(|node| node % 2));
            site_of.shuffle(&mut rng);
            let far = Vec::from_iter((0..nodes).filter(|&node| site_of[node as usize] != site_of[0]));
            let mut surveyor = Surveyor::among(&Sites::numbered(site_of), nodes.into());
            // A survey asks only so many places.
            for turn in 0..6 {
                // Where it takes two, one and the same delay is a longer path from the first.
                let trip_ms =
                    if usize::from(nodes) > STAMPED_NODES_MAX { 520 + 100 * (turn % 2) } else { 520 };
                surveyor
                    .survey(|peer| Some(if far.contains(&peer) { trip_ms + u64::from(peer) } else { 20 }));
            }
            let named = &surveyor.bottleneck.last_found().nodes;
            assert!(!named.is_empty() && named.iter().all(|node| far.contains(&node.0)), "{named:?} {far:?}");
        }
    }

    #[test]
    fn liars_that_are_spread_over_the_sites_feign_no_queue_even_with_a_fifth_lost() {
        let (mut surveyor, mut rng) = (Surveyor::new(100, 10), ChaCha8Rng::seed_from_u64(2));
        let mut trip_ms = |peer: u16| match peer % 3 {
            1 => Some(rng.random_range(300..900)),
            // A probe goes twice, and it or its reply may be lost each time.
            _ => rng.random_bool(1.0 - 0.36 * 0.36).then_some(20),
        };
        assert_eq!((0..100).filter_map(|_| surveyor.survey(&mut trip_ms)).count(), 0);
    }

    /// With the correct nodes of their sites, the 33 liars are 40.
    #[test]
    fn liars_that_own_most_of_some_sites_do_not_speak_for_the_rest() {
        let is_carrier: fn(NodeId) -> bool = |peer| !matches!(peer.0, 31..49 | 51..66);
        let mut surveyor = Surveyor { is_carrier, ..Surveyor::new(100, 10) };
        let trip_ms = |peer| Some(if is_carrier(NodeId(peer)) { 20 } else { 520 });
        assert_eq!((0..100).filter_map(|_| surveyor.survey(trip_ms)).count(), 0);
    }

    #[test]
    fn a_nodes_own_site_is_never_held_up() {
        assert_eq!(Surveyor::new(100, 2).survey(|peer| Some(if peer < 50 { 520 } else { 20 })), None);
    }

    #[test]
    fn loss_and_a_delay_of_all_peers_are_no_shared_queue() {
        let mut surveyor = Surveyor::new(10, 1);
        assert_eq!(surveyor.survey(|peer| (peer < 5).then_some(20)), None);
        assert_eq!(surveyor.survey(|peer| Some(400 + 40 * u64::from(peer))), None);
    }

    #[test]
    fn peers_that_were_paused_show_no_queue() {
        let mut surveyor = Surveyor::new(10, 1);
        let woken_at = surveyor.now + Time::from_millis(2500);
        (5..10).for_each(|peer| surveyor.bottleneck.heard(NodeId(peer), woken_at));
        assert_eq!(surveyor.survey(beyond(5, 520)), None);
    }

    #[test]
    fn a_steady_delay_is_the_paths_unless_probes_are_dropped() {
        let was_path = |is_dropped: bool| {
            let mut surveyor = Surveyor::new(10, 1);
            assert_eq!(surveyor.survey(beyond(5, 620)), Some(600));
            if is_dropped {
                surveyor.survey(|peer| (peer < 5).then_some(20));
            }
            (surveyor.survey(beyond(5, 625)).is_none(), surveyor.bottleneck.was_path())
        };
        assert_eq!([false, true].map(was_path), [(true, true), (false, false)]);
    }

    #[test]
    fn a_longer_path_that_jitters_passes_for_a_queue_only_for_a_while() {
        let mut surveyor = Surveyor::new(10, 1);
        let found = Vec::from_iter((0..30).map(|turn| surveyor.survey(beyond(5, 600 + 50 * (turn % 2)))));
        assert!(found[0].is_some() && found[15..].iter().all(Option::is_none), "{found:?}");
    }
}
