package check

import (
	"regexp"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

const kilobytesMax = 128_000_000 / 1024

// What docs/protocol.md says of a node that starts on a bad disk.
const fenceRounds, fenceLiftsMs = 3, 2000

var saysWhatToDo = regexp.MustCompile(`(?is)(room|space|full).*start`)

// checkProcesses lets a node stop by itself for a full disk, and for nothing else.
func (j *judge) checkProcesses() {
	const panicked = 101
	isFull, peak := map[int]bool{}, int64(0)
	for _, e := range j.events {
		switch e.Kind {
		case record.Fill:
			isFull[e.Process] = true
		case record.Died:
			isClean := isFull[e.Process] && e.Code > 0 && e.Code != panicked && saysWhatToDo.MatchString(e.Text)
			j.expect(StaysUp, isClean, e, "a node stopped with status %d, saying %q", e.Code, e.Text)
			delete(isFull, e.Process)
		case record.Stuck:
			j.expect(StaysUp, false, e, "the plan waited in vain for %s", e.Text)
		case record.Ended:
			j.expect(StaysUp, false, e, "a program ended with %s", e.Failure)
		case record.Kill:
			j.expect(Bounded, e.Value <= kilobytesMax, e, "it held %d MB", e.Value*1024/1e6)
			peak = max(peak, e.Value)
		}
	}
	j.expect(StaysUp, len(isFull) == 0, nil, "a node did not stop for its full disk")
	j.figure("the most that a node held was %d MB", peak*1024/1e6)
}

// checkFences judges the life that follows each bad disk. Its votes must lie past the fence: for good if the disk was empty,
// and until the fence may lift if it was old or damaged. Twins and restored nodes are exempt, as they are meant to be.
func (j *judge) checkFences() {
	killed, spoilt := map[int]float64{}, map[int]*event{}
	for _, e := range j.all(record.Kill, record.Spoil, record.Sound, record.Start) {
		switch _, isTwin := j.twinnedAt[e.Process%j.Size]; {
		case isTwin:
		case e.Kind == record.Kill:
			killed[e.Process] = e.At
		case e.Kind == record.Spoil:
			spoilt[e.Process] = e
		case e.Kind == record.Start && spoilt[e.Process] != nil:
			j.checkFence(e, killed[e.Process], kit.If(spoilt[e.Process].Text == string(record.Empty), never, e.From+fenceLiftsMs))
			fallthrough
		default:
			delete(spoilt, e.Process)
		}
	}
}

// checkFence sees votes in the signers of seals. One that covers a reading signed after a node was killed has that node's
// vote only from a later life.
func (j *judge) checkFence(start *event, killed, lifts float64) {
	node, firstNew, sealed := start.Process, j.size(), j.rounds[anyone].before(start.From)
	for _, r := range j.readingsIn(span{killed, never}) {
		if r.index >= 0 {
			firstNew = min(firstNew, r.index)
		}
	}
	life := j.life(node, start.At)
	for _, e := range j.events {
		if a := e.Answer; a != nil && a.Seal != nil && a.Seal.Head.Size > firstNew && e.At < lifts && j.life(node, e.At) == life {
			j.expect(Fenced, !a.Seal.Names(node) || a.Seal.Head.Round > sealed+fenceRounds, e,
				"node %d signed round %d, though round %d was sealed before it started", node, a.Seal.Head.Round, sealed)
		}
	}
}
