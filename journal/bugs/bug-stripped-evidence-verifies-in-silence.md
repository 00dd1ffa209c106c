# Evidence that was stripped of its officers verified without a word

An independent test of `48088cfe` found it. With the officers' histories and the roster's changes deleted, `verify` under the first roster showed a rejected crest, and did not say that anything was lacking. With `--json` it never said so.

## The cause

The lack was reported only if the roster knew of an officer, and the file's own changes decide which roster that is.

## The fix

It is also reported if the file's last mark is of a later epoch than its changes reach, and in every format. The file is not called false, since its readings are true, and `--no-statements` writes such files.

## The test

`evidence_that_is_stripped_of_the_change_which_enrolled_its_officers_says_so`.
