# When may peers stop pushing to a whole site?

**Open.** The fix below is only in [a patch](passing-over-a-site.patch), since two long simulations had not ended on a loaded machine when it was due. Its simulated tests are expected failures until then.

Peers never passed over a whole site, since [one that is merely slow is in no certificate](gossip-between-sites.md), and would have stayed slow. So [a small site behind a full link never got its link back](../bugs/bug-a-far-site-got-no-log.md). The messages between nodes were not to change.

## The options

A node that only fetches already shows it: its probes ask for seals and for no other certificate. The table has the most entries that a log lacked, in simulations with 48 readings a second, 15% loss, and the last site behind 500 kbit/s. Each figure is one seed.

| A site with no active node is passed over | 3 of 10 nodes, 40 s | 3 of 33, 30 s | 5 of 60, 30 s |
|---|---|---|---|
| Never | 1,812 and 1,807 | 1,462 | 1,472 |
| (The roster names no sites) | 731 and 685 | 605 | 1,376 |
| For 3 s after each of its nodes that is heard has sent such a probe | 430 and 480 | 1,166 | 1,476 |
| For 3 s after any has | 316 and 479 | 702 | 1,378 |
| For 10 s after any has | | 704 | 1,369 |
| The same, and after 5 s away | | 699 | 1,157 |
| Always | | 399 | 1,071 |

We guessed that a peer should wait for the word of every node that it hears. But beyond ten nodes it is on the panels of only some of them. Passing over always is the best here, and brings back the fault that the exception was made for.

We kept the word of any node for 10 s, and added a long absence: 10 s, and 30 ms for each node of the valley. That frees a link which a dead site shares with a living one. Liars gain nothing by giving that word, since an active liar can already take all of its site's pushes and keep them.

No site is passed over once certificates have stopped for 1.5 s. The quorum may then need it, and in a large valley the authors would not hear in time that it is back. That guard was found on paper.

## What it gains

| Ten real nodes on a loaded machine | Before | After | No sites named |
|---|---|---|---|
| The share of new entries that the far site gets | 6 to 12% | all, 200 to 650 entries late | all, 250 to 600 late |
| The log stops when a near node then dies | 33 s | 5.0 s | 5.2 s |
| Sent to the site 15 s after its death | 500 kbit/s | 22 kbit/s | 1 kbit/s |

Two honest cases were simulated before and after, with about 60 nodes. A site that came back after 16 s, as another died, cost 2.3 s at most, against 2.4 s. With a slow site that had one laggard, the p99 was 0.9 and 1.1 s both times.

## What is left

The far site still runs some seconds behind, as it does with no sites named. Five nodes of sixty do not keep up on that link under any option, nor with no sites named. We have not traced what fills it then.
