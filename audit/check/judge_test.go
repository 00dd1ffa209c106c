package check

import (
	"slices"
	"testing"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// trial is of four nodes. Node 0 was started at 0.4 s, and has served since 2 s.
func trial(events ...event) *judge {
	edition := &proof.Edition{Epoch: 1}
	roster := &proof.Roster{Edition: edition, Editions: []*proof.Edition{edition}}
	j := newJudge(append([]event{deed(record.Start, 400)}, events...), roster, &record.Setup{Size: 4})
	j.firstServed = map[*event]float64{j.history[0][0]: 2000}
	return j
}

func deed(kind record.Kind, at float64) event { return event{Kind: kind, From: at, At: at} }

func weatherAt(at float64, w record.Weather) event {
	return event{Kind: record.NewWeather, From: at, At: at, Weather: &w}
}

func stageAt(at float64, s record.Stage) event {
	return event{Kind: record.NewStage, At: at, Stage: &s}
}

func unsigned(number uint64) proof.Entry {
	return proof.Pack(proof.Reading(0, number, 0, 1, 0), [64]byte{})
}

func (j *judge) isBroken(check Check) bool { return j.report.Verdicts[check].Breaches > 0 }

var timelyStage, steadyRounds = stageAt(0, record.Stage{Expects: record.Timely}), map[int]tide{0: {{16500, 1}, {17500, 2}, {18500, 3}, {19500, 4}}}

// Node 0 says at 17.16 s that it is catching up. The first two histories are those of runs of `lull`. A pause ends at 14.4 s.
func TestOnlyANodeThatIsBehindMaySaySo(t *testing.T) {
	type seal struct {
		at          float64
		round, size int64
	}
	old := seal{10780, 15, 3}
	for name, h := range map[string]struct {
		own, others []seal
		pausedMs    float64
		isTrue      bool
	}{
		"cut off for 6 s, and lacking an entry for 4":  {[]seal{old}, []seal{old, {12866, 16, 5}, {17110, 25, 8}}, 0, true},
		"paused, and then given only what waited":      {[]seal{old, {14600, 19, 3}}, []seal{old, {13000, 19, 3}, {13100, 20, 4}}, 2400, true},
		"paused, and then given a new seal":            {[]seal{old, {15000, 19, 3}}, []seal{old, {14900, 19, 3}, {15100, 20, 4}}, 2400, false},
		"paused in a rest, and lacking an entry now":   {[]seal{old}, []seal{old, {17150, 16, 4}}, 2400, true},
		"the same, but paused for only 0.1 s":          {[]seal{old}, []seal{old, {17150, 16, 4}}, 100, false},
		"resting, and a moment late with a seal":       {[]seal{old}, []seal{old, {17150, 16, 4}}, 0, false},
		"paused, and level":                            {[]seal{old}, []seal{old}, 2400, false},
		"cut off for 3 s":                              {[]seal{{14000, 15, 3}}, []seal{{14000, 15, 3}, {14100, 16, 5}}, 0, false},
		"cut off for 6 s, and lacking no entry":        {[]seal{old}, []seal{old, {12866, 16, 3}}, 2400, false},
		"many rounds behind, and lacking no entry":     {[]seal{old}, []seal{old, {17000, 40, 3}}, 0, false},
		"many rounds behind, and lacking an entry":     {[]seal{{16000, 15, 3}}, []seal{{16000, 15, 3}, {17000, 40, 9}}, 0, true},
		"getting seals, and lacking an entry for long": {[]seal{old, {17000, 16, 3}}, []seal{old, {12000, 20, 5}}, 0, true},
	} {
		j := trial(deed(record.Pause, 14400-h.pausedMs), deed(record.Wake, 14400))
		j.sizes, j.rounds = map[int]tide{}, map[int]tide{}
		for p, seals := range map[int][]seal{0: h.own, anyone: h.others} {
			for _, s := range seals {
				j.sizes[p], j.rounds[p] = j.sizes[p].raised(s.at, s.size), j.rounds[p].raised(s.at, s.round)
			}
		}
		if j.mayBeUnready(&event{From: 17160, At: 17161}) != h.isTrue {
			t.Errorf("%s: the refusal should be judged %v", name, h.isTrue)
		}
	}
}

func TestARestAloneExcusesNoRefusal(t *testing.T) {
	request := &event{From: 30000, At: 33000}
	if !trial(timelyStage).isCalm(request) {
		t.Error("nothing was amiss")
	}
	if trial(timelyStage, weatherAt(25000, record.Weather{Cut: true})).isCalm(request) {
		t.Error("there was a cut")
	}
}

// Node 0 last had a seal at 10 s. The others show a newer one, with an entry, 0.4 s before it refuses.
func TestANodeThatHasLongHeldAReadingWasNotResting(t *testing.T) {
	mayRefuse := func(number uint64, saidWaitingAt float64) bool {
		j, waiting := trial(), &record.Answer{Outcomes: []record.Outcome{{State: "waiting"}}}
		j.sizes = map[int]tide{0: {{10000, 83}}, anyone: {{10000, 83}, {16760, 93}}}
		j.rounds = map[int]tide{0: {{10000, 148}}, anyone: {{10000, 148}, {16760, 163}}}
		j.waiting = map[int][]*event{0: {{From: saidWaitingAt, At: saidWaitingAt, Sent: []proof.Entry{unsigned(number)}, Answer: waiting}}}
		return j.mayBeUnready(&event{From: 17160, At: 17161})
	}
	for at, isTrue := range map[float64]bool{11000: true, 9000: false, 13000: false} {
		if mayRefuse(1, at) != isTrue {
			t.Errorf("after `waiting` at %.0f ms, the refusal should be judged %v", at, isTrue)
		}
		if mayRefuse(2, at) {
			t.Error("a reading that waits behind a hole ends no rest")
		}
	}
}

// Node 0 has kept level, and is asked at 20 s.
func TestOnlyAFaultThatCanHoldUpAQuorumIsCauseForDoubt(t *testing.T) {
	for _, h := range []struct {
		event
		isCause bool
	}{
		{deed(record.Kill, 19500), true},
		{deed(record.Wake, 19500), false},
		{deed(record.Start, 19500), false},
		{weatherAt(19500, record.Weather{Loss: 60}), true},
		{weatherAt(19500, record.Weather{}), false},
		{stageAt(19500, record.Stage{Expects: record.Free, Ailing: true}), true},
		{stageAt(19500, record.Stage{Expects: record.Free}), false},
	} {
		h.Process = 1
		j := trial(h.event)
		if j.rounds = steadyRounds; j.mayBeOld(&event{From: 20000, At: 20100}) != h.isCause {
			t.Errorf("%s: doubt should be %v", h.Kind, h.isCause)
		}
	}
}

// The first line says overloaded after a second, of a reading that is in the log. The wait is 10 s.
func TestTheSearchForAnOldReceiptMustGoOnAfterTheFirstLine(t *testing.T) {
	for endsAt, isBroken := range map[float64]bool{11100: true, 15000: false} {
		line := event{Path: "/v1/entries", From: 10000, At: 11050, WaitMs: 10000, Line: 1, Code: 200, Sent: []proof.Entry{unsigned(1)}}
		end := line
		line.Answer = &record.Answer{Outcomes: []record.Outcome{{State: "refused", Reason: "overloaded", Retry: true}}}
		end.Line, end.Code, end.At = -1, 0, endsAt
		j := trial(line, end)
		j.log, j.bySensor, j.sizes = line.Sent, map[int][]int64{0: {0}}, map[int]tide{0: {{5000, 1}}}
		j.checkAnswers()
		if j.checkLines(); j.isBroken(TrueExcuses) != isBroken {
			t.Errorf("an end at %.0f ms: a breach should be %v", endsAt, isBroken)
		}
	}
}

func TestAConnectedNodeMustGetLevel(t *testing.T) {
	refusal := func(at float64) event {
		return event{Path: "/v1/log", From: at, At: at, Answer: &record.Answer{Error: "it is catching up"}}
	}
	for name, h := range map[string]struct {
		between  event
		isBroken bool
	}{
		"far away":  {weatherAt(30000, record.Weather{Far: []int{0}}), true},
		"deaf":      {weatherAt(30000, record.Weather{Deaf: []int{0}}), false},
		"restarted": {deed(record.Start, 30000), false},
		"served":    {event{Path: "/v1/log", Answer: &record.Answer{Seal: new(proof.Seal)}}, false},
	} {
		j := trial(timelyStage, refusal(16000), h.between, refusal(50000))
		if j.checkGettingLevel(); j.isBroken(GetsLevel) != h.isBroken {
			t.Errorf("%s: a breach should be %v", name, h.isBroken)
		}
	}
}

// Node 0 has kept level, and is asked for a last entry at 20 s. The weather has been the same for 10 s.
func TestLossExcusesOnlyAFewSlowLasts(t *testing.T) {
	for _, h := range []struct {
		loss, slow int // of 100 requests
		tookMs     float64
		isBroken   bool
	}{{0, 1, 2526, true}, {20, 1, 2526, false}, {20, 5, 3500, false}, {20, 1, 3600, true}, {20, 6, 2526, true}, {60, 1, 3700, true}} {
		j := trial(weatherAt(10000, record.Weather{Loss: h.loss}))
		j.rounds = steadyRounds
		for i := range 100 {
			e := &event{From: 20000, At: 20000 + kit.If(i < h.slow, h.tookMs, 100)}
			j.expectInTime(CoapInTime, e, e.At, j.lastLimitMs(e), "answered")
		}
		if j.checkSlowLasts(); j.isBroken(CoapInTime) != h.isBroken {
			t.Errorf("%+v is misjudged", h)
		}
	}
}

// Old receipts are asked for at 11 s. The stage ends at 17 s, and the next new seal comes at 19 s.
func TestOldReceiptsWaitOnlyForAQuorumThatCanRead(t *testing.T) {
	for stage, from := range map[record.Stage]float64{{Ailing: true, Unreadable: true}: 19000, {Ailing: true}: 11000, {}: 11000} {
		j := trial(stageAt(10000, stage), stageAt(17000, record.Stage{}))
		if j.rounds = (map[int]tide{anyone: {{12000, 5}, {19000, 6}}}); j.owedFrom(11000) != from {
			t.Errorf("%+v: the clock should start at %.0f ms", stage, from)
		}
	}
}

// Two nodes of four are down from 20 to 30 s.
func TestPromisesAreDerivedFromTheFaults(t *testing.T) {
	at := func(kind record.Kind, ms float64, node int) event {
		return event{Kind: kind, From: ms, At: ms, Process: node}
	}
	j := trial(at(record.Start, 400, 1), at(record.Start, 400, 2), at(record.Start, 400, 3), stageAt(1000, record.Stage{Expects: record.Derived}),
		at(record.Kill, 10000, 1), at(record.Pause, 20000, 2), at(record.Wake, 30000, 2))
	var starts []float64
	var promises []record.Expectation
	for _, p := range j.periods {
		starts, promises = append(starts, p.from), append(promises, p.Expects)
	}
	if !slices.Equal(starts, []float64{1000, 17000, 20000, 30000, 35000}) ||
		!slices.Equal(promises, []record.Expectation{record.Timely, record.Free, record.Outage, record.Resumes, record.Timely}) {
		t.Error(starts, promises)
	}
}

// The new follower took over when the log had 500 entries.
func TestOnlyAnEarlierFollowersDocumentsMayBeLeftOpen(t *testing.T) {
	alert := func(index int64, rule string) event { return event{Kind: record.Alert, Text: rule, Value: index} }
	j := trial(event{Kind: record.Launched, Text: "follower", At: 4000},
		alert(10, "storm"), alert(20, "r0"), alert(600, "storm"), alert(30, "drizzle"), alert(40, "ford"))
	j.Upgrade, j.sizes = true, map[int]tide{anyone: {{8000, 500}}}
	codes := func(name string) []int {
		return j.exitCodes(&event{Kind: record.Checked, Text: "verify tidewatch-0-" + name + ".xml"})
	}
	for name, wanted := range map[string][]int{"10-storm": {0, 3}, "20-r0": {0, 3}, "600-storm": {0}, "30-drizzle": {3}, "40-ford": {0, 3}} {
		if !slices.Equal(codes(name), wanted) {
			t.Errorf("%s may end with %v", name, codes(name))
		}
	}
	if j.Upgrade = false; !slices.Equal(codes("10-storm"), []int{0}) {
		t.Error("without an upgrade there is no excuse")
	}
}
