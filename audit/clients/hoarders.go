package clients

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// Hoard has a stranger keep 2,048 requests open at each node, over eight HTTP/2 connections. Each declares a large body
// and sends one byte. Meanwhile others ask with a parameter that does not exist. It returns the way to stop them.
func (c *Clients) Hoard() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var hoarders sync.WaitGroup
	repeat := func(pauseMs int, act func()) {
		hoarders.Go(func() {
			for ; ctx.Err() == nil; kit.Sleep(pauseMs) {
				act()
			}
		})
	}
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	dialer := c.dialer(9015)
	for node := range c.Size {
		for range 8 {
			connection := &http.Transport{Protocols: &protocols, DialContext: dialer.DialContext, MaxConnsPerHost: 1}
			context.AfterFunc(ctx, connection.CloseIdleConnections)
			for range 256 {
				repeat(1000, func() { dawdle(ctx, connection, c.Target.HTTP(node)+"/v1/entries") })
			}
		}
		repeat(200, func() { c.Ask(node, record.Garbage, "/v1/log?since=1") })
	}
	return func() {
		cancel()
		hoarders.Wait()
	}
}

func dawdle(ctx context.Context, connection *http.Transport, address string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	rest, never := io.Pipe()
	context.AfterFunc(ctx, func() { never.Close() })
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, address, io.MultiReader(strings.NewReader("{"), rest))
	request.ContentLength = 27_000
	request.Header.Set("Content-Type", "application/json")
	if response, err := connection.RoundTrip(request); err == nil {
		cancel()
		response.Body.Close()
	}
}
