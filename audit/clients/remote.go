package clients

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// remote is a valley that runs elsewhere, at the addresses of its roster.
type remote []proof.Node

func (r remote) HTTP(p int) string    { return r[p].HTTP }
func (r remote) UDP(p int) string     { return r[p].UDP }
func (r remote) Coap(int) string      { return "" }
func (r remote) IsRunning(p int) bool { return p < len(r) }
func (r remote) Members() []int       { return kit.Below(len(r)) }
func (r remote) IsTwin(int) bool      { return false }
func (r remote) Source(int) net.IP    { return nil }

// Remote makes clients from the roster and the sensors' keys in a folder that `tidewatch init` made, and completes the setup.
func Remote(setup *record.Setup, folder string, out *record.Record) (*Clients, *proof.Roster, error) {
	text, err := os.ReadFile(filepath.Join(folder, "roster.toml"))
	if err != nil {
		return nil, nil, err
	}
	roster, err := proof.ParseRoster(string(text))
	if err != nil {
		return nil, nil, err
	}
	if setup.Size, setup.Gauges = len(roster.Nodes), len(roster.Sensors)-record.FirstHonest; setup.Gauges <= 0 {
		return nil, nil, fmt.Errorf("the roster needs more than %d sensors", record.FirstHonest)
	}
	var keys []ed25519.PrivateKey
	for sensor := range roster.Sensors {
		path := filepath.Join(folder, "sensors", fmt.Sprint(sensor, ".key"))
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, nil, err
		}
		var seed proof.Hex
		if seed.UnmarshalText(bytes.TrimSpace(text)) != nil || len(seed) != ed25519.SeedSize {
			return nil, nil, fmt.Errorf("%s is not a sensor's key", path)
		}
		keys = append(keys, ed25519.NewKeyFromSeed(seed))
	}
	out.Add(record.Event{Kind: record.Began, Setup: setup})
	out.Add(record.Event{Kind: record.Roster, Text: string(text)})
	return New(setup, remote(roster.Nodes), roster.Network, keys, out), roster, nil
}

// KeyFile is the content of a sensor's key file.
func (c *Clients) KeyFile(sensor int) []byte { return fmt.Appendf(nil, "%x\n", c.keys[sensor].Seed()) }
