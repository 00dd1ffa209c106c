package clients

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// The ids of clients from this one on are no sensors', and talk to all nodes at once.
const firstStranger = 9000

// dialer connects from a client's own address, and has the port chosen only then. A bind that chooses one searches all of
// the address's closed connections, so that a spell of timeouts would leave the audit no time for anything else.
func (c *Clients) dialer(id int) *net.Dialer {
	deferPort := func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) {
			kit.Check(unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1))
		})
	}
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: c.Target.Source(id)}, Control: deferPort}
}

// Transport gives a client its connections.
func (c *Clients) Transport(id int) *http.Transport {
	idle := kit.If(id >= firstStranger, 4*c.Size, 8)
	return &http.Transport{DialContext: c.dialer(id).DialContext, MaxIdleConns: idle, MaxIdleConnsPerHost: 8, IdleConnTimeout: 5 * time.Second}
}

func (c *Clients) connect(id int) *http.Client {
	return &http.Client{Timeout: 3 * time.Second, Transport: c.Transport(id)}
}

// Ask puts one question to a process. The answer is empty if none came.
func (c *Clients) Ask(p int, kind record.Kind, path string) (*record.Answer, int) {
	return c.ask(c.watcher, p, kind, path)
}

func (c *Clients) ask(client *http.Client, p int, kind record.Kind, path string) (*record.Answer, int) {
	// To ask for a current answer calls a round.
	takesOld := c.Load == record.Resting || kind == record.Final || path == record.BesideTwins
	return c.exchange(client, record.Event{Kind: kind, Process: p, Path: path, TakesOld: takesOld}, nil, false)
}

// submit gives the node 2 s more than it may take, so that a late answer is seen to be late.
// A gateway has no time for that. Of an answer in lines, it returns the outcomes of all.
func (c *Clients) submit(client *http.Client, p int, kind record.Kind, waitMs int, inLines bool, entries ...proof.Entry) []record.Outcome {
	event := record.Event{Kind: kind, Process: p, Path: fmt.Sprint("/v1/entries?wait_ms=", waitMs), Sent: entries, WaitMs: float64(waitMs)}
	graceMs := kit.If(c.Load == record.Bulk && kind == record.Submit, 250, 2000)
	patient := &http.Client{Transport: client.Transport, Timeout: kit.Ms(max(waitMs, 1000) + graceMs)}
	answer, _ := c.exchange(patient, event, kit.Must(json.Marshal(map[string]any{"entries": entries})), inLines)
	return answer.Outcomes
}

// exchange makes one request, a POST if it has a body, and records it whatever comes of it.
func (c *Clients) exchange(client *http.Client, event record.Event, body []byte, inLines bool) (*record.Answer, int) {
	method := kit.If(body == nil, http.MethodGet, http.MethodPost)
	request := kit.Must(http.NewRequest(method, c.Target.HTTP(event.Process)+event.Path, bytes.NewReader(body)))
	request.Header.Set("Content-Type", "application/json")
	if event.TakesOld {
		request.Header.Set("Cache-Control", "max-stale")
	}
	if inLines {
		request.Header.Set("Accept", "application/x-ndjson")
	}
	event.From, event.ID = record.Now(), c.requests.Add(1)
	answer := new(record.Answer)
	response, err := client.Do(request)
	if err == nil {
		defer response.Body.Close()
		event.Lacks = c.missingHeader(response)
		if inLines && response.StatusCode == http.StatusOK {
			answer.Outcomes, err = c.recordLines(event, response.Body)
			event.Line = -1
		} else if body, err = io.ReadAll(response.Body); err == nil {
			event.Code, event.Answer = response.StatusCode, c.parse(body)
		}
	}
	if err != nil {
		event.Failure = err.Error()
	}
	c.record.Add(event)
	return kit.If(event.Answer != nil, event.Answer, answer), event.Code
}

func (c *Clients) missingHeader(response *http.Response) string {
	if response.Header.Get("Tidewatch-Network") != hex.EncodeToString(c.network) {
		return "Tidewatch-Network"
	}
	if response.StatusCode == http.StatusServiceUnavailable && response.Header.Get("Retry-After") == "" {
		return "Retry-After"
	}
	return ""
}

func (c *Clients) recordLines(event record.Event, body io.Reader) (outcomes []record.Outcome, _ error) {
	event.Code = http.StatusOK
	for lines := bufio.NewReader(body); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return outcomes, kit.If(err == io.EOF, nil, err)
		}
		event.Line++
		if event.Answer = c.parse(line); event.Answer != nil {
			outcomes = append(outcomes, event.Answer.Outcomes...)
		}
		c.record.Add(event)
	}
}

// parse gives nil for what is no answer, which the judge reports.
func (c *Clients) parse(text []byte) *record.Answer {
	answer := new(record.Answer)
	if json.Unmarshal(text, answer) != nil {
		return nil
	}
	if seal := answer.Flat().Seal; seal != nil {
		raise(&c.size, seal.Head.Size)
		raise(&c.round, seal.Head.Round)
	}
	return answer
}
