package valley

import (
	"os"
	"slices"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// Clocks are wrong by so many seconds.
const Hour, Year = 3600, 365 * 24 * 3600

// makeDials makes the files that preload/erratic.c reads.
func (v *Valley) makeDials() {
	for _, p := range v.Processes() {
		v.hosts[p].dials = kit.Must(os.Create(v.Home(p) + "/slow"))
		v.setDials(p, 0, 0)
	}
}

func (v *Valley) setDials(p int, syncMs, skew int64) {
	kit.Must(v.hosts[p].dials.WriteAt(proof.Pack(syncMs, skew), 0))
}

// unsettle draws each disk's speed and each clock anew, every few seconds.
func (v *Valley) unsettle() {
	for dice := v.Dice(9080); ; kit.Sleep(dice.IntN(3000)) {
		for _, p := range v.Processes() {
			v.setDials(p, kit.Pick[int64](dice, 0, 5, 20, 60), kit.Pick[int64](dice, 0, 1, -1, Hour, -Hour, 30*Year, -30*Year))
		}
	}
}

// SetClocks puts most nodes' clocks so many seconds ahead, and those of a minority by another amount.
func (v *Valley) SetClocks(most, other int64, minority ...int) {
	v.SkewMs.Store(1000 * most)
	v.Record.Add(record.Event{Kind: record.Clocks, Value: 1000 * most})
	for _, p := range v.Processes() {
		v.setDials(p, 0, kit.If(slices.Contains(minority, p), other, most))
	}
}
