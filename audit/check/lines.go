package check

import (
	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
)

// A line of an export has a place: so many times its index, and its row if it is of a pack.
const rowsPerIndex = 100

func placeOf(line proof.Inclusion) int64 { return line.Index*rowsPerIndex + line.Row }

func placeAfter(line proof.Inclusion) int64 {
	if line.Entry.IsPack() && int(line.Row) < len(line.Entry.Rows()) {
		return placeOf(line) + 1
	}
	return (line.Index + 1) * rowsPerIndex
}

// nextLine is the first place from this one on that holds a reading or a gap.
func (l *finalLog) nextLine(place int64) int64 {
	index := l.nextSigned(place / rowsPerIndex)
	for index < l.size() && l.log[index].IsSheet() {
		index = l.nextSigned(index + 1)
	}
	return max(place, index*rowsPerIndex+kit.If[int64](index < l.size() && l.log[index].IsPack(), 1, 0))
}

func (l *finalLog) isInTurn(line proof.Inclusion, next int64) bool {
	return next <= placeOf(line) && placeOf(line) <= l.nextLine(next)
}
