package proof

import (
	"errors"
	"fmt"
	"slices"

	"github.com/BurntSushi/toml"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// Roster is the first roster, which is the one thing that the checker trusts, and the editions that follow from it.
type Roster struct {
	*Edition // the newest
	Editions []*Edition
	checked  verdicts
}

// Edition is the roster of one epoch.
type Edition struct {
	Network    Hex `toml:"-"`
	Epoch      uint32
	Hash       Hash     `toml:"-"`
	Nodes      []Node   `toml:"node"`
	Sensors    []Sensor `toml:"sensor"`
	Authority  *Authority
	SeatedIn   uint32   `toml:"-"`
	RestoredAt uint32   `toml:"-"`
	Closing    *Receipt `toml:"-"` // of the mark that ended the epoch
	Heads      []Head   `toml:"-"` // that a restore gave its last rounds

	voteKeys, holderKeys []bls.G2Affine
}

// Node is one member of the roster.
type Node struct {
	Key, Possession Hex
	VoteKey         Hex `toml:"vote_key"`
	UDP, HTTP       string
}

// Sensor is one gauge of the roster, or an officer.
type Sensor struct {
	Key          Hex
	Name, Status string
	Allowance    uint32
	Officer      bool
}

// Authority is who may change the roster.
type Authority struct {
	Threshold uint8
	Holders   []struct{ Key, Possession Hex } `toml:"holder"`
}

func (a *Authority) digest() Hash {
	var keys []byte
	for _, holder := range a.Holders {
		keys = append(keys, holder.Key...)
	}
	return digest(a.Threshold, keys)
}

// ParseRoster derives the network, and follows the file's changes.
func ParseRoster(text string) (*Roster, error) {
	var file struct {
		Edition
		Name     string
		Salt     Hex
		Protocol uint16
		Lanes    uint8
		PaceMs   uint32   `toml:"pace_ms"`
		Changes  []change `toml:"change"`
	}
	if _, err := toml.Decode(text, &file); err != nil {
		return nil, err
	}
	first := &file.Edition
	if first.Epoch != 1 {
		return nil, fmt.Errorf("the epoch is %d, and must be 1", first.Epoch)
	}
	identity := Pack(tag("tidewatch/1/network"), tag(file.Name), file.Lanes, file.PaceMs, uint32(len(first.Nodes)), uint32(len(first.Sensors)))
	for _, node := range first.Nodes {
		identity = append(append(identity, node.Key...), node.VoteKey...)
	}
	for _, sensor := range first.Sensors {
		identity = append(identity, sensor.Key...)
	}
	if file.Salt != nil {
		if first.Authority == nil {
			return nil, errors.New("a roster with a salt needs an authority")
		}
		identity = Pack(tag("tidewatch/2/network"), digest(identity), file.Salt, max(file.Protocol, 1), first.Authority.digest())
		for _, sensor := range first.Sensors {
			flags := Pack(sensor.Status != "revoked")[0] | Pack(sensor.Officer)[0]<<1
			identity = append(identity, Pack(flags, sensor.Allowance)...)
		}
	}
	first.Hash, first.SeatedIn = digest(identity), 1
	first.Network = Pack(first.Hash)
	r, err := &Roster{Edition: first, Editions: []*Edition{first}}, first.readKeys()
	for i := 0; err == nil && i < len(file.Changes); i++ {
		err = r.follow(file.Changes[i])
	}
	return r, err
}

// readKeys refuses keys with which one signer could stand for several.
func (d *Edition) readKeys() (err error) {
	add := func(keys *[]bls.G2Affine, bytes, possession Hex) {
		var key bls.G2Affine
		_, malformed := key.SetBytes(bytes)
		if malformed != nil || key.IsInfinity() || slices.Contains(*keys, key) || !signedBy(key, bytes, possession, possessionSuite) {
			err = errors.Join(err, fmt.Errorf("the key %.8x is unsound", []byte(bytes)))
		}
		*keys = append(*keys, key)
	}
	for _, node := range d.Nodes {
		add(&d.voteKeys, node.VoteKey, node.Possession)
	}
	if d.Authority != nil {
		for _, holder := range d.Authority.Holders {
			add(&d.holderKeys, holder.Key, holder.Possession)
		}
	}
	return err
}

// OfRound is the edition that seals a round.
func (r *Roster) OfRound(round int64) *Edition { return r.Editions[min(epochOf(round), r.Epoch)-1] }

// OfIndex is the edition whose sensors may write at an index.
func (r *Roster) OfIndex(index int64) *Edition {
	return r.Editions[slices.IndexFunc(r.Editions, func(d *Edition) bool { return d.Closing == nil || index <= d.Closing.Index })]
}

func epochOf(round int64) uint32 { return uint32(max(0, round-1)>>40) + 1 }

func (d *Edition) quorum() int { return (len(d.Nodes)+(len(d.Nodes)-1)/3)/2 + 1 }
