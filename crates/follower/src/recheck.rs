//! Checking an alert that someone else made, by deriving it again.
//!
//! An alert is not signed, and its receipts prove only the readings that it cites. They cannot show that no
//! other reading matters: two true receipts from different years would pass for two gauges that agree. So
//! in general it takes the rules and the log to vouch for an alert.
//!
//! A document names the index from which these rules give it, and is then either theirs or false. One that names none
//! rests on what its follower had told before an edit or an upgrade, so the log can belie it, but need not give it.
//! It does give it if that edit is a change of the log's own rules, and the follower kept up. After such a change, only what
//! no follower's history can alter belies a document.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_client::{ReadError, Reader};
use tidewatch_proof::{Book, Entry, Evidence, LogTime, Payload, Receipt, Roster, SensorId};
use tidewatch_rules::{Alert, Answer, EVIDENCE_MAX, Moment, Record, Rule, Rules, Take, VERSION, Watch};

use crate::cap::{Draft, NAMESPACE, Received};
use crate::dating::{Dater, Stretch};
use crate::evident;
use crate::pages::Pages;
use crate::succession::Lineage;
use crate::xml::{self, Element};

/// How an alert departs from what the rules give.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    /// It names a rule that does not exist.
    #[error("there is no rule called {0:?}")]
    NoRule(String),
    /// It says that other rules made it.
    #[error("it names another version of the rules than this program has")]
    OtherVersion,
    /// The reading that it cites first tips nothing.
    #[error("its rule neither raises nor clears such an alert at index {0}")]
    NotRaised(u64),
    /// It is dated later than its reading, and than the end of that reading's flood.
    #[error("its flood was over before the time at which it says that it was sent")]
    Over,
    /// The proof on which its expiry rests has been taken out.
    #[error("it lacks the mark that dates its reading")]
    NoMark,
    /// It carries the wrong receipts.
    #[error("it should cite the readings at {0:?}")]
    Evidence(Vec<u64>),
    /// What it says differs.
    #[error("it has {found:?}, where the rules give {derived:?}")]
    Text {
        /// The first element that differs.
        found: String,
        /// What it should have there.
        derived: String,
    },
}

/// How much of a document is found true.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Support {
    /// All of it.
    Whole,
    /// Its wording is the rule's, and nothing that was looked at belies it.
    Wording,
}

/// A document, and the receipt of the reading that it says tipped its rule. All these receipts must be verified, and so must
/// [`Received::logged`] and [`Received::sealing`].
#[derive(Clone, Copy)]
pub struct Case<'a> {
    roster: &'a Roster,
    rules: &'a Rules,
    rule: &'a Rule,
    received: &'a Received,
    tipping: &'a Receipt,
}

/// Runs rules over the log as the followers of some documents did.
pub struct Replay {
    dater: Dater,
    /// Where those began whose documents do not say.
    from: u64,
    /// By the rule's name and its first index.
    runs: BTreeMap<(String, u64), Run>,
}

struct Run {
    watch: Watch,
    /// The date of each gauge's latest credible reading, and the gauges with any that is not credible or not in order.
    latest: BTreeMap<SensorId, u64>,
    disordered: BTreeSet<SensorId>,
    /// By the places that documents name.
    found: BTreeMap<(u64, u8), Option<Found>>,
    /// Whether the log's versions have changed its condition, or taken it out for a time.
    is_edited: bool,
    /// The rule's versions in the log, and their documents at those places.
    lineage: Option<(Lineage, Vec<Alert>)>,
    /// The [postdated](Watch::postdate) alerts whose dates the log has not reached, each with whether its flood is over.
    postdated: Vec<(Moment, SensorId, bool)>,
}

/// How a rule stood after one reading.
struct Found {
    sensor: SensorId,
    documents: Vec<Alert>,
    answer: Answer,
    /// The same for that reading's gauge alone.
    gauge: Answer,
    is_orderly: bool,
    is_latest: bool,
}

impl<'a> Case<'a> {
    /// It fails if the document's rule is not among these.
    pub fn new(
        roster: &'a Roster,
        rules: &'a Rules,
        received: &'a Received,
        tipping: &'a Receipt,
    ) -> Result<Self, Mismatch> {
        if received.claim.origin.is_none_or(|(version, _)| version != VERSION) {
            return Err(Mismatch::OtherVersion);
        }
        if received.logged.is_none() {
            return Err(Mismatch::NoMark);
        }
        let name = &received.claim.rule;
        let rule = rules.rules.iter().find(|rule| rule.name == *name);
        Ok(Self {
            roster,
            rules,
            rule: rule.ok_or_else(|| Mismatch::NoRule(format!("{name:.200}")))?,
            received,
            tipping,
        })
    }

    /// Compares the document with all that its rule and that one entry determine.
    pub fn alone(&self) -> Result<Support, Mismatch> {
        let (rule, claim, index) = (self.rule, &self.received.claim, self.tipping.index);
        let not_raised = || Mismatch::NotRaised(index);
        let reading = self
            .tipping
            .entry
            .readings()
            .nth(claim.at.row.into())
            .filter(|it| rule.gauges.contains_key(&it.sensor))
            .ok_or_else(not_raised)?;
        let measured = rule.measured(&reading).ok_or_else(not_raised)?;
        // Silences need not fall due in the order of their gauges' last readings.
        let updated = claim.updates.iter().filter(|_| rule.take != Take::Silence);
        if claim.clears.iter().chain(updated).any(|at| at.place() >= (index, claim.at.row))
            || claim.from() > Some(index)
        {
            return Err(not_raised());
        }
        let own = Moment { index, turn: 0, time_ms: reading.time_ms, ..claim.at };
        let (at, figure) =
            (if self.is_postdated() { Moment { index, ..claim.at } } else { own }, rule.figure(measured));
        let gauge = rule.agree.is_none().then_some(reading.sensor);
        let mut draft = Draft { gauge, at, ..claim.clone() };
        if rule.take == Take::Latest && !claim.clears.is_empty() {
            let (clears, gauges, evidence) = (vec![at], vec![(reading.sensor, figure)], vec![index]);
            let all_clear = (figure <= rule.limits(reading.sensor).clear).then_some(Alert {
                gauge,
                at,
                clears,
                updates: Vec::new(),
                gauges,
                evidence,
                from: None,
            });
            draft = Draft { clears: draft.clears, ..self.draft(all_clear.ok_or_else(not_raised)?) };
        } else if rule.take == Take::Latest && rule.agree.is_none() {
            // This is what a follower raises if it starts at that very reading.
            let record = Record { index, logged: LogTime::NONE, payload: &Payload::Reading(reading) };
            let alert = Watch::new(rule.clone(), 0).take(record).pop().ok_or_else(not_raised)?;
            draft = self.draft(Alert { at, updates: draft.updates, ..alert });
            if draft.updates.is_empty() && !self.is_postdated() {
                return self.compare(&draft).map(|()| Support::Whole);
            }
        }
        self.compare(&draft).map(|()| Support::Wording)
    }

    /// Whether its gauge had been suspended by then, so that its one reading may have raised nothing.
    pub fn follows_suspension(&self, book: &Book) -> bool {
        book.suspensions(0).any(|it| it.gauge == self.tipping.entry.sensor() && it.index < self.tipping.index)
    }

    /// Whether it says that it is an edited rule's alert, which had to be dated after an all-clear.
    fn is_postdated(&self) -> bool {
        let claim = &self.received.claim;
        let reading = self.tipping.entry.readings().nth(claim.at.row.into());
        claim.from().is_none()
            && claim.clears.is_empty()
            && self.rule.take != Take::Silence
            && reading.is_some_and(|it| it.time_ms < claim.at.time_ms)
    }

    /// The description of an alert on latest values, if it cites one single reading for each of its gauges. No follower's history
    /// alters that.
    fn described_by_receipts(&self) -> Option<String> {
        let (rule, Received { claim, receipts, is_stripped, .. }) = (self.rule, self.received);
        let vote = |receipt: &Receipt| {
            let reading = receipt.entry.readings().next().filter(|_| receipt.entry.reading_count() == 1)?;
            Some((reading.sensor, rule.figure(rule.measured(&reading)?)))
        };
        let votes = receipts.iter().map(vote).collect::<Option<BTreeMap<_, _>>>()?;
        let is_whole = !is_stripped && votes.len() == receipts.len() && votes.len() < EVIDENCE_MAX;
        let (clears, updates, evidence, gauges) = (Vec::new(), Vec::new(), Vec::new(), Vec::from_iter(votes));
        let alert = Alert { gauge: None, at: claim.at, clears, updates, gauges, evidence, from: None };
        let is_agreement = rule.take == Take::Latest && rule.agree.is_some() && claim.clears.is_empty();
        (is_whole && is_agreement).then(|| self.draft(alert).description)
    }

    /// Whether it has this rule's words on latest values, with other figures than its receipts. Any version of the rule that has
    /// those words would give the receipts' figures.
    pub fn misstates_its_readings(&self) -> bool {
        let claim = &self.received.claim;
        let of_one = || {
            let reading = self.tipping.entry.readings().nth(claim.at.row.into())?;
            let gauges = vec![(reading.sensor, self.rule.figure(self.rule.measured(&reading)?))];
            let (clears, updates, evidence) = (claim.clears.clone(), Vec::new(), Vec::new());
            let alert = Alert { gauge: None, at: claim.at, clears, updates, gauges, evidence, from: None };
            let is_of_one = self.rule.agree.is_none() || !claim.clears.is_empty();
            (self.rule.take == Take::Latest && is_of_one).then(|| self.draft(alert).description)
        };
        let words = |text: &str| String::from_iter(text.split(['(', ')']).step_by(2));
        let derived = self.described_by_receipts().or_else(of_one);
        derived.is_some_and(|it| it != claim.description && words(&it) == words(&claim.description))
    }

    /// The run that it is compared with.
    fn run(&self, from: u64) -> (String, u64) {
        (self.rule.name.clone(), self.received.claim.from().unwrap_or(from))
    }

    fn draft(&self, alert: Alert) -> Draft {
        Draft { origin: self.received.claim.origin, ..Draft::new(self.roster, self.rule, alert) }
    }

    fn compare(&self, draft: &Draft) -> Result<(), Mismatch> {
        let Received { claim, receipts, is_stripped, logged, sealing, elements } = self.received;
        if !is_stripped && claim.evidence != draft.evidence {
            return Err(Mismatch::Evidence(draft.evidence.clone()));
        }
        let times = (logged.as_ref().map(|it| &it.mark), sealing.as_ref());
        let derived = draft.message_sealed(self.roster, self.rules, receipts, times).xml;
        let derived = xml::elements(&derived, NAMESPACE).expect("a follower's document is sound");
        // CAP has a forwarder put a link in the place of the receipts.
        let counts =
            |it: &&Element| !is_stripped || !["size", "uri", "derefUri", "digest"].contains(&&*it.name);
        let (mut found, mut derived) = (elements.iter().filter(counts), derived.iter().filter(counts));
        let quoted = |it: Option<&Element>| {
            it.map_or("no more".into(), |it| format!("<{0:.40}>{1:.200}</{0:.40}>", it.name, it.text))
        };
        loop {
            match (found.next(), derived.next()) {
                (None, None) => return Ok(()),
                (found, derived) if found == derived => {}
                (found, derived) => {
                    return Err(Mismatch::Text { found: quoted(found), derived: quoted(derived) });
                }
            }
        }
    }
}

impl Run {
    fn watches_mut(&mut self) -> impl Iterator<Item = &mut Watch> {
        self.lineage.iter_mut().flat_map(|(it, _)| it.watches_mut()).chain([&mut self.watch])
    }
}

impl Replay {
    /// `from` is where the followers began whose documents do not say.
    pub fn new(cases: &[Case<'_>], from: u64) -> Self {
        let mut runs = BTreeMap::new();
        for case in cases {
            let ((name, start), claim) = (case.run(from), &case.received.claim);
            let run = runs.entry((name, start)).or_insert_with(|| Run {
                watch: Watch::new(case.rule.clone(), start),
                latest: BTreeMap::new(),
                disordered: BTreeSet::new(),
                found: BTreeMap::new(),
                is_edited: false,
                lineage: None,
                postdated: Vec::new(),
            });
            run.postdated.extend(case.is_postdated().then_some((
                claim.at,
                case.tipping.entry.sensor(),
                false,
            )));
            run.found.extend(
                claim.clears.iter().chain(&claim.updates).chain([&claim.at]).map(|at| (at.place(), None)),
            );
        }
        Self { dater: Dater::new(runs.keys().map(|(.., start)| *start).min().unwrap_or(from)), from, runs }
    }

    /// Takes the log's versions of the rules up to the documents' own, each with the first index that it serves.
    #[must_use]
    pub fn through(mut self, versions: &[(u64, Rules)]) -> Self {
        for ((name, start), run) in &mut self.runs {
            let own = |(start, all): &'_ (u64, Rules)| {
                Some((*start, all.rules.iter().find(|it| it.name == *name)?.clone()))
            };
            let conditions = versions.iter().map(|it| own(it).map(|(_, rule)| rule.condition()));
            let condition = Some(run.watch.rule().condition());
            run.is_edited = conditions.skip_while(Option::is_none).any(|it| it != condition);
            let own = Vec::from_iter(versions.iter().filter_map(own));
            run.lineage = (!own.is_empty()).then(|| (Lineage::new(own, *start), Vec::new()));
        }
        self
    }

    /// Takes the suspensions that the followers knew of.
    #[must_use]
    pub fn heeding(mut self, book: &Book) -> Self {
        for run in self.runs.values_mut() {
            run.watches_mut().for_each(|it| it.heed(book));
        }
        self
    }

    /// Takes verified evidence in place of the log, if that has the rules' gauges. Returns the index from which it has them all.
    pub fn take_evidence(&mut self, evidence: &Evidence) -> Option<u64> {
        let own = |gauge: &SensorId| evidence.histories.iter().any(|it| it.sensor == *gauge);
        for run in self.runs.values_mut() {
            run.lineage.take_if(|(lineage, _)| !lineage.gauges().all(own));
            run.watches_mut().for_each(Watch::do_without_marks);
        }
        let extract = evident::extract(evidence, self.gauges().into_iter())?;
        let from = extract.from;
        self.run(Stretch::all_in(extract));
        Some(from)
    }

    fn gauges(&self) -> BTreeSet<SensorId> {
        let earlier = self.runs.values().flat_map(|run| &run.lineage).flat_map(|(it, _)| it.gauges());
        self.runs.values().flat_map(|run| run.watch.rule().gauges.keys()).chain(earlier).copied().collect()
    }

    /// Reads the log up to `end`, which is a seal's size. Every entry is checked against a seal, so the nodes can
    /// withhold an answer but not change it.
    pub async fn read(&mut self, reader: &Reader, end: u64) -> Result<(), ReadError> {
        let mut pages = Pages::new(reader.clone());
        while self.dater.end() < end && !self.is_through() {
            let page = pages.read(self.dater.end()..end).await?;
            let is_last = self.dater.end() + page.len() as u64 == end;
            self.take(page, is_last);
        }
        Ok(())
    }

    /// Takes the log's next entries, and whether they are known to end a round.
    pub fn take(&mut self, entries: Vec<Entry>, ends_round: bool) {
        let stretches = self.dater.push(entries, ends_round);
        self.run(stretches);
    }

    fn run(&mut self, stretches: Vec<Stretch>) {
        for stretch in stretches {
            for ((.., start), Run { watch, latest, disordered, found, lineage, postdated, .. }) in
                &mut self.runs
            {
                if let Some((lineage, documents)) = lineage {
                    let all = lineage.take(stretch.clone());
                    documents.extend(all.into_iter().filter(|it| found.contains_key(&it.at.place())));
                }
                let mut reached_ms = stretch.time.unix_ms().unwrap_or(0);
                let documents = stretch.run_and_look(watch, *start, |watch, record| {
                    let (rule, sensor) = (watch.rule(), record.sensor());
                    let Payload::Reading(reading) = record.payload else { return };
                    reached_ms = reached_ms.max(reading.time_ms);
                    let latest = latest.entry(sensor).or_default();
                    let is_latest = reading.time_ms > *latest;
                    match rule.measured(reading) {
                        Some(_) if is_latest && rule.is_credible(reading, record.logged) => {
                            *latest = reading.time_ms
                        }
                        Some(_) => _ = disordered.insert(sensor),
                        None => {}
                    }
                    if let Some(found) = watch.last().and_then(|at| found.get_mut(&at.place())) {
                        let is_orderly = if rule.agree.is_some() {
                            disordered.is_empty()
                        } else {
                            !disordered.contains(&sensor)
                        };
                        let (answer, documents) = (watch.answer_for(sensor), Vec::new());
                        let gauge = match watch.standing().high.contains_key(&sensor) {
                            true => Answer::Alert,
                            false if watch.is_low(sensor) => Answer::Clear,
                            false => Answer::Unknown,
                        };
                        *found = Some(Found { sensor, documents, answer, gauge, is_orderly, is_latest });
                    }
                });
                postdated
                    .retain(|(at, _, is_over)| *is_over || reached_ms.saturating_add(1_000) < at.time_ms);
                for document in documents {
                    for (at, sensor, is_over) in &mut *postdated {
                        *is_over |=
                            document.at.place() > at.place() && document.gauge.is_none_or(|it| it == *sensor);
                    }
                    if let Some(Some(found)) = found.get_mut(&document.at.place()) {
                        found.documents.push(document);
                    }
                }
            }
        }
    }

    /// Whether more of the log would change nothing. An all-clear waits for log time to move on.
    pub fn is_through(&self) -> bool {
        let is_open = |run: &Run, index: u64| {
            index >= self.dater.dated_until()
                || run.watch.is_pending(index)
                || run.postdated.iter().any(|(.., is_over)| !is_over)
                || run.lineage.as_ref().is_some_and(|(it, _)| it.is_pending(index))
        };
        self.runs.values().all(|run| !run.found.keys().any(|(index, _)| is_open(run, *index)))
    }

    /// The index from which it runs a document's rule.
    pub fn start(&self, case: &Case<'_>) -> u64 {
        case.run(self.from).1
    }

    /// Whether a [mismatch](Self::judge) over evidence that begins at this index is one over the log. Evidence need not
    /// hold the marks that a silence rests on, or a reading at the end of a suspension.
    pub fn is_conclusive(&self, case: &Case<'_>, from: u64) -> bool {
        let run = &self.runs[&case.run(self.from)];
        let is_reached = run.found[&case.received.claim.at.place()].is_some();
        is_reached && from <= self.start(case) && !run.watch.needs_marks()
    }

    /// Whether it gives any document with that one's identifier, which no later version of the rule can then have.
    /// After an edit that is never sure, since a follower that is still reading back may not have written it.
    pub fn has_taken(&self, case: &Case<'_>) -> bool {
        let (claim, run) = (&case.received.claim, &self.runs[&case.run(self.from)]);
        match &run.lineage {
            _ if run.is_edited || claim.at.turn > 0 => false,
            Some((_, documents)) => documents.iter().any(|it| it.at.place() == claim.at.place()),
            None => run.found[&claim.at.place()].as_ref().is_some_and(|it| !it.documents.is_empty()),
        }
    }

    /// Compares one of its documents with what the log gives.
    pub fn judge(&self, case: &Case<'_>) -> Result<Support, Mismatch> {
        let (claim, run) = (&case.received.claim, &self.runs[&case.run(self.from)]);
        let (index, is_all_clear) = (claim.at.index, !claim.clears.is_empty());
        let mut in_turn = run.lineage.iter().flat_map(|(_, all)| all);
        if in_turn.any(|it| case.compare(&case.draft(it.clone())).is_ok()) {
            return Ok(Support::Whole);
        }
        if run.postdated.iter().any(|(at, _, is_over)| *at == claim.at && *is_over && case.is_postdated()) {
            return Err(Mismatch::Over);
        }
        let found = run.found[&claim.at.place()].as_ref().ok_or(Mismatch::NotRaised(index))?;
        if let Some(description) = run.lineage.as_ref().and_then(|_| case.described_by_receipts()) {
            case.compare(&Draft { description, gauge: None, ..claim.clone() })?;
        }
        let own = found.documents.iter().find(|it| it.is_all_clear() == is_all_clear);
        let waiting = run.watch.ending_at(index).filter(|it| is_all_clear && it.at.row == claim.at.row);
        let at = |it: &Alert| if case.is_postdated() { claim.at } else { it.at };
        let draft = own.or(waiting).map(|it| case.draft(Alert { at: at(it), ..it.clone() }));
        let Err(mismatch) = draft.as_ref().map_or(Err(Mismatch::NotRaised(index)), |it| case.compare(it))
        else {
            return Ok(if own.is_some() && !case.is_postdated() { Support::Whole } else { Support::Wording });
        };
        // Rules that remember other things can differ in where they give a document. Only disorder makes them differ in
        // its figures, or in whether they hold.
        let inherits = claim.from().is_none();
        let is_alike = draft.as_ref().is_none_or(|it| it.description == claim.description);
        // The other gauges of an agreement may have been taken over as high.
        let holds = if inherits { found.gauge } else { found.answer };
        let is_possible = match (is_all_clear, found.is_orderly) {
            // A silence is raised after its reading, so the answer at that reading says nothing.
            (false, _) if case.rule.take == Take::Silence => draft.is_none() || run.is_edited,
            // A gauge that stayed high through an edit brings the figure that the earlier rule had for it, and a stand-in
            // has only a part of its window.
            (false, true) => {
                holds == Answer::Alert
                    && (case.rule.agree.is_some()
                        || run.is_edited && case.rule.take != Take::Latest
                        || is_alike && draft.is_none_or(|it| it.updates != claim.updates))
            }
            (false, false) => holds != Answer::Clear,
            (true, true) => found.answer != Answer::Alert && is_alike,
            (true, false) => {
                // The dates of two gauges are by two clocks.
                let is_others =
                    |at: &Moment| run.found[&at.place()].as_ref().is_some_and(|it| it.sensor != found.sensor);
                found.answer != Answer::Alert
                    || found.is_latest
                    || claim.clears.last().is_some_and(|at| at.time_ms <= claim.at.time_ms || is_others(at))
            }
        };
        let is_own = |named: &Found| case.rule.agree.is_some() || named.sensor == found.sensor;
        // An edit may have taken the gauge that tipped an agreement out of it.
        let may_be_gone = case.rule.agree.is_some();
        let names_own =
            claim.clears.iter().chain(&claim.updates).all(|at| {
                at.index < self.from || run.found[&at.place()].as_ref().map_or(may_be_gone, is_own)
            });
        ((inherits || run.is_edited && is_alike) && is_possible && names_own)
            .then_some(Support::Wording)
            .ok_or(mismatch)
    }
}
