# How does a drill show a link that many nodes share?

Every scenario capped only each node's own link, and every node reached every other. The valley is 600 km long, so the links that matter most are the few that everyone shares.
Trials with `tc` had shown ten nodes collapsing on 500 kbit/s, and no scenario could say so. The drill and the simulator now take `sites`, `backhaul_mbit`, `backhaul_queue_ms` and `neighbours`.

## Where the queue lives

The shim had no state that two senders share: the sender decides a datagram's fate, and the receiver holds it. A backhaul is one queue for all, and its output is the next one's input.

| Design | Verdict |
|---|---|
| Each sender gets a fixed part of the link | Not built. It is the very fairness that the protocol must earn |
| Senders book time on each link in shared memory | Not built. Bookings come in the order of sending, so far senders would overtake near ones under overload. It also stops at one machine |
| One router for the whole drill | Not built. Eighteen directions of 100 Mbit/s are too much for one thread |
| **One router for each machine,** which owns the links that leave its sites | Built, and [later replaced](#a-copy-of-the-links-on-each-machine) |

The queues are one pure type, which the simulator runs between its windows. A seeded test shows that splitting the links between two owners changes no arrival.
A router passes a datagram on as soon as it knows when that will be through, so its own lateness comes out of the scenario's delay. If its socket overflows, the drill fails, since the figure would be too low.

Delay and loss come after the last link. The other order would have taken 15% off every backhaul's figure. Clients' requests do not cross the backhauls, which flatters a valley whose gauges have lost their own nodes.

## Against the kernel

The same drill ran twice: on one machine through the router, and in two network namespaces joined by an HTB class with a `bfifo` for UDP. It had ten nodes in two sites, 12 readings a second for 20 s, and no loss.
The machine was busy with other work, and each figure is one run.

| Link, queue | Saved, p50: kernel | router | p99: kernel | router | A node's kB/s: kernel | router |
|---|--:|--:|--:|--:|--:|--:|
| 2 Mbit/s, 250 ms | 1.20 s | 1.11 s | 1.97 s | 1.69 s | 85 | 92 |
| 1 Mbit/s, 50 ms | 0.46 s | 0.49 s | 0.70 s | 0.83 s | 79 | 88 |
| 500 kbit/s, 250 ms | 1.7 s | 1.8 s | 2.6 s | 7.6 s | 84 | 101 |
| 500 kbit/s, 1 s | 48 s | 35 s | 58 s | 69 s | 62 | 83 |

They agree on the medians and on where the collapse begins. The third row's tails differ, and that is not traced. One known difference is that a queue which is limited in bytes lets a small datagram in where a large one is dropped,
so votes fare better in the kernel's. The router's queue is limited in time, and treats all alike.

The first test of the queue expected two equal flows to share a link equally. They got 6 and 4, because the flow that had been paced by an earlier link meets a full queue less often than one that comes in bursts. Real drop-tail queues do that too.

## What it showed

These are simulated, at the first commit that had the keys.

| Scenario | Result |
|---|---|
| `mesh/ten-sites`, 100 nodes | The busiest backhaul is offered **102 Mbit/s,** for a log of 1.4. The arithmetic had said 80, without headers |
| `mesh/backhauls`, 50 Mbit/s | p99 **54 s.** It is offered 64 Mbit/s and drops 19 |
| `mesh/thin-backhaul` | p99 2.3 s, and 4.5 s on real nodes. It is offered six to seven times what it carries |
| `mesh/chain`, `mesh/swallowers` | No node ever serves. [Forwarding](forwarding.md) has mended both |

Ten nodes offer 3 Mbit/s for 12 readings a second, so nearly all of it is the rounds' own cost. A long queue is worse than a short one at any rate, since the nodes do not slow down and only the timers notice.

## The sniper was late

The drill asked nodes for their status to learn the authors. A status waits for a roll call, and a roll call waits for the very nodes that were just frozen. So strikes came every 0.52 s where the file said 0.25, and nothing said so.
Asking with `max-stale` would still have waited once in 3 s, and each question made traffic. A drill's node now tells its public state on a local socket, from the protocol's next step.
A report gives `events_late_ms`, and a drill fails if that is over 3 s and a twentieth of the run. Figures for `sniper` and `siege` on real nodes from before this change are for half the stated rate.

## A copy of the links on each machine

At 1,000 nodes on 40 machines the routers had become the experiment. A datagram crossed up to nine of them, each one thread on a machine whose host withheld up to 60% of its time.
They dropped 75,000 datagrams, and `ten-sites` took 4.3 s with them and 0.72 s without, on links that had no cap. Reading the code showed a further fault: a datagram that came 250 ms late found the queue "full" of those that had overtaken it.

| Design | Verdict |
|---|---|
| No router where the way has no cap. The router is only told the length | Built. It is exact |
| One router for each direction, perhaps on a machine of its own | Not built. Each pause of that machine would stop every backhaul, and its one tunnel would carry all that leaves any site. Routers with machines of their own had still dropped up to 5,600 |
| The datagram goes straight, and a router sends only the verdict | Not built. The verdict meets the same pauses |
| **Each machine has a copy of all queues, and tells the others what it has taken of each** | Built. A datagram makes one real trip, as it does with no sites, and a machine that pauses holds up only its own nodes |

A tally gives all the time that a machine has ever taken of a link, so a lost one is made good by the next. Every byte is charged in every copy, and so a cap holds over any span much longer than a tally's trip.
A tally goes out for each half millisecond of a link's time, at most every 5 ms, and less often while the queue is long. One that comes late first fills the time in which the link had seemed idle, or a stalled tunnel would pass for a burst.
On one machine nothing is approximate. On many, the price is that a datagram does not see what other machines sent in the last few milliseconds. A seeded test measures that, with tallies that take 1 to 4 ms and of which 5% are lost.

| Cap, queue | Offered | Arrived: one queue | 40 copies | Mean wait, ms: one queue | 40 copies |
|---|---|--:|--:|--:|--:|
| 20 Mbit/s, 250 ms | 6 Mbit/s | 100% | 100% | 0.5 | 0.5 |
| | 15, in bursts of 60 ms | 100% | 100% | 37 | 32 |
| | 40 | 64.3% | 65.2% | 231 | 227 |
| 2 Mbit/s, 250 ms | 12, in bursts of 100 ms | 22.0% | 21.9% | 315 | 305 |
| 20 Mbit/s, 50 ms | 30, in bursts of 100 ms | 68.3% | 69.8% | 43 | 40 |

So the copies are milder by up to 10 ms of waiting and 2% of the datagrams. A report says what the routers lost, how long after its due time they passed each datagram on, and how late the tallies were.

At 1,000 real nodes on 40 machines, the routers lost nothing in six runs, and added 0.1 ms or less to the mean datagram. The tallies were 2 to 7 ms late on average, and up to 0.7 s where a host withheld half of its time. `ten-sites` then took 0.55 s.
