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
// A folder cannot go back, so the seed chooses one of four ways forward. Followers are upgraded with the nodes, and gauges and gates later.
func (r *Run) upgrade() {
	r.stage("the earlier program, 20% loss", free, 12000, func() { r.SetWeather(lossy) })
	switch r.Seed % 4 {
	case 0:
		r.upgradeOneByOne()
	case 1:
		laggards := r.victims(r.f)
		r.stage("f authors killed", free, 4000, func() { r.Kill(laggards...) })
		r.upgradeAll("all killed and upgraded, laggards needed", r.Kill, r.some(r.spare, r.others(laggards...))...)
	case 2:
		r.stage("f wiped", free, r.below(100), func() { r.SwapDisks(r.victims(r.f), empty) })
		r.upgradeAll("all killed and upgraded", r.Kill)
	case 3:
		r.upgradeAll("all stopped and upgraded", r.Stop)
	}
	r.finishUpgrade()
}

// changeover upgrades the nodes with no restart, by a change of protocol. As many as `apply` can spare sleep through it, and wake as the earlier program.
func (r *Run) changeover() {
	const protocol = 3
	var sleepers []int
	r.stage("the earlier program, 20% loss", free, 12000, func() { r.SetWeather(lossy) })
	r.stage("f / 2 authors killed", free, 3000, func() { sleepers = r.victims(r.f / 2); r.Kill(sleepers...) })
	r.stage("the protocol changes", free, 0, func() {
		kit.Sh("cp '%s' %s-protocol-%d", r.Program, r.Earlier, protocol)
		r.Propose(fmt.Sprint("set-protocol ", protocol))
		r.apply(nil, nil)
	})
	r.stage("the new program", resumes, 5000, nothing)
	r.stage("the sleepers wake", timely, 3000, func() { r.Start(sleepers...); r.mended() })
	r.NodesAreEarlier.Store(false)
	r.finishUpgrade()
	r.HandOutRoster()
}

func (r *Run) finishUpgrade() {
	r.stage("the earlier gauges go on", timely, 25000, func() { r.Start(r.all...); r.mended() })
	r.stage("gauges and gates upgraded", timely, 25000, func() { r.SetWeather(fair); r.ToolsAreEarlier.Store(false) })
	r.blackout("blackout", fair, 1)
	r.stage("all ask for old receipts", timely, 15000, r.load.AskAgain)
}

func (r *Run) upgradeAll(name string, end func(...int), away ...int) {
	end(r.all...)
	r.NodesAreEarlier.Store(false)
	r.stage(name, resumes, 5000, func() { r.Start(r.others(away...)...) })
}

// upgradeOneByOne stops the valley for a while if the two programs cannot talk, and the spools fill meanwhile.
func (r *Run) upgradeOneByOne() {
	r.stage("upgraded one by one", free, 0, func() {
		r.NodesAreEarlier.Store(false)
		for _, node := range r.Fate.Perm(r.Size) {
			kit.Pick(r.Fate, r.Kill, r.Stop)(node)
			r.Start(node)
			kit.Sleep(16000 / r.Size)
		}
	})
	r.stage("all upgraded", resumes, 5000, nothing)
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
