package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"
)

const (
	startMax  = 90 * time.Second
	settleMax = 5 * time.Second
	// Nodes yield to the client, so that a full machine cannot thin out the load.
	nodeNiceness = "5"
)

type trial struct {
	System string `json:"system"`
	// Changes to a peer's best tuning, as JSON.
	Changes string `json:"changes,omitempty"`
	Nodes   int    `json:"nodes"`
	network
	// Readings a second, and for how long those of one node gather into a request.
	Rate     int `json:"rate"`
	GatherMs int `json:"gather_ms"`
}

// runTrial starts a fresh valley on a clean network, turns on the delay and the loss, measures it under load,
// and checks its logs and proofs.
func runTrial(ctx context.Context, o options, t trial, made valley) (result, error) {
	folder, err := os.MkdirTemp("", "peers-benchmark-")
	if err != nil {
		return result{}, err
	}
	defer os.RemoveAll(folder)
	contestant, err := prepare(o, t, made, folder)
	if err = errors.Join(err, setNetwork(network{}), shareConnections(t.Nodes)); err != nil {
		return result{}, err
	}

	readings := made.sign(int((o.warmUp + o.measured + o.drain).Seconds() * float64(t.Rate)))
	requests := plan(t, readings, map[bool]int{false: 64, true: 512}[contestant.takesBytes])
	syscall.Sync() // The disk must not still be busy with the last trial, or with a build.
	pids, stop, err := startAll(contestant.commands, o.coresEach, folder)
	defer stop()
	if err != nil {
		return result{}, err
	}
	if !awaitAll(ctx, t.Nodes, startMax, func(s status) bool { return s.Serving }) {
		return result{}, errors.New("the valley did not start")
	}
	forged := bytes.Clone(readings[0])
	forged[len(forged)-signatureBytes-1] ^= 1
	if code, _ := submitJSON(ctx, 0, forged); code != http.StatusUnprocessableEntity {
		return result{}, fmt.Errorf("a forged reading got status %d", code)
	}
	if err := setNetwork(t.network); err != nil {
		return result{}, err
	}
	outcome, answers, err := measure(ctx, o, t, contestant, requests, pids)
	if err != nil {
		return result{}, err
	}
	settle(ctx, t.Nodes)
	outcome.CompleteLogs, err = checkLogs(ctx, t.Nodes, answers)
	stop()
	var unproved error
	outcome.ProofsVerified, unproved = checkProofs(contestant.verify, answers)
	return outcome, errors.Join(err, unproved)
}

// measure also gives the answers for the warm-up and the measured load.
func measure(ctx context.Context, o options, t trial, to system, requests []answer, pids []int) (result, []answer, error) {
	start := time.Now()
	offered := make(chan []answer)
	go func() { offered <- offer(ctx, start, to, requests, o.warmUp+o.measured) }()

	before, failedBefore := usageAt(ctx, start.Add(o.warmUp), pids)
	delays, unprobed := probeDelay(start.Add(o.warmUp + o.measured))
	after, failedAfter := usageAt(ctx, start.Add(o.warmUp+o.measured), pids)
	answers := <-offered
	if err := errors.Join(failedBefore, unprobed, failedAfter, ctx.Err()); err != nil {
		return result{}, nil, err
	}
	first := slices.IndexFunc(answers, func(a answer) bool { return a.sentAt >= o.warmUp })
	return summarise(t, answers[first:], delays, before, after), answers, nil
}

// settle gives every node a little time to reach the longest log.
func settle(ctx context.Context, nodes int) {
	longest := 0
	awaitAll(ctx, nodes, settleMax, func(s status) bool { longest = max(longest, s.LogSize); return true })
	awaitAll(ctx, nodes, settleMax, func(s status) bool { return s.LogSize >= longest })
}

// startAll gives the processes' ids, and a function that ends them, to be called even after an error.
func startAll(commands [][]string, coresEach int, folder string) (pids []int, stop func(), err error) {
	var started []*exec.Cmd
	stop = func() {
		for _, cmd := range started {
			_ = cmd.Process.Kill() // It fails only if the process is gone already.
		}
		for _, cmd := range started {
			_ = cmd.Wait() // It reports the kill.
		}
		client.CloseIdleConnections()
	}
	for node, words := range commands {
		if coresEach > 0 {
			cores := fmt.Sprint(node*coresEach, "-", (node+1)*coresEach-1)
			words = append([]string{"taskset", "-c", cores}, words...)
		}
		cmd := exec.Command("nice", append([]string{"-n", nodeNiceness}, words...)...)
		cmd.Stderr, cmd.Env = os.Stderr, append(os.Environ(), "TIDEWATCH_LOG=warn")
		// Trials share their keys, so a node that found an earlier trial's stamp would take its journal for lost.
		cmd.Env = append(cmd.Env, "CACHE_DIRECTORY="+folder, "RUNTIME_DIRECTORY="+folder)
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := cmd.Start(); err != nil {
			return nil, stop, err
		}
		started, pids = append(started, cmd), append(pids, cmd.Process.Pid)
	}
	return pids, stop, nil
}
