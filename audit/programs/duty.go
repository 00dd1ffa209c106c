package programs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// startDuty runs two officers' commands, and the followers of their rules.
func (p *Programs) startDuty() {
	enrolled := func(work func()) func() {
		return func() {
			for !p.AreEnrolled.Load() && p.IsLoading() {
				kit.Sleep(100)
			}
			work()
		}
	}
	p.writers.Go(enrolled(p.keepDesk))
	p.writers.Go(enrolled(p.readMinutes))
	go p.askRegisters()
	go p.receivePosts()
	p.readers.Go(p.runFeed)
	p.readers.Go(func() { p.followOfficers(record.Whole, append(registers(), "--whole-log")...) })
	p.readers.Go(func() { p.followOfficers(record.Sparse, "--light") })
	p.readers.Go(func() { p.followOfficers(record.Restless, "--bookmark", p.File(hookBookmark), "--webhook", hookURL) })
	p.readers.Go(func() {
		p.linger(1 << 30)
		p.followOfficers(record.Latecomer)
	})
}

// followOfficers records each state of a follower, until that has read all that was saved. It keeps killing the restless one.
func (p *Programs) followOfficers(kind record.Kind, options ...string) {
	prefix, dice := string(kind)+"-", p.Dice(9091)
	go p.recordStates(kind)
	for isLast := false; !isLast; {
		arguments := []string{"follow", "--logged-rules", "--state", p.File(prefix + "state"), "--alerts", p.File(prefix + "alerts")}
		follower := p.launch(kind, p.command(append(arguments, options...)...))
		p.linger(kit.If(kind == record.Restless, 500+dice.IntN(9000), 1<<30))
		if isLast = p.isStopping.Load(); isLast {
			kit.Await(p.Patience(30_000), 50, func() bool { return p.stateIndex(prefix) >= p.SavedEnd() })
			kit.Sleep(8000) // An all-clear waits for about 5 s.
			kit.Await(p.Patience(30_000), 100, func() bool {
				return kind != record.Restless || kit.Files(p.File(hookBookmark)+".webhook/*.json") == nil
			})
		}
		follower.stop(kit.If(isLast, syscall.SIGTERM, syscall.SIGKILL))
	}
}

func (p *Programs) recordStates(kind record.Kind) {
	for last := []byte(nil); ; kit.Sleep(10) {
		event := record.Event{Kind: kind, From: record.Now()}
		if text, _ := os.ReadFile(p.File(string(kind) + "-state")); len(text) > 0 && !bytes.Equal(text, last) {
			if last = text; json.Unmarshal(text, &event.State) != nil {
				event.State, event.Text = nil, string(text)
			}
			p.Record.Add(event)
		}
	}
}

// Say has an officer on duty make a statement. Each has a reason of its own, by which the judge finds it.
func (p *Programs) Say(officer int, arguments ...string) *record.Said {
	reason := ""
	if count := p.cases.Add(1); arguments[0] != "approve" {
		reason = fmt.Sprint("case ", count)
		arguments = append(arguments, "--reason", reason)
	}
	arguments = append(arguments, "--json", "--timeout", "4s", "--key", p.File(record.OnDuty[officer]+".key"))
	event, printed := p.call(record.Stated, append([]string{"officer"}, arguments...)...)
	event.Text, event.Failure, event.Answer, event.Minutes = reason, event.Answer.Error, nil, statementsIn(printed)
	if p.Record.Add(event); event.Code != 0 || event.Minutes.Statements == nil {
		return nil
	}
	return &event.Minutes.Statements[0]
}

// keepDesk has the officers take turns.
func (p *Programs) keepDesk() {
	dice, say := p.Dice(9092), p.Say
	for ; p.IsLoading(); kit.Sleep(dice.IntN(3000)) {
		if p.AreOfficersAway.Load() {
			continue
		}
		officer, gauge := dice.IntN(2), fmt.Sprint(p.Sensor(kit.Pick(dice, record.Watched...)))
		var proposal *record.Said
		switch kit.If(p.cases.Load() == 0, 0, dice.IntN(7)) {
		case 0, 1:
			kit.Check(os.WriteFile(p.File("next.toml"), []byte(p.DrawRules(dice)), 0o644))
			proposal = say(officer, "propose", p.File("next.toml"))
		case 2:
			proposal = say(officer, "correct", gauge, "--since", "15s", kit.Pick(dice, "--reject", "--offset=-0.35"))
		case 3, 4:
			say(officer, "suspend", gauge, "--for", kit.Pick(dice, "6s", "15s"))
		default:
			say(officer, "resume", gauge)
		}
		if proposal != nil {
			if approval := say(1-officer, "approve", fmt.Sprint(proposal.Index), "--yes"); approval != nil {
				p.Overhear(approval.Statement.Proposal)
			}
		}
	}
}

func statementsIn(lines []byte) *record.Minutes {
	minutes := new(record.Minutes)
	for line := range bytes.Lines(lines) {
		var said record.Said
		json.Unmarshal(line, &said)
		minutes.Statements = append(minutes.Statements, said)
	}
	return minutes
}

// readMinutes keeps asking what the officers have said, and what came of it.
func (p *Programs) readMinutes() {
	for dice := p.Dice(9093); p.IsLoading(); kit.Sleep(dice.IntN(1000)) {
		switch node := p.firstNode(dice); dice.IntN(3) {
		case 0:
			event, printed := p.call(record.Standing, "officer", "status", "--json", "--node", node)
			json.Unmarshal(printed, &event.Minutes)
			p.addMinutes(event)
		case 1:
			event, printed := p.call(record.Transcript, "officer", "log", "--json", "--node", node)
			event.Minutes = statementsIn(printed)
			p.addMinutes(event)
		default:
			p.proveMinutes(dice, fmt.Sprint(p.Sensor(kit.Pick(dice, record.Watched...))))
		}
	}
}

func (p *Programs) addMinutes(event record.Event) {
	event.Failure, event.Answer = event.Answer.Error, nil
	p.Record.Add(event)
}

// proveMinutes has `verify` read evidence, and then a copy in which one of the officers' sheets is forged.
func (p *Programs) proveMinutes(dice *rand.Rand, subject string) (evidence []byte) {
	event, evidence := p.call(record.Transcript, "evidence", subject, "--node", p.firstNode(dice))
	if event.Text = "evidence"; len(evidence) > 0 {
		var shown struct{ Officers *record.Minutes }
		verify := p.command("verify", "--json", "--offline")
		verify.Stdin = bytes.NewReader(evidence)
		printed, _ := verify.Output()
		json.Unmarshal(printed, &shown)
		event.Minutes = shown.Officers
		p.forgeEvidence(dice, evidence, sheetInEvidence)
	}
	p.addMinutes(event)
	return evidence
}

// endDuty has documents derived again from evidence alone, and asks for series.
func (p *Programs) endDuty() {
	dice, evidence := p.Dice(9094), p.File("night.json")
	kit.Check(os.WriteFile(evidence, p.proveMinutes(dice, "most"), 0o644))
	documents := p.documents(string(record.Whole) + "-alerts")
	for _, at := range dice.Perm(len(documents))[:min(len(documents), 64)] {
		event, _ := p.call(record.Checked, "verify", "--json", "--offline", evidence, documents[at])
		event.Text, event.Failure, event.Answer = "verify "+filepath.Base(documents[at]), event.Answer.Error, nil
		p.Record.Add(event)
	}
	p.askSeries()
}
