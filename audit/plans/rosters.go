package plans

import (
	"fmt"
	"sync"

	"tidewatch/audit/kit"
)

// rosters changes the gauges, and then every node but one, under load, loss and kills.
func (r *Run) rosters() {
	r.stage("calm", timely, 5000, nothing)
	r.changeGauges()
	r.changeNodes()
	r.stage("all ask for old receipts", timely, 6000, r.load.AskAgain)
	r.HandOutRoster()
}

func (r *Run) apply(joiners, leavers []int) {
	if !r.Apply(joiners, leavers) {
		r.isStuck.Store(true)
	}
}

func (r *Run) changeGauges() {
	stolen, next, sleepers := r.Sensor("stolen"), r.Sensors(), r.victims(r.f)
	r.stage("1,000 gauges enrolled", timely, 3000, func() {
		keys := r.NewKeys(1000)
		r.Propose("add " + r.GaugesPart("gauges.toml", next, keys...))
		r.apply(nil, nil)
		kit.Each(r.all, func(node int) { r.load.LoneWithKey(node, next+999-node, keys[999-node]) })
	})
	r.stage("f authors asleep, a gauge revoked", timely, 3000, func() {
		r.Kill(sleepers...)
		kit.Sleep(2000)
		r.Propose(fmt.Sprint("revoke g", stolen))
		r.apply(nil, nil)
	})
	r.stage("20% loss too, that gauge rekeyed", timely, 3000, func() {
		r.SetWeather(lossy)
		keys := r.NewKeys(1)
		r.Propose("rekey " + r.GaugesPart("gauges.toml", stolen, keys...))
		r.apply(nil, nil)
		r.load.LoneWithKey(r.others(sleepers...)[0], stolen, keys[0])
	})
	r.stage("they wake, one on an empty disk", timely, 3000, func() {
		r.Spoil(empty, sleepers[0])
		r.Start(sleepers...)
		r.mended()
		r.SetWeather(fair)
	})
	for period := range 3 {
		r.stage("all killed as a change is applied", free, 0, func() {
			r.Propose(fmt.Sprintf("set-gauge g%d --period-s %d", next, 900+period))
			var applying sync.WaitGroup
			applying.Go(func() { r.TryToApply() })
			kit.Sleep(r.below(600))
			r.Restart(r.all...)
			applying.Wait()
			r.apply(nil, nil)
			r.mended()
		})
		r.stage("after", timely, 4000, nothing)
	}
}

func (r *Run) changeNodes() {
	recruits, veterans := r.Processes()[r.Size:], r.victims(r.Size-1)
	change := func(joining, leaving int) {
		joiners, leavers := recruits[:joining], veterans[:leaving]
		recruits, veterans = recruits[joining:], veterans[leaving:]
		var commands []string
		for _, p := range joiners {
			commands = append(commands, "add "+r.Recruit(p))
		}
		for _, p := range leavers {
			commands = append(commands, fmt.Sprint("remove ", r.Seat(p)))
		}
		r.Propose(commands...)
		r.apply(joiners, leavers)
		r.Kill(leavers...)
		r.mended()
	}
	r.stage("three nodes join", timely, 3000, func() { change(3, 0) })
	for len(recruits) > 0 {
		count := min(r.f, len(recruits))
		r.stage(fmt.Sprintf("20%% loss, %d replaced", count), timely, 3000, func() { r.SetWeather(lossy); change(count, count) })
	}
	r.stage("two leave, and ids move up", timely, 4000, func() { r.SetWeather(fair); change(0, 2) })
	r.blackout("blackout", fair, 1)
}
