//! What officers' statements come to, whoever has stolen one key.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_proof::{
    Act, Book, Change, Correction, Dated, Effect, Entry, Gap, Kind, LogTime, Payload, RosterFile, SensorId,
    SensorRecord, SensorSecret, SensorStatus, Sheet, Statement, Successor, Valley,
};

const GAUGE: SensorId = SensorId(0);
const ANN: SensorId = SensorId(1);
const BOB: SensorId = SensorId(2);
const START_S: u64 = 1_800_000_000;

struct Room {
    valley: Valley,
    log: Vec<Entry>,
    book: Book,
    now_s: u64,
}

impl Room {
    fn new() -> Self {
        let valley = Valley::with([7; 32], 4, 3, |file| {
            file.protocol = 2;
            file.sensors[1..].iter_mut().for_each(|it| it.officer = true)
        });
        let valley = valley.and_then(|it| it.with_authority(&[8; 32], 1, None)).expect("a sound valley");
        Self { valley, log: Vec::new(), book: Book::default(), now_s: START_S }
    }

    fn sign(&self, sheet: Sheet<'_>) -> Entry {
        self.valley.sensors[sheet.officer.index()]
            .sign(&self.valley.roster.params().network, &sheet)
            .expect("it fits")
    }

    fn sheets(&self, officer: SensorId, bytes: &[u8], time_ms: u64) -> Vec<Entry> {
        Sheet::cut(bytes, officer, self.book.last_number(officer), time_ms).map(|it| self.sign(it)).collect()
    }

    fn now(&self) -> LogTime {
        LogTime::new(0, self.now_s).expect("a time")
    }

    fn append(&mut self, entries: &[Entry]) -> Option<Act> {
        let mut last = None;
        for entry in entries {
            let dated = Dated { index: self.log.len() as u64, time: self.now(), entry: entry.clone() };
            last = self.book.take(&self.valley.roster, &dated).or(last);
            self.log.push(dated.entry);
        }
        last
    }

    /// It is written without the limits that our own command keeps to.
    fn say(&mut self, officer: SensorId, statement: &Statement) -> Effect {
        let entries = self.sheets(officer, &serde_json::to_vec(statement).expect("JSON"), self.now_s * 1_000);
        self.append(&entries).expect("a whole statement").effect
    }

    fn propose(&mut self, officer: SensorId, statement: &Statement) -> Statement {
        assert_eq!(self.say(officer, statement), Effect::Waits);
        let waiting = self.book.proposals(&self.valley.roster, self.log.len() as u64, self.now());
        Statement::Approval { proposal: waiting.last().expect("it waits").digest }
    }

    fn change(&mut self, id: SensorId, edit: impl FnOnce(&mut SensorRecord)) {
        let (mut change, mut record) =
            (Change::to(&self.valley.roster), self.valley.roster.sensors()[id.index()].clone());
        edit(&mut record);
        change.sensors.insert(id, record);
        let round = self.valley.roster.params().base() + 1;
        self.valley.enact(&change, round, &mut self.log).expect("a sound change");
    }

    fn text(&self) -> Option<&str> {
        self.book.rules().map(|(text, _)| &**text)
    }
}

fn rules(text: &str) -> Statement {
    Statement::Rules { text: text.into(), reason: "why".into() }
}

fn suspension(gauge: SensorId, seconds: u32) -> Statement {
    Statement::Suspension { gauge, seconds, reason: "why".into() }
}

fn correction(dates: [u64; 2], offset: Option<&str>) -> Statement {
    let ([since_ms, until_ms], offset) = (dates, offset.map(Into::into));
    let correction = Correction { gauge: GAUGE, kind: Kind::LEVEL, since_ms, until_ms, offset };
    Statement::Correction { correction, reason: "why".into() }
}

fn is_void(effect: Effect) -> bool {
    matches!(effect, Effect::Void(_))
}

#[test]
fn rules_take_two_officers_and_no_approval_counts_twice() {
    let mut room = Room::new();
    let (first, rival) = (room.propose(ANN, &rules("one")), room.propose(BOB, &rules("rival")));
    assert!(is_void(room.say(ANN, &first)) && room.text().is_none());
    let approval = room.sheets(BOB, &first.to_bytes().unwrap(), START_S * 1_000);
    assert_eq!(room.append(&approval).unwrap().rules(), Some("one"));
    assert!(is_void(room.say(ANN, &rival)), "it was an edit of what is gone");

    let second = room.propose(ANN, &rules("two"));
    room.say(BOB, &second);
    assert_eq!(room.append(&approval), None);
    assert!(is_void(room.say(BOB, &first)));
    assert_eq!((room.text(), room.book.version()), (Some("two"), 2));
}

#[test]
fn a_slip_that_is_withdrawn_or_proposed_anew_is_left_for_no_thief_to_approve() {
    let mut room = Room::new();
    let (slip, other) =
        (room.propose(ANN, &rules("above = 30")), room.propose(ANN, &correction([0, 9], None)));
    let mended @ Statement::Approval { proposal } = room.propose(ANN, &rules("above = 3.0")) else {
        panic!()
    };
    assert!(is_void(room.say(BOB, &slip)) && is_void(room.say(BOB, &Statement::Withdrawal { proposal })));
    assert!(!is_void(room.say(ANN, &Statement::Withdrawal { proposal })) && is_void(room.say(BOB, &mended)));
    assert!(room.text().is_none() && !is_void(room.say(BOB, &other)));
}

#[test]
fn a_proposal_ends_with_its_officers_key_or_after_a_week() {
    let edits: [fn(&mut SensorRecord); 2] =
        [|it| it.status = SensorStatus::Revoked, |it| it.key = SensorSecret::from_seed([9; 32]).public()];
    for edit in edits {
        let mut room = Room::new();
        let approval = room.propose(ANN, &rules("a thief's"));
        room.change(ANN, edit);
        assert!(is_void(room.say(BOB, &approval)));
    }
    for (age_s, holds) in [(7 * 86_400, true), (7 * 86_400 + 5, false)] {
        let mut room = Room::new();
        let approval = room.propose(ANN, &rules("old"));
        room.change(ANN, |it| it.name = "renamed".into());
        room.now_s += age_s;
        assert_eq!(is_void(room.say(BOB, &approval)), !holds);
    }
}

#[test]
fn only_an_active_officer_signs_sheets_and_an_officer_signs_nothing_else() {
    let mut room = Room::new();
    let bytes = suspension(GAUGE, 60).to_bytes().unwrap();
    let [of_gauge, of_ann] = [GAUGE, ANN].map(|id| room.sheets(id, &bytes, START_S * 1_000));
    let gap = Payload::Gap(Gap { sensor: ANN, from: 1, to: 1 });
    let gap = room.valley.sensors[1].sign(&room.valley.roster.params().network, &gap).unwrap();
    assert_eq!(
        [&of_ann[..], &of_gauge, &[gap]].map(|it| room.valley.roster.check_entries(it)),
        [true, false, false]
    );
    room.change(ANN, |it| it.status = SensorStatus::Revoked);
    assert!(!room.valley.roster.check_entries(&of_ann));
    assert_eq!((room.append(&of_gauge), room.append(&of_ann), &room.book), (None, None, &Book::default()));
}

#[test]
fn the_network_covers_who_is_an_officer_and_no_change_makes_one_of_a_gauge() {
    let room = Room::new();
    let salted = |edit: fn(&mut RosterFile)| {
        let mut file =
            RosterFile { salt: Some(tidewatch_proof::Salt([1; 16])), ..room.valley.roster.file().clone() };
        edit(&mut file);
        tidewatch_proof::Roster::new(file).map(|it| it.params().network)
    };
    assert_ne!(salted(|_| {}).unwrap(), salted(|it| it.sensors[0].officer = true).unwrap());
    assert!(salted(|it| it.salt = None).unwrap_err().to_string().contains("roster add"));

    let mut change = Change::to(&room.valley.roster);
    change.sensors.insert(GAUGE, SensorRecord { officer: true, ..room.valley.roster.sensors()[0].clone() });
    assert!(Successor::new(&room.valley.roster, &change.to_text().unwrap()).is_err());
}

#[test]
fn a_statement_that_is_held_back_or_past_a_limit_has_no_effect() {
    let mut room = Room::new();
    let held = room.sheets(ANN, &suspension(GAUGE, 60).to_bytes().unwrap(), START_S * 1_000);
    room.now_s += 3_605;
    assert!(is_void(room.append(&held).unwrap().effect));
    let unsound = [
        suspension(GAUGE, 0),
        suspension(GAUGE, 31 * 86_400 + 1),
        suspension(BOB, 60),
        suspension(SensorId(3), 60),
        Statement::Resumption { gauge: GAUGE, reason: "why".into() },
        correction([2, 1], None),
        correction([1, 2], Some("NaN")),
        Statement::Note { text: " ".into() },
    ];
    for statement in unsound {
        assert!(is_void(room.say(ANN, &statement)), "{statement:?}");
    }
    let no_offset =
        br#"{"act":"correction","correction":{"gauge":0,"kind":1,"since_ms":0,"until_ms":1},"reason":"x"}"#;
    for bytes in [&b"\xff"[..], br#"{"act":"override"}"#, no_offset] {
        let entries = room.sheets(ANN, bytes, room.now_s * 1_000);
        assert_eq!(room.append(&entries).unwrap().statement, None);
    }
    let long = Statement::Note { text: "x".repeat(Statement::BYTES_MAX) };
    let entries = room.sheets(ANN, &serde_json::to_vec(&long).unwrap(), room.now_s * 1_000);
    assert!(long.to_bytes().is_err() && room.append(&entries).is_none());
    assert_eq!(room.book.suspensions(0).count(), 0);
}

#[test]
fn the_sheets_of_two_tries_never_make_one_statement() {
    let mut room = Room::new();
    let [one, other] = [("a", 0), ("b", 1)].map(|(letter, later_ms)| {
        room.sheets(ANN, &rules(&letter.repeat(300)).to_bytes().unwrap(), START_S * 1_000 + later_ms)
    });
    assert_eq!(room.append(&[&one[..2], &other[2..]].concat()), None);
    let cut_short = room.sheets(ANN, &rules(&"c".repeat(300)).to_bytes().unwrap(), START_S * 1_000);
    room.append(&cut_short[..1]);
    assert_eq!(room.say(ANN, &rules(&"d".repeat(300))), Effect::Waits);
}

#[test]
fn the_newest_correction_counts_from_the_raw_value_and_a_failure_code_stays_one() {
    let mut room = Room::new();
    for statement in
        [correction([10, 40], Some("-0.35")), correction([20, 29], None), correction([30, 30], Some("0"))]
    {
        let approval = room.propose(ANN, &statement);
        room.say(BOB, &approval);
    }
    room.propose(ANN, &correction([0, 99], None));
    let read = |time_ms, raw: &str| room.book.corrections().apply(GAUGE, time_ms, raw.parse().unwrap());
    let levels =
        [9, 10, 20, 30, 40, 41].map(|at| read(at, "level=1.2").map(|it| it.decimal()).unwrap_or_default());
    assert_eq!(levels, ["1.2", "0.85", "", "1.2", "0.85", "1.2"]);
    for same in ["level=-9999", "rain=3"] {
        assert_eq!(read(10, same), same.parse().ok());
    }
}

/// The thief signs anything, in any sheets.
#[test]
fn one_key_never_changes_the_rules_or_a_value_and_cannot_fill_a_book() {
    for seed in 0..8 {
        let (mut room, mut random) = (Room::new(), ChaCha8Rng::seed_from_u64(seed));
        let approval = room.propose(ANN, &rules("true"));
        room.say(BOB, &approval);
        for _ in 0..600 {
            room.now_s += random.random_range(0..20);
            let own =
                room.book.proposals(&room.valley.roster, u64::MAX - 1, room.now()).last().map(|it| it.digest);
            let statement = match random.random_range(0..5) {
                0 => rules("false"),
                1 => correction([0, u64::MAX], None),
                2 => own.map_or(approval.clone(), |proposal| Statement::Approval { proposal }),
                3 => suspension(GAUGE, random.random_range(1..100)),
                _ => Statement::Resumption { gauge: GAUGE, reason: "why".into() },
            };
            let bytes = statement.to_bytes().unwrap();
            for mut sheet in Sheet::cut(&bytes, BOB, room.book.last_number(BOB), room.now_s * 1_000) {
                if random.random_ratio(1, 20) {
                    (sheet.place, sheet.count) =
                        (random.random::<u16>() % 4, [0, 1, 2, u16::MAX][seed as usize % 4]);
                }
                let entry = room.sign(sheet);
                assert_eq!(Entry::parse(entry.bytes()).unwrap().sheet(), Some(sheet));
                room.append(&[entry]);
            }
        }
        assert_eq!((room.text(), room.book.corrections().of(GAUGE)), (Some("true"), &[][..]));
        assert!(borsh::object_length(&room.book).unwrap() < 5_000);
    }
}

/// `REWRITE=1 cargo test` writes them anew.
#[test]
fn the_published_vectors_are_those_of_the_code() {
    let mut room = Room::new();
    let file = RosterFile { salt: Some(tidewatch_proof::Salt([1; 16])), ..room.valley.roster.file().clone() };
    room.valley.roster = tidewatch_proof::Roster::new(file).unwrap();
    let proposal = correction([START_S * 1_000, START_S * 2_000], Some("-0.35"));
    let approval = room.propose(ANN, &proposal);
    room.say(BOB, &approval);
    let mut wrong_length = room.log[0].bytes().to_vec();
    wrong_length[21] -= 1;
    let whole = room.log[0].bytes();
    let empty = [&whole[..21], &[68], &whole[22..26], &[0; 64]].concat();
    let malformed = [wrong_length, empty].map(|bytes| {
        assert!(Entry::parse(&bytes).is_err());
        hex::encode(bytes)
    });
    let vectors = serde_json::json!({
        "rosters": [room.valley.roster.to_toml()], "statements": [proposal, approval], "sheets": room.log, "malformed": malformed,
    });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors/statements.json");
    if std::env::var_os("REWRITE").is_some() {
        std::fs::write(path, format!("{vectors:#}\n")).unwrap();
    }
    assert_eq!(serde_json::from_slice::<serde_json::Value>(&std::fs::read(path).unwrap()).unwrap(), vectors);
}
