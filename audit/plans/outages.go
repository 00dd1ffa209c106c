package plans

import (
	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// outages has one kind of fault at a time, under the load of a whole valley.
func (r *Run) outages() {
	r.act("calm", r.serve)
	// This empties most disks, so it comes before the stages whose traces the final logs must show.
	r.act("the way out of lost journals", r.oneDiskLeft)
	r.act("authors killed", r.authorsKilled)
	r.act("authors paused", r.authorsPaused)
	r.act("authors cut off", func() { r.authorsCut(r.cut) })
	r.act("authors deaf", func() { r.authorsCut(r.deafen) })
	r.act("bare quorum, 20% loss", r.bareQuorum)
	r.act("no side has a quorum", r.split)
	r.act("blackout, and again in recovery", r.killAllThrice)
	r.act("a long outage", r.longOutage)
	r.act("old disks", r.oldDisks)
	r.act("empty disks", r.emptyDisks)
	r.act("damaged disks", r.damagedDisks)
	r.act("full disk", r.fullDisk)
	r.act("the ignorant wake first", r.ignorantFirst)
	r.act("too many journals lost", r.tooManyLost)
	r.act("a stranger hoards the API", r.hoarded)
	r.act("return to a quiet valley", r.quietReturn)
}

func (r *Run) authorsKilled() {
	victims := r.victims(r.spare)
	r.Kill(victims...)
	r.serve()
	r.Start(victims...)
}

func (r *Run) authorsPaused() {
	victims := r.victims(r.spare)
	r.Pause(victims...)
	r.serve()
	r.Wake(victims...)
}

func (r *Run) authorsCut(cut func(...int)) {
	cut(r.victims(r.spare)...)
	r.serve()
	r.SetWeather(fair)
}

func (r *Run) bareQuorum() {
	victims := r.victims(r.spare)
	r.SetWeather(lossy)
	r.Kill(victims...)
	r.serve()
	r.serve()
	r.Start(victims...)
	r.mended()
	r.SetWeather(fair)
}

func (r *Run) split() {
	r.cut(r.victims(r.Size / 2)...)
	kit.Sleep(r.HoldMs)
	r.SetWeather(fair)
	r.serveAfterOutage()
}

// killAllThrice kills all at once, twice more while they recover, and then starts exactly a quorum.
func (r *Run) killAllThrice() {
	late := r.victims(r.spare)
	r.Kill(r.all...)
	for range 2 {
		r.Start(r.all...)
		kit.Sleep(50 + r.below(2500))
		r.Kill(r.all...)
	}
	r.Start(r.others(late...)...)
	r.serveAfterOutage()
	r.Start(late...)
}

// longOutage builds up a backlog, and gives the valley two short lives, in which readings reach the log but their gauges
// do not hear of it. Exactly a quorum must then find those old receipts, and save the rest, under the usual load.
func (r *Run) longOutage() {
	r.Kill(r.all...)
	kit.Sleep(4 * r.HoldMs)
	for range 2 {
		r.Start(r.all...)
		r.awaitNewSeals()
		kit.Sleep(500)
		r.Kill(r.all...)
	}
	r.Start(r.all[r.spare:]...)
	kit.Sleep(4 * r.HoldMs)
	r.Start(r.all[:r.spare]...)
}

func (r *Run) oldDisks() {
	victims := r.victims(r.f)
	r.backUp(victims)
	r.Kill(victims...)
	r.Spoil(old, victims...)
	r.rejoin(victims)
}

func (r *Run) emptyDisks() {
	victims := r.victims(r.f)
	r.Kill(victims...)
	r.Spoil(empty, victims...)
	r.rejoin(victims)
}

// damagedDisks rots the log under a running node, then rots all files of a dead one, then cuts a third's in half.
func (r *Run) damagedDisks() {
	victims := r.victims(3)
	r.await(victims[0], "a log on disk", 50, func() bool { return r.HasLog(victims[0]) })
	r.Ruin(record.Rot, victims[0], "log-*", r.Speckle)
	for i, harm := range []func(string){r.Speckle, r.Halve} {
		victim := victims[1+i]
		r.Kill(victim)
		r.Ruin(record.Spoil, victim, "*", harm)
		r.rejoin([]int{victim})
	}
}

func (r *Run) fullDisk() {
	victim, makeRoom := r.Cramped(), r.Fill()
	r.await(victim, "its stop on a full disk", 50, func() bool { return !r.IsRunning(victim) })
	makeRoom()
	r.Start(victim)
}

// ignorantFirst saves readings on a bare quorum, and rolls back f of it. Those and the absent are started alone, then
// with one node that knows: a quorum in which all but one have never heard of the newest readings.
func (r *Run) ignorantFirst() {
	ignorant := r.victims(r.f + r.spare)
	rolledBack, absent, knowing := ignorant[:r.f], ignorant[r.f:], r.others(ignorant...)
	r.Kill(absent...)
	r.backUp(rolledBack)
	r.Kill(r.all...)
	r.Spoil(old, rolledBack...)
	for _, nodes := range [][]int{ignorant, knowing[:1]} {
		r.Start(nodes...)
		kit.Sleep(r.HoldMs)
	}
	r.Start(knowing[1:]...)
	r.serveAfterOutage()
	r.mended()
	r.Note(record.Sound, "", rolledBack...)
}

// tooManyLost must stop the valley. As the emptied nodes cannot have voted, their true folders may then go back.
func (r *Run) tooManyLost() {
	victims := r.victims(r.spare + 1)
	r.Kill(victims...)
	r.KeepOld(victims...)
	r.Spoil(empty, victims...)
	r.Start(victims...)
	kit.Sleep(max(r.HoldMs, 4000))
	r.Kill(victims...)
	r.Spoil(old, victims...)
	r.Note(record.Sound, "", victims...)
	r.Start(victims...)
	r.serveAfterOutage()
}

// oneDiskLeft leaves the newest readings on one disk alone, which may lack their seal. Those with old or empty disks wake
// first, and must not take each other's word. Then it follows docs/restoring.md.
func (r *Run) oneDiskLeft() {
	absent, keeper, lost := r.all[:r.spare], r.all[r.spare], r.all[r.spare+1:]
	r.Kill(absent...)
	r.serve()
	r.deafen(keeper)
	r.Kill(r.all...)
	r.SetWeather(fair)
	r.Spoil(empty, lost...)
	for _, nodes := range [][]int{r.others(keeper), {keeper}} {
		r.Start(nodes...)
		kit.Sleep(r.HoldMs / 2)
	}
	r.restoreFromDisks()
	r.serveAfterOutage()
}

func (r *Run) hoarded() {
	defer r.load.Hoard()()
	r.serve()
	r.serve()
}

// quietReturn brings nodes back when nobody signs any more, so that no new reading prompts them to catch up.
func (r *Run) quietReturn() {
	victims := r.victims(r.spare)
	r.Kill(victims...)
	r.serve()
	r.load.StopLoading()
	r.load.Drain()
	r.Start(victims...)
}

// backUp copies the folders of running nodes, and lets the valley move on from there.
func (r *Run) backUp(nodes []int) {
	r.KeepOld(nodes...)
	r.serve()
}

func (r *Run) rejoin(nodes []int) {
	r.Start(nodes...)
	r.mended()
	r.serve()
	r.Note(record.Sound, "", nodes...)
}

// serve holds things as they are, and then until more readings are saved.
func (r *Run) serve() {
	kit.Sleep(r.HoldMs)
	before := r.load.Saved()
	r.await(0, "readings to be saved", 50, func() bool { return r.load.Saved() > before+20 })
}

// serveAfterOutage serves for long enough that a full run times some readings beyond the 5 s allowed for a return.
func (r *Run) serveAfterOutage() {
	kit.Sleep(r.HoldMs / 2)
	r.serve()
}

func (r *Run) cut(nodes ...int)    { r.SetWeather(weather{Side: nodes, Cut: true}) }
func (r *Run) deafen(nodes ...int) { r.SetWeather(weather{Aloof: nodes}) }
