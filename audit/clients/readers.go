package clients

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

type question struct {
	kind record.Kind
	path string
}

func asking(kind record.Kind, format string, values ...any) question {
	return question{kind, fmt.Sprintf(format, values...)}
}

// poll asks a process that does not serve every 10 ms or so, so as to catch its very first answer after a start.
func (c *Clients) poll(p int) {
	dice, client, size := c.Dice(10000+p), c.connect(9002), int64(0)
	for ; ; kit.Sleep(max(10, c.Size/2)) {
		if !c.Target.IsRunning(p) {
			continue
		}
		q := kit.Pick(dice, c.questions(dice, size)...)
		if answer, code := c.ask(client, p, q.kind, q.path); code == http.StatusOK && q.kind != record.Status {
			if answer.Seal != nil {
				size = max(size, answer.Seal.Head.Size)
			}
			kit.Sleep(kit.If(c.Load == record.Bulk || c.Watched, 5, max(100, 8*c.Size)))
		}
	}
}

// questions are for a process that has shown a log of this size.
func (c *Clients) questions(dice *rand.Rand, size int64) []question {
	sensor, newest := dice.IntN(kit.Pick(dice, record.FirstHonest+1, c.Sensors())), max(0, c.Shown()-1)
	before := kit.Pick(dice, 1<<62, 1+dice.Int64N(300), 1+dice.Int64N(1<<26))
	all := []question{
		asking(record.Last, "/v1/sensors/%d", sensor),
		asking(record.Page, "/v1/log?from=%d&limit=%d", kit.Pick(dice, dice.Int64N(size+1), newest), kit.Pick(dice, 20, 4+dice.IntN(60))),
		asking(record.List, "/v1/sensors/%d/readings?limit=%d&before=%d", sensor, kit.Pick(dice, 1, 5, 30), before),
		asking(record.List, "/v1/sensors/%d/readings?limit=3", sensor),
	}
	if size > 0 {
		all = append(all, asking(record.Receipt, "/v1/receipts/%d", kit.Pick(dice, size-1, dice.Int64N(size), newest)),
			asking(record.Time, "/v1/receipts/%d/time", dice.Int64N(size)),
			asking(record.Consistency, "/v1/consistency?from=%d%s", 1+dice.Int64N(size), kit.Pick(dice, "", fmt.Sprint("&to=", size))))
	}
	if !c.Rests() { // Each of these calls a round.
		all = append(all, asking(record.Status, "/v1/status"), asking(record.Nonce, "/v1/nonces/%x", noise(dice, 32)),
			asking(record.Last, "/v1/sensors/%d?nonce=%x", sensor, noise(dice, 32)))
	}
	return all
}

// survey asks for every sensor's newest entry, as an operator's page does.
func (c *Clients) survey() {
	for dice, client := c.Dice(9016), c.connect(9016); ; kit.Sleep(3000) {
		c.ask(client, c.anyProcess(dice), record.List, "/v1/sensors")
	}
}

// follow streams one process's log, and after each break reads the last 100 entries again.
func (c *Clients) follow(p int) {
	client := &http.Client{Transport: c.Transport(9001)}
	for next := int64(0); ; kit.Sleep(max(50, 2*c.Size)) {
		event := record.Event{Kind: record.Stream, Process: p, From: record.Now(), Code: http.StatusOK}
		event.Path = fmt.Sprint("/v1/follow?from=", max(0, next-100))
		response, err := client.Get(c.Target.HTTP(p) + event.Path)
		if err != nil {
			continue
		}
		// Each line is recorded as a request of its own, for the index at which it must start.
		for line := range kit.Lines(response.Body) {
			if event.Answer = c.parse(line); event.Answer == nil || response.StatusCode != http.StatusOK {
				break
			}
			c.record.Add(event)
			next = event.Answer.From + int64(len(event.Answer.Entries))
			event.Path = fmt.Sprint("/v1/follow?from=", next)
		}
		response.Body.Close()
	}
}

// chase takes a receipt the moment that it comes, and asks any node for that entry, its sensor's last number, or the page from there.
func (c *Clients) chase() {
	dice, client := c.Dice(9007), c.connect(9007)
	for saved := range c.newestReceipts {
		q := kit.Pick(dice, asking(record.Receipt, "/v1/receipts/%d", saved.Index), asking(record.Last, "/v1/sensors/%d", saved.Entry.Sensor()),
			asking(record.Page, "/v1/log?from=%d&limit=20", saved.Index))
		go c.ask(client, c.anyProcess(dice), q.kind, q.path)
		kit.Sleep(100)
	}
}

// askLatest asks over CoAP for a gauge's last entry, as firmware does that has lost count.
// That too calls a round, so a valley that nobody watches is asked only within 2 s of a reading.
func (c *Clients) askLatest() {
	for dice, radio := c.Dice(9006), c.newRadio(9006); c.IsLoading(); kit.Sleep(100) {
		old := kit.Pick(dice, c.gauges...).old(dice, 1)
		if old != nil && (c.Load != record.Resting || int64(record.Now()) < c.lastDue.Load()+2000) {
			go radio.send(c.anyProcess(dice), record.Latest, form{path: "l", isConfirmable: dice.IntN(2) == 0}, old...)
		}
	}
}

// Balance starts or stops a load balancer's questions, each of which calls a round.
func (c *Clients) Balance(isOn bool) { c.isBalancing.Store(isOn) }

func (c *Clients) balance(p int) {
	for client := c.connect(9005); ; kit.Sleep(kit.If(c.Load == record.Busy, max(100, 8*c.Size), 50)) {
		if c.isBalancing.Load() {
			c.isReady(client, p)
		}
	}
}

// IsReady asks as a load balancer does.
func (c *Clients) IsReady(p int) bool { return c.isReady(c.watcher, p) }

// After a 200 it reads the log, so that the judge knows how long that was at most.
func (c *Clients) isReady(client *http.Client, p int) bool {
	_, code := c.ask(client, p, record.Ready, "/readyz")
	if code == http.StatusOK {
		c.ask(client, p, record.Page, "/v1/log?from=0&limit=1")
	}
	return code == http.StatusOK
}

// Peek asks for a process's newest seal, which calls no round. The answer has none if the process does not serve.
func (c *Clients) Peek(p int) *record.Answer {
	answer, _ := c.Ask(p, record.Page, "/v1/log?from=0&limit=1")
	return answer
}

// Status is a process's own word, which serves to aim and to pace the faults. It calls a round.
func (c *Clients) Status(p int) record.Answer {
	answer, _ := c.Ask(p, record.Status, "/v1/status")
	status := *answer
	if status.Protocol == nil {
		status.Protocol = new(record.Protocol)
	}
	return status
}

// HasJournal asks the metrics whether a process's journal is sound. Unlike a status, they call no round.
func (c *Clients) HasJournal(p int) bool {
	response, err := c.watcher.Get(c.Target.HTTP(p) + "/metrics")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return bytes.Contains(text, []byte("\ntidewatch_journal_lost 0"))
}

// AskPlainly asks for the loner's last number as a client does that has never heard of max-stale.
func (c *Clients) AskPlainly(p int) {
	client := &http.Client{Transport: c.watcher.Transport, Timeout: 5 * time.Second}
	c.exchange(client, record.Event{Kind: record.Last, Process: p, Path: fmt.Sprint("/v1/sensors/", record.Loner)}, nil, false)
}

// ReadWhole reads a process's log to its end, which must not be short of `size`. It gives up after so long without a page.
func (c *Clients) ReadWhole(p int, size int64, patienceMs int) {
	for from, isAtEnd := int64(0), false; !isAtEnd; {
		if !kit.Await(patienceMs, 100, func() bool {
			page, code := c.Ask(p, record.Final, fmt.Sprintf("/v1/log?from=%d&limit=2048", from))
			from += int64(len(page.Entries))
			isAtEnd = code == http.StatusOK && page.Next == nil && from >= size
			return isAtEnd || len(page.Entries) > 0
		}) {
			return
		}
	}
}
