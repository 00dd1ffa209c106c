# A full disk or an unread pipe stopped a gate's state

A review of the manual found that a follower stopped if it could not write or sync its export. An independent test of the clients found that it hung at its first alert if nobody read its standard error. The gate said `unknown` in both.

## The causes

Any error of the export ended the follower, and notices were written on the thread that issues the state.

## The fix

The export waits for room, and goes on at the very byte. With rules it waits through other errors too. Notices go through the queue that gauges use, which drops them if its reader stalls.

A sync that has failed cannot be tried again, since the next would succeed without the lost pages. So the bookmark stays at the last one that succeeded, the next start writes the rest again, and the exit code is 1.
A closed pipe still stops the follower. Its reader never comes back, and only a restart gives it another.

## The test

`an_export_that_runs_out_of_room_stops_no_state_and_goes_on_once_there_is_room` and `a_follower_whose_notices_nobody_reads_serves_its_gate`, in `cli/outlets.rs`. The failing sync has no test.
