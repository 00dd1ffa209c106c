package main

import (
	"fmt"
	"testing"
)

// Node 0 says at 17.16 s that it is catching up. The first two histories are those of runs of `lull`. A pause is from 12 to 14.4 s.
func TestOnlyANodeThatIsBehindMaySaySo(t *testing.T) {
	type seal struct {
		at          float64
		round, size int64
	}
	old := seal{10780, 15, 3}
	for name, h := range map[string]struct {
		own, others    []seal
		paused, isTrue bool
	}{
		"cut off for 6 s, and lacking an entry for 4":  {[]seal{old}, []seal{old, {12866, 16, 5}, {17110, 25, 8}}, false, true},
		"paused, and then given only what waited":      {[]seal{old, {14600, 19, 3}}, []seal{old, {13000, 19, 3}, {13100, 20, 4}}, true, true},
		"paused, and then given a new seal":            {[]seal{old, {15000, 19, 3}}, []seal{old, {14900, 19, 3}, {15100, 20, 4}}, true, false},
		"paused in a rest, and lacking an entry now":   {[]seal{old}, []seal{old, {17150, 16, 4}}, true, true},
		"resting, and a moment late with a seal":       {[]seal{old}, []seal{old, {17150, 16, 4}}, false, false},
		"paused, and level":                            {[]seal{old}, []seal{old}, true, false},
		"cut off for 3 s":                              {[]seal{{14000, 15, 3}}, []seal{{14000, 15, 3}, {14100, 16, 5}}, false, false},
		"cut off for 6 s, and lacking no entry":        {[]seal{old}, []seal{old, {12866, 16, 3}}, true, false},
		"many rounds behind, and lacking no entry":     {[]seal{old}, []seal{old, {17000, 40, 3}}, false, false},
		"many rounds behind, and lacking an entry":     {[]seal{{16000, 15, 3}}, []seal{{16000, 15, 3}, {17000, 40, 9}}, false, true},
		"getting seals, and lacking an entry for long": {[]seal{old, {17000, 16, 3}}, []seal{old, {12000, 20, 5}}, false, true},
	} {
		start := &Event{Kind: "start", At: 400}
		j := &Judge{history: map[int][]*Event{0: {start}}, served: map[*Event]float64{start: 2000}, shown: map[int][]Shown{}, rounds: map[int][]Shown{}}
		for p, seals := range map[int][]seal{0: h.own, -1: h.others} {
			for _, s := range seals {
				j.shown[p], j.rounds[p] = append(j.shown[p], Shown{s.at, s.size}), append(j.rounds[p], Shown{s.at, s.round})
			}
		}
		if h.paused {
			j.history[0] = append(j.history[0], &Event{Kind: "signal", Text: "stopped (signal)", At: 12000})
		}
		j.history[0] = append(j.history[0], &Event{Kind: "signal", Text: "continued", At: 14400})
		if j.unready(&Event{From: 17160, At: 17161}) != h.isTrue {
			t.Errorf("%s: the refusal should be judged %v", name, h.isTrue)
		}
		if name == "paused in a rest, and lacking an entry now" {
			if j.history[0][1].At = 14300; j.unready(&Event{From: 17160, At: 17161}) {
				t.Error("a pause of 0.1 s should excuse nothing")
			}
		}
	}
}

func TestARestAloneExcusesNoRefusal(t *testing.T) {
	start := &Event{Kind: "start", At: 400}
	j := &Judge{history: map[int][]*Event{0: {start}}, served: map[*Event]float64{start: 2000}, stageList: []*Event{{Code: timely}}}
	request := &Event{From: 30000, At: 33000}
	if !j.calm(request) {
		t.Error("nothing was amiss")
	}
	if j.weathers = []*Event{{At: 25000, Text: "Cut:true"}}; j.calm(request) {
		t.Error("there was a cut")
	}
}

// Node 0 last had a seal at 10 s. The others show a newer one, with an entry, 0.4 s before it refuses.
func TestANodeThatHasLongHeldAReadingWasNotResting(t *testing.T) {
	for saidWaitingAt, isTrue := range map[float64]bool{11000: true, 9000: false, 13000: false} {
		start := &Event{Kind: "start", At: 400}
		j := &Judge{history: map[int][]*Event{0: {start}}, served: map[*Event]float64{start: 2000},
			shown:   map[int][]Shown{0: {{10000, 83}}, -1: {{10000, 83}, {16760, 93}}},
			rounds:  map[int][]Shown{0: {{10000, 148}}, -1: {{10000, 148}, {16760, 163}}},
			waiting: map[int][]*Event{0: {saidWaiting(1, saidWaitingAt)}}}
		if j.unready(&Event{From: 17160, At: 17161}) != isTrue {
			t.Errorf("after `waiting` at %.0f ms, the refusal should be judged %v", saidWaitingAt, isTrue)
		}
		if j.waiting[0] = []*Event{saidWaiting(2, saidWaitingAt)}; j.unready(&Event{From: 17160, At: 17161}) {
			t.Error("a reading that waits behind a hole ends no rest")
		}
	}
}

func unsigned(number byte) Hex {
	entry := make(Hex, 92)
	entry[0], entry[5], entry[21] = 1, number, 1
	return entry
}

func saidWaiting(number byte, at float64) *Event {
	return &Event{From: at, At: at, Sent: []Hex{unsigned(number)}, Answer: &Answer{Outcomes: []Outcome{{State: "waiting"}}}}
}

// Node 0 has kept level, and is asked at 20 s.
func TestOnlyAFaultThatCanSpoilAPollIsCauseForDoubt(t *testing.T) {
	n, f, hanging = 4, 1, true
	defer func() { hanging = false }()
	for e, isCause := range map[*Event]bool{
		{Kind: "signal", Text: "killed"}:                                true,
		{Kind: "signal", Text: "continued"}:                             false,
		{Kind: "start"}:                                                 false,
		{Kind: "weather", Text: fmt.Sprintf("%+v", Weather{Loss: 60})}:  true,
		{Kind: "weather", Text: fmt.Sprintf("%+v", Weather{})}:          false,
		{Kind: "stage", Code: free, Text: "2 hang in [reads], f sound"}: true,
		{Kind: "stage", Code: free, Text: "1 hang in [reads], f empty"}: true,
		{Kind: "stage", Code: free, Text: "1 hang in [reads], f sound"}: false,
	} {
		e.At = 19500
		j := &Judge{rounds: map[int][]Shown{0: {{16500, 1}, {17500, 2}, {18500, 3}, {19500, 4}}}}
		switch e.Kind {
		case "stage":
			j.stageList = []*Event{e, {At: 30000}}
		case "weather":
			j.weathers = []*Event{e}
		default:
			j.history = map[int][]*Event{1: {e}}
		}
		if j.mayBeOld(&Event{From: 20000, At: 20100}) != isCause {
			t.Errorf("%s %s: doubt should be %v", e.Kind, e.Text, isCause)
		}
	}
}

// The first line says overloaded after a second, of a reading that is in the log. The wait is 10 s.
func TestTheSearchForAnOldReceiptMustGoOnAfterTheFirstLine(t *testing.T) {
	for endsAt, isBroken := range map[float64]bool{11100: true, 15000: false} {
		n = 4
		line := Event{From: 10000, At: 11050, Wait: 10000, Line: 1, Code: 200, Sent: []Hex{unsigned(1)}}
		end := line
		line.Answer = &Answer{Outcomes: []Outcome{{State: "refused", Reason: "overloaded", Retry: true}}}
		end.Line, end.Code, end.At = -1, 0, endsAt
		j := &Judge{events: []Event{line, end}, log: []Hex{unsigned(1)}, bySensor: map[int][]int64{0: {0}}, shown: map[int][]Shown{0: {{5000, 1}}},
			cases: map[string]int{}, notes: map[string]int{}, broken: map[string][]string{}}
		if j.answers(); (j.broken["true-refusals"] != nil) != isBroken {
			t.Errorf("an end at %.0f ms: a breach should be %v", endsAt, isBroken)
		}
	}
}

func TestAConnectedNodeMustGetLevel(t *testing.T) {
	refusal := func(at float64) Event { return Event{From: at, At: at, Answer: &Answer{Error: "it is catching up"}} }
	for name, h := range map[string]struct {
		between  Event
		isBroken bool
	}{
		"far away":  {Event{Kind: "weather", Text: fmt.Sprintf("%+v", Weather{Far: []int{0}})}, true},
		"deaf":      {Event{Kind: "weather", Text: fmt.Sprintf("%+v", Weather{Deaf: []int{0}})}, false},
		"restarted": {Event{Kind: "start"}, false},
		"served":    {Event{Answer: &Answer{Seal: &Seal{}}}, false},
	} {
		n = 4
		j := &Judge{events: []Event{{Kind: "stage", Code: timely}, refusal(16000), h.between, refusal(50000)}, cases: map[string]int{}, broken: map[string][]string{}}
		if j.getsLevel(); (j.broken["gets-level"] != nil) != h.isBroken {
			t.Errorf("%s: a breach should be %v", name, h.isBroken)
		}
	}
}

// Node 0 has kept level, and is asked for a last entry at 20 s. The weather has been the same for 10 s.
func TestLossExcusesOnlyAFewSlowPolls(t *testing.T) {
	n, quorum = 4, 3
	for _, h := range []struct {
		loss, slow int // of 100 requests
		tookMs     float64
		isBroken   bool
	}{{0, 1, 676, true}, {20, 1, 676, false}, {20, 5, 2100, false}, {20, 1, 2200, true}, {20, 6, 676, true}, {60, 1, 3700, true}} {
		start := &Event{Kind: "start", At: 400}
		j := &Judge{history: map[int][]*Event{0: {start}}, served: map[*Event]float64{start: 2000}, machine: []*Event{{Text: "0"}},
			rounds:   map[int][]Shown{0: {{16500, 1}, {17500, 2}, {18500, 3}, {19500, 4}}},
			weathers: []*Event{{At: 10000, Text: fmt.Sprintf("%+v", Weather{Loss: h.loss})}},
			cases:    map[string]int{}, notes: map[string]int{}, broken: map[string][]string{}}
		for i := range 100 {
			e := &Event{From: 20000, At: 20000 + map[bool]float64{true: h.tookMs, false: 100}[i < h.slow]}
			j.inTime(e, e.At, j.pollLimit(e), "coap-in-time", "answered")
		}
		if j.mostPollsAreQuick(); (j.broken["coap-in-time"] != nil) != h.isBroken {
			t.Errorf("%+v: the breaches are %v", h, j.broken)
		}
	}
}

// Old receipts are asked for at 11 s. The stage ends at 17 s, and the next new seal comes at 19 s.
func TestOldReceiptsWaitOnlyForAQuorumThatCanRead(t *testing.T) {
	n, f, hanging = 4, 1, true
	defer func() { hanging = false }()
	for name, from := range map[string]float64{
		"2 hang in [reads writes], f rot": 19000,
		"2 hang in [writes], f rot":       11000,
		"1 hang in [reads], f sound":      11000,
		"1 hang in [reads], f rot":        11000,
		"all ask for old receipts":        11000,
	} {
		j := &Judge{stageList: []*Event{{At: 10000, Text: name}, {At: 17000}}, rounds: map[int][]Shown{-1: {{12000, 5}, {19000, 6}}}}
		if got := j.owedFrom(&Event{From: 11000}); got != from {
			t.Errorf("%s: the clock starts at %.0f ms", name, got)
		}
	}
}
