package main

// The project's own gauge, follower, gate, `audit` and `verify`, run beside the faults and killed as they go.

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// The gate's rules: each river gauge alone, and any two of the three.
var rules = map[string][]int{"r0": {0}, "r1": {1}, "r2": {2}, "two": {0, 1, 2}}

var overMQTT = []string{"--mqtt", "127.0.0.1:" + stateBroker, "--secret", "valley/secret"}

func command(args ...string) *exec.Cmd {
	cmd := exec.Command(version(&toolsEarlier), args...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "TIDEWATCH_ROSTER=roster.toml")
	return cmd
}

// background starts a command, and records each whole line that it prints. Its end is recorded if `expected` is not set.
func background(kind string, cmd *exec.Cmd, expected *atomic.Bool) (done chan bool) {
	out, log := must(cmd.StdoutPipe()), must(os.OpenFile(dir+"/"+kind+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
	cmd.Stderr, done = log, make(chan bool)
	record(Event{Kind: "launched", Proc: -1, Text: kind, Code: map[bool]int{true: 1}[cmd.Path == earlier]})
	must(0, cmd.Start())
	log.Close()
	go func() {
		for lines := bufio.NewReader(out); ; {
			line, err := lines.ReadBytes('\n')
			if a := new(Answer); err != nil {
				break
			} else if json.Unmarshal(line, a) == nil {
				record(Event{Kind: kind, Proc: -1, Answer: a})
			}
		}
		if err := cmd.Wait(); !expected.Load() {
			record(Event{Kind: "ended", Proc: -1, Text: kind, Code: cmd.ProcessState.ExitCode(), Failure: fmt.Sprint(err)})
		}
		close(done)
	}()
	return
}

// spooledGauge gives `tidewatch gauge` the values 1, 2, 3 and so on. It is killed every few seconds, and at last left to finish.
func spooledGauge() {
	must(0, os.WriteFile(dir+"/valley/gauge.key", fmt.Appendf(nil, "%x\n", keys[spooled].Seed()), 0o600))
	for r, value, last := random(9010), 0, false; !last; {
		cmd, expected := command("gauge", "--key", "valley/gauge.key", "--spool", "valley/spool", "--json"), new(atomic.Bool)
		in := must(cmd.StdinPipe())
		done := background("gauge", cmd, expected)
		last = !loading.Load()
		for range 1 + r.IntN(seldom(40, 2)) {
			value++
			fmt.Fprintln(in, value)
			sleep(seldom(100, r.IntN(9000)))
		}
		if last {
			record(Event{Kind: "fed", Code: value})
			in.Close()
			go func() { sleep(20000); cmd.Process.Kill() }()
		} else {
			expected.Store(true)
			cmd.Process.Kill()
		}
		<-done
	}
}

func writeRules() {
	text := "sender = \"check@example.org\"\n"
	for name, ids := range rules {
		var gauges []string
		for _, id := range ids {
			gauges = append(gauges, fmt.Sprintf("g%d = %[1]d", id))
		}
		text += fmt.Sprintf("[[rule]]\nname = %q\ngauges = { %s }\nkind = \"level\"\nabove = 3.0\nsilent_after = \"30s\"\nheadline = \"High\"\n", name, strings.Join(gauges, ", "))
		if len(ids) > 1 {
			text += "agree = 2\n"
		}
	}
	if fielded {
		for i, l := range loggers {
			text += l.rule(loggerSensor(i))
		}
	}
	must(0, os.WriteFile(dir+"/valley/rules.toml", []byte(text), 0o644))
}

func follower(stop *atomic.Bool) {
	args := []string{"follow", "--json", "--rules", "valley/rules.toml", "--state", "valley/state", "--bookmark", "valley/bookmark", "--alerts", "valley/alerts"}
	disk := Disk{"follower", "alerts"}
	if fielded {
		args = append(args, overMQTT...)
	} else if lying {
		args[slices.Index(args, "--bookmark")+1] = "valley/follower/bookmark"
		args = append(args, "--node", "0")
		disk.sync()
	}
	for r := random(9011); !stop.Load(); sleep(pick(r, 0, 0, r.IntN(7000))) {
		cmd, expected := command(args...), new(atomic.Bool)
		if lying {
			disk.mount(cmd)
		}
		done := background("follower", cmd, expected)
		if sleep(3000 + r.IntN(12000)); r.IntN(2) == 0 {
			cmd.Process.Signal(syscall.SIGSTOP)
			sleep(r.IntN(9000))
			cmd.Process.Signal(syscall.SIGCONT)
			sleep(r.IntN(4000))
		}
		expected.Store(true)
		cmd.Process.Signal(pick(r, syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM))
		if <-done; lying && loading.Load() {
			disk.cutPower(r)
		}
	}
}

func outcome(kind, text string, cmd *exec.Cmd) {
	from := now()
	out, _ := cmd.CombinedOutput()
	e := Event{Kind: kind, Proc: -1, Text: text, From: from, Code: cmd.ProcessState.ExitCode()}
	if !strings.HasSuffix(kind, "gate") && e.Code != 0 {
		e.Failure = string(out[:min(len(out), 999)])
	}
	record(e)
}

func startField() (finish func()) {
	var group sync.WaitGroup
	var stop atomic.Bool
	group.Go(spooledGauge)
	if writeRules(); lying {
		startTools(&group)
	}
	gate := func(id int, kind string, names []string, source ...string) {
		for r := random(id); !stop.Load(); sleep(100) {
			rule := pick(r, names...)
			outcome(kind, rule, command(append([]string{"gate", rule}, source...)...))
		}
	}
	levels := []string{"r0", "r1", "r2", "two"}
	go gate(9012, "gate", levels, "--state", "valley/state")
	if fielded {
		var others []string
		for _, l := range loggers {
			others = append(others, l.name)
		}
		must(0, os.WriteFile(dir+"/valley/secret", keys[loner].Seed(), 0o600))
		broker := &Broker{port: stateBroker}
		broker.start()
		go meddle(broker, &stop)
		group.Go(subscribedGauges)
		go each(2, func(i int) { gate(9030+i, "gate", others, "--state", "valley/state") })
		go each(6, func(i int) { gate(9040+i, "far gate", append(others, levels...), overMQTT...) })
	}
	go follower(&stop)
	return func() { group.Wait(); stop.Store(true); recordDocuments() }
}

// auditAndVerify has `audit` pass some correct nodes' logs, and `verify` pass true receipts and alerts but no false receipt.
func auditAndVerify() {
	correct := some(3, without(nodes, append(twins(), fronted...)...))
	outcome("checked", "audit", command("audit", "--node", strings.Trim(strings.ReplaceAll(fmt.Sprint(correct), " ", ","), "[]")))
	if alerts, _ := os.ReadDir(dir + "/valley/alerts"); len(alerts) > 0 {
		for range 3 {
			if name := pick(dice, alerts...).Name(); strings.HasSuffix(name, ".xml") && !strings.HasPrefix(name, ".") {
				outcome("checked", "verify "+name, command("verify", "--node", fmt.Sprint(correct[0]), "--rules", "valley/rules.toml", "valley/alerts/"+name))
			}
		}
	}
	for i := range 12 {
		a, _ := ask(watcher, correct[0], "receipt", fmt.Sprint("/v1/receipts/", 1+dice.IntN(9)))
		if a.Seal == nil {
			return
		}
		receipt := map[string]any{"entry": a.Entry, "index": a.Index, "path": a.Path, "seal": a.Seal}
		text := bytes.ToLower(must(json.Marshal(receipt)))
		if i > 0 { // one digit of any value changed
			at := dice.IntN(len(text))
			for text[at] < '1' || text[at] > '8' {
				at = (at + 1) % len(text)
			}
			text[at]++
		}
		cmd := command("verify")
		cmd.Stdin = bytes.NewReader(text)
		outcome(map[bool]string{true: "checked", false: "doubted"}[i == 0], "verify "+string(text), cmd)
	}
}
