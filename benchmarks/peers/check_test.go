package main

import "testing"

func TestCompareLogs(t *testing.T) {
	saved, unsaved := answer{readings: []byte{2}}, answer{readings: []byte{3}, savedAt: never}
	for name, c := range map[string]struct {
		logs     [][]string
		answers  []answer
		complete int
		fails    bool
	}{
		"equal logs":         {[][]string{{"01", "02"}, {"01", "02"}}, []answer{saved}, 2, false},
		"one log is behind":  {[][]string{{"01"}, {"01", "02"}}, []answer{saved}, 1, false},
		"an unsaved reading": {[][]string{{"02"}, {"02"}}, []answer{unsaved, saved}, 0, false},
		"a fork":             {[][]string{{"02"}, {"01", "02"}}, []answer{saved}, 0, true},
		"a lost reading":     {[][]string{{"01"}, {"01"}}, []answer{saved}, 0, true},
		"a repeated reading": {[][]string{{"02", "02"}, {"02"}}, []answer{saved}, 0, true},
	} {
		if complete, err := compareLogs(c.logs, c.answers); complete != c.complete || (err != nil) != c.fails {
			t.Errorf("%s: got %d complete logs, and the error %v", name, complete, err)
		}
	}
}
