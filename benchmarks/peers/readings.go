package main

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// The load, and the layout of a reading from docs/formats.md.
const (
	sensors        = 4000
	readingEvery   = 2 * time.Second / sensors
	entryTag       = "\x11tidewatch/1/entry"
	readingBytes   = 98
	signatureBytes = ed25519.SignatureSize
)

// sign makes the sensors' first readings, in the order in which they are due. Each has two measurements.
func (v valley) sign(count int) [][]byte {
	readings := make([][]byte, count)
	for i := range readings {
		sensor, number := i%sensors, i/sensors+1
		payload := binary.LittleEndian.AppendUint32([]byte{1}, uint32(sensor))
		payload = binary.LittleEndian.AppendUint64(payload, uint64(number))
		payload = binary.LittleEndian.AppendUint64(payload, uint64((time.Duration(i) * readingEvery).Milliseconds()))
		payload = binary.LittleEndian.AppendUint32(append(payload, 2, 1, 0), uint32(i%997))
		payload = binary.LittleEndian.AppendUint32(append(payload, 2, 0), uint32(i%89))
		readings[i] = append(payload, ed25519.Sign(v.sensorKeys[sensor], signedBytes(v.network, payload))...)
	}
	return readings
}

func signedBytes(network, payload []byte) []byte {
	return slices.Concat([]byte(entryTag), network, payload)
}

// checker checks readings by Tidewatch's rule, ZIP-215, with the keys kept decompressed as it does.
type checker struct {
	network []byte
	keys    []*ed25519.ExpandedPublicKey
}

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

func newChecker(network []byte, keys []ed25519.PublicKey) (checker, error) {
	c := checker{network: network}
	for _, key := range keys {
		expanded, err := ed25519.NewExpandedPublicKey(key)
		if err != nil {
			return c, err
		}
		c.keys = append(c.keys, expanded)
	}
	return c, nil
}

func (c checker) authentic(reading []byte) bool {
	if len(reading) != readingBytes {
		return false
	}
	sensor := int(binary.LittleEndian.Uint32(reading[1:]))
	payload, signature := reading[:readingBytes-signatureBytes], reading[readingBytes-signatureBytes:]
	return sensor < len(c.keys) &&
		ed25519.VerifyExpandedWithOptions(c.keys[sensor], signedBytes(c.network, payload), signature, zip215)
}
