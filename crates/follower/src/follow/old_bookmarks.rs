//! The bookmarks of `01c2cc0` and of 0.1.0. They also hold each gauge's windows, which are passed over, since the
//! rules read the log again.

use std::collections::BTreeMap;
use std::io;

use borsh::BorshDeserialize;
use tidewatch_proof::{Hash, Roster, SensorId};
use tidewatch_rules::{Alert, Millionths, Moment, Rule, Standing, Vote};

use super::bookmark::{Bookmark, Told};
use super::outbox::{Outbox, Subject};
use crate::cap::Draft;

/// The first format has no such mark, and begins with the network.
const RELEASED_FORMAT: &[u8] = b"tidewatch bookmark 4";

/// The network, the rules' fingerprint, where it was told to start, and the next index.
type Head = (Hash, Option<Hash>, Option<u64>, Option<u64>);
/// An index and a date.
type At = (u64, u64);
/// A gauge that is high: since when, its figure, its evidence, and what else the format has.
type High<H> = (SensorId, At, i64, Vec<u64>, H);
/// By the rule's place: its gauges, the high and the low ones, its agreement's alert, and its changes.
type Memory<G, H> = (Vec<(usize, Vec<(SensorId, G)>, Vec<High<H>>, Vec<SensorId>, Option<At>, u64)>, u64);
/// Its rule's place, its gauge, its reading, the alert that it clears, its figures and its evidence.
type OldAlert = (usize, Option<SensorId>, At, Option<At>, Vec<(SensorId, i64)>, Vec<u64>);
type OldOutbox = Vec<(usize, Option<SensorId>, Vec<(OldAlert, u64)>, usize, Vec<u64>)>;
type ReleasedMemory = Memory<skipped::ReleasedGauge, [u8; 18]>;
type Rereading = (u64, ReleasedMemory, Vec<(usize, Option<SensorId>, OldAlert)>);

/// These need only have the right lengths.
mod skipped {
    type Sample = [u64; 3];
    type Pairs = Vec<[u64; 2]>;
    type Print = [u8; 10];
    type Flood = [u8; 26];
    type Window = (Vec<[u64; 9]>, Option<Sample>, Option<u64>, Option<Sample>);
    type Doubt = (u64, Pairs, Option<i64>, u64, Vec<Window>);
    type Track = (Window, Option<Doubt>, Option<u64>, Option<u64>, [bool; 4], Option<Flood>);
    type Past = (Vec<Print>, Pairs, Vec<Flood>, Option<u8>);
    type Tally = (u64, Option<Pairs>, Option<u32>);
    type Backlog = (Option<(Window, u64, bool)>, Option<(Pairs, i64, Option<Print>)>);
    type Tracks = (Track, Vec<Track>, Past, u64, Option<Window>, Tally, Backlog);
    pub(super) type ReleasedGauge = (Tracks, [u64; 3], bool, Option<[u64; 2]>);
    pub(super) type FirstGauge = (Vec<[u64; 10]>, Option<Sample>, Option<u64>, Option<u64>, [u64; 2], bool);
}

/// `None` if it was made with other rules: it knows them only by their places in the file.
pub(super) fn upgrade(body: &[u8], roster: &Roster, rules: Option<&[Rule]>) -> io::Result<Option<Bookmark>> {
    let mut rest = body.strip_prefix(RELEASED_FORMAT).unwrap_or(body);
    let (network, made_with, from, next) = Head::deserialize(&mut rest)?;
    let (standings, outbox, unexported, unfiled, start): (_, OldOutbox, u64, OldOutbox, Option<u64>) = if body
        .starts_with(RELEASED_FORMAT)
    {
        let (memory, outbox, unexported, unfiled, start, _): (ReleasedMemory, _, _, _, _, Option<Rereading>) =
            borsh::from_slice(rest)?;
        (standings(memory), outbox, unexported, unfiled, start)
    } else {
        let (memory, outbox, unexported): (Memory<skipped::FirstGauge, ()>, _, _) = borsh::from_slice(rest)?;
        (standings(memory), outbox, unexported, Vec::new(), from)
    };
    if made_with != rules.map(fingerprint) {
        return Ok(None);
    }
    let (rules, mut told) = (rules.unwrap_or_default(), BTreeMap::new());
    for (place, mut standing) in standings {
        let rule = rule_at(rules, place)?;
        standing.raised.retain(|gauge, _| gauge.is_none() == rule.agree.is_some());
        told.insert(rule.name.clone(), Told::new(rule, standing));
    }
    let (outbox, unfiled) = (upgrade_outbox(outbox, roster, rules)?, upgrade_outbox(unfiled, roster, rules)?);
    let new = Bookmark::new(network, from);
    Ok(Some(Bookmark { start: start.unwrap_or(0), next, unexported, told, outbox, unfiled, ..new }))
}

/// Each has the alerts that it would have with `agree`, and those that it would have without.
fn standings<G, H>((rules, _): Memory<G, H>) -> Vec<(usize, Standing)> {
    let mut standings = Vec::new();
    for (place, _, highs, _, agreed, changes) in rules {
        let mut standing = Standing { changes, ..Standing::default() };
        standing.raised.extend(agreed.map(|at| (None, vec![moment(at)])));
        for (gauge, since, figure, evidence, _) in highs {
            standing.high.insert(gauge, Vote { figure: Millionths(figure), evidence });
            standing.raised.insert(Some(gauge), vec![moment(since)]);
        }
        standings.push((place, standing));
    }
    standings
}

fn upgrade_outbox(old: OldOutbox, roster: &Roster, rules: &[Rule]) -> io::Result<Outbox> {
    let draft = |(place, gauge, at, clears, figures, evidence): OldAlert| {
        let gauges = figures.into_iter().map(|(gauge, figure)| (gauge, Millionths(figure))).collect();
        let clears = Vec::from_iter(clears.map(moment));
        let alert =
            Alert { gauge, at: moment(at), clears, updates: Vec::new(), gauges, evidence, from: None };
        rule_at(rules, place).map(|rule| Draft { origin: None, ..Draft::new(roster, rule, alert) })
    };
    let mut outbox = Outbox::default();
    for (place, gauge, waiting, spent, sent) in old {
        let waiting = waiting
            .into_iter()
            .map(|(alert, left_out)| Ok((draft(alert)?, left_out)))
            .collect::<io::Result<_>>()?;
        let subject = Subject { waiting, spent, sent: sent.into(), ..Subject::default() };
        outbox.subjects.insert((rule_at(rules, place)?.name.clone(), gauge), subject);
    }
    Ok(outbox)
}

fn rule_at(rules: &[Rule], place: usize) -> io::Result<&Rule> {
    rules.get(place).ok_or(io::ErrorKind::InvalidData.into())
}

fn moment((index, time_ms): At) -> Moment {
    Moment::from_bits(index, time_ms)
}

fn fingerprint(rules: &[Rule]) -> Hash {
    let conditions = rules.iter().map(|rule| {
        let limits = rule.limits(SensorId(0));
        let (gauges, test) =
            (Vec::from_iter(rule.gauges.keys()), (rule.kind, limits.above.0, limits.clear.0));
        let times = (rule.window_ms, rule.hold_ms, rule.silent_after_ms.unwrap_or(20 * 60_000));
        (&rule.name, gauges, rule.agree, rule.take as u8, test, times)
    });
    blake3::hash(&borsh::to_vec(&Vec::from_iter(conditions)).expect("writing to memory cannot fail")).into()
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use tidewatch_proof::Valley;
    use tidewatch_rules::Rules;

    use super::*;

    /// The program of `01c2cc0` wrote the first, with the example's rules, while its broker was away. Gauge 0 gave 2.6,
    /// 2, 2.2, 2.4 and 2.7 m, and gauges 1 to 3 then gave 3.4, 3.4 and 1 m. The sixth is what that became.
    #[test]
    fn bookmarks_of_the_first_and_the_sixth_format_open_with_all_that_they_had_told_and_had_yet_to_tell() {
        let roster = Valley::new([1; 32], 4, 16).unwrap().roster;
        let rules = Rules::from_toml(include_str!("../../../../examples/rules.toml"), &roster).unwrap().rules;
        let network = std::fs::read("tests/first-format.bookmark").unwrap()[32..64].try_into().unwrap();
        for path in ["tests/first-format.bookmark", "tests/sixth-format.bookmark"].map(Path::new) {
            let kept = Bookmark::new(network, Some(0)).or_kept(path, &roster, Some(&rules)).unwrap();
            let Bookmark { next, told, mut outbox, unexported, .. } = kept;
            assert_eq!((next, unexported), (Some(8), 8));

            let send = || {
                outbox
                    .start(&rules, &Default::default())
                    .inspect(|it| outbox.sent(&it.draft))
                    .map(|it| it.draft)
            };
            let waiting =
                std::iter::from_fn(send).map(|it| (it.evidence, it.clears.first().map(|at| at.index)));
            let expected = [(vec![6, 5], None), (vec![0], None), (vec![1], Some(0)), (vec![4], None)];
            assert_eq!(Vec::from_iter(waiting), expected);

            let standings = rules.iter().map(|rule| told[&rule.name].under(rule));
            let indices = |it: &Standing| Vec::from_iter(it.raised.values().flatten().map(|at| at.index));
            let found = Vec::from_iter(standings.map(|it| (it.high.len(), indices(&it), it.changes)));
            assert_eq!(found, [(1, vec![4], 3), (0, vec![], 0), (0, vec![], 0), (2, vec![6], 1)]);
            for standing in rules.iter().map(|rule| told[&rule.name].under(rule)) {
                let raised = standing.raised.values().flatten().map(|at| at.time_ms as i64).max();
                assert!(standing.high.keys().all(|gauge| Some(standing.crests[gauge].0) == raised));
            }
        }
    }
}
