package check

import (
	"net/http"
	"slices"

	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// What docs/protocol.md and docs/operating.md say of a node that starts, or sees no seal. Times are in microseconds.
const (
	fenceRounds = 3
	fenceLifts  = 2_000_000
	staleAfter  = 5_000_000
)

// checkAsking wants no answer from the log of a node that has had no quorum to ask since it started.
func (t *trial) checkAsking() {
	places, outages := newPlaces(t.log), t.spans(condition.mayAnswer, false)
	for node := range t.roster.Nodes {
		lives := t.lives(node)
		for _, a := range t.answers {
			if life, started := lifeAt(lives, a.At); started && a.Node == node && within(outages, life.from, a.Done) {
				t.expect(CatchesUp, places.sizeAtMost(a) == unbounded, a.Event, "answers before it could ask a quorum")
			}
		}
	}
}

// checkFences sees votes in the signers of seals. A seal that covers a reading signed after a node was killed has that
// node's vote only from a later life. After a bad disk, the vote must lie past the fence: for good if the disk was
// empty, and until the fence may lift if it was old or damaged.
func (t *trial) checkFences() {
	for node := range t.roster.Nodes {
		for _, life := range t.lives(node) {
			if life.spoiled {
				life.to = min(life.to, life.from+fenceLifts)
			} else if !life.emptied {
				continue
			}
			t.checkFence(node, life)
		}
	}
}

func (t *trial) checkFence(node int, life life) {
	firstNew := slices.IndexFunc(t.log, func(e proof.Entry) bool { return !e.IsGap() && !e.IsMark() && e.TimeMs()*1000 > life.killed })
	var sealed uint64
	for _, a := range t.answers {
		if a.Seal != nil && a.Done < life.from {
			sealed = max(sealed, a.Seal.Head.Round)
		}
	}
	for _, a := range t.answers {
		if a.Seal != nil && firstNew >= 0 && a.Seal.Head.Size > uint64(firstNew) && a.Done < life.to {
			t.expect(Fenced, !a.Seal.Names(node) || a.Seal.Head.Round > sealed+fenceRounds, a.Event,
				"node %d signed round %d, though round %d was sealed before it started", node, a.Seal.Head.Round, sealed)
		}
	}
}

// checkReadiness wants no node ready that was started in an outage, nor any once it has had time to see that it is
// stale, and a second more for the seals that were under way.
func (t *trial) checkReadiness() {
	outages, allowed := t.spans(condition.mayVote, false), int64(staleAfter+1_000_000)
	for node := range t.roster.Nodes {
		lives := t.lives(node)
		for _, event := range t.events {
			if event.Kind != record.Balancer || event.Node != node || event.Status == 0 {
				continue
			}
			life, _ := lifeAt(lives, event.At)
			if within(outages, max(life.from, event.At-allowed), event.Done) {
				t.expect(SaysUnwell, event.Status == http.StatusServiceUnavailable, &event, "status %d without a quorum", event.Status)
			}
		}
	}
}

// within says whether one span holds all the time between two moments.
func within(spans []span, from, to int64) bool {
	return slices.ContainsFunc(spans, func(s span) bool { return s.holds(from) && s.holds(to) })
}
