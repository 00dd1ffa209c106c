package plans

import (
	"fmt"

	"tidewatch/audit/kit"
)

// control breaks the fault bound, to show that the twins can fork a log and that the judge would see it.
func (r *Run) control() {
	r.stage("control: f+1 twins, split", free, 8000, func() {
		// A starting node gives up its journal if it is shown a vote that it lacks. So the originals rest until their twins
		// have sealed rounds of their own.
		originals := r.victims(r.f + 1)
		split := weather{Side: r.victims(r.f, originals...), Cut: true}
		r.Pause(originals...)
		r.SetWeather(split)
		twins := r.ClonePaused(originals...)
		r.SetWeather(split)
		r.ready(twins...)
		kit.Sleep(4000)
		r.Wake(originals...)
	})
	r.stage("control: both sides restarted", free, 5000, func() { r.Restart(r.Running()...) })
}

// short gives every check a case, in a record that is small enough to doctor.
func (r *Run) short() {
	r.stage("calm", timely, 14000, nothing)
	r.stage("f authors wiped", timely, 2000, func() { r.SwapDisks(r.victims(r.f), empty); r.mended() })
	r.blackout("blackout", fair, 1)
	r.stage("all ask for old receipts", timely, 6000, r.load.AskAgain)
}

func (r *Run) twins() {
	var hit []int
	r.stage("calm", timely, 5000, nothing)
	r.stage("20% loss, disks copied", timely, 6000, func() { r.SetWeather(lossy); r.KeepOld(r.all...) })
	r.stage("loss, f authors killed", timely, 10000, func() { hit = r.victims(r.f); r.Kill(hit...) })
	r.stage("loss, they return", timely, 2000, func() { r.Start(hit...); r.mended() })
	r.stage("loss, authors paused every 2 s", timely, 0, func() { r.strike(r.f, 6, 2000); r.mended() })
	r.stage("loss, authors paused every 0.3 s", timely, 0, func() { r.strike(r.f-1, 25, 300); r.mended() })
	r.stage("loss, f authors wiped", timely, 3000, func() { r.SwapDisks(r.victims(r.f), empty); r.mended() })
	r.stage("loss, f authors rolled back", timely, 3000, func() { r.SwapDisks(r.victims(r.f), old); r.mended() })
	r.stage("loss, f authors cut off", timely, 10000, func() { r.SetWeather(weather{Loss: 20, Side: r.victims(r.f), Cut: true}) })
	hit = r.victims(r.Size / 2)
	r.stage("splitting", free, 0, func() { r.SetWeather(weather{Loss: 20, Side: hit, Cut: true}) })
	r.stage("split in halves", outage, 6000, nothing)
	r.stage("split healed, loss", resumes, 5000, func() { r.SetWeather(lossy) })
	r.stage("loss, after the split", timely, 5000, r.mended)
	r.blackout("blackout, loss", lossy, 1)
	r.everMoreTwins()
}

func (r *Run) everMoreTwins() {
	r.stage("f/2 twins, f/2 wiped or rolled back", timely, 5000, func() {
		r.Clone(r.victims(r.f / 2)...)
		r.SetWeather(weather{Loss: 20, Side: r.victims(r.f + 1)})
		r.SwapDisks(r.victims(r.f-r.f/2), empty, old)
		r.mended()
	})
	r.stage("f-1 twins, 1 author paused, loss", timely, 0, func() { // the pauses keep bringing twins into office
		r.Clone(r.victims(r.f - 1 - r.f/2)...)
		r.SetWeather(weather{Loss: 20, Side: r.victims(r.f + 1)})
		r.strike(1, 20, 700)
	})
	r.stage("f-1 twins, mixed, 1 author paused, loss", timely, 0, func() { r.SetWeather(weather{Loss: 20, Mixed: true}); r.strike(1, 16, 700) })
	r.stage("f twins, a side each, loss", timely, 12000, func() { r.mended(); r.Clone(r.victims(1)...); r.SetWeather(weather{Loss: 20, Side: r.victims(r.f)}) })
	r.stage("f twins, mixed, loss", timely, 8000, func() { r.SetWeather(weather{Loss: 20, Mixed: true}) })
	r.stage("f twins, moving split, crashes", free, 0, func() { // the quorum keeps changing sides
		for i := range 12 {
			r.SetWeather(weather{Loss: r.below(21), Side: r.victims(r.f + i%2), Cut: true})
			kit.Sleep(500 + r.below(2000))
			r.Restart(r.victims(r.below(3))...)
		}
	})
	r.stage("f twins, split healed, loss", resumes, 5000, func() { r.SetWeather(weather{Loss: 20, Side: r.victims(r.f)}) })
	r.stage("f twins, loss, after the split", timely, 6000, r.mended)
	r.blackout("f twins, blackout, loss", weather{Loss: 20, Side: r.victims(r.f + 1)}, 1)
	r.stage("f twins, calm", timely, 3000, func() { r.SetWeather(weather{Side: r.victims(r.f)}) })
}

// known has the faults behind the bugs that journal/reports/independent-check.md lists.
func (r *Run) known() {
	var hit []int
	r.stage("calm, disks copied", timely, 4000, func() { r.KeepOld(r.all...) })
	for _, loss := range []int{0, 20} {
		name := fmt.Sprint(loss, "% loss: ")
		r.stage(name+"f paused", timely, 6000, func() { r.SetWeather(weather{Loss: loss}); hit = r.victims(r.f); r.Pause(hit...) })
		r.stage(name+"woken, f others cut off", timely, 6000, func() {
			others := r.victims(r.f, hit...)
			r.Wake(hit...)
			kit.Sleep(r.below(200))
			hit = others
			r.SetWeather(weather{Loss: loss, Side: hit, Cut: true})
		})
		r.stage(name+"healed, f others deaf", timely, 6000, func() {
			hit = r.victims(r.f, hit...)
			r.SetWeather(weather{Loss: loss})
			r.SetWeather(weather{Loss: loss, Deaf: hit})
		})
		r.stage(name+"hearing, f others killed", timely, 6000, func() { hit = r.victims(r.f, hit...); r.SetWeather(weather{Loss: loss}); r.Kill(hit...) })
		r.stage(name+"they return", timely, 1000, func() { r.Start(hit...); r.mended() })
	}
	r.SetWeather(fair)
	hit = r.victims(r.f + 1)
	r.Kill(hit...)
	r.stage("long outage", outage, 30000, nothing)
	r.stage("one returns", resumes, 5000, func() { r.Start(hit[0]) })
	r.stage("bare quorum after the outage", timely, 11000, nothing)
	r.stage("all ask for old receipts", timely, 6000, r.load.AskAgain)
	r.stage("the others return", timely, 1000, func() { r.Start(hit...); r.mended() })
	r.blackout("kills in recovery", fair, 5, r.victims(r.f)...)
	r.stage("f wiped, and killed as they catch up", timely, 1000, func() {
		hit = r.victims(r.f)
		for r.SwapDisks(hit, empty); r.below(8) > 0; r.Start(hit...) {
			kit.Sleep(50 + r.below(500))
			r.Kill(hit...)
		}
		r.mended()
	})
	r.stage("f away, disks copied", timely, 4000, func() { r.KeepOld(r.all...); hit = r.victims(r.f); r.Kill(hit...) })
	ignorant := append(r.victims(r.f, hit...), hit...)
	r.Kill(r.all...)
	r.stage("f rolled back, the ignorant start", outage, 5000, func() {
		r.Spoil(old, ignorant[:r.f]...)
		r.Start(ignorant...)
	})
	r.stage("one that knows starts", free, 5000, func() { r.Start(r.some(1, r.others(ignorant...))...) })
	r.stage("all start", resumes, 5000, func() { r.Start(r.all...); r.mended() })
	r.forgetfulTwins()
}

func (r *Run) forgetfulTwins() {
	r.stage("f twins", timely, 3000, func() {
		r.Clone(r.victims(r.f)...)
		r.SetWeather(weather{Side: r.victims(r.f)})
		r.KeepOld(r.Twins()...)
	})
	r.stage("f twins, which keep losing their disks", timely, 0, func() {
		for range 8 {
			r.SetWeather(weather{Loss: 20, Side: r.victims(r.f + r.below(2)), Mixed: r.below(3) == 0})
			r.SwapDisks(r.some(r.f, r.Twins()), empty, old)
			kit.Sleep(500 + r.below(2500))
		}
	})
	r.stage("the same, in splits and crashes", free, 0, func() { // amnesiac twins and the ignorant are a quorum
		for range 6 {
			hit := r.victims(r.f)
			r.SetWeather(weather{Side: hit, Cut: true})
			kit.Sleep(1000 + r.below(1500))
			r.Kill(r.Running()...)
			for _, p := range r.Twins() {
				r.Spoil(kit.Pick(r.Fate, empty, old), p)
			}
			r.SetWeather(weather{Side: append(r.some(1, r.others(append(r.Twins(), hit...)...)), hit...), Cut: true})
			r.Start(append(r.Twins(), r.all...)...)
			kit.Sleep(1000 + r.below(3000))
		}
	})
	r.stage("f twins, healed", resumes, 5000, func() { r.SetWeather(weather{Side: r.victims(r.f)}) })
	r.stage("f twins, after", timely, 4000, r.mended)
}
