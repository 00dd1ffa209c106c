package proof

import (
	"crypto/ed25519"
	"encoding/json"
	"os"
	"testing"
)

func TestPublishedVectors(t *testing.T) {
	roster, err := ParseRoster(string(read(t, "roster.toml")))
	if err != nil {
		t.Fatal(err)
	}
	var vectors struct {
		Network           Bytes
		Quorum            int
		Signed, Malformed []struct {
			Seed, Message Bytes
			Entry         Entry
		}
		Receipts      []Receipt
		FalseReceipts []struct {
			Receipt Receipt
			Why     string
		} `json:"false_receipts"`
		Pages []struct {
			From    uint64
			Entries []Entry
			Proof   []Bytes
			Seal    Seal
		}
	}
	if err := json.Unmarshal(read(t, "vectors.json"), &vectors); err != nil {
		t.Fatal(err)
	}
	expect := func(holds bool, what string) {
		if !holds {
			t.Error(what)
		}
	}
	verifies := func(r Receipt) bool {
		return roster.Authentic(r.Entry) && Ties(r.Seal.Head, r.Index, []Entry{r.Entry}, r.Path) && roster.Certifies(r.Seal)
	}
	expect(roster.Network == vectors.Network && roster.Quorum() == vectors.Quorum, "the network or the quorum differs")
	expect(len(vectors.Signed)*len(vectors.Malformed)*len(vectors.Receipts)*len(vectors.FalseReceipts)*len(vectors.Pages) > 0,
		"a list of vectors is empty")
	for _, v := range vectors.Signed {
		payload := v.Message[len(entryMessage(roster.Network, "")):]
		expect(Sign(ed25519.NewKeyFromSeed([]byte(v.Seed)), roster.Network, []byte(payload)) == v.Entry, "an entry differs")
	}
	for _, v := range vectors.Malformed {
		expect(!v.Entry.WellFormed(), "a malformed entry passes")
	}
	for _, receipt := range vectors.Receipts {
		expect(verifies(receipt), "a true receipt fails")
	}
	for _, v := range vectors.FalseReceipts {
		expect(!verifies(v.Receipt), "a receipt passes despite "+v.Why)
	}
	for _, page := range vectors.Pages {
		expect(len(page.Entries) == 0 || Ties(page.Seal.Head, page.From, page.Entries, page.Proof), "a true page fails")
	}
}

func read(t *testing.T, name string) []byte {
	content, err := os.ReadFile("../../docs/vectors/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return content
}
