package main

// docs/formats.md, on third-party libraries: gnark-crypto (BLS), ed25519consensus (ZIP-215), x/mod's tlog (RFC 6962).

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
	"sync"

	"github.com/BurntSushi/toml"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/hdevalence/ed25519consensus"
	"golang.org/x/mod/sumdb/tlog"
)

type Hex []byte

func (h Hex) MarshalText() ([]byte, error)        { return hex.AppendEncode(nil, h), nil }
func (h *Hex) UnmarshalText(t []byte) (err error) { *h, err = hex.AppendDecode(nil, t); return }

type Seal struct {
	Head struct {
		Round, Size int64
		Root        Hex
	}
	Signers, Signature Hex
}
type Outcome struct { // also a receipt, less its seal
	State, Reason string   `json:",omitempty"`
	Message       string   `json:",omitempty"`
	Retry         bool     `json:",omitempty"`
	Entry         Hex      `json:",omitempty"`
	Index         int64    `json:",omitempty"`
	Path          []Hex    `json:",omitempty"`
	Logged        *Outcome `json:",omitempty"`
}
type Protocol struct {
	Authors, Terms, Banned []int
	JournalLost            bool `json:"journal_lost"`
}
type Answer struct { // every kind of answer in one
	Outcome
	Outcomes       []Outcome `json:",omitempty"`
	From, To       int64     `json:",omitempty"`
	Entries, Proof []Hex     `json:",omitempty"`
	Seal           *Seal     `json:",omitempty"`
	Signature      Hex       `json:",omitempty"`
	Condition      string    `json:",omitempty"`
	Summary, Error string    `json:",omitempty"`
	Protocol       *Protocol `json:",omitempty"`
	Last           uint64    `json:",omitempty"`
	Voted          uint64    `json:",omitempty"`
	Receipt        *Answer   `json:",omitempty"`
	Next           *int64    `json:",omitempty"`
	Size           int64     `json:",omitempty"`
	Readings       []struct {
		Index   int64
		Reading struct {
			Number, Time_ms uint64
			Measurements    []struct{ Value int32 }
		}
	} `json:",omitempty"`
}

var roster struct {
	Name                  string
	Epoch, Lanes, Pace_ms uint32
	Node, Sensor          []struct{ Key, Vote_key, Possession Hex }
	network               []byte
	votes                 []bls.G2Affine
}

func tag(s string) []byte { return append([]byte{byte(len(s))}, s...) }

func pack(parts ...any) (out []byte) {
	for _, part := range parts {
		out = must(binary.Append(out, binary.LittleEndian, part))
	}
	return
}

func loadRoster(path string) {
	must(toml.DecodeFile(path, &roster))
	text := pack(tag("tidewatch/1/network"), tag(roster.Name), uint8(roster.Lanes), roster.Pace_ms, uint32(len(roster.Node)), uint32(len(roster.Sensor)))
	for _, node := range roster.Node {
		var key bls.G2Affine
		if must(key.SetBytes(node.Vote_key)); key.IsInfinity() || !blsHolds(key, "POP", node.Vote_key, node.Possession) {
			panic("a node has no proof of possession")
		}
		roster.votes, text = append(roster.votes, key), pack(text, node.Key, node.Vote_key)
	}
	for _, sensor := range roster.Sensor {
		text = append(text, sensor.Key...)
	}
	sum := sha256.Sum256(text)
	roster.network = sum[:]
}

func blsHolds(key bls.G2Affine, use string, message, signature []byte) bool {
	var point bls.G1Affine
	if _, err := point.SetBytes(signature); err != nil || len(signature) != 48 || point.IsInfinity() { // checks the subgroup
		return false
	}
	_, _, _, generator := bls.Generators()
	hashed := must(bls.HashToG1(message, []byte("BLS_"+use+"_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")))
	return must(bls.PairingCheck([]bls.G1Affine{*point.Neg(&point), hashed}, []bls.G2Affine{generator, key}))
}

var checked sync.Map

func once(key string, check func() bool) bool {
	result, known := checked.Load(key)
	if !known {
		result = check()
		checked.Store(key, result)
	}
	return result.(bool)
}

func (s *Seal) message() []byte {
	return pack(tag("tidewatch/1/seal"), roster.network, roster.Epoch, s.Head.Round, s.Head.Size, s.Head.Root)
}

func (s *Seal) holds() bool {
	return s != nil && once(fmt.Sprintf("%x %x %x", s.message(), s.Signers, s.Signature), func() bool {
		var sum bls.G2Affine
		nodes, count := len(roster.Node), 0
		for i := range 8 * len(s.Signers) {
			if s.Signers[i/8]>>(i%8)&1 == 1 {
				if count++; i >= nodes {
					return false
				}
				sum.Add(&sum, &roster.votes[i])
			}
		}
		return len(s.Signers) == (nodes+7)/8 && len(s.Head.Root) == 32 && 2*count > nodes+(nodes-1)/3 && blsHolds(sum, "SIG", s.message(), s.Signature)
	})
}

// parse gives an entry's sensor, the numbers that it covers, and its payload, which is empty if it is malformed.
func parse(e Hex) (sensor int, from, to uint64, payload string) {
	if len(e) < 21+64 {
		return
	}
	sensor, from, to = int(binary.LittleEndian.Uint32(e[1:])), binary.LittleEndian.Uint64(e[5:]), binary.LittleEndian.Uint64(e[13:])
	if e[0] == 1 {
		to = from
	}
	if (e[0] == 1 && e[21] >= 1 && e[21] <= 16 && len(e) == 86+6*int(e[21]) || e[0] == 2 && len(e) == 85) && from >= 1 && from <= to && to-from < 1<<20 && to < 1<<63 {
		payload = string(e[:len(e)-64])
	}
	return
}

func isMark(e Hex) bool { return len(e) >= 135 && e[0] == 4 && len(e) == 22+int(e[21]) }

func signed(e Hex) bool {
	return once(string(e), func() bool {
		sensor, _, _, payload := parse(e)
		return payload != "" && sensor < len(roster.Sensor) && ed25519consensus.Verify([]byte(roster.Sensor[sensor].Key), pack(tag("tidewatch/1/entry"), roster.network, []byte(payload)), e[len(payload):])
	})
}

func hash(h Hex) (out tlog.Hash) { copy(out[:], h); return }

func hashes(list []Hex) (out []tlog.Hash) {
	for _, h := range list {
		out = append(out, hash(h))
	}
	return
}

func (o *Outcome) holds(s *Seal) bool {
	return s.holds() && (isMark(o.Entry) || signed(o.Entry)) && tlog.CheckRecord(hashes(o.Path), s.Head.Size, hash(s.Head.Root), o.Index, tlog.RecordHash(o.Entry)) == nil
}

// pageHolds is section 4's walk. No library has this proof, so the judge also checks pages against tlog's own tree.
func (a *Answer) pageHolds() bool {
	proof, end, used := hashes(a.Proof), a.From+int64(len(a.Entries)), 0
	next := func() tlog.Hash { used++; return append(proof, tlog.Hash{})[min(used-1, len(proof))] }
	var walk func(low, high int64) tlog.Hash
	walk = func(low, high int64) tlog.Hash {
		if high-low == 1 {
			return tlog.RecordHash(a.Entries[low-a.From])
		}
		middle := low + 1<<(bits.Len64(uint64(high-low-1))-1)
		if end <= middle {
			return tlog.NodeHash(walk(low, middle), next())
		} else if a.From >= middle {
			right := walk(middle, high)
			return tlog.NodeHash(next(), right)
		}
		return tlog.NodeHash(walk(low, middle), walk(middle, high))
	}
	return a.Seal.holds() && (end == a.From || end <= a.Seal.Head.Size && walk(0, a.Seal.Head.Size) == hash(a.Seal.Head.Root) && used == len(proof))
}
