package valley

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"syscall"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
	"tidewatch/audit/volatile"
)

type process struct {
	*exec.Cmd
	ended chan struct{}
	mount *volatile.Mount
}

// NodeName names the messages of a process.
func NodeName(p int) string { return fmt.Sprint("node-", p) }

// Start starts those of the processes that do not run.
func (v *Valley) Start(processes ...int) {
	for _, p := range processes {
		if !v.IsRunning(p) {
			v.start(p, &v.hosts[p])
		}
	}
}

func (v *Valley) start(p int, h *host) {
	// An honest node stands back once it sees a vote under its key that it has not cast, so a twin is a drill's liar.
	verb := kit.If(v.IsTwin(p) && !v.NodesAreEarlier.Load(), "drill-twin", "node")
	// On full cores the nodes give way to the audit. Answers would otherwise wait in its own queues, and count as late.
	// An untimed run judges no lateness, and there the nodes would only give way to other programs.
	command := exec.Command("nice", "-n", kit.If(v.Untimed, "0", "10"), "nsenter", fmt.Sprint("--net=/run/netns/n", p), v.version(&v.NodesAreEarlier), verb, "--config", v.Home(p)+"/node.toml")
	started := &process{Cmd: command, ended: make(chan struct{})}
	if h.isTwinned.Load() || p >= v.Size && v.hosts[p-v.Size].isTwinned.Load() {
		v.removeStamps(p) // A liar trusts its journal at every start.
	}
	command.Env = append(os.Environ(), "CACHE_DIRECTORY="+v.Home(p), "RUNTIME_DIRECTORY="+v.Home(p))
	switch {
	case v.Hangs:
		command.Env = append(command.Env, v.Preload("hang"), "HANG="+v.Home(p)+"/hang")
	case v.Erratic || v.Skews:
		command.Env = append(command.Env, v.Preload("erratic"), "SLOW="+v.Home(p)+"/slow")
	case v.Volatile:
		started.mount = kit.Must(h.disk.Mount(v.Home(p) + "/mounted"))
	}
	messages := v.OpenMessages(NodeName(p))
	defer messages.Close()
	command.Stderr = messages
	v.Note(record.Start, kit.If(v.NodesAreEarlier.Load(), record.Earlier, ""), p)
	h.startedAt.Store(int64(record.Now()))
	kit.Check(command.Start())
	h.running.Store(started)
	go v.watch(p, started)
}

// watch notes the end of a process, unless the run itself ended it.
func (v *Valley) watch(p int, started *process) {
	defer close(started.ended)
	started.Wait()
	if started.mount != nil {
		kit.Check(started.mount.Close())
	}
	if v.hosts[p].running.CompareAndSwap(started, nil) {
		said, _ := os.ReadFile(v.Messages(NodeName(p)))
		last := string(said[max(0, len(said)-400):])
		v.Record.Add(record.Event{Kind: record.Died, From: record.Now(), Process: p, Code: started.ProcessState.ExitCode(), Text: last})
	}
}

// Kill crashes the processes, and cuts the power to their disks if those are volatile.
func (v *Valley) Kill(processes ...int) {
	v.Crash(processes...)
	for _, p := range processes {
		if disk := v.hosts[p].disk; disk != nil {
			kit.Check(disk.CutPower(v.Fate))
		}
	}
}

// Crash leaves their unsynced writes in the page cache.
func (v *Valley) Crash(processes ...int) { v.end(syscall.SIGKILL, processes) }

// Stop ends them as systemd does.
func (v *Valley) Stop(processes ...int) { v.end(syscall.SIGTERM, processes) }

// Restart kills and starts them.
func (v *Valley) Restart(processes ...int) {
	v.Kill(processes...)
	v.Start(processes...)
}

func (v *Valley) end(signal syscall.Signal, processes []int) {
	kit.Each(processes, func(p int) {
		victim := v.hosts[p].running.Swap(nil)
		if victim == nil {
			return
		}
		event := record.Event{Kind: record.Kill, Process: p, Value: peakKB(victim.Process.Pid), From: record.Now()}
		victim.Process.Signal(signal)
		if victim.mount != nil {
			victim.mount.AbandonSyncs()
		}
		<-victim.ended
		v.Record.Add(event)
	})
}

// Pause freezes the processes.
func (v *Valley) Pause(processes ...int) { v.signal(record.Pause, syscall.SIGSTOP, processes) }

// Wake lets them go on.
func (v *Valley) Wake(processes ...int) { v.signal(record.Wake, syscall.SIGCONT, processes) }

func (v *Valley) signal(kind record.Kind, signal syscall.Signal, processes []int) {
	for _, p := range processes {
		if running := v.hosts[p].running.Load(); running != nil {
			event := record.Event{Kind: kind, Process: p, From: record.Now()}
			running.Process.Signal(signal)
			v.Record.Add(event)
		}
	}
}

// Clone makes liars, without a restart, so that an author stays in office. A twin that is shown a vote which the other
// has cast since the copy keeps out of the open rounds, and lies only in later ones.
func (v *Valley) Clone(nodes ...int) {
	for _, node := range nodes {
		v.Start(v.prepareTwin(node, v.snapshot))
	}
}

// ClonePaused makes twins of paused nodes, which thus have all their votes, and returns their processes.
func (v *Valley) ClonePaused(nodes ...int) (twins []int) {
	for _, node := range nodes {
		twins = append(twins, v.prepareTwin(node, v.copyPaused))
	}
	v.Start(twins...)
	return twins
}

func (v *Valley) prepareTwin(node int, copyDisk func(int, string)) int {
	twin := v.Size + node
	v.Note(record.Twin, "", node)
	copyDisk(node, v.Home(twin)+"/data")
	kit.Sh(`cp -a %s/node.key %s`, v.Home(node), v.Home(twin))
	v.hosts[node].isTwinned.Store(true)
	return twin
}

// IsRunning is true of a paused process too.
func (v *Valley) IsRunning(p int) bool { return v.hosts[p].running.Load() != nil }

// Running are all such processes.
func (v *Valley) Running() []int { return kit.Filter(v.Processes(), v.IsRunning) }

// IsTwin says whether another process has the same key.
func (v *Valley) IsTwin(p int) bool { return v.hosts[p%v.Size].isTwinned.Load() }

// Twins are all such processes.
func (v *Valley) Twins() []int { return kit.Filter(v.Processes(), v.IsTwin) }

// Correct are the nodes that have no twin.
func (v *Valley) Correct() []int { return kit.Without(v.Members(), v.Twins()...) }

var peakMemory = regexp.MustCompile(`VmHWM:\s*(\d+)`)

func peakKB(pid int) (kilobytes int64) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if match := peakMemory.FindSubmatch(status); match != nil {
		kilobytes, _ = strconv.ParseInt(string(match[1]), 10, 64)
	}
	return kilobytes
}
