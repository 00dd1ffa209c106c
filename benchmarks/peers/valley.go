package main

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// valley is what `tidewatch init` made, never started. All systems take their sensors from it.
type valley struct {
	folder     string
	nodes      int
	network    []byte
	sensorKeys []ed25519.PrivateKey
	// The readings so far, which every trial uses again.
	signed *[][]byte
}

// makeValley leaves every setting of Tidewatch at its default.
func makeValley(tidewatch, folder string, nodes int) (valley, error) {
	made := valley{folder: folder, nodes: nodes, signed: new([][]byte)}
	_, err := command("", tidewatch, "init", folder,
		fmt.Sprint("--nodes=", nodes), fmt.Sprint("--sensors=", sensors), fmt.Sprint("--port=", firstHTTPPort))
	if err != nil {
		return made, err
	}
	// Trials state their own allowances and share the signed readings, so the network must be one with no salt.
	printed, err := command("", "sh", "-ec", `sed -i '/^salt = /d' "$1/roster.toml"
		for node in "$1"/node-*; do rm -r "$node/data"; "$0" init --config "$node/node.toml" >/dev/null; done
		"$0" roster check --remember --json "$1/roster.toml"`, tidewatch, folder)
	if err != nil {
		return made, err
	}
	var summary struct{ Network string }
	if err := json.Unmarshal(printed, &summary); err != nil {
		return made, err
	}
	for sensor := range sensors {
		path := filepath.Join(folder, "sensors", fmt.Sprint(sensor, ".key"))
		text, unread := os.ReadFile(path)
		seed, err := hex.DecodeString(strings.TrimSpace(string(text)))
		if len(seed) != ed25519.SeedSize {
			return made, errors.Join(fmt.Errorf("%s holds no key", path), unread, err)
		}
		made.sensorKeys = append(made.sensorKeys, ed25519.NewKeyFromSeed(seed))
	}
	made.network, err = hex.DecodeString(summary.Network)
	return made, err
}

func (v valley) publicKeys() (keys []ed25519.PublicKey) {
	for _, key := range v.sensorKeys {
		keys = append(keys, key.Public().(ed25519.PublicKey))
	}
	return keys
}
