package clients

import (
	"math/rand/v2"
	"time"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// runPatiently has one request under way at a time. After a failure it prefers a node that works for other gauges.
func (g *gauge) runPatiently() {
	dice, node := g.Dice(g.sensor), g.sensor%g.Size
	for due := record.Now() + dice.Float64()*float64(g.PeriodMs); g.IsLoading() || len(g.backlog()) > 0; {
		for ; g.IsLoading() && due <= record.Now(); due += float64(g.PeriodMs) {
			g.report(due)
		}
		backlog := g.backlog()
		if len(backlog) == 0 {
			kit.Sleep(1 + int(due-record.Now()))
			continue
		}
		outcomes := g.submit(g.client, node, record.Submit, 1000, false, backlog[:min(len(backlog), httpRunMax)]...)
		if g.settle(map[string]bool{}, outcomes) == 0 {
			node = g.moveOn(dice, node)
			continue
		}
		g.lastSaves[node].Store(int64(record.Now()))
		if dice.IntN(8) == 0 { // Wandering brings gauges back to a node that has returned, while it may still be behind.
			node = g.anyProcess(dice)
		}
	}
}

func (g *gauge) moveOn(dice *rand.Rand, failed int) int {
	for _, node := range dice.Perm(g.Size) {
		if node != failed && int64(record.Now())-g.lastSaves[node].Load() < 1000 {
			return node
		}
	}
	kit.Sleep(500 + dice.IntN(500))
	return g.anyProcess(dice)
}

// hedgeMs is how long an eager gauge goes without a receipt before it asks another node too.
const hedgeMs = 500

// eager is the state of a gauge that never waits for an answer.
type eager struct {
	*gauge
	dice    *rand.Rand
	radio   *radio // nil if it speaks HTTP
	answers chan []record.Outcome
	home    int
	homedIn int64   // the stage in which it chose its home
	since   float64 // when it last made progress, or moved
	sent    int     // how much of the backlog its home has had
	flying  int     // requests under way
}

// periodMs is that of 1.5 readings a second, but one gauge in a hundred sends 40.
func (g *gauge) periodMs() float64 {
	switch {
	case g.sensor >= record.FirstHonest+g.Gauges:
		return 500
	case g.sensor%100 == record.FirstHonest:
		return 25
	case g.Load == record.Dry:
		return 7000
	}
	return 1000 / 1.5
}

func (g *gauge) runEagerly() {
	e := &eager{gauge: g, dice: g.Dice(g.sensor), answers: make(chan []record.Outcome, 999), homedIn: -1}
	if g.IsRadio(g.sensor) {
		e.radio = g.newRadio(g.sensor)
	}
	hasTimetable, held := !g.Rests() || g.Load == record.Dry && g.sensor < record.Rivers, map[string]bool{}
	for due := record.Now() + e.dice.Float64()*g.periodMs(); ; {
		wake := record.Now() + 1e9
		if hasTimetable && g.IsLoading() {
			for ; due <= record.Now(); due += g.periodMs() {
				e.add(due)
			}
			wake = due
		}
		if e.send(); len(g.backlog()) > 0 {
			wake = min(wake, e.since+hedgeMs)
		}
		select {
		case <-time.After(time.Duration(max(1, wake-record.Now()) * 1e6)):
		case <-g.kicks:
			e.add(record.Now())
		case outcomes := <-e.answers:
			e.flying--
			if len(outcomes) == 0 || outcomes[0].State == "refused" {
				e.since = min(e.since, record.Now()+100-hedgeMs)
			}
			if count := g.settle(held, outcomes); count > 0 {
				e.sent, e.since = max(0, e.sent-count), record.Now()
			}
		}
	}
}

func (e *eager) add(due float64) {
	if len(e.backlog()) == 0 {
		e.since = record.Now()
	}
	e.report(due)
}

func (e *eager) send() {
	backlog := e.backlog()
	if len(backlog) > 0 && record.Now()-e.since >= hedgeMs || e.homedIn != e.stage.Load() {
		e.home, e.homedIn, e.sent, e.since = e.anyProcess(e.dice), e.stage.Load(), 0, record.Now()
	}
	for ; e.sent < min(len(backlog), 256) && e.flying < 100; e.flying++ {
		run := backlog[e.sent:min(e.sent+kit.If(e.radio == nil, httpRunMax, coapRunMax), len(backlog))]
		e.sent += len(run)
		go e.deliver(e.home, run, rand.New(rand.NewPCG(e.dice.Uint64(), 0)))
	}
}

func (e *eager) deliver(p int, run []proof.Entry, style *rand.Rand) {
	if e.radio != nil {
		e.answers <- e.radio.deliver(p, run, style)
	} else {
		e.answers <- e.submit(e.client, p, record.Submit, 2000, style.IntN(8) == 0, run...)
	}
}
