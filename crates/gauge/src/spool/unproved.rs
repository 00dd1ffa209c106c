//! Rows whose numbers the log has, in history that only absent archives hold.
//!
//! Such a row is saved, unless the spool is an old copy, and only its receipt would tell. A new number could log it twice, and
//! to forget it could lose it. So it goes to `skipped`, a gap is signed, and live rows go on.

use std::io;

use tidewatch_proof::Entry;

use super::take::refuse;
use super::{Held, Spool};
use crate::decode::{BadInput, Sample};
use crate::delivery::{Delivery, Message, Progress, Rows};

/// The most entries that share a commit.
const ENTRIES_MAX: u64 = 2048;

impl Spool {
    /// The number of the oldest row that waits for its receipt.
    pub(crate) fn oldest_number(&self) -> Option<u64> {
        self.state.hot.queue.numbered.front().map(|run| run.number)
    }

    /// Sets aside what waits under numbers up to `last`, which the log is proved to have. The rest is handed out again.
    pub(crate) fn set_aside_unproved(&mut self, last: u64) -> io::Result<()> {
        self.handed = 0;
        self.learn(last)?;
        while self.oldest_number().is_some_and(|it| it <= last) {
            let all = self.hand_out(ENTRIES_MAX, true);
            self.handed = 0;
            let unproved = Vec::from_iter(all?.into_iter().take_while(|it| *it.numbers().start() <= last));
            if unproved.is_empty() {
                break;
            }
            self.set_aside(unproved)?;
        }
        Ok(())
    }

    fn set_aside(&mut self, oldest: Vec<Held>) -> io::Result<()> {
        let (mut next, mut rows, mut notices) = (self.state.clone(), Rows::default(), Vec::new());
        for held in oldest {
            for _ in held.numbers() {
                let run = next.hot.queue.pop();
                next.forget_step(run.row);
            }
            let refuse = |sample| refuse(&sample, BadInput::Unproved, &mut rows.kept);
            notices.extend(samples(held).into_iter().map(refuse));
        }
        next.push_gap();
        self.take_into(next, &[Delivery::Message(Message::new(rows, Progress::default()))], 0)?;
        self.notices.extend(notices);
        Ok(())
    }
}

fn samples(held: Held) -> Vec<Sample> {
    match held {
        Held::Reading { sample, .. } => vec![sample],
        Held::Pack { pack, .. } => {
            let entry = Entry::new(&pack, [0; 64]).expect("a pack is well formed");
            entry.readings().map(|it| Sample { time_ms: it.time_ms, measurements: it.measurements }).collect()
        }
        Held::Gap { .. } => Vec::new(),
    }
}
