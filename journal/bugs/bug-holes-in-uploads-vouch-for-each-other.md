# Readings that were missing from uploads left a window `clear`

An independent test of [our fix for missing readings](bug-missing-readings-leave-a-window-whole.md) found it. A gauge with a period of a minute sent three uploads that each lacked nine readings. A sum over 15 minutes was `clear`, though the last hole lay in its window.

## The cause

A step between two dates was judged by the gauge's pace, which keeps only the longest pause of each upload. With a hole in each, holes were all that it knew.
That pace also counts the wait between uploads. So with no period, a logger that uploads every 15 minutes could have a hole of any such length at the first try. We found that while tracing the other.

## The fix

How often a gauge is heard from and how often it reads are now kept apart. Steps go by the last 16 steps between its dates, so it makes no difference how they were uploaded. A clock that is ahead has no sound dates, and still goes by its uploads. This is version 6 of the rules.

| Choice | Why not |
|---|---|
| The roster's period alone | A station can give rain less often than its level, and its alerts then never ended |
| Each upload's shortest step | One extra reading in each would make all other steps holes |
| With no period, the middle step and not the second longest | A gauge that reads in bursts would never be `clear`, and its first alert would never end |

## What it costs, and what is left

A logger that reads at uneven times and uploads in batches now has the holes that it would have live, unless it has a period or its rule a `silent_after`. Each gauge takes 80 more bytes.

With no period, a pause that has come twice in 16 steps still passes for a habit. Those are the very dates of a gauge that reads in bursts. With a period, over half of the steps must be that long.

A test of this fix found that bursts of over 16 readings pushed their pause out, so that such a logger's alert never ended. With no period, a pause between dates that three of the last 16 uploads have had is therefore a habit too. Three slow uploads do not fit in that memory, as a further test showed, so two will do for a pause that lies between uploads.

## The tests

`crates/rules/tests/cases/uploads.rs`.
