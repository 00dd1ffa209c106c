package plans

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"tidewatch/audit/clients"
	"tidewatch/audit/fronts"
	"tidewatch/audit/kit"
	"tidewatch/audit/programs"
	"tidewatch/audit/record"
	"tidewatch/audit/valley"
)

const (
	free, timely, outage, resumes = record.Free, record.Timely, record.Outage, record.Resumes
	empty, old, rotten            = record.Empty, record.Old, record.Rotten
)

type weather = record.Weather

var fair, lossy = weather{}, weather{Loss: 20}

func nothing() {}

// Run is one valley on its way through a plan.
type Run struct {
	*valley.Valley
	Spells int // how often the plans that draw their faults do so
	HoldMs int // how long each fault lasts, in the stages whose promises are derived

	load     *clients.Clients
	programs *programs.Programs
	fronts   *fronts.Fronts
	south    *fronts.Archive
	all      []int
	f, spare int         // how many nodes may be faulty, and how many absent
	isStuck  atomic.Bool // a node did not mend, so more faults could add up past f
}

// Through takes the valley through the plan, and ends with every node's whole log.
func (r *Run) Through(plan Plan) {
	r.all, r.f, r.spare = r.Nodes(), r.Faults(), r.Size-r.Quorum()
	r.load = clients.New(r.Setup, r.Valley, r.Roster.Network, r.Keys, r.Record)
	r.programs = &programs.Programs{Clients: r.load, Site: r.Site}
	go r.WatchMachine()
	r.Start(r.all...)
	r.mended()
	r.fronts = fronts.Start(r.Valley, r.load.Transport(9050))
	if r.load.Start(); r.Load != record.Resting {
		r.programs.Start()
	}
	var steps sync.WaitGroup
	steps.Go(func() { plan.steps(r) })
	steps.Wait()

	r.announce("drain", record.Stage{Expects: free})
	if r.load.StopLoading(); !r.Forks {
		r.load.Drain()
	}
	kit.Sleep(3000)
	r.programs.Finish()
	if r.Twins() != nil && !r.Forks {
		r.endTwins()
	}
	r.tryTools()
	r.Record.End()
	// The shorter of two logs would be chased for hours, since each question about its end adds a mark to it.
	size := kit.If(r.Forks, 0, r.load.Shown())
	kit.Each(r.Correct(), func(p int) { r.load.ReadWhole(p, size, r.mendingMs(p)) })
	r.Close()
}

func (r *Run) tryTools() {
	var ids []int
	processes := r.some(3, kit.Without(r.Correct(), r.Fronted()...))
	for _, p := range processes {
		ids = append(ids, r.Seat(p))
	}
	r.programs.AuditAndVerify(r.Fate, ids, processes[0])
}

// endTwins first asks every correct node for its log, so that the twins' end cannot excuse one that they have kept behind.
func (r *Run) endTwins() {
	kit.Each(r.Correct(), func(p int) {
		if !kit.Await(r.mendingMs(p), 100, func() bool { _, code := r.load.Ask(p, record.Page, record.BesideTwins); return code == 200 }) {
			r.Note(record.Stuck, "a log while the twins run", p)
		}
	})
	r.Record.Add(record.Event{Kind: record.TwinsEnd})
	r.Kill(r.Twins()...)
	kit.Sleep(5000)
}

// mendingMs is how long a node may take over one page of its log.
func (r *Run) mendingMs(p int) int { return r.Patience(kit.If(r.IsDamaged(p), 10_000, 3000)) }

func (r *Run) announce(name string, stage record.Stage) {
	fmt.Fprintln(os.Stderr, "stage:", name)
	r.Record.Add(record.Event{Kind: record.NewStage, Text: name, Stage: &stage})
	r.load.Scatter()
}

// begin starts a stage, or ends the plan if the valley is stuck.
func (r *Run) begin(name string, stage record.Stage) {
	if r.isStuck.Load() {
		runtime.Goexit()
	}
	r.announce(name, stage)
}

// stage makes a fault, and leaves it for some time.
func (r *Run) stage(name string, expects record.Expectation, ms int, fault func()) {
	r.begin(name, record.Stage{Expects: expects})
	fault()
	kit.Sleep(ms)
}

// act is a stage that ends in health, and whose promises the judge derives.
func (r *Run) act(name string, fault func()) {
	r.stage(name, record.Derived, 0, fault)
	r.mended()
}

// await waits for something that a process must do in the end.
func (r *Run) await(p int, what string, pauseMs int, holds func() bool) {
	r.awaitFor(30_000, p, what, pauseMs, holds)
}

func (r *Run) awaitFor(limitMs, p int, what string, pauseMs int, holds func() bool) {
	if !kit.Await(r.Patience(limitMs), pauseMs, func() bool { return r.isStuck.Load() || holds() }) {
		r.isStuck.Store(true)
		r.Note(record.Stuck, what+"; it says: "+r.load.Status(p).Summary, p)
	}
}

// mended waits until every correct node is healthy with a sound journal, so that faults never add up past f.
func (r *Run) mended() { r.healthy(r.Correct()...) }

func (r *Run) healthy(processes ...int) {
	kit.Each(processes, func(p int) {
		r.await(p, "health", 100, func() bool {
			status := r.load.Status(p)
			return status.Condition == "healthy" && !status.Protocol.JournalLost
		})
	})
}

// serving waits until the nodes answer from their logs, and calls no round.
func (r *Run) serving(nodes ...int) {
	for _, node := range nodes {
		r.await(node, "a page", 10, func() bool { return r.load.Peek(node).Seal != nil })
	}
}

func (r *Run) ready(nodes ...int) {
	for _, node := range nodes {
		r.await(node, "/readyz", 20, func() bool { return r.load.IsReady(node) })
	}
}

// victims are neither twins nor spared. The present authors come first, since their loss hurts most.
func (r *Run) victims(count int, spared ...int) (picked []int) {
	others := kit.Without(r.Fate.Perm(r.Size), append(r.Twins(), spared...)...)
	for _, author := range r.load.Status(others[0]).Protocol.Authors {
		if author != nil && slices.Contains(others, *author) && !slices.Contains(picked, *author) {
			picked = append(picked, *author)
		}
	}
	return slices.Clip(append(picked, kit.Without(others, picked...)...)[:min(count, len(others))])
}

func (r *Run) some(count int, from []int) []int {
	from = slices.Clone(from)
	r.Fate.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
	return slices.Clip(from[:min(count, len(from))])
}

func (r *Run) others(nodes ...int) []int { return kit.Without(r.all, nodes...) }
func (r *Run) below(limit int) int       { return r.Fate.IntN(limit) }
func (r *Run) oneOf(values ...int) int   { return kit.Pick(r.Fate, values...) }

// strike pauses the present authors, and then wakes them and pauses their successors.
func (r *Run) strike(count, times, ms int) {
	var paused []int
	for range times {
		paused = r.victims(count, paused...)
		r.Pause(paused...)
		kit.Sleep(ms)
		r.Wake(paused...)
	}
}

// blackout kills all, kills them again so many times in recovery, and then starts all but those that stay away.
func (r *Run) blackout(name string, w weather, again int, away ...int) {
	running := r.Running()
	r.Kill(running...)
	r.stage(name+": all killed", outage, 2000, func() { r.SetWeather(w) })
	r.stage(name+": again in recovery", free, 0, func() {
		for range again {
			r.Start(running...)
			kit.Sleep(r.oneOf(30+r.below(100), 100+r.below(900), 1900+r.below(500)))
			r.Kill(running...)
		}
	})
	r.stage(name+": started", resumes, 5000, func() { r.Start(kit.Without(running, away...)...) })
	r.stage(name+": after", timely, 5000, nothing)
	r.stage(name+": all back", timely, 500, func() { r.Start(running...); r.mended() })
}
