# T18. After a stall, gauges' retries keep a valley late that has little processor time to spare

Status: partly fixed.

## How it showed

Four real nodes shared three busy cores with 4,000 gauges, each on its own connections. They [had not recovered a minute after a stall of 20 s](bug-u4-o6-gauges-told-of-a-stall.md#attempts-to-break-it), though what waited is to be saved within 15 s.

That was run again on six idle cores, with the release program. The gauges were the Rust client in a development build, all at one address, with one thread in each process. A third of the nodes and one more were paused for 20 s.
Before the pause, the p99 was under 0.3 s in every row. Each figure is one run.

| Nodes | Readings a second | Cores of the nodes | Cores and threads of the gauges | The backlog drained in |
|--:|--:|--:|---|---|
| 4 | 500 | 4 | 2, 2 | 6.0 s |
| 4 | 500 | 2 | 4, 4 | 3.5 s, and 3.4 s with nodes of `01c2cc0` |
| 4 | 500 | 1 | 5, 5 | 23 s |
| 4 | 500 | 3 | the same 3, 4 | 11 s |
| 4 | 500 | 3 | the same 3, 1 | Not within 44 s, nor with nodes of `01c2cc0` |
| 10 | 500 | 3 | 3, 3 | 4.4 s |
| 10 | 500 | 3 | the same 3, 3 | Not within 44 s |
| 4 | 2,000 | 3 | 3, 3 | 14 s |
| 4 | 2,000 | 2 | 4, 4 | 34 and 35 s, and 27 s with nodes of `01c2cc0` |
| 4 | 2,000 | 4 | 2, 2 | Not within 44 s |

Wherever the backlog drained, every reading was saved, and the runs that lasted long enough had a p99 of under 0.1 s again. Where it did not, fewer readings were saved than came, for most of the time that was left.
Either the gauges' threads or all the cores were full in each of those runs. No run could give both the nodes and the gauges cores to spare at 2,000 readings a second.

The first report also told of one paused node that died. Its output and exit status were not kept. No node died in 24 further runs, two of them with a development build, and none printed an error. That death is not explained.

## The cause

A gauge whose reading is late takes it to more nodes, and repeats a request that is not answered. It tries a failed node's successor about twice a second. That is bounded, but it is many times the usual work.
At 2,000 readings a second, the gauges made about ten times as many requests in the stall as before it.

A node has room for about 1,700 such connections in its 80 MB. So it closes some, and their gauges connect again: 8,000 to 14,000 times a second in all, where the gauges had the processor time.
That goes on after the stall for as long as readings are late. If it fills the processors, they stay late. It was no lack of file descriptors: where those were counted, a node had under 2,100 and the gauges' process under 15,000, of 20,000.

A profile of nodes on half a core each, while they drained, had 39% in the thread for HTTP, 32% in the protocol's, and 27% in the search of the disk for receipts. SHA-256 in that search had 9%, and no other function 5%.

## What was tried

None of these was kept. Each is one run, with nodes on half a core each and 2,000 readings a second unless it says otherwise.

- **Higher limits,** of 400 MB and 8,192 connections, made it worse. No connection was closed while the nodes' metrics could be read, but they saved only about 1,400 readings a second, for the 56 s that were left.
- **Longer pauses in the client,** of up to 2 s after a failed node and 4 s between repeats, drained in 36 s against 34 s.
- **A pause of a quarter of a reading's age after a request is cut short** drained in 12 s against 14 s on three cores, and in 21 s against 23 s with 500 readings a second on one. That is too little to tell from chance.

A node could refuse newcomers while it is full. But strangers could then keep gauges out by coming first, which [closing connections](bug-c3-newcomers-closed.md) is there to prevent. That was not tried.

## The test

`known_issue_nodes_that_carry_a_load_recover_from_a_stall_under_it` runs [`slow-recovery`](../../scenarios/known-issues/slow-recovery.toml) on four simulated nodes that are 44 times as slow as a server.
With no stall their p99 is 0.7 s. Readings that are signed 15 to 20 s after the stall have a p99 of 7 to 11 s, in each of six seeds. The simulator has no limit on connections, so it shows only the slow recovery on full processors.

## What is left

[The door](../decisions/the-door.md) and [later work](../decisions/overload.md) have shortened it. At `840d67d3`, four nodes shared two cores of a crowded machine, and the gauges two more, under `tidewatch-load --apart --stall --steady` at 2,000 readings a second.
A stall of 20 s drained in 9.8 and 6.4 s, where the table has 34 s. One of 8 s drained in 3.4 s. Nodes still closed 115,000 to 140,000 connections in the longer one, and the simulated test still fails.
At `bc6f872f`, on a machine without AVX-512 that ran other drills too, the stall of 20 s drained in 17.8, 24.1 and 15.0 s. The difference was not traced.

A later trace found why a valley could get ever slower: [connections were closed half served](bug-connections-closed-half-served.md). With that mended, four nodes on one core still close 60,000 connections after a stall of 8 s, and take 14 s or more to drain. Gauges that have brought a reading fill most of a node's room, so one that only asks for old receipts is closed within a few tenths of a second.

Nothing is lost, since gauges keep their readings until they have receipts. A node should have [a fast core and a little of another](../../docs/operating.md), as in [T12](bug-t12-too-few-cores.md).
A program that speaks for thousands of gauges should share one `Http` between them, and so one connection to each node.
