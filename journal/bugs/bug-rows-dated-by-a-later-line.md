# An old row without a time was dated by a later line, or by its pipe's opening

Independent tests of [the last fix for such rows](bug-rows-that-waited-unwatched.md) found both, and they were known issues. A review of that fix found that its test had been loosened from 10 ms to 2.2 s.

## How it showed

A logger wrote a low level while its gauge was stopped, and then only `# no echo` for 70 s. The gauge dated the level at the last comment, and a gate with `silent_after = "30s"` said `clear`.
It did the same for `echo 1.1 > pipe`, which had waited for `--file pipe` or `< pipe`. The search for the same mistake found two more: a logger that writes each newline together with the next line, and a writer that a full pipe has held back.

## The cause

Three rules each guessed that a row is new: if its input was written to lately, if the gauge had been away for under 2 s, or if a named pipe was not followed. But an input's last write is the *latest* time for all its rows, and the earliest only for its last byte.

## The fix

There is one rule, in `watch.rs`: a row gets the earliest time at which it can have reached the input. That is the gauge's last look, or else the input's making. The last write dates only the line that ends there, and a line that had lacked only its newline keeps the time at which it was seen. The margin at a start is gone.
If nothing bounds a row's age, as at a first start on NFS, a gap follows it. So does one follow rain whose date may be over a minute early. That used to go by the time until the next row, which would now have given a gap to each `echo rain=2 | tidewatch gauge`.

The gauge opens a named pipe without waiting, and `tee` shows at once whether it has a writer. Only then are the first 2 s in doubt. A shell opens standard input before the gauge runs, so there the 2 s count from the making of the process.
A growing file and a named pipe that is read to its end now store their last look.

| Option, reasoned about | Against it |
|---|---|
| Date the last line at the last look too | A job that reads a file every 15 minutes would be `unknown` for two thirds of the time |
| Date the last *row* at the last write | That is the bug: `NAN`, a comment or a battery's row moves it |
| Keep the late dates, and sign a gap | Each restart would put every rule in doubt |
| Date a plain `--file` by its times | Whoever hands a file over says that it is current, as with `cat file`, and a card's times are often wrong |

## What it costs

- A level that has waited with another kind of line behind it is dated early, and so `unknown` until the next. Such rain gets a gap, if it may be over a minute early.
- A job that starts its writer before its gauge on a lasting named pipe has its rows dated at the run before. That is the very history of a writer that has waited.
- `echo 1 | tidewatch gauge` is dated at its pipe's making, which the kernel's coarse clock puts up to about 7 ms before the command.
- Each run on a growing file or a named pipe takes one more commit.

## What is left

A file's time also moves if it is touched, or written anew with the same rows. Its last row is then dated late if no gauge has read it yet. A socket or terminal shows no time, so what it holds at a gauge's very first start is dated then.

## Tests

All of `source/tests/dates.rs` failed before, as did `a_named_pipe_on_standard_input_has_its_row_dated_by_which_side_has_waited`. `a_row_without_a_time_that_waits_for_10_ms_while_no_gauge_runs_is_not_dated_late` is the first expected failure again, with its own limits.
`a_row_of_unknown_age_has_a_gap_behind_it` covers the gap.

## A fault of the fix

An independent test killed a gauge just after a burst of tips, and more came in the restart. Those got the last look as their date, and then the very milliseconds over which the first had been spread. The rules took them for copies, and said `clear` at 40 mm.
The spool had kept the last date that it gave only in memory, which the old margin had hidden. It now stores it. `rain_that_waits_over_a_kill_gets_no_date_that_earlier_rain_has` failed before.

The same test showed that we were wrong to think an early date safe for every level. Two levels waited in a file, and only the second got its true time. The step between them was so stretched that a rise of 1.9 m counted as 0.1 m, and a hold ended 10 s too soon.
Rows whose kinds all have a newer value in the last line now share its date again, as before this fix. They cannot pass for the present, and rain among them needs no gap. `rows_that_the_last_line_outdates_share_its_date` failed before.

Any other level that may be over a minute early now has a gap behind it, as rain has. `a_level_that_may_have_come_long_after_its_date_has_a_gap_behind_it` failed before. So windows and holds begin anew after such an absence, at a broker too.
A shorter stretch is left, which an expected failure shows. A gap for that would put all windows in doubt at each restart.
