//! When a loss is signed as a gap.
//!
//! The next level replaces a lost one, but a sum lacks lost rain for its whole window. A gap says so. It puts all rules
//! on its gauge in doubt, so there is one for each run of losses, and none for a loss that is only read again.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Kind;

use crate::decode::{Lost, Missing, Row};

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Rain {
    /// The time of the last rain that was stored, unless a gap has followed it.
    last_ms: Option<u64>,
    /// Whether the input is repeating rows from before that.
    is_behind: bool,
    /// Whether something was lost there. It is an old loss if another repeat follows it.
    has_doubt: bool,
    /// Its time, if it came straight after the newest rain. It is then new if the rows run backwards.
    #[borsh(skip)]
    doubt_ms: Option<u64>,
}

impl Rain {
    /// Takes the input's next loss, or its next row and what is `new` of that. A gap would go before the row.
    pub(crate) fn needs_gap(
        &mut self,
        item: Result<&Row, &Lost>,
        new: Option<&Row>,
        is_counter: bool,
    ) -> bool {
        match item {
            Ok(row) => self.take(row, new),
            Err(&Lost { what: Missing::Repeat, time_ms, .. }) => {
                *self = Self { last_ms: self.last_ms, is_behind: time_ms < self.last_ms, ..Self::default() };
                false
            }
            Err(lost) => (lost.what == Missing::Rain || !is_counter) && self.lose(lost.time_ms),
        }
    }

    /// Dated rows may yet come again, and a gauge's very first may have had no rain. The next rain then decides.
    pub(super) fn lose_unseen(&mut self, are_dated: bool, are_first: bool) -> bool {
        self.has_doubt |= are_first;
        self.lose(are_dated.then_some(0))
    }

    fn lose(&mut self, time_ms: Option<u64>) -> bool {
        let Some(last_ms) = self.last_ms else { return false };
        self.has_doubt = time_ms.map_or(self.is_behind, |time_ms| time_ms < last_ms);
        self.doubt_ms = time_ms.filter(|_| self.has_doubt && !self.is_behind);
        self.last_ms.take_if(|_| !self.has_doubt).is_some()
    }

    fn take(&mut self, row: &Row, new: Option<&Row>) -> bool {
        let has_rain = |row: &Row| row.sample.measurements.iter().any(|it| it.kind == Kind::RAIN);
        if !has_rain(row) {
            return false;
        }
        let (time_ms, is_new) = (Some(row.sample.time_ms), new.is_some_and(has_rain));
        let is_backwards = self.doubt_ms.take() > time_ms;
        if is_new || is_backwards {
            self.last_ms = time_ms.filter(|_| is_new);
        }
        self.is_behind = time_ms < self.last_ms;
        std::mem::take(&mut self.has_doubt) && (is_new || is_backwards)
    }
}
