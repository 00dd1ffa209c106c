// Package check holds a record against the promises of promises.md. It trusts the first roster and nothing else.
package check

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

type event = record.Event

// slackMs is how much later than promised an answer may come, for the scheduler and the audit itself.
const slackMs = 500

// anyone stands for all processes together.
const anyone = -1

var never = math.Inf(1)

// judge is one trial of one record.
type judge struct {
	*record.Setup
	roster *proof.Roster
	events []*event // copies, in which CoAP's replies and nested receipts are answers like any other
	began  float64
	finalLog
	timeline
	tides
	shares

	readings  []reading
	dropped   int64              // the most entries that any node has
	signedAt  map[string]float64 // of each honest payload
	outOfTime map[*event]bool    // answers that say `overloaded` for want of time
	slowLasts []bool             // of each request to /l under loss, whether it took longer than it may with no loss

	lock   sync.Mutex
	report Report
}

// Judge takes events in the order in which they ended.
func Judge(events []record.Event, roster *proof.Roster, setup *record.Setup) *Report {
	j := newJudge(events, roster, setup)
	j.readFinalLogs()
	inParallel(j.events, j.checkProofs)
	j.checkGrowth()
	j.readReadings()
	j.readFloors()
	j.readShares()
	for _, check := range []func(){
		j.checkEntries, j.checkMarks, j.checkLogTime, j.checkChanges, j.checkProcesses, j.checkFences, j.checkSyncs, j.checkAnswers, j.checkLines,
		j.checkSlowLasts, j.checkEchoes, j.checkSecondAnswers, j.checkHealth, j.checkGettingLevel, j.checkPeriods,
		j.checkOldReceipts, j.checkGauge, j.checkFollower, j.checkStaleness, j.checkGates, j.checkLoggers,
		j.checkSubscribers, j.checkTools, j.checkMistakes, j.checkOffice, j.checkUnsavedDocuments, j.checkRetention, j.checkDuty,
		j.checkFleet,
	} {
		check()
	}
	return &j.report
}

func newJudge(events []record.Event, roster *proof.Roster, setup *record.Setup) *judge {
	j := &judge{Setup: setup, roster: roster, report: Report{Verdicts: map[Check]Verdict{}, remarks: map[string]int{}}}
	events = slices.Clone(events)
	for i := range events {
		j.events = append(j.events, &events[i])
	}
	j.began, j.outOfTime = events[0].At, map[*event]bool{}
	j.readTimeline()
	return j
}

// Premises gives a record's setup and its newest roster, which must go on from its first.
func Premises(events []record.Event) (roster *proof.Roster, setup *record.Setup, _ error) {
	for _, e := range events {
		if e.Kind == record.Began {
			setup = e.Setup
		}
		if e.Kind != record.Roster {
			continue
		}
		next, err := proof.ParseRoster(e.Text)
		if err != nil {
			return nil, nil, err
		}
		if roster != nil && (next.Epoch < roster.Epoch || next.Editions[roster.Epoch-1].Hash != roster.Hash) {
			return nil, nil, errors.New("the record's rosters contradict each other")
		}
		roster = next
	}
	if roster == nil || setup == nil {
		return nil, nil, errors.New("the record lacks its setup or its roster")
	}
	return roster, setup, nil
}

// expect counts one case of a check. The event, which may be nil, says where to look if it is a breach.
func (j *judge) expect(check Check, holds bool, where *event, otherwise string, values ...any) bool {
	if j.Untimed && !check.IsTimeless() {
		return holds
	}
	j.lock.Lock()
	defer j.lock.Unlock()
	verdict := j.report.Verdicts[check]
	if verdict.Cases++; verdict.Cases == 1 {
		verdict.examples = map[string][]string{}
	}
	if !holds {
		verdict.Breaches++
		if len(verdict.examples[otherwise]) < 3 {
			verdict.examples[otherwise] = append(verdict.examples[otherwise], fmt.Sprintf(otherwise, values...)+j.place(where))
		}
	}
	j.report.Verdicts[check] = verdict
	return holds
}

func (j *judge) place(e *event) string {
	if e == nil {
		return ""
	}
	return fmt.Sprintf(" (%s %.60s, process %d, %.3f to %.3f s)", e.Kind, e.Path+e.Text, e.Process, j.seconds(e.From), j.seconds(e.At))
}

func (j *judge) seconds(at float64) float64 { return max(0, at-j.began) / 1000 }

func (j *judge) remark(format string, values ...any) {
	j.report.remarks[fmt.Sprintf(format, values...)]++
}

func (j *judge) figure(format string, values ...any) {
	j.report.figures = append(j.report.figures, fmt.Sprintf(format, values...))
}

// all gives the events of some kinds.
func (j *judge) all(kinds ...record.Kind) []*event {
	return kit.Filter(j.events, func(e *event) bool { return slices.Contains(kinds, e.Kind) })
}

func inParallel[T any](list []T, work func(T)) {
	kit.Each(slices.Collect(slices.Chunk(list, len(list)/16+1)), func(part []T) {
		for _, member := range part {
			work(member)
		}
	})
}
