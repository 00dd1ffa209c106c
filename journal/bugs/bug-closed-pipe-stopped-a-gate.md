# A closed pipe stopped a gate's follower

It was among the known issues. With `follow --json --rules` piped into a loader, the loader's end stopped the follower, and its gates said `unknown`.

## The cause

An error of the export ended all outlets. That was meant for a supervisor to restart both.

## The fix

A follower with rules goes on without the export, and says so each minute. A pipe confirms nothing, so with a bookmark a restart sends those entries again. The cost is that a supervisor does not see the loader's end, for which there is `--into`.

## The test

It is `a_follower_serves_its_gates_after_the_reader_of_its_pipe_has_ended`.
