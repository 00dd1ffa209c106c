# U2, O5. A slow spell outlived itself in the timers and the sending rate

Status: partly fixed.

## How it showed

The links of ten nodes had delays of 1 to 3 s for 10 s. They then returned to 40 ms and 20% loss, with exactly a quorum left. The first new reading took 9.4 s on real nodes, where 5 are promised.
In 18 simulated seeds of `01c2cc0` it took 4.4 s at the median, and 8.7 s at worst. In 60 seeds it now takes 1.4 s, and 2.6 s at worst.
In three real runs, side by side on a busy machine, it took 4.6, 5.9 and 3.0 s before, and 1.8, 2.8 and 1.3 s now.

## The cause

1. Replies that the spell had held up arrived after those to later probes, and replaced them.
2. The panel is probed one peer at a time, so nodes recovered seconds apart. The last of them stood late, and split the election.
3. The spell's delays passed for queues, and cut the rate to 16 kB/s, from which it climbs slowly. The new authors could not spread their vertices, and were dismissed.

## The fix

An overtaken reply is not a sample. A reply that is far quicker than expected has the node probe its whole panel, twice a second at most. When the round trip falls to a quarter after 4 s or more, the node learns its rate anew,
and drops any survey that is open.

## The test

`a_bare_quorum_resumes_soon_after_a_spell_of_slow_links`, `a_rate_that_was_cut_in_a_slow_spell_is_learned_anew_when_that_ends` and `a_survey_from_a_slow_spell_cuts_no_rate_once_the_spell_has_ended`. `mutants/timing.toml` takes out the last two parts.

## Attempts to break it

At first the open survey was kept. In one seed of 60, a node's rate fell to 16 kB/s again after the spell, and the valley resumed in 5.9 s. With the survey dropped, the worst of those seeds takes 2.6 s.

Two liars that are near a far node can make its round trip rise and fall, and so have it learn its rate anew every 4 s. The new liar `fickle` tries that every 7 s. On seven nodes with links of 0.6 Mbit/s and 0.5 to 400 ms,
3 seeds of 12 missed with the fix and 3 without, with the same median and worst. The node then sends at twice its proved rate until the next survey, as after any start.

At `ad12451` the first of those tests no longer failed when the rate was not learned anew. A second reader (a model) switched that off in eight seeds of a spell without jitter: the median and worst p99 were the same, and one seed missed either way.
So no valley was found that still needs it. It stays, since such a spell can still pass for a queue. The second test fails without it, and the planted bug now names that one.

## What it cost

Up to two more surveys a second, while replies keep turning quicker.

## What is left

A spell that nodes see for less than 4 s can still leave their rates low. That is [O19](bug-o19-short-slow-spell.md), which has the expected failure.
