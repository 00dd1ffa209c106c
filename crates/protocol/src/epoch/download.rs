//! Getting subjects from peers. Each comes whole from one peer, so a false one has an author. The most urgent is asked
//! of a further peer whenever it is late, so a liar can only delay it a little.

use std::collections::BTreeMap;

use tidewatch_proof::NodeId;

use super::Post;
use crate::Time;
use crate::tuning::*;
use crate::wire::envelope::{Letter, Part, Subject};

pub(super) struct Downloads {
    active: Vec<Download>,
    sources: BTreeMap<NodeId, Source>,
    /// How many subjects may be on their way at once.
    width: usize,
    /// The least time that a first part has lately taken, and the usual time of a whole subject.
    round_trip: Time,
    duration: Time,
}

struct Download {
    subject: Subject,
    peer: NodeId,
    parts: Vec<Option<Vec<u8>>>,
    began_at: Time,
    /// How long half of its parts took. A queue lengthens that, but loss only adds round trips for the last few.
    half_took: Option<Time>,
    heard_at: Time,
    ask_at: Time,
}

#[derive(Clone, Copy, Default)]
struct Source {
    /// Whether it has been given up or overtaken since it last served a subject.
    has_failed: bool,
    /// Whether it has declined since then, as a peer does that is catching up too.
    has_declined: bool,
    asked_at: Time,
    free_at: Time,
}

impl Default for Downloads {
    fn default() -> Self {
        Self {
            active: Vec::new(),
            sources: BTreeMap::new(),
            width: 4,
            round_trip: Time::ZERO,
            duration: Time::ZERO,
        }
    }
}

impl Downloads {
    /// Asks for the first of the `wanted` subjects, and gives up any that is not among them. `holders` may have them,
    /// and those of them that are `near` go first.
    pub(super) fn step(
        &mut self,
        post: &mut Post,
        wanted: &[Subject],
        holders: impl Fn(Subject) -> Vec<NodeId>,
        is_near: impl Fn(NodeId) -> bool,
    ) {
        let now = post.now;
        self.active.retain(|download| wanted.contains(&download.subject));
        let is_over = |it: &mut Download| {
            post.is_due((it.heard_at + TARGET_EXPIRY).min(it.began_at + DOWNLOAD_TIME_MAX))
        };
        for failed in Vec::from_iter(self.active.extract_if(.., is_over)) {
            self.rest(failed.peer, now + TARGET_EXPIRY);
        }
        for (place, &subject) in wanted.iter().enumerate() {
            let copies = || self.active.iter().filter(|download| download.subject == subject);
            let is_urgent = place == 0
                || !matches!(subject, Subject::Piece { .. })
                || !matches!(wanted[place - 1], Subject::Piece { .. });
            let is_due = match copies().map(|download| download.began_at).max() {
                None => {
                    is_urgent && !matches!(subject, Subject::Text { .. }) || self.active.len() < self.width
                }
                Some(at) => {
                    is_urgent && copies().count() < DOWNLOAD_COPIES_MAX && post.is_due(at + self.hedge())
                }
            };
            if is_due {
                self.begin(post, subject, &holders(subject), &is_near);
            }
        }
        let retry = self.retry();
        for download in &mut self.active {
            download.ask(post, retry);
        }
    }

    /// Returns a subject's bytes once they are whole. They are unchecked.
    pub(super) fn on_part(&mut self, now: Time, from: NodeId, part: Part) -> Option<Vec<u8>> {
        let at = self.active.iter().position(|it| (it.peer, it.subject) == (from, part.subject))?;
        let (retry, download) = (self.retry(), &mut self.active[at]);
        if part.index >= part.count || u32::from(part.count) > u128::BITS {
            self.active.remove(at);
            let source = self.sources.entry(from).or_default();
            (source.free_at, source.has_declined) = (now + *SOURCE_REST.start(), true);
            return None;
        }
        let took = now - download.began_at;
        if download.parts.is_empty() {
            // A lost request or a peer's queue makes a sample long. To follow those would make each retry later than the last.
            self.round_trip = took.min(self.round_trip * 9 / 8 + DOWNLOAD_RETRY_MIN / 4);
        }
        download.parts.resize(part.count.into(), None);
        if download.parts[usize::from(part.index)].replace(part.bytes).is_none() {
            download.heard_at = now;
            download.ask_at = now + retry;
        }
        let lacking = download.parts.iter().filter(|part| part.is_none()).count();
        if 2 * lacking <= download.parts.len() {
            download.half_took.get_or_insert(took);
        }
        if lacking > 0 {
            return None;
        }
        let Download { parts, half_took, .. } = self.active.remove(at);
        if parts.len() > 1 {
            self.duration = blend(self.duration, took);
            let is_quick = half_took < Some(DOWNLOAD_TIME_USUAL + self.round_trip);
            self.width = (if is_quick { self.width + 1 } else { self.width - 1 }).clamp(1, DOWNLOADS_MAX);
        }
        for overtaken in self.active.extract_if(.., |it| it.subject == part.subject) {
            self.sources.entry(overtaken.peer).or_default().has_failed |= now - overtaken.began_at > took;
        }
        let source = self.sources.entry(from).or_default();
        (source.has_failed, source.has_declined) = (false, false);
        Some(Vec::from_iter(parts.into_iter().flatten()).concat())
    }

    /// Leaves a peer alone until then, and prefers others afterwards.
    pub(super) fn rest(&mut self, peer: NodeId, until: Time) {
        self.active.retain(|download| download.peer != peer);
        let source = self.sources.entry(peer).or_default();
        source.has_failed = true;
        source.free_at = source.free_at.max(until);
    }

    fn begin(
        &mut self,
        post: &mut Post,
        subject: Subject,
        holders: &[NodeId],
        is_near: impl Fn(NodeId) -> bool,
    ) {
        let source = |peer| self.sources.get(&peer).copied().unwrap_or_default();
        let asked = |peer| self.active.iter().filter(move |download| download.peer == peer);
        let is_free = |&peer: &NodeId| {
            let room = if source(peer).has_failed { 1 } else { PEER_UPLOADS_MAX };
            asked(peer).count() < room
                && asked(peer).all(|it| it.subject != subject)
                && post.is_due(source(peer).free_at)
        };
        let is_far = |peer| !is_near(peer) || source(peer).has_declined;
        let rank = |&peer: &NodeId| (source(peer).has_failed, is_far(peer), source(peer).asked_at);
        if let Some(peer) = holders.iter().copied().filter(is_free).min_by_key(rank) {
            let now = post.now;
            self.sources.entry(peer).or_default().asked_at = now;
            self.active.push(Download {
                subject,
                peer,
                parts: Vec::new(),
                began_at: now,
                half_took: None,
                heard_at: now,
                ask_at: now,
            });
        }
    }

    fn retry(&self) -> Time {
        (self.round_trip * 3 / 2).max(DOWNLOAD_RETRY_MIN)
    }

    fn hedge(&self) -> Time {
        (self.duration.max(self.round_trip) * 2).max(DOWNLOAD_HEDGE_MIN)
    }
}

impl Download {
    fn ask(&mut self, post: &mut Post, retry: Time) {
        if post.is_due(self.ask_at) {
            let held = self.parts.iter().enumerate().filter(|(_, part)| part.is_some());
            post.send(
                self.peer,
                Letter::Ask(self.subject, held.fold(u128::MAX, |wanted, (index, _)| wanted ^ 1 << index)),
            );
            self.ask_at = post.now + retry.max((post.now - self.heard_at) / 2);
            post.is_due(self.ask_at);
        }
    }
}

/// A moving average that one dawdling peer can raise only a little.
fn blend(usual: Time, sample: Time) -> Time {
    (usual * 3 + sample.min(usual * 2 + DOWNLOAD_HEDGE_MIN)) / 4
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::Wire;
    use crate::wire::envelope::Envelope;

    #[derive(Default)]
    struct Asks(Vec<(NodeId, Subject, u128)>);

    impl Wire for Asks {
        fn send(&mut self, to: NodeId, payload: &[u8]) {
            if let Ok(Envelope::Letter(Letter::Ask(subject, wanted))) = Envelope::open(payload) {
                self.0.push((to, subject, wanted));
            }
        }
    }

    /// The pieces that come in 10 s over a round trip of 140 ms that loses a fifth, and how many are asked for at once by
    /// then. Each part takes so long on the node's link, which queues a quarter of a second.
    fn download(part_takes: Time) -> (usize, usize) {
        let (mut downloads, mut rng) = (Downloads::default(), rand_chacha::ChaCha8Rng::seed_from_u64(1));
        let mut wanted = Vec::from_iter((0..1000).map(|start| Subject::Piece { start, size: 1000 }));
        let (mut coming, mut free_at) = (VecDeque::new(), Time::ZERO);
        for now in (0..10_000).step_by(5).map(Time::from_millis) {
            let mut asks = Asks::default();
            let mut post = Post { now, wake: Time::MAX, peers: 4, me: Some(NodeId(0)), wire: &mut asks };
            downloads.step(
                &mut post,
                &wanted[..2 * DOWNLOADS_MAX],
                |_| (1..4).map(NodeId).collect(),
                |_| false,
            );
            asks.0.retain(|_| rng.random_bool(0.8));
            for (peer, subject, bits) in asks.0 {
                for index in (0..36).filter(|index| bits >> index & 1 == 1 && rng.random_bool(0.8)) {
                    if free_at > now + Time::from_millis(400) {
                        break;
                    }
                    free_at = free_at.max(now + Time::from_millis(140)) + part_takes;
                    coming.push_back((free_at, peer, Part { subject, index, count: 36, bytes: vec![0] }));
                }
            }
            while let Some((_, peer, part)) = coming.pop_front_if(|(at, ..)| *at <= now) {
                let subject = part.subject;
                if downloads.on_part(now, peer, part).is_some() {
                    wanted.retain(|&it| it != subject);
                }
            }
        }
        (1000 - wanted.len(), downloads.width)
    }

    /// The repeats made each piece seem slow, so that only one was asked for at a time.
    #[test]
    fn loss_does_not_pass_for_a_full_link() {
        let (pieces, _) = download(Time::from_micros(200));
        assert!(pieces > 80, "{pieces}");
    }

    /// Ten minutes of the full load are 1.2 million entries. The link could carry them twice over in the promised 30 s.
    #[test]
    #[should_panic(expected = "entries in 10 s")]
    fn known_issue_a_learner_on_lossy_links_fetches_ten_minutes_of_the_log_in_time() {
        let entries = download(Time::from_micros(100)).0 as u64 * crate::PIECE_ENTRIES;
        assert!(entries >= 400_000, "{entries} entries in 10 s");
    }

    #[test]
    fn a_radio_modem_is_asked_for_few_pieces_at_once() {
        let (pieces, width) = download(Time::from_millis(10));
        assert!(pieces >= 8 && width <= 5, "{pieces} pieces, {width} at once");
    }

    #[test]
    fn a_peer_at_home_is_asked_first_until_it_declines() {
        let (mut downloads, home) = (Downloads::default(), NodeId(3));
        let asked = Vec::from_iter((0..4).map(|start| {
            let (now, subject, mut asks) =
                (Time::from_secs(start), Subject::Piece { start, size: 9 }, Asks::default());
            let mut post = Post { now, wake: Time::MAX, peers: 4, me: Some(NodeId(0)), wire: &mut asks };
            downloads.step(&mut post, &[subject], |_| (1..4).map(NodeId).collect(), |peer| peer == home);
            let peer = asks.0[0].0;
            downloads.on_part(
                now,
                peer,
                Part { subject, index: 0, count: u8::from(start != 1), bytes: vec![0] },
            );
            peer == home
        }));
        assert_eq!(asked, [true, true, false, false]);
    }
}
