# Resting on a dry day

## The problem

Real gauges report every few minutes, and most days are dry. But rounds began at the pace whether or not anything waited, and a round costs
the same pairings, votes and syncs when it is empty. In `idle.toml`, 100 nodes log a reading every 6 s. A real node spent 64 ms of processor time a second on that,
and a simulated one sent 126 kB/s. The aim was 3 ms, 3 kB sent and 5 kB written.

Three things leaned on the endless rounds. Followers take new seals as proof that they are not cut off. A node that restarts needs rounds to pass its fence.
And a dead author is dismissed only if nearly a quorum run their timers at once.

## The choice

[A round begins only for a reason](../../docs/protocol.md#when-there-is-nothing-to-order), and every node can check the reasons that are answered quickly.

| Option | Verdict |
|---|---|
| A slower pace while the log is empty | Not built. 3 kB/s pays for a round every 5 s, and a reading must be saved in 1 s |
| Authors write only when they have entries | Not built. If the author is dead or lying, only the reading's own node knows that anything is late, and it cannot dismiss anyone alone |
| Any node may wake the valley | Not built. One liar could keep it as busy as before |
| **A call shows an entry that the log could take, and spreads to all** | Chosen. Every node keeps the entry, so any correct author carries it, and it is then good for no more calls |
| Witnesses sign that the valley is quiet | Not built. It is cheaper than a round, but a witness that is cut off hears the same silence. Only a new seal shows that a quorum could save a reading now |
| **A challenge calls an empty round, 1.5 s after the last seal** | Chosen. The follower's rule is unchanged. Nobody can check this reason, so liars get these rounds too |

## Why it is safe

**Nothing in `safety/` changed.** A call changes only the moment at which a node enters a round. It still enters rounds in order, and r only once r − 3 is closed, which is
all that the fence of h + 3 rests on. The arguments for promises 1 to 3 assume nothing about time, so a rest is to them a slow network. An entry that comes
in a call is checked like any other before it is kept, and again by whoever echoes the vertex.

**A gate cannot be told that all is well by a quiet valley.** Its follower still needs new seals under fresh challenges, and a seal needs a quorum. Resting can only make seals rarer, and the view stale.

**Progress.** A reading's node calls round after round until a vertex carries it, and repeats the call of a slow round with each probe. If all calls are lost, every node begins a round after 20 s.
Timers are held only while a node knows of no waiting entry, and never past 1.5 s after the last seal. That is the most that liars can add to a dismissal by splitting the nodes over a call.

**Restarts.** A starting node calls the rounds up to its fence, so one with an empty disk counts as faulty for about 5 s, and not for a minute.

## What it costs now

`idle.toml`, for one node and one second. Real runs had 100 processes on five cores that were shared with other work, and each row is one run.

| | Nodes | CPU, ms | Sent, kB | Written, kB | p99, ms |
|---|--:|--:|--:|--:|--:|
| Real | 100 | 2.3 | 2.8 | 0.6 | 307 |
| Real, with a follower | 100 | 5.4 | 8.5 | 2.0 | 533 |
| Simulated, with endless rounds | 100 | 32.2 | 125.6 | 27.2 | 260 |
| Simulated | 100 | 0.6 | 2.7 | 0.6 | 171 |
| Simulated, with a third `restless` | 100 | 4.6 | 17.1 | 3.6 | 176 |
| Simulated | 1,000 | 0.8 | 4.1 | 0.6 | 324 |
| Simulated, with a third `restless` | 1,000 | 5.7 | 26.5 | 3.5 | 698 |

The simulator's CPU counts only signatures and datagrams. **The aim is met at 100 nodes while nobody watches. With a follower it is missed** by two or three times,
since there is then a round every 1.7 s. At 1,000 nodes the bytes are missed too.

After a quiet hour, a simulated reading on 100 nodes was saved in under 0.2 s, and the hour cost 0.8 kB/s. With a third of 1,000 nodes killed in the quiet and 20% loss, the slowest reading took 0.75 s.

## What it costs in a flood

A busy log needs no calls, so floods should be as they were. These are simulated p99s in milliseconds, before and after, at `4de065a` and with resting alone, without the mend for bursts below. The valleys of 40 nodes have 1,000 gauges and
liars in proportion, and most runs are cut to 45 s. Each pair has one seed unless it says otherwise.

| Scenario | Nodes | Before | After | Scenario | Nodes | Before | After |
|---|--:|--:|--:|---|--:|--:|--:|
| `valley`, 40 s | 1,000 | 503 | 508 | `lying-homes` | 40 | 636 | 567 |
| `survivors`, 40 s | 1,000 | 783 | 862 | `stalled-homes` | 40 | 1,171 | 1,195 |
| `survivors`, mean of six seeds | 200 | 697 | 707 | `starve` | 40 | 424 | 432 |
| `churn` | 40 | 540 | 542 | `padding` | 40 | 447 | 433 |
| `foresight` | 40 | 1,087 | 944 | `ambush` | 40 | 2,711 | 2,135 |
| `bare-quorum` | 40 | 531 | 508 | `mute-stretch` | 40 | 357 | 364 |
| `late-authors` | 40 | 1,410 | 1,320 | `thin-links` | 40 | 1,208 | 1,219 |
| `lurking-authors` | 40 | 1,313 | 1,329 | `stolen-keys` | 40 | 1,971 | 2,023 |
| `sniper` | 40 | 36,280 | 36,353 | `squall` | 40 | 3,944 | 3,893 |
| `siege` | 40 | 40,549 | 40,586 | `storm`, mean of four seeds | 40 | 283 | 342 |

The seeds of `survivors` at 200 nodes ranged from 643 to 789 before, and from 650 to 740 after. `sniper` and `siege` stall so small a valley either way, and show nothing.

## What went wrong on the way

**A burst from rest was a round late.** `storm` was slower in every seed, and it begins with all gauges reporting at once. We guessed that the first round left before the offers had come,
and made it wait for one retry. That gained nothing, and cost a lone reading 45 ms. The split of the waits then showed that the *second* round began after 121 ms, not 70: nothing had called it, until
an entry was overdue. Now a vertex with several new entries calls the next round. Two seeds of `storm` then took 304 and 309 ms, where they had taken 345 and 348, and 286 and 274 before any resting.

| 1,000 readings at once on 40 nodes, p99 of three seeds | ms |
|---|--:|
| With endless rounds | 254 to 312 |
| After 30 s of rest | 384 to 411 |
| The same, if the first round waits for offers | 371 to 381 |
| The same, if a vertex calls the next round | 321 to 394 |
| That, after 300 s of rest | 268 to 314 |

The rest of the gap is probably the sending rate, which is learned from rounds. Its median was 370 kB/s after 30 s of rest and 720 after 300 s, against 1,450 with endless rounds.

**A rest could lift a fence.** A node that trusts its journal lifts its fence after 2 s without a seal, and a rest with one slow round is that long. Once a seal has passed its height, only the wait for a round now counts.

**Our first restless liar denounced itself.** It rewrote its vertex, and its own engine showed the original's header. So it lost its lane at once, and attacked no more. It now hides that header.

**Two small savings were tried without, and kept.** Votes go twice on lossy links, and a quiet valley that can spare a fifth of them now sends one: 2.4 kB/s in place of 2.9.
And a checkpoint writes up to 511 entries again, so a quiet valley takes one a minute. That looks needless in the two minutes of `idle.toml`, but over 50 minutes it is 1.3 kB/s in place of 7.9.

## What is left

- **Followers have less margin.** Seals come 1.7 s apart, and a gap of 3 to 4 s makes a view stale. On 100 real nodes, a follower said so for under 0.1 s on both occasions when 30 or more were killed at once. It did not when only the authors
  were killed. It said so 2.8 s after the valley was cut in half, and was fresh 2.9 s after the cut healed.
- **A node that nobody watches learns late that it is cut off:** after 25 s, or 5 s after it is handed a reading. Until then `/readyz` is 200.
- **Terms are counted in rounds,** so a quiet valley keeps its authors for hours or days, unless they fail.
- The `worst` liar knows nothing of calls, and `restless` nothing of playing for time. No liar yet does both.
- **A restarted node is fenced for longer.** The three rounds of its fence are called without an entry, and so begin slowly. If other nodes fail meanwhile and the quorum needs it, the valley waits 2 s for the fence to lift.
  In 300 random simulated scenarios with 2 to 30 gauges and repeated failures, runs with a stall over 1.5 s went from 10 to 25, and the geometric mean of the p99 from 706 to 767 ms. None missed 3 s. We inferred this cause from the
  report's split of the waits, and did not trace it.
