//! The last day for the next officer: which alerts came and went, who answered them, and what else was said.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tidewatch_follower::export::{as_cell, timestamp};
use tidewatch_proof::{LogTime, Roster, SensorId};

use super::alerts::{Alerts, SHIFT_SECONDS, Spell};
use super::minutes::Minutes;
use super::said::Said;

/// The page gets so many of the newest alerts, and as many statements. The CSV has all.
const SHOWN_MAX: usize = 200;
const RESPONSES_MAX: usize = 5;

pub(crate) struct Shift<'a> {
    since_ms: u64,
    /// Those that stand come first, and then the newest.
    alerts: Vec<Answered<'a>>,
    /// The newest first.
    said: Vec<&'a Said>,
}

#[derive(Serialize)]
struct Answered<'a> {
    rule: &'a str,
    gauge: Option<SensorId>,
    /// The reading that raised it.
    index: Option<u64>,
    began_ms: Option<u64>,
    /// Whether it may have begun earlier.
    is_rough: bool,
    is_standing: bool,
    ended_ms: Option<u64>,
    /// Whether a further alert has taken its place, with no all-clear.
    is_renewed: bool,
    is_acknowledged: bool,
    /// How far the log had come at its beginning and its end, which orders what has one log time.
    #[serde(skip)]
    reached: [u64; 2],
    /// The indices of the first acknowledgements and movements of gates that answer it.
    responses: Vec<u64>,
}

/// A rule's standing alerts, for its card.
#[derive(Default, Serialize)]
pub(crate) struct Standing<'a> {
    count: usize,
    unacknowledged: usize,
    /// When the first began, whether that may have been earlier, and when the last did.
    began_ms: Option<u64>,
    is_rough: bool,
    newest_ms: Option<u64>,
    responses: Vec<&'a Said>,
}

impl<'a> Shift<'a> {
    pub(crate) fn of(alerts: &'a Alerts, minutes: &'a Minutes, now_ms: u64) -> Self {
        let start_ms = now_ms.saturating_sub(1_000 * SHIFT_SECONDS);
        let is_recent = |time: LogTime| time.unix_ms().is_none_or(|ms| ms >= start_ms);
        let mut responses = BTreeMap::<_, Vec<_>>::new();
        for (said, alert) in minutes.said().filter_map(|it| Some((it, it.alert.as_ref()?))) {
            responses.entry(&*alert.rule).or_default().push(said);
        }
        responses.values_mut().for_each(|all| all.sort_by_key(|it| it.index));
        let answered = |spell: Spell<'a>| {
            let own = responses.get(spell.rule).into_iter().flatten().filter(|it| answers(it, &spell));
            let mut own = Vec::from_iter(own);
            own.sort_by_key(|it| !it.is_acknowledgement);
            Answered {
                rule: spell.rule,
                gauge: spell.gauge,
                index: spell.began.reading.map(|(index, _)| index),
                began_ms: spell.began.time.unix_ms(),
                is_rough: spell.began.is_rough,
                is_standing: spell.ended.is_none(),
                ended_ms: spell.ended.and_then(|it| it.time.unix_ms()),
                is_renewed: spell.ended.is_some_and(|it| it.is_rising),
                reached: [spell.began, spell.ended.unwrap_or(spell.began)].map(|it| it.reached),
                is_acknowledged: own.iter().any(|it| it.is_acknowledgement),
                responses: own.iter().take(RESPONSES_MAX).map(|it| it.index).collect(),
            }
        };
        let mut all = Vec::from_iter(
            alerts.spells().filter(|it| it.ended.is_none_or(|it| is_recent(it.time))).map(answered),
        );
        all.sort_by_key(|it| Reverse((it.is_standing, it.began_ms, it.index)));
        let mut said = Vec::from_iter(minutes.said());
        said.sort_by_key(|it| Reverse(it.index));
        Self { since_ms: alerts.since().unix_ms().unwrap_or(0).max(start_ms), alerts: all, said }
            .trimmed_to(start_ms)
    }

    /// Without the earlier statements that answer none of its alerts.
    fn trimmed_to(mut self, start_ms: u64) -> Self {
        let cited = BTreeSet::from_iter(self.alerts.iter().flat_map(|it| &it.responses));
        self.said.retain(|it| it.time_ms >= start_ms || cited.contains(&it.index));
        self
    }

    fn statement(&self, index: u64) -> Option<&'a Said> {
        self.said
            .binary_search_by_key(&Reverse(index), |it| Reverse(it.index))
            .ok()
            .map(|place| self.said[place])
    }

    pub(crate) fn standing(&self, rule: &str) -> Standing<'a> {
        let own = Vec::from_iter(self.alerts.iter().filter(|it| it.is_standing && it.rule == rule));
        let responses = BTreeSet::from_iter(own.iter().flat_map(|it| &it.responses));
        Standing {
            count: own.len(),
            unacknowledged: own.iter().filter(|it| !it.is_acknowledged).count(),
            began_ms: own.last().and_then(|it| it.began_ms),
            is_rough: own.last().is_some_and(|it| it.is_rough),
            newest_ms: own.first().and_then(|it| it.began_ms),
            responses: responses
                .into_iter()
                .take(RESPONSES_MAX)
                .filter_map(|it| self.statement(*it))
                .collect(),
        }
    }

    pub(crate) fn for_the_page(&self) -> impl Serialize {
        let alerts = &self.alerts[..self.alerts.len().min(SHOWN_MAX)];
        let cited = alerts.iter().flat_map(|it| &it.responses).filter_map(|it| self.statement(*it));
        serde_json::json!({
            "since_ms": self.since_ms,
            "alerts": alerts,
            "alert_count": self.alerts.len(),
            "responses": BTreeMap::from_iter(cited.map(|it| (it.index, it))),
            "said": self.said[..self.said.len().min(SHOWN_MAX)],
            "said_count": self.said.len(),
        })
    }

    /// A row for each beginning, end and statement, the oldest first. The byte order mark has a spreadsheet read it as UTF-8.
    pub(crate) fn to_csv(&self, roster: &Roster) -> String {
        let name = |id: Option<SensorId>| id.and_then(|id| roster.sensor(id)).map_or("", |it| &*it.name);
        let mut rows = Vec::new();
        for it in &self.alerts {
            let began = if it.is_rough { "alert stood" } else { "alert began" };
            rows.push((it.reached[0], it.began_ms, it.index, ["", began, it.rule, name(it.gauge), ""]));
            rows.extend((!it.is_standing && !it.is_renewed).then(|| {
                (it.reached[1], it.ended_ms, None, ["", "alert ended", it.rule, name(it.gauge), ""])
            }));
        }
        for it in &self.said {
            let rule = it.alert.as_ref().map_or("", |alert| &*alert.rule);
            rows.push((
                it.index + 1,
                Some(it.time_ms),
                Some(it.index),
                [name(Some(it.officer)), &it.what, rule, name(it.gauge), &it.words],
            ));
        }
        rows.sort_by_key(|(reached, _, index, _)| (*reached, *index));
        let mut table =
            csv::Writer::from_writer(Vec::from("\u{feff}time,index,officer,event,rule,gauge,words\n"));
        for (_, time_ms, index, texts) in rows {
            let figures =
                [time_ms.map(timestamp), index.map(|it| it.to_string())].map(Option::unwrap_or_default);
            table.write_record(figures.into_iter().chain(texts.map(as_cell))).expect("memory takes any row");
        }
        String::from_utf8(table.into_inner().expect("memory takes any row")).expect("each cell is text")
    }
}

/// A rule's name answers those of its alerts that stood then. An identifier answers only its own, and so never a later flood.
fn answers(said: &Said, Spell { gauge, began, ended, .. }: &Spell<'_>) -> bool {
    let lasted_until = |index| ended.is_none_or(|it| it.reached > index);
    let raised_at = began.reading.map_or(began.reached, |(index, _)| index);
    match said.alert.as_ref().and_then(|it| it.reading) {
        None => said.index >= began.reached && lasted_until(said.index),
        Some(index) => {
            let is_own = gauge.is_none() || *gauge == said.gauge;
            let is_over = ended.is_some_and(|it| it.reading.map_or(it.reached, |(index, _)| index) <= index);
            let is_earlier = began.is_rough && said.index >= began.reached && lasted_until(said.index);
            is_own && (raised_at == index || raised_at < index && !is_over || index < raised_at && is_earlier)
        }
    }
}
