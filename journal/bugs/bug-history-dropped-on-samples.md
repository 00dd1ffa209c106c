# Nodes dropped history on samples, and took a snapshot on one archive's word

**Found by** independent reviews of the code and of the documents' caveats. Both were then shown on real nodes.

## How it showed

An archive withheld one piece of a segment, and nodes dropped that piece. Another gave a false index for the log's first mark, and a blank node kept it, so that its histories before the snapshot would have been wrong.

## The cause

A node asked for one piece of each segment. An honest archive verifies the whole segment for that, but a faulty one need not. And of the snapshots that it got, a node took the longest, though nothing proves that index, and retired keys can seal a false tree.

## Options for the drop

| Option | Verdict |
|---|---|
| Every node fetches all | By arithmetic, 1,000 nodes at 2,000 readings a second would read 184 MB/s from each archive |
| The archive hashes each segment with the node's nonce | Little is sent. But it shows that the archive has the entries, and not that it serves them, and it needs new archives |
| Each piece is drawn by some nodes | Every node then opens every segment, at 0.15 s each, which is more than an archive has time for |
| **Each stretch of 2^18 entries is fetched whole by about 32 nodes, or by all** | Chosen. That is 6 MB/s at most. With a third of the nodes lying, a stretch has no correct checker once in 10^9 |

## The fix

`archives/checks.rs`. A node fetches and verifies all pieces that it drops, from each archive that counts. It does so for 10 s at a look, and then asks for the archive's word again. A sleeper that skips to a snapshot checks what it gives up in the same way.
A snapshot counts only if as many archives as the retention asks for give the same tree and first mark. Where their segments differ in size, it is taken at the last place that they share.

## What it costs, and what is left

In a valley of up to 32 nodes, each node reads the log once more from each archive. A sleeper with a long log returns later by that read. One started empty does not wait for it.
In a larger valley, nodes that did not draw a bad stretch may drop it, and the others keep it.
A blank node still only samples what it skips, since to read all would take as long as having no snapshot. It takes up to 64 pieces, or as many as come in 2 s, where it took 3.
`known_issue_a_blank_node_skips_only_what_an_archive_has_served_it` shows what is left. With two archives of which one lies, it now fetches from its peers or waits.

## Tests

`drops::nothing_is_dropped_while_an_archive_withholds_one_piece_of_a_segment` and `a_blank_node_takes_no_snapshot_on_one_archives_word` failed on the old program.
