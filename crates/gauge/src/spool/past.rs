//! Rows that are stored as imports.

use tidewatch_proof::Reading;

use super::old_records::Suspect;
use super::rows::Stored;
use super::state::State;
use crate::decode::{Row, Sample};
use crate::delivery::Delivery;

impl State {
    pub(super) fn push_import(&mut self, row: Row) {
        let row = Stored(row);
        let is_marked = row.is_import();
        self.push(row);
        if !is_marked {
            self.make_import(self.hot.tail.len() - 1);
        }
    }

    /// Makes imports of those of these rows that cannot be new, and tells whether there were any.
    pub(super) fn find_imports(
        &mut self,
        suspects: &[Suspect],
        deliveries: &[Delivery],
        now_ms: u64,
    ) -> bool {
        let Some(last) = deliveries.iter().rev().find_map(Delivery::message) else { return false };
        let old = &mut self.hot.old_records;
        let mut places = old.choose(suspects, last.rows.to_come, now_ms);
        let is_stream = !deliveries.iter().filter_map(Delivery::message).any(|it| it.rows.are_of_file);
        let needs_gap = is_stream && old.choose_in_stream(suspects, now_ms, &mut places);
        places.iter().for_each(|&place| self.make_import(place));
        if needs_gap {
            self.push_gap();
        }
        !places.is_empty()
    }

    /// Its word takes the place of one value, so a full row becomes two.
    fn make_import(&mut self, place: usize) {
        let Row { sample, is_dated, .. } = &mut self.hot.tail[place].0;
        let rest =
            sample.measurements.split_off(sample.measurements.len().min(Reading::MEASUREMENTS_MAX - 1));
        sample.measurements.push(Reading::IMPORT);
        if !rest.is_empty() {
            let sample = Sample { measurements: [rest, vec![Reading::IMPORT]].concat(), ..*sample };
            let row = Row::new(sample, *is_dated);
            self.push(Stored(row));
        }
    }
}
