# A growing file hid a mistyped `only`

An independent test of the gauges ran `--file --growing` with an `only` that matched no row. The gauge logged nothing, said nothing, and exited with 0.

**The cause.** A growing file is read by the follower, which has no end, and so never made [the check at an input's end](bug-mistyped-only.md).

**The fix.** It makes that check when it stops at the file's present end. The search for the same mistake found that it also left a last row with no newline in silence, so it now names that too. To sign that row would be wrong, since its logger may still be writing it.

**Test.** `a_growing_file_names_an_only_that_matches_nothing` failed before.
