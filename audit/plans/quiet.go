package plans

import (
	"sync"
	"time"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

const (
	// stillnessMs is twice the time between the rounds that a follower or a fenced node calls.
	stillnessMs = 3000
	// fencePassesMs is twice what docs/protocol.md gives a resting valley to pass a node's fence.
	fencePassesMs = 10000
	// unwatchedMs is longer than a node may take to see an outage by its heartbeat alone.
	unwatchedMs = 28000
)

// quiet strikes a valley that rests. Asking for a node's status calls a round, so each does that only to choose its
// victims, before the rest. Readings come one at a time, so the slowest of a stage is its p99.
func (r *Run) quiet() {
	r.act("one reading from rest", func() { r.rest(); r.reportAfterRest(0) })
	r.act("all gauges at once, from rest", func() { r.rest(); r.load.Burst() })
	r.act("authors killed at rest", func() { r.awayAtRest(r.Kill, r.startReady) })
	r.act("authors paused at rest", func() { r.awayAtRest(r.Pause, r.Wake) })
	r.act("authors cut off at rest", func() { r.awayAtRest(r.cut, func(...int) { r.SetWeather(fair) }) })
	r.act("bare quorum at rest, 20% loss", r.lossAtRest)
	r.act("needed just after a restart", r.neededAtRest)
	r.act("old disks at rest", r.oldDisksAtRest)
	r.act("empty disks at rest", r.emptyDisksAtRest)
	r.act("the ignorant wake first at rest", r.ignorantAtRest)
	r.act("blackout at rest", r.blackoutAtRest)
	r.act("no side has a quorum at rest", r.splitAtRest)
}

// awayAtRest has one reading find the authors gone, and hands the next to one of them as soon as it is back.
func (r *Run) awayAtRest(leave, comeBack func(...int)) {
	victims := r.victimsAtRest(r.spare)
	leave(victims...)
	r.load.LoneAmongForgeries(r.others(victims...)[0])
	r.rest()
	comeBack(victims...)
	r.load.LoneAmongForgeries(victims[0])
}

func (r *Run) lossAtRest() {
	victims := r.victimsAtRest(r.spare)
	r.SetWeather(lossy)
	r.Kill(victims...)
	for _, node := range r.others(victims...) {
		r.reportAfterRest(node)
	}
	r.startReady(victims...)
	r.SetWeather(fair)
}

// neededAtRest needs the votes of nodes that may still be behind their fences, as in a hasty rolling restart.
func (r *Run) neededAtRest() {
	victims := r.victimsAtRest(2 * r.spare)
	leavers, restarted := victims[:r.spare], victims[r.spare:]
	r.Kill(restarted...)
	r.startReady(restarted...)
	r.Kill(leavers...)
	r.load.LoneAmongForgeries(restarted[0])
	r.startReady(leavers...)
}

func (r *Run) oldDisksAtRest() {
	victims := r.victimsAtRest(r.f)
	r.backUpAtRest(victims, victims[0])
	r.rest()
	r.Kill(victims...)
	r.Spoil(old, victims...)
	r.rejoinAtRest(victims)
}

func (r *Run) emptyDisksAtRest() {
	victims := r.victimsAtRest(r.f)
	r.Kill(victims...)
	r.Spoil(empty, victims...)
	r.rejoinAtRest(victims)
}

// rejoinAtRest saves a reading while the nodes are away, so that the seals of their fences' rounds can be judged. They
// must pass those fences with no reading to help, and are then needed for one.
func (r *Run) rejoinAtRest(nodes []int) {
	others := r.others(nodes...)
	r.load.LoneAmongForgeries(others[0])
	r.rest()
	r.startReady(nodes...)
	kit.Sleep(fencePassesMs)
	r.Note(record.Sound, "", nodes...)
	r.Kill(others[:r.spare]...)
	r.load.LoneAmongForgeries(nodes[0])
	r.startReady(others[:r.spare]...)
}

// ignorantAtRest is ignorantFirst, where all that the ignorant lack is one reading.
func (r *Run) ignorantAtRest() {
	ignorant := r.victimsAtRest(r.f + r.spare)
	rolledBack, absent, knowing := ignorant[:r.f], ignorant[r.f:], r.others(ignorant...)
	r.Kill(absent...)
	r.backUpAtRest(rolledBack, knowing[0])
	r.rest()
	r.Kill(r.all...)
	r.Spoil(old, rolledBack...)
	r.load.Balance(true)
	for _, nodes := range [][]int{ignorant, knowing[:1]} {
		r.Start(nodes...)
		kit.Sleep(r.HoldMs)
	}
	r.load.Balance(false)
	r.Start(knowing[1:]...)
	r.load.LoneAmongForgeries(absent[0])
	kit.Sleep(fencePassesMs)
	r.Note(record.Sound, "", rolledBack...)
}

// blackoutAtRest twice starts exactly a quorum: first with no reading to wake it, and then with one at once.
func (r *Run) blackoutAtRest() {
	late := r.victimsAtRest(r.spare)
	quorum := r.others(late...)
	r.Kill(r.all...)
	r.Start(quorum...)
	r.serving(quorum...)
	kit.Sleep(r.HoldMs)
	r.reportAfterRest(quorum[0])
	r.rest()
	r.Kill(quorum...)
	r.Start(r.others(quorum[:r.spare]...)...)
	r.load.LoneAmongForgeries(late[0])
	kit.Sleep(r.HoldMs)
	r.startReady(quorum[:r.spare]...)
}

// splitAtRest leaves the nodes to find out for themselves, and then asks whether they are ready. At last it tempts each side with a reading.
func (r *Run) splitAtRest() {
	side := r.victimsAtRest(r.Size / 2)
	r.cut(side...)
	kit.Sleep(unwatchedMs / 4)
	r.load.Balance(true)
	kit.Sleep(unwatchedMs * 3 / 4)
	r.load.Balance(false)
	var waiting sync.WaitGroup
	for _, node := range []int{side[0], r.others(side...)[0]} {
		waiting.Go(func() { r.load.LoneAmongForgeries(node) })
	}
	kit.Sleep(r.HoldMs)
	r.SetWeather(fair)
	r.load.LoneAmongForgeries(side[0])
	waiting.Wait()
	kit.Sleep(r.HoldMs)
	r.reportAfterRest(side[0])
	r.rest() // A reading is not timed if its quorum ends within 3 s.
}

// backUpAtRest copies the folders of running nodes, and then has one more reading saved.
func (r *Run) backUpAtRest(nodes []int, through int) {
	r.KeepOld(nodes...)
	r.load.LoneAmongForgeries(through)
}

func (r *Run) victimsAtRest(count int) []int {
	defer r.rest()
	return r.victims(count)
}

func (r *Run) reportAfterRest(node int) {
	r.rest()
	r.load.LoneAmongForgeries(node)
}

// rest waits until no client has seen a new seal for a while. A valley that never rests fails the run.
func (r *Run) rest() {
	round, since := r.load.Round(), time.Now()
	r.awaitFor(120_000, 0, "the valley to rest", 50, func() bool {
		if newest := r.load.Round(); newest != round {
			round, since = newest, time.Now()
		}
		return time.Since(since) > kit.Ms(stillnessMs)
	})
}

// startReady waits for the nodes by /readyz, which calls no round until the valley has rested for 4 s.
func (r *Run) startReady(nodes ...int) {
	r.Start(nodes...)
	r.ready(nodes...)
}
