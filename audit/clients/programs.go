package clients

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync/atomic"
	"time"

	"tidewatch/audit/record"
)

// StartPrograms runs the project's own gauge and follower beside the other clients, and kills each every few seconds.
func (c *Clients) StartPrograms(program string) {
	p := &programs{Clients: c, program: program}
	c.writers.Go(func() {
		for !c.writers.stopped.Load() {
			p.gauge(time.Second+rand.N(2*time.Second), true)
			p.noteSpool()
		}
		p.gauge(Patience, false)
	})
	c.readers.Go(func() {
		var stopped time.Time
		for stopped.IsZero() || p.exported.Load() < c.signedEnd.Load() && time.Since(stopped) < Patience {
			p.follow(4*time.Second + rand.N(8*time.Second))
			if stopped.IsZero() && c.readers.stopped.Load() {
				stopped = time.Now()
			}
		}
	})
}

type programs struct {
	*Clients
	program  string
	exported atomic.Uint64 // the index after the last that the follower printed
}

// gauge feeds the gauge until it is killed, or else lets it drain its spool.
func (p *programs) gauge(life time.Duration, feed bool) {
	ctx, cancel := context.WithTimeout(context.Background(), life)
	defer cancel()
	command := p.command(ctx, "gauge", "--key", p.file(fmt.Sprintf("sensors/%d.key", record.SpooledSensor)), "--spool", p.file("spool"))
	if feed {
		command.Stdin = levels{}
	}
	command.Run()
}

// levels is a logger that prints ten levels a second, in millimetres.
type levels struct{}

func (levels) Read(line []byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	return copy(line, fmt.Sprintf("1.%03d\n", rand.IntN(1000))), nil
}

var waiting = regexp.MustCompile(`number (\d+) .* level=(\d)\.(\d{3})`)

// noteSpool records what a killed gauge had signed and still holds.
func (p *programs) noteSpool() {
	said, _ := exec.Command(p.program, "backlog", p.file("spool")).Output()
	for _, match := range waiting.FindAllStringSubmatch(string(said), -1) {
		number, _ := strconv.ParseUint(match[1], 10, 64)
		level, _ := strconv.Atoi(match[2] + match[3])
		p.record.Write(record.Event{Kind: record.Spooled, At: record.Now(), Number: number, Level: int32(level)})
	}
}

// follow records the follower's output until it is killed.
func (p *programs) follow(life time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), life)
	defer cancel()
	command := p.command(ctx, "follow", "--json", "--bookmark", p.file("bookmark"), "--stale-after", record.StaleAfter.String())
	entries, _ := command.StdoutPipe()
	notices, _ := command.StderrPipe()
	if err := command.Start(); err != nil {
		p.record.Note(record.Notice, err.Error())
		time.Sleep(life)
		return
	}
	var both group
	both.Go(func() { eachLine(notices, func(line []byte) { p.record.Note(record.Notice, string(line)) }) })
	eachLine(entries, func(line []byte) {
		event := record.Event{Kind: record.Export, At: record.Now(), Answer: line}
		body, _ := event.Parse()
		p.record.Write(event)
		if p.exported.Store(body.Index + 1); p.readers.stopped.Load() && body.Index+1 >= p.signedEnd.Load() {
			cancel()
		}
	})
	both.Wait()
	command.Wait()
	p.record.Note(record.Notice, "STALE: killed")
}

func (p *programs) command(ctx context.Context, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, p.program, append(arguments, "--roster", p.file("roster.toml"))...)
}

func (p *programs) file(name string) string { return filepath.Join(p.folder, name) }

// eachLine drops a last line that a kill cut short.
func eachLine(from io.Reader, take func([]byte)) {
	for lines := bufio.NewReader(from); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return
		}
		take(line)
	}
}
