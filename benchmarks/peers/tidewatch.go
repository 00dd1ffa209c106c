package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"tidewatch/audit/proof"
)

func prepareTidewatch(program, folder string, made valley) (system, error) {
	rosterPath := filepath.Join(made.folder, "roster.toml")
	text, unread := os.ReadFile(rosterPath)
	roster, err := proof.ParseRoster(string(text))
	if err = errors.Join(unread, err); err != nil {
		return system{}, err
	}
	prepared := system{verify: func(answers []answer) error { return verifyReceipts(roster, answers) }}
	toCopy := []string{"--archive", "--target-directory", folder, rosterPath}
	for node := range made.nodes {
		name := fmt.Sprint("node-", node)
		toCopy = append(toCopy, filepath.Join(made.folder, name))
		config := filepath.Join(folder, name, "node.toml")
		prepared.commands = append(prepared.commands, []string{program, "node", "--config", config})
	}
	_, err = command("", "cp", toCopy...)
	return prepared, err
}

// verifyReceipts uses the audit's verifier, which shares no code with the node.
func verifyReceipts(roster *proof.Roster, answers []answer) error {
	for _, a := range answers {
		var body struct {
			Outcomes [1]proof.Inclusion
			Seal     proof.Seal
		}
		if err := json.Unmarshal(a.body, &body); err != nil {
			return err
		}
		receipt := proof.Receipt{Inclusion: body.Outcomes[0], Seal: &body.Seal}
		if !receipt.Entry.Equal(proof.Entry(a.reading)) || !roster.Proves(receipt) {
			return fmt.Errorf("a false receipt: %s", a.body)
		}
	}
	return nil
}
