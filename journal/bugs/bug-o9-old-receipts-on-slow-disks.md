# O9. On a slow disk, an answer in lines lacks its old receipts, or its first line is late

Status: fixed.

## How it showed

The fix for [O3](bug-o3-hung-reads.md) brought this bug, and its file had it among the costs. On real nodes whose every read took 0.7 s, a gauge still waited for its old receipts after 20 s, where it had taken 8 s with `65501da`.
That breaks P40 of [the list](../../audit/promises.md), by which an entry that is handed in again gives its receipt however old it is. It breaks P36 and P20 too. Nothing is lost: the readings are in the log, and stay in the spool.

At `3162572` one old entry was handed to the API's test rig with a wait of 30 s, on a disk that caches nothing.

| Each read takes | In lines, five times | As one answer, once |
|--:|---|---|
| 0.25 s | The receipt, after 0.5 s | The receipt, after 0.5 s |
| 0.4 s | The receipt, after 0.8 s | The receipt, after 0.8 s |
| 0.7 s | **No receipt.** The answer ended after 1.0 to 1.4 s | The receipt, after 2.4 s |
| 1.2 s | **No receipt.** The answer ended after 1.0 to 1.1 s | The receipt, after 4.4 s |

A disk that is slow and not taken to hang breaks P44 instead, by which the first line comes at once. With reads of 0.1 s and 24 old entries in as many pieces, it came after 4.0 s. That half is older than the fix.

## The cause

Old receipts were sought only for the first line, so that had to either wait for them or give them up.
Once a scan had stood in one read for 0.3 s, the first line was sent after a second, and called the old entries `overloaded`. That also ended the search, so each scan finished with nobody left to answer, and the next try started afresh.
`tidewatch gauge` asks for lines. A single answer for several entries gave its search up in the same way, at half of its wait.

## The fix

No limit can tell a slow read from a hung one, so the limit now decides only when a line is sent. The search goes on until `wait_ms` is over, and a later line has what it finds, under the seal that it began with.
New receipts do not wait for it. The first line still says `overloaded`, so clients need no new outcome. A single answer for several entries, with no receipt to give, comes at half of the wait only if one read has lasted all that time.

| Four real nodes, nothing cached, the oldest of 20,003 entries | `65501da` | With the bug | Now |
|---|--:|--:|--:|
| A gauge with two entries, at 0.7 s a read | 8.4 s | none in 20 s | 8.4 s |
| `submit` of one entry, at 0.7 s a read | 4.2 s | none in 15 s | 4.2 s |
| The gauge, at 1 s a read | 12.0 s | not run | 12.1 s |
| `submit`, at 1 s a read | 6.0 s | not run | 6.0 s |

That left two things. A disk whose reads each took under 0.3 s still held up the first line. It is now sent after a second on any disk. The entries that are still sought are `overloaded` in it, and not `waiting`, which would deny that they are logged.

And a search ended with its request, so a client whose wait was shorter than one scan never had its receipt. Python's asks for 4 s, and at 0.7 s a read it had none after 20 s. What a scan finds for a client that has left is now kept,
and answers the next request for that entry, or one that came during the scan. It is proved again under that request's own seal, from the old path and the nodes in memory, so no answer goes back to an older seal.
That fails only if the log has meanwhile grown by half of the entry's age or more, and the entry is then sought anew. At most 2,048 entries are kept, and each address keeps one before any keeps two.

## The test

`a_first_line_comes_at_once_though_reads_are_slow` and `a_client_whose_wait_is_shorter_than_the_search_…` were expected failures, and are unchanged. `what_was_found_for_a_client_that_left_…` checks the newer seal,
the store's `what_a_scan_found_is_proved_again_…` compares each new path with the disk's, and `a_stranger_that_leaves_many_searches_…` tests the bound.

`an_old_receipt_comes_in_a_later_line_once_a_slow_read_ends`, in `node/tests/api/hung_reads.rs`, was an expected failure. Three more there fail without the fix: `a_slow_disk_gives_its_old_receipt_in_a_later_line`,
`a_search_that_stalls_…` and `an_answer_with_no_receipt_at_hand_…`. `lines_end_with_the_wait_though_a_read_hangs` guards the other side.

## Attempts to break it

O3's tests pass unchanged. So did the outside check's plan `hung`, with four nodes, 150 gauges and seed 5, on a development build.

A second reader (a model) ran four real nodes and 150 Linux gauges. Each gauge had 256 readings in its spool that were old in the log, and one new one. Another gauge sent new readings to the same node throughout.
The nodes cached nothing. `65501da` was a release build, and the fix a development build.

| Reads | With the fix | `65501da` |
|---|---|---|
| Hang on the gauges' own node | All 38,550 receipts in 3.9 s | All in 3.7 s |
| Take 0.35 s on all nodes | 7,691 receipts in 45 s; 50 MB; no connection closed | 4,339; 46 MB; none |
| Take 0.7 s on all nodes | 1,443 receipts in 35 s; 90 MB; 270 connections closed | 626; 41 MB; none |
| Hang on all nodes | In 20 s, 87 MB and 219 connections closed | 42 MB; none |

The other gauge's new readings never took over 0.25 s. In a further run at 0.7 s a read, a follower kept its stream while 229 connections were closed. When the disks recovered, every gauge finished,
and each of the 38,550 receipts came once and matched the log. No gauge said that a node had lied. `submit` got its receipt from such disks too.

By reading, the gauge checks each line under that line's own seal, and Python asks for no lines. The audit and the outside check both let `saved` follow `overloaded`. The outside check compares a seal only with what was shown before the request was sent.
Neither was run against such lines. What `docs/api.md` says of them agrees with the code. The file's 15 tests passed eight times, four at once on three cores.

The second reader also checked the changed tests, and they are as strict. The former expected failure lost only its marker and its prefix. The two unit tests in `scanner.rs` passed one deadline for both
`impatient_at` and `deadline`, and ran no scan, so the argument that they lost had no effect. Their assertions are unchanged.

The early first line had been put off for fear that gauges would hand their runs in again and again. Its author ran four real nodes whose reads took 0.1 s, and 60 Linux gauges with 256 old entries each.
All 15,360 receipts came in 12 s, with 34 MB in a node at most, against 20 s and 29 MB with `ad12451`. That is one run of each on a busy machine, and thousands of gauges were not tried.
At 0.7 s a read, a client that asked with a wait of 1 s had its receipt after 4 s, and from `ad12451` none in 20 s.

A second reader of the early line and the kept entries ran 1,000 Linux gauges with 256 old entries each, against four real nodes whose reads took 0.1 s. Strangers at 200 addresses asked for old receipts and left after half a second.
All of that shared four cores, and was stopped after 75 s. The gauges had 18,618 receipts by then, and a node took 106 MB at most, against 3,248 and 102 MB with `ad12451`. That is one run of each.
By reading, what is kept is bounded, and a stranger that asks for the very entries of a gauge can have them ousted as its own, which costs that gauge a further search.
The outside check now takes `overloaded` in a line from a second on, for logged numbers only. That is just what `docs/api.md` now says, and the two former expected failures lost only their markers and prefixes.

## What it cost

On a node whose read hangs, an answer in lines with old entries stays open until `wait_ms` is over. An entry can be `overloaded` in one line and `saved` in a later one, whose seal can be older than those before it.

A gauge that hears `overloaded` hands its run in again after about a second, while its earlier requests stay open. So if the reads of all nodes stall, 150 gauges with backlogs of old entries bring their node to its limit of memory,
and it closes connections to stay there. New readings were not held up by that.

What is kept takes up to about 2 MB. A client must come back to the same node for it, before 2,048 other addresses have left searches there.
