package check

import (
	"reflect"
	"slices"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// listedMax is the most readings and gaps in a list of one sensor's entries.
const listedMax = 512

// checkList wants a list to be just what the final log gives at the size that it names.
func (j *judge) checkList(e *event) {
	a, sensor, before := e.Answer, int(subject(e)), uint64(parameter(e, "before"))
	own, limit := j.rowsOf(sensor, a.Size), int(parameter(e, "limit"))
	var isWhole bool
	switch {
	case limit == 0:
		isWhole = j.listsJust(a, j.newestOfEach(a)) && a.Next == nil
	case before == 0:
		newest, next := j.newestOf(own, limit)
		if count := len(a.Readings) + len(a.Gaps); 0 < count && count < len(newest) && newest[len(newest)-count-1].index < j.dropped {
			newest = newest[len(newest)-count:] // Among dropped entries, a list goes on one at a time.
			next = new(int64(newest[0].Last()))
		}
		isWhole = j.listsJust(a, newest) && reflect.DeepEqual(a.Next, next)
	default:
		earlier := kit.Filter(own, func(r row) bool { return r.IsReading() && r.Last() < before })
		left := max(0, len(earlier)-len(a.Readings))
		isWhole = len(a.Readings) <= limit && slices.EqualFunc(a.Readings, earlier[left:], j.isReadingAt) && (left == 0 || a.Next != nil)
	}
	j.expect(TrueLists, isWhole && a.Readings != nil && a.Size <= j.size(), e, "%d readings and %d gaps, or `next`, are not what a log of %d gives", len(a.Readings), len(a.Gaps), a.Size)
	isClosed := before > 0 && j.lastNumber(sensor, a.Size) >= before-1 // Nothing can be added among the numbers that the log has passed.
	j.expect(NotOld, a.Size >= j.current(e) || isClosed, e, "a list from a log of %d, where %d had been saved before the request", a.Size, j.current(e))
}

// newestOfEach gives every sensor's last entry, or the reading that is listed in its place if only backfilled or imported ones follow that, with any gaps among them.
// A sensor whose last entry was dropped may be left out.
func (j *judge) newestOfEach(a *record.Answer) (rows []row) {
	listed := map[int]record.ListedReading{}
	for _, r := range a.Readings {
		listed[r.Reading.Sensor] = r
	}
	for sensor := range j.roster.Sensors {
		_, isListed := listed[sensor]
		isListed = isListed || slices.ContainsFunc(a.Gaps, func(g record.ListedGap) bool { return g.Gap.Sensor == sensor })
		own := j.rowsOf(sensor, a.Size)
		for place, r := range slices.Backward(own) {
			if !isListed && r.index < j.dropped {
				break
			} else if r.IsGap() && place == len(own)-1 || r.IsReading() && !r.IsImport() && r.TimeMs() >= listed[sensor].Reading.TimeMs {
				rows = append(rows, r)
				break
			}
		}
	}
	return rows
}

// newestOf gives the end of a sensor's entries that holds so many readings, and the number below which the rest lie.
func (j *judge) newestOf(own []row, readings int) ([]row, *int64) {
	for start, r := range slices.Backward(own) {
		if r.IsReading() {
			readings--
		}
		if number := int64(r.Last()); number > 1 && (readings == 0 || len(own)-start == listedMax) {
			return own[start:], &number
		}
	}
	return own, nil
}

func (j *judge) listsJust(a *record.Answer, rows []row) bool {
	return slices.EqualFunc(a.Readings, kit.Filter(rows, row.IsReading), j.isReadingAt) &&
		slices.EqualFunc(a.Gaps, kit.Filter(rows, row.IsGap), j.isGapAt)
}

func (j *judge) isReadingAt(listed record.ListedReading, entry row) bool {
	reading := listed.Reading
	return listed.Index == entry.index && reading.Sensor == entry.Sensor() && reading.Number == entry.Last() &&
		reading.TimeMs == entry.TimeMs() && len(reading.Measurements) == entry.Measurements() && reading.Measurements[0].Value == entry.Value()
}

func (j *judge) isGapAt(listed record.ListedGap, entry row) bool {
	gap := listed.Gap
	return listed.Index == entry.index && gap.Sensor == entry.Sensor() && gap.From == entry.First() && gap.To == entry.Last()
}
