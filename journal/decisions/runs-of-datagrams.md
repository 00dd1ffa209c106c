# Long links were slower than in 0.1.0

## The problem

The audit's plans `jitter` and `far` have no liar and no full link. Release 0.1.0 kept 3 s in them, and `840d67d3` did not. Four nodes whose links all took 300 ms had a p99 of 14 s, and a far node that fell behind never caught up.
The simulator showed none of that.

## Wrong guesses

| Guess | What ruled it out |
|---|---|
| Delay is taken for a queue | It is, but for 1.1 s only. The traced waits went on growing long after the rate was back. |
| Vertices are sized too small on long paths | Most had room for 100 kB, and held 10 to 70 kB. |
| The audit's gauges hand each reading to every node, and overload the door | We gave the simulator such gauges, in `9af340da`. The p99 stayed at 2.3 s. |
| The machine is crowded | 0.1.0 took 2.2 to 3.1 s on the same cores, and used more processor time. |

## The cause

A trace of real nodes showed them asking for the same 17 shards again and again, on a link that was set to lose nothing. Small vertices arrived, and large ones did not.

The node had begun to send 16 to 32 datagrams for one peer as one packet, for the kernel to cut up (GSO). A virtual link passes that packet on whole. The audit delays frames by copying them, and copies 2,000 bytes, so it lost every such run:
pushes, repairs and fetches alike. Long paths have long rounds, and so large vertices at an ordinary load.

| Four real nodes, 760 readings a second, every link at 300 ms | p99 |
|---|--:|
| 0.1.0 | 2.2 and 3.1 s |
| `840d67d3` | 14.2 s |
| The same program, with the link told to cut runs up | 2.5 s |
| **No offload, on the unchanged audit** | 2.6 s |

So the worst of it came from the audit's wire, and one option on its links would have made the plans pass. We removed the offload instead. A host's firewall, policer or queue also judges such a run as one packet,
and parity is sized for losses that are apart. The offload took a datagram from 3.0 to 0.6 µs on loopback. By arithmetic that is about 4% of one core at 200,000 readings a second, and nothing in a large valley, where each datagram has another receiver.
`the_host_sees_each_datagram_of_a_run_apart` guards it.

| The audit's p99 in seconds, one run each on a crowded machine | Before | Now | 0.1.0 |
|---|--:|--:|--:|
| Four nodes, 150 ms of jitter and 10% lost | 2 to 18 | 0.4 to 0.5 | 0.5 to 1.0 |
| The same with an author killed | 5 to 11 | 0.9 | 0.8 |
| Seven nodes with that jitter | | 0.6 | 0.6 to 1.3 |
| The same with two authors killed | | 1.6 | 1.3 |
| Seven nodes, every link at 300 ms | | 3.0, and 3.7 with `038bd57f` | 3.2 |
| `far`, in its worst stage | a node never caught up | 2.9 | under 3 |

The last row was measured at `70490058`. The others had the shorter wait of the next section, and the rows of four nodes also had `038bd57f`. At `70490058`, four nodes took 0.5 to 0.8 s with one stage at 2.4, and 1.1 s with the kill.

## A far node holds up every election

Comparing more scenarios with 0.1.0 showed a second, smaller loss. A far node had come to [wait its own round trip for a better ticket](dismissals-at-full-size.md), since it has a certificate first if its echo completes it.
But after a dismissal its peers' echoes come last, so it begins the round after them, and their tickets are already there. `f3647198` counts the wait from its own echo in the round that the term builds on.

| Simulated: median and worst p99 in seconds | 0.1.0 | **The whole wait** | Counted from its echo |
|---|--:|--:|--:|
| `satellite-one`, 12 seeds | 2.0; 2.5 | 2.6; 2.8 | 2.2; 3.3 |
| `satellite-one`, 48 further seeds | 2.2; 2.7 | 2.6; 3.3 | 2.1; 2.3 |
| `far-ouster`, which the wait is for, 12 seeds | 1.8; 5.0 | 1.1; 1.9 | 1.1; 1.8 |

Both later columns were measured with `038bd57f`.

**We did not keep it.** It fails `far_nodes_do_not_help_liars_to_dismiss_correct_authors`: six seeds of twelve had more than one dismissal, where three may. We did not trace that.
Our guess is that the long wait also puts off a far node's timeouts for a new author, which would need a rule of their own.

## Half of a cure for full links

[A surge on full links](overload.md) had led to two rules for the congestion controller. One takes no proof of a rate that spans under 30 ms. The other takes none from before the last queue. `038bd57f` has both.

| | Neither | **The first** | The second | Both |
|---|--:|--:|--:|--:|
| Readings a second while a surge drains, on 3 Mbit/s: four real nodes, three runs | 1,290 to 1,980 | 2,190 to 2,290 | | 2,080 to 2,190 |
| The same in a lasting surge of 30,000 a second | 1,180 to 1,830 | 2,340 to 2,540 | | |
| `satellite-three`, simulated: seeds over 3 s | 4 of 8 | 4 of 8 | 8 of 8 | 12 of 12 |

Here delay really is taken for a queue. When a near node dies, the far ones are most of a survey, and the near nodes cut their rates: in one trace from 3,850 to 74 kB/s, just as the new author wrote.
Without the second rule, the next reply raises the rate again. Both rules together also failed `a_false_clock_delays_no_reading_on_full_links`. We kept only the first.

We had first blamed that one. It does cost something where nodes 1 ms apart come to need a satellite, since they have proved a lower rate: at 2,000 readings a second, three simulated seeds took 2.9 s with it and 2.2 s without, beside the second rule. 0.1.0 took 1.9 s.

## What is left

- A path that turns long still cuts the rate for about a second, as in 0.1.0.
- `all-far` took 4.9 s at the median of eight seeds, against 4.3 s in 0.1.0. Both miss in every seed, and we did not trace the difference.
- `84ceb8bb` deletes two estimates of the round trip. It was not tested with these changes, and is not merged.
