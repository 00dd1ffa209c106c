package clients

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// The most entries in one request.
const httpRunMax, coapRunMax = 64, 11

// calmLevel is where every river starts, in mm.
const calmLevel = 1000

// gauge is an honest sensor. It signs on a fixed timetable, so a slow valley gets no less load.
type gauge struct {
	*Clients
	sensor  int
	key     ed25519.PrivateKey
	before  uint64 // the last number under an earlier key
	kind    byte
	measure func() []sample
	client  *http.Client
	kicks   chan struct{}

	lock    sync.Mutex
	entries []proof.Entry // all that it has signed
	settled int           // how many of those have a receipt
}

// sample is a true measurement, in thousandths. A logger may report it many times.
type sample struct {
	timeMs   int64
	value    int32
	isImport bool
}

func (c *Clients) startGauges() {
	gateway := c.Transport(9008)
	gateway.MaxIdleConns, gateway.MaxIdleConnsPerHost = 0, 256
	add := func(sensor int, kind byte, measure func() []sample) {
		g := &gauge{Clients: c, sensor: sensor, key: c.keys[sensor], kind: kind, measure: measure, client: c.connect(sensor), kicks: make(chan struct{}, 9)}
		c.gauges = append(c.gauges, g)
		if c.Load == record.Bulk {
			g.client.Transport = gateway
			go g.runPatiently()
		} else {
			go g.runEagerly()
		}
	}
	for sensor := range record.FirstHonest + c.Gauges {
		if sensor < record.Rivers || sensor >= record.FirstHonest {
			add(sensor, proof.Level, river(c.Dice(40000+sensor), sensor < record.Rivers))
		}
	}
	for i, logger := range kit.If(c.Field, record.Loggers, nil) {
		add(c.Sensor(logger.Name), logger.Kind, script(c.Dice(30000+i), logger))
	}
	for i, name := range kit.If(c.Duty, record.Watched, nil) {
		add(c.Sensor(name), proof.Level, c.withImports(c.Dice(31000+i)))
	}
}

// withImports is a river that floods. Some readings are followed by an import of the opposite level, which is dated as late as can be.
func (c *Clients) withImports(dice *rand.Rand) func() []sample {
	measure := river(dice, true)
	return func() []sample {
		samples := measure()
		if c.AreDrowned.Load() {
			return nil
		} else if c.IsSurging.Load() {
			samples[0].value += 6000
		}
		if live := samples[0]; dice.IntN(4) == 0 {
			samples = append(samples, sample{live.timeMs + 1, kit.If[int32](live.value > record.FloodLevel, 100, 9000), true})
		}
		return samples
	}
}

// river gives a level that wanders. If it floods, it also changes sides of the rules' threshold every few seconds.
func river(dice *rand.Rand, floods bool) func() []sample {
	value, turn, timeMs := int32(calmLevel), 0.0, int64(0)
	return func() []sample {
		value += dice.Int32N(7) - 3
		if floods && record.Now() > turn {
			value, turn = kit.If[int32](value < record.FloodLevel, 5000, calmLevel), record.Now()+3000+12000*dice.Float64()
		}
		timeMs = max(timeMs+1, int64(record.Now())) // Equal dates would delay the end of an alert.
		return []sample{{timeMs: timeMs, value: value}}
	}
}

// script gives a logger's new sample, and now and then a stretch of its history, which begins three hours ago.
func script(dice *rand.Rand, logger record.Logger) func() []sample {
	const hourMs = 3_600_000
	var history []sample
	var last sample
	isFlood, turn := false, record.Now()+15000
	measure := func(agoMs int64) sample {
		last = sample{timeMs: int64(record.Now()) - agoMs, value: logger.Next(isFlood, last.value)}
		history = append(history, last)
		return last
	}
	return func() []sample {
		if history == nil {
			return []sample{measure(3 * hourMs), measure(3*hourMs - 1000), measure(0)}
		}
		if record.Now() > turn {
			isFlood = !isFlood
			turn = record.Now() + kit.If(isFlood, 8000.0, 16000) + 10000*dice.Float64()
		}
		if int64(record.Now())-last.timeMs < 250 { // This turn is late, and each sample needs a time of its own.
			return nil
		}
		samples := []sample{measure(0)}
		if dice.IntN(kit.If(isFlood, 12, 50)) == 0 {
			from := max(0, len(history)-1-kit.Pick(dice, 0, dice.IntN(20), dice.IntN(60), len(history)))
			samples = append(samples, history[from:min(len(history), from+kit.Pick(dice, 1, 1, 1+dice.IntN(30)))]...)
		}
		return samples
	}
}

// report signs what was due at some time.
func (g *gauge) report(due float64) {
	for _, s := range g.measure() {
		g.store(record.Event{From: due}, g.kind, s)
	}
}

func (g *gauge) store(event record.Event, kind byte, s sample) proof.Entry {
	g.lock.Lock()
	defer g.lock.Unlock()
	payload := proof.Reading(g.sensor, g.before+uint64(len(g.entries)+1), s.timeMs, kind, s.value)
	entry := proof.Sign(g.key, g.network, kit.If(s.isImport, proof.Import(payload), payload))
	event.Kind, event.Sent = record.Due, []proof.Entry{entry}
	g.record.Add(event)
	g.lastDue.Store(int64(record.Now()))
	g.signed.Add(1)
	g.entries = append(g.entries, entry)
	return entry
}

// backlog begins with the oldest entry that has no receipt.
func (g *gauge) backlog() []proof.Entry {
	g.lock.Lock()
	defer g.lock.Unlock()
	return slices.Clip(g.entries[g.settled:])
}

func (g *gauge) newest() proof.Entry {
	g.lock.Lock()
	defer g.lock.Unlock()
	return g.entries[len(g.entries)-1]
}

// settle adds the receipts to those in `held`, drops the start of the backlog that has them, and says how long that was.
func (g *gauge) settle(held map[string]bool, outcomes []record.Outcome) (count int) {
	for _, outcome := range outcomes {
		if outcome.State != "saved" {
			continue
		}
		held[string(outcome.Entry)] = true
		raise(&g.savedEnd, outcome.Index+1)
		select {
		case g.newestReceipts <- outcome.Inclusion:
		default:
		}
	}
	g.lock.Lock()
	defer g.lock.Unlock()
	for ; g.settled < len(g.entries) && held[string(g.entries[g.settled])]; g.settled++ {
		delete(held, string(g.entries[g.settled]))
		count++
	}
	g.saved.Add(int64(count))
	return count
}

// old draws up to so many of the gauge's saved entries, of any age, in order.
func (g *gauge) old(dice *rand.Rand, count int) (entries []proof.Entry) {
	g.lock.Lock()
	defer g.lock.Unlock()
	for _, i := range slices.Sorted(slices.Values(dice.Perm(g.settled)[:min(count, g.settled)])) {
		entries = append(entries, g.entries[i])
	}
	return entries
}

// Kick has one gauge report now.
func (c *Clients) Kick(dice *rand.Rand) { kit.Pick(dice, c.gauges...).kicks <- struct{}{} }

// Burst has every gauge report at once, and waits for the receipts.
func (c *Clients) Burst() {
	for _, g := range c.gauges {
		g.kicks <- struct{}{}
	}
	kit.Sleep(500)
	c.Drain()
}

// Lone hands one reading to one process only, until that gives its receipt.
func (c *Clients) Lone(p int) (isSaved bool) { return c.loner.insist(p, c.loner.signLone()) }

// LoneWithKey is Lone for a sensor that has just been given this key.
func (c *Clients) LoneWithKey(p, sensor int, key ed25519.PrivateKey) {
	g := &gauge{Clients: c, sensor: sensor, key: key}
	kit.Await(c.Patience(30_000), 50, func() bool {
		if sensor >= len(c.keys) {
			return true
		}
		answer, code := c.Ask(p, record.Last, fmt.Sprint("/v1/sensors/", sensor))
		g.before = answer.Last
		return code == http.StatusOK
	})
	g.insist(p, g.signLone())
}

// LoneAmongForgeries is Lone for a gauge that is drawn at random. A copy with a false signature goes before the reading, and its
// signature on the next number after it, in case the node remembers too much of either.
func (c *Clients) LoneAmongForgeries(p int) {
	g := c.gauges[rand.IntN(len(c.gauges))]
	entry := g.signLone()
	payload := []byte(entry.Payload())
	c.submit(c.watcher, p, record.Forgery, 1000, false, c.sign(record.FirstCheat, payload))
	g.insist(p, entry)
	c.submit(c.watcher, p, record.Forgery, 1000, false, proof.Pack(level(g.sensor, entry.Last()+1, 1), entry[len(payload):]))
}

func (g *gauge) signLone() proof.Entry {
	return g.store(record.Event{From: record.Now(), Text: "lone"}, proof.Level, sample{timeMs: int64(record.Now()), value: calmLevel})
}

func (g *gauge) insist(p int, entry proof.Entry) bool {
	return kit.Await(g.Patience(30_000), 50, func() bool {
		outcomes := g.submit(g.watcher, p, record.Submit, 5000, false, entry)
		g.settle(map[string]bool{}, outcomes)
		return len(outcomes) == 1 && outcomes[0].State == "saved"
	})
}

// AskAgain has every gauge ask at once for 64 receipts of any age, as after an outage, until it has them all.
func (c *Clients) AskAgain() {
	for i, g := range c.gauges {
		go g.askAgain(c.Dice(20000 + i))
	}
}

func (g *gauge) askAgain(dice *rand.Rand) {
	wanted := g.old(dice, httpRunMax)
	g.record.Add(record.Event{Kind: record.Wanted, From: record.Now(), Sent: wanted})
	for end := record.Now() + 20000; len(wanted) > 0 && record.Now() < end; kit.Sleep(100) {
		for _, outcome := range g.submit(g.client, g.anyProcess(dice), record.Again, 1000, false, wanted...) {
			wanted = slices.DeleteFunc(slices.Clone(wanted), outcome.Entry.Equal)
		}
	}
}
