//! A clock that goes on while this machine's own stands still, as in a virtual machine that is paused.
//!
//! Each witness's clock is a stopwatch, so it does not matter what time it shows. When more of them have run ahead of
//! this clock than could be liars, it has lost that much. It never gives time back, so liars can hide no pause by
//! changing sides. Each stopwatch is set anew when it is seen to be behind, or when later answers do not bear out that
//! it is ahead. So they can use a jump of one correct node's clock only as it happens, and not bit by bit ever after.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;

use crate::panel::Panel;

/// A `Date` is cut to whole seconds.
const DATE_STEP: Duration = Duration::from_secs(1);

/// A stopwatch may stay this far ahead. Dates are coarse, and to set one by less would wear away short pauses.
const AHEAD_MAX: Duration = Duration::from_secs(5);

pub(crate) struct SteadyClock<'a> {
    panel: &'a Panel,
    faults: usize,
    /// By places in the panel.
    watches: Vec<Option<Stopwatch>>,
    /// By places in the panel: the least that the monotonic clock has lost, if that witness is right.
    claims: Vec<Duration>,
    lost: Duration,
}

/// One witness's clock. Each `Instant` is by the steady one.
#[derive(Clone, Copy)]
struct Stopwatch {
    /// A date, and a time at which the witness had not yet passed it.
    mark: (SystemTime, Instant),
    /// When its first answer came, and when its last was asked for.
    began: Instant,
    asked: Instant,
    jump: Option<Jump>,
}

/// A claim that the others have yet to bear out, of a pause between two times.
#[derive(Clone, Copy)]
struct Jump {
    claim: Duration,
    after: Instant,
    before: Instant,
}

impl<'a> SteadyClock<'a> {
    pub(crate) fn new(panel: &'a Panel, faults: usize) -> Self {
        let places = panel.nodes().len();
        let (watches, claims) = (vec![None; places], vec![Duration::ZERO; places]);
        Self { panel, faults, watches, claims, lost: Duration::ZERO }
    }

    /// What must be added to the monotonic clock to give this one.
    pub(crate) fn lost(&self) -> Duration {
        self.lost
    }

    /// Takes the date of an answer that was `asked` for by this clock, and `came` by the monotonic one.
    pub(crate) fn take(&mut self, place: usize, date: SystemTime, asked: Instant, came: Instant) {
        let (new, now) = ((date + DATE_STEP, asked), came + self.lost);
        let watch = self.watches[place].get_or_insert(Stopwatch { mark: new, began: now, asked, jump: None });
        if new.0 < watch.mark.0 + asked.saturating_duration_since(watch.mark.1) {
            watch.mark = new;
        }
        let shown =
            date.duration_since(watch.mark.0).ok().and_then(|passed| watch.mark.1.checked_add(passed));
        let claim = shown.map_or(Duration::ZERO, |shown| shown.saturating_duration_since(came));
        let jump = watch.jump.unwrap_or(Jump { claim, after: watch.asked, before: now });
        let jump = Jump { claim: claim.min(jump.claim), ..jump };
        watch.jump = Some(jump).filter(|jump| jump.claim > self.lost + AHEAD_MAX);
        (watch.asked, self.claims[place]) = (watch.asked.max(asked), claim);
        if claim > self.lost {
            self.lost = self.lost.max(self.panel.vouched(&self.claims, self.faults));
        }
    }

    /// Takes off each jump that enough stopwatches have run through. Had it been a pause, they would have shown it.
    pub(crate) fn settle(&mut self) {
        for place in 0..self.watches.len() {
            let Some(jump) = self.watches[place].and_then(|watch| watch.jump) else { continue };
            let has_run_through = |other: usize| {
                let has_begun = |it: &Stopwatch| other == place || it.began <= jump.after;
                self.watches[other].is_some_and(|it| has_begun(&it) && it.asked > jump.before)
            };
            if self.panel.enough_within(has_run_through).is_some()
                && let Some(watch) = &mut self.watches[place]
            {
                let error = jump.claim.saturating_sub(self.lost);
                (watch.mark.0, watch.jump) = (watch.mark.0 + error, None);
                self.claims[place] -= error;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use tidewatch_proof::Params;

    use super::*;

    const PARAMS: Params =
        Params { network: [0; 32], epoch: 1, seated_in: 1, nodes: 4, sensors: 1, lanes: 1, pace_ms: 200 };

    /// The seconds lost after each step. A step takes 10 s, and has how far each node that answers is ahead.
    fn lost(steps: impl IntoIterator<Item = [Option<u64>; 4]>) -> Vec<u64> {
        let (panel, start) = (Panel::draw(&PARAMS, 3), Instant::now());
        let mut clock = SteadyClock::new(&panel, 1);
        let step = |(step, leads): (u64, [Option<u64>; 4])| {
            let now = start + Duration::from_secs(10 * step);
            clock.settle();
            let asked = now + clock.lost();
            for (place, lead) in
                leads.into_iter().enumerate().filter_map(|(place, lead)| Some((place, lead?)))
            {
                clock.take(place, SystemTime::UNIX_EPOCH + Duration::from_secs(10 * step + lead), asked, now);
            }
            clock.lost().as_secs()
        };
        (0..).zip(steps).map(step).collect()
    }

    fn lost_when_all_answer<const STEPS: usize>(steps: [[u64; 4]; STEPS]) -> Vec<u64> {
        lost(steps.map(|leads| leads.map(Some)))
    }

    #[test]
    fn a_liar_who_has_always_sided_with_a_clock_that_is_ahead_hides_no_pause() {
        assert_eq!(
            lost_when_all_answer([[900, 900, 0, 0], [900, 900, 0, 0], [1_500, 0, 600, 600]]),
            [0, 0, 599]
        );
    }

    #[test]
    fn a_liar_can_use_a_jump_of_one_correct_clock_once_and_hides_no_pause_by_it() {
        let (with, without) = ([900, 900, 0, 0], [900, 0, 0, 0]);
        let steps = [[0; 4], without, with, without, with, without, with, [1_500, 0, 600, 600]];
        assert_eq!(lost_when_all_answer(steps), [0, 0, 899, 899, 899, 899, 899, 1_499]);
    }

    #[test]
    fn a_liar_cannot_use_a_jump_of_one_correct_clock_bit_by_bit() {
        // Node 0 jumps by a year. At each step, node 1 then claims one hour more.
        let liar = (0..50).map(|hours| [31_536_000, 3_600 * hours, 0, 0]);
        let lost = lost([[0; 4]].into_iter().chain(liar).map(|leads| leads.map(Some)));
        assert_eq!(lost[2..], [3_599; 49], "a liar ages each reading as soon as it comes");
    }

    #[test]
    fn a_witness_that_first_answers_after_a_pause_does_not_show_that_there_was_none() {
        // Node 3 lies, and node 1 is away for a while after the pause.
        let (before, after) = ([Some(0), Some(0), None, Some(0)], [Some(600), None, Some(600), Some(0)]);
        let steps = [before, after, after, after, after, [600, 600, 600, 0].map(Some)];
        assert_eq!(lost(steps)[5], 599);
    }

    #[test]
    fn an_answer_that_was_long_on_its_way_is_no_sign_of_a_pause() {
        let (panel, start) = (Panel::draw(&PARAMS, 4), Instant::now());
        let mut clock = SteadyClock::new(&panel, 1);
        // The second answers were read only after the process had been stopped for an hour.
        for (asked, dated, came) in [(0, 0, 0), (1, 1, 3_600), (3_601, 3_601, 3_601), (3_602, 3_610, 3_610)] {
            let [asked, dated, came] = [asked, dated, came].map(Duration::from_secs);
            (0..4).for_each(|it| clock.take(it, SystemTime::UNIX_EPOCH + dated, start + asked, start + came));
        }
        assert_eq!(clock.lost(), Duration::ZERO);
    }

    #[test]
    fn whatever_the_clocks_show_and_a_liar_says_each_pause_is_counted_once() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let errors = [(); 4].map(|()| random.random_range(0..100_000));
            let (mut steps, mut paused) = (vec![errors.map(Some)], vec![0]);
            for _ in 0..100 {
                let pause = paused[paused.len() - 1] + 600 * u64::from(random.random_ratio(1, 10));
                let mut leads = errors.map(|error| Some(error + pause));
                leads[random.random_range(0..3)] = None;
                leads[3] = Some(random.random_range(0..200_000));
                steps.push(leads);
                paused.push(pause);
            }
            assert!(lost(steps).into_iter().eq(paused.iter().map(|it| it.saturating_sub(1))), "seed {seed}");
        }
    }
}
