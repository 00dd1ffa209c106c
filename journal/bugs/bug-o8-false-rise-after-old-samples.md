# O8. A falling river raised an alert for a rise

Status: fixed.

## How it showed

In a run of [the outside check](../reports/outside-check.md)'s plan `upgrade`, with the rules of `65501da`, a logger's level fell by 0.1 m twice a second and never rose. The follower wrote an alert for a rise of 1.16 m in 10 s,
and the gate said `alert` 36 times. The upgrade had no part in it: 34 of that logger's readings raise the same alert in a new follower, under a rule on a rise of 1 m in 10 s with `silent_after = "30s"`.

- The level falls from 877.7 m at 0 s to 874.7 m at 15 s.
- A sample of three hours ago, 900 m, is sent again after the reading of 11 s, and again after that of 12 s.
- Last, the reading of 5.5 s is sent again. That raises the alert.

## The cause

The old sample began a second window, which went on beside the true one. Both showed a rise of 0, and at a tie they changed places with each reading. When the reading of 5.5 s came again, the second window was in front.
It did not hold that reading, and so took it for a late one. It had nothing between the old sample and the reading of 11.5 s, and the level at its start was interpolated between those two, at 875.44 m.
So 876.6 m was set against a level that the river reached only six seconds later. Run through the source of `65501da`, the alert cites just those three readings, and gives 1.164 m.
It is of the kind of [A7](bug-a3-a7-k3-history-sent-again.md), whose known remainder named a false alert only for an agreement.

## The fix

None was made for it. `8d11b2c` changed how the rules follow a jump back in time, and raises no alert on those 34 readings, nor on all 346 of the run. `01c2cc0` raises four false alerts on the 346.

## The test

`a_falling_river_shows_no_rise_after_old_samples_are_sent_again` in `crates/rules/tests/cases/repeats.rs` has those readings, a minute apart. Given them on real nodes, a follower of `65501da` raises the alert.
`gate-true` and `true-alerts` in the plans `field` and `upgrade` fail when the loggers' histories fall so, which they did in that one run.

## Attempts to break it

Only those replays, and the later runs of these plans.

## What it cost

Nothing of its own.
