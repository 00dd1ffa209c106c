package main

// The plan `field`: loggers that send their history again, gauges on MQTT, and a gate that hears its state over MQTT.

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	levelKind, rainKind       = 1, 2
	stateBroker, inputsBroker = "1883", "1884"
)

// A Sample is a true measurement, in thousandths. A logger may report it many times.
type Sample struct {
	time  int64
	value int32
}

// A Logger has a sensor and a rule of its own, and measures twice a second.
type Logger struct {
	name, take string
	kind       byte
	above      int32
	next       func(flood bool, last int32) int32
	dry        bool // its true readings never make its rule hold
}

// Every window is 10 s long, and the rule on the latest value has a hold of 4 s.
var loggers = []Logger{
	{"ford", "latest", levelKind, 3000, func(flood bool, _ int32) int32 { return map[bool]int32{false: 1000, true: 4000}[flood] }, false},
	{"surge", "rise", levelKind, 1000, func(flood bool, last int32) int32 {
		return max(1000, last+map[bool]int32{false: -500, true: 400}[flood])
	}, false},
	{"storm", "sum", rainKind, 30000, func(flood bool, _ int32) int32 { return map[bool]int32{true: 9000}[flood] }, false},
	{"ebb", "rise", levelKind, 1000, func(_ bool, last int32) int32 { return map[bool]int32{false: last - 100, true: 900000}[last == 0] }, true},
	{"drizzle", "sum", rainKind, 30000, func(bool, int32) int32 { return 1200 }, true},
}

// The two gauges on MQTT. Messages to the first have a time, so it is also killed. The second is only stopped cleanly.
var subscribers = []string{"dated", "undated"}

var fielded, lying, upgrading, mistaken bool

// These sensors come after the honest ones.
func fieldSensors() int          { return map[bool]int{true: len(loggers) + len(subscribers)}[fielded] }
func loggerSensor(i int) int     { return len(roster.Sensor) - fieldSensors() + i }
func subscriberSensor(i int) int { return loggerSensor(len(loggers) + i) }

func (l Logger) rule(sensor int) string {
	text := fmt.Sprintf("[[rule]]\nname = %q\ngauges = { g%d = %[2]d }\nkind = %q\ntake = %q\nabove = %d.0\nsilent_after = \"30s\"\nheadline = \"High\"\n",
		l.name, sensor, map[byte]string{levelKind: "level", rainKind: "rain"}[l.kind], l.take, l.above/1000)
	return text + map[bool]string{false: "window = \"10s\"\n", true: "hold = \"4s\"\n"}[l.take == "latest"]
}

// script gives what the logger reports at each turn: a new sample, and now and then a stretch of its history before or after it.
// That history begins with samples of three hours ago.
func (l Logger) script(r *rand.Rand) func() []Sample {
	var history []Sample
	flood, turn := false, now()+15000
	measure := func(ago time.Duration) Sample {
		last := append([]Sample{{}}, history[max(0, len(history)-1):]...)
		history = append(history, Sample{time.Now().Add(-ago).UnixMilli(), l.next(flood, last[len(last)-1].value)})
		return history[len(history)-1]
	}
	return func() []Sample {
		if history == nil {
			return []Sample{measure(3 * time.Hour), measure(3*time.Hour - time.Second), measure(0)}
		}
		if now() > turn {
			flood = !flood
			turn = now() + map[bool]float64{false: 16000, true: 8000}[flood] + 10000*r.Float64()
		}
		if time.Now().UnixMilli()-history[len(history)-1].time < 250 { // a late turn: each sample has a time of its own
			return nil
		}
		samples := []Sample{measure(0)}
		if r.IntN(map[bool]int{false: 50, true: 12}[flood]) == 0 {
			from := max(0, len(history)-1-pick(r, 0, r.IntN(20), r.IntN(60), len(history)))
			samples = append(samples, history[from:min(len(history), from+pick(r, 1, 1, 1+r.IntN(30)))]...)
		}
		return samples
	}
}

// A Broker is Mosquitto, on the checker's own loopback. It keeps its sessions across a clean stop.
type Broker struct {
	port string
	cmd  *exec.Cmd
}

func (b *Broker) start() {
	config := fmt.Sprintf("%s/valley/broker-%s.conf", dir, b.port)
	must(0, os.WriteFile(config, fmt.Appendf(nil, "listener %s 127.0.0.1\nuser root\nallow_anonymous true\nmax_queued_messages 100000\npersistence true\npersistence_file %s.db\n", b.port, config), 0o644))
	b.cmd = exec.Command("mosquitto", "-c", config)
	must(0, b.cmd.Start())
	for b.client("pub", "-t", "up", "-n").Run() != nil {
		sleep(20)
	}
}

func (b *Broker) restart(s syscall.Signal, ms int) {
	record(Event{Kind: "broker", Proc: -1, Text: b.port + " " + s.String()})
	b.cmd.Process.Signal(s)
	b.cmd.Wait()
	sleep(ms)
	b.start()
}

func (b *Broker) client(tool string, args ...string) *exec.Cmd {
	return exec.Command("mosquitto_"+tool, append([]string{"-V", "5", "-h", "127.0.0.1", "-p", b.port}, args...)...)
}

// meddle kills the state's broker now and then. It also copies the states that pass, and publishes old ones again,
// retained or not, and new ones with every alert changed to clear.
func meddle(b *Broker, stop *atomic.Bool) {
	var states []string
	var lock sync.Mutex
	go func() {
		for ; !stop.Load(); sleep(100) {
			cmd := b.client("sub", "-t", "tidewatch/state")
			lines := bufio.NewScanner(must(cmd.StdoutPipe()))
			for must(0, cmd.Start()); lines.Scan(); {
				if lock.Lock(); !has(states, lines.Text()) && !strings.Contains(lines.Text(), `"clear" `) {
					states = append(states, lines.Text())
				}
				lock.Unlock()
			}
			cmd.Wait()
		}
	}()
	for r := random(9013); !stop.Load(); sleep(300) {
		lock.Lock()
		seen := states
		lock.Unlock()
		if r.IntN(80) == 0 {
			b.restart(pick(r, syscall.SIGKILL, syscall.SIGTERM), r.IntN(4000))
		} else if len(seen) > 0 {
			newest := seen[len(seen)-1]
			forged := strings.NewReplacer(`"answer":"alert"`, `"answer":"clear" `, `"answer":"unknown"`, `"answer":"clear" `).Replace(newest)
			state := pick(r, pick(r, seen...), pick(r, seen[max(0, len(seen)-12):]...), forged)
			b.client("pub", append([]string{"-t", "tidewatch/state", "-m", state}, pick(r, nil, []string{"-r"})...)...).Run()
		}
	}
}

// subscribedGauges publishes the values 1, 2, 3 and so on, each once, to two of `tidewatch gauge --mqtt`.
// The gauges are stopped in the middle of their backlogs, and their broker is restarted cleanly.
func subscribedGauges() {
	b, r := &Broker{port: inputsBroker}, random(9014)
	b.start()
	stops, value, epoch := make([]func(syscall.Signal), len(subscribers)), 0, time.Now().Unix()-100000
	launch := func(i int) {
		name := subscribers[i]
		must(0, os.WriteFile(dir+"/valley/"+name+".key", fmt.Appendf(nil, "%x\n", keys[subscriberSensor(i)].Seed()), 0o600))
		cmd, expected := command("gauge", "--key", "valley/"+name+".key", "--spool", "valley/"+name, "--mqtt", "127.0.0.1:"+b.port, "--topic", name,
			"--columns", map[bool]string{true: "time,rain", false: "rain"}[i == 0]), new(atomic.Bool)
		done := background(name, cmd, expected)
		stops[i] = func(s syscall.Signal) {
			expected.Store(true)
			cmd.Process.Signal(s)
			select {
			case <-done:
			case <-time.After(30 * time.Second):
				record(Event{Kind: "ended", Proc: -1, Text: name, Code: -1, Failure: "a kill, after it had ignored SIGTERM for 30 s"})
				cmd.Process.Kill()
			}
		}
	}
	storing := func(i int) { // starts a gauge, and waits until it begins to store its backlog
		before := spoolBytes(subscribers[i])
		launch(i)
		for end := now() + 5000; spoolBytes(subscribers[i]) == before && now() < end; {
			time.Sleep(200 * time.Microsecond)
		}
	}
	for i, name := range subscribers { // until it has a session, the broker keeps nothing for it
		launch(i)
		for log := []byte{}; !strings.Contains(string(log), "listening"); sleep(50) {
			log, _ = os.ReadFile(dir + "/" + name + ".log")
		}
	}
	for ; loading.Load(); sleep(500 + r.IntN(3000)) {
		count, how := 1+r.IntN(300), pick(r, 0, 0, 1, 2)
		record(Event{Kind: "publishing", Code: value + count})
		if how < 2 { // the backlog waits at the broker
			each(len(stops), func(i int) { stops[i](syscall.SIGTERM) })
		}
		for i, name := range subscribers {
			var lines []byte
			for v := value + 1; v <= value+count; v++ {
				lines = fmt.Appendf(lines, "%s%d\n", map[bool]string{true: fmt.Sprint(epoch+int64(v), ",")}[i == 0], v)
			}
			cmd := b.client("pub", "-t", name, "-q", "1", "-l")
			cmd.Stdin = strings.NewReader(string(lines))
			must(0, cmd.Run())
		}
		if value += count; how == 0 {
			signals := []syscall.Signal{pick(r, syscall.SIGTERM, syscall.SIGKILL), syscall.SIGTERM}
			each(len(stops), func(i int) { storing(i); stops[i](signals[i]); launch(i) })
		} else if how == 1 {
			each(len(stops), storing)
			b.restart(syscall.SIGTERM, r.IntN(500))
		} else {
			each(len(stops), func(i int) { stops[i](syscall.SIGTERM); launch(i) })
		}
	}
	record(Event{Kind: "published", Code: value})
	for i := range subscribers { // until each has logged as many, and then nothing for 2 s
		for end, before := now()+20000, uint64(0); now() < end; sleep(2000) {
			a, _ := ask(watcher, 0, "last", fmt.Sprint("/v1/sensors/", subscriberSensor(i)))
			if a.Last >= uint64(value) && a.Last == before {
				break
			}
			before = a.Last
		}
		stops[i](syscall.SIGTERM)
	}
}

func spoolBytes(name string) (total int64) {
	for _, path := range must(filepath.Glob(dir + "/valley/" + name + "/*.entries")) {
		if file, err := os.Stat(path); err == nil {
			total += file.Size()
		}
	}
	return
}

var identifier = regexp.MustCompile(`<identifier>tidewatch-\w+-(\d+)-(\w+)</identifier>`)

// recordDocuments notes each alert and all-clear that the follower has written, with the index that tipped its rule.
func recordDocuments() {
	for _, path := range must(filepath.Glob(dir + "/valley/alerts/[^.]*.xml")) {
		if file, err := os.Open(path); err == nil {
			text := string(must(io.ReadAll(file)))
			file.Close()
			m, kind := identifier.FindStringSubmatch(text), map[bool]string{false: "alert", true: "all-clear"}[strings.Contains(text, "AllClear")]
			record(Event{Kind: kind, Proc: -1, Text: m[2], Code: must(strconv.Atoi(m[1]))})
		}
	}
}
