package check

import (
	"reflect"
	"slices"
	"strings"

	"tidewatch/audit/record"
)

// listedMax is the most readings and gaps in a list of one sensor's entries.
const listedMax = 512

// checkLists holds the answers that carry no proof against the final log. Each must be just what that log gives at the
// size that the answer names. Gaps are listed too, and do not count toward a list's limit.
func (t *trial) checkLists() {
	places := newPlaces(t.log)
	upTo := func(sensor uint32, size uint64) []uint64 {
		count, _ := slices.BinarySearch(places.bySensor[sensor], size)
		return places.bySensor[sensor][:count]
	}
	for _, a := range t.answers {
		if !a.lists() {
			continue
		}
		var wanted []uint64
		var next *uint64
		if strings.HasSuffix(a.url.Path, "/readings") {
			wanted, next = t.newest(upTo(uint32(a.subject()), a.Size), a.parameter("limit"))
		} else {
			for sensor := range t.roster.Sensors {
				own := upTo(uint32(sensor), a.Size)
				wanted = append(wanted, own[max(0, len(own)-1):]...)
			}
		}
		readings := slices.DeleteFunc(slices.Clone(wanted), func(index uint64) bool { return t.log[index].IsGap() })
		gaps := slices.DeleteFunc(slices.Clone(wanted), func(index uint64) bool { return !t.log[index].IsGap() })
		truthful := t.listsJust(a, readings) && slices.EqualFunc(a.Gaps, gaps, t.isGapAt) && reflect.DeepEqual(a.Next, next)
		t.expect(TrueLists, a.Size <= uint64(len(t.log)) && truthful, a.Event,
			"the list of %d entries, or its `next`, is not the %d that a log of %d gives", len(a.Readings)+len(a.Gaps), len(wanted), a.Size)
	}
}

// newest gives the end of a sensor's entries that holds so many readings, and the number below which the rest lie.
func (t *trial) newest(own []uint64, readings uint64) ([]uint64, *uint64) {
	for start := len(own) - 1; start >= 0; start-- {
		entry := t.log[own[start]]
		if !entry.IsGap() {
			readings--
		}
		if number := entry.Number(); number > 1 && (readings == 0 || len(own)-start == listedMax) {
			return own[start:], &number
		}
	}
	return own, nil
}

func (t *trial) isGapAt(listed record.ListedGap, index uint64) bool {
	entry, gap := t.log[index], listed.Gap
	return listed.Index == index && gap.Sensor == entry.Sensor() && gap.From == entry.From() && gap.To == entry.Number()
}

func (t *trial) listsJust(a *answer, indices []uint64) bool {
	if len(a.Readings) != len(indices) {
		return false
	}
	for i, listed := range a.Readings {
		entry, reading := t.log[indices[i]], listed.Reading
		if listed.Index != indices[i] || reading.Sensor != entry.Sensor() || reading.Number != entry.Number() ||
			reading.TimeMs != entry.TimeMs() || len(reading.Measurements) != 1 || reading.Measurements[0].Value != entry.Level() {
			return false
		}
	}
	return true
}
