//! Unsaved readings that are not dated near the present, as when a gauge's clock goes wrong in an outage.
//!
//! By its date such a reading may be an old flood that a stranger passes on. But if its number is above the gauge's last in the
//! log, the rules have yet to meet it. So the gauge's newest word is judged as it would be if the log saved it now.

use std::collections::BTreeMap;

use tidewatch_proof::{LogTime, Reading, Unsealed};
use tidewatch_rules::{Digest, Millionths, Rule};

use super::watches::Watches;

type Signed = (Reading, Unsealed);

/// What is known of one gauge.
#[derive(Default)]
pub(super) struct Misdated {
    /// The highest number that has been judged. None raises an alert twice.
    newest: u64,
    /// Its last number in the log when the digests began.
    saved: u64,
    /// By the names of the rules that have met such a reading. They have the readings in the order of their numbers.
    digests: BTreeMap<String, Digest>,
}

impl Misdated {
    pub(super) fn forget_rules(&mut self) {
        self.digests.clear();
    }

    /// Takes the gauge's unsaved readings, which are those that are `held` and the rules' digests of `older` ones. Returns the
    /// rules under which a new one shows it high.
    pub(super) fn judge<'a, 'b>(
        &mut self,
        watches: &'a Watches,
        (held, older): (impl Iterator<Item = &'b Signed>, &BTreeMap<String, Digest>),
        saved: u64,
        now: LogTime,
    ) -> Vec<(&'a Rule, Signed, Millionths)> {
        if std::mem::replace(&mut self.saved, saved) != saved {
            self.digests.clear();
        }
        let (mut held, mut highs) = (Vec::from_iter(held.filter(|it| it.0.number > saved)), Vec::new());
        held.sort_by_key(|it| it.0.number);
        let readings = Vec::from_iter(held.iter().map(|it| &it.0));
        let first_new = readings.partition_point(|it| it.number <= self.newest);
        let Some(last) = readings[first_new..].last() else { return highs };
        self.newest = last.number;
        for watch in watches.all.iter().filter(|it| it.rule().watches(last.sensor)) {
            let (name, is_misdated) = (&watch.rule().name, |it: &&Reading| !watch.is_recent(it, now));
            let first = match self.digests.contains_key(name) {
                true => first_new,
                false if readings[first_new..].iter().any(is_misdated) => 0,
                false => continue,
            };
            let digest = self
                .digests
                .entry(name.clone())
                .or_insert_with(|| older.get(name).cloned().unwrap_or_default());
            if let Some((place, figure)) = watch.high_if_saved(digest, &readings[first..], now)
                && first + place >= first_new
                && is_misdated(&readings[first + place])
            {
                highs.push((watch.rule(), held[first + place].clone(), figure));
            }
        }
        highs
    }
}
