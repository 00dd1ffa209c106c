package clients

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"

	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// rogue races rivals for its next number through different nodes: two readings, and a gap or a number out of turn.
func (c *Clients) rogue(sensor uint32) {
	next := c.get(c.anyNode(), fmt.Sprintf("/v1/sensors/%d", sensor)).Last + 1
	now := record.Now() / 1000
	third := proof.Reading(sensor, next+2, now, 3)
	if rand.IntN(2) == 0 {
		third = proof.Gap(sensor, next+rand.Uint64N(2), next+1+rand.Uint64N(2))
	}
	var rivals sync.WaitGroup
	for _, payload := range [][]byte{proof.Reading(sensor, next, now, 1), proof.Reading(sensor, next, now, 2), third} {
		rivals.Go(func() { c.submit(record.Rogue, c.anyNode(), c.sign(sensor, payload)) })
	}
	rivals.Wait()
}

// stream hands in one more rival for a rogue's next number, and takes the answer as lines, each an event of its own.
// Any entries that are given go first in the same request.
func (c *Clients) stream(sent ...proof.Entry) {
	sensor := rand.Uint32N(record.SpooledSensor)
	next := c.get(c.anyNode(), fmt.Sprintf("/v1/sensors/%d", sensor)).Last + 1
	sent = append(sent, c.sign(sensor, proof.Reading(sensor, next, record.Now()/1000, 4)))
	event := record.Event{Kind: record.Streamer, Node: c.anyNode(), At: record.UniqueNow(), Path: submitPath, Sent: sent}
	c.record.Write(event) // It was sent, even if no line comes.
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	request, _ := json.Marshal(record.Body{Entries: sent})
	if response, err := c.open(ctx, event, request); err == nil {
		defer response.Body.Close()
		eachLine(response.Body, func(line []byte) {
			c.answered(event, response, line)
			event.Line++
		})
	}
}

// streamPair puts a saved entry before the new one, so that the two are settled in different lines.
func (c *Clients) streamPair() {
	if entry := c.toReplay.Load(); entry != nil {
		c.stream(*entry)
	}
}

// forge tries to take an honest gauge's next number before the gauge does.
func (c *Clients) forge() {
	victim := uint32(firstGauge + rand.IntN(len(c.keys)-firstGauge))
	payload := proof.Reading(victim, c.signed[victim].Load()+1, record.Now()/1000, -1)
	var forged proof.Entry
	switch rand.IntN(4) {
	case 0:
		forged = c.sign(0, payload)
	case 1:
		forged = proof.Sign(c.keys[victim], noise(32), payload)
	case 2:
		forged.Bytes = proof.Bytes(payload) + proof.Bytes(make([]byte, 64))
	case 3:
		forged = c.sign(0, proof.Reading(uint32(len(c.keys)), 1, record.Now()/1000, -1))
	}
	c.submit(record.Forger, c.anyNode(), forged)
}

// replay hands in a saved entry to any node, and keeps to the same one for some seconds while it ages.
func (c *Clients) replay() {
	if entry := c.toReplay.Load(); entry != nil {
		c.submit(record.Replay, c.anyNode(), *entry)
	}
	if rand.IntN(100) == 0 {
		c.toReplay.Store(nil)
	}
}

// garbage sends a node a body that is not well formed, and datagrams of noise.
func (c *Clients) garbage() {
	node := c.anyNode()
	bodies := []string{
		`{"entries": []}`,
		`{"entries": ["not hex"]}`,
		fmt.Sprintf(`{"entries": ["%x"]}`, noise(rand.IntN(80))),
		fmt.Sprintf(`{"entries": ["%x"]}`, c.sign(0, proof.Reading(0, 0, 0, 0)).Bytes),
		fmt.Sprintf(`{"entries": ["%x"]}`, c.sign(0, proof.Gap(0, 9, 8)).Bytes),
		string(bytes.Repeat([]byte("["), 1<<rand.IntN(18))),
	}
	body := bodies[rand.IntN(len(bodies))]
	c.exchange(record.Event{Kind: record.Garbage, Node: node, Path: submitPath}, []byte(body), requestTimeout)
	if socket, err := net.Dial("udp", c.Roster.Nodes[node].UDP); err == nil {
		for range 16 {
			socket.Write([]byte(noise(rand.IntN(1400))))
		}
		socket.Close()
	}
}

func noise(length int) proof.Bytes {
	raw := make([]byte, length)
	for i := range raw {
		raw[i] = byte(rand.Uint32())
	}
	return proof.Bytes(raw)
}
