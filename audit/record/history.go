package record

import (
	"time"

	"tidewatch/audit/proof"
)

// Inquiry is a question about one gauge's past, and what `history` or `verify` printed in answer.
type Inquiry struct {
	Sensor           int
	ByLogTime        bool
	SinceMs, UntilMs int64

	AsOf   struct{ Index int64 } `json:"as_of"`
	Gauges []struct {
		Readings []PastReading
		Crests   []struct{ Number uint64 }
	}
}

// PastReading has no bound on its time of logging where that is zero.
type PastReading struct {
	proof.Inclusion
	Number       uint64
	Time         time.Time
	LoggedAfter  time.Time `json:"logged_after"`
	LoggedBefore time.Time `json:"logged_before"`
}
