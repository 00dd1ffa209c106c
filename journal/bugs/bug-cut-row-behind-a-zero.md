# A download that broke off behind a dry row had half a value signed

An independent test of the gauges cut a file after the `1` of `12.4`, behind a row of `0`. The gauge signed 1 mm, and the next download added 12.4.

**The cause.** A last row with no newline counted as whole if it ended like the row before it. A logger writes a bare `0` whatever form its other values have.

**The fix.** Behind a zero, any other value is held against the last one that was no zero. If this run has read none, it must have decimals.

**What was weighed.** To refuse every last row without a newline would cost one row of many a whole file. To demand the longest form so far would give a gap for each dry last row after rain.

**What it costs.** A whole number that ends a file with no newline, behind nothing but zeros, is set aside.

**What is left.** `1` behind `3` is a whole file to the last byte, and is signed. So is a cut row that is the only new one of a resumed file.

**Test.** `a_last_row_without_a_newline_is_not_judged_by_a_zero_before_it`, which failed before.
