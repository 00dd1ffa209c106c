package check

import (
	"slices"
	"sort"
	"sync"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// finalLog is the longest that a correct node served at the end. Everything else is held against it.
type finalLog struct {
	log      []proof.Entry
	copies   map[int][]proof.Entry // each node's own
	tree     proof.Tree
	roots    sync.Map
	bySensor map[int][]int64 // the indices of each sensor's entries
	rows     map[int][]row   // each sensor's readings and gaps
}

// row is a reading or a gap, and the index of the entry that holds it.
type row struct {
	proof.Entry
	index int64
}

func (j *judge) readFinalLogs() {
	j.copies, j.bySensor, j.rows = map[int][]proof.Entry{}, map[int][]int64{}, map[int][]row{}
	for _, e := range j.all(record.Final) {
		if e.Answer != nil && e.Answer.From == int64(len(j.copies[e.Process])) {
			j.copies[e.Process] = append(j.copies[e.Process], e.Answer.Entries...)
		}
		if len(j.copies[e.Process]) > len(j.log) {
			j.log = j.copies[e.Process]
		}
	}
	j.tree = proof.NewTree(j.log)
	for index, entry := range j.log {
		j.bySensor[entry.Sensor()] = append(j.bySensor[entry.Sensor()], int64(index))
		for _, part := range entry.Rows() {
			j.rows[entry.Sensor()] = append(j.rows[entry.Sensor()], row{part, int64(index)})
		}
	}
	j.figure("%d nodes, %d twins, %d events, a log of %d entries", j.Size, len(j.twinnedAt), len(j.events), len(j.log))
}

func (l *finalLog) size() int64 { return int64(len(l.log)) }

func (l *finalLog) root(size int64) proof.Hex {
	root, isKnown := l.roots.Load(size)
	if !isKnown {
		root = l.tree.Root(min(size, l.size()))
		l.roots.Store(size, root)
	}
	return root.(proof.Hex)
}

func (l *finalLog) holds(index int64, entry proof.Entry) bool {
	return index >= 0 && index < l.size() && l.log[index].Equal(entry)
}

// entriesOf gives the indices of a sensor's entries in the log of some size.
func (l *finalLog) entriesOf(sensor int, size int64) []int64 {
	count, _ := slices.BinarySearch(l.bySensor[sensor], size)
	return l.bySensor[sensor][:count]
}

// rowsOf gives the readings and gaps in those entries.
func (l *finalLog) rowsOf(sensor int, size int64) []row {
	own := l.rows[sensor]
	return own[:sort.Search(len(own), func(i int) bool { return own[i].index >= size })]
}

// newest is the last of those entries. If there is none it is nil, whose number is 0.
func (l *finalLog) newest(sensor int, size int64) proof.Entry {
	if own := l.entriesOf(sensor, size); len(own) > 0 {
		return l.log[own[len(own)-1]]
	}
	return nil
}

func (l *finalLog) lastNumber(sensor int, size int64) uint64 { return l.newest(sensor, size).Last() }

// holder is the index of the first entry that covers a number, or -1.
func (l *finalLog) holder(sensor int, number uint64) int64 {
	own := l.bySensor[sensor]
	if at := sort.Search(len(own), func(i int) bool { return l.log[own[i]].Last() >= number }); at < len(own) {
		return own[at]
	}
	return -1
}

// nextSigned is the first index from this one on that holds a sensor's entry. A reader may pass over all before it.
func (l *finalLog) nextSigned(index int64) int64 {
	for index < l.size() && !l.log[index].IsOfSensor() {
		index++
	}
	return index
}

// checkEntries wants each entry in its sensor's order, and to be one that the sensor really sent.
func (j *judge) checkEntries() {
	sent := map[string]bool{}
	for _, e := range j.all(record.Due, record.Rival, record.Odd) {
		for _, entry := range e.Sent {
			sent[string(entry)] = true
		}
	}
	inParallel(kit.Below(len(j.log)), func(index int) {
		entry := j.log[index]
		wasSent := sent[string(entry)] || !entry.IsOfSensor() || j.SignsUnseen(entry.Sensor())
		j.expect(NoForgery, wasSent && j.roster.OfIndex(int64(index)).Admits(entry), nil, "no gauge signed index %d", index)
	})
	for node, log := range j.copies {
		last := map[int]uint64{}
		for index, entry := range log {
			if next := last[entry.Sensor()] + 1; entry.IsOfSensor() {
				j.expect(SensorOrder, entry.First() <= next && next <= entry.Key(), nil, "node %d has a hole or a repeat at index %d", node, index)
				last[entry.Sensor()] = entry.Last()
			}
		}
	}
}

// checkEnds wants all that was shown before the final logs were read to be in every correct node's.
func (j *judge) checkEnds(shown int64) {
	j.expect(Durable, shown <= j.size(), nil, "%d entries were sealed, and %d are left", shown, j.size())
	for _, node := range kit.If(j.Changes, j.Processes(), j.Nodes()) {
		if _, isLiar := j.twinnedAt[node]; !isLiar && j.isMember(node, never) {
			own := int64(len(j.copies[node]))
			j.expect(ReachesAll, own >= max(1, shown) && j.nextSigned(own) == j.size(), nil, "node %d ends with %d of %d entries", node, own, j.size())
		}
	}
}
