// Package plans has the courses of faults through which a valley is taken. All but `control`, `wayout`, `beyond` and the
// stages on lost journals stay within the bound: twins and bad disks are at most f together.
package plans

import (
	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// Plan is one such course.
type Plan struct {
	record.Setup      // its defaults
	HasTwins     bool // it needs exactly 3f + 1 nodes
	steps        func(*Run)
}

// All are described in README.md.
var All = map[string]Plan{
	"outages":     {steps: (*Run).outages, Setup: record.Setup{Load: record.Bulk, Gauges: 4000, Changes: true}},
	"power":       {steps: (*Run).power, Setup: record.Setup{Load: record.Bulk, Gauges: 4000, Volatile: true, Changes: true}},
	"quiet":       {steps: (*Run).quiet, Setup: record.Setup{Load: record.Resting, Gauges: 4000, Watched: true}},
	"quiet-power": {steps: (*Run).quiet, Setup: record.Setup{Load: record.Resting, Gauges: 4000, Watched: true, Volatile: true}},
	"control":     {steps: (*Run).control, Setup: record.Setup{Load: record.Busy, Forks: true}, HasTwins: true},
	"twins":       {steps: (*Run).twins, Setup: busy, HasTwins: true},
	"known":       {steps: (*Run).known, Setup: busy, HasTwins: true},
	"short":       {steps: (*Run).short, Setup: busy},
	"chaos":       {steps: (*Run).chaos, Setup: busy},
	"lull":        {steps: (*Run).chaos, Setup: resting},
	"dry":         {steps: (*Run).chaos, Setup: record.Setup{Load: record.Dry}},
	"rest":        {steps: (*Run).resting, Setup: resting},
	"relapse":     {steps: (*Run).relapse, Setup: resting},
	"disks":       {steps: (*Run).disks, Setup: busy},
	"hung":        {steps: (*Run).hung, Setup: record.Setup{Load: record.Busy, Hangs: true}},
	"ailing":      {steps: (*Run).ailing, Setup: record.Setup{Load: record.Busy, Hangs: true}},
	"wayout":      {steps: (*Run).wayOut, Setup: record.Setup{Load: record.Busy, Changes: true}},
	"beyond":      {steps: (*Run).beyond, Setup: busy},
	"handover":    {steps: (*Run).handover, Setup: busy},
	"behind":      {steps: (*Run).behind, Setup: busy},
	"jitter":      {steps: (*Run).jitter, Setup: record.Setup{Load: record.Busy, Delays: true}},
	"far":         {steps: (*Run).far, Setup: record.Setup{Load: record.Busy, Delays: true}},
	"mesh":        {steps: (*Run).mesh, Setup: record.Setup{Load: record.Busy, Delays: true, Changes: true, Sites: 3}},
	"field":       {steps: (*Run).field, Setup: record.Setup{Load: record.Busy, Field: true}},
	"liars":       {steps: (*Run).liars, Setup: record.Setup{Load: record.Busy, Liars: true}},
	"upgrade":     {steps: (*Run).upgrade, Setup: record.Setup{Load: record.Busy, Field: true, Upgrade: true}},
	"changeover":  {steps: (*Run).changeover, Setup: record.Setup{Load: record.Busy, Field: true, Upgrade: true, Changes: true}},
	"rosters":     {steps: (*Run).rosters, Setup: record.Setup{Load: record.Busy, Changes: true}},
	"flood":       {steps: (*Run).flood, Setup: record.Setup{Load: record.Busy, Office: true}, HasTwins: true},
	"restore":     {steps: (*Run).restore, Setup: record.Setup{Load: record.Busy, Office: true, Changes: true}},
	"rumours":     {steps: (*Run).rumours, Setup: record.Setup{Load: record.Busy, Office: true, Liars: true}},
	"clocks":      {steps: (*Run).clocks, Setup: record.Setup{Load: record.Busy, Office: true, Skews: true}},
	"retention":   {steps: (*Run).retention, Setup: retaining},
	"years":       {steps: (*Run).years, Setup: retaining, HasTwins: true},
	"duty":        {steps: (*Run).duty, Setup: record.Setup{Load: record.Busy, Duty: true, Changes: true}},
	"vigil":       {steps: (*Run).vigil, Setup: record.Setup{Load: record.Busy, Duty: true, Changes: true}},
	"fleet":       {steps: (*Run).fleet, Setup: record.Setup{Load: record.Busy, Fleet: true}},
	"found":       {steps: (*Run).found, Setup: record.Setup{Load: record.Busy, Office: true, Changes: true}},
	"mistakes":    {steps: (*Run).mistakes, Setup: resting},
}

var busy, resting = record.Setup{Load: record.Busy}, record.Setup{Load: record.Resting}

var retaining = record.Setup{Load: record.Busy, Office: true, Changes: true, Retains: true, Skews: true}

// Gauges is the default for a plan that names no number. It falls as the valley grows, since all share one machine.
func Gauges(setup *record.Setup) int {
	if setup.Rests() {
		return kit.If(setup.Plan == "rest", min(4000, 28000/setup.Size), 100)
	}
	return min(400, 68000/(setup.Size*setup.Size)+50)
}
