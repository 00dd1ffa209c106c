package main

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const readLogsMax = 60 * time.Second

// checkProofs verifies every answer's proof. It runs after the load, so that it takes no CPU from the nodes.
func checkProofs(verify func([]answer) error, answers []answer) (verified int, err error) {
	saved := slices.DeleteFunc(slices.Clone(answers), func(a answer) bool { return a.savedAt == never })
	if verify == nil || len(saved) == 0 {
		return 0, nil
	}
	other := slices.Clone(saved[0].readings)
	other[len(other)-signatureBytes-1] ^= 1
	if verify([]answer{{readings: other, body: saved[0].body}}) == nil {
		return 0, errors.New("one reading's proof passed for another")
	}
	var checks errgroup.Group
	for some := range slices.Chunk(saved, len(saved)/runtime.NumCPU()+1) {
		checks.Go(func() error { return verify(some) })
	}
	return len(saved), checks.Wait()
}

// checkLogs reads every node's whole log. It counts those that hold every one of the answers' readings.
func checkLogs(ctx context.Context, nodes int, answers []answer) (complete int, err error) {
	ctx, cancel := context.WithTimeout(ctx, readLogsMax)
	defer cancel()
	logs := make([][]string, nodes)
	var readers errgroup.Group
	for node := range nodes {
		readers.Go(func() (err error) { logs[node], err = readLog(ctx, node); return err })
	}
	if err := readers.Wait(); err != nil {
		return 0, err
	}
	return compareLogs(logs, answers)
}

// compareLogs fails unless all logs are prefixes of one, which holds each reading that was called saved, once.
func compareLogs(logs [][]string, answers []answer) (complete int, err error) {
	longest := slices.MaxFunc(logs, func(a, b []string) int { return len(a) - len(b) })
	sizeWith := map[string]int{}
	for index, reading := range longest {
		sizeWith[reading] = index + 1
	}
	if len(sizeWith) != len(longest) {
		return 0, errors.New("the log holds a reading twice")
	}
	needed := 0
	for _, a := range answers {
		for reading := range slices.Chunk(a.readings, readingBytes) {
			size, found := sizeWith[hex.EncodeToString(reading)]
			if !found && a.savedAt != never {
				return 0, fmt.Errorf("no log holds a saved reading: %x", reading)
			} else if !found {
				size = len(longest) + 1
			}
			needed = max(needed, size)
		}
	}
	for node, log := range logs {
		if !slices.Equal(log, longest[:len(log)]) {
			return 0, fmt.Errorf("node %d's log differs from the longest", node)
		}
		if len(log) >= needed {
			complete++
		}
	}
	return complete, nil
}

func readLog(ctx context.Context, node int) (log []string, err error) {
	for {
		code, body := ask(ctx, http.MethodGet, node, fmt.Sprint("/v1/log?limit=2048&from=", len(log)), nil)
		var page struct{ Entries []string }
		switch {
		case ctx.Err() != nil:
			return nil, fmt.Errorf("node %d did not give its log", node)
		case code != http.StatusOK || json.Unmarshal(body, &page) != nil:
			time.Sleep(retryAfter)
		case len(page.Entries) < 2048:
			// To ask at the very end would have Tidewatch log another mark, and so on for ever.
			return append(log, page.Entries...), nil
		}
		log = append(log, page.Entries...)
	}
}
