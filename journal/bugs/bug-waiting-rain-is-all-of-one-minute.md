# Rain without times that has waited raises a false alert

Status: open, with the safe answer. [The fix for rows that have waited](bug-rows-that-waited-unwatched.md) left it.

A gauge starts after a day, and finds 96 rows of `rain=1` in its pipe. Either one came each quarter of an hour, or a bucket has tipped 96 times in the last few minutes. The bytes, the gauge's last look and the time of the last write are the same, and nothing records the other writes.
To spread the rows over the day would put 4 mm in the cloudburst's hour, and miss its alert. So they are dated together, and we built no other cure.

The test is `known_issue_rain_without_times_that_has_waited_for_a_day_is_not_all_of_one_minute`.
