package clients

import (
	"math/rand/v2"
	"sync"
	"time"

	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// StartQuiet sets going only those clients that give the valley no reason for a round. No gauge signs until it is told to.
func (c *Clients) StartQuiet() {
	c.quiet = true
	c.record.Note(record.Quiet, "")
	c.startIntruders()
	c.startReaders()
}

// Round is the newest that any node has shown a seal for.
func (c *Clients) Round() uint64 { return c.round.Load() }

// Report has one gauge sign a reading, and hand it to this node alone until it is saved. A copy with a false signature
// goes before it, and its signature on the next number after it, in case the node remembers too much of either.
func (c *Clients) Report(node int) {
	sensor := uint32(firstGauge + rand.IntN(len(c.keys)-firstGauge))
	entry := c.signNext(sensor)
	payload := entry.Payload()
	c.submit(record.Forger, node, c.sign(0, []byte(payload)))
	c.insist(node, entry)
	next := proof.Reading(sensor, entry.Number()+1, entry.TimeMs(), entry.Level())
	c.submit(record.Forger, node, proof.Entry{Bytes: proof.Bytes(next) + entry.Bytes[len(payload):]})
}

// ReportAll has every gauge sign at once, and waits until all are saved.
func (c *Clients) ReportAll() {
	var all sync.WaitGroup
	for sensor := firstGauge; sensor < len(c.keys); sensor++ {
		all.Go(func() { c.insist(sensor%len(c.Roster.Nodes), c.signNext(uint32(sensor))) })
	}
	all.Wait()
}

// signNext rounds the time up, so that a reading signed just after a remedy does not seem to be from before it.
func (c *Clients) signNext(sensor uint32) proof.Entry {
	return c.sign(sensor, proof.Reading(sensor, c.signed[sensor].Add(1), record.Now()/1000+1, rand.Int32N(5000)))
}

func (c *Clients) insist(node int, entry proof.Entry) {
	for deadline := time.Now().Add(Patience); c.handIn(node, []proof.Entry{entry}) == 0 && time.Now().Before(deadline); {
		time.Sleep(50 * time.Millisecond)
	}
}
