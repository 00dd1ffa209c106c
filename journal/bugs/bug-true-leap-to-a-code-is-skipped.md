# A true leap to 999 mm is skipped in spite of its `range`

An independent test of [our fix for failure codes](bug-range-admits-failure-codes.md) found that it had caused this. A river that falls from 1200 to 999 mm is skipped while it rests there. A download that overlaps the last, and begins at a smooth 999, exits with 1, though the log is right.

A code is judged by the value that was last read, and not by the one before it in time. The first case cannot be told from a failed sensor. There was no time to mend the second. We kept the fix, since the old bug gave a false `clear` and this one is loud.

`known_issue_a_true_leap_to_a_code_that_the_range_holds_is_signed` shows it.
