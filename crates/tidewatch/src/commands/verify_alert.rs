//! The part of `verify` that derives alerts again.

use std::sync::Arc;

use anyhow::Context;
use tidewatch_client::{ReadError, Reader};
use tidewatch_follower::cap::Received;
use tidewatch_follower::recheck::{Case, Replay, Support};
use tidewatch_proof::Roster;
use tidewatch_rules::Rules;

/// A document whose receipts are verified.
pub(super) struct Alert {
    name: String,
    pub(super) received: Received,
    checked: Checked,
}

/// How much of it has been found true.
enum Checked {
    Receipts,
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
    for Alert { name, received, checked } in
        alerts.into_iter().filter(|it| !it.received.claim.is_of_earlier_rules())
    {
        let tipping =
            received.receipts.first().with_context(|| format!("{name}: the alert has no receipt"))?;
        tipped.push((&*name, &*received, tipping, checked));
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
        Ok(Self { name: name.into(), received: Received::parse(xml)?, checked: Checked::Receipts })
    }

    pub(super) fn is_verified(&self) -> bool {
        matches!(self.checked, Checked::Alone | Checked::Whole)
    }

    pub(super) fn verdict(&self, are_seals_in_doubt: bool) -> String {
        let (name, claim) = (&self.name, &self.received.claim);
        let (rule, index, kind) =
            (&claim.rule, claim.at.index, if claim.clears.is_empty() { "alert" } else { "all-clear" });
        let link = if self.received.is_stripped { " Nor was the link in place of its receipts." } else { "" };
        let from = claim.from().map(|from| format!(", over the log from index {from}")).unwrap_or_default();
        let cure = if claim.is_of_earlier_rules() {
            "It says that an earlier release wrote it, whose rules this program does not have."
        } else {
            "Give --rules to check them."
        };
        match &self.checked {
            Checked::Receipts => format!(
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
                 A follower whose alert stood through an edit or an upgrade may have written it. So may a forger."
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
