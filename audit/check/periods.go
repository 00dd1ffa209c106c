package check

import (
	"cmp"
	"slices"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

type span struct{ from, to float64 }

func (s span) holds(at float64) bool { return s.from <= at && at < s.to }

func spanAt(spans []span, at float64) (span, bool) {
	if i := slices.IndexFunc(spans, func(s span) bool { return s.holds(at) }); i >= 0 {
		return spans[i], true
	}
	return span{}, false
}

// period is a stage, or a part of a derived one, with one promise about time.
type period struct {
	span
	record.Stage
	name      string
	isDerived bool
	quorumEnd float64 // until when a quorum is known to stay
}

func (p period) isUntimely() bool { return p.Expects != record.Timely }

func (j *judge) readPeriods() {
	stages := j.all(record.NewStage)
	for i, e := range stages {
		p := period{span: span{e.At, never}, Stage: *e.Stage, name: e.Text, quorumEnd: never}
		for _, later := range slices.Backward(stages[i+1:]) {
			if p.to = later.At; later.Stage.Expects == record.Free || later.Stage.Expects == record.Outage {
				p.quorumEnd = later.At
			}
		}
		j.periods = append(j.periods, p)
	}
	if j.anyPeriod(span{0, never}, func(p period) bool { return p.Expects == record.Derived }) {
		j.periods, j.deserts = j.derive(j.periods), j.spans(condition.mayAnswer, false)
	}
}

// derive cuts the stages where a quorum comes and goes. The 5 s after its return, and any outage, stay whole.
// That is sound only if faults come one after another: in a flurry, votes could add up with no quorum at any instant.
func (j *judge) derive(stages []period) (periods []period) {
	quorums, outages := j.spans(condition.isCorrect, true), j.spans(condition.mayVote, false)
	var cuts []float64
	for _, s := range stages {
		cuts = append(cuts, s.from)
	}
	for _, s := range slices.Concat(quorums, outages) {
		cuts = append(cuts, s.from, s.from+returnMaxMs, s.to-waitMaxMs, s.to)
	}
	slices.Sort(cuts)
	for _, at := range kit.Filter(cuts, span{stages[0].from, never}.holds) {
		p := stages[slices.IndexFunc(stages, func(s period) bool { return s.holds(at) })]
		quorum, hasQuorum := spanAt(quorums, at)
		p.span, p.isDerived, p.quorumEnd, p.Expects = span{at, never}, true, quorum.to, record.Free
		hasReturned := quorum.from > stages[0].from // The first quorum is there before any gauge is.
		switch _, isOutage := spanAt(outages, at); {
		case isOutage:
			p.Expects = record.Outage
		case hasQuorum && hasReturned && at < quorum.from+returnMaxMs:
			p.Expects = kit.If(quorum.to > quorum.from+returnMaxMs, record.Resumes, record.Free)
		case hasQuorum && at < quorum.to-waitMaxMs:
			p.Expects = record.Timely
		}
		if len(periods) > 0 {
			last := &periods[len(periods)-1]
			if last.Expects == p.Expects && (p.isUntimely() || last.name == p.name) {
				continue
			}
			last.to = at
		}
		periods = append(periods, p)
	}
	return periods
}

// condition is what the notes say of one node.
type condition struct{ isUp, isPaused, isCutOff, isEmptied, isDoubtful, isSlow, isHung bool }

// mayAnswer is the most generous.
func (c condition) mayAnswer() bool { return c.isUp && !c.isPaused }

// mayVote is generous: where too few may, no seal can form. An emptied node waits for a quorum of others.
func (c condition) mayVote() bool { return c.mayAnswer() && !c.isEmptied && !c.isHung }

// isCorrect is strict: where enough are, progress is promised.
func (c condition) isCorrect() bool { return c.mayVote() && !c.isDoubtful && !c.isSlow }

func (c *condition) follow(node int, e *event) {
	if w := e.Weather; w != nil {
		c.isCutOff = w.Cut && slices.Contains(w.Side, node) || slices.Contains(w.Aloof, node)
	}
	if e.Process != node {
		return
	}
	switch e.Kind {
	case record.Start, record.Kill, record.Died:
		c.isUp, c.isPaused = e.Kind == record.Start, false
	case record.Pause, record.Wake:
		c.isPaused = e.Kind == record.Pause
	case record.Slow, record.Hang, record.Quick:
		c.isSlow, c.isHung = e.Kind == record.Slow, e.Kind == record.Hang
	case record.Spoil, record.Sound:
		c.isEmptied, c.isDoubtful = e.Text == string(record.Empty), e.Kind != record.Sound
	}
}

// spans replays the notes, and gives the times at which a connected quorum of nodes that count is there, or is not.
// Harm counts from when it was surely done, and a remedy from when it began, so an outage lasted at least so long.
func (j *judge) spans(counts func(condition) bool, isThere bool) (spans []span) {
	remedies := []record.Kind{record.Start, record.Wake, record.Quick, record.Sound}
	instant := func(e *event) float64 {
		return kit.If(slices.Contains(remedies, e.Kind) || e.Weather != nil && !e.Weather.Parts(), e.From, e.At)
	}
	notes := j.all(append(remedies, record.Kill, record.Died, record.Pause, record.Slow, record.Hang, record.Spoil, record.NewWeather)...)
	slices.SortStableFunc(notes, func(a, b *event) int { return cmp.Compare(instant(a), instant(b)) })
	nodes, isOpen := make([]condition, j.Size), false
	for _, e := range notes {
		sides := map[bool]int{}
		for node := range nodes {
			if nodes[node].follow(node, e); counts(nodes[node]) {
				sides[nodes[node].isCutOff]++
			}
		}
		isWanted := max(sides[false], sides[true]) >= j.Quorum() == isThere
		if isWanted && !isOpen {
			spans = append(spans, span{instant(e), never})
		} else if isOpen && !isWanted {
			spans[len(spans)-1].to = instant(e)
		}
		isOpen = isWanted
	}
	return spans
}
