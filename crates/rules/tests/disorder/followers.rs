//! Followers that have seen different parts of one log.

use tidewatch_proof::Valley;
use tidewatch_rules::{Alert, Answer, Record, Rules, Watch};

use crate::world::Clock::{Coarse, MonthAhead, Right, SetBack, SetRight, Wild};
use crate::world::{Event, Logger, Truth, world};
use crate::{LOGGERS, seeds};

fn take(watch: &mut Watch, index: usize, event: &Event) -> Vec<Alert> {
    watch.take(Record { index: index as u64, logged: event.time(0), payload: &event.payload() })
}

#[test]
fn a_follower_that_sees_no_marks_writes_the_same_documents() {
    let roster = Valley::new([1; 32], 4, 4).unwrap().roster;
    for seed in seeds() {
        let (terms, log) = world(seed, Wild, Logger::History);
        let rule = Rules::from_toml(&terms.file(), &roster).unwrap().rules.remove(0);
        let [full, light] = [true, false].map(|sees_marks| {
            let (mut watch, mut alerts) = (Watch::new(rule.clone(), 0), Vec::new());
            for (index, event) in log.iter().enumerate() {
                if sees_marks && index > 0 && log[index - 1].now < event.now {
                    alerts
                        .extend([-10, -5, 0].into_iter().flat_map(|seconds| watch.pass(event.time(seconds))));
                    watch.logged_by(index as u64, event.time(0));
                }
                alerts.extend(take(&mut watch, index, event));
            }
            alerts
        });
        assert_eq!(full, light, "seed {seed}");
    }
}

#[test]
fn a_restarted_follower_is_never_clear_in_a_flood_and_with_good_gauges_differs_in_nothing() {
    let roster = Valley::new([1; 32], 4, 4).unwrap().roster;
    let kinds =
        [Right, Coarse, SetBack, SetRight, MonthAhead, Wild].map(|it| LOGGERS.map(|logger| (it, logger)));
    for (seed, (clock, logger)) in
        seeds().flat_map(|seed| kinds.concat().into_iter().map(move |it| (seed, it)))
    {
        let ((terms, log), mut truth) = (world(seed, clock, logger), Truth::default());
        let rule = Rules::from_toml(&terms.file(), &roster).unwrap().rules.remove(0);
        let [mut steady, mut restarted] = [(); 2].map(|()| Watch::new(rule.clone(), 0));
        for (index, event) in log.iter().enumerate().take(400) {
            if index % 37 == 11 {
                let from = log.partition_point(|it| 60_000 * (log[index - 1].now - it.now) > rule.reach_ms());
                let standing = restarted.standing();
                restarted = Watch::new(rule.clone(), from as u64);
                (from..index).for_each(|again| _ = take(&mut restarted, again, &log[again]));
                restarted.resume(standing);
            }
            let [expected, found] = [&mut steady, &mut restarted]
                .map(|it| (take(it, index, event), it.state(event.time(0)).answer));
            let place = format_args!("{clock:?}, {logger:?}, seed {seed}, index {index}");
            assert!(!truth.take(&terms, event) || found.1 != Answer::Clear, "{place}: clear in a flood");
            if (clock, logger) == (Right, Logger::Once) {
                assert_eq!(expected, found, "{place}");
            }
        }
    }
}
