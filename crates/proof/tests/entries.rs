//! Entries and measurements: their limits, and one encoding for each.
#![cfg(test)]

use tidewatch_proof::{Entry, Gap, Kind, Measurement, Payload, Reading, SensorId};

fn reading(number: u64, count: usize) -> Payload {
    let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: -3, value: -1250 }; count];
    Payload::Reading(Reading { sensor: SensorId(9), number, time_ms: 5, measurements })
}

fn gap(from: u64, to: u64) -> Payload {
    Payload::Gap(Gap { sensor: SensorId(9), from, to })
}

fn entry(payload: &Payload) -> Entry {
    Entry::new(payload, [3; 64]).unwrap()
}

#[test]
fn entries_come_back_from_every_encoding() {
    let payloads = [reading(1, 1), gap(2, 1 + Gap::LENGTH_MAX), reading(Entry::NUMBER_MAX, 16)];
    let entries = payloads.each_ref().map(entry);
    assert_eq!(entries.each_ref().map(|entry| entry.payloads().next().unwrap()), payloads);
    assert_eq!(entries.each_ref().map(|entry| entry.bytes().len()), [92, Entry::BYTES_MIN, Entry::BYTES_MAX]);
    let run = entries.each_ref().map(Entry::bytes).concat();
    assert_eq!(Entry::parse_run(&run).unwrap(), entries);
    assert_eq!(borsh::to_vec(&entries).unwrap(), run);
    assert_eq!(borsh::from_slice::<[Entry; 3]>(&run).unwrap(), entries);
    assert_eq!(
        serde_json::from_str::<[Entry; 3]>(&serde_json::to_string(&entries).unwrap()).unwrap(),
        entries
    );
}

#[test]
fn payloads_beyond_the_limits_are_refused() {
    let readings = [reading(0, 1), reading(1 << 63, 1), reading(1, 0), reading(1, 17), reading(1, 257)];
    let gaps = [gap(0, 1), gap(3, 2), gap(1, Gap::LENGTH_MAX + 1), gap(1 << 63, 1 << 63)];
    for payload in readings.iter().chain(&gaps) {
        assert!(Entry::new(payload, [3; 64]).is_err(), "{payload:?}");
    }
}

#[test]
fn damaged_bytes_are_refused_or_read_exactly() {
    for sound in [entry(&reading(1, 2)), entry(&gap(4, 6))] {
        assert!(Entry::parse(&[sound.bytes(), &[0]].concat()).is_err());
        for (at, value) in (0..sound.bytes().len()).flat_map(|at| (0..=255).map(move |value| (at, value))) {
            let mut bytes = sound.bytes().to_vec();
            bytes[at] = value;
            assert!(Entry::parse(&bytes[..at]).is_err());
            let parsed = Entry::parse(&bytes).ok();
            assert_eq!(borsh::from_slice(&bytes).ok(), parsed);
            if let Some(entry) = parsed {
                assert_eq!(
                    Entry::new(&entry.payloads().next().unwrap(), entry.signature()).unwrap().bytes(),
                    bytes
                );
            }
        }
    }
}

#[test]
fn an_entry_follows_only_if_it_covers_the_next_number() {
    let lasts =
        |payload| (0..9).chain([u64::MAX]).filter(|&last| entry(&payload).follows(last)).collect::<Vec<_>>();
    assert_eq!(lasts(reading(4, 1)), [3]);
    assert_eq!(lasts(gap(4, 6)), [3, 4, 5]);
}

#[test]
fn decimals_keep_their_digits() {
    for (text, value, exponent, written) in [
        ("level=1.250", 1250, -3, "level=1.250"),
        ("rain = -.05", -5, -2, "rain=-0.05"),
        ("flow=12e2", 12, 2, "flow=1200"),
        ("kind200=-2147483648", i32::MIN, 0, "kind200=-2147483648"),
        ("kind1=0.30000000000000004", 300_000_000, -9, "level=0.300000000"),
        ("battery=21474836.475", 214_748_365, -1, "battery=21474836.5"),
    ] {
        let measurement: Measurement = text.parse().unwrap();
        assert_eq!((measurement.value, measurement.exponent), (value, exponent), "{text}");
        assert_eq!(measurement.to_string(), written);
        assert_eq!(measurement.to_f64(), measurement.decimal().parse::<f64>().unwrap());
    }
    for text in
        ["level", "depth=1", "kind256=1", "level=", "level=.", "level=NaN", "level=.-5", "level=1e999"]
    {
        assert!(text.parse::<Measurement>().is_err(), "{text}");
    }
}

#[test]
fn a_measurement_is_the_nearest_float_at_every_exponent() {
    for (value, exponent) in [-1, 7, i32::MAX].into_iter().flat_map(|it| (-128..=127).map(move |at| (it, at)))
    {
        let measurement = Measurement { value, exponent, .."level=1".parse().unwrap() };
        assert_eq!(measurement.to_f64(), measurement.decimal().parse::<f64>().unwrap(), "{value}e{exponent}");
    }
}
