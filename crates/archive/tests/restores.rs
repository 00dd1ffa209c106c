//! Archives that were left out of a restore.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use futures_util::TryStreamExt;
use tempfile::TempDir;
use tidewatch_archive::{Archive, Copier, MadeUpLog, Place, Source};
use tidewatch_proof::{Change, NodeId, SensorId, Valley};

async fn copy_all(place: &Place, log: &MadeUpLog) -> Copier {
    let archive = Archive::open_or_create(place, log.roster(), 512).await.expect("it is copied");
    let mut copier = Copier::resume(archive).await.expect("it is copied");
    while !copier.copy_towards(log, log.size()).await.expect("it is copied") {}
    copier
}

#[tokio::test]
async fn an_archive_goes_on_though_the_journals_gave_its_last_rounds_another_order() {
    let valley = Valley::new([1; 32], 4, 8).and_then(|it| it.with_authority(&[2; 32], 1, None)).unwrap();
    let [mut lost, mut restored] = [(); 2].map(|()| MadeUpLog::new(valley.clone(), 1_800_000_000));
    [&mut lost, &mut restored].into_iter().for_each(|log| log.grow_to(600, 0..4));
    lost.grow_to(1500, 0..4);
    let folder = TempDir::new().unwrap();
    let place = Place::Folder(folder.path().into());
    copy_all(&place, &lost).await;

    let sure = restored.receipt(0).seal.head;
    restored.log(&[(SensorId(5), 1, 7)]);
    let change = Change { restored_at: Some(1_800_000_000), ..Change::to(&restored.valley.roster) };
    let heads = [sure, restored.receipt(0).seal.head];
    restored.enact_text(change.to_text().unwrap().restoring(&heads, &[]).unwrap());
    restored.grow_to(2000, 0..4);
    assert_eq!(copy_all(&place, &restored).await.tree().root(), restored.receipt(0).seal.head.root);
    assert!(folder.path().join("lost").exists());
}

#[tokio::test]
async fn an_archive_that_ends_within_a_guessed_round_goes_on_and_moves_only_another_order_aside() {
    let round = |sensors: [u32; 4]| sensors.map(|sensor| (SensorId(sensor), 1, 7));
    // The guesses begin within a segment, at its start, and just before its end.
    for (size, is_same, keeps_running) in [600, 1024, 1022]
        .into_iter()
        .flat_map(|size| [(size, false, false), (size, false, true), (size, true, false), (size, true, true)])
    {
        let valley = Valley::new([1; 32], 4, 8).and_then(|it| it.with_authority(&[2; 32], 1, None)).unwrap();
        let [mut lost, mut restored] = [(); 2].map(|()| MadeUpLog::new(valley.clone(), 1_800_000_000));
        [&mut lost, &mut restored].into_iter().for_each(|log| log.grow_to(size, 0..4));
        let sure = restored.receipt(0).seal.head;
        lost.log(&round([4, 5, 6, 7])[if is_same { 0..4 } else { 1..4 }]);
        lost.grow_to(1500, 0..4);
        let folder = TempDir::new().unwrap();
        let place = Place::Folder(folder.path().into());
        let archive = Archive::open_or_create(&place, lost.roster(), 512).await.unwrap();
        let mut copier = Copier::resume(archive).await.unwrap();
        while !copier.copy_towards(&lost, sure.size + 2).await.unwrap() {}

        restored.log(&round([4, 5, 6, 7]));
        let change = Change { restored_at: Some(1_800_000_000), ..Change::to(&restored.valley.roster) };
        let heads = [sure, restored.receipt(0).seal.head];
        restored.enact_text(change.to_text().unwrap().restoring(&heads, &[]).unwrap());
        restored.grow_to(2000, 0..4);
        while keeps_running && !copier.copy_towards(&restored, restored.size()).await.unwrap() {}
        let copier = copy_all(&place, &restored).await;
        assert_eq!(copier.tree().root(), restored.receipt(0).seal.head.root);
        assert_eq!(folder.path().join("lost").exists(), !is_same);
        let runs = copier.archive().entries(0, copier.tree()).map_ok(|(_, entries)| entries);
        assert_eq!(runs.try_concat().await.unwrap().len() as u64, restored.size());
    }
}

/// The bytes of all segments in a folder, wherever they lie.
fn segments(folder: &Path) -> BTreeSet<Vec<u8>> {
    let within = |path: PathBuf| match path.is_dir() {
        true => segments(&path),
        false => fs::read(&path).into_iter().filter(|_| path.to_string_lossy().contains(".seg")).collect(),
    };
    fs::read_dir(folder).expect("it is there").flatten().flat_map(|it| within(it.path())).collect()
}

/// Archives a log that has gone on under other nodes. Returns the one that was restored from before that change.
async fn archive_a_lost_change(place: &Place, size: u64) -> MadeUpLog {
    let valley = Valley::new([1; 32], 5, 8).and_then(|it| it.with_authority(&[2; 32], 1, None));
    let mut restored = MadeUpLog::new(valley.expect("a sound valley"), 1_800_000_000);
    restored.grow_to(600, 0..4);
    let mut lost = restored.clone();
    lost.grow_to(700, 0..4);
    copy_all(place, &lost).await;
    lost.enact(&Change { leavers: [NodeId(4)].into(), ..Change::to(&lost.valley.roster) });
    lost.valley.nodes.truncate(4);
    lost.grow_to(size, 0..4);
    copy_all(place, &lost).await;
    let change = Change { restored_at: Some(1_800_000_000), ..Change::to(&restored.valley.roster) };
    let text = change.to_text().and_then(|it| it.restoring(&[restored.receipt(0).seal.head], &[]));
    restored.enact_text(text.expect("it is short"));
    restored.grow_to(2000, 0..4);
    restored
}

#[tokio::test]
async fn segments_that_the_nodes_of_a_lost_change_have_sealed_are_moved_aside_whole() {
    for size in [900, 1700] {
        let folder = TempDir::new().unwrap();
        let place = Place::Folder(folder.path().into());
        let restored = archive_a_lost_change(&place, size).await;
        let before = segments(folder.path());
        assert_eq!(copy_all(&place, &restored).await.tree().root(), restored.receipt(0).seal.head.root);
        assert!(before.is_subset(&segments(folder.path())) && !folder.path().join("replaced").exists());
    }
}

#[tokio::test]
async fn a_segment_that_is_written_anew_or_covered_is_kept_unless_it_has_the_same_entries() {
    let folders = [(); 2].map(|()| TempDir::new().unwrap());
    let [other, own] = folders.each_ref().map(|it| Place::Folder(it.path().into()));
    let recent =
        |at: usize| fs::read_dir(folders[at].path().join("recent")).unwrap().next().unwrap().unwrap();
    let mut restored = archive_a_lost_change(&other, 900).await;
    let mut copier = copy_all(&own, &restored).await;
    let (rotten, stray) =
        (fs::read(recent(1).path()).unwrap()[9..].to_vec(), fs::read(recent(0).path()).unwrap());
    fs::write(recent(1).path(), &rotten).unwrap();
    assert_eq!(copier.archive().mend_recent(&restored).await.unwrap().len(), 1);

    // A copier of the lost log has written this one late.
    fs::write(folders[1].path().join("recent").join(recent(0).file_name()), &stray).unwrap();
    restored.grow_to(2020, 0..4);
    assert!(copier.copy_towards(&restored, restored.size()).await.unwrap());
    assert_eq!(segments(&folders[1].path().join("replaced")), [rotten, stray].into());
    assert_eq!(segments(&folders[1].path().join("recent")).len(), 1);
}

#[tokio::test]
async fn a_recent_segment_that_was_left_behind_stays_while_its_whole_one_is_missing() {
    let (mut log, folder) =
        (MadeUpLog::new(Valley::new([1; 32], 4, 8).unwrap(), 1_800_000_000), TempDir::new().unwrap());
    let place = Place::Folder(folder.path().into());
    log.grow_to(300, 0..4);
    copy_all(&place, &log).await;
    let path = fs::read_dir(folder.path().join("recent")).unwrap().next().unwrap().unwrap().path();
    let left = fs::read(&path).unwrap();
    log.grow_to(1600, 0..4);
    copy_all(&place, &log).await;
    fs::write(&path, left)
        .and_then(|()| fs::remove_file(folder.path().join("segments/000000/000000000.seg")))
        .unwrap();
    log.grow_to(1700, 0..4);
    copy_all(&place, &log).await;
    assert!(path.exists());
    assert_eq!(segments(&folder.path().join("recent")).len(), 2);
}
