//! A counter belongs to its gauge, whichever input brings its totals. So an input that is resumed takes it over from the
//! one that has counted furthest.

use super::Decoder;
use super::state::State;

impl Decoder {
    /// `states` are those of the gauge's inputs, with the newest last. False if a counter must begin anew, since it has
    /// gone on under another declaration.
    pub(crate) fn take_over_counters<'a>(&mut self, states: impl Iterator<Item = &'a [u8]>) -> bool {
        let (own, mut is_whole) = (self.declaration.fingerprint(), true);
        // It follows the version.
        let fingerprint = |saved: &[u8]| Some(u64::from_le_bytes(*saved.get(1..)?.first_chunk()?));
        let states = Vec::from_iter(
            states.filter_map(|saved| fingerprint(saved).map(|it| (it == own, State::load(saved, it)))),
        );
        for (kind, _) in self.declaration.values.iter().filter(|(_, rule)| rule.counter) {
            let counters =
                states.iter().filter_map(|(fits, state)| Some((state.counters.get(kind)?, *fits, state)));
            let Some((counter, fits, state)) = counters.max_by_key(|(it, fits, _)| (it.last_ms(), *fits))
            else {
                continue;
            };
            self.state.added.doubts.remove(kind);
            if fits {
                self.state.counters.insert(*kind, counter.clone());
                self.state.added.doubts.extend(state.added.doubts.get(kind).map(|it| (*kind, it.clone())));
            } else {
                is_whole &= self.state.counters.remove(kind).is_none();
            }
        }
        is_whole
    }
}
