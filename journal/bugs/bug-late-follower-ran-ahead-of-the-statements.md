# A follower with `--from` ran ahead of the officers' statements

**Found by** an independent test of 48088cfe.

**How it showed.** With 13,000 sheets in the log, a new follower with `--from end` raised a flood alert on a suspended gauge, and kept it after it had read the suspension. With `--logged-rules --from INDEX`, it wrote no document for the floods that it passed before it had the rules.

**Cause.** The head never waited for the book, by design, so that no flood should wait. Afterwards a take-over voided only those high gauges whose readings came before a suspension, and sent only the alerts that still stood.

**Fix.** The head waits (`Following::awaits_book`), and so do alerts from unsaved readings.

| If the statements do not come | Outcome |
|---|---|
| Wait for ever | Chosen where the follower has no rules yet. It could raise nothing anyway, and all that it passed would be lost |
| Go on at the first failure | Not built. One node that is down would bring the race back |
| Go on after 30 s | Chosen for rules that can run. A false alert is better than none while the archives are away |

For that last case, a figure that cites a reading from within a suspension is dropped when the rule reads the log again, like one that cites an invalid value.

**Tests.** `a_late_follower_passes_no_reading_before_it_has_the_rules_and_the_suspensions` and `a_flood_does_not_wait_for_ever_for_statements_and_a_suspension_among_them_then_takes_its_gauge_out`. A proxy withholds the statements, so neither is a race.

**Cost.** A late follower's first alert waits for the statements, up to 30 s. Under `--logged-rules` its export waits with it for as long as they cannot be read.
