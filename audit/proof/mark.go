package proof

import "golang.org/x/mod/sumdb/tlog"

// LogTime is an era and the seconds since 1970, or 0 if the nodes have not agreed on a time.
type LogTime uint64

// UnixMs leaves out the era.
func (t LogTime) UnixMs() float64 { return 1000 * float64(t&(1<<48-1)) }

// Mark is the entry that the nodes derive at the end of a round.
type Mark struct {
	Round                 int64
	Time                  LogTime
	IsClosing             bool
	Previous              int64 // the index of the mark before it, or -1
	Dated                 int64 // a round that was sealed within 5 s of Time
	Roster, State, Nonces Hash
}

// Mark decodes the entry, if it is a mark.
func (e Entry) Mark() (Mark, bool) {
	if e.at(0)[0] != markKind || !e.WellFormed() {
		return Mark{}, false
	}
	number := func(at int) int64 { return int64(little.Uint64(e[at:])) }
	return Mark{number(5), LogTime(number(13)), e[22]&1 == 1, number(23), number(31), Hash(e[39:]), Hash(e[71:]), Hash(e[103:])}, true
}

const stateTreeHeight = 20

type sensorState struct {
	Last                uint64
	Index               int64
	Chain, PayloadChain Hash
}

func (s sensorState) leaf() Hash {
	if s == (sensorState{}) {
		return Hash{}
	}
	return digest(byte(0), s.Last, s.Index, s.Chain[:], s.PayloadChain[:])
}

func stateNode(left, right Hash) Hash {
	if left == (Hash{}) && right == left {
		return Hash{}
	}
	return tlog.NodeHash(left, right)
}

// States works out the sensors' states, and their root, from a log.
type States struct {
	sensors map[int]sensorState
	changed map[int]bool
	nodes   map[int]Hash // The root is 1, and the children of i are 2i and 2i + 1. One that is absent is zeros.
}

// NewStates are those of an empty log.
func NewStates() *States { return &States{map[int]sensorState{}, map[int]bool{}, map[int]Hash{}} }

// Add takes the entries that stand between a mark and the one before it.
func (s *States) Add(start int64, entries []Entry, next Mark) {
	for i, entry := range entries {
		if !entry.IsOfSensor() {
			continue
		}
		state, payload := s.sensors[entry.Sensor()], []byte(entry.Payload())
		state.Last = entry.Last()
		if next.Previous >= 0 {
			state.Index = start + int64(i)
			state.Chain = digest(byte(3), state.Chain[:], state.Index, uint64(next.Time), payload)
			state.PayloadChain = digest(byte(2), state.PayloadChain[:], payload)
		}
		s.sensors[entry.Sensor()], s.changed[entry.Sensor()] = state, true
	}
}

// Root is what a mark after all that was added must hold.
func (s *States) Root() Hash {
	level := map[int]bool{}
	for sensor := range s.changed {
		leaf := 1<<stateTreeHeight + sensor
		s.nodes[leaf], level[leaf/2] = s.sensors[sensor].leaf(), true
	}
	clear(s.changed)
	for range stateTreeHeight {
		above := map[int]bool{}
		for node := range level {
			s.nodes[node], above[node/2] = stateNode(s.nodes[2*node], s.nodes[2*node+1]), true
		}
		level = above
	}
	return s.nodes[1]
}
