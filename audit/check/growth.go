package check

import (
	"bytes"
	"maps"
	"slices"
	"sort"

	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// tide is the most that clients had been shown, over time.
type tide []step

type step struct {
	at     float64
	height int64
}

func (t tide) raised(at float64, height int64) tide {
	if len(t) == 0 || height > t[len(t)-1].height {
		return append(t, step{at, height})
	}
	return t
}

func (t tide) before(at float64) int64 {
	if count := sort.Search(len(t), func(i int) bool { return t[i].at >= at }); count > 0 {
		return t[count-1].height
	}
	return 0
}

// passes is when it first stood above a height.
func (t tide) passes(height int64) float64 {
	if i := sort.Search(len(t), func(i int) bool { return t[i].height > height }); i < len(t) {
		return t[i].at
	}
	return never
}

// tides are by process, and for anyone.
type tides struct {
	sizes, rounds map[int]tide
	firstServed   map[*event]float64 // by start
	waiting       map[int][]*event   // answers that an entry waits
}

// savedBy is the longest log that any client had seen before some time.
func (t *tides) savedBy(at float64) int64 { return t.sizes[anyone].before(at) }

// seenAt is when any client first saw a seal over an index.
func (t *tides) seenAt(index int64) float64 { return t.sizes[anyone].passes(index) }

// floor is the longest log that anyone had seen before the start of the process that was asked.
func (j *judge) floor(e *event) int64 {
	if start := j.life(e.Process, e.From); start != nil {
		return j.savedBy(start.At)
	}
	return 0
}

// known is the size that the node's log must have had when it was asked.
func (j *judge) known(e *event) int64 { return max(j.sizes[e.Process].before(e.From), j.floor(e)) }

// current is the size that a log must have if its node tells where it ends.
func (j *judge) current(e *event) int64 {
	if e.TakesOld {
		return 0
	}
	return j.savedBy(e.From)
}

// checkGrowth holds the answers against each other, in time.
func (j *judge) checkGrowth() {
	j.tides = tides{map[int]tide{}, map[int]tide{}, map[*event]float64{}, map[int][]*event{}}
	var shown int64
	for _, e := range j.events {
		a := e.Answer
		if a == nil {
			continue
		}
		if slices.ContainsFunc(a.Outcomes, func(o record.Outcome) bool { return o.State == "waiting" }) {
			j.waiting[e.Process] = append(j.waiting[e.Process], e)
		}
		head := proof.Head{Size: a.Size}
		if a.Seal != nil {
			head = a.Seal.Head
		} else if e.Kind != record.List || a.Error != "" {
			continue
		}
		if j.show(e, head); e.Kind != record.Final {
			shown = max(shown, head.Size)
		}
	}
	j.checkEnds(shown)
	j.checkHeads()
	j.checkOnePayload()
}

func (j *judge) show(e *event, head proof.Head) {
	if own := j.sizes[e.Process].before(e.From); j.isOfCorrectNode(e) {
		j.expect(NeverBack, head.Size >= own, e, "a log of %d, where it had shown %d", head.Size, own)
		j.expect(CatchesUp, head.Size >= j.floor(e), e, "a log of %d, where %d had been seen before its start", head.Size, j.floor(e))
	}
	if e.Path == record.BesideTwins {
		saved := j.savedBy(e.From - waitMaxMs)
		j.expect(ReachesAll, head.Size >= saved, e, "a log of %d while the twins ran, where %d had been seen 3 s before", head.Size, saved)
	}
	showers := []int{anyone}
	if e.Path != "" {
		showers = append(showers, e.Process)
		if start := j.life(e.Process, e.From); j.firstServed[start] == 0 {
			j.firstServed[start] = e.At
		}
	}
	for _, p := range showers {
		j.sizes[p], j.rounds[p] = j.sizes[p].raised(e.At, head.Size), j.rounds[p].raised(e.At, head.Round)
	}
}

func (j *judge) checkHeads() {
	heads := map[int64]proof.Head{}
	for _, e := range j.events {
		if e.Answer != nil && e.Answer.Seal != nil {
			head := e.Answer.Seal.Head
			other, isSeen := heads[head.Round]
			j.expect(OneOrder, !isSeen || bytes.Equal(other.Root, head.Root), e, "two heads for round %d", head.Round)
			heads[head.Round] = head
		}
	}
	var size int64
	for _, round := range slices.Sorted(maps.Keys(heads)) {
		j.expect(OneOrder, heads[round].Size >= size, nil, "the log shrinks in round %d", round)
		size = heads[round].Size
	}
}

// checkOnePayload goes by an entry's last number, since a gap may begin at numbers that are taken.
func (j *judge) checkOnePayload() {
	type number struct {
		sensor int
		last   uint64
	}
	seen := map[number]proof.Inclusion{}
	for _, e := range j.events {
		if e.Answer == nil {
			continue
		}
		for _, inclusion := range e.Answer.Inclusions() {
			for _, part := range inclusion.Entry.Rows() {
				key := number{part.Sensor(), part.Last()}
				if other, isSeen := seen[key]; isSeen && inclusion.Entry.IsOfSensor() {
					j.expect(OnePayload, other.Index == inclusion.Index && other.Entry.Equal(inclusion.Entry), e, "two entries hold %+v", key)
				}
				seen[key] = inclusion
			}
		}
	}
}
