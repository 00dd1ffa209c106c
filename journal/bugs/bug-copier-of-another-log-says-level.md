# An archive of another log said that it was level

**Found by** an independent test of the operator's tools, on four real nodes.

## How it showed

After a restore from the shorter of two archives, the longer one's copier said "level with the log, at 720 entries" beside a log of 19. It copied nothing, and the nodes called it sound.

## The cause

A running copier compared its tree with the log only when it had something to write. One that is longer than the log never has. `--once` did compare them.

## The fix

After a restore, such a copier now [goes back to the closing](bug-archive-reaches-past-a-restore.md). That does not help after a fork, so every round also asks for the proof that the log begins with the archive. Without it the copier is stuck, and tells the nodes so.
To compare only the sizes would save the request, but would miss another log of the same length.

The copier had also given only its first reason for being stuck, so that "cannot learn where the log ends" hid a later fork. It now speaks whenever another step fails.
Its scrub had called storage `DAMAGED` that was merely out of reach, as a review of other projects' faults noted. It now says that it cannot check it.

## What it costs

One more small request to a node every 10 s.

## Tests

`copiers::a_copier_whose_archive_has_another_longer_log_is_not_level` and `storage_that_is_away_is_not_called_damaged` failed on the old program.
