//! How long to wait. Every wait follows the median round trip to random peers, and those for an author also follow what
//! slow seals and a full link show of overload. Liars can stretch both, but only up to a cap.
//!
//! An author that shows no sign of life gets a short wait, which never doubles: no wait would help, and an attacker who
//! strikes each new author would otherwise leave long ones behind. One that lives gets a longer wait, which doubles while
//! rounds lose all their authors. While [all vertices come late](spread), silence says little, and the short wait grows
//! towards the long one. No wait follows how one lane behaves, which its author controls.
//!
//! Keep the start of a wait, and not its end: one probe across a pause can make a round trip of seconds, and
//! an end that was fixed just then would outlast the estimate.

mod round_trip;
mod spread;

use tidewatch_proof::Params;

pub(crate) use self::round_trip::Relief;
use self::round_trip::RoundTrip;
use self::spread::Spread;
use crate::Time;
use crate::tuning::*;

pub(crate) struct Timers {
    pace: Time,
    /// Whether votes and shards take shortcuts on long paths. Between sites they would cost shared links too much.
    pub(crate) has_direct_ways: bool,
    /// How much longer the host wants rounds to be, for lack of processor time. A dismissal would only add to its work.
    pub(crate) slack: Time,
    pub(crate) trip: RoundTrip,
    pub(crate) spread: Spread,
    /// How long the last two seals took. One alone may have spanned an outage.
    sealings: [Time; 2],
    /// When the first seal came that had waited out the last long outage.
    outage_ended_at: Time,
    /// How long a quorum took to echo the last few rounds after this node had. That includes its syncs. One outage
    /// or one liar can hold up three rounds, and so there are four. Each has the time at which it ended.
    votings: [(Time, Time); 4],
    /// The rounds that have shown the waits to be too short, less those that have since had no need of longer ones.
    backoff: u32,
    /// How long this node's shards have lately waited for its link.
    queue: Time,
    watched_at: Time,
    lateness: Time,
    /// Until when a long wait for the processor is remembered.
    late_until: Time,
}

impl Timers {
    pub(crate) fn new(params: &Params, now: Time) -> Self {
        Self {
            pace: Time::from_millis(params.pace_ms.into()),
            has_direct_ways: params.nodes <= SHORTCUT_NODES_MAX,
            slack: Time::ZERO,
            trip: RoundTrip::new(),
            spread: Spread::default(),
            sealings: [Time::ZERO; 2],
            outage_ended_at: Time::ZERO,
            votings: Default::default(),
            backoff: 0,
            queue: Time::ZERO,
            watched_at: now,
            lateness: Time::ZERO,
            late_until: Time::ZERO,
        }
    }

    /// Starts from the last epoch's round trip, and not from a guess.
    pub(crate) fn inherit(&mut self, old: &Self) {
        self.trip.inherit(&old.trip);
        self.votings = old.votings;
    }

    pub(crate) fn pace(&self) -> Time {
        self.pace
    }

    pub(crate) fn round_trip(&self) -> Time {
        self.trip.usual()
    }

    /// How long this node's steps have lately waited for the processor.
    pub(crate) fn lateness(&self) -> Time {
        self.lateness
    }

    /// Whether the node has just lost so much time that it would miss its turn in an election. A retry can be longer than
    /// any lateness that is remembered, so a real pause counts on every path.
    pub(crate) fn is_out_of_step(&self) -> bool {
        self.lateness >= self.retry().min(LATENESS_MAX / 2)
    }

    /// Whether a step has waited long for the processor in the last seconds.
    pub(crate) fn has_run_late(&self, now: Time) -> bool {
        now < self.late_until
    }

    /// Holds the wait for the processor against the round trip without any queue.
    pub(crate) fn weigh_lateness(&mut self, path: Time, now: Time) {
        if self.lateness > (ROUND_TRIP_FIRST + path) / 4 {
            self.late_until = now + FULL_FOR / 2;
        }
    }

    /// Notes a step that was due at `due_at`.
    pub(crate) fn stepped(&mut self, due_at: Time, now: Time) {
        self.trip.runs(due_at, now);
        let faded = self.lateness.saturating_sub(now.saturating_sub(self.watched_at) / 4);
        self.lateness = now.saturating_sub(due_at).min(LATENESS_MAX).max(faded);
    }

    /// Until a vote or a request is repeated. Slow seals do not lengthen it, since it times the work that they wait for.
    pub(crate) fn retry(&self) -> Time {
        retry_for(self.trip.usual())
    }

    /// From a round's start until a node votes to dismiss an author that shows no sign of life.
    pub(crate) fn author_timeout(&self) -> Time {
        // With direct ways a shard needs a hop less. On shorter paths that time is kept, since it covers a process's pauses.
        let trip = self.trip.common();
        let spare = if self.has_direct_ways {
            (trip * 2).saturating_sub(AUTHOR_PATIENCE).min(trip / 2)
        } else {
            Time::ZERO
        };
        (self.first_shard() - spare + (self.strain() / 2).min(AUTHOR_TIMEOUT_MIN)).max(AUTHOR_TIMEOUT_MIN)
    }

    /// The same, but longer while the other authors are slow too. Liars gain nothing by that, since one shard buys them more.
    pub(crate) fn silence_timeout(&self) -> Time {
        let allowed = self.spread.at(self.watched_at).mul_f64(SPREADS_ALLOWED);
        allowed.min(self.undoubled_vertex_timeout()).max(self.author_timeout())
    }

    /// Time for a late start, for writing, and for three hops.
    fn first_shard(&self) -> Time {
        WRITING_TIME + self.slack + self.pace / 4 + self.trip.common() * 2
    }

    /// What full processors and links add to a vertex's way. A median round trip shows neither.
    fn strain(&self) -> Time {
        self.sealing().saturating_sub(self.round_trip() * SEAL_ROUND_TRIPS) + self.queue * SHARD_HOPS_MAX
    }

    fn doubled(&self, wait: Time) -> Time {
        wait * (1 << (self.backoff / BACKOFF_ROUNDS))
    }

    /// From a round's start until a node asks for a vertex of which it has seen nothing.
    pub(crate) fn repair_delay(&self) -> Time {
        self.slack / 2 + self.pace / 4 + self.shard_wait() * 3
    }

    /// From a vertex's first shard until a node may ask for the rest. Their ways differ by less than a hop.
    pub(crate) fn shard_wait(&self) -> Time {
        self.retry().min(self.retry() / 2 + REPAIR_SLACK)
    }

    /// Until it times out on an author that lives. A vertex may need a few requests for repair.
    pub(crate) fn vertex_timeout(&self) -> Time {
        self.doubled(self.undoubled_vertex_timeout())
    }

    fn undoubled_vertex_timeout(&self) -> Time {
        self.author_timeout().max(self.first_shard() + self.retry() * 3 + self.strain() * 3 / 2)
    }

    /// The most that a vertex may usually take, since a timeout must allow for an unlucky one.
    pub(crate) fn straggler_timeout(&self) -> Time {
        (self.author_timeout() + self.vertex_timeout()) / 2
    }

    /// From its echoes of a round until it times out because they have brought no certificate.
    pub(crate) fn certificate_timeout(&self) -> Time {
        ((self.vertex_timeout() + self.split_timeout()) * 2).max(self.first_certificate_timeout())
    }

    /// The same in an author's first rounds, where most splits are: time for the last node to get a vertex, and to vote.
    pub(crate) fn first_certificate_timeout(&self) -> Time {
        // One slow certificate may be the first sign of a slow disk, or may have spanned an outage.
        let slowest = self.votings().fold(Time::ZERO, Time::max).min(SAMPLE_LIFE / 2);
        self.vertex_timeout() + self.split_timeout().max(slowest * 5 / 4)
    }

    /// How long all authors may leave out an entry that the log could take.
    pub(crate) fn inclusion_timeout(&self) -> Time {
        (self.vertex_timeout() * 4).clamp(*WRONGED_AFTER.start(), *WRONGED_AFTER.end())
    }

    /// How long votes that were signed together get to find a quorum. Probes do not show how slow the quorum's
    /// disks are, but its votes do.
    pub(crate) fn split_timeout(&self) -> Time {
        (retry_for(self.trip.common()) * 2).max(self.voting())
    }

    /// From a round's start until a node gives up a slot whose echoes it has seen to be split. It doubles, since on very slow
    /// links the nodes that would make up a quorum can pass for dead.
    pub(crate) fn dissent_timeout(&self) -> Time {
        self.doubled(self.author_timeout())
    }

    /// The least that a quorum has lately taken to echo a round after this node had. Unlike the median round trip, it
    /// includes the farthest node that the quorum needs.
    pub(crate) fn voting(&self) -> Time {
        self.votings().fold(Time::MAX, Time::min)
    }

    /// The part of a vote that fell in a slow spell says nothing once that is over.
    fn votings(&self) -> impl Iterator<Item = Time> {
        self.votings.iter().map(|&(took, at)| took.min(at.saturating_sub(self.trip.fell_at())))
    }

    /// Until a rival's ticket would have come, or the offers that a ticket calls for.
    pub(crate) fn ticket_spread(&self) -> Time {
        retry_for(self.trip.common())
    }

    /// How long a node waits for a better ticket before it echoes. It doubles, or a node that underrates the round trip would
    /// echo a loser in every term. The turns do not, since nodes that differed on those would split the election.
    ///
    /// A far node that the quorum needs has each certificate first, and the tickets that follow it a round trip later.
    pub(crate) fn rival_wait(&self) -> Time {
        let lead = if self.trip.is_far() { self.round_trip() } else { Time::ZERO };
        lead + self.doubled(self.ticket_spread())
    }

    /// From a term's first round until a node shows a ticket of this rank. By then it has usually heard of any better one.
    pub(crate) fn ticket_delay(&self, rank: f64) -> Time {
        self.ticket_spread().mul_f64(rank / 4.0)
    }

    /// Notes how long after this node's echoes of a round their first certificate came.
    pub(crate) fn voted(&mut self, took: Time) {
        self.votings.rotate_right(1);
        self.votings[0] = (took.min(SAMPLE_LIFE), self.watched_at);
    }

    /// Notes that this node was dismissed before it had echoed its own vertex. The others are quicker than it thought,
    /// and while its waits split every round, no certificate will show that.
    pub(crate) fn overwaited(&mut self) {
        if self.voting() > self.author_timeout() {
            self.voted(self.author_timeout());
        }
    }

    /// Notes how long after its round's closing a seal came. Rounds that piled up in an outage have all waited for that
    /// one, which shows no overwork, so their seals count only from its end.
    pub(crate) fn sealed(&mut self, took: Time, now: Time) {
        let ends_outage = self.sealings[0].is_zero() && took > SAMPLE_LIFE;
        self.sealings = [took.min(now - self.outage_ended_at), self.sealings[0]];
        if ends_outage {
            self.outage_ended_at = now;
        }
    }

    /// Notes how old the newest seal is, and any queue on the link. The time that seals took expires like any sample, or nodes that
    /// have restarted since would give up on every slot before the rest had repeated their votes.
    pub(crate) fn watch(&mut self, sealed_at: Time, queue: Time, now: Time) {
        self.queue = queue;
        if now > sealed_at + SAMPLE_LIFE {
            self.sealings = [Time::ZERO; 2];
        }
        self.watched_at = now;
    }

    /// Notes that a round lost every author, though one of them at least was alive. The waits may be too short.
    pub(crate) fn barren(&mut self) {
        self.backoff = (self.backoff + 1).min(BACKOFF_ROUNDS * DOUBLINGS_MAX);
    }

    /// Notes how long a round took to close with all its vertices.
    pub(crate) fn closed(&mut self, took: Time) {
        if took < self.vertex_timeout() / 2 {
            self.backoff = self.backoff.saturating_sub(2);
        }
    }

    /// How long seals take from their rounds' closing, up to a cap.
    pub(crate) fn sealing(&self) -> Time {
        self.sealings[0].min(self.sealings[1]).min(self.round_trip() * SEAL_ROUND_TRIPS + STRAIN_MAX)
    }
}

/// How long an answer may take over this round trip.
pub(crate) fn retry_for(round_trip: Time) -> Time {
    RETRY_MIN + round_trip * 5 / 4
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::Context;

    #[test]
    fn a_silent_author_gets_a_hop_less_on_the_longest_paths_of_a_small_valley() {
        let round_trips = |nodes, ms| {
            let (trip, mut timers) = (Time::from_millis(ms), Context::first_of(nodes, Time::ZERO).timers);
            timers.trip.measured(tidewatch_proof::NodeId(1), trip, trip, trip);
            (timers.author_timeout() - WRITING_TIME - timers.pace / 4).div_duration_f64(trip)
        };
        assert_eq!([round_trips(7, 600), round_trips(7, 300), round_trips(17, 600)], [1.5, 2.0, 2.0]);
    }

    /// Two seals had both waited out a storm. They were taken for overwork, and made the waits four times as long for 4 s.
    #[test]
    fn seals_that_waited_out_one_outage_do_not_lengthen_the_waits() {
        let (ms, mut timers) = (Time::from_millis, Context::first_of_seven(Time::ZERO).timers);
        let before = timers.certificate_timeout();
        (0..20).for_each(|seal| timers.sealed(ms(30_000 - 1000 * seal), ms(40_000 + seal)));
        assert_eq!(timers.certificate_timeout(), before);
        // Seals that go on being slow do show overwork, however slow they are.
        for seal in 0..100 {
            timers.sealed(ms(5000), ms(41_000 + 100 * seal));
            assert!(seal == 0 || timers.certificate_timeout() > before * 2);
        }
    }
}
