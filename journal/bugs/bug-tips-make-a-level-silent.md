# A bucket's tips made its station `silent`

An independent test gave a level every 15 minutes, and a row for each tip. In rain, `gauges` learned a period of 20 s from all readings, and held the level's age against that.

The period now comes from the levels among the last 32 readings. Our first version used no other readings at all. A gauge that reports every 2 s and has lost its level would then have fallen back to the default period, and looked on time again. So with under three levels among them all readings still count, which errs towards `silent`.

`the_tips_of_a_bucket_do_not_set_the_period_of_a_level` failed before the change.
