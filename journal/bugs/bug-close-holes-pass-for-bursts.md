# Holes that are close together pass for a habit

Status: open. [The fix for holes in uploads](bug-holes-in-uploads-vouch-for-each-other.md) left it.

A gauge with no period loses five readings of every ten, or has begun to read in bursts of five. The dates are the same, and a window is `clear` in both. A `period_s` tells them apart.

We tried going by the middle step alone, with no allowance for rests. The expected failure passed, but all three stories of loggers that read in bursts failed: they need their `clear` and their all-clears. That is plain use, so we took it out.

The test is `known_issue_holes_that_are_close_together_do_not_vouch_for_each_other_without_a_period`.
