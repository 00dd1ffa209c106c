package record

import "tidewatch/audit/proof"

// Answer has the fields of every answer that a node or a program gives. Nothing in it has been verified.
type Answer struct {
	proof.Inclusion
	Seal     *proof.Seal `json:",omitzero"`
	Error    string      `json:",omitzero"`
	Outcomes []Outcome   `json:",omitzero"`
	Share    uint64      `json:",omitzero"`
	LagMs    *uint32     `json:"lag_ms,omitzero"`

	From, To int64         `json:",omitzero"`
	Entries  []proof.Entry `json:",omitzero"`
	Proof    []proof.Hex   `json:",omitzero"`
	Next     *int64        `json:",omitzero"`

	Last    uint64            `json:",omitzero"`
	Receipt *proof.Receipt    `json:",omitzero"`
	State   *proof.StateProof `json:",omitzero"`
	Fresh   *proof.Freshness  `json:",omitzero"`
	Steps   []proof.Step      `json:",omitzero"`
	Mark    *proof.Receipt    `json:",omitzero"`
	Later   *proof.Receipt    `json:",omitzero"`

	Size     int64           `json:",omitzero"`
	Readings []ListedReading `json:",omitzero"`
	Gaps     []ListedGap     `json:",omitzero"`

	Condition, Summary string                    `json:",omitzero"`
	Protocol           *Protocol                 `json:",omitzero"`
	Margin             int                       `json:",omitzero"`
	LogSize            int64                     `json:"log_size,omitzero"`
	WeakPoints         *struct{ Links [][2]int } `json:"weak_points,omitzero"`
	Retention          struct{ Floor int64 }     `json:",omitzero"`
}

// Outcome is what became of one entry.
type Outcome struct {
	proof.Inclusion
	State, Reason, Message string           `json:",omitzero"`
	Retry                  bool             `json:",omitzero"`
	Logged                 *proof.Inclusion `json:",omitzero"`
}

// ListedReading is a decoded reading, and where a node says that it is.
type ListedReading struct {
	Index   int64
	Reading struct {
		Sensor       int
		Number       uint64
		TimeMs       int64 `json:"time_ms"`
		Measurements []struct{ Value int32 }
	}
}

// ListedGap is the same for a gap.
type ListedGap struct {
	Index int64
	Gap   struct {
		Sensor   int
		From, To uint64
	}
}

// Protocol is a part of a node's status.
type Protocol struct {
	Authors     []*int // A lane has none during an election.
	Banned      []int
	JournalLost bool                   `json:"journal_lost"`
	SharedQueue *struct{ Nodes []int } `json:"shared_queue,omitzero"`
}

// Flat moves the answer's main receipt, if it is nested, to where other answers have theirs.
func (a *Answer) Flat() *Answer {
	flat, main := *a, a.Receipt
	if a.Mark != nil {
		main, flat.Fresh = a.Mark, &proof.Freshness{Steps: a.Steps, Mark: *a.Mark}
	}
	if main == nil {
		return a
	}
	flat.Inclusion, flat.Seal = main.Inclusion, main.Seal
	return &flat
}

// Inclusions are all that the answer says its seal covers, but for a page's entries.
func (a *Answer) Inclusions() (found []proof.Inclusion) {
	for _, outcome := range a.Outcomes {
		if outcome.Logged != nil {
			found = append(found, *outcome.Logged)
		} else if outcome.State == "saved" || outcome.Entry != nil {
			found = append(found, outcome.Inclusion)
		}
	}
	if a.Entry != nil {
		found = append(found, a.Inclusion)
	}
	return found
}
