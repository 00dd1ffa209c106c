# G15. Rows under an unknown header were signed under the old columns

Status: fixed, but for [what no gauge can tell apart](../../docs/gauges.md#what-no-gauge-can-tell-apart). [The declared input](../decisions/declared-input.md) and [the new spool](../decisions/one-store-one-commit.md) have since replaced the code below, and its expected failures. Refused rows past their share are [still dropped](../decisions/losing-a-row.md#what-is-left).

## How it showed

`printf 'rainfall\n12\n' | tidewatch gauge` skipped the first line as a bad row, and saved 12 as a `level`. A restart on a pipe forgot the header in the same way.

## The cause

A line counted as a header only if it had a known name. The header was kept in memory alone.

## The fix

A line of words with as many cells as there are columns may be a header, and the guide has the rule. Its rows are skipped, with exit code 1.
The rule spares a logger's messages, such as `ERR`, since taking one for a header would cost every later row, as in [G3](bug-g3-rain-header.md). Columns that the operator gave stand for a logger's own
names, such as `Stamp,Stage`, unless one names another kind. The header is [kept in the spool](bug-g5-half-a-line.md) for as long as the input is the same.

No rule about words can always be right, so a refusal no longer costs the row. It is synced to the spool's file `skipped`, behind its time, before it is taken from the input or acknowledged, and
[can be logged from there](../../docs/gauges.md#skipped-rows). A first line that names only the instrument, as `Weir gauge 7` does, says nothing of what is measured, and is no header.
One word between rows is a header if it names only another quantity, as `precipitation` does over levels. A name such as `rain_time` is excused only if rain is read.

That file may have a quarter of the free room. Rows past that share used to be given up, even if the disk was nearly full for only a moment, and so were those past 64 MiB on any disk. The 64 MiB are gone. Up to 4 MiB past the share now wait in memory, and move to the file once its share has grown.
A copy of them in `skipped-overflow` outlasts a kill. It only borrows its room: it is deleted as soon as a reading finds none, written again when there is room or the gauge ends, and leaves half of the free room to other programs.
While it lacks any of them, all are in [an annex in shared memory](bug-g7-full-disk.md), so a kill loses none. `rows_that_gave_their_room_back_outlast_a_kill_in_shared_memory` fails without that.

## The test

`rows_under_an_unknown_header_are_not_signed` and `the_operators_columns_stand_for_a_loggers_own_names_unless_those_name_another_kind` fail without the rule, and `a_bad_row_costs_no_other` guards the messages.
`a_gauge_that_is_killed_in_the_middle_of_a_row_goes_on_with_that_row_under_its_header` covers the restart. The first reproduction now signs nothing.

Three expected failures of `65501da` now pass with their own inputs and assertions: `a_banner_that_names_only_the_instrument_costs_no_row`, `a_header_that_names_another_kind_only_over_its_times_is_not_passed_over`
and `a_header_of_one_word_between_rows_is_not_taken_for_a_bad_value_if_it_names_a_quantity`. `rows_that_were_refused_are_kept_and_can_be_logged_later_with_their_times` shows the file.

## Attempts to break it

Two simpler rules were weighed on paper. To take every word for a header lets one `ERR` cost all later rows. To let any unknown header undo `--columns` leaves no way to read a logger with names of its own.

A second reader (a model) broke it. Of 39 inputs, 30 lost rows that `01c2cc0` logged, one of them rightly, since it was in centimetres. They were under banners such as `Ready`, under `Water level` and `Level (m)`, under a row of units, after messages such as `Battery low, sleeping`,
`BATTERY_LOW` and `Temperature:21.5`, some even with `--columns`, and in a Campbell table with a column `RainGauge_Batt`. A line is now no header if it reads like a message, or says no more than the columns' own kinds
and units. `a_loggers_banners_units_and_messages_cost_no_row` fails without that, and `a_name_with_another_unit_or_a_word_of_a_message_is_still_a_header` guards the other side.

A further reader found that this mend signed values wrongly. `Battery (%)`, `Flow (m3/min)` and `Water (m)` over a velocity all passed for the column's own unit. `Rainfall` passed over a column of times, and `period_start`
made a message of its whole line. These are headers again, and `a_header_is_not_excused_by_a_part_of_its_unit_or_by_one_of_its_names` fails without that.
That reader sought a rule for `Weir gauge 7` and found none that is sound. It has the form of `Precip gauge 7` and `Snow depth 2`, whose rows must not be signed as levels. A refusal gives its reason and `--columns` cures it,
but a signed value cannot be taken back.

A last reader found that this cost every row under `rain_time,rain_mm` and `level_timestamp,level_m`, even with `--columns`, since the first name passed for another kind. Both had been logged before.
A name with `time` or `date` in it is now excused if the other names say nothing new. Both are logged again on real processes, and `a_column_of_times_may_be_named_after_what_is_measured` fails without that.
By reading, a message such as `COLD_START,WATCHDOG` under `time,level` has become one of those that are taken for a header.

A second reader of that mend gave ten headers to real gauges with `--columns`, before it and after it. `rain_time,rain_mm` and `level_timestamp,level_m` keep their rows. The rows under `rain_time,level_cm`, `rain_time,mm` and `rain_time,value`
are still not signed as levels, nor those under `rain_time,rain_in` as rain. But under `time,level`, those under `rain_time,Tot`, `Flow_Date,Avg` and `rain_to_date,level_m` are signed again, as at `01c2cc0`. Just before the mend they were refused.

A second reader found that the list of quantities cost the rows under another word for the column's own kind, which `65501da` logged: `Precipitation` under `rain`, `Discharge` under `flow`, `Water depth` between levels, and three more.
All six are logged again (`another_word_for_a_columns_own_kind_costs_no_row`). A message such as `BATT` or `Snow` between levels still has the later rows set aside. That was left, since it may head other values.

That reader also sent noise to a gauge on a disk of 16 MiB with 2 MiB free. The limit of `skipped` went by the whole disk, so the file took all the room, and the gauge logged 180 of 500 good rows and then no more. `65501da` logged all.
The limit now goes by the free room and counts the lot that is to be written, and all 500 were logged. `noise_leaves_most_of_the_free_room_to_readings` and `one_lot_of_rows_cannot_take_it_past_its_limit` cover that.

The changed tests are as strict as before. The old inputs of the two expected failures are in ordinary tests with their old assertions, and the new inputs fail for the same reasons. That shows that the edge has moved, and not that the bug is gone.

A third reader put 19 names of quantities and units under a header of one column. Rows were signed only under `Depth` over levels, `mm` and `Precip_Tot` over rain, and `Speed` over velocity, where `65501da` signed them under all 19.
Noise on a nearly full disk cost none of 500 good rows. But once `skipped` has 16 KiB, it took no more while the disk was full, even for a moment: 10 rows under a banner were not kept, and the gauge said so.

A later reader mended that. A disk that takes no page has no room for good rows either, so to wait for it holds none up. Past its share, the file is lengthened by a page and cut back. If that finds no room, the refused rows are held as good ones are.
`rows_past_the_least_share_wait_for_room_on_a_full_disk` fails without that, and the test that is now `noise_past_its_share_keeps_no_room_and_holds_up_no_reading` guards the other side. On a full tmpfs the gauge ended with the error and the 10 rows in its reserve,
and the next start kept all 10. With 3 MB of noise on a disk of 2 MiB, all 500 good rows were logged.
A further reader tried it on ext4, as root and not, with 0 to 40 pages free and 40 refused rows between 40 good ones. Every good row was logged once, and the trial page was never left behind.
With no page free all refused rows were kept. With a few, some or all were only named, as told below.

The author of the overflow ran the same on ext4, with 0 to 20 pages free and room again afterwards. `ad12451` kept 47 of 280 refused rows. The new gauge kept all 280, once each, also when it was stopped or killed before the room came back, and logged all 280 good ones.
With 10 MB of noise on a disk of 2 MiB, in three runs of one spool, all 1,500 good rows were logged. In its first form the overflow left that disk quite full at a stop, which would have harmed a logger beside it.
`refused_rows_past_their_share_of_a_nearly_full_disk_are_kept` was an expected failure, and has the same assertion. `noise_past_its_share_takes_no_room_and_holds_up_no_reading` demanded that such a row be given up.
It is now `noise_past_its_share_keeps_no_room_and_holds_up_no_reading`, and demands that the room be given back.

A second reader ran the author's runs with kills, stops and noise again, with the same results, and by reading found no row that `ad12451` keeps and the overflow loses. That reader checked the two changed tests.
The old test of noise demanded the very loss that the expected failure beside it called a bug. The new one still demands that `skipped` does not grow and that noise holds up no reading, and allows only room that is given back.
`one_lot_of_rows_cannot_take_it_past_its_limit` still refuses one byte over 64 MiB, which is now a quarter of the room that it names, and then takes a small lot. Both are as strict in all that is still promised.

A second reader of the rows in shared memory gave 36 real gauges two refused rows for each good one, on a tmpfs of 4 MiB with 20 to 300 kB free, and killed and stopped them.
Every good row was logged once, and every refused one was kept. Some gauges kept some of them twice, which was not traced.

## What it cost

Some banners and messages are taken for headers, as told below. Skipped rows take a sync, and up to a quarter of the free room and 4 MiB more, with as much memory and shared memory. A crash just as the overflow is moved has its rows kept twice.
On a full disk a refused row can end the gauge, as [a good one can](bug-g7-full-disk.md).

## What is left

Refused rows past the share and the overflow are only named: `known_issue_refused_rows_past_their_share_and_the_overflow_are_not_kept`. Those that have given their room to readings are lost if the machine is restarted before there is room again, or if the gauge ends and has no shared memory: `known_issue_rows_that_gave_their_room_back_outlive_the_gauge`.
Nothing deletes refused rows, so enough of them fill any disk, and then either they or the readings behind them must go. To write them all was tried, and cost 320 of 500 good readings.
To hold the input back gives up the same readings at the logger or at the broker's limit, and silences the gauge until an operator comes. A regular file still has its refused rows, so it gains nothing by waiting.

The rule goes by lists of English words, and longer lists only move its edge. To a program that knows neither word, the inputs of each pair below are the same.

- `Mill Lane` over levels is a banner, and `Lluvia acumulada` over rain is a header. The gauge takes both for headers, names the rows and keeps them, since a signed value cannot be taken back:
  `known_issue_a_banner_of_unknown_words_has_the_rows_under_it_set_aside`.
- Between rows of one column, `nonsense` is a bad value and `Niederschlag` is a header. So it is with `BATTERY_LOW` and `depth_low`. Here the gauge goes on under the old column, names the line and exits with 1.
  That is not the safe side, but the other lets one garbled line silence a gauge for the rest of a flood, which was [G3](bug-g3-rain-header.md).
  The test is `known_issue_an_unknown_header_of_one_word_between_rows_is_taken_for_a_bad_value`.
