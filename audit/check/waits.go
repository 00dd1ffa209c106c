package check

import (
	"cmp"
	"slices"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// The limits of P14, P19 and P20.
const waitMaxMs, returnMaxMs, backlogMaxMs = 3000, 5000, 15000

// reading is an honest one, with the time at which its gauge first held its receipt.
type reading struct {
	*event
	saved float64
	index int64
}

// receiptTimes gives, by entry, when requests of some kind first brought its receipt. Over CoAP one covers the whole request.
func (j *judge) receiptTimes(kind record.Kind) map[string]float64 {
	times := map[string]float64{}
	for _, e := range slices.Backward(j.all(kind)) {
		a := cmp.Or(e.Answer, new(record.Answer))
		coversAll := a.Entry.Payload() == e.Sent[len(e.Sent)-1].Payload()
		for i, entry := range e.Sent {
			if coversAll || i < len(a.Outcomes) && a.Outcomes[i].State == "saved" {
				times[string(entry)] = e.At
			}
		}
	}
	return times
}

func (j *judge) readReadings() {
	saved, deadline := j.receiptTimes(record.Submit), never
	for _, e := range j.all(record.TwinsEnd) {
		deadline = e.At
	}
	j.signedAt = map[string]float64{}
	for _, e := range j.all(record.Due) {
		entry := e.Sent[0]
		r := reading{e, cmp.Or(saved[string(entry)], never), j.holder(entry.Sensor(), entry.Last())}
		j.readings, j.signedAt[entry.Payload()] = append(j.readings, r), e.At
		j.expect(Drains, r.saved < deadline, e, "number %d of sensor %d was never saved, or only once the twins were ended", entry.Last(), entry.Sensor())
	}
	j.expect(Drains, len(j.readings) > kit.If(j.Setup.Rests(), 20, 500), nil, "the run did next to nothing")
}

func (j *judge) readingsIn(s span) []reading {
	return kit.Filter(j.readings, func(r reading) bool { return s.holds(r.From) })
}

// checkPeriods judges each by itself, so that calm ones cannot hide a slow one.
func (j *judge) checkPeriods() {
	j.figure("%7s %-48s %8s %6s %6s %6s  (ms, from due to receipt)", "s", "stage", "readings", "p50", "p99", "max")
	for i, p := range j.periods {
		// The quorum may be gone from the start of the next stage, so the last 3 s before that have no promise.
		// In a resting valley, a stage waits for its own readings.
		next := j.periods[min(i+1, len(j.periods)-1)]
		isWhole := p.isDerived || p.isUntimely() || !next.isUntimely() || next.to == never || j.Load == record.Resting
		readings, where := j.readingsIn(p.span), &event{Kind: record.NewStage, Text: p.name, From: p.from, At: p.to}
		var waits []float64
		for _, r := range readings {
			if isWhole || r.From < p.to-waitMaxMs || r.Text == "lone" {
				waits = append(waits, r.saved-r.From)
			}
			if p.Expects == record.Outage {
				j.expect(NeedsQuorum, r.saved > p.to && (r.index < 0 || j.seenAt(r.index) > p.to), where, "index %d was signed and sealed without a quorum", r.index)
			}
		}
		if p99 := j.tabulate(p.span, p.name, string(p.Expects), waits); p.Expects == record.Timely && waits != nil {
			j.expect(Timely, p99 <= waitMaxMs, where, "p99 is %.0f ms, at %s", p99, j.usage(p.from, p.to))
		}
		if p.Expects == record.Resumes {
			j.checkReturn(p, readings, where)
			j.checkBacklog(p, where)
		}
	}
}

// tabulate adds a row to the report, and gives the 99th percentile.
func (j *judge) tabulate(s span, name, remark string, waits []float64) float64 {
	if waits == nil {
		return 0
	}
	slices.Sort(waits)
	p50, p99, longest := waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1]
	j.figure("%7.1f %-48s %8d %6.0f %6.0f %6.0f  %s; %s", j.seconds(s.from), name, len(waits), p50, p99, longest, remark, j.usage(s.from, s.to))
	return p99
}

func (j *judge) checkReturn(p period, readings []reading, where *event) {
	firstDue, firstSaved := never, never
	for _, r := range readings {
		firstDue, firstSaved = min(firstDue, r.From), min(firstSaved, r.saved)
	}
	if p.isDerived && j.Setup.Rests() && firstDue > p.from+returnMaxMs-waitMaxMs {
		// A quorum that has nothing to save at first must seal a new round in time, and then be as quick as ever.
		took := j.firstRoundAfter(p.from) - p.from
		j.expect(Resumes, took <= returnMaxMs, where, "the first new round took %.0f ms", took)
		j.expect(Resumes, firstDue > p.quorumEnd-waitMaxMs || firstSaved <= firstDue+waitMaxMs, where, "the first reading waited for %.0f ms", firstSaved-firstDue)
	} else if readings != nil {
		j.figure("%9s resumed in %.0f ms", "", firstSaved-p.from)
		j.expect(Resumes, firstSaved < p.from+returnMaxMs, where, "the first new reading took %.0f ms, at %s", firstSaved-p.from, j.usage(p.from, p.to))
	}
}

func (t *tides) firstRoundAfter(at float64) float64 {
	return t.rounds[anyone].passes(t.rounds[anyone].before(at))
}

// checkBacklog judges the readings that waited when a quorum returned, if it stayed long enough to save them all.
// Under a bulk load a receipt is also due 3 s after that quorum first showed any client a seal over its entry.
func (j *judge) checkBacklog(p period, where *event) {
	backlog := kit.Filter(j.readings, func(r reading) bool { return r.From < p.from && r.saved >= p.from })
	if p.quorumEnd <= p.from+backlogMaxMs || backlog == nil {
		return
	}
	var shown tide
	for _, e := range j.events {
		if e.From >= p.from && e.Answer != nil && e.Answer.Seal != nil {
			shown = shown.raised(e.At, e.Answer.Seal.Head.Size)
		}
	}
	var waits []float64
	var took float64
	for _, r := range backlog {
		waits, took = append(waits, max(0, r.saved-shown.passes(r.index))), max(took, r.saved-p.from)
	}
	p99 := j.tabulate(p.span, "  its backlog, from seal to receipt", "all saved in "+kit.Ms(int(took)).String(), waits)
	j.expect(Recovers, took <= backlogMaxMs, where, "the backlog took %.0f ms, at %s", took, j.usage(p.from, p.to))
	j.expect(Recovers, p99 <= waitMaxMs || j.Load != record.Bulk, where, "receipts came %.0f ms after their seals, at p99", p99)
}

// checkOldReceipts times the first crowd of gauges that want their receipts again.
func (j *judge) checkOldReceipts() {
	wanted, found := j.all(record.Wanted), j.receiptTimes(record.Again)
	var waits []float64
	for _, e := range wanted {
		for _, entry := range kit.If(e.From < wanted[0].From+waitMaxMs, e.Sent, nil) {
			waits = append(waits, max(0, cmp.Or(found[string(entry)], never)-j.owedFrom(e.From)))
		}
	}
	if waits != nil {
		p99 := j.tabulate(span{wanted[0].From, wanted[0].From + 5000}, "old receipts", string(record.Timely), waits)
		j.expect(OldReceipts, p99 <= waitMaxMs, wanted[0], "p99 is %.0f ms", p99)
	}
}

// owedFrom is when the clock of such a gauge starts. While the reads of more than f disks hang, no quorum can read,
// so it then starts with the first new round after the hang.
func (j *judge) owedFrom(asked float64) float64 {
	for _, p := range j.periods {
		if p.Unreadable && p.holds(asked) && j.firstRoundAfter(p.to) < never {
			return j.firstRoundAfter(p.to)
		}
	}
	return asked
}
