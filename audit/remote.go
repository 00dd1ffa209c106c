package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"tidewatch/audit/clients"
	"tidewatch/audit/kit"
	"tidewatch/audit/programs"
	"tidewatch/audit/record"
	"tidewatch/audit/valley"
)

func load(flags *flag.FlagSet, arguments []string) error {
	site := &valley.Site{Record: new(record.Record)}
	period := flags.Duration("period", 2*time.Second, "the time between a gauge's readings")
	length := flags.Duration("for", 3*time.Minute, "how long the gauges sign")
	flags.StringVar(&site.Program, "tidewatch", "", "also run the gauge, follower and gate of the program at this whole path")
	if flags.Parse(arguments); flags.NArg() != 2 {
		return errors.New(usage)
	}
	setup := &record.Setup{Plan: "remote", Load: record.Bulk, PeriodMs: int(period.Milliseconds())}
	load, roster, err := clients.Remote(setup, flags.Arg(0), site.Record)
	if err != nil {
		return err
	}
	site.Folder, site.Roster = kit.Must(filepath.Abs(flags.Arg(0))), roster
	site.Record.Add(record.Event{Kind: record.NewStage, Text: "the start", Stage: &record.Stage{Expects: record.Derived}})
	own := &programs.Programs{Clients: load, Site: site}
	if load.Start(); site.Program != "" {
		kit.Check(os.MkdirAll(site.File(""), 0o700))
		own.Start()
	}
	time.Sleep(*length)
	load.StopLoading()
	load.Drain()
	own.Finish()
	site.Record.End()
	size := load.Shown()
	kit.Each(setup.Nodes(), func(node int) { load.ReadWhole(node, size, 120_000) })
	return record.Append(flags.Arg(1), site.Record.Events())
}

func note(_ *flag.FlagSet, arguments []string) error {
	if len(arguments) < 3 {
		return errors.New(usage)
	}
	var nodes []int
	for _, text := range arguments[3:] {
		node, err := strconv.Atoi(text)
		if err != nil {
			return err
		}
		nodes = append(nodes, node)
	}
	event := record.Event{Kind: record.Kind(arguments[1]), Text: arguments[2], From: record.Now(), At: record.Now()}
	switch event.Kind {
	case "cut", "heal":
		event.Kind, event.Weather, nodes = record.NewWeather, &record.Weather{Cut: event.Kind == "cut", Side: nodes}, []int{0}
	case record.NewStage:
		event.Stage, nodes = &record.Stage{Expects: record.Derived}, []int{0}
	case record.Start, record.Kill, record.Pause, record.Wake, record.Spoil, record.Rot, record.Sound, record.Slow, record.Hang, record.Quick:
	default:
		return fmt.Errorf("%q is no kind of note: see audit/README.md", event.Kind)
	}
	var events []record.Event
	for _, event.Process = range nodes {
		events = append(events, event)
	}
	return record.Append(arguments[0], events)
}
