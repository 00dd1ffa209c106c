package main

// The judge sees the record and the roster, and nothing else. This file has the log's promises and those about time.

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"

	"github.com/hdevalence/ed25519consensus"
	"golang.org/x/mod/sumdb/tlog"
)

type Judge struct {
	events    []Event // a copy, in which CoAP's replies are also answers
	lock      sync.Mutex
	broken    map[string][]string
	cases     map[string]int
	notes     map[string]int
	log       []Hex
	stored    []tlog.Hash
	roots     sync.Map
	bySensor  map[int][]int64    // the indices of each sensor's entries
	signedAt  map[string]float64 // of each honest payload
	history   map[int][]*Event   // each process's starts, signals and bad disks
	twinAt    map[int]float64
	shown     map[int][]Shown // each process's longest log so far; under -1, anyone's
	rounds    map[int][]Shown // the same, with each one's newest round in place of a size
	served    map[*Event]float64
	waiting   map[int][]*Event // each process's answers that an entry waits
	weathers  []*Event
	machine   []*Event
	stageList []*Event
	slowPolls []bool  // of each request to /l under loss, whether it took longer than with no loss
	newGates  float64 // from when the follower's words are this program's own
}

type Shown struct {
	at   float64
	size int64
}

// With -untimed, only these checks are made. However slow the machine is, that cannot break them.
var (
	untimed  bool
	timeless = []string{"certified", "durable", "one-order", "never-back", "one-payload", "sensor-order", "no-forgery", "catches-up", "not-stale",
		"coap-stale", "true-reads", "true-lists", "well-formed", "tells-once", "coap-trimmed", "follows-all", "gate-safe", "no-false-loss", "no-false-ban"}
)

var theEnd = &Event{Kind: "final log", Proc: -1}

func (j *Judge) need(ok bool, check string, e *Event, what string, args ...any) {
	if untimed && !has(timeless, check) {
		return
	}
	j.lock.Lock()
	defer j.lock.Unlock()
	if j.cases[check]++; !ok {
		j.broken[check] = append(j.broken[check], fmt.Sprintf("%s (%s %.60s, process %d, %.3f to %.3f s)", fmt.Sprintf(what, args...), e.Kind, e.Text, e.Proc, e.From/1000, e.At/1000))
	}
}

func (j *Judge) note(what string) { j.lock.Lock(); j.notes[what]++; j.lock.Unlock() }

func (j *Judge) ReadHashes(at []int64) (found []tlog.Hash, _ error) {
	for _, i := range at {
		found = append(found, j.stored[i])
	}
	return
}

func (j *Judge) root(size int64) tlog.Hash {
	root, known := j.roots.Load(size)
	if !known {
		root, _ = tlog.TreeHash(max(0, min(size, int64(len(j.log)))), j)
		j.roots.Store(size, root)
	}
	return root.(tlog.Hash)
}

func (j *Judge) logged(i int64, entry Hex) bool {
	return i >= 0 && i < int64(len(j.log)) && bytes.Equal(j.log[i], entry)
}

// pastMarks is the first index from this one on that holds no mark.
func (j *Judge) pastMarks(index int64) int64 {
	for index < int64(len(j.log)) && isMark(j.log[index]) {
		index++
	}
	return index
}

// latest is the index of a sensor's last entry in the log of that size, or -1, and its last number there.
func (j *Judge) latest(sensor int, size int64) (index int64, last uint64) {
	own := j.bySensor[sensor]
	if count, _ := slices.BinarySearch(own, size); count > 0 {
		_, _, last, _ = parse(j.log[own[count-1]])
		return own[count-1], last
	}
	return -1, 0
}

// holder is the index of the first entry that covers a number, or -1.
func (j *Judge) holder(sensor int, number uint64) int64 {
	own := j.bySensor[sensor]
	if i := sort.Search(len(own), func(i int) bool { _, _, to, _ := parse(j.log[own[i]]); return to >= number }); i < len(own) {
		return own[i]
	}
	return -1
}

func (j *Judge) shownBy(p int, before float64) int64 { return newest(j.shown[p], before) }

func newest(past []Shown, before float64) int64 {
	if count := sort.Search(len(past), func(i int) bool { return past[i].at >= before }); count > 0 {
		return past[count-1].size
	}
	return 0
}

// life is the start that a request to a process followed, or nil.
func (j *Judge) life(p int, at float64) (start *Event) {
	for _, e := range j.history[p] {
		if e.Kind == "start" && e.At <= at {
			start = e
		}
	}
	return
}

// floor is the longest log that anyone had seen before the start of the process that was asked.
func (j *Judge) floor(e *Event) int64 {
	if start := j.life(e.Proc, e.From); start != nil {
		return j.shownBy(-1, start.At)
	}
	return 0
}

func (j *Judge) correct(e *Event) bool {
	at, twin := j.twinAt[e.Proc%n]
	if start := j.life(e.Proc, e.From); start != nil && start.Text == "earlier" {
		return false
	}
	return e.Proc >= 0 && (!twin || e.At < at)
}

// busy says how the machine was doing in a stretch of time.
func (j *Judge) busy(from, to float64) string {
	load, late, first, last := 0.0, 0, j.machine[0], j.machine[0]
	for _, e := range j.machine {
		if e.At < from {
			first = e
		} else if e.From <= to {
			last = e
			load, late = max(load, must(strconv.ParseFloat(e.Text, 64))), max(late, e.Code)
		}
	}
	return fmt.Sprintf("load %.0f, cores %.0f%% idle, checker %d ms late", load, 100*(last.Wait-first.Wait)/(last.At-first.At), late)
}

func receipts(a *Answer) (found []Outcome) {
	for _, o := range append(a.Outcomes[:len(a.Outcomes):len(a.Outcomes)], a.Outcome) {
		if o.Logged != nil {
			found = append(found, *o.Logged)
		} else if o.State == "saved" || o.Entry != nil {
			found = append(found, o)
		}
	}
	return
}

func judge(record []Event, out io.Writer) *Judge {
	j := &Judge{events: slices.Clone(record), broken: map[string][]string{}, cases: map[string]int{}, notes: map[string]int{}, bySensor: map[int][]int64{},
		signedAt: map[string]float64{}, history: map[int][]*Event{}, twinAt: map[int]float64{}, shown: map[int][]Shown{}, rounds: map[int][]Shown{}, served: map[*Event]float64{},
		waiting: map[int][]*Event{}}
	j.finalLog(out)
	each(8, func(worker int) {
		for i := worker; i < len(j.events); i += 8 {
			if e := &j.events[i]; e.Coap != nil && e.Kind != "stray" {
				j.decodeCoap(e)
			} else if e.Answer != nil && e.Answer.Receipt != nil {
				e.Answer = &Answer{Outcome: e.Answer.Receipt.Outcome, Seal: e.Answer.Receipt.Seal, Last: e.Answer.Last}
			}
			j.proofs(&j.events[i])
		}
	})
	j.growth()
	j.answers()
	j.mostPollsAreQuick()
	j.addresses()
	j.health()
	j.getsLevel()
	j.mistakes()
	if lying {
		j.believed()
	}
	if upgrading { // a state lives for 5 s
		j.newGates = j.upgraded("follower") + 5000
	}
	if j.field(); fielded {
		j.loggers()
		j.subscribers()
	}
	j.stages(out)
	return j
}

func (j *Judge) finalLog(out io.Writer) {
	finals, ours, peak := map[int][]Hex{}, map[string]bool{}, 0
	for i := range j.events {
		switch e := &j.events[i]; e.Kind {
		case "due", "rival", "odd":
			for _, entry := range e.Sent {
				if ours[string(entry)] = true; e.Kind == "due" {
					j.signedAt[string(entry[:len(entry)-64])] = e.At
				}
			}
		case "twin":
			j.twinAt[e.Proc] = e.At
		case "stage":
			j.stageList = append(j.stageList, e)
		case "weather":
			j.weathers = append(j.weathers, e)
		case "machine":
			j.machine = append(j.machine, e)
		case "start", "disk", "rot", "signal":
			if j.history[e.Proc] = append(j.history[e.Proc], e); e.Kind == "signal" {
				peak = max(peak, e.Code)
				j.need(e.Code < 128<<10, "bounded", e, "%d MB", e.Code>>10)
			}
		case "died", "stuck":
			j.need(false, "stays-up", e, "a node ended by itself, or was unwell for 30 s: %s", e.Text)
		case "final":
			if e.Code == 200 {
				if finals[e.Proc] = append(finals[e.Proc], e.Answer.Entries...); len(finals[e.Proc]) > len(j.log) {
					j.log = finals[e.Proc]
				}
			}
		}
	}
	last := map[int]uint64{}
	for i, entry := range j.log {
		j.stored = append(j.stored, must(tlog.StoredHashes(int64(i), entry, j))...)
		if isMark(entry) {
			continue
		}
		sensor, from, to, _ := parse(entry)
		j.need(from <= last[sensor]+1 && last[sensor]+1 <= to, "sensor-order", theEnd, "a hole or a repeat at index %d", i)
		j.need(ours[string(entry)] || sensor == spooled || sensor >= subscriberSensor(0) && fielded || sensor >= toolSensor(tools[0]) && lying, "no-forgery", theEnd, "no gauge signed index %d", i)
		last[sensor], j.bySensor[sensor] = to, append(j.bySensor[sensor], int64(i))
	}
	for p := range n {
		if _, liar := j.twinAt[p]; !liar {
			j.need(j.pastMarks(int64(len(finals[p]))) == int64(len(j.log)) && slices.EqualFunc(finals[p], j.log[:len(finals[p])], func(a, b Hex) bool { return bytes.Equal(a, b) }), "reaches-all", theEnd, "node %d ends with another log, of %d entries", p, len(finals[p]))
		}
	}
	fmt.Fprintf(out, "%d nodes, %d twins, %d events, a log of %d entries, peak memory %d MB\n", n, len(j.twinAt), len(j.events), len(j.log), peak>>10)
}

// proofs judges each answer by itself.
func (j *Judge) proofs(e *Event) {
	a := e.Answer
	if a == nil || has(unproved, e.Kind) || e.Kind == "document" {
		return
	}
	if s := a.Seal; s != nil {
		j.need(s.holds(), "certified", e, "a false seal")
		j.need(j.root(s.Head.Size) == hash(s.Head.Root), "one-order", e, "a seal for no prefix of the final log")
	}
	for _, o := range receipts(a) {
		j.need(o.holds(a.Seal), "certified", e, "a false receipt")
		j.need(j.logged(o.Index, o.Entry), "durable", e, "a receipt for index %d, which the final log lacks", o.Index)
	}
	if a.Entries != nil {
		j.need(a.pageHolds(), "certified", e, "a false page")
	}
	for i, entry := range a.Entries {
		if !j.logged(a.From+int64(i), entry) || e.Kind == "final" && !isMark(entry) && !signed(entry) {
			j.need(j.logged(a.From+int64(i), entry), "one-order", e, "a page differs from the final log")
			j.need(signed(entry), "no-forgery", e, "a false signature")
		}
	}
	if e.Code != 200 {
		return
	}
	var x, y int64
	switch e.Kind {
	case "consistency":
		fmt.Sscanf(e.Text, "/v1/consistency?from=%d&to=%d", &x, &y)
		j.need(a.From == x && a.To == y && tlog.CheckTree(hashes(a.Proof), y, j.root(y), x, j.root(x)) == nil, "true-reads", e, "a false consistency proof")
	case "fresh":
		version := e.Text[2:3]
		message := pack(tag("tidewatch/"+version+"/fresh"), roster.network, roster.Epoch, must(hex.DecodeString(e.Text[len(e.Text)-64:])), a.Seal.message())
		if version == "2" {
			message = pack(message, a.Voted)
		}
		j.need(ed25519consensus.Verify([]byte(roster.Node[e.Proc%n].Key), message, a.Signature), "true-reads", e, "a false witness")
	case "receipt":
		j.need(e.Text == fmt.Sprint("/v1/receipts/", a.Index) && a.Entry != nil, "true-reads", e, "the receipt of another index")
	case "stream":
		j.need(e.Text == fmt.Sprint("/v1/follow?from=", a.From), "true-reads", e, "a page starts at %d", a.From)
	case "page", "final":
		fmt.Sscanf(e.Text, "/v1/log?from=%d&limit=%d", &x, &y)
		end := x + int64(len(a.Entries))
		j.need(a.From == x && end-x <= y && (a.Next == nil) == (end >= a.Seal.Head.Size) && (a.Next == nil || *a.Next == end && end > x), "true-reads", e, "a page's place, length or next")
	case "last":
		sensor, _, to, _ := parse(a.Entry)
		j.need(to == a.Last && (to == 0 || e.Text == fmt.Sprint("/v1/sensors/", sensor)), "true-reads", e, "a last number without its receipt")
	}
}

// growth holds the answers against each other, in time.
func (j *Judge) growth() {
	payloads, heads := map[[2]uint64]string{}, map[int64]*Seal{}
	for i := range j.events {
		e, a := &j.events[i], j.events[i].Answer
		if a != nil && slices.ContainsFunc(a.Outcomes, func(o Outcome) bool { return o.State == "waiting" }) {
			j.waiting[e.Proc] = append(j.waiting[e.Proc], e)
		}
		if a == nil || a.Seal == nil {
			continue
		}
		for _, o := range receipts(a) {
			sensor, _, to, payload := parse(o.Entry) // a gap may begin at numbers that are taken: it holds its last
			key := [2]uint64{uint64(sensor), to}
			j.need(payloads[key] == "" || payloads[key] == payload, "one-payload", e, "two payloads for one number")
			payloads[key] = payload
		}
		head := a.Seal.Head
		j.need(heads[head.Round] == nil || bytes.Equal(heads[head.Round].Head.Root, head.Root), "one-order", e, "two heads for round %d", head.Round)
		if heads[head.Round] = a.Seal; j.correct(e) {
			j.need(head.Size >= j.shownBy(e.Proc, e.From), "never-back", e, "a log of %d, where it had shown %d", head.Size, j.shownBy(e.Proc, e.From))
			j.need(head.Size >= j.floor(e), "catches-up", e, "a log of %d, where %d had been seen before its start", head.Size, j.floor(e))
		}
		if saved := j.shownBy(-1, e.From-3000); e.Text == besideTwins {
			j.need(head.Size >= saved, "reaches-all", e, "a log of %d while the twins ran, where %d had been seen 3 s before", head.Size, saved)
		}
		for _, p := range []int{e.Proc, -1} {
			if head.Size > j.shownBy(p, math.Inf(1)) {
				j.shown[p] = append(j.shown[p], Shown{e.At, head.Size})
			}
			if head.Round > newest(j.rounds[p], math.Inf(1)) {
				j.rounds[p] = append(j.rounds[p], Shown{e.At, head.Round})
			}
		}
		if start := j.life(e.Proc, e.From); j.served[start] == 0 {
			j.served[start] = e.At
		}
	}
	rounds := slices.Sorted(maps.Keys(heads))
	j.need(slices.IsSortedFunc(rounds, func(a, b int64) int { return int(heads[a].Head.Size - heads[b].Head.Size) }), "one-order", theEnd, "a later round is shorter")
}

// seenAt is when any client first saw a seal over an index.
func (j *Judge) seenAt(index int64) float64 {
	past := j.shown[-1]
	if i := sort.Search(len(past), func(i int) bool { return past[i].size > index }); i < len(past) {
		return past[i].at
	}
	return math.Inf(1)
}

// field judges the project's own programs.
func (j *Judge) field() {
	next, printed, fed, finished := int64(0), map[int64]bool{}, 0, false
	value := func(index int64) int { return int(int32(binary.LittleEndian.Uint32(j.log[index][24:]))) }
	// settled says whether a gauge had been on one side for 5 s, in saved readings, with no other signed since.
	settled := func(sensor int, high bool, e *Event) bool {
		index, last := j.latest(sensor, j.shownBy(-1, e.From-5000))
		for ; index >= 0 && j.signedAt[string(j.log[index][:28])] < e.At; index = j.holder(sensor, last) {
			if last++; value(index) > 3000 != high {
				return false
			}
		}
		return last > 0 && index >= 0
	}
	for i := range j.events {
		switch e := &j.events[i]; e.Kind {
		case "follower":
			j.need(e.Answer.Index <= j.pastMarks(next) && j.logged(e.Answer.Index, e.Answer.Entry), "follows-all", e, "index %d is false, or came before %d", e.Answer.Index, next)
			next = max(next, e.Answer.Index+1)
		case "gauge":
			printed[e.Answer.Index] = true
		case "fed":
			fed = e.Code
		case "ended":
			finished = finished || e.Text == "gauge" && e.Code == 0
			j.need(e.Text == "gauge" && e.Code == 0, "stays-up", e, "it ended with %s", e.Failure)
		case "checked", "doubted":
			j.need(has(j.exitCodes(e), e.Code), "true-tools", e, "exit code %d: %s", e.Code, e.Failure)
		case "gate", "far gate", "steady gate":
			if e.From < j.newGates {
				continue
			}
			j.note(fmt.Sprintf("%s %s, exit code %d", e.Kind, map[bool]string{true: e.Text, false: "on a level"}[rules[e.Text] == nil], e.Code))
			ids, high, low := rules[e.Text], 0, 0
			for _, id := range ids {
				if settled(id, true, e) {
					high++
				} else if settled(id, false, e) {
					low++
				}
			}
			if 2*high > len(ids) {
				j.need(e.Code != 0, "gate-safe", e, "clear in a flood")
			} else if 2*low > len(ids) {
				j.need(e.Code != 10, "gate-true", e, "alert with the river low")
			}
		}
	}
	if before := 0; fed > 0 {
		for _, index := range j.bySensor[spooled] {
			reading := j.log[index][0] == 1
			if j.need(reading && value(index) > before && printed[index], "gauge-keeps", theEnd, "index %d is a gap or a repeat, or was never printed", index); reading {
				before = value(index)
			}
		}
		j.need(finished && before == fed, "gauge-keeps", theEnd, "it was last given %d, and the log ends with %d", fed, before)
	}
}

func (j *Judge) stages(out io.Writer) {
	var stages, dues, wanted []*Event
	saved, again, twinsEnd := map[string]float64{}, map[string]float64{}, math.Inf(1)
	for i := range j.events {
		switch e := &j.events[i]; e.Kind {
		case "stage":
			stages = append(stages, e)
		case "due":
			dues = append(dues, e)
		case "twins end":
			twinsEnd = e.At
		case "wanted": // only the first crowd is timed
			if wanted == nil || e.From < wanted[0].From+3000 {
				wanted = append(wanted, e)
			}
		case "submit", "again":
			for k := range e.Sent {
				times, payload := map[bool]map[string]float64{true: saved, false: again}[e.Kind == "submit"], string(e.Sent[k][:len(e.Sent[k])-64])
				if a := e.Answer; a != nil && times[payload] == 0 && (e.Coap != nil && a.State == "saved" || k < len(a.Outcomes) && a.Outcomes[k].State == "saved") {
					times[payload] = e.At
				}
			}
		}
	}
	when := func(times map[string]float64, entry Hex) float64 {
		if at := times[string(entry[:len(entry)-64])]; at > 0 {
			return at
		}
		return math.Inf(1)
	}
	j.need(len(dues) > map[bool]int{false: 500, true: 20}[resting], "drains", theEnd, "the run did next to nothing")
	fmt.Fprintf(out, "%7s %-48s %8s %6s %6s %6s  (ms, from due to receipt)\n", "s", "stage", "readings", "p50", "p99", "max")
	for i, s := range stages[:len(stages)-1] {
		waits, first, backlog, next := []float64{}, math.Inf(1), 0.0, stages[i+1]
		for _, e := range dues {
			at := when(saved, e.Sent[0])
			if e.From < s.At {
				backlog = max(backlog, at-s.At)
			} else if e.From < next.At {
				j.need(at < twinsEnd, "drains", e, "never saved, or only once the twins were ended")
				// The quorum may be gone from the start of the next stage: the last 3 s before that have no promise.
				// In a resting valley, a stage waits for its own readings.
				if first = min(first, at); s.Code != timely || next.Code == timely || next.Text == "drain" || e.From < next.At-3000 || resting && (!dry || e.Text == "lone") {
					waits = append(waits, at-e.From)
				}
			}
		}
		if slices.Sort(waits); len(waits) == 0 {
			continue
		}
		p99, busy, note := waits[len(waits)*99/100], j.busy(s.At, next.At), ""
		switch s.Code {
		case timely:
			j.need(p99 <= 3000, "timely", s, "p99 is %.0f ms, at %s", p99, busy)
		case free:
			note = "no promise; "
		case outage:
			note = "no quorum; "
			j.need(first > next.At, "needs-quorum", s, "saved without a quorum")
		case resume:
			note = fmt.Sprintf("resumed in %.0f, backlog %.0f; ", first-s.At, backlog)
			j.need(first < s.At+5000, "resumes", s, "the first new reading took %.0f ms, at %s", first-s.At, busy)
			if end := slices.IndexFunc(stages[i:], func(e *Event) bool { return e.Code == free || e.Code == outage }); stages[i+end].At > s.At+15000 {
				j.need(backlog <= 15000, "recovers", s, "the backlog took %.0f ms, at %s", backlog, busy)
			}
		}
		fmt.Fprintf(out, "%7.1f %-48s %8d %6.0f %6.0f %6.0f  %s%s\n", s.At/1000, s.Text, len(waits), waits[len(waits)/2], p99, waits[len(waits)-1], note, busy)
	}
	var waits []float64
	for _, e := range wanted {
		for _, entry := range e.Sent {
			waits = append(waits, max(0, when(again, entry)-j.owedFrom(e)))
		}
	}
	if slices.Sort(waits); len(waits) > 0 {
		p99, busy := waits[len(waits)*99/100], j.busy(wanted[0].From, wanted[0].From+5000)
		fmt.Fprintf(out, "%7.1f %-48s %8d %6.0f %6.0f %6.0f  %s\n", wanted[0].From/1000, "old receipts", len(waits), waits[len(waits)/2], p99, waits[len(waits)-1], busy)
		j.need(p99 <= 3000, "old-receipts", wanted[0], "p99 is %.0f ms, at %s", p99, busy)
	}
}

func (j *Judge) report(out io.Writer) {
	fmt.Fprintln(out, "cases:", j.cases)
	for _, what := range slices.Sorted(maps.Keys(j.notes)) {
		fmt.Fprintf(out, "%8d  %s\n", j.notes[what], what)
	}
	for _, check := range slices.Sorted(maps.Keys(j.broken)) {
		kinds := map[string]int{}
		fmt.Fprintf(out, "BROKEN %s, %d times of %d\n", check, len(j.broken[check]), j.cases[check])
		for _, text := range j.broken[check] { // three of each kind
			kind := strings.Map(func(r rune) rune { return map[bool]rune{true: -1, false: r}[r >= '0' && r <= '9'] }, text[:strings.LastIndex(text, " (")])
			if kinds[kind]++; kinds[kind] <= 3 && len(kinds) <= 12 {
				fmt.Fprintln(out, "   ", text)
			}
		}
	}
}
