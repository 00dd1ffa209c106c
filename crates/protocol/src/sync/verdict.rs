//! Whether a starting node may vote. `docs/storage.md` has the same table in words.
//!
//! A journal that looks whole may have been put back with its whole machine. Only a peer or a client can show that, so the
//! node keeps behind its [fence](crate::safety::fence) for as long as the valley can do without it. It then gives those
//! who may know better some time, and more after a reboot, since a machine that is put back boots anew.

use crate::Time;
use crate::tuning::{FENCE_TIMEOUT, REBOOT_WAIT};

/// What a starting node has found out so far.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Evidence {
    pub(crate) past: Past,
    pub(crate) heard: Heard,
    /// Whether its log has reached the seals that the answers have shown.
    pub(crate) is_level: bool,
    /// How long the valley has waited for a seal.
    pub(crate) stalled: Time,
    /// How long ago it first heard more than [`Heard::TooFew`].
    pub(crate) listened: Time,
}

/// What its disk and its stamps have shown, from the worst to the best.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Past {
    /// Its journal is missing or damaged, or is known to lack votes.
    Lost,
    /// Its journal looks whole, and its machine has been rebooted.
    Rebooted,
    /// Its journal looks whole, and only its process is new.
    Restarted,
}

/// Who has answered since its start.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Heard {
    TooFew,
    /// A sound peer that votes, and so has itself heard a quorum, or such a peer.
    Voter,
    /// A quorum of sound nodes, by their answers or by sealing its nonce.
    Quorum,
    /// Such a quorum, and every other node too.
    All,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Verdict {
    /// It signs nothing.
    Wait,
    /// It votes only above its fence.
    Rejoin,
    /// It votes wherever its journal speaks for it.
    Vote,
}

pub(crate) fn decide(Evidence { past, heard, is_level, stalled, listened }: Evidence) -> Verdict {
    let has_waited = match past {
        Past::Lost => false,
        Past::Rebooted => stalled >= FENCE_TIMEOUT && (heard == Heard::All || listened >= REBOOT_WAIT),
        Past::Restarted => stalled >= FENCE_TIMEOUT,
    };
    match heard {
        _ if !is_level => Verdict::Wait,
        Heard::Voter | Heard::Quorum | Heard::All if has_waited => Verdict::Vote,
        Heard::Quorum | Heard::All => Verdict::Rejoin,
        // Only a quorum can say where the fence must stand.
        Heard::TooFew | Heard::Voter => Verdict::Wait,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every kind of evidence, with times on both sides of each limit.
    fn all() -> Vec<Evidence> {
        let times = [0, 1_999, 2_000, 59_999, 60_000, 1 << 40].map(Time::from_millis);
        let mut all = Vec::new();
        for past in [Past::Lost, Past::Rebooted, Past::Restarted] {
            for heard in [Heard::TooFew, Heard::Voter, Heard::Quorum, Heard::All] {
                for (stalled, listened) in times.into_iter().flat_map(|one| times.map(|other| (one, other))) {
                    all.extend([false, true].map(|is_level| Evidence {
                        past,
                        heard,
                        is_level,
                        stalled,
                        listened,
                    }));
                }
            }
        }
        all
    }

    #[test]
    fn no_evidence_lets_a_node_vote_where_it_may_have_voted_before_it_must() {
        for it in all() {
            let verdict = decide(it);
            assert!(verdict == Verdict::Wait || it.is_level && it.heard > Heard::TooFew, "{it:?}");
            assert!(verdict != Verdict::Rejoin || it.heard >= Heard::Quorum, "{it:?}");
            if verdict == Verdict::Vote {
                assert!(it.past != Past::Lost && it.stalled.as_secs() >= 2, "{it:?}");
                assert!(
                    it.past == Past::Restarted || it.heard == Heard::All || it.listened.as_secs() >= 60,
                    "{it:?}"
                );
            }
        }
    }

    #[test]
    fn a_node_with_a_whole_journal_never_holds_up_a_stalled_valley_for_longer_than_it_must() {
        for it in all().into_iter().filter(|it| it.is_level && it.heard > Heard::TooFew) {
            let is_borne_out =
                it.past == Past::Restarted || it.heard == Heard::All || it.listened.as_secs() >= 60;
            if it.past != Past::Lost && it.stalled.as_secs() >= 2 && is_borne_out {
                assert_eq!(decide(it), Verdict::Vote, "{it:?}");
            }
            assert!(it.heard < Heard::Quorum || decide(it) >= Verdict::Rejoin, "{it:?}");
        }
    }

    /// So a liar can only delay a node by keeping silent, and never hurry it.
    #[test]
    fn worse_evidence_never_gives_a_bolder_verdict() {
        let all = all();
        for (less, more) in all.iter().flat_map(|less| all.iter().map(move |more| (less, more))) {
            let is_less = less.past <= more.past
                && less.heard <= more.heard
                && less.is_level <= more.is_level
                && less.stalled <= more.stalled
                && less.listened <= more.listened;
            assert!(!is_less || decide(*less) <= decide(*more), "{less:?} {more:?}");
        }
    }
}
