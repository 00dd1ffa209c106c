package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
)

// The kernel counts and drops the traffic between nodes alone: all UDP, which is Tidewatch's, and TCP on
// CometBFT's range of ports. Both ranges lie below the ephemeral ports.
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

func setTCP(setting string, value int) error {
	return os.WriteFile("/proc/sys/net/ipv4/tcp_"+setting, fmt.Append(nil, value), 0)
}

// setLoss drops this share of the packets between nodes, each direction alone, and zeroes the counters.
func setLoss(percent int) error {
	_, err := command(fmt.Sprintf(`
		flush ruleset
		table ip weather {
			counter sent {}
			counter dropped {}
			chain peers {
				counter name sent
				numgen random mod 100 < %[1]d counter name dropped drop
				accept
			}
			chain input {
				type filter hook input priority 0
				meta l4proto udp goto peers
				tcp dport %[2]d-%[3]d goto peers
				tcp sport %[2]d-%[3]d goto peers
			}
		}`, percent, firstPeerPort, firstHTTPPort-1), "nft", "-f", "-")
	return err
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
