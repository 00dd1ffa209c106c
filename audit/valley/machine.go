package valley

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// WatchMachine records how the machine is doing, four times a second.
func (v *Valley) WatchMachine() {
	// The probe grows, as a log does, since such a sync also waits for the file system's own journal.
	for probe := kit.Must(os.Create(v.File("probe"))); ; {
		usage, from := new(record.Usage), record.Now()
		for range 25 {
			before := record.Now()
			kit.Sleep(10)
			usage.LateMs = max(usage.LateMs, record.Now()-before-10)
		}
		before := record.Now()
		kit.Must(probe.Write([]byte{1}))
		kit.Check(probe.Sync())
		usage.SyncMs, usage.IdleMs = record.Now()-before, idleMs()
		fmt.Sscan(string(kit.Must(os.ReadFile("/proc/loadavg"))), &usage.Load) // This also ends a run that is out of descriptors.
		v.Record.Add(record.Event{Kind: record.Machine, From: from, Usage: usage})
	}
}

func idleMs() (idle float64) {
	const tickMs = 10
	var cores unix.CPUSet
	kit.Check(unix.SchedGetaffinity(0, &cores))
	for line := range strings.Lines(string(kit.Must(os.ReadFile("/proc/stat")))) {
		var core, busy, ticks, waiting int
		found, _ := fmt.Sscanf(line, "cpu%d %d %d %d %d %d", &core, &busy, &busy, &busy, &ticks, &waiting)
		if found == 6 && !strings.HasPrefix(line, "cpu ") && cores.IsSet(core) {
			idle += float64(tickMs * (ticks + waiting))
		}
	}
	return idle / float64(cores.Count())
}
