// Package proof signs entries and verifies what nodes answer. It is written from docs/formats.md alone.
package proof

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/BurntSushi/toml"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// Bytes are hex in JSON and TOML. They are held in a string, so that they can be compared and be keys.
type Bytes string

func (b Bytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, []byte(b)), nil }

func (b *Bytes) UnmarshalText(text []byte) error {
	raw, err := hex.AppendDecode(nil, text)
	*b = Bytes(raw)
	return err
}

// Roster is the one thing that the checker trusts.
type Roster struct {
	Name    string
	Epoch   uint32
	Lanes   uint8
	PaceMs  uint32                `toml:"pace_ms"`
	Nodes   []Node                `toml:"node"`
	Sensors []struct{ Key Bytes } `toml:"sensor"`

	Network  Bytes `toml:"-"`
	voteKeys []bls.G2Affine
}

// Node is one member of the roster.
type Node struct {
	Key, Possession Bytes
	VoteKey         Bytes `toml:"vote_key"`
	UDP, HTTP       string
}

var little = binary.LittleEndian

// ParseRoster derives the network, and refuses keys with which one node could stand for several.
func ParseRoster(text string) (*Roster, error) {
	r := new(Roster)
	if _, err := toml.Decode(text, r); err != nil {
		return nil, err
	}
	if r.Epoch != 1 {
		return nil, fmt.Errorf("the epoch is %d, and must be 1", r.Epoch)
	}
	identity := bytes.NewBuffer(slices.Concat(tag("tidewatch/1/network"), tag(r.Name), []byte{r.Lanes}))
	for _, count := range []int{int(r.PaceMs), len(r.Nodes), len(r.Sensors)} {
		identity.Write(little.AppendUint32(nil, uint32(count)))
	}
	for id, node := range r.Nodes {
		var key bls.G2Affine
		_, err := key.SetBytes([]byte(node.VoteKey))
		if err != nil || key.IsInfinity() || slices.Contains(r.voteKeys, key) ||
			!signedBy(key, []byte(node.VoteKey), node.Possession, possessionSuite) {
			return nil, fmt.Errorf("the vote key of node %d is unsound", id)
		}
		r.voteKeys = append(r.voteKeys, key)
		identity.WriteString(string(node.Key + node.VoteKey))
	}
	for _, sensor := range r.Sensors {
		identity.WriteString(string(sensor.Key))
	}
	r.Network = hash(Bytes(identity.String()))
	return r, nil
}

// Faults is how many nodes may lie.
func (r *Roster) Faults() int { return (len(r.Nodes) - 1) / 3 }

// Quorum is how many nodes must sign a seal.
func (r *Roster) Quorum() int { return (len(r.Nodes)+r.Faults())/2 + 1 }

func tag(text string) []byte { return append([]byte{byte(len(text))}, text...) }

func hash(b Bytes) Bytes {
	sum := sha256.Sum256([]byte(b))
	return Bytes(sum[:])
}
