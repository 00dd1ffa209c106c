package programs

import (
	"bufio"
	"bytes"
	_ "embed"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

//go:embed client.py
var pythonClient string

// startTools runs the clients that must see through the fronts. Each is told to ask a liar first.
func (p *Programs) startTools() {
	p.writers.Go(func() { p.mistreat(record.Firmware, p.Dice(9070), p.firmwareGauge) })
	p.writers.Go(func() { p.mistreat(record.Forgetful, p.Dice(9071), p.forgetfulGauge) })
	p.writers.Go(p.runSubmit)
	p.writers.Go(p.runTail)
	p.writers.Go(p.runPython)
	p.readers.Go(p.runSteadyFollower)
}

func (p *Programs) aLiar(dice *rand.Rand) string { return fmt.Sprint(kit.Pick(dice, p.Fronted()...)) }

// call runs a command that ends by itself. It gives what that printed, and an event that still lacks it.
func (p *Programs) call(kind record.Kind, arguments ...string) (record.Event, []byte) {
	var complaint bytes.Buffer
	event, command := record.Event{Kind: kind, From: record.Now(), Answer: new(record.Answer)}, p.command(arguments...)
	command.Stderr = &complaint
	printed, err := command.Output()
	if event.Code = command.ProcessState.ExitCode(); err != nil {
		event.Answer.Error = complaint.String() + err.Error()
	}
	return event, printed
}

// list runs a command that prints entries.
func (p *Programs) list(kind record.Kind, arguments ...string) record.Event {
	event, printed := p.call(kind, arguments...)
	for line := range bytes.Lines(printed) {
		var entry record.Outcome
		json.Unmarshal(withRows(line), &entry.Inclusion)
		event.Answer.Outcomes = append(event.Answer.Outcomes, entry)
	}
	return event
}

func (p *Programs) runSubmit() {
	dice, key := p.Dice(9072), p.key("submit", p.Sensor("submit"))
	for value := int64(1); p.IsLoading(); value++ {
		event, printed := p.call(record.Submitted, "submit", "--key", key, "--node", p.aLiar(dice), "--timeout", "12s", "level="+metres(value))
		json.Unmarshal(printed, event.Answer)
		event.Value = value
		p.Record.Add(event)
		kit.Sleep(dice.IntN(200))
	}
}

func (p *Programs) runTail() {
	for dice := p.Dice(9073); p.IsLoading(); kit.Sleep(dice.IntN(400)) {
		p.Record.Add(p.list(record.Tailed, "tail", "--once", "--json", "--node", p.aLiar(dice)))
	}
}

func (p *Programs) runPython() {
	command := exec.Command(os.Getenv("AUDIT_PYTHON"), "-c", pythonClient, p.key("python", p.Sensor("python")))
	command.Dir, command.Stderr = p.Folder, p.OpenMessages("python")
	requests, answers := kit.Must(command.StdinPipe()), bufio.NewReader(kit.Must(command.StdoutPipe()))
	kit.Check(command.Start())
	defer requests.Close()
	for dice, value, newest := p.Dice(9074), int64(1), int64(0); p.IsLoading(); value++ {
		event := kit.Pick(dice, record.Event{Kind: record.PythonLast, Value: record.FirstHonest},
			record.Event{Kind: record.PythonSubmit, Value: value}, record.Event{Kind: record.PythonFollow, Value: dice.Int64N(newest + 1)})
		event.From = record.Now()
		fmt.Fprintln(requests, strings.TrimPrefix(string(event.Kind), "python "), p.aLiar(dice), event.Value)
		if line, _ := answers.ReadBytes('\n'); json.Unmarshal(withRows(line), &event.Answer) != nil {
			p.Record.Add(record.Event{Kind: record.Ended, Text: "python", Code: 1, Failure: "an error that is not documented"})
			return
		}
		newest = max(newest, event.Answer.Index)
		p.Record.Add(event)
		kit.Sleep(dice.IntN(100))
	}
}

// AuditAndVerify has `audit` pass the logs of the nodes with these ids, and `verify` pass true receipts and alerts but no false receipt.
func (p *Programs) AuditAndVerify(dice *rand.Rand, nodes []int, asked int) {
	p.Run(record.Checked, "audit", "audit", "--node", strings.Trim(strings.ReplaceAll(fmt.Sprint(nodes), " ", ","), "[]"))
	for _, folder := range []string{"alerts", "light-alerts"} {
		for documents, i := p.documents(folder), 0; len(documents) > 0 && i < 3; i++ {
			path := kit.Pick(dice, documents...)
			p.Run(record.Checked, "verify "+path, "verify", "--node", fmt.Sprint(nodes[0]), "--rules", "valley/rules.toml", path)
		}
	}
	for i := range 12 {
		answer, _ := p.Ask(asked, record.Receipt, fmt.Sprint("/v1/receipts/", 1+dice.IntN(9)))
		if answer.Seal == nil {
			return
		}
		text := kit.Must(json.Marshal(proof.Receipt{Inclusion: answer.Inclusion, Seal: answer.Seal}))
		if i > 0 {
			kit.ChangeDigit(dice, text)
		}
		command := p.command("verify")
		command.Stdin = bytes.NewReader(text)
		p.outcome(kit.If(i == 0, record.Checked, record.Doubted), "verify "+string(text), command)
	}
}
