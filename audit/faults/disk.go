package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"tidewatch/audit/record"
)

const slowSync = 200 * time.Millisecond

// copyAside keeps the nodes' folders as they are now. The nodes must be paused or dead.
func (v *Valley) copyAside(nodes ...int) {
	for _, node := range nodes {
		v.failed(os.RemoveAll(v.path(node, "copy")))
		v.command("cp", "-a", v.path(node, "data"), v.path(node, "copy"))
	}
}

// putBack swaps the folders for their copies.
func (v *Valley) putBack(note record.Kind, nodes ...int) {
	for _, node := range nodes {
		v.failed(os.RemoveAll(v.path(node, "data")))
		v.command("mv", v.path(node, "copy"), v.path(node, "data"))
	}
	v.record.Note(note, "a copy is put back", nodes...)
}

func (v *Valley) empty(nodes ...int) {
	for _, node := range nodes {
		v.failed(os.RemoveAll(v.path(node, "data")))
		v.failed(os.Mkdir(v.path(node, "data"), 0o700))
	}
	v.record.Note(record.Empty, "", nodes...)
}

// harm does something to each of a node's files that the pattern names, and fails if it names none.
func (v *Valley) harm(node int, pattern string, act func(file *os.File, size int64) error) {
	paths, _ := filepath.Glob(v.path(node, "data/"+pattern))
	if len(paths) == 0 {
		v.failed(fmt.Errorf("node %d has no file %s to damage", node, pattern))
	}
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if v.failed(err) {
			return
		}
		if info, err := file.Stat(); !v.failed(err) && info.Size() > 0 {
			v.failed(act(file, info.Size()))
		}
		file.Close()
	}
	v.record.Note(record.Spoil, pattern, node)
}

// rot flips a bit in eight places.
func (v *Valley) rot(file *os.File, size int64) error {
	for range 8 {
		cell, offset := []byte{0}, v.random.Int64N(size)
		if _, err := file.ReadAt(cell, offset); err != nil {
			return err
		}
		cell[0] ^= 1 << v.random.IntN(8)
		if _, err := file.WriteAt(cell, offset); err != nil {
			return err
		}
	}
	return nil
}

func halve(file *os.File, size int64) error { return file.Truncate(size / 2) }

// fill leaves no room on the node's disk, until the file whose name it returns is removed.
func (v *Valley) fill(node int) string {
	ballast := v.path(node, "ballast")
	v.record.Note(record.Fill, "", node)
	file, err := os.Create(ballast)
	for zeros := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(zeros)
	}
	if file.Close(); !errors.Is(err, syscall.ENOSPC) {
		v.failed(err)
	}
	return ballast
}

// timeSyncs notes whenever the disk that the nodes share is slow. That may explain a miss, and never excuses it.
// The file grows, as a log does, since such a sync also waits for the file system's own journal.
func (v *Valley) timeSyncs(stop <-chan struct{}) {
	file, err := os.Create(filepath.Join(v.folder, "probe"))
	for err == nil {
		select {
		case <-stop:
			err = os.ErrClosed
		case <-time.After(50 * time.Millisecond):
			began := record.Now()
			if _, err = file.Write([]byte{1}); err == nil {
				err = file.Sync()
			}
			if done := record.Now(); done-began > slowSync.Microseconds() {
				v.record.Write(record.Event{Kind: record.SlowSync, At: began, Done: done})
			}
		}
	}
	file.Close()
}
