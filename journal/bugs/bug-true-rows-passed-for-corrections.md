# True rows that shared a date passed for corrections

A test of the readers' fixes found it, before any release. A logger wrote 1.2, 3.5 and 1.0 m in one second, and the crest was the 1.1 m of the next. Under a clock that was set back it was 2.5 m for 5.5. `48088cfe` had both right.

## The cause

`Figures` took any later value for a date in whole seconds for a correction.

## The fix

Every value of a date can be a crest, [unless an import replaces it](../decisions/which-values-count.md#evidence-in-place-of-a-guess). That holds in `history`, series, the chart and Python. The cost is that a spike which the logger itself has corrected stays the crest.

## The tests

`rows_that_share_a_whole_second_do_not_pass_for_corrections` was the expected failure. `a_clock_that_is_set_back_hides_no_crest_and_an_import_corrects_one` has the other case, and `series_and_crests_agree_with_the_values_that_stand_and_with_every_gap` holds the rule by property.
