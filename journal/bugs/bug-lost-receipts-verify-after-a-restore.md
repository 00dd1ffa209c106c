# Lost receipts verified after a restore

**Found by** an independent test of the operator's tools, on four real nodes.

## How it showed

A gauge was renamed after the archive's last copy, more readings were saved, and every disk was lost. Under the restored roster, `verify` passed both the lost `gauge-1 #3 level=9.99` and the new `gauge-1 #3 level=0.11`.
The tester suspected the same of a second restore from one archive, and was right.

## The cause

A restore ends the archive's last epoch, and that closing rules out the lost seals of that epoch. It says nothing of later epochs. The lost log and the restored one each had an epoch 2, with the same keys, the same `seated_in` and the same rounds.

## Options

| Option | Verdict |
|---|---|
| The restore draws a new `seated_in` | The tester's suggestion, and our first plan. It takes ten lines and no clock. But every seal's message has that number, so firmware with fixed keys would verify no receipt again until someone had been to each gauge |
| The restore skips many epochs | Firmware follows one epoch at a time, and nobody knows how many were lost |
| Later epochs begin at a random round | An epoch has 2^40 rounds, and ten years take 2^34. Two restores would collide once in 64 |
| They begin at a round that goes by the time since the archive's end | A second restore from a better archive would begin lower than the first |
| **They begin at a round that goes by the restore's date** | Chosen. Seals keep their form, so the firmware is untouched |

## The fix

The restore's change states `restored_at`, in seconds. From then on each epoch's rounds begin 256 × that into its range, and a seal below that point is refused, in Rust, Python and Go.
A log that was never restored would need 290 years at the quickest usual pace to get there. An earlier try at the restore began lower, and gains 50 rounds a second at most while the bound gains 256.
So rounds no longer repeat across a restore, which is also one of the signs by which a follower sees that its log is lost.

`propose` refuses a clock that is behind the archive, and holders see the date before they sign. Since a change now says that it is a restore, `sign` names the right next step.
`propose` had also claimed that only seals of more entries are refused. A seal of the same entries from a later round is too, and it now says so.

## What it costs

- A restore needs a clock that is right. One that is dated far ahead must be outdone by the next.
- Earlier programs cannot read the change, so they must be upgraded before they follow a restore.
- A valley with a pace under 4 ms that never rests could outrun the bound between two restores.
- Firmware does not apply the rule. It asks only for receipts of readings that it still holds.
- A restore by an earlier release has no date, and nothing tells its epochs from the lost ones.

## Tests

`restores::receipts_from_lost_changes_of_the_roster_and_from_a_lost_restore_are_refused` failed on the old program. All three verifiers are held to `docs/vectors/restores.json`.
