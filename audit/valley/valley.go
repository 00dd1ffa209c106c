// Package valley runs real node processes, each in a network namespace on one bridge, and harms them from outside: by
// signals, files and the packet filter. It needs network, mount and process namespaces of its own.
package valley

import (
	"crypto/ed25519"
	"embed"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
	"tidewatch/audit/volatile"
)

// Hub is the bridge's own address, from which the project's programs ask.
const Hub = "10.91.0.254"

const nodePort, coapPort = 7700, 5683

//go:embed preload
var preloads embed.FS

// Valley is the nodes of one run. Process p < n is node p. Process n + p is its twin: the same key, with its own folder and address.
// Where the roster changes, those places go to newcomers instead.
type Valley struct {
	*record.Setup
	*Site
	Keys []ed25519.PrivateKey // the sensors'
	Fate *rand.Rand           // draws the faults

	hosts    []host
	members  atomic.Pointer[[]int]
	keysMade uint64
	newest   *proof.Roster                  // the authority's
	delaying atomic.Pointer[record.Weather] // the weather, if it delays datagrams
}

// host is the place of one process.
type host struct {
	running   atomic.Pointer[process]
	startedAt atomic.Int64
	isTwinned atomic.Bool
	isDamaged bool
	dials     *os.File
	disk      *volatile.Disk // nil if it uses the machine's own
}

// Install follows "A real installation" in docs/operating.md. No node runs yet.
func Install(setup *record.Setup, site *Site) *Valley {
	v := &Valley{Setup: setup, Site: site, Fate: setup.Dice(-1), hosts: make([]host, 2*setup.Size)}
	v.NodesAreEarlier.Store(v.Upgrade)
	v.ToolsAreEarlier.Store(v.Upgrade)
	v.Keys = v.NewKeys(v.Sensors())
	v.members.Store(new(v.Nodes()))
	v.connect()
	kit.Each(v.Processes(), v.configure)
	if v.Upgrade && v.Changes { // At a change of protocol, a node looks for the next program beside its own.
		kit.Sh("cp '%s' %s", v.Earlier, v.File("tidewatch"))
		v.Earlier = v.File("tidewatch")
	}
	v.assembleRoster()
	kit.Each(v.Nodes(), func(node int) {
		kit.Sh(`'%s' init --config %s/node.toml`, v.version(&v.NodesAreEarlier), v.Home(node))
		if v.Volatile {
			kit.Sh(`cd %s; mkdir -p data; sed -i '1i data = "mounted"' node.toml`, v.Home(node))
			v.hosts[node].disk = volatile.New(v.Home(node)+"/data", node, v.Record)
		}
	})
	kit.Check(os.CopyFS(v.File(""), preloads))
	kit.Sh(`cd %s; for source in *.c; do cc -shared -fPIC -o ${source%%.c}.so $source; done`, v.File("preload"))
	if v.Wire || v.Delays {
		v.tapWire()
	}
	if v.makeDials(); v.Erratic {
		go v.unsettle()
	}
	return v
}

// Close kills every node, and deletes the keys and the data.
func (v *Valley) Close() {
	v.Crash(v.Running()...)
	if v.Load == record.Bulk {
		kit.Check(v.hosts[v.Cramped()].dials.Close())
		kit.Sh("umount %s", v.Home(v.Cramped()))
	}
	kit.Sh("rm -rf %s || true", v.File("")) // A last gate or broker may still be writing there.
}

// connect fixes the neighbours, since the kernel's one table of learned ones is too small for 49 nodes.
func (v *Valley) connect() {
	neighbours := "neigh add " + Hub + " lladdr 02:00:00:00:00:fe dev DEV\n"
	for _, p := range v.Processes() {
		neighbours += fmt.Sprintf("neigh add %s lladdr %s dev DEV\n", address(p), mac(p))
	}
	kit.Sh(`mount -t tmpfs none /run; ip link set lo up; ip link add hub address 02:00:00:00:00:fe type bridge
		ip addr add %s/16 dev hub; ip link set hub up; ip route add local 10.92.0.0/16 dev lo
		echo 1 >/proc/sys/net/ipv4/tcp_tw_reuse`, Hub)
	for _, p := range v.Processes() {
		kit.Sh(`ip netns add n%[1]d; ip link add v%[1]d type veth peer name eth0 address %[3]s netns n%[1]d
			ip link set v%[1]d master hub up; bridge fdb replace %[3]s dev v%[1]d master static
			ip -n n%[1]d addr add %[2]s/16 dev eth0; ip -n n%[1]d link set eth0 up; ip -n n%[1]d link set lo up
			ip -n n%[1]d route add default via %[5]s; echo '%[4]s' | ip -n n%[1]d -batch -`,
			p, address(p), mac(p), strings.ReplaceAll(neighbours, "DEV", "eth0"), Hub)
	}
	kit.Sh(`echo '%s' | ip -batch -`, strings.ReplaceAll(neighbours, "DEV", "hub"))
}

// configure keeps the default limits, unless thousands of gauges share one address.
func (v *Valley) configure(p int) {
	kit.Check(os.MkdirAll(v.Home(p), 0o755))
	config := fmt.Sprintf("roster = \"../../roster.toml\"\nhttp = \"0.0.0.0:%d\"\nudp = %q\ncoap = %q\n", nodePort, v.UDP(p), v.Coap(p))
	if v.Load == record.Bulk {
		config += "limits.connections = 8192\n"
		if p == v.Cramped() {
			kit.Sh("mount -t tmpfs -o size=512m small %s", v.Home(p))
		}
	}
	kit.Check(os.WriteFile(v.Home(p)+"/node.toml", []byte(config), 0o644))
}

func (v *Valley) assembleRoster() {
	program, parts := v.version(&v.NodesAreEarlier), v.File("parts")
	kit.Check(os.Mkdir(parts, 0o755))
	for node := range v.Size {
		more := kit.If(slices.Contains(v.Fronted(), node), "--http http://"+FrontHTTP(node), "")
		if v.Sites > 0 && !v.Upgrade { // The earlier program may know of no sites.
			more += fmt.Sprint(" --site site-", v.SiteOf(node))
		}
		kit.Sh(`'%s' keygen node --key %s/node.key --udp %s --km %d %s > %s/%[4]d.toml`, program, v.Home(node), v.UDP(node), node, more, parts)
	}
	v.GaugesPart("parts/gauges.toml", 0, v.Keys...)
	if v.Changes {
		v.appointHolders(kit.If(v.knowsHolders(), parts, v.office()))
		defer kit.Sh("cp %s/roster.toml %s", v.Folder, v.office())
	} else if v.knowsHolders() {
		kit.Sh(`'%s' keygen holder --key %s --name office > %s/holder.toml`, program, v.File("holder.key"), parts)
	}
	kit.Sh(`cd %s; '%s' roster assemble %s/*.toml --name audit-%d --out roster.toml %s
		'%[2]s' roster check --remember roster.toml`, v.Folder, program, parts, v.Seed, v.Settings)
	text := string(kit.Must(os.ReadFile(v.Folder + "/roster.toml")))
	v.Roster = kit.Must(proof.ParseRoster(text))
	v.newest = v.Roster
	v.Record.Add(record.Event{Kind: record.Roster, Text: text})
}

// Home is the folder of a process.
func (v *Valley) Home(p int) string { return v.File(fmt.Sprint(p)) }

// HTTP is the URL of a process's API.
func (v *Valley) HTTP(p int) string { return "http://" + v.UDP(p) }

// UDP is where a process listens for its peers.
func (v *Valley) UDP(p int) string { return fmt.Sprint(address(p), ":", nodePort) }

// Coap is where a process listens for radio gauges.
func (v *Valley) Coap(p int) string { return fmt.Sprint(address(p), ":", coapPort) }

// Source gives each client an address of its own.
func (v *Valley) Source(client int) net.IP {
	return net.IPv4(10, 92, byte(1+client/250), byte(1+client%250))
}

// FrontHTTP is where the roster sends those who want a fronted node's API.
func FrontHTTP(node int) string { return fmt.Sprint(Hub, ":", 8000+node) }

// FrontCoap is the same for radio gauges.
func FrontCoap(node int) string { return fmt.Sprint(Hub, ":", 6000+node) }

func address(p int) string    { return fmt.Sprintf("10.91.%d.%d", p/250, p%250+1) }
func mac(p int) string        { return fmt.Sprintf("02:00:00:00:%02x:%02x", p/250, p%250+1) }
func processAt(ip []byte) int { return int(ip[2])*250 + int(ip[3]) - 1 }

// Note records something that takes no time.
func (v *Valley) Note(kind record.Kind, text string, processes ...int) {
	for _, p := range processes {
		v.Record.Add(record.Event{Kind: kind, From: record.Now(), Process: p, Text: text})
	}
}
