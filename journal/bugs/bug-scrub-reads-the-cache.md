# The scrub read the page cache, and never saw rot

Status: fixed.

## How it showed

An independent test of the store put each node on ext4 over a device of its own, and flipped one bit there. After five scrubs the node had found nothing, and `audit` passed its folder. Once the same piece had rotted on all four nodes, a reboot lost 512 saved entries.

## The cause

The scrub and `audit` read through the page cache, and the scrub itself kept a small log there. All our own disk faults were made above that cache, so no test could see it.

## The fix

Both drop a volume's cached pages when they reach its first piece. Whatever they then read has come from the disk during this pass.
To drop only each piece's range would miss pages that the kernel holds in larger units, and direct reads need aligned buffers and are refused by some file systems.

## What it costs

A small log is now truly read at the scrub's ten pieces a second, as a large one was. History that is older than the newest 32 pieces comes from the disk once more after each pass.

## The test

`the_scrub_finds_rot_that_the_page_cache_hides` failed before.
