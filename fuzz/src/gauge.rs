//! What a gauge reads: its logger's output, its declaration, and its broker's packets.

use std::fs;

use tidewatch_gauge::decode::{
    Changes, Declaration, Decoded, Decoder, Frame, Record, STATE_BYTES_MAX, Sample,
};
use tidewatch_mqtt::link::count_packets;
use tidewatch_proof::{Entry, Measurement, Payload, Reading, SensorId};

const NOW_MS: u64 = 1_893_456_000_000;

/// A message in the gauge's own forms.
pub(crate) fn values(bytes: &[u8]) -> bool {
    let record = Record { topic: Some("weir/level"), is_retained: true, ..Record::line(bytes, NOW_MS) };
    check(&Decoder::new(Declaration::default(), &[]).decode(record))
}

pub(crate) fn values_seeds() -> Vec<Vec<u8>> {
    let csv = ["1.25", "level=1.25,rain=3", "time,level,-\n2030-01-01T00:00:00Z,-2e-3,x\n1893456000,4,\"y\""];
    let senml = r#"[{"bt":1893456000,"bv":1,"n":"level","u":"m","v":1.25},{"n":"level","t":2,"v":3}]"#;
    csv.into_iter().chain([senml, r#"{"level":1.25}"#]).map(Vec::from).collect()
}

/// A file may have an integer of over 63 bits, which is too large for TOML's own values.
fn has_huge_integer(text: &str) -> bool {
    text.parse::<toml::Table>().is_err_and(|error| {
        let word = error.span().and_then(|span| text.get(span)).unwrap_or_default();
        let is_integer = word.trim_start_matches(['+', '-']).starts_with(|it: char| it.is_ascii_digit());
        is_integer && format!("it = {word}").parse::<toml::Table>().is_err()
    })
}

/// A declaration, the byte 0, and a file. A gauge that is restarted before each record must read the same rows.
pub(crate) fn declared(bytes: &[u8]) -> bool {
    let mut parts = bytes.splitn(2, |&byte| byte == 0);
    let text = String::from_utf8_lossy(parts.next().unwrap_or_default());
    let as_changes = text.parse::<Changes>().map(|changes| changes.apply_to(""));
    let Ok(declaration) = text.parse::<Declaration>() else { return false };
    let is_taken = matches!(as_changes, Ok(Ok(_)));
    assert!(is_taken || has_huge_integer(&text), "it is refused on the command line: {as_changes:?}");
    let (mut decoder, mut rest) = (Decoder::new(declaration.clone(), &[]), parts.next().unwrap_or_default());
    let mut is_taken = true;
    while let Frame::Record(length) = decoder.frame(rest, true) {
        let (record, state) = (Record::line(&rest[..length], NOW_MS), decoder.state());
        assert!(length > 0 && state.len() <= STATE_BYTES_MAX);
        decoder.may_misread_tail(record.bytes);
        let decoded = decoder.decode(record);
        assert_eq!(decoded.rows, Decoder::new(declaration.clone(), &state).decode(record).rows);
        is_taken &= check(&decoded);
        rest = &rest[length..];
    }
    is_taken
}

pub(crate) fn declared_seeds() -> Vec<Vec<u8>> {
    let examples =
        fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../examples/loggers")).expect("it is there");
    let samples =
        examples.flatten().map(|file| file.path()).filter(|path| *path != path.with_extension("toml"));
    let read = |path| fs::read(path).expect("it is there");
    samples.map(|sample| [read(sample.with_extension("toml")), read(sample)].join(&0)).collect()
}

/// Whatever is taken must be fit to sign, and nothing that is set aside may pass for another line.
fn check(decoded: &Decoded) -> bool {
    for Sample { time_ms, measurements } in decoded.rows.iter().map(|row| row.sample.clone()) {
        for measurement in &measurements {
            assert!(
                measurement.to_string().parse::<Measurement>().is_ok(),
                "{measurement} cannot be read back"
            );
        }
        let reading = Reading { sensor: SensorId(0), number: 1, time_ms, measurements };
        assert!(Entry::new(&Payload::Reading(reading), [0; 64]).is_ok());
    }
    assert!(decoded.set_aside.iter().all(|it| it.kept.matches(['\n', '\r']).count() <= 1));
    decoded.set_aside.is_empty()
}

/// What a broker sends, in either version.
pub(crate) fn broker(bytes: &[u8]) -> bool {
    [true, false]
        .map(|is_version_5| count_packets(bytes, is_version_5).is_ok_and(|count| count > 0))
        .contains(&true)
}

pub(crate) fn broker_seeds() -> Vec<Vec<u8>> {
    vec![
        b"\x20\x03\x01\0\0\x90\x04\0\x01\0\x01\x32\x07\0\x01t\0\x01\x001\xb0\x04\0\x03\0\x11\xd0\0".into(),
        b"\x20\x02\x01\0\x90\x03\0\x01\x01\x33\x06\0\x01t\0\x011\xb0\x02\0\x03".into(),
    ]
}
