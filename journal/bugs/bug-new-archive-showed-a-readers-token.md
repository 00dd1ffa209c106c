# On a private log, no archive could begin after lost history

**Found by** an independent test of `48088cfe`.

## How it showed

The archives took only the nodes' token, as the manual says. A new archive stuck at the hole, and `--from` failed without a word of the refused login.

## The cause

A copier has one token, with which it reads the nodes. It showed that to the other archives too, and whole.

## The fix

A copier that serves with `--tokens` holds the nodes' token already, so it shows the other archives the first token of that file. If no archive gives a snapshot, the error says what each has answered.

A second option for a token would have left the default broken. To open the archives' holdings to all would not have been enough, since a beginning needs a snapshot and a piece too.

## The test

`a_new_archive_shows_the_others_the_token_that_it_takes_and_not_its_readers`.

## The cost

None. A copier without `--tokens`, such as one with `--once`, still shows the token that it is given.
