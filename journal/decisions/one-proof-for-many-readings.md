# One proof for many readings

## The problem

Since [K4](../bugs/bug-k4-covered-readings.md), only its own receipt settled a reading. With a `receipt_interval` each reading cost a path and a search of a node's disk ([G34](../bugs/bug-g34-a-receipt-for-each-reading.md)), and collecting those choked thin links ([G31](../bugs/bug-g31-liar-and-interval.md)).
The log now seals a hash chain over each sensor's payloads, which says which entries hold its numbers.

## The design

A lone reading still takes its receipt, which is shorter. If several wait, the gauge asks `/s` for the sensor's state, and hashes its own payloads up to the sealed chain.
**The hash that it starts from needs no trust.** Whatever it is, arriving at the sealed one shows that the log ends with those payloads. So a bookmark needs no sync, and a new gauge can just guess zeros.
If the chains differ, each reading takes its own receipt as before, and the sealed chain is the next start.

The state also says where the log ends, so the firmware no longer uses `/l`. A receipt can no longer pass over earlier readings, and copies no longer pause while old receipts are collected.
The collector stays, since no chain says *which* reading a rival has displaced.

These were only reasoned about:

- `GET /sensors/ID/state` after each receipt needs no new path, but takes a further round trip and two more pairings.
- An elective option at `/w` would work with older nodes. But a liar could then answer with a receipt, and hold a gauge to the dear way for ever.
- Keeping the chain in the spool would change `tw_spool`, and so every C program.
- A state can overfill a datagram among 1,000 nodes. Two datagrams would both have to arrive each time. The mark alone, whose hashes shorten the next answer, costs two pairings and a repeat, but only then.

## What it gains

These are `tidewatch sim SCENARIO --nodes 16 --sensors N`, in seeds 1 to 3. `radio-minute` was cut to 140 s, and had no hot sensors.

| Scenario, and gauges | Bytes a reading, before | After | p99 until saved, before | After |
|---|--:|--:|--:|--:|
| `radio-gauges`, 400 | 859 to 863 | 812 to 821 | 1.69 to 1.72 s | 1.65 to 1.68 s |
| `radio-censors`, 400 | 867 to 882 | 822 to 826 | 1.70 to 1.73 s | 1.67 to 1.69 s |
| `radio-minute`, 100 | 2,612 to 2,636 | 1,659 to 1,671 | 64.0 s | 63.9 s |
| The same with `copies = 1` | | 540 to 559 | | 63.9 s |
| The same with `copies = 0` | | 266 to 271 | | 63.9 s |

So the chain saves 960 bytes by itself, and G31's five copies cost 1,400. Their number is now the owner's choice, and the default stays safe. With none, one reading was out of the log for 3.3 s.
On scripted nodes, 63 readings take 3 proofs again, where they took 63. The pairings are as they were: two for an interval, or at most two for a reading without one.
On four real nodes, of which one died, 400 gauges ran that scenario for 70 s with their one copy. In three alternating runs a reading took 1,500 to 1,502 bytes before, and 569 to 573 after. All readings were saved.

## A gap over a reading

A receipt cannot show whether a wide gap came before or after a reading that it covers ([G17](../bugs/bug-g17-lost-spool.md)). The gauge now tries the gap after each of its oldest 32 readings, and before them, and sees which leads to the sealed chain.
Here the start does need some trust, since a true hash under too low a number would make a saved reading look absent. So a bookmark's hash is masked with its number, which makes a torn one useless.
And the empty chain never shows an absence, since an upgraded valley's chains leave out what was logged before.

## What failed

With chains that never match, a gauge at 1,200 bytes a second took 52 receipts for 24 readings. The first guess was that the copies, which no longer paused, had crowded them. Putting the pause back changed nothing.
A trace showed that the state took the link 0.9 s, so that the gauge asked again. From then on each receipt queued behind the last one's copy, and was asked for twice too. The gauge now waits as long as a state takes on its link.

## Where the bytes of `radio-minute` go

Every datagram of one simulated run was sorted by kind: 16 nodes, 100 gauges, the whole 300 s, `copies = 0`, and no hot sensors. A reading took 251 bytes. The 266 above are of a run of 140 s, in which a gauge's start weighs more.

| Datagram | For each reading | Bytes | The least at 20% loss each way |
|---|--:|--:|--:|
| The reading, 104 bytes with its headers | 1.52 | 158 | 157 |
| Its acknowledgement, 32 bytes | 1.22 | 39 | 39 |
| A state, about 660 bytes | 0.055 | 36 | 28 |
| Requests for states, challenges, and runs of readings | 0.17 | 18 | 8 |

The last column is arithmetic: an exchange gets through 0.64 of the time, and one reading in 30 asks for a state. So four fifths are a signature and headers that are sent until they are acknowledged, and all waste together is 19 bytes.
Among 1,000 nodes a state is about 400 bytes longer, which by arithmetic takes the floor itself to 249. Each copy against liars costs another 197 at least.
So the limit can be met only with no copies, and then barely. The firmware was left as it is. It would take fewer signatures, as in packs, or no acknowledgements.

## What is left

- `radio-minute` misses its 250 bytes, even with no copies. The simulator's test of five readings in an interval takes 656 bytes a reading, or 395 with no copies, against the 350 that one covering receipt met.
  It stands as `known_issue_with_receipts_now_and_then_a_reading_takes_fewer_bytes`. Leaving the mark's predictable fields out would save about 100 bytes a state, which is too little for either.
- Five readings a second on a slow and lossy link still miss the 3 s ([G32](../bugs/bug-g32-slow-radio-links.md)).
- The mark in place of a long state is tested on each side alone. No run had 1,000 nodes.
