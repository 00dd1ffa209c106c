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
That is two and a half copies, since each node fetches what follows the last milestone from afar. That part is under 1 MB for each node however long the absence, so ten minutes should cross little more than once. That was not run.

At first a laggard asked any peer at home. The others then went in step, so none ever had a piece before the rest. The first node fetched 60,000 entries a second, and its one link fed four others at 16,000 each.
A laggard now asks those between half its rank and its rank, and five followers reached about 20,000 each.

A node leaves home when it has not gained on the newest seal for a time that grows with its rank. It counts gains, and not pieces, since a liar could drip pieces for ever. A liar that serves just enough can still hold a node to about 4,000 entries in 5 to 20 s.

The source grew by about 150 lines.
