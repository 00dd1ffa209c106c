package main

// The plan `upgrade`: the valley and its tools begin as the program that -earlier names, and keep their folders, spools and bookmarks.
// The earlier program is held to the log's promises only. Its other bugs are not this one's.

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
)

var (
	earlier                    string
	nodesEarlier, toolsEarlier atomic.Bool
)

func version(isEarlier *atomic.Bool) string {
	return map[bool]string{true: earlier, false: program}[isEarlier.Load()]
}

// stop ends nodes as systemd does, and waits for them.
func stop(ps ...int) {
	each(len(ps), func(i int) {
		if cmd := running[ps[i]].Swap(nil); cmd != nil {
			record(Event{Kind: "signal", Proc: ps[i], Text: syscall.SIGTERM.String()})
			for cmd.Process.Signal(syscall.SIGTERM); cmd.Process.Signal(syscall.Signal(0)) == nil; {
				sleep(2)
			}
		}
	})
}

func upgradePlan() {
	var v []int
	change := func(name string, toEarlier bool, end func(...int), away ...int) {
		end(nodes...)
		nodesEarlier.Store(toEarlier)
		stage(name, map[bool]int{true: free, false: resume}[toEarlier], 5000, func() { start(without(nodes, away...)...) })
		stage("after", map[bool]int{true: free, false: timely}[toEarlier], 8000, func() { start(nodes...); mended() })
	}
	stage("the earlier program, 20% loss", free, 12000, func() { weather(lossy) })
	stage("f authors killed", free, 4000, func() { v = victims(f); kill(v...) })
	change("all killed and upgraded, laggards needed", false, kill, some(n-quorum, without(nodes, v...))...)
	stage("going back", free, 0, func() { weather(Weather{}) })
	change("all stopped, back to the earlier program", true, stop)
	stage("f wiped as they are upgraded", free, 0, func() {
		v = victims(f)
		kill(v...)
		sleep(dice.IntN(300))
		swapDisks(v, "empty")
		sleep(dice.IntN(100))
	})
	change("all killed and upgraded", false, kill)
	stage("going back", free, 0, nothing)
	change("all killed, back to the earlier program", true, kill)
	stage("upgraded one by one, and the tools half way", free, 0, func() {
		nodesEarlier.Store(false)
		for i, p := range dice.Perm(n) {
			pick(dice, kill, stop)(p)
			start(p)
			if sleep(8000 / n); i == n/2-1 || n/2-1 < n-quorum && i == n-quorum {
				sleep(5000) // if the wire has changed, the spools fill meanwhile
				toolsEarlier.Store(false)
				sleep(4000)
			}
		}
	})
	stage("all upgraded", resume, 5000, nothing)
	stage("after", timely, 25000, mended)
	blackout("blackout", Weather{}, 1)
	stage("all ask for old receipts", timely, 15000, askAgain)
}

// upgraded is when the last of the earlier program's runs as this tool had ended, or 0.
func (j *Judge) upgraded(tool string) float64 {
	if at := slices.IndexFunc(j.events, func(e Event) bool { return e.Kind == "launched" && e.Text == tool && e.Code == 0 }); upgrading && at >= 0 {
		return j.events[at].At
	}
	return 0
}

// exitCodes are those that a tool may end with. An earlier follower that raised an alert on a dry rule was misled by history
// that was sent again. `verify` must not pass such an alert, and may leave that follower's other documents on the loggers open.
// But an alert on a latest value is checked whole by its receipt, whatever the follower remembered.
func (j *Judge) exitCodes(e *Event) []int {
	var misled bool
	var own *Event
	var logger Logger
	for i := range j.events {
		d := &j.events[i]
		if d.Kind != "alert" && d.Kind != "all-clear" || !upgrading || int64(d.Code) >= j.shownBy(-1, j.newGates) {
			continue
		}
		if at := slices.IndexFunc(loggers, func(l Logger) bool { return l.name == d.Text }); at >= 0 {
			misled = misled || loggers[at].dry
			if strings.HasSuffix(e.Text, fmt.Sprintf("-%d-%s.xml", d.Code, d.Text)) {
				own, logger = d, loggers[at]
			}
		}
	}
	switch {
	case e.Kind == "doubted":
		return []int{1}
	case own == nil || !misled || logger.take == "latest" && own.Kind == "alert":
		return []int{0}
	case logger.dry && own.Kind == "alert":
		return []int{1, 3}
	}
	return []int{0, 3}
}
