# PLCs behind one address pushed each other out

[A second reading](../reports/reading-of-the-changed-series.md) found it, before any release. Forty PLCs polled from one address, beside 30 dead connections of others. They lost 156 connections in 15 s, with no end. `48088cfe` closed the dead ones.

## The cause

A client that had most of the 64 connections had to make room, even if all of its own were in use.

## The fix

Only connections that have stopped asking count toward that majority. One has stopped if it has been quiet for twice its longest pause.

## The test

It is `plcs_that_poll_from_one_address_keep_their_places_while_dead_connections_have_any`.
