// The audit checks Tidewatch's promises from outside. See README.md.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewatch/audit/check"
	"tidewatch/audit/doctor"
	"tidewatch/audit/plans"
	"tidewatch/audit/record"
	"tidewatch/audit/valley"
)

const usage = `usage:
  audit run [OPTIONS]                  take a valley through a plan, and judge the record; use audit/run
  audit load [OPTIONS] VALLEY RECORD   record clients against nodes that run elsewhere
  audit note RECORD KIND TEXT [NODE…]  note a fault that was made by other means
  audit judge [-doctor] RECORD…        judge records together`

const doctorHelp = "also plant lies in copies of the record, which must each be caught"

func main() {
	commands := map[string]func(*flag.FlagSet, []string) error{"run": run, "load": load, "note": note, "judge": judgeFiles}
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
	site := &valley.Site{Record: new(record.Record)}
	flags.StringVar(&site.Program, "tidewatch", "tidewatch", "the program to check")
	flags.StringVar(&site.Earlier, "earlier", "", "the whole path of the program that the plans upgrade, changeover and years begin with")
	flags.StringVar(&site.Settings, "settings", "", "more options for 'roster assemble', such as --lanes=1")
	var (
		name      = flags.String("plan", "outages", strings.Join(slices.Sorted(maps.Keys(plans.All)), ", "))
		nodes     = flags.Int("nodes", 7, "4 to 200")
		sites     = flags.Int("sites", 0, "name so many sites in the roster, in any plan (default: 3 in mesh, and otherwise none)")
		gauges    = flags.Int("gauges", 0, "honest gauges (default: by the plan and the size)")
		seed      = flags.Uint64("seed", 1, "draws the faults and the load")
		spells    = flags.Int("spells", 8, "how many spells of faults chaos, lull, dry, ailing, handover and wayout have")
		period    = flags.Duration("period", 2*time.Second, "the time between a gauge's readings in outages and power")
		hold      = flags.Duration("hold", 6*time.Second, "how long each fault lasts in outages, power, quiet and mesh")
		wire      = flags.Bool("wire", false, "replay datagrams, and in the plans with spells also delay them")
		erratic   = flags.Bool("erratic", false, "slow the nodes' disks by fits and starts, and make their clocks jump about")
		office    = flags.Bool("office", false, "add packs, light and unsealed followers, histories and an archive, as the plan flood has")
		untimed   = flags.Bool("untimed", false, "leave out the promises about time, for a slow or busy machine")
		doctoring = flags.Bool("doctor", false, doctorHelp)
	)
	flags.Parse(arguments)
	plan, isKnown := plans.All[*name]
	switch {
	case !isKnown:
		return fmt.Errorf("there is no plan %q", *name)
	case *nodes < 4 || *nodes > 200 || plan.HasTwins && *nodes%3 != 1:
		return errors.New("a valley has 4 to 200 nodes, and one with twins has 3f + 1")
	case plan.Sites > 0 && *nodes < 7:
		return fmt.Errorf("the plan %s needs 7 nodes or more", *name)
	case *sites < 0 || *sites > *nodes:
		return errors.New("a valley has no more sites than nodes")
	case plan.Upgrade && site.Earlier == "":
		return errors.New("the plans upgrade and changeover need -earlier")
	case *doctoring && !doctor.HasLies(*name):
		return fmt.Errorf("no lies are planted in the plan %s", *name)
	case *office && (plan.Rests() || plan.Forks):
		return fmt.Errorf("the plan %s takes no -office", *name)
	case *erratic && (plan.Hangs || plan.Volatile || plan.Skews):
		return fmt.Errorf("the plan %s has disks or clocks of its own, so it takes no -erratic", *name)
	}
	setup := &plan.Setup
	setup.Plan, setup.Size, setup.Seed, setup.PeriodMs = *name, *nodes, *seed, int(period.Milliseconds())
	setup.Wire, setup.Erratic, setup.Untimed = *wire, *erratic, *untimed
	setup.Sites = cmp.Or(*sites, setup.Sites)
	setup.Office = setup.Office || *office
	setup.Upgrade = setup.Upgrade || *name == "years" && site.Earlier != ""
	setup.Gauges = cmp.Or(*gauges, setup.Gauges, plans.Gauges(setup))

	var err error
	if site.Folder, err = os.MkdirTemp("", "audit-"+*name+"-"); err != nil {
		return err
	}
	site.Record.Add(record.Event{Kind: record.Began, Setup: setup})
	(&plans.Run{Valley: valley.Install(setup, site), Spells: *spells, HoldMs: int(hold.Milliseconds())}).Through(plan)
	if err := judge(site.Record.Events(), *doctoring); err != nil {
		path := filepath.Join(site.Folder, "record.jsonl.gz")
		return errors.Join(record.Append(path, site.Record.Events()), fmt.Errorf("%w. The record is %s", err, path))
	}
	return os.RemoveAll(site.Folder)
}

func judgeFiles(flags *flag.FlagSet, arguments []string) error {
	doctoring := flags.Bool("doctor", false, doctorHelp)
	flags.Parse(arguments)
	events, err := record.Read(flags.Args()...)
	if err != nil {
		return err
	}
	return judge(events, *doctoring)
}

func judge(events []record.Event, doctoring bool) error {
	roster, setup, err := check.Premises(events)
	if err != nil {
		return err
	}
	report := check.Judge(events, roster, setup)
	broken := report.Broken()
	if setup.Forks {
		if !slices.Contains(broken, check.OneOrder) || !slices.Contains(broken, check.Durable) {
			return errors.New("FAIL: f + 1 twins showed no fork, so this audit proves nothing")
		}
		fmt.Printf("PASS: f + 1 twins forked the log, and were caught %d times\n", report.Verdicts[check.OneOrder].Breaches)
		return nil
	}
	report.Print(os.Stdout)
	missedLies := doctoring && doctor.Try(events, roster, setup, report, os.Stdout) > 0
	if len(broken) > 0 {
		return fmt.Errorf("FAIL: it broke %v", broken)
	}
	if missedLies {
		return errors.New("FAIL: the judge missed a planted lie")
	}
	fmt.Printf("PASS: all %d checks that had cases held\n", len(report.Verdicts))
	return nil
}
