package record

import (
	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
)

// FloodLevel is the threshold of the rules on levels, in mm.
const FloodLevel = 3000

// LevelRules are each river gauge alone, and any two of the three.
var LevelRules = map[string][]int{"r0": {0}, "r1": {1}, "r2": {2}, "two": {0, 1, 2}}

// PackerRule names the gauge that packs its backlogs, and the rule on its level.
const PackerRule = "packer"

// Followers are those that write documents, in the order by which events count them.
var Followers = []Kind{Follower, Steady, Light, Unsealed, Whole, Sparse, Restless, Latecomer}

// Logger has a sensor and a rule of its own, and measures twice a second. Its values are in thousandths.
type Logger struct {
	Name, Take string
	Kind       byte
	Above      int32
	IsDry      bool // its true readings never make its rule hold
	Next       func(flood bool, last int32) int32
}

// Loggers have windows of 10 s, and the rule on the latest value has a hold of 4 s.
var Loggers = []Logger{
	{"ford", "latest", proof.Level, 3000, false, func(flood bool, _ int32) int32 { return kit.If[int32](flood, 4000, 1000) }},
	{"surge", "rise", proof.Level, 1000, false, func(flood bool, last int32) int32 { return max(1000, kit.If(flood, last+400, last-500)) }},
	{"storm", "sum", proof.Rain, 30000, false, func(flood bool, _ int32) int32 { return kit.If[int32](flood, 9000, 0) }},
	{"ebb", "rise", proof.Level, 1000, true, func(_ bool, last int32) int32 { return kit.If(last == 0, 900000, last-100) }},
	{"drizzle", "sum", proof.Rain, 30000, true, func(bool, int32) int32 { return 1200 }},
}
