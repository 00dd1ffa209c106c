package programs

import (
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// rowMs keeps the packer within a gauge's default allowance.
const rowMs = 125

// runPacker has a gauge follow a logger's file. It is killed only just after a receipt, so it lasts through each outage,
// and then dies or loses its power as it packs its backlog.
func (p *Programs) runPacker() {
	dice, disk, file := p.Dice(9080), p.newDisk("packer"), kit.Must(os.Create(p.File("packer.csv")))
	key := p.key("packer", p.Sensor(record.PackerRule))
	gauge := func(input ...string) *exec.Cmd {
		return disk.mount(p.command(append([]string{"gauge", "--key", key, "--spool", "valley/packer", "--pack", "--json", "--columns", "time,level,rain", "--declare", "rain.counter=true"}, input...)...))
	}
	var logger sync.WaitGroup
	logger.Go(func() { p.writeRows(file) })
	for life := 0; p.IsLoading(); life++ {
		running := p.launch(record.Packer, gauge("--follow", file.Name()))
		kit.Sleep(kit.If(life%3 == 0, dice.IntN(8000), 0))
		for before := running.lines.Load(); running.lines.Load() == before && p.IsLoading(); {
			kit.Sleep(2)
		}
		kit.Sleep(dice.IntN(60))
		if running.stop(syscall.SIGKILL); dice.IntN(2) == 0 {
			disk.cutPower(dice)
		}
	}
	logger.Wait()
	p.launch(record.Packer, gauge("--file", file.Name(), "--growing")).finish(file, p.Patience(20_000))
}

// writeRows counts in millionths of a metre, from 0 m or in a flood from 4 m. Its total of rain grows at random.
func (p *Programs) writeRows(file *os.File) {
	total := 0
	for dice, count := p.Dice(9086), int64(1); p.IsLoading(); count++ {
		kit.Sleep(rowMs)
		value, timeMs := count+kit.If[int64](p.IsFlooded.Load(), 4*record.Million, 0), int64(record.Now())/rowMs*rowMs
		p.Record.Add(record.Event{Kind: record.Written, Value: value, Count: timeMs})
		total += dice.IntN(10)
		fmt.Fprintf(file, "%s,%s,%d\n", date(timeMs), metres(value), total)
	}
}
