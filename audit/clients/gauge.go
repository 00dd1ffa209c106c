package clients

import (
	"math/rand/v2"
	"time"

	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

const runMax = 64

// gauge signs on a fixed timetable, so a slow valley gets no less load. A reading bears the time at which it was due.
func (c *Clients) gauge(sensor uint32, period time.Duration) {
	node := int(sensor) % len(c.Roster.Nodes)
	due := record.Now() + rand.Int64N(period.Microseconds())
	var backlog []proof.Entry
	for {
		stopped := c.writers.stopped.Load()
		if stopped && (len(backlog) == 0 || record.Now()-due > Patience.Microseconds()) {
			return
		}
		for ; !stopped && due <= record.Now(); due += period.Microseconds() {
			reading := proof.Reading(sensor, c.signed[sensor].Add(1), due/1000, rand.Int32N(5000))
			backlog = append(backlog, c.sign(sensor, reading))
		}
		if len(backlog) == 0 {
			time.Sleep(time.Duration(due-record.Now()) * time.Microsecond)
			continue
		}
		saved := c.handIn(node, backlog[:min(len(backlog), runMax)])
		if backlog = backlog[saved:]; saved == 0 {
			var working bool
			if node, working = c.otherNode(node); !working {
				time.Sleep(500*time.Millisecond + rand.N(500*time.Millisecond))
			}
		} else if rand.IntN(8) == 0 {
			// Wandering brings gauges back to a node that has returned, while it may still be behind.
			node = c.anyNode()
		}
	}
}

// handIn says how many of the run's first entries are saved.
func (c *Clients) handIn(node int, run []proof.Entry) int {
	outcomes, saved := c.submit(record.Gauge, node, run...).Outcomes, 0
	for saved < min(len(run), len(outcomes)) && outcomes[saved].State == "saved" {
		saved++
	}
	if saved > 0 {
		c.saved.Add(int64(saved))
		c.lastSave[node].Store(record.Now())
		c.toReplay.CompareAndSwap(nil, &run[0])
	}
	return saved
}

// otherNode prefers a node that has just saved another gauge's reading, and says whether it found one.
func (c *Clients) otherNode(failed int) (node int, working bool) {
	for _, node := range rand.Perm(len(c.Roster.Nodes)) {
		if node != failed && record.Now()-c.lastSave[node].Load() < time.Second.Microseconds() {
			return node, true
		}
	}
	return c.anyNode(), false
}
