//! A roster keeps its past in little room, and must still give all of it back.

use std::fs;
use std::num::NonZeroU32;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_proof::*;

/// An epoch's end, and its records.
type Epoch = (u64, Vec<SensorRecord>);

/// A valley after random changes to stretches of its gauges, with its epochs, and the changes as they were made.
fn changed_often(seed: u64) -> (Roster, Vec<Epoch>, Vec<Transition>) {
    let mut valley = Valley::new([0; 32], 4, 300).unwrap().with_authority(&[0; 32], 1, None).unwrap();
    let (mut rng, mut log) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
    let (mut epochs, mut transitions) = (Vec::new(), Vec::new());
    for turn in 0..12 {
        let (mut wanted, before) = (valley.roster.file().clone(), valley.roster.sensors().to_vec());
        for _ in 0..3 {
            let (from, what, period) =
                (rng.random_range(0..300), rng.random_range(0..5), rng.random_range(0..3));
            for record in wanted.sensors.iter_mut().skip(from).step_by(rng.random_range(1..3)) {
                match what {
                    0 => record.km += 1.0,
                    1 => record.kinds = vec![format!("level:{}", period + 1).parse().unwrap()],
                    2 if rng.random_bool(0.1) => record.status = SensorStatus::Revoked,
                    3 => record.allowance = NonZeroU32::new(rng.random_range(0..3) * 3600),
                    _ => record.period_s = NonZeroU32::new(period),
                }
            }
        }
        let key = Valley::sensor_secret(&[1; 32], SensorId(turn)).public();
        wanted.sensors.push(SensorRecord::new(key, format!("new-{turn}"), 1.0));
        let text =
            Change::between(&valley.roster, &wanted).to_text().unwrap().expiring_at(turn.into()).unwrap();
        let round = valley.roster.params().base() + 2;
        transitions.push(valley.enact_text(text, round, &mut log).unwrap());
        epochs.push((log.len() as u64, before));
    }
    epochs.push((u64::MAX, valley.roster.sensors().to_vec()));
    (valley.roster, epochs, transitions)
}

#[test]
fn every_record_and_text_of_the_past_comes_back_as_it_was() {
    for seed in 0..3 {
        let (roster, epochs, transitions) = changed_often(seed);
        for id in (0..313).map(SensorId) {
            let mut all =
                Vec::from_iter(epochs.iter().filter_map(|(end, it)| Some((*end, it.get(id.index())?))));
            for (end, records) in &epochs {
                assert_eq!(roster.sensor_at(id, end - 1).as_deref(), records.get(id.index()));
            }
            all.reverse();
            all.dedup_by_key(|(_, record)| *record);
            let all = all.into_iter().rev().map(|(end, record)| (end, record.clone()));
            assert!(roster.sensor_records(id).map(|(end, record)| (end, record.into_owned())).eq(all));
        }
        assert!(roster.transitions().any(|it| it.text.unpacked().is_some()));
        for (kept, made) in roster.transitions().zip(&transitions) {
            assert_eq!(borsh::to_vec(kept).unwrap(), borsh::to_vec(made).unwrap());
            assert_eq!(kept.text.expires_at(), made.text.expires_at());
            assert_eq!(kept.text.unpacked().unwrap_or(kept.text.clone()).part(1), made.text.part(1));
        }
    }
}

#[test]
fn a_file_is_read_in_parts_as_it_would_be_whole() {
    let (roster, ..) = changed_often(0);
    let (text, folder) = (roster.to_toml(), tempfile::tempdir().unwrap());
    let (first, changes) = text.split_at(text.find("[[change]]").unwrap());
    let (nodes, sensors) = first.split_at(first.find("[[sensor]]").unwrap());
    let edited = [
        text.clone(),
        text.replace('\n', "\r\n"),
        text.replacen("[[change]]", "[[ change ]] # the first", 1),
        text.replacen("name = \"valley\"", "name = '''\n[[change]]\n'''", 1),
        format!("{nodes}{changes}\n{sensors}"),
        format!("{text}\n[unknown]"),
        text[..text.len() - 9].to_owned(),
    ];
    for (at, text) in edited.iter().enumerate() {
        let path = folder.path().join("roster.toml");
        fs::write(&path, text).unwrap();
        let [in_parts, whole] = [RosterFile::read(&path), RosterFile::from_toml(text)];
        assert_eq!(whole.is_ok(), at < 5, "{at}");
        assert!(in_parts.map_err(|it| it.to_string()) == whole.map_err(|it| it.to_string()), "{at}");
    }
}
