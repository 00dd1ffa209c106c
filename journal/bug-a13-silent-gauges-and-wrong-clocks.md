# A13. A gate hears `clear` while a flood silences its gauges, or a clock is wrong

Status: partly fixed.

A follower whose clock is behind no longer believes a dead gauge. For a gauge that falls silent, and for a dead one whose own clock was ahead, no fix is possible.

## How it showed

[An earlier review](gate-state.md#what-is-left) admitted these, and [the promise](../docs/alerts.md#the-promise-and-what-it-assumes) names them as assumptions.

- A flood takes a gauge away while its last reading is low. The gate says `clear` for `silent_after`, which is 20 minutes by default.
- A follower whose clock is an hour behind takes a gauge that died an hour ago for alive. So may one that starts an hour after the death of a gauge whose clock was an hour ahead.
- A gate on another machine whose clock is behind believes an old state that is sent again.

## The cause

The log cannot show that a gauge has stopped, and it holds no time but the gauges' own. The follower had no clock to go by but its own.

## The fix

Every node, old ones too, already dates its HTTP answers. The follower keeps the `Date` of each witness's answer to a challenge, and takes the latest time that more of them have reached than could be liars.
A reading then ages by that clock as well as by the follower's, with the minute's grace that gauges have.

Nodes have never needed right clocks, so a view is not called stale when they differ. A reading that the follower sees come into the log is current by its own clock, and from then on only a *growth* of the difference counts.
So nodes that are ahead cost the wait for a gauge's next reading after a start, and nothing else. A follower whose clock is set back while it runs is covered too.

## The test

`a_follower_whose_clock_is_behind_believes_no_dead_gauge` in `field/tests/rules.rs` was the expected failure. It has the same log and assertion, and one line more, which gives the rules the nodes' time:
with nothing but the log they cannot pass it. `nodes_whose_clocks_are_ahead_cost_only_the_wait_for_the_next_reading` is for honest users, and for a clock that is set back.
`a_follower_whose_clock_is_behind_the_nodes_believes_a_gauge_only_once_it_has_seen_it_report` in `cli/gates.rs` has real nodes, with one and then all of them dated ahead.

The first case was run on four real nodes, with a follower whose system clock was put back an hour, and a gauge that had died an hour before. The programs of `01c2cc0` and `65501da` said `clear`, and the new one `unknown`.

## Attempts to break it

`liars_can_neither_raise_what_is_vouched_for_nor_lower_it` has a third of the witnesses lie either way. Its first form, with 60 answers from a sample of 1,000 nodes, failed: liars who answer make a sample small,
and the correct nodes in it are then too few to be believed. So with `--witnesses`, liars can hide a wrong clock. With the default quorum they cannot. No second reader has tried it yet.

## What it cost

Nothing on the wire. If more than a third of the nodes are ahead by over a minute, a gauge counts as silent that much sooner, until the follower has seen it report.

## What is left

- **A gauge that falls silent** (`known_issue_a_flood_that_silences_its_gauge_is_not_clear`). In one history a sound gauge reports a low river at noon, and will again at 12:15. In the other it reports the same, and drowns at 12:01.
  Until 12:15 every node and follower has seen the very same in both. So a rule that never says `clear` in the second never says it in the first. Set `silent_after` just above the time between readings.
- **A dead gauge whose clock was ahead** (`known_issue_a_follower_that_starts_late_believes_no_dead_gauge_whose_clock_was_ahead`). In one history a reading dated 13:00 is made and logged at noon, and in the other at 13:00.
  A follower that starts at 13:01 reads the same log, since seals bear no time. To refuse both would close every gate at each restart until its gauges report again, which is what `--from end` does. Times in seals were not tried.
- **A gate on another machine whose clock is behind,** to which somebody sends an old state again. It would have to challenge the follower, and that was not tried. It has no test.
- The `Date` is not signed. An attacker on the link can hide a follower's wrong clock, which is then as it was before.
