# Trying to lose, change or double a row

**Partly replaced by [one-store-one-commit](one-store-one-commit.md) and [rows-known-by-their-times](rows-known-by-their-times.md).**

## The problem

[The declared input](declared-input.md) and [the spool](one-store-one-commit.md) were both new. This is a second reading of them, with trials from outside.

| Trial | Result |
|---|---|
| 39 small files through `--dry-run`. They were model-written after USGS, HOBO, NDBC, DWD, KNMI, CR10, InfluxDB, The Things Network, NOAA and spreadsheets, with changes of the clocks, counters and power cuts | The faults below. The rest were right, were refused with a reason, or are [limits](../../docs/gauges.md#what-no-gauge-can-tell-apart) |
| The commands and inputs of the guide of 0.1.0 | All commands work. Its rules for English words in headers are gone, and the changelog lacked two of their upgrade steps |
| 5,000 rows through 0.1.0, an upgrade, and a download that overlaps 1,000 of them | After the fix: 5,100 in the log, each once. 904 were known, and 96 were set aside |
| `follows.py` and `brokers.py` in `audit/edges`, 60 gauges each, one seed, after the fixes | Nothing lost or doubled |

## What was found

| Fault | Fix |
|---|---|
| Tips at 00:00, 00:50 and 01:05, as the clocks go back: the last was signed an hour late, since the pace of the first two led nearer to that | A pace counts only if it is exact. Otherwise only the order does |
| A spreadsheet saves a count of seconds as `1.79E+09`. Rows were signed weeks off, and dropped as repeats | Such a time is refused |
| A row that began with `#N/A` was a comment, and its rain was lost in silence | It is a row |
| A power cut ran two rows together, and `1.1793691800` was signed as a level | Without a header, the row before gives the width |
| The row behind a power cut's zeros was taken for UTF-16 | The zeros are passed over |
| A counter went "back" from 0.30000000000000004 to 0.3 | Totals are rounded to nine decimals |
| SenML instruments in separate packs merged | A kind keeps its first name. A name that lapses would sign the tailwater once the weir's sensor died |
| One rotten byte in the intake cost a whole read, and in a label did so in silence. 0.1.0 lost one row at most | A read of several rows is written twice |
| A bad sector in the intake withheld every row | It is read by the page, and the cursor lists what is stored |
| A copy of a spool removed the original's rows from shared memory | Only the folder that wrote them removes them |
| A kill dropped receipts from the output | They are printed before their readings are settled, unless the reader stalls for 1 s. The first test of this passed without the fix: it slowed the wrong descriptor |

## A gap for lost rain

A value that was set aside left no trace in the log, so a gate summed the rest and heard `clear`. A gap has no kind, and puts all of a gauge's rules in doubt. The options were reasoned about, and only the last was built.

| Option | Why not, or why |
|---|---|
| Sign a code such as -9999, which rules count as lost | It is exact about the kind, but every other reader would have to know the code |
| A gap for all that is set aside | A dead thermometer, or one bad row in each download, keeps a gate at `unknown` for good |
| One gap for each run of lost rain | A rule's window starts again only at the next rain, so one is enough. A loss among repeated rows is old, unless new rain follows it |

## A lost session

A broker says only once that it has no session, and has made one by then. So the gauge now commits that it is asking, before it asks. That costs two commits for each connection.
By itself this would sign a false gap after any kill in that instant. A session that was made unseen has no topic, so a message that comes before the answer to a ping clears the doubt.
A marker subscription needs MQTT 5 and a broker's leave, and discarding the session at the exit does not cover a kill. Neither was built.

## Rows from before an upgrade

The earlier spool keeps its last file of entries, so those rows are imported as remembered, and earlier times as forgotten. Asking a node for the sensor's readings would reach further back, but that answer has no proof, and a liar could suppress rows with it.

## Long documents

These are three alternating dry runs of development builds, on a busy machine.

| Input | Before | After | What changed |
|---|---|---|---|
| 10 MB in a file | 369 to 372 MB, 1.9 to 3.3 s | 177 to 178 MB, 1.7 to 3.4 s | Rows are parsed one at a time |
| 20 MB in a file | 2.2 to 3.4 s, 251 MB, 1 row signed | 0.2 to 0.3 s, 37 MB, none | A scanner of brackets finds its end |
| 20 MB in a pipe | 7.9 to 10.8 s, up to 251 MB, 43 or 44 signed | 0.6 s, up to 109 MB, none | That, and an unfinished record is stored only each time that it has doubled |

## A page that is bad in both files

It cost up to 292 rows, where two bad pages cost 0.1.0 about 44. A head or the index that neither file could read stopped the start. Only the last option was built.

| Option | Why not, or why |
|---|---|
| At most 44 rows to a page | A row then takes 186 bytes again, and the memory of repeats shrinks six times |
| A third file | Rows of over 12 values would take more room than in 0.1.0 |
| Reed-Solomon over four files | It costs no room, but a new format and a page of 8 KiB |
| Go on from the older head | It starts, and loses the last commit. In a trial that was up to 727 rows of a file |
| One page of parity over all pages in use, and a third copy of the head in the hint's page | 8 KiB in all, and no change of format. What it rebuilds is checked against the page's link, so it need not be part of the commit |

Two things were wrong at first. The parity read new pages back, and so left out one that had gone into a bad sector. The seeded test found that.
And a spool from before this change had no third copy until its next commit. Forty real spools of 1,000 rows, each with two pages overwritten, found that: one lost rows, and two in the next run. Since the fix, none has.
A bad older head is still named as damage, since an unsynced hint cannot prove that it was the older.

## A change of topic

[G19](../bugs/bug-g19-earlier-topic.md) had weighed subscription identifiers, and found that they cannot say which message a copy is a copy of. They need not. Between the grant of the new topic and the end of the old,
a message is logged as often as any one filter has brought it. Nothing is dropped unless its twin is stored. Counting from the connection's start would let a backlog of equal tips swallow later ones.

| One run each | Sent | Doubled | Lost |
|---|--:|--:|--:|
| rumqttd 0.20, one change, before | 438 | 91 | 1, behind the gap |
| The same, after | 441 | 0 | 0 |
| The same with equal messages | 429 | 0 | 1, behind the gap |
| Mosquitto, 16 changes at about 700 messages a second, before | 14,407 | 0 | 0 |
| The same, after | 18,985 | 3 | 0 |
| The same with equal messages | 14,915 | 3 | 0 |

The doubles at Mosquitto were not traced. By reading, they are copies from the instant between the two requests, which wait behind a backlog and so come after the answers. Two true tips look the same there.

## A second set of files

61 small inputs were model-written after In-Situ, OTT, ZRXP, BoM, SMHI, eHYD, KNMI, NDBC, Davis, HOBO, JMA, Open-Meteo, SensorThings and others. Five clean ones also went through 240 ordinary variants, and none of those was misread.

| Fault | Fix |
|---|---|
| NDBC writes `MM` for no value, which is also its month's name. That row passed for a header, and cost all behind it | A line with a time in the time's place is a row |
| `T` found the column `t` | A name in its own case comes first |
| With OTT's headings ignored, a battery was signed as a level, and nothing could choose a block | `section` |
| A header in a comment, JSON by columns or with times as names, grouped thousands, and a time that loses its `00:00` could not be declared | Each now can |
| Vaisala's `0.10M` is millimetres, and the message advised metres | `M` is no unit of rain |
| An empty list from a poll was a fault, and with a digit near it a gap | It is no fault |

Still refused, with a reason: SDI-12 with a time before each line, `NaN` in JSON, a line break in a cell, and rows that are narrower than their header. A unit in a field of its own is not checked, since only a word could show which field that is.

A million rows of two values are stored in about 12 s, and logged in 205 s by four nodes on the gauge's four cores, in 88 MB. The same rows again take 9 s. Those are single runs of a development build on a busy machine.

## Wear

A reading writes 41 kB if the file system is synced after each, and the aim was 16. `benchmarks/wear.py` parts that: a program that changes one byte writes 20.5 kB there, of which 16.4 are ext4's journal for the file's time.
No write through a file, a mapping or direct I/O leaves that time alone. So no store in files meets the aim on ext4's defaults, and with `lazytime` ours writes 12.4 kB from a file and 16.5 from a pipe.

The third copy of the head first doubled those, since its file grew by 14 bytes with each reading, and each new length is journalled. It now grows by pages.
A file more also pushed the hint's inode into a second block, which cost 8 kB until it was made before the parity. We take that to be why a pipe's intake costs 12 kB, and not 4.

## Shared memory

`/dev/shm` holds rows only when the disk has no room at all, and loses them at a reboot. To delete it would save about 50 lines, since the import of old spools needs the rest.
It would also drop a port's rows that 0.1.0 keeps through a kill. So it stays, and [its limit](../../docs/gauges.md#when-things-go-wrong) is stated.

## What is left

- Three bad pages, of which two are one page's copies and the third is the parity, cost that page's rows. So do two pages that are each bad in both files.
- Refused rows past their share are dropped, since they must leave room for readings.
- The rows of one document are all in memory at once, several times over.
