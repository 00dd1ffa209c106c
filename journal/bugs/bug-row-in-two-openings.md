# A row that a script wrote to a named pipe in two openings was set aside

An independent test of [the fix for dead writers](bug-half-rows-in-pipes.md) found it, which that fix had brought in. `printf 3.1, > pipe; echo 0.1 > pipe` logged nothing.

**The cause.** Any row that spanned two writers counted as torn, since `1` of a dead writer and `1.27` of the next had been signed as 11.27.

**What we tried.** We joined parts that meet at a separator and give a faultless row together, if the later part is no row by itself. We thought that each writer begins with a whole row.
A second test restarted a relay from a serial line, which had ended behind `4.5,` and began again with the `75` of `0.75`. The gauge signed 75 mm. Those are the very bytes and openings of the script, so the fix is undone.

To join only parts that come within a second would guess at how fast a service is restarted.

**What holds.** Such a row is named and kept, with a gap for rain. A script can put its writes in braces, so that they share one opening.

**Test.** `a_row_that_comes_in_two_openings_of_a_named_pipe_is_named_and_not_signed` failed with the attempt.
