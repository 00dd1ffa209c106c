package check

import (
	"bytes"
	"cmp"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"

	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// exports have entries and no proofs.
var exports = []record.Kind{record.Follower, record.Steady, record.Tailed, record.Exported, record.PythonFollow}

// checkProofs judges an answer by itself, whoever gave it.
func (j *judge) checkProofs(e *event) {
	if e.Coap != nil {
		e.Answer = j.decodeProof(e)
	}
	if e.Answer == nil || slices.Contains(exports, e.Kind) {
		return
	}
	e.Answer = e.Answer.Flat()
	a := e.Answer
	if seal := a.Seal; seal != nil {
		j.expect(Certified, j.roster.Certifies(seal), e, "a false seal")
		j.expect(OneOrder, bytes.Equal(j.root(seal.Head.Size), seal.Head.Root), e, "a seal for no prefix of the final log")
		j.expect(TrueMarks, j.endsInMark(seal.Head), e, "the seal of round %d does not end in a mark", seal.Head.Round)
	}
	for _, inclusion := range a.Inclusions() {
		j.expect(Certified, j.roster.Proves(proof.Receipt{Inclusion: inclusion, Seal: a.Seal}), e, "a false receipt")
		j.expect(Durable, j.holds(inclusion.Index, inclusion.Entry), e, "a receipt for index %d, which the final log lacks", inclusion.Index)
	}
	if a.Entries != nil {
		j.expect(Certified, a.Seal != nil && a.Seal.Head.IncludesRange(a.From, a.Entries, a.Proof), e, "a false page")
	}
	for i, entry := range a.Entries {
		if index := a.From + int64(i); !j.holds(index, entry) {
			j.expect(OneOrder, false, e, "a page differs from the final log at index %d", index)
			j.expect(NoForgery, j.roster.OfIndex(index).Admits(entry), e, "a page has a forgery at index %d", index)
		}
	}
	if e.Code == http.StatusOK && e.Sent == nil {
		j.expect(TrueReads, j.fitsQuestion(e), e, "the answer is not to the question")
	}
}

func (j *judge) fitsQuestion(e *event) bool {
	a, from := e.Answer, parameter(e, "from")
	end := from + int64(len(a.Entries))
	switch e.Kind {
	case record.Receipt:
		return a.Entry != nil && a.Index == subject(e)
	case record.Time:
		return j.isTimeProof(a, subject(e))
	case record.Last:
		return a.Entry.Last() == a.Last && (a.Last == 0 || a.Entry.Sensor() == int(subject(e)))
	case record.Consistency:
		return a.Seal != nil && a.From == from && a.To == cmp.Or(parameter(e, "to"), a.Seal.Head.Size) && j.tree.Extends(a.From, a.To, a.Proof)
	case record.Stream:
		return a.Seal != nil && a.From == from && (end > from || from >= a.Seal.Head.Size)
	case record.Page, record.Final:
		return a.Seal != nil && a.From == from && end-from <= parameter(e, "limit") &&
			(a.Next == nil) == (end >= a.Seal.Head.Size) && (a.Next == nil || *a.Next == end && end > from)
	}
	return true
}

// subject is the index or the sensor that a request's path names.
func subject(e *event) int64 {
	bare, _, _ := strings.Cut(e.Path, "?")
	number, _ := strconv.ParseInt(path.Base(strings.TrimSuffix(strings.TrimSuffix(bare, "/readings"), "/time")), 10, 64)
	return number
}

func query(e *event, name string) string {
	_, text, _ := strings.Cut(e.Path, "?")
	values, _ := url.ParseQuery(text)
	return values.Get(name)
}

// parameter is 0 if it was left out.
func parameter(e *event, name string) int64 {
	number, _ := strconv.ParseInt(query(e, name), 10, 64)
	return number
}

// nonce is nil if the request had none.
func nonce(e *event) (drawn proof.Hex) {
	if e.Kind == record.Nonce {
		drawn.UnmarshalText([]byte(path.Base(e.Path)))
	} else {
		drawn.UnmarshalText([]byte(query(e, "nonce")))
	}
	return drawn
}
