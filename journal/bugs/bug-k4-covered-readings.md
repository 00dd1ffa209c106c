# K4. The firmware called a reading saved that was not in the log

Status: fixed.

## How it showed

A gauge started on an old copy of its spool, and a node handed in reading 4 of its earlier life late. The gauge had signed a new reading 4 by then.
It reported `Saved { number: 5, covered: 1 }` and released both, while the log held the other reading 4. The documents excluded this by assuming that a spool never goes back.

## The cause

A receipt shows that all earlier numbers are in the log, and not which entries hold them. The gauge let it cover earlier readings unless it had a reason for doubt, and after a start it doubted only one number past the spool's last.
A liar can keep back any number for any time. It took no `receipt_interval`: a gauge that reports often passes over receipts too.

## The fix

Only its own receipt settles a reading. Covering is gone, and with it all doubts. One request at a time hands in new entries and asks for the last one's receipt.
Once a node has proved a number, it owes all earlier receipts at once, and `collector.rs` asks for those, eight at a time.

A microcontroller cannot afford two pairings for each reading. But the path of the newest receipt holds the hashes of all complete subtrees before it, under a seal that has been checked.
So an earlier reading's path need only lead to one of those. A `receipt_interval` thus still takes two pairings an interval.

These were weighed, and not built:

- To doubt more numbers after a start only narrows the bug, since a liar can hold any.
- A hash of the last reading in each new one proves nothing unless the log enforces the chain, which would change every entry and the consensus.
- One seal for all of an interval's paths saves little. Readings 2 s apart share no more of their paths than the trimming leaves out already.

The first form asked for four receipts at a time, and sent each repeat once. `radio-censors` then missed its `worst_p99_ms` with seed 1, at 3,061 ms. Sending repeats twice did not mend that.
It passed with eight at a time and [G2's longer turn](bug-g2-dawdling-node.md), which were tried together.

## The test

In `crates/firmware/tests/firmware/link.rs`: `an_entry_of_an_earlier_life_that_is_logged_late_gets_no_reading_called_saved`, which is the first reproduction, and `however_late_an_entry_of_an_earlier_life_is_logged_no_reading_is_lost`.
With covering put back, these and eight more fail. `the_path_of_another_entry_does_not_pass_for_an_earlier_readings` fails if the check without pairings takes any path.

## Attempts to break it

A search ran 2,000 gauges of 60 readings each, at 0, 20 and 40% loss, with and without an interval. One node changed among 14 kinds of behaviour at random. The gauges met power cuts, lost spools, old copies,
damaged and briefly unreadable entries, and entries of earlier lives that were logged late. None called a reading saved falsely, dropped one that it could still read, or was stuck.
It ran before the last change for [G1](bug-g1-rewinding-node.md), and is not among the tests.

A second reader tried these:

- **The check without pairings held.** It was given 2.8 million proofs with false indices, cut paths and other entries, for every pair of kept receipts in a log of 19. It took only true ones.
- **Eight requests at once choked a thin link.** At 2,400 bytes a second, with an interval and no loss, they and their double repeats filled the link with copies. After five minutes, 673 receipts had settled 64 readings of 150,
  and the gauge fell ever further behind. The gauge now asks for one fewer at a time whenever an answer comes late without a repeat, for half as many after a node that it waited for in vain, and for one more after each answer in time.
  It doubles repeats only at the full eight. `on_a_thin_link_the_receipts_of_an_interval_do_not_crowd_each_other_out` fails without that.
  The first form took a slow disk for a thin link, and needed over three times as long for a backlog there. A node's acknowledgement now widens it again.
  At 600 bytes a second and 20% loss, the gauge still fell behind when its `answer_wait` was too short for a full datagram, and kept up when it was not.
- **Scripted nodes that all took a second for every old receipt settled nothing** without loss. With 0.7 s, a backlog of 100 took 19 s. A node has about 0.9 s. That was mended later, as told below.
- **The wait of 84 s below came from this fix and [O1's](bug-o1-n7-coap-words.md) together,** and is mended there. In that drill, with builds for release, the longest wait was 65.0 s at `01c2cc0`, 81.5 s with both fixes, and 65.9 s now.
  A reading now takes 1,340 bytes in it.

The second reader also checked the tests that the fix changed:

- The six in `link.rs` that expected `covered` or a bare `Taken` keep their workloads and waits, and compare the whole list of what is settled, so they are as strict.
  One of them now expects 63 receipts where it had 3. That is the fix's cost, and it holds the pairings to 3 instead.
- This bug's own test had been given 140 s in place of 70, which was laxer for the first five readings. It has its 70 s again, and then waits for the new copy alone.
- `crates/firmware-c/check` had been given 30 s in place of 10 for the log. Nothing in the fix needs that, so it has 10 again.
- The simulator's test of bytes with an interval was not wrong. The system no longer meets it, and its limit of 350 stands unchanged as an expected failure, with the same workload. The rest of that test is as it was.

A third reader (a model) ran that stall against `01c2cc0` too. Four scripted nodes took a fixed time for the receipt of any number that was logged before they were asked, with no cache. These are the readings settled and logged after 200 s without loss, for seed 1:

| The gauge, and the disks' time | `01c2cc0` | With this fix | Now |
|---|--:|--:|--:|
| 100 readings with a receipt a minute, 1 s | 94 and 100 | **1 and 35** | 77 and 100 |
| The same, 1.3 s | 94 and 100 | **1 and 35** | 75 and 100 |
| The same, 1.45 s | 94 and 100 | **1 and 35** | **1** and 100 |
| A backlog of 100 and 100 more, 1 s | 0 and 12 | 0 and 42 | 200 and 200 |
| A restart with 5 logged but not released, and 100 more, 1 s | 0 and 6 | 0 and 9 | 105 and 105 |

So with an interval the stall was new, and it kept new readings out of the log too. The gauge left each node just before its answer, and asked the next for the same receipt.
It now gives a node that has acknowledged twice the time, if an earlier node has proved the number or more than six in a row have failed. A liar gains 0.6 s in those cases.
Both tests whose names end in `take_a_second_for_old_receipts_do_not_stall_a_gauge` fail without that. With 20% loss and 1.3 s, a gauge gets on, but can fall behind. This was not run with real slow disks.

A further reader ran [G17's search for a stuck gauge](bug-g17-lost-spool.md#attempts-to-break-it) with old receipts that take 1 and 1.3 s, in 288 of its runs, and none was stuck. What a liar gains by the longer wait was not measured again.

## What it cost

These are simulated, with seeds 1 to 3 unless it says one. Before is `01c2cc0`, so the figures include G2's fix.

| Scenario | p99 until saved, before | After | Bytes a reading, before | After |
|---|--:|--:|--:|--:|
| `radio-gauges` on 24 nodes | 1.47 to 1.50 s | 1.52 to 1.53 s | 879 to 884 | 903 to 908 |
| `radio-deaths` | 1.58 to 1.64 s | 1.64 to 1.77 s | 803 to 806 | 819 to 829 |
| `radio-censors` | 1.72 to 1.74 s | 1.81 to 1.88 s | 913 to 917 | 940 to 943 |
| `radio-minute` on 12 nodes, with 400 gauges for 140 s, one seed | 63.8 s | 63.9 s | **234** | **1,306** |

With 1,000 simulated nodes, one run of `radio-gauges` for 40 s gave 1.87 s and 1,096 bytes. An earlier record of that has 1.72 to 1.78 s and about 1,060.

With an interval, the receipts come from the nodes' disks. On four real nodes that shared three busy cores, in a build for development, 1,000 gauges at one address saved all 82,600 readings of `radio-minute`, cut to 140 s.
But they took 2,193 bytes a reading, and the longest wait was 84 s, against the limit of 70, until the mend above.

The library takes 109 kB of flash, where it took 101, and a gauge 3,864 bytes of RAM, where it took 2,944. Its deepest stack is still 27 kB. Its interface changed: `covered` is gone, and `next_saved` became `next_settled`. Firmware must be built again.

## What is left

No reading is called saved falsely. But the fix brought two lesser bugs, which are [G34](bug-g34-a-receipt-for-each-reading.md). Very slow disks left a gauge unsettled, which is mended. An interval still saves no bytes.
