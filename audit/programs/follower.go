package programs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

var levelRules = slices.Clip(slices.Sorted(maps.Keys(record.LevelRules)))

func (p *Programs) writeRules() {
	text := "sender = \"check@example.org\"\n"
	add := func(name string, sensors []int, kind byte, above int32, more string) {
		var gauges []string
		for _, sensor := range sensors {
			gauges = append(gauges, fmt.Sprintf("%s = %d", p.Roster.Sensors[sensor].Name, sensor))
		}
		text += fmt.Sprintf("[[rule]]\nname = %q\ngauges = { %s }\nkind = %q\nabove = %d.0\nsilent_after = \"30s\"\nheadline = \"High\"\n%s\n",
			name, strings.Join(gauges, ", "), kit.If(kind == proof.Rain, "rain", "level"), above/1000, more)
	}
	for _, name := range levelRules {
		sensors := record.LevelRules[name]
		add(name, sensors, proof.Level, record.FloodLevel, kit.If(len(sensors) > 1, "agree = 2", ""))
	}
	for _, logger := range kit.If(p.Field, record.Loggers, nil) {
		span := kit.If(logger.Take == "latest", `hold = "4s"`, `window = "10s"`)
		add(logger.Name, []int{p.Sensor(logger.Name)}, logger.Kind, logger.Above, fmt.Sprintf("take = %q\n%s", logger.Take, span))
	}
	if p.Office {
		add(record.PackerRule, []int{p.Sensor(record.PackerRule)}, proof.Level, record.FloodLevel, "")
		// A light follower shows no readings. But this sum hovers about its threshold, so its documents depend on nearly all.
		add("showers", []int{p.Sensor(record.PackerRule)}, proof.Rain, 370_000, "take = \"sum\"\nwindow = \"10s\"")
	}
	kit.Check(os.WriteFile(p.File("rules.toml"), []byte(text), 0o644))
}

// follow is the command of a follower whose state and alerts have this prefix.
func (p *Programs) follow(prefix string, more ...string) *exec.Cmd {
	arguments := []string{"follow", "--rules", "valley/rules.toml", "--state", p.File(prefix + "state"), "--alerts", p.File(prefix + "alerts")}
	return p.command(append(arguments, more...)...)
}

// runFollower keeps stopping the follower, and at last lets it reach the end of the honest readings.
func (p *Programs) runFollower() {
	dice, disk, options := p.Dice(9011), p.newDisk("follower", "alerts"), []string{"--json", "--bookmark", "valley/follower/bookmark"}
	if !p.Upgrade {
		// Only then does the bookmark move. The earlier release has no such option.
		options = append(options, "--into", "cat")
	}
	switch {
	case p.Field:
		options = append(options, overMQTT...)
	case p.Liars:
		options = append(options, "--node", "0")
	case p.Load == record.Bulk:
		options = append(options, "--stale-after", kit.Ms(record.StaleAfterMs).String())
	}
	for {
		command := p.follow("", options...)
		if p.Liars {
			disk.mount(command)
		}
		follower := p.launch(record.Follower, command)
		p.letLive(follower, dice)
		isLast := p.isStopping.Load()
		if isLast && !p.Forks {
			kit.Await(p.Patience(30_000), 50, func() bool { return p.followed.Load() >= p.SavedEnd() })
			p.awaitDocuments("alerts", "light-alerts")
		}
		p.Record.Add(record.Event{Kind: record.Notice, Text: "STALE: it is being stopped"})
		if follower.stop(kit.Pick(dice, syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM)); isLast {
			return
		}
		if p.Liars && p.IsLoading() {
			disk.cutPower(dice)
		}
		p.linger(kit.If(p.Load == record.Bulk, 0, kit.Pick(dice, 0, 0, dice.IntN(7000))))
	}
}

// letLive may pause the follower, unless what it says of its view is being timed.
func (p *Programs) letLive(follower *job, dice *rand.Rand) {
	if p.linger(3000 + dice.IntN(12000)); dice.IntN(2) == 0 && p.Load != record.Bulk {
		follower.Process.Signal(syscall.SIGSTOP)
		p.linger(dice.IntN(9000))
		follower.Process.Signal(syscall.SIGCONT)
		p.linger(dice.IntN(4000))
	}
}

func (p *Programs) linger(ms int) {
	if ms > 0 {
		kit.Await(ms, 10, p.isStopping.Load)
	}
}

// runSteadyFollower has the other follower's rules, and is never stopped.
func (p *Programs) runSteadyFollower() {
	follower := p.launch(record.Steady, p.follow("steady-", "--json", "--node", "0"))
	p.askGate(9075, record.SteadyGate, levelRules, "--state", "valley/steady-state")
	p.awaitDocuments("steady-alerts", "light-alerts")
	follower.stop(syscall.SIGTERM)
}

// runGateFollower has the same rules too. It keeps being stopped and started at once, and at last reaches the end of the honest readings.
func (p *Programs) runGateFollower(id int, kind, gate record.Kind, option string) {
	dice, prefix := p.Dice(id), string(kind)+"-"
	go p.askGate(id, gate, append(levelRules, record.PackerRule), "--state", p.File(prefix+"state"))
	for isLast := false; !isLast; {
		follower := p.launch(kind, p.follow(prefix, option, "--bookmark", p.File(prefix+"bookmark"), "--node", p.firstNode(dice)))
		p.linger(1000 + dice.IntN(14000))
		if isLast = p.isStopping.Load(); isLast {
			kit.Await(p.Patience(30_000), 50, func() bool { return p.stateIndex(prefix) >= p.SavedEnd() })
			kit.Sleep(2000) // The full follower's last documents may follow this state.
			p.awaitDocuments(prefix+"alerts", kit.If(p.Upgrade, "steady-alerts", "alerts"))
		}
		follower.stop(kit.If(isLast, syscall.SIGTERM, kit.Pick(dice, syscall.SIGKILL, syscall.SIGTERM)))
	}
}

func (p *Programs) stateIndex(prefix string) int64 {
	var state struct{ Index int64 }
	text, _ := os.ReadFile(p.File(prefix + "state"))
	json.Unmarshal(text, &state)
	return state.Index
}

// askGate asks as a relay does. That waits for a newer view, so a second gate goes by the clock, and misses no state.
func (p *Programs) askGate(id int, kind record.Kind, rules []string, source ...string) {
	ask := func(id int, options ...string) {
		for dice := p.Dice(id); !p.isStopping.Load(); kit.Sleep(100) {
			if rule := kit.Pick(dice, rules...); options == nil || !p.ToolsAreEarlier.Load() {
				p.Run(kind, rule, slices.Concat([]string{"gate", rule}, source, options)...)
			}
		}
	}
	go ask(id+100_000, "--trust-clock")
	ask(id)
}

var (
	identifier   = regexp.MustCompile(`<identifier>tidewatch-\w+-(\d+)(?:\.\d+)?-(\w+)(?:\.restored\d+)?(?:\.again\d+)?</identifier>`)
	announcement = regexp.MustCompile(`^(?:ALERT|ENDED) tidewatch-\w+-(\d+)-(\w+)(?:\.restored\d+)?(?:\.again\d+)?:`)
	again        = regexp.MustCompile(`^\S*\s?tidewatch-\S+\.again(\d+)`)
	marked       = regexp.MustCompile(`<headline>[^<]*\(not saved\)`)
	// Two followers may prove the same readings under different seals.
	resource = regexp.MustCompile(`(?s)<resource>.*</resource>|<valueName>receipt</valueName>.*?</value>`)
)

// turnOf says how many earlier documents had this identifier's reading.
func turnOf(identifier []byte) (turn int64) {
	if match := again.FindSubmatch(identifier); match != nil {
		fmt.Sscan(string(match[1]), &turn)
	}
	return turn
}

func (p *Programs) documents(folder string) []string {
	return kit.Must(filepath.Glob(p.File(folder) + "/[^.]*.xml"))
}

// awaitDocuments lets a follower write those that another has, so that the judge can tell a late one from a lost one.
// Both may be late, so it also waits until neither has written any for a while.
func (p *Programs) awaitDocuments(own, other string) {
	for _, path := range p.documents(own) {
		p.punctual.Store(path, true)
	}
	stillMs := kit.If(p.Office, 5000.0, 0)
	from, count := record.Now(), len(p.documents(own))+len(p.documents(other))
	changedAt := from
	kit.Await(p.Patience(90_000), 100, func() bool {
		if now := len(p.documents(own)) + len(p.documents(other)); now != count {
			count, changedAt = now, record.Now()
		}
		return record.Now() >= changedAt+stillMs && !slices.ContainsFunc(p.documents(other), func(path string) bool {
			_, err := os.Stat(filepath.Join(p.File(own), filepath.Base(path)))
			return err != nil
		})
	})
	p.Record.Add(record.Event{Kind: record.Remark, Text: fmt.Sprintf("the last of %s and %s took %.0f ms more", own, other, changedAt-from)})
}

// recordDocuments notes each alert and all-clear that a follower has written, with the index that tipped its rule.
func (p *Programs) recordDocuments() {
	for follower, kind := range record.Followers {
		for _, path := range p.documents(kit.If(kind == record.Follower, "alerts", string(kind)+"-alerts")) {
			text := kit.Must(os.ReadFile(path))
			if bytes.Contains(text, []byte("notSaved")) {
				p.recordUnsaved(follower, path, text)
				continue
			}
			match := identifier.FindSubmatch(text)
			if match == nil {
				p.Record.Add(record.Event{Kind: record.Ended, Text: string(record.Follower), Code: 1, Failure: "a torn document, " + path})
				continue
			}
			event := record.Event{Kind: record.Alert, Text: string(match[2]), Count: int64(follower), Bytes: resource.ReplaceAll(text, nil)}
			if bytes.Contains(text, []byte("AllClear")) {
				event.Kind = record.AllClear
			}
			_, isPunctual := p.punctual.Load(path)
			event.IsLate = !isPunctual
			fmt.Sscan(string(match[1]), &event.Value)
			p.Record.Add(event)
		}
	}
}

func (p *Programs) recordUnsaved(follower int, path string, text []byte) {
	kind := kit.If(bytes.Contains(text, []byte("AllClear")), record.UnsavedAllClear, record.UnsavedAlert)
	verdict, _ := p.call(kind, "verify", "--rules", "valley/rules.toml", path)
	p.Record.Add(record.Event{Kind: kind, Text: filepath.Base(path), Count: int64(follower), Code: verdict.Code, IsMarked: marked.Match(text)})
}
