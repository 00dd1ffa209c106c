package main

// The judge of the plan `field`. It works each rule out from the logger's true samples, each taken once and in its order.

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"strings"
)

// A Truth is a sample where the log first has it, and whether its rule then holds beyond doubt.
type Truth struct {
	Sample
	index  int64
	signed float64
	holds  bool
}

func sampleOf(entry Hex) Sample {
	return Sample{int64(binary.LittleEndian.Uint64(entry[13:])), int32(binary.LittleEndian.Uint32(entry[24:]))}
}

// truths uses a window and a hold that are a second short, so that no reading at the edge of either decides.
func (j *Judge) truths(l Logger, sensor int) (past []Truth) {
	for _, index := range j.bySensor[sensor] {
		s := sampleOf(j.log[index])
		if len(past) > 0 && s.time <= past[len(past)-1].time {
			continue
		}
		past = append(past, Truth{Sample: s, index: index, signed: j.signedAt[string(j.log[index][:28])]})
		figure := int32(0)
		for k := len(past) - 1; k >= 0 && s.time-past[k].time <= map[bool]int64{false: 9000, true: 3000}[l.take == "latest"]; k-- {
			switch l.take {
			case "latest":
				figure = max(figure, past[k].value)
			case "rise":
				figure = max(figure, s.value-past[k].value)
			case "sum":
				figure += past[k].value
			}
		}
		past[len(past)-1].holds = figure > l.above
	}
	return
}

func (j *Judge) loggers() {
	for i, l := range loggers {
		past := j.truths(l, loggerSensor(i))
		latest := func(size int64) int {
			return sort.Search(len(past), func(k int) bool { return past[k].index >= size }) - 1
		}
		for k := range j.events {
			e := &j.events[k]
			if e.Text != l.name || strings.HasSuffix(e.Kind, "gate") && e.From < j.newGates || e.From == 0 && int64(e.Code) < j.shownBy(-1, j.newGates) {
				continue
			}
			switch e.Kind {
			case "gate", "far gate":
				from := latest(j.shownBy(-1, e.From-5000))
				to := sort.Search(len(past), func(k int) bool { return past[k].signed >= e.At })
				if from >= 0 && !slices.ContainsFunc(past[from:to], func(t Truth) bool { return !t.holds }) {
					j.need(e.Code != 0, "gate-safe", e, "clear in a flood, by a %s", l.take)
				} else if l.dry {
					j.need(e.Code != 10, "gate-true", e, "alert for a %s that was never high", l.take)
				}
			case "alert":
				j.need(!l.dry, "true-alerts", e, "an alert at index %d, for a %s that was never high", e.Code, l.take)
			case "all-clear":
				at := latest(int64(e.Code) + 1)
				j.need(at < 0 || !past[at].holds, "true-alerts", e, "an all-clear at index %d, in a flood by a %s", e.Code, l.take)
			}
		}
	}
}

// subscribers wants each message that was published to be in the log once.
func (j *Judge) subscribers() {
	at := slices.IndexFunc(j.events, func(e Event) bool { return e.Kind == "published" })
	published := j.events[at].Code
	for i, name := range subscribers {
		times, lost, twice := map[int32]int{}, 0, 0
		for _, index := range j.bySensor[subscriberSensor(i)] {
			if j.log[index][0] == 1 {
				times[sampleOf(j.log[index]).value]++
			}
		}
		theirs, since := 0, j.upgraded(name) // the values that the earlier program may have taken
		for _, e := range j.events {
			if e.Kind == "publishing" && e.At < since {
				theirs = e.Code
			}
		}
		for value := 1; value <= published; value++ {
			count := times[int32(value)]
			lost, twice = lost+max(0, 1-count), twice+map[bool]int{true: max(0, count-1)}[value > theirs]
		}
		j.note(fmt.Sprintf("%d %s messages were published", published, name))
		j.need(lost == 0 && len(times) == published, "mqtt-keeps", theEnd, "%d of %d %s messages are not in the log, which has %d values", lost, published, name, len(times))
		j.need(twice == 0, "mqtt-once", theEnd, "%d %s messages gave %d readings too many", published, name, twice)
	}
}
