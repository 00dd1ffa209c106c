# A follower was fresh under a roster that was not the log's

**Found by** an independent test of the operator's tools, in two ways. Both gave a false `clear`.

## How it showed

- A follower knew a change that a restore had undone. The restored valley gave that gauge's id to another, and the rule on `culvert` was `clear` by `bridge`'s 0.1 m. `tail` printed the wrong names too. Nobody lied.
- One liar served everything truly but the changes. A rule over all gauges was `clear` while a newly enrolled one stood at 9.9 m, even with the correct nodes in reach.

## The cause

A seal verifies under any roster that has the same nodes, so that firmware need not follow every change. Freshness rested on seals alone. Each mark names the roster in force, and no follower looked at that.
And only a node that had named a later epoch was asked for the change, so a follower that was content with its liar never asked another.

## Options

| Option | Verdict |
|---|---|
| Refuse seals of later epochs | Old copies of the roster would verify no new receipt |
| Refuse a proof whose mark names another roster | Followers would leave correct nodes while a large change is on its way, and would miss the proofs by which they see a fork |
| **Keep such a proof, and count it once the roster is there** | Chosen |

## The fix

A view is only as young as the newest proof whose mark names the follower's roster. A closing mark counts too if its own epoch's roster was named, or each change could make a resting valley's gates say `unknown` for a moment.
A proof from a later epoch has one other node asked. `tail`, `history` and Python's readers make the same comparison before they say where the log ends.

## What it costs

A follower says `unknown` while a change takes longer than `--stale-after` to arrive, as thousands of new gauges do on a thin link.

## Tests

`lost_changes::no_reader_is_fresh_under_a_change_that_a_restore_has_undone` and `liars_that_keep_an_enrolment_back_hide_no_flood` failed on the old program.
