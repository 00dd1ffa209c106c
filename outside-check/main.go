// Command outside-check is a black-box checker of Tidewatch. Start it with ./run, or judge a kept record again:
//
//	go run . -judge -plan PLAN -dir FOLDER
package main

import (
	"compress/gzip"
	"crypto/ed25519"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// An Event is one line of the record. Times are in ms: a request was sent at From, and answered at At.
type Event struct {
	Kind, Text string `json:",omitempty"`
	Proc, Code int
	From, At   float64
	Sent       []Hex     `json:",omitempty"`
	Answer     *Answer   `json:",omitempty"`
	Failure    string    `json:",omitempty"` // why no answer came
	Wait       float64   `json:",omitempty"` // a submission's wait_ms
	Line       int       `json:",omitempty"` // of an answer in lines: 1, 2, and so on, then -1 for its end
	ID         int64     `json:",omitempty"` // the same in all lines of one answer
	Lacks      string    `json:",omitempty"` // a header that the answer should have had
	TakesOld   bool      `json:",omitempty"` // the request said that an old log would do
	Coap       *Exchange `json:",omitempty"`
}

var (
	seed    uint64
	began   = time.Now()
	events  []Event
	writing sync.Mutex
	watcher = client(9003)
	dice    *rand.Rand
)

func now() float64 { return float64(time.Since(began).Microseconds()) / 1000 }
func sleep(ms int) { time.Sleep(time.Duration(ms) * time.Millisecond) }
func after(ms int, act func()) *time.Timer {
	return time.AfterFunc(time.Duration(ms)*time.Millisecond, act)
}
func random(id int) *rand.Rand { return rand.New(rand.NewPCG(seed, uint64(id))) }

// Readers keep adding marks, so their answers are left out once the final logs are being read.
var closing atomic.Bool

func record(e Event) {
	writing.Lock()
	defer writing.Unlock()
	if e.At = now(); !closing.Load() || e.From == 0 || e.Kind == "final" {
		events = append(events, e)
	}
}

func has[T comparable](list []T, x T) bool { return slices.Contains(list, x) }

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func without(list []int, others ...int) []int {
	return slices.DeleteFunc(slices.Clone(list), func(p int) bool { return has(others, p) })
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func each(count int, work func(int)) {
	var group sync.WaitGroup
	for i := range count {
		group.Go(func() { work(i) })
	}
	group.Wait()
}

// gaugeMachine notes the machine's load, the idle time of this run's cores, and how late this program wakes. It excuses nothing.
func gaugeMachine() {
	var cores unix.CPUSet
	must(0, unix.SchedGetaffinity(0, &cores))
	for {
		late, idle, from := 0.0, 0, now()
		for range 25 {
			before := now()
			sleep(10)
			late = max(late, now()-before-10)
		}
		for line := range strings.Lines(string(must(os.ReadFile("/proc/stat")))) { // this also ends a run that is out of descriptors
			var core, skip, ticks, waiting int
			if got, _ := fmt.Sscanf(line, "cpu%d %d %d %d %d %d", &core, &skip, &skip, &skip, &ticks, &waiting); got == 6 && line[3] != ' ' && cores.IsSet(core) {
				idle += 10 * (ticks + waiting)
			}
		}
		record(Event{Kind: "machine", From: from, Code: int(late), Wait: float64(idle / cores.Count()), Text: strings.Fields(string(must(os.ReadFile("/proc/loadavg"))))[0]})
	}
}

// besideTwins is the last request while the twins run. No other client asks for just this.
const besideTwins = "/v1/log?from=0&limit=3"

func drive(plan Plan) {
	dice = random(-1)
	for s := range firstHonest + honest + fieldSensors() + toolSensors() {
		keys = append(keys, ed25519.NewKeyFromSeed(pack(seed, uint64(s), make([]byte, 16))))
	}
	nodesEarlier.Store(upgrading)
	if toolsEarlier.Store(upgrading); lying {
		fronted = nodes[:f]
	}
	if install(); wired || plan.delayed {
		go tapWire()
	}
	if slowed {
		dawdle()
	}
	start(nodes...)
	mended()
	startFronts()
	loading.Store(true)
	go gaugeMachine()
	startClients()
	stopField := func() {}
	if !resting || dry {
		stopField = startField()
	}
	plan.steps()
	stage("drain", free, 3000, func() {
		loading.Store(false)
		for end := now() + 20000; !plan.control && unsaved.Load() > 0 && now() < end; {
			sleep(100)
		}
	})
	stopField()
	if len(twins()) > 0 && !plan.control { // a liar may hand in a cheat's entry at any time, and the logs must be still as they are read
		each(n, func(p int) { // their end must not excuse a node that they have kept behind
			for tries := 0; tries < map[bool]int{false: 30, true: 100}[damaged[p]] && !twinned[p].Load(); tries++ {
				if _, code := ask(watcher, p, "page", besideTwins); code == 200 {
					return
				}
				sleep(100)
			}
			if !twinned[p].Load() {
				record(Event{Kind: "stuck", Proc: p, Text: "it shows no log while the twins run"})
			}
		})
		record(Event{Kind: "twins end"})
		kill(twins()...)
		sleep(5000)
	}
	auditAndVerify()
	closing.Store(true)
	each(n, func(p int) { // the final logs; a node whose files were damaged gets 10 s for each page, to mend it
		for from, tries := 0, 0; tries < map[bool]int{false: 30, true: 100}[damaged[p]] && !twinned[p].Load(); {
			a, code := ask(watcher, p, "final", fmt.Sprintf("/v1/log?from=%d&limit=2048", from))
			if from += len(a.Entries); code != 200 {
				tries++
				sleep(100)
			} else if len(a.Entries) == 0 {
				return
			} else if damaged[p] {
				tries = 0
			}
		}
	})
	kill(alive()...)
	writing.Lock() // for good: the record is closed
}

func keepRecord() {
	file := must(gzip.NewWriterLevel(must(os.Create(dir+"/record.jsonl.gz")), gzip.BestSpeed))
	for _, e := range events {
		must(0, json.NewEncoder(file).Encode(e))
	}
	must(0, file.Close())
}

func readRecord() {
	loadRoster(dir + "/roster.toml")
	setSize(len(roster.Node))
	for lines := json.NewDecoder(must(gzip.NewReader(must(os.Open(dir + "/record.jsonl.gz"))))); lines.More(); {
		events = append(events, Event{})
		must(0, lines.Decode(&events[len(events)-1]))
	}
}

func main() {
	flag.StringVar(&program, "program", "", "the tidewatch program")
	flag.StringVar(&dir, "dir", "", "the folder for the valley and the record")
	flag.Uint64Var(&seed, "seed", 1, "draws the faults and the load")
	flag.IntVar(&honest, "gauges", 0, "honest gauges (default: by the plan and the size)")
	flag.IntVar(&spells, "spells", 8, "how many spells of faults chaos, lull, dry, ailing and wayout have")
	flag.StringVar(&settings, "settings", "", "more options for `roster assemble`, such as --lanes=1")
	flag.BoolVar(&wired, "wire", false, "an attacker replays datagrams, and in the plans with spells also delays them")
	flag.BoolVar(&slowed, "slow", false, "the nodes' disks are slow, and their clocks jump about")
	flag.StringVar(&earlier, "earlier", "", "the program that the plan upgrade begins with")
	flag.StringVar(&firmware, "firmware", "", "the firmware's C example, for the plan liars")
	flag.StringVar(&python, "python", "", "a Python that has the package, for the plan liars")
	name := flag.String("plan", "twins", strings.Join(slices.Sorted(maps.Keys(plans)), ", "))
	size := flag.Int("nodes", 13, "4 to 200")
	again := flag.Bool("judge", false, "judge the record that was kept in -dir")
	doctored := flag.Bool("doctor", false, "then plant lies in copies of the record, which must each be caught")
	flag.BoolVar(&untimed, "untimed", false, "judge only the promises in which time has no part")
	flag.Parse()
	plan, known := plans[*name]
	if !known || *size < 4 || *size > 200 || plan.exact && *size%3 != 1 {
		fmt.Println("there is no such plan, or it needs another number of nodes: those with twins need 3f+1")
		os.Exit(2)
	}
	mistaken = *name == "mistakes"
	if lying, upgrading = *name == "liars", *name == "upgrade"; upgrading && earlier == "" && !*again {
		fmt.Println("the plan upgrade needs -earlier, with the whole path of a program")
		os.Exit(2)
	}
	if resting, dry, hanging, fielded = plan.resting, *name == "dry", *name == "hung" || *name == "ailing", *name == "field" || upgrading; *again {
		readRecord()
	} else {
		if setSize(*size); honest == 0 && plan.resting {
			honest = map[bool]int{true: min(4000, 28000/n), false: 100}[*name == "rest"]
		} else if honest == 0 {
			honest = min(400, 68000/(n*n)+50)
		}
		drive(plan)
	}
	result := verdict(plan.control, *doctored)
	if !*again && !strings.HasPrefix(result, "PASS") {
		keepRecord()
	}
	must(0, os.WriteFile(dir+"/verdict", fmt.Appendf(nil, "%s (%s, %d nodes, seed %d)", result, *name, n, seed), 0o644))
}
