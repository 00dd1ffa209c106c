// Package clients puts a valley under load, honest and not, and records every request. It judges nothing.
package clients

import (
	"crypto/ed25519"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// Target says where the processes are.
type Target interface {
	HTTP(p int) string
	UDP(p int) string
	Coap(p int) string // empty if it has none
	Members() []int
	IsRunning(p int) bool
	IsTwin(p int) bool
	Source(client int) net.IP // nil for the machine's own address
}

// Clients are all of a valley's gauges, readers and cheats.
type Clients struct {
	*record.Setup
	Target  Target
	record  *record.Record
	network proof.Hex
	keys    []ed25519.PrivateKey
	gauges  []*gauge
	loner   *gauge
	watcher *http.Client

	AreOfficersAway atomic.Bool // nobody makes a statement but the plan
	IsSurging       atomic.Bool // the watched gauges are above every threshold
	AreDrowned      atomic.Bool // they say nothing

	revocations chan func() // for the meddler to run
	overheard   sync.Map    // the digests of the proposals that were approved with the project's command

	isBalancing    atomic.Bool
	isLoading      atomic.Bool
	stage          atomic.Int64 // rises whenever gauges should choose a new node
	requests       atomic.Int64
	signed, saved  atomic.Int64 // how many honest readings are
	lastDue        atomic.Int64
	size, round    atomic.Int64         // the most that any node has shown
	savedEnd       atomic.Int64         // the index after the last honest reading with a receipt
	lastSaves      []atomic.Int64       // when each process last saved something for a gauge
	newestReceipts chan proof.Inclusion // A receipt goes there only if the chaser is free.
}

// New makes clients that do nothing yet.
func New(setup *record.Setup, target Target, network proof.Hex, keys []ed25519.PrivateKey, out *record.Record) *Clients {
	c := &Clients{Setup: setup, Target: target, record: out, network: network, keys: keys, revocations: make(chan func())}
	c.lastSaves, c.newestReceipts = make([]atomic.Int64, len(c.Processes())), make(chan proof.Inclusion)
	c.watcher, c.loner = c.connect(9003), &gauge{Clients: c, sensor: record.Loner, key: keys[record.Loner]}
	return c
}

// Start sets every client going.
func (c *Clients) Start() {
	c.isLoading.Store(true)
	c.startGauges()
	go c.forge()
	go c.litter()
	go c.askLatest()
	go kit.Each(c.Processes(), c.poll)
	nodes := kit.If(c.Changes, c.Processes(), c.Nodes())
	go kit.Each(nodes, c.follow)
	c.Balance(!c.Rests())
	go kit.Each(nodes, c.balance)
	if !c.Rests() || c.Watched {
		go c.survey()
	}
	if c.Load == record.Resting {
		return
	}
	go c.chase()
	if c.Changes {
		go c.cheat(c.Sensor("stolen")) // Its thief goes on whatever becomes of its key.
	}
	if c.Duty {
		go c.meddle()
	}
	for i := range c.Seldom(record.FirstCheat-record.FirstOdd, 2) {
		go c.beOdd(record.FirstOdd + i)
	}
	for i := range c.Seldom(min(record.FirstHonest-record.FirstCheat, 260/c.Size), 1) {
		go c.cheat(record.FirstCheat + i)
	}
}

// Seldom chooses between a figure for a busy valley and one for a dry day.
func (c *Clients) Seldom(busy, dry int) int { return kit.If(c.Load == record.Dry, dry, busy) }

// Scatter has the gauges take new nodes at random, so that they never learn to avoid the faulty ones.
func (c *Clients) Scatter() { c.stage.Add(1) }

// IsLoading says whether gauges still sign.
func (c *Clients) IsLoading() bool { return c.isLoading.Load() }

// StopLoading ends the signing.
func (c *Clients) StopLoading() { c.isLoading.Store(false) }

// Drain waits for the receipts of all honest readings.
func (c *Clients) Drain() {
	kit.Await(c.Patience(20_000), 100, func() bool { return c.saved.Load() == c.signed.Load() })
}

// Saved is how many honest readings have a receipt.
func (c *Clients) Saved() int64 { return c.saved.Load() }

// SavedEnd is the index after the last of those that came over HTTP.
func (c *Clients) SavedEnd() int64 { return c.savedEnd.Load() }

// Shown is the longest log that any node has shown.
func (c *Clients) Shown() int64 { return c.size.Load() }

// Round is the newest that any node has shown a seal for.
func (c *Clients) Round() int64 { return c.round.Load() }

// anyProcess draws a node, dead or alive, and one of its copies.
func (c *Clients) anyProcess(dice *rand.Rand) int {
	node := kit.Pick(dice, c.Target.Members()...)
	if c.Target.IsTwin(node) && dice.IntN(2) == 0 {
		return c.Size + node
	}
	return node
}

func (c *Clients) sign(sensor int, payload []byte) proof.Entry {
	return proof.Sign(c.keys[sensor], c.network, payload)
}

func level(sensor int, number uint64, value int32) []byte {
	return proof.Reading(sensor, number, int64(record.Now()), proof.Level, value)
}

func raise(most *atomic.Int64, to int64) {
	for old := most.Load(); old < to && !most.CompareAndSwap(old, to); {
		old = most.Load()
	}
}
