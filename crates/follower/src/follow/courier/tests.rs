//! A courier on a real folder, through kills and before receivers that fail in every way.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tidewatch_proof::Valley;
use tokio::time::timeout;

use super::*;

/// What becomes of a post: how long it takes, and its outcome.
type Mood = Box<dyn FnMut(&str) -> (u64, Result<(), Failure>) + Send>;

#[derive(Clone)]
struct Pager(Arc<Mutex<(Mood, Vec<String>)>>);

impl Receiver for Pager {
    fn name(&self) -> &str {
        "pager"
    }

    async fn post(&self, identifier: &str, _: Bytes) -> Result<(), Failure> {
        let (ms, outcome) = {
            let (mood, taken) = &mut *self.0.lock().unwrap();
            let answer = mood(identifier);
            taken.extend(answer.1.is_ok().then(|| identifier.into()));
            answer
        };
        sleep(Duration::from_millis(ms)).await;
        outcome
    }
}

struct Rig {
    folder: TempDir,
    roster: Roster,
    pager: Pager,
}

/// A rule, a gauge and a count. Odd counts are all-clears.
type Document = (&'static str, u32, u32);

fn name((rule, gauge, count): Document) -> String {
    format!("{rule}-{gauge}-{count}")
}

impl Rig {
    fn new(mood: impl FnMut(&str) -> (u64, Result<(), Failure>) + Send + 'static) -> Self {
        let pager = Pager(Arc::new(Mutex::new((Box::new(mood), Vec::new()))));
        Self { folder: TempDir::new().unwrap(), roster: Valley::new([1; 32], 4, 4).unwrap().roster, pager }
    }

    /// Starts a courier, offers it these, and kills it so long afterwards.
    async fn live(&self, documents: impl IntoIterator<Item = Document>, ms: u64) {
        let bookmark = self.folder.path().join("place");
        let courier = Courier::open(self.pager.clone(), (&bookmark, "id".into()), &self.roster).unwrap();
        let offer = async {
            for it @ (rule, gauge, count) in documents {
                let message = Message { identifier: name(it), summary: String::new(), xml: String::new() };
                let draft =
                    Draft { clears: vec![Default::default(); count as usize % 2], ..Draft::default() };
                let subject = (rule.into(), Some(SensorId(gauge)));
                courier.take(&self.roster, &subject, &message, Some(&draft), true).await.unwrap();
            }
            // A kill between two milliseconds finds no file half written, which would go on here and not in a real one.
            sleep(Duration::from_millis(ms)).await;
        };
        let notify: Notify = Arc::new(drop);
        let mut run = std::pin::pin!(courier.run(&notify));
        tokio::select! { () = offer => {}, () = &mut run => {} }
        let idle = async { drop(courier.filing.lock().await) };
        tokio::select! { biased; _ = timeout(Duration::from_secs(60), idle) => {}, () = run => {} }
    }

    fn taken(&self) -> Vec<String> {
        self.pager.0.lock().unwrap().1.clone()
    }
}

#[tokio::test(start_paused = true)]
async fn through_kills_and_failures_no_document_is_lost_and_none_arrives_behind_a_later_one() {
    for seed in 0..40 {
        let (rng, mut own) = (&mut StdRng::seed_from_u64(seed), StdRng::seed_from_u64(!seed));
        let refused = Arc::new(Mutex::new(BTreeSet::new()));
        let (noted, calm_at) = (refused.clone(), Instant::now() + Duration::from_secs(60));
        let rig = Rig::new(move |identifier| match own.random_range(0..10) {
            _ if Instant::now() > calm_at => (7, Ok(())),
            0 => (30_001, Err(Failure::Away("silence".into()))),
            1 | 2 => (7, Err(Failure::Away("503".into()))),
            3 => (7, Err(Failure::Erred("500".into()))),
            4 => {
                noted.lock().unwrap().insert(identifier.to_owned());
                (7, Err(Failure::Refused("409".into())))
            }
            _ => (own.random_range(1..900), Ok(())),
        });
        let (mut all, mut counts, mut kept) = (Vec::new(), BTreeMap::new(), 0);
        for _ in 0..6 {
            for _ in 0..rng.random_range(0..5) {
                let (rule, gauge) = (["a", "b"][rng.random_range(0..2)], rng.random_range(0..2));
                all.push((rule, gauge, *counts.entry((rule, gauge)).and_modify(|it| *it += 1).or_insert(0)));
            }
            rig.live(all[kept..].iter().copied(), rng.random_range(1..4_000)).await;
            kept = rng.random_range(kept..=all.len());
        }
        rig.live(all[kept..].iter().copied(), 400_000).await;
        let taken = rig.taken();
        for (&(rule, gauge), &last) in &counts {
            let own =
                taken.iter().filter_map(|it| it.strip_prefix(&format!("{rule}-{gauge}-"))?.parse().ok());
            let own: Vec<u32> = own.collect();
            assert!(own.is_sorted() && own.last() == Some(&last), "seed {seed}: {taken:?}");
            let is_excused = |count| refused.lock().unwrap().contains(&name((rule, gauge, count)));
            assert!(
                (0..last).all(|count| own.contains(&count) || is_excused(count)),
                "seed {seed}: {taken:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_word_is_right_even_if_the_list_of_posted_documents_is_lost() {
    let mut is_first = true;
    let rig = Rig::new(move |identifier| match identifier == "a-0-2" && std::mem::take(&mut is_first) {
        true => (30_000, Err(Failure::Away("silence".into()))),
        false => (7, Ok(())),
    });
    let documents = [("a", 0, 1), ("a", 0, 2)];
    rig.live(documents, 1_000).await;
    fs::remove_file(rig.folder.path().join("place.posted")).unwrap();
    rig.live(documents, 60_000).await;
    assert_eq!(rig.taken().last().unwrap(), "a-0-2");
}

#[tokio::test(start_paused = true)]
async fn bodies_that_fail_or_hang_for_ever_hold_up_no_other_gauge_and_no_later_alert() {
    let rig = Rig::new(|identifier| match identifier {
        "a-0-1" => (7, Err(Failure::Erred("404".into()))),
        _ if identifier.starts_with("hung") => (30_000, Err(Failure::Away("silence".into()))),
        _ => (7, Ok(())),
    });
    let hung = (0..3).map(|gauge| ("hung", gauge, 0));
    rig.live(hung.chain([("a", 0, 1), ("a", 0, 2), ("a", 1, 0)]), 1_000).await;
    assert_eq!(rig.taken(), ["a-1-0"]);
    rig.live([], 300_000).await;
    assert_eq!(rig.taken(), [&["a-1-0"; 1 + TRIALS as usize][..], &["a-0-2"]].concat());
}

#[tokio::test(start_paused = true)]
async fn one_rules_alert_waits_for_few_of_anothers() {
    let rig = Rig::new(|_| (50, Ok(())));
    rig.live((0..200).map(|gauge| ("all", gauge, 0)).chain([("ford", 0, 0)]), 60_000).await;
    let taken = rig.taken();
    assert!(taken.len() == 201 && taken[..10].contains(&"ford-0-0".into()), "{taken:?}");
}

/// A receiver that answers everything with an error after 4 s, and recovers after so many posts.
fn recovering(mut errors: u32) -> Rig {
    Rig::new(move |_| match errors.checked_sub(1) {
        Some(left) => {
            errors = left;
            (4_000, Err(Failure::Erred("500".into())))
        }
        None => (7, Ok(())),
    })
}

#[tokio::test(start_paused = true)]
async fn a_recovery_from_a_long_spell_of_errors_seldom_changes_the_order() {
    let mut changes = 0;
    for errors in 20..60 {
        let rig = recovering(errors);
        rig.live((0..3).map(|count| ("a", 0, count)), 1_200_000).await;
        changes += u32::from(rig.taken() != ["a-0-0", "a-0-1", "a-0-2"]);
    }
    assert!(changes <= 4, "{changes} of 40");
}

#[tokio::test(start_paused = true)]
async fn whenever_a_receiver_recovers_it_gets_every_document_and_no_old_all_clear_last_in_a_flood() {
    for (errors, first) in (0..60).flat_map(|errors| [(errors, 0), (errors, 1)]) {
        let (rig, documents) = (recovering(errors), |last| (first..=last).map(|count| ("a", 0, count)));
        rig.live(documents(2), 1_200_000).await;
        let taken = rig.taken();
        let flood = &taken[taken.iter().position(|it| it == "a-0-2").unwrap()..];
        assert!(!flood.contains(&"a-0-1".into()) && flood.last().unwrap() == "a-0-2", "{errors}: {taken:?}");
        assert!(first > 0 || taken.contains(&"a-0-0".into()), "{errors}: an alert is passed over: {taken:?}");

        rig.live(documents(3), 60_000).await;
        let taken = rig.taken();
        assert!(documents(3).all(|it| taken.contains(&name(it))), "{errors}: one is passed over: {taken:?}");
        assert_eq!(taken.last().unwrap(), "a-0-3");
        assert_eq!(fs::read_dir(rig.folder.path().join("place.webhook")).unwrap().count(), 0);
    }
}

/// A receiver that has taken one document of this gauge, before a restart, and then answers so.
async fn acquainted(gauge: u32, mut mood: impl FnMut(&str) -> bool + Send + 'static) -> Rig {
    let mut is_first = true;
    let rig = Rig::new(move |it| match std::mem::take(&mut is_first) || mood(it) {
        true => (7, Ok(())),
        false => (4_000, Err(Failure::Erred("500".into()))),
    });
    rig.live([("a", gauge, 1)], 1_000).await;
    rig
}

/// What the receiver has had of gauge 0 since then.
fn news(rig: &Rig) -> Vec<u32> {
    let mut own = Vec::from_iter(rig.taken().iter().filter_map(|it| it.strip_prefix("a-0-")?.parse().ok()));
    own.dedup();
    own.strip_prefix(&[1]).unwrap_or(&own).to_vec()
}

/// It recovers at once, or at first takes only every other post.
#[tokio::test(start_paused = true)]
async fn whenever_a_receiver_that_has_worked_before_recovers_it_gets_every_document_in_order() {
    for errors in 0..100 {
        let (mut posts, gauge, pace) = (0, errors % 2, 1 + errors / 2 % 2);
        let rig = acquainted(gauge, move |_| {
            posts += 1;
            posts > errors && (posts - errors - 1) % pace == 0
        })
        .await;
        rig.live((2..7).map(|count| ("a", 0, count)), 1_200_000).await;
        assert_eq!(news(&rig), [2, 3, 4, 5, 6], "after {errors} errors");
    }
}

#[tokio::test(start_paused = true)]
async fn a_body_that_always_fails_is_passed_in_order_even_if_the_receiver_fails_on_repeats() {
    for (bad, fails_on_repeats, ms) in [(2, false, 90_000), (3, false, 90_000), (2, true, 1_200_000)] {
        let rig =
            acquainted(0, move |it| it != name(("a", 0, bad)) && !(fails_on_repeats && it == "a-0-1")).await;
        rig.live((2..5).map(|count| ("a", 0, count)), ms).await;
        assert_eq!(news(&rig), [5 - bad, 4]);
    }
}

#[tokio::test(start_paused = true)]
async fn bodies_that_all_fail_for_an_hour_cost_the_receiver_few_repeats() {
    let rig = acquainted(0, |it| it == "a-0-1").await;
    rig.live((2..5).map(|count| ("a", 0, count)), 3_600_000).await;
    assert_eq!(rig.taken(), ["a-0-1"; 1 + 2 * TRIALS as usize]);
}

#[tokio::test(start_paused = true)]
async fn a_late_document_that_always_fails_holds_up_nothing_and_is_given_up() {
    let rig = Rig::new(|it| (7, if it == "a-0-0" { Err(Failure::Erred("500".into())) } else { Ok(()) }));
    rig.live((0..15).map(|count| ("a", 0, count)), 60_000).await;
    assert_eq!(rig.taken(), Vec::from_iter((1..15).map(|count| name(("a", 0, count)))));
    assert!(rig.folder.path().join("place.webhook/00000000-a-0-0.json.passed").exists());
}

/// No bookmark offers an unsaved alert again. A file in the folder's place stands for a disk that refuses it.
#[tokio::test(start_paused = true)]
async fn an_unsaved_alert_outlasts_a_full_disk_and_a_restart() {
    let rig = Rig::new(|_| (7, Ok(())));
    let (bookmark, folder) = (rig.folder.path().join("place"), rig.folder.path().join("place.webhook"));
    let courier = Courier::open(rig.pager.clone(), (&bookmark, "id".into()), &rig.roster).unwrap();
    fs::remove_dir(&folder).and_then(|()| fs::write(&folder, "")).unwrap();
    let message = Message { identifier: "unsaved".into(), summary: String::new(), xml: String::new() };
    assert!(courier.take(&rig.roster, &("a".into(), None), &message, None, false).await.is_err());
    fs::remove_file(&folder).unwrap();
    rig.live([], 60_000).await;
    assert_eq!(rig.taken(), ["unsaved"], "the unsaved alert is lost");
    rig.live([("a", 0, 1)], 60_000).await;
    assert_eq!(rig.taken(), ["unsaved", "a-0-1"], "it is posted again");
}

/// It has never taken a document, so there is no witness.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "out of order")]
async fn known_issue_a_new_receiver_that_recovers_just_as_a_later_document_is_tried_gets_them_in_order() {
    let rig = recovering(6);
    rig.live((0..3).map(|count| ("a", 0, count)), 1_200_000).await;
    assert!(rig.taken().is_sorted(), "out of order");
}
