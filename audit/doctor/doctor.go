// Package doctor shows that each check can fail. It plants lies in copies of a true record, one at a time, and the named
// check must then have more breaches than before.
package doctor

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"tidewatch/audit/check"
	"tidewatch/audit/coap"
	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

type (
	event = record.Event
	// A filter must not change the event.
	filter = func(*event) bool
	change = func(*event)
	// planting changes a record, of which only the list itself is a copy.
	planting func([]event) []event
)

type lie struct {
	breaks check.Check
	what   string
	plant  planting
}

// HasLies says whether any have their cases in a plan.
func HasLies(plan string) bool { return lies[plan] != nil }

// Try plants each of the plan's lies, and gives the number that the judge missed.
func Try(events []event, roster *proof.Roster, setup *record.Setup, before *check.Report, out io.Writer) (missed int) {
	tried := kit.Filter(lies[setup.Plan], func(l lie) bool { return !setup.Untimed || l.breaks.IsTimeless() })
	for some := range slices.Chunk(tried, kit.If(len(events) < 200_000, 4, 1)) {
		isCaught := make([]bool, len(some))
		kit.Each(kit.Below(len(some)), func(i int) {
			after := check.Judge(some[i].plant(slices.Clone(events)), roster, setup)
			isCaught[i] = after.Verdicts[some[i].breaks].Breaches > before.Verdicts[some[i].breaks].Breaches
		})
		for i, l := range some {
			if !isCaught[i] {
				missed++
				fmt.Fprintf(out, "MISSED by %s: %s\n", l.breaks, l.what)
			}
		}
	}
	fmt.Fprintf(out, "%d of %d planted lies were caught\n", len(tried)-missed, len(tried))
	return missed
}

func edit(e *event, how change) {
	text := kit.Must(json.Marshal(e))
	*e = event{}
	kit.Check(json.Unmarshal(text, e))
	how(e)
}

// lastFew changes so many of the last events that fit.
func lastFew(count int, fits filter, how change) planting {
	return func(events []event) []event {
		for i, left := len(events)-1, count; i >= 0 && left != 0; i-- {
			if fits(&events[i]) {
				edit(&events[i], how)
				left--
			}
		}
		return events
	}
}

func last(fits filter, how change) planting  { return lastFew(1, fits, how) }
func every(fits filter, how change) planting { return lastFew(-1, fits, how) }

func first(fits filter, how change) planting {
	return func(events []event) []event {
		if at := slices.IndexFunc(events, func(e event) bool { return fits(&e) }); at >= 0 {
			edit(&events[at], how)
		}
		return events
	}
}

// added puts notes just before the first receipt.
func added(notes ...event) planting {
	return func(events []event) []event {
		at := max(0, slices.IndexFunc(events, func(e event) bool { return saved(&e) }))
		for _, note := range notes {
			note.From, note.At = events[at].At, events[at].At
			events = slices.Insert(events, at, note)
			at++
		}
		return events
	}
}

func both(one, other filter) filter { return func(e *event) bool { return one(e) && other(e) } }

func is(kind record.Kind) filter { return func(e *event) bool { return e.Kind == kind } }

func named(kind record.Kind, text string) filter {
	return func(e *event) bool { return e.Kind == kind && e.Text == text }
}

func of(node int) filter { return func(e *event) bool { return e.Process == node } }

// served fits a whole answer that is no error.
func served(kind record.Kind) filter {
	return func(e *event) bool { return e.Kind == kind && e.Answer != nil && e.Answer.Error == "" && e.Line == 0 }
}

// page fits one with two sensors' entries or more.
func page(kind record.Kind) filter {
	return both(served(kind), func(e *event) bool { return len(signedIn(e)) > 1 })
}

// signedIn gives the places of the sensors' entries in a page.
func signedIn(e *event) []int {
	return kit.Filter(kit.Below(len(e.Answer.Entries)), func(at int) bool { return e.Answer.Entries[at].IsOfSensor() })
}

// outcome fits the answer to a single entry, by its state or its reason.
func outcome(kind record.Kind, word string) filter {
	return both(served(kind), func(e *event) bool {
		all := e.Answer.Outcomes
		return len(all) == 1 && (all[0].State == word || all[0].Reason == word)
	})
}

var saved, replayed = outcome(record.Submit, "saved"), outcome(record.Replay, "saved")

// aired fits an answer over CoAP by its code.
func aired(kind record.Kind, code int) filter {
	return both(is(kind), overCoap(func(_, reply coap.Message) bool { return reply.Code == code }))
}

// proved fits a receipt over CoAP.
func proved(kind record.Kind) filter {
	return both(is(kind), overCoap(func(_, reply coap.Message) bool { return reply.Word() == coap.Proof }))
}

func overCoap(fits func(request, reply coap.Message) bool) filter {
	return func(e *event) bool { return e.Coap != nil && fits(e.Coap.Messages()) }
}

func reply(how func(*coap.Message)) change {
	return func(e *event) {
		_, message := e.Coap.Messages()
		how(&message)
		e.Coap.Replies[len(e.Coap.Replies)-1] = message.Encode()
	}
}

func replies(code int, payload string) change {
	return reply(func(m *coap.Message) { m.Code, m.Payload = code, []byte(payload) })
}

func refuses(reason string, code int) change {
	return func(e *event) {
		e.Code, e.Answer = code, &record.Answer{Outcomes: []record.Outcome{{State: "refused", Reason: reason, Retry: code == 503}}}
	}
}

func fails(code int, text string) change {
	return func(e *event) { e.Code, e.Answer = code, &record.Answer{Error: text} }
}

func waits(e *event) {
	e.Code, e.Answer = 202, &record.Answer{Outcomes: []record.Outcome{{State: "waiting"}}}
}

func code(to int) change          { return func(e *event) { e.Code = to } }
func endsLater(ms float64) change { return func(e *event) { e.At += ms } }
func takes(ms float64) change     { return func(e *event) { e.From = e.At - ms } }
