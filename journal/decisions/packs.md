# Packs

## The problem

After ten minutes with no quorum, 4,000 gauges hold 1.2 million readings. At `c020446c` gates saw the present river 105 s after the links healed, on 50 Mbit/s with 15% loss.
On 10 Mbit/s that extrapolated to 20 minutes. A reading of two values has 98 bytes, of which 64 are its signature and about 3 are news. No quicker node helps on a thin link, so the bytes had to go.

## The format

The specification had reserved a pack of up to 1,024 bytes, with one list of columns. We built neither part. These are bytes a reading, computed for 3,000 rows whose values wander by up to 20 in the last place:

| Row | Alone | Reserved: 1,024 bytes, fixed columns | 1,024 bytes, with groups | **182 bytes, with groups** |
|---|--:|--:|--:|--:|
| 1 value | 92 | 2.4 | 2.4 | 4.1 |
| 2 values | 98 | 3.4 | 3.4 | 6.3 |
| 2 values, printed without trailing zeros | 98 | 32.7 | 5.7 | 10.6 |
| 4 values | 110 | 5.6 | 5.6 | 11.3 |
| 16 values | 182 | 19.6 | 19.6 | 85.5 |

**Columns may change within a pack.** A gauge signs the digits that it is given, so `1.25` and `1.3` have different exponents. Fixed columns would end a pack every third row of such a logger.

**A pack is no longer than the longest reading.** Pieces of the log, pages, requests, the mempool, an offer's datagram, the archives' one-byte lengths and the firmware's buffers are all bounded by counts of entries.
At 1,024 bytes each of those bounds would have grown 5.6 times, and a thief would have filled them. At 182 none changed. The price is twice the bytes for usual rows, and four times for the widest. Only the short form was built.

**A pack is one leaf and one link in its gauge's chains.** The reserved design hashed each row into the chains. That costs every node two hashes a reading, and gains nothing, since whoever has a row has its pack.

**The log takes a pack whole or not at all.** It could have taken the rows past the last number, as it does of a gap. But a receipt would then not show which rows count.

## When to pack

Our first picture was a gauge that finds a backlog and packs it. There is no such backlog: in an outage a gauge signed each row as it came, up to 2,048 of them, and a number that is signed alone cannot be packed.
So the gauge must stop signing. It does once its oldest entry has waited 8 s, which leaves four lone readings at the usual period.

We did not tune the 8 s. Held rows pass through the log once more after the late one, so with a limit of 3 s a slow spell of 5 s would make waits of 8. With 8 s, the lone readings are a third of the entries after ten minutes, and a sixth of the bytes.

Time alone was not enough. A gauge that reports 20,000 times a second has signed everything before any receipt is late. It now also stops at 2,048 unsettled entries. These are the longest waits, in s, in the five seeds of [T13](../bugs/bug-t13-largest-backlogs.md):

| Seed | Values in a row | Holding by time | Also by count |
|---|--:|--:|--:|
| 167477 | 2 | 54 | 1.1 |
| 2029930 | 2 | 140 | 11 |
| 11029221 | 1 | never | 17 |
| 2025801 | 16 | 51 | 36 |
| 10723311 | 16 | 112 | 58 |

Other changes to the nodes lie between the two columns.

Fewer than 64 rows are packed only if they were held, so a healthy valley's log looks as it did.

## Crashes and old spools

The spool commits each pack's count of rows with the numbers. Working the bounds out again from the rows would need no room, but one damaged page would then move every later bound.

An old copy of a spool can divide the same rows otherwise, and the log can never take a pack whose first number is gone. We first planned to fill its other numbers with a gap and renumber the rows, which would have doubled rain.
What works is simpler: **unpacking is always safe,** since each number stands for the same reading either way. The gauge hands such a pack's rows in alone, and takes a receipt of any entry that holds the same reading.

## What shared indices broke

- 0.1.0 tells programs to drop repeats by `index`. They would have dropped 45 readings of 46 in silence. Exports now write `41.07`. A program that compares or stores that goes on working, and one that wants an integer fails loudly.
  One that rounds it still loses readings, and the changelog says so. Leaving the field out was worse, since JavaScript and Go then see one value for all.
- An alert's identifier had the index alone, and a pack can hold a flood, its end and the next flood. Giving a pack one alert would have kept the bookmarks as they were, but could have left a present flood with only an expired alert.
  The row is now in the identifier, and in the top byte of the bookmark's index, so no stored format changed.

## Why packing is off by default

Decimals were not enough. `parseInt`, an integer column and Python's `int` all cut `41.07` to 41 without a word, and any outage of 8 s made packs. So an upgrade lost readings for a program that followed 0.1.0's manual.

That manual makes `index` four things: an integer, unique, rising, and the index in the reading's receipt. The 46 readings between entries 40 and 42 cannot have all four, so no export can mend this. We went through the choices on paper, and built only the last.

| Choice | What a program of 0.1.0 suffers |
|---|---|
| Decimals | One that cuts them off loses 45 readings of 46 |
| The pack's index, and a new field `row` | All that drop repeats lose those |
| One line for a pack | Earlier rows are unseen, or misdated |
| Large integers for packed rows alone | One that keeps its highest index drops all that follows |
| 10¹⁵ + 100 × index + row for every line | Nothing is lost. But no line's index matches a receipt, an alert or a state, even in a log with no pack |
| Each export counts on by itself | `--from` its last index skips entries, and two followers disagree |
| Exports stop at a pack, unless asked not to | Any outage or stolen key stops them |
| A leaf for each row | Nothing, but the log's format changes, and its bytes come back |
| **Gauges pack only with `--pack`** | Nothing, until someone asks for packs |

The price is all of the gain below, for a gauge without that option. Drills keep packing. Nodes take packs from any enrolled key, so a thief can still put a decimal into an export, which stops a strict parser.

## Results

These are seconds from the restart of the dead half of 16 nodes to the last receipt of 1.2 million readings. But for the last row, the backlog was gathered in half a minute, by `benchmarks/quick-*.toml`.

| | 50 Mbit/s, 15% loss | 10 Mbit/s, 10% loss in bursts |
|---|--:|--:|
| Simulated, each reading signed alone | 40.6 | not run |
| Simulated, with packs | 8.6 | not run |
| Real processes on an idle machine of 32 cores, three seeds | 9.6, 8.5, 8.5 | 25.2, 24.6, 27.2 |
| The same after a true outage of 8 minutes, at a period of 1.6 s and with hot gauges, once | 9.5 | 26.2 |

The first 2 to 3 s of each pass before any receipt. The scenario splits its 10 s into 3 for that and 7 for the rest, and the runs of 9.5 and 9.6 s missed the second limit by 0.4 s. No node held over 93 MB. With 16 nodes and all gauges on four crowded cores, a true ten minutes took 21.6 s.

The first quick runs had a tail of a minute. They kept the 20 hot gauges, whose 3,000 readings in half a minute are ten times their allowance. Without those gauges the tail was gone.

One gauge's 100,000 rows (`benchmarks/backlog.py`, two values without trailing zeros, 6,100 entries) took 2.24, 2.17 and 2.09 s on four cores of a crowded machine. `c020446c`, in turn with it, took 21.0, 19.9 and 19.9 s.
On an idle machine six runs took 1.78 to 2.01 s. A dry run of that file takes 0.6 to 0.8 s, and signing is under a tenth of the gauge's profile.

## Stolen keys

Allowances count readings. A pack passes on the credit for its first, and leaves a debt. In these runs half of 60 thieves pack:

| | None packs | Half pack |
|---|--:|--:|
| Four real nodes on quick links: readings taken from thieves in 20 s | 67,000 | 162,000 |
| The same in 60 s | 108,000 | 167,000 |
| kB/s that a node writes, over 60 s | 656 | 398 |
| `stolen-keys` on 16 simulated nodes, three seeds: p99, in s | 1.77, 1.62, 1.46 | 1.38, 1.39, 1.37 |
| kB/s that a node writes | 1,133, 1,168, 1,061 | 994, 930, 1,034 |

So packs let a thief use the first loans sooner, and cost the nodes less. In the simulated runs the thieves had 1.4 million readings taken, against 220,000. We think that those nodes take them on trust, having no synchronised clocks, and did not trace it.
What passes on trust or through lying authors is bounded in bytes, so followers can get up to 23 times as many readings that way as before.

## Not built

The firmware reads packs, and writes none. It signs each reading as it is recorded, and its spool, receipts and hedges all count one number to an entry.
