# A counter's rain was signed again after another input had filled a hole

An independent test of the gauges stopped a service, gave the missed totals with `--file`, and started it again. 70 mm were logged as 100.

**The cause.** Each input's cursor has a copy of the decoder, for its own header. The counter was in that copy too, so the service went on from its own last total.

**The fix.** Each input takes its counters from the last one that had the same fields. If one with other fields has counted further, its totals may be in another unit. The counter then takes a new base, behind a gap.

**What was weighed.** The decoder of the last input alone would not do, since a run on skipped rows may come in between. The first form took the counter with the latest date of any input. One wrong date at the end of an old file then brought a stale total back at every start, and an independent test got 113 mm for 40. To keep counters outside the decoder would need a migration of every cursor.

**What it costs.** A backfill under another declaration costs one step and a gap.

**Test.** `rain_that_another_input_has_counted_meanwhile_is_not_counted_again`, which failed before.
