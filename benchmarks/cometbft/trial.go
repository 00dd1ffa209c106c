package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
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
	System      string `json:"system"`
	Nodes       int    `json:"nodes"`
	LossPercent int    `json:"loss_percent"`
}

// runTrial starts a fresh valley on a clean network, turns on the loss, and measures it under load.
func runTrial(ctx context.Context, o options, t trial, made valley) (result, error) {
	folder, err := os.MkdirTemp("", "cometbft-benchmark-")
	if err != nil {
		return result{}, err
	}
	defer os.RemoveAll(folder)
	var commands [][]string
	switch t.System {
	case "tidewatch":
		commands, err = made.prepareNodes(o.tidewatch, folder)
	case "cometbft":
		commands, err = prepareValidators(folder, made, t, o.tuning)
	default:
		err = errors.New("no such system")
	}
	if err = errors.Join(err, setLoss(0), shareConnections(t.Nodes)); err != nil {
		return result{}, err
	}

	pids, stop, err := startAll(commands)
	defer stop()
	if err != nil {
		return result{}, err
	}
	readings := made.sign(int((o.warmUp + o.measured + drainMax) / readingEvery))
	if !awaitAll(ctx, t.Nodes, startMax, func(s status) bool { return s.Serving }) {
		return result{}, errors.New("the valley did not start")
	}
	forged := bytes.Clone(readings[0])
	forged[len(forged)-signatureBytes-1] ^= 1
	if code := submit(ctx, 0, forged); code != http.StatusUnprocessableEntity {
		return result{}, fmt.Errorf("a forged reading got status %d", code)
	}
	if err := setLoss(t.LossPercent); err != nil {
		return result{}, err
	}
	return measure(ctx, o, t, readings, pids)
}

func measure(ctx context.Context, o options, t trial, readings [][]byte, pids []int) (result, error) {
	first, end := int(o.warmUp/readingEvery), int((o.warmUp+o.measured)/readingEvery)
	start := time.Now()
	offered := make(chan []time.Duration)
	go func() { offered <- offer(ctx, start, readings, first, end, t.Nodes) }()

	before, failedBefore := usageAt(ctx, start.Add(o.warmUp), pids)
	after, failedAfter := usageAt(ctx, start.Add(o.warmUp+o.measured), pids)
	outcome := summarise(t, <-offered, before, after)
	outcome.Level = awaitAll(ctx, t.Nodes, settleMax, func(s status) bool { return s.LogSize >= end })
	return outcome, errors.Join(failedBefore, failedAfter, ctx.Err())
}

// startAll gives the processes' ids, and a function that ends them, to be called even after an error.
func startAll(commands [][]string) (pids []int, stop func(), err error) {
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
	for _, words := range commands {
		cmd := exec.Command("nice", append([]string{"-n", nodeNiceness}, words...)...)
		cmd.Stderr, cmd.Env = os.Stderr, append(os.Environ(), "TIDEWATCH_LOG=warn")
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := cmd.Start(); err != nil {
			return nil, stop, err
		}
		started, pids = append(started, cmd), append(pids, cmd.Process.Pid)
	}
	return pids, stop, nil
}
