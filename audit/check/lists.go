package check

import (
	"slices"
	"strings"
)

// checkLists holds the answers that carry no proof against the final log. Each must be just what that log gives at the
// size that the answer names. A gap counts toward a list's limit, and is left out.
func (t *trial) checkLists() {
	places := newPlaces(t.log)
	newest := func(sensor uint32, size, limit uint64) []uint64 {
		count, _ := slices.BinarySearch(places.bySensor[sensor], size)
		entries := slices.Clone(places.bySensor[sensor][max(0, count-int(limit)):count])
		return slices.DeleteFunc(entries, func(index uint64) bool { return t.log[index].IsGap() })
	}
	for _, a := range t.answers {
		if !a.lists() {
			continue
		}
		var wanted []uint64
		if strings.HasSuffix(a.url.Path, "/readings") {
			wanted = newest(uint32(a.subject()), a.Size, a.parameter("limit"))
		} else {
			for sensor := range t.roster.Sensors {
				wanted = append(wanted, newest(uint32(sensor), a.Size, 1)...)
			}
		}
		t.expect(TrueLists, a.Size <= uint64(len(t.log)) && t.listsJust(a, wanted), a.Event,
			"the list of %d readings is not the %d that a log of %d gives", len(a.Readings), len(wanted), a.Size)
	}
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
