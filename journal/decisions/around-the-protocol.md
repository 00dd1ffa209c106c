# Processor time around the protocol

We wanted a node of `valley` at 40 ms of CPU a second, down from 69, and as large a valley as one machine can hold. This entry covers what lies
outside the protocol and the cryptography: the node's threads, the store, the kernel, the allocator, and the drill itself.

**There was little to gain in the node:** about 4 ms in a valley of 40, and by our reckoning under 1 ms in one of 1,000.
The larger finding was that a drill's own gauges could jam while the valley was well.

All runs are of `2456ebc` with and without the changes, on five virtual cores with AVX-512. They have the load and the loss of `valley`, a pace of 200 ms, and last 30 s at most.
Other work shared the machine, so that one program's cost ran from 55 to 71 ms within two minutes, and there were no counters of cycles. So, [as before](cpu.md#the-second-search),
variants of the node ran side by side in one valley, and each variant's busiest third is left out.

## Where the time goes

From one profile of 36 nodes, half of them old and half new, in ms a second for each node. Differences of 0.5 or less are noise here.

| Work | Before | After |
|---|--:|--:|
| The protocol's thread: BLS | 20.3 | 20.7 |
| Ed25519 | 17.8 | 15.1 |
| Hashing and erasure codes | 4.1 | 3.9 |
| The protocol's own code, and Rust's library | 9.0 | 9.5 |
| The allocator | 3.7 | 3.4 |
| Copying and comparing | 1.8 | 1.7 |
| The kernel: sending and receiving | 3.7 | 3.4 |
| The kernel: sleeping and waking, 360 times a second | 2.1 | 2.3 |
| The kernel: writes, page faults and interrupts | 2.3 | 1.9 |
| The store | 1.4 | 1.2 |
| The driver and the transport | 1.3 | 1.4 |
| The drill's shim | 1.0 | 1.0 |
| The HTTP thread, for 58 readings a second | 16.5 | 16.1 |
| The journal's thread | 1.7 | 1.8 |
| Other threads | 0.9 | 0.7 |
| **In all** | **87.6** | **84.2** |

At 1,000 nodes each takes two readings a second, so the HTTP thread nearly vanishes, and with it most of this gain. All the rows from the allocator down, without that thread,
come to 19 ms. Even if they were free, a node would not reach 40. That takes fewer signatures and fewer steps.

## What we tried in the node

Savings are on the thread concerned. Those with a standard error are from eight runs of 40 nodes, and the others from two to four runs.

| Change | Saves, ms/s | Kept |
|---|---|---|
| A submitted entry's signature is checked once, and not again by the engine or at a repeat | 2.4 ± 0.1 | yes |
| The HTTP thread reads the process's size after each millisecond of work, not after each wake-up | 0.9 ± 0.2 | yes |
| The store finds each sensor's latest entry in its pieces, with no map of unsealed ones, and the driver copies only a seal's head | 0.6 ± 0.2 | yes |
| The transport allocates nothing | 0.1 ± 0.2 | no |
| The shim reuses its buffers | none | no |
| The shim is not woken by its socket while datagrams keep coming | a tenth fewer wake-ups, but no time that we could see | no |
| Huge pages for the heap | 0.9 | no, [as before](cpu.md#the-second-search) |
| Each node pinned to a core | 1.1 in one run, and 4.3 lost in the other | no |

The store's change has a price. After a catch-up longer than the 16,000 entries in memory, the latest entry of a sensor that has been quiet since must be read from the disk, as after a restart.

**The allocator has no single culprit.** The largest caller makes a sixth of the calls. The transport and the shim make about a fifth together, and sparing those changed nothing.

## A drill that jammed itself

With 60 nodes a drill reported a median wait of 3.7 s. We took the valley to be overloaded, and were wrong. A node's own metrics showed five rounds a second,
and no wait above 0.75 s. But it was handed six entries for each reading of its share.

All 4,000 gauges and their connections were tasks in the same queues. A request passes through several tasks, and waited each time behind all gauges that were ready. Once that took
over 70 ms, gauges thought their nodes silent and repeated their requests, which made the queues longer. In one run the drill saved only 1,100 readings a second
even after the load had ended. A third of its time then went to the C library, mostly the allocator. Real gauges have a processor each, so this jam was the bench's alone.

| Option | p99 in s, one run each: 42 nodes | 50 | 60 |
|---|--:|--:|--:|
| As it was | 7.8 | 2.3 | 8.6 and 27.7 |
| 16 threads in place of 5 | | | 16.5 |
| Each thread has its own gauges and connections, in one queue | 9.2 | 3.9 | 14.6 |
| The gauges have threads and a queue of their own, but share connections | | | 45.1 |
| **Each thread has its own connections, and serves them after each batch of gauges** | 0.5 | 1.0 | 6.3 |
| That, on two threads | 0.8 | 3.0 | |
| That, on 15 threads | | | 14.4 |
| That, on five threads, with the nodes at a lower priority | | | 24.4 |

Giving the drill more of the machine made things worse, as it did [once before](cpu.md#what-else-we-learned): it takes the time from the nodes, whose answers are then really late.
What helps is to finish requests before beginning more. The gauges' rules and timers are unchanged, and a wait still counts from when the reading fell due.
The price is more connections: a node may have one from each of a drill's threads, where it had one from each machine.

The checker's thread now also lets evidence pile up for 5 ms. It wakes 400 times a second in place of 1,300, and takes about 73 ms a second in place of 86. Evidence bears its own time, so no verdict changes.

## Old against new

Runs alternate, with a quarter of the nodes killed at 23 s. Each figure is the p99 of one seed, in seconds. No run broke a promise of safety.

| Nodes on five cores | Old | New |
|--:|---|---|
| 44 | 1.2, 2.1, 0.52 | 0.96, 0.70, 0.54 |
| 52 | **11.4, 14.1**, 0.55 | 1.6, 0.63, 1.2 |
| 60 | 0.58, **9.7, 15.7**, 2.4, 0.66, 2.0 | **4.1**, 1.6, 1.6, 2.0, 0.75, 0.68 |

The new program won eight pairs of twelve, and was over 3 s once, against four times. The machine's speed changed from run to run, so single pairs say little.
In the old program's bad runs, the nodes' own mean wait stayed below 0.3 s. In the new one's slow runs it rises, and rounds slow down: now it is the nodes that run out of time.

## What is left

- **About twelve nodes fit a core,** so 1,000 on 32 cores are out of reach. Later, 32 cores without AVX-512 [held 300 nodes](../reports/earlier-figures.md#one-machine).
- **Gauges still add load just when there is none to spare.** Nodes are handed 1.2 entries for each reading on a machine with room, and 2.4 to 2.7 on a full one. Those are the client's
  [hedges](hedged-requests.md) and repeats, and real gauges would send them too. Each request costs a node about 0.2 ms.
