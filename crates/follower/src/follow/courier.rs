//! The documents that a webhook is owed, each posted at least once.
//!
//! Each waits as a file beside the bookmark until the receiver has answered 2xx, and the bookmark passes it only once that
//! file is synced. So nothing else ever waits for the receiver, and a restart needs no node to send what is owed.
//! An unsaved alert that the folder refuses waits in the [`Reserve`].

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{fs, io};

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde_json::{Value, json};
use tidewatch_disk::durable;
use tidewatch_proof::{Roster, SensorId};
use tokio::time::{Instant, sleep};

use super::parcels::{PAUSES, Parcel, Parcels, Passing, Witness};
use super::posted::Posted;
use super::refused::Subject;
use super::reserve::{Record, Reserve};
use super::trouble::Trouble;
use super::webhook::{Failure, Receiver, Webhook};
use super::{FollowError, Notify};
use crate::blocking::blocking;
use crate::cap::{Draft, Message};
use crate::export::{gauge_name, timestamp};

/// So many documents wait in memory while the disk refuses them.
const IN_MEMORY_MAX: usize = 1_024;
/// The further endings of the files of documents that have been passed: those that are still owed, and those given up.
const LATE: &str = "late";
const GIVEN_UP: &str = "passed";
/// How often the witness must be taken, and a body fail twice after it. A receiver that fails at random, or at every other
/// post, then seldom or never has a sound body blamed.
const TRIALS: u32 = 4;

pub(super) struct Courier<R = Webhook> {
    to: R,
    folder: PathBuf,
    /// The witness's file.
    taken: PathBuf,
    parcels: Mutex<Parcels>,
    arrival: tokio::sync::Notify,
    /// Held while a file is written or removed, so that the folder stays as the parcels have it.
    filing: tokio::sync::Mutex<Filing>,
}

struct Filing {
    posted: Posted,
    reserve: Reserve,
    /// The alerts that an earlier run has left in the reserve, until they are offered again. They then go out once more, since a
    /// bookmark that the disk refused can have put an older all-clear behind them.
    rescued: BTreeSet<String>,
    next_number: u64,
}

impl Filing {
    /// A record that stays is only sent again by the next run.
    async fn release(&mut self, number: u64) {
        if let Some(erase) = self.reserve.erase(number) {
            blocking(erase).await.ok();
        }
    }
}

impl<R: Receiver> Courier<R> {
    /// With what earlier runs of the bookmark at this path, and of this id, have left.
    pub(super) fn open(to: R, (bookmark, id): (&Path, String), roster: &Roster) -> Result<Self, FollowError> {
        let (folder, mut left) = (bookmark.with_added_extension("webhook"), Vec::new());
        let files = make(&folder).and_then(|()| fs::read_dir(&folder)?.collect::<io::Result<Vec<_>>>());
        for file in files.map_err(FollowError::file(&folder))? {
            let name = file.file_name().to_string_lossy().into_owned();
            let late = name.strip_suffix(LATE).and_then(|it| it.strip_suffix('.'));
            let (is_late, stem) = (late.is_some(), late.unwrap_or(&name).strip_suffix(".json"));
            let parts = stem.and_then(|it| it.split_once('-'));
            if let Some((Ok(number), identifier)) = parts.map(|(number, rest)| (number.parse(), rest.into()))
            {
                let body = fs::read(file.path()).unwrap_or_default();
                let (subject, parcel) = inherit(number, identifier, &body, roster);
                left.push((subject.unwrap_or((name, None)), parcel, is_late));
            }
        }
        let (reserve, records) = Reserve::open(bookmark.with_added_extension("reserve"));
        let rescued = BTreeSet::from_iter(records.iter().map(|it| it.identifier.clone()));
        left.retain(|(_, parcel, _)| records.iter().all(|it| it.number != parcel.number));
        for Record { number, identifier, body } in records {
            let (subject, parcel) = inherit(number, identifier, &body, roster);
            let subject = subject.unwrap_or_else(|| (parcel.identifier.clone(), None));
            left.push((subject, Parcel { unfiled: Some(body.into()), ..parcel }, false));
        }
        left.sort_by_key(|(_, parcel, _)| parcel.number);
        let next_number = left.last().map_or(0, |(_, last, _)| last.number.saturating_add(1));
        let mut parcels = Parcels::default();
        for (subject, parcel, is_late) in left {
            if is_late { parcels.push_late(&subject, parcel) } else { parcels.push(subject, parcel) }
        }
        let (posted, taken) = (
            Posted::open(bookmark.with_added_extension("posted"), id),
            bookmark.with_added_extension("taken"),
        );
        // Its file is not synced, so a power cut can leave an older one.
        parcels.witness = read_witness(&taken, roster).filter(|it| posted.is_last(&it.identifier));
        let filing = Filing { posted, reserve, rescued, next_number }.into();
        Ok(Self { to, folder, taken, parcels: parcels.into(), arrival: Default::default(), filing })
    }

    /// Takes on a document, which has a `draft` unless it is not saved. After an error it is still posted, but a saved one
    /// would not outlast a restart, so it must be offered again.
    ///
    /// A restart offers each subject's last documents again. Those that an earlier run had are repeats, unless one `is_in_order`
    /// and follows one that no run is known to have had. So the last of the outbox is always the last to be posted.
    pub(super) async fn take(
        &self,
        roster: &Roster,
        subject: &Subject,
        message: &Message,
        draft: Option<&Draft>,
        is_in_order: bool,
    ) -> Result<(), FollowError> {
        let (mut filing, identifier) = (self.filing.lock().await, &message.identifier);
        let is_open =
            filing.rescued.remove(identifier) || is_in_order && self.parcels().opened.contains(subject);
        let waiting = self
            .parcels()
            .find(subject, identifier)
            .map(|it| (std::mem::take(&mut it.is_inherited), it.number, it.unfiled.clone()));
        let was_inherited = waiting.as_ref().map(|it| it.0).or(filing.posted.offer(identifier));
        if was_inherited.is_some_and(|it| !(it && is_open)) {
            let Some((_, number, Some(body))) = waiting else { return Ok(()) };
            self.write(number, identifier, body).await?;
            self.parcels().find(subject, identifier).into_iter().for_each(|it| it.unfiled = None);
            return Ok(());
        }
        let (number, body) = (filing.next_number, body(roster, subject, message, draft));
        filing.next_number = number.saturating_add(1);
        let filed = self.write(number, identifier, body.clone()).await;
        if filed.is_err() && draft.is_none() {
            let record = Record { number, identifier: identifier.clone(), body: body.to_vec() };
            blocking(filing.reserve.keep(&record)).await.ok();
        }
        if let Some((_, earlier, _)) = waiting {
            filing.release(earlier).await;
            self.parcels().remove(subject, earlier);
            let path = self.file(earlier, identifier);
            blocking(move || fs::remove_file(path)).await.ok();
        }
        let mut parcels = self.parcels();
        parcels.opened.extend(is_in_order.then(|| subject.clone()));
        if filed.is_ok() || parcels.all().filter(|it| it.unfiled.is_some()).count() < IN_MEMORY_MAX {
            let (is_alert, unfiled) = (is_alert(draft), filed.is_err().then_some(body));
            let identifier = identifier.clone();
            let parcel = Parcel {
                number,
                identifier,
                is_alert,
                unfiled,
                is_inherited: false,
                errors: 0,
                is_blamed: false,
            };
            parcels.push(subject.clone(), parcel);
            self.arrival.notify_one();
        }
        filed
    }

    /// Posts them, for ever.
    pub(super) async fn run(&self, notify: &Notify) {
        let (mut trouble, mut turns, receiver) =
            (Trouble::default(), FuturesUnordered::new(), self.to.name());
        loop {
            turns.extend(std::iter::from_fn(|| self.parcels().begin_turn(Instant::now())).map(
                async |subject| {
                    let failure = self.take_turn(&subject, notify).await;
                    // A receiver that is away is asked only a few times a second, however many documents wait.
                    if matches!(failure, Some(Failure::Away(_))) {
                        sleep(PAUSES.0 / 2).await;
                    }
                    (subject, failure)
                },
            ));
            let (subject, failure) = tokio::select! {
                Some(turn) = turns.next() => turn,
                () = self.arrival.notified() => continue,
                () = sleep(PAUSES.0 / 2) => continue,
            };
            self.parcels().end_turn(&subject, failure.as_ref(), Instant::now());
            match failure {
                Some(Failure::Away(why) | Failure::Erred(why)) => {
                    trouble.tell(notify, format!("alerts wait for the webhook at {receiver}: {why}"));
                }
                None if !self.parcels().has_failures() && trouble.end() => {
                    notify(format!("the webhook at {receiver} takes alerts again"));
                }
                _ => {}
            }
        }
    }

    /// Posts the subject's first document, or the first that the receiver takes of those that may pass it.
    async fn take_turn(&self, subject: &Subject, notify: &Notify) -> Option<Failure> {
        let (parcels, mut failed) = (self.parcels().of(subject).to_vec(), Vec::new());
        for parcel in parcels {
            let path = self.file(parcel.number, &parcel.identifier);
            let mut outcome = self.post(subject, &parcel, path.clone()).await;
            let mut passing = Passing::No;
            if let Err(failure) = &outcome {
                if let (0, Failure::Refused(why) | Failure::Erred(why)) = (parcel.errors, failure) {
                    notify(format!("{} waits for the webhook at {}: {why}", path.display(), self.to.name()));
                }
                passing = self.parcels().fail(subject, &parcel.identifier, failure);
            }
            if matches!(passing, Passing::IfWitnessed)
                && let Some(last) = self.try_beside_witness(subject, &parcel).await
            {
                passing = if matches!(last, Err(Failure::Away(_))) { Passing::No } else { Passing::Yes };
                outcome = last;
            }
            let failure = match outcome {
                Ok(is_posted) => {
                    if is_posted {
                        for (passed, failure) in failed {
                            self.pass(subject, passed, &failure, notify).await;
                        }
                        let has_any = self.post_late(subject, notify).await;
                        // The newest is posted once more, so that it is the last to arrive.
                        if has_any && self.parcels().of(subject).len() == 1 {
                            return None;
                        }
                    }
                    self.finish(subject, &parcel, self.taken.clone()).await;
                    return None;
                }
                Err(failure) => failure,
            };
            failed.push((parcel, failure));
            if !matches!(passing, Passing::Yes) {
                break;
            }
        }
        failed.pop().map(|(_, failure)| failure)
    }

    /// Posts the witness and a document that has failed, by turns. It gives the latter's last outcome, unless the witness fails.
    async fn try_beside_witness(&self, subject: &Subject, parcel: &Parcel) -> Option<Result<bool, Failure>> {
        let mut last = None;
        for _ in 0..TRIALS {
            let Witness { identifier, body, .. } = self.parcels().begin_repeat(subject)?;
            let answer = self.to.post(&identifier, body).await;
            self.parcels().end_repeat();
            // A receiver that objects to a repeat is at work too.
            if matches!(answer, Err(Failure::Erred(_) | Failure::Away(_))) {
                return None;
            }
            for _ in 0..2 {
                last = Some(self.post(subject, parcel, self.file(parcel.number, &parcel.identifier)).await);
                if !matches!(last, Some(Err(Failure::Erred(_)))) {
                    return last;
                }
            }
        }
        self.parcels().find(subject, &parcel.identifier)?.is_blamed = true;
        last
    }

    /// It tells whether there was anything to post, since the operator can withdraw a document by deleting its file.
    async fn post(&self, subject: &Subject, parcel: &Parcel, path: PathBuf) -> Result<bool, Failure> {
        let unfiled = parcel.unfiled.clone();
        match blocking(move || unfiled.map_or_else(|| fs::read(path).map(Bytes::from), Ok)).await {
            Ok(body) => {
                self.to.post(&parcel.identifier, body.clone()).await?;
                let (subject, identifier) = (subject.clone(), parcel.identifier.clone());
                self.parcels().witness = Some(Witness { subject, identifier, body });
                Ok(true)
            }
            Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(false),
            Err(why) => Err(Failure::Refused(why.to_string())),
        }
    }

    /// Takes a document out of its lane, since the receiver has taken a later one. Only its own objection ends the debt.
    async fn pass(&self, subject: &Subject, parcel: Parcel, failure: &Failure, notify: &Notify) {
        let is_owed = !matches!(failure, Failure::Refused(_));
        let ending = if is_owed { LATE } else { GIVEN_UP };
        self.finish(
            subject,
            &parcel,
            self.file(parcel.number, &parcel.identifier).with_added_extension(ending),
        )
        .await;
        if is_owed {
            let when = if parcel.is_alert { "while an alert stands" } else { "once the flood is over" };
            notify(format!(
                "the webhook took a later one than {}, which is posted {when}",
                parcel.identifier
            ));
            self.parcels().push_late(subject, parcel);
        } else {
            notify(given_up(&parcel));
        }
    }

    /// Tries the late documents that may go now, and tells whether the receiver has taken any.
    async fn post_late(&self, subject: &Subject, notify: &Notify) -> bool {
        let (mut from, mut has_any) = (0, false);
        let next = |from| self.parcels().next_late(subject, from);
        while let Some(parcel) = next(from) {
            let path = self.file(parcel.number, &parcel.identifier);
            let late = path.with_added_extension(LATE);
            let outcome = self.post(subject, &parcel, late.clone()).await;
            let is_done = self.parcels().end_late(subject, parcel.number, outcome.as_ref().err());
            match outcome {
                Ok(is_posted) => {
                    has_any |= is_posted;
                    blocking(move || fs::remove_file(late)).await.ok();
                }
                Err(Failure::Away(_)) => break,
                Err(_) if is_done => {
                    blocking(move || fs::rename(late, path.with_added_extension(GIVEN_UP))).await.ok();
                    notify(given_up(&parcel));
                }
                Err(_) => {}
            }
            from = parcel.number.saturating_add(1);
        }
        has_any
    }

    /// Takes a document out of its lane for good. Its file is moved `aside`.
    async fn finish(&self, subject: &Subject, parcel: &Parcel, aside: PathBuf) {
        let (mut filing, Parcel { number, identifier, .. }) = (self.filing.lock().await, parcel);
        let is_inherited = self.parcels().find(subject, identifier).is_some_and(|it| it.is_inherited);
        if blocking(filing.posted.note(identifier, is_inherited)).await.is_err() {
            filing.posted.unstored();
        }
        // A file that stays is only sent again by the next run.
        let path = self.file(*number, identifier);
        let put_away = move || {
            let is_owed_no_more = aside.parent() != path.parent();
            // The folder may be on another disk than the bookmark.
            fs::rename(&path, aside)
                .or_else(|why| if is_owed_no_more { fs::remove_file(path) } else { Err(why) })
        };
        blocking(put_away).await.ok();
        filing.release(*number).await;
        self.parcels().remove(subject, *number);
    }

    async fn write(&self, number: u64, identifier: &str, body: Bytes) -> Result<(), FollowError> {
        let (folder, path) = (self.folder.clone(), self.file(number, identifier));
        let write = move || make(&folder).and_then(|()| durable::replace(&path, &body));
        blocking(write).await.map_err(FollowError::file(&self.folder))
    }

    fn file(&self, number: u64, identifier: &str) -> PathBuf {
        self.folder.join(format!("{number:08}-{identifier}.json"))
    }

    fn parcels(&self) -> MutexGuard<'_, Parcels> {
        self.parcels.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A document that an earlier run has left, with its subject if its body is whole.
fn inherit(number: u64, identifier: String, body: &[u8], roster: &Roster) -> (Option<Subject>, Parcel) {
    let body: Value = serde_json::from_slice(body).unwrap_or_default();
    let is_alert = body["event"] == "alert";
    let parcel = Parcel {
        number,
        identifier,
        is_alert,
        unfiled: None,
        is_inherited: true,
        errors: 0,
        is_blamed: false,
    };
    (subject_of(&body, roster), parcel)
}

fn given_up(Parcel { identifier, .. }: &Parcel) -> String {
    format!("{identifier} is posted no more, since the webhook refused it and took a later one")
}

fn read_witness(path: &Path, roster: &Roster) -> Option<Witness> {
    let body = Bytes::from(fs::read(path).ok()?);
    let fields: Value = serde_json::from_slice(&body).ok()?;
    Some(Witness {
        subject: subject_of(&fields, roster)?,
        identifier: fields["identifier"].as_str()?.into(),
        body,
    })
}

/// Makes the folder, so that it outlasts a power cut, unless it is there.
fn make(folder: &Path) -> io::Result<()> {
    if !folder.is_dir() {
        fs::create_dir(folder)?;
        fs::File::open(folder.join(".."))?.sync_all()?;
    }
    Ok(())
}

/// The files of 2.0.0 have only the gauge's name, which can change.
fn subject_of(body: &Value, roster: &Roster) -> Option<Subject> {
    let mut ids = (0..roster.sensors().len() as u32).map(SensorId);
    let stated = body["sensor"].as_u64().and_then(|id| id.try_into().ok()).map(SensorId);
    let gauge = match body["gauge"].as_str() {
        Some(name) => Some(stated.or_else(|| ids.find(|id| gauge_name(roster, *id) == name))?),
        None => None,
    };
    Some((body["rule"].as_str()?.into(), gauge))
}

fn is_alert(draft: Option<&Draft>) -> bool {
    draft.is_none_or(|it| it.clears.is_empty())
}

fn body(roster: &Roster, (rule, gauge): &Subject, message: &Message, draft: Option<&Draft>) -> Bytes {
    let body = json!({
        "identifier": message.identifier,
        "event": if is_alert(draft) { "alert" } else { "all-clear" },
        "rule": rule,
        "gauge": gauge.map(|it| gauge_name(roster, it)),
        "sensor": gauge.map(|it| it.0),
        "saved": draft.is_some(),
        "index": draft.map(|it| it.at.index),
        "time": draft.map(|it| timestamp(it.at.time_ms)),
        "text": message.summary,
        "cap": message.xml,
    });
    body.to_string().into()
}

#[cfg(test)]
mod tests;
