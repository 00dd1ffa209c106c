package plans

import (
	"fmt"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// duty has officers at work, and a meddler with two keys, while nodes fail. One of those keys is revoked halfway.
func (r *Run) duty() {
	var hit []int
	r.enrolOfficers()
	r.stage("20% loss, f authors killed", timely, 15000, func() { r.SetWeather(lossy); hit = r.victims(r.f); r.Kill(hit...) })
	r.stage("an officer revoked", timely, 10000, func() {
		r.Propose(fmt.Sprint("revoke g", r.Sensor(record.Stolen[1])))
		r.load.ProposeAround(func() { r.apply(nil, nil) })
	})
	r.stage("they return on empty disks", timely, 8000, func() { r.Spoil(empty, hit...); r.Start(hit...); r.mended() })
	r.stage("splitting", free, 1000, func() { r.SetWeather(weather{Side: r.victims(r.Size / 2), Cut: true}) })
	r.stage("split in halves", outage, 10000, nothing)
	r.stage("healed", resumes, 5000, func() { r.SetWeather(fair) })
	r.stage("authors paused in turn", timely, 0, func() { r.mended(); r.strike(r.f, 3, 4000) })
	r.blackout("blackout", fair, 1)
	r.stage("calm", timely, 10000, nothing)
	r.HandOutRoster()
}

func (r *Run) enrolOfficers() {
	r.stage("officers enrolled", timely, 20000, func() {
		for _, name := range record.OnDuty {
			kit.Sh("cd %s; '%s' keygen officer --key %[3]s.key --name %[3]s > %[3]s.toml", r.File(""), r.Program, name)
		}
		r.Propose("add "+r.File(record.OnDuty[0]+".toml"), "add "+r.File(record.OnDuty[1]+".toml"))
		r.apply(nil, nil)
		r.programs.AreEnrolled.Store(true)
	})
}

// vigil has suspensions end in outages of over a minute. The gauges then drown in a flood, so its readings are their last.
// The rounds that save those carry the log time from before the outage.
func (r *Run) vigil() {
	r.enrolOfficers()
	for _, hit := range [][]int{r.victims(r.spare + 1), r.all} {
		r.stage("the officers leave", timely, 6000, func() { r.load.AreOfficersAway.Store(true) })
		r.stage("the watched gauges are suspended", timely, 6000, func() {
			for _, name := range record.Watched {
				r.programs.Say(0, "suspend", fmt.Sprint(r.Sensor(name)), "--for", "25s")
			}
		})
		r.stage("killing", free, 1000, func() { r.Kill(hit...) })
		r.stage(fmt.Sprint(len(hit), " killed, and the suspensions end"), outage, 60000, nothing)
		r.stage("a flood", outage, 8000, func() { r.load.IsSurging.Store(true) })
		r.stage("the gauges drown", outage, 2000, func() { r.load.AreDrowned.Store(true) })
		r.stage("the nodes return", free, 15000, func() { r.Start(hit...); r.mended() })
		r.stage("the gauges and the officers return", timely, 20000, func() {
			r.load.IsSurging.Store(false)
			r.load.AreDrowned.Store(false)
			r.load.AreOfficersAway.Store(false)
		})
	}
	r.HandOutRoster()
}
