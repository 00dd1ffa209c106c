//! What the officers' statements have come to.
//!
//! One officer can only add doubt, or words. Whatever could hide a flood, which is new rules or a correction, takes two. So
//! all that a single key can make a book hold is bounded.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};

use crate::Decision;
use crate::params::tagged;
use crate::{Corrections, Dated, Hash, LogTime, Roster, SensorId, Sheet, Statement};

/// A statement that is logged later than this after its date has no effect, so nobody can hold one back for a better day.
const LATE_MS_MAX: u64 = 3_600_000;
/// The longest suspension that its own officer can end alone. It would soon have run out with nobody's word.
const OWN_END_SECONDS_MAX: u64 = 86_400;
/// A proposal lapses after this long, or once its officer has made so many more.
const PROPOSAL_SECONDS_MAX: u64 = 7 * 86_400;
const PROPOSALS_MAX: usize = 8;

/// The rules, suspensions and corrections as of some index, and the proposals that wait.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Book {
    /// Each officer's last number.
    numbers: BTreeMap<SensorId, u64>,
    unfinished: BTreeMap<SensorId, Unfinished>,
    proposals: Vec<Proposal>,
    /// The text in force, and how many versions there have been.
    rules: Option<(String, Decision)>,
    versions: u32,
    /// By their indices.
    suspensions: BTreeMap<u64, Suspension>,
    corrections: Corrections,
}

/// The first sheets of a statement.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Unfinished {
    /// The date, the count and the place that the next must have.
    next: (u64, u16, u16),
    bytes: Vec<u8>,
}

/// A whole statement at its place in the log, which is that of its last sheet.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Act {
    /// Its index.
    pub index: u64,
    /// Its log time.
    pub logged: LogTime,
    /// Who signed it.
    pub officer: SensorId,
    /// The date that it bears.
    pub time_ms: u64,
    /// What it says, unless this release cannot read that.
    pub statement: Option<Statement>,
    /// What came of it.
    pub effect: Effect,
}

/// What came of a statement.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Effect {
    /// It holds as it stands.
    Holds,
    /// It waits for a second officer.
    Waits,
    /// It has put this proposal in force.
    Enacts(Box<Proposal>),
    /// It has ended the proposal at this index.
    Withdraws(u64),
    /// Nothing, for this reason.
    Void(&'static str),
}

/// Rules or a correction, which one officer has signed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// Its index, by which people name it.
    pub index: u64,
    /// Its log time.
    pub logged: LogTime,
    /// Who made it.
    pub officer: SensorId,
    /// What an approval names.
    pub digest: Hash,
    /// What is proposed.
    pub statement: Statement,
}

/// A time in which a gauge's readings tell the rules nothing. An early end is another such, with a nearer `until`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Suspension {
    /// Whose.
    pub gauge: SensorId,
    /// Who said so.
    pub officer: SensorId,
    /// The statement's index.
    pub index: u64,
    /// The statement's log time.
    pub logged: LogTime,
    /// When the gauge's unbroken time out of use began.
    pub since: LogTime,
    /// When it ends.
    pub until: LogTime,
}

impl Suspension {
    /// Whether it has yet to run out by its own terms. Once the nodes' clocks are set back, it goes by what they then say.
    pub fn runs_at(&self, now: LogTime) -> bool {
        let is_later_era = now.era() > self.until.era();
        now < self.until || is_later_era && self.logged < self.until && now.seconds() < self.until.seconds()
    }

    /// Whether it would have had no effect if it had been logged at this time.
    pub fn would_be_late_at(&self, time: LogTime) -> bool {
        time.seconds_since(self.logged).is_some_and(|seconds| 1_000 * seconds > LATE_MS_MAX)
    }

    /// The places, among one gauge's in the log's order, of those that have not run out and that their officers have not ended.
    /// An officer's later word ends a long one only once another officer has spoken too.
    pub fn standing(all: &[Self], now: LogTime) -> impl Iterator<Item = usize> {
        let is_last = |place: usize| all[place + 1..].iter().all(|it| it.officer != all[place].officer);
        let is_long = |it: &Self| it.until.seconds_since(it.logged) > Some(OWN_END_SECONDS_MAX);
        let by_one =
            (0..all.len()).rev().take_while(|place| all[*place].officer == all[all.len() - 1].officer);
        let longest = by_one
            .filter(|place| is_long(&all[*place]))
            .max_by_key(|place| (all[*place].until.seconds(), *place));
        (0..all.len())
            .filter(move |&place| all[place].runs_at(now) && (is_last(place) || longest == Some(place)))
    }

    /// Those of them that no two officers have ended since.
    pub fn cut_short(all: &[Self], now: LogTime) -> impl Iterator<Item = &Self> {
        let is_by_one = |place: &usize| all[place + 1..].windows(2).all(|it| it[0].officer == it[1].officer);
        Self::standing(all, now).filter(is_by_one).map(|place| &all[place])
    }

    /// Takes out those of one gauge that need not be remembered, and returns them. No officer can so push out what another has
    /// said, or the statement that cut it short.
    pub fn forget_oldest(all: &mut Vec<Self>) -> Vec<Self> {
        let (surplus, now) =
            (all.len().saturating_sub(Book::SUSPENSIONS_MAX), all.last().map(|it| it.logged));
        let with_end = |place: usize| [all.get(place), all.iter().rfind(|it| it.since == all[place].since)];
        let kept = Self::standing(all, now.unwrap_or_default()).flat_map(with_end).flatten();
        let kept = Vec::from_iter(kept.map(|it| it.index));
        all.extract_if(..surplus, |it| !kept.contains(&it.index)).collect()
    }

    /// Whether it puts no time out of use, as when an officer confirms a resumption.
    pub fn is_empty(&self) -> bool {
        self.since == self.until
    }
}

impl Act {
    /// The text of the rules that it has put in force.
    pub fn rules(&self) -> Option<&str> {
        let Effect::Enacts(proposal) = &self.effect else { return None };
        if let Statement::Rules { text, .. } = &proposal.statement { Some(text) } else { None }
    }
}

impl Book {
    /// How many of each gauge's suspensions and resumptions are remembered.
    pub const SUSPENSIONS_MAX: usize = 64;

    /// That of these entries, in the log's order from its beginning, and each statement among them.
    pub fn of<'a>(roster: &Roster, entries: impl IntoIterator<Item = &'a Dated>) -> (Self, Vec<Act>) {
        let mut book = Self::default();
        let acts = entries.into_iter().filter_map(|it| book.take(roster, it)).collect();
        (book, acts)
    }

    /// Takes the log's next entry, under a roster that is no older than that. All but officers' entries may be left out, and
    /// one that it has had changes nothing. Returns the statement that the entry completes.
    pub fn take(&mut self, roster: &Roster, Dated { index, time, entry }: &Dated) -> Option<Act> {
        let (sheet, index, logged) = (entry.sheet()?, *index, *time);
        let Sheet { officer, number, time_ms, .. } = sheet;
        roster.sensor_at(officer, index).filter(|it| it.officer && it.is_active())?;
        let bytes = self.join(sheet)?;
        let statement = serde_json::from_slice::<Statement>(&bytes).ok();
        let fields: [&[u8]; 4] =
            [&officer.0.to_le_bytes(), &number.to_le_bytes(), &time_ms.to_le_bytes(), &bytes];
        let digest = Sha256::digest(tagged("tidewatch/3/statement", &fields)).into();
        let effect = match (statement.clone(), logged.unix_ms()) {
            (None, _) => Err("this release cannot read it"),
            (_, None) => Err("the log had no time yet, which needs the nodes' clocks"),
            (_, Some(ms)) if ms.saturating_sub(time_ms) > LATE_MS_MAX => {
                Err("it was logged over an hour after its date")
            }
            (Some(statement), _) => {
                self.apply(roster, Proposal { index, logged, officer, digest, statement })
            }
        };
        Some(Act { index, logged, officer, time_ms, statement, effect: effect.unwrap_or_else(Effect::Void) })
    }

    /// An officer's last number.
    pub fn last_number(&self, officer: SensorId) -> u64 {
        self.numbers.get(&officer).copied().unwrap_or(0)
    }

    /// The text of the rules that are in force, and who put them there.
    pub fn rules(&self) -> Option<&(String, Decision)> {
        self.rules.as_ref()
    }

    /// Their version, which counts from 1. It is 0 if there are none.
    pub fn version(&self) -> u32 {
        self.versions
    }

    /// The proposals that an approval at this index and log time could put in force.
    pub fn proposals(&self, roster: &Roster, index: u64, now: LogTime) -> impl Iterator<Item = &Proposal> {
        self.proposals.iter().filter(move |it| {
            let key_at = |index| roster.sensor_at(it.officer, index).and_then(|it| it.active_key());
            now.seconds_since(it.logged).is_some_and(|age| age <= PROPOSAL_SECONDS_MAX)
                && key_at(it.index) == key_at(index)
        })
    }

    /// The suspensions from this index on, in the log's order. Each gauge's last is always among those from 0.
    pub fn suspensions(&self, from: u64) -> impl DoubleEndedIterator<Item = &Suspension> {
        self.suspensions.range(from..).map(|(_, it)| it)
    }

    /// The suspension that a gauge is under at this log time.
    pub fn suspension(&self, gauge: SensorId, now: LogTime) -> Option<&Suspension> {
        self.suspensions(0).rfind(|it| it.gauge == gauge).filter(|it| it.runs_at(now))
    }

    /// The corrections that are in force.
    pub fn corrections(&self) -> &Corrections {
        &self.corrections
    }

    /// A statement that is cut short, or mixed with a later try's sheets, is dropped.
    fn join(
        &mut self,
        Sheet { officer, number, time_ms, place, count, bytes }: Sheet<'_>,
    ) -> Option<Vec<u8>> {
        let last = self.numbers.entry(officer).or_default();
        if number <= *last {
            return None;
        }
        let is_next = std::mem::replace(last, number) + 1 == number;
        let begun =
            self.unfinished.remove(&officer).filter(|it| is_next && it.next == (time_ms, count, place));
        let mut so_far = if place == 0 { Vec::new() } else { begun?.bytes };
        so_far.extend(bytes);
        if place >= count || so_far.len() > Statement::BYTES_MAX {
            return None;
        }
        if place + 1 == count {
            return Some(so_far);
        }
        self.unfinished.insert(officer, Unfinished { next: (time_ms, count, place + 1), bytes: so_far });
        None
    }

    fn apply(&mut self, roster: &Roster, said: Proposal) -> Result<Effect, &'static str> {
        let Proposal { index, logged, officer, .. } = said;
        said.statement.check()?;
        if said.statement.gauge().is_some_and(|id| roster.sensor_at(id, index).is_none_or(|it| it.officer)) {
            return Err("the roster had no such gauge");
        }
        let (gauge, seconds) = match said.statement {
            Statement::Rules { .. } | Statement::Correction { .. } => {
                // A second try must leave no first one, with its slip, for a thief to approve.
                let is_rules = |it: &Proposal| matches!(it.statement, Statement::Rules { .. });
                self.proposals.retain(|it| !(it.officer == officer && is_rules(it) && is_rules(&said)));
                drop_oldest(&mut self.proposals, |it| it.officer == officer);
                self.proposals.push(said);
                return Ok(Effect::Waits);
            }
            Statement::Approval { proposal } => return self.approve(roster, &said, proposal),
            Statement::Withdrawal { proposal } => {
                let place =
                    self.proposals.iter().position(|it| it.digest == proposal && it.officer == officer);
                let proposal =
                    self.proposals.remove(place.ok_or("no such proposal of that officer's was waiting")?);
                return Ok(Effect::Withdraws(proposal.index));
            }
            Statement::Suspension { gauge, seconds, .. } => (gauge, seconds),
            Statement::Resumption { gauge, .. } => {
                Suspension::standing(&self.suspensions_of(gauge), logged)
                    .next()
                    .ok_or("that gauge was not suspended")?;
                (gauge, 0)
            }
            Statement::Acknowledgement { .. } | Statement::Movement { .. } | Statement::Note { .. } => {
                return Ok(Effect::Holds);
            }
        };
        let since = self.suspension(gauge, logged).map_or(logged, |it| it.since);
        let until = LogTime::saturating(logged.era(), logged.seconds().unwrap_or(0) + u64::from(seconds));
        self.suspensions.insert(index, Suspension { gauge, officer, index, logged, since, until });
        for oldest in Suspension::forget_oldest(&mut self.suspensions_of(gauge)) {
            self.suspensions.remove(&oldest.index);
        }
        Ok(Effect::Holds)
    }

    /// One gauge's suspensions, in the log's order.
    pub fn suspensions_of(&self, gauge: SensorId) -> Vec<Suspension> {
        self.suspensions(0).filter(|it| it.gauge == gauge).copied().collect()
    }

    fn approve(
        &mut self,
        roster: &Roster,
        approval: &Proposal,
        digest: Hash,
    ) -> Result<Effect, &'static str> {
        let Proposal { index, logged, officer, .. } = *approval;
        let proposal = self.proposals(roster, index, logged).find(|it| it.digest == digest).cloned();
        let proposal = proposal.ok_or("no such proposal was waiting")?;
        if proposal.officer == officer {
            return Err("a proposal needs another officer's approval");
        }
        let decision = Decision { index, logged, officers: [proposal.officer, officer] };
        self.proposals.retain(|it| it.digest != digest);
        match proposal.statement.clone() {
            Statement::Rules { text, .. } => {
                // The others were edits of the version that is now gone, and would undo this one without a word.
                self.proposals.retain(|it| !matches!(it.statement, Statement::Rules { .. }));
                self.rules = Some((text, decision));
                self.versions += 1;
            }
            Statement::Correction { correction, .. } => self.corrections.add(correction, decision),
            _ => unreachable!("nothing else is proposed"),
        }
        Ok(Effect::Enacts(proposal.into()))
    }
}

/// Makes room for one more among an officer's own proposals.
fn drop_oldest(proposals: &mut Vec<Proposal>, is_own: impl Fn(&Proposal) -> bool) {
    if let Some(place) =
        (0..proposals.len()).rev().filter(|&at| is_own(&proposals[at])).nth(PROPOSALS_MAX - 1)
    {
        proposals.remove(place);
    }
}
