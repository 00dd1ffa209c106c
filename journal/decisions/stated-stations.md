# A gauge holds its input to what that says of itself

## The problem

Eight ways were known in which a gauge signed something false or lost rain, and six had a test that was expected to fail.
In most of them the input or the spool held the missing fact, and the gauge did not look at it.

## What was chosen

Each change is independent of the others, and closes its own row.

| Fault | The fact that was there | Before | After |
|---|---|---|---|
| A second station in TOA5, in a document's head, or in a topic's last part | Its name | Signed | Skipped, with the key `station` as the cure |
| Two stations in one list, or `"valid": false` | The field's name | Signed | Skipped |
| `# Gage height, feet` above a table | The unit | 5 ft signed as 5 m | Skipped until `unit` is declared |
| A counter's clock goes back to before a reset | The spool has the step of each time | Passed over in silence | Named, behind a gap |
| Amounts of 1, 7, 7 and 1 at minutes 0, 10, 15 and 20 | The second 7 is equal and early | 16 mm | 9 mm and a gap |
| An old copy of a spool starts in an outage | Its first number is taken | 29 mm signed twice | A gap |
| A followed file's rain lacked a period | The cursor has the period and the refusal | Never logged | The files are read again |
| 30 old rows in three reads of a pipe | They span more than a logger can have made | 3 live rows | None, and one gap |

## What was not chosen

None of these was built, so they have no figures.

- **Every unread field must be constant, or be declared free.** That would need no list of names. But record numbers, signal strengths and flags all change, so nearly every declaration would have broken. A list of names can only refuse aloud, and what it misses, such as `id`, is truly ambiguous. That proved too quick: [a field's behaviour](#shapes-in-place-of-words) often tells.
- **A TOA5 logger's serial number as its name.** A replaced logger keeps its station's name and changes its number, so the repair after a flood would have stopped the gauge.
- **`unit` is required everywhere.** That ends the question of prose, and breaks every declaration whose values are in metres.
- **A counter that no node has answered at its start signs a gap for its first step.** That deletes the most code. But a storm takes the power and the link together, and the true spool would then lose all the rain of the power cut, in order to guard against a copy that almost nobody makes. The step waits instead for the answers to the rows before it, which costs one round trip at a start.
- **A clock that was set back shows by its pace,** since its dates advance as fast as the gauge's own clock. A second reading of a file that is interrupted looks the same for a moment. The spool's memory is exact, and needs one page for the row at which an input rests.
- **Any early amount is a repeat.** Rows are often late, which makes the next one seem early. So the amount must be equal too, and early by each of the last two rows.
- **A stream's last rows are held back until it pauses.** That would give a pipe the very results of a file. It needs a place for rows that are stored and undecided, in the order, the counts and the memory of repeats. The price of doing without it is that a spare logger's long backlog through a pipe leaves the gate `unknown` until its next row.

## Wrong guesses

- The first step was at first held only if no node had answered at the start. A node that answers may be behind, so it is now always held, which also took less code.
- Words such as `bad` at first counted in any field that ends in `status` or `quality`. A bad `gps_quality` would then have hidden a flood. They count only in a field of just such a name.
- A foreign entry at first made the next step stale whenever none had come since the start. After a restart, the stale one was already waiting, and a second, true step was lost. The test of a copy that is restarted showed it.
- The names were first hashed with BLAKE3, and compared as new strings. A dry run of 200,000 JSON rows of six fields then took 21% more processor time, and one of 400,000 CSV rows 7% more. With FNV and no allocation, that is 8% and 1%. Each figure compares medians of three alternating runs of an optimised development build on a busy machine.

With the tests that stand beside them, 749 lines of source came and 152 went. The aim of a smaller source is missed: each fact needed code to read it.

## Shapes in place of words

Two faults outlived the lists: two stations merged if a title or a field such as `Messstelle` named them, and `# Wasserstand in ft` signed feet as metres. No list of words could end either. Three rules that know no words replace that search, and each closes its own cases.

| Rule | Before | After |
|---|---|---|
| A line above the rows may not take the place of an earlier file's line, apart from dates, times and amounts | Titles of eight forms were not compared | All eight are refused |
| An unread field may not first change between two inputs, or while time stands still or turns back | Merged under any unlisted name | Refused, in tables and JSON |
| Any unit of the value's quantity that follows no amount must be the one in force | It took the column's name or one of seven English words | Any language. Those words went, and so did two lists for descriptions in JSON |

One new key, `remarks`, cures an honest input under all three. It works in the middle of a file, whose title is not read again.

None of these alternatives was built:

- **One hash of the whole preamble.** It needs a third of the code, but refuses a file that gains a remark, and cannot name the line.
- **Every number in a title may vary.** `Records: 96` would pass, but so would `Messstelle 4712`. They have one shape, as an older test's `# Download 2` showed, so both are refused: a refusal is loud and keeps the rows, and a merge can give a false `clear`.
- **A unit counts behind an amount too.** Nearly every preamble has an altitude, an offset or a range, and none of them is the column's unit.
- **A declared `unit` silences all prose.** The cure would be simpler, but `Gage height, feet` under `unit = "m"` was refused before, and would have been signed.
- **No unread text may ever change.** Rename `Weir, Weir, Ford` to `calm, calm, alarm`, and two stations' rows become one station's, byte for byte. Here a refusal is not the safer choice, since a state first changes just when the flood comes, and the gauge would stop then. So such a change is signed, and the manual says so. For the same reason the list of names such as `site_no` stays: it can only add refusals, and catches stations whose times never meet.

The price is paid by a state that first changes exactly between two files, and by a comment on something else, such as `Precipitation, total, inches` above a level with no `unit`. Both are refused until `remarks` lists them. The source grew again, since three short lists went and two memories came.

[A second reader](../reports/a-nights-duty.md#what-no-program-can-tell-apart) found that price higher, and mended five cases. A changed field now only [puts its rows in doubt](doubted-rows.md).
