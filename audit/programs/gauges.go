package programs

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"syscall"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
	"tidewatch/audit/valley"
)

// runGauge gives `tidewatch gauge` the values 1, 2, 3 and so on. It is killed every few seconds, and at last left to finish.
func (p *Programs) runGauge() {
	dice, key := p.Dice(9010), p.key("gauge", record.SpooledSensor)
	for value := int64(0); ; p.recordSpool() {
		command, isLast := p.command("gauge", "--key", key, "--spool", "valley/spool", "--json"), !p.IsLoading()
		input := kit.Must(command.StdinPipe())
		gauge := p.launch(record.Gauge, command)
		for range 1 + dice.IntN(p.Seldom(40, 2)) {
			value++
			fmt.Fprintln(input, metres(value))
			kit.Sleep(p.Seldom(100, dice.IntN(9000)))
		}
		if isLast {
			p.Record.Add(record.Event{Kind: record.Given, Text: string(record.Gauge), Value: value})
			gauge.finish(input, p.Patience(20_000))
			return
		}
		gauge.stop(syscall.SIGKILL)
	}
}

// metres makes a plausible level of a count, whose digits the gauge must keep.
func metres(value int64) string {
	return fmt.Sprintf("%d.%06d", value/record.Million, value%record.Million)
}

var waitingReading = regexp.MustCompile(`number (\d+) .* level=(\d+)\.(\d+)`)

// recordSpool notes what a killed gauge had signed and still holds.
func (p *Programs) recordSpool() {
	said, _ := p.command("backlog", "valley/spool").Output()
	for _, match := range waitingReading.FindAllStringSubmatch(string(said), -1) {
		event := record.Event{Kind: record.Spooled}
		fmt.Sscanf(match[1]+" "+match[2]+match[3], "%d %d", &event.Count, &event.Value)
		p.Record.Add(event)
	}
}

// mistreat gives a gauge one value after another. Whenever it has finished, its spool may be copied, lost, or put back to that copy.
func (p *Programs) mistreat(kind record.Kind, dice *rand.Rand, gauge func(*rand.Rand) *exec.Cmd) {
	for value := int64(0); p.IsLoading(); {
		value = p.feed(kind, dice, gauge, value)
		fate := kit.Pick(dice, "true", "rm -rf $s.old; cp -a $s $s.old", "rm -rf $s", "rm -rf $s; [ ! -e $s.old ] || cp -a $s.old $s")
		kit.Sh("s=%s; %s", p.File(string(kind)), fate)
	}
}

// feed uses a pipe that outlives the gauge's kills. A power cut ends the pipe too, and the rows that are still in it may be lost.
func (p *Programs) feed(kind record.Kind, dice *rand.Rand, gauge func(*rand.Rand) *exec.Cmd, value int64) int64 {
	disk := p.newDisk(string(kind))
	out, in, err := os.Pipe()
	before := value
	for kills := dice.IntN(3); ; kills-- {
		kit.Check(err)
		command := disk.mount(gauge(dice))
		command.Stdin = out
		running := p.launch(kind, command)
		for range 1 + dice.IntN(12) {
			value++
			p.Record.Add(record.Event{Kind: record.Given, Text: string(kind), Value: value})
			fmt.Fprintln(in, kit.If(kind == record.Firmware, fmt.Sprint(record.Million+value), "level="+metres(record.Million+value)+",rain=0.2"))
			kit.Sleep(kit.Pick(dice, 0, dice.IntN(50), dice.IntN(400)))
		}
		if kills == 0 {
			running.finish(in, 60_000)
			out.Close()
			return value
		}
		if running.stop(syscall.SIGKILL); dice.IntN(2) == 0 {
			in.Close()
			rows := kit.Must(io.ReadAll(out))
			left := int64(bytes.Count(rows, []byte("\n")))
			out.Close()
			if out, in, err = os.Pipe(); left == value-before {
				in.Write(rows) // The gauge may not have run at all since it ended well, and so cannot know of a loss.
			} else {
				p.Record.Add(record.Event{Kind: record.Spilt, Text: string(kind), Value: value, Count: left})
			}
			disk.cutPower(dice)
		}
	}
}

func (p *Programs) firmwareGauge(dice *rand.Rand) *exec.Cmd {
	sensor := p.Sensor("firmware")
	arguments := []string{"valley/firmware/spool", fmt.Sprint(sensor), p.key("firmware", sensor), fmt.Sprintf("%x", []byte(p.Roster.Network)), "roster.toml"}
	for _, node := range p.Fronted() {
		arguments = append(arguments, valley.FrontCoap(node))
	}
	for _, node := range kit.Without(dice.Perm(p.Size), p.Fronted()...) {
		arguments = append(arguments, p.Target.Coap(node))
	}
	command := exec.Command(os.Getenv("AUDIT_FIRMWARE"), arguments...)
	command.Dir = p.Folder
	return command
}

func (p *Programs) forgetfulGauge(dice *rand.Rand) *exec.Cmd {
	return p.command("gauge", "--key", p.key("forgetful", p.Sensor("forgetful")), "--spool", "valley/forgetful", "--json", "--node", p.aLiar(dice))
}
