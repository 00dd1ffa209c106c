package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
)

// system is one of the contestants, with its files made and ready to start.
type system struct {
	// One for each node.
	commands [][]string
	// verify checks the proofs in some answers. It is nil for a system that gives none.
	verify func([]answer) error
	// Whether it is sent the readings' bytes, and not JSON.
	takesBytes bool
	// countSaved reads the answer to such a request. It is nil if the status says all.
	countSaved func(body []byte) int
}

// prepare gives the trial's system fresh disks in `folder`.
func prepare(o options, t trial, made valley, folder string) (system, error) {
	switch t.System {
	case "tidewatch":
		return prepareTidewatch(o.tidewatch, folder, made, t)
	case "cometbft":
		return prepareCometBFT(folder, made, t)
	case "simplex":
		return prepareSimplex(o.simplex, folder, made, t)
	}
	return system{}, errors.New("no such system")
}

// change applies the trial's changes to a peer's best tuning.
func (t trial) change(tuning any) error {
	if t.Changes == "" {
		return nil
	}
	decoder := json.NewDecoder(strings.NewReader(t.Changes))
	decoder.DisallowUnknownFields()
	return decoder.Decode(tuning)
}

// tcpTuning is for both peers, which talk over TCP.
type tcpTuning struct {
	// The floor of the retransmission timeout, which is 200 ms unless set.
	RetransmitMs int    `json:"retransmit_ms"`
	Congestion   string `json:"congestion"`
}

func (t tcpTuning) apply() error {
	set := func(setting string, value any) error {
		return os.WriteFile("/proc/sys/net/ipv4/tcp_"+setting, fmt.Append(nil, value), 0)
	}
	return errors.Join(set("rto_min_us", 1000*t.RetransmitMs), set("congestion_control", t.Congestion),
		set("no_metrics_save", 1), set("slow_start_after_idle", 0))
}
