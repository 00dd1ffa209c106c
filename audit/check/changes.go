package check

import (
	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// pauseMaxMs is how long the log may stand still at an epoch's end.
const pauseMaxMs = 1000

// isMember says whether a process was surely in the roster at some time.
func (j *judge) isMember(p int, at float64) bool {
	isInside := p < j.Size || !j.Changes
	for _, e := range j.memberships {
		if e.Process == p && e.At <= at {
			isInside = e.Kind == record.Inside
		}
	}
	return isInside
}

// checkChanges wants each change to be in the log once it is said to be in force. That the right keys count at each index
// is a part of every check of a proof.
func (j *judge) checkChanges() {
	for _, e := range j.all(record.Applied) {
		if !j.expect(TrueChanges, e.Code == 0 && e.Value > 1, e, "`roster apply` ended with %d: %s", e.Code, e.Failure) {
			continue
		}
		ended, begun := j.roster.Editions[e.Value-2], j.roster.Editions[e.Value-1]
		closing := ended.Closing
		j.expect(TrueChanges, j.holds(closing.Index, closing.Entry) && j.tree.Begins(closing.Seal.Head), e, "the closing of epoch %d is not in the log", ended.Epoch)
		closed := j.seenAt(closing.Index)
		pause := j.seenAt(closing.Index+1) - closed
		j.figure("epoch %d closed %.0f ms after `roster apply` began, and the log paused for %.0f ms", ended.Epoch, closed-e.From, pause)
		if j.anyPeriod(span{e.From, e.At}, period.isUntimely) {
			continue
		}
		j.expect(QuickChanges, pause <= pauseMaxMs, e, "the log paused for %.0f ms, at %s", pause, j.usage(closed, closed+pause))
		j.expect(QuickChanges, closed <= e.From+waitMaxMs || begun.SeatedIn == begun.Epoch, e, "a change of gauges took %.0f ms, at %s", closed-e.From, j.usage(e.From, closed))
	}
	for _, r := range kit.Filter(j.readings, func(r reading) bool { return j.Changes && r.Text == "lone" }) {
		j.expect(QuickChanges, r.saved <= r.From+waitMaxMs, r.event, "a new key's first reading waited for %.0f ms", r.saved-r.From)
	}
}
