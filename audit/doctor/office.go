package doctor

import (
	"slices"
	"time"

	"tidewatch/audit/check"
	"tidewatch/audit/record"
)

func answered(kind record.Kind) filter {
	return both(is(kind), func(e *event) bool {
		q := e.Inquiry
		return e.Code == 0 && q.Sensor != record.FirstCheat && len(q.Gauges) == 1 && len(q.Gauges[0].Readings) > 1
	})
}

func readings(how func([]record.PastReading)) change {
	return func(e *event) { how(e.Inquiry.Gauges[0].Readings) }
}

func document(kind, follower record.Kind) filter {
	return func(e *event) bool { return e.Kind == kind && record.Followers[e.Count] == follower }
}

func isMarked(e *event) bool { return e.Kind == record.UnsealedGate && e.IsMarked }
func vanishes(e *event)      { *e = event{Kind: record.Remark, At: e.At} }

// withoutPackedRow takes one row out of the first pack that a program printed.
func withoutPackedRow(e *event) {
	if at := slices.IndexFunc(e.Answer.Outcomes, func(line record.Outcome) bool { return line.Row == 2 }); at >= 0 {
		e.Answer.Outcomes = slices.Delete(e.Answer.Outcomes, at, at+1)
	}
}

var inTheOffice = []lie{
	{check.WholeBacklog, "a row is lost", added(event{Kind: record.Written})},
	{check.WholeBacklog, "the log has a row too many", last(is(record.Written), vanishes)},
	{check.WholeBacklog, "packs shift their rows' dates", every(served(record.Final), func(e *event) {
		for _, entry := range e.Answer.Entries {
			if entry.IsPack() {
				entry[13] ^= 1
			}
		}
	})},
	{check.Durable, "a pack's receipt names another index", last(both(served(record.Packer), func(e *event) bool { return e.Answer.Entry.IsPack() }), func(e *event) { e.Answer.Index++ })},

	{check.LightFollows, "it misses an alert", first(document(record.Alert, record.Light), vanishes)},
	{check.LightFollows, "it words its all-clears otherwise", every(document(record.AllClear, record.Light), func(e *event) { e.Bytes = nil })},
	{check.AlertsSoon, "it writes an alert late", first(document(record.Alert, record.Light), func(e *event) { e.IsLate = true })},
	{check.GateSafe, "its gate is always clear", every(is(record.LightGate), code(0))},

	{check.TrueHistory, "a history lacks its first reading", last(answered(record.History), func(e *event) {
		e.Inquiry.Gauges[0].Readings = e.Inquiry.Gauges[0].Readings[1:]
	})},
	{check.TrueHistory, "evidence runs backwards", last(answered(record.Evidence), readings(slices.Reverse))},
	{check.TrueHistory, "a crest is another reading", last(answered(record.History), func(e *event) { e.Inquiry.Gauges[0].Crests[0].Number = 0 })},
	{check.TrueHistory, "an old history passes for current", first(answered(record.History), takes(-60_000))},
	{check.TrueHistory, "verify passes forged evidence", last(is(record.FalseEvidence), code(0))},
	{check.TrueTime, "a reading was logged a period later", last(answered(record.History), readings(func(all []record.PastReading) {
		all[0].LoggedAfter = all[0].LoggedAfter.Add(5 * time.Second)
	}))},
	{check.TrueTime, "a reading was logged before it was taken", last(answered(record.Evidence), readings(func(all []record.PastReading) {
		all[0].LoggedBefore = all[0].Time.Add(-time.Second)
	}))},

	{check.TrueArchive, "an archive lacks a row of a pack", last(is(record.Exported), withoutPackedRow)},
	{check.TrueArchive, "an archive lacks its end", last(is(record.Exported), func(e *event) { e.Answer.Outcomes = e.Answer.Outcomes[:len(e.Answer.Outcomes)/2] })},
	{check.TrueArchive, "an archive fails its audit", last(is(record.Archived), code(1))},

	{check.MarksUnsaved, "a gate does not say that its alert is not saved", every(isMarked, func(e *event) { e.IsMarked = false })},
	{check.MarksUnsaved, "readings that are not saved give clear", every(isMarked, func(e *event) { e.IsMarked, e.Code = false, 0 })},
	{check.MarksUnsaved, "they reach a gate that did not ask", last(isMarked, func(e *event) { e.Kind = record.LightGate })},
	{check.MarksUnsaved, "they give an all-clear", last(is(record.UnsavedAlert), func(e *event) { e.Kind = record.UnsavedAllClear })},
	{check.MarksUnsaved, "their document has a plain headline", last(is(record.UnsavedAlert), func(e *event) { e.IsMarked = false })},
	{check.MarksUnsaved, "their document passes for saved", last(is(record.UnsavedAlert), func(e *event) { e.Kind = record.Alert })},
	{check.SeesUnsaved, "a flood in an outage stays unknown", every(isMarked, func(e *event) { e.IsMarked, e.Code = false, 11 })},
}

var aboutRumours = []lie{
	{check.GateTrue, "an old flood raises an alert", every(is(record.UnsealedGate), func(e *event) { e.IsMarked, e.Code = true, 10 })},
}

var aboutClocks = []lie{
	{check.TrueTime, "a minority moves log time", every(is(record.Clocks), func(e *event) { e.Value = 0 })},
	{check.KeepsTime, "log time stays behind the clocks", last(is(record.Clocks), func(e *event) { e.Value = 60_000 })},
}

var aboutRetention = []lie{
	{check.KeepsHistory, "nodes drop while an archive ails", every(is(record.ArchiveSound), vanishes)},
	{check.KeepsHistory, "they drop what is not a day old", every(is(record.Clocks), vanishes)},
}
