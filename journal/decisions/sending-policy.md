# When a sensor sends, and to whom

**Replaced by [hedged-requests](hedged-requests.md).**

The project's headline figure runs from signing to a verified receipt, so the client is inside it. With a quarter of the nodes dead, a
quarter of the sensors are on a lossy path to some other node, and the p99 is their p96. With a third lying, a third of the sensors
begin at a liar. The policy is in `crates/client/src/policy`.

Figures are from `cargo test -p tidewatch-client --test policy -- --nocapture` unless marked. It runs the real policy for 400
sensors of 60 readings each, against 1,000 scripted nodes in virtual time, in two worlds:

- **Dead:** a quarter dead, 15% loss each way on any path but the one home, and seals that take 450 to 700 ms.
- **Lying:** a third swallow, censor or never answer; 20% loss; seals that take 700 to 1,500 ms.

## Choices made by reasoning

**An answer in two parts.** With one answer at the seal, a lost request, a paused node and a slow round all look alike for a second.
So a node answers with a line at once, and another at the seal. Silence is now known after three round trips.

**HTTP/2.** A reading leaves without waiting for earlier receipts. Over HTTP/1.1 each would need a connection of its own, and giving up
on one would close it. Nodes still speak 1.1, for `curl` and small devices.

**One pairing for each head, not for each seal.** Different collectors finish different seals of one head. Remembering only that "this
head is good" would let a liar's junk signature into a receipt that then fails offline. So the cache hands back the seal that it did verify.

**A receipt does not show who earned it.** The design said to stay with the node that last served the sensor. But a censor drops the
reading, watches a second node get it saved, and is first with a true receipt, being nearest. It would keep its sensors for ever. Only the
timing betrays it: the receipt came one usual wait after the second node got the reading. Once can be a slow round, so it takes twice.

## What the test found

| Version | Dead: p99 | Lying: p99 |
|---|--:|--:|
| As first written | 1,080 ms | some readings never saved |
| A probe of home that becomes the only route can time out | 1,080 ms | 3,303 ms |
| The round trip is not learned from an answer that carries a seal | 778 ms | 2,790 ms |
| A censoring home is shunned for 4 minutes, not 1 | 778 ms | 2,319 ms |
| A probe is never taken for the node that cured a delay | 778 ms | 2,256 ms |
| A run of readings saved late counts as one late reading (found by the simulator) | 778 ms | 2,006 ms |

The third row was a wrong guess corrected. We had put the 1,080 ms down to lost receipts, and were about to send every request twice. A trace of the
slow readings showed repeats 800 ms apart instead of 80. When the first line of an answer is lost, the receipt arrives as the first line,
and the sensor had learned that a round trip takes as long as a seal.

An outage also made a storm: 11.7 requests a second from each sensor with no quorum, and 9.1 with every node paused, because each new node was
tried as eagerly as the first. Eagerness now ends after two added nodes or five silent ones, and the test holds every kind of outage under 4 a
second. A backlog of 300 went out in 237 requests, one for each receipt that made room; it now waits for half a window.

That cure went too far at first. A drill of `blackout.toml` showed the slowest sensors getting receipts 2 to 3 s after the valley was back. Any five
failures had made a sensor patient, so one lost request then cost it 2 s. But a refused connection shows that the path works, and only silence
is a reason to wait. With that, a shorter pause between dead nodes, and asking again at once for receipts that a later one proves to exist, the time from
the nodes' return to a receipt fell from 1,286 to 839 ms at p50, and from 4,076 to 1,280 ms at p99, of which the seal takes 450 to 700.

**Tried and dropped:** asking a second node sooner once the first is under suspicion. The p99 with liars went from 2,319 to 2,408 ms, and
requests from 2.24 to 2.53 for each reading.

## On real processes

`valley.toml` cut to 16 nodes and 40 s, with four killed at 15 s and all 4,000 sensors, in one run on a busy machine: the p99 was 497 ms to a
verified receipt, and 472 ms to the reading being in a watched node's log. So failing over, lost answers and verifying added about 25 ms.

## The tail under liars

A sensor added one node for each overdue timer, and each was a liar with odds of a third. We first took that for the whole
tail, and added three at a step. The scripted p99.9 fell from 4.1 to 2.9 s, yet one simulated run got worse: its longest wait
went from 4.2 to 8.9 s. A trace showed a sensor that stayed with its censor through three cures. A receipt that came
168 ms after a second node got the reading was thought too soon to be that node's doing, since the bound was half of a first guess
made for slower seals. So the sensor learned the censor's lateness as normal, and its timer grew to the cap.

The bound is now one pace; the swarm led to the same fix. A fifth of the first guess did as well in the simulator, but where seals
are slow it saw cures that were none, and broke the scripted test's limit of 2.5 requests a reading with 2.59.

Three nodes are added only in the first two steps, with at most ten readings waiting, and not the first time that a node which
served well is late. Those are the cases in which a liar is likelier than a slow valley.

`bare-quorum.toml` in the simulator, cut to 40 nodes, 400 sensors and 45 s; the range over seeds 1 to 4, in ms, before and after both changes:

| The f liars | p99 before | after | p99.9 before | after | Longest before | after |
|---|--:|--:|--:|--:|--:|--:|
| every act | 1,114 to 1,363 | 725 to 1,053 | 2,000 to 2,206 | 1,270 to 1,595 | 4,083 | 2,310 |
| all `withhold` | 1,182 to 1,555 | 793 to 1,203 | 2,401 to 4,466 | 1,212 to 1,916 | 7,951 | 5,232 |
| all `censor` | 1,310 to 1,994 | 687 to 703 | 3,516 to 4,078 | 845 to 936 | 7,199 | 3,595 |

It brings no storm. Simulated, the p99 of `backlog.toml` went from 8,267 to 7,984 ms and that of `last-quorum.toml` from 432 to 442,
with 2% more offers between nodes. In the scripted lying world the p99 went from 1,990 to 1,880 ms and the p99.9 from 4.1 to 3.0 s, for
2.47 requests a reading in place of 2.22.

**Tried and dropped,** with the scripted p99.9: two nodes a step (3.1 s), four even steps of one node (4.1 s), and five or more
nodes in use at once (2.9 to 3.3 s), which broke the limit on requests in an outage.

## What was left

A censor cost its sensors two overdue timers, and a liar that delayed each receipt by just under the timer kept them.
[Asking a second node how slow the log is](slow-log-or-bad-node.md) mended both.
