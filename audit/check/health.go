package check

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

const (
	// unwellMs is how long a node may take to notice that it gets no seals. That holds in a resting valley too.
	unwellMs = 6000
	// Peers keep this many rounds behind their seal at most. A node that is further behind must fetch the log.
	roundsKept = 16
	// A node that has lacked a saved entry for lateMs is far behind too, however few rounds that is.
	lateMs = 5000
	// levelMs is how long a node may go on saying that it is catching up, while it is connected to a valley that keeps time.
	levelMs = 30000
)

// mayBeUnready says whether a node may say that it is starting, catching up or mending. One that has served since its start,
// on a sound log, must have lacked a saved entry at some instant of the request, and been far behind then.
// Each node is followed, so the record has its seals as they came.
func (j *judge) mayBeUnready(e *event) bool {
	p := e.Process
	isBehind := func(at float64) bool {
		lackedMs := at - j.seenAt(j.sizes[p].before(at))
		isFar := j.rounds[anyone].before(at)-j.rounds[p].before(at) >= roundsKept || lackedMs > lateMs-slackMs
		return lackedMs > -slackMs && (isFar || j.isOutOfTouch(p, at))
	}
	return !j.wasServing(e) || j.isRotten(e) || isBehind(e.From) || isBehind(e.At) ||
		slices.ContainsFunc(j.rounds[p], func(s step) bool { return s.at > e.From && s.at < e.At && isBehind(s.at) })
}

// isOutOfTouch says whether a node has had no new seal for lateMs, and that not for a rest alone: it has missed a round
// for a second, or has held a waiting reading all that time, or was paused for about a second or more.
// All that such a node can know is that its log may be that far behind. Seals that waited for it through a pause do not count.
func (j *judge) isOutOfTouch(p int, at float64) bool {
	own, all, since, pausedAt := j.rounds[p], j.rounds[anyone], at-lateMs+slackMs, never
	round := own.before(at)
	for _, h := range j.history[p] {
		switch h.Kind {
		case record.Pause:
			pausedAt = min(pausedAt, h.At)
		case record.Wake, record.Start:
			if pausedAt < h.At-1000+slackMs && h.At < at && own.before(pausedAt) <= own.before(since) && round <= all.before(h.At) {
				return true
			}
			pausedAt = never
		}
	}
	return round == own.before(since) && (all.before(at-1000) > round || slices.ContainsFunc(j.waiting[p], func(e *event) bool {
		return e.At < since && own.before(e.From) == round && j.life(p, e.From) == j.life(p, at) && j.callsRound(e)
	}))
}

// callsRound says whether an entry that waits could be logged at once. One that waits behind a hole lets the valley rest.
func (j *judge) callsRound(e *event) bool {
	for i, entry := range e.Sent[:min(len(e.Sent), len(e.Answer.Outcomes))] {
		if e.Answer.Outcomes[i].State == "waiting" && entry.First() <= j.lastNumber(entry.Sensor(), j.sizes[e.Process].before(e.At))+1 {
			return true
		}
	}
	return false
}

// checkGettingLevel times each spell of such refusals. A cut, a stage without a promise, or a fault of the node's own starts the time anew.
func (j *judge) checkGettingLevel() {
	since := map[int]float64{}
	for _, e := range j.events {
		switch a := e.Answer; {
		case e.Kind == record.Start || e.Kind == record.Pause || e.Kind == record.Wake || e.Path != "" && a != nil && a.Seal != nil:
			delete(since, e.Process)
		case a != nil && strings.Contains(a.Error, "catching up") && j.isOfCorrectNode(e):
			since[e.Process] = cmp.Or(since[e.Process], e.At)
			spell := span{e.From - levelMs, e.At}
			isExcused := j.anyPeriod(spell, period.isUntimely) || slices.ContainsFunc(j.weathersIn(spell), (*record.Weather).Parts)
			j.expect(GetsLevel, since[e.Process] > spell.from || isExcused, e, "it has been catching up for %.0f ms", e.From-since[e.Process])
		}
	}
}

// checkHealth holds each `healthy`, and each 200 at /readyz, against the outages, and against the next seal that the node shows.
// A log only grows, so that seal covers at least what the node had when it spoke.
func (j *judge) checkHealth() {
	claims := map[int][]*event{}
	for _, e := range j.events {
		switch a, p := e.Answer, e.Process; {
		case e.Kind == record.Start:
			claims[p] = nil
		case !j.isOfCorrectNode(e):
		case e.Kind == record.Ready && e.Code != 0 || e.Kind == record.Status && a != nil:
			isClaim := kit.If(e.Kind == record.Ready, e.Code != http.StatusServiceUnavailable, a != nil && a.Condition == "healthy")
			if j.mustKnowOfOutage(e) {
				j.expect(SaysUnwell, !isClaim, e, "healthy in an outage")
			}
			if isClaim {
				claims[p] = append(claims[p], e)
				j.expect(SaysUnwell, a == nil || a.Protocol == nil || !a.Protocol.JournalLost, e, "healthy with a lost journal")
			}
		case a != nil && a.Seal != nil && e.Kind != record.Stream:
			for ; len(claims[p]) > 0 && claims[p][0].At <= e.From; claims[p] = claims[p][1:] {
				claim := claims[p][0]
				age := claim.From - j.seenAt(a.Seal.Head.Size)
				j.expect(SaysUnwell, age < unwellMs+slackMs+j.delayMs(claim.From), claim, "healthy without an entry that was saved %.0f ms before", age)
			}
		}
	}
}

// mustKnowOfOutage says whether a request fell in one that had lasted long enough, or in which the node had started.
func (j *judge) mustKnowOfOutage(e *event) bool {
	start := j.life(e.Process, e.From)
	return j.anyPeriod(span{e.At, e.At}, func(p period) bool {
		return p.Expects == record.Outage && (e.From >= p.from+unwellMs+kit.If(p.isDerived, 0.0, slackMs) || start != nil && start.At >= p.from)
	})
}
