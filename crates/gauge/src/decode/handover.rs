//! A counter belongs to its gauge, whichever input brings its totals. So each input takes it over from the last.

use super::Decoder;
use super::state::State;

impl Decoder {
    /// What tells the states of one declaration's fields from those of another's. It follows the version.
    pub(crate) fn fingerprint_of(state: &[u8]) -> Option<u64> {
        Some(u64::from_le_bytes(*state.get(1..)?.first_chunk()?))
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
