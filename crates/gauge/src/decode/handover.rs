//! A counter belongs to its gauge, whichever input brings its totals. So each input takes it over from the last.
//!
//! **An instrument has one fingerprint:** all that chooses it, and all by which the input names it. A counter begins anew
//! when any of that changes, whichever names the owner has declared. Only the listed topics of one series may take turns.

use tidewatch_proof::Kind;

use super::name::{self, Name};
use super::row_path::RowPath;
use super::state::State;
use super::station::has_series;
use super::{Decoder, Pass, digest};
use crate::encode;

/// So many names are remembered, for all counters together.
const NAMES_MAX: usize = 16;

impl Pass<'_> {
    /// Has a counter begin anew at a total under another name than its last. One of an earlier date is only read again.
    pub(super) fn mind_names(&mut self, kind: Kind, names: &[Name], time_ms: Option<u64>) {
        let (counters, added) = (&mut self.state.counters, &mut self.state.added);
        if time_ms.zip(counters.get(&kind)).is_some_and(|(time_ms, it)| time_ms <= it.last_ms()) {
            return;
        }
        let station = &self.declaration.station;
        let serial =
            (added.toa5_serial != 0).then(|| (name::key(name::TOA5_SERIAL, kind), added.toa5_serial));
        // The owner has listed the topics by which one series comes.
        let is_route = |it: &Name| it.label == name::TOPIC && has_series(names) && station.has(&it.text);
        let own = names.iter().filter(|it| it.is_sure && !is_route(it));
        for (key, own) in own.map(|it| it.hashes(kind)).chain(serial) {
            match added.counted_by.iter().position(|it| it.0 == key) {
                Some(at) if std::mem::replace(&mut added.counted_by[at].1, own) != own => {
                    _ = counters.remove(&kind)
                }
                None if added.counted_by.len() < NAMES_MAX => added.counted_by.push((key, own)),
                _ => {}
            }
        }
    }
}

impl Decoder {
    /// What tells the states of one declaration's fields from those of another's. It follows the version.
    pub(crate) fn fingerprint_of(state: &[u8]) -> Option<u64> {
        Some(u64::from_le_bytes(*state.get(1..)?.first_chunk()?))
    }

    /// Takes the topic or filter from which its messages will come.
    pub(crate) fn subscribe(&mut self, topic: &str) {
        self.subscription = digest(&[topic.as_bytes()]) as u32;
        self.has_wildcard = topic.contains(['+', '#']);
    }

    /// Totals that come from another place than the last ones did are another instrument's.
    pub(super) fn mind_instrument(&mut self) {
        let terms = &self.declaration;
        let rows = terms.rows.as_ref().map(|rows| match rows {
            RowPath::Plain(steps) => format!("{steps:?}"),
            RowPath::Other(path) => path.to_string(),
        });
        let section = terms.section.as_ref().map(|it| &it.name);
        let place = (terms.address.map(u32::from), terms.measurement, section, rows);
        let place = [encode(&place), terms.station.texts.0.join("\n").into()].concat();
        let (now, then) = ([digest(&[&place]) as u32, self.subscription], self.state.added.counted_from);
        if now.iter().zip(then).any(|(&now, then)| now != then && now.min(then) != 0) {
            self.forget_counters();
        }
        self.state.added.counted_from = [0, 1].map(|at| if now[at] == 0 { then[at] } else { now[at] });
    }

    /// The times of the first and the last total of rain that this state has counted: as one pair, or as two if its clock
    /// has been set between them.
    pub(crate) fn rain_counted_in(state: &[u8]) -> Vec<(u64, u64)> {
        let state = State::load(state, Self::fingerprint_of(state).unwrap_or(0));
        let Some((first, last)) = state.counters.get(&Kind::RAIN).map(|it| it.counted_ms) else {
            return Vec::new();
        };
        match state.added.clock_leap_ms {
            (from, to) if first <= from && from < to && to <= last => vec![(first, from), (to, last)],
            _ => vec![(first, last)],
        }
    }

    /// Holds it to the names that these states have had, whatever their fields. The later of two holds.
    pub(crate) fn take_over_names(&mut self, states: &[&[u8]]) {
        let known = &mut self.state.added.stations.1;
        for state in states.iter().filter_map(|saved| Some(State::load(saved, Self::fingerprint_of(saved)?)))
        {
            known.retain(|own| state.added.stations.1.iter().all(|it| it.0 != own.0));
            known.extend(state.added.stations.1);
        }
    }

    pub(crate) fn has_counter(&self) -> bool {
        self.declaration.has_counter()
    }

    /// It tells whether there were any.
    pub(crate) fn forget_counters(&mut self) -> bool {
        let had_any = !self.state.counters.is_empty();
        self.state.take_counters(State::default());
        had_any
    }

    /// `states` has the last of each declaration. False if a counter must begin anew, since it has gone on under other fields.
    pub(crate) fn take_over_counters(&mut self, states: &[&[u8]], now_ms: u64) -> bool {
        let own = self.declaration.fingerprint();
        let load = |saved: &&[u8]| Self::fingerprint_of(saved).map(|it| (it, State::load(saved, it)));
        let mut others = Vec::from_iter(states.iter().filter_map(load));
        for (_, last) in others.extract_if(.., |(fingerprint, _)| *fingerprint == own) {
            self.state.take_counters(last);
        }
        let count = self.state.counters.len();
        self.state.counters.retain(|kind, counter| {
            let mut later = others.iter().filter_map(|(_, other)| other.counters.get(kind));
            !later.any(|other| (counter.last_ms() + 1..=now_ms).contains(&other.last_ms()))
        });
        self.state.added.doubts.retain(|kind, _| self.state.counters.contains_key(kind));
        self.state.counters.len() == count
    }
}
