package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	submitPath = "/v1/entries?wait_ms=30000"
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

// answer is what became of one request. A reading's wait runs from the moment it was due until its node has called
// the whole request saved.
type answer struct {
	node int
	// One after another.
	readings []byte
	// These count from the start of the load.
	due             []time.Duration
	sentAt, savedAt time.Duration
	body            []byte
}

// plan puts readings into requests, in the order in which those leave. A node's readings gather for the trial's time,
// and the nodes' turns are spread evenly over that.
func plan(t trial, readings [][]byte, batchMax int) (requests []answer) {
	gather, open := time.Duration(t.GatherMs)*time.Millisecond, map[int]int{}
	for i, reading := range readings {
		node, due := i%sensors%t.Nodes, time.Duration(i)*time.Second/time.Duration(t.Rate)
		sentAt := due
		if gather > 0 {
			sentAt += gather - (due+gather*time.Duration(node)/time.Duration(t.Nodes))%gather
		}
		if at, found := open[node]; !found || requests[at].sentAt != sentAt || len(requests[at].due) == batchMax {
			open[node], requests = len(requests), append(requests, answer{node: node, sentAt: sentAt, savedAt: never})
		}
		request := &requests[open[node]]
		request.readings, request.due = append(request.readings, reading...), append(request.due, due)
	}
	slices.SortStableFunc(requests, func(a, b answer) int { return cmp.Compare(a.sentAt, b.sentAt) })
	return requests
}

// offer sends each request in its time, whatever became of the earlier ones, and gives the answers to those before `end`.
func offer(ctx context.Context, start time.Time, to system, requests []answer, end time.Duration) []answer {
	ctx, cancel := context.WithCancel(ctx)
	count := slices.IndexFunc(requests, func(a answer) bool { return a.sentAt >= end })
	var all, measured sync.WaitGroup
	for i := 0; i < len(requests) && ctx.Err() == nil; i++ {
		if i == count {
			go func() { measured.Wait(); cancel() }()
		}
		request := &requests[i]
		time.Sleep(time.Until(start.Add(request.sentAt)))
		if i < count {
			measured.Add(1)
		}
		all.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(retryAfter) {
				if body, saved := to.submit(ctx, request.node, request.readings); saved {
					request.body, request.savedAt = body, time.Since(start)
					break
				}
			}
			if i < count {
				measured.Done()
			}
		})
	}
	cancel()
	all.Wait()
	return requests[:count]
}

// submit gives the answer once all of it is read, and whether it calls every reading saved.
func (s system) submit(ctx context.Context, node int, readings []byte) ([]byte, bool) {
	if !s.takesBytes {
		code, body := submitJSON(ctx, node, readings)
		return body, code == http.StatusOK
	}
	code, body := askAs(ctx, "application/octet-stream", http.MethodPost, node, submitPath, bytes.NewReader(readings))
	return body, code == http.StatusOK && (s.countSaved == nil || s.countSaved(body) == len(readings)/readingBytes)
}

// submitJSON gives the answer's status and body once all of it is read, or 0.
func submitJSON(ctx context.Context, node int, readings []byte) (int, []byte) {
	var entries []string
	for reading := range slices.Chunk(readings, readingBytes) {
		entries = append(entries, hex.EncodeToString(reading))
	}
	body := strings.NewReader(`{"entries":["` + strings.Join(entries, `","`) + `"]}`)
	return ask(ctx, http.MethodPost, node, submitPath, body)
}

// statusOf gives the zero status for a node that does not answer.
func statusOf(ctx context.Context, node int) (answer status) {
	if _, body := ask(ctx, http.MethodGet, node, "/v1/status", nil); json.Unmarshal(body, &answer) != nil {
		return status{}
	}
	return answer
}

func ask(ctx context.Context, method string, node int, path string, body io.Reader) (int, []byte) {
	return askAs(ctx, "application/json", method, node, path, body)
}

func askAs(ctx context.Context, media, method string, node int, path string, body io.Reader) (int, []byte) {
	url := fmt.Sprintf("http://127.0.0.1:%d%s", firstHTTPPort+node, path)
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return 0, nil
	}
	request.Header.Set("Content-Type", media)
	request.Header.Set("Accept", media)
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
