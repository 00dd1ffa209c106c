package check

import (
	"bytes"
	"slices"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// compareFollowers wants a follower to have a full one's documents, and to have them as soon as both have read the log.
// The earlier program worded its own otherwise, so for those the steady follower stands in, which has read that log again.
func (j *judge) compareFollowers(check Check, follower record.Kind) {
	compare := func(full record.Kind, start, end int64) {
		documents := kit.Filter(j.documentsOf(full, follower), func(e *event) bool { return start <= e.Value && e.Value < end })
		j.compareDocuments(check, documents)
		j.compareDocuments(AlertsSoon, kit.Filter(documents, func(e *event) bool { return !e.IsLate }))
	}
	if compare(record.Follower, j.savedBy(j.upgradedAt(string(record.Follower))), j.savedEnd()); j.Upgrade {
		compare(record.Steady, 0, j.savedEnd())
	}
}

// compareDocuments wants two followers' to be the same, word for word. A rule's last all-clear waits for log time, so either may lack that.
func (j *judge) compareDocuments(check Check, documents []*event) {
	for _, own := range documents {
		isLast := !slices.ContainsFunc(documents, func(d *event) bool { return d.Text == own.Text && d.Value > own.Value })
		isShared := slices.ContainsFunc(documents, func(d *event) bool { return d.Count != own.Count && bytes.Equal(d.Bytes, own.Bytes) })
		j.expect(check, isShared || isLast && own.Kind == record.AllClear, own, "only the %s has this document for index %d", record.Followers[own.Count], own.Value)
	}
}

func (j *judge) documentsOf(followers ...record.Kind) []*event {
	return kit.Filter(j.all(record.Alert, record.AllClear), func(e *event) bool { return slices.Contains(followers, record.Followers[e.Count]) })
}

// previewMs is how long a flood behind a backlog may take to reach a gate: "a few seconds", and the gauge's and the follower's turns.
const previewMs = 10_000

// checkUnsealed judges what gates say once an outage has outlasted their states.
func (j *judge) checkUnsealed() {
	floodAt := never
	for _, e := range j.all(record.Written) {
		if e.Value > 1000*record.FloodLevel {
			floodAt = min(floodAt, e.At)
		}
	}
	for _, e := range j.all(record.Gate, record.LightGate, record.UnsealedGate) {
		j.expect(MarksUnsaved, !e.IsMarked || e.Kind == record.UnsealedGate && e.Code != gateClear, e, "readings that are not saved give exit code %d", e.Code)
		if e.Text == record.PackerRule {
			j.expect(MarksUnsaved, e.Code != gateAlert || e.At > floodAt, e, "an alert before any flood")
		}
		for _, p := range j.periods {
			if p.Expects != record.Outage || e.From < p.from+stateLifeMs+1000 || e.At > p.to {
				continue
			}
			j.expect(MarksUnsaved, e.Code != gateClear, e, "clear in an outage")
			j.expect(MarksUnsaved, e.Code != gateAlert || e.IsMarked, e, "an alert in an outage passes for saved")
			if e.Kind == record.UnsealedGate && e.Text == record.PackerRule && p.holds(floodAt) && e.From > floodAt+previewMs {
				j.expect(SeesUnsaved, e.Code == gateAlert, e, "exit code %d, after a flood that is not saved yet: %s", e.Code, e.Failure)
			}
		}
	}
	j.checkStandingAlert()
	j.compareFollowers(MarksUnsaved, record.Unsealed)
}

func (j *judge) checkUnsavedDocuments() {
	for _, e := range j.all(record.UnsavedAlert, record.UnsavedAllClear) {
		j.remark("documents: %s", e.Kind)
		j.expect(MarksUnsaved, e.Kind == record.UnsavedAlert && e.IsMarked && record.Followers[e.Count] == record.Unsealed, e, "an all-clear, or unmarked, or unasked for")
		j.expect(MarksUnsaved, e.Code == 3, e, "verify ends with %d", e.Code)
	}
}

// checkStandingAlert wants no clear after the packer's unsaved flood, until that is in the log. The audit sees a seal within a second.
func (j *judge) checkStandingAlert() {
	high := kit.Filter(j.rows[j.Sensor(record.PackerRule)], func(r row) bool { return r.Value() > 1000*record.FloodLevel })
	var isRaised bool
	for _, e := range kit.Filter(j.all(record.UnsealedGate), func(e *event) bool { return e.Text == record.PackerRule }) {
		if isRaised = isRaised || e.IsMarked; isRaised && high != nil && e.At+1000 < j.seenAt(high[len(high)-1].index) {
			j.expect(SeesUnsaved, e.Code != gateClear, e, "clear before the log had the flood")
		}
	}
}
