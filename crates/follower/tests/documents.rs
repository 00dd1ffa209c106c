//! CAP documents, and what `verify` makes of true ones, rewritten ones and an earlier release's.

#[path = "../../rules/tests/disorder/world.rs"]
mod world;

use std::collections::BTreeSet;
use std::sync::LazyLock;

use tidewatch_follower::cap::{Draft, INHERITED, Received, Sealing};
use tidewatch_follower::recheck::Support::{Whole, Wording};
use tidewatch_follower::recheck::{Case, Replay, Support};
use tidewatch_proof::{
    Entry, Extract, Gap, Head, LogTime, Mark, Pack, Payload, Reading, Receipt, RosterFile, Seal, SensorId,
    Valley,
};
use tidewatch_rules::dating::Stretch;
use tidewatch_rules::{Alert, Millionths, Moment, Record, Rules, Standing, VERSION, Watch};

use self::world::{Clock, Logger, Truth};

const LEVEL: &str = "kind = 'level'; above = 3";
const SUM: &str = "kind = 'rain'; take = 'sum'; window = '1h'; above = 30";
const START_SECONDS: u64 = 1_800_000_000;

/// The pace is part of the network's id, which the stored alerts show, so it must not follow the default.
static VALLEY: LazyLock<Valley> =
    LazyLock::new(|| Valley::with([1; 32], 4, 8, |file| file.pace_ms = 39).expect("a sound valley"));
static SEAL: LazyLock<Seal> = LazyLock::new(|| VALLEY.seal(Head { round: 1, size: 1, root: [0; 32] }));

/// A log under one rule, and its follower's documents.
struct Log {
    rules: Rules,
    watch: Watch,
    entries: Vec<Entry>,
    documents: Vec<Alert>,
    latest: u64,
}

impl Log {
    fn new(keys: &str) -> Self {
        let limit = if keys.contains("silent_after") { "" } else { "silent_after = '20m'" };
        Self::under(&format!("sender = 'a@b'\n[[rule]]\nname = 'r'\n{limit}\n{}", keys.replace("; ", "\n")))
    }

    fn under(file: &str) -> Self {
        let rules = Rules::from_toml(file, &VALLEY.roster).expect("a sound rule");
        Self {
            watch: Watch::new(rules.rules[0].clone(), 0),
            rules,
            entries: vec![],
            documents: vec![],
            latest: 0,
        }
    }

    /// Appends a round.
    fn append(&mut self, logged: LogTime, payload: Option<&Payload>) {
        self.documents.extend(self.watch.pass(logged));
        if let Some(payload) = payload {
            self.documents.extend(self.watch.take(Record {
                index: self.entries.len() as u64,
                logged,
                payload,
            }));
            self.entries.push(Entry::new(payload, [0; 64]).expect("an entry"));
        }
        self.entries
            .push(Mark { round: 1 + self.entries.len() as u64, time: logged, ..Mark::default() }.to_entry());
    }

    /// Appends a gauge's readings, each dated at a minute. The log's reading number `n` has the index `3 n`.
    fn read(mut self, sensor: u32, readings: &[(u64, f64)]) -> Self {
        for (minute, value) in readings {
            let measurements = vec![format!("{}={value}", self.watch.rule().kind).parse().expect("a value")];
            let (sensor, seconds) = (SensorId(sensor), START_SECONDS + 60 * minute);
            let reading = Reading { sensor, number: 1, time_ms: 1_000 * seconds, measurements };
            self.latest = self.latest.max(seconds) + 5;
            self.append(LogTime::from_bits(self.latest - 5), Some(&Payload::Reading(reading)));
            self.append(LogTime::from_bits(self.latest), None);
        }
        self
    }

    /// Puts an edit in force, under a stand-in that has not read the log again.
    fn edit(&mut self, keys: &str) -> (u64, Rules) {
        let (start, told) = (self.entries.len() as u64, self.watch.standing());
        self.rules = Self::new(keys).rules;
        self.watch = Watch::new(self.rules.rules[0].clone(), start);
        self.watch.take_over(told);
        (start, self.rules.clone())
    }

    fn receipt(&self, index: u64) -> Receipt {
        Receipt { entry: self.entries[index as usize].clone(), index, path: Vec::new(), seal: SEAL.clone() }
    }

    fn xml(&self, alert: &Alert) -> String {
        let draft = Draft::new(&VALLEY.roster, self.watch.rule(), alert.clone());
        let receipts = Vec::from_iter(draft.evidence.iter().map(|index| self.receipt(*index)));
        let mark = (draft.at.index..).map(|index| self.receipt(index)).find(|it| it.entry.is_mark());
        draft.message(&VALLEY.roster, &self.rules, &receipts, mark.as_ref()).xml
    }

    /// `None` if it is false.
    fn verdict(&self, xml: &str) -> Option<Support> {
        self.verdict_through(&[], xml)
    }

    /// The same if the log has had these versions of the rules.
    fn verdict_through(&self, versions: &[(u64, Rules)], xml: &str) -> Option<Support> {
        let received = Received::parse(xml).ok()?;
        let tipping = self.receipt(received.claim.at.index);
        let case = Case::new(&VALLEY.roster, &self.rules, &received, &tipping).ok()?;
        if case.alone().ok()? == Whole {
            return Some(Whole);
        }
        let mut replay = Replay::new(&[case], 0).through(versions);
        replay.take(self.entries[replay.start(&case) as usize..].to_vec(), true);
        replay.judge(&case).ok()
    }

    /// The verdicts on a document for one of its readings: if it says that it rests on an edit, and if it names the first index 0.
    fn verdicts(&self, number: u64, clears: Option<u64>, figure: i64) -> [Option<Support>; 2] {
        let reading = |number: u64| self.entries[3 * number as usize].readings().next().expect("a reading");
        let moment = |number| Moment::from_bits(3 * number, reading(number).time_ms);
        [Some((VERSION, INHERITED)), Some((VERSION, 0))].map(|origin| {
            let gauges = vec![(reading(number).sensor, Millionths(1_000_000 * figure))];
            let (at, clears) = (moment(number), Vec::from_iter(clears.map(moment)));
            let alert = Alert {
                gauge: None,
                at,
                clears,
                updates: Vec::new(),
                gauges,
                evidence: vec![at.index],
                from: None,
            };
            let draft = Draft { origin, ..Draft::new(&VALLEY.roster, self.watch.rule(), alert) };
            self.verdict(
                &draft
                    .message(
                        &VALLEY.roster,
                        &self.rules,
                        &[self.receipt(at.index)],
                        Some(&self.receipt(at.index + 1)),
                    )
                    .xml,
            )
        })
    }
}

fn ford() -> Log {
    let keys = "kind = 'level'; above = 2.5; headline = 'Ford <closed> & flooded'; instruction = 'Go round'";
    Log::new(keys).read(0, &[(0, 2.61), (1, 2.2)])
}

/// Both files are of 0.1.0, and were checked against the schema that OASIS publishes.
#[test]
fn a_document_of_the_first_release_gives_up_its_receipts_and_is_not_derived_again() {
    let log = ford();
    for (index, xml) in (0..).zip([include_str!("cap/raised.xml"), include_str!("cap/cleared.xml")]) {
        let Received { claim, receipts, .. } = Received::parse(xml).unwrap();
        assert!(claim.is_of_earlier_rules() && log.verdict(xml).is_none());
        assert_eq!((receipts.len(), claim.at.index, claim.clears.len() as u64), (1, index, index));
        // Today's has all its elements, in the same order.
        let names = |xml: &str| {
            Vec::from_iter(xml.split('<').filter_map(|it| Some(it.split_once('>')?.0.to_owned())))
        };
        let mut now = names(&log.xml(&log.documents[index as usize])).into_iter();
        assert!(names(xml).iter().all(|name| now.any(|it| it == *name)));
    }
}

#[test]
fn a_document_is_verified_in_any_layout_and_with_nothing_hidden_in_it() {
    let log = ford();
    let signed =
        |inside| format!("</info><Signature xmlns='http://www.w3.org/2000/09/xmldsig#'>{inside}</Signature>");
    for xml in log.documents.iter().map(|it| log.xml(it)) {
        let receipts = &xml[xml.find("<derefUri>").unwrap()..xml.find("</resource>").unwrap()];
        let prefixed =
            xml.replace('<', "<c:").replace("<c:/", "</c:").replace("<c:?", "<?").replace("xmlns", "xmlns:c");
        for same in [
            xml.lines().map(str::trim).collect(),
            xml.replace('\n', "\r\n").replace("W3si", "W3\n  si"),
            xml.replace("&lt;closed&gt; &amp;", "<![CDATA[<closed>]]>&#x20;&#38;"),
            xml.replace("<info>", "<!-- forwarded --><info>"),
            xml.replace("</info>", &signed("<SignatureValue Id='a'>AA==</SignatureValue>")),
            xml.replace(receipts, "<uri>https://aggregator.example/1</uri>"),
            prefixed,
        ] {
            assert_eq!((same != xml, log.verdict(&same)), (true, Some(Whole)), "{same}");
        }
        for other in [
            xml.replace("</info>", "<web>http://elsewhere.example</web></info>"),
            xml.replace("</info>", &signed("<headline>Run</headline>")),
            xml.replace("</alert>", "</alert><alert/>"),
            xml.replace("</alert>", "</alert>Run"),
            xml.replace("</alert>", ""),
            xml.replace("<area>", "Run<area>"),
            xml.replace("<area>", "<area note='Run'>"),
            xml.replace("<area>", "<area xmlns='urn:other'>"),
            xml.replace("<size>", "<uri>http://elsewhere.example</uri><size>"),
            xml.replace("Ford", "Fo<!-- -->rd"),
            xml.replace("<alert", "<!DOCTYPE alert []><alert"),
            xml.replace("Ford", &"<a>".repeat(100_000)),
            xml.replace(receipts, "").replace(" m)", "1 m)"),
        ] {
            assert_eq!(log.verdict(&other), None, "{other:.3000}");
        }
    }
}

#[test]
fn every_document_that_names_its_first_index_is_verified_and_no_true_one_is_refused() {
    let mut counts = [[0; 3]; 2];
    for seed in 0..60 {
        for clock in
            [Clock::Right, Clock::Coarse, Clock::SetBack, Clock::SetRight, Clock::MonthAhead, Clock::Wild]
        {
            let logger = [Logger::Once, Logger::History, Logger::Overlap][seed as usize % 3];
            let (terms, events) = world::world(seed, clock, logger);
            let (mut log, mut truth, mut held) = (Log::under(&terms.file()), Truth::default(), Vec::new());
            for (place, event) in events.iter().enumerate().take(300) {
                if place % 47 == 23 {
                    let new = Watch::new(log.rules.rules[0].clone(), log.entries.len() as u64);
                    let told = std::mem::replace(&mut log.watch, new).standing();
                    log.watch.take_over(told);
                }
                log.append(event.time(0), Some(&event.payload()));
                held.push(truth.take(&terms, event));
            }
            let is_true = |it: &Alert| held[it.at.index as usize / 2] != it.is_all_clear();
            for document in log.documents.iter().filter(|it| it.from.is_some() || is_true(it)) {
                let verdict = log.verdict(&log.xml(document));
                counts[usize::from(document.from.is_some())][verdict.map_or(2, |it| it as usize)] += 1;
            }
        }
    }
    assert!(
        matches!(counts, [[(50..), _, 0], [(500..), 0, 0]]),
        "verified, unverified and false: {counts:?}"
    );
}

#[test]
fn a_false_document_in_an_orderly_log_is_refused_whatever_it_names() {
    let log = Log::new(LEVEL).read(0, &[(0, 4.0), (1, 5.0), (2, 1.0), (3, 1.0)]).read(1, &[(4, 1.0)]);
    assert_eq!(log.verdicts(2, Some(0), 1), [Some(Whole); 2]);
    assert_eq!(log.verdicts(1, Some(0), 5), [None; 2], "the river is high");
    assert_eq!(log.verdicts(2, Some(0), 2), [None; 2], "the figure is wrong");
    assert_eq!(log.verdicts(4, Some(0), 1), [None; 2], "the alert is another gauge's");
    assert_eq!(log.verdicts(2, Some(3), 1), [None; 2], "the alert is later");
    assert_eq!(log.verdicts(3, Some(1), 1), [Some(Wording), None], "the rule may have been edited");
    assert_eq!(log.verdicts(2, Some(1), 1), [Some(Wording), None], "its threshold may have been 4.5");

    let log = Log::new(&format!("{LEVEL}; hold = '10m'")).read(0, &[(0, 4.0), (1, 1.0)]);
    assert_eq!(log.verdicts(1, Some(0), 1), [None; 2], "the hold has not passed");
    let log = Log::new(SUM).read(0, &[(0, 0.0), (1, 31.0)]);
    assert_eq!([log.verdicts(0, None, 31), log.verdicts(1, None, 36)], [[None; 2]; 2]);
    assert_eq!(log.verdicts(1, None, 31), [Some(Whole); 2]);
}

#[test]
fn an_inherited_document_that_rests_on_copies_is_never_verified() {
    let log = Log::new(SUM).read(0, &[(0, 12.0), (10, 0.0), (0, 12.0), (10, 0.0), (20, 12.0)]);
    assert_eq!(log.verdicts(4, None, 36), [Some(Wording), None]);
    // A follower that had forgotten the flood's later date.
    let log = Log::new(LEVEL).read(0, &[(10, 4.0), (100, 4.0), (20, 1.0)]);
    assert_eq!(log.verdicts(2, Some(0), 1), [Some(Wording), None]);
    // The low reading is a copy, or else it was held back.
    for minute in [40, 30] {
        let log = Log::new(LEVEL).read(0, &[(40, 1.0), (100, 4.0), (minute, 1.0)]);
        assert_eq!(log.verdicts(2, Some(1), 1), [None; 2]);
    }
}

#[test]
fn an_inherited_all_clear_is_not_belied_by_another_gauges_clock() {
    let log = Log::new(&format!("{LEVEL}; agree = 2")).read(0, &[(10, 4.0), (100, 4.0)]);
    let log = log.read(1, &[(90, 4.0)]).read(0, &[(20, 1.0)]);
    assert_eq!(log.verdicts(3, Some(2), 1), [Some(Wording), None]);
}

#[test]
fn a_document_has_an_expiry_and_the_shape_of_its_gauges_or_of_its_rule() {
    let place = |file: &mut RosterFile| {
        for (gauge, step) in file.sensors.iter_mut().skip(1).zip(0..) {
            (gauge.latitude, gauge.longitude) = (Some(51.0 + f64::from(step) / 100.0), Some(-2.5));
        }
    };
    let (roster, log) = (Valley::with([1; 32], 4, 102, place).unwrap().roster, ford());
    let two = "gauges = { gauge-0 = 0, gauge-1 = 1, gauge-2 = 2 }\nagree = 2\nradius_km = 0.5";
    let (around, drawn) = (
        "<polygon>50.98198,-2.53604 50.98198,-2.46396 52.01802,-2.46396 52.01802,-2.53604 50.98198,-2.53604</polygon>",
        "<polygon>1.00000,2.00000 3.00000,4.00000 5.00000,2.00000 1.00000,2.00000</polygon>",
    );
    for (keys, gauge, shape) in [
        ("", Some(0), ""),
        ("", Some(2), "<circle>51.01000,-2.50000 2</circle>"),
        (two, None, "<circle>51.00000,-2.50000 0.5</circle><circle>51.01000,-2.50000 0.5</circle>"),
        ("agree = 2", None, around),
        ("polygon = [[1, 2], [3, 4], [5, 2]]", Some(2), drawn),
    ] {
        let file = format!("sender = 'a@b'\n[[rule]]\nname = 'r'\nkind = 'level'\nabove = 1\n{keys}");
        let rules = Rules::from_toml(&file, &roster).unwrap();
        let alert = Alert { gauge: gauge.map(SensorId), ..log.documents[0].clone() };
        let xml = Draft::new(&roster, &rules.rules[0], alert)
            .message(&roster, &rules, &[log.receipt(0)], Some(&log.receipt(1)))
            .xml;
        let xml = String::from_iter(xml.lines().map(str::trim));
        assert!(xml.contains(&format!("</areaDesc>{shape}</area>")), "{xml}");
        assert!(xml.contains("</certainty><expires>2027-01-18T08:00:00-00:00</expires><headline>"), "{xml}");
    }
}

#[test]
fn a_node_cannot_hasten_an_all_clear_by_opening_an_extract_with_an_old_time() {
    let mut log = Log::new(LEVEL).read(0, &[(0, 4.0)]);
    let low = Log::new(LEVEL).read(0, &[(1, 1.0)]).entries[0].payloads().next();
    log.append(LogTime::from_bits(START_SECONDS + 60), low.as_ref());
    let extract = Extract { from: 5, time_before: LogTime::from_bits(START_SECONDS), entries: Vec::new() };
    assert!(Stretch::all_in(extract).iter().all(|stretch| stretch.run(&mut log.watch, 0).is_empty()));
    assert!(log.watch.is_pending(3));
}

fn expiry(xml: &str) -> &str {
    xml.split_once("<expires>").map_or("never", |(_, rest)| &rest[..19])
}

#[test]
fn an_alert_of_a_long_silence_has_not_expired_when_it_is_raised() {
    let mut log =
        Log::new("kind = 'level'; take = 'silence'; above = 4; silent_after = '24h'").read(0, &[(0, 1.0)]);
    (1..=97 * 60).for_each(|minute| log.append(LogTime::from_bits(START_SECONDS + 60 * minute), None));
    let xml = log.xml(&log.documents[0]);
    assert_eq!((expiry(&xml), log.verdict(&xml)), ("2027-01-23T08:00:20", Some(Whole)));
}

#[test]
fn a_silence_that_an_edit_makes_longer_has_no_second_alert() {
    let wait = |log: &mut Log, minutes: std::ops::Range<u64>| {
        (12 * minutes.start..12 * minutes.end)
            .for_each(|step| log.append(LogTime::from_bits(START_SECONDS + 5 * step), None));
    };
    let [mut before, mut after] = [2, 5].map(|above| {
        Log::new(&format!("kind = 'level'; take = 'silence'; above = {above}; silent_after = '1m'"))
            .read(0, &[(0, 1.0)])
    });
    wait(&mut before, 1..4);
    wait(&mut after, 1..4);
    assert_eq!((before.documents.len(), after.documents.len()), (1, 0));
    after.watch.take_over(before.watch.standing());
    wait(&mut after, 4..10);
    assert_eq!(after.documents, []);
    assert!(after.watch.standing().high.contains_key(&SensorId(0)));
    assert_eq!(after.read(0, &[(10, 1.0)]).documents[0].clears, [before.documents[0].at]);
}

#[test]
fn an_alert_from_a_clock_that_is_days_behind_has_not_expired_when_it_is_raised() {
    let log = Log::new(LEVEL).read(1, &[(7 * 24 * 60, 1.0)]).read(0, &[(0, 4.0)]);
    let xml = log.xml(&log.documents[0]);
    assert_eq!((expiry(&xml), log.verdict(&xml)), ("2027-01-25T08:00:05", Some(Whole)));
    assert_eq!(log.verdict(&xml.replace("<expires>2027", "<expires>2028")), None);
}

#[test]
fn an_alert_that_was_saved_after_an_outage_of_days_lasts_from_the_first_mark_that_dates_it_and_no_other() {
    let mut log = Log::new(LEVEL).read(0, &[(0, 4.0)]);
    let (round, mut previous) = (log.entries[1].number(), Some(2));
    for days in [4, 5] {
        let time = LogTime::from_bits(START_SECONDS + 86_400 * days);
        log.entries
            .push(Mark { round: round + days, dated: round, time, previous, ..Mark::default() }.to_entry());
        previous = Some(log.entries.len() as u64 - 1);
    }
    let draft = Draft::new(&VALLEY.roster, log.watch.rule(), log.documents[0].clone());
    let sealing = |indices: [u64; 2]| Sealing(indices.map(|index| log.receipt(index)));
    let xml = |indices| {
        let (mark, sealing) = (log.receipt(1), sealing(indices));
        draft.message_sealed(&VALLEY.roster, &log.rules, &[log.receipt(0)], (Some(&mark), Some(&sealing))).xml
    };
    let true_one = xml([2, 3]);
    assert_eq!((expiry(&true_one), log.verdict(&true_one)), ("2027-01-22T08:00:00", Some(Whole)));
    for others in [[3, 4], [2, 4]] {
        assert_eq!(xml(others), log.xml(&log.documents[0]));
        let [own, other] = [[2, 3], others].map(|it| serde_json::to_string(&sealing(it)).unwrap());
        let forged = true_one.replace(&own, &other);
        assert_ne!(forged, true_one);
        assert_eq!(log.verdict(&forged.replace("<expires>2027-01-22", "<expires>2027-01-23")), None);
    }
}

/// A log with one round of a gauge's readings, a minute apart.
fn backlog(keys: &str, values: &[u8], packs: bool) -> Log {
    let (mut log, now) = (Log::new(keys), START_SECONDS + 60 * values.len() as u64);
    let reading = |(value, number): (&u8, u64)| {
        let measurements = vec![format!("{}={value}", log.watch.rule().kind).parse().expect("a value")];
        Reading { sensor: SensorId(0), number, time_ms: 1_000 * (START_SECONDS + 60 * number), measurements }
    };
    let mut readings = Vec::from_iter(values.iter().zip(1..).map(reading));
    while !readings.is_empty() {
        let entry = match Pack::of_first(&readings).filter(|_| packs) {
            Some(pack) => Entry::new(&pack, [0; 64]),
            None => Entry::new(&Payload::Reading(readings[0].clone()), [0; 64]),
        };
        let (entry, index) = (entry.expect("an entry"), log.entries.len() as u64);
        for payload in readings.drain(..entry.reading_count()).map(Payload::Reading) {
            log.documents.extend(log.watch.take(Record {
                index,
                logged: LogTime::from_bits(now),
                payload: &payload,
            }));
        }
        log.entries.push(entry);
    }
    log.append(LogTime::from_bits(now), None);
    log.append(LogTime::from_bits(now + 5), None);
    log
}

#[test]
fn each_flood_in_a_pack_has_the_documents_that_it_would_have_unpacked() {
    let values = [[0; 12].as_slice(), &[40, 41]].concat().repeat(5);
    for keys in [LEVEL, "kind = 'rain'; take = 'sum'; window = '5m'; above = 50"] {
        let [alone, packed] = [false, true].map(|packs| backlog(keys, &values, packs));
        let said =
            |log: &Log| Vec::from_iter(log.documents.iter().map(|it| (it.at.time_ms, it.gauges.clone())));
        assert!(packed.entries.len() == 4 && packed.documents.len() == 9, "{keys}: {:?}", packed.documents);
        assert_eq!(said(&packed), said(&alone));
        let documents = Vec::from_iter(packed.documents.iter().map(|it| packed.xml(it)));
        let identifiers = BTreeSet::from_iter(documents.iter().map(|xml| xml.split("identifier>").nth(1)));
        assert_eq!(identifiers.len(), documents.len());
        for xml in &documents {
            assert_eq!(packed.verdict(xml), Some(Whole), "{xml}");
        }
        assert_eq!(packed.verdict(&documents[0].replace("-0.1", "-0.2")), None);
    }
}

#[test]
fn names_that_xml_cannot_hold_leave_a_document_well_formed() {
    let valley = Valley::with([1; 32], 4, 8, |file| {
        (file.name, file.sensors[0].name) = ("vale\u{ffff}\u{1}".into(), "\u{fffe}weir".into());
    });
    let (roster, log) = (valley.unwrap().roster, ford());
    let draft = Draft::new(&roster, log.watch.rule(), log.documents[0].clone());
    let xml = draft.message(&roster, &log.rules, &[log.receipt(0)], Some(&log.receipt(1))).xml;
    assert!(xml.contains(">vale\u{fffd}\u{fffd}<") && xml.contains("at \u{fffd}weir"), "{xml}");
    let (received, tipping) = (Received::parse(&xml).unwrap(), log.receipt(0));
    assert_eq!(Case::new(&roster, &log.rules, &received, &tipping).unwrap().alone(), Ok(Whole));
}

#[test]
fn an_agreement_with_a_gauge_that_kept_another_figure_through_an_edit_is_not_called_false() {
    let mut log = Log::new(&format!("{LEVEL}; agree = 2")).read(0, &[(0, 4.0), (1, 5.0)]);
    let mut told = log.watch.standing();
    told.high.values_mut().for_each(|it| it.figure = Millionths(5_000_000));
    log.watch = Watch::new(log.rules.rules[0].clone(), log.entries.len() as u64);
    log.watch.take_over(told);
    log = log.read(1, &[(2, 4.0)]);
    assert_eq!(log.verdict(&log.xml(&log.documents[0])), Some(Wording));
}

#[test]
fn the_all_clear_of_an_agreement_that_has_lost_the_gauge_which_tipped_it_is_not_called_false() {
    let pair = |other| format!("{LEVEL}; agree = 2; gauges = {{ gauge-0 = 0, gauge-{other} = {other} }}");
    let mut log = Log::new(&pair(1)).read(0, &[(0, 4.0)]).read(1, &[(0, 4.0)]);
    let (told, Log { rules, .. }) = (log.watch.standing(), Log::new(&pair(2)));
    (log.watch, log.rules) = (Watch::new(rules.rules[0].clone(), 0), rules);
    log.watch.take_over(Standing { raised: told.raised, ..Standing::default() });
    log = log.read(0, &[(1, 1.0)]);
    assert_eq!(log.verdict(&log.xml(&log.documents[1])), Some(Wording));
}

/// Its clock stays a day ahead, so it falls before it is known to be low.
#[test]
fn a_further_flood_is_an_update_that_names_the_alert_and_is_stored_and_verified_with_that() {
    let mut log = Log::new(LEVEL);
    for (minute, level) in (0..).zip([4, 1, 1, 5]) {
        let (measurements, seconds) =
            (vec![format!("level={level}").parse().unwrap()], START_SECONDS + 60 * minute);
        let reading =
            Reading { sensor: SensorId(0), number: 1, time_ms: 1_000 * (seconds + 86_400), measurements };
        log.append(LogTime::from_bits(seconds), Some(&Payload::Reading(reading)));
    }
    let [first, further] = [0, 1].map(|nth| log.xml(&log.documents[nth]));
    let identifier = &first[first.find("tidewatch-").unwrap()..first.find("</identifier>").unwrap()];
    assert!(first.contains("<msgType>Alert<") && further.contains("<msgType>Update<"), "{further}");
    assert!(further.contains(&format!("<references>a@b,{identifier},")) && !further.contains("AllClear"));
    assert_eq!([log.verdict(&first), log.verdict(&further)], [Some(Whole); 2]);
    assert_eq!(
        log.verdict(&further.replace(&format!("{identifier},"), &identifier.replace("-0-r", "-2-r,"))),
        None
    );
    let draft = Draft::new(&VALLEY.roster, log.watch.rule(), log.documents[1].clone());
    assert_eq!(borsh::from_slice::<Draft>(&borsh::to_vec(&draft).unwrap()).unwrap(), draft);
}

#[test]
fn an_alert_that_is_dated_after_its_reading_is_false_unless_it_follows_an_edit_within_its_flood() {
    for keys in [LEVEL.into(), format!("{LEVEL}; agree = 2; gauges = {{ gauge-0 = 0, gauge-1 = 1 }}")] {
        let log = Log::new(&keys).read(1, &[(0, 4.0)]).read(0, &[(0, 4.0), (10, 4.0)]);
        let log = log.read(1, &[(20, 1.0)]).read(0, &[(20, 1.0), (60, 4.0)]);
        let alert = log.documents.iter().find(|it| it.at.index == 3).unwrap();
        let verdict = |seconds: u64, from| {
            let at = Moment { time_ms: 1_000 * (START_SECONDS + seconds), ..alert.at };
            log.verdict(&log.xml(&Alert { at, from, ..alert.clone() }))
        };
        assert_eq!(
            [verdict(601, None), verdict(601, Some(0)), verdict(3_601, None)],
            [Some(Wording), None, None]
        );
    }
}

#[test]
fn evidence_refutes_only_if_it_runs_from_a_documents_first_index_to_its_reading_and_never_a_silence() {
    let log = Log::new(LEVEL).read(0, &[(0, 1.0), (1, 4.0)]);
    let (received, tipping) = (Received::parse(&log.xml(&log.documents[0])).unwrap(), log.receipt(3));
    let is_conclusive = |rules: &Rules, from, end: usize| {
        let case = Case::new(&VALLEY.roster, rules, &received, &tipping).unwrap();
        let mut replay = Replay::new(&[case], 0);
        replay.take(log.entries[..end].to_vec(), true);
        replay.is_conclusive(&case, from)
    };
    assert_eq!(
        [(0, 6), (1, 6), (0, 3)].map(|(from, end)| is_conclusive(&log.rules, from, end)),
        [true, false, false]
    );
    assert!(!is_conclusive(&Log::new("kind = 'level'; take = 'silence'; above = 1").rules, 0, 6));
}

/// The edit finds a flood whose all-clear still waits, and a gap then keeps that back.
#[test]
fn a_flood_that_an_edit_has_passed_over_makes_no_later_document_false() {
    let (mut log, now) = (Log::new(LEVEL).read(0, &[(0, 4.0)]), LogTime::from_bits(START_SECONDS + 60));
    log.append(now, Log::new(LEVEL).read(0, &[(1, 1.0)]).entries[0].payloads().next().as_ref());
    log.watch.take_over(Standing::default());
    let versions = [(0, Log::new("kind = 'level'; above = 6").rules), (5, log.rules.clone())];
    log.append(now, Some(&Payload::Gap(Gap { sensor: SensorId(0), from: 2, to: 2 })));
    let log = log.read(0, &[(2, 4.0), (3, 1.0)]);
    let all_clear = log.documents.last().unwrap();
    assert_eq!(log.verdict(&log.xml(all_clear)), Some(Wording));
    for from in [all_clear.from, Some(0)] {
        let xml = log.xml(&Alert { from, ..all_clear.clone() });
        assert_eq!(log.verdict_through(&versions, &xml), Some(Whole));
        assert_eq!(log.verdict_through(&versions, &xml.replace("(1 m)", "(2 m)")), None);
    }
}

fn pair_above(above: u8) -> String {
    format!("kind = 'level'; above = {above}; agree = 2; gauges = {{ gauge-0 = 0, gauge-1 = 1 }}")
}

fn slow_through_two_edits() -> (Log, [(u64, Rules); 3]) {
    let mut log = Log::new(&pair_above(3)).read(0, &[(0, 4.0)]);
    let versions = [(0, log.rules.clone()), log.edit(&pair_above(5)), log.edit(&pair_above(6))];
    (log.read(1, &[(1, 1.0), (2, 7.0)]), versions)
}

#[test]
#[should_panic(expected = "it is only unverified")]
fn known_issue_the_alert_of_a_follower_that_was_slow_through_two_edits_is_verified() {
    let (log, versions) = slow_through_two_edits();
    assert_eq!(
        log.verdict_through(&versions, &log.xml(&log.documents[0])),
        Some(Whole),
        "it is only unverified"
    );
}

#[test]
fn an_agreement_that_rests_on_an_edit_is_false_with_other_figures_than_its_receipts() {
    let (log, versions) = slow_through_two_edits();
    let xml = log.xml(&log.documents[0]);
    let forged = [xml.replace("(4 m)", "(9 m)"), xml.replace("</description>", " Run.</description>")];
    let verdict = |xml: &str| log.verdict_through(&versions, xml);
    assert_eq!((verdict(&xml), forged.map(|it| verdict(&it))), (Some(Wording), [None; 2]));
}

#[test]
fn the_alert_of_a_follower_that_was_slow_through_two_edits_is_not_false_unless_its_reading_is_low() {
    let (log, versions) = slow_through_two_edits();
    let alert = &log.documents[0];
    assert_eq!(log.verdict_through(&versions, &log.xml(alert)), Some(Wording));
    let at = Moment::from_bits(3, 1_000 * (START_SECONDS + 60));
    let early = Alert { at, evidence: vec![3, 0], ..alert.clone() };
    assert_eq!(log.verdict_through(&versions, &log.xml(&early)), None);
}

#[test]
fn a_sum_over_the_part_of_its_window_that_a_stand_in_has_read_is_not_false() {
    let sum = |above| SUM.replace("30", above);
    let mut log = Log::new(&sum("10")).read(0, &[(0, 0.0), (1, 12.0)]);
    let versions = [(0, log.rules.clone()), log.edit(&sum("20")), log.edit(SUM)];
    let mut log = log.read(0, &[(2, 0.0)]);
    log.watch.withdraw(&log.documents[0].clone());
    let log = log.read(0, &[(3, 31.0)]);
    let xml = log.xml(&log.documents[1]);
    assert_eq!((log.verdict_through(&versions, &xml), log.verdict(&xml)), (Some(Wording), None));
}

/// The second version's stand-in raises nothing, so the third can use the identifier. Evidence from before the third's approval
/// must not refute its alert.
#[test]
fn an_identifier_counts_as_taken_only_if_slow_followers_have_used_it_too() {
    let mut log = Log::new(&pair_above(6)).read(0, &[(0, 4.0)]);
    let versions = [(0, log.rules.clone()), log.edit(&pair_above(3))];
    let log = log.read(1, &[(1, 4.0)]);
    let third = Log::new(&pair_above(2)).read(0, &[(0, 4.0)]).read(1, &[(1, 4.0)]);
    let (received, tipping) = (Received::parse(&third.xml(&third.documents[0])).unwrap(), log.receipt(3));
    let case = Case::new(&VALLEY.roster, &log.rules, &received, &tipping).unwrap();
    let mut replay = Replay::new(&[case], 0).through(&versions);
    replay.take(log.entries.clone(), true);
    assert!(log.documents.is_empty());
    assert!(!replay.has_taken(&case), "a slow follower has not used it");
}
