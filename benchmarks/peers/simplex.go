package main

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// simplexTuning holds the settings that were searched for Simplex's lowest p99.
type simplexTuning struct {
	// How votes are signed: "ed25519", or BLS as "multisig" or "threshold".
	Scheme string `json:"scheme"`
	// A leader keeps its place for this many views. With 1, leaders rotate with a pipelined handoff.
	TermViews int `json:"term_views"`
	// How far proposals and votes may run ahead of the last notarization.
	OptimisticViews int `json:"optimistic_views"`
	// A reading is sent to the leaders of this many coming views.
	ForwardViews int `json:"forward_views"`
	// The least time between two blocks.
	PaceMs  int `json:"pace_ms"`
	Threads int `json:"threads"`
	tcpTuning
}

// bestSimplexTuning gives what had the lowest p99 in short trials on 32 cores, at 16, 64 and 128 nodes.
// The more nodes share the machine, the slower the pace must be.
func bestSimplexTuning(t trial) simplexTuning {
	threads := 2
	with := func(scheme string, paceMs, optimisticViews int, congestion string, retransmitMs int) simplexTuning {
		return simplexTuning{
			Scheme: scheme, PaceMs: paceMs, OptimisticViews: optimisticViews,
			TermViews: 10_000, ForwardViews: 2, Threads: threads,
			tcpTuning: tcpTuning{RetransmitMs: retransmitMs, Congestion: congestion},
		}
	}
	on := func(clean, delay, loss, both simplexTuning) simplexTuning {
		return map[network]simplexTuning{
			networks["clean"]: clean, networks["delay"]: delay, networks["loss"]: loss, networks["both"]: both,
		}[t.network]
	}
	switch {
	case t.Nodes < 64:
		return on(with("ed25519", 15, 2, "bbr", 1), with("ed25519", 15, 16, "reno", 50),
			with("ed25519", 15, 4, "bbr", 1), with("ed25519", 30, 64, "bbr", 1))
	case t.Nodes < 128:
		return on(with("ed25519", 80, 2, "reno", 1), with("ed25519", 110, 8, "reno", 50),
			with("ed25519", 80, 8, "bbr", 5), with("multisig", 120, 32, "bbr", 1))
	}
	threads = 1
	return on(with("ed25519", 300, 2, "reno", 1), with("multisig", 400, 4, "reno", 50),
		with("multisig", 300, 4, "bbr", 1), with("multisig", 450, 8, "bbr", 1))
}

// prepareSimplex writes the one file that simplex/src/setup.rs reads.
func prepareSimplex(program, folder string, made valley, t trial) (system, error) {
	tuning := bestSimplexTuning(t)
	if err := t.change(&tuning); err != nil {
		return system{}, err
	}
	var keys []string
	for _, key := range made.publicKeys() {
		keys = append(keys, hex.EncodeToString(key))
	}
	text, err := json.Marshal(map[string]any{
		"nodes": t.Nodes, "first_peer_port": firstPeerPort, "first_http_port": firstHTTPPort,
		"network": hex.EncodeToString(made.network), "sensor_keys": keys, "tuning": tuning,
	})
	setup := filepath.Join(folder, "setup.json")
	prepared := system{takesBytes: t.GatherMs > 0, verify: func(answers []answer) error {
		var lines strings.Builder
		for _, a := range answers {
			fmt.Fprintf(&lines, "[\"%x\",%s]\n", a.readings, a.body)
		}
		_, err := command(lines.String(), program, setup)
		return err
	}}
	for node := range t.Nodes {
		home := filepath.Join(folder, fmt.Sprint("validator-", node))
		prepared.commands = append(prepared.commands, []string{program, setup, fmt.Sprint(node), home})
	}
	return prepared, errors.Join(err, os.WriteFile(setup, text, 0o600), tuning.apply())
}
