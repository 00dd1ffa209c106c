// The audit checks Tidewatch's promises from outside. See docs/promises.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"tidewatch/audit/check"
	"tidewatch/audit/clients"
	"tidewatch/audit/faults"
	"tidewatch/audit/record"
)

const usage = `usage:
  audit run [OPTIONS]                  start a valley, harm it under load, and check the record; use audit/run
  audit load [OPTIONS] VALLEY RECORD   record clients against nodes that run elsewhere
  audit note RECORD KIND TEXT [NODE…]  note a fault that was made by other means
  audit check [OPTIONS] RECORD…        check records together`

func main() {
	commands := map[string]func(*flag.FlagSet, []string) error{"run": run, "load": load, "note": note, "check": checkRecords}
	err := errors.New(usage)
	if len(os.Args) > 1 && commands[os.Args[1]] != nil {
		err = commands[os.Args[1]](flag.NewFlagSet(os.Args[1], flag.ExitOnError), os.Args[2:])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(flags *flag.FlagSet, arguments []string) error {
	program := flags.String("tidewatch", "tidewatch", "the program to check")
	nodes := flags.Int("nodes", 7, "how many nodes")
	sensors := flags.Int("sensors", 4000, "how many sensors")
	period := flags.Duration("period", 2*time.Second, "the time between a gauge's readings")
	hold := flags.Duration("hold", 6*time.Second, "how long each fault lasts")
	seed := flags.Uint64("seed", 1, "draws the victims and the damage")
	power := flags.Bool("power", false, "make every kill a power cut, and run the stages that test the syncs; needs /dev/fuse")
	quiet := flags.Bool("quiet", false, "in place of the load, harm a valley that rests between single readings")
	judge := judgeFlags(flags)
	flags.Parse(arguments)
	unreached := []check.Promise{check.SealSynced, check.EchoSynced}
	if *power {
		unreached = []check.Promise{check.StopsClean}
	}
	if *quiet {
		unreached = append(unreached, check.StopsClean, check.GaugeKeeps, check.FollowsAll, check.SaysStale, check.SaysLag, check.TellsOnce, check.Recovers)
	}
	judge.required = slices.DeleteFunc(slices.Clone(check.Promises), func(p check.Promise) bool { return slices.Contains(unreached, p) })

	folder, err := os.MkdirTemp("", "tidewatch-audit-")
	if err != nil {
		return err
	}
	path, valleyFolder := filepath.Join(folder, "record.jsonl"), filepath.Join(folder, "valley")
	err = recording(path, func(out *record.Writer) error {
		valley, err := faults.NewValley(*program, valleyFolder, *nodes, *sensors, *seed, out)
		if err != nil {
			return err
		}
		if *power {
			valley.UseVolatileDisks()
		}
		load, err := clients.New(valleyFolder, out)
		if err == nil {
			err = valley.Run(load, *period, *hold, *quiet)
		}
		if closed := valley.Close(); err == nil {
			return closed
		}
		return err
	})
	if err = errors.Join(err, judge.records(path)); err != nil {
		return fmt.Errorf("%w\nthe record, and the nodes' folders and messages, are kept in %s", err, folder)
	}
	return os.RemoveAll(folder)
}

func load(flags *flag.FlagSet, arguments []string) error {
	period := flags.Duration("period", 2*time.Second, "the time between a gauge's readings")
	length := flags.Duration("for", 3*time.Minute, "how long the gauges sign")
	program := flags.String("tidewatch", "", "also run this program's gauge and follower, and ask what a page and a load balancer would")
	if flags.Parse(arguments); flags.NArg() != 2 {
		return errors.New(usage)
	}
	return recording(flags.Arg(1), func(out *record.Writer) error {
		load, err := clients.New(flags.Arg(0), out)
		if err == nil {
			load.Start(*period)
			if *program != "" {
				load.StartWatchers()
				load.StartPrograms(*program)
			}
			time.Sleep(*length)
			load.Finish()
		}
		return err
	})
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
	return recording(arguments[0], func(out *record.Writer) error {
		out.Note(record.Kind(arguments[1]), arguments[2], nodes...)
		return nil
	})
}

func checkRecords(flags *flag.FlagSet, arguments []string) error {
	judge := judgeFlags(flags)
	flags.Parse(arguments)
	return judge.records(flags.Args()...)
}

func recording(path string, act func(*record.Writer) error) error {
	out, err := record.Append(path)
	if err != nil {
		return err
	}
	return errors.Join(act(out), out.Close())
}
