package plans

import (
	"fmt"

	"tidewatch/audit/kit"
)

// mesh takes links away, has relays swallow, redraws the sites, and fills the backhauls. New routes may take some seconds, which are not timed.
func (r *Run) mesh() {
	settle := func(name string, w weather) {
		r.stage(name+": settling", free, 0, func() { r.SetWeather(w); kit.Sleep(r.HoldMs); r.mended() })
	}
	last := r.Size - 1
	r.stage("calm", timely, r.HoldMs, nothing)

	settle("a chain", weather{Reach: 1})
	r.stage("a chain", timely, r.HoldMs, func() {
		for _, p := range []int{0, last / 2} {
			r.await(p, "a margin of 0, for want of a second way", 200, func() bool {
				status := r.load.Status(p)
				return status.Margin == 0 && status.WeakPoints != nil && len(status.WeakPoints.Links) > 0
			})
		}
	})
	r.stage("a chain whose end is wiped", timely, r.HoldMs, func() { r.SwapDisks([]int{last}, empty); r.mended() })

	// No two stand side by side, so the correct nodes stay joined.
	swallowers := kit.Filter(r.all, func(p int) bool { return p%3 == 2 })[:r.f]
	settle("f relays swallow", weather{Loss: 5, Reach: 2, Swallow: swallowers})
	r.stage("f relays swallow", timely, 2*r.HoldMs, nothing)

	settle("all links back", fair)
	site := kit.Filter(r.all, func(p int) bool { return r.SiteOf(p) == r.Sites-1 })
	site = site[:min(r.f, len(site))]
	r.stage("the last site is dark", timely, 2*r.HoldMs, func() { r.Kill(site...) })
	r.stage("it returns", timely, r.HoldMs, func() { r.Start(site...); r.mended() })

	// Its nodes then sleep through a change, and so must copy the log before they get their seats.
	r.stage("it is dark, and the sites are redrawn", timely, r.HoldMs, func() {
		r.Kill(site...)
		r.nameSites(func(p int) string { return []string{"alone", "", "most"}[kit.If(p == 0, 0, 1+p%2)] })
	})
	r.stage("it returns on empty disks", timely, r.HoldMs, func() { r.Spoil(empty, site...); r.Start(site...); r.mended() })
	settle("two neighbours each way", weather{Loss: 5, Reach: 2})
	r.stage("each node becomes a site", timely, r.HoldMs, func() { r.nameSites(func(p int) string { return fmt.Sprint("node-", p) }) })
	r.stage("sites that ignore the map", timely, r.HoldMs, func() { r.nameSites(func(p int) string { return fmt.Sprint("mixed-", p%2) }) })
	settle("all links back", fair)
	r.stage("no sites", timely, r.HoldMs, func() { r.nameSites(func(int) string { return "" }) })
	r.stage("the true sites again", timely, r.HoldMs, r.nameTrueSites)
	r.HandOutRoster()

	r.stage("full backhauls", free, 0, func() {
		r.SetWeather(weather{BackhaulKbit: 500})
		r.await(0, "word of a full backhaul", 200, func() bool { return r.load.Status(0).Protocol.SharedQueue != nil })
		for range 3 {
			size := r.load.Status(0).LogSize
			r.await(0, "a log that grows behind a full backhaul", 1000, func() bool { return r.load.Status(0).LogSize > size })
		}
	})
	settle("wide backhauls", fair)
	r.stage("calm", timely, r.HoldMs, nothing)
}

// nameSites gives each node that site, or none for "", in one change of the roster.
func (r *Run) nameSites(site func(p int) string) {
	var commands []string
	for _, p := range r.Members() {
		commands = append(commands, fmt.Sprintf("set-node %d --site '%s'", r.Seat(p), site(p)))
	}
	r.Propose(commands...)
	r.apply(nil, nil)
}

func (r *Run) nameTrueSites() {
	r.nameSites(func(p int) string { return fmt.Sprint("site-", r.SiteOf(p)) })
}
