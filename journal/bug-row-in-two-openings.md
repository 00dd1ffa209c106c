# A row that a script wrote to a named pipe in two openings was set aside

An independent test of [the fix for dead writers](bug-half-rows-in-pipes.md) found it, which that fix had brought in. `printf 3.1, > pipe; echo 0.1 > pipe` logged nothing.

**The cause.** Any row that spanned two writers counted as torn, since `1` of a dead writer and `1.27` of the next had been signed as 11.27.

**The fix.** The gauge asks whether a dead writer can explain the bytes. It cannot if the parts meet at a separator, give a faultless row together, and the later part has not the form of a row by itself. Nor can it if they make one whole JSON object, or meet behind a name's `=`. Any other row is still set aside, with its reason.
A read's label now tells a new writer from a new gauge, since bytes can be lost only with the second.

**What was weighed.** To join parts that come within a second guesses at how fast a service is restarted. To join whatever gives a good row is the old bug.

**What is left.** `printf 4 > pipe; echo > pipe` is also what a writer leaves that died within `4.5`, if the next begins with a newline. It is set aside.

**Test.** `a_row_that_comes_in_several_openings_of_a_named_pipe_is_signed_unless_a_dead_writer_could_have_left_it` failed before.
