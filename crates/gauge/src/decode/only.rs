//! Keeps a gauge to one series, and notices an `only` that matches nothing. Any one row may rightly be of another series, so a slip shows only in all
//! rows together.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::redact::quoted;

use super::declaration::{Declaration, Test};
use super::field::Role;
use super::row::Cell;
use super::{BadInput, Pass, SetAside, digest};

/// How long a live input may bring only rows of other series before that is said.
const PATIENCE_MS: u64 = 60_000;
/// `section` counts as a condition. No other has this bit, since a row has 32 fields at most, and one is a value.
const SECTION_BIT: u32 = 31;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Matches {
    /// The conditions that have ever let a value through, one bit for each.
    met: u32,
    passed: Passed,
}

/// Whether this input has had rows passed over while some condition had never been met.
#[derive(Debug, Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
enum Passed {
    #[default]
    None,
    SinceMs(u64),
    Told,
}

impl Matches {
    pub(super) fn begin(&mut self) {
        self.passed = Passed::None;
    }

    pub(super) fn fault(&self, declaration: &Declaration) -> Option<SetAside> {
        let mut unmet = Vec::from_iter(declaration.fields.iter().filter_map(|field| match field.role {
            Role::Condition(nth)
                if self.met & 1 << nth == 0
                    && declaration.conditions[usize::from(nth)].test == Test::Only =>
            {
                let texts =
                    declaration.conditions[usize::from(nth)].names.texts.0.iter().map(|text| quoted(text));
                Some(format!("{} in {}", Vec::from_iter(texts).join(" or "), field.from))
            }
            _ => None,
        }));
        if declaration.section.is_some() && self.met & 1 << SECTION_BIT == 0 {
            unmet.push("the declared section".into());
        }
        (self.passed != Passed::None && !unmet.is_empty()).then(|| {
            let why = format!(
                "rows were passed over, and none has had {}: check `only` and `section`",
                unmet.join(" and ")
            );
            SetAside { why: BadInput::Form(why), kept: String::new() }
        })
    }
}

impl Pass<'_> {
    /// Notes the values that `only` has let through of a row, and those that it has `passed` over.
    pub(super) fn note_matches(&mut self, values: &[Cell<'_>], passed: &[Cell<'_>]) {
        let (matches, declaration) = (&mut self.state.added.matches, self.declaration);
        for (nth, condition) in declaration.conditions.iter().enumerate() {
            let is_met = condition.test != Test::Only
                || values.iter().any(|cell| condition.kind.is_none() || condition.kind == cell.role.kind());
            matches.met |= u32::from(is_met) << nth;
        }
        matches.met |= u32::from(declaration.section.is_some()) << SECTION_BIT;
        // A field that several kinds share is not lost if one of them takes it.
        let from = |cell: &Cell<'_>| {
            declaration.fields.iter().find(|it| it.role == cell.role).map(|it| it.from.to_string())
        };
        let is_lost =
            |cell: &Cell<'_>| !cell.text.is_empty() && values.iter().all(|own| from(own) != from(cell));
        if values.is_empty() || passed.iter().any(is_lost) {
            self.note_passed();
        }
    }

    /// What a row has in the fields of `series` or `frame`, unless they are all empty.
    pub(super) fn text_for(&self, test: Test, cells: &[Cell<'_>]) -> Option<String> {
        self.declaration.conditions.iter().find(|it| it.test == test)?;
        let is_for = |cell: &&Cell<'_>| match cell.role {
            Role::Condition(nth) => self.declaration.conditions[usize::from(nth)].test == test,
            _ => false,
        };
        let text = Vec::from_iter(cells.iter().filter(is_for).map(|cell| &*cell.text)).join(" ");
        (!text.trim().is_empty()).then_some(text)
    }

    /// Refuses a row whose `series` is not that of the first row.
    pub(super) fn check_series(&mut self, name: &str) -> Result<(), BadInput> {
        let own = digest(&[name.as_bytes()]) as u32;
        if *self.state.added.series.get_or_insert(own) == own {
            return Ok(());
        }
        Err(BadInput::Form(format!("{} is another series than before: choose one with `only`", quoted(name))))
    }

    /// Notes a row that is passed over as one of another series.
    pub(super) fn note_passed(&mut self) {
        let matches = &mut self.state.added.matches;
        let choices = self.declaration.conditions.len() + usize::from(self.declaration.section.is_some());
        if matches.met.count_ones() as usize >= choices {
            return;
        }
        match matches.passed {
            Passed::None => matches.passed = Passed::SinceMs(self.record.now_ms),
            Passed::SinceMs(since_ms) if since_ms.abs_diff(self.record.now_ms) > PATIENCE_MS => {
                matches.passed = Passed::Told;
                self.decoded.set_aside.extend(matches.fault(self.declaration));
            }
            Passed::SinceMs(_) | Passed::Told => {}
        }
    }
}
