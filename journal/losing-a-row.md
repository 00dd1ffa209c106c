# Trying to lose, change or double a row

## The problem

[The declared input](declared-input.md) and [the spool](one-store-one-commit.md) were both new. This is a second reading of them, with trials from outside.

| Trial | Result |
|---|---|
| 39 small files through `--dry-run`. They were model-written after USGS, HOBO, NDBC, DWD, KNMI, CR10, InfluxDB, The Things Network, NOAA and spreadsheets, with changes of the clocks, counters and power cuts | The faults below. The rest were right, were refused with a reason, or are [limits](../docs/spool.md#what-no-gauge-can-tell-apart) |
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

## Wear

A reading writes 41 kB if the file system is synced after each, and the aim was 16. A script that only overwrites pages, on a loop device under ext4, wrote 20.5 kB for one, 24.6 for two and 32.8 for four.
So no store in files meets the aim there. Dropping `settled` and the intake's page might save 8 kB, at the price of repeated receipts and of rows lost to kills. Nothing was changed.

## What is left

- A head or the index that cannot be read in both files stops the start. Going on would give up a commit that may recover.
- Refused rows past their share are dropped, since they must leave room for readings.
- A message that fits both topics during a change is doubled. MQTT does not show that it is one.
- The rows of one document are all in memory at once, several times over.
- JSON with an array for each column cannot be declared, and is refused with a reason.
