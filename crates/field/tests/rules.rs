//! Rules, and the alerts and exports made from a log.

use tidewatch_field::cap;
use tidewatch_field::export::{Format, Logged};
use tidewatch_field::rules::{Alert, EVIDENCE_MAX, Memory, Rules};
use tidewatch_proof::{Entry, Gap, Head, Payload, Reading, Receipt, SensorId, Valley};

const EXAMPLE: &str = include_str!("../../../examples/rules.toml");

struct Log {
    valley: Valley,
    rules: Rules,
    memory: Memory,
    entries: Vec<Entry>,
}

fn valley() -> Valley {
    // The pace is part of the network's id, which the stored alerts show, so it must not follow the default.
    let adjust = |file: &mut tidewatch_proof::RosterFile| {
        (file.sensors[4].name, file.pace_ms) = ("Mill, \"upper\"".into(), 39);
    };
    Valley::with([1; 32], 4, 8, adjust).expect("a sound valley")
}

fn one_rule(keys: &str) -> String {
    format!("sender = 'a@b'\n[[rule]]\nname = 'r'\n{}", keys.replace("; ", "\n"))
}

impl Log {
    fn new(keys: &str) -> Self {
        let valley = valley();
        let rules = Rules::from_toml(&one_rule(keys), &valley.roster).expect("a sound rule");
        Self { valley, rules, memory: Memory::default(), entries: Vec::new() }
    }

    /// Appends a reading. The memory goes through its stored form each time, as if the follower restarted.
    fn read(&mut self, sensor: u32, seconds: u64, values: &str) -> Option<Alert> {
        let measurements = values.split(' ').map(|value| value.parse().expect("a measurement")).collect();
        let index = self.entries.len() as u64;
        let time_ms = seconds.saturating_mul(1000);
        let reading = Reading { sensor: SensorId(sensor), number: index + 1, time_ms, measurements };
        let entry = Entry::new(&Payload::Reading(reading), [0; 64]).expect("a reading");
        self.memory = borsh::from_slice(&self.stored()).expect("what was just stored");
        let alert = self.rules.apply(&mut self.memory, index, &entry).pop();
        self.entries.push(entry);
        alert
    }

    fn stored(&self) -> Vec<u8> {
        borsh::to_vec(&self.memory).expect("writing to memory")
    }

    /// `!` for an alert, `o` for an all-clear and `.` for neither, for each reading.
    fn story(&mut self, readings: &[(u32, u64, &str)]) -> String {
        let mark =
            |alert: Option<Alert>| alert.map_or('.', |alert| if alert.clears.is_some() { 'o' } else { '!' });
        readings.iter().map(|(sensor, seconds, values)| mark(self.read(*sensor, *seconds, values))).collect()
    }
}

#[test]
fn a_threshold_is_exact_and_ripples_raise_one_alert() {
    let levels =
        ["2.5", "2500e-3", "2.500001", "2.4", "2.6", "2.3", "2.4", "3"].map(|v| format!("level={v}"));
    let readings: Vec<_> = levels.iter().map(|level| (0, 0, level.as_str())).collect();
    assert_eq!(Log::new("kind = 'level'; above = 2.5; clear = 2.3").story(&readings), "..!..o.!");
}

#[test]
fn a_rule_sees_only_its_gauges_and_its_kind() {
    let mut log = Log::new("gauges = ['gauge-1', 'gauge-2']; kind = 'level'; above = 1");
    let readings =
        [(0, 0, "level=9"), (1, 0, "rain=9"), (1, 0, "rain=0 level=9"), (2, 0, "level=9"), (1, 0, "rain=0")];
    assert_eq!(log.story(&readings), "..!!.");
}

#[test]
fn a_rise_counts_only_within_its_window() {
    let mut log = Log::new("kind = 'level'; take = 'rise'; window = '10m'; above = 0.5");
    assert_eq!(log.story(&[(0, 0, "level=1"), (0, 500, "level=1.4"), (0, 1000, "level=1.8")]), "...");
    let alert = log.read(0, 1050, "level=2").unwrap();
    assert_eq!((alert.evidence, alert.gauges[0].1.to_string()), (vec![3, 1], "0.6".into()));
    assert_eq!(log.story(&[(0, 1200, "level=2")]), "o");
}

#[test]
fn rain_adds_up_and_drains_away() {
    let mut log = Log::new("kind = 'rain'; take = 'sum'; window = '1h'; above = 0.3");
    // In floating point these three would already be above 0.3.
    let readings = [(0, 0, "rain=0.1"), (0, 600, "rain=0.1"), (0, 700, "rain=0"), (0, 1200, "rain=0.1")];
    assert_eq!(log.story(&readings), "....");
    assert_eq!(log.read(0, 3500, "rain=0.1").unwrap().evidence, [4, 0, 1, 3]);
    assert_eq!(log.story(&[(0, 3600, "rain=0"), (0, 3700, "rain=0")]), ".o");
}

#[test]
fn one_gauge_cannot_speak_for_two() {
    let mut log =
        Log::new("gauges = ['gauge-0', 'gauge-1', 'gauge-2']; agree = 2; kind = 'level'; above = 1");
    let (high, low) = ("level=2", "level=0");
    assert_eq!(log.story(&[(0, 0, high), (0, 0, high), (0, 0, low), (1, 0, high), (3, 0, high)]), ".....");
    let alert = log.read(0, 0, high).unwrap();
    assert_eq!((alert.evidence, alert.gauges.len()), (vec![5, 3], 2));
    assert_eq!(log.story(&[(2, 0, high), (0, 0, low)]), "..");
    assert_eq!(log.read(1, 0, low).unwrap().clears, Some(alert.at));
}

#[test]
fn a_wild_gauge_neither_overflows_nor_freezes_a_window() {
    let mut log = Log::new("kind = 'level'; take = 'rise'; window = '1m'; above = 1");
    let wild = [
        (0, u64::MAX, "level=-2147483648e127"),
        (0, u64::MAX, "level=2147483647e127"),
        (0, 0, "level=1e-128"),
    ];
    assert_eq!(log.story(&wild), ".!o");
    assert_eq!(log.story(&[(0, 100, "level=2"), (0, 90, "level=2.5"), (0, 110, "level=3.5")]), "..!");
}

#[test]
fn a_flapping_gauge_stays_raised_until_it_settles_and_is_forgiven_in_time() {
    let mut log = Log::new("kind = 'level'; above = 1; forget_after = 100");
    let mut tell = |sensor, levels: &str| {
        let readings = levels.chars().map(|c| (sensor, 0, if c == '^' { "level=2" } else { "level=0" }));
        log.story(&readings.collect::<Vec<_>>())
    };
    assert_eq!(tell(0, "^_^_^_^_^_^_^__^___^____"), "!o!o!o!.......o!.......o");
    assert_eq!(tell(1, "^_"), "!o", "another gauge is not damped");
    tell(0, &"_".repeat(300));
    assert_eq!(tell(0, "^_"), "!o");
}

/// The thief forges the time, and clears the moment that the damping lets it.
#[test]
fn no_way_of_flapping_gets_many_alerts_out_of_a_rule() {
    for rule in ["take = 'rise'; window = '15m'", "take = 'sum'; window = '1s'", "agree = 1", "clear = 0"] {
        for step_s in [0, 2, 100_000] {
            let mut log = Log::new(&format!("kind = 'level'; above = 0.5; {rule}"));
            let (mut is_raised, mut count) = (false, 0);
            for reading in 0..20_000 {
                let level = if is_raised || reading == 0 { "level=0" } else { "level=1" };
                if let Some(alert) = log.read(0, reading * step_s, level) {
                    (is_raised, count) = (alert.clears.is_none(), count + 1);
                }
            }
            assert!(count <= 40, "{count} alerts and all-clears from {rule}, {step_s} s apart");
        }
    }
}

#[test]
fn damping_neither_hides_an_alert_nor_makes_one_up() {
    for agree in [None, Some(1), Some(2), Some(3)] {
        let key = agree.map(|agree| format!("agree = {agree}")).unwrap_or_default();
        let mut log = Log::new(&format!("kind = 'level'; above = 2; clear = 1; forget_after = 20; {key}"));
        let (mut high, mut raised, mut damped) = ([false; 3], [false; 3], 0);
        for step in 0..5_000u32 {
            let [sensor, level, ..] = *blake3::hash(&step.to_le_bytes()).as_bytes();
            let (sensor, level) = (usize::from(sensor % 3), level % 4);
            high[sensor] = level > 2 || high[sensor] && level > 1;
            let holds = agree.map_or(high[sensor], |agree| high.iter().filter(|it| **it).count() >= agree);
            let raised = &mut raised[if agree.is_some() { 0 } else { sensor }];
            if let Some(alert) = log.read(sensor as u32, 0, &format!("level={level}")) {
                assert_eq!((alert.clears.is_none(), *raised), (holds, !holds), "{agree:?} at {step}");
                *raised = holds;
            }
            assert!(*raised || !holds, "{agree:?}: a false all-clear stands at {step}");
            damped += u32::from(*raised && !holds);
        }
        assert!(damped > 0, "{agree:?}: nothing was damped, so nothing was tested");
    }
}

#[test]
fn memory_and_evidence_are_bounded() {
    let mut log = Log::new("agree = 3; kind = 'rain'; take = 'sum'; window = '1m'; above = 550");
    let alerts: Vec<_> =
        (0..6000).filter_map(|step| log.read(step % 3, u64::from(step / 30), "rain=1")).collect();
    assert_eq!((alerts.len(), alerts[0].evidence.len()), (1, EVIDENCE_MAX));
    assert!(log.stored().len() < 12_000, "{} bytes", log.stored().len());
}

#[test]
fn an_unsound_file_is_refused_with_the_reason() {
    let roster = valley().roster;
    assert_eq!(Rules::from_toml(EXAMPLE, &roster).unwrap().rules.len(), 4);
    for (keys, reason) in [
        ("kind = 'depth'; above = 1", "`depth` is not a kind"),
        ("kind = 'level'; above = nan", "out of range"),
        ("kind = 'level'; above = 1; clear = 2", "`clear` must not be higher"),
        ("kind = 'level'; above = 1; abvoe = 2", "unknown field `abvoe`"),
        ("kind = 'level'; above = 1; forget_after = 0", "nonzero"),
        ("kind = 'level'; above = 1; take = 'rise'", "needs a `window`"),
        ("kind = 'level'; above = 1; window = '1m'", "a `window` needs"),
        ("kind = 'level'; above = 1; gauges = ['nile']", "called `nile`"),
        ("kind = 'level'; above = 1; gauges = ['gauge-1', 'gauge-1']; agree = 2", "listed twice"),
        ("kind = 'level'; above = 1; gauges = ['gauge-1']; agree = 2", "2 cannot agree"),
        ("kind = 'level'; above = 1; [[rule]]; name = 'r'; kind = 'rain'; above = 1", "another rule"),
        ("kind = 'level'; above = 1; [[rule]]; name = '../x'; kind = 'rain'; above = 1", "a name is"),
    ] {
        let error = Rules::from_toml(&one_rule(keys), &roster).unwrap_err().to_string();
        assert!(error.contains(reason), "{keys}: {error}");
    }
}

#[test]
fn alerts_are_cap_and_carry_their_receipts() {
    let mut log = Log::new(
        "kind = 'level'; above = 2.5; headline = 'Ford <closed> & flooded'; instruction = 'Go round'",
    );
    let raised = log.read(0, 1_800_000_000, "level=2.61").unwrap();
    let cleared = log.read(0, 1_800_000_060, "level=2.2").unwrap();
    let entry = log.entries[0].clone();
    let seal = log.valley.seal(Head { round: 1, size: 1, root: entry.leaf() });
    let receipts = [Receipt { entry, index: 0, path: Vec::new(), seal }];
    let write = |alert| cap::message(&log.valley.roster, &log.rules, alert, &receipts).xml;
    assert_eq!(cap::Received::parse(&write(&raised)).unwrap().receipts, receipts);
    assert!(cap::Received::parse("<alert><info/></alert>").is_err());
    // Both files were checked against the schema that OASIS publishes.
    assert_eq!(write(&raised), include_str!("cap/raised.xml"));
    assert_eq!(write(&cleared), include_str!("cap/cleared.xml"));
}

#[test]
fn every_export_carries_the_index_and_survives_odd_names() {
    let mut log = Log::new("kind = 'level'; above = 9");
    log.read(4, 1_800_000_000, "level=1.250 kind200=-3");
    let gap = Entry::new(&Payload::Gap(Gap { sensor: SensorId(0), from: 2, to: 5 }), [0; 64]).unwrap();
    let export = |format: Format| {
        let mut out = Vec::new();
        format.write_header(&mut out).unwrap();
        for (index, entry) in (70..).zip([&log.entries[0], &gap]) {
            format.write(&mut out, Logged { roster: &log.valley.roster, index, entry }).unwrap();
        }
        String::from_utf8(out).unwrap()
    };
    let all = [Format::Text, Format::Json, Format::Csv, Format::Senml].map(export).join("\n");
    assert_eq!(all, include_str!("exports.txt"));
}
