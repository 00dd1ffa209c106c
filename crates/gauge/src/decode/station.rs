//! Keeps a gauge to one station, by all that its input may call that.

use tidewatch_proof::Kind;
use tidewatch_proof::redact::quoted;

use super::Pass;
use super::declaration::Test;
use super::name::{Name, TOPIC, hash};
use super::preamble::Standing;

/// So many names are remembered, for all kinds together.
const NAMES_MAX: usize = 32;

impl Pass<'_> {
    /// All that names the station of the present row.
    pub(super) fn take_names(&mut self) -> Vec<Name> {
        let mut names = std::mem::take(&mut self.names);
        names.extend(
            self.record.topic.filter(|_| self.has_wildcard).and_then(|topic| Name::new(TOPIC, topic)),
        );
        names
    }

    /// Judges a row by its title, and by the fields whose names say nothing. `kind` is the first that it has.
    pub(super) fn check_signs(
        &mut self,
        kind: Kind,
        names: &[Name],
        time_ms: Option<u64>,
    ) -> Result<(), String> {
        let (declared, added) = (&self.declaration.station, &mut self.state.added);
        if self.declaration.conditions.iter().any(|it| it.test == Test::Series)
            || names.iter().any(|name| declared.has(&name.text))
        {
            return Ok(());
        }
        match added.preamble.standing() {
            _ if declared.texts.0.is_empty() => added.preamble.check_title()?,
            Standing::Listed | Standing::Excused => {}
            Standing::Absent if names.is_empty() => {}
            _ => return Err("neither its fields nor the lines above it have the declared `station`".into()),
        }
        added.constants.check(kind, names, time_ms)
    }

    /// Refuses a kind from another station than the declared one, or else than its first.
    pub(super) fn check_station(&mut self, kind: Kind, names: &[Name]) -> Result<(), String> {
        let declared = &self.declaration.station;
        if !declared.texts.0.is_empty() {
            let is_listed = names.iter().any(|name| declared.has(&name.text));
            return match names.iter().find(|name| name.is_sure).filter(|_| !is_listed) {
                Some(name) => Err(format!("{} is not the declared `station`", quoted(&name.text))),
                None => Ok(()),
            };
        }
        let known = &mut self.state.added.stations.1;
        for name in names.iter().filter(|name| name.is_sure) {
            let key = hash(name.label.to_le_bytes().into_iter().chain([kind.0]));
            // A spreadsheet drops the zeros before a number.
            let own = hash(name.text.trim_start_matches('0').bytes());
            match known.iter().find(|it| it.0 == key) {
                None if known.len() < NAMES_MAX => known.push((key, own)),
                Some(&(_, first)) if first != own => {
                    return Err(format!(
                        "it has come under another name before, so {} may be another station's: declare the \
                         name or names to take as `station`",
                        quoted(&name.text)
                    ));
                }
                _ => {}
            }
        }
        Ok(())
    }
}
