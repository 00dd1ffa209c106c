package main

// With -wire, an attacker on the bridge copies the nodes' datagrams without understanding them. It delays and
// reorders them when the weather says so, and all the time it replays old ones, also back to their senders.
// The plans with jitter and far nodes use its delays alone.

import (
	"bytes"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const wireMAC = "02:00:00:00:ff:ff" // marks the attacker's frames

var (
	wired     bool
	slow      atomic.Pointer[Weather] // the weather, if it delays datagrams
	startedAt []atomic.Int64          // of each process
)

// openTap gives a socket that gets a copy of each datagram between nodes.
func openTap() int {
	socket := must(syscall.Socket(syscall.AF_PACKET, syscall.SOCK_RAW, 0x0300))
	must(0, syscall.SetsockoptInt(socket, syscall.SOL_PACKET, 23, 1)) // PACKET_IGNORE_OUTGOING
	must(0, syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_RCVBUF, 8<<20))
	must(0, syscall.AttachLsf(socket, []syscall.SockFilter{ // UDP to port 7700
		{Code: 0x30, K: 23}, {Code: 0x15, Jf: 3, K: 17}, {Code: 0x28, K: 36}, {Code: 0x15, Jf: 1, K: 7700}, {Code: 6, K: 2000}, {Code: 6}}))
	return socket
}

func tapWire() {
	socket := openTap()
	ports := make([]int, 2*n)
	for p := range ports {
		ports[p] = must(net.InterfaceByName(fmt.Sprint("v", p))).Index
	}
	inject := func(frame []byte) {
		p := process(frame[30:34])
		frame = pack(must(net.ParseMAC(mac(p))), must(net.ParseMAC(wireMAC)), frame[12:40], uint16(0), frame[42:]) // with no UDP checksum
		syscall.Sendto(socket, frame, 0, &syscall.SockaddrLinklayer{Ifindex: ports[p]})
	}
	var lock sync.Mutex
	kept := make([][2][][]byte, 2*n) // for each receiver: any frames, and those that came just after one of its starts
	go func() {
		for r, buffer := random(9020), make([]byte, 2000); ; {
			size, _, err := syscall.Recvfrom(socket, buffer, 0)
			if err != nil {
				continue
			}
			frame := bytes.Clone(buffer[:size])
			if w := slow.Load(); w != nil {
				ms := float64(w.Delay)*(0.3+0.7*r.Float64()) + float64(w.Jitter)*r.Float64()
				if has(w.Far, process(frame[26:30])) || has(w.Far, process(frame[30:34])) {
					ms += satelliteMs
				}
				time.AfterFunc(time.Duration(ms*1e6), func() { inject(frame) })
			}
			lock.Lock()
			p := process(frame[30:34])
			if store := &kept[p][map[bool]int{true: 1}[int64(now())-startedAt[p].Load() < 200]]; len(*store) < 2000 {
				*store = append(*store, frame)
			} else if r.IntN(10) == 0 {
				(*store)[r.IntN(len(*store))] = frame
			}
			lock.Unlock()
		}
	}()
	for r := random(9021); wired; sleep(10) { // 100 a second for each process, and 2,000 just after its start
		lock.Lock()
		for _, p := range alive() {
			for range map[bool]int{false: 1, true: 20}[int64(now())-startedAt[p].Load() < 500] {
				if store := kept[p][r.IntN(2)]; len(store) > 0 {
					frame := pick(r, store...)
					if r.IntN(10) == 0 {
						frame = pack(frame[:26], frame[30:34], frame[26:30], frame[34:])
					}
					inject(frame)
				}
			}
		}
		lock.Unlock()
	}
}
