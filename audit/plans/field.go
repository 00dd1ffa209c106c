package plans

import (
	"fmt"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// field has mild faults, so that the gates mostly know the answer.
func (r *Run) field() {
	var hit []int
	r.stage("calm", timely, 30000, nothing)
	r.stage("20% loss, f authors killed", timely, 25000, func() { r.SetWeather(lossy); hit = r.victims(r.f); r.Kill(hit...) })
	r.stage("they return", timely, 20000, func() { r.Start(hit...); r.SetWeather(fair); r.mended() })
	r.blackout("blackout", fair, 0)
	r.stage("f authors cut off", timely, 25000, func() { r.SetWeather(weather{Side: r.victims(r.f), Cut: true}) })
	r.stage("healed", timely, 20000, func() { r.SetWeather(fair); r.mended() })
}

// liars cuts off f correct nodes, so that with the f fronts most nodes show an old log. It then hides those that know better.
func (r *Run) liars() {
	var hit []int
	r.stage("calm", timely, 35000, nothing)
	for _, hidden := range []int{0, r.Size - 2*r.f - 1, r.Size - 2*r.f} {
		r.stage(fmt.Sprintf("f cut off, the fronts lag, %d hidden", hidden), timely, 14000, func() {
			hit = r.victims(r.f, r.Fronted()...)
			r.fronts.MustLag.Store(true)
			r.SetWeather(weather{Side: hit, Cut: true, Hidden: r.some(hidden, r.others(append(hit, r.Fronted()...)...))})
		})
		r.stage("healed", timely, 4000, func() { r.fronts.MustLag.Store(false); r.SetWeather(fair); r.mended() })
	}
	r.blackout("blackout", fair, 1)
	r.stage("20% loss", timely, 25000, func() { r.SetWeather(lossy) })
}

// upgrade begins with the earlier program, which is held to the log's promises only. All keep their folders, spools and bookmarks.
func (r *Run) upgrade() {
	var hit []int
	change := func(name string, toEarlier bool, end func(...int), away ...int) {
		end(r.all...)
		r.NodesAreEarlier.Store(toEarlier)
		r.stage(name, kit.If(toEarlier, free, resumes), 5000, func() { r.Start(r.others(away...)...) })
		r.stage("after", kit.If(toEarlier, free, timely), 8000, func() { r.Start(r.all...); r.mended() })
	}
	r.stage("the earlier program, 20% loss", free, 12000, func() { r.SetWeather(lossy) })
	r.stage("f authors killed", free, 4000, func() { hit = r.victims(r.f); r.Kill(hit...) })
	change("all killed and upgraded, laggards needed", false, r.Kill, r.some(r.spare, r.others(hit...))...)
	r.stage("going back", free, 0, func() { r.SetWeather(fair) })
	change("all stopped, back to the earlier program", true, r.Stop)
	r.stage("f wiped as they are upgraded", free, 0, func() {
		hit = r.victims(r.f)
		r.Kill(hit...)
		kit.Sleep(r.below(300))
		r.SwapDisks(hit, empty)
		kit.Sleep(r.below(100))
	})
	change("all killed and upgraded", false, r.Kill)
	r.stage("going back", free, 0, nothing)
	change("all killed, back to the earlier program", true, r.Kill)
	r.stage("upgraded one by one, and the tools half way", free, 0, func() {
		r.NodesAreEarlier.Store(false)
		for i, p := range r.Fate.Perm(r.Size) {
			kit.Pick(r.Fate, r.Kill, r.Stop)(p)
			r.Start(p)
			if kit.Sleep(8000 / r.Size); i == r.Size/2-1 || r.Size/2-1 < r.spare && i == r.spare {
				kit.Sleep(5000) // if the wire has changed, the spools fill meanwhile
				r.ToolsAreEarlier.Store(false)
				kit.Sleep(4000)
			}
		}
	})
	r.stage("all upgraded", resumes, 5000, nothing)
	r.stage("after", timely, 25000, r.mended)
	r.blackout("blackout", fair, 1)
	r.stage("all ask for old receipts", timely, 15000, r.load.AskAgain)
}

// mistakes has what an operator can get wrong, signatures at the edge of the rules, and the cost of a rest.
func (r *Run) mistakes() {
	r.stage("all gauges at once", timely, 0, r.load.Burst)
	r.stage("a rest", timely, 0, func() {
		kit.Sleep(5000)
		from, sent, first := record.Now(), r.CountTraffic(), r.load.Round()
		kit.Sleep(42000)
		r.Record.Add(record.Event{Kind: record.Rested, From: from, Count: r.load.Round() - first, Value: sent()})
	})
	r.stage("signatures at the edge", timely, 0, r.load.SignAtTheEdges)
	r.stage("copies from a stranger", timely, 0, func() { r.Reflect(func() { r.load.Status(1) }) })
	r.stage("a wiped node fetches those signatures", timely, 0, func() {
		r.SwapDisks(r.all[:1], empty)
		r.mended()
		r.programs.Run(record.Checked, "status", "status")
	})
	r.stage("mistakes", timely, 0, func() {
		r.Stop(1)
		r.programs.Run(record.Doubted, "status", "status")
		r.programs.PrepareMistakes()
		r.Start(1)
		r.programs.MakeMistakes()
	})
}
