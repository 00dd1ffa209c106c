package main

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// The kernel counts, drops and delays the traffic between nodes alone: all UDP, which is Tidewatch's, and TCP on
// the peers' range of ports. Both ranges lie below the ephemeral ports.
const (
	firstPeerPort = 17000
	firstHTTPPort = 22000
)

// prepareLoopback makes a fresh namespace's loopback carry packets of a real network's size. With
// offloads on, one drop would take 64 kB.
func prepareLoopback() error {
	loopback, err := net.InterfaceByName("lo")
	if err != nil || loopback.Flags&net.FlagUp != 0 {
		return errors.New("this changes the firewall, so it needs a fresh network namespace: start it with `run`")
	}
	if _, err := command("", "ip", "link", "set", "lo", "mtu", "1500", "up"); err != nil {
		return err
	}
	_, err = command("", "ethtool", "-K", "lo", "tso", "off", "gso", "off", "gro", "off", "tx-udp-segmentation", "off")
	return err
}

// network is what every packet between two nodes meets, each direction alone.
type network struct {
	DelayMs     int `json:"delay_ms"`
	LossPercent int `json:"loss_percent"`
}

var networks = map[string]network{"clean": {}, "delay": {25, 0}, "loss": {0, 15}, "both": {25, 15}}

// setNetwork also zeroes the counters. The packets of one flow share a mark, and so keep their order.
func setNetwork(n network) error {
	mark := ""
	if n.DelayMs > 0 {
		mark = fmt.Sprintf("meta mark set jhash th sport . th dport mod %d offset 1", delayQueues)
	}
	packetDelay.Store(int64(time.Duration(n.DelayMs) * time.Millisecond))
	_, err := command(fmt.Sprintf(`
		flush ruleset
		table ip weather {
			counter sent {}
			counter dropped {}
			chain peers {
				counter name sent
				numgen random mod 100 < %[1]d counter name dropped drop
				%[4]s
				accept
			}
			chain input {
				type filter hook input priority -1
				meta l4proto udp goto peers
				tcp dport %[2]d-%[3]d goto peers
				tcp sport %[2]d-%[3]d goto peers
			}
		}`, n.LossPercent, firstPeerPort, firstHTTPPort-1, mark), "nft", "-f", "-")
	if err != nil || n.DelayMs == 0 {
		return err
	}
	return queueMarkedPackets()
}

// probeDelay sends itself a small datagram every 20 ms, and gives the delays that they really met, sorted.
func probeDelay(until time.Time) (delays []time.Duration, err error) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	start := time.Now()
	go func() {
		for ; time.Now().Before(until); time.Sleep(20 * time.Millisecond) {
			sent := binary.LittleEndian.AppendUint64(nil, uint64(time.Since(start)))
			_, _ = socket.WriteTo(sent, socket.LocalAddr()) // A failure is one more lost probe.
		}
	}()
	err = socket.SetReadDeadline(until)
	for probe := make([]byte, 8); err == nil; {
		if _, _, err = socket.ReadFrom(probe); err == nil {
			delays = append(delays, time.Since(start)-time.Duration(binary.LittleEndian.Uint64(probe)))
		}
	}
	if len(delays) == 0 {
		return nil, fmt.Errorf("no probe arrived: %w", err)
	}
	slices.Sort(delays)
	return delays, nil
}

type counter struct {
	Name           string
	Packets, Bytes float64
}

// readCounters gives "sent" and "dropped", at the IP level: headers and retransmissions included.
func readCounters() (map[string]counter, error) {
	listing, err := command("", "nft", "--json", "list", "counters")
	if err != nil {
		return nil, err
	}
	var parsed struct{ Nftables []struct{ Counter counter } }
	err = json.Unmarshal(listing, &parsed)
	counters := map[string]counter{}
	for _, item := range parsed.Nftables {
		counters[item.Counter.Name] = item.Counter
	}
	return counters, err
}

// command runs a program to its end, and gives what it printed.
func command(input, program string, arguments ...string) ([]byte, error) {
	var complaint strings.Builder
	cmd := exec.Command(program, arguments...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), &complaint
	output, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", program, err, complaint.String())
	}
	return output, nil
}
