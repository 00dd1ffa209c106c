# A restart after an edit moved an all-clear to a later reading

A test under random kills saw it once in five runs: a light follower gave an agreement's all-clear 19 entries later than the others. It was put down to a slow follower, and that guess was wrong.

## The cause

An all-clear waits up to 5 s for log time to move on. The bookmark had the alert, and not the all-clear that waited. A rule that reads the log again usually finds that all-clear by itself. But after a raised threshold the alert is the earlier version's, so the log alone gives neither, and the all-clear came at the next reading.
That run raised thresholds above its rivers and deleted caches. With just those steps, real followers differed in three edits of three, by 6 to 12 entries. The first run's log was not kept, so we cannot show that it had this very cause.

## The fix

`Standing` has the all-clears that wait, and the bookmark stores them with their rule's condition. An edit drops them, as it does at a follower that keeps running. So does a run without that rule, since the river may have risen before it returns.

The tests are `an_all_clear_that_waits_outlasts_a_restart_with_no_cache_and_no_edit`, `a_follower_that_loses_its_cache_after_an_edit_gives_its_documents_at_the_same_readings` over 300 seeded rivers, and one on real nodes. The bookmark grows by a few hundred bytes for each such all-clear.
