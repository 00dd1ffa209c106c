package main

// The plan `liars`: the firmware's C example, the Python package, `submit`, `tail`, a gauge that loses its spool, and a second follower.
// Each is told to ask a liar first.

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

var (
	tools            = []string{"firmware", "forgetful", "submit", "python"}
	firmware, python string // the programs
)

// These sensors come after the honest ones.
func toolSensors() int           { return map[bool]int{true: len(tools)}[lying] }
func toolSensor(name string) int { return len(roster.Sensor) - len(tools) + slices.Index(tools, name) }

func aLiar(r *rand.Rand) string { return fmt.Sprint(pick(r, fronted...)) }

func startTools(group *sync.WaitGroup) {
	sh("cc -shared -fPIC -x c -o %s/valley/synced.so - <<'E'\n%s\nE", dir, syncedSource)
	for _, name := range tools {
		must(0, os.WriteFile(dir+"/valley/"+name+".key", fmt.Appendf(nil, "%x\n", keys[toolSensor(name)].Seed()), 0o600))
	}
	group.Go(func() { spooling("firmware", random(9070), firmwareGauge) })
	group.Go(func() { spooling("forgetful", random(9071), forgetfulGauge) })
	group.Go(submitting)
	group.Go(tailing)
	group.Go(callPython)
	group.Go(steadyFollower)
}

// All values have seven digits, so that no part of a row can pass for another row.
const million = 1000000

// spooling gives a gauge one value after another, through a pipe that outlives its kills.
// A power cut ends the pipe too. The rows that are still in it may then be lost.
// Whenever the gauge has finished, its spool may be copied, lost, or put back to that copy.
func spooling(name string, r *rand.Rand, gauge func(*rand.Rand) *exec.Cmd) {
	for value, disk := 0, (Disk{name}); loading.Load(); {
		disk.sync()
		out, in := must2(os.Pipe())
		for kills := r.IntN(3); kills >= 0; kills-- {
			cmd := disk.mount(gauge(r))
			cmd.Stdin = out
			lines, log := must(cmd.StdoutPipe()), must(os.OpenFile(dir+"/"+name+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
			cmd.Stderr = log
			must(0, cmd.Start())
			log.Close()
			var reading sync.WaitGroup
			reading.Go(func() { recordLines(name, lines) })
			for range 1 + r.IntN(12) {
				value++
				record(Event{Kind: "given", Proc: -1, Text: name, Code: value})
				fmt.Fprintln(in, million+value)
				sleep(pick(r, 0, r.IntN(50), r.IntN(400)))
			}
			ended := map[bool]int{true: 0, false: 60000}[kills > 0]
			if kills == 0 {
				in.Close()
			}
			timer := after(ended, func() { cmd.Process.Kill() })
			reading.Wait()
			if cmd.Wait(); kills == 0 && cmd.ProcessState.ExitCode() != 0 || kills > 0 && cmd.ProcessState.Exited() {
				record(Event{Kind: "ended", Proc: -1, Text: name, Code: cmd.ProcessState.ExitCode(), Failure: cmd.ProcessState.String()})
			}
			if timer.Stop(); kills > 0 && r.IntN(2) == 0 {
				in.Close()
				left := bytes.Count(must(io.ReadAll(out)), []byte("\n"))
				record(Event{Kind: "spilt", Proc: -1, Text: name, Code: value, Line: left})
				out.Close()
				out, in = must2(os.Pipe())
				disk.cutPower(r)
			}
		}
		out.Close()
		fate := pick(r, "true", "rm -rf $s.old; cp -a $s $s.old", "rm -rf $s", "rm -rf $s; [ ! -e $s.old ] || cp -a $s.old $s")
		sh("s=%s/valley/%s; %s", dir, name, fate)
	}
}

func recordLines(name string, from io.Reader) {
	for lines := bufio.NewReader(from); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return
		}
		e := Event{Kind: name, Proc: -1}
		if json.Unmarshal(line, &e.Answer) != nil {
			e.Text = string(line)
		}
		record(e)
	}
}

func firmwareGauge(r *rand.Rand) *exec.Cmd {
	args := []string{"valley/firmware/spool", fmt.Sprint(toolSensor("firmware")), "valley/firmware.key", fmt.Sprintf("%x", roster.network), "roster.toml"}
	for _, p := range fronted {
		args = append(args, frontCoap(p))
	}
	for _, p := range r.Perm(n) {
		if !has(fronted, p) {
			args = append(args, addr(p)+":5683")
		}
	}
	cmd := exec.Command(firmware, args...)
	cmd.Dir = dir
	return cmd
}

func forgetfulGauge(r *rand.Rand) *exec.Cmd {
	return command("gauge", "--key", "valley/forgetful.key", "--spool", "valley/forgetful", "--json", "--node", aLiar(r))
}

// call runs a command that ends by itself, and records the lines that it prints as one answer.
func call(kind string, figure int, cmd *exec.Cmd) {
	var complaint bytes.Buffer
	e, a := Event{Kind: kind, Proc: -1, From: now(), Wait: float64(figure)}, &Answer{}
	cmd.Stderr = &complaint
	out, _ := cmd.Output()
	if kind == "submitted" {
		json.Unmarshal(out, a)
	} else {
		json.Unmarshal(fmt.Appendf(nil, "[%s]", bytes.ReplaceAll(bytes.TrimSpace(out), []byte("\n"), []byte(","))), &a.Outcomes)
	}
	if e.Answer, e.Code = a, cmd.ProcessState.ExitCode(); e.Code != 0 {
		a.Error = complaint.String() + cmd.ProcessState.String()
	}
	record(e)
}

func submitting() {
	for r, value := random(9072), 1; loading.Load(); value++ {
		call("submitted", value, command("submit", "--key", "valley/submit.key", "--node", aLiar(r), "--timeout", "12s", fmt.Sprint("level=", value)))
		sleep(r.IntN(200))
	}
}

func tailing() {
	for r := random(9073); loading.Load(); sleep(r.IntN(400)) {
		call("tailed", 0, command("tail", "--once", "--json", "--node", aLiar(r)))
	}
}

func callPython() {
	cmd := exec.Command(python, filepath.Dir(firmware)+"/client.py")
	cmd.Dir, cmd.Stderr = dir, must(os.Create(dir+"/python.log"))
	in, out := must(cmd.StdinPipe()), bufio.NewReader(must(cmd.StdoutPipe()))
	must(0, cmd.Start())
	defer in.Close()
	for r, value, size := random(9074), 1, int64(0); loading.Load(); value++ {
		e := Event{Kind: "python " + pick(r, "last", "submit", "follow"), Proc: -1, From: now()}
		e.Wait = map[string]float64{"python last": firstHonest, "python submit": float64(value), "python follow": float64(r.Int64N(size + 1))}[e.Kind]
		fmt.Fprintln(in, strings.TrimPrefix(e.Kind, "python "), aLiar(r), int64(e.Wait))
		if line, _ := out.ReadBytes('\n'); json.Unmarshal(line, &e.Answer) != nil {
			record(Event{Kind: "ended", Proc: -1, Text: "python", Code: 1, Failure: "an error that is not documented"})
			return
		}
		size = max(size, e.Answer.Index)
		record(e)
		sleep(r.IntN(100))
	}
}

// steadyFollower has the other follower's rules, and is never stopped.
func steadyFollower() {
	cmd, expected := command("follow", "--json", "--rules", "valley/rules.toml", "--state", "valley/steady-state", "--alerts", "valley/steady-alerts", "--node", "0"), new(atomic.Bool)
	done := background("steady", cmd, expected)
	for r := random(9075); loading.Load(); sleep(100) {
		rule := pick(r, "r0", "r1", "r2", "two")
		outcome("steady gate", rule, command("gate", rule, "--state", "valley/steady-state"))
	}
	sleep(2000)
	expected.Store(true)
	cmd.Process.Signal(syscall.SIGTERM)
	<-done
	cutting.Lock()
	defer cutting.Unlock()
	for which, name := range []string{"alerts", "steady-alerts"} {
		for _, path := range must(filepath.Glob(dir + "/valley/" + name + "/[^.]*.xml")) {
			text := must(os.ReadFile(path))
			m := identifier.FindSubmatch(text)
			if m == nil {
				record(Event{Kind: "ended", Proc: -1, Text: "follower", Code: 1, Failure: "a torn document, " + path})
				continue
			}
			a := &Answer{Summary: fmt.Sprintf("%x", sha256.Sum256(resource.ReplaceAll(text, nil)))}
			fmt.Sscan(string(m[1]), &a.Index)
			record(Event{Kind: "document", Proc: -1, Text: string(m[2]), Code: which, Answer: a})
		}
	}
}
