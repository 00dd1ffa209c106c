# On a private log, a gauge with no token waited for ever if all its input was saved already

An independent test of [the fix for restores](bug-rows-that-a-restore-lost.md) found it. That fix had brought it in.

**The cause.** Before it ends, such a gauge has the end of its log proved. With no token, a node answers only up to the number that the gauge names, which is too low if the key was used elsewhere. A node of an earlier release does not answer at all.

**The fix.** If the question fails, the gauge hands in its last reading again, which needs no token at any node. A receipt ends the wait.
A spool of an earlier release may know no such reading. The gauge then fails after ten tries, and asks for a token.

**What was weighed.** To name the highest possible number would let whoever sees that signature read the gauge's last entry for ever.

**What it costs.** That receipt is not bound to a nonce, so a node that has kept a lost log can give it. The rows stay in the spool, and are logged again once the gauge hears of the restore.

**Test.** `a_gauge_with_no_token_ends_if_all_its_input_is_saved_though_its_key_was_used_elsewhere` failed before.
