package doctor

import (
	"encoding/binary"
	"slices"
	"strings"

	"tidewatch/audit/check"
	"tidewatch/audit/coap"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// lies are listed under the plan that has their cases.
var lies = map[string][]lie{
	"short":     slices.Concat(aboutTheLog, aboutMarks, aboutFreshness, aboutWaits, aboutReads, aboutSubmissions, aboutCoap, aboutNodes, aboutPrograms),
	"outages":   inOutages,
	"power":     aboutSyncs,
	"field":     inTheField,
	"liars":     aboutTools,
	"rosters":   aboutChanges,
	"flood":     inTheOffice,
	"retention": aboutRetention,
	"clocks":    aboutClocks,
	"rumours":   aboutRumours,
	"duty":      onDuty,
	"fleet":     inTheFleet,
	"mistakes":  aboutMistakes,
}

const coapWaiting, coapLogged = "\x00\x09\x00", "\x01\x09\x00"

func reversesPage(e *event) { slices.Reverse(e.Answer.Entries) }

var aboutTheLog = []lie{
	{check.Certified, "a seal lacks a signer", last(saved, func(e *event) { e.Answer.Seal.Signers[0] &= e.Answer.Seal.Signers[0] - 1 })},
	{check.Certified, "a receipt has a false path", last(saved, func(e *event) { e.Answer.Outcomes[0].Path[0][0] ^= 1 })},
	{check.Certified, "a receipt over CoAP names another round", last(proved(record.Submit), reply(func(m *coap.Message) { m.Payload[9] ^= 1 }))},
	{check.Durable, "a receipt names another index", last(saved, func(e *event) { e.Answer.Outcomes[0].Index-- })},
	{check.Durable, "the gauge prints another index", last(served(record.Gauge), func(e *event) { e.Answer.Index-- })},
	{check.OnePayload, "a replay gets another value's receipt", lastFew(9, replayed, func(e *event) { e.Answer.Outcomes[0].Entry[24] ^= 1 })},
	{check.OneOrder, "a page runs backwards", last(page(record.Page), reversesPage)},
	{check.ReachesAll, "only one node has a final log", every(page(record.Final), func(e *event) {
		if e.Process > 0 {
			e.Answer.Entries = nil
		}
	})},
	{check.SensorOrder, "the final logs run backwards", every(page(record.Final), reversesPage)},
	{check.NoForgery, "the final logs have false signatures", every(page(record.Final), func(e *event) { e.Answer.Entries[signedIn(e)[0]][80] ^= 1 })},
	{check.NoForgery, "a forgery waits", last(outcome(record.Forgery, "refused"), waits)},
	{check.NoForgery, "a forgery waits over CoAP", last(aired(record.Forgery, 403), replies(204, coapWaiting))},
	{check.NeverBack, "a final log is shorter than an earlier answer", func(events []event) []event {
		var shown int64
		events = last(both(served(record.Stream), of(0)), func(e *event) { shown = e.Answer.Seal.Head.Size })(events)
		return last(both(served(record.Final), of(0)), func(e *event) { e.Answer.Seal.Head.Size = shown - 1 })(events)
	}},
	{check.CatchesUp, "a final log has one entry", last(served(record.Final), func(e *event) { e.Answer.Seal.Head.Size = 1 })},
}

// marks changes all that the final logs hold.
func marks(how func(mark proof.Entry)) planting {
	return every(served(record.Final), func(e *event) {
		for _, entry := range e.Answer.Entries {
			if _, isMark := entry.Mark(); isMark {
				how(entry)
			}
		}
	})
}

func shiftsTime(seconds int64) planting {
	return marks(func(mark proof.Entry) {
		if logged := mark.TimeMs(); logged != 0 {
			binary.LittleEndian.PutUint64(mark[13:], uint64(logged+seconds))
		}
	})
}

var aboutMarks = []lie{
	{check.TrueMarks, "marks name others before them", marks(func(mark proof.Entry) { mark[23] ^= 1 })},
	{check.TrueMarks, "marks name another roster", marks(func(mark proof.Entry) { mark[39] ^= 1 })},
	{check.TrueMarks, "marks have other states", marks(func(mark proof.Entry) { mark[71] ^= 1 })},
	{check.TrueMarks, "a seal ends before its mark", last(saved, func(e *event) { e.Answer.Seal.Head.Size = e.Answer.Outcomes[0].Index + 1 })},
	{check.TrueTime, "the log time is 10 s ahead", shiftsTime(10)},
	{check.TrueTime, "the log time is 10 s behind", shiftsTime(-10)},
	{check.KeepsTime, "the log has no time", marks(func(mark proof.Entry) { clear(mark[13:21]) })},
	{check.TrueReads, "a time is proved for another entry", last(served(record.Time), func(e *event) { e.Path = "/v1/receipts/999999/time" })},
}

func hasState(e *event) bool {
	return e.Kind == record.Last && e.Answer != nil && e.Answer.State != nil
}

var aboutFreshness = []lie{
	{check.TrulyFresh, "a proof is for another nonce", last(served(record.Nonce), func(e *event) { e.Path = "/v1/nonces/" + strings.Repeat("01", 32) })},
	{check.TrulyFresh, "marks are older than their nonces", every(served(record.Nonce), takes(-1000))},
	{check.TrulyFresh, "a state has a lower number", last(hasState, func(e *event) { e.Answer.State.State.Last-- })},
	{check.TrulyFresh, "a true state is older than its nonce", func(events []event) []event {
		var old event
		events = first(hasState, func(e *event) { old = *e })(events)
		return last(hasState, func(e *event) {
			e.Path, e.Answer.State = old.Path[:len(old.Path)-64]+e.Path[len(e.Path)-64:], old.Answer.State
		})(events)
	}},
}

// thiefs fits the answers to the stolen gauge.
func thiefs(events []event, word string) filter {
	return both(outcome(record.Rival, word), func(e *event) bool { return e.Sent[0].Sensor() == events[0].Setup.Sensor("stolen") })
}

var aboutChanges = []lie{
	{check.TrueChanges, "a change fails", last(is(record.Applied), code(1))},
	{check.QuickChanges, "an enrolment takes 3 s longer", first(is(record.Applied), func(e *event) { e.From -= 3000 })},
	{check.TrueMarks, "no mark closes an epoch", marks(func(mark proof.Entry) { mark[22] = 0 })},
	{check.NoForgery, "a revoked key's entry waits", func(events []event) []event { return last(thiefs(events, "refused"), waits)(events) }},
	{check.NoForgery, "a revoked key's entry is logged", func(events []event) []event {
		var stolen proof.Entry
		events = last(thiefs(events, "refused"), func(e *event) { stolen = e.Sent[0] })(events)
		return last(page(record.Final), func(e *event) { e.Answer.Entries[len(e.Answer.Entries)-1] = stolen })(events)
	}},
}

var aboutWaits = []lie{
	{check.Timely, "every reading was due 3 s earlier", every(is(record.Due), func(e *event) { e.From -= 3000 })},
	{check.Resumes, "every receipt comes 5 s later", every(is(record.Submit), endsLater(5000))},
	{check.Recovers, "every receipt comes 15 s later", every(is(record.Submit), endsLater(15000))},
	{check.OldReceipts, "every old receipt comes 3 s later", every(is(record.Again), endsLater(3000))},
	{check.Drains, "a reading is never saved", last(is(record.Due), func(e *event) { e.Sent[0][24] ^= 1 })},
	{check.NeedsQuorum, "the calm was an outage", every(named(record.NewStage, "calm"), func(e *event) { e.Stage.Expects = record.Outage })},
}

func lists(readings int) filter {
	return both(served(record.List), func(e *event) bool { return len(e.Answer.Readings) >= readings })
}

func forgetsSensor(e *event) { e.Answer = new(record.Answer) }

var aboutReads = []lie{
	{check.TrueReads, "a consistency proof starts elsewhere", last(served(record.Consistency), func(e *event) { e.Answer.From++ })},
	{check.TrueReads, "a stream's page starts elsewhere", last(served(record.Stream), func(e *event) { e.Path += "0" })},
	{check.TrueReads, "a last number is not its receipt's", last(served(record.Last), func(e *event) { e.Answer.Last++ })},
	{check.TrueLists, "a list has a hole", last(lists(3), func(e *event) { e.Answer.Readings = slices.Delete(e.Answer.Readings, 1, 2) })},
	{check.NotStale, "sensors have no last number", lastFew(99, served(record.Last), forgetsSensor)},
	{check.NotOld, "sensors have no last number", lastFew(99, served(record.Last), forgetsSensor)},
	{check.NotOld, "lists were asked for 6.5 s later", every(served(record.List), func(e *event) { e.From += 6500 })},
	{check.TrueExcuses, "a level node doubts its log", lastFew(9, served(record.Last), fails(503, "this node's log may be old"))},
	{check.TrueExcuses, "a level node refuses a page", lastFew(9, served(record.Page), fails(503, "the node is starting, catching up or stopping"))},
}

var aboutSubmissions = []lie{
	{check.NotStale, "a saved entry waits", lastFew(9, replayed, waits)},
	{check.NotEarly, "an entry is said to wait before the wait is over", lastFew(9, saved, waits)},
	{check.InTime, "an answer is half a second late", last(saved, takes(2501))},
	{check.WellFormed, "a receipt comes with a 202", last(saved, code(202))},
	{check.WellFormed, "a 503 lacks Retry-After", last(outcome(record.Submit, "not_ready"), func(e *event) { e.Lacks = "Retry-After" })},
	{check.TellsOnce, "a first line says told", last(func(e *event) bool { return e.Line == 1 }, func(e *event) { e.Answer.Outcomes[0].State = "told" })},
	{check.TrueExcuses, "a saved entry is too far ahead", lastFew(9, replayed, refuses("too_far_ahead", 503))},
	{check.TrueExcuses, "an idle node is overloaded", lastFew(9, replayed, refuses("overloaded", 503))},
	{check.TrueExcuses, "it refuses what is within the share", lastFew(9, replayed, func(e *event) { refuses("overloaded", 503)(e); e.Answer.Share = 2 })},
	{check.TrueExcuses, "a level node is not ready", last(replayed, refuses("not_ready", 503))},
	{check.TrueRefusals, "a saved entry has a bad signature", last(replayed, refuses("bad_signature", 422))},
	{check.TrueRefusals, "an entry has taken its own number", last(outcome(record.Rival, "number_taken"), func(e *event) { e.Sent[0] = e.Answer.Outcomes[0].Logged.Entry })},
}

func asked(kind record.Kind, how func(request coap.Message) bool) filter {
	return both(proved(kind), overCoap(func(request, _ coap.Message) bool { return how(request) }))
}

var aboutCoap = []lie{
	{check.NotStale, "a saved entry waits over CoAP", lastFew(9, proved(record.Replay), replies(204, coapWaiting))},
	{check.CoapStale, "a sensor's log ends at 0", lastFew(9, proved(record.Replay), replies(204, string(proof.Pack(byte(coap.EndsAt), uint64(0)))))},
	{check.TrueExcuses, "a level node refuses a last entry", lastFew(9, aired(record.Latest, 204), replies(503, "catching up"))},
	{check.TrueExcuses, "5.03 has no cause", lastFew(9, proved(record.Replay), replies(503, "no"))},
	{check.TrueRefusals, "4.03 for a true entry", last(proved(record.Submit), replies(403, "no"))},
	{check.CoapForm, "a reply has another token", last(proved(record.Submit), reply(func(m *coap.Message) { m.Token[0] ^= 1 }))},
	{check.CoapInTime, "a reply is half a second late", last(proved(record.Submit), takes(2001))},
	{check.CoapInTime, "/r runs out of time", lastFew(9, asked(record.Replay, func(m coap.Message) bool { return m.Path() == "r" }), func(e *event) {
		takes(1000)(e)
		replies(503, "the node is overloaded or out of time")(e)
	})},
	{check.CoapTrimmed, "a path leaves out a hash too many", lastFew(9, asked(record.Submit, func(m coap.Message) bool { return m.Options[coap.ETag] != nil }),
		reply(func(m *coap.Message) { m.Payload = m.Payload[:len(m.Payload)-32] }))},
	{check.CoapShort, "short forms are not understood", lastFew(99, asked(record.Submit, coap.Message.IsShort), replies(412, "no"))},
	{check.CoapWord, "a number far ahead is in the log", last(aired(record.Odd, 204), func(e *event) {
		mine := e.Sent[len(e.Sent)-1]
		mine[0] = 1
		binary.LittleEndian.PutUint64(mine[5:], 1<<62)
		replies(204, coapLogged)(e)
	})},
	{check.CoapNoMore, "an unproved address gets 200 bytes", last(aired(record.Replay, 401), replies(401, strings.Repeat("x", 200)))},
	{check.CoapOnce, "single requests get two answers", every(func(e *event) bool { return e.Coap != nil && e.Coap.Copies == 2 }, func(e *event) { e.Coap.Copies = 1 })},
	{check.CoapOnce, "a copy that was acknowledged gets a receipt too", func(events []event) []event {
		second := event{Kind: record.Stray}
		wereBothAcknowledged := both(proved(record.Submit), func(e *event) bool { return len(e.Coap.Replies) > 2 })
		events = first(wereBothAcknowledged, func(e *event) { second.Bytes = e.Coap.Replies[2] })(events)
		return added(second)(events)
	}},
	{check.Coap403, "a forgery is passed over as logged", last(aired(record.Forgery, 412), replies(204, coapLogged))},
}

var aboutNodes = []lie{
	{check.Bounded, "a node holds 129 MB", last(is(record.Kill), func(e *event) { e.Value = 129_000_000 / 1024 })},
	{check.NoFalseLoss, "sound journals are lost", lastFew(99, served(record.Status), func(e *event) { e.Answer.Protocol.JournalLost = true })},
	{check.NoFalseBan, "a correct node is banned", last(served(record.Status), func(e *event) { e.Answer.Protocol.Banned = []int{1} })},
	{check.SaysUnwell, "a node is healthy with a lost journal", last(served(record.Status), func(e *event) { e.Answer.Condition, e.Answer.Protocol.JournalLost = "healthy", true })},
	{check.SaysUnwell, "nodes are ready with a log that is 7.5 s old", every(is(record.Ready), func(e *event) { e.From += 7500 })},
}

var aboutPrograms = []lie{
	{check.StaysUp, "the gauge panics", added(event{Kind: record.Ended, Text: "gauge", Code: 101})},
	{check.FollowsAll, "the follower prints another index", last(served(record.Follower), func(e *event) { e.Answer.Index++ })},
	{check.GaugeKeeps, "the gauge drops its last value", last(named(record.Given, "gauge"), func(e *event) { e.Value++ })},
	{check.GateSafe, "the gate is always clear", every(is(record.Gate), code(0))},
	{check.GateTrue, "the gate always alerts", every(is(record.Gate), code(10))},
	{check.TrueTools, "verify passes a false receipt", last(is(record.Doubted), code(0))},
}

// allButOneKilled adds these notes after the kills.
func allButOneKilled(notes ...event) planting {
	return func(events []event) []event {
		var kills []event
		for node := 1; node < events[0].Setup.Size; node++ {
			kills = append(kills, event{Kind: record.Kill, Process: node})
		}
		return added(append(kills, notes...)...)(events)
	}
}

func says(state string) filter {
	return func(e *event) bool { return e.Line > 0 && e.Answer != nil && e.Answer.Outcomes[0].State == state }
}

func goesOn(e *event) bool     { return e.Answer.Next != nil }
func isOfNewest(e *event) bool { return strings.HasSuffix(e.Path, "limit=3") }

var inOutages = []lie{
	{check.Certified, "an early seal names a signer too many or too few", first(saved, func(e *event) { e.Answer.Seal.Signers[0] ^= 1 })},
	{check.Durable, "every final log lacks its end", every(page(record.Final), func(e *event) { e.Answer.Entries = e.Answer.Entries[:len(e.Answer.Entries)/2] })},
	{check.ReachesAll, "one node never serves its log", every(both(is(record.Final), of(1)), func(e *event) { e.Code, e.Answer = 0, nil })},
	{check.OneOrder, "one node has two entries the other way round", first(both(page(record.Final), of(1)), func(e *event) { slices.Reverse(e.Answer.Entries[:2]) })},
	{check.OneOrder, "an early seal is of another log", first(saved, func(e *event) { e.Answer.Seal.Head.Root[0] ^= 1 })},
	{check.OnePayload, "a cheat is told that its losing reading is saved", first(both(outcome(record.Rival, "number_taken"), func(e *event) bool {
		return e.Sent[0].IsReading() && e.Answer.Outcomes[0].Logged.Entry.IsReading()
	}), func(e *event) {
		e.Answer.Outcomes[0] = record.Outcome{State: "saved", Inclusion: proof.Inclusion{Entry: e.Sent[0], Index: e.Answer.Outcomes[0].Logged.Index}}
	})},
	{check.SensorOrder, "a log holds an entry twice", first(both(page(record.Final), of(0)), func(e *event) { e.Answer.Entries[signedIn(e)[1]] = e.Answer.Entries[signedIn(e)[0]] })},
	{check.NoForgery, "a log holds a changed value", first(both(page(record.Final), of(0)), func(e *event) { e.Answer.Entries[signedIn(e)[0]][24] ^= 1 })},
	{check.NeedsQuorum, "all nodes but one were dead while readings were saved", allButOneKilled()},
	{check.CatchesUp, "a node answers though it was started alone", allButOneKilled(event{Kind: record.Start})},
	{check.CatchesUp, "a node ends with the first seal", func(events []event) []event {
		var old *proof.Seal
		events = first(saved, func(e *event) { old = e.Answer.Seal })(events)
		return last(served(record.Final), func(e *event) { e.Answer.Seal = old })(events)
	}},
	{check.Fenced, "nodes with empty disks sign the very next seal", every(saved, func(e *event) { e.Answer.Seal.Head.Round = 1 })},
	{check.NeverBack, "a node denies the first receipt", last(served(record.Receipt), func(e *event) {
		e.Path = "/v1/receipts/0"
		fails(404, "not yet")(e)
	})},
	{check.Drains, "a gauge's last reading waits for ever", last(saved, waits)},
	{check.Idempotent, "a repeated entry gets a new index", last(replayed, func(e *event) { e.Answer.Outcomes[0].Index++ })},
	{check.TrueReads, "a consistency proof has a hash too many", last(served(record.Consistency), func(e *event) { e.Answer.Proof = append(e.Answer.Proof, e.Answer.Seal.Head.Root) })},
	{check.TrueReads, "a page is silent about the rest of the log", first(both(served(record.Page), goesOn), func(e *event) { e.Answer.Next = nil })},
	{check.WellFormed, "an answer names no network", first(saved, func(e *event) { e.Lacks = "Tidewatch-Network" })},
	{check.WellFormed, "garbage is accepted", last(func(e *event) bool { return e.Kind == record.Garbage && e.Answer != nil }, code(200))},
	{check.TrueLists, "a list has a value that the log lacks", last(lists(2), func(e *event) { e.Answer.Readings[0].Reading.Measurements[0].Value++ })},
	{check.TrueLists, "a list lacks its newest reading", last(lists(2), func(e *event) { e.Answer.Readings = e.Answer.Readings[:len(e.Answer.Readings)-1] })},
	{check.TrueLists, "a list is silent about older readings", last(both(both(lists(2), isOfNewest), goesOn), func(e *event) { e.Answer.Next = nil })},
	{check.StaysUp, "a node panics", added(event{Kind: record.Died, Code: 101, Text: "panicked"})},
	{check.StaysUp, "a node stops for its full disk without a word", last(is(record.Died), func(e *event) { e.Text = "" })},
	{check.GaugeKeeps, "a gauge held a reading that the log lacks", last(is(record.Spooled), func(e *event) { e.Value = -1 })},
	{check.FollowsAll, "the follower skips some entries", every(both(served(record.Follower), func(e *event) bool { return e.Answer.Index/50 == 9 }), func(e *event) { e.Kind = record.Notice })},
	{check.SaysStale, "the follower never says that it is stale", every(is(record.Notice), func(e *event) { e.Text = strings.TrimPrefix(e.Text, "STALE") })},
	{check.SaysUnwell, "nodes always say that they are ready", every(is(record.Ready), code(200))},
	{check.SaysLag, "a first line has no lag", last(func(e *event) bool { return e.Line == 1 }, func(e *event) { e.Answer.LagMs = nil })},
	{check.TellsOnce, "an entry is told, though no line had its receipt", last(says("saved"), func(e *event) { e.Answer.Outcomes[0] = record.Outcome{State: "told"} })},
	{check.TellsOnce, "an entry waits again after its receipt", every(says("told"), func(e *event) { e.Answer.Outcomes[0].State = "waiting" })},
	{check.Timely, "every receipt comes 3 s later", every(is(record.Submit), endsLater(3000))},
	{check.Resumes, "every receipt comes 5 s later", every(is(record.Submit), endsLater(5000))},
	{check.Recovers, "every receipt comes 15 s later", every(is(record.Submit), endsLater(15000))},
}

var aboutSyncs = []lie{
	{check.SealSynced, "one node's syncs end a second later", every(both(is(record.Synced), of(0)), endsLater(1000))},
	{check.EchoSynced, "most nodes' syncs end 50 ms later", every(func(e *event) bool { return e.Kind == record.Synced && e.Process > 0 }, endsLater(50))},
}

var inTheField = []lie{
	{check.GateSafe, "a held level is always clear", every(named(record.Gate, "ford"), code(0))},
	{check.GateSafe, "a rise is always clear", every(named(record.Gate, "surge"), code(0))},
	{check.GateSafe, "a sum is always clear", every(named(record.Gate, "storm"), code(0))},
	{check.GateSafe, "a gate over MQTT is always clear", every(is(record.FarGate), code(0))},
	{check.GateTrue, "drizzle alerts", every(named(record.Gate, "drizzle"), code(10))},
	{check.TrueAlerts, "an ebb raises an alert", last(named(record.Alert, "surge"), func(e *event) { e.Text = "ebb" })},
	{check.TrueAlerts, "floods raise all-clears", every(named(record.Alert, "ford"), func(e *event) { e.Kind = record.AllClear })},
	{check.MQTTKeeps, "the last message is lost", last(is(record.Published), func(e *event) { e.Value++ })},
}

func firmwareSaved(e *event) bool {
	return e.Kind == record.Firmware && strings.HasPrefix(e.Text, "saved")
}

func printed(kind record.Kind) filter {
	return both(served(kind), func(e *event) bool { return len(e.Answer.Outcomes) > 1 })
}

var aboutTools = []lie{
	{check.Certified, "submit believes a false seal", last(served(record.Submitted), func(e *event) { e.Answer.Seal.Head.Round++ })},
	{check.Durable, "Python believes another index", last(served(record.PythonSubmit), func(e *event) { e.Answer.Index-- })},
	{check.Durable, "a gauge believes another index", last(served(record.Forgetful), func(e *event) { e.Answer.Index-- })},
	{check.ToolSaves, "submit takes another reading's receipt", last(served(record.Submitted), func(e *event) { e.Value++ })},
	{check.ToolSaves, "Python takes another reading's receipt", last(served(record.PythonSubmit), func(e *event) { e.Value++ })},
	{check.ToolSaves, "the firmware frees a number that is not logged", last(firmwareSaved, func(e *event) { e.Text = "saved 99999" })},
	{check.ToolSaves, "the firmware frees readings 2 s earlier", every(firmwareSaved, endsLater(-2000))},
	{check.ToolLast, "Python believes an old last number", last(served(record.PythonLast), func(e *event) { e.Answer.Last /= 2 })},
	{check.ToolLast, "Python believes a last number that is too high", last(served(record.PythonLast), func(e *event) { e.Answer.Last *= 2 })},
	{check.ToolLast, "tail believes an old end", every(served(record.Tailed), takes(-1000))},
	{check.ToolReads, "tail prints a changed entry", last(printed(record.Tailed), func(e *event) { e.Answer.Outcomes[1].Entry[24] ^= 1 })},
	{check.ToolReads, "Python skips an entry", last(printed(record.PythonFollow), func(e *event) { e.Answer.Outcomes = e.Answer.Outcomes[1:] })},
	{check.ToolServes, "tail always fails", every(served(record.Tailed), fails(1, "no node answers"))},
	{check.ToolKeeps, "a gauge drops its last value", last(named(record.Given, "forgetful"), func(e *event) { e.Value++ })},
	{check.ToolKeeps, "the firmware loses what it has recorded", every(firmwareSaved, func(e *event) { e.Text = "recorded 1" })},
	{check.WholeRows, "gauges sign parts of rows", every(page(record.Final), func(e *event) {
		for _, entry := range e.Answer.Entries {
			entry[26] = 0
		}
	})},
	{check.FollowsAll, "the steady follower prints another index", last(served(record.Steady), func(e *event) { e.Answer.Index-- })},
	{check.FollowsSoon, "liars hold every entry back for longer", func(events []event) []event {
		return every(is(record.Steady), endsLater(float64(1500+2000*events[0].Setup.Faults())))(events)
	}},
	{check.GateSafe, "the steady gate is always clear", every(is(record.SteadyGate), code(0))},
	{check.SameAlerts, "one follower words its alerts otherwise", every(func(e *event) bool { return e.Kind == record.Alert && e.Count == 1 }, func(e *event) { e.Bytes = nil })},
}

var aboutMistakes = []lie{
	{check.Refuses, "a mistake passes", last(is(record.Mistake), code(0))},
	{check.Refuses, "a mistake causes a panic", last(is(record.Mistake), code(101))},
	{check.LeavesAlone, "a mistake changes a file", last(is(record.Mistake), func(e *event) { e.Lacks = "a file" })},
	{check.KeepsSecrets, "a secret is repeated", last(is(record.Secret), func(e *event) { e.Count++ })},
	{check.TrueTools, "status passes with a node down", last(named(record.Doubted, "status"), code(0))},
	{check.NoReflection, "a stranger gets more than a challenge", last(is(record.Reflected), func(e *event) { e.Value++ })},
	{check.NoReflection, "it gets a challenge unasked", added(event{Kind: record.Reflected, Value: 35})},
	{check.NoReflection, "it gets challenges for shorter datagrams", every(is(record.Copied), func(e *event) { e.Value = 34 })},
	{check.Rests, "a rest has no round", last(is(record.Rested), func(e *event) { e.Count = 0 })},
	{check.Rests, "a rest costs nine times as much", last(is(record.Rested), func(e *event) { e.Value *= 9 })},
	{check.TrueRefusals, "a signature at the edge is refused", last(outcome(record.Odd, "saved"), refuses("bad_signature", 422))},
}
