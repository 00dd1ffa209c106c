# Two tries at a restore could have one date, and both tries' receipts verified

**Found by** an independent test of the store, which typed the same `--date` twice. We found a likelier way: to use the signed change again when a longer archive turns up.

## The cause

Only its date puts a restored log's rounds beyond those of an earlier try. The second try begins from the old roster and an archive, and neither tells of the first.

## Options

| Option | Verdict |
|---|---|
| Take `--date TIME` away | A restore that was dated ahead could then never be outdone, and the change could still be used twice |
| Name the archive's end in the change | The same archive can be restored twice too |
| Have `verify` ask the nodes after every restore | Receipts are promised to verify offline |
| Note each vote of `restore node` | It would also refuse a vote that corrects a slip, though no receipt exists yet |
| **Refuse on a node that has run under a restore with as late a date** | Chosen. Any two quorums share a node, and [nodes note their roster](bug-trust-under-an-old-roster.md) anyway |

## The fix, and what is left

`restore node` stops, and says which date must be outdone. That also catches a first try that was dated by a fast clock. `propose` never dates a restore before its own clock, and refuses a time that is over a minute old.
If every key comes from a backup onto a new machine, and the old change is used again, the commands see just what they saw at the first try.

Only the clock differs, so we weighed having `restore node` refuse a change that is no longer new. But holders may take days to sign a first try, and a second can follow within minutes. Any limit would stop true restores and pass some second tries.
A random value in each vote would not do either. The receipts of the first try are judged by the roster, so the second's would have to name that value in every seal, and that is [the new `seated_in`](bug-lost-receipts-verify-after-a-restore.md#options) which firmware cannot follow. Neither was built.

## Test

`restore_dates::a_second_try_cannot_have_the_date_of_the_first` failed on the old program.
