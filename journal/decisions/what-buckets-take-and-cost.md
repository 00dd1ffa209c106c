# Which buckets can hold an archive, and what does checking one cost?

A review against the services' documents found four faults. We have tried the cures on MinIO and on a mock, and on no public service.

| Fault | Options | Chosen, and why |
|---|---|---|
| Object Lock refuses a write with no checksum | The library's `x-amz-checksum-sha256`, or `Content-MD5` | `Content-MD5`. It is the older header, so a service that works today is less likely to refuse it |
| Some services answer `If-None-Match` with 501 | A setting; a plain write after any failure; a plain write after a 501 | The last, after a look for the object. A passing fault must not turn the guard off. Two copiers may then both write a segment, but with the same entries, and each reads back what is there |
| One stray name, such as `Icon\r`, fails a whole listing | List only names that begin with a digit, or leave strays out of the answer before the library parses it | The second, since a stray can begin with a digit too. Folders and buckets now share one rule for names |
| The scrub downloaded a segment each minute, or 26 GB a day | Read only headers, or read less often | Each segment once in 30 days. Headers would not show rot in the entries. A bucket of one segment now costs 0.6 MB a day, by arithmetic |

The review had missed two costs. Every 10 s the copier also read a recent segment and a roster, which is up to 2.4 GB a day, and it read a damaged segment again as often. In a bucket the first is now hourly, and the second backs off to hourly. Folders are read as before. A drop still has every piece served first, so the slower scrub lets no node give up more.

Old versions of recent segments can be expired only by the bucket's owner, so the manual gives that rule.

## A serving archive's memory

A stress test had found a serving archive at 597 and 652 MB with 4.8 million entries, where the manual says 400, and at 246 MB with one arena of the allocator. The allocator learns to keep freed blocks of up to 32 MB for each thread, and segments are read on many threads.
One arena would make all those threads share a lock, so a running copier instead has each block of over 1 MB go back to the kernel. The same test then peaked at 282 and 281 MB, in one run on three busy cores. We did not time what the further page faults cost.

In all, 219 lines of source came and 39 went, with unit tests.
