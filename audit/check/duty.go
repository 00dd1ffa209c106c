package check

import (
	"cmp"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// duty holds what programs said against the officers' statements in the final log.
type duty struct {
	*judge
	minutes
	bounds []map[string]bound // by the log's size, and by rule
}

// bound is what a rule may say at some index. Without rules it may say neither.
type bound struct{ mayClear, mayAlert, mustAlert, hasSuspended bool }

// endsWithinMs is how much later than its length a suspension may end, counted from when it was seen to be saved.
const endsWithinMs = 15_000

// settledReadings is how many low ones in a row must have ended an alert, in a rule with no window and no hold.
const settledReadings = 4

func (j *judge) checkDuty() {
	if !j.Duty {
		return
	}
	d := &duty{judge: j, minutes: j.readMinutes()}
	d.readBounds()
	d.checkStates()
	d.checkRegisters()
	for _, e := range j.all(record.Stated, record.Standing, record.Transcript) {
		d.checkMinutes(e)
	}
	for _, follower := range []record.Kind{record.Sparse, record.Latecomer} {
		j.compareDocuments(SameAlerts, kit.Filter(j.documentsOf(record.Whole, follower), func(e *event) bool { return e.Value < j.savedEnd() }))
	}
	d.checkPosts()
	d.checkFeed()
	d.checkSeries()
}

func (d *duty) readBounds() {
	type rule struct {
		Name   string
		Gauges map[string]int
		Above  float64
		Agree  int
	}
	var file struct{ Rule []rule }
	var version int
	recent := map[int][]int32{} // each gauge's values since it was last in doubt, or the rules changed
	newest := map[int]int32{}
	counting := map[int]int32{}         // each gauge's newest value, if no edit or suspension can have set it aside
	hiddenTo := map[int]float64{}       // the latest date that any suspension of it can cover
	pastEnd := map[*statement][]int32{} // the values that are dated after each suspension, and logged within it
	type watch struct {
		rule       string
		suspension *statement
	}
	wentHigh := map[watch]bool{} // by such a value; it stays so through an edit of the rule
	d.bounds = make([]map[string]bound, 1, d.size()+1)
	for index, entry := range d.log {
		now, logMs, bounds := d.before(int64(index)+1), d.logTimeMs(int64(index)), map[string]bound{}
		if now.version != version {
			version, file.Rule, recent = now.version, nil, map[int][]int32{}
			toml.Decode(now.rules, &file)
			clear(counting)
		}
		for gauge, s := range now.suspensions {
			if s != nil && s.index == int64(index) {
				hiddenTo[gauge] = max(hiddenTo[gauge], d.seenAt(s.index)+float64(1000**s.Seconds+endsWithinMs))
				delete(counting, gauge)
			}
		}
		if entry.IsReading() && !entry.IsImport() {
			newest[entry.Sensor()], recent[entry.Sensor()] = entry.Value(), append(recent[entry.Sensor()], entry.Value())
			counting[entry.Sensor()] = kit.If(float64(entry.TimeMs()) > hiddenTo[entry.Sensor()], entry.Value(), 0)
			// One that was made in a suspension is ignored, whenever it is logged.
			if last := now.suspensions[entry.Sensor()]; last != nil && now.isSuspended(entry.Sensor(), entry.TimeMs()) {
				recent[entry.Sensor()] = nil
			} else if now.isSuspended(entry.Sensor(), logMs) {
				pastEnd[last] = append(pastEnd[last], entry.Value())
			}
		}
		for _, r := range file.Rule {
			var b bound
			var notLow, mayBeHigh int
			isHigh := func(value int32) bool { return float64(value) > 1000*r.Above }
			for _, gauge := range r.Gauges {
				own := recent[gauge]
				// While log time is in a suspension, the reading may wait for the next mark.
				b.mustAlert = b.mustAlert || r.Agree <= 1 && isHigh(counting[gauge]) && !now.isSuspended(gauge, logMs)
				if now.isSuspended(gauge, logMs) {
					notLow, b.hasSuspended, recent[gauge] = notLow+1, true, nil
					it := watch{r.Name, now.suspensions[gauge]}
					wentHigh[it] = wentHigh[it] || slices.ContainsFunc(pastEnd[it.suspension], isHigh)
					mayBeHigh += kit.If(wentHigh[it], 1, 0)
					continue
				}
				notLow += kit.If(isHigh(newest[gauge]), 1, 0)
				mayBeHigh += kit.If(len(own) < settledReadings || slices.ContainsFunc(own[len(own)-settledReadings:], isHigh), 1, 0)
			}
			b.mayClear, b.mayAlert = notLow < cmp.Or(r.Agree, 1), mayBeHigh >= cmp.Or(r.Agree, 1)
			bounds[r.Name] = b
		}
		d.bounds = append(d.bounds, bounds)
	}
}

// checkStates holds each state against the log at its very index. A run must have met every answer, so that no follower passes by silence.
func (d *duty) checkStates() {
	for _, follower := range record.DutyFollowers {
		met, last := map[string]bool{}, new(record.State)
		for _, e := range d.all(follower) {
			s := e.State
			if !d.expect(TrueStates, s != nil && s.Index <= d.size(), e, "no state, or one beyond the log") {
				continue
			}
			last = s
			d.expect(SameRules, s.Version == d.before(s.Index).version, e, "version %d at index %d, where the log has %d", s.Version, s.Index, d.before(s.Index).version)
			for name, rule := range s.Rules {
				b := d.bounds[s.Index][name]
				d.expect(TrueStates, rule.Answer != "clear" || b.mayClear, e, "%s is clear at index %d; a gauge is suspended: %v", name, s.Index, b.hasSuspended)
				d.expect(TrueStates, rule.Answer != "alert" || b.mayAlert, e, "%s has an alert at index %d; a gauge is suspended: %v", name, s.Index, b.hasSuspended)
				// A stale follower may be catching up, and then knows nothing.
				d.expect(TrueStates, rule.Answer == "alert" || !b.mustAlert || s.Stale != nil, e, "%s is %s at index %d, where its gauge's newest reading is high: %s", name, rule.Answer, s.Index, rule.Why)
				saved := d.savedBy(s.Issued.TimeMs - s.AgeMs - 2)
				d.expect(TrueStates, rule.Answer != "clear" || s.Stale == nil && s.Index >= saved, e, "clear at index %d, where %d had been seen", s.Index, saved)
				d.remark("states: %s; a gauge is suspended: %v", rule.Answer, b.hasSuspended)
				met[rule.Answer] = true
			}
		}
		d.expect(SameRules, last.Index >= d.savedEnd() && last.Version > 1, nil, "the %s follower ends at index %d, with version %d", follower, last.Index, last.Version)
		d.expect(TrueStates, follower == record.Latecomer || len(met) == 3, nil, "the %s follower gave only %v", follower, met)
	}
}

// checkMinutes lets a command fail, or warn that its answer may be old, unless the valley was well.
func (d *duty) checkMinutes(e *event) {
	const mayBeOld = 3
	d.remark("%s %s, exit code %d", e.Kind, kit.If(e.Kind == record.Stated, "", e.Text), e.Code)
	if e.Kind == record.Stated {
		d.checkStated(e)
		return
	}
	d.expect(ToolServes, e.Code == 0 || !d.isEasy(span{e.From, e.At}), e, "it failed: %.200s", e.Failure)
	if e.Code != 0 && e.Code != mayBeOld || !d.expect(TrueMinutes, e.Minutes != nil, e, "no answer, or one that verify refuses") {
		return
	}
	saved := kit.If(e.Code == 0, d.savedBy(e.From), 0)
	if e.Kind == record.Standing {
		d.checkStanding(e, saved)
		return
	}
	listed := map[int64]bool{}
	for _, said := range e.Minutes.Statements {
		listed[said.Index] = true
		saved = max(saved, said.Index)
		d.expect(TrueMinutes, d.isTold(said), e, "the statement at %d is said to have the effect %q", said.Index, said.Effect)
	}
	for _, s := range d.minutes {
		d.expect(TrueMinutes, listed[s.index] || s.index >= saved, e, "the statement at %d is left out", s.index)
	}
}

// isTold says whether the log has that statement, with that effect. The documents give no word for having none.
func (m minutes) isTold(said record.Said) bool {
	return slices.ContainsFunc(m, func(s *statement) bool {
		hasEffect := slices.Contains([]string{"proposed", "enacts", "withdraws", "holds"}, said.Effect)
		return s.index == said.Index && s.officer == said.Sensor && s.effect == kit.If(hasEffect, said.Effect, "")
	})
}

func (d *duty) checkStated(e *event) {
	own := kit.Filter(d.minutes, func(s *statement) bool { return s.Reason != nil && *s.Reason == e.Text })
	if e.Code == 0 {
		said := e.Minutes.Statements
		hasEffect := slices.ContainsFunc(d.minutes, func(s *statement) bool { return len(said) == 1 && s.index == said[0].Index && s.effect != "" })
		d.expect(TrueMinutes, hasEffect && d.isTold(said[0]) && (e.Text == "" || len(own) == 1), e, "it ended well, but the log has %d such statements, or no such effect", len(own))
	} else {
		d.remark("an officer was told: %.70s", kit.Shape(e.Failure))
		mayBeSaved := strings.Contains(e.Failure, "may yet be saved") || strings.Contains(e.Failure, "it is saved at index")
		d.expect(TrueMinutes, len(own) == 0 || len(own) == 1 && (mayBeSaved || own[0].effect == ""), e, "it took effect, though the command said: %s", e.Failure)
	}
}

func (d *duty) checkStanding(e *event, saved int64) {
	got := e.Minutes
	if !d.expect(TrueMinutes, got.Index+1 >= saved && got.Index <= d.size(), e, "it ends at index %d, where %d entries had been seen", got.Index, saved) {
		return
	}
	now, roster := d.before(got.Index), d.roster.OfIndex(got.Index)
	hasRules := got.Rules != nil && got.Rules.Version == now.version && got.Rules.Index == now.rulesSince && got.Rules.Text == now.rules
	d.expect(TrueMinutes, hasRules || got.Rules == nil && now.version == 0, e, "not version %d of the rules, at index %d", now.version, got.Index)
	var waiting, suspended []int64
	for _, s := range kit.Filter(now.waiting, func(s *statement) bool { return roster.Knows(s.officer) }) {
		waiting = append(waiting, s.index)
	}
	for gauge, s := range now.suspensions {
		if now.isSuspended(gauge, d.logTimeMs(got.Index-1)) {
			suspended = append(suspended, s.index)
		}
	}
	areAt := func(list []record.Said, wanted []int64) bool {
		return len(list) == len(wanted) && !slices.ContainsFunc(list, func(said record.Said) bool { return !slices.Contains(wanted, said.Index) })
	}
	d.expect(TrueMinutes, areAt(got.Waiting, waiting), e, "%d proposals wait at index %d, and not just those at %v", len(got.Waiting), got.Index, waiting)
	d.expect(TrueMinutes, areAt(got.Suspended, suspended), e, "%d suspensions hold at index %d, and not just those at %v", len(got.Suspended), got.Index, suspended)
}
