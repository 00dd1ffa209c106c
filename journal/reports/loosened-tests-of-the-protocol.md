# Tests of the protocol that had been loosened

An independent review listed changes that had weakened tests. These concern `29d727cd` and `e51d4c04`.

| What had changed | Now |
|---|---|
| The test that a ticket goes twice was deleted, and did not come back with the behaviour | It is back, unchanged, and passes |
| So was the test that an author which dies in the middle of a vertex does not get the doubled waits | It is back with its limits. It had hidden a true loss: such an author was waited for for 7.6 s, where it had been under 1.5 s |
| A pile of rounds got up to 30 s more to reach its limit | It stays. The test fails if the pile is too small, so the longer time only lets the attack ripen. The limits on its growth and on resuming are the same |
| An offer of a lone reading may run 188,416 numbers ahead, and not 4,096 | It stays. A lone reading often follows a backlog of packs, and an author that dropped it would be shunned as a censor. The limit was there to bound memory, and `offers_that_run_ahead_hold_at_most_4096_entries_of_a_sensor` holds that |
