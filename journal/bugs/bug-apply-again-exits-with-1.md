# `apply` exited with 1 for a change that was in force

**Found by** an independent test of the operator's tools.

## How it showed

With a roster's file that could not be written, `apply` exited with 3 and asked to be run again. The second run exited with 1, which means that nothing is in motion.

## The cause

`apply` begins by bringing the file up to date, and stopped at that write before it had looked at its change.

## The fix

If the change is the one in force, or its order is out, that write no longer stops the run. The file is tried again at the end, where a failure gives 3. It costs nothing, and nothing else was tried.

## Test

`applying::no_run_says_that_a_change_has_failed_because_the_rosters_file_cannot_be_written` failed on the old program.
