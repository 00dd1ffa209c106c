package check

import (
	"net/http"
	"slices"
	"strings"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

var bestCodeFirst = []int{http.StatusOK, http.StatusAccepted, http.StatusServiceUnavailable, http.StatusUnprocessableEntity}

// inSomeRoster says whether something is so in any edition that the node can have held during a request.
func (j *judge) inSomeRoster(e *event, holds func(*proof.Edition) bool) bool {
	first, last := j.roster.OfIndex(j.known(e)-1).Epoch, j.roster.OfIndex(j.savedBy(e.At+1000)).Epoch
	return slices.ContainsFunc(j.roster.Editions[first-1:max(first, last)], holds)
}

func (j *judge) mayBeTrue(e *event, entry proof.Entry) bool {
	return j.inSomeRoster(e, func(d *proof.Edition) bool { return d.Authentic(entry) })
}

func (j *judge) mayBeForged(e *event, entries ...proof.Entry) bool {
	return slices.ContainsFunc(entries, func(entry proof.Entry) bool {
		return j.inSomeRoster(e, func(d *proof.Edition) bool { return !d.Authentic(entry) })
	})
}

func (j *judge) checkOutcomes(e *event, isCrowded func(int) bool) {
	if !j.expect(WellFormed, len(e.Answer.Outcomes) == len(e.Sent), e, "not one outcome for each entry") {
		return
	}
	worst, known, reach := 0, j.known(e), map[int]uint64{}
	var anyIsLogged, anyIsOld bool
	for i, outcome := range e.Answer.Outcomes {
		entry := e.Sent[i]
		last := j.lastNumber(entry.Sensor(), known)
		follows := entry.First() <= max(reach[entry.Sensor()], last)+1
		if outcome.State != "refused" && follows {
			reach[entry.Sensor()] = max(reach[entry.Sensor()], entry.Last())
		}
		if !j.mayBeTrue(e, entry) {
			j.expect(NoForgery, outcome.State == "refused", e, "a forgery is %s", outcome.State)
		}
		switch outcome.State {
		case "saved":
			anyIsLogged, anyIsOld = true, anyIsOld || outcome.Index < known
			j.expect(Certified, outcome.Entry.Payload() == entry.Payload(), e, "a receipt for another payload")
		case "waiting":
			worst = max(worst, 1)
			j.expect(NotStale, entry.Key() > last, e, "number %d is waiting in line %d, where its log had %d", entry.Last(), e.Line, last)
		case "refused":
			worst, anyIsLogged = max(worst, kit.If(outcome.Retry, 2, 3)), anyIsLogged || outcome.Logged != nil
			j.checkRefusal(e, entry, outcome, follows, isCrowded(entry.Sensor()) || j.isBeyondShare(e, entry))
		default:
			j.expect(WellFormed, outcome.State == "told" && e.Line > 0, e, "an entry is %q", outcome.State)
		}
		isFinal := outcome.State == "refused" && !outcome.Retry
		if e.Kind == record.Replay || e.Kind == record.Again {
			j.expect(Idempotent, !isFinal && (outcome.State != "saved" || j.holds(outcome.Index, entry)), e, "a saved entry is now %s %s", outcome.State, outcome.Reason)
		} else if e.Kind == record.Submit && isFinal {
			j.expect(Drains, false, e, "an honest reading is refused for good: %s", outcome.Reason)
		}
	}
	if e.Line != 0 {
		return
	}
	j.expect(WellFormed, e.Code == bestCodeFirst[worst], e, "code %d is not the worst outcome's", e.Code)
	if took := e.At - e.From; worst == 1 {
		j.expect(NotEarly, took >= kit.If(anyIsLogged, e.WaitMs/2, e.WaitMs)-5, e, "202 after %.0f ms of %.0f", took, e.WaitMs)
	}
	if anyIsOld && e.WaitMs >= 1000 {
		j.expectInTime(InTime, e, e.At, max(e.WaitMs/2, 1000), "it sat on an old receipt, and answered")
	}
}

func (j *judge) checkRefusal(e *event, entry proof.Entry, outcome record.Outcome, follows, isCrowded bool) {
	j.remark("refused %s: %s", outcome.Reason, kit.Shape(outcome.Message))
	took, last := e.At-e.From, j.lastNumber(entry.Sensor(), j.known(e))
	var isTrue, isForNow bool
	switch outcome.Reason {
	case "unknown_sensor":
		isTrue = j.inSomeRoster(e, func(d *proof.Edition) bool { return !d.Knows(entry.Sensor()) })
	case "bad_signature":
		isTrue = j.inSomeRoster(e, func(d *proof.Edition) bool { return entry.Sensor() < len(d.Sensors) && !d.Authentic(entry) })
	case "number_taken":
		isTrue = outcome.Logged != nil && j.isTakenBy(entry, outcome.Logged.Index)
	case "too_far_ahead":
		isTrue, isForNow = !follows, true
	case "not_ready":
		isTrue, isForNow = j.mayBeUnready(e) || j.mayBeForged(e, entry) && j.mayDoubt(InTime, e, 1000), true
	case "overloaded":
		// A line waits only a second for an old receipt, and any wait may have been halved.
		isOutOfTime := e.Line > 0 && entry.Key() <= last && took >= 999 || took >= e.WaitMs/2-1
		isTrue, isForNow = isCrowded || isOutOfTime && !strings.Contains(outcome.Message, "too many"), true
		j.outOfTime[e] = j.outOfTime[e] || !isCrowded
	}
	j.expect(WellFormed, outcome.Retry == isForNow && outcome.Message != "", e, "%s with retry %v, or with no message", outcome.Reason, outcome.Retry)
	j.expect(kit.If(isForNow, TrueExcuses, TrueRefusals), isTrue, e, "%s for numbers %d to %d of sensor %d, whose last was %d",
		outcome.Reason, entry.First(), entry.Last(), entry.Sensor(), last)
}

// isTakenBy says whether the index has the other entry that holds this one's number, or the first or last of a gap's.
func (j *judge) isTakenBy(entry proof.Entry, index int64) bool {
	holder := j.holder(entry.Sensor(), entry.Key())
	return holder >= 0 && j.log[holder].Payload() != entry.Payload() && (index == holder || index == j.holder(entry.Sensor(), entry.First()))
}

// checkLines holds each line of an answer against those before it.
func (j *judge) checkLines() {
	type handed struct {
		request int64
		entry   int
	}
	isProved, previous := map[handed]bool{}, map[int64]*event{}
	for _, e := range j.events {
		if e.Line == 0 || !j.isOfCorrectNode(e) {
			continue
		}
		if e.Line < 0 && e.Failure == "" && j.outOfTime[previous[e.ID]] { // The search must go on after the line that excuses it.
			j.expect(TrueExcuses, e.At-e.From >= e.WaitMs/2-1, e, "the last line says overloaded, after %.0f ms of %.0f", e.At-e.From, e.WaitMs)
		}
		if previous[e.ID] = e; e.Answer == nil {
			continue
		}
		j.expect(SaysLag, (e.Answer.LagMs != nil) == (e.Line == 1), e, "the lag belongs in the first line alone, and line %d differs", e.Line)
		for i, outcome := range e.Answer.Outcomes {
			key := handed{e.ID, i}
			j.expect(TellsOnce, isProved[key] == (outcome.State == "told"), e, "%s, after a proof: %v", outcome.State, isProved[key])
			isProved[key] = isProved[key] || outcome.State == "saved" || outcome.Logged != nil
		}
	}
}
