package main

import (
	"slices"
	"testing"
)

// The new follower took over when the log had 500 entries.
func TestOnlyAMisledFollowersDocumentsMayBeLeftOpen(t *testing.T) {
	upgrading = true
	defer func() { upgrading = false }()
	documents := []Event{{Kind: "alert", Text: "storm", Code: 10}, {Kind: "alert", Text: "r0", Code: 20}, {Kind: "alert", Text: "storm", Code: 600},
		{Kind: "alert", Text: "drizzle", Code: 30}, {Kind: "alert", Text: "ford", Code: 40}}
	j := &Judge{events: documents, newGates: 9000, shown: map[int][]Shown{-1: {{8000, 500}}}}
	codes := func(name string) []int {
		return j.exitCodes(&Event{Kind: "checked", Text: "verify tidewatch-0-" + name + ".xml"})
	}
	for name, want := range map[string][]int{"10-storm": {0, 3}, "20-r0": {0}, "600-storm": {0}, "30-drizzle": {1, 3}, "40-ford": {0}} {
		if got := codes(name); !slices.Equal(got, want) {
			t.Errorf("%s may end with %v", name, got)
		}
	}
	if j.events = documents[:3]; !slices.Equal(codes("10-storm"), []int{0}) {
		t.Error("a follower that raised no false alert has no excuse")
	}
}
