# Opening the journals of every release

## The problem

The journal stored the wire's types, so each change to a vertex changed the disk unasked. The folders of `d59622b` and `21dd1e9` could therefore not be opened.
The guide had operators take the journals out and declare them lost. But those programs took no checkpoint at a stop: in a valley of `d59622b` that we killed under load,
650 readings had receipts, and its four logs held 520, 520, 578 and 648.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Replay the sealed rounds into the log, and drop the rest | A seal that gave a receipt may be on no disk. Only the votes and vertices behind it are, so the valley must finish that round as it would have |
| Write each vertex again in the new form, and change its digest in the votes | Certificates sign the old digest. A peer would ban whoever showed it a changed one |
| Keep the old header on the wire | Live code would carry two forms for ever |
| **Keep the vertex under its old digest, and show it to nobody** | |

Votes, certificates and the ordering rule have not changed since the first release, so all of them still hold. The old vertex is given a term that no lane reaches, so it gets no new echo and puts nobody in office.
Old dismissals named no round, and are dropped: every node drops them alike, and begins with the first authors. The running node has one match arm for all this.

The price is that a node which lacks such a vertex cannot be sent it, and fetches the round once it is sealed. A quorum echoed every certified vertex, so that quorum can seal it.

## Keeping it so

The records now have types of their own, with the same bytes as before, and a record's first byte is its version. A vertex's body is the exception, since its header holds the hash of its bytes on the wire.
`golden.txt` pins records that each release really wrote. `record-kill` packs up a valley that was killed under load, after a change of author, and `cli/upgrades.rs` starts one of each release without its longest log.
Every old receipt must hold at its index, the old spool must drain, and the nodes must start again on journals that hold both programs' records.
