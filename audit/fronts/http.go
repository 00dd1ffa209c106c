package fronts

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

type object = map[string]any

func (f *front) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	dice, how := f.newDice(), f.mood()
	body, _ := io.ReadAll(request.Body)
	subject, _, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/v1/"), "/")
	w.Header().Set("Tidewatch-Network", hex.EncodeToString(f.Roster.Network))
	f.note(how, "about "+subject)
	var lie any
	switch {
	case how == behaves || how == forges:
	case how == babbles:
		babble(dice, w, request)
		return
	case isOfHistory(request):
		lie = f.falseHistory(dice, how, request)
	case subject == "unsealed":
		lie = f.falseUnsealed(dice, how, request)
	case (how == borrows || how == invents) && dice.IntN(2) == 0 && f.misreads(dice, request):
		f.note(how, "by misreading "+subject)
	case subject == "nonces":
		lie = f.falseFreshness(dice, how, request)
	case subject == "sensors":
		lie = f.falseLast(dice, how, request)
	case subject == "entries" && how != lags:
		lie = f.falseOutcomes(dice, how, body)
	}
	if lie != nil {
		json.NewEncoder(w).Encode(lie)
	} else {
		f.relay(dice, w, request, body)
	}
}

// misreads changes a question before the node gets it. The answer is then sound in any format, and leaves out a sensor's
// entries or the first ones, or proves another nonce.
func (f *front) misreads(dice *rand.Rand, request *http.Request) bool {
	query := request.URL.Query()
	names := kit.Filter([]string{"sensors", "from", "nonce"}, query.Has)
	if names == nil {
		return false
	}
	switch name := kit.Pick(dice, names...); name {
	case "sensors":
		ids := strings.Split(query.Get(name), ",")
		ids[len(ids)-1] = fmt.Sprint(record.Loner)
		query.Set(name, strings.Join(ids, ","))
	case "from":
		from, _ := strconv.Atoi(query.Get(name))
		query.Set(kit.If(query.Has("sensors"), "start", name), fmt.Sprint(from+1+dice.IntN(100)))
	case "nonce":
		query.Set(name, fmt.Sprintf("%064x", dice.Uint64()))
	}
	request.URL.RawQuery = query.Encode()
	return true
}

// remember keeps a true answer, if one came, and gives any of those so far, or nil.
func (f *front) remember(dice *rand.Rand, subject string, answer *record.Answer) *record.Answer {
	f.lock.Lock()
	defer f.lock.Unlock()
	if answer != nil {
		f.past[subject] = append(f.past[subject], answer)
	} else if f.past[subject] == nil {
		return nil
	}
	return kit.Pick(dice, f.past[subject]...)
}

// falseFreshness is an old mark, with its own steps or with those of the client's nonce.
func (f *front) falseFreshness(dice *rand.Rand, how mood, request *http.Request) any {
	fresh := f.get(request.URL.RequestURI())
	old := f.remember(dice, "", fresh)
	if old == nil || old.Mark == nil {
		return nil
	}
	if how == invents && fresh != nil {
		return proof.Freshness{Steps: fresh.Steps, Mark: *old.Mark}
	}
	return proof.Freshness{Steps: old.Steps, Mark: *old.Mark}
}

// falseLast has a true proof for the client's nonce. With it go an earlier last number, none, a later one, or another sensor's.
func (f *front) falseLast(dice *rand.Rand, how mood, request *http.Request) any {
	var sensor int
	fmt.Sscanf(request.URL.Path, "/v1/sensors/%d", &sensor)
	truth := f.get(request.URL.RequestURI())
	if truth == nil {
		return nil
	}
	lie := *f.remember(dice, request.URL.Path, truth)
	if other := f.get(fmt.Sprint("/v1/sensors/", kit.Pick(dice, record.FirstHonest+1, record.Loner), "?", request.URL.RawQuery)); how == borrows && other != nil {
		lie = *other
	} else if how == invents {
		lie = *truth
		lie.Last += 1 + dice.Uint64N(99)
	} else if dice.IntN(4) == 0 {
		lie.Last, lie.Receipt = 0, nil
	}
	if lie.State != nil && truth.State != nil {
		fitted := *lie.State
		fitted.Sensor, fitted.State.Last = sensor, lie.Last
		lie.State = kit.Pick(dice, lie.State, lie.State, &fitted, truth.State)
	}
	return object{"sensor": sensor, "last": lie.Last, "receipt": lie.Receipt, "state": lie.State, "fresh": kit.Pick(dice, truth.Fresh, truth.Fresh, lie.Fresh)}
}

// falseOutcomes answers a submission that it never hands on.
func (f *front) falseOutcomes(dice *rand.Rand, how mood, body []byte) any {
	var request struct{ Entries []proof.Entry }
	if json.Unmarshal(body, &request) != nil || len(request.Entries) == 0 {
		return nil
	}
	sent := request.Entries[0]
	receipt := f.falseReceipt(dice, how, sent.Sensor(), sent)
	outcome := object{"entry": kit.Pick(dice, receipt.Entry, receipt.Entry, sent), "index": receipt.Index, "path": receipt.Path}
	switch {
	case how == swallows:
		outcome = object{"state": kit.Pick(dice, "waiting", "waiting", "told")}
	case how == refuses:
		reason := kit.Pick(dice, "not_ready", "overloaded", "too_far_ahead", "unknown_sensor", "bad_signature", "number_taken")
		outcome = object{"state": "refused", "retry": dice.IntN(2) == 0, "message": "no", "reason": reason}
	case dice.IntN(2) == 0:
		outcome = object{"state": "refused", "retry": false, "message": "no", "reason": "number_taken", "logged": outcome}
	default:
		outcome["state"] = "saved"
	}
	return object{"outcomes": slices.Repeat([]object{outcome}, len(request.Entries)), "seal": receipt.Seal, "lag_ms": kit.Pick(dice, 0, 20, 60000)}
}

func babble(dice *rand.Rand, w http.ResponseWriter, request *http.Request) {
	switch dice.IntN(5) {
	case 0:
		<-request.Context().Done()
	case 1:
		w.Header().Set("Tidewatch-Network", strings.Repeat("ab", 32))
		fmt.Fprintln(w, "{}")
	case 2:
		w.Header().Set("Retry-After", "99999999999")
		w.Header().Set("Location", request.URL.String())
		w.WriteHeader(kit.Pick(dice, 204, 307, 400, 404, 413, 422, 503))
		fmt.Fprintln(w, `{"error": "no", "retry": false}`)
	case 3:
		fmt.Fprintln(w, kit.Pick(dice, "null", "[]", `{"outcomes": []}`, `{"outcomes": [null], "seal": 1}`, strings.Repeat("[", 99999), `{"from": 1e999}`))
	default:
		for ; request.Context().Err() == nil; kit.Sleep(200) {
			w.Write([]byte(" "))
			w.(http.Flusher).Flush()
		}
	}
}

// relay passes the node's own answer on, line by line, in the mood of each moment.
func (f *front) relay(dice *rand.Rand, w http.ResponseWriter, request *http.Request, body []byte) {
	onward := kit.Must(http.NewRequestWithContext(request.Context(), request.Method, f.HTTP(f.node)+request.URL.RequestURI(), bytes.NewReader(body)))
	onward.Header = request.Header.Clone()
	response, err := f.transport.RoundTrip(onward)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer response.Body.Close()
	w.Header().Set("Content-Type", response.Header.Get("Content-Type"))
	w.WriteHeader(response.StatusCode)
	isRead := request.Method == http.MethodGet
	for lines := bufio.NewReader(response.Body); err == nil; w.(http.Flusher).Flush() {
		var line []byte
		var page record.Answer
		line, err = lines.ReadBytes('\n')
		json.Unmarshal(line, &page)
		for f.mood() == lags && isRead && page.Seal != nil && page.Seal.Head.Round > f.sealOf(lagMs).Head.Round && request.Context().Err() == nil {
			json.NewEncoder(w).Encode(object{"from": page.From, "entries": []proof.Hex{}, "proof": []proof.Hex{}, "seal": f.sealOf(lagMs)})
			if request.URL.Path != "/v1/follow" {
				return
			}
			w.(http.Flusher).Flush()
			kit.Sleep(100)
		}
		if f.mood() == forges {
			kit.ChangeDigit(dice, line)
		} else if f.mood() == borrows && len(page.Entries) > 0 {
			line = rearranged(dice, page)
		}
		w.Write(line)
	}
}

// rearranged keeps every entry true, and moves, drops or repeats one. Or it drops the whole page.
func rearranged(dice *rand.Rand, page record.Answer) []byte {
	entries, at := page.Entries, dice.IntN(len(page.Entries))
	switch dice.IntN(4) {
	case 0:
		entries[0], entries[at] = entries[at], entries[0]
	case 1:
		entries = slices.Delete(entries, at, at+1)
	case 2:
		entries = slices.Insert(entries, at, entries[at])
	default:
		return nil
	}
	return append(kit.Must(json.Marshal(object{"from": page.From, "entries": entries, "proof": page.Proof, "seal": page.Seal, "next": page.Next})), '\n')
}
