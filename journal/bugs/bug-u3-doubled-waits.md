# U3. Waits that a storm had doubled took 40 s to come down

Status: partly fixed.

## How it showed

For a minute each new author of a valley with one lane was frozen, which brought the waits to 16 times their length. Three seconds later the author and one more node died.
At `01c2cc0`, 16 of 18 simulated seeds missed, with a median p99 of 5.2 s and a worst of 7.9 s. None does now: the median is 0.3 s, and the worst 0.5 s.
Three real runs of each program took 0.4 s at most, so the bug has been seen only in the simulator.

## The cause

Only time undid a doubling, by one step in 10 s.

## The fix

Seven rounds in a row that are wholly certified within the undoubled author timeout undo one doubling. A round that closes before the node has entered it counts as such a round, and as one that took no time.

## The test

`waits_that_a_storm_has_doubled_do_not_slow_the_next_change_of_author` and `rounds_that_close_before_a_node_enters_them_undo_its_doubled_waits`. `mutants/timing.toml` takes out each part.

## Attempts to break it

The first form counted only rounds that the node had entered. But the pace follows the last round that it timed, so after a storm a node could be late for every round, and never time another. It kept its long waits,
and when the quorum came to need it, the stall was 6 s. Two seeds of 24 missed then, and one of 96 does now.

Liars could help for seven rounds, to undo a doubling that the correct nodes need. `fickle` behaves for 1.5 s in every 7. In five valleys, with six seeds each, it did no more harm with the fix than without.
None of those valleys was shown to need doubled waits.

A second reader (a model) switched the counting of rounds that a node has not entered on and off. That made no difference to the misses under `fickle` after a storm with slow disks (32 runs), or under `restless` and `late` with far nodes (24).
Under liars that vote in spells beside far nodes, 7 of 130 runs missed with it, and 7 without. By reading, such a round needs a quorum's certificate, so liars cannot feign one.

## What it cost

Nothing that was measured.

## The second fix

If the author dies just as the storm ends, no quick rounds come first. [`end-of-a-storm`](../../scenarios/end-of-a-storm.toml) missed in 16 seeds of 18, with a median of 6.1 s and a worst of 12 s.

Doubled waits are for vertices and votes that take longer than probes show. A ticket is no slower than a probe, so the waits of an election now double only up to twice the slowest reply or vote.
And [an author that answers no probe](bug-t5-long-round-trips.md) gets 0.8 s, however far the waits have doubled. Now 4 seeds of 31 miss, with a median of 1.5 s. It was not run on real nodes.
The test is `an_author_that_dies_as_a_storm_ends_is_usually_replaced_in_time`.

A second reader traced four seeds that took up to 11 s. In each, a node showed a better ticket long after its turn, in three of them after it had itself echoed the rival's vertex. A node of the bare quorum then gave the newcomer its doubled waits.
A node that was running late at its turn stood as soon as it had caught up. It now lets that term pass, as one with a lane does. The worst of 31 seeds fell from 10.9 to 4.4 s. The test is `a_node_that_ran_late_at_its_turn_shows_no_ticket_afterwards`.
By a third reading, that only withholds a ticket, so it cannot touch safety. Such a node still stands where nobody else has, so it stalls no election. Liars win more often while correct nodes run late.
That reader paused five or all of seven nodes again and again during an election. Of 14 runs one missed, at 4.3 s, and one at `65501da`, at 3.0 s.

## The third fix

Four of 24 seeds still missed, at up to 4.6 s. In each, one node of the bare quorum kept its doubled waits, for one of these reasons.

- **A pause had made it patient,** and a patient node hailed nobody, so it waited out the doubled author timeout. It now hails, and gives a silent author the undoubled one.
- **A reply had spanned a pause,** the peer's or its own. That one round trip lengthened the silence timeout for that peer, and the waits of an election. A slow reply now counts there only if an earlier one, which did not overlap it, was slow too,
  and never if the node itself was paused meanwhile. A path that is really slow still lengthens both, from its second reply on.
- **It showed its better ticket late,** by its own slow clock. [It now answers a rival at once](bug-t3-links-turn-slow.md#the-third-fix).

With the first alone, 1 of 17 seeds missed, at 10.9 s. With all but the node's own pauses, 1 of 500 did, at 3.3 s. Now none of 500 does, and the worst takes 2.0 s.
It was not run on real nodes. The expected failure is now the ordinary test `an_author_that_dies_as_a_storm_ends_is_replaced_in_time`, with its 127 seeds, and `only_a_lasting_delay_lengthens_the_waits_for_a_peer` tests the second cause.

## The fourth fix

A second reader **broke it with an author that dies in the middle of a vertex.** Once one shard had come, nobody hailed the author. A puppet whose waits were fully doubled voted to dismiss it only after 10 s.
Such an author is now hailed too, and if it answers nothing it gets the undoubled vertex timeout. An author that answers keeps the doubled one, and such an author is not hailed while the waits are undoubled.
The test is `an_author_that_dies_in_the_middle_of_a_vertex_does_not_get_the_doubled_waits`, which fails without the fix. No whole valley has shown the case.
A third reader found no fault by reading, nor in 24 further seeds of `end-of-a-storm` (1.7 s at worst) and 318 seeds of the swarm with `--lasting` from 900000 on. None of those aims at the middle of a vertex.

## What is left

The waits stay doubled, for up to 40 s after a storm, wherever probes cannot show that they are needless: for an author that answers and sends no vertex, for echoes that split in the middle of a term, and in valleys of over 128 nodes, which hail nobody.
[`large-storm`](../../scenarios/large-storm.toml) is the expected failure for the last of those. Among 129 nodes, five seeds of six missed, at 3.5 to 4.1 s. Among 128 none did, and the worst took 1.9 s.
`known_issue_an_author_that_answers_and_writes_nothing_…` is the one for the first, with a liar, `idle`, that only this test has. Among seven nodes 9 of 31 seeds missed, at up to 6.4 s. None did with a silent liar, or after a storm of a second.
With two such liars among 13 nodes, 8 of 16 missed, at up to 10 s. Echoes that split have no test of their own.
No fix was tried. A thousand nodes that all hailed one author would fill its link.
