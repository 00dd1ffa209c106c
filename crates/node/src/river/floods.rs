//! The gauges that each rule has found high, in `rules.high`.
//!
//! A gate's bookmark keeps a gauge high through an edit of its rule, until readings show it low. This does the same for the
//! page. It also outlasts the cache, and the node's dropping of the flood's readings.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tidewatch_disk::durable::replace;
use tidewatch_proof::{LogTime, SensorId};
use tidewatch_rules::{Millionths, Rule, Vote, Watch};
use tidewatch_store::Reader;

pub(crate) struct Floods {
    path: PathBuf,
    /// A digest of what was last kept. The evidence of many sums takes megabytes, so it stays on the disk.
    kept: u64,
}

#[derive(Hash, Serialize, Deserialize)]
struct Flood {
    /// What its figures are of.
    measure: (u8, u8),
    /// The figure and the evidence with which each gauge went high.
    high: Vec<(SensorId, i64, Vec<u64>)>,
}

impl Floods {
    pub(crate) fn at(path: PathBuf) -> Self {
        Self { path, kept: 0 }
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
            watch.take_over(told);
            (watch.standing().high.len() > own).then(|| watch.rule().name.clone())
        };
        watches.filter_map(inherit).collect()
    }

    /// Takes what these watches say now. The floods of a rule that is taken out of the file wait for its return.
    pub(crate) fn keep<'a>(&mut self, watches: impl Iterator<Item = &'a Watch> + Clone) {
        let floods = watches.map(|watch| {
            let high = watch.standing().high.into_iter().map(|(id, it)| (id, it.figure.0, it.evidence));
            (watch.rule().name.clone(), Flood { measure: watch.rule().measure(), high: high.collect() })
        });
        let mut digest = DefaultHasher::new();
        floods.clone().for_each(|it| it.hash(&mut digest));
        if std::mem::replace(&mut self.kept, digest.finish()) == self.kept {
            return;
        }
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
