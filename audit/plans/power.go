package plans

import (
	"time"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
	"tidewatch/audit/valley"
)

// power tests the syncs, on disks that can be slow and that lose unsynced writes at every kill.
func (r *Run) power() {
	r.act("calm", r.serve)
	r.act("the way out of lost journals", r.oneDiskLeft)
	r.act("authors' disks slow", r.authorsSlow)
	r.act("the quorum needs slow disks", r.slowNeeded)
	r.act("disks hang, and lose power", r.disksHang)
	r.act("needed after a fetch", func() { r.neededAfterFetch(false) })
	r.act("needed after an empty disk", func() { r.neededAfterFetch(true) })
	r.act("power cuts in a row", r.powerCuts)
	r.act("a long outage", r.longOutage)
	r.act("old disks", r.oldDisks)
	r.act("the ignorant wake first", r.ignorantFirst)
	r.act("return to a quiet valley", r.quietReturn)
}

// authorsSlow leaves a quorum of quick disks, so readings must stay timely.
func (r *Run) authorsSlow() {
	victims := r.victims(r.spare)
	r.Slow("*", 800*time.Millisecond, victims...)
	r.serve()
	r.Kill(victims...)
	r.Quicken(victims...)
	r.Start(victims...)
}

// slowNeeded puts a slow disk in every quorum, and then slows all. A vote that did not wait would be well ahead of its sync.
func (r *Run) slowNeeded() {
	victims := r.victims(r.spare + 1)
	absent := victims[1:]
	r.Kill(absent...)
	r.Slow("*", 150*time.Millisecond, victims[0])
	r.serve()
	r.Start(absent...)
	r.Slow("*", 100*time.Millisecond, r.all...)
	r.serve()
	r.Quicken(r.all...)
	r.serveAfterOutage()
}

// disksHang leaves too few disks that can sync. All then lose power, and a bare quorum starts with those that hung.
func (r *Run) disksHang() {
	victims := r.victims(r.spare + 1)
	late := r.others(victims...)[:r.spare]
	r.Slow("*", valley.ForEver, victims...)
	kit.Sleep(max(r.HoldMs, 4000))
	r.Kill(r.all...)
	r.Quicken(victims...)
	r.Start(r.others(late...)...)
	r.serveAfterOutage()
	r.Start(late...)
}

// neededAfterFetch has nodes fetch the log while their checkpoints are slow, and takes others away as soon as they have
// rejoined. The power fails when they have helped to save something, and they must then do without those others again.
func (r *Run) neededAfterFetch(areEmptied bool) {
	victims := r.victims(r.f + r.spare)
	laggards, leavers := victims[:r.f], victims[r.f:]
	r.Kill(laggards...)
	if areEmptied {
		r.Spoil(empty, laggards...)
	}
	r.serve()
	r.Slow("[cl]*", 500*time.Millisecond, laggards...) // the checkpoints and the log, but not the journal
	r.Start(laggards...)
	r.mended()
	r.Note(record.Sound, "", laggards...)
	r.Kill(leavers...)
	r.awaitNewSeals()
	r.Kill(r.all...)
	r.Quicken(laggards...)
	r.Start(r.others(leavers...)...)
	r.serveAfterOutage()
	r.Start(leavers...)
}

// powerCuts strikes while syncs are under way, and wakes another quorum each time. Before every other cut the processes
// crash and start again, so that they find writes which are not synced yet.
func (r *Run) powerCuts() {
	r.Slow("*", 30*time.Millisecond, r.all...)
	for cut := range 8 {
		r.awaitNewSeals()
		kit.Sleep(r.below(1500))
		if cut%2 == 1 {
			r.Crash(r.all...)
			r.Start(r.all...)
			kit.Sleep(r.below(1000))
		}
		r.Kill(r.all...)
		r.Start(r.Fate.Perm(r.Size)[r.spare:]...)
	}
	r.Quicken(r.all...)
	r.serveAfterOutage()
	r.Start(r.all...)
}

// awaitNewSeals waits until the log has grown three times, which is more than the seals that were under way.
func (r *Run) awaitNewSeals() {
	for range 3 {
		before := r.load.Shown()
		r.await(0, "the log to grow", 50, func() bool { return r.load.Shown() > before })
	}
}
