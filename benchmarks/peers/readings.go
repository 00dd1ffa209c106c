package main

import (
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// The load, and the layout of a reading from docs/formats.md.
const (
	sensors        = 4000
	usualRate      = sensors / 2
	entryTag       = "\x11tidewatch/1/entry"
	readingBytes   = 98
	signatureBytes = ed25519.SignatureSize
)

// sign makes the sensors' first readings, in the order in which they are due. Each has two measurements.
func (v valley) sign(count int) [][]byte {
	known := len(*v.signed)
	*v.signed = append(*v.signed, make([][]byte, max(0, count-known))...)
	var signers sync.WaitGroup
	for signer := range runtime.NumCPU() {
		signers.Go(func() {
			for i := known + signer; i < count; i += runtime.NumCPU() {
				(*v.signed)[i] = v.reading(i)
			}
		})
	}
	signers.Wait()
	return (*v.signed)[:count]
}

func (v valley) reading(i int) []byte {
	sensor, number := i%sensors, i/sensors+1
	payload := binary.LittleEndian.AppendUint32([]byte{1}, uint32(sensor))
	payload = binary.LittleEndian.AppendUint64(payload, uint64(number))
	payload = binary.LittleEndian.AppendUint64(payload, uint64(i*1000/usualRate))
	payload = binary.LittleEndian.AppendUint32(append(payload, 2, 1, 0), uint32(i%997))
	payload = binary.LittleEndian.AppendUint32(append(payload, 2, 0), uint32(i%89))
	return append(payload, ed25519.Sign(v.sensorKeys[sensor], signedBytes(v.network, payload))...)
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

// authentic checks several readings as one batch.
func (c checker) authentic(readings []byte) bool {
	batch := ed25519.NewBatchVerifierWithCapacity(len(readings) / readingBytes)
	for reading := range slices.Chunk(readings, readingBytes) {
		if len(reading) != readingBytes || int(binary.LittleEndian.Uint32(reading[1:])) >= len(c.keys) {
			return false
		}
		key := c.keys[binary.LittleEndian.Uint32(reading[1:])]
		message, signature := signedBytes(c.network, reading[:readingBytes-signatureBytes]), reading[readingBytes-signatureBytes:]
		if len(readings) == readingBytes {
			return ed25519.VerifyExpandedWithOptions(key, message, signature, zip215)
		}
		batch.AddExpandedWithOptions(key, message, signature, zip215)
	}
	return batch.VerifyBatchOnly(nil)
}
