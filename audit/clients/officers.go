package clients

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// Overhear tells the meddler of a proposal.
func (c *Clients) Overhear(digest proof.Hex) { c.overheard.Store(string(digest), true) }

// meddler holds two officers' keys, and says whatever it draws. Most of that must have no effect.
type meddler struct {
	*Clients
	dice      *rand.Rand
	client    *http.Client
	last      map[int]uint64
	proposals []proof.Hex
	saved     []proof.Entry
}

func (c *Clients) meddle() {
	m := &meddler{Clients: c, dice: c.Dice(9090), client: c.connect(9090), last: map[int]uint64{}}
	for ; c.IsLoading(); kit.Sleep(m.dice.IntN(500)) {
		select {
		case revoke := <-c.revocations:
			m.proposeAround(revoke)
		default:
		}
		if c.AreOfficersAway.Load() {
			continue
		}
		officer := c.Sensor(kit.Pick(m.dice, record.Stolen...))
		m.say(officer, m.draw(), m.dice.IntN(10))
		m.impersonate(officer)
	}
}

// ProposeAround has one stolen key propose just before it is revoked, and the other approve just afterwards.
func (c *Clients) ProposeAround(revoke func()) {
	done := make(chan struct{})
	c.revocations <- func() { revoke(); close(done) }
	<-done
}

func (m *meddler) proposeAround(revoke func()) {
	const flawless = -1
	correction := &proof.Correction{Gauge: m.Sensor(record.Watched[0]), Kind: proof.Level, UntilMs: int64(record.Now()), Offset: new("-7")}
	m.say(m.Sensor(record.Stolen[1]), proof.Statement{Act: "correction", Correction: correction, Reason: new("why")}, flawless)
	m.say(m.Sensor(record.Stolen[1]), proof.Statement{Act: "rules", Text: new(m.DrawRules(m.dice)), Reason: new("why")}, flawless)
	revoke()
	for _, proposal := range m.proposals[len(m.proposals)-2:] {
		m.say(m.Sensor(record.Stolen[0]), proof.Statement{Act: "approval", Proposal: proposal}, flawless)
	}
}

func (m *meddler) draw() proof.Statement {
	dice, now := m.dice, int64(record.Now())
	gauge := kit.Pick(dice, m.Sensor(kit.Pick(dice, record.Watched...)), m.Sensor(kit.Pick(dice, record.Watched...)), 60_000)
	reason := new(kit.Pick(dice, "why", "why", "why", " "))
	known := []proof.Hex{make([]byte, 32)}
	for digest := range m.overheard.Range {
		known = append(known, proof.Hex(digest.(string)))
	}
	proposal := kit.Pick(dice, kit.Pick(dice, known, slices.Concat(known[:1], m.proposals), slices.Concat(known[:1], m.proposals[max(0, len(m.proposals)-2):]))...)
	switch dice.IntN(12) {
	case 0, 1:
		return proof.Statement{Act: "rules", Text: new(m.DrawRules(dice)), Reason: reason}
	case 2, 3:
		since, offset := now-dice.Int64N(60_000), kit.Pick(dice, nil, new("-0.25"), new("0"), new("1.5"))
		correction := &proof.Correction{Gauge: gauge, Kind: proof.Level, SinceMs: since, UntilMs: since + dice.Int64N(20_000), Offset: offset}
		return proof.Statement{Act: "correction", Correction: correction, Reason: reason}
	case 4:
		return proof.Statement{Act: "suspension", Gauge: &gauge, Seconds: new(kit.Pick[int64](dice, 0, 1, 10, 2_678_401)), Reason: reason}
	case 5:
		return proof.Statement{Act: "resumption", Gauge: &gauge, Reason: reason}
	case 6, 7:
		return proof.Statement{Act: "withdrawal", Proposal: proposal}
	}
	return proof.Statement{Act: "approval", Proposal: proposal}
}

// say has three flaws: it adds an unknown field, dates the statement over an hour back, or leaves its last sheet out.
func (m *meddler) say(officer int, statement proof.Statement, flaw int) {
	text, timeMs := kit.Must(json.Marshal(statement)), int64(record.Now())
	if flaw == 0 {
		text = slices.Concat([]byte(`{"urgent":true,`), text[1:])
	} else if flaw == 1 {
		timeMs -= 3_700_000
	}
	var sheets []proof.Entry
	for _, payload := range proof.Sheets(officer, m.last[officer]+1, timeMs, text) {
		sheets = append(sheets, m.sign(officer, payload))
	}
	if statement.Act == "rules" || statement.Act == "correction" {
		m.proposals = append(m.proposals, proof.StatementDigest(sheets[len(sheets)-1], text))
	}
	if flaw == 2 && len(sheets) > 1 {
		sheets = sheets[:len(sheets)-1]
	}
	for m.IsLoading() {
		outcomes := m.submit(m.client, m.anyProcess(m.dice), record.Odd, 1000, false, sheets...)
		if slices.ContainsFunc(outcomes, func(o record.Outcome) bool { return o.State == "refused" && !o.Retry }) {
			return
		} else if lastOf(officer, 0, outcomes) >= sheets[len(sheets)-1].Last() {
			m.last[officer], m.saved = sheets[len(sheets)-1].Last(), append(m.saved, sheets...)
			return
		}
		kit.Sleep(100)
	}
}

// impersonate replays a sheet, or hands in one by a gauge, by a stranger or under another key, or a reading by an officer.
func (m *meddler) impersonate(officer int) {
	p, next, now := m.anyProcess(m.dice), m.last[officer]+1, int64(record.Now())
	text := fmt.Appendf(nil, `{"act":"suspension","gauge":%d,"seconds":600,"reason":"why"}`, m.Sensor(record.Watched[0]))
	if m.saved != nil && officer == m.Sensor(record.Stolen[0]) {
		own := kit.Filter(m.saved, func(e proof.Entry) bool { return e.Sensor() == officer })
		if own != nil {
			go m.submit(m.client, p, record.Replay, 500, false, kit.Pick(m.dice, own...))
		}
	}
	go m.submit(m.client, p, record.Forgery, 500, false, kit.Pick(m.dice,
		m.sign(record.Loner, proof.Sheets(record.Loner, 1, now, text)[0]),
		m.sign(record.Loner, proof.Sheets(60_000, 1, now, text)[0]),
		m.sign(record.Loner, proof.Sheets(officer, next, now, text)[0]),
		m.sign(officer, level(officer, next, calmLevel)),
	))
}
