package plans

import (
	"fmt"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

func (r *Run) afterRest(name string, expects record.Expectation, fault func()) {
	r.stage(name, expects, 0, func() { kit.Sleep(5000); fault() })
}

// resting has no load but what it asks for. After the victims are chosen, nobody asks for a status or freshness.
func (r *Run) resting() {
	var hit []int
	r.afterRest("all gauges at once", timely, r.load.Burst)
	r.afterRest("a lone reading", timely, func() { r.KeepOld(r.all...); r.load.Lone(r.below(r.Size)) })
	hit = r.victims(r.f)
	r.afterRest("f killed, all gauges at once", timely, func() { r.Kill(hit...); r.load.Burst() })
	for _, disk := range []record.Disk{"", old, empty, ""} {
		r.afterRest("f back on their "+string(disk)+" disks, a lone one", timely, func() {
			if r.Kill(hit...); disk != "" {
				r.SwapDisks(hit, disk)
			}
			r.Start(hit...)
			r.serving(hit[0])
			kit.Sleep(r.oneOf(0, r.below(3000)))
			r.load.Lone(hit[0])
		})
		r.mended()
		others := r.victims(r.f, hit...)
		r.afterRest("f restarted, f others gone, a lone one", timely, func() {
			r.Kill(hit...)
			r.Start(hit...)
			r.serving(hit...)
			kit.Pick(r.Fate, r.Kill, r.Pause)(others...)
			r.load.Lone(r.oneOf(r.others(others...)...))
			r.load.Lone(hit[0])
			r.Wake(others...)
			r.Start(others...)
		})
		r.mended()
		hit = r.victims(r.f)
	}
	r.afterRest("20% loss, f cut off, lone ones", timely, func() {
		r.SetWeather(weather{Loss: 20, Side: hit, Cut: true})
		for range 6 {
			r.load.Lone(r.oneOf(r.others(hit...)...))
			kit.Sleep(r.below(2500))
		}
	})
	r.afterRest("20% loss, f cut off, all gauges at once", timely, r.load.Burst)
	r.afterRest("healed, f others cut off, a lone one", timely, func() {
		r.SetWeather(lossy)
		r.SetWeather(weather{Loss: 20, Side: r.some(r.f, r.others(hit...)), Cut: true})
		r.load.Lone(hit[0])
	})
	r.SetWeather(fair)
	r.bareQuorumsAtRest()
	r.plainReaders(hit)
}

func (r *Run) bareQuorumsAtRest() {
	for _, ms := range []int{0, r.below(2500), 6000} {
		r.mended()
		up := r.others(r.victims(r.spare)...)
		r.afterRest("all killed", free, func() { r.Kill(r.all...) })
		r.stage("a bare quorum started", kit.If(ms == 0, resumes, free), 0, func() {
			if r.Start(up...); ms == 0 {
				r.load.Lone(up[0])
			}
			kit.Sleep(ms)
		})
		r.stage(fmt.Sprint("a lone one after ", ms, " ms"), kit.If(ms > 0 && ms < 5000, resumes, timely), 0, func() { r.load.Lone(kit.Pick(r.Fate, up...)) })
		r.stage("then all gauges at once", timely, 0, r.load.Burst)
		r.Start(r.all...)
	}
	r.stage("all back", timely, 0, r.mended)
}

func (r *Run) plainReaders(hit []int) {
	r.stage("a plain reader after a rest", timely, 0, func() {
		kit.Sleep(11000)
		r.load.AskPlainly(hit[0])
		kit.Sleep(6000)
		r.load.AskPlainly(r.below(r.Size))
	})
	r.stage("a plain reader of a node that is cut off", timely, 0, func() {
		r.SetWeather(weather{Side: hit, Cut: true})
		r.load.Lone(r.oneOf(r.others(hit...)...))
		kit.Sleep(6000)
		r.load.AskPlainly(hit[0])
		r.SetWeather(fair)
		r.mended()
	})
}

// relapse has a blackout just after a wiped node has recovered, in a resting valley. The quorum that returns needs that node.
// It then replaces every disk in turn, as fast as /readyz says is safe, and ends with an outage that only /readyz is asked about.
func (r *Run) relapse() {
	r.stage("all gauges at once", timely, 0, r.load.Burst)
	for _, ms := range []int{0, 300, 4000, 0, 4000} {
		wiped := r.others(r.victims(r.Size - 1)...)[0] // It is no author, since a dismissal's rounds would sync the seal by chance.
		r.stage("one wiped", free, ms, func() {
			kit.Sleep(3000)
			r.SwapDisks([]int{wiped}, empty)
			r.serving(wiped)
			r.await(wiped, "a sound journal", 20, func() bool { return r.load.HasJournal(wiped) })
		})
		away, areEmptied := r.some(r.spare, r.others(wiped)), r.below(2) == 0
		r.Kill(r.all...)
		r.stage(fmt.Sprintf("blackout %d ms later, others emptied: %v", ms, areEmptied), resumes, 0, func() {
			if areEmptied {
				r.SwapDisks(away[:r.f], empty)
			}
			if r.Start(r.others(away...)...); !r.load.Lone(wiped) {
				r.isStuck.Store(true) // Later readings would wait for this one.
			}
		})
		r.stage("all back", timely, 0, func() { r.Start(r.all...); r.mended() })
	}
	r.stage("every disk replaced in turn", free, 0, func() {
		for _, node := range r.all {
			r.SwapDisks([]int{node}, empty)
			r.ready(node)
		}
	})
	r.stage("after", timely, 3000, func() { r.load.Lone(r.below(r.Size)); r.mended() })
	dead := r.some(r.spare+1, r.all)
	r.Kill(dead...)
	r.stage("a quiet outage", outage, 0, func() {
		for end := record.Now() + 29000; record.Now() < end; kit.Sleep(250) {
			r.load.IsReady(r.others(dead...)[0])
		}
	})
	r.stage("all back", resumes, 0, func() { r.Start(dead...); r.load.Lone(dead[0]); r.mended() })
}
