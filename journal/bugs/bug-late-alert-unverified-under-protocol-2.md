# Under protocol 2, an earlier release's alert for a late reading is `UNVERIFIED`

Status: open, with the safe answer. [The fix for protocol 1](bug-true-late-alerts-unverified.md) left it.

Either a follower that nobody has upgraded wrote the document, or a forger has edited today's alert so that it seems to have expired. Documents are not signed, and the bytes and the log are the same. To verify it would bring back [edited expiries](bug-edited-expiry-passes-offline.md).

The test is `known_issue_the_alert_that_version_3_gives_for_a_late_reading_is_verified_under_protocol_2`.
