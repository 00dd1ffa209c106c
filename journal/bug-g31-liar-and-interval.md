# G31. With a `receipt_interval`, one liar held a gauge's readings for that interval

Status: partly fixed.

## How it showed

A node said that it had each reading and that all earlier ones were in the log, and dropped them. With an interval of a minute, nothing reached the log until the receipt was due. Nothing was lost, but this broke promise 4 with one liar.

## The cause

Between receipts the gauge has only its node's word. To catch the liar within 3 s takes a checked seal every 3 s, which is what an interval is there to avoid.

## The fix

The liar need not be caught. The gauge hands each reading to f further nodes, until they acknowledge it, so that a correct node has it (`gauge/spread.rs`). It goes to four at most, or to half of a short list.
The copies wait 1.5 s on a quick link. A correct node has got the reading logged by then, so they cost the valley next to nothing.
They go to the same nodes each time. A reading that only liars had would hold up all later ones, so fresh choices would hit far more readings.

## The test

`with_a_receipt_a_minute_a_liar_holds_no_reading_back`, in `crates/firmware/tests/firmware/link.rs`, was an expected failure. `with_a_receipt_a_minute_four_liars_hold_no_reading_back` has 16 nodes.

## Attempts to break it

At 1,200 bytes a second, the copies and an interval's receipts crowded each other out: a gauge settled 14 readings of 100, where it had settled 68. On a thin link the copies now wait while old receipts are collected.
It then settled 86 of 115, against 93 before the fix.

With 20% loss and 18 seeds, one liar among four left 3 readings of 450 out of the log for 3 s, and 1 on a link of 300 ms. Four liars in a row among 16 left none, but 14 on the slow link.
Only one node that has the reading is correct then, and there is time for few tries.

**A second reader found that a fade of a second gave one liar the whole interval again.** If the link was down just while a reading's copies went out, and the liar had acknowledged it, the gauge took the other nodes for dead and passed on.
Only the liar had that reading, so all later copies waited behind it: 1 reading of 9 was logged. An errand that no node answers is now tried again, with its first reading alone.
`with_a_receipt_a_minute_a_short_fade_leaves_no_reading_to_a_liar_alone` fails without that, and `with_a_receipt_a_minute_copies_that_nobody_answers_do_not_grow` limits its cost.
The test that was an expected failure is unchanged but for its name.

A third reader moved a fade of 1.1 s over the copies, in 60 seeds with 20% loss. One liar among four held nothing back. Two among seven held all later readings in 2 seeds, and four among 16 in 4, as told below.

## What it cost

With 16 simulated nodes and 20% loss, a reading takes 2,250 bytes, where it took 1,155. With four scripted nodes and no loss it takes about 170 more.

## What is left

In a valley of 16 nodes or more, five liars in a row still hold a gauge's readings. If a third lie and the list is random, that is one gauge in 243. To end it takes a copy for each node that may lie, which is 333 in the largest valley.
`known_issue_with_a_receipt_a_minute_five_liars_in_a_row_hold_no_reading_back` shows it. On a thin link one liar can still hold new readings while the gauge collects old receipts.

With two liars or more, a fade can still give them the interval. If one of them has acknowledged its copy and the fade hides all correct nodes, the gauge takes those for dead and passes on, and later copies wait behind that reading.
`known_issue_with_a_receipt_a_minute_a_short_fade_leaves_no_reading_to_two_liars_alone` shows it. It would take a gauge that goes back when a further node says that it lacks an earlier reading. That was not built.
