// Package faults runs a valley of real processes and harms it from outside: by signals, files and the packet filter.
// It needs a network and a mount namespace of its own.
package faults

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"tidewatch/audit/clients"
	"tidewatch/audit/record"
	"tidewatch/audit/volatile"
)

const firstPort = 7700

// Valley is the nodes of one run. After its first error, it does nothing more but stop.
type Valley struct {
	program, folder string
	record          *record.Writer
	random          *rand.Rand
	nodes           []*process
	disks           []*volatile.Disk // none, if the nodes use the machine's own
	err             error
}

type process struct {
	*os.Process
	killed atomic.Bool
	ended  chan struct{}
	mount  *volatile.Mount
}

// NewValley lays out keys and configs in an empty folder. The last node's data is on a small disk of its own.
func NewValley(program, folder string, nodes, sensors int, seed uint64, out *record.Writer) (*Valley, error) {
	v := &Valley{program: program, folder: folder, record: out, random: rand.New(rand.NewPCG(seed, 0)), nodes: make([]*process, nodes)}
	v.command("ip", "link", "set", "lo", "up")
	v.command(program, "init", folder, fmt.Sprint("--nodes=", nodes), fmt.Sprint("--sensors=", sensors), fmt.Sprint("--port=", firstPort))
	// All gauges come from one address here, which the default limits would take for an attack.
	v.configure(`s/^connections = .*/connections = 8192/`, v.all()...)
	small := nodes - 1
	v.command("mv", v.path(small, ""), v.path(small, "")+".first")
	v.command("mount", "--mkdir", "-t", "tmpfs", "-o", "size=512m", "small", v.path(small, ""))
	v.command("cp", "-aT", v.path(small, "")+".first", v.path(small, ""))
	return v, v.err
}

// Close kills every node, and takes the small disk away.
func (v *Valley) Close() error {
	v.kill(v.all()...)
	if err := syscall.Unmount(v.path(len(v.nodes)-1, ""), 0); v.err == nil {
		return err
	}
	return v.err
}

// configure runs a script of sed's on the nodes' configs.
func (v *Valley) configure(script string, nodes ...int) {
	for _, node := range nodes {
		v.command("sed", "-i", "-E", script, v.path(node, "node.toml"))
	}
}

func (v *Valley) start(nodes ...int) {
	for _, node := range nodes {
		if v.err != nil {
			return
		}
		said, err := os.OpenFile(v.messages(node), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if v.failed(err) {
			return
		}
		var mount *volatile.Mount
		if v.disks != nil {
			if mount, err = v.disks[node].Mount(v.path(node, "mounted")); v.failed(err) {
				return
			}
		}
		command := exec.Command(v.program, "node", "--config", v.path(node, "node.toml"))
		command.Stdout, command.Stderr = said, said
		v.record.Note(record.Start, "", node)
		err = command.Start()
		if said.Close(); v.failed(err) {
			return
		}
		started := &process{Process: command.Process, ended: make(chan struct{}), mount: mount}
		v.nodes[node] = started
		go v.watch(node, command, started)
	}
}

// watch notes a node's end, unless the run itself killed it.
func (v *Valley) watch(node int, command *exec.Cmd, p *process) {
	defer close(p.ended)
	command.Wait()
	if status := command.ProcessState.ExitCode(); status >= 0 || !p.killed.Load() {
		said, _ := os.ReadFile(v.messages(node))
		last := string(said[max(0, len(said)-400):])
		v.record.Write(record.Event{Kind: record.Exit, At: record.Now(), Node: node, Status: status, Text: last})
	}
}

var peakMemory = regexp.MustCompile(`VmHWM:\s*(\d+)`)

// kill crashes the nodes, and cuts the power to their disks if those are volatile.
func (v *Valley) kill(nodes ...int) {
	v.crash(nodes...)
	for _, node := range nodes {
		if v.disks != nil {
			v.failed(v.disks[node].CutPower(v.random))
		}
	}
}

// crash sends SIGKILL to all the nodes before it waits for any.
func (v *Valley) crash(nodes ...int) {
	running := slices.DeleteFunc(slices.Clone(nodes), func(node int) bool { return v.nodes[node] == nil })
	for _, node := range running {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", v.nodes[node].Pid))
		if match := peakMemory.FindSubmatch(status); match != nil {
			peak, _ := strconv.Atoi(string(match[1]))
			v.record.Write(record.Event{Kind: record.Memory, At: record.Now(), Node: node, Kilobytes: peak})
		}
	}
	for _, node := range running {
		v.nodes[node].killed.Store(true)
		v.nodes[node].Kill()
		if mount := v.nodes[node].mount; mount != nil {
			mount.AbandonSyncs()
		}
	}
	for _, node := range running {
		<-v.nodes[node].ended
		if mount := v.nodes[node].mount; mount != nil {
			v.failed(mount.Close())
		}
		v.nodes[node] = nil
	}
	v.record.Note(record.Kill, "", running...)
}

func (v *Valley) pause(nodes ...int) {
	v.signal(syscall.SIGSTOP, nodes)
	v.record.Note(record.Pause, "", nodes...)
}

func (v *Valley) resume(nodes ...int) {
	v.record.Note(record.Resume, "", nodes...)
	v.signal(syscall.SIGCONT, nodes)
}

func (v *Valley) signal(signal syscall.Signal, nodes []int) {
	for _, node := range nodes {
		if v.err == nil {
			v.failed(v.nodes[node].Signal(signal))
		}
	}
}

// status is a node's own word. It serves to aim and to pace the faults, and never reaches the verdict.
func (v *Valley) status(node int) (status struct {
	Condition string
	Protocol  struct {
		Authors     []*int
		JournalLost bool `json:"journal_lost"`
	}
}) {
	client := http.Client{Timeout: 2 * time.Second}
	if response, err := client.Get(fmt.Sprintf("http://127.0.0.1:%d/v1/status", firstPort+node)); err == nil {
		json.NewDecoder(response.Body).Decode(&status)
		response.Body.Close()
	}
	return status
}

func (v *Valley) await(what string, holds func() bool) {
	for deadline := time.Now().Add(clients.Patience); v.err == nil && !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			v.err = fmt.Errorf("waited %v in vain for %s", clients.Patience, what)
		}
	}
}

func (v *Valley) command(program string, arguments ...string) {
	if v.err != nil {
		return
	}
	if said, err := exec.Command(program, arguments...).CombinedOutput(); err != nil {
		v.err = fmt.Errorf("%s %s: %w: %s", program, strings.Join(arguments, " "), err, said)
	}
}

func (v *Valley) failed(err error) bool {
	if v.err == nil {
		v.err = err
	}
	return v.err != nil
}

func (v *Valley) all() (nodes []int) {
	for node := range v.nodes {
		nodes = append(nodes, node)
	}
	return nodes
}

func (v *Valley) path(node int, name string) string {
	return filepath.Join(v.folder, fmt.Sprint("node-", node), name)
}

func (v *Valley) messages(node int) string { return v.path(node, "") + ".log" }
