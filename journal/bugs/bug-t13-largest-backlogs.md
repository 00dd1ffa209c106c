# T13. Five seeds of the swarm do not drain their backlogs in time

Status: partly fixed. All five seeds pass with [packs](../decisions/packs.md), one of them narrowly. What follows holds for gauges that sign each reading alone, which the expected failure still runs.

## How it showed

After the freeze's 60 s, seed 2025801 has 955 readings left, 167477 has 27,073, 10723311 has 135,514, 2029930 has 166,699, and 11029221 has 306,697. At `01c2cc0` the figures were much the same.

## The cause

In four of them one or two gauges sign tens or hundreds of thousands of readings, and a gauge's backlog goes through one lane at a time, at 700 to 3,300 readings a second. In 10723311 the authors' links cannot carry the bytes.

## What was tried

[Many cures](../decisions/backlogs.md) were tried earlier, and mended all the other seeds. These need a gauge's readings to be spread over lanes, which is another design.

One cure was then tried within the design. An author whose last vertex was full also takes the part of its link that it had left for relaying the lanes that were not. Seed 167477 then drained in 48 s and passed, against 80 s.
Seed 2025801 took 67 s with and without it, and so misses again. The trial was not kept, since it mends one seed of the five, and was not swept on links that all lanes fill at once.
It cannot mend 11029221, which needs 5,900 readings a second of one gauge. A vertex may hold 512 of them, so that takes a round every 87 ms, and more than a lane's share of the cap below.

[The cap on what an author carries](bug-h7-stolen-keys-fill-disks.md) has made none of the five worse. At `9e5c2b0`, which has it, seed 2025801 passes, and the others have 22,170, 126,022, 155,960 and 281,395 readings left, in the order above.
One gauge with a backlog of 50,000 readings, on seven nodes with quick links, had a longest wait of 9.8 s there and 16 s at `65501da`, in one seed. Other fixes lie between those two, so this does not show the cap's own cost.

No link forces these misses. The most bytes are the 38 MB of seed 10723311, and a link of 10 Mbit/s that loses a fifth takes those in 38 s of the 60. But the cap would stop a cure that keeps a gauge to one lane:
with three lanes that is 0.5 MB/s, and the 355,000 readings of seed 11029221 need about 0.6 MB/s. A lane would have to borrow what the others leave unused.

## On real nodes

At `bc6f872f`, `benchmarks/backlog.py` took 1.9 to 2.0 s for 100,000 rows of two values with `--pack`, and 19.6 to 19.7 s without. Rows of 16 values are hardly ever packed, and took 29 s, or 35 s on a crowded machine.
On loopback the gauge itself then takes a whole core. In a profile of unpacked rows, 35% of that was signing and 26% `Submitter::poll`. Neither was changed.

## The test

`known_issue_the_largest_backlogs_of_the_swarm_drain_in_time` runs the five until one fails, and is expected to fail.
