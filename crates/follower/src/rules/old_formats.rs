//! What rules remembered, as earlier formats of the bookmark have it. They are only read.

use std::collections::{BTreeMap, BTreeSet};

use borsh::BorshDeserialize;
use tidewatch_proof::SensorId;

use super::track::{Doubt, ThirdTracks, Track, Tracks};
use super::window::{FirstWindow, Sample};
use super::{AHEAD_MS_MAX, Gauge, High, Memory, Millionths, Moment, RuleMemory};

pub(crate) type FirstMemory = OldMemory<FirstGauge, (Moment, Millionths, Vec<u64>)>;

#[derive(BorshDeserialize)]
pub(crate) struct SecondMemory(OldMemory<SecondGauge, High>);

#[derive(BorshDeserialize)]
pub(crate) struct ThirdMemory(OldMemory<(ThirdTracks, u64, u64, u64, bool), High>);

#[derive(BorshDeserialize)]
pub(crate) struct OldMemory<G, H> {
    rules: BTreeMap<usize, OldRuleMemory<G, H>>,
    unseen_ms: u64,
}

#[derive(BorshDeserialize)]
struct OldRuleMemory<G, H> {
    gauges: BTreeMap<SensorId, G>,
    high: BTreeMap<SensorId, H>,
    low: BTreeSet<SensorId>,
    raised: Option<Moment>,
    changes: u64,
}

#[derive(BorshDeserialize)]
pub(crate) struct FirstGauge {
    window: FirstWindow,
    down_since: Option<u64>,
    heard_ms: u64,
    whole_ms: u64,
    is_timely: bool,
}

#[derive(BorshDeserialize)]
struct SecondGauge {
    window: SecondWindow,
    down_since: Option<u64>,
    heard_ms: u64,
    measured_ms: u64,
    whole_ms: u64,
    is_timely: bool,
}

#[derive(Clone, BorshDeserialize)]
struct SecondWindow {
    first: FirstWindow,
    /// The window that a jump back had left, or a rival once the gauge was back at its time.
    other: Option<Box<SecondWindow>>,
    /// The window is not whole until its length after this.
    resumed_ms: u64,
    repeat: Option<Sample>,
    /// Rain that may have been copies.
    copies: BTreeMap<u64, i64>,
}

impl<G, H> OldMemory<G, H> {
    fn convert(self, gauge: impl Fn(G, bool) -> Gauge, high: impl Fn(H, Option<&Gauge>) -> High) -> Memory {
        let rule = |OldRuleMemory { gauges, high: highs, low, raised, changes }: OldRuleMemory<G, H>| {
            let gauges = gauges.into_iter().map(|(sensor, it)| (sensor, gauge(it, low.contains(&sensor))));
            let gauges = BTreeMap::from_iter(gauges);
            let high =
                highs.into_iter().map(|(sensor, it)| (sensor, high(it, gauges.get(&sensor)))).collect();
            let low = low.into_iter().filter(|it| gauges.get(it).is_some_and(|it| it.tracks.present.is_low));
            RuleMemory { low: low.collect(), high, gauges, raised, changes, shown: None }
        };
        let rules = self.rules.into_iter().map(|(place, it)| (place, rule(it))).collect();
        Memory { rules, unseen_ms: self.unseen_ms, ..Memory::default() }
    }
}

impl FirstMemory {
    pub(crate) fn upgrade(self, now_ms: u64) -> Memory {
        let gauge = |FirstGauge { window, down_since, heard_ms, whole_ms, is_timely }, is_low| {
            let track = Track::new(window.upgrade(None), down_since, is_low);
            // If it was in a history or had only just started, its window must fill once it is past `heard_ms`.
            let measured_ms = if track.newest_ms() < heard_ms { 0 } else { heard_ms.min(now_ms) };
            let tracks = Tracks::new(track, Vec::new(), heard_ms);
            Gauge { tracks, heard_ms, measured_ms, whole_ms, is_timely, ..Gauge::default() }
        };
        self.convert(gauge, |(since, figure, evidence), gauge| {
            // It is not known when the gauge was last above the clearing level, only that it was not after its newest.
            let until_ms = gauge.map_or(0, |gauge| gauge.tracks.present.newest_ms()).max(since.time_ms);
            High {
                until_ms,
                made_by_ms: until_ms.min(now_ms + AHEAD_MS_MAX),
                ..High::new(since, figure, evidence)
            }
        })
    }
}

impl SecondMemory {
    pub(crate) fn upgrade(self) -> Memory {
        self.0.convert(SecondGauge::upgrade, |high, _| high)
    }
}

impl ThirdMemory {
    pub(crate) fn upgrade(self) -> Memory {
        let gauge = |(tracks, heard_ms, measured_ms, whole_ms, is_timely): (ThirdTracks, _, _, _, _), _| {
            Gauge { tracks: tracks.upgrade(), heard_ms, measured_ms, whole_ms, is_timely, ..Gauge::default() }
        };
        self.0.convert(gauge, |high, _| high)
    }
}

impl SecondGauge {
    fn upgrade(self, is_low: bool) -> Gauge {
        let Self { window, down_since, heard_ms, measured_ms, whole_ms, is_timely } = self;
        let SecondWindow { first, other, resumed_ms, repeat, copies } = window;
        let (mut track, mut left) = (Track::new(first.upgrade(repeat), down_since, is_low), Vec::new());
        track.unbroken_since = track.unbroken_since.map(|since| since.max(resumed_ms));
        if resumed_ms > track.newest_ms() || copies.values().any(|rain| *rain != 0) {
            track.break_off();
        }
        match other.map(|other| other.first.upgrade(other.repeat)) {
            Some(window) if window.newest_ms() > track.newest_ms() => {
                left.push(Track::new(window, None, false));
                left[0].break_off();
            }
            Some(rival) => {
                let since_ms = resumed_ms.min(track.newest_ms());
                track.doubt = Some(Box::new(Doubt { since_ms, rivals: vec![rival], ..Doubt::default() }));
            }
            None => {}
        }
        Gauge {
            tracks: Tracks::new(track, left, heard_ms),
            heard_ms,
            measured_ms,
            whole_ms,
            is_timely,
            ..Gauge::default()
        }
    }
}
