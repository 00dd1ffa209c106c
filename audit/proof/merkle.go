package proof

import (
	"bytes"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"
)

// Hash is a SHA-256.
type Hash = tlog.Hash

// hashes turns one of the wrong length into zeros, which no proof has.
func hashes(list ...Hex) []Hash {
	all := make([]Hash, len(list))
	for i, h := range list {
		if len(h) == tlog.HashSize {
			all[i] = Hash(h)
		}
	}
	return all
}

// Includes says whether a path ties the entry, at its index, to the head.
func (h Head) Includes(index int64, entry Entry, path []Hex) bool {
	return tlog.CheckRecord(hashes(path...), h.Size, hashes(h.Root)[0], index, tlog.RecordHash(entry)) == nil
}

// IncludesRange says whether a page's proof ties its entries to the head. No library has this kind of proof.
func (h Head) IncludesRange(start int64, entries []Entry, proof []Hex) bool {
	end, siblings, used := start+int64(len(entries)), hashes(proof...), 0
	sibling := func() (next Hash) {
		if used++; used <= len(siblings) {
			next = siblings[used-1]
		}
		return next
	}
	var walk func(low, high int64) Hash
	walk = func(low, high int64) Hash {
		if high-low == 1 {
			return tlog.RecordHash(entries[low-start])
		}
		switch middle := low + 1<<(bits.Len64(uint64(high-low-1))-1); {
		case end <= middle:
			return tlog.NodeHash(walk(low, middle), sibling())
		case start >= middle:
			right := walk(middle, high)
			return tlog.NodeHash(sibling(), right)
		default:
			return tlog.NodeHash(walk(low, middle), walk(middle, high))
		}
	}
	return start == end || start >= 0 && end <= h.Size && walk(0, h.Size) == hashes(h.Root)[0] && used == len(proof)
}

// Tree is the Merkle tree of a whole log.
type Tree []Hash

// NewTree hashes a log.
func NewTree(log []Entry) (t Tree) {
	for index, entry := range log {
		added, _ := tlog.StoredHashes(int64(index), entry, t) // Only ReadHashes could fail.
		t = append(t, added...)
	}
	return t
}

// ReadHashes is for tlog. Hashes beyond the log's end are zeros.
func (t Tree) ReadHashes(places []int64) ([]Hash, error) {
	found := make([]Hash, len(places))
	for i, at := range places {
		if at < int64(len(t)) {
			found[i] = t[at]
		}
	}
	return found, nil
}

// Root is that of the log's first so many entries.
func (t Tree) Root(size int64) Hex {
	root, _ := tlog.TreeHash(max(0, size), t)
	return root[:]
}

// Begins says whether the log begins with the one that the head stands for.
func (t Tree) Begins(head Head) bool { return bytes.Equal(t.Root(head.Size), head.Root) }

// Path is that of a receipt. It panics if the index is not below the size.
func (t Tree) Path(index, size int64) (path []Hex) {
	proof, err := tlog.ProveRecord(size, index, t)
	if err != nil {
		panic(err)
	}
	for _, hash := range proof {
		path = append(path, hash[:])
	}
	return path
}

// Extends says whether this is the consistency proof between two sizes of the log.
func (t Tree) Extends(from, to int64, proof []Hex) bool {
	return tlog.CheckTree(hashes(proof...), to, Hash(t.Root(to)), from, Hash(t.Root(from))) == nil
}
