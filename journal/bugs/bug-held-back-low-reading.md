# A low reading that was held back until its wrong date gave `clear`

[An attack on the gate](../decisions/breaking-the-gate.md#histories-that-give-clear) found it. A clock jumps an hour ahead, the gauge reads a low river, and its link fails for an hour. The reading then looks new, whatever the river has done since.

## The cause

We had called this the log of a calm day. That overlooked that a gauge's entries come in order. A reading that is held back for an hour follows an hour's silence, unless those before it were held back too.

## The fix

After a silence of over `silent_after` and a minute, a gauge is in doubt until a reading is both logged and dated after that silence's end. See `crates/rules/src/absence.rs`. No document changes.

| Choice | Why not |
|---|---|
| Doubt only a gauge whose clock was last seen ahead | The clock can jump in the outage itself |
| Doubt after every missed reading | Each hiccup would cost a second period |
| Have `tidewatch gauge` set such rows aside | It cannot know that its own clock is ahead, and other senders gain nothing |

Log time lags at the end of an outage of the valley. Going by it alone, the silence would show one reading late, so the time that later marks prove counts too.

## What it costs

One more reading after a long silence, under a rule with no window and no hold. In the worlds of `tests/disorder` that have outages, 1.5 to 3% of the `clear` answers became `unknown`.
A logger that uploads less often than `silent_after` was `clear` for a part of each wait, and now never is. The gate's reason names that key.

## What no follower can tell apart

A clock is an hour ahead, and a relay delays each reading by an hour, from the first on or for upload after upload. The same bytes come at the same times from a right clock on a quick link, so to doubt them is to doubt every gauge for ever.

## The tests

`low_readings_that_are_held_back_until_their_wrong_dates_are_not_clear`, in `crates/rules/tests/cases/paces.rs`.
Many older stories skip hours, and the new doubt made some pass for the wrong reason. Their harness therefore leaves it out.
At first the limit was 21 minutes for every gauge, and a test of this fix held a quick one's reading for two. It now goes by the gauge's period, once that is known.
A leap of log time counts as a silence, and when it was set right again the gauge stayed in doubt until the wrong time came round. `a_flood_outlasts_steps_of_log_time_…` caught that.
