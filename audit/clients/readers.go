package clients

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"tidewatch/audit/record"
)

// read asks one node something, whatever state it is in, so that its first answer after a start is seen.
func (c *Clients) read(node int) {
	size := max(c.size.Load(), 1)
	paths := []string{
		fmt.Sprintf("/v%d/fresh?nonce=%x", 1+rand.IntN(2), noise(32)),
		fmt.Sprintf("/v1/sensors/%d", rand.IntN(len(c.keys))),
		fmt.Sprintf("/v1/receipts/%d", size-1),
		fmt.Sprintf("/v1/receipts/%d", rand.Uint64N(size)),
		fmt.Sprintf("/v1/log?from=%d&limit=%d", size-1, 1+rand.IntN(16)),
		fmt.Sprintf("/v1/log?from=%d&limit=%d", rand.Uint64N(size), 1+rand.IntN(64)),
		fmt.Sprintf("/v1/consistency?from=%d", 1+rand.Uint64N(size)),
	}
	if c.quiet {
		paths = paths[1:] // A challenge calls a round.
	}
	c.get(node, paths[rand.IntN(len(paths))])
}

// StartWatchers asks every node what an operator's page and a load balancer would.
func (c *Clients) StartWatchers() {
	watch := func(kind record.Kind, node int, path string) {
		c.exchange(record.Event{Kind: kind, Node: node, Path: path}, nil, requestTimeout)
	}
	for node := range c.Roster.Nodes {
		c.readers.repeat(50*time.Millisecond, func() {
			watch(record.Balancer, node, "/readyz")
			watch(record.Viewer, node, fmt.Sprintf("/v1/sensors/%d/readings?limit=3", rand.IntN(len(c.keys))))
		})
	}
	c.readers.repeat(3*time.Second, func() { watch(record.Viewer, c.anyNode(), "/v1/sensors") })
}

// follow reads a node's stream for a few seconds, and says where the next should take over.
func (c *Clients) follow(node int, from uint64) uint64 {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	event := record.Event{Kind: record.Follower, Node: node, At: record.Now(), Path: fmt.Sprintf("/v1/follow?from=%d", from)}
	response, err := c.open(ctx, event, nil)
	if err != nil {
		return from
	}
	defer response.Body.Close()
	for lines := bufio.NewReader(response.Body); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return from
		}
		// Each line is recorded as a request of its own, for the index at which it must start.
		event.Path = fmt.Sprintf("/v1/follow?from=%d", from)
		from += uint64(len(c.answered(event, response, line).Entries))
	}
}

// readWhole reads a node's log from its start until it is as long as any that was seen, or patience runs out.
func (c *Clients) readWhole(node int) {
	deadline := time.Now().Add(Patience)
	for from := uint64(0); from < c.size.Load() && time.Now().Before(deadline); {
		event := record.Event{Kind: record.Final, Node: node, Path: fmt.Sprintf("/v1/log?from=%d&limit=2048", from)}
		entries := len(c.exchange(event, nil, 10*time.Second).Entries)
		if from += uint64(entries); entries == 0 {
			time.Sleep(100 * time.Millisecond)
		}
	}
}
