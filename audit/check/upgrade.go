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

// exitCodes are those that a tool may end with. An earlier follower that raised an alert on a dry rule was misled by history
// that was sent again. `verify` must not pass such an alert, and may leave that follower's other documents on the loggers open.
// But an alert on a latest value is checked whole by its receipt, whatever the follower remembered.
func (j *judge) exitCodes(e *event) []int {
	const isTrue, isFalse, isOpen = 0, 1, 3
	var wasMisled bool
	var document *event
	var logger record.Logger
	ownFrom := j.savedBy(j.ownStatesFrom())
	for _, d := range j.all(record.Alert, record.AllClear) {
		at := slices.IndexFunc(record.Loggers, func(l record.Logger) bool { return l.Name == d.Text })
		if at < 0 || d.Value >= ownFrom {
			continue
		}
		wasMisled = wasMisled || record.Loggers[at].IsDry
		if strings.HasSuffix(e.Text, fmt.Sprintf("-%d-%s.xml", d.Value, d.Text)) {
			document, logger = d, record.Loggers[at]
		}
	}
	switch {
	case e.Kind == record.Doubted:
		return []int{isFalse}
	case document == nil || !wasMisled || logger.Take == "latest" && document.Kind == record.Alert:
		return []int{isTrue}
	case logger.IsDry && document.Kind == record.Alert:
		return []int{isFalse, isOpen}
	}
	return []int{isTrue, isOpen}
}
