package check

import (
	"regexp"
	"strconv"
	"strings"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// given is the last value that one of the project's gauges got.
func (j *judge) given(gauge record.Kind) (value int64) {
	for _, e := range j.all(record.Given) {
		if e.Text == string(gauge) {
			value = e.Value
		}
	}
	return value
}

// values counts how often the log has each value of a sensor.
func (j *judge) values(sensor int) map[int64]int {
	counts := map[int64]int{}
	for _, r := range j.rows[sensor] {
		if r.IsReading() {
			counts[int64(r.Value())]++
		}
	}
	return counts
}

// checkGauge wants no gap and no repeat from a gauge that keeps being killed, and all that it held logged under the same numbers.
func (j *judge) checkGauge() {
	given, isPrinted, before := j.given(record.Gauge), map[int64]bool{}, int64(0)
	if given == 0 {
		return
	}
	for _, e := range j.all(record.Gauge) {
		if e.Answer != nil {
			isPrinted[e.Answer.Index] = true
		}
	}
	logged := map[uint64]int64{}
	for _, entry := range j.rows[record.SpooledSensor] {
		index := entry.index
		logged[entry.Last()] = int64(entry.Value())
		j.expect(GaugeKeeps, entry.IsReading() && int64(entry.Value()) > before && isPrinted[index], nil, "index %d is a gap or a repeat, or was never printed", index)
		before = kit.If(entry.IsReading(), int64(entry.Value()), before)
	}
	j.expect(GaugeKeeps, before == given, nil, "it was last given %d, and the log ends with %d", given, before)
	for _, e := range j.all(record.Spooled) {
		value, isLogged := logged[uint64(e.Count)]
		j.expect(GaugeKeeps, isLogged && value == e.Value, e, "number %d is not logged as it was signed", e.Count)
	}
}

// checkMistreated wants each value in the log once, but for those that a power cut may have taken. `tidewatch gauge` must sign a gap for those.
// What a gauge has said is recorded is never among those.
func (j *judge) checkMistreated(gauge record.Kind) {
	given, counts := j.given(gauge), j.values(j.Sensor(string(gauge)))
	wanted, logged := int(given), 0
	for value, count := range counts {
		if !j.expect(WholeRows, value > record.Million, nil, "the %s gauge signed %d, a part of a row", gauge, value) {
			wanted -= count
			continue
		}
		logged++
		j.expect(ToolKeeps, count == 1 && value <= record.Million+given, nil, "the %s gauge's value %d is logged %d times, or was never given", gauge, value, count)
	}
	for value := range j.spilt(gauge, counts) {
		if counts[record.Million+value] == 0 {
			wanted--
			j.expect(ToolKeeps, gauge == record.Firmware || j.hasGapFor(gauge, record.Million+value), nil, "a power cut took the %s gauge's value %d, and no gap says so", gauge, value)
		}
	}
	wanted = max(wanted, len(kit.Filter(j.all(gauge), func(e *event) bool { return strings.HasPrefix(e.Text, "recorded") })))
	j.remark("the %s gauge was given %d values, took %d, and logged %d", gauge, given, wanted, logged)
	j.expect(ToolKeeps, logged >= wanted && wanted > 0, nil, "the %s gauge took %d values, and the log has %d", gauge, wanted, logged)
}

// hasGapFor says whether a gap stands where this value is missing: just before the next higher one, or else at the end.
// An old spool can have the start of its backlog signed again behind the rest, so the next lower one may stand anywhere.
func (j *judge) hasGapFor(gauge record.Kind, value int64) bool {
	rows := j.rows[j.Sensor(string(gauge))]
	next := len(rows)
	for at, r := range rows {
		if r.IsReading() && int64(r.Value()) > value && (next == len(rows) || r.Value() < rows[next].Value()) {
			next = at
		}
	}
	return next > 0 && rows[next-1].IsGap()
}

// skipped are the values in a subscriber's file of skipped rows.
func (j *judge) skipped(name string) map[int64]bool {
	values := map[int64]bool{}
	for _, e := range kit.Filter(j.all(record.SetAside), func(e *event) bool { return e.Text == name }) {
		for _, match := range skippedLevel.FindAllSubmatch(e.Bytes, -1) {
			values[kit.Must(strconv.ParseInt(string(match[1])+string(match[2]), 10, 64))] = true
		}
	}
	return values
}

var skippedLevel = regexp.MustCompile(`(?m)\b(\d+)\.(\d{6})$`)

// intakeMs is how long `tidewatch gauge` may take to sync what it has taken from a pipe.
const intakeMs = 1000

// spilt gives the values that a power cut found in the pipe, or on their way from there to a sync. For the C example that is one row.
// For `tidewatch gauge` it is those of the last moment, unless a later one has survived.
func (j *judge) spilt(gauge record.Kind, counts map[int64]int) map[int64]bool {
	values, givenAt := map[int64]bool{}, map[int64]float64{}
	for _, e := range kit.Filter(j.all(record.Given, record.Spilt), func(e *event) bool { return e.Text == string(gauge) }) {
		if e.Kind == record.Given {
			givenAt[e.Value] = e.At
			continue
		}
		taken := e.Value - e.Count
		isOnItsWay := func(value int64) bool {
			return kit.If(gauge == record.Firmware, value == taken, givenAt[value] > e.At-intakeMs && counts[record.Million+value] == 0)
		}
		for value := e.Value; value > 0 && (value > taken || isOnItsWay(value)); value-- {
			values[value] = true
		}
	}
	return values
}

// checkSubscribers wants each message that was published to be in the log once. One without a time may have
// a gap in its place and be kept in `skipped`, unless it is among the last, which were live. The earlier program may have doubled its own.
func (j *judge) checkSubscribers() {
	for _, end := range j.all(record.Published) {
		for _, name := range record.Subscribers {
			counts, upgraded, theirs := j.values(j.Sensor(name)), j.upgradedAt(name), int64(0)
			for _, e := range j.all(record.Publishing) {
				theirs = kit.If(e.At < upgraded, e.Value, theirs)
			}
			var lost, doubled, setAside int
			skipped := j.skipped(name)
			for value := int64(1); value <= end.Value; value++ {
				mayBeLate := name == "undated" && value <= end.Value-record.LiveMessages
				isSetAside := counts[value] == 0 && mayBeLate && (skipped[value] || value <= theirs) && j.hasGapFor(record.Kind(name), value)
				setAside += kit.If(isSetAside, 1, 0)
				lost += kit.If(counts[value] == 0 && !isSetAside, 1, 0)
				doubled += kit.If(value > theirs, max(0, counts[value]-1), 0)
			}
			j.remark("%d %s messages were published, and %d set aside", end.Value, name, setAside)
			j.expect(MQTTKeeps, lost == 0 && int64(len(counts)+setAside) == end.Value, nil, "%d of %d %s messages are not in the log, which has %d values", lost, end.Value, name, len(counts))
			j.expect(MQTTOnce, doubled == 0, nil, "%d %s messages gave %d readings too many", end.Value, name, doubled)
		}
	}
}
