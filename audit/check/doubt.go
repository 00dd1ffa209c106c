package check

import (
	"slices"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// mayBeOld says whether a node may doubt its log's end. It may not if it has kept level for 3 s, on seals that kept coming,
// unless a fault came just before the request or during it, which can keep it from finding out.
func (j *judge) mayBeOld(e *event) bool {
	round := func(agoMs float64) int64 { return j.rounds[e.Process].before(e.From - agoMs) }
	isSteady := round(3000) < round(2000) && round(2000) < round(1000) && round(1000) < round(0) &&
		j.sizes[e.Process].before(e.From) >= j.savedBy(e.From-1000)
	isAiling := func(p period) bool { return p.Ailing || p.isDerived && p.isUntimely() }
	return !isSteady || j.delayMs(e.From) > 1000 || j.anyPeriod(span{e.From, e.At}, isAiling) ||
		slices.ContainsFunc(j.history[e.Process], func(h *event) bool { return span{e.From - lateMs, e.At}.holds(h.At) }) ||
		slices.ContainsFunc(j.deedsIn(span{e.From - 1500, e.At}), func(deed *event) bool {
			return deed.Kind != record.Start && deed.Kind != record.Wake && (deed.Weather == nil || !deed.Weather.IsFair())
		})
}

// deedsIn gives all that was done to any process, or to the network, within a span.
func (t *timeline) deedsIn(s span) []*event {
	isWithin := func(deed *event) bool { return s.holds(deed.At) }
	deeds := kit.Filter(t.weathers, isWithin)
	for _, history := range t.history {
		deeds = append(deeds, kit.Filter(history, isWithin)...)
	}
	return deeds
}

// isCalm says whether nothing was amiss in the valley from 10 s before a request to its end. A round is then quick, even after a rest.
func (j *judge) isCalm(e *event) bool {
	s := span{e.From - 10000, e.At}
	return j.isUndisturbed(e, e.At-e.From) && len(j.twinnedAt) == 0 && !j.Hangs && !j.anyPeriod(s, period.isUntimely) &&
		!slices.ContainsFunc(j.deedsIn(s), func(deed *event) bool { return deed.Weather == nil }) &&
		!slices.ContainsFunc(j.weathersIn(s), func(w *record.Weather) bool { return !w.IsFair() })
}

// What docs/api.md gives a request that waits for a round: as a rule, and before the node gives up.
const roundMs, doubtMs = 2000, 7000

// lastLimitMs is how long a request to /l may wait. One that is given time for lost datagrams also counts in checkSlowLasts.
func (j *judge) lastLimitMs(e *event) float64 {
	trips := 4 * 2 * j.delayMs(e.From)
	isLossy := slices.ContainsFunc(j.weathersIn(span{e.From, e.At}), func(w *record.Weather) bool { return w.Loss > 0 })
	switch {
	case j.mayBeOld(e) && !j.isCalm(e):
		return doubtMs + trips
	case isLossy && j.isUndisturbed(e, waitMaxMs+trips+slackMs):
		j.slowLasts = append(j.slowLasts, e.At-e.From > roundMs+trips+slackMs)
		return waitMaxMs + trips
	}
	return roundMs + trips
}

// mayDoubtRoster says whether a node may fail to show that the roster by which it has judged is in force.
func (j *judge) mayDoubtRoster(e *event) bool {
	rosters := 0
	j.inSomeRoster(e, func(*proof.Edition) bool { rosters++; return false })
	return rosters > 1 || j.mayBeOld(e) && !j.isCalm(e)
}

// isJammed says whether a node needed a route that was being sought, or a backhaul that the load overfilled, to hear a quorum.
func (j *judge) isJammed(e *event) bool {
	s, own := span{e.From, e.At}, e.Process%j.Size
	return j.anyPeriod(s, period.isUntimely) && slices.ContainsFunc(j.weathersIn(s), func(w *record.Weather) bool {
		return j.Quorum() > len(kit.Filter(j.Nodes(), func(peer int) bool {
			return (w.Reach == 0 || max(peer-own, own-peer) <= w.Reach) && (w.BackhaulKbit == 0 || j.SiteOf(peer) == j.SiteOf(own))
		}))
	})
}

// mayDoubt says whether a forgery may be refused only for now. A node that has asked its peers for limitMs truly does not know,
// and in a calm valley that is a miss of time.
func (j *judge) mayDoubt(inTime Check, e *event, limitMs float64) bool {
	if j.mayDoubtRoster(e) {
		return true
	}
	hasAsked := e.At-e.From >= limitMs-5
	if hasAsked && !j.isJammed(e) {
		j.expect(inTime, false, e, "no quorum showed its roster to be in force, at %s", j.usage(e.From, e.At))
	}
	return hasAsked
}

// checkSlowLasts holds all but one in twenty of those to the limit without loss. One slow round may have kept three of them waiting.
func (j *judge) checkSlowLasts() {
	if slow := len(kit.Filter(j.slowLasts, func(isSlow bool) bool { return isSlow })); j.slowLasts != nil {
		j.expect(CoapInTime, slow <= max(3, len(j.slowLasts)/20), nil, "%d of %d requests to /l needed time for lost datagrams", slow, len(j.slowLasts))
	}
}
