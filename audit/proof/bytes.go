// Package proof signs entries and verifies what nodes answer. It is written from docs/formats.md
// alone, on libraries that the node does not use: gnark-crypto for BLS, ed25519consensus for ZIP-215, and tlog for RFC 6962.
package proof

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"sync"
)

// Hex is bytes that are hex in JSON and TOML.
type Hex []byte

func (h Hex) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h *Hex) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

func (h Hex) hasBit(bit int) bool { return bit/8 < len(h) && h[bit/8]>>(bit%8)&1 == 1 }

var little = binary.LittleEndian

// Pack lays bytes and little-endian numbers end to end.
func Pack(parts ...any) (packed []byte) {
	for _, part := range parts {
		var err error
		if packed, err = binary.Append(packed, little, part); err != nil {
			panic(err)
		}
	}
	return packed
}

func tag(text string) []byte { return append([]byte{byte(len(text))}, text...) }

func digest(parts ...any) Hash { return sha256.Sum256(Pack(parts...)) }

// verdicts remembers signatures that were checked, so that doctored copies of a record are quick to judge.
type verdicts struct{ known sync.Map }

func (v *verdicts) of(key any, verify func() bool) bool {
	verdict, found := v.known.Load(key)
	if !found {
		verdict, _ = v.known.LoadOrStore(key, sync.OnceValue(verify))
	}
	return verdict.(func() bool)()
}
