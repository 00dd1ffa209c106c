package check

import (
	"math"
	"slices"
	"sort"

	"tidewatch/audit/record"
)

const never = math.MaxInt64

// span is a stretch of time, in microseconds since 1970.
type span struct{ from, to int64 }

func (s span) holds(at int64) bool { return s.from <= at && at < s.to }

// condition is what the notes say of one node.
type condition struct{ up, paused, cutOff, emptied, spoiled, trusted, slow, hung bool }

// mayAnswer is the most generous: where too few may, a node that starts cannot learn how far the log has come.
func (c condition) mayAnswer() bool { return c.up && !c.paused }

// mayVote is generous: where too few may, no seal can form. An emptied node waits for a quorum of others.
func (c condition) mayVote() bool { return c.mayAnswer() && !c.emptied && !c.hung }

// correct is strict: where enough are, progress is promised.
func (c condition) correct() bool { return c.mayVote() && !c.spoiled && !c.trusted && !c.slow }

// spans replays the notes, and gives the times at which a connected quorum of nodes that count is there, or is not.
func (t *trial) spans(counts func(condition) bool, there bool) (spans []span) {
	nodes := make([]condition, len(t.roster.Nodes))
	open := false
	for _, event := range t.events {
		if event.Path != "" || event.Kind == record.Export || event.Kind == record.Synced {
			continue
		}
		sides := map[bool]int{}
		for id := range nodes {
			if nodes[id].follow(event.Kind, slices.Contains(event.Nodes, id)); counts(nodes[id]) {
				sides[nodes[id].cutOff]++
			}
		}
		wanted := max(sides[false], sides[true]) >= t.roster.Quorum() == there
		if wanted && !open {
			spans = append(spans, span{event.At, never})
		} else if open && !wanted {
			spans[len(spans)-1].to = event.At
		}
		open = wanted
	}
	return spans
}

// life is the time from one start of a node to its next.
type life struct {
	span
	condition       // at the start
	killed    int64 // when the life before was over
}

func (t *trial) lives(node int) (lives []life) {
	var next life
	for _, event := range t.events {
		if !slices.Contains(event.Nodes, node) {
			continue
		}
		if next.follow(event.Kind, true); event.Kind == record.Kill {
			next.killed = event.At
		} else if event.Kind == record.Start {
			if len(lives) > 0 {
				lives[len(lives)-1].to = event.At
			}
			next.span = span{event.At, never}
			lives = append(lives, next)
		}
	}
	return lives
}

func lifeAt(lives []life, at int64) (life, bool) {
	if count := sort.Search(len(lives), func(i int) bool { return lives[i].from > at }); count > 0 {
		return lives[count-1], true
	}
	return life{}, false
}

func (c *condition) follow(note record.Kind, named bool) {
	if note == record.Cut || note == record.Heal {
		c.cutOff = named
	}
	if !named {
		return
	}
	switch note {
	case record.Start, record.Kill:
		c.up, c.paused = note == record.Start, false
	case record.Pause, record.Resume:
		c.paused = note == record.Pause
	case record.Slow, record.Hang, record.Quick:
		c.slow, c.hung = note == record.Slow, note == record.Hang
	case record.Empty, record.Spoil, record.Trust, record.Sound:
		c.emptied, c.spoiled, c.trusted = note == record.Empty, note == record.Spoil, note == record.Trust
	}
}
