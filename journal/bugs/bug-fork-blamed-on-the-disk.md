# A fork was reported as a disk that cannot be written

**Found by** an independent test of the operator's tools, as a lead.

## How it showed

A folder had been filled at a first try at a restore, and the valley was then restored from a longer archive. That node stopped "because it cannot write to its disk", and advised freeing space and starting it again.

## The cause

A fork's error holds two seals. A node that has entries and no seal yet, after a restore or from a snapshot, gave a plain I/O error in its place, and every such error is taken for the disk's.

## The fix

That case has an error of its own, `OtherLog`, whose message says what to do. To make the first seal of `Fork` optional was weighed, but the journal records both. It costs nothing.

## Test

`restore_guards::a_folder_from_another_try_at_a_restore_is_not_blamed_on_the_disk` failed on the old program.
