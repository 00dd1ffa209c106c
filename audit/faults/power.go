package faults

import (
	"fmt"
	"time"

	"tidewatch/audit/record"
	"tidewatch/audit/volatile"
)

const forEver = time.Hour

// UseVolatileDisks makes every kill a power cut, and has Run take the stages that test the syncs.
func (v *Valley) UseVolatileDisks() {
	v.configure(`s/^data = .*/data = "mounted"/`, v.all()...)
	for node := range v.nodes {
		v.command("mkdir", "-p", v.path(node, "data"))
		v.disks = append(v.disks, volatile.New(v.path(node, "data"), node, v.record))
	}
}

// slow delays the syncs of the files that the pattern names.
func (v *Valley) slow(pattern string, delay time.Duration, nodes ...int) {
	for _, node := range nodes {
		v.disks[node].Slow(pattern, delay)
	}
	note := record.Slow
	if delay == forEver {
		note = record.Hang
	}
	v.record.Note(note, fmt.Sprint(pattern, " ", delay), nodes...)
}

func (v *Valley) quicken(nodes ...int) {
	v.record.Note(record.Quick, "", nodes...)
	for _, node := range nodes {
		v.disks[node].Slow("", 0)
	}
}

func (r run) powerStages() []stage {
	return []stage{
		{"calm", r.serve},
		{"the way out of lost journals", r.wayOut},
		{"authors' disks slow", r.authorsSlow},
		{"the quorum needs slow disks", r.slowNeeded},
		{"disks hang, and lose power", r.disksHang},
		{"needed after a fetch", func() { r.neededAfterFetch(func(...int) {}) }},
		{"needed after an empty disk", func() { r.neededAfterFetch(r.empty) }},
		{"power cuts in a row", r.powerCuts},
		{"a long outage", r.longOutage},
		{"old disks", r.oldDisks},
		{"the ignorant wake first", r.ignorantFirst},
		{"return to a quiet valley", r.quietReturn},
	}
}

// authorsSlow leaves a quorum of quick disks, so readings must stay timely.
func (r run) authorsSlow() {
	victims := r.victims(r.spare)
	r.slow("*", 800*time.Millisecond, victims...)
	r.serve()
	r.kill(victims...)
	r.quicken(victims...)
	r.start(victims...)
}

// slowNeeded puts a slow disk in every quorum, and then slows all. A vote that did not wait would be well ahead of its sync.
func (r run) slowNeeded() {
	victims := r.victims(r.spare + 1)
	absent := victims[1:]
	r.kill(absent...)
	r.slow("*", 150*time.Millisecond, victims[0])
	r.serve()
	r.start(absent...)
	r.slow("*", 100*time.Millisecond, r.all()...)
	r.serve()
	r.quicken(r.all()...)
	r.serveAfterOutage()
}

// disksHang leaves too few disks that can sync. All then lose power, and a bare quorum starts with those that hung.
func (r run) disksHang() {
	victims := r.victims(r.spare + 1)
	late := r.others(victims)[:r.spare]
	r.slow("*", forEver, victims...)
	time.Sleep(max(r.hold, 4*time.Second))
	r.kill(r.all()...)
	r.quicken(victims...)
	r.start(r.others(late)...)
	r.serveAfterOutage()
	r.start(late...)
}

// neededAfterFetch has nodes fetch the log while their checkpoints are slow, and takes others away as soon as they have
// rejoined. The power fails when they have helped to save something, and they must then do without those others again.
func (r run) neededAfterFetch(prepare func(...int)) {
	victims := r.victims(r.faults + r.spare)
	laggards, leavers := victims[:r.faults], victims[r.faults:]
	r.kill(laggards...)
	prepare(laggards...)
	r.serve()
	r.slow("[cl]*", 500*time.Millisecond, laggards...) // the checkpoints and the log, but not the journal
	r.start(laggards...)
	r.awaitHealth()
	for _, node := range laggards {
		r.await("a lost journal to be sound again", func() bool { return !r.status(node).Protocol.JournalLost })
	}
	r.record.Note(record.Sound, "", laggards...)
	r.kill(leavers...)
	r.awaitNewSeals()
	r.kill(r.all()...)
	r.quicken(laggards...)
	r.start(r.others(leavers)...)
	r.serveAfterOutage()
	r.start(leavers...)
}

// powerCuts strikes while syncs are under way, and wakes another quorum each time. Before every other cut the processes
// crash and start again, so that they find writes which are not synced yet.
func (r run) powerCuts() {
	r.slow("*", 30*time.Millisecond, r.all()...)
	for cut := range 8 {
		r.awaitNewSeals()
		time.Sleep(time.Duration(r.random.IntN(1500)) * time.Millisecond)
		if cut%2 == 1 {
			r.crash(r.all()...)
			r.start(r.all()...)
			time.Sleep(time.Duration(r.random.IntN(1000)) * time.Millisecond)
		}
		r.kill(r.all()...)
		r.start(r.random.Perm(len(r.nodes))[r.spare:]...)
	}
	r.quicken(r.all()...)
	r.serveAfterOutage()
	for node, process := range r.nodes {
		if process == nil {
			r.start(node)
		}
	}
}

// awaitNewSeals waits until the log has grown three times, which is more than the seals that were under way.
func (r run) awaitNewSeals() {
	for range 3 {
		before := r.load.Size()
		r.await("the log to grow", func() bool { return r.load.Size() > before })
	}
}
