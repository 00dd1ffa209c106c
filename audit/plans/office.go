package plans

import (
	"slices"

	"tidewatch/audit/kit"
)

// flood has a flood come and go behind a backlog, while there is no quorum. A second backlog meets loss, twins and a blackout.
func (r *Run) flood() {
	r.stage("calm", timely, 12000, nothing)
	r.stage("20% loss, f authors wiped", timely, 5000, func() { r.SetWeather(lossy); r.SwapDisks(r.victims(r.f), empty); r.mended() })
	r.stage("splitting", free, 1000, func() { r.SetWeather(weather{Side: r.victims(r.Size / 2), Cut: true}) })
	r.stage("split in halves, and a flood", outage, 0, func() { r.floodComesAndGoes(); kit.Sleep(15000) })
	r.stage("healed, 20% loss", resumes, 5000, func() { r.SetWeather(lossy) })
	r.stage("after the split", timely, 10000, r.mended)
	r.stage("f twins", timely, 8000, func() { r.Clone(r.victims(r.f)...); r.SetWeather(weather{Loss: 20, Mixed: true}) })
	hit := r.victims(r.f + 1)
	r.stage("killing", free, 1000, func() { r.Kill(hit...) })
	r.stage("f + 1 killed", outage, 15000, nothing)
	r.stage("they return for a moment", free, 500+r.below(2000), func() { r.Start(hit...) })
	r.blackout("blackout", weather{Side: r.victims(r.f)}, 1)
}

func (r *Run) floodComesAndGoes() {
	kit.Sleep(10000)
	r.programs.IsFlooded.Store(true)
	kit.Sleep(10000)
	r.programs.IsFlooded.Store(false)
}

// rumours has that flood among fronts, which withhold it and offer false ones.
func (r *Run) rumours() {
	r.stage("calm", timely, 40000, nothing)
	r.stage("all go deaf", free, 1000, func() { r.SetWeather(weather{Deaf: r.all}) })
	r.stage("a flood", outage, 15000, r.floodComesAndGoes)
	r.stage("all hear again", resumes, 5000, func() { r.SetWeather(fair) })
	r.stage("after the flood", timely, 25000, r.mended)
}

// restore loses every disk under load. The archive is level by then, so every receipt must still hold.
func (r *Run) restore() {
	r.restoreAfter(nothing)
	r.stage("all ask for old receipts", timely, 10000, r.load.AskAgain)
	r.blackout("blackout", fair, 1)
}

func (r *Run) restoreAfter(lastLook func()) {
	r.stage("20% loss", timely, 15000, func() { r.SetWeather(lossy) })
	r.stage("all go deaf", free, 3000, func() { r.SetWeather(weather{Deaf: r.all}) })
	r.awaitFor(90_000, 0, "a level archive", 500, func() bool { return r.programs.ArchiveSize() >= r.load.Shown() })
	r.stage("every disk lost, and restored", free, 0, func() {
		r.programs.Archiving.Lock()
		r.Kill(r.all...)
		lastLook()
		r.SetWeather(fair)
		r.Spoil(empty, r.all...)
		r.Restore(r.some(r.Quorum(), r.all))
		r.Start(r.all...)
		r.programs.Archiving.Unlock()
		r.mended()
	})
	r.stage("the backlogs drain", free, 10000, nothing)
}

// found restores the valley without its disks, which then turn up, f at a time. Their journals have rounds that were never sealed.
func (r *Run) found() {
	r.restoreAfter(func() { r.SetAside(r.all...) })
	for nodes := range slices.Chunk(r.some(r.Size, r.all), r.f) {
		r.stage("f disks from before the restore turn up", free, 4000, func() { r.SwapDisks(nodes, old); r.mended() })
	}
	r.stage("all ask for old receipts", timely, 10000, r.load.AskAgain)
	r.blackout("blackout", fair, 1)
}
