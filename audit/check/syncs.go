package check

import (
	"encoding/binary"
	"slices"

	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// fingerprint is eight bytes of a signature or a root. They are sought anywhere in what a disk synced, so the check
// knows nothing of the files' formats.
type fingerprint uint64

// fingerprints gives two, as a file's own framing may split one.
func fingerprints(b proof.Bytes) (fingerprint, fingerprint) {
	end := []byte(b[len(b)-32:])
	return fingerprint(binary.LittleEndian.Uint64(end)), fingerprint(binary.LittleEndian.Uint64(end[16:]))
}

// contents has the first sync of each fingerprint on one disk, from when it was last emptied.
type contents map[fingerprint]*record.Event

func (c contents) firstSync(b proof.Bytes) *record.Event {
	one, other := fingerprints(b)
	if c[one] == nil || c[other] != nil && c[other].Done < c[one].Done {
		return c[other]
	}
	return c[one]
}

func (c contents) syncedAt(b proof.Bytes) int64 {
	if sync := c.firstSync(b); sync != nil {
		return sync.Done
	}
	return never
}

// checkSyncs holds the votes that a record shows against the syncs that volatile disks saw.
func (t *trial) checkSyncs() {
	if !slices.ContainsFunc(t.events, func(e record.Event) bool { return e.Kind == record.Synced }) {
		return
	}
	seals := map[proof.Seal]*answer{} // the first answer to show each
	for _, a := range t.answers {
		if a.Seal != nil && a.Seal.Head.Size <= uint64(len(t.log)) && (seals[*a.Seal] == nil || a.Done < seals[*a.Seal].Done) {
			seals[*a.Seal] = a
		}
	}
	sought := map[fingerprint]bool{}
	seek := func(b proof.Bytes) {
		one, other := fingerprints(b)
		sought[one], sought[other] = true, true
	}
	for seal := range seals {
		seek(seal.Head.Root)
	}
	for _, entry := range t.log {
		seek(entry.Bytes)
	}
	disks := make([][]contents, len(t.roster.Nodes))
	inParallel(len(disks), func(node int) {
		disks[node] = t.readDisks(node, sought)
		t.checkSealVotes(node, disks[node], seals)
	})
	t.checkEchoes(disks, seals)
}

// readDisks gives the contents of each disk that a node had in turn.
func (t *trial) readDisks(node int, sought map[fingerprint]bool) []contents {
	const filterSize = 1 << 23
	filter := make([]bool, filterSize) // Most offsets hold nothing, and the map is too slow to ask for each.
	for print := range sought {
		filter[print%filterSize] = true
	}
	disks := []contents{{}}
	for i, event := range t.events {
		if event.Kind == record.Empty && slices.Contains(event.Nodes, node) {
			disks = append(disks, contents{})
		}
		if event.Kind != record.Synced || event.Node != node {
			continue
		}
		disk := disks[len(disks)-1]
		for bytes := event.Bytes; len(bytes) >= 8; bytes = bytes[1:] {
			print := fingerprint(binary.LittleEndian.Uint64(bytes))
			if filter[print%filterSize] && sought[print] && (disk[print] == nil || event.Done < disk[print].Done) {
				disk[print] = &t.events[i]
			}
		}
	}
	return disks
}

// checkSealVotes wants a seal's root, and every entry under it, synced on a signer's disk before any client saw the seal.
func (t *trial) checkSealVotes(node int, disks []contents, seals map[proof.Seal]*answer) {
	wholeAt := make([][]int64, len(disks)) // when each disk held the log up to each size
	for i, disk := range disks {
		wholeAt[i] = make([]int64, len(t.log)+1)
		for index, entry := range t.log {
			wholeAt[i][index+1] = max(wholeAt[i][index], disk.syncedAt(entry.Bytes))
		}
	}
	for seal, shown := range seals {
		if !seal.Names(node) {
			continue
		}
		var vote, entries bool
		for i, disk := range disks {
			vote = vote || disk.syncedAt(seal.Head.Root) <= shown.Done
			entries = entries || wholeAt[i][seal.Head.Size] <= shown.Done
		}
		t.expect(SealSynced, vote, shown.Event, "node %d signed round %d before it had synced that vote", node, seal.Head.Round)
		t.expect(SealSynced, entries, shown.Event, "node %d signed round %d before it had synced its entries", node, seal.Head.Round)
	}
}

// checkEchoes sees echoes by their effect. No node knows a root before a quorum has echoed each entry under it, so a
// quorum must have synced those entries before any node begins to sync the root.
func (t *trial) checkEchoes(disks [][]contents, seals map[proof.Seal]*answer) {
	echoedAt := make([]int64, len(t.log)+1) // when a quorum had synced each entry up to each size
	times := make([]int64, len(disks))
	for index, entry := range t.log {
		for node := range disks {
			times[node] = never
			for _, disk := range disks[node] {
				times[node] = min(times[node], disk.syncedAt(entry.Bytes))
			}
		}
		slices.Sort(times)
		echoedAt[index+1] = max(echoedAt[index], times[t.roster.Quorum()-1])
	}
	all := slices.Concat(disks...)
	for seal := range seals {
		for _, disk := range all {
			if sync := disk.firstSync(seal.Head.Root); sync != nil {
				t.expect(EchoSynced, echoedAt[seal.Head.Size] <= sync.At, sync, "round %d was ordered before a quorum had synced its entries", seal.Head.Round)
			}
		}
	}
}
