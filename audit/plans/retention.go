package plans

import (
	"fmt"
	"math"

	"tidewatch/audit/fronts"
	"tidewatch/audit/kit"
	"tidewatch/audit/record"
	"tidewatch/audit/valley"
)

// retention has nodes drop a log with packs in it, while one archive ails. Then every disk is lost.
func (r *Run) retention() {
	r.retain()
	r.outage(nothing)
	r.sleepThroughDrops()
	r.load.AskAgain()
	r.ailArchive()
	r.restore()
	r.stage("a day passes in the restored valley", timely, 0, func() { r.awaitDrops(r.passDay(), r.all...) })
}

// years takes a valley with f twins through all that it meets in time: a flood, changes of roster, and the dropping of history.
// With -earlier, it begins on that program.
func (r *Run) years() {
	if r.Upgrade {
		r.stage("the earlier program", free, 8000, nothing)
		r.upgradeAll("all killed and upgraded", func(nodes ...int) { r.Kill(nodes...); r.Adopt() })
		r.stage("gauges and gates upgraded", timely, 5000, func() { r.ToolsAreEarlier.Store(false); r.mended() })
		if r.Sites > 0 {
			r.stage("the sites are named", timely, 5000, r.nameTrueSites)
		}
	}
	last, stolen := r.Size-1, r.Sensor("stolen")
	r.stage("f twins", timely, 8000, func() { r.Clone(r.victims(r.f, last)...); r.SetWeather(weather{Side: r.victims(r.f)}) })
	r.retain()
	r.outage(r.floodComesAndGoes)
	r.stage("1,000 gauges enrolled, and one revoked", timely, 4000, func() {
		r.Propose("add "+r.GaugesPart("gauges.toml", r.Sensors(), r.NewKeys(1000)...), fmt.Sprint("revoke g", stolen))
		r.apply(nil, nil)
	})
	r.ailArchive()
	r.stage("a node replaced by a blank one", timely, 4000, func() { // It takes the leaver's id, so that no twin's moves.
		r.Propose("add "+r.Recruit(r.Size+last), fmt.Sprint("remove ", last))
		r.SetWeather(weather{Side: r.victims(r.f)})
		r.apply([]int{r.Size + last}, []int{last})
		r.Kill(last)
		r.mended()
	})
	r.blackout("blackout", weather{Side: r.victims(r.f)}, 1)
	r.stage("all ask for old receipts", timely, 6000, r.load.AskAgain)
	r.HandOutRoster()
}

func (r *Run) retain() {
	r.south = r.fronts.OpenArchive()
	r.stage("a retention of one day", timely, 8000, func() {
		r.Propose("set-retention --keep-days 1 north.toml south.toml")
		r.apply(nil, nil)
	})
}

// outage lasts long enough for backlogs to be packed.
func (r *Run) outage(meanwhile func()) {
	hit := r.victims(r.spare + 1)
	r.stage("killing", free, 1000, func() { r.Kill(hit...) })
	r.stage("f + 1 killed", outage, 20000, meanwhile)
	r.stage("they return", resumes, 5000, func() { r.Start(hit...) })
	r.stage("after the outage", timely, 10000, r.mended)
}

// passDay makes all entries so far old enough to drop, and gives their number.
func (r *Run) passDay() int64 {
	defer r.SetClocks(r.SkewMs.Load()/1000+25*valley.Hour, 0)
	return r.load.Shown()
}

// awaitDrops allows for the steps in which nodes drop. One that keeps too much is a breach, and no reason to end the plan.
func (r *Run) awaitDrops(size int64, nodes ...int) {
	kit.Each(nodes, func(p int) {
		if !kit.Await(r.Patience(90_000), 500, func() bool { return r.load.Status(p).Retention.Floor >= max(1, size-4096) }) {
			r.Note(record.Stuck, "dropped history; it says: "+r.load.Status(p).Summary, p)
		}
	})
}

func (r *Run) sleepThroughDrops() {
	sleepers := r.victims(r.f)
	r.stage("f authors asleep", timely, 10000, func() { r.Kill(sleepers...) })
	r.stage("a day passes, at 20% loss", timely, 0, func() { r.SetWeather(lossy); r.awaitDrops(r.passDay(), r.others(sleepers...)...) })
	r.stage("they wake, one blank, and are killed as they start", timely, 3000, func() {
		r.Spoil(empty, sleepers[0])
		for range 4 {
			r.Restart(sleepers...)
			kit.Sleep(100 + r.below(2000))
		}
		r.mended()
		r.SetWeather(fair)
	})
}

// ailArchive leaves one sound archive, which is enough to read from and too few to drop by.
func (r *Run) ailArchive() {
	size := int64(math.MaxInt64)
	for _, ailment := range []fronts.Ailment{fronts.Down, fronts.Hollow, fronts.Rotten, fronts.Mixed} {
		r.stage(fmt.Sprint("a day passes, and one archive ", ailment), timely, 12000, func() {
			r.south.Set(ailment)
			kit.Sleep(4000)
			size = min(size, r.passDay())
		})
	}
	r.stage("it is sound again", timely, 3000, func() { r.south.Set(fronts.Sound); r.awaitDrops(size, r.Correct()...) })
}
