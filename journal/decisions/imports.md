# How an old record says that it is one

## The problem

A user gave a gauge last year's file while the river was low, and the gate closed. To the rules, a high reading with an old date is either an import or a flood from a logger whose clock was reset, and they must alert on the second.
Only whoever gives the file knows which it is. So the gauge must say so, under its signature.

## The encoding

| Option | Nodes | Packs, archives, spools | An earlier reader | Taken |
|---|---|---|---|---|
| A new kind of entry | need a new protocol | each needs a new case | stops | no |
| An entry that opens and closes a run of imports | the same | the same | stops, and one receipt no longer shows what its reading is | no |
| High bits of the time | unchanged | unchanged | sees a date millions of years ahead, and every use of a date needs a mask | no |
| A shifted exponent | unchanged | unchanged | sees about zero, so a flood reads as low | no |
| A last measurement that no instrument gives | unchanged | unchanged, and one byte a row in a pack | sees the true date and values, and one more | **yes** |

It is kind 0, exponent −128 and the value `IMPT`, all 48 bits. A whole kind would have been simpler, but released gauges may sign any kind. An import has room for 15 values, so a row of 16 becomes two readings.
In CSV the word is a row of its own, as a gap is. A further column would have broken every table that is fed from an export.

## When nobody says so

| Default for rows far before those already signed | Last year's flood | A reset clock's flood |
|---|---|---|
| Sign them as they are | alerts | alerts |
| Call them imports, or refuse them | no alert | **hidden** |
| Go by the kind of input | alerts if it is followed | hidden, if downloads are given by a timer |
| Call a row an import if more rows follow it than the logger can have made since its last signed one | no alert, unless the file ends in the flood | alerts |

The last rests on one fact: a clock can be set, but a logger cannot make a year of rows in the ten minutes since its last upload. A reset logger's new rows always fit, so the rule never touches them.
The rows that would fit stay live even in a file that is too long. That keeps the present reading of a spare logger which brings its hours on the bench, and it is why `--import` is still needed to be sure.

Three first forms were wrong, each found on paper, by trying to hide a flood with it:

- The rows' span was last date less first. A clock that is set within the upload then adds its leap. Now no step counts for more than the median.
- The last signed row's date was taken as it came. A clock that was ahead then left no room at all. Now it is never later than the moment of storing, and counts only from the end of its upload.
- One such date served all kinds. A live rain logger then left no room for a reset level logger.

The test draws 500 loggers with eight uploads each, with any pace, reset, order and size of batch, and none has a row marked. The week is there for backlogs that come newest first, whose earlier rows a sum still needs.

A stated import also neither uses nor changes the live input's cursor and counter, and signs no gap for its holes. A gap would have made the gate `unknown`.

With the tests that stand beside them, 430 lines of source came and 50 went.

## What an independent check found

Six files were given to real gauges, each beside a low river. Five came out wrong.

| The gauge gets | Before | After |
|---|---|---|
| A spare logger's bench rows of last year, and then its flood under the year 2000 | **flood hidden** | alert |
| 30,000 rows under a reset clock, newest first, of which the first is a flood | **flood hidden** | alert |
| The present row with a good date, and then the outage's rows under a reset clock | **flood hidden** | alert |
| An old flood in rows of 16 values | false alert | none |
| An old flood of 30,000 rows, newest first | false alert | none |
| A stated import | none | none |

The drawn loggers had missed these because each of them fitted its room, so the choice of *which* rows stay live was never put to the test. That choice went by the latest date in the last batch.
It now goes by the rows' order: each run of dates has its own newest end, whichever way the run goes. In a file that goes oldest first, the rows that are yet to be read are reckoned from its bytes, and under half of them count.

The one fact was also too strong. A logger's unsigned rows need not be younger than its last signed one, so the room now includes its longest recent silence. A reboot counts as a silence of unknown length, since a board without a battery wakes at the time at which it stopped.
The price is a few more live rows at an import's end, and no unstated imports for a day or two after a reboot. We kept the false alert as the cheaper mistake.

A pipe or a broker does not tell whether more is coming. [A later change](stated-stations.md) judges its rows by those that came before.
