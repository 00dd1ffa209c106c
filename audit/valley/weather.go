package valley

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// SetWeather replaces all faults of the network.
func (v *Valley) SetWeather(w record.Weather) {
	w.Delay = kit.If(v.Wire, w.Delay, 0)
	defer v.Record.Add(record.Event{Kind: record.NewWeather, From: record.Now(), Weather: &w})
	if w.LongestMs() > 0 {
		v.delaying.Store(&w)
	} else {
		defer v.delaying.Store(nil)
	}
	kit.Each(v.hostsInUse(), func(p int) {
		kit.Sh("ip netns exec n%d nft -f - <<E\n%s\nE", p, strings.Join(v.filter(p, w), "\n"))
	})
}

func (v *Valley) hostsInUse() []int {
	return kit.Filter(v.Processes(), func(p int) bool { return v.hosts[p].startedAt.Load() > 0 })
}

// filter gives the packet filter's rules for one process. Datagrams are dropped as they arrive, so their sender sees no error.
func (v *Valley) filter(p int, w record.Weather) []string {
	rules := []string{
		"flush ruleset",
		"add table ip t",
		"add chain ip t in { type filter hook prerouting priority -300; }",
		"add chain ip t out { type route hook output priority -300; }",
	}
	add := func(chain, format string, values ...any) {
		rules = append(rules, fmt.Sprintf("add rule ip t %s udp dport %d %s", chain, nodePort, fmt.Sprintf(format, values...)))
	}
	if w.LongestMs() > 0 {
		add("in", "ether saddr != %s drop", wireMAC)
	}
	if slices.Contains(w.Hidden, p) {
		rules = append(rules, fmt.Sprintf("add rule ip t in ip saddr %s th dport { %d, %d } drop", Hub, coapPort, nodePort))
	}
	if slices.Contains(w.Thin, p) {
		add("in", "limit rate over 1250 kbytes/second burst 64 kbytes drop")
	}
	if slices.Contains(w.Deaf, p) {
		add("in", "drop")
	} else if w.Loss > 0 {
		add("in", "numgen random mod 100 < %d drop", w.Loss)
	}
	isSecond := func(p int) bool { return kit.If(v.IsTwin(p), p >= v.Size, slices.Contains(w.Side, p)) }
	for _, peer := range v.hostsInUse() {
		isParted := isSecond(p) != isSecond(peer) && (w.Cut || v.IsTwin(peer) && !w.Mixed)
		isParted = isParted || w.Reach > 0 && max(p-peer, peer-p) > w.Reach
		if slices.Contains(w.Swallow, peer) {
			// A forwarded packet begins with 0xffff, and has its source's number, low byte first, two bytes further on.
			add("in", "ip saddr %s udp length > 200 @th,64,16 == 0xffff @th,96,16 != %d drop", address(peer), peer<<8)
		}
		if isParted || slices.Contains(w.Mute, peer) || slices.Contains(w.Aloof, p) && !slices.Contains(w.Aloof, peer) {
			add("in", "ip saddr %s drop", address(peer))
		}
		if peer < v.Size || !v.IsTwin(peer) {
			continue
		}
		original := address(peer - v.Size)
		add("in", "ip saddr %s ip saddr set %s", address(peer), original)
		if w.Mixed {
			add("out", "ip daddr %s numgen random mod 2 == 0 ip daddr set %s", original, address(peer))
		} else if isSecond(p) {
			add("out", "ip daddr %s ip daddr set %s", original, address(peer))
		}
	}
	return rules
}

// CountTraffic returns a function that says how many bytes node 0 has sent to its peers since, with their headers.
func (v *Valley) CountTraffic() func() int64 {
	kit.Sh(`ip netns exec n0 nft 'add table ip c; add counter ip c sent
		add chain ip c o { type filter hook output priority 0; }; add rule ip c o udp dport %d counter name sent'`, nodePort)
	return func() (count int64) {
		kit.Sh("ip netns exec n0 nft list counter ip c sent >%s", v.File("count"))
		_, figure, _ := strings.Cut(string(kit.Must(os.ReadFile(v.File("count")))), "bytes")
		fmt.Sscan(figure, &count)
		return count
	}
}
