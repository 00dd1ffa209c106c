package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// Not every kernel has netem, so packets wait in netfilter's queues. Each stays in the kernel, in order, and this
// program only says when it may go on. A packet's mark chooses its queue, and a packet without one does not wait.
const (
	delayQueues     = 16
	delayTick       = 500 * time.Microsecond
	queuePacketsMax = 1 << 20
)

var packetDelay atomic.Int64

// startDelayQueues serves the queues until the program ends.
func startDelayQueues() error {
	for number := 1; number <= delayQueues; number++ {
		queue, err := openQueue(uint16(number))
		if err != nil {
			return err
		}
		go func() { log.Fatal("delaying packets: ", holdPackets(queue)) }()
	}
	return nil
}

// queueMarkedPackets adds the rules that follow `setNetwork`'s own, in the filter table of iptables.
func queueMarkedPackets() error {
	rules := "*filter\n"
	for number := 1; number <= delayQueues; number++ {
		rules += fmt.Sprintf("-A INPUT -m mark --mark %[1]d -j NFQUEUE --queue-num %[1]d\n", number)
	}
	_, err := command(rules+"COMMIT\n", "iptables-restore")
	return err
}

func holdPackets(queue *packetQueue) error {
	type batch struct {
		lastID uint32
		due    time.Time
	}
	// This thread also does the kernel's work of receiving, so on a full machine it must come before the nodes.
	// Only root may ask for that. The probes show what delay there really was.
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -20)
	var held []batch
	for {
		delay := time.Duration(packetDelay.Load())
		if delay == 0 && len(held) == 0 {
			time.Sleep(50 * time.Millisecond)
		}
		lastID, arrived, err := queue.newest()
		if err != nil {
			return err
		}
		if arrived {
			held = append(held, batch{lastID, time.Now().Add(delay - delayTick)})
		}
		for len(held) > 0 && time.Until(held[0].due) <= 0 {
			if err := queue.acceptUpTo(held[0].lastID); err != nil {
				return err
			}
			held = held[1:]
		}
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(delayTick))), nil) // Waking early does no harm.
	}
}

// packetQueue speaks nfnetlink_queue. The libraries for it decode every packet's notice, which is too slow here.
type packetQueue struct {
	number uint16
	socket int
	notice [512]byte
}

// From linux/netfilter/nfnetlink_queue.h.
const (
	messagePacket, messageConfig, messageVerdictBatch = 0, 2, 3
	configCommand, configParameters, configLength     = 1, 2, 3
	commandBind, copyMetadata                         = 1, 1
	attributeVerdict, verdictAccept                   = 2, 1
	// A notice starts with two headers and then the attribute that has the packet's id.
	packetIDOffset = unix.NLMSG_HDRLEN + 4 + unix.NLA_HDRLEN
)

func openQueue(number uint16) (*packetQueue, error) {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_NETFILTER)
	if err != nil {
		return nil, err
	}
	// Only root may pass the system's limit. If the buffer overflows, `newest` fails rather than lose packets.
	const bufferBytes = 256 << 20
	if unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, bufferBytes) != nil {
		err = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUF, bufferBytes)
	}
	queue := &packetQueue{number: number, socket: socket}
	return queue, errors.Join(err, queue.send(messageConfig,
		netlink.Attribute{Type: configCommand, Data: []byte{commandBind, 0, 0, unix.AF_INET}},
		netlink.Attribute{Type: configParameters, Data: []byte{0, 0, 0, 0, copyMetadata}},
		netlink.Attribute{Type: configLength, Data: binary.BigEndian.AppendUint32(nil, queuePacketsMax)}))
}

// newest gives the id of the last packet that has arrived since it was last called, if any has.
func (q *packetQueue) newest() (id uint32, arrived bool, err error) {
	for {
		size, _, err := unix.Recvfrom(q.socket, q.notice[:], unix.MSG_DONTWAIT)
		if err == unix.EAGAIN {
			return id, arrived, nil
		} else if err != nil {
			return 0, false, err
		}
		switch kind := binary.NativeEndian.Uint16(q.notice[4:]); {
		case kind == unix.NFNL_SUBSYS_QUEUE<<8|messagePacket:
			id, arrived = binary.BigEndian.Uint32(q.notice[packetIDOffset:]), true
		case kind == unix.NLMSG_ERROR && unix.Errno(-binary.NativeEndian.Uint32(q.notice[unix.NLMSG_HDRLEN:])) == unix.ENOENT:
			// A verdict found no packets, because a change of rules between two trials emptied the queue.
		default:
			return 0, false, fmt.Errorf("the kernel answered %x", q.notice[:size])
		}
	}
}

func (q *packetQueue) acceptUpTo(id uint32) error {
	verdict := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, verdictAccept), id)
	return q.send(messageVerdictBatch, netlink.Attribute{Type: attributeVerdict, Data: verdict})
}

func (q *packetQueue) send(kind netlink.HeaderType, attributes ...netlink.Attribute) error {
	encoded, err := netlink.MarshalAttributes(attributes)
	if err != nil {
		return err
	}
	body := append(binary.BigEndian.AppendUint16([]byte{unix.AF_UNSPEC, unix.NFNETLINK_V0}, q.number), encoded...)
	header := netlink.Header{Length: uint32(unix.NLMSG_HDRLEN + len(body)), Type: unix.NFNL_SUBSYS_QUEUE<<8 | kind, Flags: netlink.Request}
	message, err := netlink.Message{Header: header, Data: body}.MarshalBinary()
	return errors.Join(err, unix.Sendto(q.socket, message, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}))
}
