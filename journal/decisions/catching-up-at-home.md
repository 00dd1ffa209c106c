# How does a site that comes back fetch its history only once?

Each node asked the whole valley, so a site of ten fetched ten copies across its backhaul. Asking at home first is not enough by itself. All the site's nodes lack the same entries, and a node that is catching up cannot prove a piece under a seal whose log it does not have yet.

| Design | Verdict |
|---|---|
| The rest wait until the first has the whole log | Not built. It doubles the time, and they could not tell a slow first node from a lying one |
| Laggards keep the proofs that they were sent, and pass them on | Not built. Each aims at another seal, so the proofs do not fit |
| Entries from home, and each piece's proof from afar | Not built. By arithmetic, the proofs of a site of 100 are nearly two more copies |
| **Milestones** | Built. The proof of one entry holds the root of all before it. So a datagram from afar in each 8,192 entries lets a node take any shorter log's proofs at home. No message changed |

A peer's share of a node was 1/f of the log, which is useless where one node must feed its site. A larger share for each peer at home would have gone to each liar there too, so the site has one further account between them all.

These are simulated at 2,000 readings a second, and each is one run. Five of 20 nodes, behind one backhaul, missed 15 s. They were sent 18 MB of history, of which 8.7 MB crossed, and caught up in 2.4 s.
That is two and a half copies, since each node fetches what follows the last milestone from afar. That part is under 1 MB for each node however long the absence, so ten minutes should cross little more than once.

At first a laggard asked any peer at home. The others then went in step, so none ever had a piece before the rest. The first node fetched 60,000 entries a second, and its one link fed four others at 16,000 each.
A laggard now asks those between half its rank and its rank, and five followers reached about 20,000 each.

A node leaves home when it has not gained on the newest seal for a time that grows with its rank. It counts gains, and not pieces, since a liar could drip pieces for ever. A liar that serves just enough can still hold a node to about 4,000 entries in 5 to 20 s.

The source grew by about 150 lines.

## Ten minutes, and live readings

`returning-site` ran once on 20 real nodes that shared three busy cores, before the changes below. All 330,000 readings were saved, the site was level after 26 s, and no second's p99 passed 1.2 s. Its backhauls of 50 Mbit/s were too wide to show harm.

On 10 Mbit/s, of which the live log took four, the simulator showed readings that waited 17 s. The history filled the link, the valley took that for a shared queue, and the throttle needed 20 s to let go. A trace of the fragments (commit `57542bcd`) showed why:

- The window of a fetch keeps about 200 ms of queue standing, and the throttle begins at 150.
- Every node fetched what follows the last milestone from afar, and did so first. Each new seal lengthened that part, so five nodes followed the live log across the link.

History from other sites now has a window of its own, which yields to 50 ms. What follows the last milestone waits, and then comes from home if the rest did.
Each row undoes one change (commit `0e66f696`), in one run. Three of a site's four nodes, in a valley of 13, missed 33 s at 1,000 readings a second. The megabytes are of the earlier run with 20 nodes, where one copy is 3.6.
All were measured before [datagrams had stamps](shared-queues.md), and with [the trial for late rounds](flooded-backhauls.md) switched on.

| | The worst second's p99, s | Level after, s | Crossed, MB |
|---|--:|--:|--:|
| Before | 5.5 | 3.6 | 8.7 |
| All changes | 0.64 | 2.6 | 4.1 |
| No window of its own | 5.3 | 3.9 | |
| The last part comes from afar | 3.9 | 4.7 | 6.3 |
| Any other site is asked, and not the nearest first | 0.50 | 1.7 | |

In four further seeds 4.3, 9.7, 4.3 and 4.3 MB crossed, against 8.5, 10.9, 8.4 and 8.5 before. One run with no skimming gave 13.3. So in some runs most nodes fetch their own copy, as they did before. That is not traced. A node that has yet to hear anyone at home leaves at once, which may be why.

Asking the nearest site gained no time. It was kept because the history then crosses one link, and since a peer that answers late loses its turn, liars cannot hold the window down.
Two more changes gained nothing, and were dropped: asking a peer at home again within 200 ms, and having a node that has left home look back after 3 s, which no run ever came to.

Five of 20 nodes that missed 70 s held up readings for 17.7 s before, and for 0.62 s now. **The same site in the middle of the valley still costs 6.7 s,** and so does the smaller one on 6 Mbit/s in most runs. The wait begins in the first second of the return and fades as the throttle's does. What fills the link in that second is not traced.

A learner, which has no seat yet, now asks its own site first. It has no milestones and no such window, so a whole site of learners still fetches a copy each.

## Sites of a hundred

All of the above was tried on sites of up to ten. When two sites of 100 real nodes came back, they took 54 s to catch up, and drew 166 Mbit/s across the middle. Simulations of 200 and 300 nodes showed three causes.

| Cause | Cure |
|---|---|
| A history with no milestone in it came from afar, a copy for each node. Sixty nodes that had missed 3 s offered 100 to 130 Mbit/s to links of 25, and the log stopped | While a node starts, it waits for home if 16 more of its site lack the history than hold it |
| A node asked those ahead of it for only half a second, which is less than the first node waits before it goes abroad. So all asked everybody, the one holder's link fed them all in step, and none became a source | In such a crowd, a node asks those between a quarter and half of its place in the line, every 200 ms, for half of its patience |
| A hello is always a seal out of date, so nearly every answer brought two certificates | Above 128 nodes, and while seals come, an answer brings none to a node that is within three rounds |

These are simulated, and each figure is one run.

| Change | Scenario | Without | With |
|---|---|--:|--:|
| The short history | 33 of 132 nodes miss 3 s. History across, in Mbit/s over 6 s, in two seeds | 6.5, 7.0 | 2.6, 1.9 |
| | Its price: level after, s | 0.5, 0.5 | 0.8, 1.0 |
| The line | 40 of 200 nodes miss 7 s. Those that serve 5 s after their return | 1 | 40 |
| The answers | 60 of 300 nodes come back. Certificates across in that second, Mbit/s | 5.8 | 1.1 |

Our first cure for the short history let its waves leave half a second apart, so that liars at home could gain little. The first node needed over a second on a narrow link, so everybody left all the same, and offered 150 Mbit/s.
The waves now keep their 4 s, [unless the log stands still](../bugs/bug-site-waited-for-its-first-nodes.md). Liars cannot use that against a running node, since the rule holds only at a start. Counting only the site's carriers toward the crowd failed too, because nodes that have just started are not yet carriers to each other.

A large site that was cut off, and not restarted, still fetches a short history once for each node.

On 1,000 real nodes, two sites that had missed 160,000 entries were level after 42 s, against 54 s before, in one run each. Certificates across the middle fell from 60 to 14 Mbit/s in the worst second, and hellos with their answers rose from 23 to 86, since no queue held them back.
Most of the history had arrived after 20 s, at a quarter of a node's link. What the last nodes waited for is not traced.
Three further runs took 30 to 57 s, against 36 and 41 s on the same machines. So at that size the line has not been shown to gain any time.
