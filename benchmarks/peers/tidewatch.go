package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"tidewatch/audit/proof"
)

// tidewatchChoice lets another release take part. 0.1.0 knows only JSON, and must have made the valley.
type tidewatchChoice struct {
	Program string `json:"program"`
	JSON    bool   `json:"json"`
	// Each node's limits.memory_mb, if not the default. The peers have no such limit.
	MemoryMB int `json:"memory_mb"`
}

func prepareTidewatch(program, folder string, made valley, t trial) (system, error) {
	choice := tidewatchChoice{Program: program, JSON: t.GatherMs == 0}
	rosterPath := filepath.Join(made.folder, "roster.toml")
	text, unread := os.ReadFile(rosterPath)
	roster, err := proof.ParseRoster(string(text))
	if err = errors.Join(unread, err, t.change(&choice)); err != nil {
		return system{}, err
	}
	prepared := system{verify: func(answers []answer) error { return verifyReceipts(roster, answers) }}
	if !choice.JSON {
		prepared.takesBytes = true
		prepared.countSaved = func(body []byte) int { _, saved := parseFrames(body); return saved }
		prepared.verify = func(answers []answer) (err error) {
			for _, a := range answers {
				err = cmp.Or(err, verifyFrames(roster, a))
			}
			return err
		}
	}
	toCopy := []string{"--archive", "--target-directory", folder, rosterPath}
	for node := range made.nodes {
		name := fmt.Sprint("node-", node)
		toCopy = append(toCopy, filepath.Join(made.folder, name))
		config := filepath.Join(folder, name, "node.toml")
		prepared.commands = append(prepared.commands, []string{choice.Program, "node", "--config", config})
	}
	_, err = command("", "cp", toCopy...)
	// The roster must entitle the gauges to the load. Each has ten readings a second unless it says otherwise.
	if perHour := 3 * 3600 * t.Rate / sensors; t.Rate > 5*sensors {
		text = bytes.ReplaceAll(text, []byte("[[sensor]]\n"), fmt.Appendf(nil, "[[sensor]]\nallowance = %d\n", perHour))
		err = errors.Join(err, os.WriteFile(filepath.Join(folder, "roster.toml"), text, 0o600))
	}
	for node := 0; node < made.nodes && choice.MemoryMB > 0; node++ {
		err = errors.Join(err, setMemory(filepath.Join(folder, fmt.Sprint("node-", node), "node.toml"), choice.MemoryMB))
	}
	return prepared, err
}

var memoryLimit = regexp.MustCompile(`(?m)^memory_mb = \d+`)

func setMemory(config string, megabytes int) error {
	text, err := os.ReadFile(config)
	if !memoryLimit.Match(text) {
		return errors.Join(fmt.Errorf("%s sets no memory_mb", config), err)
	}
	return os.WriteFile(config, memoryLimit.ReplaceAll(text, fmt.Append(nil, "memory_mb = ", megabytes)), 0o600)
}

// verifyReceipts uses the audit's verifier, which shares no code with the node.
func verifyReceipts(roster *proof.Roster, answers []answer) error {
	for _, a := range answers {
		var body struct {
			Outcomes []proof.Inclusion
			Seal     proof.Seal
		}
		if err := json.Unmarshal(a.body, &body); err != nil {
			return err
		}
		var proved []byte
		for _, outcome := range body.Outcomes {
			if roster.Proves(proof.Receipt{Inclusion: outcome, Seal: &body.Seal}) {
				proved = append(proved, outcome.Entry...)
			}
		}
		if !bytes.Equal(proved, a.readings) {
			return fmt.Errorf("a false receipt: %s", a.body)
		}
	}
	return nil
}
