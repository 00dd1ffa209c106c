# Faults added up in a spool through a long outage

It was a known issue, from a trial that lost pages in five spools. An independent review of the known bugs judged it mendable.

**The cause.** A bad copy of a page is mended when the page is read. In an outage nothing read the pages behind the first 2,048 rows, so the second copy and the parity had weeks in which to fail too.

**The fix.** While rows wait in pages, the gauge reads 64 of those pages, or of the index, each minute. It drops the kernel's cache first, since a cached page shows no rot. The largest backlog is covered in under two hours.
Reading all at once would have held up the input for seconds on a memory card. Pages of logged rows are left out, so an idle gauge still does nothing.

A start that finds its last commit lost, with no third copy of the head to bear out the one that is left, now also counts that as lost rain. The first form did so for any damaged head, and an existing test showed the false gap that this gives when the bad head was the older.

**What it costs.** Up to 512 KiB of reads a minute, during an outage only.

**What is left.** A page that fails in both files and beyond the parity between two rounds still costs its rows, behind a gap.

**Test.** `faults_in_the_pages_of_waiting_rows_do_not_add_up` rots 128 pages in one file and then in the other. It fails if the scrub does nothing.
