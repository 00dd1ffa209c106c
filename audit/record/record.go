// Package record is the account of a run: all that clients sent and got back, and all that was done to the nodes.
// It is a file of JSON lines, and the verdict depends on nothing else.
package record

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewatch/audit/proof"
)

// Kind says who made a request, or what was done to the nodes.
type Kind string

// Requests.
const (
	Gauge    Kind = "gauge"    // an honest sensor hands in its backlog
	Replay   Kind = "replay"   // a saved entry is handed in again
	Rogue    Kind = "rogue"    // a sensor signs rival payloads, gaps, and numbers out of turn
	Streamer Kind = "streamer" // one line of the answer to a rogue that asked for lines
	Forger   Kind = "forger"   // an entry that no sensor signed for this valley
	Garbage  Kind = "garbage"  // a body that is not well formed
	Reader   Kind = "reader"   // any read
	Follower Kind = "follower" // one line of an endless stream
	Viewer   Kind = "viewer"   // a list of decoded readings, which comes with no proof
	Balancer Kind = "balancer" // asks whether a node is ready
	Final    Kind = "final"    // a page of a node's whole log, after the last fault
)

// Notes. Harm is noted just after it is done and a remedy just before, so an outage lasted at least as long as noted.
const (
	Roster Kind = "roster" // Text is the roster
	Stage  Kind = "stage"  // Text names what follows
	Quiet  Kind = "quiet"  // in this record readings are rare, and no follower calls rounds
	Kill   Kind = "kill"   // Nodes were killed, or lost power
	Start  Kind = "start"  // Nodes are started
	Pause  Kind = "pause"  // Nodes were frozen
	Resume Kind = "resume" // Nodes are woken
	Cut    Kind = "cut"    // Nodes cannot reach the others
	Loss   Kind = "loss"   // datagrams are lost, as Text says
	Heal   Kind = "heal"   // cuts and loss end
	Empty  Kind = "empty"  // Nodes' folders were emptied
	Spoil  Kind = "spoil"  // Nodes' folders were damaged, or swapped for old copies
	Trust  Kind = "trust"  // Nodes were told to act as if they had never voted
	Sound  Kind = "sound"  // Nodes have rejoined, or have their true folders back
	Fill   Kind = "fill"   // the disk of Nodes was filled
	Slow   Kind = "slow"   // the syncs of Nodes are slow, as Text says
	Hang   Kind = "hang"   // no sync of Nodes ends
	Quick  Kind = "quick"  // the syncs of Nodes are as usual again
	Exit   Kind = "exit"   // Node stopped by itself with Status, and Text is the last that it said
	Memory Kind = "memory" // Node held at most Kilobytes
)

// What the project's own programs said, and what the machine did.
const (
	Spooled  Kind = "spooled"   // a killed gauge held Number, with Level
	Export   Kind = "export"    // the follower printed Answer
	Notice   Kind = "notice"    // the follower said Text
	SlowSync Kind = "slow-sync" // the machine's disk took from At to Done for one sync
	Synced   Kind = "synced"    // the volatile disk of Node took from At to Done to make Bytes durable, in the file Text
	Unsynced Kind = "unsynced"  // a power cut took writes from Nodes, as Text says
)

const (
	// SpooledSensor is left to the project's own gauge. The sensors before it are rogues, and those after it honest.
	SpooledSensor = 4
	// StaleAfter is the follower's setting.
	StaleAfter = 2 * time.Second
)

// Event is a request with its answer, or a note. Times are microseconds since 1970.
type Event struct {
	Kind       Kind            `json:"kind"`
	At         int64           `json:"at"`
	Done       int64           `json:"done,omitzero"`
	Node       int             `json:"node"`
	Nodes      []int           `json:"nodes,omitzero"`
	Path       string          `json:"path,omitzero"`
	Sent       []proof.Entry   `json:"sent,omitzero"`
	Status     int             `json:"status,omitzero"` // 0 if no answer came, and then Text says why
	RetryAfter string          `json:"retry_after,omitzero"`
	Network    string          `json:"network,omitzero"` // the header that names the network
	Answer     json.RawMessage `json:"answer,omitzero"`
	Line       int             `json:"line,omitzero"` // how many lines of a streamer's answer came before
	Text       string          `json:"text,omitzero"`
	Bytes      []byte          `json:"bytes,omitzero"`
	Kilobytes  int             `json:"kilobytes,omitzero"`
	Number     uint64          `json:"number,omitzero"`
	Level      int32           `json:"level,omitzero"`
}

var began = time.Now()

// Now is the wall clock at the program's start plus the monotonic clock since, so it never steps back.
func Now() int64 { return began.UnixMicro() + time.Since(began).Microseconds() }

var lastUnique atomic.Int64

// UniqueNow is Now, but waits for a microsecond that no other call has had, so that it can name a request.
func UniqueNow() int64 {
	for {
		if last, now := lastUnique.Load(), Now(); now > last && lastUnique.CompareAndSwap(last, now) {
			return now
		}
	}
}

// Writer takes events from many goroutines. An error in writing comes out of Close.
type Writer struct {
	lock   sync.Mutex
	file   *os.File
	buffer *bufio.Writer
	err    error
}

// Append opens a record, and keeps what it holds.
func Append(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	return &Writer{file: file, buffer: bufio.NewWriterSize(file, 1<<20)}, err
}

// Write adds an event.
func (w *Writer) Write(event Event) {
	line, err := json.Marshal(event)
	w.lock.Lock()
	defer w.lock.Unlock()
	w.err = cmp.Or(w.err, err)
	w.buffer.Write(append(line, '\n'))
}

// Note adds a note of the present moment.
func (w *Writer) Note(kind Kind, text string, nodes ...int) {
	w.Write(Event{Kind: kind, At: Now(), Text: text, Nodes: nodes})
}

// Close finishes the file.
func (w *Writer) Close() error {
	w.lock.Lock()
	defer w.lock.Unlock()
	return errors.Join(w.err, w.buffer.Flush(), w.file.Close())
}

// Read merges records, in the order in which their events began.
func Read(paths ...string) ([]Event, error) {
	var events []Event
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		for decoder := json.NewDecoder(file); err == nil; {
			var event Event
			if err = decoder.Decode(&event); err == nil {
				events = append(events, event)
			}
		}
		file.Close()
		if err != io.EOF {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Done, b.Done)) })
	return events, nil
}
