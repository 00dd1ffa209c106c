# Where does a roster keep its past?

A roster checks the whole log, and hands its changes to whoever has an older one. Keeping them plainly cost [3 MB for each change of 4,000 gauges](../bugs/bug-memory-grew-with-each-change-of-the-roster.md). Only the last option was built.

| Option | Why not |
|---|---|
| Read old texts from the node's folder | It is the only way to a true constant. But followers, gauges and `verify` have no such folder, and every use of a roster could then fail or wait |
| Map them from a temporary file | That is memory too where `/tmp` is a `tmpfs` |
| Write each text again from the records | Holders sign bytes, and a text that was edited by hand would not come back |
| Share records that are equal | It helps only while a list goes back and forth between the same values |
| **Compress each text against earlier ones, and keep replaced settings for runs of ids** | |

A text that does not shrink to a sixteenth joins the dictionary, so no text depends on more than 6 MB of others. We expected zstd's search for far matches to do by itself. It samples one place in 128, and left 356 kB of a 1.1 MB list in which only the periods had changed. Sampling one in 16 mends that.

Memory still grows with what is really new: each closing, new keys, and names or places that change. The roster's file and the evidence still hold every text whole.
