package check

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"

	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// Lie is a change to a true record that breaks a promise.
type Lie struct {
	Breaks Promise
	What   string
	tell   func(*doctor)
}

// Lies has at least one for each promise. They show that its check can fail.
var Lies = []Lie{
	{Certified, "a seal names a signer too many or too few", func(d *doctor) {
		d.first(saved, func(a *answer) { a.Seal.Signers = flip(a.Seal.Signers, 0) })
	}},
	{Certified, "a receipt has a false path", func(d *doctor) {
		d.last(saved, func(a *answer) { a.Outcomes[0].Path[0] = flip(a.Outcomes[0].Path[0], 0) })
	}},
	{Durable, "every final log lacks its end", func(d *doctor) {
		for node := range d.nodes {
			d.last(finalOf(node), func(a *answer) { a.Entries = a.Entries[:len(a.Entries)/2] })
		}
	}},
	{ReachesAll, "one node never serves its log", func(d *doctor) {
		d.every(finalOf(1), func(a *answer) { a.Status = 0 })
	}},
	{OneOrder, "one node has two entries the other way round", func(d *doctor) {
		d.first(finalOf(1), func(a *answer) { a.Entries[0], a.Entries[1] = a.Entries[1], a.Entries[0] })
	}},
	{OneOrder, "a seal seen early is of another log", func(d *doctor) {
		d.first(saved, func(a *answer) { a.Seal.Head.Root = flip(a.Seal.Head.Root, 0) })
	}},
	{OnePayload, "a rogue is told that its losing reading is saved", func(d *doctor) {
		d.first(lostRace, func(a *answer) {
			a.Outcomes[0] = record.Outcome{State: "saved", Inclusion: proof.Inclusion{Entry: a.Sent[0], Index: a.Outcomes[0].Logged.Index}}
		})
	}},
	{SensorOrder, "a log holds an entry twice", func(d *doctor) {
		d.first(finalOf(0), func(a *answer) { a.Entries[firstSigned(a)+1] = a.Entries[firstSigned(a)] })
	}},
	{NoForgery, "a log holds a reading with a changed value", func(d *doctor) {
		d.first(finalOf(0), func(a *answer) { a.Entries[firstSigned(a)].Bytes = flip(a.Entries[firstSigned(a)].Bytes, 24) })
	}},
	{NeedsQuorum, "all nodes but one were dead while readings were saved", func(d *doctor) {
		d.note(record.Event{Kind: record.Kill, Nodes: d.allBut(0)})
	}},
	{CatchesUp, "the last node to start answers with the first seal", func(d *doctor) {
		var old proof.Seal
		d.first(saved, func(a *answer) { old = *a.Seal })
		node := -1
		for _, event := range d.events {
			if event.Kind == record.Start {
				node = event.Nodes[0]
			}
		}
		d.last(finalOf(node), func(a *answer) { a.Seal = &old })
	}},
	{CatchesUp, "a node answers though it was started alone", func(d *doctor) {
		d.note(record.Event{Kind: record.Start, Nodes: []int{0}})
		d.note(record.Event{Kind: record.Kill, Nodes: d.allBut(0)})
	}},
	{Fenced, "nodes with empty disks sign the very next seal", func(d *doctor) {
		d.every(func(a *answer) bool { return a.Seal != nil }, func(a *answer) { a.Seal.Head.Round = 1 })
	}},
	{NeverBack, "a node denies the first receipt", func(d *doctor) {
		d.last(reads("receipts"), func(a *answer) {
			a.Event.Path, a.Status, a.Body = "/v1/receipts/0", http.StatusNotFound, record.Body{Error: "not yet"}
		})
	}},
	{Drains, "a gauge's last reading waits for ever", func(d *doctor) {
		d.last(saved, func(a *answer) { a.Outcomes[0] = record.Outcome{State: "waiting"} })
	}},
	{Idempotent, "a repeated entry gets a new index", func(d *doctor) {
		d.last(func(a *answer) bool { return a.Kind == record.Replay && a.Status == http.StatusOK }, func(a *answer) { a.Outcomes[0].Index++ })
	}},
	{TrueAnswers, "a node's word is not for this nonce", func(d *doctor) {
		d.last(reads("fresh"), func(a *answer) { a.Event.Path = "/v1/fresh?nonce=" + strings.Repeat("00", 32) })
	}},
	{TrueAnswers, "a consistency proof has a hash too many", func(d *doctor) {
		d.last(reads("consistency"), func(a *answer) { a.Proof = append(a.Proof, a.Seal.Head.Root) })
	}},
	{TrueAnswers, "a page is silent about the rest of the log", func(d *doctor) {
		d.first(func(a *answer) bool { return reads("log")(a) && a.Next != nil }, func(a *answer) { a.Next = nil })
	}},
	{TrueAnswers, "an answer names no network", func(d *doctor) { d.first(saved, func(a *answer) { a.Network = "" }) }},
	{TrueLists, "a list has a value that the log lacks", func(d *doctor) {
		d.last(listing, func(a *answer) { a.Readings[0].Reading.Measurements[0].Value++ })
	}},
	{TrueLists, "a list lacks its newest reading", func(d *doctor) {
		d.last(listing, func(a *answer) { a.Readings = a.Readings[:len(a.Readings)-1] })
	}},
	{TrueLists, "a list is silent about older readings", func(d *doctor) {
		d.last(func(a *answer) bool { return listing(a) && a.Next != nil }, func(a *answer) { a.Next = nil })
	}},
	{StopsClean, "a node panics", func(d *doctor) { d.note(record.Event{Kind: record.Exit, Status: 101, Text: "panicked"}) }},
	{Bounded, "a node holds 129 MB", func(d *doctor) { d.note(record.Event{Kind: record.Memory, Kilobytes: 129_000_000 / 1024}) }},
	{GaugeKeeps, "a gauge held a reading that the log lacks", func(d *doctor) { d.note(record.Event{Kind: record.Spooled, Number: 1, Level: -1}) }},
	{FollowsAll, "the follower skips an entry", func(d *doctor) {
		d.every(func(a *answer) bool { return a.Kind == record.Export && a.Index >= 50 && a.Index < 55 }, func(a *answer) { a.Kind = record.Notice })
	}},
	{SaysStale, "the follower never says that it is stale", func(d *doctor) {
		d.events = slices.DeleteFunc(d.events, func(e record.Event) bool { return strings.HasPrefix(e.Text, "STALE") })
	}},
	{SaysUnwell, "nodes always say that they are ready", func(d *doctor) {
		d.every(func(a *answer) bool { return a.Kind == record.Balancer }, func(a *answer) { a.Status = http.StatusOK })
	}},
	{SaysLag, "a first line has no lag", func(d *doctor) {
		d.last(func(a *answer) bool { return a.Kind == record.Streamer && a.LagMs != nil }, func(a *answer) { a.LagMs = nil })
	}},
	{TellsOnce, "an entry is told, though no line had its receipt", func(d *doctor) {
		d.last(opensSaved, func(a *answer) { a.Outcomes[0] = record.Outcome{State: "told"} })
	}},
	{TellsOnce, "an entry waits again after its receipt", func(d *doctor) {
		d.every(told, func(a *answer) { a.Outcomes[0] = record.Outcome{State: "waiting"} })
	}},
	{SealSynced, "one node's syncs end a second later", func(d *doctor) { d.delaySyncs([]int{0}, 1_000_000) }},
	{EchoSynced, "most nodes' syncs end 50 ms later", func(d *doctor) { d.delaySyncs(d.allBut(0), 50_000) }},
	{Timely, "every receipt comes 3 s later", func(d *doctor) { d.every(saved, func(a *answer) { a.Done += waitMax }) }},
	{Resumes, "every receipt comes 5 s later", func(d *doctor) { d.every(saved, func(a *answer) { a.Done += returnMax }) }},
	{Recovers, "every receipt comes 15 s later", func(d *doctor) { d.every(saved, func(a *answer) { a.Done += backlogMax }) }},
}

// Doctor gives a copy of the record with the lie in it.
func (c *Checker) Doctor(events []record.Event, lie Lie) []record.Event {
	d := doctor{slices.Clone(events), len(c.roster.Nodes)}
	lie.tell(&d)
	return d.events
}

type doctor struct {
	events []record.Event
	nodes  int
}

func (d *doctor) first(fits func(*answer) bool, change func(*answer)) {
	for i := 0; i < len(d.events) && !d.edit(i, fits, change); i++ {
	}
}

func (d *doctor) last(fits func(*answer) bool, change func(*answer)) {
	for i := len(d.events) - 1; i >= 0 && !d.edit(i, fits, change); i-- {
	}
}

func (d *doctor) every(fits func(*answer) bool, change func(*answer)) {
	for i := range d.events {
		d.edit(i, fits, change)
	}
}

func (d *doctor) edit(i int, fits func(*answer) bool, change func(*answer)) bool {
	event := &d.events[i]
	body, err := event.Parse()
	a := &answer{Event: event, Body: body}
	if err != nil || !fits(a) {
		return false
	}
	change(a)
	event.Answer, _ = json.Marshal(a.Body)
	return true
}

// note adds a note just before the first reading that was saved.
func (d *doctor) note(note record.Event) {
	at := slices.IndexFunc(d.events, func(e record.Event) bool { return e.Kind == record.Gauge && e.Status == http.StatusOK })
	if at >= 0 {
		note.At = d.events[at].At
		d.events = slices.Insert(d.events, at, note)
	}
}

func (d *doctor) delaySyncs(nodes []int, delay int64) {
	for i, event := range d.events {
		if event.Kind == record.Synced && slices.Contains(nodes, event.Node) {
			d.events[i].Done += delay
		}
	}
}

func (d *doctor) allBut(spared int) (nodes []int) {
	for node := range d.nodes {
		if node != spared {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func firstSigned(a *answer) int {
	return slices.IndexFunc(a.Entries, func(e proof.Entry) bool { return !e.IsMark() })
}

func saved(a *answer) bool { return a.Kind == record.Gauge && a.Status == http.StatusOK }

func opensSaved(a *answer) bool {
	return a.Kind == record.Streamer && a.Line == 0 && len(a.Outcomes) > 0 && a.Outcomes[0].State == "saved"
}

func told(a *answer) bool { return len(a.Outcomes) > 0 && a.Outcomes[0].State == "told" }

func listing(a *answer) bool { return a.lists() && len(a.Readings) > 1 }

func lostRace(a *answer) bool {
	return a.Kind == record.Rogue && len(a.Outcomes) == 1 && a.Outcomes[0].Logged != nil && !a.Outcomes[0].Logged.Entry.IsGap()
}

func finalOf(node int) func(*answer) bool {
	return func(a *answer) bool { return a.Kind == record.Final && a.Node == node && len(a.Entries) > 1 }
}

func reads(what string) func(*answer) bool {
	return func(a *answer) bool { return a.Status == http.StatusOK && strings.HasPrefix(a.Event.Path, "/v1/"+what) }
}

func flip(b proof.Bytes, at int) proof.Bytes {
	return b[:at] + proof.Bytes([]byte{b[at] ^ 1}) + b[at+1:]
}
