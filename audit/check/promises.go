package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
)

// Check is named as in coverage.md.
type Check string

// However slow the machine is, it cannot break these.
const (
	Certified    Check = "certified"
	Durable      Check = "durable"
	ReachesAll   Check = "reaches-all"
	OneOrder     Check = "one-order"
	OnePayload   Check = "one-payload"
	SensorOrder  Check = "sensor-order"
	NoForgery    Check = "no-forgery"
	TrueMarks    Check = "true-marks"
	TrueTime     Check = "true-time"
	TrueChanges  Check = "true-changes"
	NeedsQuorum  Check = "needs-quorum"
	Drains       Check = "drains"
	NeverBack    Check = "never-back"
	CatchesUp    Check = "catches-up"
	Fenced       Check = "fenced"
	NotStale     Check = "not-stale"
	TrulyFresh   Check = "truly-fresh"
	NoFalseLoss  Check = "no-false-loss"
	NoFalseBan   Check = "no-false-ban"
	SealSynced   Check = "seal-synced"
	EchoSynced   Check = "echo-synced"
	StaysUp      Check = "stays-up"
	Bounded      Check = "bounded"
	WellFormed   Check = "well-formed"
	Idempotent   Check = "idempotent"
	TrueRefusals Check = "true-refusals"
	TellsOnce    Check = "tells-once"
	SaysLag      Check = "says-lag"
	TrueReads    Check = "true-reads"
	TrueLists    Check = "true-lists"
	CoapStale    Check = "coap-stale"
	CoapTrimmed  Check = "coap-trimmed"
	GaugeKeeps   Check = "gauge-keeps"
	FollowsAll   Check = "follows-all"
	GateSafe     Check = "gate-safe"
	WholeBacklog Check = "whole-backlog"
	LightFollows Check = "light-follows"
	TrueHistory  Check = "true-history"
	TrueArchive  Check = "true-archive"
	KeepsHistory Check = "keeps-history"
	MarksUnsaved Check = "marks-unsaved"
	SameRules    Check = "same-rules"
	TrueStates   Check = "true-states"
	TrueMinutes  Check = "true-minutes"
	TrueSeries   Check = "true-series"
	PostsAll     Check = "posts-all"
	FeedsOnce    Check = "feeds-once"
	FleetKeeps   Check = "fleet-keeps"
)

var timeless = []Check{
	Certified, Durable, ReachesAll, OneOrder, OnePayload, SensorOrder, NoForgery, TrueMarks, TrueTime, TrueChanges, NeedsQuorum, Drains, NeverBack,
	CatchesUp, Fenced, NotStale, TrulyFresh, NoFalseLoss, NoFalseBan, SealSynced, EchoSynced, StaysUp, Bounded, WellFormed,
	Idempotent, TrueRefusals, TellsOnce, SaysLag, TrueReads, TrueLists, CoapStale, CoapTrimmed, GaugeKeeps, FollowsAll, GateSafe,
	WholeBacklog, LightFollows, TrueHistory, TrueArchive, KeepsHistory, MarksUnsaved, SameRules, TrueStates, TrueMinutes, TrueSeries, PostsAll, FeedsOnce,
	FleetKeeps,
}

// An untimed run leaves these out.
const (
	Timely       Check = "timely"
	Resumes      Check = "resumes"
	Recovers     Check = "recovers"
	OldReceipts  Check = "old-receipts"
	KeepsTime    Check = "keeps-time"
	QuickChanges Check = "quick-changes"
	GetsLevel    Check = "gets-level"
	SaysUnwell   Check = "says-unwell"
	NotOld       Check = "not-old"
	InTime       Check = "in-time"
	NotEarly     Check = "not-early"
	TrueExcuses  Check = "true-excuses"
	CoapWord     Check = "coap-word"
	CoapInTime   Check = "coap-in-time"
	CoapForm     Check = "coap-form"
	CoapOnce     Check = "coap-once"
	Coap403      Check = "coap-403"
	CoapShort    Check = "coap-short"
	CoapNoMore   Check = "coap-no-more"
	SaysStale    Check = "says-stale"
	FollowsSoon  Check = "follows-soon"
	GateTrue     Check = "gate-true"
	TrueAlerts   Check = "true-alerts"
	SameAlerts   Check = "same-alerts"
	AlertsSoon   Check = "alerts-soon"
	SeesUnsaved  Check = "sees-unsaved"
	MQTTKeeps    Check = "mqtt-keeps"
	MQTTOnce     Check = "mqtt-once"
	TrueTools    Check = "true-tools"
	ToolSaves    Check = "tool-saves"
	ToolKeeps    Check = "tool-keeps"
	ToolLast     Check = "tool-last"
	ToolReads    Check = "tool-reads"
	ToolServes   Check = "tool-serves"
	WholeRows    Check = "whole-rows"
	Refuses      Check = "refuses"
	LeavesAlone  Check = "leaves-alone"
	KeepsSecrets Check = "keeps-secrets"
	Rests        Check = "rests"
	NoReflection Check = "no-reflection"
)

// IsTimeless says whether an untimed run makes the check.
func (c Check) IsTimeless() bool { return slices.Contains(timeless, c) }

// Verdict is what a record shows of one check.
type Verdict struct {
	Cases, Breaches int
	examples        map[string][]string // the first few of each kind
}

// Report has the verdicts of the checks that had cases.
type Report struct {
	Verdicts map[Check]Verdict
	figures  []string
	remarks  map[string]int
}

// Broken are the checks that had breaches.
func (r *Report) Broken() []Check {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.Verdicts)), func(c Check) bool { return r.Verdicts[c].Breaches == 0 })
}

// Print writes the whole report.
func (r *Report) Print(out io.Writer) {
	for _, line := range r.figures {
		fmt.Fprintln(out, line)
	}
	for _, remark := range slices.Sorted(maps.Keys(r.remarks)) {
		fmt.Fprintf(out, "%8d  %s\n", r.remarks[remark], remark)
	}
	fmt.Fprint(out, "held, in so many cases:")
	for _, check := range slices.Sorted(maps.Keys(r.Verdicts)) {
		if verdict := r.Verdicts[check]; verdict.Breaches == 0 {
			fmt.Fprintf(out, " %s %d", check, verdict.Cases)
		}
	}
	fmt.Fprintln(out)
	for _, check := range r.Broken() {
		verdict := r.Verdicts[check]
		fmt.Fprintf(out, "BROKEN %s, in %d cases of %d\n", check, verdict.Breaches, verdict.Cases)
		for _, kind := range slices.Sorted(maps.Keys(verdict.examples)) {
			for _, example := range verdict.examples[kind] {
				fmt.Fprintln(out, "  -", example)
			}
		}
	}
}
