# A gate with `--unsealed` said `alert` with the river low

One run of the audit showed it three times, on a full machine. Its seed, 901, repeats that on one core.

## What the record shows

The follower had read that the gauge was high. Its view then went stale, and nodes handed it further high readings. Low ones were saved soon afterwards, but the starved follower could read none of them for about a minute.
That is as promised: an unsaved alert stands until the follower's log has reached it. The audit allows for this only in an outage that it has planned. We left its check alone, since it fails only where the promises of time are broken too.

## Two true bugs that the search found

- A node that is behind hands out readings that are saved elsewhere. A follower knows them by its rules' memory, which it lacks after a crash until it has read the log again. A flood that was saved and over then raised an unsaved alert. The audit both wipes nodes and kills this follower.
- An unsaved alert stood until the view was fresh, even once the follower had itself read the low readings that ended it.

## The fix

While rules read the log again, a reading that is dated before the bookmark's log time, or up to 10 s after, waits for them. Newer ones raise their alert at once. A fixed wait would have delayed those, and been too short on a slow link.
And any view that has passed the reading and shows its gauge low ends the alert. The gate says `unknown` until the view is fresh.

## The test

`a_flood_that_is_saved_and_over_raises_no_unsaved_alert_while_the_rules_read_the_log_again`, in `cli/cut_off.rs`. The second cause has none.
