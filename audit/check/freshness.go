package check

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"sort"

	"tidewatch/audit/proof"
)

// checkFreshness bounds each answer from below: by all that was saved anywhere before its node started, and by all
// that the node itself had shown before it was asked.
func (t *trial) checkFreshness() {
	anywhere := newTide(t.answers, func(*answer) bool { return true })
	places := newPlaces(t.log)
	for node := range t.roster.Nodes {
		own := newTide(t.answers, func(a *answer) bool { return a.Node == node })
		lives := t.lives(node)
		for _, a := range t.answers {
			if a.Node != node {
				continue
			}
			size := places.sizeAtMost(a)
			if size == unbounded {
				continue
			}
			shown := own.before(a.At)
			t.expect(NeverBack, size >= shown, a.Event, "answers from %d entries at most, having shown %d", size, shown)
			if life, started := lifeAt(lives, a.At); started {
				saved := anywhere.before(life.from)
				t.expect(CatchesUp, size >= saved, a.Event, "answers from %d entries at most, but %d were saved before it started", size, saved)
			}
		}
	}
}

const unbounded = math.MaxUint64

// places has the indices of each sensor's entries in the log.
type places struct {
	log      []proof.Entry
	bySensor map[uint32][]uint64
}

func newPlaces(log []proof.Entry) places {
	p := places{log, map[uint32][]uint64{}}
	for index, entry := range log {
		p.bySensor[entry.Sensor()] = append(p.bySensor[entry.Sensor()], uint64(index))
	}
	return p
}

// sizeAtMost is the longest log from which the answer could have come. What it leaves out tells as much as its seal.
func (p places) sizeAtMost(a *answer) uint64 {
	size := uint64(unbounded)
	if a.Seal != nil {
		size = a.Seal.Head.Size
	}
	switch {
	case a.lists():
		return a.Size
	case a.Status == http.StatusNotFound && a.asks("receipts"):
		return a.subject()
	case a.Status == http.StatusNotFound && a.asks("consistency"):
		return a.parameter("from") - 1
	case a.Status == http.StatusOK && a.asks("sensors"):
		return min(size, p.firstAfter(uint32(a.subject()), a.Last))
	}
	for i, outcome := range a.Outcomes {
		if outcome.State == "waiting" {
			size = min(size, p.firstAfter(a.Sent[i].Sensor(), a.Sent[i].Number()-1))
		}
	}
	return size
}

// firstAfter is the index of the sensor's first entry beyond a number.
func (p places) firstAfter(sensor uint32, number uint64) uint64 {
	indices := p.bySensor[sensor]
	if at := sort.Search(len(indices), func(i int) bool { return p.log[indices[i]].Number() > number }); at < len(indices) {
		return indices[at]
	}
	return unbounded
}

// tide is the longest log that clients had been shown, over time.
type tide []mark

type mark struct {
	at   int64
	size uint64
}

func newTide(answers []*answer, counts func(*answer) bool) (marks tide) {
	for _, a := range answers {
		if a.Seal != nil && counts(a) {
			marks = append(marks, mark{a.Done, a.Seal.Head.Size})
		} else if a.lists() && counts(a) {
			marks = append(marks, mark{a.Done, a.Size})
		}
	}
	slices.SortFunc(marks, func(a, b mark) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(marks); i++ {
		marks[i].size = max(marks[i].size, marks[i-1].size)
	}
	return marks
}

func (marks tide) before(at int64) uint64 {
	if count := sort.Search(len(marks), func(i int) bool { return marks[i].at >= at }); count > 0 {
		return marks[count-1].size
	}
	return 0
}

// reaches is when a log of this size was first shown.
func (marks tide) reaches(size uint64) int64 {
	if at := sort.Search(len(marks), func(i int) bool { return marks[i].size >= size }); at < len(marks) {
		return marks[at].at
	}
	return never
}
