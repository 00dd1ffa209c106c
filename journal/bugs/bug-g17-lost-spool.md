# G17. Firmware whose spool was lost dropped its readings

Status: partly fixed.

## How it showed

It was found by reading, and then reproduced with `gauge.c` on four real nodes. With the log at 5 and an empty spool, it said "recorded 1, taken 1", and the reading was gone.
So it would go on until it had passed its old count. The documents advised a new key, which means a new network. An old copy of a spool lost readings in the same way.

## The cause

The gauge released a reading whose number was taken, and had no way to learn its last number.

## The fix

A reading whose number is taken is signed again, with its own time, before it is released. The same run now says "taken 1 and signed again as 6, saved 6".

- The gauge first asks the new path `/l` for the receipt of the sensor's last entry, and goes on after that. A node's word would not do, since a gauge that skips too many numbers is shut out for good.
  A liar can still name too early an entry, so a node is asked only once, and then left.
- The spool's places go on where the numbers jump, so a ring in flash needs no holes. `queue.rs` works the jumps out from the entries' own numbers.
- A release need not survive a power cut, so a reading could be signed again twice. `Spool::append` therefore stores how far the spool is released, in the same record as the entry.
- A gap of several numbers may lie after the reading in the log. The firmware's own gaps have one number, so another program must have had the key. The gauge believes such a gap only if f + 1 nodes show it
  in one lap of its list, or most of a list that is shorter than 2f. One of those is correct, and would have shown the reading. At first a lap without a better answer was enough, so that one liar and some loss doubled a reading.
- If the copy cannot be stored, the reading stays, and the gauge tries again after 3 s.

## The test

In `crates/firmware/tests/firmware/link.rs`, each of these failed with a part of the fix taken out:

- `a_gauge_whose_spool_is_lost_goes_on_from_the_logs_end_whatever_a_liar_says_of_that`;
- `power_cuts_while_readings_are_signed_again_lose_and_double_none`;
- `damage_where_the_numbers_jump_holds_up_no_later_reading`;
- `a_reading_whose_number_is_taken_stays_in_a_spool_that_cannot_store_its_copy`.

`a_gap_over_a_saved_reading_doubles_nothing_while_only_a_liar_answers` was an expected failure until the nodes that show a gap were counted.

`crates/firmware-c/check` runs a lost spool, a lost note and an old copy against real nodes.

## Attempts to break it

[K4's search](bug-k4-covered-readings.md#attempts-to-break-it) signed 8,809 readings again, and lost none. In 53 of its 2,000 runs a reading was logged twice. Each of those had lost or set back its spool at least twice.
A spool with two waiting readings, written by the `gauge.c` of `01c2cc0`, was taken up by the new one, and both were saved.

A second reader (a model) searched with gauges that start on a lost spool and restart every second or so, with torn slots, a liar, and any set of slots unreadable at a start or for a while. Of 800 runs, 42 dropped a reading and 2 were stuck for good.

- **A reading was dropped that could be read again.** An entry that is unreadable at a start is counted to the run after it. Under that wrong number it passed for damaged, and was reported lost.
  The gauge now finds the runs afresh before it gives such an entry up. The test is `a_reading_after_a_jump_that_cannot_be_read_at_the_start_is_not_dropped`.
- **The log waited for a number that no entry had,** when an entry was given up or a new one numbered in such a wrong run. Once the numbers have jumped and a node has failed it, the gauge now signs a gap for a number before its oldest
  if the next node says that the log waits for that. A liar gains a gap for a number that is taken. The test is `a_number_that_was_passed_over_while_entries_could_not_be_read_holds_up_no_reading`.

Both tests fail without these mends. With them, 4,000 runs of that search called none saved falsely, dropped none that could be read, doubled none, and were never stuck.
K4's search was run again too, and doubled readings only in runs that set the spool back at least twice.

A third reader added a liar to that search that says at random which number the log waits for, and keeps all entries that it gets. Every gap that the gauge had ever signed was put into the log when its number came up, often before the true reading.
In 2,400 runs the liar got 3,870 requests with a lone gap, and 3,171 gaps were logged so. No reading was dropped that could be read, doubled or falsely called saved, and no gauge was stuck.
A gap can take the number of a waiting reading, but that reading's own receipt then shows it, and it is signed again once.

- **An outage let one liar use a wide gap.** The turns that passed while the link was down counted as the honest nodes' say. With one liar among four and an outage just after it had shown the gap, 32 runs of 200 logged the reading twice.
  The gauge now starts the count afresh once all its nodes have failed it, and none of the 200 does. `an_outage_does_not_let_a_liar_use_a_gap_over_a_saved_reading` fails without that.
  With one live node among 16 and up to 40% loss, a true wide gap was still believed in all of 20 runs.
- **The expected failure for a wide gap was split fairly.** The passing test has the first one's log and assertion, with up to three liars that answer every request, and also compares what is settled. The new expected failure is the same with no honest answer.

A fourth reader looked for a gauge that the fresh count leaves stuck before a true wide gap. In 576 runs on 1 to 10 nodes, with as few as one that works, outages, 20% loss and slow disks, each reading was logged once.
Of 80 outages of 0 to 20 s just after one liar among four had shown the gap, those of 2 and 2.25 s doubled the reading. They cover just the honest nodes' turns. The count of nodes that show the gap has since ended that.

A fifth reader found no way, by reading, for one node to be counted twice in a lap, and the test that was an expected failure unchanged but for its name.
The `gauge.c` of `01c2cc0` and that of `65501da` each had 30 readings saved by new nodes, and the new one took up 20 more from each one's spool.

## What it cost

`Spool::append` has one more argument, and a spool must keep its last entry readable and one place free. Nodes must be upgraded before the firmware: one without `/l` refuses the request, and the reading waits in the spool.
Readings that are signed again may follow newer ones, and new readings wait until the taken ones before them are settled.
A gauge that can reach too few of its nodes waits ten minutes before a true wide gap.

## What is left

Two cases log a reading twice, and lose nothing. In each, the gauge sees just what it would see in another history, in which it must sign the reading again or lose it. It takes the side that loses nothing.
Their tests are `known_issue_a_copy_of_a_spool_from_before_a_reading_was_signed_again_doubles_nothing` and `known_issue_a_gap_among_foreign_entries_doubles_nothing_if_only_a_liar_answers_for_ten_minutes`.

**A copy of the spool is put back that is from before one of its readings was signed again.** A spool that loses both the new copy's slot and its note of what is released is the same. An empty spool is safe.
In both of these histories the gauge starts on a spool that holds reading X as number 1, and the log holds five other readings, and then X's time and values as number 6.

1. X was signed again as 6, and the spool was then put back. To sign it again doubles it.
2. Number 6 is a reading of an earlier life, which had the same time and values: two tips of a rain gauge share a timestamp, or the clock began afresh when the spool was lost. Not to sign X again loses it.

An entry has no name but its number, so the spools and the logs are equal byte for byte, and no search of the log can tell them apart.
`a_reading_is_signed_again_though_the_log_holds_another_with_its_time_and_values` builds both, compares them, and holds the gauge to the second's answer.
Could the program keep more? It was thought that a copy which names its first number would do, but it would lose a reading. Let the spool be lost a second time, and the clock begin afresh again. A new reading with X's time and values is then number 1,
and the log holds a copy of a number 1 with those. Spool and log are again those of the first history, whatever a copy says of its origin, in its payload or in its signature's nonce.
`a_reading_is_signed_again_though_an_earlier_life_signed_the_like_of_it_again` builds that. So each reading would need a name that is drawn at random, from a source that the firmware is not given, in a new kind of entry.
And the log would have to refuse a second entry of that name, for ever. A search by the gauge would not do even then:
a liar may hold the first copy back, under a number that the log has not reached, and hand it in after the second.

**A wide gap overlaps a saved reading, and for ten minutes only liars answer the gauge.** [The sealed chain](../decisions/one-proof-for-many-readings.md) has since settled this where the gap is the only foreign entry. What remains is outside the promises, which need 2f + 1 correct nodes. If most of a short list lie, one lap in which the others miss their turns is enough.
The other history has a correct node that truly shows the gap, and other nodes that are gone for good. A gauge that waited for those would fill its spool, and lose every later reading.
`a_gauge_with_one_node_left_believes_a_wide_gap_after_ten_minutes` has that side.
