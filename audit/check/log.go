package check

import (
	"maps"
	"slices"

	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

func (t *trial) readFinalLogs() {
	t.logs = make([][]proof.Entry, len(t.roster.Nodes))
	for _, a := range t.answers {
		for _, p := range a.placed {
			if a.Kind == record.Final && p.index == uint64(len(t.logs[a.Node])) {
				t.logs[a.Node] = append(t.logs[a.Node], p.entry)
			}
		}
	}
	t.log = slices.MaxFunc(t.logs, func(a, b []proof.Entry) int { return len(a) - len(b) })
	t.tree = proof.NewTree(t.log)
	t.figure(Durable, "%d entries in the log", len(t.log))
}

// checkDurable looks for all that was ever shown as saved: in the longest final log, and then in every node's.
func (t *trial) checkDurable() {
	var size uint64
	for _, a := range t.answers {
		if a.Kind == record.Final {
			continue
		}
		if a.Seal != nil {
			size = max(size, a.Seal.Head.Size)
		}
		for _, p := range a.placed {
			t.expect(Durable, holds(t.log, p), a.Event, "what was saved at index %d is not there at the end", p.index)
		}
	}
	t.expect(Durable, size <= uint64(len(t.log)), nil, "%d entries were sealed, and %d are left", size, len(t.log))
	for node, log := range t.logs {
		t.expect(ReachesAll, size > 0 && uint64(len(log)) >= size, nil, "node %d serves %d of %d entries", node, len(log), size)
	}
}

// checkOneOrder holds every final log and every seal that was ever seen against one log.
func (t *trial) checkOneOrder() {
	for node, log := range t.logs {
		t.expect(OneOrder, slices.Equal(log, t.log[:len(log)]), nil, "the log of node %d is no prefix of the longest", node)
	}
	heads := map[uint64]proof.Head{}
	for _, a := range t.answers {
		if a.Seal == nil || heads[a.Seal.Head.Round] == a.Seal.Head {
			continue
		}
		head := a.Seal.Head
		_, rival := heads[head.Round]
		heads[head.Round] = head
		t.expect(OneOrder, !rival, a.Event, "round %d has two heads", head.Round)
		prefix := head.Size <= uint64(len(t.log)) && head.Root == t.tree.Root(head.Size)
		t.expect(OneOrder, prefix, a.Event, "the head of round %d is of another log", head.Round)
	}
	var size uint64
	for _, round := range slices.Sorted(maps.Keys(heads)) {
		t.expect(OneOrder, heads[round].Size >= size, nil, "the log shrinks in round %d", round)
		size = heads[round].Size
	}
}

// checkOnePayload compares all that any node ever showed for a sensor's number.
func (t *trial) checkOnePayload() {
	type number struct {
		sensor uint32
		number uint64
	}
	first := map[number]placed{}
	for _, a := range t.answers {
		for _, p := range a.placed {
			if p.entry.IsMark() {
				continue
			}
			key := number{p.entry.Sensor(), p.entry.Number()}
			if earlier, seen := first[key]; seen {
				t.expect(OnePayload, earlier == p, a.Event, "two entries hold %+v", key)
			} else {
				first[key] = p
			}
		}
	}
}

func (t *trial) checkSensorOrder() {
	for node, log := range t.logs {
		last := map[uint32]uint64{}
		for index, entry := range log {
			t.expect(SensorOrder, entry.IsMark() || entry.Holds(last[entry.Sensor()]+1), nil, "index %d of node %d is out of its sensor's order", index, node)
			last[entry.Sensor()] = entry.Number()
		}
	}
}

// checkNoForgery wants a valid signature on all that was ever served, and wants it to be one that a sensor sent.
func (t *trial) checkNoForgery() {
	sent := map[proof.Entry]bool{}
	for _, event := range t.events {
		for _, entry := range event.Sent {
			sent[entry] = event.Kind != record.Forger
		}
	}
	served := slices.Clone(t.log)
	for _, a := range t.answers {
		for _, p := range a.placed {
			if !holds(t.log, p) {
				served = append(served, p.entry)
			}
		}
	}
	inParallel(len(served), func(i int) {
		entry := served[i]
		known := sent[entry] || entry.Sensor() == record.SpooledSensor
		t.expect(NoForgery, entry.IsMark() || t.authentic(entry) && known, nil, "sensor %d never signed its number %d", entry.Sensor(), entry.Number())
	})
}

// checkGauges wants every honest reading saved in the end, and a saved one saved again whenever it is handed in.
func (t *trial) checkGauges() {
	t.saves = map[proof.Entry]int64{}
	for _, event := range t.events {
		for _, entry := range event.Sent {
			if event.Kind == record.Gauge {
				t.saves[entry] = never
			}
		}
	}
	for _, a := range t.answers {
		for i, outcome := range a.Outcomes {
			final := outcome.State == "refused" && !outcome.Retry
			switch {
			case a.Kind == record.Replay:
				t.expect(Idempotent, !final && (outcome.State != "saved" || holds(t.log, placed{outcome.Index, a.Sent[i]})), a.Event,
					"a saved entry, handed in again, is %s %s", outcome.State, outcome.Reason)
			case a.Kind == record.Gauge && outcome.State == "saved":
				t.saves[a.Sent[i]] = min(t.saves[a.Sent[i]], a.Done)
			case a.Kind == record.Gauge && final:
				t.expect(Drains, false, a.Event, "an honest reading is refused for good: %s", outcome.Reason)
			}
		}
	}
	for entry, saved := range t.saves {
		t.expect(Drains, saved != never, nil, "number %d of sensor %d was never saved", entry.Number(), entry.Sensor())
	}
}

func holds(log []proof.Entry, p placed) bool {
	return p.index < uint64(len(log)) && log[p.index] == p.entry
}
