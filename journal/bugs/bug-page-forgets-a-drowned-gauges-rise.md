# A page that was opened late said `unknown` for a drowned gauge's rise

Status: mended if the gauge's last 128 readings show it high at the very last. It was a known issue.

## The cause

A node's rules begin when somebody looks. Of a gauge that had died before the part of the log that they read, they got only the last reading, which shows no rise.

## The fix

The run that reads back also fetches that reading's window. It takes those rows only if they are whole and in order, and make the last one high. To take them always would revive a rise that was over, since one window is too little to show an end. See `crates/node/src/http/river/lead_up.rs`.

## What it costs, and what is left

Each dead gauge under a rule with a window costs up to 128 lookups at a first look, in steps of 0.2 s. The page says meanwhile that it is reading back, and shows new floods. We have not measured it with thousands of dead gauges.
A gauge that drowned between the thresholds or in its hold is still `unknown`, as is a quick one whose rise lies further back.

## The tests

`the_first_look_finds_the_rise_of_a_gauge_that_drowned_long_before` was the expected failure. The rest is `known_issue_the_first_look_finds_a_rise_behind_any_number_of_a_drowned_gauges_readings`.
