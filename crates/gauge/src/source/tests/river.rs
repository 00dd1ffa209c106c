//! A true river, a logger that is replaced or fails as the flood comes, and the real decoder, spool and rule.
//!
//! However the gauge is given the logger's downloads, and wherever it is killed, a gate never says `clear` while the row
//! that was truly made last is high. A sound logger has its `clear` back soon after a bad line.

use jiff::Timestamp;
use rand::seq::IndexedRandom;
use tidewatch_proof::{Gap, LogTime, Payload, Reading, Valley};
use tidewatch_rules::{Answer, Record, Rules, Watch};

use super::*;

const STEP_S: u64 = 2;
const DAY_S: u64 = 86_400;

/// What keeps the flood's rows from being signed.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Change {
    Name,
    Series,
    Unit,
    TimeFormat,
    Separator,
    Column,
    Range,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Order {
    AsMade,
    ByDate,
    NewestFirst,
}

#[derive(Debug, Clone, Copy)]
struct Story {
    change: Change,
    /// Whether the flood's logger has another serial number, beside that change.
    is_renamed: bool,
    /// How far its clock is behind.
    behind_s: u64,
    order: Order,
    is_piped: bool,
    /// How many rows that were downloaded before are in each download.
    overlap: u64,
    /// The true time of the first row. The gauge's own clock is this machine's, and so may be far from it.
    start_s: u64,
}

/// A gauge, and a gate that follows all that it signs.
struct Site {
    story: Story,
    rig: Rig,
    watch: Watch,
    log: Vec<Payload>,
    kills: Option<StdRng>,
    /// How far log time is behind the truth. A gap says nothing of the rows that are dated after its own log time.
    lag_s: u64,
}

impl Story {
    fn draw(random: &mut StdRng) -> Self {
        use Change::*;
        let now_s = crate::now_ms() / 1_000;
        let change = *[Name, Series, Unit, TimeFormat, Separator, Column, Range].choose(random).unwrap();
        Self {
            change,
            is_renamed: matches!(change, Name | Series) || random.random(),
            behind_s: *[0, 7_200, 400 * DAY_S].choose(random).unwrap(),
            order: *[Order::AsMade, Order::ByDate, Order::NewestFirst].choose(random).unwrap(),
            is_piped: random.random(),
            overlap: *[0, 3, 300].choose(random).unwrap(),
            start_s: *[now_s - 30 * DAY_S, now_s + 30 * DAY_S].choose(random).unwrap(),
        }
    }

    fn declaration(self) -> Declaration {
        let series = if self.change == Change::Series { "series = 'serial_no'" } else { "" };
        let level = "level = { from = 'h', unit = 'm', range = [-1, 3.5] }";
        let level = if self.change == Change::Range { level } else { "level = { from = 'h', unit = 'm' }" };
        format!("separator = ','\ntime.from = 't'\n{level}\n{series}").parse().unwrap()
    }

    /// A row's date on its logger's clock, the header that it needs, and its line.
    fn row(self, nth: u64, is_flood: bool) -> (u64, &'static str, String) {
        let date_s = self.start_s + nth * STEP_S - if is_flood { self.behind_s } else { 0 };
        let (header, name) = ("t,serial_no,h (m)", if is_flood && self.is_renamed { "B200" } else { "A100" });
        let local = Timestamp::from_second(date_s as i64).unwrap().strftime("%d/%m/%Y %H:%M:%S");
        let (header, line) = match self.change {
            _ if !is_flood => (header, format!("{date_s},{name},1.0")),
            Change::Name | Change::Series | Change::Range => (header, format!("{date_s},{name},4.0")),
            Change::Unit => ("t,serial_no,h (cm)", format!("{date_s},{name},400")),
            Change::TimeFormat => (header, format!("{local},{name},4.0")),
            Change::Separator => (header, format!("{date_s};{name};4.0")),
            Change::Column => ("t,serial_no,stage (m)", format!("{date_s},{name},4.0")),
        };
        (date_s, header, line)
    }

    fn download(self, mut rows: Vec<(u64, &str, String)>) -> String {
        if self.order != Order::AsMade {
            rows.sort_by_key(|row| row.0);
        }
        if self.order == Order::NewestFirst {
            rows.reverse();
        }
        let table = |rows: &[(u64, &str, String)]| {
            rows.iter().fold(format!("{}\n", rows[0].1), |text, row| text + &row.2 + "\n")
        };
        rows.chunk_by(|one, next| one.1 == next.1).map(table).collect()
    }
}

impl Site {
    fn new(story: Story, kills: Option<u64>) -> Self {
        let roster = Valley::with([1; 32], 4, 1, |_| {}).unwrap().roster;
        let rule = "sender = 'a@b.example'\n[[rule]]\nname = 'weir'\nkind = 'level'\nabove = 2.5\nsilent_after = '20m'";
        let watch = Watch::new(Rules::from_toml(rule, &roster).unwrap().rules.remove(0), 0);
        let rig = Rig { declaration: story.declaration(), ..Rig::new() };
        Self { story, rig, watch, log: Vec::new(), kills: kills.map(StdRng::seed_from_u64), lag_s: 0 }
    }

    /// Gives the gauge a download just after the row `nth` was made, and gives the gate's answer after each new entry.
    fn give(&mut self, text: &str, nth: u64) -> Vec<(bool, Answer)> {
        if self.story.is_piped {
            self.rig.pipe(text);
        } else {
            self.rig.write("rows", text);
            while let Some(random) = self.kills.as_mut()
                && random.random_bool(0.6)
            {
                let source = Source::File { path: self.rig.path("rows"), is_growing: false };
                self.rig.run_until(source, random.random_range(0..4));
            }
            self.rig.read(false);
        }
        let logged = LogTime::new(0, self.story.start_s + nth * STEP_S - self.lag_s).unwrap();
        let mut answers = vec![(false, self.watch.state(logged).answer)];
        for held in self.rig.drain() {
            let payload = match held {
                Held::Reading { number, sample } => {
                    let (time_ms, measurements) = (sample.time_ms, sample.measurements);
                    Payload::Reading(Reading { sensor: SensorId(0), number, time_ms, measurements })
                }
                Held::Gap { from, to, .. } => Payload::Gap(Gap { sensor: SensorId(0), from, to }),
                Held::Pack { .. } => unreachable!("this spool signs each row alone"),
            };
            self.watch.take(Record { index: self.log.len() as u64, logged, payload: &payload });
            answers.push((matches!(payload, Payload::Gap(_)), self.watch.state(logged).answer));
            self.log.push(payload);
        }
        answers
    }

    /// The download of these rows, of which those from `flood` on are high.
    fn download(&mut self, new: std::ops::Range<u64>, flood: u64) -> Vec<(bool, Answer)> {
        let rows = new.start.saturating_sub(self.story.overlap)..new.end;
        let text = self.story.download(rows.map(|nth| self.story.row(nth, nth >= flood)).collect());
        self.give(&text, new.end)
    }

    /// Twelve calm rows, one download each, which leave the gate `clear`.
    fn begin(&mut self) {
        let last = (0..12).map(|nth| self.download(nth..nth + 1, u64::MAX)).last().unwrap();
        assert_eq!(last.last().unwrap().1, Answer::Clear, "{:?}", self.story);
    }
}

#[test]
fn no_gate_is_clear_while_the_newest_row_is_high_and_kills_change_nothing() {
    let mut wrong = Vec::new();
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let story = Story::draw(&mut random);
        // Over 4 KiB of calm rows may be unread when the flood comes.
        let flood = 12 + *[0, 2, 400].choose(&mut random).unwrap();
        let end = flood + *[1, 2, 150].choose(&mut random).unwrap();
        let logs = [None].into_iter().chain((!story.is_piped).then_some(Some(seed))).map(|kills| {
            let mut site = Site { lag_s: 10, ..Site::new(story, kills) };
            site.begin();
            let answers = [site.download(12..end, flood), site.download(end..end + 2, flood)].concat();
            // The calm rows before the first sign of the flood may show the river low.
            let mut since_sign = answers.iter().skip_while(|it| !it.0 && it.1 != Answer::Alert).peekable();
            if since_sign.peek().is_none() || since_sign.any(|it| it.1 == Answer::Clear) {
                wrong.push(format!("seed {seed}, rows {flood} to {end}: {story:?}"));
            }
            site.log
        });
        assert!(Vec::from_iter(logs).windows(2).all(|it| it[0] == it[1]), "seed {seed}: {story:?}");
    }
    assert!(wrong.is_empty(), "{} floods leave a gate clear:\n{}", wrong.len(), wrong.join("\n"));
}

#[test]
fn the_former_loggers_last_rows_give_no_clear_when_they_come_after_the_flood() {
    for seed in 0..40 {
        let story = Story::draw(&mut StdRng::seed_from_u64(seed));
        let mut site = Site::new(Story { start_s: crate::now_ms() / 1_000 - 100, overlap: 0, ..story }, None);
        site.begin();
        site.download(20..22, 20);
        let answers = site.download(12..20, 20);
        assert!(answers.iter().all(|it| it.1 != Answer::Clear), "seed {seed}: {story:?}");
    }
}

#[test]
fn a_sound_logger_is_clear_again_though_its_downloads_keep_a_bad_line() {
    for seed in 0..60 {
        let mut random = StdRng::seed_from_u64(seed);
        let story = Story { is_piped: false, ..Story::draw(&mut random) };
        let (mut site, is_torn) = (Site::new(story, Some(seed)), random.random());
        site.begin();
        for end in 13..20 {
            let mut rows = Vec::from_iter((0..end).map(|nth| story.row(nth, false)));
            rows[12].2 = if is_torn { rows[12].2[..7].into() } else { rows[12].2.replace("1.0", "-9999") };
            let answers = site.give(&story.download(rows), end);
            assert_eq!(
                answers.last().unwrap().1 == Answer::Clear,
                end > 14,
                "seed {seed}, row {end}: {story:?}"
            );
        }
    }
}
