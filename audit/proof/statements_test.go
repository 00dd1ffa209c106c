package proof

import "testing"

func TestOfficersSheetsAreRead(t *testing.T) {
	roster, err := ParseRoster(vectors[string](t, "statements.json", "rosters")[0])
	if err != nil {
		t.Fatal(err)
	}
	for _, sheet := range vectors[Entry](t, "statements.json", "sheets") {
		if !roster.Authentic(sheet) || !sheet.IsSheet() {
			t.Errorf("%x is not read as an officer's sheet", sheet)
		}
	}
	for _, entry := range vectors[Entry](t, "statements.json", "malformed") {
		if entry.WellFormed() {
			t.Errorf("%x passes", entry)
		}
	}
}
