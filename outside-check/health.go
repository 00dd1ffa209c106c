package main

// Whether a node that calls itself healthy is so, and whether one that says it is catching up is behind.

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
)

// How long a node may take to notice that it gets no seals, in ms. That holds in a resting valley too.
const unwellMs = 6000

// Peers keep this many rounds behind their seal at most. A node that is further behind must fetch the log.
// One that has lacked a saved entry for lateMs is far behind too, however few rounds that is.
const roundsKept, lateMs = 16, 5000

// unready says whether a node may say that it is starting, catching up or mending. One that has served since its start, on a sound log,
// must have lacked a saved entry at some instant of the request, and been far behind then.
// Each node is followed, so the record has its seals as they came.
func (j *Judge) unready(e *Event) bool {
	behind := func(at float64) bool {
		lacked := at - j.seenAt(j.shownBy(e.Proc, at))
		far := newest(j.rounds[-1], at)-newest(j.rounds[e.Proc], at) >= roundsKept || lacked > lateMs-slack || j.outOfTouch(e.Proc, at)
		return lacked > -slack && far
	}
	return !j.wasServing(e) || j.rotten(e) || behind(e.From) || behind(e.At) ||
		slices.ContainsFunc(j.rounds[e.Proc], func(s Shown) bool { return s.at > e.From && s.at < e.At && behind(s.at) })
}

// outOfTouch says whether a node has had no new seal for lateMs, and that not for a rest alone: it has missed a round for a second,
// or has held a waiting reading all that time, or was paused for about a second or more.
// Seals bear no time, so all that such a node can know is that its log may be that far behind.
// Seals that waited for it through a pause do not count, as docs/operating.md says.
func (j *Judge) outOfTouch(p int, at float64) bool {
	round, before, pausedAt := newest(j.rounds[p], at), newest(j.rounds[p], at-lateMs+slack), math.Inf(1)
	for _, h := range j.history[p] {
		if strings.HasPrefix(h.Text, "stopped") {
			pausedAt = min(pausedAt, h.At)
		} else if h.Text == "continued" || h.Kind == "start" {
			if pausedAt < h.At-1000+slack && h.At < at && newest(j.rounds[p], pausedAt) <= before && round <= newest(j.rounds[-1], h.At) {
				return true
			}
			pausedAt = math.Inf(1)
		}
	}
	waited := slices.ContainsFunc(j.waiting[p], func(e *Event) bool {
		return e.At < at-lateMs+slack && newest(j.rounds[p], e.From) == round && j.life(p, e.From) == j.life(p, at) && j.callsRound(e)
	})
	return round == before && (waited || newest(j.rounds[-1], at-1000) > round)
}

// callsRound says whether an entry that waits could be logged at once. One that waits behind a hole lets the valley rest.
func (j *Judge) callsRound(e *Event) bool {
	for k, o := range e.Answer.Outcomes[:min(len(e.Sent), len(e.Answer.Outcomes))] {
		sensor, from, _, _ := parse(e.Sent[k])
		if _, last := j.latest(sensor, j.shownBy(e.Proc, e.At)); o.State == "waiting" && from <= last+1 {
			return true
		}
	}
	return false
}

// levelMs is how long a node may go on saying that it is catching up, while it is connected to a valley that keeps time.
const levelMs = 30000

// getsLevel times each spell of such refusals. A cut, a stage without a promise, or a fault of the node's own starts the time anew.
func (j *Judge) getsLevel() {
	since, isTimely, isCut := map[int]float64{}, false, false
	for i := range j.events {
		switch e, a := &j.events[i], j.events[i].Answer; {
		case e.Kind == "stage":
			isTimely = e.Code == timely
		case e.Kind == "weather":
			isCut = !strings.Contains(e.Text, "Cut:false") || !strings.Contains(e.Text, "Deaf:[] Mute:[]")
		case !isTimely || isCut:
			clear(since)
		case e.Kind == "start" || e.Kind == "signal" || a != nil && a.Seal != nil:
			delete(since, e.Proc)
		case a != nil && strings.Contains(a.Error, "catching up") && j.correct(e):
			since[e.Proc] = cmp.Or(since[e.Proc], e.At)
			j.need(e.From-since[e.Proc] < levelMs, "gets-level", e, "it has been catching up for %.0f ms", e.From-since[e.Proc])
		}
	}
}

// current is the size that a log must have if its node tells where it ends: all that anyone had seen saved before the request.
func (j *Judge) current(e *Event) int64 {
	return map[bool]int64{false: j.shownBy(-1, e.From)}[e.TakesOld]
}

// mayBeOld says whether a node may doubt its log's end. It may not if it has kept level for 3 s, on seals that kept coming,
// unless a fault came just before the request or during it, which can keep a quorum from answering its poll.
func (j *Judge) mayBeOld(e *Event) bool {
	round := func(ago float64) int64 { return newest(j.rounds[e.Proc], e.From-ago) }
	disturbed := slices.ContainsFunc(j.history[e.Proc], func(h *Event) bool { return h.At > e.From-lateMs && h.At < e.At })
	steady := round(3000) < round(2000) && round(2000) < round(1000) && round(1000) < round(0) && j.shownBy(e.Proc, e.From) >= j.shownBy(-1, e.From-1000)
	isNew := func(fault *Event) bool {
		isMend := fault.Kind == "start" || fault.Text == "continued" || fault.Text == fmt.Sprintf("%+v", Weather{})
		return !isMend && fault.At > e.From-1500 && fault.At < e.At
	}
	for _, history := range j.history {
		disturbed = disturbed || slices.ContainsFunc(history, isNew)
	}
	for i, s := range j.stageList {
		disturbed = disturbed || hanging && ailsBeyondF(s) && s.At < e.At && i+1 < len(j.stageList) && j.stageList[i+1].At > e.From
	}
	return !steady || disturbed || slices.ContainsFunc(j.weathers, isNew) || j.delayed(e.From) > 1000
}

// ailsBeyondF says whether more than f disks may be hung or spoilt in a stage. Only `ailing` has such stages, and their names tell.
func ailsBeyondF(stage *Event) bool {
	return hungIn(stage) > f || hungIn(stage) > 0 && !strings.HasSuffix(stage.Text, "sound")
}

func hungIn(stage *Event) (disks int) {
	fmt.Sscanf(stage.Text, "%d hang", &disks)
	return
}

// owedFrom is when the clock of a gauge that wants old receipts starts: at once, unless it asks while the reads of more than f disks hang.
// There is then no quorum that can read, so the clock starts at the first seal that any node shows of a new round once the hang has ended.
func (j *Judge) owedFrom(e *Event) float64 {
	for i, s := range j.stageList[:len(j.stageList)-1] {
		if end := j.stageList[i+1].At; hanging && hungIn(s) > f && strings.Contains(s.Text, "reads") && s.At <= e.From && e.From < end {
			if first := slices.IndexFunc(j.rounds[-1], func(r Shown) bool { return r.at >= end }); first >= 0 {
				return j.rounds[-1][first].at
			}
		}
	}
	return e.From
}

// pollMs is how long a request may wait for its poll: the pause between two polls and two round trips, or 5 s more if the node may doubt.
func (j *Judge) pollMs(e *Event) float64 {
	pause, trip := min(2000, 50*float64(n-1)), 2*j.delayed(e.From)
	return pause + map[bool]float64{false: 2 * trip, true: 5000 + 4*trip}[j.mayBeOld(e)]
}

// resendsMs is what lost hellos may add to a poll. A silent peer is asked again every 100 ms, and one poll in a million may need longer.
// It is never more than the 3 s that docs/api.md gives a poll.
func (j *Judge) resendsMs(e *Event) float64 {
	percent := 0
	for i, w := range j.weathers {
		if loss := 0; w.At <= e.At && (i+1 == len(j.weathers) || j.weathers[i+1].At > e.From) {
			fmt.Sscanf(w.Text, "{Loss:%d", &loss)
			percent = max(percent, loss)
		}
	}
	if percent == 0 {
		return 0
	}
	fails := 1 - math.Pow(1-float64(percent)/100, 2) // the hello, or its answer
	return min(3000, 100*math.Ceil(math.Log(1e-6/float64(quorum-1))/math.Log(fails)))
}

// pollLimit is the limit for one request to /l. One that is given time for lost hellos also counts in mostPollsAreQuick.
func (j *Judge) pollLimit(e *Event) float64 {
	limit, resends := j.pollMs(e), j.resendsMs(e)
	if resends == 0 || j.mayBeOld(e) || !j.undisturbed(e, limit+resends+slack) {
		return limit
	}
	j.slowPolls = append(j.slowPolls, e.At-e.From > limit+slack)
	return limit + resends
}

// mostPollsAreQuick holds all but one in twenty of those to the limit without loss. One slow poll may have kept three of them waiting.
func (j *Judge) mostPollsAreQuick() {
	slow := len(slices.DeleteFunc(slices.Clone(j.slowPolls), func(isSlow bool) bool { return !isSlow }))
	if len(j.slowPolls) > 0 {
		j.note(fmt.Sprintf("%d of %d requests to /l under loss took longer than with none", slow, len(j.slowPolls)))
		j.need(slow <= max(3, len(j.slowPolls)/20), "coap-in-time", theEnd, "%d of %d requests to /l needed time for lost hellos", slow, len(j.slowPolls))
	}
}

// calm says whether nothing was amiss in the valley from 10 s before a request to its end. A round is then quick, even after a rest.
func (j *Judge) calm(e *Event) bool {
	during := func(all []*Event, amiss func(*Event) bool) bool {
		for i, it := range all {
			if it.At <= e.At && (i+1 == len(all) || all[i+1].At > e.From-10000) && amiss(it) {
				return true
			}
		}
		return false
	}
	for _, history := range j.history {
		if slices.ContainsFunc(history, func(h *Event) bool { return h.At <= e.At && h.At > e.From-10000 }) {
			return false
		}
	}
	return j.undisturbed(e, e.At-e.From) && len(j.twinAt) == 0 && !hanging && !during(j.stageList, func(s *Event) bool { return s.Code != timely }) &&
		!during(j.weathers, func(w *Event) bool { return w.Text != fmt.Sprintf("%+v", Weather{}) })
}

// delayed is the longest that the wire was holding a datagram back, in the 20 s before some time.
func (j *Judge) delayed(at float64) (ms float64) {
	for i, w := range j.weathers {
		if w.At <= at && (i+1 == len(j.weathers) || j.weathers[i+1].At > at-20000) {
			ms = math.Max(ms, float64(w.Code))
		}
	}
	return
}

// health holds each `healthy`, and each 200 at /readyz, against the outages, and against the next seal that the node shows.
// A log only grows, so that seal covers at least what the node had when it spoke.
func (j *Judge) health() {
	limit, stage, claims := float64(unwellMs+slack), theEnd, map[int][]*Event{}
	for i := range j.events {
		e, a := &j.events[i], j.events[i].Answer
		switch {
		case e.Kind == "stage":
			stage = e
		case e.Kind == "start":
			claims[e.Proc] = nil
		case !j.correct(e):
		case e.Kind == "ready" && e.Code == 200 || e.Kind == "status" && a != nil && a.Condition == "healthy":
			claims[e.Proc] = append(claims[e.Proc], e)
			j.need(stage.Code != outage || e.From < stage.At+limit, "says-unwell", e, "healthy %.0f ms into an outage", e.From-stage.At)
			j.need(a == nil || a.Protocol == nil || !a.Protocol.JournalLost, "says-unwell", e, "healthy with a lost journal")
		case a != nil && a.Seal != nil && e.Kind != "stream":
			for ; len(claims[e.Proc]) > 0 && claims[e.Proc][0].At <= e.From; claims[e.Proc] = claims[e.Proc][1:] {
				claim := claims[e.Proc][0]
				age := claim.From - j.seenAt(a.Seal.Head.Size)
				j.need(age < limit+j.delayed(claim.From), "says-unwell", claim, "healthy without an entry that was saved %.0f ms before", age)
			}
		}
	}
}
