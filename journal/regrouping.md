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

## What is left

At 7 nodes, three simulated seeds of `regroup` save a first reading after 2.2 to 2.8 s, and the rest in 8.5 to 9.5 s, which misses the limit of 8. On real nodes it took 5.2 s and 12.7 s more at 220 nodes, and 11 s and 23 s more at 1,000, in one run each. A large valley cannot resume in 3 s, even with
no laggard. Asking takes a second, the fence holds for two, and only then do nodes begin to replace the authors that did not come back. The fence guards against a rollback that nobody has seen,
so we left it alone. A complaint binds a node to nothing, so the dead authors could be dismissed behind it. That has not been built.
