//! What people type as an option, in a query, or into a station list.

use std::time::Instant;

use tidewatch_follower::follow::Webhook;
use tidewatch_follower::postgres::Database;
use tidewatch_gauge::Columns;
use tidewatch_gauge::list::List;
use tidewatch_proof::{Measurement, StatedKind};
use tidewatch_rules::duration;

/// A length of time, a measurement, a stated kind, a list of columns, or an outlet's address.
pub(crate) fn words(bytes: &[u8]) -> bool {
    let text = String::from_utf8_lossy(bytes);
    let wait = duration::parse(&text).map(|wait| Instant::now() + wait);
    let measurement = text.parse::<Measurement>().map(|it| it.to_string());
    [
        wait.is_ok(),
        measurement.is_ok(),
        text.parse::<StatedKind>().is_ok(),
        text.parse::<Columns>().is_ok(),
        text.parse::<Webhook>().is_ok(),
        Database::new(&text, None).is_ok(),
    ]
    .contains(&true)
}

pub(crate) fn words_seeds() -> Vec<Vec<u8>> {
    let seeds = [
        "1s 1000ms",
        "1.5y 2months",
        "level=-1.25e2",
        "kind7",
        "time,level",
        "https://duty:word@pager.test:8443/hook?key=1",
        "postgresql://feed@db.test:5432,[::1]:6432/river?connect_timeout=3&keepalives_idle=5",
    ];
    seeds.map(Vec::from).into()
}

pub(crate) fn list(bytes: &[u8]) -> bool {
    List::parse(bytes).is_ok()
}

pub(crate) fn list_seeds() -> Vec<Vec<u8>> {
    vec![include_bytes!("../../examples/stations.csv").into()]
}
