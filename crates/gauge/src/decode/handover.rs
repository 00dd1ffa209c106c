//! A counter belongs to its gauge, whichever input brings its totals. So each input takes it over from the last.

use super::row_path::RowPath;
use super::state::State;
use super::{Decoder, digest};
use crate::encode;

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
