package plans

import (
	"fmt"
	"slices"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// chaos draws spells of faults, and after each leaves exactly a quorum of correct nodes, which must go on.
// In a resting valley a few gauges report during the faults, and lone ones after them.
func (r *Run) chaos() {
	r.stage("calm, disks copied", timely, 2000, func() {
		r.Clone(r.victims(r.below(r.f + 1))...)
		r.SetWeather(weather{Side: r.victims(r.f)})
		r.KeepOld(r.Running()...)
	})
	delays := r.Dice(-2)
	for count := range r.Spells {
		s := spell{Run: r, processes: r.Running(), delay: func() int { return kit.Pick(delays, 0, 40, 40, 300, 3000) }}
		r.stage(fmt.Sprintf("%d twins, spell %d", len(r.Twins())/2, count), free, 0, func() {
			for end := record.Now() + 3000 + 12000*r.Fate.Float64(); record.Now() < end; kit.Sleep(r.oneOf(r.below(50), r.below(400), r.below(2500))) {
				s.drawFault()
			}
		})
		s.relent()
	}
}

type spell struct {
	*Run
	processes []int
	tainted   []int // correct nodes whose disks it has spoilt
	delay     func() int
}

func (s *spell) drawFault() {
	hit := s.some(s.oneOf(1, 1+s.below(s.f+1), 1+s.below(len(s.processes)), len(s.processes)), s.processes)
	for kicks := s.below(6) - 3; s.Rests() && kicks > 0; kicks-- {
		s.load.Kick(s.Fate)
	}
	side := func() []int { return s.some(s.below(s.Size), s.all) }
	few := func() []int { return s.some(s.below(s.f+2), s.processes) }
	switch s.below(12) {
	case 0:
		s.Kill(hit...)
	case 1:
		s.Restart(hit...)
	case 2:
		s.Pause(hit...)
	case 3:
		s.SetWeather(weather{Loss: s.oneOf(0, 20, 60), Delay: s.delay(), Side: side(), Cut: true})
	case 4:
		s.SetWeather(weather{Loss: s.oneOf(0, 20), Delay: s.delay(), Mixed: true, Deaf: few(), Mute: few()})
	case 5:
		s.KeepOld(hit[0])
	case 6, 7:
		s.spoil(hit[0])
	case 8:
		s.SetWeather(weather{Loss: s.oneOf(0, 20), Delay: s.delay(), Side: side()})
	default:
		hit = kit.Pick(s.Fate, hit, s.processes)
		s.Start(hit...)
		s.Wake(hit...)
	}
}

// spoil gives a process a bad disk, if that stays within the bound.
func (s *spell) spoil(p int) {
	if !s.IsTwin(p) && !slices.Contains(s.tainted, p) {
		if len(s.tainted)+len(s.Twins())/2 >= s.f {
			return
		}
		s.tainted = append(s.tainted, p)
	}
	s.SwapDisks([]int{p}, kit.Pick(s.Fate, empty, old, old, rotten))
}

func (s *spell) relent() {
	chosen := s.some(s.Quorum(), kit.Without(s.Correct(), s.tainted...))
	others, w := kit.Without(s.processes, chosen...), weather{Loss: s.oneOf(0, 20), Delay: 40, Side: s.some(s.f, chosen)}
	afterwards, how := w, kit.Pick(s.Fate, "killed", "paused", "deaf", "mute", "left alone")
	switch how {
	case "killed":
		s.Kill(others...)
	case "paused":
		s.Pause(others...)
	case "deaf":
		w.Deaf = others
	case "mute":
		w.Mute = others
	}
	lones := func(count int) {
		for range kit.If(s.Rests(), count, 0) {
			s.load.Lone(s.oneOf(chosen...))
			kit.Sleep(s.oneOf(0, s.below(300), s.below(2500)))
		}
	}
	early, end := s.below(2), record.Now()+5000
	s.stage(fmt.Sprintf("  a quorum, %d%% loss, others %s", w.Loss, how), resumes, 0, func() {
		s.SetWeather(w)
		s.Start(chosen...)
		s.Wake(chosen...)
		lones(early)
		kit.Sleep(int(end-record.Now()) + 1)
	})
	s.stage("  after", timely, kit.If(s.Rests(), 0, 4000), func() { lones(3) })
	s.stage("  all back", timely, kit.If(s.Rests(), 0, 3000), func() {
		s.SetWeather(afterwards)
		s.Start(s.processes...)
		if s.Wake(s.processes...); s.Rests() {
			s.level()
		}
		lones(1)
		s.mended()
	})
}

// level waits until every correct node has the longest log that any has, by requests that call no round.
func (r *Run) level() {
	size := func(node int) int64 {
		if seal := r.load.Peek(node).Seal; seal != nil {
			return seal.Head.Size
		}
		return -1
	}
	var longest int64
	for _, node := range r.Correct() {
		longest = max(longest, size(node))
	}
	kit.Each(r.Correct(), func(node int) {
		r.await(node, "the longest log, at rest", 100, func() bool { return size(node) >= longest })
	})
}
