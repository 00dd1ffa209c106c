# Floods: a budget that helpers settle, and three false verdicts

## The problem

On 1,000 real nodes with a fifth of a core each, `moving-flood` had a p99 of 7.9 and 8.6 s, against 5.4 for 0.1.0 on the same machines. The suspect was [the gauges' budget of copies](the-door.md#what-failed):
48 fed the flood, and 11 starved gauges behind liars. Links of 10 Mbit/s carried 6,000 readings a second, where their bytes allow over 8,000.

We counted every request, offer and timeout vote by its cause, and printed each vertex. The counters and switches are in `74cfe5b2` and its parents. These three simulated valleys were used:

| Valley | What happens |
|---|---|
| *Flood* | 100 nodes on 25 shared cores get 22 s of the moving flood, while a fifth fail. The trial build also charges them for HTTP |
| *Betrayal* | 7 of 22 nodes turn `worst` as half of all nodes pause for 5 s |
| *Thin* | [`thin-surge`](../../scenarios/thin-surge.toml): 16 nodes on 10 Mbit/s and 10% loss get 8,000 readings a second for 14 s |

## The budget

A gauge cannot tell a slow valley from a lying home, but a correct helper can, and already showed it: it holds a copy in the one case, and takes it in the other.
So a copy now counts only if it is held, or if the receipt shows that it was needless, and the budget is 7. [The manual](../../docs/retries.md) has the rule.

| Betrayal, four seeds | p99, s | Longest wait, s | Requests to helpers for each reading |
|---|--:|--:|--:|
| A budget of 11 | 3.8 to 5.9 | 13 to 17 | 2.6 to 2.8 |
| A budget of 48 | 1.4 to 2.6 | 3.9 to 6.6 | 3.8 to 4.0 |
| 7, and a copy that is taken does not count | 1.5 to 3.6 | 11 to 17 | 2.1 to 2.4 |
| **And a long wait no longer pays for earlier readings** | 1.3 to 2.2 | 3.2 to 9.5 | 2.1 to 2.3 |

So the longest waits are worse than with 48. In the third row a stall had used up the budget, and the next reading then met one liar every 3.4 s.

Two smaller changes came with it. A trusted node's first copy has one entry, and not ten. And a gauge with several readings in flight could never come to trust a new node, since each had been sent before the last helpers were dropped, so it hedged all of them early.
The three limits in the client's tests that were expected failures hold again.

**The budget was only a part of the flood.** In one seed on 23 cores, budgets of 48, 11 and 1 gave 5.8, 5.5 and 4.0 s, and two forms of the new rule 4.9 and 5.5. It sends about as many copies there as a budget of 11 did.

## Parity fed on lateness

The vertices' trace showed the measured yield falling from 0.83 to 0.5 as the processors filled, at a steady loss of 12%. So authors added parity just when nobody had time for it.
We had [tried counting late shards as arrived](spare-work.md#what-was-not-kept), which may let liars that relay late lower the parity. Now a node that is short of time lets no large vertex bring its yield under three quarters. What small vertices have shown of liars stays.

| Flood, mean of two seeds | Median, s | p99, s | kB/s |
|---|--:|--:|--:|
| The new budget | 1.15 | 4.3 | 871 |
| **And this rule** | 0.74 | 3.1 | 814 |
| A fixed floor of 0.75, which liars could exploit | 0.65 | 3.1 | 803 |
| That floor, and shares of 32 at least | 0.63 | 3.3 | 800 |
| Those, and vertices larger by two fifths | 0.69 | 3.3 | 810 |
| The floor, those shares, and 1.4 deviations of parity for 2 | 0.63 | 3.3 | 785 |

With the first two rows, `c60f9124` took 4.1 s on 1,000 real nodes, in one run. That commit also has cheaper pairings. Its late readings all came within ten seconds of one stall.

## Thin links were not short of bytes

**We guessed at the sizing of vertices, at shares and at parity, and none of them mattered much.** Nine variants of those left the p99 between 5.2 and 7.9 s. With the gauges' hedges turned off, the median fell to 0.9 s
and the links were two thirds full, but the p99 stayed. The counters then showed three false verdicts.

1. **Half of all choices of a lane avoided a correct author as a censor.** Vertices overtake each other, and a node judged the author on the later one while the earlier, which carried the entry, was still on its way. That happened in calm valleys too.
2. **Correct authors were dismissed together.** Near the limit one lane is full while another has room, and such a round counted wholly against all of them. Their successors then got the backlog at once.
3. **Nodes told gauges of a lag of 0.6 s while readings took over 1 s.** So gauges sent copies, helpers took them, and hundreds or thousands of gauges left correct homes.

A round that logs the least full size for every lane now counts as *busy*, which cures the last two. Censors gain nothing new, since with so many entries they could have claimed to be full.

| Thin, mean of three to six seeds | p99, s | Entries carried for each logged |
|---|--:|--:|
| The new budget alone | 5.4 | 1.14 |
| And authors judged on all their vertices, with more patience | 6.0 | 1.11 |
| And vertices that may take 95% of the estimated rate, not 80% | 3.2 | 1.10 |
| And the true lag in busy rounds | 3.8 | 1.09 |
| And busy rounds as an excuse | 2.1 | 1.05 |
| **The same with the whole rate, and patience only while all lanes are crowded** | 1.6 | 1.04 |
| That without the true lag | 2.6 | 1.08 |
| That without the true lag, and with 80% | 4.3 | 1.06 |

Seeds of one row differ by up to 2 s, so only the whole is a clear gain. The 80% had reserved room twice, since the cost of a byte ignores delta coding.

| Tried, and not kept | Result |
|---|---|
| A token bucket for a vertex's size, in place of the noisy estimate of the period | 7.1 s against 5.2 |
| Shares of 6 s of the log, not 2 | 3.9 s against 3.2 |
| Telling nodes their links' true rate | 6.1 s against 7.2. So the high estimate was not the main cause |
| Patience with a full lane in any busy valley (`01ea0d35`) | No better, and it lets a liar keep a queue in its lane, which a test forbids |

## The result

On 1,000 real nodes `moving-flood` had [a p99 of 2.8 s](../../benchmarks/reports/24300814-moving-flood.json), and a node sent 849 kB/s for 1,029. A second run took 2.7 s. That commit also has cheaper nodes and other rules for authors, and ran on other machines than the 7.9 s.
`thin-surge` took 2.0 s at most in four new simulated seeds. It was not run on real nodes, and nor were the curves of overload. **`storm` took 6.2 s,** and 11.4 s to be seen, which we have not traced.

The change dealt the seeds anew, and `far-ouster` then missed in its test. It missed one seed in 60 with and without the change. The cause was in the election, and was mended there.
`flapping` missed in 13 seeds of 61, against 9 of 62 before, with the same median. At that rate its test of five seeds fails in about one deal of 20, and did in one that also had other rules for authors.

## What is left

- A calm node still sends about 380 kB/s, against an aim of 280. The entries are 152 kB/s. At a yield of 0.79, with headers and relays and no margin at all, that makes about 220, and votes take 57.
  So 280 needs fewer votes, and repair in place of nearly all spare parity, at a round trip's cost. Neither was built.
- Shards of half the size, sent in pairs, would fill bare datagrams. We priced that at 15% of the shards' datagrams and no bytes, and did not build it.
- After a plain death, waiting entries are offered to all living authors. On 1,000 real nodes that put the same 61 kB in three lanes. No limit on it was measured here.
- The firmware keeps its own hedges, since CoAP's answers name no share.
