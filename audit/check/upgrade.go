package check

import (
	"fmt"
	"slices"
	"strings"

	"tidewatch/audit/record"
)

// upgradedAt is when this program took over from the earlier one as some tool, or 0.
func (j *judge) upgradedAt(tool string) float64 {
	for _, e := range j.all(record.Launched) {
		if j.Upgrade && e.Text == tool {
			return e.At
		}
	}
	return 0
}

// ownStatesFrom is when the last state of an earlier follower had expired.
func (j *judge) ownStatesFrom() float64 { return j.upgradedAt(string(record.Follower)) + stateLifeMs }

// exitCodes are those that a tool may end with. `verify` checks only the receipts of an earlier follower's documents, so it
// must leave those open. One for a reading from before the upgrade may be by either follower.
func (j *judge) exitCodes(e *event) []int {
	const isTrue, isFalse, isOpen = 0, 1, 3
	if e.Kind == record.Doubted {
		return []int{isFalse}
	}
	for _, d := range j.all(record.Alert, record.AllClear) {
		if !j.Upgrade || d.Value >= j.savedBy(j.ownStatesFrom()) || !strings.HasSuffix(e.Text, fmt.Sprintf("-%d-%s.xml", d.Value, d.Text)) {
			continue
		} else if slices.ContainsFunc(record.Loggers, func(l record.Logger) bool { return l.Name == d.Text && l.IsDry }) {
			return []int{isOpen}
		}
		return []int{isTrue, isOpen}
	}
	return []int{isTrue}
}
