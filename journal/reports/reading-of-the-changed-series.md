# A second reading of the changed series

A second reader, which is a model, read the last fixes of series, crests, pipes and Modbus, and tried them on four real nodes beside `7c0900c6` and `48088cfe`.

## Are the changed tests as strict?

| Test | Verdict |
|---|---|
| `bodies_that_fail_or_hang_for_ever_hold_up_no_other_gauge_and_no_later_alert` | Yes. The list is exact, with the four repeats that the design adds |
| `known_issue_a_new_receiver_that_recovers_...` | Yes. Only its name has changed |
| `rows_that_share_a_whole_second_do_not_pass_for_corrections`, and the chart's like | Stricter. The same bodies must pass |
| `a_sum_that_lacks_a_row_is_not_given_as_whole`, and the expected failure for a row with no gap | Stricter. They want the figure too |
| `the_sum_beside_a_gap_for_a_bad_level_is_given_as_a_least_one` | **It asks less than the expected failure that it replaces,** which wanted the sum in the gauge's own column, as `48088cfe` gave it. The changelog has the upgrade step |
| `series_and_crests_agree_with_the_values_that_stand_and_with_every_gap` | **No, on one point.** It lets a sum of tips in a later window vanish, which hid a bug. A test in the log's order holds that point. It also never had two imports in a row, and its model shared the code's mistake about an import behind a live row. Both are mended, with the same seeds and the same share of imports |
| `a_chart_ends_on_a_dates_last_value_and_only_an_import_replaces_the_others` | **Weaker by design,** since a logger's correction leaves the first value drawn. That is a known issue. The test puts another date before its import, and so passed the same mistake by |
| `a_chart_keeps_a_crest_of_one_reading_and_goes_on_where_it_ended` | Yes. It has the same points, in an exact order |
| `a_history_names_a_value_above_its_crest_that_an_import_has_replaced` | Yes. A new test has the live rows |
| Python's `test_every_reader_finds_the_same_figures_in_any_span` | Yes for crests and series. **A little weaker for the chart,** where it compares only each date's highest point |
| The two tests that replace `a_follower_whose_alerts_end_with_its_pipe_has_failed` | Yes, but none had rules that serve nobody. One has been added |
| The planted bug `series-fills-a-gap-with-zero` | Yes, by reading. An empty cell becomes zero as before |

## What was found

| Find | `7c0900c6` | `48088cfe` |
|---|---|---|
| [An import did not correct a gauge's newest reading](../bugs/bug-bursts-were-told-by-numbers-alone.md) | Right | Corrects no crest |
| [An imported crest was hidden if rain came between two levels of one date](../bugs/bug-bursts-were-told-by-numbers-alone.md) | Wrong too | Right |
| [A node's large table lost a sum that `history` had](../bugs/bug-late-tips-had-no-column.md) | Tables equal | Tables equal |
| [PLCs behind one address pushed each other out](../bugs/bug-plcs-behind-a-router-lost-their-places.md) | Right | Right |
| [`follow --rules --json` outlasted `head`, with nothing to serve](../bugs/bug-rules-alone-kept-a-pipeline-running.md) | Right | Right |
| A span's first sum is marked short if a level comes first and the rain is a little late. It is left open, since a lost row looks the same and the mark errs on the safe side | Right | Right |

With random rows, imports, bad values and officers' corrections, `history` and the node gave the same 150 tables. `history`, the chart and Python gave the same 50 crests.

## What a large table costs

These are the medians of five requests in a row, for 800,000 packed readings of 8 gauges, on a machine that was heavily loaded. The first column is before the mends above.

| Table | With the fixes | `7c0900c6` | `48088cfe` |
|---|--:|--:|--:|
| The highest level of each second | 0.73 s | 0.53 s | 0.48 s |
| The rain of each hour | 0.38 s | 0.26 s | 0.23 s |
| The rain of each second | 3.9 s | 0.57 s | 0.57 s |

The first column is a test build and the others are release builds, so the first row shows what that alone costs. A node slows searches down once they have used their burst, which probably magnifies the last row.

After the mends, and under less load, the medians were 0.58, 0.29 and 1.7 s. The last table's five requests took from 0.63 to 3.3 s.
