//! Deriving alerts again.

use std::sync::Arc;

use anyhow::Context;
use tidewatch_client::{ReadError, Reader};
use tidewatch_follower::cap::Received;
use tidewatch_follower::recheck::{Case, Mismatch, Replay, Support};
use tidewatch_proof::{Book, Evidence, Roster};
use tidewatch_rules::Rules;

/// A document whose receipts are verified.
pub struct Alert {
    pub(crate) name: String,
    pub(crate) received: Received,
    checked: Checked,
    /// What is said of the log's own rules, if those were tried.
    pub(crate) under: Option<String>,
}

/// How much of it has been found true.
enum Checked {
    Receipts,
    /// With why the log was not read.
    Wording(String),
    /// The log was not read, and evidence that lacks a part of it gives otherwise.
    Doubted(Mismatch),
    /// The log neither gives it nor belies it.
    Possible,
    /// All of it follows from its one reading, and the log was not read.
    Alone,
    Whole,
    /// The same by evidence, which holds its gauges' entries from this index on.
    Evident(u64),
}

/// Where the log comes from.
pub(crate) struct Sources<'a> {
    /// There is none if no node may be asked.
    pub(crate) reader: Option<Reader>,
    pub(crate) evidence: Vec<&'a Evidence>,
    /// Where followers began whose documents do not say.
    pub(crate) from: u64,
    pub(crate) name_version: fn(&Roster, &Book) -> String,
}

/// Checks each as far as it can, and fails if any is false. Without the officers' `book`, it has why that was not read.
/// If the rules are the log's, they are the last of its `versions`, each of which has the first index that it serves.
pub(crate) async fn recheck(
    alerts: Vec<&mut Alert>,
    (roster, rules, book): (&Arc<Roster>, &Rules, Result<&Book, &String>),
    versions: &[(u64, Rules)],
    sources: &Sources<'_>,
) -> anyhow::Result<()> {
    let Sources { reader, from, .. } = sources;
    let (reader, mut tipped) =
        (reader.as_ref().ok_or_else(|| String::from("--offline was given")), Vec::new());
    for Alert { name, received, checked, .. } in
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
        let is_alone = case.alone().with_context(why)? == Support::Whole;
        let evident = Vec::from_iter(book.iter().flat_map(|book| sources.replays(case, book, versions)));
        if let Some((_, start)) = evident.iter().find(|(it, _)| it.judge(&case) == Ok(Support::Whole)) {
            **checked = Checked::Evident(*start);
        } else if is_alone && !book.is_ok_and(|book| case.follows_suspension(book)) {
            **checked = Checked::Alone;
        } else {
            cases.push(case);
            let shown =
                evident.iter().map(|(it, start)| (it.is_conclusive(&case, *start), it.judge(&case).err()));
            open.push((
                name,
                checked,
                shown.max_by_key(|(is_conclusive, why)| (*is_conclusive, why.is_some())),
            ));
            sealed = sealed.max(tipping.seal.head.size);
        }
    }
    let mut replay = Replay::new(&cases, *from).through(versions).heeding(book.unwrap_or(&Book::default()));
    let read = async {
        let reader = reader.and_then(|it| book.map(|_| it).map_err(Clone::clone))?;
        read(&mut replay, reader, sealed).await.map_err(|it| it.to_string())
    };
    let read = read.await;
    for (case, (name, checked, shown)) in cases.iter().zip(open) {
        let why = || {
            format!("{name}: the alert does not follow from the log, read from index {}", replay.start(case))
        };
        **checked = match &read {
            Err(why) => match shown {
                Some((true, Some(mismatch))) => {
                    return Err(mismatch)
                        .context(format!("{name}: the alert does not follow from the evidence"));
                }
                Some((true, None)) => Checked::Possible,
                Some((false, Some(mismatch))) => Checked::Doubted(mismatch),
                Some((false, None)) | None => Checked::Wording(why.clone()),
            },
            Ok(()) if replay.judge(case).with_context(why)? == Support::Whole => Checked::Whole,
            Ok(()) => Checked::Possible,
        };
    }
    Ok(())
}

impl Sources<'_> {
    /// A document's rule over each evidence that has its gauges, with the index at which that begins.
    fn replays(&self, case: Case<'_>, book: &Book, versions: &[(u64, Rules)]) -> Vec<(Replay, u64)> {
        let replay = |evidence: &&Evidence| {
            let mut replay = Replay::new(&[case], self.from).through(versions).heeding(book);
            replay.take_evidence(evidence).map(|start| (replay, start))
        };
        self.evidence.iter().filter_map(replay).collect()
    }

    /// Whether no later version than these can have given a document: it misstates its own receipts, or evidence proves that the
    /// last of them gave one with its identifier.
    pub(crate) fn rule_out_later(
        &self,
        alert: &Alert,
        roster: &Roster,
        book: &Book,
        versions: &[(u64, Rules)],
    ) -> bool {
        let parts = versions.last().zip(alert.received.receipts.first());
        let case = parts.and_then(|((_, rules), it)| Case::new(roster, rules, &alert.received, it).ok());
        case.is_some_and(|case| {
            let all = self.replays(case, book, versions);
            case.misstates_its_readings()
                || all.iter().any(|(it, start)| it.is_conclusive(&case, *start) && it.has_taken(&case))
        })
    }
}

async fn read(replay: &mut Replay, reader: &Reader, sealed: u64) -> Result<(), ReadError> {
    replay.read(reader, sealed).await?;
    if !replay.is_through() {
        replay.read(reader, reader.newest().await?.size).await?;
    }
    Ok(())
}

impl Alert {
    pub(crate) fn parse(name: &str, xml: &str) -> anyhow::Result<Self> {
        Ok(Self {
            name: name.into(),
            received: Received::parse(xml)?,
            checked: Checked::Receipts,
            under: None,
        })
    }

    /// Whether the rules give this very document.
    pub fn is_verified(&self) -> bool {
        matches!(self.checked, Checked::Alone | Checked::Whole | Checked::Evident(_))
    }

    /// What was found, in sentences that begin with `verified` or `UNVERIFIED`.
    pub fn verdict(&self, are_seals_in_doubt: bool) -> String {
        let verdict = self.finding(are_seals_in_doubt);
        self.under
            .as_ref()
            .map_or_else(|| verdict.clone(), |under| format!("{}. {under}", verdict.trim_end_matches('.')))
    }

    fn finding(&self, are_seals_in_doubt: bool) -> String {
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
            Checked::Doubted(mismatch) => format!(
                "UNVERIFIED {name}: the evidence does not bear it out: {mismatch}. That does not prove it false, since the \
                 evidence lacks a part of the log that the rule {rule} may have read. The nodes can tell."
            ),
            Checked::Possible => format!(
                "UNVERIFIED {name}: the log so far does not give this {kind} under the rule {rule}, nor does it belie it. \
                 A follower that has been through an edit or an upgrade may have written it. So may a forger."
            ),
            _ if are_seals_in_doubt => format!(
                "UNVERIFIED {name}: the rule {rule} gives this {kind} at index {index}, but its receipts may be forged."
            ),
            Checked::Alone => format!(
                "verified {name}: the rule {rule} gives this very alert at index {index}, unless its alert stood already. \
                 Earlier and later readings were not looked at.{link}"
            ),
            Checked::Evident(start) => format!(
                "verified {name}: the rule {rule} gives this very {kind} at index {index}, over the evidence, which holds \
                 all that its gauges logged from index {start}. Earlier readings were not looked at.{link}"
            ),
            Checked::Whole => format!(
                "verified {name}: the rule {rule} gives this very {kind} at index {index}{from}. \
                 Later readings were not looked at.{link}"
            ),
        }
    }
}
