//! The gauges that each rule has found high, in `rules.high`.
//!
//! A gate's bookmark keeps a gauge high through an edit of its rule, until readings show it low. This does the same for the
//! page. It also outlasts the cache, and the node's dropping of the flood's readings.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tidewatch_disk::durable::replace;
use tidewatch_proof::{LogTime, SensorId};
use tidewatch_rules::{Millionths, Rule, Standing, Vote, Watch};
use tidewatch_store::Reader;

/// A crest moves with every reading of a flood, and an heir reads the newest ones itself.
const CRESTS_KEPT_EVERY: Duration = Duration::from_secs(10);

pub(crate) struct Floods {
    path: PathBuf,
    /// A digest of what was last kept. The evidence of many sums takes megabytes, so it stays on the disk.
    kept: u64,
    /// The same for the crests, and when they were kept.
    crests: (u64, Instant),
}

#[derive(Serialize, Deserialize)]
struct Flood {
    /// What its figures are of.
    measure: (u8, u8),
    /// The figure and the evidence with which each gauge went high.
    high: Vec<(SensorId, i64, Vec<u64>)>,
    #[serde(default)]
    crests: Vec<(SensorId, (i64, LogTime))>,
}

impl Floods {
    pub(crate) fn at(path: PathBuf) -> Self {
        Self { path, kept: 0, crests: (0, Instant::now()) }
    }

    /// Makes high the gauges that each watch's rule had high, unless it knows them to be low, or that their readings are now
    /// invalid. Returns the names of the rules to which that has added any.
    pub(crate) fn hand_to<'a>(
        &self,
        watches: impl Iterator<Item = &'a mut Watch>,
        log: &Reader,
    ) -> BTreeSet<String> {
        let mut all = self.read();
        let inherit = |watch: &mut Watch| {
            let (rule, mut told) = (watch.rule(), watch.standing());
            let (flood, own) =
                (all.remove(&rule.name).filter(|it| it.measure == rule.measure())?, told.high.len());
            for (sensor, figure, evidence) in flood.high {
                if rule.watches(sensor)
                    && !told.high.contains_key(&sensor)
                    && !is_belied(rule, &evidence, log)
                {
                    told.high.insert(sensor, Vote { figure: Millionths(figure), evidence });
                }
            }
            told.crests.extend(flood.crests);
            watch.take_over(told);
            (watch.standing().high.len() > own).then(|| watch.rule().name.clone())
        };
        watches.filter_map(inherit).collect()
    }

    /// Takes what these watches say now. The floods of a rule that is taken out of the file wait for its return.
    pub(crate) fn keep<'a>(&mut self, watches: impl Iterator<Item = &'a Watch> + Clone) {
        let floods = watches.map(|watch| {
            let Standing { high, crests, .. } = watch.standing();
            let high = high.into_iter().map(|(id, it)| (id, it.figure.0, it.evidence)).collect();
            let crests = Vec::from_iter(crests);
            (watch.rule().name.clone(), Flood { measure: watch.rule().measure(), high, crests })
        });
        let (mut highs, mut crests) = <(DefaultHasher, DefaultHasher)>::default();
        for (name, flood) in floods.clone() {
            (name, flood.measure, flood.high).hash(&mut highs);
            flood.crests.iter().for_each(|(_, (date, _))| date.hash(&mut crests));
        }
        let are_crests_due = self.crests.0 != crests.finish() && self.crests.1.elapsed() >= CRESTS_KEPT_EVERY;
        if self.kept == highs.finish() && !are_crests_due {
            return;
        }
        (self.kept, self.crests) = (highs.finish(), (crests.finish(), Instant::now()));
        let mut all = self.read();
        all.extend(floods);
        all.retain(|_, it| !it.high.is_empty());
        let json = serde_json::to_vec(&all).expect("every field has a form in JSON");
        if let Err(error) = replace(&self.path, &json) {
            tracing::warn!("the rules' high gauges are not kept: {error}");
        }
    }

    /// By the rule's name. There are none if the file is missing or damaged.
    fn read(&self) -> BTreeMap<String, Flood> {
        std::fs::read(&self.path).ok().and_then(|it| serde_json::from_slice(&it).ok()).unwrap_or_default()
    }
}

/// Whether a figure rests on an invalid value. The rule must be able to read all its readings, and so to see what the others show.
fn is_belied(rule: &Rule, evidence: &[u64], log: &Reader) -> bool {
    let entries = evidence.iter().map(|&index| log.range(index..index + 1).ok()?.entries.pop());
    entries.collect::<Option<Vec<_>>>().is_some_and(|entries| {
        entries.iter().flat_map(|it| it.readings()).any(|it| !rule.is_credible(&it, LogTime::NONE))
    })
}
