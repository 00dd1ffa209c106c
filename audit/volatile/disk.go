// Package volatile is a disk whose syncs can be slow and whose power can be cut. A node reaches it through FUSE.
// Writes go straight to a real folder, and those that no sync has covered are taken back at a power cut.
package volatile

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tidewatch/audit/record"
)

const (
	sectorBytes = 512
	// usualSyncMax bounds the random time that every sync takes, so that a power cut often falls within one.
	usualSyncMax = 4 * time.Millisecond
	// names stands for the folder itself, where a file's name is expected.
	names = "."
)

// Disk outlives its node's processes, as the page cache does.
type Disk struct {
	folder string
	node   int
	record *record.Record

	lock     sync.Mutex
	unsynced map[string][]*change // by file, the oldest first
	slow     string               // the pattern of the files whose syncs are slow
	delay    time.Duration
}

// change is a write, a new size, or a new name in the folder.
type change struct {
	offset, oldSize int64
	old, written    []byte
	created         string
}

// New takes all that the folder holds as synced. It records the bytes that each later sync makes durable.
func New(folder string, node int, out *record.Record) *Disk {
	return &Disk{folder: folder, node: node, record: out, unsynced: map[string][]*change{}}
}

// Slow adds a delay to the syncs of the files that the pattern names, those under way included.
func (d *Disk) Slow(pattern string, delay time.Duration) {
	d.lock.Lock()
	defer d.lock.Unlock()
	d.slow, d.delay = pattern, delay
}

// CutPower loses each file's unsynced changes: all of them, or half of their sectors. The node must be dead.
func (d *Disk) CutPower(random *rand.Rand) (err error) {
	d.lock.Lock()
	defer d.lock.Unlock()
	created := d.unsynced[names]
	delete(d.unsynced, names)
	for _, name := range slices.Sorted(maps.Keys(d.unsynced)) {
		err = errors.Join(err, d.takeBack(name, random))
	}
	for _, c := range created {
		if random.IntN(2) == 0 {
			err = errors.Join(err, os.RemoveAll(filepath.Join(d.folder, c.created)))
		}
	}
	clear(d.unsynced)
	return err
}

func (d *Disk) takeBack(name string, random *rand.Rand) error {
	changes := d.unsynced[name]
	if len(changes) == 0 {
		return nil
	}
	file, err := os.OpenFile(filepath.Join(d.folder, name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	write := func(bytes []byte, offset int64) {
		_, failure := file.WriteAt(bytes, offset)
		err = errors.Join(err, failure)
	}
	for _, c := range slices.Backward(changes) {
		write(c.old, c.offset)
		err = errors.Join(err, file.Truncate(c.oldSize))
	}
	if random.IntN(2) == 0 {
		d.record.Add(record.Event{Kind: record.Remark, Process: d.node, Text: "a power cut took back all of " + name})
		return err
	}
	for _, c := range changes {
		for at, end := int64(0), int64(0); at < int64(len(c.written)); at = end {
			end = min(at+sectorBytes-(c.offset+at)%sectorBytes, int64(len(c.written)))
			if random.IntN(2) == 0 {
				write(c.written[at:end], c.offset+at)
			}
		}
	}
	d.record.Add(record.Event{Kind: record.Remark, Process: d.node, Text: "a power cut tore " + name})
	d.note(name, record.Now(), changes) // Any of it may have survived, and the node may then rely on that.
	return err
}

// alter keeps what is needed to take back a change to a file's bytes from `offset` to `end`, and then makes it.
func (d *Disk) alter(name string, offset, end int64, written []byte, act func(*os.File) error) error {
	d.lock.Lock()
	defer d.lock.Unlock()
	file, err := os.OpenFile(filepath.Join(d.folder, name), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	old := make([]byte, max(0, min(end, info.Size())-offset))
	if _, err := file.ReadAt(old, offset); err != nil {
		return err
	}
	d.unsynced[name] = append(d.unsynced[name], &change{offset: offset, oldSize: info.Size(), old: old, written: slices.Clone(written)})
	return act(file)
}

func (d *Disk) created(name string) {
	d.lock.Lock()
	defer d.lock.Unlock()
	d.unsynced[names] = append(d.unsynced[names], &change{created: name})
}

// removed is durable at once, which is one of the outcomes that a real disk allows.
func (d *Disk) removed(name string) {
	d.lock.Lock()
	defer d.lock.Unlock()
	delete(d.unsynced, name)
}

// sync covers the changes that were made before it began. It says whether it ended before the node did.
func (d *Disk) sync(name string, killed <-chan struct{}) bool {
	began, usual := record.Now(), rand.N(usualSyncMax)
	d.lock.Lock()
	defer d.lock.Unlock()
	covered := slices.Clone(d.unsynced[name])
	for {
		left := usual - time.Duration((record.Now()-began)*float64(time.Millisecond))
		if slow, _ := filepath.Match(d.slow, name); slow {
			left += d.delay
		}
		if left <= 0 {
			break
		}
		d.lock.Unlock()
		time.Sleep(min(left, 10*time.Millisecond))
		d.lock.Lock()
		select {
		case <-killed:
			return false
		default:
		}
	}
	d.unsynced[name] = slices.DeleteFunc(d.unsynced[name], func(c *change) bool { return slices.Contains(covered, c) })
	d.note(name, began, covered)
	return true
}

// note joins the writes, since the kernel may have split one in the middle of a signature.
func (d *Disk) note(name string, began float64, changes []*change) {
	var bytes []byte
	for _, c := range changes {
		bytes = append(bytes, c.written...)
	}
	if len(bytes) > 0 {
		d.record.Add(record.Event{Kind: record.Synced, From: began, Process: d.node, Text: name, Bytes: bytes})
	}
}
