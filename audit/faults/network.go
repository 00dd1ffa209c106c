package faults

import (
	"fmt"
	"slices"
	"strings"

	"tidewatch/audit/record"
)

// cut parts the nodes from the others. Clients still reach both sides, so that a side without a quorum can be tempted.
func (v *Valley) cut(nodes ...int) {
	v.drop(between(nodes, v.others(nodes)), between(v.others(nodes), nodes))
	v.record.Note(record.Cut, "both ways", nodes...)
}

// deafen lets the nodes speak to the others, but not hear them.
func (v *Valley) deafen(nodes ...int) {
	v.drop(between(v.others(nodes), nodes))
	v.record.Note(record.Cut, "one way", nodes...)
}

func (v *Valley) lose(percent int) {
	v.drop(fmt.Sprintf("meta l4proto udp numgen random mod 100 < %d", percent))
	v.record.Note(record.Loss, fmt.Sprint(percent, "%"))
}

func (v *Valley) heal() {
	v.record.Note(record.Heal, "")
	v.command("nft", "delete table inet audit")
}

// drop discards datagrams as they arrive, so that their sender sees no error.
func (v *Valley) drop(matches ...string) {
	script := "add table inet audit; add chain inet audit input { type filter hook input priority 0; }"
	for _, match := range matches {
		script += "; add rule inet audit input " + match + " drop"
	}
	v.command("nft", script)
}

func (v *Valley) others(nodes []int) []int {
	return slices.DeleteFunc(v.all(), func(node int) bool { return slices.Contains(nodes, node) })
}

func between(senders, receivers []int) string {
	return fmt.Sprintf("udp sport { %s } udp dport { %s }", ports(senders), ports(receivers))
}

func ports(nodes []int) string {
	var list []string
	for _, node := range nodes {
		list = append(list, fmt.Sprint(firstPort+node))
	}
	return strings.Join(list, ", ")
}
