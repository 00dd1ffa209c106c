# G2. One lying node made a firmware gauge's delay grow without bound

Status: fixed.

## How it showed

A liar spent the whole wait of each stage: the challenge, the acknowledgement and the receipt. It then proved only the oldest entry of the request. So it logged one reading in 3 s while one came every 2 s, and was never left.
After five minutes, 120 of 152 readings were logged, 117 of them late, the longest by 64 s.

## The cause

Each stage had a new allowance, and any number of the request counted as service.

## The fix

A node that the gauge relies on has one turn for each reading, from when that was first sent to it. A turn is 0.6 s and six answer waits, or 1.7 s on the drills' link. Less than was asked for is no service.
Receipts that it owes for earlier readings must each come within five answer waits, and must not take many more repeats than there are receipts.

Each liar could still hold one receipt up by its turn, so three in a row took over 3 s. A reading that is about to be late is now [hedged](bug-g32-slow-radio-links.md): two further nodes are asked after each answer's wait, side by side.
On the drills' link that reaches eight more nodes in time, wherever the liars stand in the list. A link with no room for hedges is [what is left of G32](bug-g32-slow-radio-links.md#what-is-left).

## The test

In `crates/firmware/tests/firmware/link.rs`, each of these fails without its rule:

- `a_node_that_gives_each_receipt_at_the_last_moment_is_left`, which is the first reproduction;
- `a_node_that_takes_its_whole_turn_again_for_what_was_sent_meanwhile_is_left`;
- `a_node_that_gives_earlier_receipts_more_slowly_than_readings_come_is_left`.

`three_liars_in_a_row_delay_a_receipt_by_3_s_at_most` was an expected failure until hedges came. `five_liars_anywhere_among_sixteen_nodes_delay_no_receipt_by_over_3_s` draws their places and their kinds.

## Attempts to break it

The first fix counted a turn from the last service. So a gauge that reports five times a second could be kept waiting two turns, again and again. The turn now counts from each reading's own request.
That fix also let a liar drop new readings while it slowly settled a backlog. New readings now have their own receipts due meanwhile.

Its review saw the longest wait at 40% loss each way go from 7.5 to 16 s, in one seed. We ran 400 gauges on seven simulated nodes for 120 s at that loss, with three seeds:

| | p99 | p99.9 | Longest | Bytes a reading |
|---|--:|--:|---|--:|
| `01c2cc0` | 2.98 to 3.07 s | 4.6 to 4.9 s | 9.5, 6.4 and 6.3 s | 1,181 to 1,187 |
| The first fix, with five answer waits | 3.21 to 3.28 s | 4.7 to 4.9 s | 9.5, 6.4 and 6.8 s | 1,246 to 1,261 |
| Now, with K4's fix too | 3.22 to 3.23 s | 4.7 to 4.9 s | 13.9, 9.5 and 6.7 s | 1,210 to 1,220 |

So the p99.9 has not moved, and the longest wait is one reading's luck, though it is longer now in all three seeds. That loss is twice what is promised.

A second reader (a model) made the gauge [ask for fewer receipts at once on a thin link](bug-k4-covered-readings.md#attempts-to-break-it). A liar can pass for such a link, and so give earlier receipts more slowly than before without being left.
Each must still come within five answer waits, and the three tests above pass unchanged.

## What it cost

A gauge leaves an honest node more often when it has bad luck, which is the 0.2 s above. [K4's table](bug-k4-covered-readings.md#what-it-cost) has the cost of both fixes at 20% loss.
