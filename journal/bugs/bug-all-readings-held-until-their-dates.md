# Low readings that are all held back until their wrong dates give `clear`

Status: open, and no follower can mend it. [The fix for one such reading](bug-held-back-low-reading.md) left it.

A clock is an hour ahead, and a relay delays each reading by an hour. Or the clock is right and the link quick. The same signed bytes are logged at the same times, so a rule that doubts the first doubts every gauge for ever.

The test is `known_issue_low_readings_that_are_all_held_back_until_their_wrong_dates_are_not_clear`.
