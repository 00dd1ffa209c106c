# The gap for a lost pipe stood up to three rows behind the loss

**Found by** the audit before 2.0, which left it as a known issue.

## How it showed

After a power cut, a gauge was killed again within 0.1 s of its start. The gap for the lost rain came behind the first rows of the new pipe.

## The cause

The loss was noted when the new input's opening was stored. A gauge that was killed before that had left its reads in the intake, and the next one stores those first.

## The fix

Before it reads a byte of another stream, the gauge commits how many reads there had been. The gap goes before the first read behind those.

## Test

`the_gap_for_a_lost_pipe_goes_before_the_next_pipes_rows_though_their_gauge_is_killed_at_its_start`.

## What it costs, and what is left

A rain gauge's start after a lost stream has one more commit, and the second kill may leave a second gap. A named pipe that is emptied keeps its identity, and still has its gap at the opening. An old copy of a spool cannot know where the loss was, and signs its gap early. Either gap is logged after the loss, and so rules out every reading that is dated before it.
