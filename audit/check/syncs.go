package check

import (
	"encoding/binary"
	"slices"

	"tidewatch/audit/record"
)

// fingerprint is eight bytes of a signature or a root. They are sought anywhere in what a disk synced, so the check
// knows nothing of the files' formats.
type fingerprint uint64

// fingerprints gives two, as a file's own framing may split one.
func fingerprints(bytes []byte) (fingerprint, fingerprint) {
	end := bytes[len(bytes)-32:]
	return fingerprint(binary.LittleEndian.Uint64(end)), fingerprint(binary.LittleEndian.Uint64(end[16:]))
}

// contents has the first sync of each fingerprint on one disk, from when it was last emptied.
type contents map[fingerprint]*event

func (c contents) firstSync(bytes []byte) *event {
	one, other := fingerprints(bytes)
	if c[one] == nil || c[other] != nil && c[other].At < c[one].At {
		return c[other]
	}
	return c[one]
}

func (c contents) syncedAt(bytes []byte) float64 {
	if sync := c.firstSync(bytes); sync != nil {
		return sync.At
	}
	return never
}

// checkSyncs holds the votes that a record shows against the syncs that volatile disks saw.
// Marks are left out, since a node derives them again from what it has synced.
func (j *judge) checkSyncs() {
	if !j.Volatile {
		return
	}
	var firsts []*event // the first answer to show each seal
	isShown, sought := map[string]bool{}, map[fingerprint]bool{}
	seek := func(bytes []byte) {
		one, other := fingerprints(bytes)
		sought[one], sought[other] = true, true
	}
	for _, e := range j.events {
		if a := e.Answer; a != nil && a.Seal != nil && a.Seal.Head.Size <= j.size() && !isShown[string(a.Seal.Signature)] {
			firsts, isShown[string(a.Seal.Signature)] = append(firsts, e), true
			seek(a.Seal.Head.Root)
		}
	}
	for _, entry := range j.log {
		if entry.IsOfSensor() {
			seek(entry)
		}
	}
	disks := make([][]contents, j.Size)
	inParallel(j.Nodes(), func(node int) {
		disks[node] = j.readDisks(node, sought)
		j.checkSealVotes(node, disks[node], firsts)
	})
	j.checkRestores(disks, firsts)
	j.checkEchoVotes(disks, firsts)
}

// readDisks gives the contents of each disk that a node had in turn.
func (j *judge) readDisks(node int, sought map[fingerprint]bool) []contents {
	const filterSize = 1 << 23
	filter := make([]bool, filterSize) // Most offsets hold nothing, and the map is too slow to ask for each.
	for print := range sought {
		filter[print%filterSize] = true
	}
	disks := []contents{{}}
	for _, e := range j.all(record.Spoil, record.Synced) {
		if e.Process != node {
			continue
		}
		if e.Kind == record.Spoil && e.Text == string(record.Empty) {
			disks = append(disks, contents{})
		}
		disk := disks[len(disks)-1]
		for bytes := e.Bytes; len(bytes) >= 8; bytes = bytes[1:] {
			if print := fingerprint(binary.LittleEndian.Uint64(bytes)); filter[print%filterSize] && sought[print] && disk[print] == nil {
				disk[print] = e
			}
		}
	}
	return disks
}

// bySize gives, for each size of the log, the latest time that any sensor's entry up to there has.
func (j *judge) bySize(timeOf func(entry []byte) float64) []float64 {
	times := make([]float64, len(j.log)+1)
	for index, entry := range j.log {
		if times[index+1] = times[index]; entry.IsOfSensor() {
			times[index+1] = max(times[index], timeOf(entry))
		}
	}
	return times
}

// checkSealVotes wants a seal's root, and every entry under it, synced on a signer's disk before any client saw the seal.
func (j *judge) checkSealVotes(node int, disks []contents, firsts []*event) {
	var wholeAt [][]float64
	for _, disk := range disks {
		wholeAt = append(wholeAt, j.bySize(disk.syncedAt))
	}
	for _, e := range firsts {
		if !e.Answer.Seal.Names(node) || j.closesRestore(e) {
			continue
		}
		head, hasVote, hasEntries := e.Answer.Seal.Head, false, false
		for i, disk := range disks {
			hasVote = hasVote || disk.syncedAt(head.Root) <= e.At
			hasEntries = hasEntries || wholeAt[i][head.Size] <= e.At
		}
		j.expect(SealSynced, hasVote, e, "node %d signed round %d before it had synced that vote", node, head.Round)
		j.expect(SealSynced, hasEntries, e, "node %d signed round %d before it had synced its entries", node, head.Round)
	}
}

// closesRestore says whether an answer's seal is one that stopped nodes have signed, whose syncs the record lacks.
func (j *judge) closesRestore(e *event) bool {
	round := e.Answer.Seal.Head.Round
	named := j.roster.OfRound(round).Heads
	return len(named) > 0 && round == named[len(named)-1].Round
}

// checkRestores wants every entry under such a seal synced on a quorum's present disks before any client saw the seal.
func (j *judge) checkRestores(disks [][]contents, firsts []*event) {
	for _, e := range firsts {
		if !j.closesRestore(e) {
			continue
		}
		head, holders, emptied := e.Answer.Seal.Head, 0, make([]int, len(disks))
		for _, spoil := range j.all(record.Spoil) {
			if spoil.At <= e.At && spoil.Text == string(record.Empty) {
				emptied[spoil.Process]++
			}
		}
		for node, inTurn := range disks {
			if j.bySize(inTurn[emptied[node]].syncedAt)[head.Size] <= e.At {
				holders++
			}
		}
		j.expect(SealSynced, holders >= j.Quorum(), e, "the restore in round %d was served while only %d nodes had synced its entries", head.Round, holders)
	}
}

// checkEchoVotes sees echoes by their effect. No node knows a root before a quorum has echoed each entry under it, so a
// quorum must have synced those entries before any node begins to sync the root.
func (j *judge) checkEchoVotes(disks [][]contents, firsts []*event) {
	times := make([]float64, len(disks))
	echoedAt := j.bySize(func(entry []byte) float64 {
		for node := range disks {
			times[node] = never
			for _, disk := range disks[node] {
				times[node] = min(times[node], disk.syncedAt(entry))
			}
		}
		slices.Sort(times)
		return times[j.Quorum()-1]
	})
	for _, disk := range slices.Concat(disks...) {
		for _, e := range firsts {
			head := e.Answer.Seal.Head
			if sync := disk.firstSync(head.Root); sync != nil {
				j.expect(EchoSynced, echoedAt[head.Size] <= sync.From, sync, "round %d was ordered before a quorum had synced its entries", head.Round)
			}
		}
	}
}
