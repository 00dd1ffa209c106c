# A whole file's last row is refused if it ends in a whole number and no newline

A review of [the fix for cut numbers](bug-cut-whole-number.md) found it, which that fix had brought in. It is open.

**The cause.** `level 1 2` with no last newline is also what a download leaves that breaks off within `25`. Nothing in the file, its times or its lack of a writer tells them apart.

| Option, reasoned about | Against it |
|---|---|
| Undo the fix, or keep it only for rain | `100` of `1002` behind `998` would be signed for good, and end an alert at its crest |
| Judge the number by the one before it | That guesses at the river, and says nothing for rain |

The old bug was worse, so the refusal stays. The gauge says "it has no newline at its end, so it may be cut short" with the line's number, keeps the row, and exits with 1. The changelog has the step to take.

**Tests.** `known_issue_a_regular_files_last_whole_number_needs_no_newline` and `known_issue_a_file_that_is_added_to_behind_a_whole_number_with_no_newline_is_logged_with_no_fault`.
