package check

import (
	"bytes"
	"slices"
	"sort"
	"strings"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// The gate's exit codes, and how old the state that it goes by may be.
const gateClear, gateAlert, stateLifeMs = 0, 10, 5000

// checkFollower lets it repeat itself after a kill, but not skip, invent or stop short.
func (j *judge) checkFollower() {
	var next int64
	for _, e := range j.all(record.Follower) {
		if a := e.Answer; j.expect(FollowsAll, a != nil && placeOf(a.Inclusion) <= j.nextLine(next) && j.holds(a.Index, a.Entry), e, "a line is false, or came before index %d", next/rowsPerIndex) || a != nil {
			next = max(next, placeAfter(a.Inclusion))
		}
	}
	if savedEnd := j.savedEnd(); j.all(record.Notice) != nil {
		j.expect(FollowsAll, next/rowsPerIndex >= savedEnd, nil, "the follower stopped at %d of %d entries", next/rowsPerIndex, savedEnd)
	}
}

// savedEnd is the index after the last honest reading whose receipt came over HTTP.
func (j *judge) savedEnd() (end int64) {
	for _, r := range j.readings {
		if r.saved < never && !j.IsRadio(r.Sent[0].Sensor()) {
			end = max(end, r.index+1)
		}
	}
	return end
}

// checkStaleness allows the follower its time, and a second more for the seals that were under way.
func (j *judge) checkStaleness() {
	var fresh []span
	for _, e := range j.all(record.Notice) {
		if isOpen := fresh != nil && fresh[len(fresh)-1].to == never; !isOpen && strings.HasPrefix(e.Text, "fresh") {
			fresh = append(fresh, span{e.At, never})
		} else if isOpen && strings.HasPrefix(e.Text, "STALE") {
			fresh[len(fresh)-1].to = e.At
		}
	}
	for _, p := range j.periods {
		if due := p.from + record.StaleAfterMs + 1000; j.Load == record.Bulk && fresh != nil && p.Expects == record.Outage && due < p.to && p.to < never {
			misled := slices.ContainsFunc(fresh, func(s span) bool { return s.from < p.to && due < s.to })
			j.expect(SaysStale, !misled, nil, "the view was called fresh in the outage at %.1f s", j.seconds(p.from))
		}
	}
}

// checkGates judges the rules on levels.
func (j *judge) checkGates() {
	ownFrom := j.ownStatesFrom()
	for _, e := range j.all(record.Gate, record.FarGate, record.SteadyGate, record.LightGate, record.UnsealedGate) {
		if e.From < ownFrom {
			continue
		}
		sensors := record.LevelRules[e.Text]
		j.remark("%s %s, exit code %d", e.Kind, kit.If(sensors == nil, e.Text, "on a level"), e.Code)
		mostAre := func(isHigh bool) bool {
			return 2*len(kit.Filter(sensors, func(sensor int) bool { return j.hasSettled(sensor, isHigh, e) })) > len(sensors)
		}
		if mostAre(true) {
			j.expect(GateSafe, e.Code != gateClear, e, "clear in a flood")
		} else if mostAre(false) {
			j.expect(GateTrue, e.Code != gateAlert, e, "alert with the river low")
		}
	}
}

// hasSettled says whether a gauge had been on one side for 5 s, in saved readings, with no other signed since.
func (j *judge) hasSettled(sensor int, isHigh bool, e *event) bool {
	asked := e.From
	for _, p := range slices.Backward(j.periods) { // An alert that is not saved builds on the last view before the outage.
		if e.IsMarked && p.isUntimely() && p.from < asked && asked <= p.to {
			asked = p.from
		}
	}
	for i, w := range j.weathers { // So it does while the nodes that know better are hidden from its follower.
		if e.IsMarked && len(w.Weather.Hidden) > 0 && w.At < asked && (i+1 == len(j.weathers) || asked <= j.weathers[i+1].At) {
			asked = w.At
		}
	}
	saved := len(j.rowsOf(sensor, j.savedBy(asked-stateLifeMs)))
	if saved == 0 {
		return false
	}
	for _, entry := range j.rows[sensor][saved-1:] {
		if j.signedAt[entry.Payload()] >= e.At {
			return true
		} else if entry.Value() > record.FloodLevel != isHigh {
			break
		}
	}
	return false
}

// truth is a logger's sample where the log first has it, and whether its rule then holds beyond doubt.
type truth struct {
	row
	holds bool
}

// truths takes each sample once, and in its order. Its window and hold are a second short, so that no reading at an edge decides.
func (j *judge) truths(logger record.Logger) (past []truth) {
	for _, entry := range j.rows[j.Sensor(logger.Name)] {
		if past != nil && entry.TimeMs() <= past[len(past)-1].TimeMs() {
			continue
		}
		past = append(past, truth{row: entry})
		var figure int32
		for _, earlier := range slices.Backward(past) {
			if entry.TimeMs()-earlier.TimeMs() > kit.If[int64](logger.Take == "latest", 3000, 9000) {
				break
			}
			switch logger.Take {
			case "latest":
				figure = max(figure, earlier.Value())
			case "rise":
				figure = max(figure, entry.Value()-earlier.Value())
			case "sum":
				figure += earlier.Value()
			}
		}
		past[len(past)-1].holds = figure > logger.Above
	}
	return past
}

func (j *judge) checkLoggers() {
	ownFrom := j.ownStatesFrom()
	for _, logger := range kit.If(j.Field, record.Loggers, nil) {
		past := j.truths(logger)
		newestIn := func(size int64) int {
			return sort.Search(len(past), func(i int) bool { return past[i].index >= size }) - 1
		}
		for _, e := range j.all(record.Gate, record.FarGate) {
			if e.Text != logger.Name || e.From < ownFrom {
				continue
			}
			from, to := newestIn(j.savedBy(e.From-stateLifeMs)), sort.Search(len(past), func(i int) bool { return j.signedAt[past[i].Payload()] >= e.At })
			if from >= 0 && !slices.ContainsFunc(past[from:to], func(t truth) bool { return !t.holds }) {
				j.expect(GateSafe, e.Code != gateClear, e, "clear in a flood, by a %s", logger.Take)
			} else if logger.IsDry {
				j.expect(GateTrue, e.Code != gateAlert, e, "alert for a %s that was never high", logger.Take)
			}
		}
		for _, e := range j.all(record.Alert, record.AllClear) {
			if at := newestIn(e.Value + 1); e.Text != logger.Name || e.Value < j.savedBy(ownFrom) {
				continue
			} else if e.Kind == record.Alert {
				j.expect(TrueAlerts, !logger.IsDry, e, "an alert at index %d, for a %s that was never high", e.Value, logger.Take)
			} else {
				j.expect(TrueAlerts, at < 0 || !past[at].holds, e, "an all-clear at index %d, in a flood by a %s", e.Value, logger.Take)
			}
		}
	}
}

// checkSameAlerts wants each follower to have the other's documents, word for word, up to its own newest for that rule.
func (j *judge) checkSameAlerts() {
	documents := j.documentsOf(record.Follower, record.Steady)
	for _, own := range documents {
		others := kit.Filter(documents, func(d *event) bool { return d.Count != own.Count && d.Text == own.Text && d.Value >= own.Value })
		isShared := slices.ContainsFunc(others, func(d *event) bool { return bytes.Equal(d.Bytes, own.Bytes) })
		j.expect(SameAlerts, isShared || others == nil, own, "only follower %d has this document for index %d", own.Count, own.Value)
	}
}
