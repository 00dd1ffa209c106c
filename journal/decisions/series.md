# How does an analyst get a month of 50 gauges as one table?

## The problem

A trial as a new user took 7.3 s and 512 MB to get a month of one-minute readings from 50 gauges, and then resampled them in pandas. Memory grew with the rows. HTTP served one gauge at a time, as mantissas and exponents.
The aim was under 1 s, in memory that does not grow with the span. [The benchmarks](../../benchmarks/README.md#series-and-postgresql) have today's figures, and their method.

## The node

The log is in the order of arrival, so no row is complete until the log's end has been read.

| Design | Why, or why not |
|---|---|
| Page through each gauge's history | Each gauge skims the same pieces, so 50 gauges read the log 50 times. Not built |
| Keep summaries for each hour | It needs a new stored format, which late readings and corrections outdate. Not built |
| One pass, into the whole table | Memory grows with the span. Not built for the node |
| **Windows of rows, and a note of which rows each part of the log holds** | Memory is bounded, and a log in the order of its dates is read twice at most |

| Step, in a development build | The month at 15 minutes | At 1 minute |
|---|--:|--:|
| Windows of 2^18 values | 0.56 to 0.60 s | 3.0 to 3.1 s |
| Windows of up to 2^20 and of equal size, and no decoding of a reading outside the window | 0.48 to 0.54 s | 0.98 to 0.99 s |

The two changes were made together. The second shows alone in a day's table, which is one window either way, and went from 0.41 s to 0.21 s.

**The wrong guess was that the notes would spare most later passes.** The benchmark's gauges hand in their month side by side, each at its own pace, and the time was that of reading the whole log for each of nine windows. The notes are of use only where readings came about in order, and that gain was not measured.
A profile then put about a third of the time into allocating each reading's list of measurements.

The first pass parsed every entry of a piece, which is wasted where few gauges of many are asked for. It now skims, as a gauge's history does. In an hour of 4,000 gauges, or 7.2 million entries, 50 gauges then took 0.19 to 0.24 s in place of 0.52 to 1.9 s, on a machine that was overloaded.
The month, in which every entry is wanted, stayed as it was: 0.91 to 1.16 s at 1 minute under that load.

`Measurement::to_f64` printed and parsed a string, and a plausible value calls it three times. It now scales by a power of ten wherever that is exact. That came before the first measurement, so its own gain is not known.

## The command

`history --step` must verify, so it cannot take a node's table. It gives each verified part of a gauge's chain to the same table, and drops it. That took its memory from 522 MB to under 100 MB, and its time from 8.2 s to about 5.5 s.

**It misses the aim of 1 s.** It uses 5 s of processor time, of which a profile puts about half into signatures, and most of the rest into the chains' hashes and hex in JSON. The signatures could be left out, since the sealed chain covers each payload. We kept them, since today even a quorum of liars cannot forge a reading in `history`.
It also holds the whole table, at 12 bytes a value, since a window would cost it a further download.

## What a row means

A step without a value is empty, and a sum of no rain is empty too, where pandas would give 0. Failure codes are judged before a correction, so that -9999 plus an offset cannot pass for a level.
An exact start is the first row's start, so that days can run from 09:00. `until` does not count, or a month would end with a row of one reading.

## Values that are logged again

A check found that a gauge which has lost its spool, and so logs its file again, doubled its sums of rain. The manual had only warned of that, and the tests compared with pandas on the same raw rows, which doubles them too.

| Design | Why, or why not |
|---|---|
| Remember each value | Memory grows with the span. Not built |
| Remember runs of regular dates | Polled readings have no regular dates, and an edited row would be dropped for a repeat. Not built |
| **Count again only the steps that got a value out of order, in shares of 200,000 values chosen by a hash** | It is exact and bounded, and a log in order costs no further pass. A late reading costs a mean or a sum one further pass |

An edited row has another value for the same time, as a second instrument's row has, so both count.

About 810 lines of source came, and none went.

## A number that is an id and a name

Agencies name gauges by numbers, and `gauges=12` gave the gauge with that id even if another was called `12`. Only the column's title showed it. The command line already refused that case, by a function of its own.
Both now ask the roster, which gives both sensors, and the node answers 400 with the cure: `%2B12` for the id. To let the name win would have changed a working address in silence on the day that such a gauge was enrolled.
The page's download sent a bare id, and would have been refused for just such a gauge, so it now sends the sign.
