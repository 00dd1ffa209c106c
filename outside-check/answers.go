package main

// What a correct node says without proof, over HTTP and CoAP: whether it is true, and whether it comes when it should.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/tlog"
)

// slack is how much later than promised an answer may come, in ms, for the scheduler and the checker itself.
const slack = 500

var digits = regexp.MustCompile(`[0-9]+`)

// undisturbed says whether a process was serving before a request, and was neither paused nor killed for so long.
// For a second after a pause its socket may still be full, and the kernel drops datagrams.
func (j *Judge) undisturbed(e *Event, ms float64) bool {
	var last *Event
	for _, h := range j.history[e.Proc] {
		if h.At <= e.From+ms && h.Kind != "rot" {
			last = h
		}
	}
	return j.wasServing(e) && last.At < e.From-map[bool]float64{true: 1000}[e.Coap != nil] && (last.Kind == "start" || last.Text == "continued")
}

func (j *Judge) wasServing(e *Event) bool {
	start := j.life(e.Proc, e.From)
	return start != nil && j.served[start] > 0 && j.served[start] < e.From && start == j.life(e.Proc, e.At)
}

func (j *Judge) inTime(e *Event, at, limit float64, check, what string) {
	if j.undisturbed(e, limit+slack) && (e.Failure == "" || strings.Contains(e.Failure, "Timeout")) {
		busy := ""
		if at-e.From > limit+slack {
			busy = j.busy(e.From, at)
		}
		j.need(busy == "", check, e, "%s after %.0f ms, of %.0f, at %s", what, at-e.From, limit, busy)
	}
}

// known is the size that the node's log must have had when it was asked.
func (j *Judge) known(e *Event) int64 { return max(j.shownBy(e.Proc, e.From), j.floor(e)) }

func (j *Judge) rotten(e *Event) bool {
	return slices.ContainsFunc(j.history[e.Proc], func(h *Event) bool { return h.At < e.At && strings.HasPrefix(h.Text, "rotten") })
}

func (j *Judge) answers() {
	told, offered, all := map[int64][]bool{}, map[int]int{}, map[string]bool{}
	sought := map[int64]bool{} // whether a request's newest line says overloaded for want of time
	for i := range j.events {
		e, a := &j.events[i], j.events[i].Answer
		for _, entry := range e.Sent {
			if sensor, _, _, _ := parse(entry); !all[string(entry)] && e.Kind != "forgery" {
				all[string(entry)] = true
				offered[sensor]++
			}
		}
		if e.From == 0 || e.Kind == "due" || e.Kind == "wanted" || e.Kind == "machine" || !j.correct(e) {
			continue
		}
		// The node may be overloaded if all that was ever offered, less what it has logged, is near a documented bound.
		crowded := func(sensor int) bool {
			own, _ := slices.BinarySearch(j.bySensor[sensor], j.known(e))
			return int64(len(all))-j.known(e) > 30000 || offered[sensor]-own > 4000
		}
		if e.Coap != nil {
			j.coapAnswer(e, crowded)
			continue
		}
		j.need(e.Lacks == "" && (a != nil || e.Code == 0 || e.Kind == "ready"), "well-formed", e, "it is not JSON, or lacks a header: %s", e.Lacks)
		if e.Sent != nil && e.Line <= 0 {
			j.inTime(e, e.At, max(e.Wait, 1000), "in-time", "answered")
		} else if e.Line == 1 {
			j.inTime(e, e.At, 1000, "in-time", "a first line") // "at once", but "a busy node may still take a second"
		}
		if e.Line < 0 && e.Failure == "" && sought[e.ID] { // the search must go on after the line that excuses it
			j.need(e.At-e.From >= e.Wait/2-1, "true-refusals", e, "the last line says overloaded, after %.0f ms of %.0f", e.At-e.From, e.Wait)
		}
		if a == nil || e.Kind == "ready" {
			continue
		}
		if a.Error != "" {
			j.note(fmt.Sprintf("%d, was serving %v: %s", e.Code, j.wasServing(e), digits.ReplaceAllString(a.Error, "N")))
			j.need(e.Code != 404, map[bool]string{true: "not-old", false: "never-back"}[e.Kind == "chase"], e, "404 for what had been shown")
			j.need(!strings.Contains(a.Error, "catching up") || j.unready(e), "true-refusals", e, "it says that it is catching up")
			j.need(!strings.Contains(a.Error, "may be old") || !e.TakesOld && j.mayBeOld(e) && !j.calm(e), "true-refusals", e, "it says that its log may be old")
			j.need(e.Code == 404 || e.Code == 503, "well-formed", e, "code %d to a sound request", e.Code)
		} else if e.Kind == "last" {
			var sensor int
			fmt.Sscanf(e.Text, "/v1/sensors/%d", &sensor)
			_, last := j.latest(sensor, j.known(e))
			j.need(a.Last >= last, "not-stale", e, "last number %d, where its log had %d", a.Last, last)
			_, last = j.latest(sensor, j.current(e))
			j.need(a.Last >= last, "not-old", e, "last number %d, where %d had been saved before the request", a.Last, last)
		} else if e.Kind == "page" && len(a.Entries) == 0 && a.Seal != nil {
			j.need(a.Seal.Head.Size >= j.current(e), "not-old", e, "an empty page at %d, where %d had been saved before the request", a.Seal.Head.Size, j.current(e))
		} else if a.Protocol != nil {
			spoiled := slices.ContainsFunc(j.history[e.Proc], func(h *Event) bool { return h.Kind == "disk" && h.At < e.At })
			j.need(!a.Protocol.JournalLost || spoiled, "no-false-loss", e, "a sound journal is called lost")
			for _, p := range a.Protocol.Banned {
				_, liar := j.twinAt[p]
				j.need(liar, "no-false-ban", e, "node %d is banned", p)
			}
		} else if e.Kind == "list" {
			j.list(e)
		} else if e.Sent != nil {
			if j.need(len(a.Outcomes) == len(e.Sent), "well-formed", e, "not one outcome for each entry"); len(a.Outcomes) == len(e.Sent) {
				j.outcomes(e, crowded)
				if key := e.ID; e.Line > 0 {
					if told[key] == nil {
						told[key] = make([]bool, len(e.Sent))
					}
					sought[key] = false
					for k, o := range a.Outcomes {
						sensor, _, _, _ := parse(e.Sent[k])
						sought[key] = sought[key] || o.Reason == "overloaded" && !crowded(sensor)
						j.need(told[key][k] == (o.State == "told"), "tells-once", e, "%s, after a proof: %v", o.State, told[key][k])
						told[key][k] = told[key][k] || o.State == "saved" || o.Logged != nil
					}
				}
			}
		}
	}
}

// list checks that a sensor's newest readings before a number are just those of the final log, at the size that is named.
func (j *Judge) list(e *Event) {
	var sensor, limit int
	var before uint64
	var own, got []int64
	fmt.Sscanf(e.Text, "/v1/sensors/%d/readings?limit=%d&before=%d", &sensor, &limit, &before)
	for _, index := range j.bySensor[sensor] {
		if _, number, _, _ := parse(j.log[index]); index < e.Answer.Size && j.log[index][0] == 1 && number < before {
			own = append(own, index)
		}
	}
	for _, r := range e.Answer.Readings {
		if slices.Contains(own, r.Index) && bytes.Equal(j.log[r.Index][5:21], pack(r.Reading.Number, r.Reading.Time_ms)) && bytes.Equal(j.log[r.Index][24:28], pack(r.Reading.Measurements[0].Value)) {
			got = append(got, r.Index)
		}
	}
	slices.Sort(got)
	whole := len(got) == len(e.Answer.Readings) && len(got) <= limit && slices.Equal(got, own[len(own)-min(len(got), len(own)):])
	j.need(whole && (len(got) == len(own) || e.Answer.Next != nil), "true-lists", e, "%d readings listed, of %d", len(e.Answer.Readings), len(own))
	j.need(e.Answer.Size >= j.known(e), "not-stale", e, "a list from a log of %d, where it had %d", e.Answer.Size, j.known(e))
	_, last := j.latest(sensor, e.Answer.Size) // nothing can be added among the numbers that the log has passed
	j.need(e.Answer.Size >= j.current(e) || last >= before-1, "not-old", e, "a list from a log of %d, where %d had been saved before the request", e.Answer.Size, j.current(e))
}

func (j *Judge) outcomes(e *Event, crowded func(int) bool) {
	worst, took, known, reach := 0, e.At-e.From, j.known(e), map[int]uint64{}
	waiting, inLog, old := false, false, false
	for k, o := range e.Answer.Outcomes {
		sensor, from, to, payload := parse(e.Sent[k])
		_, last := j.latest(sensor, known)
		follows, true_ := from <= max(reach[sensor], last)+1, signed(e.Sent[k])
		if o.State != "refused" && follows {
			reach[sensor] = max(reach[sensor], to)
		}
		if !true_ {
			j.need(o.State == "refused", "no-forgery", e, "a forgery is %s", o.State)
		}
		switch o.State {
		case "saved":
			inLog, old = true, old || o.Index < known
			j.need(bytes.HasPrefix(o.Entry, []byte(payload)), "certified", e, "a receipt for another payload")
		case "waiting":
			waiting, worst = true, max(worst, 1)
			j.need(to > last, "not-stale", e, "number %d is waiting, line %d, wait %.0f, where its log had %d", to, e.Line, e.Wait, last)
		case "refused":
			j.note("refused " + o.Reason + ": " + digits.ReplaceAllString(o.Message, "N"))
			worst = max(worst, map[bool]int{true: 2, false: 3}[o.Retry])
			j.need(o.Retry == slices.Contains([]string{"not_ready", "overloaded", "too_far_ahead"}, o.Reason), "well-formed", e, "%s with retry %v", o.Reason, o.Retry)
			ok := false
			switch o.Reason {
			case "unknown_sensor":
				ok = sensor >= len(roster.Sensor)
			case "bad_signature":
				ok = !true_ && sensor < len(roster.Sensor)
			case "number_taken":
				inLog, ok = true, o.Logged != nil && j.taken(e.Sent[k], *o.Logged)
			case "too_far_ahead":
				ok = !follows
			case "not_ready":
				ok = j.unready(e)
			case "overloaded": // a wait may have been halved
				sought := e.Line > 0 && to <= last && took >= 999 // a line waits only a second for an old receipt
				ok = crowded(sensor) || (sought || took >= e.Wait/2-1) && !strings.Contains(o.Message, "too many")
			}
			j.need(ok, "true-refusals", e, "%s for entry %d of %d, numbers %d to %d of sensor %d, whose last was %d", o.Reason, k+1, len(e.Sent), from, to, sensor, last)
		}
	}
	if e.Line == 0 {
		j.need(e.Code == []int{200, 202, 503, 422}[worst], "well-formed", e, "code %d is not the worst outcome's", e.Code)
		if waiting && worst == 1 {
			j.need(took >= map[bool]float64{false: e.Wait, true: e.Wait / 2}[inLog]-5, "not-early", e, "202 after %.0f ms of %.0f", took, e.Wait)
		}
		if old && e.Wait >= 1000 {
			j.inTime(e, e.At, max(e.Wait/2, 1000), "in-time", "it sat on an old receipt: answered")
		}
	}
}

// taken says whether `logged` is the other entry that holds this one's number, or the first or last of a gap's.
func (j *Judge) taken(entry Hex, logged Outcome) bool {
	sensor, from, to, payload := parse(entry)
	own := j.holder(sensor, to)
	return own >= 0 && !bytes.HasPrefix(j.log[own], []byte(payload)) && (logged.Index == own || logged.Index == j.holder(sensor, from))
}

func (x *Exchange) messages() (request, reply Message) {
	request, _ = decode(x.Request)
	if len(x.Replies) > 0 {
		reply, _ = decode(x.Replies[len(x.Replies)-1])
	}
	return
}

// decodeCoap makes a proof into an answer like HTTP's, with the root and the hashes that were left out taken from the final log.
func (j *Judge) decodeCoap(e *Event) {
	request, reply := e.Coap.messages()
	if reply.code != 204 || len(reply.payload) == 0 || reply.payload[0] != 2 && reply.payload[0] != 3 {
		return
	}
	defer func() {
		j.need(recover() == nil, "coap-form", e, "a proof that is cut, or is for no part of the final log")
	}()
	mine, rest := e.Sent[len(e.Sent)-1], slices.Clip(reply.payload[1:])
	a, take := &Answer{Outcome: Outcome{State: "saved", Entry: mine}, Seal: &Seal{}}, func(count int) (part []byte) { part, rest = rest[:count], rest[count:]; return }
	number := func() int64 { return int64(binary.LittleEndian.Uint64(take(8))) }
	if reply.payload[0] == 3 {
		if a.Entry = take(map[byte]int{1: 86 + 6*int(rest[21]), 2: 85}[rest[0]]); !bytes.HasPrefix(a.Entry, mine[:len(mine)-64]) {
			a.State = "refused"
		}
	}
	a.Index, a.Seal.Head.Round, a.Seal.Head.Size, a.Seal.Signature, a.Seal.Signers = number(), number(), number(), take(48), take((n+7)/8)
	for len(rest) > 0 {
		a.Path = append(a.Path, take(32))
	}
	root, whole, omitted := j.root(a.Seal.Head.Size), must(tlog.ProveRecord(a.Seal.Head.Size, a.Index, j)), 0
	if tag := request.options[optionETag]; tag != nil {
		index := uint64(a.Index)
		omitted = bits.OnesCount64(index >> bits.Len64((index^binary.LittleEndian.Uint64(tag))|(index^uint64(a.Seal.Head.Size-1))))
		j.need(len(a.Path)+omitted == len(whole), "coap-trimmed", e, "%d hashes of %d, where %d should be left out", len(a.Path), len(whole), omitted)
	}
	for _, h := range whole[len(whole)-omitted:] {
		a.Path = append(a.Path, h[:])
	}
	a.Seal.Head.Root, e.Answer = root[:], a
}

func (j *Judge) coapAnswer(e *Event, crowded func(int) bool) {
	x, known := e.Coap, j.known(e)
	request, reply := x.messages()
	path, short := string(request.options[optionPath]), request.payload[0] >= 0x80
	sensor, first, _, _ := parse(e.Sent[0])
	_, from, to, _ := parse(e.Sent[len(e.Sent)-1])
	latest, last := j.latest(sensor, known)
	forged, reach := slices.ContainsFunc(e.Sent, func(entry Hex) bool { return !signed(entry) }), last
	for _, entry := range e.Sent {
		if _, from, to, _ := parse(entry); from <= reach+1 {
			reach = max(reach, to)
		}
	}
	at := append(slices.Clip(x.At), math.Inf(1))
	if path == "w" && request.kind == 0 {
		j.inTime(e, min(at[0], e.At), 0, "coap-in-time", "acknowledged")
	}
	doubts, limit := path == "l" && j.mayBeOld(e), map[bool]float64{true: 1500}[path == "r" || path == "w"]
	if path == "l" {
		if limit = j.pollLimit(e); request.kind == 0 {
			j.inTime(e, min(at[0], e.At), 1500, "coap-in-time", "acknowledged")
		}
	}
	j.inTime(e, e.At, limit, "coap-in-time", "answered")
	for i, raw := range x.Replies {
		m, ok := decode(raw)
		if m.code == 0 {
			ok = ok && (path == "w" || path == "l") && m.kind == 2
		} else {
			piggybacked := request.kind == 0 && (i == 0 || x.Copies == 2 && m.kind == 2) // the empty one may be the copy's
			ok = ok && bytes.Equal(m.token, request.token) && m.kind == map[bool]int{true: 2, false: 1}[piggybacked]
		}
		j.need(ok && (m.code != 503 || m.options[optionMaxAge] != nil), "coap-form", e, "reply %d to a request of type %d is %x", i, request.kind, raw[:min(len(raw), 9)])
	}
	if reply.code == 0 {
		return
	}
	word := -1
	if len(reply.payload) > 0 && (reply.code == 204 || reply.code == 401 && reply.payload[0] == 4) {
		word = int(reply.payload[0])
	}
	j.note(fmt.Sprintf("coap %d, first byte %d", reply.code, word))
	// logs says whether the node's log can have had that number. If so, its follower sees a seal over it within a second.
	logs := func(number uint64) bool {
		index := j.holder(sensor, number)
		return number == 0 || index >= 0 && (j.seenAt(index) < e.At+1000 || !j.undisturbed(e, e.At-e.From+1000))
	}
	if word == 4 && len(reply.payload) == 9 {
		said := binary.LittleEndian.Uint64(reply.payload[1:])
		j.need(said >= last, "coap-stale", e, "code %d says that the log ends at number %d, where it had %d", reply.code, said, last)
		j.need(logs(said), "coap-word", e, "the log is said to end at %d, for numbers %d to %d", said, first, to)
	}
	switch reply.code {
	case 204:
		for k, entry := range e.Sent { // a forgery that is passed over as logged already is promised a 4.03 too
			if _, _, to, _ := parse(entry); !signed(entry) {
				logged := (short || logs(to)) && (k < len(e.Sent)-1 || word != 0 && word != 2)
				j.need(false, map[bool]string{true: "coap-403", false: "no-forgery"}[logged], e, "2.04 for a forgery, entry %d of %d", k+1, len(e.Sent))
			}
		}
		j.need(slices.Contains(map[string][]int{"": {-1, 4}, "e": {0, 1}, "r": {0, 1, 2, 3}, "w": {0, 1, 2, 3}, "l": {0, 2, 3}}[path], word), "coap-form", e, "first byte %d", word)
		if path == "l" {
			var said uint64
			if e.Answer != nil {
				owner, _, number, _ := parse(e.Answer.Entry)
				said = map[bool]uint64{true: number}[owner == sensor]
			}
			j.need(said >= last, "coap-stale", e, "the last entry is said to be number %d, where its log had %d", said, last)
			_, last = j.latest(sensor, j.current(e))
			j.need(said >= last, "not-old", e, "the last entry is said to be number %d, where %d had been saved before the request", said, last)
		} else if word == 0 {
			j.need(to > last, "not-stale", e, "number %d is waiting, where its log had %d", to, last)
			j.need(path == "e" || e.At-e.From >= 1495, "not-early", e, "waiting after %.0f ms", e.At-e.From)
		} else if word == 1 {
			j.need(logs(to), "coap-word", e, "number %d, short %v, is said to be in the log, where the last was %d", to, short, last)
		} else if word == -1 {
			j.need(logs(from-1), "coap-word", e, "nothing before number %d, short %v, is said to be missing, where the last was %d", from, short, last)
		} else if e.Answer != nil && e.Answer.State == "refused" {
			j.need(j.taken(e.Sent[len(e.Sent)-1], e.Answer.Outcome), "true-refusals", e, "another entry is said to hold number %d", to)
		}
	case 403:
		j.need(forged, "true-refusals", e, "4.03 for true entries")
	case 503:
		behind := strings.Contains(string(reply.payload), "catching up") && j.unready(e)
		late := strings.Contains(string(reply.payload), "time") && e.At-e.From >= 995
		old := doubts && (late && e.At-e.From >= 1495 || strings.Contains(string(reply.payload), "catching up") && !j.calm(e))
		cause := !j.wasServing(e) || j.rotten(e) || crowded(sensor) || reach < to || behind || old
		j.need(cause || late, "true-refusals", e, "5.03 %q for numbers %d to %d, where the last was %d", reply.payload, first, to, last)
		if !cause && late && j.undisturbed(e, e.At-e.From) { // that may be true, but it owed a receipt or its word
			j.need(false, "coap-in-time", e, "it ran out of time, with no pause, at %s", j.busy(e.From, e.At))
		}
	case 412: // it must be understood if the sensor's latest reading is near, and was signed since the last fault
		calm := j.history[e.Proc][0].At
		for _, h := range j.history[e.Proc] {
			calm = map[bool]float64{true: h.At, false: calm}[h.At < e.At]
		}
		for _, w := range j.weathers {
			calm = map[bool]float64{true: max(w.At, calm), false: calm}[w.At < e.At]
		}
		near := func(entry Hex) bool { return j.signedAt[string(entry[:28])] > max(calm, e.At-10000) }
		radio := sensor%4 == 0 && sensor >= firstHonest && sensor < loggerSensor(0)
		j.need(short && (forged || !radio || latest < 0 || !near(j.log[latest]) || !near(e.Sent[0])), "coap-short", e, "4.12 for number %d, where the last was %d", first, last)
	case 401:
	default:
		j.need(false, "coap-form", e, "code %d %q to a sound request", reply.code, reply.payload)
	}
}

// addresses checks that only a proved address gets more than it sent, and that a waiting request is answered once.
func (j *Judge) addresses() {
	type given struct {
		client int
		echo   string
	}
	echoes, closed := map[given][]*Event{}, map[uint32]*Event{}
	for i := range j.events {
		if e := &j.events[i]; e.Coap != nil {
			for _, raw := range e.Coap.Replies {
				if m, _ := decode(raw); m.options[optionEcho] != nil {
					key := given{e.Coap.Client, string(m.options[optionEcho])}
					echoes[key] = append(echoes[key], e)
				}
			}
		}
	}
	for i := range j.events {
		e := &j.events[i]
		if e.Coap == nil {
			continue
		}
		request, reply := e.Coap.messages()
		if e.Kind == "stray" {
			if len(reply.token) != 4 {
				continue
			}
			// A copy may be answered again only if the first was not left waiting.
			if first := closed[binary.LittleEndian.Uint32(reply.token)]; first != nil && first.Failure == "" {
				j.need(first.Coap.Copies == 2 && !(first.At-first.From > 1400 && j.undisturbed(first, 3500) && reply.code == 204), "coap-once", first, "a second answer")
			}
			continue
		}
		closed[binary.LittleEndian.Uint32(request.token)] = e
		start, size := j.life(e.Proc, e.From), 0
		proved := slices.ContainsFunc(echoes[given{e.Coap.Client, string(request.options[optionEcho])}], func(g *Event) bool {
			return g.Proc == e.Proc && j.life(g.Proc, g.At) == start
		})
		for _, raw := range e.Coap.Replies {
			size += len(raw)
		}
		if !proved && size > 0 {
			j.need(size <= e.Coap.Copies*len(e.Coap.Request), "coap-no-more", e, "%d bytes for %d, to an unproved address", size, len(e.Coap.Request))
		}
	}
}
