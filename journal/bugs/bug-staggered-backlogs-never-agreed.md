# Slow gauges that read at different minutes still missed an agreed flood

A second tester of [the agreement by dates](bug-backlogs-in-turn-never-agree.md) had two gauges with a period of 15 minutes read five minutes apart, each high at one reading. On real nodes, one order of their backlogs gave an alert, and the other gave none.

A remembered flood lasted for a period after its last high reading, but a new reading was compared only at its own date. The first tests had all gauges read in the same minute. A gauge with no period was high for just 1 ms after each reading.

A new high reading now speaks for as long as the step that led to it, within the gauge's period or limit. The rule counts the most floods that overlap at any one date of that span. We did not take the whole limit, since a fast gauge under a long `silent_after` would then agree with a flood of 20 minutes later.

The test is `slow_gauges_that_read_at_other_minutes_agree_in_either_order_of_their_backlogs`. Live readings need no search, as before.
