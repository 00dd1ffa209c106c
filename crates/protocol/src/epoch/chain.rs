//! A node's roster, and all that it gathers towards the next: staged changes, the closing, and the change's text.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use tidewatch_proof::{
    Change, ChangeText, Closing, Directory, Hash, Roster, Seal, Staged, Successor, Terms, Transition,
    epoch_of,
};

use super::closings::{contradicts, contradicts_at_a_glance};
use super::learner::fork;
use crate::machine::handover::Opening;
use crate::wire::encode;
use crate::wire::envelope::Subject;
use crate::wire::vote::Certificate;
use crate::{Changes, EpochStorage, Fork, Keys, Log, STAGING_SLOTS};

pub(super) type TextParts = Vec<(Vec<u8>, Vec<Hash>)>;

pub(super) struct Chain {
    /// The newest roster that would survive a power cut.
    roster: Arc<Roster>,
    directory: Arc<Directory>,
    /// The staged changes that are on the disk, by slot, and those that wait for it.
    staged: [Option<Arc<Staged>>; STAGING_SLOTS],
    unsaved: VecDeque<Arc<Staged>>,
    /// How many have found every slot taken.
    displaced: usize,
    /// Unchecked transitions from the node's host, by the epoch that each ends.
    supplied: BTreeMap<u32, Arc<Transition>>,
    end: Option<End>,
    saving: Option<Saving>,
    /// The last old text that a peer has asked for.
    unpacked: Option<ChangeText>,
}

/// What is known of the end of the roster's epoch.
struct End {
    closing: Closing,
    terms: Terms,
    /// The checked runs of the text, by their first part.
    runs: BTreeMap<u32, Vec<u8>>,
    text: Option<ChangeText>,
}

enum Saving {
    Staged(usize, Arc<Staged>),
    Roster(Box<Roster>),
}

/// What has just become durable.
pub(super) enum Saved {
    Staged,
    /// The next roster, in place of this one.
    After(Arc<Roster>),
}

impl Chain {
    /// Goes on from the disk's newest roster. If the `given` one is newer, the node walks there, since its journal may
    /// hold entries that only a machine of their own epoch can log. It fails unless the log fits all their closings.
    pub(super) fn recover(
        mut given: Arc<Roster>,
        Changes { mut transitions, stagings }: Changes,
        log: &mut dyn Log,
    ) -> io::Result<Self> {
        let root = |it: &Transition| it.closing.mark.seal.head.root;
        let date = |it: &Transition| Change::from_text(&it.text).ok()?.restored_at;
        // A restore may have undone a change that the node has saved and never logged. No vote of its rests on that.
        let mut rivals = given.transitions().skip(transitions.len().saturating_sub(1)).peekable();
        transitions.pop_if(|own| {
            rivals.peek().is_some_and(|rival| root(own) != root(rival))
                && rivals.any(|rival| date(rival) > date(own))
                && (log.frontier().size() < own.closing.size() || contradicts(log, own))
        });
        drop(rivals);
        let parting =
            transitions.iter().zip(given.transitions()).find(|(own, rival)| root(own) != root(rival));
        if let Some((own, rival)) = parting {
            // Unless the disk has a later restore than the file, it is of a log that was lost.
            if transitions.iter().filter_map(date).max().unwrap_or(0) <= given.params().restored_at {
                let [own, rival] = [own, rival].map(|it| it.closing.mark.seal.clone());
                return Err(io::Error::other(Fork { own, rival }));
            }
            given = Arc::new(given.first());
        }
        let mut known = transitions.iter().chain(given.transitions().skip(transitions.len()));
        if let Some(lacked) = known.find(|it| contradicts(log, it)) {
            return Err(fork(log, &lacked.closing.mark.seal));
        }
        drop(known);
        let later = (1..).zip(given.transitions()).skip(transitions.len());
        let supplied =
            BTreeMap::from_iter(later.map(|(epoch, transition)| (epoch, Arc::new(transition.clone()))));
        let mut roster = if supplied.is_empty() { given } else { Arc::new(given.first()) };
        for transition in &transitions[roster.transitions().count()..] {
            roster = Arc::new(roster.follow_verified(transition).map_err(unfollowable)?);
        }
        let is_open =
            |staging: &tidewatch_proof::Staging| staging.permit.number() == u64::from(roster.params().epoch);
        let staged = stagings.map(|staging| staging.filter(is_open)?.verify(&roster).ok().map(Arc::new));
        Ok(Self {
            directory: directory(&roster, &staged, STAGING_SLOTS - 1),
            roster,
            staged,
            unsaved: VecDeque::new(),
            displaced: 0,
            supplied,
            end: None,
            saving: None,
            unpacked: None,
        })
    }

    pub(super) fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    pub(super) fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    pub(super) fn epoch(&self) -> u32 {
        self.roster.params().epoch
    }

    /// The first epoch whose closing the node lacks.
    pub(super) fn open_epoch(&self) -> u32 {
        self.epoch() + u32::from(self.end.is_some())
    }

    /// The checked closing of the roster's epoch.
    pub(super) fn closing(&self) -> Option<&Closing> {
        self.end.as_ref().map(|end| &end.closing)
    }

    /// Fails if the log is not the one that this closing ends.
    pub(super) fn check_end(&self, log: &dyn Log) -> io::Result<()> {
        match &self.end {
            Some(End { closing, text, .. }) if contradicts_at_a_glance(log, closing, text.as_ref()) => {
                Err(fork(log, &closing.mark.seal))
            }
            _ => Ok(()),
        }
    }

    /// The seal that ended the epoch before the roster's.
    pub(super) fn opening_seal(&self) -> Option<&Seal> {
        self.roster.transitions().next_back().map(|transition| &transition.closing.mark.seal)
    }

    pub(super) fn opening(&self, knows_own_votes: bool) -> Opening {
        let (closings, peers) = (|| self.roster.transitions().map(|it| &it.closing), self.directory.peers());
        Opening {
            closed_in: closings().map(Closing::round).collect(),
            hint: closings()
                .next_back()
                .and_then(|it| it.mark.entry.mark())
                .map_or(Vec::new(), |mark| mark.hint),
            seats: self.directory.seated().iter().map(|number| peers[number.index()].last_seat).collect(),
            knows_own_votes,
        }
    }

    /// The staged changes, and when they expire.
    pub(super) fn staged(&self) -> impl Iterator<Item = (Terms, Option<u64>)> {
        self.staged.iter().flatten().map(|it| (it.successor.terms, it.staging.text.expires_at()))
    }

    pub(super) fn stage(&mut self, staged: Arc<Staged>) {
        let terms = staged.successor.terms;
        if terms.epoch == self.epoch()
            && self.find_staged(terms).is_none()
            && self.unsaved.len() < STAGING_SLOTS
        {
            self.unsaved.push_back(staged);
            self.find_text();
        }
    }

    pub(super) fn supply(&mut self, transition: Arc<Transition>) {
        let epoch = epoch_of(transition.closing.round());
        if epoch >= self.epoch() {
            self.supplied.insert(epoch, transition);
        }
    }

    /// Checks what the host has supplied for the roster's epoch.
    pub(super) fn take_supplied(&mut self, keys: &dyn Keys) {
        if let Some(transition) = self.supplied.remove(&self.epoch()) {
            self.close(transition.closing.clone(), keys);
            if let Some(end) = self.end.as_mut().filter(|end| end.terms.text == transition.text.id()) {
                end.text = transition.text.unpacked().or_else(|| Some(transition.text.clone()));
            }
        }
    }

    /// Takes a closing from anyone. Returns whether the epoch is known to have ended.
    pub(super) fn close(&mut self, closing: Closing, keys: &dyn Keys) -> bool {
        let is_true = || {
            closing.verify_path(self.epoch()).is_ok()
                && Certificate::verify(closing.mark.seal.clone().into(), &self.roster.params(), keys).is_ok()
                && (self.roster.authority().is_none()
                    || keys.check_entries(std::slice::from_ref(&closing.order)))
        };
        if self.end.is_none() && is_true() {
            self.close_from_log(closing);
        }
        self.end.is_some()
    }

    /// Takes a closing whose signatures were checked on their way into the node's own log.
    pub(super) fn close_from_log(&mut self, closing: Closing) {
        if let Ok(order) = closing.verify_path(self.epoch()) {
            self.end = Some(End { closing, terms: order.terms, runs: BTreeMap::new(), text: None });
            self.find_text();
        }
    }

    /// What the node lacks of the change that has been ordered.
    pub(super) fn missing_text(&self) -> impl Iterator<Item = Subject> {
        self.end.iter().filter(|end| end.text.is_none()).flat_map(|end| {
            let firsts = (0..end.terms.text.parts() as u32).step_by(Subject::TEXT_PARTS);
            firsts
                .filter(|first| !end.runs.contains_key(first))
                .map(|first| Subject::Text { epoch: end.terms.epoch, first })
        })
    }

    /// Takes a run of the text from a peer. Returns false if it is false.
    pub(super) fn add_text(&mut self, first: u32, bytes: &[u8]) -> bool {
        let (Some(end), Ok(parts)) = (&mut self.end, borsh::from_slice::<TextParts>(bytes)) else {
            return false;
        };
        let id = end.terms.text;
        let is_whole = parts.len() == id.parts().saturating_sub(first as usize).min(Subject::TEXT_PARTS);
        if !is_whole
            || !(first as usize..).zip(&parts).all(|(index, (bytes, path))| id.has_part(index, bytes, path))
        {
            return false;
        }
        end.runs.insert(first, parts.into_iter().flat_map(|(bytes, _)| bytes).collect());
        if end.runs.len() == id.parts().div_ceil(Subject::TEXT_PARTS) {
            // If the authority has signed what is no text, `begin_save` finds that it is not what was ordered.
            let bytes = Vec::from_iter(end.runs.values().flatten().copied());
            end.text = ChangeText::new(&String::from_utf8_lossy(&bytes)).ok();
        }
        true
    }

    /// Has an old text's parts at hand, if those are asked for. Returns whether that was work.
    pub(super) fn unpack(&mut self, subject: Subject) -> bool {
        let Subject::Text { epoch, .. } = subject else { return false };
        let text = self.roster.transition(epoch).map(|it| &it.text);
        let unpacked = text.filter(|&it| Some(it) != self.unpacked.as_ref()).and_then(ChangeText::unpacked);
        unpacked.map(|text| self.unpacked = Some(text)).is_some()
    }

    /// A closing or a run of a text, for a peer.
    pub(super) fn serve(&self, subject: Subject) -> Option<Vec<u8>> {
        if let Subject::Text { first: Subject::STAGED, .. } = subject {
            let parts = self.staged.iter().flatten().filter_map(|it| it.staging.text.part(0));
            return Some(Vec::from_iter(parts)).filter(|parts| !parts.is_empty()).map(|parts| encode(&parts));
        }
        let (Subject::Closing(epoch) | Subject::Text { epoch, .. }) = subject else { return None };
        let (closing, text) = match self.roster.transition(epoch) {
            Some(transition) => (&transition.closing, Some(&transition.text)),
            None => self
                .end
                .as_ref()
                .filter(|_| epoch == self.epoch())
                .map(|end| (&end.closing, end.text.as_ref()))?,
        };
        let Subject::Text { first, .. } = subject else { return Some(encode(closing)) };
        let text = self.unpacked.as_ref().filter(|&it| Some(it) == text).or(text)?;
        Some(encode(&Vec::from_iter(
            (first as usize..).take(Subject::TEXT_PARTS).map_while(|index| text.part(index)),
        )))
    }

    pub(super) fn is_saving(&self) -> bool {
        self.saving.is_some()
    }

    /// Begins to save the next roster, if the node `may_leave` its epoch, or else a staged change. The disk must be free.
    pub(super) fn begin_save(&mut self, disk: &mut dyn EpochStorage, may_leave: bool) -> io::Result<()> {
        if let Some(End { closing, terms, text, .. }) = &self.end {
            let Some(text) = text.clone().filter(|_| may_leave) else { return Ok(()) };
            let successor = match self.find_staged(*terms) {
                Some(staged) => staged.successor.clone(),
                None => Successor::ordered(&self.roster, &text, *terms).map_err(unfollowable)?,
            };
            let transition = Transition { text, closing: closing.clone() };
            disk.begin_transition(terms.epoch, &transition)?;
            self.saving = Some(Saving::Roster(Box::new(self.roster.succeeded_by(successor, &transition))));
        } else if let Some(staged) = self.unsaved.pop_front() {
            let slot = self.staged.iter().position(Option::is_none).unwrap_or_else(|| {
                self.displaced += 1;
                (self.displaced - 1) % STAGING_SLOTS
            });
            disk.begin_staging(slot, &staged.staging)?;
            self.saving = Some(Saving::Staged(slot, staged));
        }
        Ok(())
    }

    /// Notes that the disk is free.
    pub(super) fn end_save(&mut self) -> Option<Saved> {
        let (saved, newest) = match self.saving.take()? {
            Saving::Staged(slot, staged) => {
                self.staged[slot] = Some(staged);
                (Saved::Staged, slot)
            }
            Saving::Roster(next) => {
                self.end = None;
                self.staged = Default::default();
                self.unsaved.clear();
                (Saved::After(std::mem::replace(&mut self.roster, next.into())), 0)
            }
        };
        self.directory = directory(&self.roster, &self.staged, newest);
        Some(saved)
    }

    fn find_staged(&self, terms: Terms) -> Option<&Arc<Staged>> {
        let saving = if let Some(Saving::Staged(_, staged)) = &self.saving { Some(staged) } else { None };
        self.staged
            .iter()
            .flatten()
            .chain(&self.unsaved)
            .chain(saving)
            .find(|staged| staged.successor.terms == terms)
    }

    fn find_text(&mut self) {
        let text =
            self.end.as_ref().and_then(|end| self.find_staged(end.terms)).map(|it| it.staging.text.clone());
        if let Some(end) = self.end.as_mut().filter(|end| end.text.is_none()) {
            end.text = text;
        }
    }
}

/// The change in the `newest` slot comes first. Relays know its newcomers by their numbers, and those newcomers have not
/// seen the changes that were given up before.
fn directory(roster: &Roster, staged: &[Option<Arc<Staged>>], newest: usize) -> Arc<Directory> {
    let mut directory = roster.directory().clone();
    let (later, earlier) = staged.split_at(newest + 1);
    for staged in earlier.iter().chain(later).rev().flatten() {
        Arc::make_mut(&mut directory).stage(&staged.successor);
    }
    directory
}

fn unfollowable(why: tidewatch_proof::Error) -> io::Error {
    io::Error::other(super::Outdated::Change(why))
}
