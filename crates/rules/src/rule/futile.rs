//! Rules that can be run, and can never raise an alert. Those that a log already has must go on loading, so this is asked apart.

use tidewatch_proof::{Roster, SensorId};

use crate::{Rule, Take};

impl Rule {
    /// Why it can never hold under this roster, and the cure.
    pub(crate) fn futility(&self, roster: &Roster) -> Option<String> {
        let (kind, needed) = (self.kind, self.agree.unwrap_or(1));
        let range = self.valid.map_or(kind.valid_range(), |(least, most)| least..=most);
        let reach = match self.take {
            Take::Latest if self.is_below() => -range.start(),
            Take::Latest => *range.end(),
            Take::Rise => range.end() - range.start(),
            Take::Sum if *range.end() <= 0.0 => 0.0,
            Take::Sum | Take::Silence => f64::INFINITY,
        };
        let measures = |id: &SensorId| roster.sensor(*id).is_some_and(|it| it.measures(kind) != Some(false));
        let is_out_of_reach = |id: &SensorId| self.limits(*id).above.0 as f64 / 1e6 >= reach;
        let measuring = self.gauges.keys().filter(|id| measures(id)).count();
        if measuring < needed {
            return Some(format!(
                "it needs {needed} of its gauges to measure {kind}, and by the roster {measuring} do: mend `kind` or `gauges`, or \
                 state their kinds with `tidewatch roster set-gauge`"
            ));
        }
        let (_, name) = self.gauges.iter().find(|(id, _)| is_out_of_reach(id))?;
        let (least, most) = range.into_inner();
        Some(format!(
            "values of {kind} count only from {least} to {most}, so {name} cannot pass its threshold: check its unit, or give \
             a wider `valid`"
        ))
    }
}
