# Smaller valleys that missed the 3 s

## The problem

An independent test of `48088cfe` found three workloads that `8bd0aed1` had passed and that missed the 3 s, and two more runs had seemed slower since the throttle was changed. We had only their descriptions, so we wrote scenarios of our own, and [traced](tracing-real-nodes.md) them.
All figures are simulated unless they say otherwise, and are from before this round's changes of the protocol.

**We looked for the causes in the protocol, and most were in the gauges.** The slowest readings spent most of their wait before any node that could carry them had them.

## Five nodes on modems

[`modems-in-turn`](../../scenarios/modems-in-turn.toml) has 150 gauges and 10% loss. A harsher form has 100 gauges, a surge of four times, 20 to 60 ms and 20% loss.

| Seeds over 3 s; median p99; worst | `modems-in-turn` | The harsher form |
|---|--:|--:|
| `8bd0aed1` | 8 of 16; 2.8 s; 7.3 s | 15 of 15; 4.4 s; 6.7 s |
| `48088cfe` | 3 of 16; 2.2 s; 4.9 s | 10 of 15; 3.9 s; 6.2 s |
| With the first two rules below | 1 of 16; 2.0 s; 4.5 s | 5 of 15; 2.5 s; 5.6 s |

So these show no regression since `8bd0aed1`. In every seed, some gauges of the node that is cut off wait for the whole cut. A reading usually takes 0.7 s here, which is never quick enough to refill the budget of copies.
So harmless copies use it up, overdraft and all, and the next one is affordable only after 8 s.

## Links that turn long as a surge begins

Three forms on 59 nodes missed in all four seeds each, with median p99s of 5.0, 7.1 and 12.5 s. [`long-surge`](../../scenarios/known-issues/long-surge.toml) shows the same on 22. The traces have four causes:

1. **A liar names a share of one.** It passes each reading on, and a round takes 1.3 s, so a gauge that reports twice a second falls ever further behind. Helpers hold its copies, since each is young, and so cast no vote against the liar.
2. **After a stall, gauges leave a correct home** for a liar that claims a lag of nothing. Home then hands over the receipt, and is avoided for minutes as a censor.
3. **The throttle comes on with no shared link,** in one or two seeds of four on 22 nodes. One round a second then cannot drain the backlog, and the p99 was 18 s. That seed took 11 s with no throttle.
4. **Hot gauges are held to a share of 3 to 6** while any lane is full.

## What was tried

**The two bold rules are not in the program.** [The patch](smaller-valleys.patch) has them with their tests. They were [taken out with the cures for liars](bare-quorum-among-liars.md#why-they-were-taken-out), since the simulated tests had never run with them alone.

The last column is a lighter form, with 16 nodes and 300 gauges, in eight seeds. Its second figure is the mean p99 of the seconds after the first trouble has passed.

| Rule | Outcome | Seeds over 3 s; later p99 |
|---|---|--:|
| None | | 5; 3.2 s |
| **A gauge that has waited 1.8 s for room moves to a helper that has it** | Behind a scripted node with a share of one, the longest wait of 20 seeds fell from 12.9 to 4.0 s | 3; 2.8 s |
| **A reading that a trusted node gets saved in time earns a copy back** | See the table above | |
| The same for any node | 0 and 1 of 8 seeds of the five nodes missed, which is better. But a hot gauge then never comes to trust a new node: it had done so only when its budget ran out | 3; 2.3 s |
| A copy's age includes its wait for room, beside the first rule | No gain, and helpers would check more copies in an overload | 3; 2.8 s |
| A helper whose own copy was not saved in its lag has no vote | No gain alone | 5; 3.1 s |
| Those last four together, with any node earning | | 1; 2.2 s |
| A gauge that is away asks home first | No gain, and a censor keeps its gauges in a slow log | 5; 3.1 s |
| Never leave home | The p99 of `long-surge` doubled, since some homes lie | |
| No shares at all, or what others leave of theirs goes to hot gauges | No gain in four seeds of `long-surge` | |

## The other three

- **A bare quorum of 220 nodes** took 0.8 and 0.9 s in two seeds, as its absent nodes returned. So the simulator does not show that miss, and we did not run it on real nodes.
- **`far-ouster` behind a satellite** differs from `48088cfe` by more than 30 ms in one seed of 32. There seven correct authors are dismissed in the first 8 s, since a patience of 0.3 s is half the far node's round trip. That stall outlasts what the quorum's paths excuse, so all nodes are throttled for 8 s, which adds the 2 s.
- **An emptied node behind a thin link is no slower.** The report had compared a debug build with a release. Three real runs of each, side by side and both optimised, were healthy within 35, 35 and 52 s, against 34, 50 and 54 s for `48088cfe`. Eight simulated seeds had medians of 10.4 and 10.1 s.

## What is left

Some reading of the five nodes still waits over 5 s in nearly every seed, since gauges that do not trust their node earn nothing. The last three causes of the long surge are not mended, and it has no test.
