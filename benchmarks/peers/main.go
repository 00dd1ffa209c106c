// Runs Tidewatch, CometBFT and Simplex in turn, on the same signed readings, the same client and the same
// network. README.md has the method and the results; the script `run` builds and starts this.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"
)

type options struct {
	systems, networks  []string
	nodes              []int
	runs               int
	warmUp, measured   time.Duration
	tidewatch, simplex string
	out, table         string
}

func main() {
	log.SetFlags(0)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	var err error
	if len(os.Args) == 3 && os.Args[1] == "validator" {
		err = runValidator(ctx, os.Args[2])
	} else if chosen := parseOptions(); chosen.table != "" {
		err = printTable(chosen.table)
	} else {
		err = compare(ctx, chosen)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func parseOptions() options {
	o := options{nodes: []int{16, 64, 128}}
	systems := flag.String("systems", "simplex tidewatch cometbft",
		`the systems to run, in turn. A peer's name may be followed by changes to its tuning: cometbft{"degree":6}`)
	chosen := flag.String("networks", "clean delay loss both", "what packets meet: 25 ms of delay, 15% loss, or both")
	flag.Func("nodes", "the sizes of valley (default 16,64,128)", numbersInto(&o.nodes))
	flag.IntVar(&o.runs, "runs", 3, "how often to run each case")
	flag.DurationVar(&o.warmUp, "warm-up", 3*time.Second, "load before the measurement")
	flag.DurationVar(&o.measured, "measure", 10*time.Second, "load that is measured")
	flag.StringVar(&o.tidewatch, "tidewatch", "tidewatch", "the tidewatch program")
	flag.StringVar(&o.simplex, "simplex", "simplex-validator", "the program built from simplex/")
	flag.StringVar(&o.out, "out", "peers-results.jsonl", "where to write the results, one run a line")
	flag.StringVar(&o.table, "table", "", "run nothing, and print the table for this file of results")
	flag.Parse()
	o.systems, o.networks = strings.Fields(*systems), strings.Fields(*chosen)
	for _, name := range o.networks {
		if _, known := networks[name]; !known {
			log.Fatalf("there is no network called %q", name)
		}
	}
	return o
}

func numbersInto(numbers *[]int) func(string) error {
	return func(list string) error {
		*numbers = nil
		for word := range strings.SplitSeq(list, ",") {
			number, err := strconv.Atoi(word)
			if err != nil {
				return err
			}
			*numbers = append(*numbers, number)
		}
		return nil
	}
}

func compare(ctx context.Context, o options) error {
	if err := prepareLoopback(); err != nil {
		return err
	}
	if err := startDelayQueues(); err != nil {
		return err
	}
	out, err := os.Create(o.out)
	if err != nil {
		return err
	}
	defer out.Close()
	for _, nodes := range o.nodes {
		if err := compareAtSize(ctx, o, nodes, json.NewEncoder(out)); err != nil {
			return err
		}
	}
	return printTable(o.out)
}

// compareAtSize alternates the systems, so that a drifting machine wrongs none.
func compareAtSize(ctx context.Context, o options, nodes int, out *json.Encoder) error {
	folder, err := os.MkdirTemp("", "peers-benchmark-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	made, err := makeValley(o.tidewatch, folder, nodes)
	if err != nil {
		return err
	}
	for _, name := range o.networks {
		for range o.runs {
			for _, system := range o.systems {
				bare, _, _ := strings.Cut(system, "{")
				outcome, err := runTrial(ctx, o, trial{bare, system[len(bare):], nodes, networks[name]}, made)
				if err != nil {
					return fmt.Errorf("%s, %d nodes, %s: %w", system, nodes, name, err)
				}
				log.Println(row([]result{outcome}))
				if err := out.Encode(outcome); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
