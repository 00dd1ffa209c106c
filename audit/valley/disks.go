package valley

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// snapshot copies a process's disk as a volume snapshot would.
func (v *Valley) snapshot(p int, to string) {
	v.Pause(p)
	v.copyPaused(p, to)
	v.Wake(p)
}

func (v *Valley) copyPaused(p int, to string) {
	kit.Sh(`sleep 0.01; rm -rf %[2]s; [ ! -d %[1]s/data ] || cp -a %[1]s/data %[2]s`, v.Home(p), to)
}

// KeepOld makes the copies that are put back as old disks.
func (v *Valley) KeepOld(processes ...int) {
	for _, p := range processes {
		v.snapshot(p, v.Home(p)+"/old")
	}
}

// SetAside does the same for dead processes.
func (v *Valley) SetAside(processes ...int) {
	for _, p := range processes {
		v.copyPaused(p, v.Home(p)+"/old")
	}
}

// Spoil gives dead processes another disk.
func (v *Valley) Spoil(disk record.Disk, processes ...int) {
	for _, p := range processes {
		what := string(disk)
		if disk != record.Rotten {
			kit.Sh(`cd %s; rm -rf data; [ %s = empty ] || [ ! -d old ] || cp -a old data`, v.Home(p), disk)
		} else if files := v.dataFiles(p, "*"); len(files) > 0 {
			for range 1 + v.Fate.IntN(3) {
				path := kit.Pick(v.Fate, files...)
				what += ", " + filepath.Base(path) + " " + kit.Pick(v.Fate, remove, v.cutShort, v.flipByte, v.flipByte)(path)
			}
			v.hosts[p].isDamaged = true
		}
		if disk == record.Old {
			v.removeStamps(p) // The hardest case is a whole machine that is put back, which only its peers can show up.
		}
		if v.Volatile {
			kit.Check(os.MkdirAll(v.Home(p)+"/data", 0o700))
		}
		v.Note(record.Spoil, what, p)
	}
}

// removeStamps leaves a dead process no way to tell that its folder is a copy, or even that it has been rebooted.
// The program refuses to accept a folder that is empty or lost, which then stays so.
func (v *Valley) removeStamps(p int) {
	kit.Sh(`cd %s; rm -rf data/stamp.? node.key.stamp stamps; sed '/^data = "mounted"/d' node.toml > moved.toml
		'%s' accept-move --config moved.toml >/dev/null 2>&1 || true`, v.Home(p), v.version(&v.NodesAreEarlier))
}

// SwapDisks restarts the processes, on each of the disks in turn.
func (v *Valley) SwapDisks(processes []int, disks ...record.Disk) {
	v.Kill(processes...)
	for i, p := range processes {
		v.Spoil(disks[i%len(disks)], p)
	}
	v.Start(processes...)
}

// RotLog changes so many bytes in the log's files, perhaps under a running node.
func (v *Valley) RotLog(p, count int) {
	v.Note(record.Rot, "", p)
	for files := v.dataFiles(p, "log-*"); count > 0 && len(files) > 0; count-- {
		v.flipByte(kit.Pick(v.Fate, files...))
	}
	v.hosts[p].isDamaged = true
}

// HasLog says whether any of the log is in its own files yet.
func (v *Valley) HasLog(p int) bool {
	info, err := os.Stat(v.Home(p) + "/data/log-000000.entries")
	return err == nil && info.Size() > 0
}

// Ruin harms every file of a process that the pattern names. The kind is Rot, or Spoil if the journal is among them.
func (v *Valley) Ruin(kind record.Kind, p int, pattern string, harm func(path string)) {
	v.Note(kind, string(record.Rotten), p)
	files := v.dataFiles(p, pattern)
	if len(files) == 0 {
		panic(fmt.Sprintf("process %d has no file %s to harm", p, pattern))
	}
	for _, path := range files {
		harm(path)
	}
	v.hosts[p].isDamaged = true
}

// Speckle changes eight bytes of a file.
func (v *Valley) Speckle(path string) {
	for range 8 {
		v.flipByte(path)
	}
}

// Halve cuts a file in half.
func (v *Valley) Halve(path string) { kit.Check(os.Truncate(path, kit.Must(os.Stat(path)).Size()/2)) }

func (v *Valley) dataFiles(p int, pattern string) []string {
	return kit.Files(v.Home(p) + "/data/" + pattern)
}

// used is a file without the zeros at its end.
func used(path string) []byte {
	content, _ := os.ReadFile(path)
	return bytes.TrimRight(content, "\x00")
}

func remove(path string) string {
	os.Remove(path)
	return "removed"
}

func (v *Valley) cutShort(path string) string {
	content := used(path)
	if len(content) == 0 {
		return "left alone"
	}
	at := v.Fate.IntN(len(content))
	kit.Check(os.Truncate(path, int64(at)))
	return fmt.Sprint("cut at ", at)
}

func (v *Valley) flipByte(path string) string {
	content := used(path)
	if len(content) == 0 {
		return "left alone"
	}
	at, file := v.Fate.IntN(len(content)), kit.Must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	kit.Must(file.WriteAt([]byte{^content[at]}, int64(at)))
	return fmt.Sprint("changed at ", at)
}

// Cramped is the node whose disk is small enough to fill, under a bulk load.
func (v *Valley) Cramped() int { return v.Size - 1 }

// Fill leaves no room on that disk, until the function that it returns is called.
func (v *Valley) Fill() (makeRoom func()) {
	ballast := v.Home(v.Cramped()) + "/ballast"
	v.Note(record.Fill, "", v.Cramped())
	file, err := os.Create(ballast)
	for zeros := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(zeros)
	}
	if file.Close(); !errors.Is(err, syscall.ENOSPC) {
		panic(err)
	}
	return func() { kit.Check(os.Remove(ballast)) }
}

// Hang holds up the "reads", "writes" or "syncs" of the nodes' disks, and lets their other calls go on.
func (v *Valley) Hang(nodes []int, calls ...string) {
	for _, node := range nodes {
		kit.Sh(`cd %s; rm -f hang.*; for call in %s; do touch hang.$call; done`, v.Home(node), strings.Join(calls, " "))
	}
}

// ForEver is a delay that no run outlasts.
const ForEver = time.Hour

// Slow delays the syncs of the files that the pattern names, on volatile disks.
func (v *Valley) Slow(pattern string, delay time.Duration, nodes ...int) {
	for _, node := range nodes {
		v.hosts[node].disk.Slow(pattern, delay)
	}
	v.Note(kit.If(delay == ForEver, record.Hang, record.Slow), fmt.Sprint(pattern, " ", delay), nodes...)
}

// Quicken ends that.
func (v *Valley) Quicken(nodes ...int) {
	v.Note(record.Quick, "", nodes...)
	for _, node := range nodes {
		v.hosts[node].disk.Slow("", 0)
	}
}

// IsDamaged says whether a process's files were ever harmed, so that it may have parts of its log to mend.
func (v *Valley) IsDamaged(p int) bool { return v.hosts[p].isDamaged }
