package proof

import "math/bits"

// Ties says whether a range proof ties the entries, from index `start`, to the head.
func Ties(head Head, start uint64, entries []Entry, path []Bytes) bool {
	end := start + uint64(len(entries))
	if start >= end || end > head.Size {
		return false
	}
	hashes := hashes{left: path}
	var walk func(low, high uint64) Bytes
	walk = func(low, high uint64) Bytes {
		if high-low == 1 {
			return leaf(entries[low-start])
		}
		middle := split(low, high)
		switch {
		case end <= middle:
			left := walk(low, middle)
			return inner(left, hashes.next())
		case start >= middle:
			right := walk(middle, high)
			return inner(hashes.next(), right)
		}
		left := walk(low, middle)
		return inner(left, walk(middle, high))
	}
	return walk(0, head.Size) == head.Root && !hashes.short && len(hashes.left) == 0
}

// Tree holds the hash of every complete subtree of a log, by height.
type Tree [][]Bytes

// NewTree hashes a whole log.
func NewTree(log []Entry) Tree {
	level := make([]Bytes, len(log))
	for i, entry := range log {
		level[i] = leaf(entry)
	}
	tree := Tree{level}
	for len(level) > 1 {
		above := make([]Bytes, len(level)/2)
		for i := range above {
			above[i] = inner(level[2*i], level[2*i+1])
		}
		tree, level = append(tree, above), above
	}
	return tree
}

// Root is the root of the log's first `size` entries.
func (t Tree) Root(size uint64) Bytes {
	if size == 0 {
		return hash("")
	}
	return t.subtree(0, size)
}

// Consistency is the proof of RFC 6962, section 2.1.2, for 0 < from <= to.
func (t Tree) Consistency(from, to uint64) []Bytes {
	var walk func(low, high uint64) []Bytes
	walk = func(low, high uint64) []Bytes {
		switch {
		case from == high && low == 0:
			return nil
		case from == high:
			return []Bytes{t.subtree(low, high)}
		}
		middle := split(low, high)
		if from <= middle {
			return append(walk(low, middle), t.subtree(middle, high))
		}
		return append(walk(middle, high), t.subtree(low, middle))
	}
	return walk(0, to)
}

func (t Tree) subtree(low, high uint64) Bytes {
	if width := high - low; bits.OnesCount64(width) == 1 {
		return t[bits.TrailingZeros64(width)][low/width]
	}
	middle := split(low, high)
	return inner(t.subtree(low, middle), t.subtree(middle, high))
}

// hashes hands out a proof's hashes, and remembers if one was missing or of the wrong length.
type hashes struct {
	left  []Bytes
	short bool
}

func (h *hashes) next() Bytes {
	if len(h.left) == 0 || len(h.left[0]) != 32 {
		h.short = true
		return ""
	}
	next := h.left[0]
	h.left = h.left[1:]
	return next
}

func split(low, high uint64) uint64 { return low + 1<<(bits.Len64(high-low-1)-1) }
func leaf(entry Entry) Bytes        { return hash("\x00" + entry.Bytes) }
func inner(left, right Bytes) Bytes { return hash("\x01" + left + right) }
