package doctor

import (
	"bytes"
	"slices"

	"tidewatch/audit/check"
	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

func stateOf(follower record.Kind) filter {
	return func(e *event) bool { return e.Kind == follower && e.State != nil }
}

// answers has a state that is not stale say one thing in place of another.
func answers(from, to string) change {
	return func(e *event) {
		for name, rule := range e.State.Rules {
			if rule.Answer == from && e.State.Stale == nil {
				rule.Answer = to
				e.State.Rules[name] = rule
			}
		}
	}
}

// suspendedAreClear has a rule say clear just where its follower gives a suspension as the reason for `unknown`.
func suspendedAreClear(e *event) {
	for name, rule := range e.State.Rules {
		if e.State.Stale == nil && bytes.Contains([]byte(rule.Why), []byte("suspended")) {
			rule.Answer = "clear"
			e.State.Rules[name] = rule
		}
	}
}

func hasMinutes(kind record.Kind, text string) filter {
	return both(named(kind, text), func(e *event) bool { return e.Code == 0 && e.Minutes != nil })
}

func statements(how func([]record.Said) []record.Said) change {
	return func(e *event) { e.Minutes.Statements = how(e.Minutes.Statements) }
}

// enactsAll gives effect to every approval: an officer's own, a replayed one, and one of a revoked officer's proposal.
func enactsAll(all []record.Said) []record.Said {
	for i, said := range all {
		if said.Statement != nil && said.Statement.Act == "approval" {
			all[i].Effect = "enacts"
		}
	}
	return all
}

// switchesLate has a follower keep its old version for one state more.
func switchesLate(events []event) []event {
	return first(both(stateOf(record.Sparse), func(e *event) bool { return e.State.Version > 1 }), func(e *event) { e.State.Version-- })(events)
}

func reversesPosts(events []event) []event {
	posts := kit.Filter(events, func(e event) bool { return e.Kind == record.Posted })
	return every(is(record.Posted), func(e *event) {
		e.Text, e.Value, e.Count, posts = posts[0].Text, posts[0].Value, posts[0].Count, posts[1:]
	})(events)
}

var onDuty = []lie{
	{check.SameRules, "a follower switches late", switchesLate},
	{check.TrueStates, "a suspension gives clear", every(stateOf(record.Whole), suspendedAreClear)},
	{check.TrueStates, "a flood is clear", every(stateOf(record.Restless), answers("alert", "clear"))},
	{check.TrueStates, "a flood is only unknown", every(stateOf(record.Whole), answers("alert", "unknown"))},
	{check.TrueStates, "low water has an alert", every(stateOf(record.Sparse), answers("clear", "alert"))},
	{check.TrueStates, "a state is older than it says", every(stateOf(record.Whole), func(e *event) { e.State.Issued.TimeMs += 3000 })},
	{check.SameAlerts, "a latecomer lacks an alert", first(document(record.Alert, record.Latecomer), vanishes)},
	{check.GateSafe, "the registers are always clear", every(is(record.Registers), func(e *event) { e.Bytes = []byte{1, 1, 1, 1} })},

	{check.TrueMinutes, "void approvals take effect", last(hasMinutes(record.Transcript, ""), statements(enactsAll))},
	{check.TrueMinutes, "evidence lacks a statement", last(hasMinutes(record.Transcript, "evidence"), statements(func(all []record.Said) []record.Said { return all[1:] }))},
	{check.TrueMinutes, "the status has earlier rules", last(hasMinutes(record.Standing, ""), func(e *event) { e.Minutes.Rules.Version-- })},
	{check.TrueMinutes, "an ended proposal waits", last(hasMinutes(record.Standing, ""), func(e *event) { e.Minutes.Waiting = append(e.Minutes.Waiting, record.Said{}) })},
	{check.TrueMinutes, "a command denies a statement that took effect", first(hasMinutes(record.Stated, "case 1"), code(1))},
	{check.TrueHistory, "verify passes a forged sheet", last(is(record.FalseEvidence), code(0))},

	{check.PostsAll, "a rule's documents are never posted", every(named(record.Posted, "most"), vanishes)},
	{check.PostsAll, "they are posted backwards", reversesPosts},
	{check.PostsAll, "an identifier serves twice", every(is(record.Announced), func(e *event) { e.Value = 1 })},
	{check.FeedsOnce, "a row is stored twice", last(is(record.Fed), func(e *event) { e.Bytes = slices.Concat(e.Bytes[:bytes.IndexByte(e.Bytes, '\n')+1], e.Bytes) })},
	{check.FeedsOnce, "the feed stops short", last(is(record.Fed), func(e *event) { e.Bytes = e.Bytes[:bytes.LastIndexByte(e.Bytes[:len(e.Bytes)/2], '\n')+1] })},
	{check.TrueSeries, "a series ignores corrections", every(is(record.Series), func(e *event) { e.IsMarked = false })},
}
