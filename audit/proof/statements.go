package proof

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"slices"
	"strings"
)

const sheetHeadBytes, sheetBytesMax = 26, 92

// Statement is what an officer says. A field that is nil is left out.
type Statement struct {
	Act        string      `json:"act"`
	Text       *string     `json:"text,omitzero"`
	Reason     *string     `json:"reason,omitzero"`
	Proposal   Hex         `json:"proposal,omitzero"`
	Gauge      *int        `json:"gauge,omitzero"`
	Seconds    *int64      `json:"seconds,omitzero"`
	Correction *Correction `json:"correction,omitzero"`
}

// Correction rejects the values if it has no offset.
type Correction struct {
	Gauge   int     `json:"gauge"`
	Kind    byte    `json:"kind"`
	SinceMs int64   `json:"since_ms"`
	UntilMs int64   `json:"until_ms"`
	Offset  *string `json:"offset"`
}

// ParseStatement refuses unknown fields and blank reasons. It knows only the acts that have an effect, and notes.
func ParseStatement(text []byte) (s Statement, isSound bool) {
	fields := json.NewDecoder(bytes.NewReader(text))
	fields.DisallowUnknownFields()
	if fields.Decode(&s) != nil {
		return s, false
	}
	hasReason := s.Reason != nil && strings.TrimSpace(*s.Reason) != ""
	switch s.Act {
	case "rules":
		return s, hasReason && s.Text != nil
	case "correction":
		return s, hasReason && s.Correction != nil && s.Correction.SinceMs <= s.Correction.UntilMs
	case "approval", "withdrawal":
		return s, s.Proposal != nil
	case "suspension":
		return s, hasReason && s.Gauge != nil && s.Seconds != nil && 1 <= *s.Seconds && *s.Seconds <= 2_678_400
	case "resumption":
		return s, hasReason && s.Gauge != nil
	}
	return s, s.Act == "note" && s.Text != nil
}

// Sheets cuts a statement into payloads.
func Sheets(officer int, first uint64, timeMs int64, text []byte) (payloads [][]byte) {
	parts := slices.Collect(slices.Chunk(text, sheetBytesMax))
	for place, part := range parts {
		length := byte(4 + len(part) + ed25519.SignatureSize)
		payloads = append(payloads, Pack(byte(sheetKind), uint32(officer), first+uint64(place), timeMs, length, uint16(place), uint16(len(parts)), part))
	}
	return payloads
}

// Sheet gives a sheet's place in its statement, how many that has, and its part of the text.
func (e Entry) Sheet() (place, count int, part []byte) {
	return int(little.Uint16(e[22:])), int(little.Uint16(e[24:])), []byte(e.Payload()[sheetHeadBytes:])
}

// StatementDigest names the statement that ends in this sheet.
func StatementDigest(last Entry, text []byte) Hex {
	return Pack(digest(tag("tidewatch/3/statement"), uint32(last.Sensor()), last.Last(), last.TimeMs(), text))
}
