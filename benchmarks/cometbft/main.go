// Runs CometBFT and Tidewatch in turn, on the same signed readings, the same client and the same
// packet loss. README.md has the method and the results; the script `run` builds and starts this.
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
	systems           []string
	nodes, loss       []int
	runs              int
	warmUp, measured  time.Duration
	tidewatch, tuning string
	out, table        string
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
	o := options{nodes: []int{4, 16, 64, 128}, loss: []int{0, 15}}
	systems := flag.String("systems", "cometbft,tidewatch", "the systems to run, in turn")
	flag.Func("nodes", "the sizes of valley (default 4,16,64,128)", numbersInto(&o.nodes))
	flag.Func("loss", "the percentages of packets lost (default 0,15)", numbersInto(&o.loss))
	flag.IntVar(&o.runs, "runs", 3, "how often to run each case")
	flag.DurationVar(&o.warmUp, "warm-up", 3*time.Second, "load before the measurement")
	flag.DurationVar(&o.measured, "measure", 12*time.Second, "load that is measured")
	flag.StringVar(&o.tidewatch, "tidewatch", "tidewatch", "the tidewatch program")
	flag.StringVar(&o.tuning, "tuning", "{}", `changes to CometBFT's tuning, such as {"degree":3}`)
	flag.StringVar(&o.out, "out", "cometbft-results.jsonl", "where to write the results, one run a line")
	flag.StringVar(&o.table, "table", "", "run nothing, and print the table for this file of results")
	flag.Parse()
	o.systems = strings.Split(*systems, ",")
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

// compareAtSize alternates the systems, so that a drifting machine wrongs neither.
func compareAtSize(ctx context.Context, o options, nodes int, out *json.Encoder) error {
	folder, err := os.MkdirTemp("", "cometbft-benchmark-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	made, err := makeValley(o.tidewatch, folder, nodes)
	if err != nil {
		return err
	}
	for _, loss := range o.loss {
		for range o.runs {
			for _, system := range o.systems {
				outcome, err := runTrial(ctx, o, trial{system, nodes, loss}, made)
				if err != nil {
					return fmt.Errorf("%s, %d nodes, %d%% loss: %w", system, nodes, loss, err)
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
