# Regrouping, and the fetch

When the only quorum had just restarted, and part of it was half a minute behind, 220 real nodes took 10 s to seal again. Nodes that came back
into a surge at 1,000 took 44 to 54 s to be level. `regroup` and `rejoin-surge` are those two cases.

## A debt that grew with the rate

In a simulation of 220 nodes, three seconds after the start, no laggard had fetched anything, and eleven were still waiting for answers to their
hellos. Every link was idle.

A peer's use of its [fair share](floods.md) was kept as a time: when its last reply would have left, at its share of the rate. A node starts at
125 kB/s, and learns its true rate within a second. One piece served in that second was booked as 32 s, and read back at fifty times the rate as
fifty pieces. Three small replies were enough to shut a peer out for seconds, and the larger the valley, the longer. The debt is now kept in bytes.

## The fetch

Refusals were silent, so a busy peer was taken for dead. A peer that had answered once was kept for 12 retries after it died. And sources were drawn
from the seal's signers, half of whom were gone. We changed one thing after another, and traced every request. The figures are simulated, for
laggards that need 6 MB at 15% loss from peers that have just started. They are one to three seeds each, so small steps mean little.

| Each on top of the last | 7 nodes: until the first receipt | 31 nodes: the slowest fetch | What the trace showed next |
|---|--:|--:|---|
| Before | 5.2 s | | |
| Debts in bytes | 3.3 s | | Requests to the dead, with a window of two |
| Peers decline aloud, and only live ones are asked | 6.4 s | | Every declined piece fell on the next peer, which then declined those too |
| At most two pieces' worth for each peer | 5.5 s | 6.1 s | One loss in twenty dropped a good peer for 5 s, until only fellow laggards were left |
| A failure costs 8 retries, doubling, and not 5 s | 3 to 4 s | | Three peers with two pieces each cannot fill a link |
| Four pieces for a peer that has just served one | 2.8 to 3.1 s | 5.6 s | Pieces queued at the sender until the asker had gone elsewhere, and were sent in vain |
| A sender declines what would queue for over a retry | | 4.4 s | The last tenth was declined by all: their shares of the data were spent |
| A share is of three copies of the data, not two | | 3.5 s | Senders overshoot their links' rate for a second |

So saying no aloud, which had looked like the obvious cure, was at first worse than silence. It helps only together with a limit for each peer.
The third copy is a real cost: a liar that asks everyone can draw about nine copies of the log, where it could draw six.

The window changed too. It counts the fragments that are missing, so a piece that waits for its last few no longer holds a whole place. And it
shrinks only when the quickest of the last eight first fragments was late, since one late fragment may mean a far peer, or a lost request.

In `hamlet`, 4 seeds of 12 had missed the limit, the worst with a p99 of 13.6 s. Afterwards 1 did, with 3.1 s.

| Also tried | Result |
|---|---|
| Remember the link's rate across a restart | 0.15 s sooner at 7 nodes, which is not worth a new record in the journal |
| Send the last requests or fragments twice | No gain |
| One piece for each peer at a time | No clear gain, and a slower catch-up |

## A thousand nodes

Before the fetch was changed, but with debts in bytes, `regroup` at 1,000 real nodes saved its first reading after 25 s. The links fell idle after seven, while
the last laggards waited on dead sources with ever more patience. In `rejoin-surge`, the nodes of one machine that lost most large datagrams fetched 6,000 entries a second, and took four minutes. A simulated
laggard at 50% loss now takes 3.9 s, where it took 7.3.

Two more changes came from those traces. A fetch had counted a peer as up for 3 s after it was heard, but in a stall peers have nothing to say. And a node needs every last answer of a bare quorum,
while a lost one waited its turn among all the dead. Peers that are known to be up are now greeted at each retry. Of 467 simulated nodes, 1 was still asking after a second, where 8 had been.

## The fence

After all that, real nodes saved a first reading after 5.2 s at 220 nodes and 11 s at 1,000. Asking took a second, the fence held for two, and only then did nodes begin to repair
the open rounds and to time out the authors that had not come back.

**What the fence is worth.** For a sound journal it guards only against a rollback that nobody has seen. If liars and such nodes number f at most, safety holds without it. If they are more,
liars can stall the valley until it lifts. So it helps only where old disks come back into a valley that can go on without them. That is the usual way to restore a backup, so it stays.

| Option | Why not, or why |
|---|---|
| Lift it at once when more than n − q nodes say that they are fenced too | Not built. Liars can say so, and the audit's `fenced` holds an old disk to 2 s. The laggards' fetch takes longer anyway. |
| Count the 2 s from the start, or from the newest seal that came while asking | Chosen. The second of asking is a second of stall too. |
| Only send timeout votes behind the fence | Not built. A dead author's last vertex is then known to some nodes only, which splits the vote and costs an anchor. |
| Repair, check and journal votes behind the fence, and hold back only the signatures | Chosen. When it lifts, the first seal is two certificates away. |
| Also send timeout votes while still fetching | Dropped. The authors were dismissed at 0.7 s, before the laggards had repaired their last vertices. |

Our first version had a hole, which a review found before any test did. A vote for a head on the fast path stands in for readies, so one just above the fence let out the readies that were cast below it.
A head may no longer rest on a fenced ready.

## The fetch, again

With the fence out of the way, the quorum waited for its last laggard. At 220 simulated nodes 66 of them fetch 6.5 MB each from 81 peers, which is 1.1 s of those peers' links. We had guessed that they
asked for too little. They asked for too much: with 64 pieces in flight each, a megabyte queued at every sender, and most of it was sent after the asker had gone elsewhere. That spent the fair shares.
These figures are of one seed, in seconds from the start.

| | The median laggard is level | The last |
|---|--:|--:|
| Before | 3.3 | 4.4 |
| Sources in turn, ranked by their failures | 3.1 | over 10 |
| The same, with at most 16 pieces in flight | 2.9 | 3.4 |
| A new rate also shortens the link's debt, and peers that have not answered are passed over | 2.6 | 3.4 |
| The rate may double with one probe until the link shows a queue | 2.5 | 3.1 |
| A decline doubles the backoff as a failure does, and at most 12 pieces | 2.35 | 2.7 |
| That with 8 pieces; with 16; with 64 | 2.3; 2.5; 2.9 | 2.8; 2.9; 4.0 |
| 64, with a window that follows the median delay and not the least | 2.8 | 4.1 |

In the second row, peers whose shares were spent were asked round and round, since they had never failed. The list of proven peers and three constants are gone.
On thin links the window had also [failed to see its own queue](removing-rules.md). It now grows only on a piece that comes within 50 ms of the quickest.

## The drain

The 80,000 readings that had waited were not saved until all 26,000 that came after them were. While every lane was crowded, each sensor left its author after four rounds, though it had had
its turns. It offered its whole backlog to the next author, who served its own lane's sensors first. The authors held twice their share, and offers filled their downlinks.

| Simulated, in seconds | 31 nodes, five lanes | 7 nodes |
|---|--:|--:|
| Before | 13.7, 8.9 | |
| An entry is due only after its predecessor, and each vertex goes on where the last stopped | 7.8, 8.1, 7.8, 7.6 | |
| That, and a node that has a lane lets the others stand first | the same | 6.3, 5.7, 6.2 |
| Authors forward their own gauges' entries when all lanes are crowded | 8.4, 9.3, 7.5 | 7.3, 14.0, 7.1, without the row above |
| Authors favour all that they were offered | 9.4, 9.8, 8.7, 8.7 | |

The 14 s at seven nodes were of one node that had won all three lanes. Authors that favoured their own gauges carried hedged copies twice, and took 17 to 18 s at 46 nodes.

## What is left

These are real processes, with three seeds unless one figure is given. The large valleys had 8 cores for every 28 nodes, or every 42 at 1,000.

| | Commit | Result, in seconds | Limit |
|---|---|---|--:|
| `regroup`, 7 nodes: the first reading | `0dbf123` | 2.9, 2.7, 2.3 | 3 |
| the rest | | **8.6, 10.6, 9.1** | 8 |
| The same, once a node with a lane lets the others stand first | `be904a1` | 2.5, 2.4, 2.3; the rest **9.1, 11.1, 9.5** | 3; 8 |
| 220 nodes: the first reading | `0dbf123` | **3.3, 3.3, 3.4** | 3 |
| the rest | | **12.5, 12.3, 13.5** | 8 |
| 1,000 nodes: the first reading; the rest | `0cb86dd` | **4.7; 17.0** | 3; 8 |
| `catch-up`, with its 1.2 million readings signed in four minutes | `0dbf123` | 24.5, 25.2, 25.5 | 30 |
| `rejoin-surge` at 130 nodes, since 1,000 need more cores than we had | `0dbf123` | 10.8, 10.4, 10.8 | 30 |

**The first reading** now comes 0.3 to 0.4 s after the last laggard is level, which is at 2.9 s with 220 nodes. With 1,000 the median laggard is level at 3.4 s, and those on the slowest machine at 4.3.

**The drain's simulated gain did not show at 220 real nodes,** which had taken 13.4 s just before it. There the valley logs 9,000 readings a second, and 7,000 at 1,000 nodes, where 13,000 are needed. A bare quorum goes at the pace of its slowest
machine, which was about a tenth idle in both. The profile is flat. Larger vertices would not help there, and we have not run it on more cores.
Some of the backlog is also still saved last of all, which costs a quarter more time than a perfect order would. We have not found whose it is.
Nor do we know why seven real nodes, which share their eight cores with all the gauges, take 9 to 11 s where simulated ones take 6.

### Seven nodes, looked at again

**The drain is short of processors.** Three simulated seeds drain in 5.0 to 5.5 s. One real run, on four cores and without link-time optimisation, took 62 s. The drill's gauges used half of those cores, with a flat profile,
and got 4,500 receipts a second. After twelve seconds that fell to between 700 and 2,800, and we have not traced why. A fair measure of the nodes needs the gauges on another machine.

**A power cut sometimes splits the first round.** In a shortened `regroup`, 3 seeds of 96 took 3.6 to 4.0 s to their first reading, where the median is 2.1. We traced two ways, and both end in the certificate timeout.
An author forgets a vertex that its peers have kept, and writes another. Or a node that starts late writes and echoes a vertex for a lane that has a newer ticket, which it has yet to hear of.
Syncing each vertex as it is written left 2 such seeds. So did showing the forgotten header to the laggards. Neither was kept.

### `hamlet`, looked at again

With [quicker parity](squall.md#the-cause-was-parity-not-the-timeout), 12 simulated seeds of 192 miss 3 s: eleven by up to 1.1 s, and one at 6.8 s. The traces show two main causes.

- **A laggard is not level when the next node fails.** It has 8 s, and needs more in one run of ten. A piece of 51 kB takes a third of a radio link so long that honest peers reach the fetch's deadline.
- **A lost ticket splits an election.** The other candidate stands half a second later, and wins after the first has echoed its own vertex. Only the loser knows, so the rest wait for the certificate timeout.

Nothing that we tried could be told from chance, and nothing was kept. [A later search](hamlet.md), on more seeds, kept two changes.

| Change | Seeds over 3 s: without, with | Also |
|---|--:|---|
| Requests for a piece's last fragments go to the front | 5, 0 of 48; then 4, 5 of 64 | |
| A window of two pieces | 5, 2 of 48; then 4, 5 of 64 | The median catch-up took 6.9 s, not 5.9 |
| A peer's deadline grows with what it has sent | 5, 2 of 64 | The mean catch-up took 6.0 s, not 6.3 |
| Hardly any backoff for a peer that sent half of its piece | 5, 4 of 64 | 6.2 s |
| The least loaded peer is asked first | 5, 3 of 64 | 6.0 s |
| History goes first for half of the link | 5, 2 of 64 | 5.9 s |
| Tickets go twice on lossy links | 7, 4 of 96 | With an author paused every 6 s, two nodes wrote one slot 7 times in 40 runs, not 11 |
| A new author shows its ticket again as it writes | 7, 5 of 96 | 3 times, not 11, but the p99 was the same |
