# Some floods give `unknown` and no alert

Status: open, with the safe answer. The search in `crates/rules/tests/disorder` shows it under wrong clocks, in about one answer of 2,000 that fall in a flood. None of them is `clear`.

## The two histories

A level has stood at 1 m, and the next reading is 2 m, dated half an hour back. Either the clock has stepped back and the river has risen, or the logger has sent one late row. The log is the same.

## The attempt

We let every reading that is out of place count as new, as it already does just after a flood. These are the answers in 5,400 worlds:

| | `unknown` in a flood | `alert` on a calm river, with right clocks and no outage |
|---|--:|--:|
| As it is | 494 | 2,485 |
| The attempt | 120 | 2,712 |

It also raised a rise from a level that was backfilled from yesterday, and a cloudburst from one reading that was logged twice. Both break the promise that `alert` is said only if the rule holds, and need only plain use. So we took it out.
A gate treats `unknown` as danger, so it shuts in either history.

## The test

`known_issue_a_first_flood_that_needs_one_reading_dated_far_back_has_its_alert`, in `crates/rules/tests/cases/clocks.rs`.
