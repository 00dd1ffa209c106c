# "Verified, with none left out" left readings and gaps out

## Who found it, and how it showed

One independent test suspected the first two faults and could not show them. A second showed both on real nodes.

| Fault | How it showed | Cause |
|---|---|---|
| A clock that was ahead | A gauge that was 200 s ahead logged 4.2 m and drowned. The span of that date had no readings | The search began two minutes before the span. The command went further only if the stretch's first entry showed a lead, and the API and Python never did |
| A gap in an outage | A span had numbers 8, 9, 11 and 12, and no gaps | A gap was dropped if its log time lay before the span. Log time is only a lower bound, and lags after an outage |
| A lying archive, which was known | The API's history lacked readings | The node checked an archive's signatures, and not its chain |
| Clocks that were set back, from a test of the operator's tools | `archive export` gave 0 of 62 readings | It compared seconds without their eras |
| One liar, from a review | `history` could abort | Two eras' stretches were merged under the later `dating`, and an assertion then failed |

## The fix

By a gauge's clock, all three readers begin 26 hours early. They double that while the gauge's last entry before the start is dated in the span or after it.

| Option | Why not |
|---|---|
| Look only at that last entry, as the tester suggested | It misses a clock that was ahead and then set right |
| Read each gauge's whole history | It is exact, but last night's history would take minutes, and fail whenever the archives do |
| Put each gauge's latest date in its sealed state | It is exact and cheap, but changes every mark, and would not cover the log so far |

A gap now counts unless a time proof shows that it was sealed before the span. A search by halves finds one such proof for all earlier gaps, and evidence carries it. A liar can only cause a gap too many.
Going by the next reading's date was weighed too, but that reading may be a backfill.

Below its floor, a node folds what an archive gives into the sensor's chain, from one snapshot to the next. If that fails it tries the other archives, and then says 503.
`archive export` goes era by era. Merged stretches keep the earlier `dating`, and the assertion is an error.

## What it costs, and what is left

A history by the gauge's clock reads 26 more hours of that gauge. At a reading every 2 s that is 46,800 entries, which an evidence file holds too. `--clock log` costs what it did.
An independent test noted that a node which began from a snapshot within those hours now needs an archive even for the last minute, and otherwise says 503. Falling back to two minutes would leave readings out again, so that stays.
Each page of the API's history from an archive reads that sensor's whole part of one segment. An evidence file of an earlier release may now list a gap from just before its span.

A reading is still missed if it was logged over 26 hours before the span, and its gauge's last entry before the search is a gap or is dated before the span. The answer's last line says from when the log was searched.

## The tests

The four in `cli/history_edges.rs` fail on the old program. `a_node_that_names_an_early_state_cannot_make_a_plan_fall_short` is the review's.
