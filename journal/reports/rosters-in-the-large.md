# Rosters in the large

## The problem

[Epochs](../decisions/epochs.md) had been tried on at most 16 real nodes. No drill changed a valley's size, none that changed the roster could span machines, no liar outlived its seat, and the model check stopped at the closing.

## Drills that grow and shrink

A drill used one number for a node's place, its id and its process. Two ways out were weighed.

| Option | For | Against |
|---|---|---|
| Keep the roster a prefix of the valley | Ids stay places, so almost nothing changes | Ids never shift, and that is the case which the nodes' code is most likely to get wrong |
| **Tell sites from ids** | Any node can leave, and liars and faults stay where they are | Clients, liars and readers each need a translation |

The second was built. A node's site follows from its `km`, so no process needs more than its roster to know it.

On many machines, each plans every change and starts its own newcomers, and the first applies it. A full `apply` on each would not have kept the promise to a revoked gauge, whose last readings wait on other machines.
The machines agree under a second topic of their bulletin, since changes end at their own time.

| Run | Nodes | Saved p99, ms | Longest stall, ms |
|---|---|--:|--:|
| `growth`, simulated | 4, 40, 100, 70, 30 | 392 | 324 |
| `growth`, real processes, 400 sensors | 4, 8, 20, 14, 6 | 357 | 250 |
| `succession`, real, as three hosts on four cores, 800 sensors, pace 200 ms | 16 | 731 | 698 |
| `succession`, simulated, 4,000 sensors | 1,000 | 867 | **1,117** |

Each is one run of a test build, and kept every promise. The stall of 1,117 ms misses the aim of 1 s. It fell at second 57, just after 70 nodes had lost power and while the last quarter was being replaced. It was not traced.
Readers at one stretch then saw entries up to 8 s late, for a p99 of 1,240 ms over the run.

**The question for many machines:** does `succession` keep 3 s on 1,000 real nodes? Each node checks 250 proofs of possession for each change, and a quarter of the machines run twice their processes meanwhile.
The simulator charges for neither.

One run, at `1d32d221` on 24 machines of 8 cores, kept every promise. The p99 was 2,330 ms, with the busiest machine 93% busy. But it missed in two ways.

- **The longest stall was 2,283 ms.** The worst waits were near second 51, among pauses and power cuts, and shortly before the first replacement was reported in force.
- **A replacement of 250 nodes took 50 s under load, and 26 to 32 s after it,** where the scenario allows 14. So only the first ran wholly under load, and the last was in force at 147 s. Enrolling 1,000 gauges was reported after 3 s.

Neither was traced. Nodes used about a second of processor time for each replacement after the load, and `apply` lets only 64 nodes take a change at once, their checks of keys included. That would account for about 20 s.
The drill now logs each step of `apply`, so the next run can tell.

## Thousands of gauges

`benchmarks/roster_changes.py`, on seven real nodes with 4,000 gauges at first and 100 readings a second. A release build on four cores of a busy machine, three runs each, as the roster grew to 16,000.

| Gauges | Enrol, s | Rekey, s | Revoke, s | Longest pause, s |
|---|---|---|---|---|
| 1 | 0.33 to 0.40 | 0.37 to 0.43 | 0.36 to 0.40 | 0.05 |
| 4,000 | 1.13 to 1.23 | 0.95 to 1.55 | 0.57 to 0.99 | 0.17 |

After those, 50 single revocations took 1.6 s at the median and 2.4 s at worst, and loading the roster took 1.0 s. Each command reads every change, so that cost still grows with the valley's past.

## What the new tests found

| Test | Found |
|---|---|
| Moving a node, while it was written | **One change could move every node to a mistyped address.** `apply` saw them ready at their old ones. No later change could have reached them. A node that moves now counts as away |
| Retired keys in the swarm, while it was written | A blank founder that is given a later roster started the first epoch's machine, and heard datagrams until its first step. Retired keys could show it any seal then. It now takes the closing first |
| The same | A retired quorum can pass a signed change that lost off as in force, to whoever knows no later roster. That is within what such keys could do already, and [SECURITY.md](../../SECURITY.md) now says so |
| 18 false changes | Nothing. Rust, Python and Go refuse all, and the firmware refuses the 14 that it can see. The other four need a lying quorum, and lead to the true roster |
| The model check across an edge | Nothing, in 4,455 states of a founder and 302 of a newcomer. The newcomer's search catches three planted bugs |
| Fuzzing for two minutes | Nothing, in 58,000 scripts for a sleeper and 854,000 texts and proofs |
| `--swarm --changing --resizing`, and `--changing --retiring` | No broken promise, in 600 and 642 seeds |

## Wrong guesses

- The first swarm with retired keys failed 31 of 550 seeds, and the blank founder was blamed. With that mended, 29 of 509 failed. The attacker was at fault: it took a node to have a later roster as soon as its file did, though the process had not restarted.
  The swarm never hits the founder's window, which is one turn of a loop: 663 seeds pass without the mend. A directed test holds it.
- Seed 143 stalled for 30 s. A newcomer had been down throughout its change, so it knew none of its peers, and the simulated authority showed it the change only once a quorum served. `roster apply` does so at once, and the simulator now does too.
  If `apply` has ended by then, such a node still needs a newer roster file, and says so.
- A fourth planted bug lets an earlier epoch's machine take a later journal. The founder's search then never ended, which was put down to its number of states. But one directed path never ended either, so the node itself loops.
  It is not among the planted bugs, which must fail and not hang. So no planted bug shows the worth of the founder's search.

## Checking keys once

Every program checked a proof of possession for each node that had ever joined, at each start. The authority signs only what has passed that check, and a node checks it again when it stages the change. So a change that is in force is no longer checked for it.
Dropping the check at staging too would speed large changes, but it is the one defence against a signing tool that skips it, so it stays.

The proofs are now checked as one weighted sum. `roster check` of 1,000 nodes and 4,000 gauges took 0.60, 0.75 and 0.78 s of processor time, against 1.45, 1.18 and 1.42, in turns on a busy machine.
A node also decodes the next roster's 1,000 vote keys when it stages the change. It used to do so on the protocol's thread, at the new epoch's first vote.

With both, and with quicker pairings, one more run of `succession` on 1,000 real nodes, at `79f2c95c`, had a p99 of 1,441 ms and a longest stall of **936 ms.** The changes were not run apart.

| Step of a replacement of 250 nodes | Under load, s | After the load, s |
|---|--:|--:|
| Staging | 7.0, 6.6 | 3.9, 4.1 |
| Catching up | 37.2 | 11.9, 16.3 |
| Ordering | 1.2 | 0.9, 0.7 |
| Releasing | 6.0 | 2.9, 2.1 |

So the limit of 64 uploads is not where most of the time goes. It goes to waiting until 834 nodes of the next roster are level at once, while 70 to 140 are paused or without power most of the time, and 250 copy the whole log.
Again only the first replacement ran wholly under load.
