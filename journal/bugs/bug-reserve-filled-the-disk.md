# A webhook's reserve filled a nearly full disk

Status: fixed. An independent test of [the reserve](bug-full-disk-lost-an-unsaved-alert.md) found it. No release had it.

**How it showed.** A follower started with under 1 MiB free. Its state, bookmark and documents then failed for good, so its gate said `unknown` in a flood.

**The cause.** The failed write left its draft, which had taken all the room.

**The fix.** The reserve is made only with 2 MiB free, and a failed write removes its draft.

**The test.** `it_takes_nothing_of_a_disk_that_is_nearly_full`.
