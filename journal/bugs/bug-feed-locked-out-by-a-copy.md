# A feed that hung in a `COPY` locked out every feed

An independent test of `48088cfe` found it. A connection that fell silent after the server had asked for the rows kept the lock on the feed's place for hours.

## The cause

PostgreSQL puts off a statement's timeout while `COPY` waits for a message, and the session is not idle either.

## The fix

A feed gives up any transaction after 30 s, so an older one is dead. Each new connection ends such sessions, if they have the feed's role and application name, hold a lock on its table, and wait for their client.

One `insert` from arrays was the other way, and was not built. By the server's source it would still hang between the protocol's `Bind` and `Sync`, and it gives up the speed of `COPY`. The price of our way is that a frozen feed of another role cannot be ended, so the manual asks for one role.

## The test

`a_feed_that_hangs_in_a_copy_locks_out_no_other` fails on `48088cfe`.
