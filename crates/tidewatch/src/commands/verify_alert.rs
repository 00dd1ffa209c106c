//! The part of `verify` that derives alerts again.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tidewatch_client::{ReadError, Reader};
use tidewatch_follower::cap::Received;
use tidewatch_follower::recheck::{Case, Replay, Support};
use tidewatch_follower::state::Clocks;
use tidewatch_proof::Roster;
use tidewatch_rules::Rules;
use tokio::time::{Instant, timeout_at};

/// Nodes that give no reading's log time for this long count as away. A document can be checked without them.
const MARK_PATIENCE: Duration = Duration::from_secs(10);

/// A document whose receipts are verified.
pub(super) struct Alert {
    name: String,
    pub(super) received: Received,
    checked: Checked,
    is_expiry_in_doubt: bool,
}

/// How much of it has been found true.
enum Checked {
    /// With what it would take to check more.
    Receipts(String),
    /// With why the log was not read.
    Wording(String),
    /// The log neither gives it nor belies it.
    Possible,
    /// All of it follows from its one reading, and the log was not read.
    Alone,
    Whole,
}

/// Checks each as far as it can, and fails if any is false. There is no `reader` if no node may be asked.
pub(super) async fn recheck(
    alerts: Vec<&mut Alert>,
    (roster, rules): (&Arc<Roster>, &Rules),
    reader: Option<Reader>,
    from: u64,
) -> anyhow::Result<()> {
    let (reader, mut tipped) =
        (reader.as_ref().ok_or_else(|| String::from("--offline was given")), Vec::new());
    let mut deadline = Instant::now() + MARK_PATIENCE;
    for Alert { name, received, checked, is_expiry_in_doubt } in alerts {
        let now_ms = Clocks::now().time_ms;
        *is_expiry_in_doubt = received.may_lack_its_mark(rules, now_ms) && !received.expires_by_date(roster);
        if let (Ok(reader), true) = (&reader, *is_expiry_in_doubt)
            && let Ok(Ok(proof)) = timeout_at(deadline, reader.time_proof(received.claim.at.index)).await
        {
            *is_expiry_in_doubt = !received.date_by(proof, rules, now_ms);
            deadline = Instant::now() + MARK_PATIENCE;
        }
        let tipping = match (received.receipts.first(), reader.clone()) {
            (Some(receipt), _) => Ok(receipt.clone()),
            (None, Ok(reader)) => reader.receipt(received.claim.at.index).await.map_err(|it| it.to_string()),
            (None, Err(why)) => Err(why),
        };
        match tipping {
            Ok(receipt) => tipped.push((&*name, &*received, receipt, checked)),
            Err(why) => {
                *checked = Checked::Receipts(format!("Its receipts were taken out, and not fetched: {why}"))
            }
        }
    }
    let (mut cases, mut open, mut sealed) = (Vec::new(), Vec::new(), 0);
    for (name, received, tipping, checked) in &mut tipped {
        let why = || format!("{name}: the alert does not follow from these rules");
        let case = Case::new(roster, rules, received, tipping).with_context(why)?;
        if case.alone().with_context(why)? == Support::Whole {
            **checked = Checked::Alone;
        } else {
            cases.push(case);
            open.push((name, checked));
            sealed = sealed.max(tipping.seal.head.size);
        }
    }
    let mut replay = Replay::new(&cases, from);
    let read = async { read(&mut replay, reader?, sealed).await.map_err(|it| it.to_string()) }.await;
    for (case, (name, checked)) in cases.iter().zip(open) {
        let why = || {
            format!("{name}: the alert does not follow from the log, read from index {}", replay.start(case))
        };
        **checked = match &read {
            Err(why) => Checked::Wording(why.clone()),
            Ok(()) if replay.judge(case).with_context(why)? == Support::Whole => Checked::Whole,
            Ok(()) => Checked::Possible,
        };
    }
    Ok(())
}

async fn read(replay: &mut Replay, reader: &Reader, sealed: u64) -> Result<(), ReadError> {
    replay.read(reader, sealed).await?;
    if !replay.is_through() {
        replay.read(reader, reader.newest().await?.size).await?;
    }
    Ok(())
}

impl Alert {
    pub(super) fn parse(name: &str, xml: &str) -> anyhow::Result<Self> {
        let checked = Checked::Receipts("Give --rules to check them.".into());
        Ok(Self { name: name.into(), received: Received::parse(xml)?, checked, is_expiry_in_doubt: false })
    }

    pub(super) fn is_verified(&self) -> bool {
        matches!(self.checked, Checked::Alone | Checked::Whole) && !self.is_expiry_in_doubt
    }

    pub(super) fn verdict(&self, are_seals_in_doubt: bool) -> String {
        let (name, claim) = (&self.name, &self.received.claim);
        let (rule, index, kind) =
            (&claim.rule, claim.at.index, if claim.clears.is_empty() { "alert" } else { "all-clear" });
        let link = if self.received.is_stripped { " Nor was the link in place of its receipts." } else { "" };
        let from = claim.from().map(|from| format!(", over the log from index {from}")).unwrap_or_default();
        match &self.checked {
            Checked::Receipts(cure) => format!(
                "UNVERIFIED {name}: only its receipts were checked. That any rule raised it, and its sender, time, \
                 status, severity, figures and text, were not. {cure}"
            ),
            Checked::Wording(why) => format!(
                "UNVERIFIED {name}: its receipts hold, and its wording is that of the rule {rule}. That the rule began or \
                 ceased to hold there, and its description, references and choice of receipts, were not checked. \
                 They need the log, which was not read: {why}"
            ),
            Checked::Possible => format!(
                "UNVERIFIED {name}: the log so far does not give this {kind} under the rule {rule}, nor does it belie it. \
                 An earlier release may have written it, or a follower whose alert stood through an edit or an upgrade. \
                 So may a forger."
            ),
            _ if self.is_expiry_in_doubt => format!(
                "UNVERIFIED {name}: the rule {rule} gives this {kind} at index {index}, but it may expire too soon. It has the form \
                 of an earlier release, which does not prove when its reading was logged, and no node has shown that this was in time."
            ),
            _ if are_seals_in_doubt => format!(
                "UNVERIFIED {name}: the rule {rule} gives this {kind} at index {index}, but its receipts may be forged."
            ),
            Checked::Alone => format!(
                "verified {name}: the rule {rule} gives this very alert at index {index}, unless its alert stood already. \
                 Earlier and later readings were not looked at.{link}"
            ),
            Checked::Whole => format!(
                "verified {name}: the rule {rule} gives this very {kind} at index {index}{from}. \
                 Later readings were not looked at.{link}"
            ),
        }
    }
}
