package proof

import "golang.org/x/mod/sumdb/tlog"

// Inclusion is a receipt, less its seal.
type Inclusion struct {
	Row   int64 `json:",omitzero"` // in a line of an export: which reading of a pack, from 1
	Entry Entry `json:"entry,omitzero"`
	Index int64 `json:"index"`
	Path  []Hex `json:"path,omitzero"`
}

// Receipt shows that an entry is saved.
type Receipt struct {
	Inclusion
	Seal *Seal `json:"seal"`
}

// Proves says whether a receipt is true.
func (r *Roster) Proves(receipt Receipt) bool {
	return r.Certifies(receipt.Seal) && r.OfIndex(receipt.Index).Admits(receipt.Entry) &&
		receipt.Seal.Head.Includes(receipt.Index, receipt.Entry, receipt.Path)
}

func (r Receipt) isLast() bool { return r.Index == r.Seal.Head.Size-1 }

// Step has one sibling on the way from a nonce to its mark.
type Step struct {
	Left  Hex `json:"left,omitzero"`
	Right Hex `json:"right,omitzero"`
}

// Freshness shows that a mark was made after a nonce was drawn.
type Freshness struct {
	Steps []Step  `json:"steps"`
	Mark  Receipt `json:"mark"`
}

// ProvesFresh says whether the proof is true, and is for this nonce.
func (r *Roster) ProvesFresh(p Freshness, nonce Hex) bool {
	node := hashes(nonce)[0]
	for _, step := range p.Steps {
		if step.Left != nil {
			node = tlog.NodeHash(hashes(step.Left)[0], node)
		} else {
			node = tlog.NodeHash(node, hashes(step.Right)[0])
		}
	}
	mark, _ := p.Mark.Entry.Mark()
	return len(p.Steps) <= 64 && mark.Nonces != Hash{} && mark.Nonces == node && r.Proves(p.Mark)
}

// StateProof shows where a sensor's entries end under a seal.
type StateProof struct {
	Sensor int `json:"sensor"`
	State  struct {
		Last         uint64 `json:"last"`
		Index        int64  `json:"index"`
		Chain        Hex    `json:"chain"`
		PayloadChain Hex    `json:"payload_chain"`
	} `json:"state"`
	Path []Hex   `json:"path"`
	Mark Receipt `json:"mark"`
}

// ProvesState says whether the proof is true.
func (r *Roster) ProvesState(p StateProof) bool {
	if p.Sensor>>stateTreeHeight != 0 || len(p.Path) > stateTreeHeight {
		return false
	}
	var path [stateTreeHeight]Hash
	copy(path[:], hashes(p.Path...))
	chains := hashes(p.State.Chain, p.State.PayloadChain)
	node := sensorState{p.State.Last, p.State.Index, chains[0], chains[1]}.leaf()
	for height, sibling := range path {
		if p.Sensor>>height&1 == 1 {
			node = stateNode(sibling, node)
		} else {
			node = stateNode(node, sibling)
		}
	}
	mark, isMark := p.Mark.Entry.Mark()
	return isMark && mark.State == node && r.Proves(p.Mark) && p.Mark.isLast()
}
