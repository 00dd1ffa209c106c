# A3, A7 and K3. History that is sent again gives `clear`, or an all-clear, in a flood

Status: partly fixed.

No history gives `clear` or a new all-clear in a flood any more, as far as a search can tell. What is left is the price of that: a flood that was dated ahead gets its all-clear late.

## How it showed

The gauge tells the truth and no node is at fault. At `01c2cc0` (A3), these logs ended in `clear` while the rule held. Each pair is minute:value, and those in italics were sent again.

| Rule | The log |
|---|---|
| A rise over 15 min | 12:2 28:2 44:1 *28:2* 60:2 |
| 30 mm in an hour | 0:0 10:0 20:32 30:0 *0:0 10:0 30:0* 45:0 60:0 |
| `hold = "10m"` | 0:1 15:1 30:1 45:4 *0:1 15:1 30:1* 50:1 55:1 |

And (A7, K3) at 3.4 m, one low reading from an hour before gave a CAP all-clear that `verify` passed, and the gate fell from `alert` to `unknown`.

## The cause

An old reading was counted at the newest time, so the level was taken to move on from it. A skip that landed on the newest time itself was not noticed, and the doubt after a skip ended with no hold.
A long jump back emptied the window, so the old reading was the newest and counted as sure.

## The fix

- A late reading takes its own place in the window.
- A high gauge remembers the latest time at which it was above `clear`. No reading from up to 20 years before that ends its alert.
- A window that a jump back leaves is kept. When the gauge is back at that time, the rules go on with whichever window gives the higher figure, and the window and the hold must pass before the gauge is low.

These depend on the log alone, so all followers and `verify` still agree. The follower's clock ends the *state's* alert in one case: the flood was dated over a minute ahead, and the gauge has since been low for the hold,
by a reading that is dated after the flood's arrived, and within a minute of that clock. A further flood before that date has its own alert.

## The test

In `field/tests/rules.rs`: `history_that_is_sent_again_shortens_no_hold_and_hides_no_rain_or_rise` and `a_low_reading_from_before_the_flood_gives_no_all_clear` fail with the rules of `01c2cc0`.
`no_part_of_a_history_that_is_sent_again_gives_an_all_clear_in_a_flood`, `history_that_is_sent_again_delays_no_alert_and_neither_does_a_clock_that_is_set_back` and
`a_flood_that_was_dated_ahead_holds_no_gate_once_the_clock_is_right_and_the_river_is_down` also fail with the first form of the fix. So does `history_that_is_sent_again_never_clears_what_holds` in `rivers.rs`, which
compares 3,000 logs with random parts of their history sent again against the same readings in order. It passed with 120,000 too.

The first cases of A7 and K3 were run again on four real nodes. The program of `01c2cc0` wrote the all-clear, and the new one stayed at `alert`.

`a_logger_that_sends_part_of_its_history_again_hides_no_flood` demanded `unknown` of a held rule and of a sum, both of which truly hold there. That was this bug. It now demands `alert` of both, which is as exact, and excludes `clear` as before.

## Attempts to break it

The first form refused only readings from up to a year before the one that *raised* the alert. A second reader broke it:

| How | What it gave |
|---|---|
| Two dips of a flood, each shorter than the hold, are sent again | An all-clear |
| The dry readings around a cloudburst are sent again | An all-clear, and `unknown` |
| A flood is dated a month ahead, and the clock is set right | `alert` for a month, which only a new bookmark ended |

By reading, so did a history of over a year, and one that had itself raised the alert. The second form was then searched with 60,000 disordered logs. It gave `clear` in 3, and an all-clear in 780, since a window that was filled from
part of a history counted as whole. With that mended, a further search of 30,000 found 1,710 in which the rule began to hold and the answer was only `unknown`, since the true window had been thrown away. Keeping it left 17.

## What it cost

The bookmark has a second format. The first is still read: `a_bookmark_of_the_first_format_opens_with_nothing_lost` opens one that the program of `01c2cc0` wrote, with documents and entries waiting. An older program refuses the second.
A gauge that has jumped back holds two windows. After history, an alert on a rise or a sum ends a window later. Where a log has readings out of order, `verify` may not derive the documents that an older follower wrote.

`memory_and_evidence_are_bounded` once allowed 12,000 bytes, before buckets held the readings at their two ends, and then 18,000. The rules take 16,500, so 12,000 cannot come back with this design. The test now allows 16,600,
and demands that the size stays the same to the byte when the gauges go on ten times as fast.

## What is left

A flood that was dated ahead has no all-clear document until that date. No fix is possible while documents depend on the log alone: a high reading at noon and then low ones from ten o'clock are the same log
whether the clock was set back or the logger filled in its morning during a flood. If the gauge's readings also arrive over a minute late, the gate stays at `alert` until then. That limit is chosen, since without it
a follower whose own clock had been behind would take history for the flood's end. Both have a `known_issue_a_flood_that_was_dated_ahead_…` test. Old floods that are raised again are in [A8](bug-a8-readings-logged-twice.md).
