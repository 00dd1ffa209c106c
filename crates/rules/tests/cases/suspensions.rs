//! Gauges that an officer takes out of use, or the thief of an officer's key does.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewatch_proof::{Book, Dated, Entry, LogTime, Roster, SensorId, Sheet, Statement, Valley};
use tidewatch_rules::Answer::{self, Alert, Clear, Unknown};
use tidewatch_rules::dating::Stretch;
use tidewatch_rules::{Rules, Watch};

use crate::log::{one_rule, reading};

const OFFICERS: [SensorId; 3] = [SensorId(3), SensorId(4), SensorId(5)];
const ONE: &str = "gauges = { gauge-0 = 0 }; kind = 'level'; above = 3; clear = 2";
const AGREED: &str = "kind = 'level'; above = 3; clear = 2; agree = 2";

/// Three gauges that report each minute, under a rule that heeds the officer and one that does not.
struct Night {
    roster: Roster,
    book: Book,
    watches: [Watch; 2],
    log: Vec<Stretch>,
    documents: Vec<tidewatch_rules::Alert>,
    minute: u64,
    era: u16,
}

impl Night {
    fn new(keys: &str) -> Self {
        let valley = Valley::with([1; 32], 4, 6, |file| {
            file.sensors.iter_mut().for_each(|it| it.period_s = 60.try_into().ok());
            OFFICERS.iter().for_each(|id| file.sensors[id.index()].officer = true);
        });
        let roster = valley.expect("a sound valley").roster;
        let watch =
            Watch::new(Rules::from_toml(&one_rule(keys), &roster).expect("a sound rule").rules.remove(0), 0);
        let (book, log, documents) = Default::default();
        Self { roster, book, watches: [watch.clone(), watch], log, documents, minute: 0, era: 0 }
    }

    fn now(&self) -> LogTime {
        LogTime::new(self.era, 1_800_000_000 + 60 * self.minute).expect("a time")
    }

    /// Sets the nodes' clocks back, and the gauges' with them.
    fn set_back(&mut self, minutes: u64) {
        (self.era, self.minute) = (self.era + 1, self.minute - minutes);
        self.append(Vec::new());
    }

    fn append(&mut self, entries: Vec<Entry>) {
        let (from, time) = (self.log.last().map_or(1, Stretch::end), self.now());
        for (index, entry) in (from..).zip(entries.clone()) {
            self.book.take(&self.roster, &Dated { index, time, entry });
        }
        let stretch = Stretch { from, entries, time, dated: (0, None) };
        self.watches[0].heed(&self.book);
        self.documents.extend(stretch.run(&mut self.watches[0], 0));
        stretch.run(&mut self.watches[1], 0);
        self.log.push(stretch);
    }

    /// For so many minutes, where 0 ends a suspension.
    fn suspend(&mut self, gauge: u32, minutes: u32) -> Answer {
        self.suspend_as(OFFICERS[0], gauge, minutes)
    }

    fn suspend_as(&mut self, officer: SensorId, gauge: u32, minutes: u32) -> Answer {
        let (gauge, reason) = (SensorId(gauge), "why".into());
        let statement = match minutes {
            0 => Statement::Resumption { gauge, reason },
            _ => Statement::Suspension { gauge, seconds: 60 * minutes, reason },
        };
        self.say(officer, &statement)
    }

    fn say(&mut self, officer: SensorId, statement: &Statement) -> Answer {
        let (bytes, time_ms) =
            (statement.to_bytes().expect("it fits"), self.now().unix_ms().expect("a time"));
        let sheets = Sheet::cut(&bytes, officer, self.book.last_number(officer), time_ms);
        self.append(sheets.map(|it| Entry::new(&it, [0; 64]).expect("it fits")).collect());
        self.answer()
    }

    fn report(&mut self, gauge: u32, minute: u64, value: f64) {
        let values = format!("{}={value:.2}", self.watches[0].rule().kind);
        self.append(vec![Entry::new(&reading(gauge, 60 * minute, &values), [0; 64]).expect("a reading")]);
    }

    /// The next minute, in which the first gauges give these values.
    fn tick(&mut self, values: &[f64]) -> Answer {
        for second in (5..60).step_by(5) {
            let time = LogTime::from_bits(self.now().to_bits() + second);
            let step = Stretch {
                from: self.log.last().map_or(1, Stretch::end),
                entries: Vec::new(),
                time,
                dated: (0, None),
            };
            self.documents.extend(step.run(&mut self.watches[0], 0));
            step.run(&mut self.watches[1], 0);
            self.log.push(step);
        }
        self.minute += 1;
        self.append(Vec::new());
        (0..).zip(values).for_each(|(gauge, value)| self.report(gauge, self.minute, *value));
        self.answer()
    }

    fn answer(&self) -> Answer {
        self.watches[0].state(self.now()).answer
    }
}

#[test]
fn a_lifted_probe_raises_nothing_even_if_its_readings_come_later_and_is_in_doubt_meanwhile() {
    let mut night = Night::new(ONE);
    assert_eq!(
        [night.tick(&[1.0]), night.suspend(0, 3), night.tick(&[9.0]), night.tick(&[1.0])],
        [Clear, Unknown, Unknown, Unknown]
    );
    assert!(
        night.watches[0]
            .state(night.now())
            .why
            .unwrap()
            .contains("gauge-0 is suspended until 2027-01-15T08:04:00Z")
    );
    night.tick(&[]);
    night.report(0, 3, 9.0);
    assert_eq!([night.answer(), night.tick(&[1.0]), night.tick(&[1.0])], [Unknown, Unknown, Clear]);
    assert_eq!(night.documents, []);
    assert_eq!(night.tick(&[4.0]), Alert);
}

/// Without the suspension, that reading would shut the gate. The pause is too short to be a silence.
#[test]
fn a_high_reading_that_a_past_suspension_hides_leaves_no_gate_open() {
    let mut night = Night::new(ONE);
    assert_eq!([night.tick(&[1.0]), night.suspend(0, 2), night.tick(&[])], [Clear, Unknown, Unknown]);
    assert_eq!([night.tick(&[1.0]), night.tick(&[1.0])], [Clear, Clear]);
    night.report(0, 2, 9.0);
    assert_ne!(night.watches[1].state(night.now()).answer, Clear);
    assert_eq!([night.answer(), night.tick(&[1.0])], [Unknown, Clear]);
    assert_eq!(night.documents, []);
}

#[test]
fn suspending_a_high_gauge_gives_doubt_and_only_low_readings_give_the_all_clear() {
    let mut night = Night::new(ONE);
    assert_eq!([night.tick(&[4.0]), night.suspend(0, 60), night.suspend(0, 0)], [Alert, Unknown, Unknown]);
    assert_eq!([night.tick(&[2.5]), night.tick(&[2.0]), night.tick(&[2.0])], [Unknown, Clear, Clear]);
    assert_eq!(Vec::from_iter(night.documents.iter().map(|it| it.is_all_clear())), [false, true]);
}

#[test]
fn two_sound_gauges_keep_a_gate_open_while_the_third_is_suspended() {
    let mut night = Night::new(AGREED);
    assert_eq!(
        [night.tick(&[1.0, 1.0, 1.0]), night.suspend(0, 60), night.tick(&[9.0, 1.0, 1.0])],
        [Clear; 3]
    );
    assert_eq!([night.tick(&[0.0, 4.0, 1.0]), night.tick(&[0.0, 4.0, 4.0])], [Unknown, Alert]);
}

#[test]
fn a_suspended_gauge_has_no_alert_of_silence_until_its_time_is_up() {
    let mut night = Night::new("gauges = { gauge-0 = 0 }; kind = 'level'; take = 'silence'; above = 2");
    assert_eq!([night.tick(&[1.0]), night.suspend(0, 10)], [Clear, Unknown]);
    assert_eq!([(); 9].map(|()| night.tick(&[])), [Unknown; 9]);
    assert_eq!((night.tick(&[]), night.documents.len()), (Alert, 1));
}

/// A rule that reads the log again has the whole book from the start, and may have none of the officer's entries.
#[test]
fn no_suspension_ever_opens_a_gate_and_a_later_reader_has_the_same_documents() {
    let windows = ["take = 'rise'; window = '5m'", "hold = '3m'"].map(|more| format!("{AGREED}; {more}"));
    let sum = "kind = 'rain'; take = 'sum'; window = '4m'; above = 9; clear = 6; agree = 2";
    let mut clears = 0;
    for (seed, keys) in (0..200).zip([ONE, AGREED, &windows[0], &windows[1], sum].into_iter().cycle()) {
        let (mut night, mut random) = (Night::new(keys), StdRng::seed_from_u64(seed));
        let (mut later, mut levels) = (night.watches[0].clone(), [1.0f64; 3]);
        for _ in 0..120 {
            levels = levels.map(|it| (it + random.random_range(-1.3..1.2)).clamp(0.0, 6.0));
            let mut answers = vec![night.tick(&levels[..random.random_range(2..40).min(3)])];
            if random.random_ratio(1, 6) {
                answers.push(night.suspend(random.random_range(0..3), random.random_range(0..4)));
            }
            if answers.contains(&Clear) {
                assert_eq!(
                    night.watches[1].state(night.now()).answer,
                    Clear,
                    "seed {seed}, minute {}",
                    night.minute
                );
                clears += 1;
            }
        }
        later.heed(&night.book);
        let of_gauges = night.log.iter().filter(|it| !it.entries.iter().any(Entry::is_sheet));
        assert_eq!(
            Vec::from_iter(of_gauges.flat_map(|it| it.run(&mut later, 0))),
            night.documents,
            "seed {seed}"
        );
    }
    assert!(clears > 2_000, "{clears}");
}

#[test]
fn a_suspension_ends_for_unsealed_readings_though_log_time_stands_still() {
    let mut night = Night::new(ONE);
    night.suspend(0, 2);
    let at = |minute: u64| LogTime::from_bits(night.now().to_bits() + 60 * minute);
    assert_eq!([1, 3].map(|minute| night.watches[0].is_suspended(SensorId(0), at(minute))), [true, false]);
}

#[test]
fn a_gauge_whose_clock_is_ahead_raises_nothing_in_its_suspension() {
    let mut night = Night::new(ONE);
    assert_eq!([night.tick(&[1.0]), night.suspend(0, 5)], [Clear, Unknown]);
    for _ in 0..4 {
        night.tick(&[]);
        night.report(0, night.minute + 60, 9.0);
    }
    assert_eq!([(); 3].map(|()| night.tick(&[])), [Unknown; 3]);
    assert_eq!(night.documents, []);
}

#[test]
fn a_suspended_silence_counts_toward_an_agreement_again_and_outlasts_a_lost_cache() {
    for loses_cache in [false, true] {
        let mut night = Night::new("kind = 'level'; take = 'silence'; above = 2; agree = 2");
        night.tick(&[1.0; 3]);
        _ = [(); 4].map(|()| night.tick(&[1.0; 2]));
        night.suspend(2, 3);
        if loses_cache {
            let heir = Watch::new(night.watches[0].rule().clone(), night.log.last().unwrap().end());
            let told = std::mem::replace(&mut night.watches[0], heir).standing();
            night.watches[0].take_over(told);
        }
        night.tick(&[1.0; 2]);
        assert!(night.watches[0].state(night.now()).high.is_empty());
        _ = [(); 3].map(|()| night.tick(&[1.0; 2]));
        assert_eq!([(); 3].map(|()| night.tick(&[1.0]))[2], Alert);
        assert_eq!(night.documents.len(), 1);
    }
}

#[test]
fn a_gauge_that_reports_in_its_suspension_is_neither_silent_nor_heard_when_that_ends() {
    let mut night = Night::new("gauges = { gauge-0 = 0 }; kind = 'level'; take = 'silence'; above = 2");
    assert_eq!([night.tick(&[1.0]), night.suspend(0, 60)], [Clear, Unknown]);
    assert_eq!([(); 9].map(|()| night.tick(&[0.0])), [Unknown; 9]);
    assert_eq!([night.suspend(0, 0), night.tick(&[]), night.tick(&[1.0])], [Unknown, Unknown, Clear]);
    assert_eq!(night.documents, []);
}

/// The gauge was suspended for reading too low. A thief resumes it or shortens that, once or until the book is full.
#[test]
fn one_key_cannot_open_a_gate_by_ending_another_officers_suspension() {
    let [first, thief, third] = OFFICERS;
    for (minutes, times, second) in [(0, 1, first), (1, 1, third), (0, 200, third), (1, 200, first)] {
        let mut night = Night::new(ONE);
        assert_eq!([night.suspend(0, 600), night.tick(&[0.0])], [Unknown; 2]);
        for _ in 0..times {
            assert_eq!([night.suspend_as(thief, 0, minutes), night.tick(&[0.0])], [Unknown; 2]);
        }
        assert_eq!([(); 3].map(|()| night.tick(&[0.0])), [Unknown; 3], "one key has opened the gate");
        assert!(night.book.suspensions(0).count() <= Book::SUSPENSIONS_MAX + 2);

        let mut newcomer = Watch::new(night.watches[0].rule().clone(), 0);
        newcomer.heed(&night.book);
        night.log.iter().for_each(|it| _ = it.run(&mut newcomer, 0));
        assert!(newcomer.state(night.now()).why.unwrap().contains("only one officer"));
        assert_eq!(night.suspend_as(second, 0, 0), Clear);
    }
}

#[test]
fn a_gauge_that_another_officer_has_resumed_alerts_and_is_clear_once_the_time_is_up() {
    let mut night = Night::new(ONE);
    assert_eq!([night.suspend(0, 5), night.tick(&[]), night.suspend_as(OFFICERS[1], 0, 0)], [Unknown; 3]);
    assert_eq!([(); 4].map(|()| night.tick(&[1.0])), [Unknown, Unknown, Unknown, Clear]);

    assert_eq!([night.suspend(0, 60), night.tick(&[]), night.suspend_as(OFFICERS[1], 0, 0)], [Unknown; 3]);
    assert_eq!([night.tick(&[5.0]), night.suspend(0, 0), night.tick(&[5.0])], [Alert; 3]);
    assert_eq!(night.documents.len(), 1);
}

/// The gauge was suspended in a flood, for reading too low.
#[test]
fn one_key_brings_about_no_all_clear_by_ending_another_officers_suspension() {
    let agreed = ONE.replace("= 0 }", "= 0, gauge-1 = 1 }") + "; agree = 2";
    for (keys, is_confirmed) in [(ONE, true), (ONE, false), (&agreed, true), (&agreed, false)] {
        let mut night = Night::new(keys);
        assert_eq!([night.tick(&[5.0, 5.0]), night.suspend(0, 10)], [Alert, Unknown]);
        night.tick(&[0.0, 5.0]);
        night.suspend_as(OFFICERS[1], 0, 0);
        assert_eq!([(); 5].map(|()| night.tick(&[0.0, 5.0])), [Unknown; 5]);
        assert_eq!(night.documents.len(), 1, "one key has brought about an all-clear");
        if is_confirmed {
            night.suspend(0, 0);
        }
        (0..if is_confirmed { 2 } else { 6 }).for_each(|_| _ = night.tick(&[0.0, 5.0]));
        assert!(night.answer() == Clear && night.documents[1].is_all_clear());
    }
}

/// A thief with that key says just what its officer would say after a repair.
#[test]
#[should_panic(expected = "one key has opened the gate")]
fn known_issue_one_key_cannot_open_a_gate_by_ending_its_own_suspension_of_hours() {
    let mut night = Night::new(ONE);
    assert_eq!([night.suspend(0, 600), night.tick(&[0.0]), night.suspend(0, 0)], [Unknown; 3]);
    assert_eq!([(); 3].map(|()| night.tick(&[0.0])), [Unknown; 3], "one key has opened the gate");
}

/// The thief resumes the gauge or shortens its suspension, at once or by steps until the book is full.
#[test]
fn one_key_cannot_open_a_gate_by_ending_its_own_suspension_of_over_a_day() {
    let steps = Vec::from_iter((0..200).rev().map(|step| 40 * step));
    for words in [&[0][..], &[1], &[600, 0], &[0, 0], &steps] {
        let mut night = Night::new(ONE);
        assert_eq!([night.tick(&[5.0]), night.suspend(0, 7 * 1_440)], [Alert, Unknown]);
        for minutes in words {
            assert_eq!([night.tick(&[0.0]), night.suspend(0, *minutes)], [Unknown; 2]);
        }
        assert_eq!([(); 5].map(|()| night.tick(&[0.0])), [Unknown; 5], "one key has opened the gate");
        assert!(night.documents.len() == 1 && night.book.suspensions(0).count() <= Book::SUSPENSIONS_MAX + 2);
        assert_eq!([night.tick(&[5.0]), night.tick(&[0.0])], [Alert, Unknown]);
        assert_eq!([night.suspend_as(OFFICERS[1], 0, 0), night.tick(&[0.0])], [Clear; 2]);
    }
}

#[test]
fn after_a_step_back_of_the_nodes_clocks_a_suspended_gauge_can_alert_and_opens_no_gate() {
    for (back, is_resumed) in [(2, false), (2, true), (500_000, true)] {
        let mut night = Night::new(ONE);
        night.minute = 600_000;
        assert_eq!([night.tick(&[1.0]), night.suspend(0, 10), night.tick(&[0.0])], [Clear, Unknown, Unknown]);
        night.set_back(back);
        assert_eq!([(); 9].map(|()| night.tick(&[0.0])), [Unknown; 9], "the suspension has ended");
        assert!(night.book.suspension(SensorId(0), night.now()).is_some());
        if is_resumed {
            night.suspend(0, 0);
        }
        assert_eq!([(); 5].map(|()| night.tick(&[1.0]))[4], Clear);
        night.set_back(2);
        assert!(!is_resumed || [(); 4].map(|()| night.tick(&[1.0]))[3] == Clear, "it is suspended again");
    }
    let mut night = Night::new(ONE);
    night.minute = 10;
    night.suspend(0, 600);
    night.set_back(2);
    assert_eq!([night.tick(&[9.0]), night.tick(&[0.0]), night.tick(&[0.0])], [Alert; 3]);
}

/// The valley is down for a minute, which is no leap that every follower sees. The clock is three minutes ahead.
#[test]
fn a_suspension_that_ends_in_a_short_outage_hides_no_flood_under_a_fast_clock() {
    for (was_ahead, made, answer) in [(0, 1, Alert), (3, 1, Alert), (3, 0, Unknown)] {
        let mut night = Night::new(ONE);
        night.tick(&[]);
        night.report(0, night.minute + was_ahead, 1.0);
        night.suspend(0, 1);
        night.report(0, night.minute + made + 3, 9.0);
        night.minute += 1;
        night.append(Vec::new());
        assert_eq!(night.tick(&[]), answer);
    }
}

/// Its log time is still that at which it was signed, and so is that of the backlog behind it.
#[test]
fn a_suspension_that_may_have_waited_through_an_outage_of_hours_hides_no_flood_and_opens_no_gate() {
    for (minutes, is_saved_first, outage) in
        [(600, false, 300), (60, false, 300), (600, true, 300), (600, false, 50)]
    {
        for is_in_backlog in [false, true] {
            let mut night = Night::new(ONE);
            night.tick(&[1.0]);
            night.suspend(0, minutes);
            if is_saved_first {
                night.tick(&[]);
            }
            if is_in_backlog {
                night.report(0, 40, 9.0);
            }
            night.minute += outage;
            night.append(Vec::new());
            if !is_in_backlog {
                assert!(minutes < 300 || [(); 3].map(|()| night.tick(&[0.0])) == [Unknown; 3]);
                night.report(0, 40, 9.0);
            }
            let is_hidden = is_saved_first || outage < 60;
            assert_eq!(night.answer(), if is_hidden { Unknown } else { Alert });
        }
    }
}

/// Evidence has no marks for the hours in which the gauge was switched off.
#[test]
fn a_silence_in_a_gauges_history_does_not_pass_for_an_outage_that_a_suspension_has_waited_through() {
    let mut night = Night::new(ONE);
    night.suspend(0, 600);
    (0..90).for_each(|_| _ = night.tick(&[]));
    night.tick(&[9.0]);
    let mut watch = Watch::new(night.watches[0].rule().clone(), 0);
    watch.heed(&night.book);
    watch.do_without_marks();
    let history = night.log.iter().filter(|it| !it.entries.is_empty());
    assert_eq!((history.flat_map(|it| it.run(&mut watch, 0)).count(), night.documents.len()), (0, 0));
    assert!(watch.needs_marks());
}

/// Its log time is that at which it was signed, and a book has no other.
#[test]
#[should_panic(expected = "it has taken effect")]
fn known_issue_an_approval_that_has_waited_through_an_outage_of_hours_has_no_effect() {
    let mut night = Night::new(ONE);
    night.say(OFFICERS[0], &Statement::Rules { text: one_rule(ONE), reason: "why".into() });
    let proposal = night.book.proposals(&night.roster, 99, night.now()).next().unwrap().digest;
    night.say(OFFICERS[1], &Statement::Approval { proposal });
    night.minute += 300;
    night.append(Vec::new());
    assert!(night.book.rules().is_none(), "it has taken effect");
}

#[test]
fn in_a_new_era_a_suspension_hides_no_reading_that_is_dated_in_it() {
    let mut night = Night::new(ONE);
    night.minute = 600;
    night.suspend(0, 600);
    let time = LogTime::new(1, night.now().seconds().unwrap() - 120).unwrap();
    let entries = vec![Entry::new(&reading(0, 60 * 601, "level=9"), [0; 64]).unwrap()];
    let stretch = Stretch { from: night.log.last().unwrap().end(), entries, time, dated: (0, None) };
    assert_eq!(stretch.run(&mut night.watches[0], 0).len(), 1);
}
