package main

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

// usage is what the nodes have used up to one moment, all together, by the kernel's count.
type usage struct {
	at                   time.Time
	cpuSeconds, rssBytes float64
	sent, dropped        counter
	hostBusy, hostIdle   float64
	hostStolen           float64
}

func usageAt(ctx context.Context, moment time.Time, pids []int) (usage, error) {
	select {
	case <-time.After(time.Until(moment)):
	case <-ctx.Done():
		return usage{}, nil
	}
	counters, err := readCounters()
	if err != nil {
		return usage{}, err
	}
	used := usage{at: time.Now(), sent: counters["sent"], dropped: counters["dropped"]}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return used, err
	}
	for node, pid := range pids {
		process, err := proc.Proc(pid)
		if err != nil {
			return used, err
		}
		stat, err := process.Stat()
		if err != nil {
			return used, err
		}
		if stat.State == "Z" {
			return used, fmt.Errorf("node %d died", node)
		}
		used.cpuSeconds += stat.CPUTime()
		used.rssBytes += float64(stat.ResidentMemory())
	}
	host, err := proc.Stat()
	cpu := host.CPUTotal
	used.hostBusy, used.hostIdle = cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ+cpu.Steal, cpu.Idle+cpu.Iowait
	used.hostStolen = cpu.Steal
	return used, err
}
