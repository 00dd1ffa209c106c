package programs

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// disk is the files of some folders, whose power can be cut. Unlike a node's volatile disk it takes renames,
// but it copies a whole file at each sync: see valley/preload/synced.c.
type disk struct {
	*Programs
	folders []string
	copies  string
}

func (p *Programs) newDisk(folders ...string) disk {
	d := disk{p, folders, p.File("synced-"+folders[0]) + "/"}
	d.sync()
	return d
}

func (d disk) mount(command *exec.Cmd) *exec.Cmd {
	command.Env = append(command.Environ(), d.Preload("synced"), "SYNCED="+d.copies)
	return command
}

func inode(path string) string {
	return fmt.Sprint(kit.Must(os.Stat(path)).Sys().(*syscall.Stat_t).Ino)
}

func filesIn(folder string) []string { return kit.Files(folder + "/*") }

func listOf(folder string) (list []byte) {
	for _, path := range filesIn(folder) {
		list = fmt.Appendln(list, inode(path), filepath.Base(path))
	}
	return list
}

// sync makes all that is there durable.
func (d disk) sync() {
	kit.Sh("rm -rf %[1]s; mkdir %[1]s", d.copies)
	for _, name := range d.folders {
		folder := d.File(name)
		kit.Check(os.MkdirAll(folder, 0o700))
		kit.Check(os.WriteFile(d.copies+inode(folder), listOf(folder), 0o600))
		for _, path := range filesIn(folder) {
			kit.Check(os.Link(path, d.copies+"held-"+inode(path)))
			kit.Check(os.WriteFile(d.copies+inode(path), kit.Must(os.ReadFile(path)), 0o600))
		}
	}
}

// cutPower puts most files and lists back to their last syncs, and leaves the rest as they are.
func (d disk) cutPower(dice *rand.Rand) {
	d.cuttingPower.Lock()
	defer d.cuttingPower.Unlock()
	for _, name := range d.folders {
		folder, survivors, hasUndone := d.File(name), map[string][]byte{}, false
		durable := kit.Must(os.ReadFile(d.copies + inode(folder)))
		for line := range strings.Lines(string(kit.If(dice.IntN(4) > 0, durable, listOf(folder)))) {
			number, file, _ := strings.Cut(strings.TrimSpace(line), " ")
			synced, _ := os.ReadFile(d.copies + number)
			cached, err := os.ReadFile(d.copies + "held-" + number)
			survivors[file] = kit.If(err == nil && dice.IntN(4) == 0, cached, synced)
			hasUndone = hasUndone || !bytes.Equal(survivors[file], cached)
		}
		for _, path := range filesIn(folder) {
			kit.Check(os.Remove(path))
		}
		for file, content := range survivors {
			kit.Check(os.WriteFile(folder+"/"+file, content, 0o600))
		}
		d.Record.Add(record.Event{Kind: record.Remark, Text: fmt.Sprintf("power cuts of %s, which undid a write: %v", name, hasUndone)})
	}
	d.sync()
}
