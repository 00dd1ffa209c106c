package main

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"tidewatch/audit/proof"
)

// frame is one part of Tidewatch's answer to a batch, as in docs/api.md.
type frame struct {
	saved []savedAt
	seal  proof.Seal
	proof []byte
}

// savedAt has a reading's place in the request, and its index in the log.
type savedAt struct{ place, index int64 }

// cursor gives zeros once its bytes have run out.
type cursor []byte

func (c *cursor) take(count int64) []byte {
	taken := (*c)[:min(count, int64(len(*c)))]
	*c = (*c)[len(taken):]
	return taken
}

func (c *cursor) number(bytes int64) int64 {
	var word [8]byte
	copy(word[:], c.take(bytes))
	return int64(binary.LittleEndian.Uint64(word[:]))
}

// parseFrames also counts the readings that they call saved. No sensor here signs two for one number.
func parseFrames(body cursor) (frames []frame, saved int) {
	for len(body) > 0 {
		c, f := cursor(body.take(body.number(4))), frame{}
		for range 3 {
			c.take(4 * c.number(1))
		}
		for range c.number(4) {
			if place := c.number(2); c.number(1) == 0 {
				f.saved = append(f.saved, savedAt{place, c.number(8)})
			} else {
				c.take(1)
			}
		}
		if c.number(1) == 1 {
			head := proof.Head{Round: c.number(8), Size: c.number(8), Root: c.take(32)}
			f.seal = proof.Seal{Head: head, Signers: c.take(c.number(2)), Signature: c.take(48)}
			f.proof = c.take(32 * c.number(4))
			frames, saved = append(frames, f), saved+len(f.saved)
		}
	}
	return frames, saved
}

func verifyFrames(roster *proof.Roster, a answer) error {
	frames, _ := parseFrames(a.body)
	proved := make([]bool, len(a.readings)/readingBytes)
	for _, f := range frames {
		slices.SortFunc(f.saved, func(a, b savedAt) int { return cmp.Compare(a.index, b.index) })
		rest := cursor(f.proof)
		var subtree func(start, end int64) tlog.Hash
		subtree = func(start, end int64) (hash tlog.Hash) {
			if len(f.saved) == 0 || f.saved[0].index >= end {
				copy(hash[:], rest.take(32))
				return hash
			}
			if end-start == 1 {
				place := f.saved[0].place
				f.saved, proved[place] = f.saved[1:], true
				return tlog.RecordHash(a.readings[place*readingBytes:][:readingBytes])
			}
			middle := start + 1<<(bits.Len64(uint64(end-start-1))-1)
			return tlog.NodeHash(subtree(start, middle), subtree(middle, end))
		}
		if root := subtree(0, f.seal.Head.Size); !slices.Equal(root[:], f.seal.Head.Root) || !roster.Certifies(&f.seal) {
			return errors.New("a false frame")
		}
	}
	if slices.Contains(proved, false) {
		return errors.New("a reading has no proof")
	}
	return nil
}
