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
	systems, networks         []string
	nodes, rates              []int
	runs, gatherMs, coresEach int
	drain                     time.Duration
	warmUp, measured          time.Duration
	tidewatch, simplex        string
	out, table                string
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
	o := options{nodes: []int{16, 64, 128}, rates: []int{usualRate}}
	systems := flag.String("systems", "simplex tidewatch cometbft",
		`the systems to run, in turn. A peer's name may be followed by changes to its tuning: cometbft{"degree":6}`)
	chosen := flag.String("networks", "clean delay loss both", "what packets meet: 25 ms of delay, 15% loss, or both")
	flag.Func("nodes", "the sizes of valley (default 16,64,128)", numbersInto(&o.nodes))
	flag.Func("rates", "rising readings a second (default 2000). A system stops at its first p99 over 1 s", numbersInto(&o.rates))
	flag.IntVar(&o.gatherMs, "gather-ms", 0, "send each node's readings of this time as one request")
	flag.IntVar(&o.coresEach, "cores-each", 0, "give each node so many cores of its own, from core 0 on")
	flag.DurationVar(&o.drain, "drain", 10*time.Second, "the longest that load goes on while measured readings are unsaved")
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
				t := trial{System: bare, Changes: system[len(bare):], Nodes: nodes, network: networks[name], GatherMs: o.gatherMs}
				if err := climb(ctx, o, t, made, out); err != nil {
					return fmt.Errorf("%s, %d nodes, %s: %w", system, nodes, name, err)
				}
			}
		}
	}
	return nil
}

// climb runs a trial at each rate, until its p99 is over a second.
func climb(ctx context.Context, o options, t trial, made valley, out *json.Encoder) error {
	for _, t.Rate = range o.rates {
		outcome, err := runTrial(ctx, o, t, made)
		if err != nil {
			return err
		}
		log.Println(row([]result{outcome}))
		if err := out.Encode(outcome); err != nil || outcome.P99Ms == nil || *outcome.P99Ms > 1000 {
			return err
		}
	}
	return nil
}
