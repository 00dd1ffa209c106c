// Package check holds a record against the promises of docs/promises.md. It trusts the roster and nothing else.
package check

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// Promise is named as in docs/promises.md.
type Promise string

const (
	Certified   Promise = "certified"
	Durable     Promise = "durable"
	ReachesAll  Promise = "reaches-all"
	OneOrder    Promise = "one-order"
	OnePayload  Promise = "one-payload"
	SensorOrder Promise = "sensor-order"
	NoForgery   Promise = "no-forgery"
	NeedsQuorum Promise = "needs-quorum"
	CatchesUp   Promise = "catches-up"
	Fenced      Promise = "fenced"
	NeverBack   Promise = "never-back"
	Drains      Promise = "drains"
	Idempotent  Promise = "idempotent"
	TrueAnswers Promise = "true-answers"
	TrueLists   Promise = "true-lists"
	StopsClean  Promise = "stops-clean"
	Bounded     Promise = "bounded"
	GaugeKeeps  Promise = "gauge-keeps"
	FollowsAll  Promise = "follows-all"
	SaysStale   Promise = "says-stale"
	SaysUnwell  Promise = "says-unwell"
	SaysLag     Promise = "says-lag"
	TellsOnce   Promise = "tells-once"
	SealSynced  Promise = "seal-synced"
	EchoSynced  Promise = "echo-synced"
	Timely      Promise = "timely"
	Resumes     Promise = "resumes"
	Recovers    Promise = "recovers"
)

// Promises are all that are checked, in the order of the report.
var Promises = []Promise{
	Certified, Durable, ReachesAll, OneOrder, OnePayload, SensorOrder, NoForgery, NeedsQuorum, CatchesUp, Fenced,
	NeverBack, Drains, Idempotent, TrueAnswers, TrueLists, StopsClean, Bounded, GaugeKeeps, FollowsAll, SaysStale,
	SaysUnwell, SaysLag, TellsOnce, SealSynced, EchoSynced, Timely, Resumes, Recovers,
}

// Timed says whether a slow machine alone can break the promise.
func (p Promise) Timed() bool {
	return p == SaysStale || p == SaysUnwell || p == Timely || p == Resumes || p == Recovers
}

// Verdict is what a record shows of one promise.
type Verdict struct {
	Cases, Broken int
	Examples      []string // the first few that broke it
	Figures       []string
}

// Report has a verdict for each promise.
type Report map[Promise]*Verdict

// Checker remembers the signatures that it has verified, so that doctored copies of a record are quick to check.
type Checker struct {
	roster    *proof.Roster
	certifies func(proof.Seal) bool
	authentic func(proof.Entry) bool
}

// New takes the roster from the record.
func New(events []record.Event) (*Checker, error) {
	at := slices.IndexFunc(events, func(e record.Event) bool { return e.Kind == record.Roster })
	if at < 0 {
		return nil, errors.New("the record holds no roster")
	}
	roster, err := proof.ParseRoster(events[at].Text)
	if err != nil {
		return nil, err
	}
	return &Checker{roster, remember(roster.Certifies), remember(roster.Authentic)}, nil
}

// Check judges events that are in the order in which they began.
func (c *Checker) Check(events []record.Event) Report {
	t := &trial{Checker: c, events: events, report: Report{}}
	for _, promise := range Promises {
		t.report[promise] = new(Verdict)
	}
	t.quiet = slices.ContainsFunc(events, func(e record.Event) bool { return e.Kind == record.Quiet })
	t.readAnswers()
	t.readFinalLogs()
	for _, check := range []func(){
		t.checkDurable, t.checkOneOrder, t.checkOnePayload, t.checkSensorOrder, t.checkNoForgery, t.checkConsistency,
		t.checkFreshness, t.checkGauges, t.checkOutages, t.checkTimes, t.checkProcesses, t.checkSpool, t.checkExports,
		t.checkStaleness, t.checkLists, t.checkAsking, t.checkFences, t.checkReadiness, t.checkLines, t.checkSyncs,
		t.checkBacklogs,
	} {
		check()
	}
	return t.report
}

// trial is one check of one record.
type trial struct {
	*Checker
	events  []record.Event
	quiet   bool // whether the valley was left to rest
	answers []*answer
	logs    [][]proof.Entry // each node's, at the end
	log     []proof.Entry   // the longest of them
	tree    proof.Tree
	saves   map[proof.Entry]int64 // when each honest reading's gauge had its receipt; `never` if it had none

	lock   sync.Mutex
	report Report
}

// expect counts one case of a promise. The event says where to look if it is broken.
func (t *trial) expect(promise Promise, holds bool, where *record.Event, otherwise string, values ...any) bool {
	t.lock.Lock()
	defer t.lock.Unlock()
	verdict := t.report[promise]
	if verdict.Cases++; holds {
		return true
	}
	if verdict.Broken++; verdict.Broken <= 3 {
		example := fmt.Sprintf(otherwise, values...)
		if where != nil {
			example += fmt.Sprintf(" (%s at %d, node %d, %s)", where.Kind, where.At, where.Node, where.Path)
		}
		verdict.Examples = append(verdict.Examples, example)
	}
	return false
}

func (t *trial) figure(promise Promise, format string, values ...any) {
	t.report[promise].Figures = append(t.report[promise].Figures, fmt.Sprintf(format, values...))
}

func remember[K comparable](verify func(K) bool) func(K) bool {
	var known sync.Map
	return func(key K) bool {
		result, found := known.Load(key)
		if !found {
			result, _ = known.LoadOrStore(key, sync.OnceValue(func() bool { return verify(key) }))
		}
		return result.(func() bool)()
	}
}

func inParallel(count int, act func(int)) {
	var all sync.WaitGroup
	workers := min(runtime.GOMAXPROCS(0), 8)
	for worker := range workers {
		all.Go(func() {
			for i := worker * count / workers; i < (worker+1)*count/workers; i++ {
				act(i)
			}
		})
	}
	all.Wait()
}
