# The page left out a span's last reading, forgot the chosen kind, and called a revoked gauge under its level

**Found by** an independent test of 48088cfe, in a browser.

| How it showed | The cause | The fix |
|---|---|---|
| A gauge crested at 06:00, and *Last night* showed 2.835 m where `history` gave 2.931 m | The chart and its CSV left out the span's end | Both take it in |
| After a change of span, a chart of rain and its CSV were of the level | The list of kinds was rebuilt from a curve that was still empty | The page keeps the viewer's choice apart from that list |
| Six rows of 3 mm read "Up 3 mm in 15 min" | The trend was the difference between two amounts | Rain has no trend |
| A revoked gauge that was 0.60 m over its warning level read "0.60 m under" | A revoked gauge is never judged to be over, and all else was called under | It has no such words |

## Tests

`a_chart_has_the_readings_at_both_ends_of_its_span`, `test_a_chart_keeps_its_kind_and_its_table_has_the_spans_last_reading` and `test_a_revoked_gauge_is_not_judged_by_its_warning_level`.

## What it costs, and what is left

A CSV of levels with an end has one more row, for that instant. A reload still shows the level first, and the page gives no sum of rain.
