package programs

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

// fleet is one `tidewatch gauge --config` for all of record.Devices.
type fleet struct {
	*broker
	dice           *rand.Rand
	gateway        *job
	sent, imported []int64 // how many rows of each device
	firstSecond    int64
}

// runFleet keeps killing the gateway and restarting its broker. While the gateway is down, old rows may be imported.
// An import that is killed is given again later, with more rows behind its own.
func (p *Programs) runFleet() {
	count := len(record.Devices)
	f := &fleet{broker: p.startBroker(fleetBroker), dice: p.Dice(9015), sent: make([]int64, count), imported: make([]int64, count)}
	f.firstSecond = time.Now().Unix() - 100_000
	config := fmt.Sprintf("spools = 'spools'\nmqtt = '127.0.0.1:%s'\ntopic = 'up/{device}'\ndeclaration = 'fleet.declared'\n[gauge]\n", f.port)
	for _, name := range record.Devices {
		config += fmt.Sprintf("%s = { key = '%s', device = '%[1]s' }\n", name, p.key(name, p.Sensor(name)))
	}
	kit.Check(os.WriteFile(p.File("fleet.declared"), []byte("columns = 'time,level'\n"), 0o644))
	kit.Check(os.WriteFile(p.File("fleet.toml"), []byte(config), 0o644))
	f.startListening()
	for device := range count {
		f.uplink(device)
	}
	for turn := 0; p.IsLoading(); turn++ {
		if turn == 5 {
			f.rotSession()
		}
		for range 1 + f.dice.IntN(6) {
			f.uplink(f.dice.IntN(count - 1))
			kit.Sleep(f.dice.IntN(f.dice.IntN(800) + 1))
		}
		if f.dice.IntN(6) == 0 {
			f.restart(syscall.SIGTERM, f.dice.IntN(500))
			continue
		}
		f.gateway.stop(kit.Pick(f.dice, syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM))
		f.uplink(f.dice.IntN(count - 1))
		if device := f.dice.IntN(count); f.dice.IntN(3) == 0 {
			f.imported[device] += 1 + f.dice.Int64N(40)
			importer := f.startImport(device)
			kit.Sleep(f.dice.IntN(kit.Pick(f.dice, 100, 1500)))
			importer.stop(syscall.SIGKILL)
		}
		f.start()
	}
	f.finish()
}

func (f *fleet) start() {
	f.gateway = f.launch(record.Gateway, f.command("gauge", "--config", f.File("fleet.toml")))
}

// startListening waits for the gateway's session, without which the broker keeps nothing for it.
func (f *fleet) startListening() {
	f.start()
	kit.Await(60_000, 50, func() bool {
		said, _ := os.ReadFile(f.Messages(string(record.Gateway)))
		return bytes.Contains(said, []byte("listening"))
	})
}

// rotSession changes one bit of the gateway's name at its broker, which meanwhile keeps some rows under that name.
func (f *fleet) rotSession() {
	f.gateway.stop(syscall.SIGTERM)
	f.uplink(0)
	path := kit.Files(f.File("spools/*/session*"))[0]
	name := kit.Must(os.ReadFile(path))
	name[f.dice.IntN(len(bytes.TrimSpace(name)))] ^= 1
	kit.Check(os.WriteFile(path, name, 0o600))
	f.start()
}

func (f *fleet) uplink(device int) {
	var rows []byte
	for range 1 + f.dice.IntN(20) {
		f.sent[device]++
		rows = fmt.Appendf(rows, "%d,%s\n", f.firstSecond+f.sent[device], metres(record.FleetValue(device, f.sent[device], false)))
	}
	publisher := f.client("pub", "-t", "up/"+record.Devices[device], "-q", "1", "-l")
	publisher.Stdin = bytes.NewReader(rows)
	kit.Check(publisher.Run())
}

func (f *fleet) startImport(device int) *job {
	const monthSeconds = 30 * 24 * 3600
	name, rows := record.Devices[device], []byte(nil)
	for number := int64(1); number <= f.imported[device]; number++ {
		rows = fmt.Appendf(rows, "%d,%s\n", f.firstSecond-monthSeconds+60*number, metres(record.FleetValue(device, number, true)))
	}
	kit.Check(os.WriteFile(f.File(name+".csv"), rows, 0o644))
	importer := f.launch(record.Importer, f.command("gauge", "--key", f.File(name+".key"), "--spool", f.File("spools/"+name),
		"--columns", "time,level", "--file", f.File(name+".csv"), "--import"))
	importer.isAwaited.Store(true)
	return importer
}

// finish lets each import end, and has every device send once more. Once all of that is logged, one spool is lost, and its import is given again.
func (f *fleet) finish() {
	f.gateway.stop(syscall.SIGTERM)
	for device := range record.Devices {
		if f.imported[device] > 0 {
			f.startImport(device).await(f.Patience(30_000))
		}
		f.uplink(device)
	}
	f.start()
	deadline := record.Now() + float64(f.Patience(60_000))
	for device, name := range record.Devices {
		kit.Await(int(deadline-record.Now()), 200, func() bool {
			answer, _ := f.Ask(0, record.Last, fmt.Sprint("/v1/sensors/", f.Sensor(name)))
			return int64(answer.Last) >= f.sent[device]+f.imported[device]
		})
		f.Record.Add(record.Event{Kind: record.Uplinked, Text: name, Value: f.sent[device], Count: f.imported[device]})
	}
	kit.Sleep(3000)
	f.gateway.stop(syscall.SIGTERM)
	// Only the log can tell a new spool that these rows are in it.
	device := slices.Index(f.imported, slices.Max(f.imported))
	kit.Check(os.RemoveAll(f.File("spools/" + record.Devices[device])))
	f.startImport(device).await(f.Patience(30_000))
}
