package check

import "tidewatch/audit/proof"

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
