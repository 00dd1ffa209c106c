// Package programs runs the project's own gauges, followers, gates and tools beside the faults, kills them as they go,
// and records what they say.
package programs

import (
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidewatch/audit/clients"
	"tidewatch/audit/kit"
	"tidewatch/audit/record"
	"tidewatch/audit/valley"
)

// Programs are those of one run.
type Programs struct {
	*clients.Clients
	*valley.Site

	IsFlooded   atomic.Bool  // the river at the packer
	AreEnrolled atomic.Bool  // the officers on duty
	Archiving   sync.RWMutex // Each copier holds it for reading, so a plan can keep them all stopped.

	writers, readers sync.WaitGroup
	isStopping       atomic.Bool
	followed         atomic.Int64 // the index after the last that the follower printed
	punctual         sync.Map     // the paths of the documents that were not late
	cuttingPower     sync.Mutex
	cases            atomic.Int64 // how many statements the officers on duty have begun
}

// Start runs those that the setup calls for.
func (p *Programs) Start() {
	p.writeRules()
	if p.Liars {
		p.startTools()
	}
	if p.Field {
		p.startField()
	}
	if p.Office {
		p.startOffice()
	}
	if p.Duty {
		p.startDuty()
	}
	if p.Fleet {
		p.writers.Go(p.runFleet)
	}
	p.writers.Go(p.runGauge)
	p.readers.Go(p.runFollower)
	go p.askGate(9012, record.Gate, levelRules, "--state", "valley/state")
}

// Finish lets them complete their work, once the load has stopped.
func (p *Programs) Finish() {
	p.writers.Wait()
	p.isStopping.Store(true)
	p.readers.Wait()
	p.recordDocuments()
	if p.Duty {
		p.endDuty()
	}
}

func (p *Programs) command(arguments ...string) *exec.Cmd {
	command := exec.Command(p.Tool(arguments[0]), arguments...)
	command.Dir, command.Env = p.Folder, append(os.Environ(), "TIDEWATCH_ROSTER=roster.toml")
	return command
}

// key writes a sensor's key file, and gives its path.
func (p *Programs) key(name string, sensor int) string {
	kit.Check(os.WriteFile(p.File(name+".key"), p.KeyFile(sensor), 0o600))
	return p.File(name + ".key")
}

// Run records the exit code of one of the program's commands.
func (p *Programs) Run(kind record.Kind, text string, arguments ...string) {
	p.outcome(kind, text, p.command(arguments...))
}

func (p *Programs) outcome(kind record.Kind, text string, command *exec.Cmd) {
	event := record.Event{Kind: kind, Text: text, From: record.Now()}
	said, _ := command.CombinedOutput()
	event.Code, event.Failure = command.ProcessState.ExitCode(), string(said[:min(len(said), 999)])
	event.IsMarked = strings.Contains(event.Failure, "(not saved)")
	p.Record.Add(event)
}

// job is a program that runs in the background.
type job struct {
	*exec.Cmd
	isDoomed, isAwaited atomic.Bool
	lines               atomic.Int64 // how many it has printed
	ended               chan struct{}
}

// launch records each whole line that the program prints, and its end, unless that was asked for.
func (p *Programs) launch(kind record.Kind, command *exec.Cmd) *job {
	name, j := string(kind), &job{Cmd: command, ended: make(chan struct{})}
	lines, complaints := kit.Must(command.StdoutPipe()), kit.Must(command.StderrPipe())
	if command.Path != p.Earlier {
		p.Record.Add(record.Event{Kind: record.Launched, Text: name})
	}
	kit.Check(command.Start())
	var reading sync.WaitGroup
	reading.Go(func() {
		for line := range kit.Lines(lines) {
			j.lines.Add(1)
			event := record.Event{Kind: kind}
			if json.Unmarshal(withRows(line), &event.Answer) != nil {
				event.Answer, event.Text = nil, strings.TrimSpace(string(line))
			}
			if p.Record.Add(event); kind == record.Follower && event.Answer != nil {
				p.followed.Store(event.Answer.Index + 1)
			}
		}
	})
	reading.Go(func() {
		messages := p.OpenMessages(name)
		defer messages.Close()
		for line := range kit.Lines(complaints) {
			if messages.Write(line); kind == record.Follower {
				p.Record.Add(record.Event{Kind: record.Notice, Text: string(line)})
			} else if match := announcement.FindSubmatch(line); match != nil && kind == record.Whole {
				p.Record.Add(record.Event{Kind: record.Announced, Text: string(match[2]), Count: turnOf(match[0]), Value: kit.Must(strconv.ParseInt(string(match[1]), 10, 64))})
			}
		}
	})
	go func() {
		defer close(j.ended)
		reading.Wait()
		if err := command.Wait(); !j.isDoomed.Load() && (err != nil || !j.isAwaited.Load()) {
			p.Record.Add(record.Event{Kind: record.Ended, Text: name, Code: command.ProcessState.ExitCode(), Failure: command.ProcessState.String()})
		}
	}()
	return j
}

// stop asks for the program's end, and waits for it.
func (j *job) stop(signal syscall.Signal) {
	j.isDoomed.Store(true)
	j.Process.Signal(signal)
	j.await(30_000)
}

// finish ends the program's input, after which it must end well.
func (j *job) finish(input io.Closer, limitMs int) {
	j.isAwaited.Store(true)
	input.Close()
	j.await(limitMs)
}

// await kills a program that has not ended in time, and that counts against it.
func (j *job) await(limitMs int) {
	select {
	case <-j.ended:
	case <-time.After(kit.Ms(limitMs)):
		j.isDoomed.Store(false)
		j.Process.Kill()
		<-j.ended
	}
}
