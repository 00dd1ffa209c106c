package main

// Gauges, cheats and readers. All that they send and get goes into the record; they judge nothing.

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"filippo.io/edwards25519"
)

// The sensors: three on the gate's river, one for `tidewatch gauge`, one for lone readings, the odd, the cheats, and
// the honest. Of those, one in a hundred sends 40 readings a second and the rest 1.5, and one in four speaks CoAP.
const rivers, spooled, loner, firstOdd, firstCheat, firstHonest = 3, 3, 4, 5, 11, 31

var (
	honest         int
	resting, dry   bool
	keys           []ed25519.PrivateKey
	loading        atomic.Bool
	unsaved, epoch atomic.Int64
	requests       atomic.Int64
	lastDue        atomic.Int64
	lastSaved      = make(chan Outcome) // a receipt goes there only if the chaser is free
	gauges         []*Gauge
	lonely         uint64
)

func address(id int) net.IP { return net.IPv4(10, 92, byte(1+id/250), byte(1+id%250)) }

func client(id int) *http.Client {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: address(id)}}
	return &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{DialContext: dialer.DialContext, MaxIdleConns: max(8, id/9000*4*n), MaxIdleConnsPerHost: 8, IdleConnTimeout: 5 * time.Second}}
}

func ask(c *http.Client, p int, kind, path string) (Answer, int) {
	e, request := Event{Kind: kind, Proc: p, Text: path}, must(http.NewRequest("GET", "http://"+addr(p)+":7700"+path, nil))
	if e.TakesOld = resting && !dry || kind == "final" || path == besideTwins; e.TakesOld { // otherwise a resting node would call a round
		request.Header.Set("Cache-Control", "max-stale")
	}
	return exchange(c, e, request, false)
}

// askPlainly asks for the loner's last number as a client does that has never heard of max-stale.
func askPlainly(p int) {
	path := fmt.Sprint("/v1/sensors/", loner)
	exchange(&http.Client{Timeout: 5 * time.Second}, Event{Kind: "last", Proc: p, Text: path}, must(http.NewRequest("GET", "http://"+addr(p)+":7700"+path, nil)), false)
}

// submit gives the node 2 s more than it may take, so that a late answer is seen to be late.
func submit(c *http.Client, p int, kind string, wait int, lines bool, entries ...Hex) Answer {
	url := fmt.Sprintf("http://%s:7700/v1/entries?wait_ms=%d", addr(p), wait)
	request := must(http.NewRequest("POST", url, bytes.NewReader(must(json.Marshal(map[string]any{"entries": entries})))))
	if request.Header.Set("Content-Type", "application/json"); lines {
		request.Header.Set("Accept", "application/x-ndjson")
	}
	patient := &http.Client{Transport: c.Transport, Timeout: time.Duration(max(wait, 1000)+2000) * time.Millisecond}
	a, _ := exchange(patient, Event{Kind: kind, Proc: p, Sent: entries, Wait: float64(wait)}, request, lines)
	return a
}

// exchange makes one request, and records it. Of an answer in lines it records each, and returns all their outcomes.
func exchange(c *http.Client, e Event, request *http.Request, lines bool) (all Answer, code int) {
	e.From, e.ID = now(), requests.Add(1)
	response, err := c.Do(request)
	if err == nil {
		defer response.Body.Close()
		if response.Header.Get("Tidewatch-Network") != fmt.Sprintf("%x", roster.network) {
			e.Lacks = "Tidewatch-Network"
		} else if response.StatusCode == 503 && response.Header.Get("Retry-After") == "" {
			e.Lacks = "Retry-After"
		}
		var text []byte
		if lines && response.StatusCode == 200 {
			for body := bufio.NewReader(response.Body); ; {
				if text, err = body.ReadBytes('\n'); err != nil {
					break
				}
				line := e
				e.Line++
				if line.Line, line.Code = e.Line, 200; json.Unmarshal(text, &line.Answer) == nil {
					all.Outcomes = append(all.Outcomes, line.Answer.Outcomes...)
				}
				record(line)
			}
			if e.Line = -1; err == io.EOF {
				err = nil
			}
		} else if text, err = io.ReadAll(response.Body); err == nil {
			if e.Code = response.StatusCode; json.Unmarshal(text, &all) == nil {
				e.Answer = &all
			}
		}
	}
	if err != nil {
		e.Failure = err.Error()
	}
	record(e)
	return all, e.Code
}

func reading(sensor int, number uint64, value uint32) []byte {
	return pack(uint8(1), uint32(sensor), number, time.Now().UnixMilli(), []byte{1, 1, 0xfd}, value)
}

func gap(sensor int, from, to uint64) []byte { return pack(uint8(2), uint32(sensor), from, to) }

func sign(key ed25519.PrivateKey, network, payload []byte) Hex {
	return pack(payload, ed25519.Sign(key, pack(tag("tidewatch/1/entry"), network, payload)))
}

// signAgain gives a payload another true signature, from a random nonce.
func signAgain(r *rand.Rand, key ed25519.PrivateKey, payload []byte) Hex {
	scalar := func(parts ...any) *edwards25519.Scalar {
		sum := sha512.Sum512(pack(parts...))
		return must(edwards25519.NewScalar().SetUniformBytes(sum[:]))
	}
	expanded, nonce := sha512.Sum512(key.Seed()), scalar(r.Uint64())
	point := new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
	k := scalar(point, []byte(key[32:]), tag("tidewatch/1/entry"), roster.network, payload)
	return pack(payload, point, k.MultiplyAdd(k, must(edwards25519.NewScalar().SetBytesWithClamping(expanded[:32])), nonce).Bytes())
}

// anyProcess draws a node, dead or alive, and one of its copies.
func anyProcess(r *rand.Rand) int {
	p := r.IntN(n)
	if twinned[p].Load() && r.IntN(2) == 0 {
		p += n
	}
	return p
}

// seldom chooses between a figure for a busy valley and one for a dry day.
func seldom(busy, quiet int) int { return map[bool]int{false: busy, true: quiet}[dry] }

func startClients() {
	for s := range firstHonest + honest {
		if s < rivers || s >= firstHonest {
			g := &Gauge{sensor: s, client: client(s), kicks: make(chan bool, 9)}
			gauges = append(gauges, g)
			go g.run()
		}
	}
	for i, l := range loggers[:min(len(loggers), fieldSensors())] {
		s := loggerSensor(i)
		g := &Gauge{sensor: s, client: client(s), kicks: make(chan bool, 9), kind: l.kind, script: l.script(random(30000 + i))}
		gauges = append(gauges, g)
		go g.run()
	}
	if !resting {
		go each(n, balance)
	}
	go forger()
	go askLast()
	go each(2*n, poll)
	go each(n, follow)
	if !resting || dry {
		go chase()
		go each(seldom(firstCheat-firstOdd, 2), func(i int) { odd(firstOdd + i) })
		go each(seldom(min(firstHonest-firstCheat, 260/n), 1), func(i int) { cheat(firstCheat + i) })
	}
}

type Gauge struct {
	sensor int
	client *http.Client
	kicks  chan bool
	lock   sync.Mutex
	signed []Hex
	saved  int // how many of those have a receipt
	kind   byte
	script func() []Sample // a logger's, or nil
}

// run signs on a fixed schedule, whatever the answers. After 500 ms without a receipt it also asks another node,
// and it takes a new node at random at each stage, so that it never learns to avoid the faulty ones.
func (g *Gauge) run() {
	s, r, period, answers := g.sensor, random(g.sensor), 1000/1.5, make(chan []Outcome, 999)
	var radio *Radio
	scheduled := !resting || dry && s < rivers
	if g.script != nil {
		period = 500
	} else if s%100 == firstHonest {
		period = 1000 / 40
	} else if s < rivers && dry {
		period = 7000
	} else if s >= firstHonest && s%4 == 0 {
		radio = newRadio(s)
	}
	var queue []Hex // from the oldest without a receipt
	settled, value, turn := map[string]bool{}, uint32(1000), 0.0
	due, home, homed, sent, since, flying := now()+r.Float64()*period, 0, int64(-1), 0, 0.0, 0
	store := func(due float64, payload []byte) {
		entry := sign(keys[s], roster.network, payload)
		lastDue.Store(int64(now()))
		record(Event{Kind: "due", From: due, Sent: []Hex{entry}})
		if unsaved.Add(1); len(queue) == 0 {
			since = now()
		}
		g.lock.Lock()
		queue, g.signed = append(queue, entry), append(g.signed, entry)
		g.lock.Unlock()
	}
	report := func(due float64) {
		if g.script != nil {
			for _, sample := range g.script() {
				store(due, pack(uint8(1), uint32(s), uint64(len(g.signed)+1), sample.time, []byte{1, g.kind, 0xfd}, sample.value))
			}
			return
		}
		if value += uint32(r.IntN(7) - 3); s < rivers && now() > turn { // the river changes sides of the threshold
			value, turn = map[bool]uint32{true: 5000, false: 1000}[value < 3000], now()+3000+12000*r.Float64()
		}
		store(due, reading(s, uint64(len(g.signed)+1), value))
	}
	for {
		for ; due <= now() && loading.Load() && scheduled; due += period {
			report(due)
		}
		if len(queue) > 0 && now()-since >= 500 || homed != epoch.Load() {
			home, homed, sent, since = anyProcess(r), epoch.Load(), 0, now()
		}
		for ; sent < min(len(queue), 256) && flying < 100; flying++ {
			p, batch, lines, style := home, slices.Clone(queue[sent:min(sent+map[bool]int{true: 64, false: 11}[radio == nil], len(queue))]), r.IntN(8) == 0, r.Uint64()
			sent += len(batch)
			go func() {
				if radio != nil {
					answers <- radio.deliver(p, batch, rand.New(rand.NewPCG(style, 0)))
				} else {
					answers <- submit(g.client, p, "submit", 2000, lines, batch...).Outcomes
				}
			}()
		}
		nap := 1e9
		if len(queue) > 0 {
			nap = since + 500 - now()
		}
		if loading.Load() && scheduled {
			nap = min(nap, due-now())
		}
		select {
		case <-time.After(time.Duration(max(1, nap) * 1e6)):
		case <-g.kicks:
			report(now())
		case outcomes := <-answers:
			if flying--; len(outcomes) == 0 || outcomes[0].State == "refused" {
				since = min(since, now()-400) // an open failure: move on in 100 ms
			}
			for _, o := range outcomes {
				if o.State == "saved" {
					settled[string(o.Entry)] = true
					select {
					case lastSaved <- o:
					default:
					}
				}
			}
			for len(queue) > 0 && settled[string(queue[0])] {
				queue, sent, since = queue[1:], max(0, sent-1), now()
				unsaved.Add(-1)
				g.lock.Lock()
				g.saved++
				g.lock.Unlock()
			}
		}
	}
}

// old draws up to so many of the gauge's saved entries, of any age, in order.
func (g *Gauge) old(r *rand.Rand, count int) (entries []Hex) {
	g.lock.Lock()
	defer g.lock.Unlock()
	at := r.Perm(g.saved)[:min(count, g.saved)]
	slices.Sort(at)
	for _, i := range at {
		entries = append(entries, g.signed[i])
	}
	return
}

// burst has every gauge report at once, and waits for the receipts.
func burst() {
	for _, g := range gauges {
		g.kicks <- true
	}
	for end := now() + 20000; now() < end; {
		if sleep(500); unsaved.Load() == 0 {
			return
		}
	}
}

// lone hands one reading to one node only, until that gives its receipt.
func lone(p int) (saved bool) {
	lonely++
	lastDue.Store(int64(now()))
	entry := sign(keys[loner], roster.network, reading(loner, lonely, 1))
	record(Event{Kind: "due", Text: "lone", Proc: p, From: now(), Sent: []Hex{entry}})
	for end := now() + 30000; now() < end; sleep(50) {
		if a := submit(watcher, p, "submit", 5000, false, entry); len(a.Outcomes) == 1 && a.Outcomes[0].State == "saved" {
			return true
		}
	}
	return false
}

// serving waits until the nodes answer from their logs, by a request that calls no round.
func serving(ps ...int) {
	for _, p := range ps {
		for end := now() + 30000; ; sleep(10) {
			if _, code := ask(watcher, p, "page", "/v1/log?from=0&limit=1"); code == 200 {
				break
			} else if now() > end {
				record(Event{Kind: "stuck", Proc: p})
				break
			}
		}
	}
}

// level waits until every correct node has the longest log that any has, by requests that call no round.
func level() {
	sizes, end := make([]int64, n), now()+30000
	for longest := int64(-1); ; sleep(100) {
		var behind []int
		for _, p := range without(nodes, twins()...) {
			if a, code := ask(watcher, p, "page", "/v1/log?from=0&limit=1"); code != 200 {
				behind = append(behind, p)
			} else if sizes[p] = a.Seal.Head.Size; sizes[p] < longest {
				behind = append(behind, p)
			}
		}
		if longest < 0 {
			longest = slices.Max(sizes)
		} else if behind == nil {
			return
		} else if now() > end {
			record(Event{Kind: "stuck", Proc: behind[0], Text: "behind, in a resting valley"})
			return
		}
	}
}

// askAgain has every gauge ask at once for 64 receipts of any age, as after an outage, until it has them all.
func askAgain() {
	go each(len(gauges), func(i int) {
		g, r := gauges[i], random(20000+i)
		wanted := g.old(r, 64)
		record(Event{Kind: "wanted", From: now(), Sent: wanted})
		for end := now() + 20000; len(wanted) > 0 && now() < end; sleep(100) {
			for _, o := range submit(g.client, anyProcess(r), "again", 1000, false, wanted...).Outcomes {
				wanted = slices.DeleteFunc(slices.Clone(wanted), func(e Hex) bool { return bytes.Equal(e, o.Entry) })
			}
		}
	})
}

// lastOf is the highest number that an answer shows to be in the log.
func lastOf(s int, last uint64, outcomes []Outcome) uint64 {
	for _, o := range outcomes {
		if o.Logged != nil {
			o = *o.Logged
		}
		if sensor, _, to, _ := parse(o.Entry); sensor == s {
			last = max(last, to)
		}
	}
	return last
}

// cheat races two readings and a gap for each of its numbers, through different nodes, and one of them over CoAP.
func cheat(s int) {
	r, c, radio := random(s), client(s), newRadio(s)
	for last := uint64(0); loading.Load(); sleep(seldom(300, r.IntN(12000))) {
		rivals := [][]byte{reading(s, last+1, r.Uint32()), reading(s, last+1, r.Uint32()), gap(s, last+1, last+1+r.Uint64N(3))}
		ps, got, aired := []int{anyProcess(r), anyProcess(r), anyProcess(r)}, make([][]Outcome, 3), r.IntN(4)
		each(3, func(i int) {
			if entry := sign(keys[s], roster.network, rivals[i]); i == aired {
				radio.send(ps[i], "rival", Request{path: "w"}, entry)
			} else {
				got[i] = submit(c, ps[i], "rival", 1000, false, entry).Outcomes
			}
		})
		last = lastOf(s, last, slices.Concat(got...))
	}
}

// odd makes the requests that no sound gauge would: any mixture of new, old, rival, repeated, early and forged
// entries, of gaps over logged numbers and of second signatures, with any wait, over HTTP or CoAP.
func odd(s int) {
	r, c, radio, past := random(s), client(s), newRadio(s), []Hex{}
	for last := uint64(0); loading.Load(); sleep(seldom(10*n, r.IntN(8000))) {
		var entries []Hex
		next := last + 1
		for range pick(r, 1, 1, 2, 3, 8) {
			payload := reading(s, next, r.Uint32())
			entry := sign(keys[s], roster.network, payload)
			switch earlier := pick(r, append(past[max(0, len(past)-pick(r, 3, 30, 1<<30)):len(past):len(past)], entry)...); r.IntN(14) {
			case 0, 1, 2:
				entry = earlier
			case 3:
				entry = signAgain(r, keys[s], earlier[:len(earlier)-64])
			case 4:
				entry = sign(keys[s], roster.network, reading(s, 1+r.Uint64N(next), 0))
			case 5:
				entry = sign(keys[s], roster.network, reading(s, pick(r, next+1, next+3, next+70, next+5000, 1<<63-1), 0))
			case 6:
				from := next - r.Uint64N(min(next, 20))
				entry = sign(keys[s], roster.network, gap(s, from, from+pick(r, 0, r.Uint64N(25), r.Uint64N(25), 1<<20-1)))
			case 7:
				entry = pack(payload, earlier[len(earlier)-64:])
			case 8:
				if old := pick(r, gauges...).old(r, 1); old != nil {
					entry = old[0]
				}
			default:
				next++
			}
			if sensor, _, _, _ := parse(entry); sensor == s && signed(entry) {
				past = append(past, entry)
			}
			entries = append(entries, entry)
		}
		if r.IntN(4) > 0 {
			last = lastOf(s, last, submit(c, anyProcess(r), "odd", pick(r, 0, 1, 50, 300, 1000, 1500), r.IntN(3) == 0, entries...).Outcomes)
		} else { // CoAP takes one sensor's entries in order
			entries = slices.DeleteFunc(entries, func(e Hex) bool { sensor, _, _, _ := parse(e); return sensor != s })
			slices.SortStableFunc(entries, func(a, b Hex) int { _, x, _, _ := parse(a); _, y, _, _ := parse(b); return cmp.Compare(x, y) })
			if len(entries) > 0 {
				radio.send(anyProcess(r), "odd", Request{path: pick(r, "", "e", "r", "w"), confirmable: r.IntN(2) == 0, twice: r.IntN(3) == 0}, entries...)
			}
		}
	}
}

// forger replays honest entries of any age, and forges the number that an honest gauge will use next. Over CoAP
// it also shows no Echo, or one that was given to another address, and sends short forms that cannot be worked out.
func forger() {
	r, c, radio, thief := random(9000), client(9000), newRadio(9000), newRadio(9004)
	for ; loading.Load(); sleep(25) {
		g, p := pick(r, gauges...), anyProcess(r)
		old := g.old(r, 1)
		if old == nil {
			continue
		}
		g.lock.Lock()
		s, real := g.sensor, g.signed[len(g.signed)-1]
		g.lock.Unlock()
		_, number, _, _ := parse(real)
		next, cut := reading(s, number+1, 666), len(real)-64
		forged := pick(r,
			sign(keys[firstCheat], roster.network, next),            // another gauge's key
			sign(keys[s], make([]byte, 32), next),                   // another network
			sign(keys[s], roster.network, reading(len(keys), 1, 1)), // an unknown sensor
			pack(next, real[cut:]),                                  // a signature moved to another payload
			pack(real[:cut], make([]byte, 64)),                      // a true payload, unsigned
			pack(real[:24], ^real[24], real[25:]))                   // an altered value
		request := Request{path: pick(r, "", "e", "r", "w"), confirmable: r.IntN(2) == 0, short: pick(r, 0, 0, 1, 2)}
		switch r.IntN(6) {
		case 0:
			go radio.send(p, "forgery", request, forged)
		case 1:
			go radio.send(p, "replay", request, old...)
		case 2:
			request.echo = pick(r, radio.echoOf(p), nil)
			go thief.once(p, "replay", request, old...)
		default:
			go submit(c, anyProcess(r), "replay", 500, false, old...)
			go submit(c, p, "forgery", 500, false, forged)
		}
	}
}

// follow streams one process's log, and after each break reads the last 100 entries again.
func follow(p int) {
	c := &http.Client{Transport: client(9001).Transport}
	for next := int64(0); ; sleep(max(50, 2*n)) {
		from, at := now(), max(0, next-100)
		if response, err := c.Get(fmt.Sprintf("http://%s:7700/v1/follow?from=%d", addr(p), at)); err == nil {
			for lines := bufio.NewReader(response.Body); response.StatusCode == 200; at = next {
				var a Answer
				if line, err := lines.ReadBytes('\n'); err != nil || json.Unmarshal(line, &a) != nil {
					break
				}
				record(Event{Kind: "stream", Text: fmt.Sprint("/v1/follow?from=", at), Proc: p, From: from, Code: 200, Answer: &a})
				next = a.From + int64(len(a.Entries))
			}
			response.Body.Close()
		}
	}
}

// poll asks a process that does not serve every 10 ms or so, so as to catch its very first answer after a start.
func poll(p int) {
	r, c, size := random(10000+p), client(9002), int64(0)
	for ; ; sleep(max(10, n/2)) {
		if running[p].Load() == nil {
			continue
		}
		qs := [][2]string{{"last", fmt.Sprint("/v1/sensors/", r.IntN(pick(r, firstHonest, len(keys))))},
			{"page", fmt.Sprintf("/v1/log?from=%d&limit=20", r.Int64N(size+1))},
			{"list", fmt.Sprintf("/v1/sensors/%d/readings?limit=%d&before=%d", r.IntN(pick(r, firstHonest+1, len(keys))), pick(r, 1, 5, 30), pick(r, 1<<62, 1+r.Int64N(300), 1+r.Int64N(1<<26)))}}
		if size > 0 {
			qs = append(qs, [2]string{"consistency", fmt.Sprintf("/v1/consistency?from=%d&to=%d", 1+r.Int64N(size), size)},
				[2]string{"receipt", fmt.Sprint("/v1/receipts/", pick(r, size-1, r.Int64N(size)))})
		}
		if !resting { // a challenge calls a round, and so does a status
			qs = append(qs, [2]string{"status", "/v1/status"}, [2]string{"fresh", fmt.Sprintf("/v%d/fresh?nonce=%x", 1+requests.Load()%2, pack(r.Uint64(), r.Uint64(), r.Uint64(), r.Uint64()))})
		}
		q := pick(r, qs...)
		if a, code := ask(c, p, q[0], q[1]); code == 200 && q[0] != "status" {
			if a.Seal != nil {
				size = max(size, a.Seal.Head.Size)
			}
			sleep(max(100, 8*n))
		}
	}
}

// chase takes a receipt the moment that it comes, and asks any node for that entry, its sensor's last number, or the page from there.
func chase() {
	r, c := random(9007), client(9007)
	for o := range lastSaved {
		sensor, _, _, _ := parse(o.Entry)
		q := pick(r, [2]string{"chase", fmt.Sprint("/v1/receipts/", o.Index)}, [2]string{"last", fmt.Sprint("/v1/sensors/", sensor)},
			[2]string{"page", fmt.Sprintf("/v1/log?from=%d&limit=20", o.Index)})
		go ask(c, anyProcess(r), q[0], q[1])
		sleep(100)
	}
}

// ready asks as a load balancer does. After a 200 it reads the log, so that the judge knows how long that was at most.
func ready(c *http.Client, p int) bool {
	_, code := ask(c, p, "ready", "/readyz")
	if code == 200 {
		ask(c, p, "page", "/v1/log?from=0&limit=1")
	}
	return code == 200
}

func balance(p int) {
	for c := client(9005); ; sleep(max(100, 8*n)) {
		ready(c, p)
	}
}

// recovered waits until a node's metrics say that its journal is sound again. Unlike a status, they call no round.
func recovered(p int) {
	serving(p)
	for end := now() + 30000; now() < end; sleep(20) {
		if response, err := watcher.Get(fmt.Sprintf("http://%s:7700/metrics", addr(p))); err == nil {
			text, _ := io.ReadAll(response.Body)
			if response.Body.Close(); bytes.Contains(text, []byte("\ntidewatch_journal_lost 0")) {
				return
			}
		}
	}
	stuck.Store(true)
	record(Event{Kind: "stuck", Proc: p, Text: "its journal stays lost"})
}

// askLast asks over CoAP for a gauge's last entry, as firmware does that has lost count.
// That too calls a round, so a valley that nobody watches is asked only within 2 s of a reading.
func askLast() {
	for r, radio := random(9006), newRadio(9006); loading.Load(); sleep(100) {
		if old := pick(r, gauges...).old(r, 1); old != nil && (!resting || dry || now() < float64(lastDue.Load()+2000)) {
			go radio.send(anyProcess(r), "latest", Request{path: "l", confirmable: r.IntN(2) == 0}, old...)
		}
	}
}
