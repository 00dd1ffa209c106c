package proof

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestEntriesAreAsPublished(t *testing.T) {
	network := publishedRoster(t).Network
	for _, v := range vectors[struct{ Seed, Message, Entry Hex }](t, "vectors.json", "signed") {
		if !bytes.Equal(Sign(ed25519.NewKeyFromSeed(v.Seed), network, v.Message[len(Message(network, nil)):]), v.Entry) {
			t.Error("an entry differs")
		}
	}
	for _, file := range []string{"vectors.json", "marks.json", "packs.json"} {
		for _, v := range vectors[struct{ Entry Entry }](t, file, "malformed") {
			if v.Entry.WellFormed() {
				t.Errorf("%x passes", v.Entry)
			}
		}
	}
}

func TestPacksAndImportsAreAsPublished(t *testing.T) {
	type reading struct {
		Number       uint64
		TimeMs       uint64 `json:"time_ms"`
		Measurements []struct{ Value int32 }
		Import       bool
	}
	isSame := func(row Entry, r reading) bool {
		return row.WellFormed() && row.Last() == r.Number && uint64(row.TimeMs()) == r.TimeMs && row.Value() == r.Measurements[0].Value &&
			row.Measurements() == len(r.Measurements) && row.IsImport() == r.Import
	}
	type signed struct {
		Entry    Entry
		Readings []reading
	}
	for _, v := range append(vectors[signed](t, "packs.json", "signed"), vectors[signed](t, "imports.json", "signed")...) {
		if !publishedRoster(t).Authentic(v.Entry) || !slices.EqualFunc(v.Entry.Rows(), v.Readings, isSame) {
			t.Errorf("%x is not read as it was signed", v.Entry)
		}
	}
}

func TestOnlyTrueProofsPass(t *testing.T) {
	roster := publishedRoster(t)
	for _, r := range vectors[Receipt](t, "vectors.json", "receipts") {
		if !roster.Proves(r) {
			t.Errorf("the receipt of index %d fails", r.Index)
		}
	}
	for i, v := range vectors[struct{ Receipt Receipt }](t, "vectors.json", "false_receipts") {
		if roster.Proves(v.Receipt) {
			t.Errorf("false receipt %d passes", i)
		}
	}
	type page struct {
		From    int64
		Entries []Entry
		Proof   []Hex
		Seal    Seal
	}
	for _, p := range vectors[page](t, "vectors.json", "pages") {
		if head := p.Seal.Head; !head.IncludesRange(p.From, p.Entries, p.Proof) || head.IncludesRange(p.From+1, p.Entries, p.Proof) {
			t.Errorf("the page from %d fails, or passes elsewhere", p.From)
		}
	}
}

func TestMarksFollowFromTheLog(t *testing.T) {
	log, states, previous := vectors[Entry](t, "marks.json", "log"), NewStates(), int64(-1)
	type published struct {
		Index int64
		Mark  struct {
			Round, Dated int64
			Time         LogTime
		}
	}
	for _, v := range vectors[published](t, "marks.json", "marks") {
		mark, _ := log[v.Index].Mark()
		states.Add(previous+1, log[previous+1:v.Index], mark)
		if mark.Round != v.Mark.Round || mark.Dated != v.Mark.Dated || mark.Time != v.Mark.Time || mark.Previous != previous {
			t.Errorf("the mark at %d is read as %+v", v.Index, mark)
		}
		if states.Root() != mark.State {
			t.Errorf("the states differ at %d", v.Index)
		}
		previous = v.Index
	}
}

func TestOnlyTrueStatesAndNoncesPass(t *testing.T) {
	roster := publishedRoster(t)
	for i, p := range vectors[StateProof](t, "marks.json", "state_proofs") {
		if !roster.ProvesState(p) {
			t.Errorf("state proof %d fails", i)
		}
	}
	for i, v := range vectors[struct{ Proof StateProof }](t, "marks.json", "false_state_proofs") {
		if roster.ProvesState(v.Proof) {
			t.Errorf("false state proof %d passes", i)
		}
	}
	type published struct {
		Nonce Hex
		Proof Freshness
	}
	for key, isTrue := range map[string]bool{"proofs": true, "false_proofs": false} {
		for i, v := range vectors[published](t, "nonces.json", key) {
			if roster.ProvesFresh(v.Proof, v.Nonce) != isTrue {
				t.Errorf("number %d of %s is misjudged", i, key)
			}
		}
	}
}

func TestReceiptsAreJudgedAcrossEpochs(t *testing.T) {
	text := string(read(t, "rosters.toml"))
	roster, err := ParseRoster(text)
	if err != nil || roster.Epoch != 4 {
		t.Fatal(err)
	}
	type published struct {
		Receipt Receipt
		Valid   bool
	}
	for i, v := range vectors[published](t, "rosters.json", "receipts") {
		if roster.Proves(v.Receipt) != v.Valid {
			t.Errorf("receipt %d is misjudged", i)
		}
	}
	for sound, forged := range map[string]string{`"culvert"`: `"culverT"`, `signers = "1f"`: `signers = "2f"`, "threshold = 2": "threshold = 4"} {
		if _, err := ParseRoster(strings.Replace(text, sound, forged, 1)); err == nil {
			t.Errorf("a roster with %s passes", forged)
		}
	}
}

func TestALostLogIsRefusedAfterARestore(t *testing.T) {
	judgeRestore(t, "restores.json")
	judgeRestore(t, "restored-heads.json")
}

func judgeRestore(t *testing.T, name string) {
	var file struct {
		Roster   string
		Receipts []struct {
			Receipt Receipt
			Valid   bool
		}
	}
	if err := json.Unmarshal(read(t, name), &file); err != nil {
		t.Fatal(err)
	}
	roster, err := ParseRoster(file.Roster)
	if err != nil || len(file.Receipts) == 0 {
		t.Fatal(err)
	}
	for i, v := range file.Receipts {
		if roster.Proves(v.Receipt) != v.Valid {
			t.Errorf("receipt %d is misjudged", i)
		}
	}
}

func TestOnlyTheTrueChangeIsFollowed(t *testing.T) {
	var file struct{ Roster string }
	if err := json.Unmarshal(read(t, "changes.json"), &file); err != nil {
		t.Fatal(err)
	}
	type published struct {
		What   string
		Valid  bool
		Change change
	}
	for _, v := range vectors[published](t, "changes.json", "changes") {
		roster, err := ParseRoster(file.Roster)
		if err != nil {
			t.Fatal(err)
		}
		if err = roster.follow(v.Change); (err == nil) != v.Valid || (roster.Epoch == 3) != v.Valid {
			t.Errorf("%s is misjudged: %v", v.What, err)
		}
	}
}

func publishedRoster(t *testing.T) *Roster {
	roster, err := ParseRoster(string(read(t, "roster.toml")))
	if err != nil {
		t.Fatal(err)
	}
	return roster
}

// vectors gives the list under a key, which must not be empty.
func vectors[T any](t *testing.T, file, key string) (list []T) {
	var all map[string]json.RawMessage
	if err := json.Unmarshal(read(t, file), &all); err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(all[key], &list); err != nil || len(list) == 0 {
		t.Fatalf("%s has no %s: %v", file, key, err)
	}
	return list
}

func read(t *testing.T, name string) []byte {
	content, err := os.ReadFile("../../docs/vectors/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return content
}
