# A known miss could grow without failing any test

Status: fixed.

## How it showed

An independent review of the tests found that an author's death on long links had gone from 4 to 5 s up to 7 s, and that a thin node was late six times as often. No test had failed. It also found that drills took answers which an ordinary client is refused, and that `backlog` ran only with packs.

## The cause

An expected failure stopped at its first miss, of whatever size.

## The fix

Each expected failure of time in the simulator now has a `Ceiling`: of so many seeds, so many may miss, and by so much. Beyond that it fails in words that are not expected.

We weighed a limit on the worst seed alone. But any change of timing deals all seeds anew, and with over 40 such tests one would nearly always draw a new worst case. So the limit holds for all seeds but one, which may take twice as long.
The costliest scenarios have only one to three seeds, so their ceilings catch a longer miss, and not a more frequent one.

The first run found a miss of 15.3 s, in seed 14 of `satellite-one` at 20% loss, where the known issues said 3 to 6 s.

A drill's start and its readers now ask as any client does. They had taken old answers because a request past the log's end adds a mark, so that the logs never rested at one size. They now ask for the seal first, and never past it.
The drill's light followers still take old answers, as real ones do. They prove a view fresh themselves, and the judge holds each such view against all that was saved.

## The tests

`a_longer_miss_does_not_pass_for_the_known_one`, `a_more_frequent_miss_does_not_pass_for_the_known_one`, and `a_backlog_on_slow_disks_drains_in_time_with_packs_and_without`, which cuts both files to seven nodes and 1,000 gauges.
