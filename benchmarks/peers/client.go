package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	// Load goes on until every measured reading is saved, but no longer than this.
	drainMax   = 10 * time.Second
	retryAfter = 100 * time.Millisecond
	never      = time.Duration(math.MaxInt64)
)

// The one client of all systems: the peers' validators answer the same three requests as Tidewatch.
var client = &http.Client{}

// shareConnections keeps some file descriptors for the measuring, since each waiting reading holds one.
// A reading that finds none free queues in the client, with its clock running.
func shareConnections(nodes int) error {
	var files syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	each := max(1, int(min(files.Cur, 1<<20))*9/10/nodes-1)
	client.Transport = &http.Transport{MaxConnsPerHost: each, MaxIdleConnsPerHost: each}
	return err
}

type status struct {
	Serving bool `json:"serving"`
	LogSize int  `json:"log_size"`
}

// answer is what became of one reading. Its wait runs from the moment it was due until its node calls it saved.
type answer struct {
	reading, body []byte
	wait          time.Duration
}

// offer sends each reading when it is due, whatever became of the earlier ones, and gives the answers
// for readings[:end].
func offer(ctx context.Context, start time.Time, readings [][]byte, end, nodes int) []answer {
	ctx, cancel := context.WithCancel(ctx)
	answers := make([]answer, len(readings))
	var all, measured sync.WaitGroup
	for i := 0; i < len(readings) && ctx.Err() == nil; i++ {
		if i == end {
			go func() { measured.Wait(); cancel() }()
		}
		due := start.Add(time.Duration(i) * readingEvery)
		time.Sleep(time.Until(due))
		if i < end {
			measured.Add(1)
		}
		all.Go(func() {
			answers[i] = waitUntilSaved(ctx, i%sensors%nodes, readings[i], due)
			if i < end {
				measured.Done()
			}
		})
	}
	cancel()
	all.Wait()
	return answers[:end]
}

func waitUntilSaved(ctx context.Context, node int, reading []byte, due time.Time) answer {
	for ctx.Err() == nil {
		if code, body := submit(ctx, node, reading); code == http.StatusOK {
			return answer{reading, body, time.Since(due)}
		}
		time.Sleep(retryAfter)
	}
	return answer{reading, nil, never}
}

// submit gives the answer's status and body once all of it is read, or 0.
func submit(ctx context.Context, node int, reading []byte) (int, []byte) {
	body := strings.NewReader(fmt.Sprintf(`{"entries":["%x"]}`, reading))
	return ask(ctx, http.MethodPost, node, "/v1/entries?wait_ms=30000", body)
}

// statusOf gives the zero status for a node that does not answer.
func statusOf(ctx context.Context, node int) (answer status) {
	if _, body := ask(ctx, http.MethodGet, node, "/v1/status", nil); json.Unmarshal(body, &answer) != nil {
		return status{}
	}
	return answer
}

func ask(ctx context.Context, method string, node int, path string, body io.Reader) (int, []byte) {
	url := fmt.Sprintf("http://127.0.0.1:%d%s", firstHTTPPort+node, path)
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return 0, nil
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, nil
	}
	return response.StatusCode, answer
}

// awaitAll reports whether every node's status came to satisfy `wanted` in time.
func awaitAll(ctx context.Context, nodes int, patience time.Duration, wanted func(status) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for node := range nodes {
		for !wanted(statusOf(ctx, node)) {
			if ctx.Err() != nil {
				return false
			}
			time.Sleep(retryAfter)
		}
	}
	return true
}
