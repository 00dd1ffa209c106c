package check

import (
	"bytes"
	"encoding/binary"
	"slices"

	"tidewatch/audit/coap"
	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// coapWaitMs is how long /r and /w wait for a receipt.
const coapWaitMs = 1500

var wordsAt = map[string][]int{
	"":  {coap.NoWord, coap.EndsAt},
	"e": {coap.Waiting, coap.Logged},
	"r": {coap.Waiting, coap.Logged, coap.Proof, coap.OtherProof},
	"w": {coap.Waiting, coap.Logged, coap.Proof, coap.OtherProof},
	"l": {coap.Waiting, coap.Proof, coap.OtherProof},
}

// decodeProof makes a proof into an answer like HTTP's. The root, and the hashes that were left out, come from the final log.
func (j *judge) decodeProof(e *event) *record.Answer {
	request, reply := e.Coap.Messages()
	if reply.Word() != coap.Proof && reply.Word() != coap.OtherProof {
		return nil
	}
	defer func() {
		j.expect(Certified, recover() == nil, e, "a proof that is cut, or whose index is beyond its seal")
	}()
	rest := slices.Clip(reply.Payload[1:])
	take := func(count int) (part []byte) {
		part, rest = rest[:count], rest[count:]
		return part
	}
	number := func() int64 { return int64(binary.LittleEndian.Uint64(take(8))) }
	a := &record.Answer{Inclusion: proof.Inclusion{Entry: e.Sent[len(e.Sent)-1]}, Seal: new(proof.Seal)}
	if reply.Word() == coap.OtherProof {
		a.Entry = take(kit.If(proof.Entry(rest).IsGap(), 85, kit.If(proof.Entry(rest).IsPack(), 22+int(rest[21]), 86+6*int(rest[21]))))
	}
	head := &a.Seal.Head
	a.Index, head.Round, head.Size = number(), number(), number()
	head.Root, a.Seal.Signature = j.root(head.Size), take(48)
	a.Seal.Signers = take((len(j.roster.OfRound(head.Round).Nodes) + 7) / 8)
	for len(rest) > 0 {
		a.Path = append(a.Path, take(32))
	}
	if request.Options[coap.ETag] != nil {
		whole, trimmed := j.tree.Path(a.Index, head.Size), request.Trims(a.Index, head.Size)
		j.expect(CoapTrimmed, len(a.Path)+trimmed == len(whole), e, "%d hashes of %d, where %d should be left out", len(a.Path), len(whole), trimmed)
		a.Path = append(a.Path, whole[len(whole)-trimmed:]...)
	}
	return a
}

func (j *judge) checkCoap(e *event, isCrowded func(int) bool) {
	request, reply := e.Coap.Messages()
	j.checkCoapTimes(e, request)
	j.checkCoapForms(e, request)
	if reply.Code == 0 {
		return
	}
	j.remark("coap %d, first byte %d", reply.Code, reply.Word())
	if reply.Word() == coap.EndsAt && len(reply.Payload) == 9 {
		said, last := binary.LittleEndian.Uint64(reply.Payload[1:]), j.lastNumber(e.Sent[0].Sensor(), j.known(e))
		j.expect(CoapStale, said >= last, e, "code %d says that the log ends at number %d, where it had %d", reply.Code, said, last)
		j.expect(CoapWord, j.mayHaveLogged(e, said), e, "the log is said to end at number %d", said)
	}
	mayBeForged := j.mayBeForged(e, e.Sent...)
	switch reply.Code {
	case 204:
		j.checkWord(e, request, reply.Word())
	case 403:
		j.expect(TrueRefusals, mayBeForged, e, "4.03 for true entries")
	case 503:
		j.checkCoapExcuse(e, request, reply.Payload, isCrowded(e.Sent[0].Sensor()) || j.isBeyondShare(e, e.Sent[len(e.Sent)-1]))
	case 412:
		j.expect(CoapShort, request.IsShort() && (mayBeForged || !j.mustExpand(e)), e, "4.12 for number %d", e.Sent[0].First())
	default:
		j.expect(CoapForm, reply.Code == 401, e, "code %d %q to a sound request", reply.Code, reply.Payload)
	}
}

func (j *judge) checkCoapTimes(e *event, request coap.Message) {
	path, limitMs := request.Path(), 0.0
	switch path {
	case "r", "w":
		limitMs = coapWaitMs
	case "l":
		limitMs = j.lastLimitMs(e)
	}
	if limitMs == 0 && j.mayBeForged(e, e.Sent...) { // The node gives its peers two round trips to confirm the roster.
		limitMs = 2 * 2 * j.delayMs(e.From)
		if took := e.At - e.From; took > slackMs && took <= slackMs+limitMs {
			j.remark("KNOWN MISS: a forgery was not answered at once")
		}
	}
	j.expectInTime(CoapInTime, e, e.At, limitMs, "answered")
	if request.Type == coap.Confirmable && (path == "w" || path == "l") {
		j.expectInTime(CoapInTime, e, e.Coap.FirstReplyAt, kit.If(path == "l", coapWaitMs, 0.0), "acknowledged")
	}
}

func (j *judge) checkCoapForms(e *event, request coap.Message) {
	for i, raw := range e.Coap.Replies {
		reply, ok := coap.Decode(raw)
		if reply.Code == 0 {
			ok = ok && (request.Path() == "w" || request.Path() == "l") && reply.Type == coap.Acknowledgement
		} else {
			// An empty acknowledgement before it may have been the copy's.
			isPiggybacked := request.Type == coap.Confirmable && (i == 0 || e.Coap.Copies == 2 && reply.Type == coap.Acknowledgement)
			ok = ok && bytes.Equal(reply.Token, request.Token) && reply.Type == kit.If(isPiggybacked, coap.Acknowledgement, coap.Unconfirmed)
		}
		j.expect(CoapForm, ok && (reply.Code != 503 || reply.Options[coap.MaxAge] != nil), e, "reply %d to a request of type %d is %.9x", i, request.Type, []byte(raw))
	}
}

// mayHaveLogged says whether the node's log can have had that number. If so, its follower sees a seal over it within a second.
func (j *judge) mayHaveLogged(e *event, number uint64) bool {
	index := j.holder(e.Sent[0].Sensor(), number)
	return number == 0 || index >= 0 && (j.seenAt(index) < e.At+1000 || !j.isUndisturbed(e, e.At-e.From+1000))
}

func (j *judge) checkWord(e *event, request coap.Message, word int) {
	for i, entry := range e.Sent {
		if !j.mayBeTrue(e, entry) { // A forgery that is passed over as logged already is promised a 4.03 too.
			isPassedOver := (request.IsShort() || j.mayHaveLogged(e, entry.Key())) && (i < len(e.Sent)-1 || word != coap.Waiting && word != coap.Proof)
			j.expect(kit.If(isPassedOver, Coap403, NoForgery), false, e, "2.04 for a forgery, entry %d of %d", i+1, len(e.Sent))
		}
	}
	j.expect(CoapForm, slices.Contains(wordsAt[request.Path()], word), e, "first byte %d", word)
	mine := e.Sent[len(e.Sent)-1]
	last := j.lastNumber(mine.Sensor(), j.known(e))
	switch {
	case request.Path() == "l":
		var said uint64
		if e.Answer != nil && e.Answer.Entry.Sensor() == mine.Sensor() {
			said = e.Answer.Entry.Last()
		}
		saved := j.lastNumber(mine.Sensor(), j.current(e))
		j.expect(CoapStale, said >= last, e, "the last entry is said to be number %d, where its log had %d", said, last)
		j.expect(NotOld, said >= saved, e, "the last entry is said to be number %d, where %d had been saved before the request", said, saved)
	case word == coap.Waiting:
		j.expect(NotStale, mine.Key() > last, e, "number %d is waiting, where its log had %d", mine.Last(), last)
		j.expect(NotEarly, request.Path() == "e" || e.At-e.From >= coapWaitMs-5, e, "waiting after %.0f ms", e.At-e.From)
	case word == coap.Logged:
		j.expect(CoapWord, j.mayHaveLogged(e, mine.Key()), e, "number %d is said to be in the log, where the last was %d", mine.Last(), last)
	case word == coap.NoWord:
		j.expect(CoapWord, j.mayHaveLogged(e, mine.First()-1), e, "nothing before number %d is said to be missing, where the last was %d", mine.First(), last)
	case e.Answer != nil && e.Answer.Entry.Payload() != mine.Payload():
		j.expect(TrueRefusals, j.isTakenBy(mine, e.Answer.Index), e, "another entry is said to hold number %d", mine.Last())
	}
}

func (j *judge) checkCoapExcuse(e *event, request coap.Message, excuse []byte, isCrowded bool) {
	reach, took := j.lastNumber(e.Sent[0].Sensor(), j.known(e)), e.At-e.From
	for _, entry := range e.Sent {
		if entry.First() <= reach+1 {
			reach = max(reach, entry.Last())
		}
	}
	saysBehind, isLate := bytes.Contains(excuse, []byte("catching up")), bytes.Contains(excuse, []byte("time")) && took >= 995
	doubts := request.Path() == "l" && j.mayBeOld(e) && (isLate && took >= coapWaitMs-5 || saysBehind && !j.isCalm(e))
	doubts = doubts || saysBehind && j.mayBeForged(e, e.Sent...) && j.mayDoubt(CoapInTime, e, 300)
	hasCause := !j.wasServing(e) || j.isRotten(e) || isCrowded || reach < e.Sent[len(e.Sent)-1].Last() || saysBehind && j.mayBeUnready(e) || doubts
	j.expect(TrueExcuses, hasCause || isLate, e, "5.03 %q", excuse)
	if !hasCause && isLate && j.isUndisturbed(e, took) { // That may be true, but it owed a receipt or its word.
		j.expect(CoapInTime, false, e, "it ran out of time, with no pause, at %s", j.usage(e.From, e.At))
	}
}

// mustExpand says whether a short form must be understood: it and the sensor's latest reading were signed lately, and since the last fault.
func (j *judge) mustExpand(e *event) bool {
	since := e.At - 10000
	for _, fault := range slices.Concat(j.history[e.Process], j.weathers) {
		if fault.At < e.At {
			since = max(since, fault.At)
		}
	}
	sensor := e.Sent[0].Sensor()
	return j.IsRadio(sensor) && j.signedAt[j.newest(sensor, j.known(e)).Payload()] > since && j.signedAt[e.Sent[0].Payload()] > since
}

// checkEchoes wants only a proved address to get more than it sent.
func (j *judge) checkEchoes() {
	type grant struct {
		client, process int
		life            *event
		echo            string
	}
	exchanges, granted := kit.Filter(j.events, func(e *event) bool { return e.Coap != nil }), map[grant]bool{}
	for _, e := range exchanges {
		if _, reply := e.Coap.Messages(); reply.Options[coap.Echo] != nil {
			granted[grant{e.Coap.Client, e.Process, j.life(e.Process, e.At), string(reply.Options[coap.Echo])}] = true
		}
	}
	for _, e := range exchanges {
		request, _ := e.Coap.Messages()
		size := len(slices.Concat(e.Coap.Replies...))
		if size > 0 && !granted[grant{e.Coap.Client, e.Process, j.life(e.Process, e.From), string(request.Options[coap.Echo])}] {
			j.expect(CoapNoMore, size <= e.Coap.Copies*len(e.Coap.Request), e, "%d bytes for %d, to an unproved address", size, len(e.Coap.Request))
		}
	}
}

// checkSecondAnswers lets a copy of a request be answered too, but only if the first was not left waiting.
func (j *judge) checkSecondAnswers() {
	answered := map[string]*event{} // by token
	for _, e := range j.events {
		if e.Coap != nil && e.Failure == "" {
			request, _ := e.Coap.Messages()
			answered[string(request.Token)] = e
		}
	}
	for _, e := range j.all(record.Stray) {
		reply, _ := coap.Decode(e.Bytes)
		if first := answered[string(reply.Token)]; first != nil {
			hadWaited := wasLeftWaiting(first) && j.isUndisturbed(first, 3500) && reply.Code == 204
			j.expect(CoapOnce, first.Coap.Copies == 2 && !hadWaited, first, "a second answer")
		}
	}
}

// wasLeftWaiting goes by what the node said: it acknowledged both copies, or it gave its word and no receipt after the wait.
// A late receipt shows nothing, since the request may have lain in the socket.
func wasLeftWaiting(e *event) bool {
	_, reply := e.Coap.Messages()
	isReceipt := reply.Word() == coap.Proof || reply.Word() == coap.OtherProof
	return len(e.Coap.Replies) > 2 || reply.Code == 204 && !isReceipt && e.At-e.From > coapWaitMs-100
}
