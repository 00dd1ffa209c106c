package check

import (
	"math"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// checkMarks derives anew all that a mark says of the log before it.
func (j *judge) checkMarks() {
	states, previous, before := proof.NewStates(), int64(-1), proof.Mark{}
	for index := range j.size() {
		mark, isMark := j.log[index].Mark()
		if !isMark {
			continue
		}
		states.Add(previous+1, j.log[previous+1:index], mark)
		j.expect(TrueMarks, mark.Previous == previous, nil, "the mark at %d names %d as the one before it", index, mark.Previous)
		j.expect(TrueMarks, mark.State == states.Root(), nil, "the mark at %d has other states than the log gives", index)
		j.expect(TrueMarks, mark.Roster == j.roster.OfIndex(index+1).Hash, nil, "the mark at %d names another roster", index)
		j.expect(TrueMarks, mark.IsClosing == (j.roster.OfIndex(index) != j.roster.OfIndex(index+1)), nil, "the mark at %d has a false closing flag", index)
		j.expect(TrueMarks, mark.Round >= before.Round && mark.Time >= before.Time, nil, "the round or the time falls at index %d", index)
		previous, before = index, mark
	}
}

// endsInMark says whether a head ends as it must: from the log's first mark on, with a mark that is of no later round.
func (j *judge) endsInMark(head proof.Head) bool {
	if head.Size > j.size() || len(j.entriesOf(proof.Ledger, head.Size)) == 0 {
		return true
	}
	mark, isMark := j.log[head.Size-1].Mark()
	return isMark && mark.Round <= head.Round
}

// A mark's rounds that it calls dated were sealed within datedMs of its time. In a busy valley that time is within behindMaxMs of the truth.
const datedMs, behindMaxMs = 5000, 10000

// checkLogTime holds each mark's two bounds against the audit's own clock, less what the plan has added to most nodes'.
func (j *judge) checkLogTime() {
	var signed tide // by round in place of time: when the newest reading up to there was signed
	var newest float64
	for index, entry := range kit.If(j.Erratic, nil, j.log) {
		mark, isMark := entry.Mark()
		if newest = max(newest, j.signedAt[entry.Payload()]); !isMark {
			continue
		}
		signed = signed.raised(float64(mark.Round), int64(newest))
		seen, said := j.seenAt(int64(index)), mark.Time.UnixMs()
		said -= j.skewOf(said, seen)
		lateMs := float64(signed.before(float64(mark.Dated+1))) - said
		j.expect(TrueTime, said <= seen, nil, "the mark at %d was sealed %.0f ms before its time", index, said-seen)
		j.expect(TrueTime, mark.Dated == 0 || lateMs < datedMs, nil, "the mark at %d dates a reading that was signed %.0f ms after its time", index, lateMs)
		if busy := (span{seen - behindMaxMs, seen}); !j.Setup.Rests() && j.isTimely(busy) {
			j.expect(KeepsTime, said >= busy.from, nil, "at %.1f s the log time was %.0f ms behind", j.seconds(seen), seen-said)
		}
	}
}

// skewOf is the one that best explains a mark's time, of those that most clocks had in the 10 s before it was seen.
func (j *judge) skewOf(said, seen float64) (best float64) {
	for _, e := range j.clocks {
		if skew := float64(e.Value); e.At < seen-behindMaxMs || e.At < seen && math.Abs(said-skew-seen) < math.Abs(said-best-seen) {
			best = skew
		}
	}
	return best
}

// isTimeProof says whether an answer proves the log time of the entry at an index. Its mark has been verified already.
func (j *judge) isTimeProof(a *record.Answer, index int64) bool {
	mark, isMark := a.Entry.Mark()
	if a.Later != nil {
		later, _ := a.Later.Entry.Mark()
		isMark = isMark && later.Dated >= mark.Round && j.roster.Proves(*a.Later)
	}
	return isMark && a.Receipt != nil && a.Receipt.Index == index && mark.Previous < index && index <= a.Index && j.roster.Proves(*a.Receipt)
}
