package main

// The faults. All plans but `control`, `wayout` and `beyond` stay within the bound: twins and bad disks are at most f together.

import (
	"fmt"
	"slices"
	"sync/atomic"
)

// What a stage promises: nothing about time; p99 within 3 s; no seals; or service again within 5 s.
const free, timely, outage, resume = 0, 1, 2, 3

type Plan struct {
	steps                   func()
	control, resting, exact bool // it must fork; gauges report only when told; it needs n = 3f+1
	delayed                 bool // it delays datagrams, also without -wire
}

var (
	plans = map[string]Plan{
		"control":  {steps: controlPlan, control: true, exact: true},
		"short":    {steps: shortPlan},
		"twins":    {steps: twinsPlan, exact: true},
		"known":    {steps: knownPlan, exact: true},
		"rest":     {steps: restPlan, resting: true},
		"chaos":    {steps: chaosPlan},
		"lull":     {steps: chaosPlan, resting: true},
		"dry":      {steps: chaosPlan, resting: true},
		"disks":    {steps: disksPlan},
		"handover": {steps: handoverPlan},
		"hung":     {steps: hungPlan},
		"ailing":   {steps: ailingPlan},
		"behind":   {steps: behindPlan},
		"relapse":  {steps: relapsePlan, resting: true},
		"field":    {steps: fieldPlan},
		"jitter":   {steps: jitterPlan, delayed: true},
		"far":      {steps: farPlan, delayed: true},
		"wayout":   {steps: wayOutPlan},
		"liars":    {steps: liarsPlan},
		"mistakes": {steps: mistakesPlan, resting: true},
		"upgrade":  {steps: upgradePlan},
		"beyond":   {steps: beyondPlan},
	}
	lossy  = Weather{Loss: 20}
	spells int
	stuck  atomic.Bool // a node did not mend, so more faults could add up past f
)

func nothing() {}

// stage makes a fault, and leaves it for some time.
func stage(name string, promise, ms int, fault func()) {
	record(Event{Kind: "stage", Text: name, Code: promise})
	epoch.Add(1)
	fault()
	sleep(ms)
}

// victims picks nodes that are not twins or spared: first those that the status API shows as authors.
func victims(count int, spared ...int) (picked []int) {
	others := slices.DeleteFunc(dice.Perm(n), func(p int) bool { return twinned[p].Load() || has(spared, p) })
	a, _ := ask(watcher, others[0], "status", "/v1/status")
	if a.Protocol == nil {
		a.Protocol = &Protocol{}
	}
	for _, p := range append(a.Protocol.Authors, others...) {
		if has(others, p) && !has(picked, p) && len(picked) < count {
			picked = append(picked, p)
		}
	}
	return
}

func some(count int, from []int) []int {
	from = slices.Clone(from)
	dice.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
	return from[:min(count, len(from))]
}

func twins() (ps []int) {
	for p := range 2 * n {
		if twinned[p%n].Load() {
			ps = append(ps, p)
		}
	}
	return
}

// mended waits until every correct node is healthy with a sound journal, so that faults never add up past f.
func mended() { healthy(without(nodes, twins()...)...) }

func healthy(ps ...int) {
	each(len(ps), func(i int) {
		for p, end := ps[i], now()+30000; ; sleep(100) {
			if a, _ := ask(watcher, p, "status", "/v1/status"); a.Condition == "healthy" && !a.Protocol.JournalLost {
				return
			} else if now() > end {
				stuck.Store(true)
				record(Event{Kind: "stuck", Proc: p, Text: a.Condition + ": " + a.Summary})
				return
			}
		}
	})
}

// strike pauses the present authors, and then wakes them and pauses their successors.
func strike(count, times, ms int) {
	for paused := []int{}; times > 0; times-- {
		paused = victims(count, paused...)
		pause(paused...)
		sleep(ms)
		wake(paused...)
	}
}

// blackout kills all, kills them again so many times in recovery, and then starts all but those that stay away.
func blackout(name string, w Weather, again int, away ...int) {
	ps := alive()
	kill(ps...)
	stage(name+": all killed", outage, 2000, func() { weather(w) })
	stage(name+": again in recovery", free, 0, func() {
		for range again {
			start(ps...)
			sleep(pick(dice, 30+dice.IntN(100), 100+dice.IntN(900), 1900+dice.IntN(500)))
			kill(ps...)
		}
	})
	stage(name+": started", resume, 5000, func() { start(without(ps, away...)...) })
	stage(name+": after", timely, 5000, nothing)
	stage(name+": all back", timely, 500, func() { start(ps...); mended() })
}

// controlPlan breaks the fault bound, to show that the twins can fork a log and that the judge would see it.
func controlPlan() {
	stage("control: f+1 twins, split", free, 8000, func() { clone(victims(f + 1)...); weather(Weather{Side: victims(f), Cut: true}) })
	stage("control: both sides restarted", free, 5000, func() { ps := alive(); kill(ps...); start(ps...) })
}

// shortPlan gives every check a case, in a record that is small enough to doctor.
func shortPlan() {
	stage("calm", timely, 14000, nothing)
	stage("f authors wiped", timely, 2000, func() { swapDisks(victims(f), "empty"); mended() })
	blackout("blackout", Weather{}, 1)
	stage("all ask for old receipts", timely, 6000, askAgain)
}

func twinsPlan() {
	var v []int
	stage("calm", timely, 5000, nothing)
	stage("20% loss, disks copied", timely, 6000, func() { weather(lossy); keepOld(nodes...) })
	stage("loss, f authors killed", timely, 10000, func() { v = victims(f); kill(v...) })
	stage("loss, they return", timely, 2000, func() { start(v...); mended() })
	stage("loss, authors paused every 2 s", timely, 0, func() { strike(f, 6, 2000); mended() })
	stage("loss, authors paused every 0.3 s", timely, 0, func() { strike(f-1, 25, 300); mended() })
	stage("loss, f authors wiped", timely, 3000, func() { swapDisks(victims(f), "empty"); mended() })
	stage("loss, f authors rolled back", timely, 3000, func() { swapDisks(victims(f), "old"); mended() })
	stage("loss, f authors cut off", timely, 10000, func() { weather(Weather{Loss: 20, Side: victims(f), Cut: true}) })
	v = victims(n / 2)
	stage("splitting", free, 0, func() { weather(Weather{Loss: 20, Side: v, Cut: true}) })
	stage("split in halves", outage, 6000, nothing)
	stage("split healed, loss", resume, 5000, func() { weather(lossy) })
	stage("loss, after the split", timely, 5000, mended)
	blackout("blackout, loss", lossy, 1)
	stage("f/2 twins, f/2 wiped or rolled back", timely, 5000, func() {
		clone(victims(f / 2)...)
		weather(Weather{Loss: 20, Side: victims(f + 1)})
		swapDisks(victims(f-f/2), "empty", "old")
		mended()
	})
	stage("f-1 twins, 1 author paused, loss", timely, 0, func() { // the pauses keep bringing twins into office
		clone(victims(f - 1 - f/2)...)
		weather(Weather{Loss: 20, Side: victims(f + 1)})
		strike(1, 20, 700)
	})
	stage("f-1 twins, mixed, 1 author paused, loss", timely, 0, func() { weather(Weather{Loss: 20, Mixed: true}); strike(1, 16, 700) })
	stage("f twins, a side each, loss", timely, 12000, func() { mended(); clone(victims(1)...); weather(Weather{Loss: 20, Side: victims(f)}) })
	stage("f twins, mixed, loss", timely, 8000, func() { weather(Weather{Loss: 20, Mixed: true}) })
	stage("f twins, moving split, crashes", free, 0, func() { // the quorum keeps changing sides
		for i := range 12 {
			weather(Weather{Loss: dice.IntN(21), Side: victims(f + i%2), Cut: true})
			sleep(500 + dice.IntN(2000))
			v = victims(dice.IntN(3))
			kill(v...)
			start(v...)
		}
	})
	stage("f twins, split healed, loss", resume, 5000, func() { weather(Weather{Loss: 20, Side: victims(f)}) })
	stage("f twins, loss, after the split", timely, 6000, mended)
	blackout("f twins, blackout, loss", Weather{Loss: 20, Side: victims(f + 1)}, 1)
	stage("f twins, calm", timely, 3000, func() { weather(Weather{Side: victims(f)}) })
}

// knownPlan has the faults behind the bugs that ../journal/independent-check.md lists.
func knownPlan() {
	var v []int
	stage("calm, disks copied", timely, 4000, func() { keepOld(nodes...) })
	for _, loss := range []int{0, 20} {
		name := fmt.Sprint(loss, "% loss: ")
		stage(name+"f paused", timely, 6000, func() { weather(Weather{Loss: loss}); v = victims(f); pause(v...) })
		stage(name+"woken, f others cut off", timely, 6000, func() {
			others := victims(f, v...)
			wake(v...)
			sleep(dice.IntN(200))
			v = others
			weather(Weather{Loss: loss, Side: v, Cut: true})
		})
		stage(name+"healed, f others deaf", timely, 6000, func() { v = victims(f, v...); weather(Weather{Loss: loss}); weather(Weather{Loss: loss, Deaf: v}) })
		stage(name+"hearing, f others killed", timely, 6000, func() { v = victims(f, v...); weather(Weather{Loss: loss}); kill(v...) })
		stage(name+"they return", timely, 1000, func() { start(v...); mended() })
	}
	weather(Weather{})
	v = victims(f + 1)
	kill(v...)
	stage("long outage", outage, 30000, nothing)
	stage("one returns", resume, 5000, func() { start(v[0]) })
	stage("bare quorum after the outage", timely, 11000, nothing)
	stage("all ask for old receipts", timely, 6000, askAgain)
	stage("the others return", timely, 1000, func() { start(v...); mended() })
	blackout("kills in recovery", Weather{}, 5, victims(f)...)
	stage("f wiped, and killed as they catch up", timely, 1000, func() {
		v = victims(f)
		for swapDisks(v, "empty"); dice.IntN(8) > 0; start(v...) {
			sleep(50 + dice.IntN(500))
			kill(v...)
		}
		mended()
	})
	stage("f away, disks copied", timely, 4000, func() { keepOld(nodes...); v = victims(f); kill(v...) })
	ignorant := append(victims(f, v...), v...)
	kill(nodes...)
	stage("f rolled back, the ignorant start", outage, 5000, func() {
		for _, p := range ignorant[:f] {
			spoil(p, "old")
		}
		start(ignorant...)
	})
	stage("one that knows starts", free, 5000, func() { start(some(1, without(nodes, ignorant...))...) })
	stage("all start", resume, 5000, func() { start(nodes...); mended() })
	stage("f twins", timely, 3000, func() { clone(victims(f)...); weather(Weather{Side: victims(f)}); keepOld(twins()...) })
	stage("f twins, which keep losing their disks", timely, 0, func() {
		for range 8 {
			weather(Weather{Loss: 20, Side: victims(f + dice.IntN(2)), Mixed: dice.IntN(3) == 0})
			swapDisks(some(f, twins()), "empty", "old")
			sleep(500 + dice.IntN(2500))
		}
	})
	stage("the same, in splits and crashes", free, 0, func() { // amnesiac twins and the ignorant are a quorum
		for range 6 {
			v = victims(f)
			weather(Weather{Side: v, Cut: true})
			sleep(1000 + dice.IntN(1500))
			kill(alive()...)
			for _, p := range twins() {
				spoil(p, pick(dice, "empty", "old"))
			}
			weather(Weather{Side: append(some(1, without(nodes, append(twins(), v...)...)), v...), Cut: true})
			start(append(twins(), nodes...)...)
			sleep(1000 + dice.IntN(3000))
		}
	})
	stage("f twins, healed", resume, 5000, func() { weather(Weather{Side: victims(f)}) })
	stage("f twins, after", timely, 4000, mended)
}

// restPlan has no load but what it asks for. After the victims are chosen, nobody asks for a status or a challenge.
func restPlan() {
	var v []int
	rest := func(name string, promise int, fault func()) { stage(name, promise, 0, func() { sleep(5000); fault() }) }
	rest("all gauges at once", timely, burst)
	rest("a lone reading", timely, func() { keepOld(nodes...); lone(dice.IntN(n)) })
	v = victims(f)
	rest("f killed, all gauges at once", timely, func() { kill(v...); burst() })
	for _, disk := range []string{"", "old", "empty", ""} {
		rest("f back on their "+disk+" disks, a lone one", timely, func() {
			if kill(v...); disk != "" {
				swapDisks(v, disk)
			}
			start(v...)
			serving(v[0])
			sleep(pick(dice, 0, dice.IntN(3000)))
			lone(v[0])
		})
		mended()
		others := victims(f, v...)
		rest("f restarted, f others gone, a lone one", timely, func() {
			kill(v...)
			start(v...)
			serving(v...)
			pick(dice, kill, pause)(others...)
			lone(pick(dice, without(nodes, others...)...))
			lone(v[0])
			wake(others...)
			start(others...)
		})
		mended()
		v = victims(f)
	}
	rest("20% loss, f cut off, lone ones", timely, func() {
		weather(Weather{Loss: 20, Side: v, Cut: true})
		for range 6 {
			lone(pick(dice, without(nodes, v...)...))
			sleep(dice.IntN(2500))
		}
	})
	rest("20% loss, f cut off, all gauges at once", timely, burst)
	rest("healed, f others cut off, a lone one", timely, func() {
		weather(lossy)
		weather(Weather{Loss: 20, Side: some(f, without(nodes, v...)), Cut: true})
		lone(v[0])
	})
	weather(Weather{})
	for _, ms := range []int{0, dice.IntN(2500), 6000} {
		mended()
		up := without(nodes, victims(n-quorum)...)
		rest("all killed", free, func() { kill(nodes...) })
		stage("a bare quorum started", map[bool]int{true: resume, false: free}[ms == 0], 0, func() {
			if start(up...); ms == 0 {
				lone(up[0])
			}
			sleep(ms)
		})
		stage(fmt.Sprint("a lone one after ", ms, " ms"), map[bool]int{true: resume, false: timely}[ms > 0 && ms < 5000], 0, func() { lone(pick(dice, up...)) })
		stage("then all gauges at once", timely, 0, burst)
		start(nodes...)
	}
	stage("all back", timely, 0, mended)
	stage("a plain reader after a rest", timely, 0, func() { sleep(11000); askPlainly(v[0]); sleep(6000); askPlainly(dice.IntN(n)) })
	stage("a plain reader of a node that is cut off", timely, 0, func() {
		weather(Weather{Side: v, Cut: true})
		lone(pick(dice, without(nodes, v...)...))
		sleep(6000)
		askPlainly(v[0])
		weather(Weather{})
		mended()
	})
}

// chaosPlan draws spells of faults, and after each leaves exactly a quorum of correct nodes, which must go on.
// As `lull` it runs in a resting valley, where a few gauges report during the faults, and lone ones after them.
// As `dry` that valley also has the project's gauge, follower and gate, and cheats, which all act seldom.
func chaosPlan() {
	stage("calm, disks copied", timely, 2000, func() { clone(victims(dice.IntN(f + 1))...); weather(Weather{Side: victims(f)}); keepOld(alive()...) })
	all, correct := alive(), without(nodes, twins()...)
	delays := random(-2)
	delay := func() int { return pick(delays, 0, 40, 40, 300, 3000) }
	for spell := range spells {
		var tainted []int
		name := fmt.Sprintf("%d twins, spell %d", n-len(correct), spell)
		stage(name, free, 0, func() {
			for end := now() + 3000 + 12000*dice.Float64(); now() < end; sleep(pick(dice, dice.IntN(50), dice.IntN(400), dice.IntN(2500))) {
				ps := some(pick(dice, 1, 1+dice.IntN(f+1), 1+dice.IntN(len(all)), len(all)), all)
				for i := dice.IntN(6) - 3; resting && i > 0; i-- {
					pick(dice, gauges...).kicks <- true
				}
				switch dice.IntN(12) {
				case 0:
					kill(ps...)
				case 1:
					kill(ps...)
					start(ps...)
				case 2:
					pause(ps...)
				case 3:
					weather(Weather{Loss: pick(dice, 0, 20, 60), Delay: delay(), Side: some(dice.IntN(n), nodes), Cut: true})
				case 4:
					weather(Weather{Loss: pick(dice, 0, 20), Delay: delay(), Mixed: true, Deaf: some(dice.IntN(f+2), all), Mute: some(dice.IntN(f+2), all)})
				case 5:
					keepOld(ps[0])
				case 6, 7:
					if p := ps[0]; has(twins(), p) || has(tainted, p) || len(tainted) < f-(n-len(correct)) {
						if has(correct, p) && !has(tainted, p) {
							tainted = append(tainted, p)
						}
						swapDisks(ps[:1], pick(dice, "empty", "old", "old", "rotten"))
					}
				case 8:
					weather(Weather{Loss: pick(dice, 0, 20), Delay: delay(), Side: some(dice.IntN(n), nodes)})
				default:
					ps = pick(dice, ps, all)
					start(ps...)
					wake(ps...)
				}
			}
		})
		chosen := some(quorum, without(correct, tainted...))
		others, w := without(all, chosen...), Weather{Loss: pick(dice, 0, 20), Delay: 40, Side: some(f, chosen)}
		how := pick(dice, "killed", "paused", "deaf", "mute", "left alone")
		switch how {
		case "killed":
			kill(others...)
		case "paused":
			pause(others...)
		case "deaf":
			w.Deaf = others
		case "mute":
			w.Mute = others
		}
		alone := func(times int) {
			for ; resting && times > 0; times-- {
				lone(pick(dice, chosen...))
				sleep(pick(dice, 0, dice.IntN(300), dice.IntN(2500)))
			}
		}
		name, early, end := fmt.Sprintf("  a quorum, %d%% loss, others %s", w.Loss, how), dice.IntN(2), now()+5000
		stage(name, resume, 0, func() { weather(w); start(chosen...); wake(chosen...); alone(early); sleep(int(end-now()) + 1) })
		stage("  after", timely, map[bool]int{false: 4000}[resting], func() { alone(3) })
		stage("  all back", timely, map[bool]int{false: 3000}[resting], func() {
			weather(Weather{Loss: w.Loss, Delay: w.Delay, Side: w.Side})
			start(all...)
			if wake(all...); resting {
				level()
			}
			alone(1)
			mended()
		})
		if stuck.Load() {
			return
		}
	}
}

// disksPlan replaces every disk in turn, as fast as the nodes say is safe, and rots logs under running nodes.
func disksPlan() {
	stage("calm", timely, 15000, func() { keepOld(nodes...) })
	for range 4 {
		stage("every disk replaced in turn", timely, 0, func() {
			for order := dice.Perm(n); len(order) > 0; order = order[min(f, len(order)):] {
				swapDisks(order[:min(f, len(order))], pick(dice, "empty", "empty", "old", "rotten"))
				mended()
			}
		})
		v := some(f, nodes)
		kill(nodes...)
		stage("at once all killed, f emptied", outage, 0, func() {
			for _, p := range v {
				spoil(p, "empty")
			}
		})
		stage("all started", resume, 5000, func() { start(nodes...) })
		stage("after", timely, 4000, mended)
	}
	v := some(f, nodes)
	for range 3 {
		stage("f logs rot under their nodes", timely, 8000, func() {
			for _, p := range v {
				rot(p, 20)
			}
			askAgain()
		})
		stage("those restart", timely, 3000, func() { kill(v...); start(v...); mended() })
	}
}

// handoverPlan keeps cutting off f nodes just after f others have come back, so the quorum needs nodes that have just fetched.
func handoverPlan() {
	var v []int
	for range 2 * spells {
		stage("healed, f others deaf", timely, 6000, func() {
			v = victims(f, v...)
			weather(Weather{})
			sleep(dice.IntN(150))
			weather(Weather{Deaf: v})
		})
	}
	stage("healed", timely, 1000, func() { weather(Weather{}); mended() })
}

// hungPlan hangs f disks. Their nodes must still answer in time, and the others go on.
func hungPlan() {
	stage("calm", timely, 15000, nothing)
	for _, kinds := range [][]string{{"syncs"}, {"writes"}, {"reads"}, {"reads", "writes", "syncs"}} {
		v := victims(f)
		stage(fmt.Sprint("f disks hang in ", kinds), timely, 10000, func() { hang(v, kinds...) })
		stage("they go on", timely, 4000, func() { hang(v); mended() })
	}
}

// ailingPlan mixes hung disks with kills, wipes and rot, so that entries which wait in memory for a write are lost there.
func ailingPlan() {
	stage("calm", timely, 10000, nothing)
	for range spells {
		v, kinds := some(pick(dice, f, f+1, n), nodes), pick(dice, []string{"writes"}, []string{"syncs"}, []string{"reads"}, []string{"reads", "writes"})
		spoilt, disk := some(f, nodes), pick(dice, "empty", "rotten", "rot", "sound")
		stage(fmt.Sprintf("%d hang in %v, f %s", len(v), kinds, disk), free, 1000+dice.IntN(6000), func() {
			if disk == "rot" {
				for _, p := range spoilt {
					rot(p, 5)
				}
				askAgain()
			} else if disk != "sound" {
				swapDisks(spoilt, disk)
			}
			sleep(dice.IntN(300))
			hang(v, kinds...)
		})
		kill(pick(dice, v, v, nodes, nil)...)
		stage("  they go on, or start again", resume, 5000, func() { hang(v); start(nodes...) })
		if stage("  after", timely, 4000, mended); stuck.Load() {
			return
		}
	}
}

// behindPlan lets f nodes fall far behind without a restart, and brings them back on the thinnest link that docs/operating.md allows.
func behindPlan() {
	var v []int
	stage("calm", timely, 3000, nothing)
	stage("f paused for long", timely, 20000, func() { v = victims(f); pause(v...) })
	stage("woken, on thin links", timely, 4000, func() { weather(Weather{Thin: v}); wake(v...); sleep(500); mended() })
	stage("f others cut off for long", timely, 20000, func() { v = victims(f, v...); weather(Weather{Side: v, Cut: true}) })
	stage("healed, on thin links", timely, 4000, func() { weather(Weather{Thin: v}); mended() })
	stage("f others paused", timely, 10000, func() { v = victims(f, v...); weather(Weather{}); pause(v...) })
	stage("woken, but deaf", timely, 7000, func() { weather(Weather{Deaf: v}); wake(v...) })
	stage("hearing, at 20% loss", timely, 4000, func() { weather(Weather{Loss: 20, Thin: v}); mended() })
	stage("f others deaf for long", timely, 20000, func() { v = victims(f, v...); weather(Weather{Deaf: v}) })
	others := victims(f, v...)
	stage("back on thin links, and at once needed", timely, 8000, func() { weather(Weather{Loss: 10, Thin: v}); kill(others...) })
	stage("all back", timely, 1000, func() { weather(Weather{}); start(others...); mended() })
}

// relapsePlan has a blackout just after a wiped node has recovered, in a resting valley. The quorum that returns needs that node.
// It then replaces every disk in turn, as fast as /readyz says is safe, and ends with an outage that only /readyz is asked about.
func relapsePlan() {
	stage("all gauges at once", timely, 0, burst)
	for _, ms := range []int{0, 300, 4000, 0, 4000} {
		p := without(nodes, victims(n-1)...)[0] // no author, since a dismissal's rounds would sync the seal by chance
		stage("one wiped", free, ms, func() { sleep(3000); swapDisks([]int{p}, "empty"); recovered(p) })
		away, emptied := some(n-quorum, without(nodes, p)), dice.IntN(2) == 0
		kill(nodes...)
		stage(fmt.Sprintf("blackout %d ms later, others emptied: %v", ms, emptied), resume, 0, func() {
			if emptied {
				swapDisks(away[:f], "empty")
			}
			start(without(nodes, away...)...)
			if !lone(p) {
				stuck.Store(true) // later readings would wait for this one
			}
		})
		if stage("all back", timely, 0, func() { start(nodes...); mended() }); stuck.Load() {
			return
		}
	}
	stage("every disk replaced in turn", free, 0, func() {
		for _, p := range nodes {
			swapDisks([]int{p}, "empty")
			for end := now() + 30000; !ready(watcher, p); sleep(20) {
				if now() > end {
					stuck.Store(true)
					record(Event{Kind: "stuck", Proc: p, Text: "never ready, after the others were replaced"})
					return
				}
			}
		}
	})
	if stuck.Load() {
		return
	}
	stage("after", timely, 0, func() { lone(dice.IntN(n)); mended(); sleep(3000) })
	v := some(n-quorum+1, nodes)
	kill(v...)
	stage("a quiet outage", outage, 0, func() {
		for end := now() + 29000; now() < end; sleep(250) {
			ready(watcher, without(nodes, v...)[0])
		}
	})
	stage("all back", resume, 0, func() { start(v...); lone(v[0]); mended() })
}

// fieldPlan has mild faults, so that the gates mostly know the answer. What it adds is in loggers.go.
func fieldPlan() {
	var v []int
	stage("calm", timely, 30000, nothing)
	stage("20% loss, f authors killed", timely, 25000, func() { weather(lossy); v = victims(f); kill(v...) })
	stage("they return", timely, 20000, func() { start(v...); weather(Weather{}); mended() })
	blackout("blackout", Weather{}, 0)
	stage("f authors cut off", timely, 25000, func() { weather(Weather{Side: victims(f), Cut: true}) })
	stage("healed", timely, 20000, func() { weather(Weather{}); mended() })
}

// liarsPlan cuts off f correct nodes, so that with the f fronts most nodes show an old log. It then hides those that know better.
func liarsPlan() {
	var v []int
	stage("calm", timely, 35000, nothing)
	for _, hidden := range []int{0, n - 2*f - 1, n - 2*f} {
		stage(fmt.Sprintf("f cut off, the fronts lag, %d hidden", hidden), timely, 14000, func() {
			v = victims(f, fronted...)
			mustLag.Store(true)
			weather(Weather{Side: v, Cut: true, Hidden: some(hidden, without(nodes, append(v, fronted...)...))})
		})
		stage("healed", timely, 4000, func() { mustLag.Store(false); weather(Weather{}); mended() })
	}
	blackout("blackout", Weather{}, 1)
	stage("20% loss", timely, 25000, func() { weather(lossy) })
}

// jitterPlan has links whose delay varies from one datagram to the next, and then links that all turn slow.
func jitterPlan() {
	var v []int
	stage("calm", timely, 2000, nothing)
	for range 4 {
		stage("150 ms of jitter, 10% loss", timely, 10000, func() { weather(Weather{Jitter: 150, Loss: 10}) })
	}
	stage("the same, f authors killed", timely, 10000, func() { v = victims(f); kill(v...) })
	stage("calm, they return", timely, 10000, func() { weather(Weather{}); start(v...); mended() })
	stage("every link takes 300 ms", timely, 15000, func() { weather(Weather{Far: nodes}) })
	stage("calm", timely, 3000, func() { weather(Weather{}); mended() })
}

// farPlan puts f nodes behind a satellite, and then f + 1, so that every quorum needs one. Now and then a near author restarts.
func farPlan() {
	for _, count := range []int{f, f + 1} {
		far := nodes[:count]
		name := fmt.Sprint(count, " far nodes: ")
		stage(name+"5% loss", timely, 10000, func() { weather(Weather{Loss: 5, Far: far}) })
		for range 3 {
			stage(name+"an author restarts", timely, 5000, func() { v := victims(1, far...); kill(v...); sleep(5000); start(v...); healthy(v...) })
		}
	}
	stage("calm", timely, 3000, func() { weather(Weather{}); mended() })
}

// wayOutPlan loses more journals than can be spared, but not all that hold any reading, and follows docs/operating.md.
func wayOutPlan() {
	for range spells {
		v, w := some(n-quorum+1+dice.IntN(2*quorum-n-1), nodes), Weather{Loss: pick(dice, 0, 20), Delay: 40}
		stage("calm", timely, 1000+dice.IntN(3000), func() { weather(w); keepOld(nodes...) })
		stage(fmt.Sprintf("%d bad disks, %d%% loss", len(v), w.Loss), free, 0, func() {
			if dice.IntN(2) == 0 { // the newest readings are on few of the disks that remain
				weather(Weather{Delay: 40, Deaf: some(n-quorum, without(nodes, v...))})
				sleep(dice.IntN(2000))
			}
			for i, p := range v { // the first may have got as far as their fence
				if swapDisks([]int{p}, pick(dice, "empty", "empty", "old")); i < n-quorum {
					sleep(pick(dice, 0, dice.IntN(60)))
				}
			}
			if sleep(dice.IntN(2000)); dice.IntN(2) == 0 {
				kill(nodes...)
				start(nodes...)
			}
			weather(w)
			sleep(3000)
		})
		lost := slices.DeleteFunc(slices.Clone(v), func(p int) bool {
			a, _ := ask(watcher, p, "status", "/v1/status")
			return a.Protocol != nil && !a.Protocol.JournalLost
		})
		trusted := some(max(0, len(lost)-(n-quorum)), lost)
		stage(fmt.Sprint("lost ", lost, ", trusted ", trusted), free, 0, func() {
			for _, p := range trusted {
				trust(p, true)
				sleep(dice.IntN(1500))
			}
			healthy(trusted...)
			for _, p := range trusted {
				trust(p, false)
				healthy(p)
			}
			mended()
		})
		if stuck.Load() {
			return
		}
		stage("after", resume, 5000, nothing)
	}
}

// beyondPlan rolls back a whole quorum, with no liar, while the nodes that know better are up and connected.
// The documents promise nothing here, but the customer's rule for old disks has no limit. The valley may stop.
func beyondPlan() {
	stage("calm", timely, 2000, nothing)
	stage("disks copied", free, 4000, func() { v := alive(); pause(v...); keepOld(v...) })
	stage("a quorum rolled back", free, 8000, func() { swapDisks(some(quorum, nodes), "old") })
}
