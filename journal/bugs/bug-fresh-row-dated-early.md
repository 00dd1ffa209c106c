# A fresh row was dated early if its file or its pipe's writer was absent at the start

An independent test of [the fix for waiting rows](bug-rows-dated-by-a-later-line.md) found it, which that fix had brought in.

**How it showed.** A followed file was deleted or rotated while its gauge was stopped. The gauge started, and waited. A level that then came together with another line was dated before the stop.

**The cause.** A gauge began to keep watch only at the end of the very file that its path led to.

**The fix.** It also begins at the end of a rotated file, once it has seen that no row or part of one waits in any later file. And a new file that it has waited for has no row from before its making.
To count a look at an absent path as watch would be simpler, but a mount that comes late would then have its old rows dated now.

**What is left.** A named pipe under `--file` or `--follow` is dated rightly if it has no writer at the start, as runs with waits of 0.5, 3 and 13 s showed. With `< pipe`, the shell runs the gauge only once a writer has come, and all three runs dated the first row at the pipe's making. The gauge then finds rows and a writer, just as if those had been there for a day. To date them now would let an old level open a gate.
`known_issue_a_new_row_in_an_old_named_pipe_that_is_read_to_its_end_is_not_dated_early` shows it. That was a passing test before the first fix, and its writer now always wins the race.

**Tests.** `a_fresh_row_is_not_dated_early_though_its_file_was_absent_or_had_no_row_at_the_start` failed before. `an_old_row_is_not_dated_late_though_its_file_was_absent_or_it_had_no_newline_at_the_start` guards the other side.
