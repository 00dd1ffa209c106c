package check

import (
	"slices"
	"strings"
	"time"

	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// checkSpool wants all that a killed gauge held to be logged under the same number, and no number given up.
func (t *trial) checkSpool() {
	logged := slices.DeleteFunc(slices.Clone(t.log), func(e proof.Entry) bool { return e.Sensor() != record.SpooledSensor })
	for _, entry := range logged {
		t.expect(GaugeKeeps, !entry.IsGap(), nil, "the gauge gave up number %d", entry.Number())
	}
	for _, event := range t.events {
		if event.Kind == record.Spooled {
			at := slices.IndexFunc(logged, func(e proof.Entry) bool { return !e.IsGap() && e.Number() == event.Number })
			t.expect(GaugeKeeps, at >= 0 && logged[at].Level() == event.Level, &event, "number %d is not logged as it was signed", event.Number)
		}
	}
}

// checkExports lets the follower repeat itself after a kill, but not skip, invent or stop short.
func (t *trial) checkExports() {
	var next, sealed uint64
	pastMarks := func(index uint64) uint64 {
		for index < uint64(len(t.log)) && t.log[index].IsMark() {
			index++
		}
		return index
	}
	for _, event := range t.events {
		if event.Kind == record.Export {
			body, err := event.Parse()
			t.expect(FollowsAll, err == nil && body.Index <= pastMarks(next) && holds(t.log, placed{body.Index, body.Entry}), &event,
				"index %d is false, or comes before %d", body.Index, next)
			next = max(next, body.Index+1)
		}
	}
	for _, a := range t.answers {
		if a.Kind == record.Gauge && a.Seal != nil {
			sealed = max(sealed, a.Seal.Head.Size)
		}
	}
	if next > 0 {
		t.expect(FollowsAll, pastMarks(next) >= sealed, nil, "the follower stopped at %d of %d entries", next, sealed)
	}
}

// checkStaleness allows the follower its time, and a second more for the seals that were under way.
func (t *trial) checkStaleness() {
	var fresh []span
	for _, event := range t.events {
		open := len(fresh) > 0 && fresh[len(fresh)-1].to == never
		if event.Kind == record.Notice && !open && strings.HasPrefix(event.Text, "fresh") {
			fresh = append(fresh, span{event.At, never})
		} else if event.Kind == record.Notice && open && strings.HasPrefix(event.Text, "STALE") {
			fresh[len(fresh)-1].to = event.At
		}
	}
	for _, outage := range t.spans(condition.mayVote, false) {
		due := outage.from + (record.StaleAfter + time.Second).Microseconds()
		if len(fresh) > 0 && due < outage.to && outage.to != never {
			misled := slices.ContainsFunc(fresh, func(s span) bool { return s.from < outage.to && due < s.to })
			t.expect(SaysStale, !misled, nil, "the view was called fresh in the outage of %d", outage.from)
		}
	}
}
