package main

// The valley: real node processes, each in a network namespace on one bridge. The kernel makes all network faults.

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
)

// Process p < n is node p. Process n+p is its twin: the same key, with its own folder and address.
var (
	n, f, quorum int
	nodes        []int
	program, dir string
	settings     string // for `roster assemble`
	running      []atomic.Pointer[exec.Cmd]
	twinned      []atomic.Bool
	hanging      bool
	damaged      = map[int]bool{}
)

func setSize(size int) {
	n, f = size, (size-1)/3
	quorum, running, twinned = (n+f)/2+1, make([]atomic.Pointer[exec.Cmd], 2*n), make([]atomic.Bool, n)
	startedAt = make([]atomic.Int64, 2*n)
	for p := range n {
		nodes = append(nodes, p)
	}
}

func addr(p int) string     { return fmt.Sprintf("10.91.%d.%d", p/250, p%250+1) }
func mac(p int) string      { return fmt.Sprintf("02:00:00:00:%02x:%02x", p/250, p%250+1) }
func process(ip []byte) int { return int(ip[2])*250 + int(ip[3]) - 1 }
func folder(p int) string   { return fmt.Sprintf("%s/valley/%d", dir, p) }

func sh(format string, args ...any) {
	cmd := exec.Command("sh", "-e")
	cmd.Stdin = strings.NewReader(fmt.Sprintf(format, args...))
	if out, err := cmd.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%s: %v: %s", fmt.Sprintf(format, args...), err, out))
	}
}

// install follows "A real installation" in docs/operating.md, with default limits. Every gauge has its own address.
// Neighbours are fixed, since the kernel's one table of learned ones is too small for 49 nodes.
func install() {
	neighbours := "neigh add 10.91.0.254 lladdr 02:00:00:00:00:fe dev DEV\n"
	for p := range 2 * n {
		neighbours += fmt.Sprintf("neigh add %s lladdr %s dev DEV\n", addr(p), mac(p))
	}
	sh(`mount -t tmpfs none /run; mkdir -p %s/valley/parts; ip link set lo up; ip link add hub address 02:00:00:00:00:fe type bridge
		ip addr add 10.91.0.254/16 dev hub; ip link set hub up; ip route add local 10.92.0.0/16 dev lo`, dir)
	for p := range 2 * n {
		sh(`ip netns add n%[1]d; ip link add v%[1]d type veth peer name eth0 address %[4]s netns n%[1]d
			ip link set v%[1]d master hub up; bridge fdb replace %[4]s dev v%[1]d master static
			ip -n n%[1]d addr add %[2]s/16 dev eth0; ip -n n%[1]d link set eth0 up; ip -n n%[1]d link set lo up
			ip -n n%[1]d route add default via 10.91.0.254; mkdir %[3]s; echo '%[5]s' | ip -n n%[1]d -batch -
			printf 'roster = "../../roster.toml"\nhttp = "0.0.0.0:7700"\nudp = "%[2]s:7700"\ncoap = "%[2]s:5683"\n' > %[3]s/node.toml`,
			p, addr(p), folder(p), mac(p), strings.ReplaceAll(neighbours, "DEV", "eth0"))
	}
	sh(`echo '%s' | ip -batch -`, strings.ReplaceAll(neighbours, "DEV", "hub"))
	for p := range n {
		sh(`'%s' keygen node --key %s/node.key --udp %s:7700 --km %d > %s/valley/parts/%[4]d.toml %[6]s`, version(&nodesEarlier), folder(p), addr(p), p, dir,
			map[bool]string{true: "--http " + frontURL(p)}[has(fronted, p)])
	}
	var parts []byte
	for s, key := range keys {
		parts = fmt.Appendf(parts, "[[sensor]]\nkey = \"%x\"\nname = \"g%d\"\nkm = %d.0\n", []byte(key[32:]), s, s)
	}
	must(0, os.WriteFile(dir+"/valley/parts/gauges.toml", parts, 0o644))
	sh(`cd %s; '%s' roster assemble valley/parts/*.toml --name outsider-%d --out roster.toml %s
		'%[2]s' roster check --remember roster.toml`, dir, version(&nodesEarlier), seed, settings)
	if loadRoster(dir + "/roster.toml"); hanging {
		sh("cc -shared -fPIC -x c -o %s/valley/hang.so - <<'E'\n%s\nE", dir, hangSource)
	}
	each(n, func(p int) { sh(`'%s' init --config %s/node.toml`, version(&nodesEarlier), folder(p)) })
}

func start(ps ...int) {
	for _, p := range ps {
		if running[p].Load() != nil {
			continue
		}
		cmd := exec.Command("ip", "netns", "exec", fmt.Sprint("n", p), version(&nodesEarlier), "node", "--config", folder(p)+"/node.toml")
		log := must(os.OpenFile(fmt.Sprintf("%s/node-%d.log", dir, p), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
		fmt.Fprintf(log, "-- started at %.3f s\n", now()/1000)
		if cmd.Stderr = log; hanging {
			cmd.Env = append(os.Environ(), "LD_PRELOAD="+dir+"/valley/hang.so", "HANG="+folder(p)+"/hang")
		} else if slowed {
			cmd.Env = append(os.Environ(), "LD_PRELOAD="+dir+"/valley/slow.so", "SLOW="+slowFile(p))
		}
		record(Event{Kind: "start", Proc: p, Text: map[bool]string{true: "earlier"}[nodesEarlier.Load()]})
		startedAt[p].Store(int64(now()))
		must(0, cmd.Start())
		log.Close()
		running[p].Store(cmd)
		go func() {
			if err := cmd.Wait(); running[p].CompareAndSwap(cmd, nil) {
				record(Event{Kind: "died", Proc: p, Text: fmt.Sprint(err)})
			}
		}()
	}
}

// signal notes a kill or a pause before it is done, and a waking after.
func signal(s syscall.Signal, ps ...int) {
	for _, p := range ps {
		if cmd := running[p].Load(); cmd != nil {
			if s == syscall.SIGCONT {
				cmd.Process.Signal(s)
			}
			record(Event{Kind: "signal", Proc: p, Text: s.String(), Code: peakKB(cmd.Process.Pid)})
			if s == syscall.SIGKILL {
				running[p].Store(nil)
				defer func() {
					for cmd.Process.Signal(syscall.Signal(0)) == nil {
						sleep(2)
					}
				}()
			}
			cmd.Process.Signal(s)
		}
	}
}

func kill(ps ...int)  { signal(syscall.SIGKILL, ps...) }
func pause(ps ...int) { signal(syscall.SIGSTOP, ps...) }
func wake(ps ...int)  { signal(syscall.SIGCONT, ps...) }

func alive() (ps []int) {
	for p := range running {
		if running[p].Load() != nil {
			ps = append(ps, p)
		}
	}
	return
}

func peakKB(pid int) (kb int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if m := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status); m != nil {
		kb, _ = strconv.Atoi(string(m[1]))
	}
	return
}

// snapshot copies a running node's disk as a volume snapshot would.
func snapshot(p int, to string) {
	pause(p)
	sh(`sleep 0.01; rm -rf %[2]s; [ ! -d %[1]s/data ] || cp -a %[1]s/data %[2]s`, folder(p), to)
	wake(p)
}

func keepOld(ps ...int) {
	for _, p := range ps {
		snapshot(p, folder(p)+"/old")
	}
}

// spoil gives a dead process an "empty" disk, its "old" one, or one that is "rotten": some files changed, cut or gone.
func spoil(p int, disk string) {
	if disk != "rotten" {
		sh(`cd %s; rm -rf data; [ %s = empty ] || [ ! -d old ] || cp -a old data`, folder(p), disk)
	} else if files := must(filepath.Glob(folder(p) + "/data/*")); len(files) > 0 {
		for range 1 + dice.IntN(3) {
			disk += " " + harm(pick(dice, files...), dice.IntN(4))
		}
		damaged[p] = true
	}
	record(Event{Kind: "disk", Proc: p, Text: disk})
}

// rot changes bytes in the log's files, perhaps under a running node.
func rot(p, count int) {
	record(Event{Kind: "rot", Proc: p, Text: "rotten log"})
	for files := must(filepath.Glob(folder(p) + "/data/log-*")); count > 0 && len(files) > 0; count-- {
		harm(pick(dice, files...), 2)
	}
	damaged[p] = true
}

func harm(path string, how int) string {
	bytes, _ := os.ReadFile(path)
	used := len(strings.TrimRight(string(bytes), "\x00"))
	if used == 0 && how != 0 {
		return "nothing"
	} else if how == 0 {
		os.Remove(path)
		return "no " + filepath.Base(path)
	}
	at := dice.IntN(used)
	if how == 1 {
		must(0, os.Truncate(path, int64(at)))
		return fmt.Sprint(filepath.Base(path), " cut at ", at)
	}
	file := must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	must(file.WriteAt([]byte{^bytes[at]}, int64(at)))
	return fmt.Sprint(filepath.Base(path), " changed at ", at)
}

// swapDisks restarts the processes, on each of the named disks in turn.
func swapDisks(ps []int, disks ...string) {
	kill(ps...)
	for i, p := range ps {
		spoil(p, disks[i%len(disks)])
	}
	start(ps...)
}

// clone makes liars, without a restart, so that an author stays in office. From their next start both copies
// trust their journals, so that neither backs off when it learns of the other.
func clone(ps ...int) {
	for _, p := range ps {
		record(Event{Kind: "twin", Proc: p})
		snapshot(p, folder(n+p)+"/data")
		sh(`cp -a %[1]s/node.key %[2]s; for d in %[1]s %[2]s; do echo 'trust_lost_journal = true' >> $d/node.toml; done`, folder(p), folder(n+p))
		twinned[p].Store(true)
		start(n + p)
	}
}

// hangSource is loaded into the nodes of the plan `hung`. A read, write or sync of a file waits while $HANG.KIND exists.
// The files of /proc are on no disk, so they are spared.
const hangSource = `#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void hang(int fd, const char *kind) {
  char path[4096], link[32], file[8] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, file, 6) == 6 && strcmp(file, "/proc/") == 0) return;
  snprintf(path, sizeof path, "%s.%s", getenv("HANG"), kind);
  while (access(path, F_OK) == 0) usleep(5000);
}
#define NEXT(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))
ssize_t pread64(int fd, void *to, size_t count, off64_t at) { hang(fd, "reads"); return NEXT(pread64)(fd, to, count, at); }
ssize_t pwrite64(int fd, const void *from, size_t count, off64_t at) { hang(fd, "writes"); return NEXT(pwrite64)(fd, from, count, at); }
int fsync(int fd) { hang(fd, "syncs"); return NEXT(fsync)(fd); }
int fdatasync(int fd) { hang(fd, "syncs"); return NEXT(fdatasync)(fd); }
`

// hang holds up some kinds of call to the nodes' disks, and lets all others go on.
func hang(ps []int, kinds ...string) {
	for _, p := range ps {
		sh(`cd %s; rm -f hang.*; for kind in %s; do touch hang.$kind; done`, folder(p), strings.Join(kinds, " "))
	}
}

// trust sets or removes the line that is the way out of lost journals, and restarts the node.
func trust(p int, on bool) {
	kill(p)
	sh(`sed -i '/trust_lost/d' %s/node.toml; [ %v = false ] || sed -i '1i trust_lost_journal = true' %[1]s/node.toml`, folder(p), on)
	start(p)
}

// Weather applies to the nodes' datagrams. Clients reach every process, on both sides of any cut.
type Weather struct {
	Loss       int   // percent, at each receiver
	Delay      int   // with -wire, each datagram takes from 0.3 of this to all of it, in ms
	Jitter     int   // in the plans with delays, each datagram takes up to so many ms longer, at random
	Far        []int // in those plans, nodes whose datagrams take 300 ms each way
	Thin       []int // nodes whose links take in 10 Mbit/s, and drop the rest
	Side       []int // nodes that deal with the second copy of each twin; all others deal with the first
	Cut        bool  // nothing passes between the sides
	Mixed      bool  // instead, each datagram goes to a random copy, and both are heard
	Deaf, Mute []int // processes that hear nobody, and that nobody hears
	Hidden     []int // nodes whose API the project's own clients cannot reach
}

const satelliteMs = 300

// longest is the most that a datagram is delayed, in ms.
func (w *Weather) longest() int { return w.Delay + w.Jitter + satelliteMs*min(1, len(w.Far)) }

func weather(w Weather) {
	w.Delay = map[bool]int{true: w.Delay}[wired]
	if record(Event{Kind: "weather", Text: fmt.Sprintf("%+v", w), Code: w.longest()}); w.longest() > 0 {
		slow.Store(&w)
	} else {
		defer slow.Store(nil)
	}
	second := func(p int) bool { return p >= n || has(w.Side, p) && !twinned[p].Load() }
	each(2*n, func(p int) {
		if p >= n && !twinned[p-n].Load() {
			return
		}
		rules := []string{"flush ruleset", "add table ip t", "add chain ip t i { type filter hook prerouting priority -300; }",
			"add chain ip t o { type route hook output priority -300; }"}
		add := func(chain, format string, args ...any) {
			rules = append(rules, "add rule ip t "+chain+" udp dport 7700 "+fmt.Sprintf(format, args...))
		}
		if w.longest() > 0 {
			add("i", "ether saddr != %s drop", wireMAC)
		}
		if has(w.Hidden, p) {
			rules = append(rules, "add rule ip t i ip saddr "+hub+" th dport { 5683, 7700 } drop")
		}
		if has(w.Thin, p) {
			add("i", "limit rate over 1250 kbytes/second burst 64 kbytes drop")
		}
		if has(w.Deaf, p) {
			add("i", "drop")
		} else if w.Loss > 0 {
			add("i", "numgen random mod 100 < %d drop", w.Loss)
		}
		for q := range 2 * n {
			twin := twinned[q%n].Load()
			if q >= n && !twin {
				continue
			}
			if second(p) != second(q) && (w.Cut || twin && !w.Mixed) || has(w.Mute, q) {
				add("i", "ip saddr %s drop", addr(q))
			}
			if q >= n {
				add("i", "ip saddr %s ip saddr set %s", addr(q), addr(q-n))
				if w.Mixed {
					add("o", "ip daddr %s numgen random mod 2 == 0 ip daddr set %s", addr(q-n), addr(q))
				} else if second(p) {
					add("o", "ip daddr %s ip daddr set %s", addr(q-n), addr(q))
				}
			}
		}
		sh("ip netns exec n%d nft -f - <<E\n%s\nE", p, strings.Join(rules, "\n"))
	})
}
