# An old copy of a spool logs a file's rows without times again

An independent test of the clients found it on real nodes. 8 rows were logged as 13, and raised an alert. It is open.

**The cause.** The copy's place in the file is old, and the rows get new dates, so the rules see no copies.

**What was done.** The gauge now says at its start that it has not signed the last reading, and that rows may be logged again.

| Option, reasoned about | Against it |
|---|---|
| Pass over as many rows as the log is ahead | If the key was used elsewhere, or the log has gaps, that drops new rows, which may be a flood |
| Pass over those whose values the log has | Tips and dry rows are all equal, and a private log shows a gauge only its last entry |
| Sign a gap | Doubled rain raises its alert across a gap too |

None was built.

**Test.** `known_issue_an_old_copy_of_a_spool_doubles_no_row_of_a_file_without_times`.
