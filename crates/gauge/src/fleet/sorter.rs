//! Which gauge each message is for.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use tidewatch_mqtt::{is_filter, matches, unshared};

use super::absent::confine;
use super::letter::{Letter, Uplink};
use super::mailbox::Mailbox;
use super::store::{Slot, Store};
use crate::delivery::{Message, Undecoded};
use crate::spool::is_full;

/// The part of a topic that names the device.
const DEVICE: &str = "{device}";
/// So many things are said of messages that are for no gauge.
const STRAYS_MAX: usize = 1000;

pub(super) struct Sorter {
    topic: String,
    /// Which of a topic's parts names the device.
    part: usize,
    /// The gauge of each device. Networks write an EUI in small letters, and labels in capitals.
    gauges: BTreeMap<String, String>,
    mailboxes: BTreeMap<String, Mailbox>,
    /// What there is to say of messages that are for no gauge.
    strays: BTreeSet<String>,
    /// What of that has not been said yet.
    pub(super) untold: Vec<String>,
    /// Whether the last of their messages could not be kept.
    pub(super) is_unkept: bool,
    /// The gauges of which it has been said that they lose messages.
    losers: BTreeSet<String>,
}

impl Sorter {
    pub(super) fn new(topic: String) -> Result<Self, String> {
        let is_sound = topic.matches(DEVICE).count() == 1 && is_filter(&topic.replace(DEVICE, "+"));
        let part = unshared(&topic).split('/').position(|part| part == DEVICE).filter(|_| is_sound);
        let part = part.ok_or("the `topic` of all devices must have {device} as one of its parts, as in v3/+/devices/{device}/up")?;
        let (gauges, mailboxes, strays, losers) = Default::default();
        Ok(Self { topic, part, gauges, mailboxes, strays, untold: Vec::new(), is_unkept: false, losers })
    }

    pub(super) fn filter(&self, device: &str) -> String {
        self.topic.replace(DEVICE, device)
    }

    pub(super) fn add(&mut self, gauge: &str, device: &str) -> Result<Mailbox, String> {
        if device.is_empty() || device.contains(|it: char| "/+#".contains(it) || it.is_control()) {
            return Err("needs a `device` that is one part of a topic, with no `/`, `+` or `#`".into());
        } else if let Some(other) = self.gauges.insert(device.to_lowercase(), gauge.into()) {
            return Err(format!("has the same `device` as {other:?}"));
        }
        let mailbox = Mailbox::new(gauge.into(), self.filter(device));
        self.mailboxes.insert(gauge.into(), mailbox.clone());
        Ok(mailbox)
    }

    /// Hands out what earlier starts have left, and lets the gauges begin.
    pub(super) fn recall(&mut self, store: &Store) -> io::Result<()> {
        let (mut addressed, mut strays, mut spare) = (Vec::new(), Vec::new(), Vec::new());
        store.recall(|letter, slot| match &letter {
            Some(Letter::Uplink(uplink)) if !self.mailboxes.contains_key(&uplink.gauge) => {
                let what = format!(
                    "messages have waited for {:?}, which is gone unless it was renamed",
                    uplink.gauge
                );
                strays.extend(self.stray(what, &uplink.topic, &uplink.payload));
                match self.find(&uplink.topic) {
                    Some((gauge, _)) => addressed.push((Some(gauge), slot)),
                    None => spare.push(slot),
                }
            }
            // A gauge that is gone may have been renamed, so its loss concerns all.
            _ => addressed
                .push((letter.and_then(addressee).filter(|it| self.mailboxes.contains_key(it)), slot)),
        })?;
        if !strays.is_empty() {
            match store.keep_strays(&strays) {
                // They may be what has filled the disk.
                Err(error) if is_full(&error) => self.is_unkept = true,
                kept => kept?,
            }
        }
        // A letter that was being moved may be in two files. The later one holds.
        addressed.reverse();
        addressed.sort_by_key(|(_, slot)| slot.place);
        addressed.dedup_by(|twin, kept| {
            let is_twin = twin.1.place == kept.1.place && twin.0 == kept.0;
            spare.extend(is_twin.then(|| twin.1.clone()));
            is_twin
        });
        spare.into_iter().for_each(Slot::release);
        self.hand_out(addressed);
        self.mailboxes.values().for_each(|mailbox| mailbox.open(store.era()));
        Ok(())
    }

    /// Makes these durable, and then hands them out. Only the first may change the session, which is kept before them all.
    pub(super) fn sort(&mut self, store: &mut Store, messages: &[&Message]) -> io::Result<()> {
        let (mut letters, mut strays) = (Vec::new(), Vec::new());
        for message in messages {
            message.progress.session.iter().try_for_each(|session| store.keep_session(session.clone()))?;
            letters.extend(message.has_gap.then_some(Letter::Missed));
            match &message.undecoded {
                Some(Undecoded::Message(it, time_ms)) if !it.is_old => match self.find(&it.topic) {
                    Some((gauge, filter)) => {
                        letters.push(Letter::Uplink(Uplink::new(gauge, filter, it, *time_ms)))
                    }
                    None => {
                        let what = format!(
                            "no gauge has the `device` of {}, so its messages are not signed",
                            shown(&it.topic)
                        );
                        strays.extend(self.stray(what, &it.topic, &it.payload));
                    }
                },
                Some(Undecoded::Absence) => letters.push(Letter::Absence),
                _ => {}
            }
        }
        let slots = store.append(&letters)?;
        self.hand_out(letters.into_iter().map(addressee).zip(slots).collect());
        // A failure of this holds up no gauge.
        self.is_unkept = !strays.is_empty() && store.keep_strays(&strays).is_err();
        Ok(())
    }

    /// Keeps the gauges that have been absent for so long within their share. It gives those that lose their first messages to that.
    pub(super) fn confine_absent(&mut self, store: &mut Store, patience: Duration) -> Vec<String> {
        let absent = Vec::from_iter(self.mailboxes.values().filter(|it| it.is_absent(patience)));
        let losers = confine(store, &absent).into_iter().map(|it| it.gauge().to_owned());
        losers.filter(|it| self.losers.insert(it.clone())).collect()
    }

    /// The gauge of a topic, and the filter of its device.
    fn find(&self, topic: &[u8]) -> Option<(String, String)> {
        let topic = str::from_utf8(topic).ok()?;
        let device = topic.split('/').nth(self.part)?;
        let (gauge, filter) = (self.gauges.get(&device.to_lowercase())?, self.filter(device));
        matches(topic, &filter).then(|| (gauge.clone(), filter))
    }

    /// A letter with no addressee is for all.
    fn hand_out(&self, letters: Vec<(Option<String>, Slot)>) {
        // Only the slots in mailboxes are ever released, so no other may be left once the first is there.
        let mut all = Vec::new();
        for (gauge, slot) in letters {
            match gauge {
                Some(gauge) => all.push((&self.mailboxes[&gauge], slot)),
                None => all.extend(self.mailboxes.values().map(|mailbox| (mailbox, slot.clone()))),
            }
        }
        all.into_iter().for_each(|(mailbox, slot)| mailbox.push(slot));
    }

    /// Says once `what` is wrong with a message, and gives it as a line: its topic, a tab, and its payload.
    fn stray(&mut self, what: String, topic: &[u8], payload: &[u8]) -> Vec<u8> {
        if self.strays.len() < STRAYS_MAX && self.strays.insert(what.clone()) {
            self.untold.push(what);
        }
        let flat = payload.iter().map(|&byte| if b"\r\n\t".contains(&byte) { b' ' } else { byte });
        shown(topic).bytes().chain([b'\t']).chain(flat).chain([b'\n']).collect()
    }
}

fn shown(topic: &[u8]) -> String {
    format!("{:.200}", String::from_utf8_lossy(topic).escape_debug().to_string())
}

fn addressee(letter: Letter) -> Option<String> {
    match letter {
        Letter::Uplink(Uplink { gauge, .. }) | Letter::Lost(gauge) => Some(gauge),
        Letter::Missed | Letter::Absence => None,
    }
}
