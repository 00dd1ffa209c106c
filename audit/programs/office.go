package programs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"syscall"
	"time"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
	"tidewatch/audit/valley"
)

// startOffice runs what a flood authority has beside its gates. The earlier program has none of it.
func (p *Programs) startOffice() {
	upgraded := func(work func()) func() {
		return func() {
			for p.ToolsAreEarlier.Load() && p.IsLoading() {
				kit.Sleep(100)
			}
			work()
		}
	}
	p.writers.Go(upgraded(p.runPacker))
	p.writers.Go(upgraded(p.inquire))
	p.writers.Go(upgraded(p.keepArchive))
	p.readers.Go(upgraded(func() { p.runGateFollower(9081, record.Light, record.LightGate, "--light") }))
	p.readers.Go(upgraded(func() { p.runGateFollower(9082, record.Unsealed, record.UnsealedGate, "--unsealed") }))
	if p.Upgrade {
		p.readers.Go(upgraded(p.runSteadyFollower))
	}
}

func date(ms int64) string { return time.UnixMilli(ms).UTC().Format("2006-01-02T15:04:05.000Z") }

// firstNode is a liar, if there are any.
func (p *Programs) firstNode(dice *rand.Rand) string {
	return fmt.Sprint(kit.Pick(dice, kit.If(p.Liars, p.Fronted(), p.Nodes())...))
}

// inquire keeps asking for histories and evidence. Half of the spans end on multiples of 5 s, where log times and dates lie.
func (p *Programs) inquire() {
	began, skews := int64(p.Record.Events()[0].At), []int64{}
	for dice := p.Dice(9083); p.IsLoading(); kit.Sleep(dice.IntN(1000)) {
		step := kit.Pick[int64](dice, 1, 5000)
		q := &record.Inquiry{ByLogTime: dice.IntN(2) == 0, SinceMs: (began + dice.Int64N(int64(record.Now())-began)) / step * step}
		q.Sensor = kit.Pick(dice, 0, record.SpooledSensor, record.FirstCheat, p.Sensor(record.PackerRule), p.Sensor(record.PackerRule))
		if skews = append(skews, p.SkewMs.Load()); q.ByLogTime { // about the one of that time
			q.SinceMs += skews[max(0, q.SinceMs-began)*int64(len(skews))/(1+int64(record.Now())-began)]
		}
		q.UntilMs = q.SinceMs + (5000+dice.Int64N(40000))/step*step
		question := []string{fmt.Sprint(q.Sensor), "--node", p.firstNode(dice), "--clock", kit.If(q.ByLogTime, "log", "gauge"), "--since", date(q.SinceMs), "--until", date(q.UntilMs)}

		kind := kit.Pick(dice, record.History, record.Evidence)
		event, printed := p.call(kind, append(kit.If(kind == record.History, []string{"history", "--json"}, []string{"evidence"}), question...)...)
		if kind == record.Evidence && len(printed) > 0 {
			p.forgeEvidence(dice, printed, entryInEvidence)
			verify := p.command("verify", "--json", "--offline")
			verify.Stdin = bytes.NewReader(printed)
			printed, _ = verify.Output()
		}
		json.Unmarshal(withRows(printed), q)
		event.Inquiry, event.Failure, event.Answer = q, event.Answer.Error, nil
		p.Record.Add(event)
	}
}

var entryInEvidence, sheetInEvidence = inEvidence(""), inEvidence("06")

// inEvidence finds the entries that begin with some hex.
func inEvidence(start string) *regexp.Regexp {
	return regexp.MustCompile(`\{\s*"index":\s*\d+,\s*"time":\s*\d+,\s*"entry":\s*"` + start + `\w+"\s*\},`)
}

// forgeEvidence leaves one entry out, repeats it, or changes its index, its time or its bytes.
func (p *Programs) forgeEvidence(dice *rand.Rand, text []byte, which *regexp.Regexp) {
	places := which.FindAllIndex(text, -1)
	if places == nil {
		return
	}
	place := kit.Pick(dice, places...)
	entry := text[place[0]:place[1]]
	changed := bytes.Clone(entry)
	kit.ChangeDigit(dice, changed)
	forged := kit.Pick(dice, nil, slices.Concat(entry, entry), changed)
	verify := p.command("verify", "--offline")
	verify.Stdin = bytes.NewReader(slices.Concat(text[:place[0]], forged, text[place[1]:]))
	p.outcome(record.FalseEvidence, fmt.Sprintf("%s for %s", forged, entry), verify)
}

// keepArchive has two copiers write to one archive, or under a retention to one each. At last it has the first audited and exported.
func (p *Programs) keepArchive() {
	if p.Retains {
		go p.runCopier(9084, valley.North, true)
		p.runCopier(9085, valley.South, false)
	} else {
		kit.Each([]int{9084, 9085}, func(id int) { p.runCopier(id, valley.North, false) })
	}
	from := record.Now()
	p.Run(record.Archived, "copy", "archive", "copy", "--once", p.Archive())
	p.Run(record.Archived, "audit", "audit", p.Archive())
	event := p.list(record.Exported, "archive", "export", "--format", "json", p.Archive())
	event.From = from
	p.Record.Add(event)
}

// runCopier keeps killing it. But one that nodes depend on outlasts the load, and stops only while the plan wants all stopped.
func (p *Programs) runCopier(id int, archive valley.Keeper, isNeeded bool) {
	for dice := p.Dice(id); p.IsLoading(); p.Archiving.RUnlock() {
		p.Archiving.RLock()
		arguments := []string{"archive", "copy", "--every", "1s", "--segment-entries", "512", "--node", p.firstNode(dice), p.File(archive.Name)}
		if p.Retains {
			arguments = append(arguments, "--key", p.File("office/"+archive.Name+".key"), "--http", archive.Own)
		}
		copier := p.launch(record.Copier, p.command(arguments...))
		for kit.Sleep(dice.IntN(kit.Pick(dice, 300, 6000))); isNeeded && p.Archiving.TryRLock(); kit.Sleep(50) {
			p.Archiving.RUnlock()
		}
		copier.stop(syscall.SIGKILL)
	}
}

// ArchiveSize is how many entries the archive says that it has.
func (p *Programs) ArchiveSize() int64 {
	var shown struct{ Entries int64 }
	printed, _ := p.command("archive", "show", "--json", p.Archive()).Output()
	json.Unmarshal(printed, &shown)
	return shown.Entries
}
