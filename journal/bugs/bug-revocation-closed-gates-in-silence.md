# Revoking a dismantled gauge closed gates for good, and no command said so

**Found by** an independent test of 48088cfe.

**How it showed.** After `roster revoke`, every rule over all gauges said `unknown`. Neither `revoke` nor `sign` had named a rule.

**Cause.** A revoked gauge is in doubt, and must be: whoever revokes a stolen key has not shown the river to be low. The roster's commands knew nothing of rules.

**Fix.** A command that writes such a change reads the log's rules, and names each that can then never be clear. The change's own words say the same in general, for `sign`, which has no network, and for gates that run files.

**Test.** `a_revocation_names_the_logged_rules_that_it_leaves_unknown`.

**Cost.** In a valley with officers, `revoke` waits up to 5 s for the nodes, after it has written the change.
