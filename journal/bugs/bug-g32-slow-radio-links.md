# G32. Radio gauges on slow links missed the 3 s

Status: partly fixed.

## How it showed

Behind 250 to 350 ms and 20% loss each way, 400 simulated gauges had a p99 of 6.1 s. The test's 100 gauges had 7.7 s in their first 10 s. Nothing was lost.

## The cause

One exchange in three fails at that loss, and each failure cost an answer's wait of 0.74 s. One exchange in a hundred fails four or five times. A new node needs one more exchange, for its challenge,
and a dead one showed only after five waits. The gauge made all these tries one after the other.

## The fix

The gauge makes them side by side once a reading is about to be late (`gauge/hedge.rs`). After each answer's wait it asks further nodes for the oldest reading's receipt, and takes it from whoever proves it first.
That begins when there is just time left for a new node and a few tries: after 1.5 s on a quick link, and with the first missing answer on a slow one. One mechanism so covers loss, dead nodes and [liars](bug-g2-dawdling-node.md).

A hedge can do only one thing, which is to settle the oldest reading as saved, by its own verified receipt. A liar that wins the race has thus served the gauge. Hedges end after 6 s, and each settled reading pays for only one round.

## The test

`readings_are_saved_within_3_s_over_a_slow_and_lossy_link` in the simulator's tests, and `gauges_on_slow_radio_links_are_timely` with its 31 seeds, were expected failures.
In `crates/firmware/tests/firmware/link.rs` are `a_further_node_cannot_have_a_reading_called_saved_that_is_not_in_the_log`, `in_a_slow_valley_hedges_are_rationed` and `hedges_do_not_choke_a_link_that_has_no_room_for_them`.

## Attempts to break it

- **The first form ended at 3 s, and asked two nodes a round.** A late reading then held up the next ones. With a third of the nodes censoring on the slow link, 15 seeds of 18 missed.
- **It choked thin links.** At 1,200 bytes a second and no loss, a gauge settled 22 readings of 100, where it had settled all. At 8,000, one that reports five times a second had 58 late readings of 115, where it had none.
  To tell a thin link from a long one by its round trips would let one liar turn hedges off, by answering before it is asked. So the gauge is now told the link's rate, and hedges only where there is room. Both cases are as before.
- **[K4's and G17's searches](bug-g17-lost-spool.md#attempts-to-break-it) were run again,** with slow links, slow seals and slow disks added. In 2,340 runs no reading was falsely called saved or dropped, and no gauge was stuck.
  Readings were doubled only where the spool was set back three times or more.

A second reader (a model) ran one gauge with hedges and without, on links of 8,000 to 20,000 bytes a second, with one to five readings a second, loss and an outage. In none of those 45 cases did hedges make more than one further reading of 90 late.
In valleys with no time to spare they did harm, which is [G35](bug-g35-retries-keep-a-valley-slow.md). By reading, a hedge cannot double a reading or call a wrong one saved, since it checks the receipt against the spool's own entry and settles at once.

That reader found the tests that were expected failures unchanged but for their names, and the scripted world as before at its defaults. `narrow` now tells the gauge the link's rate, so the older tests of the thinnest links run without hedges, as they always did.
Simulated radio links have no rate, so no scenario shows what hedges cost on a thin one.

At first no link of under 8,000 bytes a second had hedges. The room that each waiting reading needs turned out to be limit enough, so `on_a_thin_link_three_liars_in_a_row_delay_a_receipt_by_3_s_at_most` now passes.
That was tried at 3,000 to 7,000 bytes a second, in 36 cases of six seeds each. With a reading every 2 s and 20% loss, 155 readings of 1,920 were late without hedges, and 3 with them, for up to 60% more bytes.
One case was worse, with 115 late of 240 against 75: a reading a second on 3,000 bytes, with three liars and an `answer_wait` too short for a full datagram.

A further reader compared 72 cases of 3,000 to 7,000 bytes a second with `ad12451`, in six seeds each. Of 19,440 readings, 2,842 were late, against 3,339. Six cases had over five more late readings, at worst 199 of 270 against 141.
All six had 20% loss and one or two readings a second, and had at least 42 late readings before. So the hedges are kept: the links that they make worse were far from the promise already.

## What it cost

These are simulated, with seeds 1 to 18. Each link loses 20% each way unless it says otherwise. The p99 is the range of the seeds, and the bytes are their median. Before is `65501da`.

| Case | p99 before | After | Bytes a reading, before | After |
|---|--:|--:|--:|--:|
| 250 to 350 ms, for the first 10 s | 6.6 to 8.6 s | 2.4 to 2.7 s | 792 | 1,447 |
| The same for 40 s | 6.5 to 7.7 s | 2.1 to 2.5 s | 700 | 1,101 |
| The same, and 5 nodes of 16 censor | 7.3 to 10.4 s | 2.6 to 2.7 s | 781 | 1,308 |
| 250 to 350 ms with no loss | 1.4 to 1.4 s | 1.3 to 1.4 s | 437 | 524 |
| 250 to 350 ms with five readings a second | 9.5 to 15.4 s | 9.5 to 18.0 s | 1,069 | 1,292 |
| `slow-radio` | 5.9 to 7.2 s | 1.8 to 2.1 s | 714 | 1,005 |
| 100 to 170 ms | 2.2 to 3.8 s | 1.7 to 1.8 s | 649 | 810 |
| 30 to 70 ms, and 2 nodes of 7 die | 1.6 to 2.1 s | 1.6 to 1.7 s | 732 | 742 |
| 30 to 70 ms, and 5 nodes of 16 censor | 1.5 to 2.4 s | 1.6 to 1.7 s | 735 | 747 |

One run of `radio-gauges` on 1,000 simulated nodes for 40 s had a p99 of 1.73 s and 1,126 bytes, within its 1,200. An earlier one had 1.87 s and 1,096.
`radio-deaths` passed on seven real nodes with 300 gauges, at 1.70 s.
With scripted nodes that all take 2.2 s for a seal, a reading takes 5,400 bytes, where it took 3,500. The library takes 116 kB of flash, where it took 109, and a gauge 4,504 bytes of RAM, where it took 3,864.
`Settings` and `tw_config` have a new field, `bytes_per_s`, so firmware must be built again. C code that leaves it at 0 gets no hedges.

## What is left

- A gauge that reports five times a second still misses on the slow link. Its readings share a request, so most need a second round trip for their own receipts, and each waits for all before it.
  A request for each reading at once, with old receipts asked for twice, took the p50 from 3.7 to 1.4 s in six seeds, but the p99 only to 3.8 to 6.2 s. Quicker repeats did no better. Neither was kept.
  It would take a hedge for each reading too. `known_issue_five_readings_a_second_are_saved_within_3_s_over_a_slow_and_lossy_link` shows it.
- A link of under 3,000 bytes a second for each reading that waits, or with an `answer_wait` of over 1.2 s, has no hedges. Loss, or three liars in a row, can make a reading late there as before.
  `known_issue_on_the_thinnest_links_three_liars_in_a_row_delay_a_receipt_by_3_s_at_most` shows it.
