package clients

import (
	"crypto/ed25519"
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

type noLink struct{}

func (noLink) RoundTrip(*http.Request) (*http.Response, error) { return nil, errors.New("no link") }

// The check `tells-once` knows the lines of one request by their node and their start.
// With plain clock readings, about a hundred of these requests share a microsecond on two cores or more.
func TestNoTwoStreamedRequestsShareAStart(t *testing.T) {
	const streamers, each = 8, 1000
	path := filepath.Join(t.TempDir(), "record.jsonl")
	out, err := record.Append(path)
	if err != nil {
		t.Fatal(err)
	}
	c := &Clients{
		Roster: &proof.Roster{Nodes: []proof.Node{{HTTP: "http://127.0.0.1"}}},
		keys:   slices.Repeat([]ed25519.PrivateKey{ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}, firstGauge),
		record: out,
		http:   &http.Client{Transport: noLink{}},
	}
	var group sync.WaitGroup
	for range streamers {
		group.Go(func() {
			for range each {
				c.stream()
			}
		})
	}
	group.Wait()
	if err := out.Close(); err != nil {
		t.Fatal(err)
	}

	events, err := record.Read(path)
	if err != nil {
		t.Fatal(err)
	}
	starts := map[int64]bool{}
	for _, event := range events {
		if event.Kind == record.Streamer {
			starts[event.At] = true
		}
	}
	if len(starts) != streamers*each {
		t.Errorf("%d requests have %d starts", streamers*each, len(starts))
	}
}
