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
	own, limit := j.entriesOf(sensor, a.Size), int(parameter(e, "limit"))
	var isWhole bool
	switch {
	case limit == 0:
		isWhole = j.listsJust(a, j.newestOfEach(a)) && a.Next == nil
	case before == 0:
		newest, next := j.newestOf(own, limit)
		isWhole = j.listsJust(a, newest) && reflect.DeepEqual(a.Next, next)
	default:
		earlier := kit.Filter(own, func(index int64) bool { return j.log[index].IsReading() && j.log[index].Last() < before })
		left := max(0, len(earlier)-len(a.Readings))
		isWhole = len(a.Readings) <= limit && slices.EqualFunc(a.Readings, earlier[left:], j.isReadingAt) && (left == 0 || a.Next != nil)
	}
	j.expect(TrueLists, isWhole && a.Readings != nil && a.Size <= j.size(), e, "%d readings and %d gaps, or `next`, are not what a log of %d gives", len(a.Readings), len(a.Gaps), a.Size)
	isClosed := before > 0 && j.lastNumber(sensor, a.Size) >= before-1 // Nothing can be added among the numbers that the log has passed.
	j.expect(NotOld, a.Size >= j.current(e) || isClosed, e, "a list from a log of %d, where %d had been saved before the request", a.Size, j.current(e))
}

// newestOfEach gives every sensor's last entry, or the reading that is listed in its place if only backfilled ones follow that.
func (j *judge) newestOfEach(a *record.Answer) (indices []int64) {
	listed := map[int]record.ListedReading{}
	for _, r := range a.Readings {
		listed[r.Reading.Sensor] = r
	}
	for sensor := range j.roster.Sensors {
		for _, index := range slices.Backward(j.entriesOf(sensor, a.Size)) {
			if entry := j.log[index]; !entry.IsReading() || entry.TimeMs() >= listed[sensor].Reading.TimeMs {
				indices = append(indices, index)
				break
			}
		}
	}
	return indices
}

// newestOf gives the end of a sensor's entries that holds so many readings, and the number below which the rest lie.
func (j *judge) newestOf(own []int64, readings int) ([]int64, *int64) {
	for start, index := range slices.Backward(own) {
		if j.log[index].IsReading() {
			readings--
		}
		if number := int64(j.log[index].Last()); number > 1 && (readings == 0 || len(own)-start == listedMax) {
			return own[start:], &number
		}
	}
	return own, nil
}

func (j *judge) listsJust(a *record.Answer, indices []int64) bool {
	return slices.EqualFunc(a.Readings, kit.Filter(indices, func(index int64) bool { return j.log[index].IsReading() }), j.isReadingAt) &&
		slices.EqualFunc(a.Gaps, kit.Filter(indices, func(index int64) bool { return j.log[index].IsGap() }), j.isGapAt)
}

func (j *judge) isReadingAt(listed record.ListedReading, index int64) bool {
	entry, reading := j.log[index], listed.Reading
	return listed.Index == index && reading.Sensor == entry.Sensor() && reading.Number == entry.Last() &&
		reading.TimeMs == entry.TimeMs() && len(reading.Measurements) == 1 && reading.Measurements[0].Value == entry.Value()
}

func (j *judge) isGapAt(listed record.ListedGap, index int64) bool {
	entry, gap := j.log[index], listed.Gap
	return listed.Index == index && gap.Sensor == entry.Sensor() && gap.From == entry.First() && gap.To == entry.Last()
}
