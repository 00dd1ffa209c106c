package proof

import (
	"crypto/ed25519"
	"slices"

	"github.com/hdevalence/ed25519consensus"
)

const (
	readingTag = 1
	gapTag     = 2
	markTag    = 4
	gapBytes   = 21
)

// Entry is a payload and its signature. Ask WellFormed before anything else of one that a node sent.
type Entry struct{ Bytes }

// Reading is the payload of one level, in millimetres.
func Reading(sensor uint32, number uint64, timeMs int64, level int32) []byte {
	const count, kind, exponent = 1, 1, 0xfd
	payload := append(header(readingTag, sensor, number, uint64(timeMs)), count, kind, exponent)
	return little.AppendUint32(payload, uint32(level))
}

// Gap is the payload that gives up the numbers from `from` to `to`.
func Gap(sensor uint32, from, to uint64) []byte { return header(gapTag, sensor, from, to) }

// Sign makes an entry of a payload.
func Sign(key ed25519.PrivateKey, network Bytes, payload []byte) Entry {
	return Entry{Bytes(payload) + Bytes(ed25519.Sign(key, entryMessage(network, Bytes(payload))))}
}

// WellFormed says whether the bytes are exactly one entry.
func (e Entry) WellFormed() bool {
	length := len(e.Bytes) - ed25519.SignatureSize
	if length < gapBytes || e.From() == 0 || e.Number() >= 1<<63 {
		return false
	}
	if e.IsMark() {
		return len(e.Bytes) == gapBytes+1+int(e.Bytes[gapBytes])
	}
	if e.IsGap() {
		return length == gapBytes && e.From() <= e.Number() && e.Number()-e.From() < 1<<20
	}
	count := int(e.Bytes[gapBytes])
	return e.Bytes[0] == readingTag && count >= 1 && count <= 16 && length == gapBytes+1+6*count
}

func (e Entry) IsMark() bool   { return e.Bytes[0] == markTag }
func (e Entry) IsGap() bool    { return e.Bytes[0] == gapTag }
func (e Entry) Sensor() uint32 { return little.Uint32([]byte(e.Bytes[1:5])) }
func (e Entry) Payload() Bytes { return e.Bytes[:len(e.Bytes)-ed25519.SignatureSize] }

// From is the first number that the entry stands for.
func (e Entry) From() uint64 { return little.Uint64([]byte(e.Bytes[5:13])) }

// Number is the last number that the entry stands for.
func (e Entry) Number() uint64 {
	if e.IsGap() {
		return little.Uint64([]byte(e.Bytes[13:21]))
	}
	return e.From()
}

// TimeMs is when a reading was signed.
func (e Entry) TimeMs() int64 { return int64(little.Uint64([]byte(e.Bytes[13:21]))) }

// Level is the value of a reading's first measurement.
func (e Entry) Level() int32 { return int32(little.Uint32([]byte(e.Bytes[24:28]))) }

// Holds says whether the entry stands for this number.
func (e Entry) Holds(number uint64) bool { return e.From() <= number && number <= e.Number() }

// Authentic says whether a sensor of the roster signed the entry, by the rules of ZIP-215.
func (r *Roster) Authentic(e Entry) bool {
	if !e.WellFormed() || int(e.Sensor()) >= len(r.Sensors) {
		return false
	}
	key, signature := r.Sensors[e.Sensor()].Key, e.Bytes[len(e.Payload()):]
	return ed25519consensus.Verify([]byte(key), entryMessage(r.Network, e.Payload()), []byte(signature))
}

func header(kind byte, sensor uint32, first, second uint64) []byte {
	return little.AppendUint64(little.AppendUint64(little.AppendUint32([]byte{kind}, sensor), first), second)
}

func entryMessage(network, payload Bytes) []byte {
	return slices.Concat(tag("tidewatch/1/entry"), []byte(network), []byte(payload))
}
