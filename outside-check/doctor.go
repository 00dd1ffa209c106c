package main

// Proof that each check can fail: lies are planted in copies of the record, one at a time.

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
)

// A lie is planted in the last events that it fits, and the named check must then fail more often than before.
type Lie struct {
	check string
	count int
	fits  func(e *Event) bool
	plant func(e *Event)
}

func answer(kind, state string) func(*Event) bool {
	return func(e *Event) bool {
		return e.Kind == kind && e.Answer != nil && e.Line == 0 && e.Coap == nil && e.Answer.Error == "" && (state == "" && len(e.Answer.Entries) != 1 && (e.Answer.Entries == nil || len(e.Answer.Entries) > 1) ||
			len(e.Answer.Outcomes) == 1 && (e.Answer.Outcomes[0].State == state || e.Answer.Outcomes[0].Reason == state))
	}
}

func kind(name string) func(*Event) bool { return func(e *Event) bool { return e.Kind == name } }

// aired fits an answer over CoAP by its code and first byte.
func aired(kind string, code, word int, also func(request Message, x *Exchange) bool) func(*Event) bool {
	return func(e *Event) bool {
		if e.Kind != kind || e.Coap == nil {
			return false
		}
		request, reply := e.Coap.messages()
		return reply.code == code && (word < 0 || len(reply.payload) > 0 && int(reply.payload[0]) == word) && (also == nil || also(request, e.Coap))
	}
}

func reply(change func(m *Message)) func(*Event) {
	return func(e *Event) {
		_, m := e.Coap.messages()
		change(&m)
		e.Coap.Replies[len(e.Coap.Replies)-1] = m.encode()
	}
}

func refuse(reason string, code int) func(*Event) {
	return func(e *Event) {
		e.Code, e.Answer = code, &Answer{Outcomes: []Outcome{{State: "refused", Reason: reason, Retry: code == 503}}}
	}
}

func says(state string) func(*Event) {
	return func(e *Event) { e.Code, e.Answer = 202, &Answer{Outcomes: []Outcome{{State: state}}} }
}

const all = 1 << 30

var lies = []Lie{
	{"certified", 1, answer("submit", "saved"), func(e *Event) { e.Answer.Seal.Signers[0] &= e.Answer.Seal.Signers[0] - 1 }},
	{"certified", 1, answer("submit", "saved"), func(e *Event) { e.Answer.Outcomes[0].Path[0][0] ^= 1 }},
	{"certified", 1, aired("submit", 204, 2, nil), reply(func(m *Message) { m.payload[9] ^= 1 })},
	{"durable", 1, answer("submit", "saved"), func(e *Event) { e.Answer.Outcomes[0].Index-- }},
	{"durable", 1, kind("gauge"), func(e *Event) { e.Answer.Index-- }},
	{"one-payload", 9, answer("replay", "saved"), func(e *Event) { e.Answer.Outcomes[0].Entry[24] ^= 1 }},
	{"one-order", 1, answer("page", ""), func(e *Event) { slices.Reverse(e.Answer.Entries) }},
	{"reaches-all", 30, answer("final", ""), func(e *Event) { e.Answer.Entries = e.Answer.Entries[:len(e.Answer.Entries)*(1-min(1, e.Proc))] }},
	{"sensor-order", all, answer("final", ""), func(e *Event) { slices.Reverse(e.Answer.Entries) }},
	{"no-forgery", 30, answer("final", ""), func(e *Event) {
		append(slices.DeleteFunc(slices.Clone(e.Answer.Entries), isMark), make(Hex, 85))[0][80] ^= 1
	}},
	{"no-forgery", 1, answer("forgery", "refused"), says("waiting")},
	{"no-forgery", 1, aired("forgery", 403, -1, nil), reply(func(m *Message) { m.code, m.payload = 204, []byte{0, 9, 0} })},
	{"never-back", 1, answer("final", ""), func(e *Event) { e.Answer.Seal.Head.Size-- }},
	{"catches-up", 1, answer("final", ""), func(e *Event) { e.Answer.Seal.Head.Size = 1 }},
	{"bounded", 1, kind("signal"), func(e *Event) { e.Code = 128 << 10 }},
	{"stays-up", 1, kind("ended"), func(e *Event) { e.Code = 101 }},
	{"timely", all, kind("due"), func(e *Event) { e.From -= 3000 }},
	{"resumes", all, kind("submit"), func(e *Event) { e.At += 5000 }},
	{"recovers", all, kind("submit"), func(e *Event) { e.At += 15000 }},
	{"drains", 1, kind("due"), func(e *Event) { e.Sent[0][24] ^= 1; e.From -= 1000 }},
	{"needs-quorum", all, kind("stage"), func(e *Event) { e.Code = map[bool]int{true: outage, false: e.Code}[e.Text == "calm"] }},
	{"old-receipts", all, kind("again"), func(e *Event) { e.At += 3000 }},
	{"true-reads", 1, answer("consistency", ""), func(e *Event) { e.Answer.From++ }},
	{"true-reads", 1, answer("stream", ""), func(e *Event) { e.Text += "0" }},
	{"true-reads", 1, answer("last", ""), func(e *Event) { e.Answer.Last++ }},
	{"true-lists", 1, func(e *Event) bool { return e.Answer != nil && len(e.Answer.Readings) > 2 }, func(e *Event) { e.Answer.Readings = slices.Delete(e.Answer.Readings, 1, 2) }},
	{"not-stale", 99, answer("last", ""), func(e *Event) { e.Answer = &Answer{} }},
	{"not-stale", 9, answer("replay", "saved"), says("waiting")},
	{"not-stale", 9, aired("replay", 204, 2, nil), reply(func(m *Message) { m.payload = []byte{0, 9, 0} })},
	{"coap-stale", 9, aired("replay", 204, 2, nil), reply(func(m *Message) { m.payload = pack(byte(4), uint64(0)) })},
	{"not-old", 99, answer("last", ""), func(e *Event) { e.Answer = &Answer{} }},
	{"not-old", all, answer("list", ""), func(e *Event) { e.From += lateMs + slack + 1000 }},
	{"true-refusals", 9, answer("last", ""), func(e *Event) { e.Code, e.Answer = 503, &Answer{Error: "this node's log may be old"} }},
	{"true-refusals", 9, aired("latest", 204, -1, nil), reply(func(m *Message) { m.code, m.payload = 503, []byte("catching up") })},
	{"not-early", 9, answer("submit", "saved"), says("waiting")},
	{"in-time", 1, answer("submit", "saved"), func(e *Event) { e.From = e.At - 2001 - slack }},
	{"well-formed", 1, answer("submit", "saved"), func(e *Event) { e.Code = 202 }},
	{"well-formed", 1, answer("submit", "not_ready"), func(e *Event) { e.Lacks = "Retry-After" }},
	{"tells-once", 1, func(e *Event) bool { return e.Line == 1 }, func(e *Event) { e.Answer.Outcomes[0].State = "told" }},
	{"true-refusals", 9, answer("replay", "saved"), refuse("too_far_ahead", 503)},
	{"true-refusals", 9, answer("replay", "saved"), refuse("overloaded", 503)},
	{"true-refusals", 1, answer("replay", "saved"), refuse("not_ready", 503)},
	{"true-refusals", 9, answer("page", ""), func(e *Event) { e.Code, e.Answer = 503, &Answer{Error: "the node is starting or catching up"} }},
	{"true-refusals", 1, answer("replay", "saved"), refuse("bad_signature", 422)},
	{"true-refusals", 1, answer("rival", "number_taken"), func(e *Event) { e.Sent[0] = e.Answer.Outcomes[0].Logged.Entry }},
	{"true-refusals", 1, aired("submit", 204, 2, nil), reply(func(m *Message) { m.code = 403 })},
	{"true-refusals", 9, aired("replay", 204, 2, nil), reply(func(m *Message) { m.code = 503 })},
	{"coap-form", 1, aired("submit", 204, 2, nil), reply(func(m *Message) { m.token[0] ^= 1 })},
	{"coap-in-time", 1, aired("submit", 204, 2, nil), func(e *Event) { e.From = e.At - 1501 - slack }},
	{"coap-in-time", 9, aired("replay", 204, 2, func(m Message, _ *Exchange) bool { return string(m.options[optionPath]) == "r" }), func(e *Event) {
		e.From = e.At - 1000
		reply(func(m *Message) { m.code, m.payload = 503, []byte("the node is overloaded or out of time") })(e)
	}},
	{"coap-trimmed", 9, aired("submit", 204, 2, func(m Message, _ *Exchange) bool { return m.options[optionETag] != nil }), reply(func(m *Message) { m.payload = m.payload[:len(m.payload)-32] })},
	{"coap-short", 99, aired("submit", 204, 2, func(m Message, _ *Exchange) bool { return m.payload[0] >= 0x80 }), reply(func(m *Message) { m.code = 412 })},
	{"coap-word", 1, aired("odd", 204, -1, nil), func(e *Event) {
		binary.LittleEndian.PutUint64(e.Sent[len(e.Sent)-1][5:], 1<<62)
		e.Sent[len(e.Sent)-1][0] = 1
		reply(func(m *Message) { m.payload = []byte{1, 9, 0} })(e)
	}},
	{"coap-no-more", 1, aired("replay", 401, -1, nil), reply(func(m *Message) { m.payload = make([]byte, 200) })},
	{"coap-once", all, func(e *Event) bool { return e.Coap != nil && e.Coap.Copies == 2 }, func(e *Event) { e.Coap.Copies = 1 }},
	{"no-false-loss", 99, answer("status", ""), func(e *Event) { e.Answer.Protocol.JournalLost = true }},
	{"no-false-ban", 1, answer("status", ""), func(e *Event) { e.Answer.Protocol.Banned = []int{1} }},
	{"coap-403", 1, aired("forgery", 412, -1, nil), reply(func(m *Message) { m.code, m.payload = 204, []byte{1, 9, 0} })},
	{"says-unwell", 1, answer("status", ""), func(e *Event) { e.Answer.Condition, e.Answer.Protocol.JournalLost = "healthy", true }},
	{"says-unwell", all, kind("ready"), func(e *Event) { e.From += unwellMs + slack + 1000 }},
	{"follows-all", 1, kind("follower"), func(e *Event) { e.Answer.Index++ }},
	{"gauge-keeps", 1, kind("fed"), func(e *Event) { e.Code++ }},
	{"gate-safe", all, kind("gate"), func(e *Event) { e.Code = 0 }},
	{"gate-true", all, kind("gate"), func(e *Event) { e.Code = 10 }},
	{"true-tools", 1, kind("doubted"), func(e *Event) { e.Code = 0 }},
}

// These have their cases only in the plan `field`.
var fieldLies = []Lie{
	{"gate-safe", all, asked("gate", "ford"), func(e *Event) { e.Code = 0 }},
	{"gate-safe", all, asked("gate", "surge"), func(e *Event) { e.Code = 0 }},
	{"gate-safe", all, asked("gate", "storm"), func(e *Event) { e.Code = 0 }},
	{"gate-safe", all, kind("far gate"), func(e *Event) { e.Code = 0 }},
	{"gate-true", all, asked("gate", "drizzle"), func(e *Event) { e.Code = 10 }},
	{"true-alerts", 1, asked("alert", "surge"), func(e *Event) { e.Text = "ebb" }},
	{"true-alerts", all, asked("alert", "ford"), func(e *Event) { e.Kind = "all-clear" }},
	{"mqtt-keeps", 1, kind("published"), func(e *Event) { e.Code++ }},
}

// These have theirs only in the plan `liars`.
var toolLies = []Lie{
	{"certified", 1, served("submitted"), func(e *Event) { e.Answer.Seal.Head.Round++ }},
	{"durable", 1, served("python submit"), func(e *Event) { e.Answer.Index-- }},
	{"durable", 1, served("forgetful"), func(e *Event) { e.Answer.Index-- }},
	{"tool-saves", 1, served("submitted"), func(e *Event) { e.Wait++ }},
	{"tool-saves", 1, served("python submit"), func(e *Event) { e.Wait++ }},
	{"tool-saves", 1, said("saved"), func(e *Event) { e.Text = "saved 99999" }},
	{"tool-saves", all, said("saved"), func(e *Event) { e.At -= 2000 }},
	{"tool-last", 1, served("python last"), func(e *Event) { e.Answer.Last /= 2 }},
	{"tool-last", 1, served("python last"), func(e *Event) { e.Answer.Last *= 2 }},
	{"tool-last", all, served("tailed"), func(e *Event) { e.From = e.At + 1000 }},
	{"tool-reads", 1, served("tailed"), func(e *Event) { e.Answer.Outcomes[1].Entry[24] ^= 1 }},
	{"tool-reads", 1, served("python follow"), func(e *Event) { e.Answer.Outcomes = e.Answer.Outcomes[1:] }},
	{"tool-serves", all, served("tailed"), func(e *Event) { e.Answer.Error = "no node answers" }},
	{"tool-keeps", 1, asked("given", "forgetful"), func(e *Event) { e.Code++ }},
	{"tool-keeps", all, said("saved"), func(e *Event) { e.Text = "recorded 1" }},
	{"whole-rows", all, kind("final"), func(e *Event) {
		for _, entry := range e.Answer.Entries {
			entry[26] = 0
		}
	}},
	{"follows-all", 1, kind("steady"), func(e *Event) { e.Answer.Index-- }},
	{"follows-soon", all, kind("steady"), func(e *Event) { e.At += float64(1000 + 2000*f + slack) }},
	{"gate-safe", all, kind("steady gate"), func(e *Event) { e.Code = 0 }},
	{"same-alerts", all, func(e *Event) bool { return e.Kind == "document" && e.Code == 1 }, func(e *Event) { e.Answer.Summary = "" }},
}

// And these in the plan `mistakes`.
var mistakeLies = []Lie{
	{"refuses", 1, kind("mistake"), func(e *Event) { e.Code = 0 }},
	{"refuses", 1, kind("mistake"), func(e *Event) { e.Code = 101 }},
	{"leaves-alone", 1, kind("mistake"), func(e *Event) { e.Lacks = "a file" }},
	{"keeps-secrets", 1, kind("secrets"), func(e *Event) { e.Code++ }},
	{"true-tools", 1, asked("doubted", "status"), func(e *Event) { e.Code = 0 }},
	{"no-reflection", 1, kind("reflected"), func(e *Event) { e.Code = 1 }},
	{"rests", all, kind("rested"), func(e *Event) { e.Code = 0 }},
	{"rests", 1, kind("rested"), func(e *Event) { e.Wait *= 9 }},
	{"true-refusals", 1, answer("odd", "saved"), refuse("bad_signature", 422)},
}

func served(kind string) func(*Event) bool {
	return func(e *Event) bool { return e.Kind == kind && e.Answer != nil && e.Answer.Error == "" }
}

func said(word string) func(*Event) bool {
	return func(e *Event) bool { return e.Kind == "firmware" && strings.HasPrefix(e.Text, word) }
}

func asked(kind, rule string) func(*Event) bool {
	return func(e *Event) bool { return e.Kind == kind && e.Text == rule }
}

func (lie Lie) caught(before *Judge) bool {
	copied := slices.Clone(events)
	for i := len(copied) - 1; i >= 0 && lie.count > 0; i-- {
		if lie.fits(&events[i]) {
			copied[i], lie.count = Event{}, lie.count-1
			must(0, json.Unmarshal(must(json.Marshal(events[i])), &copied[i]))
			lie.plant(&copied[i])
		}
	}
	return len(judge(copied, io.Discard).broken[lie.check]) > len(before.broken[lie.check])
}

func verdict(control, doctored bool) string {
	if control {
		broken := judge(events, io.Discard).broken
		fmt.Printf("control: %d breaches of one-order, %d of durable, %d of one-payload\n", len(broken["one-order"]), len(broken["durable"]), len(broken["one-payload"]))
		if broken["one-order"] == nil || broken["durable"] == nil {
			return "FAIL: f+1 twins showed no fork, so this checker proves nothing"
		}
		return "PASS: f+1 twins forked the log, and were caught"
	}
	j := judge(events, os.Stdout)
	if j.report(os.Stdout); doctored {
		var missed []string
		if fielded {
			lies = fieldLies
		} else if lying {
			lies = toolLies
		} else if mistaken {
			lies = mistakeLies
		}
		lies := slices.DeleteFunc(lies, func(lie Lie) bool { return untimed && !has(timeless, lie.check) })
		for i, lie := range lies {
			if !lie.caught(j) {
				missed = append(missed, fmt.Sprint(lie.check, " (", i, ")"))
			}
		}
		if fmt.Printf("%d of %d planted lies were caught\n", len(lies)-len(missed), len(lies)); missed != nil {
			return "FAIL: the judge missed a planted breach of " + strings.Join(missed, ", ")
		}
	}
	if len(j.broken) > 0 {
		return "FAIL: broke " + strings.Join(slices.Sorted(maps.Keys(j.broken)), ", ")
	}
	return "PASS: every check held"
}
