# Backlogs that drained too slowly

At `21ff08e`, 16 of 280,276 seeds of [the swarm](../reports/swarm-bugs.md) left readings unsaved after the freeze's 60 s, though seals kept
coming. One failure in 17,000 is too rare to steer by. So the tally now shows each seed's **drain**, the time from the freeze
until the last receipt, and names the worst 20. Drawing a scenario costs next to nothing, so we also sifted a million seeds for each
cause, and ran only those. All figures are simulated, one run each. A change to the protocol reshuffles a run: the same heavy seed
often moves by 10 s.

The receipts in each second told the classes apart at a glance.

| Receipts a second | Seeds | Cause | Drain before | At `c6b22f5` |
|---|---|---|--:|--:|
| 10, 0, 10, 0 | 462218, 512880, 700776, 721322, 721586, 861212, 1052623, 1123132, 1133660 | [The sensor stayed with a liar](#a-sensor-that-stays-with-a-liar) | 64 s to over 180 | 2 to 6 s |
| 250 to 700, steadily | 660877, 763760, 1132157, 1173268 | [22,000 to 54,000 readings](#one-sensor-with-a-huge-backlog), nearly all from one or two sensors | 65 to 86 s | 9 to 32 s |
| 1, 0, 1, 0 | 660543 | [A censor carried just what was pleaded](#pleas) | 137 s | 9 s |
| bursts between stalls | 1011841, 1102898 | [A flooding liar](#a-flood-on-a-thin-link), and [timers](timers.md) | over 60 s | 17 and 5 s |

## A sensor that stays with a liar

A node takes a backlog and drops it. Every 1.8 s the sensor tries another with ten readings, and those are saved. It should then move,
but it knew a cure only by its timing, and ignored one that came within a pace. Its timer fell into step with the rounds, so all did.

A backlog offers better evidence: **the log stops just where the trial did.** The sensor now moves on that, whatever the timing.

Once windows were wide, a second form showed: 200 receipts, then 10, then 200. Any node that was first with a receipt won the
sensor, even a liar on trial, or one just left that still held open requests. Seeds 934458, 780115 and 543994 took 42 to 51 s, and now
take 12 to 17. We first refused such receipts for every sensor. That raised the scripted lying world from 2.47 to 2.51 requests
a reading and broke its limit, so the rule holds only under a backlog.

## One sensor with a huge backlog

The swarm's surges multiply where they overlap. In seeds 0 to 999,999 we found 133 that sign over 15,000 readings, and one that signs 96,140.

| Change, each on top of the last | 763760 | 660877 | 320812 | 167477 |
|---|--:|--:|--:|--:|
| None | 82 s | 65 s | 92 s | refused |
| The client's window grows from 256 to 2,048; a vertex holds 512 of a sensor | 65 s | 42 s | 66 s | refused |
| Later offers follow a run's first; a quarter of the window may be unanswered | 21 s | 23 s | 26 s | refused |
| The simulated sensor spools, as a gauge does | | | | 96 s |
| Large vertices go by relays | 25 s | 18 s | 25 s | 30 s |

**The window was not the limit,** though we began there. A trace showed the run changing lanes almost every round. One lost offer
leaves a hole, the author cannot carry what lies behind it, and the courier took each of those entries for a broken word.

**Nor was it the size of vertices.** On 10 Mbit/s, authors overflowed their own queue. The loss called for more parity, until the yield
stood at 0.3. We tried to make authors send less:

| Tried | Mean drain of 26 or 28 heavy seeds on thin links |
|---|--:|
| Shrink when rounds close 150 ms later than their best | 42 → 44 s |
| At most 120 kB a burst | 42 → 38 s |
| A cap of 800 kB/s on all copies | 42 → 42 s |
| Later: an account of the author's own queue, with a rate that adapts | 29 → 25 s |
| Relays for large vertices, with that account | 29 → 19 s |
| **Relays alone** | 29 → 20 s |

Up to eight nodes, an author sent every copy itself. Relays cut seven copies to under three, which no pacing could match. The account
then gained one second for a whole module, and was dropped.

**A step no longer walks the backlog.** The pool recomputed a run's reach for each entry handed in, and swept every entry at each round.
It now keeps the reach, pops what is logged, and looks for expired entries every 2 s. Reviews of offers pause longer as the pool grows,
and an entry that has no room is refused before its signature is checked. We have not measured this on real nodes short of CPU.

## A flood on a thin link

Each budget was modest, but one liar kept all of them busy, and together they were most of a link. A correct peer needs each vertex
once, and the log once. Beyond that it now gets a trickle. Beside one flooding liar, four nodes send 320 kB/s each, not 978.

We blamed repair first, then replies. Capping both took the mean of 130 such seeds only to 10.9 s, from 11.7 with the first cap alone.
Counting bytes by kind showed history at 500 to 1,100 kB/s. The cap on history is no help once the log is long: there the
headroom is still the only defence.

## Pleas

With one lane, a censor dropped every offer but those of its fellows. The victim's node pleaded one reading, a fellow offered it, and it
was logged, which ended everyone's grievance. So the censor kept its lane at one reading every 2.4 s.
[Drowning the pleas](../reports/attack-review.md) has the same effect.

Longer pleas would not help: a censor that carries all that is pleaded can never be convicted. But in both attacks **pleas keep coming**,
and every node sees that. After 5 s of it, one lane gets a new author. A grievance also lasts until 16 of a backlog are logged, not one.
Seed 24072, the only failure among 179,967 at `7f4bc1b`, fell from 104 to 11 s. The price is that liars can have a correct author
dismissed every 5 s; SECURITY.md lists it. We have not measured what that does to the p99.

## What it cost

The p99 in ms and a node's kB/s at 100 nodes, at `5bae460` and with the windows, offers and quotas on top:

| Scenario | Before | After |
|---|--:|--:|
| `valley` | 371, 555 | 380, 554 |
| `bare-quorum` | 1,061, 1,958 | 911, 1,916 |
| `thin-links` | 1,335, 470 | 1,344, 468 |

## What is left

A sensor uses one lane at a time, so it drains at 700 to 2,000 readings a second on thin, lossy links. Of the 165 heaviest seeds
among the first million, all pass at `c6b22f5`, but 20 take over 20 s, and the worst 37 s.

Over seeds 0 to 5,999, the drain that 99.9% keep to fell from 19 to 10 s, and the worst from 31 to 13 s. Changes to the timers in the
same commits have a share in that.

## A second look

Four seeds of [the swarm](../reports/swarm-bugs.md#the-million) still failed. Of a fresh million we ran the 120 with the largest surges, and two of those failed too.
The trials are at `5627b51`.

| Seed | Cause | Drain before | After |
|---|---|--:|--:|
| 33310737 | A liar held the backlog to a trickle | 77 s | 27 s |
| 52655455, 52660953 | The same, to judge by the cure | 62 s, over 180 | 13 s, 40 s |
| 11053509 | Offers that waited for a repeat filled the window | 63 s | 42 s |
| 11029221, 10723311 | More than the design can carry | failed | **still fail** |

**A trickle.** The sensor's own node passed everything on, but late. Helpers never seemed to cure it, and the log never stopped where a trial had. Each overdue receipt halved the
window, so 200 readings a second went where the valley took 1,200. No single receipt convicts such a node, so the sensor no longer tries to: with a long backlog, three overdue
receipts at a narrow window make it move. Each further move takes twice as many, as the cause may be its own link.
In `a_long_backlog_leaves_a_node_that_holds_it_to_a_trickle`, 48 s became 12.

At first it also moved when the whole valley was full, and 30 such backlogs drained in 36 s, not 34. A receipt that other nodes put down to a slow log no longer counts, which leaves 35 s.
That took back a pass of 11053509, and so showed that it had passed by luck: it had another cause.

**Offers.** At 20% loss each way, a third of a run's offers wait for a repeat, and those used up the 256 that may be unanswered. The mean drain of 16,000 readings on such links, over 16 seeds:

| Change | Drain |
|---|--:|
| None | 21.7 s |
| 512 unanswered | 20.2 s |
| Offers run 2,048 ahead of the vertices, not 1,024 | 20.9 s |
| **Both** | 17.7 s |
| Each reply prompts more offers at once | 20.1 s |
| Repeats go twice | 20.7 s |
| All four, with 1,024 unanswered | 17.9 s |

**The two that still fail** need another design, and we left them and the swarm's limit as they are. In 11029221 one sensor signs 355,000 readings, eight days' worth, and 60 s would take
5,900 a second. A sensor keeps to one lane, and a full vertex in every round is 3,300 a second there. In 10723311, 38 MB must cross links of 10 Mbit/s at 20% loss. Four nodes use no relays, so that
is 143 MB from two lanes' authors, whose links carry 150 MB in that time. It drained at about a sixth of the rate needed, with its links full.

Seed 167477 is like the first of those. It signs 96,140 readings, and most of them drain through one lane at a time. On 10 Mbit/s a vertex has room for 150 to 230, since its author
leaves the rest of the link for the other three lanes. That is about 1,100 readings a second, and 25,000 are left after 60 s. Seed 800727 passed when we came to trace it, with a longest wait of 42 s.

A further 37,344 seeds at `44d39dd` found two more of the first kind, and nothing else. Both fail at `69403ed` too, and neither is mended. In 2025801 one lane drains 34,000 large readings, and misses by 4 s.
In 2029930 two sensors sign 276,000 readings in 12 s, which drain at about 1,400 a second, so that 23,000 were still waiting when the run ended after three minutes.
