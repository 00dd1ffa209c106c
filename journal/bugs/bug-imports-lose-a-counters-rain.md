# Imports lost a counter's rain

**Found by** an independent test of 7c0900c6.

## How it showed

Three daily files of 24 mm gave sums of 24, 23 and 23, with no gap. And after one live total that was dated 2000-01-01, no import added any rain.

## The cause

Each import began its counters anew, so its first total had no step. And all the time since a live counter's first total was left to that counter.

## The fix

The spool keeps both ends of each imported file, in `decode/stretch.rs`. When a file has been read, the steps to its neighbours on both sides are worked out by the counter's own code, so wraps, resets and glitches count as in one file. To carry one counter from import to import would have been simpler. But files come in any order, and March after January would have held February's rain, and doubled it once February came. So files are joined only if the time between them is about one that they have within.

A live counter's first silence of over a year is taken for an unset clock, and is left to imports.

## Tests

`files_of_a_counter_in_any_order_give_the_steps_of_one_file`, `no_step_joins_files_across_a_hole_or_of_two_units`, `a_live_total_under_an_unset_clock_keeps_no_rain_from_an_import`, and `imports_of_a_counters_files_lose_no_rain_between_them` on real nodes.

## What it costs, and what is left

The ends of 64 files take about 15 kB. After a true silence of over a year, an import for that time doubles the one step that spans it. The step from an import to the first live total is still missing, which is a known issue.
