package main

import (
	"errors"
	"flag"
	"fmt"
	"slices"

	"tidewatch/audit/check"
	"tidewatch/audit/record"
)

// judge prints the verdicts on a record, and fails if any is bad.
type judge struct {
	untimed, doctor bool
	required        []check.Promise // it is a failure if the record does not put one of these to the test
	passed, failed  int
}

func judgeFlags(flags *flag.FlagSet) *judge {
	j := new(judge)
	flags.BoolVar(&j.untimed, "untimed", false, "leave out the promises about time, for a slow or busy machine")
	flags.BoolVar(&j.doctor, "doctor", false, "also show that each check fails on a doctored copy of the record")
	return j
}

func (j *judge) records(paths ...string) error {
	events, err := record.Read(paths...)
	if err != nil {
		return err
	}
	checker, err := check.New(events)
	if err != nil {
		return err
	}
	report := checker.Check(events)
	for _, promise := range check.Promises {
		if !j.skips(promise) {
			j.verdict(promise, report[promise])
		}
	}
	if j.doctor && j.failed == 0 {
		for _, lie := range check.Lies {
			if !j.skips(lie.Breaks) && report[lie.Breaks].Cases > 0 {
				caught := checker.Check(checker.Doctor(events, lie))[lie.Breaks].Broken > 0
				fmt.Printf("%-8s %-13s %s\n", j.count(caught, "caught", "MISSED"), lie.Breaks, lie.What)
			}
		}
	}
	if fmt.Printf("%d passed, %d failed\n", j.passed, j.failed); j.failed > 0 {
		return errors.New("the audit failed")
	}
	return nil
}

func (j *judge) skips(promise check.Promise) bool { return j.untimed && promise.Timed() }

func (j *judge) verdict(promise check.Promise, verdict *check.Verdict) {
	word := "untested"
	if verdict.Cases > 0 {
		word = j.count(verdict.Broken == 0, "held", "BROKEN")
	} else if slices.Contains(j.required, promise) {
		j.failed++
	}
	fmt.Printf("%-8s %-13s %d cases, %d broken\n", word, promise, verdict.Cases, verdict.Broken)
	for _, line := range append(verdict.Examples, verdict.Figures...) {
		fmt.Println("          ", line)
	}
}

func (j *judge) count(good bool, ifGood, ifBad string) string {
	if good {
		j.passed++
		return ifGood
	}
	j.failed++
	return ifBad
}
