package plans

import (
	"fmt"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// disks replaces every disk in turn, as fast as the nodes say is safe, and rots logs under running nodes.
func (r *Run) disks() {
	r.stage("calm", timely, 15000, func() { r.KeepOld(r.all...) })
	for range 4 {
		r.stage("every disk replaced in turn", timely, 0, func() {
			for order := r.Fate.Perm(r.Size); len(order) > 0; order = order[min(r.f, len(order)):] {
				r.SwapDisks(order[:min(r.f, len(order))], kit.Pick(r.Fate, empty, empty, old, rotten))
				r.mended()
			}
		})
		hit := r.some(r.f, r.all)
		r.Kill(r.all...)
		r.stage("at once all killed, f emptied", outage, 0, func() {
			r.Spoil(empty, hit...)
		})
		r.stage("all started", resumes, 5000, func() { r.Start(r.all...) })
		r.stage("after", timely, 4000, r.mended)
	}
	hit := r.some(r.f, r.all)
	for range 3 {
		r.stage("f logs rot under their nodes", timely, 8000, func() {
			for _, p := range hit {
				r.RotLog(p, 20)
			}
			r.load.AskAgain()
		})
		r.stage("those restart", timely, 3000, func() { r.Kill(hit...); r.Start(hit...); r.mended() })
	}
}

// hung hangs f disks. Their nodes must still answer in time, and the others go on.
func (r *Run) hung() {
	r.stage("calm", timely, 15000, nothing)
	for _, kinds := range [][]string{{"syncs"}, {"writes"}, {"reads"}, {"reads", "writes", "syncs"}} {
		hit := r.victims(r.f)
		r.stage(fmt.Sprint("f disks hang in ", kinds), timely, 10000, func() { r.Hang(hit, kinds...) })
		r.stage("they go on", timely, 4000, func() { r.Hang(hit); r.mended() })
	}
}

// ailing mixes hung disks with kills, wipes and rot, so that entries which wait in memory for a write are lost there.
func (r *Run) ailing() {
	const rotting, sound record.Disk = "rotting", "sound"
	r.stage("calm", timely, 10000, nothing)
	for range r.Spells {
		hung := r.some(r.oneOf(r.f, r.f+1, r.Size), r.all)
		calls := kit.Pick(r.Fate, []string{"writes"}, []string{"syncs"}, []string{"reads"}, []string{"reads", "writes"})
		spoilt, disk, ms := r.some(r.f, r.all), kit.Pick(r.Fate, empty, rotten, rotting, sound), 1000+r.below(6000)
		r.begin(fmt.Sprintf("%d hang in %v, f %s", len(hung), calls, disk),
			record.Stage{Expects: free, Ailing: len(hung) > r.f || disk != sound, Unreadable: len(hung) > r.f && calls[0] == "reads"})
		if disk == rotting {
			for _, node := range spoilt {
				r.RotLog(node, 5)
			}
			r.load.AskAgain()
		} else if disk != sound {
			r.SwapDisks(spoilt, disk)
		}
		kit.Sleep(r.below(300))
		r.Hang(hung, calls...)
		kit.Sleep(ms)
		r.Kill(kit.Pick(r.Fate, hung, hung, r.all, nil)...)
		r.stage("  they go on, or start again", resumes, 5000, func() { r.Hang(hung); r.Start(r.all...) })
		r.stage("  after", timely, 4000, r.mended)
	}
}

// restoreFromDisks stops all nodes, and restores the valley from what their disks hold.
func (r *Run) restoreFromDisks() {
	r.Kill(r.all...)
	r.Restore(r.all)
	r.Start(r.all...)
	r.mended()
}

// wayOut loses more journals than can be spared, but not all that hold any reading, and follows docs/restoring.md.
func (r *Run) wayOut() {
	for range r.Spells {
		hit, w := r.some(r.spare+1+r.below(2*r.Quorum()-r.Size-1), r.all), weather{Loss: r.oneOf(0, 20), Delay: 40}
		r.stage("calm", timely, 1000+r.below(3000), func() { r.SetWeather(w); r.KeepOld(r.all...) })
		r.stage(fmt.Sprintf("%d bad disks, %d%% loss", len(hit), w.Loss), free, 0, func() {
			if r.below(2) == 0 { // the newest readings are on few of the disks that remain
				r.SetWeather(weather{Delay: 40, Deaf: r.some(r.spare, r.others(hit...))})
				kit.Sleep(r.below(2000))
			}
			for i, p := range hit { // the first may have got as far as their fence
				if r.SwapDisks([]int{p}, kit.Pick(r.Fate, empty, empty, old)); i < r.spare {
					kit.Sleep(r.oneOf(0, r.below(60)))
				}
			}
			if kit.Sleep(r.below(2000)); r.below(2) == 0 {
				r.Kill(r.all...)
				r.Start(r.all...)
			}
			r.SetWeather(w)
			kit.Sleep(3000)
		})
		lost := kit.Filter(hit, func(p int) bool {
			status := r.load.Status(p)
			return status.Condition == "" || status.Protocol.JournalLost
		})
		r.stage(fmt.Sprint("lost ", lost), free, 0, kit.If(len(lost) > r.spare, r.restoreFromDisks, r.mended))
		r.stage("after", resumes, 5000, nothing)
	}
}

// beyond rolls back a whole quorum, with no liar, while the nodes that know better are up and connected.
// The documents promise nothing here, but P28 has no limit. The valley may stop.
func (r *Run) beyond() {
	r.stage("calm", timely, 2000, nothing)
	r.stage("disks copied", free, 4000, func() { hit := r.Running(); r.Pause(hit...); r.KeepOld(hit...) })
	r.stage("a quorum rolled back", free, 8000, func() { r.SwapDisks(r.some(r.Quorum(), r.all), old) })
}
