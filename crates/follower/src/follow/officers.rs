//! A follower that changes course at an officer's word: to other rules, and so to other gauges.
//!
//! New rules are an edit and a restart, done in place and at one index. Those that are unchanged go on, and the others read the
//! log again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidewatch_client::{FollowOptions, Follower, ReadError, Reader};
use tidewatch_proof::{Book, Roster, SensorId, Steps, Update};
use tidewatch_rules::Rules;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::desk::Kept;
use super::outputs::Outputs;
use super::recall::Recall;
use super::watches::{Behind, Watches};
use super::{Following, Notify, STATES_APART};
use crate::dating::Dater;

/// How long a flood may wait for statements that may have suspended its gauge.
const BOOK_WAIT_MAX: Duration = Duration::from_secs(30);

/// The only sensors that a follower reads, and how closely it sees log time move. `None` is the whole log.
pub(super) type Scope = Option<(BTreeSet<SensorId>, Steps)>;

/// A light follower reads the gauges that it was `given`, those of its rules, and the officers, unless those are too many.
pub(super) fn scope(given: Option<&BTreeSet<SensorId>>, rules: Option<&Rules>, roster: &Roster) -> Scope {
    let mut sensors = given?.clone();
    sensors.extend(rules.map_or(Some(BTreeSet::new()), Rules::named_gauges)?);
    sensors.extend(roster.officers());
    (1..=Update::SENSORS_MAX)
        .contains(&sensors.len())
        .then(|| (sensors, rules.map(Rules::steps).unwrap_or_default()))
}

pub(super) fn follower(reader: Reader, options: FollowOptions, scope: &Scope) -> Follower {
    match scope {
        Some((sensors, steps)) => Follower::light(reader, options, sensors).in_steps(*steps),
        None => Follower::new(reader, options),
    }
}

/// The one that reads the log's head.
pub(super) fn head(outputs: &Outputs, reader: Reader, options: FollowOptions, scope: &Scope) -> Follower {
    let follower = follower(reader, options, scope);
    if outputs.has_rules { follower.reading_without_a_quorum() } else { follower }
}

/// Rules that this release cannot run leave it with none, since the last ones might say `clear` where other followers do not.
pub(super) fn rules_in(book: &Book, roster: &Roster, notify: &Notify) -> Option<Rules> {
    let Some((text, decision)) = book.rules() else {
        notify(
            "the log has no rules up to here, so every gate is unknown: see `tidewatch officer status`"
                .into(),
        );
        return None;
    };
    let (rules, version) = (Rules::from_toml(text, roster), book.version());
    notify(match &rules {
        Ok(_) => format!("version {version} of the rules is in force after index {}", decision.index),
        Err(why) => format!("version {version} of the rules cannot be run, so every gate is unknown: {why}"),
    });
    rules.ok()
}

impl Following {
    /// Takes in a roster before any entry is read under it.
    pub(super) fn follow_officers(&mut self, roster: &Roster) {
        let Some(next) = self.bookmark.next else { return };
        if self.outputs.has_rules {
            self.desk.follow(roster, next, || self.follower.tied_reader());
        }
        if self.scoped_in == roster.params().epoch {
            return;
        }
        // The rules may name a gauge that only this roster has.
        let is_unrun = self.outputs.wordings().present.is_none() && self.desk.book.borrow().rules().is_some();
        let behind = (self.takes_logged_rules && is_unrun).then(|| self.begin_anew(roster, next, true));
        self.rescope(roster);
        behind.into_iter().for_each(|behind| self.start_rebuilds(behind, next));
    }

    /// Whether new entries must wait for the officers' earlier statements. Rules that can run without those do so in the end,
    /// since a false alert is better than none. With no rules, all that is passed over would be lost.
    pub(super) fn awaits_book(&self) -> bool {
        let has_none = self.outputs.wordings().present.is_none();
        self.desk.doubted_for().is_some_and(|it| it < BOOK_WAIT_MAX || has_none)
    }

    pub(super) fn wanted_scope(&self, roster: &Roster) -> Scope {
        scope(self.given.as_ref(), self.outputs.wordings().present.as_ref(), roster)
    }

    /// What has been read under another scope and not yet taken is read again.
    pub(super) fn rescope(&mut self, roster: &Roster) {
        let scope = self.wanted_scope(roster);
        self.scoped_in = roster.params().epoch;
        if let Some(next) = self.bookmark.next.filter(|_| scope != self.scope) {
            let options = FollowOptions { from: Some(next), stale_after: self.stale_after };
            let reader = self.outputs.reader.asking_first(self.follower.node());
            self.follower = head(&self.outputs, reader, options, &scope).resuming(self.follower.held(), None);
            (self.scope, self.dater) = (scope, Some(Dater::new(next)));
            self.waiting.clear();
            self.proved.bridge();
        }
    }

    pub(super) fn take_book(&mut self, read: Result<Kept, ReadError>) {
        let read = match read {
            Ok(read) => read,
            Err(why) => {
                let notice = format!("the officers' statements cannot be read, so no gate is clear: {why}");
                return self.unread.tell(&self.outputs.notify, notice);
            }
        };
        self.unread.end();
        let (roster, next) = (self.outputs.reader.roster(), *self.read.borrow());
        let old = self.desk.replace(&roster, read);
        let [same_rules, same_gauges] = {
            let book = self.desk.book.borrow();
            [old.rules() == book.rules(), old.suspensions(0).eq(book.suspensions(0))]
        };
        self.note_news();
        if same_gauges && (same_rules || !self.takes_logged_rules) {
            return self.warn_of_logged_rules();
        }
        let behind = self.begin_anew(&roster, next, same_gauges);
        self.rescope(&roster);
        self.start_rebuilds(behind, next);
    }

    /// Puts the book's rules to work at `next`. Watches `go_on` if their conditions are the same.
    pub(super) fn begin_anew(&mut self, roster: &Roster, next: u64, go_on: bool) -> Behind {
        self.post_provisional();
        self.bookmark.tell(self.watches.told());
        if self.takes_logged_rules {
            let rules = rules_in(&self.desk.book.borrow(), roster, &self.outputs.notify);
            let unpublished = self.unpublished();
            let waiting =
                self.bookmark.outbox.drafts().chain(self.bookmark.unfiled.drafts()).chain(&unpublished);
            self.outputs.wordings.send_replace(Arc::new(self.outputs.wordings().succeeded_by(
                rules,
                waiting,
                &self.bookmark.raised(),
            )));
        }
        let wordings = self.outputs.wordings();
        self.bookmark.orphans(&wordings).into_iter().for_each(&*self.outputs.notify);
        let old = std::mem::take(&mut self.watches);
        let time = old.time;
        let cache = old.into_cache(&self.bookmark, next, if go_on { wordings.rules() } else { &[] });
        let (watches, behind) = Watches::open(wordings.rules(), &self.bookmark, next, cache);
        (self.watches, self.rebuilds, self.recall) = (watches, JoinSet::new(), Recall::default());
        (self.watches.time, self.served_at, self.issue_after) = (time, Some(Instant::now()), STATES_APART);
        self.watches.follow(roster, &self.desk.book.borrow());
        self.note_news();
        behind
    }

    /// Followers that run a file of their own go on doing so, and their operator should know.
    pub(super) fn warn_of_logged_rules(&self) {
        let (book, wordings) = (self.desk.book.borrow(), self.outputs.wordings());
        let differs =
            book.rules().zip(wordings.present.as_ref()).is_some_and(|((text, _), own)| *text != own.text);
        if differs && !self.takes_logged_rules {
            (self.outputs.notify)(format!(
                "OTHER RULES: the log has version {} of the rules, and this follower's file differs. To run those, give \
                 --logged-rules in place of --rules",
                book.version()
            ));
        }
    }
}
