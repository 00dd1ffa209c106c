package programs

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

const stateBroker, inputsBroker, fleetBroker = "1883", "1884", "1885"

var overMQTT = []string{"--mqtt", "127.0.0.1:" + stateBroker, "--secret", "valley/secret"}

// The follower's secret, and the key that it prints for that.
const followerSecret, followerKey = "the audit has no secrets", "a9c28c1ff7e51425aca79eb86689b52dd4d64c09031d976cd1dc461c8960fef3"

// startField adds gauges on MQTT, gates for the loggers' rules, and gates that hear their state over MQTT.
func (p *Programs) startField() {
	var rules []string
	for _, logger := range record.Loggers {
		rules = append(rules, logger.Name)
	}
	kit.Check(os.WriteFile(p.File("secret"), []byte(followerSecret), 0o600))
	go p.startBroker(stateBroker).meddle()
	p.writers.Go(p.runSubscribers)
	for i := range 2 {
		go p.askGate(9030+i, record.Gate, rules, "--state", "valley/state")
	}
	for i := range 6 {
		go p.askGate(9040+i, record.FarGate, slices.Concat(rules, levelRules), "--mqtt", "127.0.0.1:"+stateBroker, "--follower-key", followerKey)
	}
}

// broker is Mosquitto, on the audit's own loopback. It keeps its sessions across a clean stop.
type broker struct {
	*Programs
	port   string
	server *exec.Cmd
}

func (p *Programs) startBroker(port string) *broker {
	b := &broker{Programs: p, port: port}
	b.start()
	return b
}

func (b *broker) start() {
	const settings = "listener %s 127.0.0.1\nuser root\nallow_anonymous true\nmax_queued_messages 100000\npersistence true\npersistence_file %s.db\n"
	config := b.File("broker-" + b.port + ".conf")
	kit.Check(os.WriteFile(config, fmt.Appendf(nil, settings, b.port, config), 0o644))
	b.server = exec.Command("mosquitto", "-c", config)
	kit.Check(b.server.Start())
	for b.client("pub", "-t", "up", "-n").Run() != nil {
		kit.Sleep(20)
	}
}

func (b *broker) restart(signal syscall.Signal, afterMs int) {
	b.Record.Add(record.Event{Kind: record.Remark, Text: "a broker was " + signal.String()})
	b.server.Process.Signal(signal)
	b.server.Wait()
	kit.Sleep(afterMs)
	b.start()
}

func (b *broker) client(tool string, arguments ...string) *exec.Cmd {
	return exec.Command("mosquitto_"+tool, append([]string{"-V", "5", "-h", "127.0.0.1", "-p", b.port}, arguments...)...)
}

// meddle kills the state's broker now and then. It also copies the states that pass, and publishes old ones again,
// retained or not, and new ones with every alert changed to clear. A space marks its own forgeries.
func (b *broker) meddle() {
	var states []string
	var lock sync.Mutex
	go func() {
		for ; !b.isStopping.Load(); kit.Sleep(100) {
			listener := b.client("sub", "-t", "tidewatch/state")
			lines := kit.Must(listener.StdoutPipe())
			kit.Check(listener.Start())
			for line := range kit.Lines(lines) {
				lock.Lock()
				if state := strings.TrimSpace(string(line)); !slices.Contains(states, state) && !strings.Contains(state, `"clear" `) {
					states = append(states, state)
				}
				lock.Unlock()
			}
			listener.Wait()
		}
	}()
	forger := strings.NewReplacer(`"answer":"alert"`, `"answer":"clear" `, `"answer":"unknown"`, `"answer":"clear" `)
	for dice := b.Dice(9013); !b.isStopping.Load(); kit.Sleep(300) {
		lock.Lock()
		seen := states
		lock.Unlock()
		if dice.IntN(80) == 0 {
			b.restart(kit.Pick(dice, syscall.SIGKILL, syscall.SIGTERM), dice.IntN(4000))
		} else if len(seen) > 0 {
			state := kit.Pick(dice, kit.Pick(dice, seen...), kit.Pick(dice, seen[max(0, len(seen)-12):]...), forger.Replace(seen[len(seen)-1]))
			b.client("pub", append([]string{"-t", "tidewatch/state", "-m", state}, kit.Pick(dice, nil, []string{"-r"})...)...).Run()
		}
	}
}

// subscriber is a `tidewatch gauge --mqtt`.
type subscriber struct {
	*broker
	name    string
	isDated bool
	gauge   *job
}

func (s *subscriber) start() {
	s.gauge = s.launch(record.Kind(s.name), s.command("gauge", "--key", s.key(s.name, s.Sensor(s.name)), "--spool", s.File(s.name),
		"--mqtt", "127.0.0.1:"+s.port, "--topic", s.name, "--columns", kit.If(s.isDated, "time,level", "level")))
}

// startStoring starts the gauge, and waits until it begins to store its backlog.
func (s *subscriber) startStoring() {
	starts := s.listenings()
	s.start()
	end := record.Now() + 5000
	for s.listenings() == starts && record.Now() < end {
		time.Sleep(200 * time.Microsecond)
	}
	for before := s.lastWrite(); s.lastWrite() == before && time.Since(before) < 100*time.Millisecond; {
		time.Sleep(200 * time.Microsecond)
	}
}

// listenings is how often the gauge has said that it listens to its broker.
func (s *subscriber) listenings() int {
	said, _ := os.ReadFile(s.Messages(s.name))
	return bytes.Count(said, []byte("listening"))
}

func (s *subscriber) lastWrite() (last time.Time) {
	for _, path := range filesIn(s.File(s.name)) {
		if file, err := os.Stat(path); err == nil && file.ModTime().After(last) {
			last = file.ModTime()
		}
	}
	return last
}

func (s *subscriber) publish(first, last, firstSecond int64) {
	var lines []byte
	for value := first; value <= last; value++ {
		lines = fmt.Appendln(lines, kit.If(s.isDated, fmt.Sprint(firstSecond+value, ","), "")+metres(value))
	}
	publisher := s.client("pub", "-t", s.name, "-q", "1", "-l")
	publisher.Stdin = bytes.NewReader(lines)
	kit.Check(publisher.Run())
}

// finish waits until the gauge has logged so many, and then nothing for 2 s.
func (s *subscriber) finish(count int64) {
	var before uint64
	kit.Await(s.Patience(20_000), 2000, func() bool {
		answer, _ := s.Ask(0, record.Last, fmt.Sprint("/v1/sensors/", s.Sensor(s.name)))
		isDone := answer.Last >= uint64(count) && answer.Last == before
		before = answer.Last
		return isDone
	})
	s.gauge.stop(syscall.SIGTERM)
	rows, _ := os.ReadFile(s.File(s.name + "/skipped"))
	s.Record.Add(record.Event{Kind: record.SetAside, Text: s.name, Bytes: rows})
}

// runSubscribers publishes the values 1, 2, 3 and so on, each once, to each of them.
func (p *Programs) runSubscribers() {
	b, dice, firstSecond := p.startBroker(inputsBroker), p.Dice(9014), time.Now().Unix()-100_000
	var all []*subscriber
	for i, name := range record.Subscribers {
		all = append(all, &subscriber{broker: b, name: name, isDated: i == 0})
		all[i].start()
		kit.Await(60_000, 50, func() bool { return all[i].listenings() > 0 }) // Until it has a session, the broker keeps nothing for it.
	}
	var value int64
	for ; p.IsLoading(); kit.Sleep(500 + dice.IntN(3000)) {
		first := value + 1
		value = first + dice.Int64N(300)
		p.Record.Add(record.Event{Kind: record.Publishing, Value: value})
		b.disturb(dice, all, func(s *subscriber) { s.publish(first, value, firstSecond) })
	}
	first := value + 1
	value += record.LiveMessages
	p.Record.Add(record.Event{Kind: record.Publishing, Value: value})
	kit.Each(all, func(s *subscriber) {
		s.gauge.stop(syscall.SIGTERM)
		starts := s.listenings()
		s.start()
		kit.Await(60_000, 50, func() bool { return s.listenings() > starts })
		s.publish(first, value, firstSecond)
	})
	p.Record.Add(record.Event{Kind: record.Published, Value: value})
	kit.Each(all, func(s *subscriber) { s.finish(kit.If[int64](s.isDated, value, record.LiveMessages)) })
}

// disturb stops the gauges in the middle of a backlog, or restarts their broker cleanly.
func (b *broker) disturb(dice *rand.Rand, all []*subscriber, publish func(*subscriber)) {
	stop := func(s *subscriber) { s.gauge.stop(syscall.SIGTERM) }
	heapUp := func(s *subscriber) {
		stop(s)
		publish(s)
		s.startStoring()
	}
	switch signal := kit.Pick(dice, syscall.SIGTERM, syscall.SIGKILL); dice.IntN(4) {
	case 0, 1:
		kit.Each(all, func(s *subscriber) {
			heapUp(s)
			s.gauge.stop(kit.If(s.isDated, signal, syscall.SIGTERM))
			s.start()
		})
	case 2:
		kit.Each(all, heapUp)
		b.restart(syscall.SIGTERM, dice.IntN(500))
	default:
		kit.Each(all, publish)
		kit.Each(all, stop)
		kit.Each(all, (*subscriber).start)
	}
}
