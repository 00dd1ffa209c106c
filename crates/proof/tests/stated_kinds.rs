//! What a roster says of a gauge's kinds and their periods.
#![cfg(test)]

use std::num::NonZeroU32;

use tidewatch_proof::*;

/// A roster whose first gauge has these lines too.
fn roster(lines: &str) -> Result<Roster> {
    let text = Valley::new([1; 32], 4, 1).unwrap().roster.file().to_toml();
    Roster::new(RosterFile::from_toml(&format!("{text}{lines}\n"))?)
}

fn gauge(lines: &str) -> SensorRecord {
    roster(lines).unwrap().sensors()[0].clone()
}

#[test]
fn a_kind_has_its_own_period_or_else_the_gauges() {
    let kinds = [Kind::LEVEL, Kind::BATTERY, Kind(200)];
    let periods = |lines| kinds.map(|kind| gauge(lines).period(kind).map(|it| it.as_secs()));
    assert_eq!(periods(""), [None; 3]);
    assert_eq!(periods("period_s = 900"), [Some(900); 3]);
    assert_eq!(periods("kinds = ['level', 'battery:60']"), [None, Some(60), None]);
    assert_eq!(periods("period_s = 900\nkinds = ['level', 'kind200:5']"), [Some(900), Some(900), Some(5)]);
    assert_eq!(kinds.map(|kind| gauge("kinds = ['level']").measures(kind)), [true, false, false].map(Some));
    assert_eq!(gauge("").measures(Kind::LEVEL), None);
}

#[test]
fn kinds_are_written_as_they_were_read_and_leave_the_network_alone() {
    let (plain, stated) = (roster("").unwrap(), roster("kinds = ['rain:900', 'kind200']").unwrap());
    assert!(!plain.file().to_toml().contains("kinds"));
    assert_eq!(RosterFile::from_toml(&stated.file().to_toml()).unwrap(), *stated.file());
    assert_eq!(plain.hash(), stated.hash());
}

#[test]
fn an_unsound_statement_is_refused_with_its_reason() {
    for (kinds, reason) in [
        ("'depth'", "is not a kind"),
        ("'rain:0'", "whole seconds"),
        ("'rain:15m'", "whole seconds"),
        ("'level', 'kind1:60'", "each kind only once"),
    ] {
        let error = roster(&format!("kinds = [{kinds}]")).unwrap_err().to_string();
        assert!(error.contains(reason), "{error}");
    }
}

#[test]
fn the_allowance_follows_the_quickest_period() {
    let allowance = |lines| NonZeroU32::get(gauge(lines).allowance_for_periods());
    assert_eq!(allowance(""), SensorRecord::DEFAULT_ALLOWANCE);
    assert_eq!(allowance("period_s = 1"), 72_000);
    assert_eq!(allowance("period_s = 900"), 3_600);
    assert_eq!(allowance("period_s = 900\nkinds = ['level:10', 'rain']"), 7_200);
    assert_eq!(allowance("kinds = ['level', 'battery:3600']"), SensorRecord::DEFAULT_ALLOWANCE);
}
