# T5. On long round trips, a change of author took more than 3 s

Status: partly fixed.

## How it showed

With a round trip of 300 ms everywhere, 20% loss and f deaths, 14 of 18 simulated seeds of `01c2cc0` missed, with a median of 3.4 s, and a real run took 3.2 s. A round trip of 140 ms held in nearly all runs.
Here seven nodes lose a fifth, and two authors die. The simulated figures are of 18 seeds: those that missed, the median p99, and the worst.

| Round trip | `65501da` | Now |
|---|--:|--:|
| 300 ms | 17; 4.0 s; 5.1 s | none; 2.6 s; 2.8 s |
| The same in three real runs, side by side on a busy machine | 4.0, 3.8 and 4.5 s | 2.5, 2.4 and 2.4 s |
| 600 ms | 18; 7.1 s; 8.7 s | **18**; 5.1 s; 6.4 s |

## The cause

A change of author took over ten round trips. A dead author got four and a half, which is what a living one may need for a late start, two hops and a repair. Each of the five later stages took two hops, through a relay or an aggregator.
A lost vote was repeated after two and a half round trips, and a lost vertex was asked for after nearly four. The dead author's readings stayed with it until its dismissal, while the other lanes wrote their last vertices.

## The fix

- A node probes an author of whom it has seen nothing. One that answers no probe times out after 1.6 round trips.
- Readings leave an author as soon as it has timed out at their node with no sign of its vertex.
- In a valley of up to 16, votes and small vertices also go the direct way to distant peers, which saves a hop at each stage.
- Lost votes and shards are made up for sooner.

[The protocol](../../docs/protocol.md#timers) has the details. None of this changes what a node may sign. In 12 seeds at 300 ms, the changes to votes, those to shards and the probes each left all 12 missing, so it takes them together.

## The test

`authors_change_in_time_on_round_trips_of_300_ms`. `mutants/timing.toml` takes out the probes and the direct ways. The puppet's `long_paths` tests the moving of readings and the earlier repeats, and each of its tests failed with its planted bug.

## Attempts to break it

Shorter timeouts once [let liars dismiss correct authors](bug-t2-far-nodes.md#attempts-to-break-it). This one is short only for an author that sends the node no datagram at all, and no liar can bring that about short of jamming a link.
`far_nodes_do_not_help_liars_to_dismiss_correct_authors` still passes. Of 18 seeds, `far-ouster` missed in 6, against 8 before, and `small-lurk` in 8, against 7.

The first form spent its further bytes on any link. On full ones, `thin-backlog` then took about twice as long, in eight seeds. So the direct ways and the earlier votes now need a link that has shown no queue for a while.
It now misses in 5 of those seeds, against 6 before, with a median of 6.1 s in both. A liar can hide a queue, but `full-false-clock` is much as it was: 21 of 24 seeds miss, with a median of 7.2 s, against 18 and 8.4 s.
With all these fixes, 4,000 seeds of the swarm and 4,000 resting ones passed.

These gained too little to keep: a shorter wait for offers, and a round trip that follows only the newest replies, which also unsettled the timers beside far nodes.

A second reader (a model) **broke it with pauses.** On seven nodes with round trips of 230 ms, an author was frozen for 0.6 s every second. Each pause now cost a change of author. Of 18 seeds, 17 missed, against 2 at `65501da`, and with an ousting liar 18 against 5.
So a node that hears again from an author which it gave up, within the time that a living one gets, hails nobody for a minute. That leaves 2 and 4 misses, and none at 300 ms with deaths. The test is `authors_that_keep_pausing_are_waited_for_on_long_round_trips`.
A liar that feigns such a pause gains the old timeout for that minute, and so does an author's death that follows a real pause.

Before that mend, the same reader compared 18 seeds with `65501da` for each of 15 kinds of liar, two of seven nodes, on round trips of 140 ms with bursty loss. None missed more often, and neither did cut links, long bursts of loss, jitter or starved processors.
Nodes sent up to twice the bytes. `small-lurk` missed in 9 seeds against 7, `small-sniper` in 11 against 12, and `far-ouster` in 6 against 8.
One run of the outside check's `jitter`, with a debug build on two busy cores, missed only where every link takes 300 ms, at 3.02 s.
After the mend, 21 shipped scenarios were cut to seven nodes and at most 30 s, and run in six seeds. The 18 that passed at `65501da` still did. Each planted bug of these fixes was put in by hand, and its test failed.

A third reader measured that last case. On round trips of 300 ms with a fifth lost, one author paused for a second, and two died 7 s later. Of 18 seeds, 17 missed, with a median of 3.5 s and a worst of 4.0 s, where none misses without the pause.
At 240 ms, 8 missed, and at 200 ms none. At `65501da` all of seven seeds missed at 300 ms, with a median of 4.0 s, so the mend gives back part of a gain and no more.
Loss alone did not bring the patience about: with the deaths after 42 s, none of seven seeds missed.

## What it cost

At 300 ms a node sends 72 kB/s, where it sent 47. Little changes where round trips are under 50 ms. An author whose process pauses for 0.4 s or more is dismissed sooner on long paths than it was, about once a minute at most.

## The second fix

A trace at 320 ms counts, from the dead author's round to the seal of the readings that waited: 2.3 round trips to find it silent, or 4.8 for a patient node; half for the dismissal; half for the nil; 1.9 for the new author to wait for offers, partly meanwhile; and about 2.5 for its vertex, echo and seal.

- **The wait for offers is needless while another lane has kept its author.** On a long path with room, readings now go to such lanes, and the new author writes at once.
- **One pause no longer makes a node patient.** It takes two within a minute.
- [Elections split less often, dead authors are no relays](bug-t3-links-turn-slow.md#the-third-fix), and [lost vertices are asked for sooner](bug-t2-far-nodes.md#the-third-fix).

| Seeds that missed; median p99; worst | Before | Now |
|---|--:|--:|
| 300 ms, after one pause ([`pause-then-death`](../../scenarios/pause-then-death.toml)) | 23 of 24; 3.5 s; 4.2 s | none of 40; 2.3 s; 2.7 s |
| The same in three real runs, side by side on a busy machine | 4.5, 3.8 and 3.6 s | 2.4, 2.3 and 2.4 s |
| 600 ms | 8 of 8; 5.1 s; 5.9 s | **8** of 8; 4.3 s; 4.8 s |
| An author paused every second | 1 of 8; 2.3 s; 3.1 s | none of 8; 2.2 s; 2.7 s |
| The same beside an ousting liar | 8 of 32; 2.4 s; 4.5 s | **12** of 32; 2.7 s; 4.9 s |

The last row is the cost: a run of pauses now brings two needless changes of author, where it brought one. `authors_that_die_soon_after_a_pause_are_replaced_in_time` was an expected failure.

A second reader measured that cost again, with only this rule switched: 13 of 48 seeds missed, against 6. With the old rule `pause-then-death` missed in 12 of 16, and that needs no liar and only one pause. So the old bug was worse, and the rule stays.
The rule came with `6e10240`, and is the second pause that `Contact::received` asks for. After one pause, a node cannot know whether the next silence is another pause or a death, so either choice misses in one of these two files.
[`pauses-beside-an-ouster`](../../scenarios/known-issues/pauses-beside-an-ouster.toml) is an expected failure.

With no patience at all, those last two missed in 9 and 17 of 24. To halve the new author's wait before its own echo, and to count the others' wait from their nil, gained 0.1 s each. They were not kept, since those waits guard against splits, which cost seconds.

## What is left

At 600 ms the promise leaves five round trips, and a change of author still takes about seven. [`all-far`](../../scenarios/known-issues/all-far.toml) is an expected failure.
So is [`pauses-then-death`](../../scenarios/known-issues/pauses-then-death.toml), which misses in 21 of 40 seeds, by up to 1.1 s, since two pauses or one liar take the shorter timeout away for a minute. Valleys of over 16 nodes take no direct ways, and those of over 128 probe no author.
