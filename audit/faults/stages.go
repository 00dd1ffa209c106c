package faults

import (
	"fmt"
	"os"
	"slices"
	"time"

	"tidewatch/audit/clients"
	"tidewatch/audit/record"
)

// Run takes the valley through every stage, under load or else quiet. Each fault lasts for `hold`, and each stage ends in health.
func (v *Valley) Run(load *clients.Clients, period, hold time.Duration, quiet bool) error {
	r := run{v, load, hold, load.Roster.Faults(), len(v.nodes) - load.Roster.Quorum()}
	v.start(v.all()...)
	r.awaitHealth()
	stages := r.stages()
	if v.disks != nil {
		stages = r.powerStages()
	}
	if quiet {
		stages = r.quietStages()
		load.StartQuiet()
	} else {
		load.Start(period)
		load.StartPrograms(v.program)
	}
	load.StartWatchers()
	stop := make(chan struct{})
	defer close(stop)
	go v.timeSyncs(stop)
	for _, stage := range stages {
		if v.err != nil {
			break
		}
		fmt.Fprintln(os.Stderr, "stage:", stage.name)
		v.record.Note(record.Stage, stage.name)
		stage.act()
		r.awaitHealth()
	}
	if v.err != nil {
		fmt.Fprintln(os.Stderr, "the stages are cut short:", v.err)
	}
	load.Finish()
	return v.err
}

type run struct {
	*Valley
	load   *clients.Clients
	hold   time.Duration
	faults int // how many nodes may have bad disks
	spare  int // how many may be absent
}

type stage struct {
	name string
	act  func()
}

func (r run) stages() []stage {
	return []stage{
		{"calm", r.serve},
		// This empties most disks, so it comes before the stages whose marks the final logs must show.
		{"the way out of lost journals", r.wayOut},
		{"authors killed", r.authorsKilled},
		{"authors paused", r.authorsPaused},
		{"authors cut off", func() { r.authorsCut(r.cut) }},
		{"authors deaf", func() { r.authorsCut(r.deafen) }},
		{"bare quorum, 20% loss", r.bareQuorum},
		{"no side has a quorum", r.split},
		{"blackout, and again in recovery", r.blackout},
		{"a long outage", r.longOutage},
		{"old disks", r.oldDisks},
		{"empty disks", r.emptyDisks},
		{"damaged disks", r.damagedDisks},
		{"full disk", r.fullDisk},
		{"the ignorant wake first", r.ignorantFirst},
		{"too many journals lost", r.tooManyLost},
		{"a stranger hoards the API", r.hoarded},
		{"return to a quiet valley", r.quietReturn},
	}
}

func (r run) authorsKilled() {
	victims := r.victims(r.spare)
	r.kill(victims...)
	r.serve()
	r.start(victims...)
}

func (r run) authorsPaused() {
	victims := r.victims(r.spare)
	r.pause(victims...)
	r.serve()
	r.resume(victims...)
}

func (r run) authorsCut(cut func(...int)) {
	cut(r.victims(r.spare)...)
	r.serve()
	r.heal()
}

func (r run) bareQuorum() {
	victims := r.victims(r.spare)
	r.lose(20)
	r.kill(victims...)
	r.serve()
	r.serve()
	r.start(victims...)
	r.awaitHealth()
	r.heal()
}

func (r run) split() {
	r.cut(r.victims(len(r.nodes) / 2)...)
	time.Sleep(r.hold)
	r.heal()
	r.serveAfterOutage()
}

// blackout kills all at once, twice more while they recover, and then starts exactly a quorum.
func (r run) blackout() {
	late := r.victims(r.spare)
	r.kill(r.all()...)
	for range 2 {
		r.start(r.all()...)
		time.Sleep(time.Duration(50+r.random.IntN(2500)) * time.Millisecond)
		r.kill(r.all()...)
	}
	r.start(r.others(late)...)
	r.serveAfterOutage()
	r.start(late...)
}

// longOutage builds up a backlog, and gives the valley two short lives, in which readings reach the log but their gauges
// do not hear of it. Exactly a quorum must then find those old receipts, and save the rest, under the usual load.
func (r run) longOutage() {
	r.kill(r.all()...)
	time.Sleep(4 * r.hold)
	for range 2 {
		r.start(r.all()...)
		r.awaitNewSeals()
		time.Sleep(500 * time.Millisecond)
		r.kill(r.all()...)
	}
	r.start(r.all()[r.spare:]...)
	time.Sleep(4 * r.hold)
	r.start(r.all()[:r.spare]...)
}

func (r run) oldDisks() {
	victims := r.victims(r.faults)
	r.backUp(victims)
	r.kill(victims...)
	r.putBack(record.Spoil, victims...)
	r.rejoin(victims)
}

func (r run) emptyDisks() {
	victims := r.victims(r.faults)
	r.kill(victims...)
	r.empty(victims...)
	r.rejoin(victims)
}

// damagedDisks rots the log under a running node, then rots all files of a dead one, then cuts a third's in half.
func (r run) damagedDisks() {
	victims := r.victims(3)
	r.await("a log on disk", func() bool {
		info, err := os.Stat(r.path(victims[0], "data/log-000000.entries"))
		return err == nil && info.Size() > 0
	})
	r.harm(victims[0], "log-*", r.rot)
	r.record.Note(record.Sound, "its journal is whole", victims[0])
	for i, act := range []func(*os.File, int64) error{r.rot, halve} {
		victim := victims[1+i]
		r.kill(victim)
		r.harm(victim, "*", act)
		r.rejoin([]int{victim})
	}
}

func (r run) fullDisk() {
	victim := len(r.nodes) - 1
	ballast := r.fill(victim)
	r.await("the node with a full disk to stop", func() bool {
		select {
		case <-r.nodes[victim].ended:
			return true
		default:
			return false
		}
	})
	r.kill(victim)
	r.failed(os.Remove(ballast))
	r.start(victim)
}

// ignorantFirst saves readings on a bare quorum, and rolls back f of it. Those and the absent are started alone, then
// with one node that knows: a quorum in which all but one have never heard of the newest readings.
func (r run) ignorantFirst() {
	ignorant := r.victims(r.faults + r.spare)
	rolledBack, absent, knowing := ignorant[:r.faults], ignorant[r.faults:], r.others(ignorant)
	r.kill(absent...)
	r.backUp(rolledBack)
	r.kill(r.all()...)
	r.putBack(record.Spoil, rolledBack...)
	for _, nodes := range [][]int{ignorant, knowing[:1]} {
		r.start(nodes...)
		time.Sleep(r.hold)
	}
	r.start(knowing[1:]...)
	r.serveAfterOutage()
	r.awaitHealth()
	r.record.Note(record.Sound, "", rolledBack...)
}

// tooManyLost must stop the valley. As the emptied nodes cannot have voted, their true folders may then go back.
func (r run) tooManyLost() {
	victims := r.victims(r.spare + 1)
	r.kill(victims...)
	r.copyAside(victims...)
	r.empty(victims...)
	r.start(victims...)
	time.Sleep(max(r.hold, 4*time.Second))
	r.kill(victims...)
	r.putBack(record.Sound, victims...)
	r.start(victims...)
	r.serveAfterOutage()
}

// wayOut leaves the newest readings on one disk alone, which may lack their seal. Those with old or empty disks wake
// first, and must not take each other's word. Then it follows "Lost journals" in docs/operating.md.
func (r run) wayOut() {
	all := r.all()
	absent, keeper, lost := all[:r.spare], all[r.spare], all[r.spare+1:]
	trusted := lost[:len(lost)-r.spare]
	r.kill(absent...)
	r.serve()
	r.deafen(keeper)
	r.kill(all...)
	r.heal()
	r.empty(lost...)
	for _, nodes := range [][]int{r.others([]int{keeper}), {keeper}} {
		r.start(nodes...)
		time.Sleep(r.hold / 2)
	}
	r.kill(trusted...)
	r.configure("1i trust_lost_journal = true", trusted...)
	r.record.Note(record.Trust, "", trusted...)
	r.start(trusted...)
	r.awaitHealth()
	r.serve()
	r.record.Note(record.Sound, "", lost...)
	r.configure("/^trust_lost_journal/d", trusted...)
	for _, node := range trusted {
		r.kill(node)
		r.start(node)
		r.awaitHealth()
	}
	r.serveAfterOutage()
}

func (r run) hoarded() {
	defer r.load.Hoard()()
	r.serve()
	r.serve()
}

// quietReturn brings nodes back when nobody signs any more, so that no new reading prompts them to catch up.
func (r run) quietReturn() {
	victims := r.victims(r.spare)
	r.kill(victims...)
	r.serve()
	r.load.StopWriting()
	r.start(victims...)
}

// backUp copies the folders of running nodes, and lets the valley move on from there.
func (r run) backUp(nodes []int) {
	r.pause(nodes...)
	r.copyAside(nodes...)
	r.resume(nodes...)
	r.serve()
}

func (r run) rejoin(nodes []int) {
	r.start(nodes...)
	r.awaitHealth()
	r.serve()
	r.record.Note(record.Sound, "", nodes...)
}

// serve holds things as they are, and then until more readings are saved.
func (r run) serve() {
	time.Sleep(r.hold)
	before := r.load.Saved()
	r.await("readings to be saved", func() bool { return r.load.Saved() > before+20 })
}

// serveAfterOutage serves for long enough that a full run times some readings beyond the 5 s allowed for a return.
func (r run) serveAfterOutage() {
	time.Sleep(r.hold / 2)
	r.serve()
}

func (r run) awaitHealth() {
	for node := range r.nodes {
		r.await(fmt.Sprint("node ", node, " to be healthy"), func() bool { return r.status(node).Condition == "healthy" })
	}
}

// victims are the present authors, whose loss hurts most, and then nodes drawn at random.
func (r run) victims(count int) (nodes []int) {
	var authors []int
	for _, author := range r.status(0).Protocol.Authors {
		if author != nil { // A lane has none during an election.
			authors = append(authors, *author)
		}
	}
	for _, node := range append(authors, r.random.Perm(len(r.nodes))...) {
		if !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes[:count:count]
}
