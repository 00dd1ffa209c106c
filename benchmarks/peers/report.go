package main

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"time"
)

// result is one run. Costs are means for one node. A wait is null if that reading was never saved.
type result struct {
	trial
	Signed      int      `json:"signed"`
	Saved       int      `json:"saved"`
	P50Ms       *float64 `json:"p50_ms"`
	P99Ms       *float64 `json:"p99_ms"`
	MaxMs       *float64 `json:"max_ms"`
	CPUMsPerS   float64  `json:"cpu_ms_per_s"`
	RSSMB       float64  `json:"rss_mb"`
	SentKBPerS  float64  `json:"sent_kb_per_s"`
	PacketsPerS float64  `json:"sent_packets_per_s"`
	// What the kernel really dropped.
	DroppedPercent  float64 `json:"dropped_percent"`
	HostBusyPercent float64 `json:"host_busy_percent"`
	// The part of that which a virtual machine spent waiting for its host.
	HostStolenPercent float64 `json:"host_stolen_percent"`
	// The delay that probes really met, each way.
	DelayP50Ms *float64 `json:"probe_p50_ms"`
	DelayP99Ms *float64 `json:"probe_p99_ms"`
	// How many nodes held every reading of the warm-up and the measured load, soon after it.
	CompleteLogs   int `json:"complete_logs"`
	ProofsVerified int `json:"proofs_verified"`
}

func summarise(t trial, answers []answer, delays []time.Duration, before, after usage) result {
	var waits []time.Duration
	for _, a := range answers {
		for _, due := range a.due {
			if a.savedAt == never {
				due = 0
			}
			waits = append(waits, a.savedAt-due)
		}
	}
	slices.Sort(waits)
	saved, _ := slices.BinarySearch(waits, never)
	nodeSeconds := float64(t.Nodes) * after.at.Sub(before.at).Seconds()
	packets := after.sent.Packets - before.sent.Packets
	busy, idle := after.hostBusy-before.hostBusy, after.hostIdle-before.hostIdle
	return result{
		trial: t, Signed: len(waits), Saved: saved,
		P50Ms: percentile(waits, 50), P99Ms: percentile(waits, 99), MaxMs: percentile(waits, 100),
		DelayP50Ms: percentile(delays, 50), DelayP99Ms: percentile(delays, 99),
		CPUMsPerS:         tenths(1000 * (after.cpuSeconds - before.cpuSeconds) / nodeSeconds),
		RSSMB:             tenths(after.rssBytes / 1e6 / float64(t.Nodes)),
		SentKBPerS:        tenths((after.sent.Bytes - before.sent.Bytes) / 1000 / nodeSeconds),
		PacketsPerS:       tenths(packets / nodeSeconds),
		DroppedPercent:    tenths(100 * (after.dropped.Packets - before.dropped.Packets) / max(packets, 1)),
		HostBusyPercent:   tenths(100 * busy / (busy + idle)),
		HostStolenPercent: tenths(100 * (after.hostStolen - before.hostStolen) / (busy + idle)),
	}
}

// percentile takes the nearest rank.
func percentile(sorted []time.Duration, percent int) *float64 {
	wait := sorted[(len(sorted)*percent+99)/100-1]
	if wait == never {
		return nil
	}
	return new(tenths(wait.Seconds() * 1000))
}

func tenths(value float64) float64 { return math.Round(value*10) / 10 }

// printTable prints each case's medians as Markdown, in the order in which the cases first appear.
func printTable(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var cases []trial
	runs := map[trial][]result{}
	for lines := json.NewDecoder(file); lines.More(); {
		run := result{trial: trial{Rate: usualRate}}
		if err := lines.Decode(&run); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if runs[run.trial] == nil {
			cases = append(cases, run.trial)
		}
		runs[run.trial] = append(runs[run.trial], run)
	}
	fmt.Println("| Nodes | Readings/s | Delay | Loss | System | p50 ms | p99 ms | p99, best to worst run | CPU ms/s | Sent kB/s | RSS MB | Machine busy |")
	fmt.Println("|--:|--:|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|")
	for _, t := range cases {
		fmt.Println(row(runs[t]))
	}
	return nil
}

func row(runs []result) string {
	ranked := func(rank int, figure func(result) *float64) string {
		var values []float64
		for _, run := range runs {
			if value := figure(run); value != nil {
				values = append(values, *value)
			}
		}
		if rank >= len(values) {
			return "never"
		}
		slices.Sort(values)
		return fmt.Sprintf("%.0f", values[rank])
	}
	median := func(figure func(result) *float64) string { return ranked(len(runs)/2, figure) }
	p99 := func(r result) *float64 { return r.P99Ms }
	return fmt.Sprintf("| %d | %d | %d ms | %d%% | %s | %s | %s | %s to %s | %s | %s | %s | %s%% |",
		runs[0].Nodes, runs[0].Rate, runs[0].DelayMs, runs[0].LossPercent, runs[0].System+runs[0].Changes,
		median(func(r result) *float64 { return r.P50Ms }),
		median(p99), ranked(0, p99), ranked(len(runs)-1, p99),
		median(func(r result) *float64 { return &r.CPUMsPerS }),
		median(func(r result) *float64 { return &r.SentKBPerS }),
		median(func(r result) *float64 { return &r.RSSMB }),
		median(func(r result) *float64 { return &r.HostBusyPercent }))
}
