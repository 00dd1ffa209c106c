# A revoked gauge raised an alert of silence

One independent test suspected it, and another showed it. A rule's only gauge was revoked while it was on time. An alert went out that nothing would end, while the gate said `clear`.

## The cause

A revocation has an index, and silence is judged at a log time. The rule compared the two only when another of its gauges reported. The gate was `clear` because no gauge was left to be in doubt.

## The fix

The roster holds the mark that closed each epoch, and so the revocation's log time. A gauge that falls due after that has no alert. Passing each mark's index to the rules would not do, since a light follower does not see every mark.
If too few gauges remain for the rule ever to hold, the revoked ones are in doubt, and the gate says `unknown`.

## The test

`a_rules_only_gauge_is_silent_only_if_it_was_so_before_it_was_revoked_and_is_then_in_doubt` in `crates/rules/tests/cases/silences.rs`.

## What a test of this fix found

A gauge that was revoked, got a new key and never reported had no alert at all, since it had been dropped for good. It now stays, and has its time again from the new key. The test is `a_revoked_gauge_that_gets_a_new_key_…`.
