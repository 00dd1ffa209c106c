# Rain was lost or doubled in silence where two histories of a file look alike

All three were known issues, which independent tests of the gauges had found. [One of our own fixes](bug-equal-tips-get-needless-gaps.md) had brought in the first.

| What the logger did | What else gives those files | The log had |
|---|---|---|
| Renamed a file of two new tips over one of one | A download that has gained a tip | Two tips of three |
| Filled and emptied a file that was empty when its gauge stopped | A file that was left alone | None of that rain |
| Added a tip to a file that was then given to `--file` again | A file that is written anew each hour | The first tip twice |

## The cause

Each time the gauge chose the likelier history, and signed no gap, to spare that history's users.

## The fix

It logs the same rows as before, and signs a gap. For the first it now looks at the rows that it had read, and not at the whole new file, since `1 1` and then `1 1 2` are just as doubtful. Dry rows give no gap.

The cursor notes that a file was emptied with no copy. Until it has a row, any write to it that nobody watched is then in doubt.

## What was weighed

To log both files whole would double a day's rain at each download. An option that says "these are downloads" is a feature, and times in the rows do the same.
To doubt any empty file that has no rotated copy beside it was built. It gave needless gaps in 22 of the seeded logger's 400 stories.

## What it costs

A gauge that follows downloads of equal tips without times has a gap at each download that brings a tip, so its rules are `unknown` while it rains. It says why.

## What is left

A file that is emptied in place and gets more of the same tips between two looks is just a file that has grown. A gap for that would follow every tip.

We first doubted any file that begins with equal rows that were read, even with one alone. That gave needless gaps in 25 more of those stories, at the second download of a file. So `1` and then `1 2` still pass for a download, which an expected failure shows.

## Tests

`new_equal_tips_that_are_renamed_over_the_last_leave_a_gap` and `rain_that_an_empty_file_gains_and_loses_while_no_gauge_runs_leaves_a_gap` failed before. `a_file_of_equal_tips_that_may_have_grown_is_logged_anew_behind_a_gap` has the third's input.
Two older tests demanded that such a download has no gap. They now demand one, and still each tip once.
