# Renaming a gauge stopped followers, and made true alerts false

An independent test of the gates found it. After `roster set-gauge --name`, `verify --rules` exited with 1 for a true document, even of another rule. A running follower said nothing, and failed at its next start.

## The cause

A rule gives each gauge's name and id, so that a roster with swapped names is refused. The name was compared with the newest roster alone.

## The fix

Any name that the id has had in the roster's signed changes will do, and `follow` and `verify` say which names are old. The check is as strong as before against a first roster that was tampered with, which has no such change.
If the authority itself swaps two names, a rule stays with its ids, as a running follower always did. Refusing that case would stop a gate at some later reboot.

## The test

`a_gauge_that_the_authority_renames_stops_no_follower_and_belies_no_document` in `cli/rule_changes.rs`.
