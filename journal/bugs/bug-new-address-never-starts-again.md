# A node whose address had changed was healthy, and then never started again

An independent test of `48088cfe` found it. Two machines of four got new addresses, and went on voting. At their next restart both exited, and the valley stopped.

## The cause

Only a running node fell back to all of its machine's addresses.

## The fix

A start does so too, with a warning, if the address came from the roster. One that the config states is still an error.

## The test

`a_node_starts_on_a_machine_that_has_lost_the_rosters_address`.
