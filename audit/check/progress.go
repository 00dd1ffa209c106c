package check

import (
	"regexp"
	"slices"
	"sort"

	"tidewatch/audit/record"
)

// The limits that the documents promise. Times are in microseconds.
const (
	waitMax      = 3_000_000
	returnMax    = 5_000_000
	backlogMax   = 15_000_000
	kilobytesMax = 128_000_000 / 1024
)

// checkOutages wants no reading that was signed without a quorum to be under a seal before a quorum is back.
func (t *trial) checkOutages() {
	shown := newTide(t.answers, func(*answer) bool { return true })
	for _, outage := range t.spans(condition.mayVote, false) {
		size := shown.before(outage.to)
		for index, entry := range t.log {
			if !entry.IsGap() && outage.holds(entry.TimeMs()*1000) {
				t.expect(NeedsQuorum, uint64(index) >= size, nil, "index %d was signed and sealed without a quorum, after %d", index, outage.from)
			}
		}
	}
}

// checkTimes judges each stage by itself, so that calm stages cannot hide a slow one. It leaves out readings signed
// without a quorum, in the 3 s before it was lost, or in the 5 s that its return may take.
func (t *trial) checkTimes() {
	quorums := t.spans(condition.correct, true)
	stages := slices.DeleteFunc(slices.Clone(t.events), func(e record.Event) bool { return e.Kind != record.Stage })
	stages = slices.Insert(stages, 0, record.Event{Text: "before any stage"})
	stageAt := func(at int64) int { return sort.Search(len(stages), func(i int) bool { return stages[i].At > at }) - 1 }
	waits := make([][]int64, len(stages))
	firstSaves := slices.Repeat([]int64{never}, len(quorums))
	firstSigned := slices.Clone(firstSaves)
	for entry, saved := range t.saves {
		signed := entry.TimeMs() * 1000
		at := slices.IndexFunc(quorums, func(s span) bool { return s.holds(signed) })
		if at < 0 {
			continue
		}
		firstSaves[at] = min(firstSaves[at], saved)
		firstSigned[at] = min(firstSigned[at], signed)
		if (span{quorums[at].from + returnMax, quorums[at].to - waitMax}).holds(signed) {
			waits[stageAt(signed)] = append(waits[stageAt(signed)], saved-signed)
		}
	}
	slowest := make([]int64, len(stages))
	for _, event := range t.events {
		if event.Kind == record.SlowSync {
			slowest[stageAt(event.At)] = max(slowest[stageAt(event.At)], event.Done-event.At)
		}
	}
	for i, stage := range stages {
		t.judgeWaits(stage.Text, waits[i])
		if slowest[i] > 0 {
			t.figure(Timely, "  in %q, the machine's disk took %d ms for one sync", stage.Text, slowest[i]/1000)
		}
	}
	t.judgeWaits("all", slices.Concat(waits...))
	for i, quorum := range quorums {
		// The first quorum is there before any gauge is.
		if i == 0 || quorum.to-quorum.from <= returnMax {
			continue
		}
		if t.quiet && firstSigned[i]-quorum.from > returnMax-waitMax {
			t.judgeIdleReturn(quorum, firstSigned[i], firstSaves[i])
			continue
		}
		took := firstSaves[i] - quorum.from
		t.expect(Resumes, took <= returnMax, nil, "the quorum of %d took %d ms to save a new reading", quorum.from, took/1000)
		t.figure(Resumes, "a new reading was saved %d ms after a quorum's return", took/1000)
	}
}

// judgeIdleReturn is for a quorum that had nothing to save at first. It must seal a new round in the time that it has to
// resume, and save its first reading as quickly as any other.
func (t *trial) judgeIdleReturn(quorum span, signed, saved int64) {
	before, resumed := uint64(0), int64(never)
	for _, a := range t.answers {
		if a.Seal != nil && a.Done < quorum.from {
			before = max(before, a.Seal.Head.Round)
		}
	}
	for _, a := range t.answers {
		if a.Seal != nil && a.Seal.Head.Round > before {
			resumed = min(resumed, a.Done)
		}
	}
	took := resumed - quorum.from
	t.expect(Resumes, took <= returnMax, nil, "the quorum of %d took %d ms to seal a new round", quorum.from, took/1000)
	t.figure(Resumes, "a new round was sealed %d ms after a quorum's return", took/1000)
	if signed < quorum.to-waitMax {
		t.expect(Resumes, saved-signed <= waitMax, nil, "the quorum of %d took %d ms over its first reading", quorum.from, (saved-signed)/1000)
	}
}

// checkBacklogs judges the readings that waited when a quorum returned, if it stayed long enough to save them all. A
// receipt is due from when the quorum first showed any client a seal over its entry.
func (t *trial) checkBacklogs() {
	for _, quorum := range t.spans(condition.correct, true) {
		if quorum.to-quorum.from <= backlogMax {
			continue
		}
		shown := newTide(t.answers, func(a *answer) bool { return a.At >= quorum.from })
		var waits []int64
		var lastSave int64
		for index, entry := range t.log {
			saved, honest := t.saves[entry]
			if !honest || entry.TimeMs()*1000 >= quorum.from || saved < quorum.from {
				continue
			}
			waits, lastSave = append(waits, max(0, saved-shown.reaches(uint64(index)+1))), max(lastSave, saved)
		}
		if len(waits) == 0 {
			continue
		}
		slices.Sort(waits)
		p99, took := waits[len(waits)*99/100], lastSave-quorum.from
		t.expect(Recovers, p99 <= waitMax, nil, "the quorum of %d gave receipts %d ms after their seals, at p99", quorum.from, p99/1000)
		t.expect(Recovers, took <= backlogMax, nil, "the quorum of %d took %d ms over its backlog", quorum.from, took/1000)
		t.figure(Recovers, "%7d readings waited for a quorum, and were saved in %5d ms; from seal to receipt, p99 %4d ms", len(waits), took/1000, p99/1000)
	}
}

func (t *trial) judgeWaits(stage string, waits []int64) {
	if len(waits) == 0 {
		return
	}
	slices.Sort(waits)
	p50, p99, longest := waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1]
	t.expect(Timely, p99 <= waitMax, nil, "%s: p99 is %d ms", stage, p99/1000)
	t.figure(Timely, "%-32s %7d readings, p50 %4d ms, p99 %4d ms, longest %4d ms", stage, len(waits), p50/1000, p99/1000, longest/1000)
}

var saysWhatToDo = regexp.MustCompile(`(?is)(room|space|full).*start`)

// checkProcesses lets a node stop by itself for a full disk, and for nothing else.
func (t *trial) checkProcesses() {
	full := map[int]bool{}
	peak := 0
	for _, event := range t.events {
		switch event.Kind {
		case record.Fill:
			for _, node := range event.Nodes {
				full[node] = true
			}
		case record.Exit:
			const panicked = 101
			clean := full[event.Node] && event.Status > 0 && event.Status != panicked && saysWhatToDo.MatchString(event.Text)
			t.expect(StopsClean, clean, &event, "it stopped with status %d, saying %q", event.Status, event.Text)
			delete(full, event.Node)
		case record.Memory:
			t.expect(Bounded, event.Kilobytes <= kilobytesMax, &event, "it held %d MB", event.Kilobytes*1024/1e6)
			peak = max(peak, event.Kilobytes)
		}
	}
	for node := range full {
		t.expect(StopsClean, false, nil, "node %d did not stop for its full disk", node)
	}
	if peak > 0 {
		t.figure(Bounded, "the most that a node held was %d MB", peak*1024/1e6)
	}
}
