# A new copier could say that its archive was damaged

**Found by** [an independent check of 1.0](../reports/last-checks-of-1-0.md#the-search), once, at a copier's very first start. Its words were not kept.

## What we found

We could not repeat that event. Forty first starts each of `197bc41e` and of this release, with a check every millisecond, gave no such word. That release called every failed look at its storage `DAMAGED`, and this one says "it cannot be checked".

We then read each place that can say `DAMAGED` today, and found one false alarm, which is younger than that event. A copier that starts with an old roster can store entries of a later epoch before it has fetched the change.
Its check then missed the change's file, wrote it, and said "was DAMAGED or missing. Check its disk".

## The fix

The copier remembers the epoch that the archive's changes should lead to. It writes a later change as before, but in silence. That costs nothing.
To store each change as soon as it is known was weighed, but would alter the order of writes around a restore.

## Test

`a_change_that_is_fetched_after_its_entries_is_not_taken_for_damage`, in `crates/archive/tests/archives.rs`, failed before. It also shows that a file which is then lost is still reported.
