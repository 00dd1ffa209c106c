//! Old records of a counter.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;
use tidewatch_proof::Kind;

use super::*;
use crate::decode::Changes;

const START_S: u64 = 1_600_041_600;

impl Rig {
    fn counting(keys: &[&str]) -> Self {
        let keys = ["rain.counter=true"].iter().chain(keys).map(|it| it.parse().unwrap());
        Self { declaration: keys.fold(Changes::default(), Changes::and).apply_to("").unwrap(), ..Self::new() }
    }

    fn write_totals(&mut self, rows: &[(u64, u64)]) {
        let rows = rows.iter().map(|(time_s, total)| format!("{time_s},{total}\n"));
        self.write("rows", &format!("time,rain\n{}", String::from_iter(rows)));
    }

    fn import(&mut self, rows: &[(u64, u64)]) {
        self.write_totals(rows);
        self.run_until(Source::Import(self.path("rows")), usize::MAX);
    }

    /// Each step that has been stored since the last call, by its time.
    fn steps(&mut self) -> BTreeMap<u64, u64> {
        let mut steps = BTreeMap::new();
        for held in self.drain() {
            let Held::Reading { sample, .. } = held else { continue };
            for it in sample.measurements.iter().filter(|it| it.kind == Kind::RAIN) {
                assert_eq!(
                    steps.insert(sample.time_ms / 1_000, it.to_f64() as u64),
                    None,
                    "a step is doubled"
                );
            }
        }
        steps
    }
}

fn hourly(totals: impl IntoIterator<Item = u64>) -> Vec<(u64, u64)> {
    (START_S..).step_by(3_600).zip(totals).collect()
}

#[test]
fn files_of_a_counter_in_any_order_give_the_steps_of_one_file() {
    for seed in 0..45 {
        let (mut random, mut total) = (StdRng::seed_from_u64(seed), 0);
        let keys =
            [&[][..], &["rain.wraps_at=16"], &["rain.resets='00:00'", "time.zone=UTC"]][seed as usize % 3];
        let rows = hourly((0..60).map(|hour| {
            total = match seed % 3 {
                1 => (total + random.random_range(0..3)) % 16,
                2 if hour % 24 == 0 => 0,
                _ => total + random.random_range(0..3),
            };
            total
        }));
        let (mut files, mut start) = (Vec::new(), 0);
        while start < rows.len() {
            let end = rows.len().min(start + random.random_range(2..15));
            let overlap = if random.random_ratio(1, 4) { start.min(3) } else { 0 };
            files.extend(vec![&rows[start - overlap..end]; random.random_range(1..=2)]);
            start = end;
        }
        files.shuffle(&mut random);
        let [mut whole, mut parts] = [keys; 2].map(Rig::counting);
        whole.import(&rows);
        files.into_iter().for_each(|file| parts.import(file));
        let steps = whole.steps();
        assert_eq!(steps.len(), rows.len() - 1, "seed {seed}");
        assert_eq!(parts.steps(), steps, "seed {seed}");
    }
}

#[test]
fn no_step_joins_files_across_a_hole_or_of_two_units() {
    let (mut rig, rows) = (Rig::counting(&[]), hourly(1..12));
    rig.import(&rows[..3]);
    rig.import(&rows[5..8]);
    rig.declaration = Rig::counting(&["rain.scale=2"]).declaration;
    rig.import(&rows[8..]);
    assert_eq!(Vec::from_iter(rig.steps().into_values()), [1, 1, 1, 1, 2, 2]);
}

#[test]
fn a_live_total_under_an_unset_clock_keeps_no_rain_from_an_import() {
    let rows = hourly(100..110);
    let later = |hours: u64, total| (START_S + 3_600 * hours, total);
    for is_begun_anew in [false, true] {
        let mut rig = Rig::counting(&[]);
        rig.write_totals(&[(946_684_800, 105), later(5, 105), later(9, 109)]);
        rig.read(false);
        if is_begun_anew {
            rig.declaration = Rig::counting(&["rain.scale=0.5"]).declaration;
            rig.write_totals(&[later(20, 218), later(21, 218)]);
            rig.read(false);
            rig.declaration = Rig::counting(&[]).declaration;
        }
        assert_eq!(rig.steps().values().sum::<u64>(), 4);
        rig.import(&rows);
        assert_eq!(rig.steps(), BTreeMap::from_iter((1..=5).map(|hours| later(hours, 1))));
    }
}

#[test]
#[should_panic(expected = "a step is lost")]
fn known_issue_an_import_that_ends_just_before_the_first_live_total_gives_its_step() {
    let (mut rig, rows) = (Rig::counting(&[]), hourly(1..=6));
    rig.write_totals(&rows[3..]);
    rig.read(false);
    rig.import(&rows[..3]);
    assert_eq!(rig.steps().len(), 5, "a step is lost");
}
