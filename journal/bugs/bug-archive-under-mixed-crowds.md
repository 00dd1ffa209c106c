# An archive passed 128 MB under mixed crowds

**Found by** an independent test of [the limit on an archive's clients](bug-strangers-fill-an-archives-memory.md).

Four kinds of crowd in turn took an idle archive from 31 to 136 MB. It closed connections at 64 MB, but each crowd left gaps in the heap that the next did not fit. A node gives such pages back, and an archive had been left out of that.

It now trims its heap too, and its clients may hold 48 MB. The same crowds take it to 105 MB. We did not measure the two changes apart.
A node also closes connections while the process is too large. An archive does not, since its own segments vary by over 100 MB, and nodes would pay for those. So a busy archive still needs more than 128 MB.

`crowds::strangers_with_no_token_do_not_fill_an_archives_memory` now has such crowds, and failed at 130 MB on the old program.
