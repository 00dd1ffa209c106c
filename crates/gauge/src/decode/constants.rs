//! Finds the field that names a station by how it behaves, whatever it is called. A field that first changes between two
//! inputs, or while time does not go on, may tell two stations apart, and so may a word whenever it changes. It may as well
//! be a state that has changed with a flood, so its rows are only in doubt.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Kind;
use tidewatch_proof::redact::quoted;

use super::name::{Name, fold};
use super::prose;

/// It bounds the decoder's state.
const FIELDS_MAX: usize = 32;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Constants {
    /// Hashes of a kind with a field, and of that field's first text.
    fields: Vec<(u16, u16, Habit)>,
    /// The time of this input's last row, and the sign of the last step.
    last_ms: Option<u64>,
    direction: i8,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Habit {
    /// A number that has come at one time only, and so may count the rows.
    Untried,
    Constant,
    /// It was constant until the end of an earlier input.
    Settled,
    Naming,
    Varying,
    /// It was settled, and has had another text in all of this input so far.
    Doubted,
    /// It has changed as time went on, and only to words.
    Worded,
}

impl Constants {
    pub(super) fn begin_input(&mut self) {
        for (_, _, habit) in &mut self.fields {
            match habit {
                Habit::Constant => *habit = Habit::Settled,
                Habit::Doubted => *habit = Habit::Naming,
                _ => {}
            }
        }
        (self.last_ms, self.direction) = (None, 0);
    }

    /// It fails if the row is in doubt, and such a row teaches nothing but which field may name its station.
    /// It gives the reason for doubt if only a word has changed as time went on.
    pub(super) fn check(
        &mut self,
        kind: Kind,
        names: &[Name],
        time_ms: Option<u64>,
    ) -> Result<Option<String>, String> {
        let step = time_ms.zip(self.last_ms).map(|(now, last)| now.cmp(&last) as i8);
        let goes_on = step.is_none_or(|step| step != 0 && step != -self.direction);
        let hashes = |name: &Name| {
            let (key, text) = name.hashes(kind);
            (fold(key), fold(text))
        };
        let names = || names.iter().filter(|name| !name.is_sure).map(|name| (name, hashes(name)));
        let direction = step.filter(|&step| step != 0).unwrap_or(self.direction);
        let mut strange = None;
        for (name, (key, text)) in names() {
            let Some((_, first, habit)) = self.fields.iter_mut().find(|it| it.0 == key) else { continue };
            let has_changed = *first != text;
            *habit = match *habit {
                Habit::Settled if has_changed => Habit::Doubted,
                // In a download that has its newest row first, a state always changes at the top, and back below.
                Habit::Doubted if !has_changed && step == Some(-1) && goes_on => Habit::Worded,
                Habit::Doubted if !has_changed || step == Some(1) => Habit::Naming,
                Habit::Constant if has_changed && !goes_on => Habit::Naming,
                other => other,
            };
            if *habit == Habit::Doubted {
                (self.last_ms, self.direction) = (time_ms, direction);
            }
            if has_changed && matches!(habit, Habit::Doubted | Habit::Naming) {
                strange.get_or_insert(name);
            }
        }
        if let Some(name) = strange {
            return Err(why(name));
        }
        for (name, (key, text)) in names() {
            let has_room = self.fields.len() < FIELDS_MAX;
            match self.fields.iter_mut().find(|it| it.0 == key) {
                Some((_, first, habit))
                    if *first != text && *habit != Habit::Varying && is_word(&name.text) =>
                {
                    (*habit, strange) = (Habit::Worded, Some(name))
                }
                Some((_, first, habit)) if *first != text => *habit = Habit::Varying,
                Some((_, _, habit @ Habit::Settled)) => *habit = Habit::Constant,
                Some((_, _, habit @ Habit::Untried)) if step != Some(0) => *habit = Habit::Constant,
                None if has_room && prose::is_whole(&name.text) => {
                    self.fields.push((key, text, Habit::Untried))
                }
                None if has_room => self.fields.push((key, text, Habit::Constant)),
                _ => {}
            }
        }
        (self.last_ms, self.direction) = (time_ms, direction);
        Ok(strange.map(why))
    }
}

fn why(name: &Name) -> String {
    format!(
        "{} stands in a field that had another text at first, so it may be another station's: if it is a state, list that \
         field in `remarks`, and if it is a name, declare those to take as `station`",
        quoted(&name.text)
    )
}

/// Whether it is made of words, with at most a short number behind them. A payload or a message's id is not.
fn is_word(text: &str) -> bool {
    let words = text.trim_end_matches(|it: char| it.is_ascii_digit());
    words.starts_with(char::is_alphabetic)
        && text.len() - words.len() <= 4
        && words.chars().all(|it| it.is_alphabetic() || " -_.'".contains(it))
}
