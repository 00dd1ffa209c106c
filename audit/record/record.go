// Package record is the account of a run: all that clients sent and got back, and all that was done to the nodes.
// The verdict depends on nothing else.
package record

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"
)

var began = time.Now()

// Now is in ms since 1970. It is the wall clock at the start plus the steady clock since, so it never steps back.
func Now() float64 { return float64(began.UnixMicro()+time.Since(began).Microseconds()) / 1000 }

const partEvents = 4096

// Record takes events from many goroutines, and keeps them in the order in which they ended.
type Record struct {
	lock     sync.Mutex
	parts    [][]Event // One list of millions would stop every client for seconds whenever it grew.
	isEnding bool
}

// Add takes an event that has just ended.
func (r *Record) Add(event Event) {
	r.lock.Lock()
	defer r.lock.Unlock()
	if event.At = Now(); !r.isEnding || slices.Contains([]Kind{Final, Kill, Died, Synced}, event.Kind) {
		if len(r.parts) == 0 || len(r.parts[len(r.parts)-1]) == partEvents {
			r.parts = append(r.parts, make([]Event, 0, partEvents))
		}
		r.parts[len(r.parts)-1] = append(r.parts[len(r.parts)-1], event)
	}
}

// End leaves out all further answers but the final logs. Questions add marks, so the log itself never stands still.
func (r *Record) End() {
	r.lock.Lock()
	defer r.lock.Unlock()
	r.isEnding = true
}

// Events are all so far.
func (r *Record) Events() []Event {
	r.lock.Lock()
	defer r.lock.Unlock()
	return slices.Concat(r.parts...)
}

// Append adds events to a file of compressed JSON lines.
func Append(path string, events []Event) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	packed, err := gzip.NewWriterLevel(file, gzip.BestSpeed)
	for lines := json.NewEncoder(packed); err == nil && len(events) > 0; events = events[1:] {
		err = lines.Encode(events[0])
	}
	return errors.Join(err, packed.Close(), file.Close())
}

// Read merges such files.
func Read(paths ...string) (events []Event, _ error) {
	for _, path := range paths {
		more, err := read(path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		events = append(events, more...)
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return events, nil
}

func read(path string) (events []Event, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	unpacked, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	for lines := json.NewDecoder(unpacked); ; {
		var event Event
		if err := lines.Decode(&event); err == io.EOF {
			return events, nil
		} else if err != nil {
			return nil, err
		}
		events = append(events, event)
	}
}
