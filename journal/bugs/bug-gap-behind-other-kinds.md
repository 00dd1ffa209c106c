# A long failure of a rain sensor left a short sum whole

A test of the clients found it. Rain was `NAN` for 20 hours beside a good level, and the next day's sum was given as a whole 25 mm, for 96.

## The cause

A series marked only the two readings beside a gap. The gauge signs one gap for a run of losses, and those readings had only levels.

## The fix

The nearest readings that have the kind border on the gap too. Where the roster states a period, so does the first one of a span that begins with other kinds, since its gap may lie before the search. Without a period, such a span's first sum still passes for whole.

## The tests

They are `a_gap_reaches_the_nearest_rain_behind_readings_of_other_kinds` and `a_span_that_begins_while_only_the_rain_fails_has_no_whole_first_sum`.
