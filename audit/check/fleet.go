package check

import (
	"slices"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// checkFleet wants each device's rows under its own gauge, once and in order, with no gap. Just the imported ones are imports.
func (j *judge) checkFleet() {
	ends := j.all(record.Uplinked)
	if j.Fleet {
		j.expect(FleetKeeps, len(ends) == len(record.Devices), nil, "only %d devices ended", len(ends))
	}
	for _, e := range ends {
		device, counts := slices.Index(record.Devices, e.Text), map[bool]int64{}
		for _, r := range j.rows[j.Sensor(e.Text)] {
			if !j.expect(FleetKeeps, r.IsReading(), e, "index %d is a gap", r.index) {
				continue
			}
			counts[r.IsImport()]++
			wanted := record.FleetValue(device, counts[r.IsImport()], r.IsImport())
			j.expect(FleetKeeps, int64(r.Value()) == wanted, e, "index %d has the %s %d in place of %d", r.index, kit.If(r.IsImport(), "import", "reading"), r.Value(), wanted)
		}
		j.expect(FleetKeeps, counts[false] == e.Value && counts[true] == e.Count, e, "%d of %d readings and %d of %d imports are logged", counts[false], e.Value, counts[true], e.Count)
	}
}
