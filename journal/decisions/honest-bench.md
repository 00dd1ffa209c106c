# Making the bench honest

Attacks from outside took the p99 to 13, 21 and 32 s, and our own drills had shown none of it. So before changing the protocol we
mended the bench, and measured the node of `d59622b` on it. Every figure here is from one run, with seed 1 unless it says otherwise.

## Where it was too kind

| Before | Now | Why so |
|---|---|---|
| Nothing capped what a node received | A downlink with a queue of 250 ms | The receiver keeps the queue, since only it sees all senders. Liars get half, as no protocol can serve a node whose link is jammed. |
| A stall ended at any one receipt, and read 1 s beside a p99 of 12 | It lasts while fewer are saved than a tenth of those that fall due | We compare counts. Asking whether the *same* readings were saved would make a steady wait of 3 s a stall of 3 s. |
| Strikes and liars found only the present authors | `next:N` also takes their successors, and two rounds' collectors | The schedule is public. Liars get only the authors' places, since collectors change every round. |
| No liar starved anyone | `starve`, and `worst` | `worst` is `starve` by liars that also drop their own gauges' readings. We chose it from the table below, and searched no other mixes. |
| A stolen key signed at most 100 readings a period | `greedy_sensors` | They do not use the client, which would back off. They stay at their own node, and rest while it is down. |
| Sending more than a link carries did not show | The report has what each queue dropped | In `hamlet` it is 60% of all that a node sends. |

The new measure counts a clean outage about a tenth longer than it was, since the span may begin with a little healthy time. One
test had a limit of 1,500 ms on the old measure, and later read 1,571 ms where no reading waited over 1,430. It now puts that limit on
the longest wait, which is never below the old figure. It passes narrowly: at `d59622b`, four seeds of its case gave 1.2, 1.4, 2.0 and 1.4 s.
It catches its planted bug as narrowly, at 1,517 ms, so it needs a better case.

## Why the simulator passed `mute-stretch`

Real nodes gave 21 s at 1,000, and the simulator under 1 s. **We first guessed at full machines.** On 50 simulated nodes, slow syncs, slow
cores and shared cores all stayed under 0.8 s, until so few cores were left that the valley collapsed before the cut began. At 1,000 nodes
on shared cores the waits were back at 0.7 s five seconds into the cut. Yet two runs of 20 real nodes had a p99 of 1.6 and 3.5 s, and the waits lasted as long as the cut.

A trace of one real gauge showed it leaving *healthy* nodes every second or two. Three things met:

1. A drill loses each line of an answer, and its end, apart. So 13% of requests to a node other than home ended without their receipt.
   **The simulator sent the end with the last line,** and lost both or neither.
2. The gauge took such an end for a failed node.
3. It drew the replacement from the neighbours of its *home*, which is the stretch that it had just fled. There it paid a whole timeout.
   Mute nodes cannot ask for repair and fall far behind, so those that it then asked for a second opinion called the log slow.

TCP never delivers an end without the line before it, so the drill is harsher here than a real network. We made the simulator as harsh,
and left the drill alone. Real answers do break off, and the third rule is wrong however a node fails.

| The gauge's policy; 1,000 gauges, a pace of 200 ms, 60 nodes | p99, s | Worst 10 s or stretch | p99 on links of 20 to 60 ms, seed 2 |
|---|--:|--:|--:|
| As it was | 4.34 | 10.8 | |
| An answer that breaks off is asked again | 1.75 | 3.6 | |
| A neighbour only on leaving home | 0.82 | 3.8 | |
| Both of those | 0.44 | 0.7 | |
| Never a neighbour | 0.76 | 1.0 | 1.54 |
| **Never a neighbour, and asked again** | | | 1.32 |

We chose the last, which deletes a rule. The longer path cost nothing that we could measure: a small `valley` gave 474 ms before, and 466 after.

| `mute-stretch`, p99 and worst in s | Before | After |
|---|--:|--:|
| 60 real nodes and 1,000 gauges | 8.5, 13.7 | 0.96, 1.7 |
| 1,000 simulated nodes, for 25 s | 15.8, 20.5 | 1.10, 1.3 |

A run of the cured gauge on 40 real nodes and 4,000 gauges, on six busy cores, fell ever further behind, and we stopped it at a p99 of 42 s.
It has not been run on 1,000 real nodes. Each gauge still pays one timeout to leave a mute node, which goes on taking readings.

## The node of `d59622b` on the attack table

Simulated with `--machines 24 --cores 8`, and with as many cores a node in the smaller valleys. **The runs of 1,000 nodes are cut to 25 s,** and
their events moved forward where they would have come late. That overweights the start of an attack, and cuts short a wait that keeps growing.
Real figures at 1,000 nodes are of whole runs, from [performance.md](../../docs/performance.md) or the outside attacks, and had no downlink.
Those marked * are our own, on a machine that was busy with other work. Times are in seconds, and the p99 is the worse of saved and seen.

| Row | Limit | Simulated p50 | p99 | Stall | Real p99 | Simulated over real |
|---|--:|--:|--:|--:|--:|--:|
| `valley` | 0.7 | 0.35 | 0.58 | 0.4 | 0.64 to 0.76 | 0.76 to 0.9 |
| `churn`, with at most 16% away | 1 | 0.34 | 0.82 | 0.7 | 1.33 to 1.43 | 0.6 |
| `sniper` | 1.5 | 5.2 | **17** | 2.4 | 32 | 0.5 |
| `foresight` | 1.5 | 21 | **28** | 28 | none | |
| `bare-quorum` | 1.5 | 0.40 | 1.26 | 1.1 | 1.30 to 2.03 | 0.6 to 1 |
| `late-authors` | 3 | 0.85 | **4.0** | 3.3 | 3.3 and 3.9 | 1 to 1.2 |
| `lurking-authors` | 3 | 1.25 | 2.8 | 2.5 | 6.2 | 0.45 |
| `starve` | 3 | 0.87 | **8.1** | 7.3 | 8, on 25 nodes | |
| `ambush`, lying from 5 s | 3 |  | **over 60** |  | none | |
| `siege` | 3 | 13 | **25** | 7.2 | none | |
| `storm`, only 10 s of its surge | 3 | 4.6 | **11.9** | 1.1 | 22 to 27 on older nodes, with all 20 s | |
| `mute-stretch` | 1.5 | 0.45 | **15.8** | 0.4 | 21 | 0.75 |
| `thin-links` | 3 | 0.89 | 1.55 | 0.7 | 1.36 to 1.69; 3.0* | 0.9 to 1.1; 0.5 |
| `stolen-keys`, cut to 30 s | 3 | 2.6 | **7.0** | 2.0 | 8.3* | 0.85 |
| `hamlet` | 3 | 9.9 | **36** | 13 | 32* | 1.1 |
| `slow-disks` | 3 | 0.17 | **31** | 0.4 | 23* | 1.3 |

- **The simulator still flatters `churn`, `bare-quorum` and `lurking-authors`,** which pass here and miss on real machines, in some runs or all. It
  also charges a node 35 to 55% less processor time than a real one takes, and 80% less in `hamlet`. Do not trust a simulated p99 that is over half of its limit.
- We stopped `ambush` 54 s after its load had ended, with a quarter of the readings still unsaved.
- In `foresight` nothing at all is saved while the strikes last.
- `starve` is uneven at 1,000 nodes: the p99 stayed under 1.4 s for 20 s, and then the log stood still. At 100 nodes it gave 16 s from the start.
- `hamlet` gave 4 s in the simulator before these changes, and now agrees with real nodes. We did not find out which change did that.
- In `stolen-keys` the killed nodes took over 120 s to catch up, simulated and real. The real drill ran out of time to settle, which it reports under `durable`.

## The simulator's speed

At 1,000 nodes on six threads, a third of the samples were in the C library's allocator. On 400 nodes it took 31.7 processor seconds, 28.7 with
huge pages and larger caches, and 25.1 with `mimalloc`. A real node [cannot use that](cpu.md), and choosing between two allocators at run time would put
more unsafe code in every node. So [it is preloaded](../../docs/testing.md#the-simulator). What is left is the nodes' own work, with hashing first at a sixth.

## A false alarm on a full machine

With 400 nodes on 32 cores, a drill once reported that two restarted nodes had answered before catching up. That would be a wrong answer, so we overloaded five machines
until it happened seven more times, and printed when each poll had been made. Four of the short answers had been asked for before the kill, and the drill had got to them 17 to 18 s
later, after the restart. The other three were of nodes that it also follows by a stream, for which we printed nothing. We take them to be the same.

Our first two remedies went by the time of the request, and another model found both weaker than the check that they replaced.

| Remedy | What was wrong with it |
|---|---|
| Date an answer before the restart if it was asked for before it | A stream that opens late reaches the new process, so its pages were dated too early, which flatters `seen_ms` |
| Ignore such an answer, but for its seal | The new process's short answer to a request that races the restart was excused. Such a stream was ignored for its whole life. Missing samples put off the moment at which a node counts as level, which hides waits |
| **Let each answer name its process** | Kept |

A time can only suggest which process answered. Now every node of a drill puts its start count in a header of each answer, and an answer without one fails the drill.
An answer of the running process is judged as before. An answer of an earlier process is dated just before the restart that followed it, the latest moment at which it can
have been given, and is put in its place among the samples. That is stricter than the first check in one way: a late answer of the old process used to pass for the new one's
first answer, and could hide a short one behind it.
