package main

// The judge of the plan `liars`: what the project's own clients believed, against the final log.

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
)

// Events of these kinds name entries, but have no proofs.
var unproved = []string{"follower", "steady", "tailed", "python follow"}

// Two followers may prove the same readings under different seals.
var resource = regexp.MustCompile(`(?s)<resource>.*</resource>`)

// easy says whether a quorum was up, and within the tools' reach, for a stretch of time and the 10 s before it.
func (j *Judge) easy(from, to float64) bool {
	for i, s := range j.stageList {
		if s.At <= to && (i+1 == len(j.stageList) || j.stageList[i+1].At >= from-10000) && (s.Code != timely || strings.Contains(s.Text, "hidden")) {
			return false
		}
	}
	return from > j.stageList[0].At
}

func (j *Judge) believed() {
	given, next, failed := map[string]int{}, int64(0), map[string]bool{}
	for i := range j.events {
		e, a := &j.events[i], j.events[i].Answer
		saved := j.shownBy(-1, e.From)
		if has([]string{"submitted", "tailed", "python last", "python submit", "python follow"}, e.Kind) {
			// A reading that was given up may still be saved, and take the next one's number.
			j.need(a.Error == "" || !j.easy(e.From, e.At) || failed[e.Kind] && strings.Contains(e.Kind, "submit"), "tool-serves", e, "it failed: %.200s", a.Error)
			j.note(fmt.Sprintf("%s, failed: %v", e.Kind, a.Error != ""))
			if failed[e.Kind] = a.Error != ""; failed[e.Kind] {
				continue
			}
		}
		switch e.Kind {
		case "front":
			j.note("a front " + e.Text)
		case "power cut":
			j.note(fmt.Sprintf("power cuts of %s, which undid a write: %v", e.Text, e.Code == 1))
		case "given":
			given[e.Text] = e.Code
		case "firmware":
			var number uint64
			j.note("the firmware said: " + strings.TrimSpace(digits.ReplaceAllString(e.Text, "N")))
			if got, _ := fmt.Sscanf(e.Text, "saved %d", &number); got == 1 {
				index := j.holder(toolSensor("firmware"), number)
				j.need(index >= 0 && j.log[index][0] == 1 && j.seenAt(index) < e.At+1000, "tool-saves", e, "it called a number saved that was not")
			}
		case "submitted", "python submit":
			sensor, _, _, _ := parse(a.Entry)
			own := sensor == toolSensor(map[bool]string{true: "submit", false: "python"}[e.Kind == "submitted"])
			j.need(own && a.Entry[0] == 1 && sampleOf(a.Entry).value == int32(e.Wait), "tool-saves", e, "the receipt of another reading")
		case "python last":
			_, least := j.latest(firstHonest, saved)
			_, most := j.latest(firstHonest, j.shownBy(-1, e.At+1000))
			j.need(a.Last >= least && a.Last <= most, "tool-last", e, "last number %d, where it was from %d to %d", a.Last, least, most)
		case "tailed", "python follow":
			end := map[bool]int64{true: int64(e.Wait)}[e.Kind != "tailed"]
			for k, o := range a.Outcomes {
				j.need(j.logged(o.Index, o.Entry) && (o.Index == j.pastMarks(end) || k == 0 && e.Kind == "tailed"), "tool-reads", e, "index %d is false, or out of turn", o.Index)
				end = o.Index + 1
			}
			j.need(e.Kind != "tailed" || j.pastMarks(end) >= saved, "tool-last", e, "the log is said to end at %d, where %d had been seen", end, saved)
		case "steady":
			j.need(a.Index == j.pastMarks(next) && j.logged(a.Index, a.Entry), "follows-all", e, "index %d is false, or came in place of %d", a.Index, next)
			if seen := j.seenAt(a.Index); j.easy(seen, math.Min(e.At, seen+10000)) { // 3 s for a liar, and 2 s for each further one
				j.need(e.At-seen < float64(1000+2000*f+slack), "follows-soon", e, "index %d came %.0f ms after it was saved", a.Index, e.At-seen)
			}
			next = a.Index + 1
		}
	}
	j.keptOnce("firmware", given["firmware"])
	j.keptOnce("forgetful", given["forgetful"])
	j.sameAlerts()
}

// keptOnce wants each value in the log once, but for those that a power cut found in the pipe. The C example syncs a row only in its spool,
// so the cut may also take the one that was on its way there, unless the gauge had said that it was recorded.
func (j *Judge) keptOnce(name string, given int) {
	times, wanted, unsynced := map[int32]int{}, given, map[bool]int{true: 1}[name == "firmware"]
	recorded := len(slices.DeleteFunc(slices.Clone(j.events), func(e Event) bool { return e.Kind != name || !strings.HasPrefix(e.Text, "recorded") }))
	for _, index := range j.bySensor[toolSensor(name)] {
		if j.log[index][0] == 1 {
			value := sampleOf(j.log[index]).value - million
			if j.need(value > 0, "whole-rows", theEnd, "the %s gauge signed %d, a part of a row, at index %d", name, value+million, index); value <= 0 {
				wanted--
				continue
			}
			times[value]++
			j.need(times[value] == 1 && int(value) <= given, "tool-keeps", theEnd, "the %s gauge's value %d is at index %d once more, or was never given", name, value, index)
		}
	}
	inPipe, last := 0, 0
	for _, e := range j.events {
		for value := max(last+1, e.Code-e.Line+1-unsynced); e.Kind == "spilt" && e.Text == name && value <= e.Code; value++ {
			if last = value; times[int32(value)] == 0 {
				wanted--
				inPipe += map[bool]int{true: 1}[value > e.Code-e.Line]
			}
		}
	}
	wanted = max(wanted, recorded)
	j.note(fmt.Sprintf("the %s gauge was given %d values, left %d in the pipe at power cuts, took %d, and logged %d", name, given, inPipe, wanted, len(times)))
	j.need(len(times) >= wanted && wanted > 0, "tool-keeps", theEnd, "the %s gauge took %d values, and the log has %d", name, wanted, len(times))
}

// sameAlerts wants each follower to have the other's documents, word for word, up to its own newest for that rule.
func (j *Judge) sameAlerts() {
	documents := slices.DeleteFunc(slices.Clone(j.events), func(e Event) bool { return e.Kind != "document" })
	for i, d := range documents {
		passed := slices.ContainsFunc(documents, func(o Event) bool { return o.Code != d.Code && o.Text == d.Text && o.Answer.Index >= d.Answer.Index })
		same := slices.ContainsFunc(documents, func(o Event) bool { return o.Code != d.Code && o.Answer.Summary == d.Answer.Summary })
		j.need(same || !passed, "same-alerts", &documents[i], "only follower %d has this document for index %d", d.Code, d.Answer.Index)
	}
}
