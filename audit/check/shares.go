package check

import (
	"slices"

	"tidewatch/audit/proof"
)

// A share may still hold so many seconds from when a node named it, or from when so many honest readings were saved in one second.
const shareSeconds, crowdMin = 2, 100

// shares are the least that correct nodes named in each second, as docs/retries.md has them do while room is short.
type shares map[int64]uint64

// readShares leaves out those for which the record shows no cause.
func (j *judge) readShares() {
	saved := map[int64]int{}
	for _, r := range j.readings {
		if r.saved < never {
			saved[int64(r.saved/1000)]++
		}
	}
	j.shares = shares{}
	for _, e := range j.events {
		if e.Answer == nil || e.Answer.Share == 0 || !j.isOfCorrectNode(e) {
			continue
		}
		second := int64(e.At / 1000)
		hasCause := slices.ContainsFunc(secondsAround(e.At), func(s int64) bool { return saved[s] >= crowdMin })
		if least := j.shares[second]; hasCause && (least == 0 || e.Answer.Share < least) {
			j.shares[second] = e.Answer.Share
		}
	}
}

func secondsAround(at float64) (seconds []int64) {
	for offset := range int64(2*shareSeconds + 1) {
		seconds = append(seconds, int64(at/1000)+offset-shareSeconds)
	}
	return seconds
}

// isBeyondShare is never true of the entry that a sensor's log needs next.
func (j *judge) isBeyondShare(e *event, entry proof.Entry) bool {
	last := j.lastNumber(entry.Sensor(), j.known(e))
	return entry.First() > last+1 && slices.ContainsFunc(secondsAround(e.From), func(s int64) bool { return j.shares[s] > 0 && entry.Last() > last+j.shares[s] })
}
