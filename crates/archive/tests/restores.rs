//! Archives that were left out of a restore.

use futures_util::TryStreamExt;
use tempfile::TempDir;
use tidewatch_archive::{Archive, Copier, MadeUpLog, Place, Source};
use tidewatch_proof::{Change, SensorId, Valley};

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
