# Dead connections made live PLCs throw each other out

An independent test of `48088cfe` found it. With 63 connections left by PLCs that had lost their power, two PLCs that connected for each poll closed each other's.

## The cause

A connection that had never been answered ranked below every one that had, however long ago.

## The fix

A connection ranks by when it came, or by 5 s after its last answer. So a polling PLC still outlasts a crowd of idle newcomers, and a dead one does not.

## The test

`dead_connections_make_room_before_plcs_that_have_just_connected` fails on `48088cfe`.
