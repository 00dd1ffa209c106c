# True rows of one second passed for corrections

A second reading of [the rule for corrections](../decisions/which-values-count.md) measured what it costs honest loggers, on real nodes.

| The rows | The crest under `48088cfe` | Under the rule |
|---|--:|--:|
| 1.2, 3.5 and 1.0 in one second, then 1.1 | 3.5 | 1.1 |
| A flood, and then a clock that is set back by an hour | 5.5 | 2.5 |

## What is mended

Rows without a time met the rule too, if a burst arrived on a whole second. The gauge dates those itself, so it gives all but the first the next millisecond. The test is `levels_that_arrive_together_on_a_whole_second_do_not_pass_for_corrections`.

The crest of `history` hid the higher value in silence, and names it now. The test is `a_history_names_a_value_above_its_crest_that_a_later_one_has_replaced`.

## What is left

A logger's own dates still meet it. These were weighed on paper.

| Option | Why not |
|---|---|
| Three or more values in a row under one date are a burst | A row that is corrected twice looks the same, and bursts of two stay |
| Values that were sealed together all count | The answer would depend on how a backlog was cut into batches |
| The gauge adds a millisecond to a second row of one input | It changes the logger's date, by which the spool and the rules know a repeat |
| A mark in the reading | It is exact only for new readings, and changes a format |
| Undo the rule | A corrected 12 m would stay the crest, and officers cannot reject it without its correction, since they name dates. Corrected rain would count twice |

The rule stays, since the gauge warns of each such row, and says that it must be a correction or a wrong clock.
