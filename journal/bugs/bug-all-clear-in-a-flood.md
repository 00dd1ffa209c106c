# An all-clear went out in a flood, while the gate said `unknown`

## Who found it, and how it showed

- [An attack on the rules](../decisions/wary-rules.md#a-fourth-attack) had left this: after a flood, older low readings that came within 5% of the speed of life ended its alert.
- The search for more of [drowned gauges](bug-drowned-gauges-stay-clear.md) found another. Under `agree`, a drowned gauge counted as low toward the all-clear for 21 minutes, whatever its period.

## The causes

A clock that stays wrong must not hold an alert for ever, so low readings that kept pace with log time ended it. We had called the first case impossible, since a clock that is set back makes the same log. But we had taken the unsafe reading of that log.
In the second, the period was used for the state alone, so that documents need not change.

## The fix

Such readings now end an alert only once they are dated after the flood, by the window and the hold. Before that the gauge merely ebbs, so its next flood still has a document.
A review had proposed to send no all-clear unless the gate says `clear`. That would also deny one to every gauge that keeps local time, whose readings are plainly newer than its flood, and would make documents depend on a follower's clock.

An agreement's all-clear now judges each gauge by the same pace as the gate does. Both changes belong to version 4 of the rules.

## What it costs

A clock that is set back by a day in a flood holds its alert for that day, or until it is set right.

## The tests

`a_backlog_that_drains_at_about_the_speed_of_life_gives_no_all_clear` has three more speeds, and `an_agreement_has_no_all_clear_while_a_drowned_gauge_keeps_its_gate_unknown` is new. Both failed before.
`a_wrong_clock_has_its_all_clear_…` demanded the all-clear for the very log of the first case. Its clock is now wrong from before the flood, and a new test holds the other order to its later all-clear.
A reviewer found that weaker, so the old form stayed as an expected failure. [A later attempt at it failed](bug-alert-stands-after-a-clock-is-set-back.md).

## What a test of this fix found

A logger kept local time, and one row of its flood was dated a year ahead. The alert would have stood for that year. A lone leap of more than the rule's reach now counts at the date that its clock should have given.
Going by the flood's last row would have let an older flood in a backlog end the newer one. The test is `one_wild_date_in_a_flood_holds_no_alert_…`.
