package check

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// checkRegisters wants each `clear` to be true of some log from 5 s before the question up to the answer.
func (d *duty) checkRegisters() {
	const isClear = 1
	var clears int
	for _, e := range d.all(record.Registers) {
		from := d.savedBy(e.From - stateLifeMs)
		to := from
		for to < d.size() && d.signedAt[d.log[to].Payload()] < e.At {
			to++
		}
		for i, rule := range record.DutyRules {
			if e.Bytes[i] == isClear {
				clears++
				d.expect(GateSafe, slices.ContainsFunc(d.bounds[from:to+1], func(b map[string]bound) bool { return b[rule].mayClear }), e, "the register of %s says clear", rule)
				d.expect(GateSafe, !d.anyPeriod(span{e.From, e.From}, func(p period) bool { return p.Expects == record.Outage && e.From > p.from+stateLifeMs && e.At < p.to }), e, "a register says clear in an outage")
			}
		}
	}
	d.expect(GateSafe, clears > 0, nil, "no register ever said clear")
}

// checkPosts wants every document of the restless follower to have been posted, and first in the order in which the whole one had them.
// That is not the order of their indices, since new rules can alert at an earlier reading. Receivers drop repeats, so no identifier may serve twice.
func (d *duty) checkPosts() {
	type name struct{ index, turn int64 }
	announced, posted, places := map[string][]name{}, map[string][]name{}, map[string]int{}
	for _, e := range d.all(record.Announced) {
		it := name{e.Value, e.Count}
		d.expect(PostsAll, !slices.Contains(announced[e.Text], it), e, "a second document has the identifier of %v", it)
		announced[e.Text] = append(announced[e.Text], it)
	}
	for _, e := range d.all(record.Posted) {
		it := name{e.Value, e.Count}
		if slices.Contains(posted[e.Text], it) {
			continue
		}
		if place := slices.Index(announced[e.Text], it); place >= 0 {
			d.remark("posts in order; of a reading that had had a document: %v", it.turn > 0)
			d.expect(PostsAll, place >= places[e.Text], e, "%v came after %v", it, announced[e.Text][places[e.Text]])
			places[e.Text] = place
		}
		posted[e.Text] = append(posted[e.Text], it)
	}
	documents := kit.Filter(d.documentsOf(record.Restless), func(e *event) bool { return e.Value < d.savedEnd() })
	for _, e := range documents {
		written := len(kit.Filter(documents, func(other *event) bool { return other.Text == e.Text && other.Value == e.Value }))
		taken := len(kit.Filter(posted[e.Text], func(it name) bool { return it.index == e.Value }))
		d.expect(PostsAll, taken >= written, e, "%d of the %d documents for index %d were posted", taken, written, e.Value)
	}
	d.expect(PostsAll, documents != nil, nil, "there were no documents")
}

// checkFeed wants the database's rows to be the log's readings, each once, at least as far as honest ones were saved.
func (d *duty) checkFeed() {
	for _, e := range d.all(record.Fed) {
		rows := slices.Collect(strings.Lines(string(e.Bytes)))
		for index, entry := range d.log {
			if len(rows) == 0 && int64(index) >= d.savedEnd() {
				break
			}
			for _, r := range entry.Rows() {
				if !r.IsReading() {
					continue
				}
				wanted := fmt.Sprintf("%d|%d|%d|%d|%d\n", index, r.Sensor(), r.Last(), r.Millionths(), kit.If(r.IsImport(), 1, 0))
				if !d.expect(FeedsOnce, len(rows) > 0 && rows[0] == wanted, e, "%q in place of %q", rows[:min(1, len(rows))], wanted) {
					return
				}
				rows = rows[1:]
			}
		}
		d.expect(FeedsOnce, len(rows) == 0, e, "%d rows are not in the log", len(rows))
	}
}

// checkSeries judges tables that were asked for once nothing more was signed.
func (d *duty) checkSeries() {
	for _, e := range d.all(record.Series) {
		var table []map[string]any
		if !d.expect(TrueSeries, json.Unmarshal(e.Bytes, &table) == nil && table != nil, e, "no table: %.200s %s", e.Bytes, e.Failure) {
			continue
		}
		for _, step := range table {
			start, _ := time.Parse(time.RFC3339, fmt.Sprint(step["time"]))
			for _, name := range record.Watched {
				most, isKnown := d.highest(d.Sensor(name), start.UnixMilli(), start.UnixMilli()+e.Count, e.IsMarked)
				got, isGiven := step[fmt.Sprint("g", d.Sensor(name))].(float64)
				d.expect(TrueSeries, isGiven == isKnown && (!isKnown || math.Abs(got-most) < 1e-9), e, "%v, where %s has %v; raw: %v", step, name, most, e.IsMarked)
			}
		}
	}
}

func (d *duty) highest(gauge int, sinceMs, untilMs int64, isRaw bool) (most float64, isKnown bool) {
	corrections := kit.If(isRaw, nil, d.before(d.size()).corrections)
	for _, r := range kit.Filter(d.rows[gauge], func(r row) bool { return sinceMs <= r.TimeMs() && r.TimeMs() < untilMs }) {
		offset := new("0")
		for _, c := range corrections {
			if c.Gauge == gauge && c.SinceMs <= r.TimeMs() && r.TimeMs() <= c.UntilMs {
				offset = c.Offset
			}
		}
		if offset != nil {
			value := float64(r.Value())/1000 + kit.Must(strconv.ParseFloat(*offset, 64))
			most, isKnown = kit.If(isKnown, max(most, value), value), true
		}
	}
	return most, isKnown
}
