// Package clients puts a valley under load, honest and not, and records every request. It judges nothing.
package clients

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

const (
	// Patience is how long a run waits for anything that must happen in the end. It is no measure of speed.
	Patience = 2 * time.Minute

	firstGauge     = record.SpooledSensor + 1
	submitPath     = "/v1/entries?wait_ms=1000"
	requestTimeout = 1250 * time.Millisecond
)

// Clients are all of a valley's gauges, readers and attackers.
type Clients struct {
	Roster *proof.Roster
	folder string
	keys   []ed25519.PrivateKey
	record *record.Writer
	http   *http.Client

	writers, readers group
	signed           []atomic.Uint64             // each gauge's last number
	lastSave         []atomic.Int64              // when each node last saved something for a gauge
	toReplay         atomic.Pointer[proof.Entry] // an entry that is saved
	saved            atomic.Int64                // how many readings are
	size             atomic.Uint64               // the longest log that any node has shown
	signedEnd        atomic.Uint64               // the index after the last sensor's entry that any page has shown
	round            atomic.Uint64               // the newest seal's
	quiet            bool                        // whether readers must call no round
}

// New reads the roster and the sensors' keys from a folder that `tidewatch init` made.
func New(folder string, out *record.Writer) (*Clients, error) {
	text, err := os.ReadFile(filepath.Join(folder, "roster.toml"))
	if err != nil {
		return nil, err
	}
	roster, err := proof.ParseRoster(string(text))
	if err != nil {
		return nil, err
	}
	if len(roster.Sensors) <= firstGauge {
		return nil, fmt.Errorf("the roster needs more than %d sensors", firstGauge)
	}
	out.Note(record.Roster, string(text))
	c := &Clients{
		Roster:   roster,
		folder:   folder,
		record:   out,
		http:     &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256, IdleConnTimeout: 5 * time.Second}},
		signed:   make([]atomic.Uint64, len(roster.Sensors)),
		lastSave: make([]atomic.Int64, len(roster.Nodes)),
	}
	for id := range roster.Sensors {
		path := filepath.Join(folder, "sensors", fmt.Sprintf("%d.key", id))
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		var seed proof.Bytes
		if seed.UnmarshalText(bytes.TrimSpace(text)) != nil || len(seed) != ed25519.SeedSize {
			return nil, fmt.Errorf("%s is not a sensor's key", path)
		}
		c.keys = append(c.keys, ed25519.NewKeyFromSeed([]byte(seed)))
	}
	return c, nil
}

// Start sets every client going. Each gauge signs once a period.
func (c *Clients) Start(period time.Duration) {
	for sensor := firstGauge; sensor < len(c.keys); sensor++ {
		c.writers.Go(func() { c.gauge(uint32(sensor), period) })
	}
	for sensor := range record.SpooledSensor {
		c.writers.repeat(200*time.Millisecond, func() { c.rogue(uint32(sensor)) })
	}
	c.writers.repeat(100*time.Millisecond, func() { c.stream() })
	c.writers.repeat(200*time.Millisecond, c.streamPair)
	c.startIntruders()
	c.startReaders()
}

func (c *Clients) startIntruders() {
	c.writers.repeat(50*time.Millisecond, c.forge)
	c.writers.repeat(100*time.Millisecond, c.replay)
	c.writers.repeat(200*time.Millisecond, c.garbage)
}

func (c *Clients) startReaders() {
	for node := range c.Roster.Nodes {
		c.readers.repeat(20*time.Millisecond, func() { c.read(node) })
	}
	var next uint64
	c.readers.repeat(100*time.Millisecond, func() { next = c.follow(c.anyNode(), next) })
}

// Saved is how many readings the gauges have been told are saved.
func (c *Clients) Saved() int64 { return c.saved.Load() }

// Size is the longest log that any node has shown.
func (c *Clients) Size() uint64 { return c.size.Load() }

// StopWriting ends the signing, and waits for the gauges' backlogs.
func (c *Clients) StopWriting() { c.writers.stop() }

// Finish stops every client, and then reads each node's whole log.
func (c *Clients) Finish() {
	c.writers.stop()
	c.readers.stop()
	var all sync.WaitGroup
	for node := range c.Roster.Nodes {
		all.Go(func() { c.readWhole(node) })
	}
	all.Wait()
}

func (c *Clients) anyNode() int { return rand.IntN(len(c.Roster.Nodes)) }

func (c *Clients) sign(sensor uint32, payload []byte) proof.Entry {
	return proof.Sign(c.keys[sensor], c.Roster.Network, payload)
}

func (c *Clients) submit(kind record.Kind, node int, entries ...proof.Entry) record.Body {
	request, _ := json.Marshal(record.Body{Entries: entries})
	return c.exchange(record.Event{Kind: kind, Node: node, Path: submitPath, Sent: entries}, request, requestTimeout)
}

func (c *Clients) get(node int, path string) record.Body {
	return c.exchange(record.Event{Kind: record.Reader, Node: node, Path: path}, nil, requestTimeout)
}

// exchange makes one request, a POST if it has a body, and records it whatever comes of it.
func (c *Clients) exchange(event record.Event, request []byte, timeout time.Duration) record.Body {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	event.At = record.Now()
	response, err := c.open(ctx, event, request)
	var answer []byte
	if err == nil {
		answer, err = io.ReadAll(response.Body)
		response.Body.Close()
	}
	if err != nil {
		event.Done, event.Text = record.Now(), err.Error()
		c.record.Write(event)
		return record.Body{}
	}
	return c.answered(event, response, answer)
}

func (c *Clients) open(ctx context.Context, event record.Event, body []byte) (*http.Response, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, c.Roster.Nodes[event.Node].HTTP+event.Path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if c.quiet {
		request.Header.Set("Cache-Control", "max-stale") // To ask for a current answer calls a round.
	}
	if event.Kind == record.Streamer {
		request.Header.Set("Accept", "application/x-ndjson")
	}
	return c.http.Do(request)
}

func (c *Clients) answered(event record.Event, response *http.Response, answer []byte) record.Body {
	event.Done, event.Status, event.RetryAfter = record.Now(), response.StatusCode, response.Header.Get("Retry-After")
	event.Network = response.Header.Get("Tidewatch-Network")
	if event.Answer = answer; !json.Valid(answer) {
		event.Answer, event.Text = nil, string(answer)
	}
	c.record.Write(event)
	body, _ := event.Parse() // The checker reports an answer that does not parse.
	if body.Seal != nil {
		raise(&c.size, body.Seal.Head.Size)
		raise(&c.round, body.Seal.Head.Round)
	}
	for i, entry := range body.Entries {
		if entry.WellFormed() && !entry.IsMark() {
			raise(&c.signedEnd, body.From+uint64(i)+1)
		}
	}
	return body
}

func raise(most *atomic.Uint64, to uint64) {
	for old := most.Load(); old < to && !most.CompareAndSwap(old, to); {
		old = most.Load()
	}
}

// group is a set of clients that stop together.
type group struct {
	sync.WaitGroup
	stopped atomic.Bool
}

func (g *group) repeat(pause time.Duration, act func()) {
	g.Go(func() {
		for ; !g.stopped.Load(); time.Sleep(pause) {
			act()
		}
	})
}

func (g *group) stop() {
	g.stopped.Store(true)
	g.Wait()
}
