//! The sensors' runs, by id. Each entry has its run looked up about ten times, so that takes no search.

use tidewatch_proof::SensorId;

use crate::mempool::run::Run;

const WORD_BITS: usize = u64::BITS as usize;

#[derive(Default)]
pub(super) struct Runs {
    /// Up to the highest id that has had a run.
    of_sensors: Vec<Option<Box<Run>>>,
    /// A bit for each of those that has one now, since in a large valley few do.
    present: Vec<u64>,
    of_authority: Option<Box<Run>>,
    len: usize,
}

impl Runs {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn get(&self, writer: SensorId) -> Option<&Run> {
        match writer {
            SensorId::AUTHORITY => self.of_authority.as_deref(),
            sensor => self.of_sensors.get(sensor.index())?.as_deref(),
        }
    }

    pub(super) fn get_mut(&mut self, writer: SensorId) -> Option<&mut Run> {
        match writer {
            SensorId::AUTHORITY => self.of_authority.as_deref_mut(),
            sensor => self.of_sensors.get_mut(sensor.index())?.as_deref_mut(),
        }
    }

    /// The run of a writer who is in the roster, which is new if it had none.
    pub(super) fn open(&mut self, writer: SensorId) -> &mut Run {
        self.len += usize::from(self.get(writer).is_none());
        if writer == SensorId::AUTHORITY {
            return self.of_authority.get_or_insert_default();
        }
        let at = writer.index();
        if at >= self.of_sensors.len() {
            self.of_sensors.resize_with(at + 1, || None);
            self.present.resize(at / WORD_BITS + 1, 0);
        }
        self.present[at / WORD_BITS] |= 1 << (at % WORD_BITS);
        self.of_sensors[at].get_or_insert_default()
    }

    /// By rising id.
    pub(super) fn iter(&self) -> impl Iterator<Item = (SensorId, &Run)> {
        let ids = |(word, &bits): (usize, &u64)| {
            let rests = std::iter::successors(Some(bits), |rest| Some(rest & rest.wrapping_sub(1)));
            let lowest = move |rest: u64| SensorId((word * WORD_BITS) as u32 + rest.trailing_zeros());
            rests.take_while(|&rest| rest != 0).map(lowest)
        };
        let writers = self.present.iter().enumerate().filter(|(_, bits)| **bits != 0).flat_map(ids);
        let writers = writers.chain([SensorId::AUTHORITY]).take(self.len);
        writers.filter_map(|writer| Some((writer, self.get(writer)?)))
    }

    /// Changes every run, and drops those that this leaves empty.
    pub(super) fn update(&mut self, mut change: impl FnMut(SensorId, &mut Run)) {
        for writer in Vec::from_iter(self.iter().map(|(writer, _)| writer)) {
            let run = self.get_mut(writer).expect("it has just been listed");
            change(writer, run);
            if run.len() == 0 {
                self.close(writer);
            }
        }
    }

    fn close(&mut self, writer: SensorId) {
        self.len -= 1;
        if writer == SensorId::AUTHORITY {
            self.of_authority = None;
        } else {
            self.of_sensors[writer.index()] = None;
            self.present[writer.index() / WORD_BITS] &= !(1 << (writer.index() % WORD_BITS));
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_proof::{Entry, Gap, Payload};

    use super::*;
    use crate::Time;

    #[test]
    fn runs_are_listed_by_id_with_the_authority_last_until_they_are_empty() {
        let entry = Entry::new(&Payload::Gap(Gap { sensor: SensorId(0), from: 1, to: 1 }), [0; 64]).unwrap();
        let (mut runs, authority) = (Runs::default(), SensorId::AUTHORITY.0);
        let ids = |runs: &Runs| Vec::from_iter(runs.iter().map(|(writer, _)| writer.0));
        for id in [64, authority, 0, 1000, 63, 64] {
            runs.open(SensorId(id)).insert(entry.clone(), 0, true, Time::ZERO);
        }
        assert_eq!((runs.len(), ids(&runs)), (5, vec![0, 63, 64, 1000, authority]));
        assert!([1, 1001, u32::MAX].iter().all(|&id| runs.get(SensorId(id)).is_none()));

        runs.update(|writer, run| _ = run.drop_logged(u64::from(writer.0 % 64 == 0), Time::ZERO));
        assert_eq!((runs.len(), ids(&runs)), (2, vec![63, 1000]));
    }
}
