# N9. A client could hide the memory that it held, and gauges were closed in its place

Status: fixed.

## How it showed

A client with one sensor's key held 65 MB of unread pages, and posted an entry that was too far ahead again and again. When the node reached its limit, it closed 200 of 200 gauges and kept the hoarder.

## The cause

A connection was charged what was allocated in its turns, less what was freed in them. That is wrong for every block that passes between threads, so each such place had a correction.
The one for new entries took 512 bytes off the count, where about 120 were handed over.

## The fix

**The first try** made that one correction exact. A second reader broke it twice:

- **A stranger needs no key.** The bytes of a long entry are allocated by the thread that scans the disk, and freed in the client's turn. Copying old entries from the log wiped out the count as before.
- **It harmed honest gauges.** The list of sensors that vouch for a connection is allocated in its turn and freed outside it. The 512 bytes had hidden that. A gauge's count now rose with every reading, and one that had sent 64,000 entries was closed before 282 strangers.

So the corrections are gone. The allocator ends each block in a tag that names the client for which it was made, and credits that client whoever frees it (`crates/node/src/heap.rs`).
The copies of entries that the node keeps are charged to nobody.

## The test

These are in `crates/tidewatch/tests/cli/memory.rs`, and run real nodes.

| Test | `01c2cc0` | The first try |
|---|---|---|
| `a_stolen_key_hides_nothing_that_its_client_holds` | fails | passes |
| `copies_of_old_entries_hide_nothing_that_a_stranger_holds` | fails | fails |
| `a_gauge_that_has_sent_many_readings_is_not_taken_for_a_hoarder` | passes | fails |

Two unit tests in `heap.rs` check the accounts. In the first reproduction the hoarder is now closed, and 200 of 200 gauges are kept.

## Attempts to break it

Those on the first try are above. Requests for the status, whose answer comes from another thread too, hid nothing.

A second reader (a model) ran the allocator by itself, fully optimised, with freed memory poisoned. Four threads made two million changes to shared blocks: growing, shrinking, alignments of 4,096, requests that must fail,
panics under a charge, and accounts that ended before their blocks. Every account came back to 0. By reading, the `unsafe` is sound as long as every block is freed with the size that it was made with,
which the allocator's contract demands. It was not run under Miri. That reader also looked for blocks that one client can hold at another's expense, by reading, and found none.

## What it cost

Every block of the program is eight bytes longer, and one that is allocated for a client takes four atomic operations more. The allocator has more `unsafe` code than it had.
This was not measured alone: [all the fixes together](../reports/earlier-figures.md#what-the-bug-fixes-cost) cost 10 to 13% of processor time, and a megabyte or two of memory.
