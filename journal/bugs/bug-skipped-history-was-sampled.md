# A node that started empty only sampled the history that it skipped

**Found by** an independent review of the documents' caveats. [An earlier fix](bug-history-dropped-on-samples.md) mended drops, and left this.

## How it showed

A wiped node began at a snapshot of 49,152 entries, of which an archive had served it two thirds. Of a week's history it would have seen a thousandth.
The guide has operators wipe full nodes in turn. After the last one, history that no node had checked was only in the archives.

## The cause

We had thought that to check a skip means to read the whole log, for all its years. It does not. Whatever lies below a correct node's floor has been checked by that node, and a skip takes no copy of it away.

## Options

| Option | Verdict |
|---|---|
| Check from index 0 | A year of the full valley is 5.8 TB |
| Check what is younger than `keep_days` | Just after a retention is set, nodes hold far older history that nobody has checked. That is when their disks are full |
| Skip at once, and check afterwards | The node is healthy meanwhile, so the operator wipes the next one |
| **Check from the floor that f + 1 peers have reached** | Chosen. The sampling is gone, and drops and skips have one rule |

## The fix

`/v1/roster` tells a node's floor. A node that is about to skip asks its peers, and checks all from there as it would for a drop. If too few answer, it checks everything.
Our first plan let the fetch from peers run meanwhile. Peers that still hold the whole log would then have filled the disk that had just been emptied. So the log takes no entries during the check, and does again if that fails.

## What it costs

An empty node votes only after it has read its peers' share of the log from each archive, six pieces at a time. By arithmetic, that is at most 60,000 entries a second on round trips of 50 ms.
A week of 4,000 gauges that report every five minutes then takes over two minutes. A week at 2,000 readings a second takes over five hours among up to 32 nodes, and ten minutes among 1,000, which share the work by lot.
That broke a promise, so [most of the check now comes afterwards](bug-empty-node-checks-for-hours.md).

## Tests

`drops::a_blank_node_skips_only_what_an_archive_has_served_it` was an expected failure. `a_blank_node_fetches_from_its_peers_what_an_archive_withholds` shows that a failed check lets the fetch go on.
In a trial with 330,000 entries, of which the peers had dropped over 262,144, a slowed archive served 154 pieces in 44 s, where the whole log has 648. The node said only "Catching up: 0%" meanwhile, so its status and its log now tell how far the check has come.

At first the peers' floor was rounded down to 262,144. An independent test showed that rot below the true floor then shut out empty nodes, and saved no copy. The floor is now exact, and the test asks for each piece from there on.
