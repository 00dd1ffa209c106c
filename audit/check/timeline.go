package check

import (
	"fmt"
	"slices"
	"strings"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// timeline is what was done to the valley. In its copies of the events, At is the instant that is kindest to the node:
// just before a fault, and just after a waking.
type timeline struct {
	history     map[int][]*event // by process
	weathers    []*event
	machine     []*event
	clocks      []*event
	memberships []*event
	twinnedAt   map[int]float64
	periods     []period
	deserts     []span // when too few nodes were up to tell a starting one how far the log had come
}

func (j *judge) readTimeline() {
	j.history, j.twinnedAt, j.machine = map[int][]*event{}, map[int]float64{}, j.all(record.Machine)
	j.clocks = j.all(record.Clocks)
	early := func(e event) *event {
		e.At = e.From
		return &e
	}
	for _, e := range j.events {
		switch e.Kind {
		case record.Inside, record.Outside:
			j.memberships = append(j.memberships, e)
		case record.Twin:
			j.twinnedAt[e.Process] = e.From
		case record.NewWeather:
			j.weathers = append(j.weathers, early(*e))
		case record.Wake:
			j.history[e.Process] = append(j.history[e.Process], e)
		case record.Start, record.Kill, record.Pause, record.Spoil, record.Rot, record.Fill:
			j.history[e.Process] = append(j.history[e.Process], early(*e))
		}
	}
	j.readPeriods()
}

// life is the start that a request to a process followed, or nil.
func (t *timeline) life(p int, at float64) *event {
	for _, e := range slices.Backward(t.history[p]) {
		if e.At <= at && e.Kind == record.Start {
			return e
		}
	}
	return nil
}

// isOfCorrectNode says whether an event is a request to a member that was neither a twin nor the earlier program.
func (j *judge) isOfCorrectNode(e *event) bool {
	if e.Path == "" || !j.isMember(e.Process, e.From) || !j.isMember(e.Process, e.At) {
		return false
	}
	at, isTwin := j.twinnedAt[e.Process%j.Size]
	start := j.life(e.Process, e.From)
	return (!isTwin || e.At < at) && (start == nil || start.Text != record.Earlier)
}

func (j *judge) wasServing(e *event) bool {
	start := j.life(e.Process, e.From)
	return start != nil && j.firstServed[start] > 0 && j.firstServed[start] < e.From && start == j.life(e.Process, e.At)
}

// isUndisturbed says whether a process was serving before a request, and was neither paused nor killed for so long.
// For a second after a pause its socket may still be full, and the kernel drops datagrams.
func (j *judge) isUndisturbed(e *event, ms float64) bool {
	for _, last := range slices.Backward(j.history[e.Process]) {
		if last.At <= e.From+ms && last.Kind != record.Rot {
			return (last.Kind == record.Start || last.Kind == record.Wake) && last.At < e.From-kit.If(e.Coap != nil, 1000.0, 0) && j.wasServing(e)
		}
	}
	return false
}

// isRotten says whether a process may have had a part of its log to mend.
func (t *timeline) isRotten(e *event) bool {
	return slices.ContainsFunc(t.history[e.Process], func(h *event) bool {
		return h.At < e.At && (h.Kind == record.Rot || strings.HasPrefix(h.Text, string(record.Rotten)))
	})
}

// weathersIn gives those that held at some instant of a span.
func (t *timeline) weathersIn(s span) (found []*record.Weather) {
	for i, w := range t.weathers {
		if w.At <= s.to && (i+1 == len(t.weathers) || t.weathers[i+1].At > s.from) {
			found = append(found, w.Weather)
		}
	}
	return found
}

// anyPeriod says whether one that fits held at some instant of a span.
func (t *timeline) anyPeriod(s span, fits func(period) bool) bool {
	return slices.ContainsFunc(t.periods, func(p period) bool { return p.from <= s.to && p.to > s.from && fits(p) })
}

// isTimely says whether readings were promised within 3 s throughout a span.
func (t *timeline) isTimely(s span) bool {
	return len(t.periods) > 0 && s.from >= t.periods[0].from && s.to < never && !t.anyPeriod(s, period.isUntimely)
}

// delayMs is the longest that the wire was holding a datagram back, in the 20 s before some time.
func (t *timeline) delayMs(at float64) (ms float64) {
	for _, w := range t.weathersIn(span{at - 20000, at}) {
		ms = max(ms, float64(w.LongestMs()))
	}
	return ms
}

// usage says how the machine was doing, once it is printed.
type usage struct {
	samples []*event
	span
}

func (t *timeline) usage(from, to float64) usage { return usage{t.machine, span{from, to}} }

func (u usage) String() string {
	var worst record.Usage
	var idleMs, allMs float64
	for i, e := range u.samples {
		if i > 0 && e.At >= u.from && e.From <= u.to {
			worst = record.Usage{Load: max(worst.Load, e.Usage.Load), LateMs: max(worst.LateMs, e.Usage.LateMs), SyncMs: max(worst.SyncMs, e.Usage.SyncMs)}
			idleMs += e.Usage.IdleMs - u.samples[i-1].Usage.IdleMs
			allMs += e.At - u.samples[i-1].At
		}
	}
	return fmt.Sprintf("load %.0f, cores %.0f%% idle, audit %.0f ms late, sync %.0f ms", worst.Load, 100*idleMs/max(1, allMs), worst.LateMs, worst.SyncMs)
}
