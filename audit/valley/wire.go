package valley

import (
	"bytes"
	"cmp"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// wireMAC marks the frames that the wire has sent.
const wireMAC = "02:00:00:00:ff:ff"

// frame is an Ethernet frame with a datagram between two nodes.
type frame []byte

func (f frame) sender() int     { return processAt(f[26:30]) }
func (f frame) receiver() int   { return processAt(f[30:34]) }
func (f frame) payload() []byte { return f[42:] }
func (f frame) reversed() frame { return slices.Concat(f[:26], f[30:34], f[26:30], f[34:]) }

// openTap gives a socket that gets a copy of each such frame on the run's own bridge.
func openTap() int {
	const everyProtocol = unix.ETH_P_ALL << 8
	socket := kit.Must(unix.Socket(unix.AF_PACKET, unix.SOCK_RAW, everyProtocol))
	kit.Check(unix.SetsockoptInt(socket, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1))
	kit.Check(unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUF, 8<<20))
	toNodes := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 23}, {Code: unix.BPF_JMP | unix.BPF_JEQ, Jf: 3, K: unix.IPPROTO_UDP},
		{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: 36}, {Code: unix.BPF_JMP | unix.BPF_JEQ, Jf: 1, K: nodePort},
		{Code: unix.BPF_RET, K: 2000}, {Code: unix.BPF_RET},
	}
	program := unix.SockFprog{Len: uint16(len(toNodes)), Filter: &toNodes[0]}
	kit.Check(unix.SetsockoptSockFprog(socket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program))
	return socket
}

// wire copies the nodes' datagrams without understanding them. It delays and reorders them when the weather says so.
// With -wire it also replays old ones all the time, some of them back to their senders.
type wire struct {
	*Valley
	socket int
	ports  []int
	lock   sync.Mutex
	kept   [][2][]frame       // for each receiver: any frames, and those that came just after one of its starts
	freeAt map[[2]int]float64 // when the backhaul from one site to the next will have sent all that it holds
}

func (v *Valley) tapWire() {
	w := &wire{Valley: v, socket: openTap(), kept: make([][2][]frame, len(v.hosts)), freeAt: map[[2]int]float64{}}
	for _, p := range v.Processes() {
		w.ports = append(w.ports, kit.Must(net.InterfaceByName(fmt.Sprint("v", p))).Index)
	}
	go w.listen()
	if v.Wire {
		go w.replay()
	}
}

func (w *wire) inject(f frame) {
	const noChecksum = uint16(0)
	to, from := kit.Must(net.ParseMAC(mac(f.receiver()))), kit.Must(net.ParseMAC(wireMAC))
	unix.Sendto(w.socket, slices.Concat(to, from, []byte(f[12:40]), proof.Pack(noChecksum), f.payload()), 0, &unix.SockaddrLinklayer{Ifindex: w.ports[f.receiver()]})
}

func (w *wire) ageMs(p int) int64 { return int64(record.Now()) - w.hosts[p].startedAt.Load() }

// cross queues a frame at each backhaul on its way, and says how long it takes, unless one of them is full.
func (w *wire) cross(f frame, kbit int) (ms float64, passes bool) {
	now, site, goal := record.Now(), w.SiteOf(f.sender()), w.SiteOf(f.receiver())
	at := now
	for kbit > 0 && site != goal {
		link := [2]int{site, site + cmp.Compare(goal, site)}
		if w.freeAt[link] > at+record.BackhaulQueueMs {
			return 0, false
		}
		at = max(at, w.freeAt[link]) + float64(8*len(f))/float64(kbit)
		w.freeAt[link], site = at, link[1]
	}
	return at - now, true
}

func (w *wire) listen() {
	for dice, buffer := w.Dice(9020), make([]byte, 2000); ; {
		size, _, err := unix.Recvfrom(w.socket, buffer, 0)
		if err != nil {
			continue
		}
		f := frame(bytes.Clone(buffer[:size]))
		if weather := w.delaying.Load(); weather != nil {
			ms := float64(weather.Delay)*(0.3+0.7*dice.Float64()) + float64(weather.Jitter)*dice.Float64()
			if slices.Contains(weather.Far, f.sender()) || slices.Contains(weather.Far, f.receiver()) {
				ms += record.SatelliteMs
			}
			if waitMs, passes := w.cross(f, weather.BackhaulKbit); passes {
				time.AfterFunc(time.Duration((ms+waitMs)*1e6), func() { w.inject(f) })
			}
		}
		w.lock.Lock()
		if kept := &w.kept[f.receiver()][kit.If(w.ageMs(f.receiver()) < 200, 1, 0)]; len(*kept) < 2000 {
			*kept = append(*kept, f)
		} else if dice.IntN(10) == 0 {
			(*kept)[dice.IntN(len(*kept))] = f
		}
		w.lock.Unlock()
	}
}

// replay sends each process 100 frames a second, and 2,000 just after its start.
func (w *wire) replay() {
	for dice := w.Dice(9021); ; kit.Sleep(10) {
		w.lock.Lock()
		for _, p := range w.Running() {
			for range kit.If(w.ageMs(p) < 500, 20, 1) {
				if kept := w.kept[p][dice.IntN(2)]; len(kept) > 0 {
					f := kit.Pick(dice, kept...)
					w.inject(kit.If(dice.IntN(10) == 0, f.reversed(), f))
				}
			}
		}
		w.lock.Unlock()
	}
}

// Reflect sends node 0 copies of its peers' datagrams from an address that the roster lacks, and records all that
// comes back. It calls `stir` to make the nodes talk.
func (v *Valley) Reflect(stir func()) {
	tap, stranger := openTap(), kit.Must(net.ListenUDP("udp4", &net.UDPAddr{IP: v.Source(9090)}))
	defer unix.Close(tap)
	buffer, node := make([]byte, 2000), kit.Must(net.ResolveUDPAddr("udp4", v.UDP(0)))
	var listening sync.WaitGroup
	listening.Go(func() {
		for answer := make([]byte, 2000); ; {
			size, err := stranger.Read(answer)
			if err != nil {
				return
			}
			v.Record.Add(record.Event{Kind: record.Reflected, Value: int64(size)})
		}
	})
	for end := record.Now() + 4000; record.Now() < end; kit.Sleep(2) {
		stir()
		if size, _, err := unix.Recvfrom(tap, buffer, unix.MSG_DONTWAIT); err == nil && frame(buffer).receiver() == 0 {
			datagram := frame(buffer[:size]).payload()
			v.Record.Add(record.Event{Kind: record.Copied, Value: int64(len(datagram))})
			kit.Must(stranger.WriteToUDP(datagram, node))
		}
	}
	stranger.SetReadDeadline(time.Now().Add(time.Second))
	listening.Wait()
}
