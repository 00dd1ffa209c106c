package check

import (
	"math"

	"tidewatch/audit/record"
)

const dayMs = 24 * 3600 * 1000

// checkRetention goes by the floors that nodes report. While one of the two archives ails, nothing may be dropped that came after
// it fell ill. Nor may a serving node drop what is under a day old. That the rest is still served is a part of every check of a read.
func (j *judge) checkRetention() {
	limit, oldEnd, floors := int64(math.MaxInt64), int64(0), map[*event]int64{}
	for _, e := range j.all(record.ArchiveAils, record.ArchiveSound, record.Clocks, record.Status) {
		switch {
		case e.Kind == record.ArchiveAils:
			limit = min(limit, j.savedBy(e.At+slackMs))
		case e.Kind == record.ArchiveSound:
			limit = math.MaxInt64
		case e.Kind == record.Clocks && e.Value > dayMs:
			oldEnd = j.savedBy(e.At + behindMaxMs)
		case j.Retains && j.isOfCorrectNode(e) && e.Answer != nil && e.Answer.Condition == "healthy":
			life, floor := j.life(e.Process, e.From), e.Answer.Retention.Floor
			before, isKnown := floors[life]
			j.expect(KeepsHistory, floor <= limit, e, "it has dropped %d entries, where two sound archives had %d at most", floor, limit)
			j.expect(KeepsHistory, !isKnown || floor <= max(before, oldEnd), e, "it has dropped %d entries, of which %d are a day old", floor, oldEnd)
			floors[life] = max(before, floor)
		}
	}
	if j.Retains {
		j.figure("nodes dropped up to %d entries", j.dropped)
	}
}

func (j *judge) readFloors() {
	for _, e := range j.all(record.Status) {
		if e.Answer != nil {
			j.dropped = max(j.dropped, e.Answer.Retention.Floor)
		}
	}
}
