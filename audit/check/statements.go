package check

import (
	"bytes"
	"maps"
	"slices"
	"sort"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
)

// statement is one whose sheets are all in the log, and how things stand after it.
type statement struct {
	proof.Statement
	standing
	index, loggedMs int64
	officer         int
	digest          proof.Hex
	effect          string // empty if it changes nothing
}

// standing is what all statements up to some index have brought about.
type standing struct {
	version     int
	rulesSince  int64
	rules       string
	waiting     []*statement
	suspensions map[int]*statement    // the last of each gauge, which may have run out
	lastWords   map[[2]int]*statement // by gauge and officer
	corrections []*proof.Correction
}

func (s *standing) isSuspended(gauge int, logMs int64) bool {
	last := s.suspensions[gauge]
	return last != nil && logMs < last.loggedMs+1000**last.Seconds
}

// isResumable says whether some officer's last word on a gauge is a suspension whose time has not run out.
func (s *standing) isResumable(gauge int, logMs int64) bool {
	for key, last := range s.lastWords {
		if key[0] == gauge && last.Act == "suspension" && logMs < last.loggedMs+1000**last.Seconds {
			return true
		}
	}
	return false
}

// minutes are all statements of the final log, worked out from docs/formats.md.
type minutes []*statement

// before is how things stand in a log of some size.
func (m minutes) before(size int64) standing {
	if count := sort.Search(len(m), func(i int) bool { return m[i].index >= size }); count > 0 {
		return m[count-1].standing
	}
	return standing{}
}

func (j *judge) readMinutes() (all minutes) {
	unfinished := map[int][]proof.Entry{}
	for index, sheet := range j.log {
		if !sheet.IsSheet() {
			continue
		}
		place, count, _ := sheet.Sheet()
		sheets := kit.If(place == 0, nil, unfinished[sheet.Sensor()])
		if place != len(sheets) || place > 0 && sheets[0].TimeMs() != sheet.TimeMs() {
			delete(unfinished, sheet.Sensor())
		} else if unfinished[sheet.Sensor()] = append(sheets, sheet); place == count-1 {
			all = append(all, j.readStatement(int64(index), unfinished[sheet.Sensor()], all.before(int64(index))))
		}
	}
	return all
}

func (j *judge) readStatement(index int64, sheets []proof.Entry, before standing) *statement {
	const hourMs = 3_600_000
	var text []byte
	for _, sheet := range sheets {
		_, _, part := sheet.Sheet()
		text = append(text, part...)
	}
	last, roster := sheets[len(sheets)-1], j.roster.OfIndex(index)
	said, isSound := proof.ParseStatement(text)
	s := &statement{said, before, index, j.logTimeMs(index), last.Sensor(), proof.StatementDigest(last, text), ""}
	gauge := said.Gauge
	if said.Correction != nil {
		gauge = &said.Correction.Gauge
	}
	isOfGauge := gauge == nil || *gauge < len(roster.Sensors) && !roster.Sensors[*gauge].Officer
	if isSound && isOfGauge && s.loggedMs > 0 && s.loggedMs <= last.TimeMs()+hourMs {
		s.takeEffect(roster)
	}
	j.remark("statements: %s, with the effect %q", s.Act, s.effect)
	if named := s.named(before.waiting); s.Act == "approval" && s.effect == "" && named != nil {
		j.remark("statements: a void approval of a proposal that had not ended; its own: %v; of a revoked officer: %v", named.officer == s.officer, !roster.Knows(named.officer))
	}
	return s
}

// named is the proposal that an approval or a withdrawal is about, or nil.
func (s *statement) named(proposals []*statement) *statement {
	for _, proposal := range proposals {
		if bytes.Equal(proposal.digest, s.Proposal) {
			return proposal
		}
	}
	return nil
}

func (s *statement) takeEffect(roster *proof.Edition) {
	const waitingMax = 8
	end := func(ends func(*statement) bool) { s.waiting = slices.DeleteFunc(slices.Clone(s.waiting), ends) }
	switch named := s.named(s.waiting); {
	case s.Act == "rules" || s.Act == "correction":
		end(func(p *statement) bool { return s.Act == "rules" && p.Act == "rules" && p.officer == s.officer })
		if own := kit.Filter(s.waiting, func(p *statement) bool { return p.officer == s.officer }); len(own) == waitingMax {
			end(func(p *statement) bool { return p == own[0] })
		}
		s.waiting, s.effect = append(s.waiting, s), "proposed"
	case s.Act == "withdrawal" && named != nil && named.officer == s.officer:
		end(func(p *statement) bool { return p == named })
		s.effect = "withdraws"
	case s.Act == "approval" && named != nil && named.officer != s.officer && roster.Knows(named.officer):
		end(func(p *statement) bool { return p == named || p.Act == "rules" && named.Act == "rules" })
		if s.effect = "enacts"; named.Act == "rules" {
			s.version, s.rulesSince, s.rules = s.version+1, s.index, *named.Text
		} else {
			s.corrections = append(slices.Clip(s.corrections), named.Correction)
		}
	case s.Act == "suspension" || s.Act == "resumption" && s.isResumable(*s.Gauge, s.loggedMs):
		lastWords := map[[2]int]*statement{}
		maps.Copy(lastWords, s.lastWords)
		lastWords[[2]int{*s.Gauge, s.officer}], s.lastWords = s, lastWords
		suspensions := map[int]*statement{}
		maps.Copy(suspensions, s.suspensions)
		suspensions[*s.Gauge] = kit.If(s.Act == "suspension", s, nil)
		s.suspensions, s.effect = suspensions, "holds"
	}
}
