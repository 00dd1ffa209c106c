# Radio gauges

**Partly replaced by [one-proof-for-many-readings](one-proof-for-many-readings.md).**

## The problem

A gauge needed Linux, and spent about 2.2 kB of TCP on each reading. At 20% loss each way, one exchange over TCP had a p99 of 3.2 s on a kept connection and
7.6 s on a new one. The aim is a p99 of 3 s and 1,200 bytes a reading on the gauge's link, with headers and retries, or 250 bytes with one receipt a minute.
[docs/coap.md](../../docs/coap.md) has what we built. A later receipt has since [ceased to cover earlier readings](../bugs/bug-k4-covered-readings.md), so the figures below for one receipt a minute no longer hold.

## The first design: repeat blindly

With 1,000 nodes, a receipt with a path of 14 hashes is a datagram of 680 bytes, and at 20% loss it is sent 1.25 times. That is 850 of the 1,200, and leaves room for
two and a half requests of 139. All but the first of these options were priced on paper, and not built.

| Option | Bytes a reading | |
|---|--:|---|
| One request that waits for its receipt, and is repeated blindly | 1,180, measured | Built first |
| Hand in at `/e` until it is acknowledged, and then ask `/r` | 1,310 | |
| The hedging of the Linux gauge | 1,600 or more | A third of first tries are lost, which its helpers would blame on the node |
| CoAP's own retransmission, after 2 s and doubling | about 1,070 | One exchange in eight needs a third try, at 6 s |

Against scripted nodes it had a p99 of 1.9 s, or 2.4 s with a quarter dead and 3.0 s with a third censoring. It had four faults.

- **It could not tell a dead node from one that was waiting for a seal,** so each dead node cost 1.7 s. When two real nodes of seven died, [gauges that retried like it](../reports/independent-check.md#readings-over-coap) had a p99 of 3.4 s, and of 4.1 s at 20% loss.
- **Paths grow with the log.** After a year in flood they have 23 hashes, which made a reading 1,540 bytes.
- **One receipt a minute** would have cost 272 bytes a reading on paper.
- **It called some readings saved that no receipt showed:** one that the spool had lost, and any that lay before a later receipt, even where a gap or an older entry could hold its number.

## What replaced it

**Every request is acknowledged at once.** We had ruled that out for its bytes, by pricing it as two exchanges. As one exchange it costs a datagram of 32 bytes, and saves the blind repeats.
A lost request is then repeated after a round trip, and a dead node shows in 0.5 to 0.9 s. We first sent two responses to one request, which RFC 7252 does not allow. Its own empty acknowledgement and
separate response do the same, and libcoap's client understands them. `/r` stays, because a stock client stops repeating a request once that is acknowledged, and would wait in vain for a lost receipt.

**A gauge that has left a node sends copies to others while it looks for the next.** With 16 simulated nodes, of which a third began to censor, that took the p99 from 1.83 to 1.66 s, and the p99.9 from 3.2 to 2.8 s, for 21 bytes a reading.
Against dead nodes the p99 was 1.64 s either way. The gauge still listens to one node only, so a censor gets no credit for another node's work.

**The gauge keeps the old end of its last path,** in 2 kB of RAM, and the node leaves those hashes out. It is sent 11.7 hashes [whether the log is ten minutes or ten years old](../../docs/coap.md#answers), where the whole path grows from 15.5 to 25.
So the bytes below hold for an old log too. Only the first receipt after a start is whole, with some 430 bytes more after ten years. Nothing rests on the kept hashes, since the seal must sign the root that they lead to.

**A short form** sends only the low bits of a reading's number, time and values: 71 bytes for 98. At 20% loss each way a request is sent 1.56 times, so this saves 42 bytes a reading. The 250 cannot be met without it,
since the signature and the headers alone take 190.

**A receipt covers earlier readings only where no second entry is known.** [The rule](../../docs/firmware.md#what-it-calls-saved) costs a receipt for each reading that is in the spool at a start.
The drills look up in the log every reading that a gauge called saved.

**Those receipts are asked for four at a time.** One at a time, a spool of 300 took 39 to 40 s to settle in five seeds of the firmware's scripted world, and broke a test's limit of 30 s. It now takes 18 to 19 s.
At 20% loss each way it takes 44 to 51 s, where it took 66 to 79 s. The number of receipts is the same, but three in four carry their whole path, since the kept hashes may change while they are under way.
We did not let a later receipt cover the spool, since a gap from before the power cut may hold one of its numbers.

The node keeps no state for an address and repeats no answer. It uses `coap-lite`. The firmware writes its requests by hand, since that library needs a heap, and its tests read each request with it.

## Wrong guesses

- **That a gauge in an outage should stretch all its waits.** Once at 3 s, each dead node cost it 9 s, and each lost datagram 3 s. After 30 s with no node up, and a third of 16 simulated nodes still dead, the backlog took 40 s.
  It now pauses only between nodes, and the backlog takes 19 s. Wired gauges take 2.8 s.
- **That after two failed nodes it should send again all that has no receipt,** in case the first had lied about the log. With a receipt every 30 s, a gauge that reports five times a second then sent 150 old readings before any new one,
  and readings took up to 7.4 s to be readable. A new node challenges the gauge anyway, so that answer now says how far the log is. The longest wait fell to 3.0 s, and the rule is gone.
- **That the simulator's nodes need not check the signature of an entry whose number is logged.** A short form that was worked out wrongly then got another reading's receipt, which the firmware refused and the checker reported.
  Real nodes do check, and the simulator's now refuse such an entry too.

## What it measures

Gauges are behind 30 to 70 ms and 20% loss each way. Each cell has seeds 1, 2 and 3, at the code that became `de61646`. Every reading was saved, and every run passed. [The summaries](../../benchmarks/reports/radio-gauges.jsonl) have the rest.

| Scenario | Nodes | Gauges | p99 until saved, s | p99 until readable, s | Bytes a reading |
|---|--:|--:|---|---|---|
| `radio-gauges` | 24 real | 4,000 | 1.69, 1.55, 1.54 | 1.10, 0.85, 0.89 | 878, 866, 870 |
| `radio-gauges`, cut to 40 s | 1,000 simulated | 4,000 | 1.75, 1.78, 1.72 | 1.14, 1.18, 1.21 | 1,062, 1,063, 1,058 |
| `radio-gauges`, cut to 60 s, one seed | 1,000 real | 4,000 | 1.68 | 1.08 | 1,052 |
| `radio-minute` | 24 real | 4,000 | 62.5, 62.5, 62.5 | 0.83, 0.80, 0.78 | 239, 238, 238 |
| `radio-deaths` | 7 real | 1,000 | 1.55, 1.67, 1.66 | 1.07, 1.09, 1.10 | 807, 819, 805 |
| `radio-censors` | 22 real | 4,000 | 1.72, 1.70, 1.72 | 1.18, 1.18, 1.19 | 896, 890, 893 |

The real runs shared four cores, which 24 nodes kept 80 to 91% busy. **With 40 nodes on them, `radio-gauges` missed,** at a p99 of 4.5 s. Those cores were overfull, and that run came before the mends above. The first simulated seed came before the second mend.
One more run of 24 nodes, at `2bd69c3`, where rounds begin only for a reason, gave 1.53 s and 878 bytes.
A receipt of 1,000 nodes has 122 more bytes of signers than one of 24, which we reckon makes `radio-minute` about 245 bytes there.

In harder cases, on seven simulated nodes with 400 gauges, and one seed:

| Case | p99 until saved | Bytes a reading |
|---|--:|--:|
| The link above | 1.3 s | 732 |
| Its losses come in runs of three | 2.2 s | 801 |
| It loses 40% each way | **3.1 s** | **1,205** |
| It takes 250 to 350 ms each way | **6.1 s** | 716 |
| The valley's pace is 800 ms | 1.5 s | 860 |
| Every sync takes 400 ms, so that wired gauges have a p99 of 2.1 s | **3.4 s** | **2,744** |

On four real nodes, libcoap's client got the right answer at each path, with confirmable requests and without. Of 16,312 answers to 20,000 sound and damaged requests from an unproved address, none was longer than its request.
At 20,000 datagrams a second from that address, noise cost a node 1.0 µs each, a forged reading 6.6 µs, and a datagram of 16 forged short forms 12.7 µs. None was dropped.

The library takes 101 kB of flash at `opt-level = "z"`. The first design took 96 kB there, and 190 kB at `"s"`.

## What is left

- **Only `radio-gauges` has run on 1,000 real nodes,** and the firmware has not run on a microcontroller. The waits leave out its time for signatures and pairings.
- **The gauge gives a node a fixed 0.6 s for the seal.** In a slower valley it goes from node to node, which nearly quadruples its bytes.
- **[Slow links](../bugs/bug-g32-slow-radio-links.md) and [outages](../bugs/bug-g33-radio-after-an-outage.md)** have since been mended in part and in full.
- **With one receipt a minute, [five lying nodes in a row](../bugs/bug-g31-liar-and-interval.md) can hold a gauge's readings for that minute.** The drills' liars answer gauges truthfully, so only the firmware's own tests have such a node.

## The firmware's retry rules in full

[The manual](../../docs/firmware.md#what-you-supply) gives their outline.

1. It sends a lone new reading to `/w`, and asks at `/s` if several wait. It repeats the request after each `answer_wait` until it is acknowledged. It then waits 0.6 s for the proof, and as long as a state takes on the link, and asks again.
   It waits 1.2 s if the receipt may have to come from a disk: if an earlier node has proved the number, or more than six nodes in a row have failed.
   Each node that is left while it searches its disk doubles the extra time, up to 4.8 s, and each prompt old receipt halves it.
2. It moves to the next node in its list after five tries without an answer, or three if that node has not answered yet. It also moves if the node still has no receipt when asked again, refuses, or sends a false receipt.
   However a node that it relies on spreads its answers out, it has 0.6 s and six answer waits in all for each reading, from when that was first sent.
   But if its last three readings have each taken over 1.5 s, and all that answered its last hedge refused that, the valley is slow. The node then has half as long again as readings have lately taken, and 6 s from that refusal at most. The first node to get such time for a reading that then is late gets none again, until a third of the list have had that happen.
3. Until a node has served it again, each request also goes to one further node's `/`, marked as spare. So the reading is being logged while the gauge looks.
   That stops while its last three readings have each taken over 1.5 s, unless its link carries under 8,000 bytes a second and it has left less than a third of its list.
4. After six nodes in a row it sends no more copies, and slows down to a request every 1.1 s, each to the next node. The first answer in such an outage makes it quick again, once.
5. If a state's chain is not that of the gauge's readings, it asks the same node for each one's receipt, eight at a time, and sends each repeat twice.
   It moves on if one has not come after five answer waits, or if the repeats outnumber the receipts by 64. While answers queue on the link, it asks for fewer at a time, and sends each repeat once.
   With a `receipt_interval` and under 8,000 bytes a second, it asks for only as many as the link carries in an `answer_wait`, at 680 bytes each.
6. If the oldest reading is about to miss the 3 s, the gauge *hedges*: after each `answer_wait` it asks two further nodes for that receipt, more on a slow link, and one of them again.
   That begins after 1.5 s, or on a slow link with the first missing answer, and ends after 6 s. Hedges are marked as spare. A node that proves the reading first becomes the gauge's own.
   Each reading that is settled in time pays for one such round, a late one for a quarter, and twelve can be saved up. Three more are free until enough nodes have answered to outnumber a third of the list, which is six of 16. There is none on a link of under 3,000 bytes a second for each reading that waits, or with an `answer_wait` of over 1.2 s.

With a `receipt_interval`, readings go to `/` at once, and stay in the spool. At the interval's end one state settles them all. The gauge leaves a node that, by its own word, gets nothing into the log for 1.2 s.
A node can lie about that, so within 1.5 s each reading also goes to the next f nodes in the list that acknowledge it, or to all of a shorter list. It goes to 15 at most, and to one for each 1,000 bytes a second if that is over four. Copies beyond four are spare.
If too few answer, the gauge tries again after ever longer pauses. A node that says that the log lacks earlier readings gets those too.
`tw_limit_copies` lowers the number of those nodes, and with it the bytes.
**Promise 4 then holds unless all of those nodes lie too,** or the first five do while the log lags.

The ETag keeps a path short however old the log is. These are the mean numbers of hashes, for a valley that is always in flood:

| The log's age | Whole path | Sent, 2 s after the last receipt | Sent, a minute after it |
|---|--:|--:|--:|
| 10 to 20 minutes | 15.5 | 11.6 | 14.1 |
| 1 to 2 days | 19.2 | 11.8 | 14.0 |
| 1 to 2 years | 23.5 | 11.7 | 14.2 |
| 10 to 20 years | 25.0 | 11.7 | 14.0 |
