package check

import (
	"slices"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

func (j *judge) checkOffice() {
	if !j.Office {
		return
	}
	j.checkPacker()
	j.checkArchive()
	j.compareFollowers(LightFollows, record.Light)
	j.checkUnsealed()
	for _, e := range j.all(record.History, record.Evidence) {
		j.checkInquiry(e)
	}
}

// checkPacker wants the log to have just the rows of the logger's file, in their order and with their dates.
func (j *judge) checkPacker() {
	sensor := j.Sensor(record.PackerRule)
	written, logged := j.all(record.Written), j.rows[sensor]
	j.expect(WholeBacklog, len(logged) == len(written), nil, "%d rows were written, and %d logged", len(written), len(logged))
	for i := range min(len(written), len(logged)) {
		r, e := logged[i], written[i]
		j.expect(WholeBacklog, r.IsReading() && int64(r.Value()) == e.Value && r.TimeMs() == e.Count, e, "number %d, at index %d, is not that row", r.Last(), r.index)
	}
	packs := kit.Filter(j.bySensor[sensor], func(index int64) bool { return j.log[index].IsPack() })
	j.expect(WholeBacklog, packs != nil || !j.Retains && j.Plan != "flood", nil, "nothing was packed, after a long outage")
	j.figure("the packer's %d rows took %d entries, of which %d are packs", len(logged), len(j.bySensor[sensor]), len(packs))
}

// checkInquiry lets a command fail, or warn that its answer may be old, unless the valley was well.
func (j *judge) checkInquiry(e *event) {
	const isCurrent, mayBeOld = 0, 3
	q := e.Inquiry
	j.remark("%s, exit code %d", e.Kind, e.Code)
	j.expect(ToolServes, e.Code == isCurrent || !j.isEasy(span{e.From, e.At}), e, "it failed: %.200s", e.Failure)
	if e.Code != isCurrent && e.Code != mayBeOld || !j.expect(TrueHistory, len(q.Gauges) == 1, e, "no answer, or one that verify refuses") {
		return
	}
	saved := j.savedBy(e.From)
	j.expect(TrueHistory, e.Code == mayBeOld || q.AsOf.Index+1 >= saved, e, "it ends at index %d, where %d entries had been seen", q.AsOf.Index, saved)
	got, end := q.Gauges[0], q.AsOf.Index
	for _, r := range got.Readings { // A stretch may reach beyond the mark that the answer names.
		end = max(end, r.Index+1)
	}
	wanted := kit.Filter(j.rowsOf(q.Sensor, end), func(r row) bool {
		at := kit.If(q.ByLogTime, j.logTimeMs(r.index), r.TimeMs())
		return r.IsReading() && q.SinceMs <= at && at <= q.UntilMs
	})
	if !j.expect(TrueHistory, len(got.Readings) == len(wanted), e, "%d readings of sensor %d, where the log has %d", len(got.Readings), q.Sensor, len(wanted)) {
		return
	}
	wereBehind := j.Erratic || slices.ContainsFunc(j.clocks, func(c *event) bool { return c.Value < 0 && c.At < e.At })
	for i, r := range got.Readings {
		w := wanted[i]
		j.expect(TrueHistory, r.Index == w.index && j.holds(r.Index, r.Entry) && r.Number == w.Last() && r.Time.UnixMilli() == w.TimeMs(), e, "number %d is false, or out of turn", r.Number)
		j.expect(TrueTime, r.LoggedAfter.IsZero() || r.LoggedAfter.UnixMilli() == j.logTimeMs(w.index), e, "number %d has another time than its mark", r.Number)
		// These gauges date a reading before they sign it.
		j.expect(TrueTime, wereBehind || r.LoggedBefore.IsZero() || r.LoggedBefore.UnixMilli() >= w.TimeMs(), e, "number %d was logged before it was taken", r.Number)
	}
	if q.Sensor != record.FirstCheat && wanted != nil { // A cheat's values need not be plausible.
		at := slices.IndexFunc(wanted, func(r row) bool { return len(got.Crests) == r.Measurements() && r.Last() == got.Crests[0].Number })
		j.expect(TrueHistory, at >= 0 && !slices.ContainsFunc(wanted, func(r row) bool { return r.Value() > wanted[at].Value() }), e, "a false crest")
	}
}

// logTimeMs is that of the next mark. Entries that are older than any mark have none.
func (l *finalLog) logTimeMs(index int64) int64 {
	for _, entry := range l.log[index:] {
		if mark, isMark := entry.Mark(); isMark {
			return kit.If(mark.Previous < 0, 0, int64(mark.Time.UnixMs()))
		}
	}
	return 0
}

// checkArchive wants the export to be the log, as far as that was saved before the last copy began.
func (j *judge) checkArchive() {
	for _, e := range j.all(record.Archived) {
		j.expect(TrueArchive, e.Code == 0, e, "exit code %d: %s", e.Code, e.Failure)
	}
	for _, e := range j.all(record.Exported) {
		var next int64
		for _, line := range e.Answer.Outcomes {
			j.expect(TrueArchive, j.isInTurn(line.Inclusion, next) && j.holds(line.Index, line.Entry), e, "index %d is false, or out of turn", line.Index)
			next = placeAfter(line.Inclusion)
		}
		j.expect(TrueArchive, j.nextSigned(next/rowsPerIndex) >= j.savedBy(e.From), e, "it ends at index %d: %s", next/rowsPerIndex, e.Answer.Error)
	}
}
