//! Keeps a gauge to one station, by all that its input may call that.
//!
//! A row that may be another station's must hide no flood if it is the gauge's own,
//! and give no all-clear if it is not. So the spool's doubt follows it, whether it is signed or refused.

use tidewatch_proof::Kind;
use tidewatch_proof::redact::quoted;

use super::Pass;
use super::declaration::Test;
use super::name::{Name, SERIES, TOPIC};
use super::preamble::Standing;

/// So many names are remembered, for all kinds together.
const NAMES_MAX: usize = 32;
const UNLISTED: &str = "neither its fields nor the lines above it have the declared `station`: list a state in \
    `remarks` and not there, or pass over other stations with `only`";

/// Whose a row is, to judge by its title and by the fields whose names say nothing.
pub(super) enum Signs {
    Own,
    /// A field has changed, and is as likely a state as a name. This says which, and the cure.
    Field(String),
    /// The same, but a word has first changed as time went on. That is no reason to keep rain from an alert.
    Word(String),
    /// Its title has changed, or it lacks the declared name. It is likely another station's, for this reason.
    Other(String),
}

impl Pass<'_> {
    /// All that names the station of the present row.
    pub(super) fn take_names(&mut self) -> Vec<Name> {
        let mut names = std::mem::take(&mut self.names);
        names.extend(
            self.record.topic.filter(|_| self.has_wildcard).and_then(|topic| Name::new(TOPIC, topic)),
        );
        names
    }

    /// `kind` is the first that the row has.
    pub(super) fn signs(&mut self, kind: Kind, names: &[Name], time_ms: Option<u64>) -> Signs {
        let declared = &self.declaration.station;
        if names.iter().any(|name| declared.has(&name.text)) {
            return Signs::Own;
        }
        if self.declaration.conditions.iter().any(|it| it.test == Test::Series) {
            // A sensor that is replaced keeps its series, and has another serial number.
            let own =
                names.iter().filter(|it| !it.is_scope && declared.texts.0.is_empty() && has_series(names));
            return self.check_first(kind, own).err().map_or(Signs::Own, Signs::Field);
        }
        let added = &mut self.state.added;
        match added.preamble.standing() {
            _ if declared.texts.0.is_empty() => {
                if let Err(why) = added.preamble.check_title() {
                    return Signs::Other(why);
                }
            }
            Standing::Listed | Standing::Excused => {}
            Standing::Absent if names.is_empty() => {}
            _ => return Signs::Other(UNLISTED.into()),
        }
        match added.constants.check(kind, names, time_ms) {
            Ok(word) => word.map_or(Signs::Own, Signs::Word),
            Err(why) => Signs::Field(why),
        }
    }

    /// Refuses a value that these signs or names rule out. No gap can take back another station's rain, or its total's step.
    pub(super) fn check_station(&mut self, kind: Kind, names: &[Name], signs: &Signs) -> Result<(), String> {
        self.check_names(kind, names)?;
        match signs {
            Signs::Field(why) if kind == Kind::RAIN || self.declaration.rule(kind).counter => {
                Err(why.clone())
            }
            Signs::Own | Signs::Field(_) | Signs::Word(_) => Ok(()),
            Signs::Other(why) => Err(why.clone()),
        }
    }

    /// Refuses a kind from another station than the declared one, or else than its first. That may be a replaced logger.
    fn check_names(&mut self, kind: Kind, names: &[Name]) -> Result<(), String> {
        let declared = &self.declaration.station;
        let is_listed = names.iter().any(|name| declared.has(&name.text));
        if let Some(name) =
            names.iter().find(|name| name.is_sure && !is_listed && !declared.texts.0.is_empty())
        {
            return Err(format!(
                "{} is not the declared `station`: add a new logger's name there, or pass over other stations with `only`",
                quoted(&name.text)
            ));
        }
        // Neither a declared name nor a series tells a station from its namesake under another topic.
        let is_named = is_listed || has_series(names);
        self.check_first(kind, names.iter().filter(|it| !is_named || it.is_scope && !declared.has(&it.text)))
    }

    /// Fails if one of these names is not the first that its place has had for this kind.
    fn check_first<'a>(&mut self, kind: Kind, names: impl Iterator<Item = &'a Name>) -> Result<(), String> {
        let known = &mut self.state.added.stations.1;
        for name in names.filter(|name| name.is_sure) {
            let (key, own) = name.hashes(kind);
            match known.iter().find(|it| it.0 == key) {
                None if known.len() < NAMES_MAX => known.push((key, own)),
                Some(&(_, first)) if first != own => {
                    return Err(format!(
                        "it has come under another name before, so {} may be another station's: declare the name or \
                         names to take as `station`",
                        quoted(&name.text)
                    ));
                }
                _ => {}
            }
        }
        Ok(())
    }
}

pub(super) fn has_series(names: &[Name]) -> bool {
    names.iter().any(|name| name.label == SERIES)
}
