# True documents were unverified after an edit of `valid`

**Found by** an independent review of 48088cfe.

**How it showed.** A gauge logged 20 m, officers added `valid = [-1, 12]`, and the gauge logged 4 m and then 1 m. `verify` gave exit code 3 for the new alert and its all-clear, from a follower that had kept up.

**Cause.** The follower dropped a figure that rested on an invalid value before it called the shared take-over. `verify` called the same take-over without that step.

**Fix.** `succession::Heir` reads the log again, notes what its rule rules out, and takes over. Followers and `verify` both use it, and the follower's own `Found` and `Cited` are gone. See [the decision](../decisions/one-take-over-between-rules.md).

**Test.** `every_flood_has_an_alert_through_edits_and_verify_derives_each_document`.

**Cost.** While a rule reads back, it keeps the index of each invalid or suspended entry.
