package check

import (
	"fmt"
	"slices"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// checkTools holds what the project's own clients believed against the final log.
func (j *judge) checkTools() {
	for _, e := range j.all(record.Checked, record.Doubted) {
		j.expect(TrueTools, slices.Contains(j.exitCodes(e), e.Code), e, "exit code %d: %s", e.Code, e.Failure)
	}
	for _, e := range j.all(record.FalseEvidence) {
		j.expect(TrueHistory, e.Code == 1, nil, "verify ends with %d for evidence that has %s", e.Code, e.Text)
	}
	if !j.Liars {
		return
	}
	hasFailed := map[record.Kind]bool{}
	for _, e := range j.all(record.Submitted, record.Tailed, record.PythonSubmit, record.PythonLast, record.PythonFollow) {
		// A reading that was given up may still be saved, and take the next one's number.
		mayFail := !j.isEasy(span{e.From, e.At}) || hasFailed[e.Kind] && (e.Kind == record.Submitted || e.Kind == record.PythonSubmit)
		hasFailed[e.Kind] = e.Answer.Error != ""
		j.expect(ToolServes, !hasFailed[e.Kind] || mayFail, e, "it failed: %.200s", e.Answer.Error)
		if j.remark("%s, failed: %v", e.Kind, hasFailed[e.Kind]); !hasFailed[e.Kind] {
			j.checkBelief(e)
		}
	}
	for _, e := range j.all(record.Firmware) {
		var number uint64
		j.remark("the firmware said: %s", kit.Shape(e.Text))
		if _, err := fmt.Sscanf(e.Text, "saved %d", &number); err == nil {
			index := j.holder(j.Sensor("firmware"), number)
			j.expect(ToolSaves, index >= 0 && j.log[index].IsReading() && j.seenAt(index) < e.At+1000, e, "it called a number saved that was not")
		}
	}
	j.checkSteadyFollower()
	j.checkMistreated(record.Firmware)
	j.checkMistreated(record.Forgetful)
	j.checkSameAlerts()
}

// isEasy says whether a quorum was up, and within the tools' reach, for a span and the 10 s before it.
func (j *judge) isEasy(s span) bool {
	wider := span{s.from - 10000, s.to}
	killed := kit.Filter(kit.If(j.Changes, j.Processes(), j.Nodes()), func(node int) bool { // A blackout's stage begins only once all are dead.
		return j.isMember(node, s.to) && slices.ContainsFunc(j.history[node], func(h *event) bool { return h.Kind == record.Kill && span{s.to - slackMs, s.to}.holds(h.At) })
	})
	return s.from > j.periods[0].from && len(killed) < j.Quorum() && !j.anyPeriod(wider, period.isUntimely) &&
		!slices.ContainsFunc(j.weathersIn(wider), (*record.Weather).Parts)
}

func (j *judge) checkBelief(e *event) {
	switch a, saved := e.Answer, j.savedBy(e.From); e.Kind {
	case record.Submitted, record.PythonSubmit:
		sensor := j.Sensor(kit.If(e.Kind == record.Submitted, "submit", "python"))
		j.expect(ToolSaves, a.Entry.IsReading() && a.Entry.Sensor() == sensor && int64(a.Entry.Value()) == e.Value, e, "the receipt of another reading")
	case record.PythonLast:
		least, most := j.lastNumber(int(e.Value), saved), j.lastNumber(int(e.Value), j.savedBy(e.At+1000))
		j.expect(ToolLast, least <= a.Last && a.Last <= most, e, "last number %d, where it was from %d to %d", a.Last, least, most)
	default:
		next := e.Value * rowsPerIndex
		for i, line := range a.Outcomes {
			isInTurn := j.isInTurn(line.Inclusion, next) || i == 0 && e.Kind == record.Tailed
			j.expect(ToolReads, isInTurn && j.holds(line.Index, line.Entry), e, "index %d is false, or out of turn", line.Index)
			next = placeAfter(line.Inclusion)
		}
		j.expect(ToolLast, e.Kind != record.Tailed || j.nextSigned(next/rowsPerIndex) >= saved, e, "the log is said to end at %d, where %d had been seen", next/rowsPerIndex, saved)
	}
}

// checkSteadyFollower gives a liar 3 s to hold an entry back, and each further one 2 s.
func (j *judge) checkSteadyFollower() {
	var next int64
	for _, e := range j.all(record.Steady) {
		a := e.Answer
		isTrue := a != nil && j.isInTurn(a.Inclusion, next) && j.holds(a.Index, a.Entry)
		if j.expect(FollowsAll, isTrue, e, "a line is false, or came in place of index %d", next/rowsPerIndex); a == nil {
			continue
		}
		if seen := j.seenAt(a.Index); j.isEasy(span{seen, min(e.At, seen+10000)}) {
			j.expect(FollowsSoon, e.At-seen < float64(1000+2000*j.Faults()+slackMs), e, "index %d came %.0f ms after it was saved", a.Index, e.At-seen)
		}
		next = placeAfter(a.Inclusion)
	}
}

func (j *judge) checkMistakes() {
	const ranOn = 124 // the exit code of `timeout`
	const challengeBytes = 35
	var unanswered int // a stranger's datagrams that are no shorter than a challenge
	if j.Plan == "mistakes" {
		j.expect(NoReflection, j.all(record.Copied) != nil, nil, "the stranger sent nothing")
	}
	for _, e := range j.events {
		switch e.Kind {
		case record.NoMistake:
			j.expect(Refuses, e.Code == ranOn, e, "it ended with %d, with nothing wrong: %.300s", e.Code, e.Failure)
		case record.Mistake:
			j.expect(Refuses, (e.Code == 1 || e.Code == 2) && e.Failure != "", e, "it ended with %d: %.300s", e.Code, e.Failure)
			j.expect(LeavesAlone, e.Lacks == "", e, "it changed %s", e.Lacks)
		case record.Copied:
			unanswered += kit.If(e.Value >= challengeBytes, 1, 0)
		case record.Reflected:
			unanswered--
			j.expect(NoReflection, e.Value == challengeBytes && unanswered >= 0, e, "%d bytes came back, and left %d datagrams unanswered", e.Value, unanswered)
		case record.Secret:
			j.expect(KeepsSecrets, e.Count == 0, e, "a secret was repeated %d times", e.Count)
		case record.Rested: // "About 3 kB/s" is taken to allow 4.
			seconds := int64(e.At-e.From) / 1000
			j.remark("a rest of %d s had %d rounds, and cost node 0 %d bytes a second", seconds, e.Count, e.Value/seconds)
			j.expect(Rests, e.Count >= seconds/20 && e.Value > 0 && e.Value/seconds < 4000, e, "%d rounds and %d bytes", e.Count, e.Value)
		}
	}
}
