package record

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
)

// Watched are the gauges of the officers' rules. They flood by turns, and now and then import the opposite level.
var Watched = []string{"weir", "mill", "quay"}

// Stolen are the officers whose keys the audit holds. The second is revoked in the run.
var Stolen = []string{"cy", "eve"}

// OnDuty are the officers who use the project's command. They are enrolled in the run.
var OnDuty = []string{"ann", "bob"}

// DutyRules have their Modbus registers in this order, from 1.
var DutyRules = append(slices.Clip(Watched), "most")

// DutyFollowers run the log's rules.
var DutyFollowers = []Kind{Whole, Sparse, Restless, Latecomer}

// DrawRules gives a file whose thresholds are below the low water, between low water and flood, or above the flood.
func (s *Setup) DrawRules(dice *rand.Rand) string {
	text := "sender = \"check@example.org\"\n"
	for _, rule := range DutyRules {
		gauges := map[string]bool{}
		for _, name := range kit.If(rule == "most", Watched, []string{rule}) {
			gauges[fmt.Sprintf("g%d = %[1]d", s.Sensor(name))] = true
		}
		text += fmt.Sprintf("[[rule]]\nname = %q\ngauges = { %s }\nkind = \"level\"\nabove = %s\nheadline = \"High\"\n%s", rule,
			strings.Join(slices.Sorted(maps.Keys(gauges)), ", "), kit.Pick(dice, "0.5", "3.0", "3.0", "3.0", "6.0"), kit.If(rule == "most", "agree = 2\n", ""))
	}
	return text
}

// State is what a follower tells its gates.
type State struct {
	Index  int64
	Issued struct {
		TimeMs float64 `json:"time_ms"`
	}
	AgeMs   float64 `json:"age_ms"`
	Stale   any
	Version int `json:"rules_version"`
	Rules   map[string]struct{ Answer, Why string }
}

// Minutes are what a command printed of the officers' statements.
type Minutes struct {
	Index int64
	Rules *struct {
		Version int
		Index   int64
		Text    string
	} `json:",omitzero"`
	Suspended, Waiting, Statements []Said `json:",omitzero"`
}

// Said is one statement, and what a command says came of it.
type Said struct {
	Index     int64
	Sensor    int
	Effect    string
	Statement *proof.Statement `json:",omitzero"`
}
