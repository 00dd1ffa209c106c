//! Archives in folders, written from made-up logs.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures_util::TryStreamExt;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;
use tidewatch_archive::{Archive, Copier, Error, MadeUpLog, Place, Result, Source};
use tidewatch_proof::{Change, Dated, Entry, SensorId, SensorStatus, Valley};

const SEGMENT: u64 = 512;

fn log() -> MadeUpLog {
    let valley = Valley::new([1; 32], 4, 40).and_then(|valley| valley.with_authority(&[2; 32], 1, None));
    MadeUpLog::new(valley.expect("a sound valley"), 1_800_000_000)
}

async fn copier(folder: &Path, log: &MadeUpLog, segment: u64) -> Result<Copier> {
    let first = Arc::new(log.valley.roster.first());
    Copier::resume(Archive::open_or_create(&Place::Folder(folder.into()), first, segment).await?).await
}

async fn copy(copier: &mut Copier, log: &MadeUpLog, size: u64) -> Result<()> {
    while !copier.copy_towards(log, size).await? {}
    Ok(())
}

/// Reads all that the archive holds from an index on, with only the archive's own roster.
async fn read(folder: &Path, from: u64) -> Result<Vec<Entry>> {
    let place = Place::Folder(folder.into());
    let mut archive = Archive::open(&place, Archive::own_roster(&place).await?).await?;
    archive.check_rosters().await?;
    let end = archive.end().await?.map(|end| end.tree).unwrap_or_default();
    archive.entries(from, &end).map_ok(|(_, entries)| entries).try_concat().await
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut files =
        Vec::from_iter(paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }));
    files.sort();
    files
}

fn revoke_the_last(log: &mut MadeUpLog) {
    let mut wanted = log.valley.roster.file().clone();
    wanted.sensors.iter_mut().rfind(|it| it.is_active()).expect("a sensor").status = SensorStatus::Revoked;
    log.enact(&Change::between(&log.valley.roster, &wanted));
}

#[tokio::test]
async fn two_copiers_that_are_killed_at_random_leave_the_whole_log_through_changes() {
    for seed in 0..6 {
        let (folder, mut log, mut rng) = (TempDir::new().unwrap(), log(), ChaCha8Rng::seed_from_u64(seed));
        let segment = [SEGMENT, 8192][seed as usize % 2];
        let mut copiers = [None, None];
        for turn in 0..40 {
            log.grow_to(log.size() + rng.random_range(1..segment / 8), 0..rng.random_range(1..30));
            if turn % 13 == 5 {
                revoke_the_last(&mut log);
            }
            // Each may be told of a size that the other has passed, and be stopped in the middle of any call.
            let work = async |slot: &mut Option<Copier>, size: u64, polls: u32| {
                let mut own = match slot.take() {
                    Some(own) => own,
                    None => copier(folder.path(), &log, segment).await.unwrap(),
                };
                let kill = async {
                    for _ in 0..polls {
                        tokio::task::spawn_blocking(|| {}).await.unwrap();
                    }
                };
                let has_ended = tokio::select! {
                    copied = copy(&mut own, &log, size) => copied.map(|()| true).unwrap(),
                    () = kill => false,
                };
                *slot = Some(own).filter(|_| has_ended || polls.is_multiple_of(2));
            };
            let [a, b] = &mut copiers;
            let size = log.size();
            tokio::join!(
                work(a, size, rng.random_range(0..200)),
                work(b, rng.random_range(size / 2..=size), rng.random_range(0..200))
            );
        }
        let mut last = copier(folder.path(), &log, segment).await.unwrap();
        copy(&mut last, &log, log.size()).await.unwrap();
        assert_eq!(read(folder.path(), 0).await.unwrap(), log.entries, "seed {seed}");
        let from = rng.random_range(0..log.size());
        assert_eq!(read(folder.path(), from).await.unwrap(), log.entries[from as usize..], "seed {seed}");
        assert_eq!(last.archive().roster().hash(), log.valley.roster.hash());
    }
}

#[tokio::test]
async fn a_slow_valley_leaves_few_objects_and_an_idle_one_none() {
    let (folder, mut log) = (TempDir::new().unwrap(), log());
    let mut copier = copier(folder.path(), &log, 1 << 14).await.unwrap();
    while log.size() < 9000 {
        log.grow_to(log.size() + 200, 0..9);
        copy(&mut copier, &log, log.size()).await.unwrap();
    }
    let (recent, size) = (files(&folder.path().join("recent")), log.size());
    assert_eq!(recent.len(), 3, "{recent:?}");
    log.log(&[]);
    copy(&mut copier, &log, log.size()).await.unwrap();
    assert_eq!((files(&folder.path().join("recent")), copier.stored()), (recent, size));

    log.grow_to(1 << 14, 0..9);
    copy(&mut copier, &log, 1 << 14).await.unwrap();
    assert_eq!(files(&folder.path().join("recent")), Vec::<PathBuf>::new());
}

#[tokio::test]
async fn no_damaged_cut_or_missing_object_changes_what_is_read() {
    let (folder, mut log, mut rng) = (TempDir::new().unwrap(), log(), ChaCha8Rng::seed_from_u64(1));
    log.grow_to(SEGMENT + 100, 0..20);
    revoke_the_last(&mut log);
    log.grow_to(3 * SEGMENT + 100, 0..20);
    copy(&mut copier(folder.path(), &log, SEGMENT).await.unwrap(), &log, log.size()).await.unwrap();
    let (mut tried, mut refused) = (0, 0);
    for file in files(folder.path()).iter().filter(|file| file.extension().is_some_and(|it| it == "seg")) {
        let (sound, name) = (fs::read(file).unwrap(), file.file_name().unwrap().to_str().unwrap());
        for at in Vec::from_iter((0..60).map(|turn| rng.random_range(0..[sound.len(), 600][turn % 2]))) {
            let mut bytes = sound.clone();
            bytes[at] ^= 1 << rng.random_range(0..8);
            fs::write(file, bytes).unwrap();
            match read(folder.path(), 0).await {
                // A few bits, such as those of zstd's own header, mean nothing.
                Ok(entries) => assert_eq!(entries, log.entries),
                Err(error) => refused += usize::from(error.to_string().contains(name)),
            }
            tried += 1;
        }
        fs::write(file, &sound[..sound.len() - 1]).unwrap();
        assert!(matches!(read(folder.path(), 0).await, Err(Error::Damaged { .. })));
        fs::write(file, sound).unwrap();
    }
    assert!(tried == 240 && refused > 230, "{refused} of {tried}");
    for name in ["segments/000000/000000001.seg", "changes/00000001.json", "first-roster.toml"] {
        let (file, aside) = (folder.path().join(name), folder.path().join("aside"));
        fs::rename(&file, &aside).unwrap();
        assert!(read(folder.path(), 0).await.unwrap_err().to_string().contains(name));
        fs::rename(aside, file).unwrap();
    }
}

#[tokio::test]
async fn a_rival_log_is_neither_appended_nor_read() {
    let (ours, theirs, mut log) = (TempDir::new().unwrap(), TempDir::new().unwrap(), log());
    log.grow_to(100, 0..10);
    let mut rival = log.clone();
    log.grow_to(2 * SEGMENT + 50, 0..10);
    rival.grow_to(3 * SEGMENT + 50, 0..11);
    let mut own = copier(ours.path(), &log, SEGMENT).await.unwrap();
    copy(&mut own, &log, log.size()).await.unwrap();
    assert!(copy(&mut own, &rival, rival.size()).await.is_err());
    assert_eq!(read(ours.path(), 0).await.unwrap(), log.entries);

    copy(&mut copier(theirs.path(), &rival, SEGMENT).await.unwrap(), &rival, rival.size()).await.unwrap();
    let name = "segments/000000/000000001.seg";
    fs::copy(theirs.path().join(name), ours.path().join(name)).unwrap();
    assert!(matches!(read(ours.path(), 0).await, Err(Error::Fork(found)) if found == name));
}

#[tokio::test]
async fn an_archive_of_another_valley_or_a_later_format_is_refused() {
    let (folder, log) = (TempDir::new().unwrap(), log());
    copier(folder.path(), &log, SEGMENT).await.unwrap();
    let other = MadeUpLog::new(Valley::new([9; 32], 4, 1).unwrap(), 0);
    assert!(matches!(copier(folder.path(), &other, SEGMENT).await, Err(Error::OtherNetwork)));
    fs::write(folder.path().join("archive.json"), r#"{"version": 3}"#).unwrap();
    let opened = Archive::open(&Place::Folder(folder.path().into()), log.roster()).await;
    assert!(matches!(opened, Err(Error::OtherFormat(3))));
}

#[tokio::test]
async fn one_gauges_history_is_whole_and_true_or_refused() {
    let (folder, mut log, mut rng) = (TempDir::new().unwrap(), log(), ChaCha8Rng::seed_from_u64(1));
    while log.size() < 5 * 4096 + 700 {
        log.grow_to(log.size() + 1, rng.random_range(0..9)..rng.random_range(9..40));
    }
    let (mut copier, size) = (copier(folder.path(), &log, 4096).await.unwrap(), log.size() - 1);
    copy(&mut copier, &log, size).await.unwrap();
    let history = async |sensor, from| {
        copier
            .archive()
            .history(SensorId(sensor), from, copier.tree())
            .map_ok(|(run, _)| run)
            .try_concat()
            .await
    };
    let logged = |sensor, from: u64| {
        let (entries, mut all) = (&log.entries[..size as usize], Vec::new());
        for (index, entry) in (0..).zip(entries).filter(|(_, entry)| entry.sensor() == SensorId(sensor)) {
            let time = entries[index as usize..]
                .iter()
                .find_map(Entry::mark)
                .map(|mark| mark.time)
                .unwrap_or_default();
            all.extend((index >= from).then(|| Dated { index, time, entry: entry.clone() }));
        }
        all
    };
    for (sensor, from) in [(0, 0), (8, 0), (8, 4096), (20, 9000), (38, 5 * 4096 + 1), (39, 0)] {
        let mut found = history(sensor, from).await.unwrap();
        found.retain(|it| it.index >= from);
        assert_eq!(found, logged(sensor, from), "sensor {sensor} from {from}");
    }

    let file = folder.path().join("segments/000000/000000002.seg");
    let (sound, whole, mut refused) = (fs::read(&file).unwrap(), logged(8, 0), 0);
    for at in (0..sound.len()).step_by(997) {
        fs::write(&file, [&sound[..at], &[sound[at] ^ 1], &sound[at + 1..]].concat()).unwrap();
        match history(8, 0).await {
            Ok(found) => assert_eq!(found, whole),
            Err(_) => refused += 1,
        }
    }
    assert!((10..sound.len() / 997 / 2).contains(&refused), "{refused} were refused");
}

#[tokio::test]
async fn a_copier_writes_a_rotten_or_missing_roster_anew() {
    let (folder, mut log) = (TempDir::new().unwrap(), log());
    (0..2).for_each(|_| revoke_the_last(&mut log));
    log.grow_to(100, 0..5);
    let mut copier = copier(folder.path(), &log, SEGMENT).await.unwrap();
    copy(&mut copier, &log, log.size()).await.unwrap();
    for name in ["first-roster.toml", "changes/00000001.json", "changes/00000002.json"] {
        let path = folder.path().join(name);
        let sound = fs::read_to_string(&path).unwrap();
        for damaged in [Some(sound.replace('7', "8")), Some(sound[..900].into()), None] {
            damaged.map_or_else(|| fs::remove_file(&path), |text: String| fs::write(&path, text)).unwrap();
            let mut mended = Vec::new();
            for _ in 0..3 {
                mended.extend(copier.check_recent(&log).await.unwrap());
            }
            assert_eq!((mended, &fs::read_to_string(&path).unwrap()), (vec![name.into()], &sound));
        }
    }
}

#[tokio::test]
async fn rot_in_a_snapshot_that_no_mark_proves_is_found_and_goes_no_further() {
    let (folder, mut log) = (TempDir::new().unwrap(), log());
    log.has_marks = false;
    log.grow_to(400, 0..1);
    log.grow_to(700, 1..2);
    log.has_marks = true;
    log.grow_to(800, 1..2);
    copy(&mut copier(folder.path(), &log, SEGMENT).await.unwrap(), &log, log.size()).await.unwrap();
    let path = folder.path().join("segments/000000/000000000.seg");
    let (mut bytes, state) = (fs::read(&path).unwrap(), [&[0; 4][..], &400u64.to_le_bytes()].concat());
    let chain = bytes.windows(12).position(|it| it == state).unwrap() + 30;
    bytes[chain] ^= 1;
    fs::write(path, bytes).unwrap();

    let mut copier = copier(folder.path(), &log, SEGMENT).await.unwrap();
    log.grow_to(1_100, 1..2);
    copy(&mut copier, &log, log.size()).await.unwrap();
    let flaw = copier.archive().check_unmarked().await.unwrap_err();
    assert!(flaw.to_string().contains("000000000.seg"), "{flaw}");
}

#[tokio::test]
async fn a_copier_that_has_restarted_writes_a_rotten_change_anew() {
    let (folder, mut log) = (TempDir::new().unwrap(), log());
    revoke_the_last(&mut log);
    copy(&mut copier(folder.path(), &log, SEGMENT).await.unwrap(), &log, log.size()).await.unwrap();
    let (name, place) = ("changes/00000001.json", Place::Folder(folder.path().into()));
    let path = folder.path().join(name);
    let sound = fs::read_to_string(&path).unwrap();
    for readings in [0, 10] {
        for rotten in ["rot".into(), sound.replacen("revoked", "revoket", 1)] {
            fs::write(&path, rotten).unwrap();
            let mut copier =
                Copier::resume(Archive::open(&place, log.roster()).await.unwrap()).await.unwrap();
            log.grow_to(log.size() + readings, 0..5);
            copy(&mut copier, &log, log.size()).await.unwrap();
            let mut mended = copier.take_mended();
            for _ in 0..3 {
                mended.extend(copier.check_recent(&log).await.unwrap());
            }
            assert_eq!((mended, &fs::read_to_string(&path).unwrap()), (vec![name.into()], &sound));
        }
    }
}

#[tokio::test]
async fn a_change_that_is_fetched_after_its_entries_is_not_taken_for_damage() {
    let (folder, mut log) = (TempDir::new().unwrap(), log());
    revoke_the_last(&mut log);
    log.grow_to(20, 0..5);
    let mut unaware = log.clone();
    unaware.valley.roster = log.valley.roster.first();
    let mut copier = copier(folder.path(), &log, SEGMENT).await.unwrap();
    copy(&mut copier, &unaware, log.size()).await.unwrap();
    let name = "changes/00000001.json";
    for expected in [vec![], vec![name]] {
        copy(&mut copier, &log, log.size()).await.unwrap();
        let mut mended = copier.take_mended();
        for _ in 0..3 {
            mended.extend(copier.check_recent(&log).await.unwrap());
        }
        assert_eq!(mended, expected);
        fs::remove_file(folder.path().join(name)).unwrap();
    }
}
