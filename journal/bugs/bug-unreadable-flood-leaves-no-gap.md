# A flood's unreadable row left no gap in three ways

**Found by** a second tester of the changes after 48088cfe.

## How it showed

A gate stayed `clear` behind a bad line that another download had had, behind a lone `level:4.0`, and behind `OVERRANGE`.

## The cause

Each was an exception to the rule that a refused record is followed by doubt: a line was known by its bytes, a header was left to the rows under it, and a record without a digit counted as empty.

## The fix

A line behind a file's new last row is new, unless every file has ended in it. My first try judged it where it stood, and cost a download with its newest row first a needless gap, which the river's oracle found.

Any refused record starts doubt, but for a list of mere words that is taken for a header, a prompt, and the greetings `OK`, `Ready` and `online`. That replaces the special case for messages. A name such as `level:4.0` is no header of declared columns.

## Tests

`a_bad_line_that_equals_one_of_another_download_has_a_gap_unless_all_end_in_it` and `a_line_that_passes_for_a_header_or_has_no_digit_leaves_a_gap_and_a_prompt_does_not`.

## What it costs, and what is left

A logger that keeps printing other words keeps its gate `unknown` until they are in `ignore`. A bad line that has ended every download still passes for a footer.
