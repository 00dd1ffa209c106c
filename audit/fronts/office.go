package fronts

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

func isOfHistory(request *http.Request) bool {
	return strings.HasPrefix(request.URL.Path, "/v1/sensors/") &&
		(strings.HasSuffix(request.URL.Path, "/entries") || strings.HasSuffix(request.URL.Path, "/past-state"))
}

// falseHistory is the true answer about another point in the log, or the other side of it. Or it has one entry less, or another time.
func (f *front) falseHistory(dice *rand.Rand, how mood, request *http.Request) any {
	query := request.URL.Query()
	if names := kit.Filter([]string{"from", "to", "index", "time", "round", "side"}, query.Has); names != nil && (how == borrows || query.Has("side")) {
		name := kit.Pick(dice, names...)
		number, _ := strconv.ParseInt(query.Get(name), 10, 64)
		query.Set(name, kit.If(name == "side", kit.If(query.Get(name) == "after", "before", "after"), fmt.Sprint(max(0, number+dice.Int64N(600)-300))))
	}
	var answer map[string]json.RawMessage
	var entries []map[string]json.RawMessage
	if !f.fetch(request.URL.Path+"?"+query.Encode(), &answer) {
		return nil
	}
	if json.Unmarshal(answer["entries"], &entries); how != borrows && len(entries) > 0 {
		at := kit.Pick(dice, 0, dice.IntN(len(entries)), len(entries)-1)
		switch dice.IntN(4) {
		case 0:
			entries = slices.Delete(entries, at, at+1)
		case 1:
			entries, answer["next"] = entries[:at], nil
		case 2:
			entries[at]["time"] = entries[len(entries)-1-at]["time"]
		default:
			answer["unmarked"] = fmt.Append(nil, at+1)
		}
		answer["entries"] = kit.Must(json.Marshal(entries))
	}
	f.note(how, "a history")
	return answer
}

// keepFloods remembers the river gauges' high readings.
func (f *front) keepFloods() {
	for dice := f.newDice(); ; kit.Sleep(300) {
		if answer := f.get(fmt.Sprint("/v1/sensors/", dice.IntN(record.Rivers))); answer != nil && answer.Flat().Entry.Value() > record.FloodLevel {
			f.remember(dice, "floods", answer.Flat())
		}
	}
}

// falseUnsealed withholds all that waits. It offers an old flood instead, or a new one under that one's signature.
func (f *front) falseUnsealed(dice *rand.Rand, how mood, request *http.Request) any {
	if request.Method == http.MethodPost {
		return object{"wanted": how != refuses}
	}
	kit.Sleep(200)
	offered := []object{}
	if old := f.remember(dice, "floods", nil); old != nil {
		entry := old.Entry
		if how == invents {
			entry = append(proof.Reading(entry.Sensor(), entry.Last()+9999, int64(record.Now()), proof.Level, entry.Value()), entry[len(entry.Payload()):]...)
		}
		offered = append(offered, object{kit.Pick(dice, "waiting", "waiting", "preview"): entry})
		f.note(how, "an unsealed flood")
	}
	return object{"unsealed": offered, "cursor": f.requests.Load()}
}
