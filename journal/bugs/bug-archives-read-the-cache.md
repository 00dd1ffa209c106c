# An archive's checks read the page cache

**Found by** looking for [the nodes' mistake](bug-scrub-reads-the-cache.md) elsewhere.

## How it showed, and its cause

With one bit flipped on the device under a real ext4, `audit` called the archive sound. Reading a segment again took no byte from the disk. So the read-back, the scrub, `audit` and the nodes' checks all saw memory, and rot in a folder stayed hidden until a reboot. By then nodes could have dropped their copies.

## The fix

Each read of a whole object in a folder first drops that file from the cache. To do so only for the scrub was weighed, but it is the nodes' checks that let them delete. Direct I/O needs aligned buffers, and some file systems lack it.

## What it costs

A segment that a server opens comes from the disk, which is 18 MB at most. Reads of a part, as for one gauge's history, may still come from the cache. No program can drop the cache of a file server or of S3.

## Test

`segments_are_read_from_the_disk_however_often_they_have_been_read` counts the bytes that the kernel fetches from storage.
