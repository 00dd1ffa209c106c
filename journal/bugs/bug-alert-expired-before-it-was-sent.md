# After an outage, a standing flood's only document had expired before it was sent

**Found by** an independent test of 48088cfe.

**How it showed.** A flood began in an outage that outlasted the rule's `expires_after`. Its document had expired 33 s before it was posted, and none renewed it.

**Cause.** A late reading's document lasted from its log time, and the first rounds after an outage carry the log time from before it.

**Fix.** If a reading was sealed over a tenth of that life after the time from which the life would count, it counts from the seal. The first mark that dates the reading's round proves that time.

| Option | Against it |
|---|---|
| The follower's own clock | Followers would differ, and `verify` could not check it |
| The `later` mark of any time proof | Any later mark verifies, so a forger could keep an old alert alive |
| **That mark and the one before it** | They show that it is the first. It may take 5 s to come |

The follower waits for that mark only if its own clock says that the document would be late, and for 15 s at most. All documents of one log time share that wait, so an outage does not hold up each of thousands. If the mark does not come, the document goes out with the shorter life.

**Test.** `an_alert_that_was_saved_after_an_outage_of_days_lasts_from_the_first_mark_that_dates_it_and_no_other`.

**Cost.** By default, only after an outage of over 7 hours: an alert waits up to 5 s, and carries two further receipts.
