package faults

import (
	"fmt"
	"net/http"
	"sync"
	"time"

	"tidewatch/audit/record"
)

const (
	// stillness is twice the time between the rounds that a follower or a fenced node calls.
	stillness = 3 * time.Second
	// fencePasses is twice what docs/protocol.md gives a resting valley to pass a node's fence.
	fencePasses = 10 * time.Second
	// unwatched is longer than a node may take to see an outage by its heartbeat alone.
	unwatched = 28 * time.Second
)

// quietStages strike a valley that rests. Asking for a node's status calls a round, so each does that only to choose its
// victims, before the rest. Readings come one at a time, so the slowest of a stage is its p99.
func (r run) quietStages() []stage {
	return []stage{
		{"one reading from rest", func() { r.rest(); r.reportAfterRest(0) }},
		{"all gauges at once, from rest", func() { r.rest(); r.load.ReportAll() }},
		{"authors killed at rest", func() { r.awayAtRest(r.kill, r.startReady) }},
		{"authors paused at rest", func() { r.awayAtRest(r.pause, r.resume) }},
		{"authors cut off at rest", func() { r.awayAtRest(r.cut, func(...int) { r.heal() }) }},
		{"bare quorum at rest, 20% loss", r.lossAtRest},
		{"needed just after a restart", r.neededAtRest},
		{"old disks at rest", r.oldDisksAtRest},
		{"empty disks at rest", r.emptyDisksAtRest},
		{"the ignorant wake first at rest", r.ignorantAtRest},
		{"blackout at rest", r.blackoutAtRest},
		{"no side has a quorum at rest", r.splitAtRest},
	}
}

// awayAtRest has one reading find the authors gone, and hands the next to one of them as soon as it is back.
func (r run) awayAtRest(leave, comeBack func(...int)) {
	victims := r.victimsAtRest(r.spare)
	leave(victims...)
	r.load.Report(r.others(victims)[0])
	r.rest()
	comeBack(victims...)
	r.load.Report(victims[0])
}

func (r run) lossAtRest() {
	victims := r.victimsAtRest(r.spare)
	r.lose(20)
	r.kill(victims...)
	for _, node := range r.others(victims) {
		r.reportAfterRest(node)
	}
	r.startReady(victims...)
	r.heal()
}

// neededAtRest needs the votes of nodes that may still be behind their fences, as in a hasty rolling restart.
func (r run) neededAtRest() {
	victims := r.victimsAtRest(2 * r.spare)
	leavers, restarted := victims[:r.spare], victims[r.spare:]
	r.kill(restarted...)
	r.startReady(restarted...)
	r.kill(leavers...)
	r.load.Report(restarted[0])
	r.startReady(leavers...)
}

func (r run) oldDisksAtRest() {
	victims := r.victimsAtRest(r.faults)
	r.backUpAtRest(victims, victims[0])
	r.rest()
	r.kill(victims...)
	r.putBack(record.Spoil, victims...)
	r.rejoinAtRest(victims)
}

func (r run) emptyDisksAtRest() {
	victims := r.victimsAtRest(r.faults)
	r.kill(victims...)
	r.empty(victims...)
	r.rejoinAtRest(victims)
}

// rejoinAtRest saves a reading while the nodes are away, so that the seals of their fences' rounds can be judged. They
// must pass those fences with no reading to help, and are then needed for one.
func (r run) rejoinAtRest(nodes []int) {
	others := r.others(nodes)
	r.load.Report(others[0])
	r.rest()
	r.startReady(nodes...)
	time.Sleep(fencePasses)
	r.record.Note(record.Sound, "", nodes...)
	r.kill(others[:r.spare]...)
	r.load.Report(nodes[0])
	r.startReady(others[:r.spare]...)
}

// ignorantAtRest is ignorantFirst, where all that the ignorant lack is one reading.
func (r run) ignorantAtRest() {
	ignorant := r.victimsAtRest(r.faults + r.spare)
	rolledBack, absent, knowing := ignorant[:r.faults], ignorant[r.faults:], r.others(ignorant)
	r.kill(absent...)
	r.backUpAtRest(rolledBack, knowing[0])
	r.rest()
	r.kill(r.all()...)
	r.putBack(record.Spoil, rolledBack...)
	for _, nodes := range [][]int{ignorant, knowing[:1]} {
		r.start(nodes...)
		time.Sleep(r.hold)
	}
	r.start(knowing[1:]...)
	r.load.Report(absent[0])
	time.Sleep(fencePasses)
	r.record.Note(record.Sound, "", rolledBack...)
}

// blackoutAtRest twice starts exactly a quorum: first with no reading to wake it, and then with one at once.
func (r run) blackoutAtRest() {
	late := r.victimsAtRest(r.spare)
	quorum := r.others(late)
	r.kill(r.all()...)
	r.startReady(quorum...)
	time.Sleep(r.hold)
	r.reportAfterRest(quorum[0])
	r.rest()
	r.kill(quorum...)
	r.start(r.others(quorum[:r.spare])...)
	r.load.Report(late[0])
	time.Sleep(r.hold)
	r.startReady(quorum[:r.spare]...)
}

// splitAtRest leaves the nodes to find out for themselves. It then tempts each side with a reading.
func (r run) splitAtRest() {
	side := r.victimsAtRest(len(r.nodes) / 2)
	r.cut(side...)
	time.Sleep(unwatched)
	var waiting sync.WaitGroup
	for _, node := range []int{side[0], r.others(side)[0]} {
		waiting.Go(func() { r.load.Report(node) })
	}
	time.Sleep(r.hold)
	r.heal()
	r.load.Report(side[0])
	waiting.Wait()
	time.Sleep(r.hold)
	r.reportAfterRest(side[0])
	r.rest() // A reading is not timed if its quorum ends within 3 s.
}

// backUpAtRest copies the folders of running nodes, and then has one more reading saved.
func (r run) backUpAtRest(nodes []int, through int) {
	r.pause(nodes...)
	r.copyAside(nodes...)
	r.resume(nodes...)
	r.load.Report(through)
}

func (r run) victimsAtRest(count int) []int {
	defer r.rest()
	return r.victims(count)
}

func (r run) reportAfterRest(node int) {
	r.rest()
	r.load.Report(node)
}

// rest waits until no client has seen a new seal for a while. A valley that never rests fails the run.
func (r run) rest() {
	round, since := r.load.Round(), time.Now()
	r.await("the valley to rest", func() bool {
		if newest := r.load.Round(); newest != round {
			round, since = newest, time.Now()
		}
		return time.Since(since) > stillness
	})
}

// startReady waits for the nodes by /readyz, which calls no round until the valley has rested for 4 s.
func (r run) startReady(nodes ...int) {
	r.start(nodes...)
	client := http.Client{Timeout: 2 * time.Second}
	for _, node := range nodes {
		r.await(fmt.Sprint("node ", node, " to be ready"), func() bool {
			response, err := client.Get(fmt.Sprintf("http://127.0.0.1:%d/readyz", firstPort+node))
			if err != nil {
				return false
			}
			response.Body.Close()
			return response.StatusCode == http.StatusOK
		})
	}
}
