package proof

import (
	"bytes"
	"crypto/ed25519"
	"math"
	"strings"

	"github.com/hdevalence/ed25519consensus"
)

// An entry's first byte.
const readingKind, gapKind, orderKind, markKind, packKind, sheetKind, firstSkippedKind = 1, 2, 3, 4, 5, 6, 128

// The writers that are no sensors.
const authority, Ledger = 1 << 20, 1<<20 + 1

// Kinds of measurement.
const Level, Rain = 1, 2

// importWord is the last measurement of an import.
const importWord = "\x00\x80IMPT"

// No entry is shorter than a gap.
const gapBytes = 21 + ed25519.SignatureSize

// Entry is a leaf of the log, or bytes that claim to be one. The fields of one that is too short read as zero.
type Entry []byte

func (e Entry) MarshalText() ([]byte, error)     { return Hex(e).MarshalText() }
func (e *Entry) UnmarshalText(text []byte) error { return (*Hex)(e).UnmarshalText(text) }

// Reading is the payload of one measurement, in thousandths.
func Reading(sensor int, number uint64, timeMs int64, kind byte, value int32) []byte {
	const count, exponent = 1, 0xfd
	return Pack(byte(readingKind), uint32(sensor), number, timeMs, []byte{count, kind, exponent}, value)
}

// Import marks the payload of one measurement as an old record.
func Import(reading []byte) []byte {
	return Pack(reading[:21], byte(2), reading[22:], []byte(importWord))
}

// Gap is the payload that gives up some numbers.
func Gap(sensor int, first, last uint64) []byte {
	return Pack(byte(gapKind), uint32(sensor), first, last)
}

// Message is what a sensor signs.
func Message(network, payload []byte) []byte { return Pack(tag("tidewatch/1/entry"), network, payload) }

// Sign makes an entry of a payload.
func Sign(key ed25519.PrivateKey, network, payload []byte) Entry {
	return Pack(payload, ed25519.Sign(key, Message(network, payload)))
}

func (e Entry) at(offset int) []byte {
	if len(e) < gapBytes {
		return make([]byte, 8)
	}
	return e[offset:]
}

func (e Entry) IsReading() bool        { return e.at(0)[0] == readingKind }
func (e Entry) IsGap() bool            { return e.at(0)[0] == gapKind }
func (e Entry) IsPack() bool           { return e.at(0)[0] == packKind }
func (e Entry) IsSheet() bool          { return e.at(0)[0] == sheetKind }
func (e Entry) IsOfSensor() bool       { return e.IsReading() || e.IsGap() || e.IsPack() || e.IsSheet() }
func (e Entry) Equal(other Entry) bool { return bytes.Equal(e, other) }
func (e Entry) Sensor() int            { return int(little.Uint32(e.at(1))) }

// First is the first number that the entry stands for.
func (e Entry) First() uint64 { return little.Uint64(e.at(5)) }

// Last is the last number that the entry stands for.
func (e Entry) Last() uint64 {
	if e.IsGap() {
		return little.Uint64(e.at(13))
	}
	if e.IsPack() {
		return e.First() + uint64(e[22]) - 1
	}
	return e.First()
}

// Key is the number whose holder settles the entry: a gap's last, or else its first.
func (e Entry) Key() uint64 {
	if e.IsGap() {
		return e.Last()
	}
	return e.First()
}

// TimeMs is when a reading was taken, by its sensor's clock.
func (e Entry) TimeMs() int64 { return int64(little.Uint64(e.at(13))) }

// IsImport says whether a reading ends in its sensor's word that it is an old record.
func (e Entry) IsImport() bool { return strings.HasSuffix(e.Payload(), importWord) }

// Measurements is how many a reading has, without an import's word.
func (e Entry) Measurements() int {
	if e.IsImport() {
		return int(e.at(21)[0]) - 1
	}
	return int(e.at(21)[0])
}

// Value is that of a reading's first measurement.
func (e Entry) Value() int32 { return int32(little.Uint32(e.at(24))) }

// Millionths is that value in millionths of its unit.
func (e Entry) Millionths() int64 {
	return int64(e.Value()) * int64(math.Pow10(6+int(int8(e.at(23)[0]))))
}

// Payload is a sensor's entry without its signature. It is a string, so that it can be a key.
func (e Entry) Payload() string { return string(e[:max(0, len(e)-ed25519.SignatureSize)]) }

// WellFormed says whether the bytes are exactly one entry.
func (e Entry) WellFormed() bool {
	if e.First() == 0 || e.Last() >= 1<<63 {
		return false
	}
	count := int(e[21])
	hasBody := func(shortest int) bool { return shortest <= count && count <= 160 && len(e) == 22+count }
	switch kind := e[0]; kind {
	case readingKind:
		return 1 <= count && count <= 16 && len(e) == gapBytes+1+6*count
	case gapKind:
		return len(e) == gapBytes && e.First() <= e.Last() && e.Last()-e.First() < 1<<20
	case packKind:
		return e.First() < e.Last() && hasBody(65) && len(e.Rows()) == int(e[22]) && string(Packed(e.Rows())) == e.Payload()
	case sheetKind:
		return hasBody(69)
	case orderKind:
		return e.Sensor() == authority && e.TimeMs() == 0 && hasBody(63)
	case markKind:
		return e.Sensor() == Ledger && hasBody(113)
	default:
		return kind >= firstSkippedKind && e.Sensor() == Ledger && hasBody(63)
	}
}

// IsOrder says whether the entry is an order of the authority, which may yet be false.
func (e Entry) IsOrder() bool { return e.at(0)[0] == orderKind && e.WellFormed() }

var checkedEntries verdicts

// Authentic says whether an active sensor of the edition signed the entry, by the rules of ZIP-215.
func (d *Edition) Authentic(e Entry) bool {
	if !e.IsOfSensor() || !e.WellFormed() || !d.Knows(e.Sensor()) || d.Sensors[e.Sensor()].Officer != e.IsSheet() {
		return false
	}
	return checkedEntries.of([...]any{d, string(e)}, func() bool {
		cut := len(e) - ed25519.SignatureSize
		return ed25519consensus.Verify([]byte(d.Sensors[e.Sensor()].Key), Message(d.Network, e[:cut]), e[cut:])
	})
}

// Knows says whether the edition has the sensor, and has not revoked it.
func (d *Edition) Knows(sensor int) bool {
	return sensor < len(d.Sensors) && d.Sensors[sensor].Status != "revoked"
}

// Admits says whether the entry may be in a log. A seal alone vouches for those that are no sensor's.
func (d *Edition) Admits(e Entry) bool { return d.Authentic(e) || !e.IsOfSensor() && e.WellFormed() }
