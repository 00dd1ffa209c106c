# What rounds wait for under lying authors

**The changes below are not in the program.** [The patch](bare-quorum-among-liars.patch) has them with their tests, and `d961253d` ran with them. [The last section](#why-they-were-taken-out) says why.

## The problem

`ambush` took 17.8 s at p99 on 1,000 real nodes with a third of a core each, and two thirds of a round passed after its own slots had closed. We had a twelfth of the nodes print each vertex, ticket, vote and certificate,
and every node each echo, and grouped the lines by event. That ran on 136 real nodes, on 1,000 simulated ones, and twice on 1,000 real ones.

**The unchanged program has no one figure.** Three runs of one seed took 17.8, 55.6 and 3.3 s. In the last, the liars lost all five lanes in their first second. So single runs below rank nothing, and we count what went wrong in each.

## What the traces showed

The liars cast no votes, so a certificate needs each of the 667 correct nodes. A round that goes well then takes 0.6 to 0.9 s. All the rest follows from two facts: one different echo sinks a slot, and the liars add 333 votes to any timeout of a correct author, so that 251 correct nodes can dismiss it.

| Seen | Cause |
|---|---|
| Correct authors were dismissed four at a time: 19 in one run | A round has one certificate. When it was late, every lane timed out at the same moment, since one slow vote had made the wait for new authors as long as that for old ones |
| An election split, and held the log for 2 s | Nodes echoed a lane as soon as they had its vertex, though they could sign nothing until the last lane came. The best ticket reached some of them 40 ms later. They waited 54 ms for it, while the slowest node was 175 ms behind |
| A liar's dismissal stopped the log for 1.5 to 1.9 s, three times in two runs | 649 nodes had echoed the vertex, and 18 that lacked a shard or two echoed nil. Then came nil readies (0.41 s), an election and the anchor's echoes (0.45), its readies (0.15) and the seal (0.25) |
| Such a slot stayed open 0.9 s longer | A node that had seen nothing of the vertex took its author for dead. Among 1,000 nodes a liar is seldom heard directly |
| The last echo came 0.3 to 0.4 s after the median | A third of all relays, and of the peers that were asked for shards, were liars. Their timeout votes even made the quorum seem to have nodes to spare, so that votes took fewer ways just after a dismissal |
| A certificate came 70 ms after the last echo, but 0.2 to 1.4 s in one round of fifteen | Most of those were the rounds in which all liars probe at once, and draw 670 kB of certificates from each node, ahead of its votes. The slowest was not. We reckon that one round in four has a group with three working aggregators or fewer |
| Four fifths of the slowest readings' wait passed before a correct node took them up | Helpers had the copy after 0.3 to 1.1 s, and held it until 3.2 s. The censors claimed to be full, and nodes believed that until the first plea |
| The log stopped for 31 s, in the run of 55.6 s | After one stall of 3 s, the liars' late replies passed for a shared queue. Three quarters of the nodes throttled themselves, and the round trip that timers follow rose from 35 to 220 ms. We read this from the run's table and the code. On 136 simulated nodes such a stall throttled only 3% |

**Wrong guesses.** We took the wait for anchors to be the ordering's own cost, but nearly every passed slot could have been certified or empty. We expected liars to stretch the timers, but a living author had only 340 to 530 ms until the throttle set in.
And we expected to need a rule against liars that keep their lanes. Three quarters of the nodes vote against those in vain for the whole run, but such rounds take 0.9 s, and each dismissal is a risk.

## The least time

With a lying author in any lane, a round takes the liar's 0.3 s, 0.1 for repair, 0.2 for the slowest node and the certificate, and 0.15 for the seal. A reading also waits half a round, and two rounds more in a liar's lane. That makes 0.9 to 1.4 s.
A dismissal adds 0.3 s if the slot ends certified or empty. A liar that times its vertex well can always have it passed, which adds 1.3 s. A gauge whose own node turns waits 0.7 s before it asks another, or 1.5 s if that one lies too, and a third of the gauges are such.
So the ordering allows about **2.2 to 2.9 s** at p99, if the liars' first move costs no stall. Censors in every lane are found out after 2.4 s and replaced after 1 s more, so their first victims wait over 4 s. They are about half a percent of a run of 45 s.

## The changes

| Change | Its bound |
|---|---|
| A round's echoes are cast together | None is needed: no vote leaves later than before |
| A new author is echoed only after the time that the last quorums took to vote | Three retries. The author's own echo already waited that long |
| Old authors are blamed for a missing certificate only once there has been time to dismiss a new one | One more wait for a vertex and a vote |
| A dismissed author's vertex is echoed if it is arriving, and whoever has echoed it waits for the rest | Three retries, once in a term |
| Whoever has echoed it gossips its header, and a node that has echoed nil then gives the slot up | One message for each neighbour and slot |
| Voters alone carry while the quorum is bare, with or without sites, and timeout votes do not count | Liars that vote are relays as before |
| A burst of probes draws one certificate each | A node that is behind catches up more slowly while liars probe |
| Vertices of which the log takes under half do not pass for a full log | It only ends the rationing of gauges and the holding of copies, and dismisses nobody |

The ordering rule, the wire and all that is stored are as they were. The model check's random walks caught a bug in the first rule: a choice was still cast after the checker had voted in that slot.

## The figures

Times are the p99 in seconds. These runs of `ambush` are of 1,000 real nodes, on one set of 40 machines whose hosts withheld 3 to 10% of their time.

| | By seed | Correct authors dismissed |
|---|--:|--:|
| Unchanged | 25.8, 110, 11.6 | 13, 14, 6 |
| With the other changes of that day, which end the false throttle | 6.6, 8.4, 7.2, 15.8 | 1, 12, 6, 7 |
| And with these | 7.4, 5.9, 7.0, 6.6 | 4, 1, 1, 4 |

**The aim of 3 s is missed, and most of the gain is that of the throttle's cure.** In the three runs of the last row that we read, the rounds in which the liars turn took 4.3 to 5.1 s, and the slowest readings waited 5 to 5.6 s until a correct node took them up.
From ten seconds later, rounds took 0.5 to 2.2 s.

These are simulated, with and without these changes, on a quiet machine. `worst` also voted for every other seal in the second column, as described below.

| | Without | With |
|---|--:|--:|
| `ambush` on 136 nodes with stalls, twelve seeds: the median and the worst | 2.62, 3.4 | 2.22, 2.6 |
| A node's kB/s there | 520 to 653 | 560 to 817 |
| The same valley with no liars, six seeds | 0.37 to 0.40 | 0.37 to 0.41 |
| `lying-sites`, six seeds | 0.60 to 0.65 | 0.59 to 0.66 |
| `captives`, six seeds. The second figure is with the old `worst` | 1.4 to 1.6 | 1.1 to 1.6 |
| 26 rows of `benchmarks/authors.py`, in three pairs of seeds | 2.22, 2.24, 2.39; 39 of 156 miss | 2.17, 2.16, 2.34; 32 miss |

The sniper's and the siege's rows, `rip` and `small-lurk` changed by less than their seeds differ. The rest are earlier drafts, on an overloaded machine.

| | Before | After | |
|---|--:|--:|---|
| 136 simulated nodes with stalls, 14 s, four seeds | 5.5, 2.9, 2.4, 2.6 | 2.2, 2.2, 3.1, 2.2 | Correct authors dismissed: 7 and none. Slots passed: 8 and 2 |
| 136 real nodes, three of which are paused at any time, 20 s | 5.7, 3.6 | 3.4, 4.1, 3.9 | Drafts, on different seeds. The longest stall: 3.3 and 1.8 s, against 1.8, 1.4 and 1.5 |
| 34 simulated nodes on longer paths, 16 s, three seeds | 5.2, 4.4, 4.3 | 4.0, 3.2, 3.3 | A draft |
| The 22 small rows of `benchmarks/authors.py`, four seeds | 2.26; 20 of 88 miss | 2.21; 15 miss | A draft. `small-foresight` 4.4 to 3.3, `small-siege` 3.1 to 2.7, `small-sniper` the same |
| 1,000 real nodes | 17.8, 55.6, 3.3 | 4.1, 13.2, 18.4 | Drafts, which showed no gain. The last two runs fell into the false throttle, on hosts that withheld 11 to 14% of their time |

In that draft `rip` rose from 4.0 to 4.4 s, and `small-lurk` from 2.2 to 2.6. It waited longer for dismissed authors' vertices, in any valley.
**A node sends up to 40% more under `worst`,** since the shards that liars dropped are now pushed, while the liars' own vertices still hold the estimate of the yield down.

| Alone | Without | With |
|---|--:|--:|
| Voters carry, on 301 simulated nodes: the yield; from the median echo to the certificate in ms | 0.47, 0.36; 208, 173 | 0.62, 0.70; 140, 167 |
| Repeats do not pass for a full log, on the 34 nodes | 4.4, 4.7, 3.3 | 4.0, 3.2, 3.3 |
| Arriving vertices are echoed, on the 136 simulated nodes: slots passed; the worst seed | 4; 3.2 | 2; 3.1 |

The other five changes were measured only together. Each has a test of the behaviour that its trace showed, but for the wait of a bare quorum's nodes that have echoed a dismissed author.

## The liars' answer

Once only voters carry, it pays to vote for every other seal, which costs the liars little. [This patch](bare-quorum-among-liars-voting-liars.patch) teaches `worst` that. So above 128 nodes, two certificates with nearly the same signers show who the voters are, whoever signed in between.

| 136 real nodes, one run each | Median, ms | p99, ms | A round, ms |
|---|--:|--:|--:|
| Liars that cast no such votes | 762 | 2,335 | 543 |
| Liars that do | 997 | 2,582 | 674 |
| And the rule of two certificates | 808 | 2,267 | 551 |

The patch is not applied. Against that rule, three runs of 1,000 real nodes took 7.9, 3.6 and 6.5 s, which is no worse than without it.
**With sites it is the stronger attack, and that is open:** simulated `captives` took 2.3 to 5.2 s in six seeds, against 1.1 to 1.6. By reading, sites took such liars for carriers before these changes too, but we did not run that.

That rule is not for smaller valleys or for sites, where the nearest nodes often sign alike. **A liar that is a root aggregator could still defeat it,** by making each certificate itself with other liars' votes in it. Routes would then be as they were before. No liar of ours plays that.

## What failed

| Trial | Result |
|---|---|
| Helpers hold a copy for one lag, and not one and a half | 4.4, 3.1, 3.0, 3.0 s against 4.0, 3.2, 3.3, 3.0. That is too little for a change of the clients' rules |
| One budget for all short replies, at three eighths of the link | Among 1,000 real nodes the bursts were as large as before, since nodes believed their links to be nearly twice as quick as they were |
| Old authors get twice the new ones' wait for a certificate | One slow vote then made a stall of 5 s in `two_full_vertices_for_each_slot_leave_a_node_room_to_spare`. The extra time is now a fixed step |
| A dismissed author's vertex is waited for while shards keep coming, up to five retries | `rip` and `small-lurk`, as above |
| Seals are timed from when all earlier rounds had closed | It was in the first drafts, and was dropped unmeasured, since the timers were not stretched |

## What is left

- **The first seconds.** Among 1,000 nodes the first rounds after the liars turn mostly take 4 to 7 s, and that now decides the p99. Meanwhile nodes send little but sums and votes. We did not trace it further, and suspect this: nodes learn who votes only from certificates, so those rounds still take the fewest ways, and repeat their votes ever more slowly. **Try this first:** a node whose vote has failed twice takes the quorum for bare.
- **Censors are found by rounds that have been logged,** which takes a lag longer than looking at their vertices would.
- **A vertex that is released just as its author is dismissed** still splits the slot.
- **`sniper` gains nothing,** since its authors are frozen before they write.
- **The rarest misses may have grown.** Two expected failures broke their ceilings once the seeds were dealt anew, so we ran both programs on many. They miss as often as before, but the worst seeds are slower, and we did not trace those.
  We suspect the longer wait for a certificate. A cap of 3 s on it left the two slow seeds of the first test exactly as they were, and was not kept.

| Without and with these changes | Seeds | Median, s | Misses | The four worst, s |
|---|--:|--:|--:|--:|
| `thaw` on round trips of 240 ms | 283; 281 | 2.6; 2.6 | 31; 24 | 8.2 to 9.6; 10.4 to 12.0 |
| `tardy-starve` with 600 gauges and 20% loss | 117; 108 | 2.8; 2.8 | 37; 33 | 4.8 to 6.6; 7.9 to 10.8 |

## Why they were taken out

Among 1,000 real nodes they took the mean p99 of `ambush` from 9.5 to 6.7 s. But together with [the gauges' new retries](smaller-valleys.md) they turned five simulated tests red, and at least one for a real cause.

| Seven nodes on long paths | Before all cures | With them |
|---|--:|--:|
| `thaw` on round trips of 240 ms, about 150 seeds: the longest time to resume | 8.2 s | 12.0 s, and 15.4 s in its test, whose ceiling is 13 |
| `pause-then-death`, 620 seeds: misses, and the mean p99 | 8; 2.50 s | 16; 2.50 s |

In the first 100 seeds of `thaw`, the longest was 9.6 s without these changes, and 12.0 s with them and the old retries. We guessed that the old authors' longer wait for a certificate did it, but a cap of 3 s on that wait left every long miss just as it was. So the cause is not traced.
The other three were expected failures. Two no longer missed in their seeds, and the third is the second row of the table above.

The gossip of a dismissed author's header also bypasses [the sites' budget](a-budget-for-each-site.md). It took up to 59 Mbit/s across the middle of `full-backhauls`.
Each further change deals the simulator's seeds anew, and a run of those tests takes ten minutes of an idle machine. There was time for one, so we went back to the mix whose tests had run. The patch is worth another try, one rule at a time, with `thaw` as its first check.
