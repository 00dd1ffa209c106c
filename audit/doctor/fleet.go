package doctor

import (
	"tidewatch/audit/check"
	"tidewatch/audit/record"
)

var inTheFleet = []lie{
	{check.FleetKeeps, "a device's last row is lost", last(is(record.Uplinked), func(e *event) { e.Value++ })},
	{check.FleetKeeps, "an imported row is lost", first(is(record.Uplinked), func(e *event) { e.Count++ })},
	{check.FleetKeeps, "a gauge has more rows than its device sent", first(is(record.Uplinked), func(e *event) { e.Value-- })},
	{check.FleetKeeps, "a device is forgotten", first(is(record.Uplinked), vanishes)},
}
