//! Alerts that a follower has raised on readings which were not saved.

use std::fmt;

use anyhow::ensure;
use tidewatch_follower::cap::not_saved::readings_in;
use tidewatch_follower::export::timestamp;
use tidewatch_proof::{Reading, Roster, Unsealed};

/// No key that this roster knows has signed the readings. They have no seal that could name a later roster.
#[derive(Debug)]
pub(crate) struct NotSigned;

impl fmt::Display for NotSigned {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("its readings are not signed by their gauges")
    }
}

/// What is to be said of a document, if it is such an alert. It fails unless the gauges have signed its readings.
pub(crate) fn verdict(name: &str, xml: &str, roster: &Roster) -> anyhow::Result<Option<String>> {
    let Some(signed) = readings_in(xml)? else { return Ok(None) };
    let is_present = roster.check_unsealed(&signed);
    ensure!(!signed.is_empty() && (is_present || were_signed(signed.clone(), roster)?), NotSigned);
    let retired = if is_present {
        ""
    } else {
        " One has signed with a key that is no longer in force, and may be stolen."
    };
    let line = |Reading { sensor, number, time_ms, measurements }| {
        let (gauge, values) =
            (&roster.sensors()[sensor.index()].name, measurements.iter().map(ToString::to_string));
        format!("NOT SAVED {gauge} #{number}  {}  {}\n", timestamp(time_ms), Vec::from_iter(values).join(" "))
    };
    let lines = String::from_iter(signed.iter().flat_map(|it| it.entry().readings()).map(line));
    Ok(Some(format!(
        "{lines}UNVERIFIED {name}: the gauges have signed these readings, and nothing else in it was checked. \
         No seal covers them: `tidewatch history` shows whether they have been saved since.{retired}"
    )))
}

/// Whether each is under a key that its gauge has had. No seal says in which roster's time they were signed.
fn were_signed(mut signed: Vec<Unsealed>, newest: &Roster) -> anyhow::Result<bool> {
    let (mut roster, mut changes) = (newest.first(), newest.transitions());
    loop {
        signed.retain(|it| !roster.check_unsealed(std::slice::from_ref(it)));
        match changes.next().filter(|_| !signed.is_empty()) {
            Some(change) => roster = roster.follow_verified(change)?,
            None => return Ok(signed.is_empty()),
        }
    }
}
