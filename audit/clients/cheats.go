package clients

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// lastOf is the highest number that an answer shows to be in the log.
func lastOf(sensor int, last uint64, outcomes []record.Outcome) uint64 {
	for _, logged := range (&record.Answer{Outcomes: outcomes}).Inclusions() {
		if logged.Entry.Sensor() == sensor {
			last = max(last, logged.Entry.Last())
		}
	}
	return last
}

// cheat races two readings and a gap for each of its numbers, through different nodes, and one of them over CoAP.
func (c *Clients) cheat(sensor int) {
	dice, client, radio := c.Dice(sensor), c.connect(sensor), c.newRadio(sensor)
	for last := uint64(0); c.IsLoading(); kit.Sleep(c.Seldom(300, dice.IntN(12000))) {
		next := last + 1
		rivals := [][]byte{level(sensor, next, dice.Int32()), level(sensor, next, -dice.Int32()), proof.Gap(sensor, next, next+dice.Uint64N(3))}
		rivals = append(rivals, levels(dice, sensor, next), levels(dice, sensor, max(1, next+dice.Uint64N(3)-1)))
		dice.Shuffle(len(rivals), func(a, b int) { rivals[a], rivals[b] = rivals[b], rivals[a] })
		processes, aired := make([]int, len(rivals)), dice.IntN(len(rivals)+1)
		for i := range processes {
			processes[i] = c.anyProcess(dice)
		}
		outcomes := make([][]record.Outcome, len(rivals))
		kit.Each(kit.Below(len(rivals)), func(i int) {
			if entry := c.sign(sensor, rivals[i]); i == aired {
				radio.send(processes[i], record.Rival, form{path: "w"}, entry)
			} else {
				outcomes[i] = c.submit(client, processes[i], record.Rival, 1000, false, entry)
			}
		})
		last = lastOf(sensor, last, slices.Concat(outcomes...))
	}
}

// levels is the payload of a pack of a few.
func levels(dice *rand.Rand, sensor int, first uint64) []byte {
	var rows []proof.Entry
	for place := range 2 + dice.Uint64N(5) {
		rows = append(rows, proof.Pack(level(sensor, first+place, dice.Int32()), make([]byte, 64)))
	}
	return proof.Packed(rows)
}

// beOdd makes the requests that no sound gauge would, with any wait, over HTTP or CoAP.
func (c *Clients) beOdd(sensor int) {
	dice, client, radio := c.Dice(sensor), c.connect(sensor), c.newRadio(sensor)
	o := oddity{Clients: c, sensor: sensor, dice: dice}
	for last := uint64(0); c.IsLoading(); kit.Sleep(c.Seldom(10*c.Size, dice.IntN(8000))) {
		var entries []proof.Entry
		o.next = last + 1
		for range kit.Pick(dice, 1, 1, 2, 3, 8) {
			entries = append(entries, o.entry())
		}
		if dice.IntN(4) > 0 {
			waitMs := kit.Pick(dice, 0, 1, 50, 300, 1000, 1500)
			last = lastOf(sensor, last, c.submit(client, c.anyProcess(dice), record.Odd, waitMs, dice.IntN(3) == 0, entries...))
			continue
		}
		// CoAP takes one sensor's entries, in order.
		entries = kit.Filter(entries, func(entry proof.Entry) bool { return entry.Sensor() == sensor })
		slices.SortStableFunc(entries, func(a, b proof.Entry) int { return cmp.Compare(a.First(), b.First()) })
		if len(entries) > 0 {
			f := form{path: kit.Pick(dice, "", "e", "r", "w"), isConfirmable: dice.IntN(2) == 0, isTwice: dice.IntN(3) == 0}
			radio.send(c.anyProcess(dice), record.Odd, f, entries...)
		}
	}
}

type oddity struct {
	*Clients
	sensor int
	dice   *rand.Rand
	next   uint64
	past   []proof.Entry // all that it has truly signed
}

// entry is new, repeated, signed twice, a rival, early, a gap over logged numbers, forged, or another gauge's.
func (o *oddity) entry() proof.Entry {
	dice, payload := o.dice, level(o.sensor, o.next, int32(o.dice.Uint32()))
	entry := o.sign(o.sensor, payload)
	recent := slices.Clip(o.past[max(0, len(o.past)-kit.Pick(dice, 3, 30, len(o.past))):])
	switch earlier := kit.Pick(dice, append(recent, entry)...); dice.IntN(14) {
	case 0, 1, 2:
		entry = earlier
	case 3:
		entry = o.signAgain(dice, o.sensor, []byte(earlier.Payload()))
	case 4:
		entry = o.sign(o.sensor, level(o.sensor, 1+dice.Uint64N(o.next), 0))
	case 5:
		entry = o.sign(o.sensor, level(o.sensor, kit.Pick(dice, o.next+1, o.next+3, o.next+70, o.next+5000, 1<<63-1), 0))
	case 6:
		from := o.next - dice.Uint64N(min(o.next, 20))
		entry = o.sign(o.sensor, proof.Gap(o.sensor, from, from+kit.Pick(dice, 0, dice.Uint64N(25), dice.Uint64N(25), 1<<20-1)))
	case 7:
		return proof.Pack(payload, earlier[len(earlier)-64:])
	case 8:
		if old := kit.Pick(dice, o.gauges...).old(dice, 1); old != nil {
			return old[0]
		}
	default:
		o.next++
	}
	o.past = append(o.past, entry)
	return entry
}

// forge replays honest entries of any age, and forges the number that an honest gauge will use next. Over CoAP
// it also shows no Echo, or one that was given to another address, and sends short forms that cannot be worked out.
func (c *Clients) forge() {
	dice, client, radio, thief := c.Dice(9000), c.connect(9000), c.newRadio(9000), c.newRadio(9004)
	for ; c.IsLoading(); kit.Sleep(25) {
		victim, p := kit.Pick(dice, c.gauges...), c.anyProcess(dice)
		old := victim.old(dice, 1)
		if old == nil {
			continue
		}
		forged := c.forgery(dice, victim.newest())
		f := form{path: kit.Pick(dice, "", "e", "r", "w"), isConfirmable: dice.IntN(2) == 0, valueBytes: kit.Pick(dice, 0, 0, 1, 2)}
		switch dice.IntN(6) {
		case 0:
			go radio.send(p, record.Forgery, f, forged)
		case 1:
			go radio.send(p, record.Replay, f, old...)
		case 2:
			f.echo = kit.Pick(dice, radio.echoOf(p), nil)
			go thief.once(p, record.Replay, f, old...)
		default:
			go c.submit(client, c.anyProcess(dice), record.Replay, 500, false, old...)
			go c.submit(client, p, record.Forgery, 500, false, forged)
		}
	}
}

func (c *Clients) forgery(dice *rand.Rand, real proof.Entry) proof.Entry {
	const unknownSensor = 60_000
	sensor, cut := real.Sensor(), len(real.Payload())
	next := level(sensor, real.Last()+1, 666)
	return kit.Pick(dice,
		c.sign(record.FirstCheat, next),                    // another gauge's key
		proof.Sign(c.keys[sensor], make([]byte, 32), next), // another network
		c.sign(sensor, level(kit.Pick(dice, len(c.keys), unknownSensor), 1, 1)),
		proof.Pack(next, real[cut:]),       // a signature moved to another payload
		proof.Pack(real[:cut], [64]byte{}), // a true payload, unsigned
		proof.Pack(next, [64]byte{}),
		proof.Pack(real[:24], ^real[24], real[25:]), // an altered value
	)
}

// litter sends the nodes requests that are not well formed, and datagrams of noise.
func (c *Clients) litter() {
	dice, client := c.Dice(9009), c.connect(9009)
	socket := kit.Must(net.ListenUDP("udp", &net.UDPAddr{IP: c.Target.Source(9009)}))
	for ; c.IsLoading(); kit.Sleep(200) {
		p, holding := c.anyProcess(dice), func(entry []byte) string { return fmt.Sprintf(`{"entries": ["%x"]}`, entry) }
		body := kit.Pick(dice, `{"entries": []}`, `{"entries": ["not hex"]}`, holding(noise(dice, dice.IntN(80))),
			holding(c.sign(0, level(0, 0, 0))), holding(c.sign(0, proof.Gap(0, 9, 8))), strings.Repeat("[", 1<<dice.IntN(18)))
		c.exchange(client, record.Event{Kind: record.Garbage, Process: p, Path: "/v1/entries?wait_ms=1000"}, []byte(body), false)
		for range 16 {
			socket.WriteToUDP(noise(dice, dice.IntN(1400)), kit.Must(net.ResolveUDPAddr("udp", c.Target.UDP(p))))
		}
	}
}

func noise(dice *rand.Rand, length int) []byte {
	raw := make([]byte, length)
	for i := range raw {
		raw[i] = byte(dice.Uint32())
	}
	return raw
}
