//! The checker must pass a faithful history, and name the promise that each doctored one breaks.

use tidewatch_proof::{Head, Kind, Measurement, Payload, Reading, Signers, Valley, VoteSignature};

use super::*;
use crate::report::{Report, judge};
use crate::scenario::Overrides;

const NODES: [NodeId; 4] = [NodeId(0), NodeId(1), NodeId(2), NodeId(3)];

struct Bench {
    scenario: Scenario,
    valley: Valley,
    checker: Checker,
}

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

impl Bench {
    fn new(rest: &str) -> Self {
        Self::of(&NODES, rest)
    }

    fn of(nodes: &[NodeId], rest: &str) -> Self {
        let text = format!("name = 't'\nnodes = 4\nseconds = 30\n[load]\nsensors = 2\n{rest}");
        let scenario = Scenario::parse(&text, &Overrides::default()).unwrap();
        let valley = Valley::new([7; 32], 4, 2).unwrap();
        let checker = Checker::new(&scenario, Arc::new(valley.roster.clone()), nodes, &NODES);
        Self { scenario, valley, checker }
    }

    fn entry(&self, number: u64, value: i32) -> Entry {
        let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: 0, value }];
        let reading = Reading { sensor: SensorId(0), number, time_ms: 0, measurements };
        self.valley.sensors[0].sign(&self.valley.roster.params().network, &Payload::Reading(reading)).unwrap()
    }

    fn seal(&self, log: &[Entry]) -> Seal {
        let leaves: Vec<_> = log.iter().map(Entry::leaf).collect();
        self.valley.seal(Head {
            round: log.len() as u64,
            size: log.len() as u64,
            root: merkle::root(&leaves),
        })
    }

    /// The receipt for the last entry of `log`.
    fn receipt(&self, log: &[Entry]) -> Receipt {
        let leaves: Vec<_> = log.iter().map(Entry::leaf).collect();
        let index = log.len() as u64 - 1;
        let subtree = |range: std::ops::Range<u64>| {
            Some(merkle::root(&leaves[range.start as usize..range.end as usize]))
        };
        let path = merkle::inclusion_path(index, index + 1, subtree).unwrap();
        Receipt { entry: log[index as usize].clone(), index, path, seal: self.seal(log) }
    }

    /// The last entry of `log` falls due, and gets its receipt.
    fn save(&mut self, log: &[Entry], due: u64, saved: u64) {
        self.checker.signed(ms(due), log.last().unwrap());
        self.checker.receipt(ms(saved), &self.receipt(log));
    }

    fn serve(&mut self, nodes: &[NodeId], at: u64, log: &[Entry]) {
        for &node in nodes {
            self.checker.sealed(node, ms(at), &self.seal(log));
            self.checker.served(node, 0, log);
        }
    }

    /// A bench on which one reading was saved and served by all, and the log that holds it.
    fn after_one(rest: &str) -> (Self, Vec<Entry>) {
        let mut bench = Self::new(rest);
        let log = vec![bench.entry(1, 10)];
        bench.save(&log, 0, 400);
        bench.serve(&NODES, 500, &log);
        (bench, log)
    }

    /// As [`Bench::after_one`], but node 3 is killed at 900 ms, misses a second reading, and restarts at 2 s.
    fn after_restart() -> (Self, Vec<Entry>) {
        let (mut bench, mut log) = Self::after_one("");
        bench.checker.left(NodeId(3), ms(900));
        log.push(bench.entry(2, 20));
        bench.save(&log, 1000, 1400);
        bench.serve(&NODES[..3], 1400, &log);
        bench.restart(1, 2000);
        (bench, log)
    }

    fn restart(&mut self, process: u64, at: u64) {
        self.checker.ended(NodeId(3), process, ms(at));
        self.checker.returned(NodeId(3), ms(at), true);
    }

    /// The drill gets to an answer of one of node 3's processes.
    fn answer(&mut self, process: u64, at: u64, log: &[Entry]) {
        self.checker.answered(NodeId(3), process, ms(at), &self.seal(log));
    }

    fn report(self) -> Report {
        let record = Record::from_bytes(&self.checker.finish().to_bytes()).unwrap();
        judge(&self.scenario, &[record])
    }

    /// The promises that the report calls broken.
    fn broken(self) -> String {
        let report = self.report();
        assert!(!report.passed);
        let verdicts = serde_json::to_value(report.promises).unwrap();
        let broken = verdicts.as_object().unwrap().iter().filter(|(_, held)| *held == false);
        let mut names: Vec<_> = broken.map(|(name, _)| name.as_str()).collect();
        names.sort_unstable();
        names.join(" ")
    }
}

#[test]
fn a_faithful_history_passes_with_its_waits() {
    let (bench, _) = Bench::after_one("[expect]\np99_ms = 500");
    assert!(bench.checker.is_settled());
    let report = bench.report();
    assert!(report.passed, "{report}");
    assert_eq!((report.saved_ms.p99, report.seen_ms.p99, report.longest_stall_ms), (400, 500, 400));
}

#[test]
fn a_gauge_may_call_saved_only_what_the_log_holds_under_its_seal() {
    let claim = |first_value, sealed: usize| {
        let mut bench = Bench::new("");
        let log = [bench.entry(1, 10), bench.entry(2, 10)];
        bench.checker.signed(ms(0), &bench.entry(1, first_value));
        bench.checker.signed(ms(0), &log[1]);
        bench.serve(&NODES, 300, &log[..1]);
        bench.checker.claimed(ms(400), SensorId(0), 1..=2, &bench.seal(&log[..sealed]));
        bench.serve(&NODES, 500, &log);
        bench
    };
    let report = claim(10, 2).report();
    assert!(report.passed, "{report}");
    assert_eq!((report.saved_ms.p99, report.seen_ms.p50, report.seen_ms.p99), (400, 300, 500));
    assert_eq!([claim(11, 2).broken(), claim(10, 1).broken()], ["certified"; 2]);
}

#[test]
fn a_seal_one_vote_short_is_not_certified() {
    let (mut bench, log) = Bench::after_one("");
    let mut receipt = bench.receipt(&log);
    let message = receipt.seal.head.message(&bench.valley.roster.params());
    let votes = [0, 1].map(|node| bench.valley.nodes[node].sign_vote(&message));
    receipt.seal.signers = Signers::of(4, [NodeId(0), NodeId(1)]);
    receipt.seal.signature = VoteSignature::sum(&votes).unwrap();
    bench.checker.receipt(ms(600), &receipt);
    assert_eq!(bench.broken(), "certified");
}

#[test]
fn entries_served_past_every_seal_are_not_certified() {
    let (mut bench, _) = Bench::after_one("");
    bench.checker.served(NodeId(0), 1, &[bench.entry(2, 20)]);
    assert_eq!(bench.broken(), "certified");
}

#[test]
fn a_saved_reading_missing_from_the_log_is_not_durable() {
    let (mut bench, mut log) = Bench::after_one("");
    log.push(bench.entry(2, 20));
    bench.save(&log, 1000, 1400);
    assert_eq!(bench.broken(), "durable");
}

#[test]
fn answering_before_catching_up_is_not_durable() {
    let (mut bench, mut log) = Bench::after_one("");
    bench.checker.left(NodeId(3), ms(900));
    log.push(bench.entry(2, 20));
    bench.save(&log, 1000, 1400);
    bench.checker.returned(NodeId(3), ms(2000), true);
    bench.serve(&NODES[3..], 2100, &log[..1]);
    bench.serve(&NODES, 2200, &log);
    assert_eq!(bench.broken(), "durable");
}

/// An overworked drill got to answers up to 18 s late, and took them for the restarted node's.
#[test]
fn a_short_answer_after_a_restart_is_held_against_the_new_process_only_if_it_gave_it() {
    for (process, is_durable) in [(0, true), (1, false)] {
        let (mut bench, log) = Bench::after_restart();
        bench.answer(process, 2000, &log[..1]);
        bench.answer(1, 2200, &log);
        assert_eq!(bench.report().promises.durable, is_durable);
    }
}

#[test]
fn an_old_answer_that_is_dated_after_the_restart_but_queued_before_it_is_still_old() {
    let mut bench = Bench::new("");
    let log = [bench.entry(1, 10)];
    bench.checker.left(NodeId(3), ms(100));
    bench.save(&log, 0, 400);
    bench.answer(0, 2001, &[]);
    bench.restart(1, 2000);
    bench.serve(&NODES, 2200, &log);
    assert!(bench.report().passed);
}

#[test]
fn a_late_answer_of_the_old_process_shows_what_the_new_one_has_lost() {
    for order in [[0, 1], [1, 0]] {
        let (mut bench, mut log) = Bench::after_restart();
        log.push(bench.entry(3, 30));
        for process in order {
            bench.answer(process, 2100, &log[..3 - process as usize]);
        }
        bench.serve(&NODES, 2200, &log);
        assert_eq!(bench.broken(), "durable");
    }
}

#[test]
fn a_short_answer_counts_even_if_its_process_has_been_replaced_since() {
    for (size, is_durable) in [(0, false), (1, false), (2, true)] {
        let (mut bench, log) = Bench::after_restart();
        bench.checker.left(NodeId(3), ms(3000));
        bench.restart(2, 4000);
        bench.answer(2, 4100, &log);
        bench.answer(1, 4200, &log[..size]);
        assert_eq!(bench.report().promises.durable, is_durable, "{size} entries");
    }
}

#[test]
fn only_the_new_process_can_end_the_catch_up_and_its_waits_count_from_then() {
    let (mut bench, mut log) = Bench::after_restart();
    bench.answer(0, 2100, &log);
    assert!(!bench.checker.is_settled());
    bench.answer(1, 5000, &log);
    bench.answer(0, 5100, &log[..1]);
    log.push(bench.entry(3, 30));
    bench.save(&log, 6000, 6400);
    bench.serve(&NODES[..3], 6400, &log);
    bench.answer(1, 8000, &log);
    let report = bench.report();
    assert!(report.passed, "{report}");
    assert_eq!((report.catch_up_s_max, report.seen_ms.max), (Some(3.0), 2000));
}

#[test]
fn a_fork_between_two_machines_is_seen() {
    let records = [(&NODES[..2], 10), (&NODES[2..], 11)].map(|(nodes, value)| {
        let mut bench = Bench::of(nodes, "");
        bench.serve(nodes, 500, &[bench.entry(1, value)]);
        bench.checker.finish()
    });
    assert!(!judge(&Bench::new("").scenario, &records).promises.one_order);
}

#[test]
fn two_payloads_for_a_number_break_the_order_too() {
    let (mut bench, _) = Bench::after_one("");
    bench.checker.served(NodeId(2), 0, &[bench.entry(1, 11)]);
    assert_eq!(bench.broken(), "one_order one_payload");
}

#[test]
fn a_skipped_number_breaks_the_sensors_order() {
    let (mut bench, mut log) = Bench::after_one("");
    log.push(bench.entry(3, 30));
    bench.serve(&NODES, 900, &log);
    assert_eq!(bench.broken(), "sensor_order");
}

#[test]
fn a_pack_over_a_logged_number_breaks_the_sensors_order() {
    let (mut bench, mut log) = Bench::after_one("");
    let readings = (1..=3).flat_map(|number| bench.entry(number, 30).reading(number));
    let pack = tidewatch_proof::Pack::of_first(&Vec::from_iter(readings)).unwrap();
    log.push(bench.valley.sensors[0].sign(&bench.valley.roster.params().network, &pack).unwrap());
    bench.serve(&NODES, 900, &log);
    assert_eq!(bench.broken(), "one_payload sensor_order");
}

#[test]
fn a_sealed_forgery_is_still_a_forgery() {
    let (mut bench, mut log) = Bench::after_one("");
    log.push(Entry::new(&bench.entry(2, 20).payloads().next().unwrap(), log[0].signature()).unwrap());
    bench.serve(&NODES, 900, &log);
    assert_eq!(bench.broken(), "no_forgery");
}

#[test]
fn a_late_reading_is_untimely_unless_excused() {
    assert_eq!(Bench::after_one("[expect]\np99_ms = 450").0.broken(), "timely");
    assert!(Bench::after_one("[expect]\np99_ms = 450\nexcuse = [[0, 1]]").0.report().passed);
}

#[test]
fn a_stall_or_a_cost_over_its_limit_fails_the_drill() {
    assert_eq!(Bench::after_one("[expect]\nstall_ms = 399").0.broken(), "timely");
    for key in ["cpu_ms_per_s", "disk_kb_per_s"] {
        for (limit, passes) in [(49, false), (50, true)] {
            let (mut bench, _) = Bench::after_one(&format!("[expect]\n{key} = {limit}"));
            let usage = Usage { up: ms(1000), cpu: ms(50), disk_bytes: 50_000, ..Usage::default() };
            bench.checker.usage(NodeId(0), ms(1000), usage);
            assert_eq!(bench.report().passed, passes, "{key} = {limit}");
        }
    }
}

#[test]
fn an_excused_reading_must_still_be_saved() {
    let (mut bench, _) = Bench::after_one("[expect]\nexcuse = [[1, 5]]");
    bench.checker.signed(ms(2000), &bench.entry(2, 20));
    assert_eq!(bench.broken(), "timely");
}

#[test]
fn catch_up_is_timed_from_the_return_and_left_out_of_the_wait_to_be_seen() {
    let (mut bench, mut log) = Bench::after_one("[expect]\nexcuse = [[11, 12]]");
    bench.checker.left(NodeId(3), ms(1100));
    log.push(bench.entry(2, 20));
    bench.save(&log, 1000, 1400);
    bench.serve(&NODES[..3], 1400, &log);
    bench.checker.returned(NodeId(3), ms(10_000), false);
    bench.serve(&NODES[3..], 10_100, &log[..1]);
    bench.serve(&NODES[3..], 14_000, &log);
    let report = bench.report();
    assert_eq!((report.catch_up_s_max, report.seen_ms.max), (Some(3.0), 500));
}

#[test]
fn an_event_that_never_fired_or_a_missing_record_fails_the_drill() {
    assert_eq!(Bench::after_one("[[event]]\nat = 1\ndo = 'kill'\nnodes = 1").0.broken(), "");
    let mut half = Bench::of(&NODES[..2], "");
    let log = [half.entry(1, 10)];
    half.save(&log, 0, 400);
    half.serve(&NODES[..2], 500, &log);
    assert_eq!(half.broken(), "");
}

#[test]
fn a_last_number_must_cover_what_was_saved_before_it_was_asked_for() {
    let told = |asked, number| {
        let (mut bench, _) = Bench::after_one("");
        bench.checker.told_last(ms(asked), SensorId(0), number);
        bench
    };
    assert!(told(400, 0).report().passed && told(401, 1).report().passed);
    assert_eq!(told(401, 0).broken(), "durable");
}
