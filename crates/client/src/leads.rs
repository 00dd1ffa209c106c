//! How far this machine's clock is behind, by the *leads* that the witnesses' clocks have on it.
//!
//! Liars could side by turns with one correct node whose clock is ahead, and so make this clock seem to stop again and
//! again. But when it does stop, every correct node's lead grows. So a lead that later answers do not bear out is the
//! node's own error, and from then on counts only as far as it grows.

use std::time::Duration;

/// Each list is by places in the panel.
#[derive(Default)]
pub(crate) struct Leads {
    errors: Vec<Duration>,
}

impl Leads {
    /// Takes the leads from before a challenge that enough witnesses have answered, the last leads, and what they vouch for.
    /// The last would not do alone: one may be the first news of a pause, which the others have yet to show.
    pub(crate) fn note(&mut self, earlier: &[Duration], last: &[Duration], vouched: Duration) {
        self.errors.resize(last.len(), Duration::ZERO);
        for ((error, earlier), last) in self.errors.iter_mut().zip(earlier).zip(last) {
            *error = earlier.saturating_sub(vouched).max(*error).min(*last);
        }
    }

    /// The leads, less each node's own error.
    pub(crate) fn corrected(&self, leads: &[Duration]) -> Vec<Duration> {
        let error = |place| self.errors.get(place).copied().unwrap_or_default();
        leads.iter().enumerate().map(|(place, lead)| lead.saturating_sub(error(place))).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// The lag after each step. It has four nodes' leads, and the step before which the last answered challenge was sent.
    fn lags(steps: impl IntoIterator<Item = ([u64; 4], usize)>) -> Vec<u64> {
        let vouched = |mut leads: Vec<Duration>| *leads.select_nth_unstable(2).1;
        let (mut known, mut before) = (Leads::default(), vec![[Duration::ZERO; 4]]);
        let lag = |(leads, asked): ([u64; 4], usize)| {
            let leads = leads.map(Duration::from_secs);
            before.push(leads);
            known.note(&before[asked], &leads, vouched(leads.to_vec()));
            vouched(known.corrected(&leads)).as_secs()
        };
        steps.into_iter().map(lag).collect()
    }

    #[test]
    fn a_liar_can_side_only_once_with_a_clock_that_is_ahead() {
        let (with, without) = ([900, 900, 0, 0], [900, 0, 0, 0]);
        let steps = [with, with, without, with, without, with, [960, 0, 60, 0]];
        assert_eq!(lags(steps.into_iter().zip(0..)), [900, 900, 0, 0, 0, 0, 60]);
    }

    #[test]
    #[should_panic(expected = "a wrong clock is hidden")]
    fn known_issue_a_node_that_is_behind_as_the_follower_is_does_not_help_a_liar_to_hide_that() {
        // Nodes 0 and 1 have the right time, but node 1 answers late. Node 2 is behind, and node 3 lies.
        let steps = [[900, 0, 0, 0], [900, 0, 0, 0], [900, 900, 0, 0]];
        assert_eq!(lags(steps.into_iter().zip(0..))[2], 900, "a wrong clock is hidden");
    }

    #[test]
    fn a_clock_that_is_set_right_shows_a_later_pause() {
        let steps = [[900, 0, 0, 0], [900, 0, 0, 0], [0; 4], [0; 4], [60, 0, 60, 0]];
        assert_eq!(lags(steps.into_iter().zip(0..)), [0, 0, 0, 0, 60]);
    }

    #[test]
    fn a_liar_hides_no_pause_however_the_answers_come() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let (mut leads, mut lost, mut steps, mut least) = ([0; 4], 0_u64, Vec::new(), Vec::new());
            for asked in (0..300).step_by(3) {
                // Two correct nodes answer each challenge, to within a second. A pause may come between their answers.
                least.push(lost.saturating_sub(2));
                let silent = random.random_range(0..3);
                for node in [(silent + 1) % 3, (silent + 2) % 3] {
                    lost += 600 * u64::from(random.random_ratio(1, 20));
                    leads[node] = lost.saturating_sub(random.random_range(0..=1));
                    leads[3] = random.random_range(0..=2) * lost;
                    steps.push((leads, usize::saturating_sub(asked, 3)));
                }
                steps.push((leads, asked));
            }
            let lags = lags(steps).into_iter().skip(2).step_by(3);
            assert!(lags.zip(least).all(|(lag, least)| lag >= least), "seed {seed}");
        }
    }
}
