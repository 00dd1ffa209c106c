// Package coap has as much of RFC 7252's messages as docs/coap.md uses. The audit needs them bare, with no retries and
// no matching of replies, since those are what it judges.
package coap

import (
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"
)

// Types of message.
const Confirmable, Unconfirmed, Acknowledgement = 0, 1, 2

// Options.
const ETag, Path, MaxAge, Echo = 4, 11, 14, 252

// What the first byte of an answer says.
const NoWord, Waiting, Logged, Proof, OtherProof, EndsAt = -1, 0, 1, 2, 3, 4

// Message is one datagram. A code of 2.04 is 204.
type Message struct {
	Type, Code, ID int
	Token, Payload []byte
	Options        map[int][]byte
}

// Path is that of a request, without its slash.
func (m Message) Path() string { return string(m.Options[Path]) }

// IsShort says whether a request's entries are in the short form.
func (m Message) IsShort() bool { return m.Payload[0] >= 0x80 }

// Word is the first byte of an answer, where that has a meaning.
func (m Message) Word() int {
	if len(m.Payload) > 0 && (m.Code == 204 || m.Code == 401 && m.Payload[0] == EndsAt) {
		return int(m.Payload[0])
	}
	return NoWord
}

// Encode takes options whose numbers and lengths are below 269.
func (m Message) Encode() []byte {
	raw := []byte{byte(0x40 | m.Type<<4 | len(m.Token)), byte(m.Code/100<<5 | m.Code%100), byte(m.ID >> 8), byte(m.ID)}
	raw = append(raw, m.Token...)
	previous := 0
	for _, number := range slices.Sorted(maps.Keys(m.Options)) {
		value := m.Options[number]
		if len(value) == 0 {
			continue
		}
		raw = append(raw, byte(min(number-previous, 13)<<4|min(len(value), 13)))
		for _, field := range []int{number - previous, len(value)} {
			if field >= 13 {
				raw = append(raw, byte(field-13))
			}
		}
		raw, previous = append(raw, value...), number
	}
	return append(append(raw, 0xff), m.Payload...)
}

// Decode says whether the datagram is well formed.
func Decode(raw []byte) (m Message, ok bool) {
	defer func() { ok = recover() == nil && raw[0]>>6 == 1 }()
	raw = slices.Clip(raw)
	m.Type, m.Code, m.ID = int(raw[0]>>4&3), int(raw[1]>>5)*100+int(raw[1]&31), int(binary.BigEndian.Uint16(raw[2:]))
	m.Token, m.Options = raw[4:4+raw[0]&15], map[int][]byte{}
	for rest, number := raw[4+len(m.Token):], 0; len(rest) > 0; {
		if rest[0] == 0xff {
			m.Payload = rest[1:]
			break
		}
		fields := []int{int(rest[0] >> 4), int(rest[0] & 15)}
		rest = rest[1:]
		for i, field := range fields {
			switch field {
			case 13:
				fields[i], rest = 13+int(rest[0]), rest[1:]
			case 14:
				fields[i], rest = 269+int(binary.BigEndian.Uint16(rest)), rest[2:]
			}
		}
		number += fields[0]
		m.Options[number], rest = rest[:fields[1]], rest[fields[1]:]
	}
	return m, true
}

// Trims is how many hashes a path leaves out, given the index of the earlier receipt that the request's ETag names.
func (m Message) Trims(index, size int64) int {
	if len(m.Options[ETag]) == 0 {
		return 0
	}
	var earlier [8]byte
	copy(earlier[:], m.Options[ETag])
	own := uint64(index)
	return bits.OnesCount64(own >> bits.Len64((own^binary.LittleEndian.Uint64(earlier[:]))|(own^uint64(size-1))))
}
